//! Tables, and the way from a record's id to its slot.
//!
//! Every node reserves address space for the whole of a table, shard after shard, and spends memory
//! only on the shards that it holds. So a record has the same offset on each of its replicas, and
//! no map change moves it.

use crate::model::ids::{CutNumber, ShardId, TableId};
use crate::model::schema::Schema;
use crate::model::slot;
use farline_verbs::LINE_BYTES;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Half a word, as each of the links in a slot.
const LINK_BYTES: u64 = 4;

/// What a user asks for when creating a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSpec {
    /// Unique in the cluster.
    pub name: String,
    /// The fields of each record.
    pub schema: Schema,
    /// Ids run from 0 to one below this.
    pub record_count: u64,
    /// Drawn by the creator, so that asking twice is not mistaken for a clash of names.
    pub nonce: u64,
}

/// A table that exists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TableEntry {
    /// As it was asked for.
    pub spec: TableSpec,
    /// How its records are placed.
    pub shape: Shape,
    /// The cut that created it, or that ended its restore. It is no part of any earlier state.
    pub since: CutNumber,
}

/// All that it takes to find a table's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The table.
    pub table: TableId,
    /// The size of a record.
    pub record_bytes: u16,
    /// The cluster has two to this power of shards.
    pub shard_bits: u8,
    /// The number of records.
    pub record_count: u64,
}

impl Shape {
    /// The size of a record, in words.
    #[inline]
    pub(crate) fn record_words(self) -> usize {
        usize::from(self.record_bytes).div_ceil(8)
    }

    /// The size of a slot.
    #[inline]
    pub fn slot_bytes(self) -> u64 {
        8 * slot::words(self.record_words()) as u64
    }

    /// The memory that one replica of one shard takes. It saturates, for absurd sizes.
    #[inline]
    pub fn shard_bytes(self) -> u64 {
        let slots = (self.record_count.saturating_sub(1) >> self.shard_bits) + 1;
        slots.saturating_mul(self.slot_bytes())
    }

    /// The size of the table's slots, with which its region begins.
    pub fn region_bytes(self) -> u64 {
        self.shard_bytes().saturating_mul(1 << self.shard_bits)
    }

    /// The size of the whole region: the slots, and then a link into the lasting ring for each.
    pub fn reserved_bytes(self) -> u64 {
        self.region_bytes().saturating_add(self.region_bytes() / self.slot_bytes() * LINK_BYTES)
    }

    /// Where in the region the slot at `offset` has its link into the lasting ring: the word, and the lowest bit in it.
    #[inline]
    pub(crate) fn lasting_link(self, offset: u64) -> (u64, u32) {
        let link = self.region_bytes() + offset / self.slot_bytes() * LINK_BYTES;
        (link / 8 * 8, 8 * (link % 8) as u32)
    }

    /// The lines that hold such links of this shard alone.
    pub(crate) fn lasting_links(self, shard: ShardId) -> Range<u64> {
        let slots = self.shard_range(shard);
        let start = (self.lasting_link(slots.start).0 + LINK_BYTES).next_multiple_of(LINE_BYTES);
        let end = self.lasting_link(slots.end).0 / LINE_BYTES * LINE_BYTES;
        start.min(end)..end
    }

    /// Where a shard lies in the table's region.
    pub fn shard_range(self, shard: ShardId) -> Range<u64> {
        let start = u64::from(shard.0) * self.shard_bytes();
        start..start + self.shard_bytes()
    }

    /// Whether a slot at `offset`, which came from the wire, lies wholly in `shard`.
    #[inline]
    pub(crate) fn contains(self, shard: ShardId, offset: u64) -> bool {
        let range = self.shard_range(shard);
        shard.index() >> self.shard_bits == 0
            && range.start <= offset
            && offset <= range.end - self.slot_bytes()
    }

    /// Whether a place that came from the wire is one of this table's.
    pub(crate) fn has(self, place: Place) -> bool {
        place.record_bytes == self.record_bytes
            && place.offset.is_multiple_of(64)
            && self.contains(place.shard, place.offset)
    }

    /// The place of record `id`. An id that is out of range gives a place that says so.
    #[inline]
    pub fn place(self, id: u64) -> Place {
        if id >= self.record_count {
            return Place { offset: id, table: self.table, shard: ShardId(0), record_bytes: 0 };
        }
        // Each run of consecutive ids covers every shard once, from a start that differs from run to
        // run, so that ids with a regular stride spread out too.
        let row = id >> self.shard_bits;
        let shard = (id + turn(row)) & ((1 << self.shard_bits) - 1);
        let offset = shard * self.shard_bytes() + row * self.slot_bytes();
        Place { offset, table: self.table, shard: ShardId(shard as u16), record_bytes: self.record_bytes }
    }

    /// The id of the record at one of this table's places.
    pub fn id_of(self, place: Place) -> u64 {
        self.occupant(place.offset).1
    }

    /// The reverse of [`place`](Self::place). In the last row, the id may be out of range.
    pub(crate) fn occupant(self, offset: u64) -> (ShardId, u64) {
        let (shard, row) = (offset / self.shard_bytes(), offset % self.shard_bytes() / self.slot_bytes());
        let column = shard.wrapping_sub(turn(row)) & ((1 << self.shard_bits) - 1);
        (ShardId(shard as u16), row << self.shard_bits | column)
    }
}

#[inline]
fn turn(row: u64) -> u64 {
    row.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40
}

/// Where one record is, on whichever nodes hold its shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub(crate) offset: u64,
    pub(crate) table: TableId,
    pub(crate) shard: ShardId,
    pub(crate) record_bytes: u16,
}

impl Place {
    /// The lowest bit of its link into the lasting ring, in the word that [`Shape::lasting_link`] names.
    #[inline]
    pub(crate) fn lasting_link_shift(self) -> u32 {
        32 * (self.offset / (8 * slot::words(self.record_words()) as u64) % 2) as u32
    }

    /// The record's table.
    #[inline]
    pub fn table(self) -> TableId {
        self.table
    }

    /// The record's shard.
    pub fn shard(self) -> ShardId {
        self.shard
    }

    /// Where the record's slot is in its table's region.
    pub fn offset(self) -> u64 {
        self.offset
    }

    /// The id that was asked for, if the table has no such record.
    #[inline]
    pub fn id_out_of_range(self) -> Option<u64> {
        (self.record_bytes == 0).then_some(self.offset)
    }

    /// The size of the record.
    #[inline]
    pub fn record_words(self) -> usize {
        usize::from(self.record_bytes).div_ceil(8)
    }

    #[inline]
    pub(crate) fn slot_words(self) -> usize {
        slot::words(self.record_words())
    }
}

impl std::hash::Hash for Place {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u64(self.offset ^ u64::from(self.table.0).rotate_right(20));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn every_id_has_its_own_slot_inside_its_shard() {
        let shape = Shape { table: TableId(9), record_bytes: 96, shard_bits: 4, record_count: 1003 };
        let places: Vec<_> = (0..1003).map(|id| shape.place(id)).collect();
        assert_eq!(places.iter().map(|place| place.offset).collect::<BTreeSet<_>>().len(), 1003);
        assert!(places.iter().all(|place| shape.shard_range(place.shard).contains(&(place.offset + 127))));
        assert!(places.iter().zip(0..).all(|(place, id)| shape.occupant(place.offset) == (place.shard, id)));
        assert_eq!(shape.place(1003).id_out_of_range(), Some(1003));
    }

    #[test]
    fn ids_with_the_stride_of_the_shard_count_still_spread_out() {
        let shape = Shape { table: TableId(9), record_bytes: 8, shard_bits: 4, record_count: 1 << 20 };
        assert_eq!((0..100).map(|row| shape.place(row * 16).shard).collect::<BTreeSet<_>>().len(), 16);
    }
}
