//! The columns of a Parquet file, as cells.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, ensure};
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{ByteArray, DataType};
use parquet::file::reader::{RowGroupReader, SerializedFileReader};
use parquet::schema::types::{ColumnDescPtr, ColumnDescriptor};

use crate::Cell;

/// Lets `take` read the file. The library panics on some damaged pages, which becomes an error here.
pub fn read_parquet(file: File, take: impl FnOnce(&SerializedFileReader<File>) -> Result<()>) -> Result<()> {
    let read = || take(&SerializedFileReader::new(file).context("it is cut short, or is not Parquet")?);
    catch_unwind(AssertUnwindSafe(read)).ok().context("it is damaged")?
}

/// What a column holds.
#[derive(Clone, Copy, PartialEq)]
pub enum Contents {
    /// Integers or floats.
    Signed,
    /// Integers.
    Unsigned,
    /// With so many digits after the point. Some warehouses export every integer so.
    Decimals(i32),
    /// Of any length.
    Text,
    /// Dates, lists, bytes of a fixed length and their like.
    Other,
}

impl Contents {
    /// As the column's types say.
    pub fn of(column: &ColumnDescriptor) -> Self {
        use ConvertedType::*;
        let is_plain = matches!(
            column.logical_type_ref(),
            None | Some(LogicalType::Integer(_) | LogicalType::String | LogicalType::Enum)
        );
        match (column.physical_type(), column.converted_type()) {
            _ if column.max_rep_level() > 0 => Self::Other,
            (_, DECIMAL) => Self::Decimals(column.type_scale()),
            _ if !is_plain => Self::Other,
            (_, UINT_8 | UINT_16 | UINT_32 | UINT_64) => Self::Unsigned,
            (Type::INT32 | Type::INT64, NONE | INT_8 | INT_16 | INT_32 | INT_64) => Self::Signed,
            (Type::FLOAT | Type::DOUBLE, NONE) => Self::Signed,
            (Type::BYTE_ARRAY, NONE | UTF8 | ENUM) => Self::Text,
            _ => Self::Other,
        }
    }

    #[inline]
    fn integer(self, signed: i128, unsigned: u64) -> Cell<'static> {
        match self {
            Self::Signed => Cell::Integer(signed),
            Self::Unsigned => Cell::Integer(unsigned.into()),
            Self::Decimals(scale) => match scale.try_into().ok().and_then(|it| 10i128.checked_pow(it)) {
                Some(one) if signed % one == 0 => Cell::Integer(signed / one),
                Some(one) => Cell::Fraction(signed as f64 / one as f64),
                None => Cell::ODD_TYPE,
            },
            Self::Text | Self::Other => Cell::Other,
        }
    }

    /// A decimal's digits are a big-endian integer.
    fn bytes(self, bytes: &[u8]) -> Cell<'_> {
        let Self::Decimals(_) = self else { return Cell::Text(bytes) };
        let sign = if bytes.first().is_some_and(|&byte| byte >= 0x80) { -1 } else { 0 };
        let append = |sum: i128, &byte: &u8| Some(sum.checked_mul(256)? + i128::from(byte));
        bytes.iter().try_fold(sign, append).map_or(Cell::ODD_TYPE, |digits| self.integer(digits, 0))
    }
}

/// One column of one row group.
pub struct ParquetColumn {
    source: ColumnReader,
    column: ColumnDescPtr,
    /// What the last cells of text refer to.
    texts: Vec<Option<ByteArray>>,
}

impl ParquetColumn {
    /// The one at this position.
    pub fn new(group: &dyn RowGroupReader, position: usize) -> Result<Self> {
        let column = group.metadata().schema_descr().column(position);
        Ok(Self { source: group.get_column_reader(position)?, column, texts: Vec::new() })
    }

    /// Hands the cells of the next `rows` to `take`.
    pub fn read<'a>(&'a mut self, rows: usize, mut take: impl FnMut(Cell<'a>) -> Result<()>) -> Result<()> {
        use ColumnReader::*;
        let (contents, present) = (Contents::of(&self.column), self.column.max_def_level());
        let mut give = |cell: Option<Cell<'a>>| take(cell.unwrap_or(Cell::Missing));
        let mut all = |cell| (0..rows).try_for_each(|_| give(Some(cell)));
        self.texts = match &mut self.source {
            _ if self.column.max_rep_level() > 0 => return all(Cell::Other),
            _ if self.column.logical_type_ref() == Some(&LogicalType::Float16) => return all(Cell::ODD_TYPE),
            BoolColumnReader(_) | Int96ColumnReader(_) => return all(Cell::Other),
            Int32ColumnReader(source) => {
                let cell = |it: i32| contents.integer(it.into(), it.cast_unsigned().into());
                return next(source, rows, present, cell)?.try_for_each(give);
            }
            Int64ColumnReader(source) => {
                let cell = |it: i64| contents.integer(it.into(), it.cast_unsigned());
                return next(source, rows, present, cell)?.try_for_each(give);
            }
            FloatColumnReader(it) => return next(it, rows, present, Cell::Single)?.try_for_each(give),
            DoubleColumnReader(it) => return next(it, rows, present, Cell::Double)?.try_for_each(give),
            ByteArrayColumnReader(it) => next(it, rows, present, Into::into)?.collect(),
            FixedLenByteArrayColumnReader(it) => next(it, rows, present, Into::into)?.collect(),
        };
        self.texts.iter().try_for_each(|text| give(text.as_ref().map(|it| contents.bytes(it.data()))))
    }
}

/// A row is null unless its level is that of one which is `present`.
fn next<T: DataType, V>(
    source: &mut ColumnReaderImpl<T>,
    rows: usize,
    present: i16,
    convert: impl Fn(T::T) -> V,
) -> Result<impl Iterator<Item = Option<V>>> {
    let (mut levels, mut values) = (Vec::new(), Vec::new());
    ensure!(source.read_records(rows, Some(&mut levels), None, &mut values)?.0 == rows, "it ends too soon");
    let mut values = values.into_iter().map(convert);
    Ok((0..rows).map(move |row| levels.get(row).is_none_or(|&it| it == present).then(|| values.next())?))
}
