//! Parquet with flat columns and no nulls. It works column by column, which saves building Arrow.

use std::fs::File;
use std::io::{self, BufReader};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use farline::{Schema, Type};
use farline_files::{Cell, Contents, IndexLevel, IndexRange, ParquetColumn, pandas_index, read_parquet};
use parquet::basic::{Compression, ConvertedType, LogicalType, Repetition, Type as Physical};
use parquet::column::writer::{ColumnWriter, ColumnWriterImpl};
use parquet::data_type::DataType;
use parquet::file::metadata::FileMetaData;
use parquet::file::properties::WriterProperties;
use parquet::file::reader::FileReader;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnDescriptor, Type as Node};

use super::roles::{Claim, Origin, Roles, Title};
use super::{Column, PIECE_BYTES, Placing, Sink, Wanted, names, narrow, widen};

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
    read_parquet(file, |reader| read_groups(reader, wanted, placing, sink))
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
        let found = found.get(*position).filter(|it| Contents::of(it) != Contents::Decimals(0));
        let Some(found) = found else {
            column.expect(Some(Type::I64), "")?;
            continue;
        };
        if !(column.is_name && Contents::of(found) == Contents::Text) {
            let meaning = found.logical_type_ref().map_or(String::new(), |logical| format!(" ({logical:?})"));
            column.expect(kind_of(found), &format!("{}{meaning}", found.physical_type()))?;
        }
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

fn read_groups(reader: &impl FileReader, wanted: &Wanted, placing: &mut Placing, sink: Sink) -> Result<()> {
    let footer = reader.metadata().file_metadata();
    let (Roles { fields, markers, .. }, range) = describe(footer, wanted)?;
    let (row_bytes, width) = (wanted.row_bytes(), footer.schema_descr().num_columns());
    let (step, mut piece, mut rows) = (PIECE_BYTES / row_bytes, Vec::new(), 0..0);
    for number in 0..reader.num_row_groups() {
        let group = reader.get_row_group(number)?;
        let end = rows.end + usize::try_from(group.metadata().num_rows())?;
        // The range has no source.
        let positions =
            fields.iter().map(|(position, _)| *position).chain(markers.iter().map(|it| it.position));
        let sources = positions.map(|at| (at < width).then(|| ParquetColumn::new(&*group, at)).transpose());
        let mut sources = sources.collect::<Result<Vec<_>>>()?;
        while rows.end < end {
            rows = rows.end..end.min(rows.end + step);
            piece.resize(rows.len() * row_bytes, 0);
            if rows.start == 0 {
                placing.begin_section(&markers)?;
            }
            for (index, source) in sources.iter_mut().enumerate() {
                let mut records = rows.clone().zip(piece.chunks_mut(row_bytes));
                let has_strings = fields.get(index).is_some_and(|(at, column)| {
                    column.is_name
                        && footer.schema_descr().column(*at).physical_type() == Physical::BYTE_ARRAY
                });
                let mut take = |cell: Cell| {
                    let (row, record) = records.next().expect("there is a cell for each row");
                    if let (true, Cell::Text(name)) = (has_strings, cell) {
                        names::check_string(name).with_context(|| format!("row {row}"))?;
                    }
                    match fields.get(index) {
                        Some((_, column)) => put(cell, column, &mut record[column.range.clone()])
                            .with_context(|| format!("row {row}, column {:?}", column.name)),
                        None => placing
                            .take(index - fields.len(), row as u64, cell, record)
                            .with_context(|| format!("row {row}")),
                    }
                };
                if let Some(source) = source {
                    source.read(rows.len(), take)?;
                } else {
                    let range = range.as_ref().context("it is damaged")?;
                    rows.clone().try_for_each(|row| take(Cell::Integer(range.at(row as i64))))?;
                }
            }
            sink(&piece)?;
        }
    }
    placing.end_section(rows.end as u64)
}

/// The cell is of a type that suits the column's field, which has this `place` in a record.
#[inline(always)]
fn put(cell: Cell, column: &Column, place: &mut [u8]) -> Result<()> {
    match cell {
        Cell::Integer(integer) => return narrow(integer, column.kind, place),
        Cell::Single(float) => place.copy_from_slice(&float.to_le_bytes()),
        Cell::Double(float) => place.copy_from_slice(&float.to_le_bytes()),
        Cell::Text(name) if name.len() != place.len() => return names::put(name, place),
        Cell::Text(bytes) => place.copy_from_slice(bytes),
        Cell::Missing => bail!("it has nulls"),
        _ => bail!("it has too many digits"),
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
