//! Reads edges from a Parquet file. Its readers share out the row groups, or the rows if there are too few of those.

use std::fs::File;
use std::path::Path;

use anyhow::{Result, ensure};
use farline_files::{Cell, Contents, IndexLevel, ParquetColumn, pandas_index, read_parquet};
use parquet::file::reader::FileReader;

use super::columnar::{self, Intake};
use super::rows::{Rows, TURN_ROWS};
use super::values::Values;
use super::{Layout, header, sample};
use crate::Check;

pub const MAGIC: &[u8] = b"PAR1\x15";

pub fn read(file: File, name: &Path, layout: Layout, rows: &mut Rows, check: Check) -> Result<()> {
    read_parquet(file, |reader| read_groups(reader, name, layout, rows, check))
}

fn read_groups(
    reader: &impl FileReader,
    name: &Path,
    layout: Layout,
    rows: &mut Rows,
    check: Check,
) -> Result<()> {
    let (all, turns) = (reader.metadata().file_metadata().schema_descr().columns(), rows.turns);
    let titles = Vec::from_iter(all.iter().map(|column| column.path().string()));
    let holds_numbers = |at: usize| !matches!(Contents::of(&all[at]), Contents::Text | Contents::Other);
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
    let values = |at: usize| Ok(if at < all.len() { first_values(reader, at) } else { range.clone() });
    let choice = columnar::choose(&with_range, holds_numbers, values, layout)?;
    let (mut intake, chosen) = Intake::new(rows, name, "Parquet", &titles, choice, all.len(), layout)?;
    if !layout.has_literal_names {
        // Parquet has nulls, so a gap is a word only where Python has made strings of a whole column.
        let ends = [chosen[0], chosen[1]].map(|at| first_values(reader, at));
        intake.refuse_gaps(ends, farline_files::is_spelt_null);
    }
    for &at in &chosen {
        let is_read = Contents::of(&all[at]) != Contents::Other;
        ensure!(is_read, "the column {:?} holds neither numbers nor text", titles[at]);
    }

    let (is_by_group, mut end) = (reader.num_row_groups() >= turns.readers, 0);
    for number in 0..reader.num_row_groups() {
        let start = end;
        end += u64::try_from(reader.metadata().row_group(number).num_rows())?;
        if is_by_group && number % turns.readers != turns.place {
            continue;
        }
        let group = reader.get_row_group(number)?;
        let mut sources =
            chosen.iter().map(|&at| ParquetColumn::new(&*group, at)).collect::<Result<Vec<_>>>()?;
        for first in (start..end).step_by(TURN_ROWS as usize) {
            check()?;
            let count = TURN_ROWS.min(end - first) as usize;
            let cells = sources.iter_mut().map(|it| next_cells(it, count)).collect::<Result<Vec<_>>>()?;
            if is_by_group || turns.has(first) {
                intake.add(first, &cells)?;
            }
        }
    }
    Ok(())
}

/// As many as can be read. A column that has gaps or damage is refused only if it is chosen.
fn first_values(reader: &impl FileReader, at: usize) -> Values {
    let mut values = Vec::new();
    (0..reader.num_row_groups()).try_for_each(|number| {
        let group = reader.get_row_group(number).ok()?;
        let count = usize::try_from(group.metadata().num_rows()).ok()?.min(sample::LINES_MAX - values.len());
        let mut source = ParquetColumn::new(&*group, at).ok()?;
        values.extend(columnar::values(&next_cells(&mut source, count).ok()?).0);
        (values.len() < sample::LINES_MAX).then_some(())
    });
    Values(values)
}

fn next_cells(source: &mut ParquetColumn, count: usize) -> Result<Vec<Cell<'_>>> {
    let mut cells = Vec::with_capacity(count);
    source.read(count, |cell| {
        cells.push(cell);
        Ok(())
    })?;
    Ok(cells)
}
