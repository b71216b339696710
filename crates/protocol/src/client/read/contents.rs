//! The reads of one round, the buffer that their records share, and their delivery.

use super::added::Added;
use super::pinning::few_slots;
use super::policy::ROUND_RECORDS;
use super::request::Read;
use crate::Time;
use crate::client::context::Shared;
use crate::client::fetched::{Buffer, Entry, Fetched, fetched_words};
use crate::client::operation::{Done, Token};
use crate::client::selection::Selection;
use crate::model::table::Place;
use crate::timing::SNAPSHOT_WAIT_MAX;
use crate::wire::fanout::Part;
use crate::wire::snapshot::Snapshot;
use std::ops::Range;
use std::sync::Arc;

/// A result may hold so many times the room that its round has needed, which counts as at least a few words.
const SLACK_FACTOR: usize = 8;
const FEW_WORDS: usize = 64;

#[derive(Debug, Default)]
pub struct Contents {
    /// Each read, with the index of its first entry.
    pub reads: Vec<(Read, usize)>,
    /// How many it began with.
    pub reads_taken: usize,
    /// The reads for which the round's state will not do. They leave it each time that it has advanced.
    pub put_off: Vec<Read>,
    /// Each entry whose record an earlier one fetches, and that one.
    repeats: Vec<(u32, u32)>,
    pub buffer: Buffer,
    used_words: usize,
    /// While reads are delivered ahead of others: a bit for each word of the buffer, set where a missing record starts.
    missing: Vec<u64>,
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
        few_slots(self.reads.iter().map(|(read, _)| read)).is_some()
    }

    /// Adds a read's records, if there is room for them. Each that has to be fetched goes to `fetch`, with its entry.
    #[inline]
    pub fn add(&mut self, read: &Read, added: &mut Added, mut fetch: impl FnMut(Place, u32)) -> bool {
        let first = self.records();
        if first > 0 && first + read.places.len() > ROUND_RECORDS {
            return false;
        }
        self.buffer
            .entries
            .extend(read.places.iter().map(|&place| Entry::new(place, self.buffer.selection.as_ref())));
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
        self.reads_taken = self.reads.len();
    }

    /// Gives the records room in the order in which they will arrive, so that each response is copied to
    /// one run of memory. In the order of the reads, nearly every record would miss the cache.
    pub fn lay_out(&mut self, parts: &mut [Part]) {
        let (Buffer { entries, words, selection, .. }, mut used_words) = (&mut self.buffer, 0);
        for part in parts {
            let record_words = fetched_words(part.place, selection.as_ref());
            for item in &mut part.items {
                let entry = std::mem::replace(item, used_words as u32);
                entries[entry as usize].start = *item;
                used_words += record_words;
            }
        }
        for (repeat, first) in self.repeats.drain(..) {
            entries[repeat as usize].start = entries[first as usize].start;
        }
        self.missing.resize(used_words.div_ceil(64), 0);
        self.used_words = used_words;
        lengthen(words, used_words);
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

    /// Delivers the reads that have no record at one of the `missing` starts. Nearly every round has some hot record,
    /// and most of its reads have none. The larger side keeps the buffer, and the other's records are copied.
    pub fn deliver_settled(
        &mut self,
        shared: &mut Shared,
        snapshot: Snapshot,
        missing: impl Iterator<Item = u32>,
    ) {
        let Contents { reads, buffer, missing: bits, .. } = self;
        bits.fill(0);
        missing.for_each(|start| bits[start as usize / 64] |= 1 << (start % 64));
        let entries = |(read, first): &(Read, usize)| &buffer.entries[*first..][..read.places.len()];
        let is_there = |entry: &Entry| bits[entry.start as usize / 64] >> (entry.start % 64) & 1 == 0;
        let settled = reads.extract_if(.., |read| entries(read).iter().all(is_there));
        let mut settled =
            Vec::from_iter(settled.map(|(read, first)| (read.token, first..first + read.places.len())));
        if 2 * settled.iter().map(|(_, entries)| entries.len()).sum::<usize>() > buffer.entries.len() {
            let buffer = Arc::new(Buffer { snapshot, ..self.move_to(shared.spare_buffers.take()) });
            hand_over(shared, &fitted(&buffer, self.used_words), settled.into_iter());
            shared.spare_buffers.keep(buffer);
            return;
        }
        let mut copy = Buffer { snapshot, selection: buffer.selection.clone(), ..Buffer::default() };
        for (_, entries) in &mut settled {
            let first = copy.entries.len();
            copy.entries.extend_from_slice(&buffer.entries[entries.clone()]);
            *entries = first..copy.entries.len();
        }
        copy.words.reserve_exact(copy.entries.iter().map(|entry| entry.words().len()).sum());
        for entry in &mut copy.entries {
            let words = &buffer.words[entry.words()];
            entry.start = copy.words.len() as u32;
            copy.words.extend_from_slice(words);
        }
        hand_over(shared, &Arc::new(copy), settled.into_iter());
    }

    /// Goes on in another buffer, in which every record keeps its place. Returns the one that it has left.
    fn move_to(&mut self, mut next: Buffer) -> Buffer {
        next.entries.clone_from(&self.buffer.entries);
        next.selection.clone_from(&self.buffer.selection);
        lengthen(&mut next.words, self.used_words);
        for (read, first) in &self.reads {
            for entry in &next.entries[*first..][..read.places.len()] {
                next.words[entry.words()].copy_from_slice(&self.buffer.words[entry.words()]);
            }
        }
        std::mem::replace(&mut self.buffer, next)
    }

    pub fn deliver(&mut self, shared: &mut Shared, snapshot: Snapshot) -> Arc<Buffer> {
        let buffer = Arc::new(Buffer { snapshot, ..std::mem::take(&mut self.buffer) });
        hand_over(
            shared,
            &fitted(&buffer, self.used_words),
            self.reads.drain(..).map(|(read, first)| (read.token, first..first + read.places.len())),
        );
        buffer
    }
}

/// A result keeps its whole buffer alive. So it gets a copy if it has used little of a spare one.
fn fitted(buffer: &Arc<Buffer>, used_words: usize) -> Arc<Buffer> {
    let Buffer { words, entries, snapshot, selection } = &**buffer;
    if words.capacity() + entries.capacity() <= SLACK_FACTOR * (used_words + entries.len()).max(FEW_WORDS) {
        return Arc::clone(buffer);
    }
    let (words, entries) = (words[..used_words].to_vec(), entries.clone());
    Arc::new(Buffer { words, entries, snapshot: *snapshot, selection: selection.clone() })
}

fn lengthen(words: &mut Vec<u64>, least: usize) {
    if words.is_empty() {
        *words = vec![0; least];
    } else if words.len() < least {
        words.resize(least, 0);
    }
}

/// Ends the `reads`, each of which has a range of the buffer's entries.
#[inline]
fn hand_over(shared: &mut Shared, buffer: &Arc<Buffer>, reads: impl Iterator<Item = (Token, Range<usize>)>) {
    let done = |(token, entries)| Done::Read(token, Ok(Fetched::new(Arc::clone(buffer), entries)));
    shared.done.extend(reads.map(done));
}
