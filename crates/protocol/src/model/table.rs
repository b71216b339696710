//! Tables, and the way from a record's id to its slot.
//!
//! Every node reserves address space for the whole of a table, shard after shard, and spends memory
//! only on the shards that it holds. So a record has the same offset on each of its replicas, and
//! no map change moves it.
//!
//! Nor does growth. A table's region is a row of *extents*, each with its slots shard after shard, and then their links.
//! The first has the rows that the table was created with, and each further one has room for twice as many as the last.
//! Those are the mappings by which a [`Region`](farline_verbs::Region) is extended.

use crate::model::ids::{CutNumber, ShardId, TableId};
use crate::model::schema::Schema;
use crate::model::slot;
use farline_verbs::LINE_BYTES;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use twox_hash::XxHash3_64;

/// Half a word, as each of the links in a slot.
const LINK_BYTES: u64 = 4;
/// An inbox entry has forty bits for a line.
pub const TABLE_BYTES_MAX: u64 = 1 << 46;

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

impl TableSpec {
    /// Its nonce, if a restore of this table alone has put an older state in its place. Logs and checkpoints keep
    /// nonces, so a later cluster can still tell that to a client (P15).
    pub(crate) fn setback(&self) -> Option<u64> {
        Some(self.nonce).filter(|&nonce| nonce == self.nonce_after_setback())
    }

    /// The upper half stays, and the lower is a hash of that. Checkpoints hold such nonces, so this must never change.
    pub(crate) fn nonce_after_setback(&self) -> u64 {
        let upper = self.nonce >> 32;
        upper << 32 | XxHash3_64::oneshot_with_seed(upper, b"set back") >> 32
    }
}

/// A table that exists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TableEntry {
    /// As it was asked for, but with its present name and count of records.
    pub spec: TableSpec,
    /// How its records are placed.
    pub shape: Shape,
    /// The cut that created it, or that ended its restore. It is no part of any earlier state.
    pub since: CutNumber,
}

impl AsRef<TableSpec> for TableSpec {
    fn as_ref(&self) -> &TableSpec {
        self
    }
}

impl AsRef<TableSpec> for TableEntry {
    fn as_ref(&self) -> &TableSpec {
        &self.spec
    }
}

impl TableEntry {
    /// Whether it may be part of a restore, whose end would move [`since`](Self::since).
    pub fn may_be_unfinished(&self) -> bool {
        self.spec.name.starts_with("unfinished-")
    }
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
    /// How many of those it was given after it was created.
    pub added_count: u64,
}

/// Where some rows of a table lie. A row has one slot in each shard.
#[derive(Clone, Copy, Debug)]
struct Extent {
    start: u64,
    first_row: u64,
    /// Those that it has room for.
    rows: u64,
}

impl Shape {
    /// That of a table which has not grown.
    pub const fn new(table: TableId, record_bytes: u16, shard_bits: u8, record_count: u64) -> Shape {
        Shape { table, record_bytes, shard_bits, record_count, added_count: 0 }
    }

    /// The same table with at least so many records.
    #[inline]
    #[must_use]
    pub fn grown_to(self, record_count: u64) -> Shape {
        let more = record_count.saturating_sub(self.record_count);
        Shape { record_count: self.record_count + more, added_count: self.added_count + more, ..self }
    }

    /// The same table with every record that it could ever have. No growth changes this.
    #[inline]
    #[must_use]
    pub fn fully_grown(self) -> Shape {
        self.grown_to(TABLE_BYTES_MAX / LINE_BYTES)
    }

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

    #[inline]
    fn rows_for(self, record_count: u64) -> u64 {
        (record_count.saturating_sub(1) >> self.shard_bits) + 1
    }

    /// The slots of one shard. The last may have no record.
    #[inline]
    pub(crate) fn rows(self) -> u64 {
        self.rows_for(self.record_count)
    }

    /// The memory that one replica of one shard takes. It saturates, for absurd sizes.
    #[inline]
    pub fn shard_bytes(self) -> u64 {
        self.rows().saturating_mul(self.slot_bytes())
    }

    #[inline]
    fn first_extent(self) -> Extent {
        Extent { start: 0, first_row: 0, rows: self.rows_for(self.record_count - self.added_count) }
    }

    /// It is a whole number of pairs of slots, as two links share a word. It saturates, for absurd sizes.
    #[inline]
    fn first_extent_bytes(self) -> u64 {
        let slots = self.first_extent().rows.saturating_mul(1 << self.shard_bits);
        let pairs = slots.div_ceil(2) + slots.div_ceil(2 * LINE_BYTES / LINK_BYTES);
        pairs.saturating_mul(2 * self.slot_bytes())
    }

    /// The extent that one is in after passing over the size of the first so many `times`. It is kept out of line, so
    /// that [`place`](Self::place) is small enough to go in its callers' loops.
    #[inline(never)]
    fn extent_after(self, times: u64) -> Extent {
        let (scale, rows) = (1 << times.saturating_add(1).ilog2(), self.first_extent().rows);
        let start = self.first_extent_bytes().saturating_mul(scale - 1);
        Extent { start, first_row: rows * (scale - 1), rows: rows.saturating_mul(scale) }
    }

    #[inline]
    fn extent_of(self, row: u64) -> Extent {
        let first = self.first_extent();
        if row < first.rows { first } else { self.extent_after(row / first.rows) }
    }

    #[inline]
    fn extent_at(self, offset: u64) -> Extent {
        let bytes = self.first_extent_bytes();
        if offset < bytes { self.first_extent() } else { self.extent_after(offset / bytes) }
    }

    /// The size of the table's region. It saturates, for absurd sizes.
    pub fn reserved_bytes(self) -> u64 {
        let last = self.extent_of(self.rows() - 1);
        last.start.saturating_mul(2).saturating_add(self.first_extent_bytes())
    }

    /// The offset of a shard's slot in a row. It rises with the row.
    #[inline]
    pub(crate) fn offset_of(self, shard: ShardId, row: u64) -> u64 {
        let Extent { start, first_row, rows } = self.extent_of(row);
        start + (u64::from(shard.0) * rows + row - first_row) * self.slot_bytes()
    }

    /// The reverse. An offset that is not in a slot gives a shard that is out of range.
    #[inline]
    pub(crate) fn shard_and_row(self, offset: u64) -> (u64, u64) {
        let Extent { start, first_row, rows } = self.extent_at(offset);
        let slot = (offset - start) / self.slot_bytes();
        (slot / rows, first_row + slot % rows)
    }

    /// The first row whose slot in `shard` is at `offset` or later, or else the number of rows.
    pub(crate) fn row_from(self, shard: ShardId, offset: u64) -> u64 {
        let Extent { start, first_row, rows } = self.extent_at(offset);
        let slots = (offset - start).div_ceil(self.slot_bytes()).saturating_sub(u64::from(shard.0) * rows);
        self.rows().min(first_row + slots.min(rows))
    }

    /// Where a shard's slots lie, from a row on: one run for each extent, in rising order.
    pub fn runs(self, shard: ShardId, mut row: u64) -> impl Iterator<Item = Range<u64>> {
        std::iter::from_fn(move || {
            let Extent { first_row, rows, .. } = (row < self.rows()).then(|| self.extent_of(row))?;
            let (start, next) = (self.offset_of(shard, row), self.rows().min(first_row + rows));
            Some(start..start + (next - std::mem::replace(&mut row, next)) * self.slot_bytes())
        })
    }

    /// The same, from an offset on.
    pub(crate) fn runs_from(self, shard: ShardId, offset: u64) -> impl Iterator<Item = Range<u64>> {
        self.runs(shard, self.row_from(shard, offset))
    }

    #[inline]
    fn link_offset(self, offset: u64) -> u64 {
        let (Extent { start, rows, .. }, slot_bytes) = (self.extent_at(offset), self.slot_bytes());
        start + (rows << self.shard_bits) * slot_bytes + (offset - start) / slot_bytes * LINK_BYTES
    }

    /// Where in the region the slot at `offset` has its link into the lasting ring: the word, and the lowest bit in it.
    #[inline]
    pub(crate) fn lasting_link(self, offset: u64) -> (u64, u32) {
        let link = self.link_offset(offset);
        (link / 8 * 8, 8 * (link % 8) as u32)
    }

    /// The same for any ring.
    pub(crate) fn link(self, ring: slot::Ring, offset: u64) -> (u64, u32) {
        if ring == slot::Ring::Lasting {
            return self.lasting_link(offset);
        }
        (offset + 8 * slot::links_word(slot::words(self.record_words())) as u64, ring.shift())
    }

    /// The lines that hold the lasting links of this run alone.
    pub(crate) fn lasting_links(self, run: &Range<u64>) -> Range<u64> {
        let first = self.link_offset(run.start);
        let end = (first + (run.end - run.start) / self.slot_bytes() * LINK_BYTES) / LINE_BYTES * LINE_BYTES;
        first.next_multiple_of(LINE_BYTES).min(end)..end
    }

    /// The shard in which a slot at `offset`, which came from the wire, lies wholly.
    #[inline]
    pub(crate) fn shard_of(self, offset: u64) -> Option<ShardId> {
        let (Extent { start, first_row, rows }, slot_bytes) = (self.extent_at(offset), self.slot_bytes());
        let (shard, distance) =
            ((offset - start) / (rows * slot_bytes), (offset - start) % (rows * slot_bytes));
        let used_bytes = self.rows().saturating_sub(first_row).min(rows) * slot_bytes;
        (shard >> self.shard_bits == 0 && distance + slot_bytes <= used_bytes)
            .then_some(ShardId(shard as u16))
    }

    /// Whether that is `shard`.
    #[inline]
    pub(crate) fn contains(self, shard: ShardId, offset: u64) -> bool {
        self.shard_of(offset) == Some(shard)
    }

    /// Whether a place of the [`fully_grown`](Self::fully_grown) table has a record yet.
    #[inline]
    pub fn has_record_at(self, place: Place) -> bool {
        self.record_test()(place)
    }

    /// The same, for many places. All but those of the last row are told without dividing.
    #[inline]
    pub fn record_test(self) -> impl Fn(Place) -> bool + Copy {
        let last_row = self.rows() - 1;
        let (first, stride) =
            (self.offset_of(ShardId(0), last_row), self.extent_of(last_row).rows * self.slot_bytes());
        move |place| {
            place.id_out_of_range().is_none()
                && (place.offset < first + u64::from(place.shard.0) * stride
                    || self.id_of(place) < self.record_count)
        }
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
        let shard = ShardId(((id + turn(row)) & ((1 << self.shard_bits) - 1)) as u16);
        Place {
            offset: self.offset_of(shard, row),
            table: self.table,
            shard,
            record_bytes: self.record_bytes,
        }
    }

    /// The id of the record at one of this table's places.
    pub fn id_of(self, place: Place) -> u64 {
        place.id_out_of_range().unwrap_or_else(|| self.occupant(place.offset).1)
    }

    /// The reverse of [`place`](Self::place). In the last row, the id may be out of range.
    pub(crate) fn occupant(self, offset: u64) -> (ShardId, u64) {
        let (shard, row) = self.shard_and_row(offset);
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
        let shape = Shape::new(TableId(9), 96, 4, 1003);
        let places: Vec<_> = (0..1003).map(|id| shape.place(id)).collect();
        assert_eq!(places.iter().map(|place| place.offset).collect::<BTreeSet<_>>().len(), 1003);
        assert!(places.iter().all(|it| shape.runs(it.shard, 0).any(|run| run.contains(&(it.offset + 127)))));
        assert!(places.iter().zip(0..).all(|(place, id)| shape.occupant(place.offset) == (place.shard, id)));
        assert_eq!(shape.place(1003).id_out_of_range(), Some(1003));
    }

    #[test]
    fn growth_moves_nothing_and_gives_each_slot_and_link_its_own_bytes_in_one_mapping() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let small = Shape::new(TableId(9), random.u16(1..200), random.u8(..4), random.u64(..40));
            let (shape, mut used) = (small.grown_to(random.u64(..400)), BTreeSet::new());
            let region = farline_verbs::Region::sparse(small.reserved_bytes()).unwrap();
            region.extend(shape.reserved_bytes()).unwrap();
            assert_eq!(region.bytes(), shape.reserved_bytes());
            for id in 0..500 {
                let place @ Place { offset, shard, .. } = small.fully_grown().place(id);
                assert_eq!((shape.id_of(place), shape.has_record_at(place)), (id, id < shape.record_count));
                assert_eq!(shape.has(place), id >> shape.shard_bits < shape.rows());
                assert!(id >= small.record_count || small.place(id) == place);
                if id < shape.record_count {
                    let (word, shift) = shape.lasting_link(offset);
                    assert_eq!(
                        (shape.place(id), shift, region.load(word)),
                        (place, place.lasting_link_shift(), 0)
                    );
                    assert_eq!(region.settled(offset, place.slot_words()).sum::<u64>(), 0);
                    let halves = (offset..offset + shape.slot_bytes()).step_by(4);
                    assert!(halves.chain([word + u64::from(shift / 8)]).all(|half| used.insert(half)));
                    let later =
                        shape.runs_from(shard, offset + 1).map(|run| run.end - run.start).sum::<u64>();
                    assert_eq!(later / shape.slot_bytes(), shape.rows() - 1 - (id >> shape.shard_bits));
                }
            }
            assert_eq!(shape.shard_of(random.u64(shape.reserved_bytes()..)), None);
            assert_eq!(shape.runs_from(ShardId(0), u64::MAX).count(), 0);
            assert!(shape.grown_to(u64::MAX).reserved_bytes() > TABLE_BYTES_MAX);
        }
    }

    #[test]
    fn ids_with_the_stride_of_the_shard_count_still_spread_out() {
        let shape = Shape::new(TableId(9), 8, 4, 1 << 20);
        assert_eq!((0..100).map(|row| shape.place(row * 16).shard).collect::<BTreeSet<_>>().len(), 16);
    }
}
