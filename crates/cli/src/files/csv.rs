//! CSV, with the fields' names above the rows.

use std::fs::File;
use std::io::{BufReader, Write};
use std::path::Path;

use anyhow::{Result, ensure};
use csv::QuoteStyle;
use farline::Schema;
use farline_files::{BadQuote, Line, Lines, MarkEvidence, Row, Splitter};

use super::csv_dialect::Dialect;
use super::placing::Placing;
use super::{Column, Doubts, PIECE_BYTES, Sink, Wanted, names};
use crate::value;

const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Reads the parts of one input, and holds each to what the earlier ones have shown.
#[derive(Default)]
pub struct Reader {
    /// That of the last part that had rows.
    dialect: Option<Dialect>,
    has_a_header: bool,
    /// One for each field.
    evidence: Vec<MarkEvidence>,
    doubts: Doubts,
}

impl Reader {
    pub fn read(
        &mut self,
        file: File,
        path: &Path,
        wanted: &Wanted,
        placing: &mut Placing,
        sink: Sink,
    ) -> Result<()> {
        let mut lines = Lines::new(BufReader::with_capacity(1 << 16, file), path)?;
        let doubts = &mut self.doubts;
        let Some(mut dialect) = Dialect::decide(&mut lines, wanted, self.dialect.as_ref())? else {
            // Spark writes such a part for a partition that has no rows.
            doubts.empty_line.get_or_insert_with(|| path.display().to_string());
            return Ok(());
        };
        self.has_a_header = true;
        self.evidence.resize(dialect.roles.fields.len(), MarkEvidence::default());
        let mut splitter = Splitter::new(dialect.separator);
        let mut escape = DoubtfulEscape { splitter: Splitter::new(dialect.separator), row: None };
        let (mut piece, row_bytes) = (Vec::new(), wanted.row_bytes());
        let (mut rows_in_section, mut blank_line, mut has_rows) = (0, None, false);
        while lines.advance()? {
            if lines.line().text.trim_ascii().is_empty() {
                blank_line.get_or_insert(lines.line().number);
                continue;
            }
            let start = piece.len();
            lines.parse_row(|line| {
                let row = splitter.split(line.text)?;
                // Such a line may be padding, or a record whose values are all missing.
                if let Some(number) = blank_line.take().or((row.filled_width() == 0).then_some(line.number)) {
                    doubts.empty_line.get_or_insert_with(|| Line { number, ..line }.place());
                }
                if row.filled_width() == 0 {
                    return Ok(());
                }
                piece.resize(start + row_bytes, 0);
                if let Err(error) = dialect.parse(row, &mut piece[start..]) {
                    piece.truncate(start);
                    if row.may_go_on() {
                        return Err(error.context(BadQuote::Open));
                    }
                    // Files that were joined repeat their header.
                    ensure!(dialect.take_header(row, wanted), error);
                    return placing.end_section(std::mem::take(&mut rows_in_section));
                }
                escape.check(line, row)?;
                dialect.refuse_empty_fields(line.text)?;
                dialect.gather(row, line, &mut self.evidence);
                if rows_in_section == 0 {
                    placing.begin_section(&dialect.roles.markers)?;
                }
                dialect.markers(row, |number, cell| {
                    placing.take(number, rows_in_section, cell, &mut piece[start..])
                })?;
                rows_in_section += 1;
                Ok(())
            })?;
            has_rows |= piece.len() > start;
            if !lines.has_ending() && piece.len() > start {
                doubts.unended_line.get_or_insert_with(|| lines.place());
            }
            if piece.len() >= PIECE_BYTES {
                sink(&piece)?;
                piece.clear();
            }
        }
        placing.end_section(rows_in_section)?;
        if has_rows {
            self.dialect = Some(dialect);
        }
        sink(&piece)
    }

    pub fn finish(self) -> Result<Doubts> {
        ensure!(self.has_a_header, "it is empty");
        self.dialect.map_or(Ok(()), |dialect| dialect.confirm(&self.evidence))?;
        Ok(self.doubts)
    }
}

/// Follows the other reading of a row that has ended only because `\"` was taken for a quote.
struct DoubtfulEscape {
    splitter: Splitter,
    /// That row's text and width, while by RFC 4180 its quote is still open.
    row: Option<(Vec<u8>, usize)>,
}

impl DoubtfulEscape {
    /// Fails if this line is a row by itself, and also the end of that one.
    fn check(&mut self, line: Line, row: &Row) -> Result<()> {
        if let Some((text, width)) = self.row.take_if(|_| line.text.contains(&b'"')) {
            match self.splitter.split(&[&text[..], line.text].join(&b'\n')) {
                Ok(joined) if !joined.may_go_on() => ensure!(
                    joined.filled_width() != width,
                    "this line may be a row, or the end of a name that has \\\" in an earlier line; \
                     load such names from Parquet"
                ),
                Err(BadQuote::TextAfter) => {}
                _ => self.row = Some((text, width)),
            }
        }
        if row.may_go_on() && self.row.is_none() {
            self.row = Some((line.text.to_vec(), row.filled_width()));
        }
        Ok(())
    }
}

pub struct Writer {
    file: File,
    columns: Vec<Column>,
    record_bytes: usize,
}

impl Writer {
    pub fn new(mut file: File, schema: &Schema, has_names: bool) -> Result<Writer> {
        let mut columns = Column::all(schema);
        columns[0].is_name = has_names;
        // A reader drops one such mark from the start of a file, which must not be the name's.
        if columns.first().is_some_and(|column| column.name.starts_with(BYTE_ORDER_MARK)) {
            file.write_all(BYTE_ORDER_MARK.as_bytes())?;
        }
        write_rows(&mut file, QuoteStyle::Necessary, |writer| {
            Ok(writer.write_record(columns.iter().map(|column| &column.name))?)
        })?;
        Ok(Writer { file, columns, record_bytes: schema.record_bytes() })
    }
}

/// The library is kept from the file, since it would hide which error that gives.
fn write_rows(
    file: &mut File,
    quotes: QuoteStyle,
    write: impl FnOnce(&mut csv::Writer<Vec<u8>>) -> Result<()>,
) -> Result<()> {
    let mut writer = csv::WriterBuilder::new().quote_style(quotes).from_writer(Vec::new());
    write(&mut writer)?;
    Ok(file.write_all(&writer.into_inner()?)?)
}

impl super::Writer for Writer {
    fn write(&mut self, records: &[u8]) -> Result<()> {
        let mut text = String::new();
        // Only quotes keep the blanks around a name, and tell it from a missing value. The library would leave `NaN` bare.
        let quotes = if self.columns[0].is_name { QuoteStyle::Never } else { QuoteStyle::Necessary };
        write_rows(&mut self.file, quotes, |writer| {
            for record in records.chunks(self.record_bytes) {
                for Column { kind, range, is_name, .. } in &self.columns {
                    text.clear();
                    match is_name {
                        true => names::write_text(&record[range.clone()], &mut text)?,
                        false => value::write(*kind, &record[range.clone()], &mut text),
                    }
                    writer.write_field(&text)?;
                }
                writer.write_record(None::<&str>)?;
            }
            Ok(())
        })
    }
}
