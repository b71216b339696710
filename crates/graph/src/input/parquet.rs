//! Reads edges from a Parquet file. Its readers share out the row groups, or the rows if there are too few of those.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use farline_files::{Decimal, IndexLevel, pandas_index};
use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{ByteArray, DataType};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::ColumnDescriptor;

use super::columnar::{self, Cell, Intake};
use super::rows::{Rows, TURN_ROWS};
use super::values::Values;
use super::{Layout, header, sample};
use crate::Check;

pub const MAGIC: &[u8] = b"PAR1\x15";

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Number,
    Unsigned,
    Text,
    /// With so many digits after the point.
    Decimal(i32),
}

/// Dates, lists and their like have none.
fn kind(column: &ColumnDescriptor) -> Option<Kind> {
    use ConvertedType::{ENUM, INT_8, INT_16, INT_32, INT_64, NONE, UINT_8, UINT_16, UINT_32, UINT_64, UTF8};
    let is_plain = matches!(
        column.logical_type_ref(),
        None | Some(LogicalType::Integer(_) | LogicalType::String | LogicalType::Enum)
    );
    match (column.physical_type(), column.converted_type()) {
        _ if column.max_rep_level() > 0 => None,
        (_, ConvertedType::DECIMAL) => Some(Kind::Decimal(column.type_scale())),
        _ if !is_plain => None,
        (_, UINT_8 | UINT_16 | UINT_32 | UINT_64) => Some(Kind::Unsigned),
        (Type::INT32 | Type::INT64 | Type::FLOAT | Type::DOUBLE, NONE | INT_8 | INT_16 | INT_32 | INT_64) => {
            Some(Kind::Number)
        }
        (Type::BYTE_ARRAY, NONE | UTF8 | ENUM) => Some(Kind::Text),
        _ => None,
    }
}

pub fn read(file: File, name: &Path, layout: Layout, rows: &mut Rows, check: Check) -> Result<()> {
    // The library panics on some damaged pages.
    catch_unwind(AssertUnwindSafe(|| read_groups(file, name, layout, rows, check)))
        .ok()
        .context("it is damaged")?
}

fn read_groups(file: File, name: &Path, layout: Layout, rows: &mut Rows, check: Check) -> Result<()> {
    let reader = SerializedFileReader::new(file).context("it is cut short or damaged")?;
    let (all, turns) = (reader.metadata().file_metadata().schema_descr().columns(), rows.turns);
    let titles = Vec::from_iter(all.iter().map(|column| column.path().string()));
    let holds_numbers = |at: usize| kind(&all[at]).is_some_and(|kind| kind != Kind::Text);
    // An untitled range is judged as the column that it would be in text.
    let (mut with_range, mut range) = (titles.clone(), Values::default());
    for level in pandas_index(reader.metadata().file_metadata())? {
        let IndexLevel::Range(index) = level else { continue };
        ensure!(
            layout.columns.is_some() || !header::may_be_an_end(index.name.as_bytes(), &titles),
            "its index {:?} may hold vertices, but is no column; save the frame after reset_index(), or if the columns \
             have both ends, give their numbers with --columns",
            index.name
        );
        if index.name.is_empty() && !all.is_empty() {
            let rows = 0..reader.metadata().file_metadata().num_rows().min(sample::LINES_MAX as i64);
            range = Values(rows.map(|row| index.at(row).to_string().into()).collect());
            with_range.push(String::new());
        }
    }
    let values = |at: usize| Ok(if at < all.len() { first_values(&reader, at) } else { range.clone() });
    let choice = columnar::choose(&with_range, holds_numbers, values, layout)?;
    let (mut intake, chosen) = Intake::new(rows, name, "Parquet", &titles, choice, all.len(), layout)?;
    if !layout.has_literal_names {
        // Parquet has nulls, so a gap is a word only where Python has made strings of a whole column.
        let ends = [chosen[0], chosen[1]].map(|at| first_values(&reader, at));
        intake.refuse_gaps(ends, |name| matches!(name, b"nan" | b"None" | b"<NA>"));
    }
    let kind_of = |&at: &usize| {
        kind(&all[at]).with_context(|| format!("the column {:?} holds neither numbers nor text", titles[at]))
    };
    let kinds = chosen.iter().map(kind_of).collect::<Result<Vec<_>>>()?;

    let (is_by_group, mut end) = (reader.num_row_groups() >= turns.readers, 0);
    for number in 0..reader.num_row_groups() {
        let start = end;
        end += u64::try_from(reader.metadata().row_group(number).num_rows())?;
        if is_by_group && number % turns.readers != turns.place {
            continue;
        }
        let group = reader.get_row_group(number)?;
        let mut sources =
            chosen.iter().map(|&at| group.get_column_reader(at)).collect::<Result<Vec<_>, _>>()?;
        for first in (start..end).step_by(TURN_ROWS as usize) {
            check()?;
            let (count, mut texts) = (TURN_ROWS.min(end - first) as usize, vec![Vec::new(); chosen.len()]);
            let mut cells = Vec::new();
            for (index, (source, texts)) in sources.iter_mut().zip(&mut texts).enumerate() {
                let place = || format!("the column {:?}, from row {first} on", titles[chosen[index]]);
                cells.push(next_cells(source, kinds[index], count, texts).with_context(place)?);
            }
            for at in (0..count).filter(|_| is_by_group || turns.has(first)) {
                intake.add(
                    first + at as u64,
                    [cells[0][at], cells[1][at]],
                    cells.get(2).map(|weights| weights[at]),
                )?;
            }
        }
    }
    Ok(())
}

/// As many as can be read. A column that has gaps or damage is refused only if it is chosen.
fn first_values(reader: &SerializedFileReader<File>, at: usize) -> Values {
    let (kind, mut values) = (kind(&reader.metadata().file_metadata().schema_descr().column(at)), Vec::new());
    (0..reader.num_row_groups()).try_for_each(|number| {
        let (group, mut texts) = (reader.get_row_group(number).ok()?, Vec::new());
        let count = usize::try_from(group.metadata().num_rows()).ok()?.min(sample::LINES_MAX - values.len());
        let cells = next_cells(&mut group.get_column_reader(at).ok()?, kind?, count, &mut texts).ok()?;
        values.extend(columnar::values(&cells).0);
        (values.len() < sample::LINES_MAX).then_some(())
    });
    Values(values)
}

fn next_cells<'a>(
    source: &mut ColumnReader,
    kind: Kind,
    count: usize,
    texts: &'a mut Vec<ByteArray>,
) -> Result<Vec<Cell<'a>>> {
    if let Kind::Decimal(scale) = kind {
        let cell = |bytes: &[u8]| {
            Decimal::new(bytes, scale).map(Cell::Decimal).context("a decimal has over 38 digits")
        };
        return match source {
            ColumnReader::Int32ColumnReader(source) => {
                next(source, count)?.map(|it| cell(&it.to_be_bytes())).collect()
            }
            ColumnReader::Int64ColumnReader(source) => {
                next(source, count)?.map(|it| cell(&it.to_be_bytes())).collect()
            }
            ColumnReader::ByteArrayColumnReader(source) => {
                next(source, count)?.map(|it| cell(it.data())).collect()
            }
            ColumnReader::FixedLenByteArrayColumnReader(source) => {
                next(source, count)?.map(|it| cell(it.data())).collect()
            }
            _ => bail!("it is not of the type that the footer gives"),
        };
    }
    let integer = |signed, unsigned| {
        if kind == Kind::Unsigned { Cell::Unsigned(unsigned) } else { Cell::Signed(signed) }
    };
    Ok(match source {
        ColumnReader::Int32ColumnReader(source) => {
            next(source, count)?.map(|it| integer(it.into(), (it as u32).into())).collect()
        }
        ColumnReader::Int64ColumnReader(source) => {
            next(source, count)?.map(|it| integer(it, it as u64)).collect()
        }
        ColumnReader::FloatColumnReader(source) => next(source, count)?.map(Cell::Single).collect(),
        ColumnReader::DoubleColumnReader(source) => next(source, count)?.map(Cell::Double).collect(),
        ColumnReader::ByteArrayColumnReader(source) => {
            texts.extend(next(source, count)?);
            texts.iter().map(|text| Cell::Text(text.data())).collect()
        }
        _ => bail!("it is not of the type that the footer gives"),
    })
}

fn next<T: DataType>(source: &mut ColumnReaderImpl<T>, count: usize) -> Result<std::vec::IntoIter<T::T>> {
    let mut values = Vec::new();
    let (rows, ..) = source.read_records(count, Some(&mut Vec::new()), None, &mut values)?;
    ensure!(rows == count, "it ends too soon");
    ensure!(values.len() == rows, "some values are missing; remove those rows, or fill them in");
    Ok(values.into_iter())
}
