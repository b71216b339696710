//! Makes sure which record each row of an input is, or refuses the input. There is one of these for all its *sections*:
//! the parts of a folder, and what stands under each header of files that were joined.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use farline_files::{Cell, Gap, Order};
use roaring::RoaringTreemap;

use super::index::Index;
use super::roles::{Claim, ID_BYTES, Ids, Marker, Origin, Wanted};

#[derive(Default)]
pub struct Placing {
    first_id: Option<u64>,
    is_order_known: bool,
    /// The present part, and the last one before it that had rows.
    part: PathBuf,
    earlier_part: Option<PathBuf>,
    /// How many rows came before the present part, and before the present section.
    rows_before_part: u64,
    rows_before: u64,
    /// Those of the first section that has rows, which describe the input.
    first_markers: Option<Vec<Marker>>,
    /// The present section's come first, in the order of its markers.
    indexes: Vec<Index>,
    /// Of earlier parts and of this one. They are kept only if the order of the parts is unknown.
    earlier_ids: RoaringTreemap,
    ids: RoaringTreemap,
}

impl Placing {
    pub fn new(wanted: &Wanted, order: &Order) -> Placing {
        let first_id = if let Ids::From(first) = wanted.ids { Some(first) } else { None };
        Placing { first_id, is_order_known: *order != Order::Unknown, ..Placing::default() }
    }

    pub fn begin_part(&mut self, part: &Path) {
        let ended = std::mem::replace(&mut self.part, part.to_owned());
        if self.rows_before > self.rows_before_part {
            self.earlier_part = Some(ended);
        }
        self.rows_before_part = self.rows_before;
        self.earlier_ids |= std::mem::take(&mut self.ids);
    }

    /// Only a section that has rows needs to be begun, and ended.
    pub fn begin_section(&mut self, markers: &[Marker]) -> Result<()> {
        let first = self.first_markers.get_or_insert_with(|| markers.to_vec());
        let is_same = |one: &Marker, other: &Marker| one.title == other.title && one.claim == other.claim;
        for (these, those, verdict) in [
            (&first[..], markers, "earlier rows have it and these lack it"),
            (markers, first, "earlier rows lack it"),
        ] {
            // pandas gives a range to a frame that has no index of its own.
            let mut stated =
                these.iter().filter(|it| it.claim != Claim::Perhaps && it.origin != Origin::Range);
            if let Some(marker) = stated.find(|marker| !those.iter().any(|other| is_same(marker, other))) {
                bail!("{marker} says which record a row is, but {verdict}; write all parts in the same way");
            }
        }
        for (number, marker) in markers.iter().enumerate() {
            let known = (number..self.indexes.len()).find(|&at| is_same(&self.indexes[at].marker, marker));
            let index = known.map_or_else(|| Index::new(marker.clone()), |at| self.indexes.remove(at));
            self.indexes.insert(number, index);
        }
        Ok(())
    }

    /// Takes what the marker with this `number` has in a `row` of the section. An id goes to the start of `record`.
    #[inline]
    pub fn take(&mut self, number: usize, row: u64, cell: Cell, record: &mut [u8]) -> Result<()> {
        if let Some(id) = self.indexes[number].take(cell, self.rows_before + row, self.rows_before)? {
            record[..ID_BYTES].copy_from_slice(&id.to_le_bytes());
            if !self.is_order_known {
                ensure!(
                    !self.earlier_ids.contains(id),
                    "another part has a row for id {id} too, and the names of the parts do not show which is the later; \
                     number the parts, or load one after the other"
                );
                self.ids.insert(id);
            }
        }
        Ok(())
    }

    pub fn end_section(&mut self, rows: u64) -> Result<()> {
        let section = self.rows_before;
        self.rows_before += rows;
        let is_placed = self.is_order_known
            || self.first_id.is_none()
            || section > self.rows_before_part
            || self
                .indexes
                .iter()
                .any(|it| it.marker.claim != Claim::Perhaps && it.continued_into == Some(section));
        match &self.earlier_part {
            Some(earlier) if rows > 0 && !is_placed => bail!(
                "nothing shows that its rows follow those of {}, because the names of the parts do not count them, \
                 or may be dates in another order; call them part-0, part-1 and so on in the order of their rows, or give --id-column if a column has the records' ids",
                earlier.display()
            ),
            _ => Ok(()),
        }
    }

    /// What an index shows of a folder that has lost its first part.
    pub fn gap(&self) -> Option<Gap> {
        self.indexes.iter().find_map(|index| {
            let first = index.late_start(self.first_id?)?;
            Some(Gap { place: format!("at the start, since {index} begins with {first}"), is_usual: false })
        })
    }

    pub fn finish(&self) -> Result<()> {
        if let Some(rival) = self.indexes.iter().find(|it| self.indexes.iter().any(|ids| it.contradicts(ids)))
        {
            bail!(
                "it has two indexes that differ, and only one can give the ids; give --id-column '{}' for {rival}, or \
                 write the rows without that",
                rival.marker.title
            );
        }
        self.indexes.iter().try_for_each(|index| index.finish(self.rows_before, self.first_id.unwrap_or(0)))
    }
}
