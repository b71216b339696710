//! The values of a Parquet column that says which record a row is. It may have any type, and nulls.

use anyhow::{Context, Result, ensure};
use farline_files::{Decimal, Number};
use parquet::basic::{ConvertedType, LogicalType};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{AsBytes, DataType};
use parquet::schema::types::ColumnDescriptor;

use super::index::Cell;
use super::parquet::kind_of;
use super::widen;

type Take<'a> = &'a mut dyn FnMut(usize, Cell) -> Result<()>;

/// Hands the next `rows` values to `take`, each with its number among them.
pub fn read(source: &mut ColumnReader, column: &ColumnDescriptor, rows: usize, take: Take) -> Result<()> {
    let scale = (column.converted_type() == ConvertedType::DECIMAL).then(|| column.type_scale());
    let kind = kind_of(column);
    let integer = |value: i64, bytes: &[u8]| match (kind, scale) {
        (Some(kind), _) => Cell::Integer(widen(kind, bytes)),
        (_, Some(scale)) => decimal(&value.to_be_bytes(), scale),
        _ => Cell::Other,
    };
    let mut all = |cell| (0..rows).try_for_each(|row| take(row, cell));
    match source {
        _ if column.max_rep_level() > 0 => all(Cell::Other),
        _ if column.logical_type_ref() == Some(&LogicalType::Float16) => all(Cell::ODD_TYPE),
        ColumnReader::BoolColumnReader(_) | ColumnReader::Int96ColumnReader(_) => all(Cell::Other),
        ColumnReader::Int32ColumnReader(source) => {
            each(source, column, rows, take, |value| integer((*value).into(), value.as_bytes()))
        }
        ColumnReader::Int64ColumnReader(source) => {
            each(source, column, rows, take, |value| integer(*value, value.as_bytes()))
        }
        ColumnReader::FloatColumnReader(source) => {
            each(source, column, rows, take, |value| Cell::Number(Number::Single(*value)))
        }
        ColumnReader::DoubleColumnReader(source) => {
            each(source, column, rows, take, |value| Cell::Number(Number::Double(*value)))
        }
        ColumnReader::ByteArrayColumnReader(source) => {
            each(source, column, rows, take, |value| of_bytes(value.data(), scale))
        }
        ColumnReader::FixedLenByteArrayColumnReader(source) => {
            each(source, column, rows, take, |value| of_bytes(value.data(), scale))
        }
    }
}

fn each<T: DataType>(
    source: &mut ColumnReaderImpl<T>,
    column: &ColumnDescriptor,
    rows: usize,
    take: Take,
    cell: impl Fn(&T::T) -> Cell,
) -> Result<()> {
    let (mut levels, mut values) = (Vec::new(), Vec::new());
    ensure!(source.read_records(rows, Some(&mut levels), None, &mut values)?.0 == rows, "it ends too soon");
    let mut values = values.iter();
    (0..rows).try_for_each(|row| match levels.get(row) {
        Some(&level) if level < column.max_def_level() => take(row, Cell::Missing),
        _ => take(row, cell(values.next().context("it ends too soon")?)),
    })
}

fn of_bytes(bytes: &[u8], scale: Option<i32>) -> Cell<'_> {
    scale.map_or_else(|| Cell::text(bytes), |scale| decimal(bytes, scale))
}

fn decimal(bytes: &[u8], scale: i32) -> Cell<'static> {
    Decimal::new(bytes, scale).map_or(Cell::ODD_TYPE, |it| it.whole().map_or(Cell::Other, Cell::Integer))
}
