//! NumPy's format: a one-dimensional structured array, packed or aligned. A plain array suits a table
//! with one field.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use farline::{Schema, Type};
use farline_files::{NPY_MAGIC as MAGIC, named_npy_fields, npy_cell, read_npy_header};
use npyz::{DType, Endianness, Field, TypeChar};

use super::roles::{Marker, Roles, Title};
use super::{Column, PIECE_BYTES, Placing, Sink, Wanted, is_signed, narrow, widen};

pub fn read(file: File, wanted: &Wanted, placing: &mut Placing, sink: Sink) -> Result<()> {
    let mut reader = farline_files::unpacked(BufReader::new(file))?;
    let header = read_npy_header(&mut reader).context("it has no whole .npy header")?;
    let &[rows] = header.shape() else {
        bail!("its shape is {:?}, and not one row for each record", header.shape())
    };
    let layout = Layout::of(header.dtype(), wanted)?;
    if rows > 0 {
        placing.begin_section(&layout.markers)?;
    }
    let (row_bytes, record_bytes) = (layout.row_bytes, wanted.row_bytes());
    let damaged = |found_bytes: u64| {
        format!(
            "it is truncated or damaged: its header promises {rows} rows of {row_bytes} bytes, \
             and {found_bytes} bytes follow"
        )
    };
    let step = PIECE_BYTES.div_ceil(row_bytes.max(record_bytes));
    let (mut input, mut piece, mut found_bytes) =
        (Vec::with_capacity(PIECE_BYTES + record_bytes), Vec::new(), 0);
    for first in (0..rows).step_by(step) {
        let count = step.min((rows - first) as usize);
        input.clear();
        found_bytes += reader.by_ref().take((count * row_bytes) as u64).read_to_end(&mut input)? as u64;
        ensure!(input.len() == count * row_bytes, damaged(found_bytes));
        if layout.copied == [(0, 0..row_bytes)] && row_bytes == record_bytes && layout.markers.is_empty() {
            sink(&input)?;
            continue;
        }
        piece.resize(count * record_bytes, 0);
        for ((row, record), number) in
            input.chunks_mut(row_bytes).zip(piece.chunks_mut(record_bytes)).zip(first..)
        {
            layout.fill(record, row, number, placing).with_context(|| format!("row {number}"))?;
        }
        sink(&piece)?;
    }
    let excess_bytes = io::copy(&mut reader, &mut io::sink())?;
    ensure!(excess_bytes == 0, damaged(found_bytes + excess_bytes));
    placing.end_section(rows)
}

/// What a row has at each offset.
#[derive(Default)]
struct Layout {
    row_bytes: usize,
    /// Bytes that a record has as they are.
    copied: Vec<(usize, Range<usize>)>,
    /// Integers of another type than their fields.
    converted: Vec<(usize, Type, Column)>,
    markers: Vec<Marker>,
    /// One for each of those.
    marked: Vec<(Field, Range<usize>)>,
}

impl Layout {
    fn of(dtype: DType, wanted: &Wanted) -> Result<Layout> {
        let row_bytes = dtype.num_bytes().context("it holds Python objects, which have no fixed size")?;
        let fields = match (dtype, &Column::all(&wanted.chosen)[..]) {
            (DType::Record(fields), _) => fields,
            (dtype, [only]) => vec![Field { name: only.name.clone(), dtype }],
            (dtype, all) => {
                bail!("it is a plain array of {}, and the table has {} fields", dtype.descr(), all.len())
            }
        };
        let (named, mut layout) = (Vec::from_iter(named_npy_fields(fields)), Layout::default());
        let titles = Vec::from_iter(named.iter().map(|(field, _)| Title::from(field.name.clone())));
        let Roles { fields, markers, .. } = Roles::of(wanted, &titles)?;
        for (position, column) in fields {
            let (Field { dtype, .. }, place) = &named[position];
            layout.add(place.start, column.expect(kind_of(dtype), &dtype.descr())?, column);
        }
        let marked = markers.iter().map(|marker| named[marker.position].clone()).collect();
        Ok(Layout { row_bytes, marked, markers, ..layout })
    }

    fn add(&mut self, offset: usize, found: Type, column: Column) {
        match self.copied.last_mut() {
            _ if found != column.kind => self.converted.push((offset, found, column)),
            // Neighbours both in a row and in a record are copied as one.
            Some((start, run)) if (*start + run.len(), run.end) == (offset, column.range.start) => {
                run.end = column.range.end
            }
            _ => self.copied.push((offset, column.range)),
        }
    }

    #[inline]
    fn fill(&self, record: &mut [u8], row: &mut [u8], row_number: u64, placing: &mut Placing) -> Result<()> {
        let integer = |offset: usize, kind: Type| widen(kind, &row[offset..][..kind.bytes()]);
        for (offset, range) in &self.copied {
            record[range.clone()].copy_from_slice(&row[*offset..][..range.len()]);
        }
        for (offset, found, Column { name, kind, range, .. }) in &self.converted {
            narrow(integer(*offset, *found), *kind, &mut record[range.clone()])
                .with_context(|| format!("column {name:?}"))?;
        }
        for (number, (field, place)) in self.marked.iter().enumerate() {
            placing.take(number, row_number, npy_cell(&field.dtype, &mut row[place.clone()]), record)?;
        }
        Ok(())
    }
}

fn letter(kind: Type) -> TypeChar {
    match (is_signed(kind), kind) {
        (Some(false), _) => TypeChar::Uint,
        (Some(true), _) => TypeChar::Int,
        (None, Type::Bytes(_)) => TypeChar::ByteStr,
        (None, _) => TypeChar::Float,
    }
}

fn kind_of(dtype: &DType) -> Option<Type> {
    let (DType::Plain(plain), Some(bytes)) = (dtype, dtype.num_bytes()) else { return None };
    match plain.type_char() {
        TypeChar::ByteStr | TypeChar::RawData => bytes.try_into().ok().map(Type::Bytes),
        _ if plain.endianness() == Endianness::Big => None,
        found => Type::NUMBERS.into_iter().find(|&kind| letter(kind) == found && kind.bytes() == bytes),
    }
}

fn field(name: &str, letter: TypeChar, bytes: usize) -> Field {
    let order = if bytes == 1 || matches!(letter, TypeChar::ByteStr | TypeChar::RawData) { '|' } else { '<' };
    let plain = format!("{order}{}{bytes}", letter.to_str()).parse().expect("NumPy has every field's type");
    Field { name: name.into(), dtype: DType::Plain(plain) }
}

/// Its dtype spells the padding out, so records are written as they are.
pub struct Writer(File);

impl Writer {
    pub fn new(mut file: File, schema: &Schema, rows: u64) -> Result<Writer> {
        let padding = |bytes| (bytes > 0).then(|| field("", TypeChar::RawData, bytes));
        let (mut fields, mut end) = (Vec::new(), 0);
        for Column { name, kind, range, .. } in Column::all(schema) {
            fields.extend(padding(range.start - end));
            fields.push(field(&name, letter(kind), range.len()));
            end = range.end;
        }
        fields.extend(padding(schema.record_bytes() - end));
        file.write_all(&header(&DType::Record(fields), rows))?;
        Ok(Writer(file))
    }
}

/// The library panics where a header needs more than the first version's two bytes for its length.
fn header(dtype: &DType, rows: u64) -> Vec<u8> {
    const ALIGNMENT_BYTES: usize = 64;
    let text = format!("{{'descr': {}, 'fortran_order': False, 'shape': ({rows},), }}", dtype.descr());
    let (version, length_bytes) = match text.is_ascii() {
        true if text.len() + ALIGNMENT_BYTES <= u16::MAX.into() => (1, 2),
        true => (2, 4),
        false => (3, 4),
    };
    let start = MAGIC.len() + 2 + length_bytes;
    let end = (start + text.len() + 1).next_multiple_of(ALIGNMENT_BYTES);
    let mut header =
        [MAGIC, &[version, 0], &(end - start).to_le_bytes()[..length_bytes], text.as_bytes()].concat();
    header.resize(end - 1, b' ');
    header.push(b'\n');
    header
}

impl super::Writer for Writer {
    fn write(&mut self, records: &[u8]) -> Result<()> {
        Ok(self.0.write_all(records)?)
    }
}
