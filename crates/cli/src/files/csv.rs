//! CSV, with the fields' names in the first line.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use csv::{Reader, StringRecord};
use farline::Schema;

use super::{Column, PIECE_BYTES, Sink};
use crate::value;

const BYTE_ORDER_MARK: &str = "\u{feff}";

pub fn read(file: File, schema: &Schema, sink: Sink) -> Result<()> {
    // Nothing else would show that the last number has lost digits.
    let mut last = [0];
    file.read_exact_at(&mut last, file.metadata()?.len().checked_sub(1).context("it is empty")?)?;
    ensure!(last == *b"\n", "its last line has no end, so it may be truncated");

    let mut reader = Reader::from_reader(WellFormed::new(file));
    let names = reader.headers()?.iter().map(|name| value::field_name(schema, name));
    let columns = Column::named(schema, names)?;
    let (mut row, mut piece, record_bytes) = (StringRecord::new(), Vec::new(), schema.record_bytes());
    while reader.read_record(&mut row)? {
        let start = piece.len();
        piece.resize(start + record_bytes, 0);
        for (Column { name, kind, range }, text) in columns.iter().zip(&row) {
            value::parse(*kind, text.trim_ascii(), &mut piece[start..][range.clone()]).with_context(
                || format!("line {}, column {name:?}", row.position().map_or(0, |at| at.line())),
            )?;
        }
        if piece.len() >= PIECE_BYTES {
            sink(&piece)?;
            piece.clear();
        }
    }
    sink(&piece)
}

/// Refuses what the library would guess at. It would skip an empty line between others, and so move every later row to
/// another record. It would also take `"1"2` for 12, and close a quote that the file leaves open.
struct WellFormed {
    file: File,
    previous: u8,
    /// How many lines have ended.
    lines: u64,
    last_line_with_text: Option<u64>,
    place: Place,
}

/// Where in a field the next byte is.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Start,
    Unquoted,
    Quoted,
    /// After a quote that ends the field, unless another follows at once.
    AfterQuote,
    End,
}

impl Place {
    /// `None` if `byte` cannot stand here.
    fn after(self, byte: u8) -> Option<Place> {
        match (self, byte) {
            (Place::Quoted, b'"') => Some(Place::AfterQuote),
            (Place::Quoted, _) | (Place::Start | Place::AfterQuote, b'"') => Some(Place::Quoted),
            (_, b',' | b'\r' | b'\n') => Some(Place::Start),
            (Place::Start | Place::Unquoted, _) => Some(Place::Unquoted),
            (Place::AfterQuote | Place::End, _) => byte.is_ascii_whitespace().then_some(Place::End),
        }
    }
}

impl WellFormed {
    fn new(file: File) -> WellFormed {
        WellFormed { file, previous: 0, lines: 0, last_line_with_text: None, place: Place::Start }
    }
}

impl Read for WellFormed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(buffer)?;
        if count == 0 && self.place == Place::Quoted {
            return Err(io::Error::other("its last quote is never closed, so it may be truncated"));
        }
        let mut bytes = &buffer[..count];
        if self.previous == 0 && self.lines == 0 {
            bytes = bytes.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(bytes);
        }
        for &byte in bytes {
            let stray =
                || io::Error::other(format!("line {} has text after a closing quote", self.lines + 1));
            self.place = self.place.after(byte).ok_or_else(stray)?;
            match (std::mem::replace(&mut self.previous, byte), byte) {
                (b'\r', b'\n') => {}
                (_, b'\r' | b'\n') => self.lines += 1,
                _ => match self.last_line_with_text.replace(self.lines + 1) {
                    Some(line) if line < self.lines => {
                        return Err(io::Error::other(format!(
                            "line {} is empty, and so is no row",
                            line + 1
                        )));
                    }
                    _ => {}
                },
            }
        }
        Ok(count)
    }
}

pub struct Writer {
    writer: csv::Writer<File>,
    columns: Vec<Column>,
    record_bytes: usize,
}

impl Writer {
    pub fn new(mut file: File, schema: &Schema) -> Result<Writer> {
        let columns = Column::all(schema);
        // A reader drops one such mark from the start of a file, which must not be the name's.
        if columns.first().is_some_and(|column| column.name.starts_with(BYTE_ORDER_MARK)) {
            file.write_all(BYTE_ORDER_MARK.as_bytes())?;
        }
        let mut writer = csv::WriterBuilder::new().buffer_capacity(1 << 20).from_writer(file);
        writer.write_record(columns.iter().map(|column| &column.name))?;
        Ok(Writer { writer, columns, record_bytes: schema.record_bytes() })
    }
}

impl super::Writer for Writer {
    fn write(&mut self, records: &[u8]) -> Result<()> {
        let mut text = String::new();
        for record in records.chunks(self.record_bytes) {
            for Column { kind, range, .. } in &self.columns {
                text.clear();
                value::write(*kind, &record[range.clone()], &mut text);
                self.writer.write_field(&text)?;
            }
            self.writer.write_record(None::<&str>)?;
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        Ok(self.writer.flush()?)
    }
}
