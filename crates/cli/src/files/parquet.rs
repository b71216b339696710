//! Parquet with flat columns and no nulls. It works column by column, which saves building Arrow.

use std::fs::File;
use std::io::{self, BufReader};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use farline::{Schema, Type};
use farline_files::{IndexLevel, IndexRange, pandas_index};
use parquet::basic::{Compression, ConvertedType, LogicalType, Repetition, Type as Physical};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::column::writer::{ColumnWriter, ColumnWriterImpl};
use parquet::data_type::DataType;
use parquet::file::metadata::FileMetaData;
use parquet::file::properties::WriterProperties;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnDescriptor, Type as Node};

use super::index::Cell;
use super::roles::{Claim, Origin, Roles, Title};
use super::{Column, PIECE_BYTES, Placing, Sink, Wanted, names, narrow, parquet_cells, widen};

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

pub fn kind_of(column: &ColumnDescriptor) -> Option<Type> {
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

fn is_whole_decimal(column: &ColumnDescriptor) -> bool {
    column.converted_type() == ConvertedType::DECIMAL && column.type_scale() == 0
}

pub fn read(file: File, wanted: &Wanted, placing: &mut Placing, sink: Sink) -> Result<()> {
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
    catch_unwind(AssertUnwindSafe(|| read_groups(file, wanted, placing, sink)))
        .ok()
        .context("it is damaged")?
}

/// An index that only the metadata holds is returned too. It counts as a column after the others.
fn describe(footer: &FileMetaData, wanted: &Wanted) -> Result<(Roles, Option<IndexRange>)> {
    let found = footer.schema_descr().columns();
    let (mut titles, mut range) =
        (Vec::from_iter(found.iter().map(|it| Title::from(it.path().string()))), None);
    for level in pandas_index(footer)? {
        match level {
            // Arrow keeps the metadata of a table whose index has been dropped.
            IndexLevel::Column(name) => titles
                .iter_mut()
                .filter(|title| title.text == name)
                .for_each(|title| title.origin = Origin::Index),
            IndexLevel::Range(level) => {
                let is_taken = titles.iter().any(|title| title.text.eq_ignore_ascii_case(&level.name));
                titles.push(Title {
                    text: if is_taken { String::new() } else { level.name.clone() },
                    origin: Origin::Range,
                });
                ensure!(
                    range.replace(level).is_none(),
                    "its metadata from pandas has two ranges for an index"
                );
            }
        }
    }
    let mut roles = Roles::of(wanted, &titles)?;
    for (position, column) in &roles.fields {
        match found.get(*position) {
            Some(found) if column.is_name && names::is_text(found) => column.kind,
            Some(found) if is_whole_decimal(found) => column.expect(Some(Type::I64), "")?,
            Some(found) => {
                let meaning =
                    found.logical_type_ref().map_or(String::new(), |logical| format!(" ({logical:?})"));
                column.expect(kind_of(found), &format!("{}{meaning}", found.physical_type()))?
            }
            None => column.expect(Some(Type::I64), "")?,
        };
    }
    if let Some(range) = range.take_if(|range| !range.has_length(footer.num_rows())) {
        // It still shows whether the rows were in the order of their index.
        let marker = roles.markers.pop_if(|marker| marker.origin == Origin::Range);
        let is_needed = marker.is_some_and(|marker| marker.claim == Claim::Ids || range.step != 1)
            || roles.fields.iter().any(|(position, _)| *position == found.len());
        ensure!(
            !is_needed || footer.num_rows() == 0,
            "its metadata has an index from {} in steps of {}, but for other rows than it has, so the index of these \
             is lost; make the index a column before you write the table, as `preserve_index=True` does",
            range.start,
            range.step
        );
    }
    Ok((roles, range))
}

fn read_groups(file: File, wanted: &Wanted, placing: &mut Placing, sink: Sink) -> Result<()> {
    let reader = SerializedFileReader::new(file).context("it is truncated, or is not Parquet")?;
    let footer = reader.metadata().file_metadata();
    let (found, (Roles { fields, markers, .. }, range)) =
        (footer.schema_descr().columns(), describe(footer, wanted)?);
    let in_range = |row: usize| range.as_ref().map(|range| range.at(row as i64)).context("it is damaged");
    let row_bytes = wanted.row_bytes();
    let (step, mut piece, mut rows_before) = (PIECE_BYTES / row_bytes, Vec::new(), 0);
    for number in 0..reader.num_row_groups() {
        let group = reader.get_row_group(number)?;
        let rows = usize::try_from(group.metadata().num_rows())?;
        // The range has no source.
        let positions =
            fields.iter().map(|(position, _)| *position).chain(markers.iter().map(|it| it.position));
        let sources = positions.map(|at| (at < found.len()).then(|| group.get_column_reader(at)).transpose());
        let mut sources = sources.collect::<Result<Vec<_>, _>>()?;
        let (field_sources, marker_sources) = sources.split_at_mut(fields.len());
        for first in (0..rows).step_by(step) {
            let count = step.min(rows - first);
            piece.resize(count * row_bytes, 0);
            for (source, (position, Column { name, kind, range, .. })) in
                field_sources.iter_mut().zip(&fields)
            {
                let mut cells = piece.chunks_mut(row_bytes).map(|record| &mut record[range.clone()]);
                let kinds =
                    (found.get(*position).and_then(|found| kind_of(found)).unwrap_or(Type::I64), *kind);
                match source {
                    Some(source) if is_whole_decimal(&found[*position]) => {
                        parquet_cells::read(source, &found[*position], count, &mut |at, cell| match (
                            cell,
                            cells.next(),
                        ) {
                            (Cell::Integer(value), Some(cell)) => {
                                narrow(value, *kind, cell).with_context(|| format!("row {}", first + at))
                            }
                            _ => bail!("row {} has a null, or too many digits", first + at),
                        })
                    }
                    Some(ColumnReader::ByteArrayColumnReader(source)) => names::fill(source, first, cells),
                    Some(ColumnReader::Int32ColumnReader(source)) => fill(source, kinds, first, cells),
                    Some(ColumnReader::Int64ColumnReader(source)) => fill(source, kinds, first, cells),
                    Some(ColumnReader::FloatColumnReader(source)) => fill(source, kinds, first, cells),
                    Some(ColumnReader::DoubleColumnReader(source)) => fill(source, kinds, first, cells),
                    Some(ColumnReader::FixedLenByteArrayColumnReader(source)) => {
                        fill(source, kinds, first, cells)
                    }
                    Some(_) => bail!("column {name:?} is not of the type that the footer gives"),
                    None => (rows_before..)
                        .zip(cells)
                        .try_for_each(|(row, cell)| narrow(in_range(row)?, *kind, cell)),
                }
                .with_context(|| format!("row group {number}, column {name:?}"))?;
            }
            if rows_before == 0 {
                placing.begin_section(&markers)?;
            }
            for (number, (source, marker)) in marker_sources.iter_mut().zip(&markers).enumerate() {
                let mut take = |at: usize, cell: Cell| {
                    let row = rows_before + at;
                    placing
                        .take(number, row as u64, cell, &mut piece[at * row_bytes..])
                        .with_context(|| format!("row {row}"))
                };
                match source {
                    Some(source) => parquet_cells::read(source, &found[marker.position], count, &mut take)?,
                    None => {
                        (0..count).try_for_each(|at| take(at, Cell::Integer(in_range(rows_before + at)?)))?
                    }
                }
            }
            rows_before += count;
            sink(&piece)?;
        }
    }
    placing.end_section(rows_before as u64)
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
