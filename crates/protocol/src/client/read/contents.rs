//! The reads of one round, the buffer that their records share, and their delivery.
//!
//! The records lie in the buffer in the order in which they were asked for. So a read's own are one run of memory, and
//! the round knows each by its index.

use super::added::Added;
use super::column::{Column, fitting};
use super::pinning::few_slots;
use super::policy::ROUND_RECORDS;
use super::queue::Queue;
use super::spares::Spares;
use crate::Time;
use crate::client::context::Shared;
use crate::client::done::Row;
use crate::client::fetched::{Buffer, Entry};
use crate::client::selection::Selection;
use crate::model::ids::MemberIndex;
use crate::model::table::Place;
use crate::timing::SNAPSHOT_WAIT_MAX;
use crate::wire::fanout::Fanout;
use crate::wire::snapshot::Snapshot;
use std::ops::Range;
use std::sync::Arc;

/// A bit for each record of a round.
#[derive(Debug, Default)]
struct Bits(Vec<u64>);

impl Bits {
    fn reset(&mut self, records: usize, set: impl Iterator<Item = usize>) {
        self.0.clear();
        self.0.resize(records.div_ceil(64), 0);
        set.for_each(|index| self.set(index));
    }

    #[inline]
    fn set(&mut self, index: usize) {
        self.0[index / 64] |= 1 << (index % 64);
    }

    #[inline]
    fn has(&self, index: usize) -> bool {
        self.0[index / 64] >> (index % 64) & 1 == 1
    }

    #[inline]
    fn has_any(&self, Range { mut start, end }: Range<usize>) -> bool {
        while start < end {
            if start + ((self.0[start / 64] >> (start % 64)).trailing_zeros() as usize)
                < end.min((start | 63) + 1)
            {
                return true;
            }
            start = (start | 63) + 1;
        }
        false
    }
}

/// Gives the `rows` their indexes, one behind the other from `next` on.
#[inline]
fn number(rows: &mut [Row], mut next: u32) {
    for row in rows {
        (row.first, next) = (next, next + row.records);
    }
}

#[derive(Debug, Default)]
pub struct Contents {
    pub reads: Queue,
    /// How many it began with.
    pub reads_taken: usize,
    /// The reads for which the round's state will not do. They leave it each time that it has advanced.
    pub put_off: Queue,
    /// Each record that an earlier one fetches, and that one.
    repeats: Vec<(u32, u32)>,
    pub buffer: Buffer,
    bits: Bits,
}

impl Contents {
    pub fn begin(&mut self, buffer: Buffer) {
        assert!(self.reads.is_empty(), "a round is reused only when all its reads have left it");
        (self.buffer, self.reads_taken) = (buffer, 0);
        self.repeats.clear();
    }

    /// How many records were asked for, counting the reads that have left.
    pub fn records(&self) -> usize {
        self.buffer.records()
    }

    /// The words that are wanted of the record at `place`, unless all are.
    pub fn selection_of(&self, place: Place) -> Option<&Selection> {
        self.buffer.selection.as_ref().filter(|selection| selection.table() == place.table)
    }

    /// Otherwise it is one read that needs a round of its own, and may take long by its size alone.
    pub fn is_usual_size(&self) -> bool {
        self.records() <= ROUND_RECORDS
    }

    /// Whether the reads that are left could have their slots pinned one by one.
    pub fn has_few_slots(&self) -> bool {
        few_slots(&self.reads).is_some()
    }

    /// For how many of a column's first reads there is room.
    pub fn room_for(&self, column: &Column) -> usize {
        let room = ROUND_RECORDS.saturating_sub(self.records());
        if column.places.len() <= room {
            return column.rows.len();
        }
        fitting(column.rows.iter().map(|row| row.records), room).0.max(usize::from(self.records() == 0))
    }

    /// Takes a column. Each record that has to be fetched goes to the `fanout`, for its `source`, with its index as its item.
    #[inline]
    pub fn add(
        &mut self,
        mut column: Column,
        added: &mut Added,
        fanout: &mut Fanout,
        mut source: impl FnMut(Place) -> MemberIndex,
    ) {
        number(&mut column.rows, self.records() as u32);
        // A longer read would overrun the cells, and pay for each lookup with few finds.
        let looks_for_repeats = column.places.len() <= 2 * Added::CELLS * column.rows.len();
        added.prepare_for(if looks_for_repeats { column.places.len() } else { 0 });
        let mut rest = &column.places[..];
        while let Some(&first) = rest.first() {
            let (start, mut requests) = (self.records() as u32, fanout.of_table(first));
            let mut record = start;
            for &place in rest.iter().take_while(|place| place.table == first.table) {
                match looks_for_repeats.then(|| added.find_or_note(place, record)).flatten() {
                    Some(earlier) => self.repeats.push((record, earlier)),
                    None => requests.push(source(place), place.offset, record),
                }
                record += 1;
            }
            rest = &rest[(record - start) as usize..];
            self.buffer.add(Entry::new(first, self.buffer.selection.as_ref()), (record - start) as usize);
        }
        self.reads_taken += column.rows.len();
        self.reads.push_back(column);
    }

    /// R13: puts off the reads that did not begin before `until`, in a round that `started` then.
    pub fn put_off_late_reads(&mut self, started: Time, until: Time) {
        if started >= until {
            self.put_off.extend(self.reads.take(|terms| *terms.began.get_or_insert(started) >= until));
        }
    }

    /// Whether a read of a chosen state has waited too long.
    pub fn is_overdue(&self, now: Time) -> bool {
        let mut asked = self.reads.terms().filter_map(|terms| terms.asked);
        self.is_usual_size() && asked.any(|asked| now > asked + SNAPSHOT_WAIT_MAX)
    }

    /// Gives each repeat what has last come of its record.
    fn fill_repeats(&mut self) {
        self.repeats.iter().for_each(|&(repeat, first)| self.buffer.repeat(first as usize, repeat as usize));
    }

    /// Delivers the reads that have none of the `missing` records. Nearly every round has some hot record,
    /// and most of its reads have none. The larger side keeps the buffer, and the other's records are copied.
    pub fn deliver_settled(
        &mut self,
        shared: &mut Shared,
        spares: &mut Spares,
        snapshot: Snapshot,
        missing: impl Iterator<Item = u32>,
    ) {
        let Contents { reads, repeats, buffer, bits, .. } = self;
        bits.reset(buffer.records(), missing.map(|record| record as usize));
        for &(repeat, first) in &*repeats {
            if bits.has(first as usize) {
                bits.set(repeat as usize);
            }
        }
        let (mut settled, waits) = (Vec::new(), |row: &Row| bits.has_any(row.indexes()));
        for column in std::mem::take(reads) {
            if column.rows.iter().all(waits) {
                reads.push_back(column);
                continue;
            }
            settled.reserve(column.rows.len());
            reads.push_back(column.with(column.reads().filter(|(row, _)| {
                waits(row) || {
                    settled.push(*row);
                    false
                }
            })));
            spares.keep_places(column.places);
        }
        if settled.is_empty() {
            return;
        }
        self.fill_repeats();
        if 2 * settled.iter().map(|row| row.records as usize).sum::<usize>() > self.records() {
            let buffer = self.move_to(spares.buffer());
            let buffer = spares.share(buffer, snapshot);
            shared.done.push_reads(settled, &buffer);
        } else {
            let copy = Arc::new(self.buffer.extract(settled.iter().map(Row::indexes), snapshot));
            number(&mut settled, 0);
            shared.done.push_reads(settled, &copy);
        }
    }

    /// Goes on in another buffer, in which every record keeps its place. Returns the one that it has left.
    fn move_to(&mut self, mut next: Buffer) -> Buffer {
        let Contents { reads, repeats, buffer, bits, .. } = self;
        let left = || reads.columns().flat_map(|column| &column.rows).map(Row::indexes);
        bits.reset(buffer.records(), left().flatten());
        repeats.retain(|&(repeat, _)| bits.has(repeat as usize));
        let firsts = repeats.iter().map(|&(_, first)| first as usize..first as usize + 1);
        next.follow(buffer, left().chain(firsts));
        std::mem::replace(buffer, next)
    }

    pub fn deliver(&mut self, shared: &mut Shared, spares: &mut Spares, snapshot: Snapshot) {
        self.fill_repeats();
        let buffer = spares.share(std::mem::take(&mut self.buffer), snapshot);
        for Column { rows, places, .. } in self.reads.drain() {
            shared.done.push_reads(rows, &buffer);
            spares.keep_places(places);
        }
    }
}
