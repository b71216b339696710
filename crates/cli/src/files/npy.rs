//! NumPy's format: a one-dimensional structured array, packed or aligned. A plain array suits a table
//! with one field.

use std::fs::File;
use std::io::{BufReader, Read, Seek, Write};

use anyhow::{Context, Result, bail, ensure};
use farline::{Schema, Type};
use farline_files::{NPY_MAGIC as MAGIC, read_npy_header as read_header};
use npyz::{DType, Endianness, Field, TypeChar};

use super::{Column, PIECE_BYTES, Sink};

pub fn read(file: File, schema: &Schema, sink: Sink) -> Result<()> {
    let (file_bytes, mut reader) = (file.metadata()?.len(), BufReader::new(file));
    let header = read_header(&mut reader).context("it has no whole .npy header")?;
    let &[rows] = header.shape() else {
        bail!("its shape is {:?}, and not one row for each record", header.shape())
    };
    let (mut columns, row_bytes) = lay_out(header.dtype(), schema)?;
    // Those that are neighbours both in a row and in a record are copied as one.
    columns.dedup_by(|(next, next_offset), (run, offset)| {
        let follows = next.range.start == run.range.end && *next_offset == *offset + run.range.len();
        run.range.end = if follows { next.range.end } else { run.range.end };
        follows
    });
    let found_bytes = file_bytes - reader.stream_position()?;
    ensure!(
        rows.checked_mul(row_bytes as u64) == Some(found_bytes),
        "it is truncated or damaged: its header promises {rows} rows of {row_bytes} bytes, \
         and {found_bytes} bytes follow"
    );
    let record_bytes = schema.record_bytes();
    let (step, mut input, mut piece) = (PIECE_BYTES.div_ceil(row_bytes), Vec::new(), Vec::new());
    for first in (0..rows).step_by(step) {
        let count = step.min((rows - first) as usize);
        input.resize(count * row_bytes, 0);
        piece.resize(count * record_bytes, 0);
        reader.read_exact(&mut input)?;
        for (row, record) in input.chunks(row_bytes).zip(piece.chunks_mut(record_bytes)) {
            for (Column { range, .. }, offset) in &columns {
                record[range.clone()].copy_from_slice(&row[*offset..][..range.len()]);
            }
        }
        sink(&piece)?;
    }
    Ok(())
}

/// Each column with its offset in a row, and the size of a row.
fn lay_out(dtype: DType, schema: &Schema) -> Result<(Vec<(Column, usize)>, usize)> {
    let fields = match (dtype, &Column::all(schema)[..]) {
        (DType::Record(fields), _) => fields,
        (dtype, [only]) => vec![Field { name: only.name.clone(), dtype }],
        (dtype, all) => {
            bail!("it is a plain array of {}, and the table has {} fields", dtype.descr(), all.len())
        }
    };
    let (mut named, mut row_bytes) = (Vec::new(), 0usize);
    for field in &fields {
        // Padding has no name.
        named.extend((!field.name.is_empty()).then_some((field, row_bytes)));
        let end = field.dtype.num_bytes().and_then(|bytes| row_bytes.checked_add(bytes));
        row_bytes = end.with_context(|| format!("column {:?} has no fixed size", field.name))?;
    }
    let columns = Column::named(schema, named.iter().map(|(field, _)| field.name.as_str()))?;
    for (column, (Field { dtype, .. }, _)) in columns.iter().zip(&named) {
        column.expect(kind_of(dtype), &dtype.descr())?;
    }
    Ok((columns.into_iter().zip(named.iter().map(|&(_, offset)| offset)).collect(), row_bytes))
}

fn letter(kind: Type) -> TypeChar {
    match kind {
        Type::U8 | Type::U16 | Type::U32 | Type::U64 => TypeChar::Uint,
        Type::I8 | Type::I16 | Type::I32 | Type::I64 => TypeChar::Int,
        Type::F32 | Type::F64 => TypeChar::Float,
        Type::Bytes(_) => TypeChar::ByteStr,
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
        for Column { name, kind, range } in Column::all(schema) {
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

    fn finish(self: Box<Self>) -> Result<()> {
        Ok(())
    }
}
