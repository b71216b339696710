//! Parquet with flat columns and no nulls. It works column by column, which saves building Arrow.

use std::fs::File;
use std::io::{self, BufReader};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use farline::{Schema, Type};
use parquet::basic::{Compression, ConvertedType, LogicalType, Repetition, Type as Physical};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::column::writer::{ColumnWriter, ColumnWriterImpl};
use parquet::data_type::DataType;
use parquet::file::properties::WriterProperties;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnDescriptor, Type as Node};

use super::row_names::RowNames;
use super::{Column, PIECE_BYTES, Role, Sink, Wanted, narrow, widen};

const ROW_GROUP_BYTES: usize = 32 << 20;

fn encoding(kind: Type) -> (Physical, ConvertedType) {
    match kind {
        Type::U8 => (Physical::INT32, ConvertedType::UINT_8),
        Type::U16 => (Physical::INT32, ConvertedType::UINT_16),
        Type::U32 => (Physical::INT32, ConvertedType::UINT_32),
        Type::U64 => (Physical::INT64, ConvertedType::UINT_64),
        Type::I8 => (Physical::INT32, ConvertedType::INT_8),
        Type::I16 => (Physical::INT32, ConvertedType::INT_16),
        Type::I32 => (Physical::INT32, ConvertedType::NONE),
        Type::I64 => (Physical::INT64, ConvertedType::NONE),
        Type::F32 => (Physical::FLOAT, ConvertedType::NONE),
        Type::F64 => (Physical::DOUBLE, ConvertedType::NONE),
        Type::Bytes(_) => (Physical::FIXED_LEN_BYTE_ARRAY, ConvertedType::NONE),
    }
}

fn kind_of(column: &ColumnDescriptor) -> Option<Type> {
    let converted = match column.converted_type() {
        ConvertedType::INT_32 | ConvertedType::INT_64 => ConvertedType::NONE,
        other => other,
    };
    let is_plain = matches!(column.logical_type_ref(), None | Some(LogicalType::Integer(_)));
    let mut kinds = Type::NUMBERS.into_iter().chain(column.type_length().try_into().map(Type::Bytes));
    kinds.find(|&kind| {
        is_plain && column.max_rep_level() == 0 && encoding(kind) == (column.physical_type(), converted)
    })
}

pub fn read(file: File, wanted: &Wanted, sink: Sink) -> Result<()> {
    let mut input = BufReader::new(file);
    // Parquet is read from its end.
    let file = if farline_files::is_gzip(&mut input)? {
        let mut unpacked = tempfile::tempfile()?;
        io::copy(&mut farline_files::unpacked(input)?, &mut unpacked)
            .context("cannot unpack it into TMPDIR")?;
        unpacked
    } else {
        input.into_inner()
    };
    // The library panics on some damaged pages.
    catch_unwind(AssertUnwindSafe(|| read_groups(file, wanted, sink))).ok().context("it is damaged")?
}

fn read_groups(file: File, wanted: &Wanted, sink: Sink) -> Result<()> {
    let reader = SerializedFileReader::new(file).context("it is truncated, or is not Parquet")?;
    let found = reader.metadata().file_metadata().schema_descr().columns();
    let names: Vec<_> = found.iter().map(|column| column.path().string()).collect();
    let (roles, mut row_names) =
        (Role::all(wanted, &names)?, Vec::from_iter(names.iter().map(|_| RowNames::default())));
    for (role, found) in roles.iter().zip(found) {
        let Role::Field(column) = role else { continue };
        let meaning = found.logical_type_ref().map_or(String::new(), |logical| format!(" ({logical:?})"));
        column.expect(kind_of(found), &format!("{}{meaning}", found.physical_type()))?;
    }
    let record_bytes = wanted.schema.record_bytes();
    let (step, mut piece) = (PIECE_BYTES / record_bytes, Vec::new());
    for number in 0..reader.num_row_groups() {
        let group = reader.get_row_group(number)?;
        let rows = usize::try_from(group.metadata().num_rows())?;
        let mut sources =
            (0..roles.len()).map(|index| group.get_column_reader(index)).collect::<Result<Vec<_>, _>>()?;
        for first in (0..rows).step_by(step) {
            piece.resize(step.min(rows - first) * record_bytes, 0);
            for ((source, role), (row_names, found)) in
                sources.iter_mut().zip(&roles).zip(row_names.iter_mut().zip(found))
            {
                let Role::Field(Column { name, kind, range }) = role else {
                    if matches!(role, Role::RowNames) {
                        check_index(source, piece.len() / record_bytes, row_names)?;
                    }
                    continue;
                };
                let kinds = (kind_of(found).expect("its type has been checked"), *kind);
                let cells = piece.chunks_mut(record_bytes).map(|record| &mut record[range.clone()]);
                match source {
                    ColumnReader::Int32ColumnReader(source) => fill(source, kinds, first, cells),
                    ColumnReader::Int64ColumnReader(source) => fill(source, kinds, first, cells),
                    ColumnReader::FloatColumnReader(source) => fill(source, kinds, first, cells),
                    ColumnReader::DoubleColumnReader(source) => fill(source, kinds, first, cells),
                    ColumnReader::FixedLenByteArrayColumnReader(source) => fill(source, kinds, first, cells),
                    _ => bail!("column {name:?} is not of the type that the footer gives"),
                }
                .with_context(|| format!("row group {number}, column {name:?}"))?;
            }
            sink(&piece)?;
        }
    }
    Ok(())
}

fn check_index(source: &mut ColumnReader, rows: usize, row_names: &mut RowNames) -> Result<()> {
    let (mut narrow, mut wide) = (Vec::new(), Vec::new());
    match source {
        ColumnReader::Int32ColumnReader(source) => {
            _ = source.read_records(rows, Some(&mut Vec::new()), None, &mut narrow)?
        }
        ColumnReader::Int64ColumnReader(source) => {
            _ = source.read_records(rows, Some(&mut Vec::new()), None, &mut wide)?
        }
        _ => {}
    }
    narrow.into_iter().map(i64::from).chain(wide).try_for_each(|name| row_names.take(Some(name)))
}

fn fill<'a, T: DataType>(
    source: &mut ColumnReaderImpl<T>,
    (found, kind): (Type, Type),
    first_row: usize,
    cells: impl ExactSizeIterator<Item = &'a mut [u8]>,
) -> Result<()> {
    use parquet::data_type::AsBytes;
    let mut values = Vec::new();
    let (rows, ..) = source.read_records(cells.len(), Some(&mut Vec::new()), None, &mut values)?;
    ensure!(rows == cells.len(), "it ends too soon");
    ensure!(values.len() == rows, "it has nulls");
    for (row, (cell, value)) in (first_row..).zip(cells.zip(&values)) {
        let bytes = value.as_bytes();
        if found == kind && bytes.len() == cell.len() {
            cell.copy_from_slice(bytes);
        } else {
            narrow(widen(found, bytes), kind, cell).with_context(|| format!("row {row}"))?;
        }
    }
    Ok(())
}

pub struct Writer {
    writer: SerializedFileWriter<File>,
    columns: Vec<Column>,
    record_bytes: usize,
    /// The records of the next row group.
    group: Vec<u8>,
}

impl Writer {
    pub fn new(file: File, schema: &Schema) -> Result<Writer> {
        let columns = Column::all(schema);
        let leaf = |Column { name, kind, .. }: &Column| {
            let (physical, converted) = encoding(*kind);
            let length = if let Type::Bytes(bytes) = *kind { bytes.into() } else { -1 };
            let builder = Node::primitive_type_builder(name, physical).with_repetition(Repetition::REQUIRED);
            builder.with_converted_type(converted).with_length(length).build().map(Arc::new)
        };
        let leaves = columns.iter().map(leaf).collect::<Result<_, _>>()?;
        let root = Node::group_type_builder("record").with_fields(leaves).build()?;
        // Hashing every value for a dictionary would hold the snapshot for longer.
        let properties =
            WriterProperties::builder().set_compression(Compression::SNAPPY).set_dictionary_enabled(false);
        // The least and greatest of a column of bytes are cut to 64 by default, which other readers refuse.
        let properties =
            properties.set_statistics_truncate_length(None).set_column_index_truncate_length(None);
        let writer = SerializedFileWriter::new(file, root.into(), properties.build().into())?;
        Ok(Writer { writer, columns, record_bytes: schema.record_bytes(), group: Vec::new() })
    }

    fn write_group(&mut self) -> Result<()> {
        let mut group = self.writer.next_row_group()?;
        for Column { kind, range, .. } in &self.columns {
            let mut column = group.next_column()?.expect("each field has a column");
            let cells = self.group.chunks(self.record_bytes).map(|record| &record[range.clone()]);
            let word = |cell| widen(*kind, cell) as u64;
            match column.untyped() {
                ColumnWriter::Int32ColumnWriter(sink) => drain(sink, cells.map(|cell| word(cell) as i32)),
                ColumnWriter::Int64ColumnWriter(sink) => drain(sink, cells.map(|cell| word(cell) as i64)),
                ColumnWriter::FloatColumnWriter(sink) => {
                    drain(sink, cells.map(|cell| f32::from_bits(word(cell) as u32)))
                }
                ColumnWriter::DoubleColumnWriter(sink) => drain(sink, cells.map(word).map(f64::from_bits)),
                ColumnWriter::FixedLenByteArrayColumnWriter(sink) => {
                    drain(sink, cells.map(|cell| cell.to_vec().into()))
                }
                _ => unreachable!("no field is encoded otherwise"),
            }?;
            column.close()?;
        }
        group.close()?;
        self.group.clear();
        Ok(())
    }
}

fn drain<T: DataType>(sink: &mut ColumnWriterImpl<T>, values: impl Iterator<Item = T::T>) -> Result<usize> {
    Ok(sink.write_batch(&values.collect::<Vec<_>>(), None, None)?)
}

impl super::Writer for Writer {
    fn write(&mut self, records: &[u8]) -> Result<()> {
        if self.group.len() >= ROW_GROUP_BYTES {
            self.write_group()?;
        }
        self.group.extend_from_slice(records);
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        self.write_group()?;
        self.writer.close()?;
        Ok(())
    }
}
