//! The reads of one round, the buffer that their records share, and their delivery.

use super::added::Added;
use super::policy::ROUND_RECORDS;
use super::request::Read;
use crate::Time;
use crate::client::context::Shared;
use crate::client::fetched::{Buffer, Entry, Fetched};
use crate::client::operation::Done;
use crate::model::table::Place;
use crate::timing::SNAPSHOT_WAIT_MAX;
use crate::wire::fanout::Part;
use crate::wire::snapshot::Snapshot;
use std::cell::LazyCell;
use std::sync::Arc;

#[derive(Debug, Default)]
pub struct Contents {
    /// Each read, with the index of its first entry.
    pub reads: Vec<(Read, usize)>,
    /// The reads for which the round's state will not do. They leave it each time that it has advanced.
    pub put_off: Vec<Read>,
    /// Each entry whose record an earlier one fetches, and that one.
    repeats: Vec<(u32, u32)>,
    pub buffer: Buffer,
}

impl Contents {
    pub fn begin(&mut self, buffer: Buffer) {
        assert!(self.reads.is_empty(), "a round is reused only when all its reads have left it");
        self.buffer = buffer;
        self.buffer.entries.clear();
    }

    /// How many records were asked for, counting the reads that have left.
    pub fn records(&self) -> usize {
        self.buffer.entries.len()
    }

    /// Otherwise it is one read that needs a round of its own, and may take long by its size alone.
    pub fn is_usual_size(&self) -> bool {
        self.records() <= ROUND_RECORDS
    }

    /// Adds a read's records, if there is room for them. Each that has to be fetched goes to `fetch`, with its entry.
    #[inline]
    pub fn add(&mut self, read: &Read, added: &mut Added, mut fetch: impl FnMut(Place, u32)) -> bool {
        let first = self.records();
        if first > 0 && first + read.places.len() > ROUND_RECORDS {
            return false;
        }
        self.buffer.entries.extend(read.places.iter().map(|&place| Entry::new(place)));
        // A longer read would overrun the cells, and pay for each lookup with few finds.
        let looks_for_repeats = read.places.len() <= Added::CELLS;
        for (&place, entry) in read.places.iter().zip(first as u32..) {
            match looks_for_repeats.then(|| added.find_or_note(place, entry)).flatten() {
                Some(first) => self.repeats.push((entry, first)),
                None => fetch(place, entry),
            }
        }
        true
    }

    /// Takes the reads that were added, in the same order.
    pub fn take_reads(&mut self, reads: impl Iterator<Item = Read>) {
        let mut end = 0;
        self.reads.extend(reads.map(|read| {
            let first = end;
            end += read.places.len();
            (read, first)
        }));
    }

    /// Gives the records room in the order in which they will arrive, so that each response is copied to
    /// one run of memory. In the order of the reads, nearly every record would miss the cache.
    pub fn lay_out(&mut self, parts: &mut [Part]) {
        let (Buffer { entries, words, .. }, mut used_words) = (&mut self.buffer, 0);
        for part in parts {
            for item in &mut part.items {
                let entry = std::mem::replace(item, used_words as u32);
                entries[entry as usize].start = *item;
                used_words += part.place.record_words();
            }
        }
        for (repeat, first) in self.repeats.drain(..) {
            entries[repeat as usize].start = entries[first as usize].start;
        }
        if words.is_empty() {
            *words = vec![0; used_words];
        } else if words.len() < used_words {
            words.resize(used_words, 0);
        }
    }

    /// R13: puts off the reads that did not begin before `until`, in a round that `started` then.
    pub fn put_off_late_reads(&mut self, started: Time, until: Time) {
        if started >= until {
            let late = self.reads.extract_if(.., |(read, _)| *read.began.get_or_insert(started) >= until);
            self.put_off.extend(late.map(|(read, _)| read));
        }
    }

    /// Whether a read of a chosen state has waited too long.
    pub fn is_overdue(&self, now: Time) -> bool {
        let mut asked = self.reads.iter().filter_map(|(read, _)| read.asked);
        self.is_usual_size() && asked.any(|asked| now > asked + SNAPSHOT_WAIT_MAX)
    }

    /// Delivers the reads that have no record at one of the `missing` starts, from a copy of the buffer. Nearly every
    /// round has some hot record, and most of its reads have none.
    pub fn deliver_settled(
        &mut self,
        shared: &mut Shared,
        snapshot: Snapshot,
        missing: impl Iterator<Item = u32>,
    ) {
        let mut missing = Vec::from_iter(missing);
        missing.sort_unstable();
        let is_settled = |(read, first): &mut (Read, usize)| {
            let entries = &self.buffer.entries[*first..][..read.places.len()];
            entries.iter().all(|entry| missing.binary_search(&entry.start).is_err())
        };
        let copy = LazyCell::new(|| Arc::new(Buffer { snapshot, ..self.buffer.clone() }));
        self.reads.extract_if(.., is_settled).for_each(|read| hand_over(shared, &copy, read));
    }

    pub fn deliver(&mut self, shared: &mut Shared, snapshot: Snapshot) -> Arc<Buffer> {
        let buffer = Arc::new(Buffer { snapshot, ..std::mem::take(&mut self.buffer) });
        self.reads.drain(..).for_each(|read| hand_over(shared, &buffer, read));
        buffer
    }
}

#[inline]
fn hand_over(shared: &mut Shared, buffer: &Arc<Buffer>, (read, first): (Read, usize)) {
    let fetched = Fetched::new(Arc::clone(buffer), first..first + read.places.len());
    shared.done.push_back(Done::Read(read.token, Ok(fetched)));
}
