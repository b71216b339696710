//! The records that a read returns. All the reads of one round share one buffer, in which each has a run of records.

use super::selection::Selection;
use crate::model::ids::TableId;
use crate::model::table::Place;
use crate::wire::snapshot::Snapshot;
use std::ops::Range;
use std::sync::Arc;
use zerocopy::IntoBytes;

/// The most that one read returns.
pub const READ_WORDS_MAX: usize = 1 << 30;

/// A result may hold so many times the room that its round has needed, which counts as at least a few words.
const SLACK_FACTOR: usize = 8;
const FEW_WORDS: usize = 64;

/// What is fetched of each record of a table.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Entry {
    table: TableId,
    record_bytes: u16,
    words: u16,
}

impl Entry {
    #[inline]
    pub fn new(place: Place, selection: Option<&Selection>) -> Entry {
        let words =
            selection.filter(|it| it.table() == place.table).map_or(place.record_words(), Selection::words);
        Entry { table: place.table, record_bytes: place.record_bytes, words: words as u16 }
    }

    #[inline]
    fn is_whole(self) -> bool {
        8 * self.words >= self.record_bytes
    }
}

/// Records, one behind the other.
#[derive(Debug, Default)]
pub(super) struct Buffer {
    /// There may be more than the records use.
    pub words: Vec<u64>,
    used_words: usize,
    records: usize,
    /// It serves for all of them while they are of one table.
    common: Entry,
    /// Otherwise each has its own, with its first word.
    entries: Vec<(u32, Entry)>,
    pub snapshot: Snapshot,
    pub selection: Option<Selection>,
}

impl Buffer {
    /// The same memory, with no records.
    pub fn emptied(mut self) -> Buffer {
        self.entries.clear();
        Buffer { words: self.words, entries: self.entries, ..Buffer::default() }
    }

    pub fn records(&self) -> usize {
        self.records
    }

    pub fn used_words(&self) -> usize {
        self.used_words
    }

    /// Adds so many records of one table. They have no room until it has been [made](Self::make_room).
    #[inline]
    pub fn add(&mut self, entry: Entry, count: usize) {
        if self.records == 0 {
            self.common = entry;
        } else if entry != self.common || !self.entries.is_empty() {
            let run = |start: usize, entry: Entry, count| {
                (0..count).map(move |index: usize| ((start + index * usize::from(entry.words)) as u32, entry))
            };
            self.entries.extend(run(0, self.common, self.records - self.entries.len()));
            self.entries.extend(run(self.used_words, entry, count));
        }
        self.records += count;
        self.used_words += count * usize::from(entry.words);
    }

    pub fn make_room(&mut self) {
        if self.words.capacity() < self.used_words && self.words.len() < self.used_words / 2 {
            self.words = vec![0; self.used_words];
        } else if self.words.len() < self.used_words {
            self.words.resize(self.used_words, 0);
        }
    }

    #[inline]
    fn entry(&self, index: usize) -> (usize, Entry) {
        match self.entries.get(index) {
            None => (index * usize::from(self.common.words), self.common),
            Some(&(start, entry)) => (start as usize, entry),
        }
    }

    /// Where the records with these `indexes` lie.
    #[inline]
    fn span(&self, indexes: Range<usize>) -> Range<usize> {
        let start = |index| if index == self.records { self.used_words } else { self.entry(index).0 };
        start(indexes.start)..start(indexes.end)
    }

    /// Its words, and where the record with an index starts in them.
    #[inline]
    pub fn room(&mut self) -> (&mut [u64], impl Fn(u32) -> usize) {
        let (entries, words) = (&self.entries[..], usize::from(self.common.words));
        (&mut self.words, move |index| {
            entries.get(index as usize).map_or(index as usize * words, |it| it.0 as usize)
        })
    }

    /// Copies one record to another index that has the same.
    #[inline]
    pub fn repeat(&mut self, from: usize, to: usize) {
        let ((start, entry), (target, _)) = (self.entry(from), self.entry(to));
        self.words.copy_within(start..start + usize::from(entry.words), target);
    }

    /// Takes the layout of an `earlier` buffer, and the records that it has in these `runs` of indexes.
    pub fn follow(&mut self, earlier: &Buffer, runs: impl Iterator<Item = Range<usize>>) {
        (self.used_words, self.records, self.common) = (earlier.used_words, earlier.records, earlier.common);
        self.entries.clone_from(&earlier.entries);
        self.selection.clone_from(&earlier.selection);
        self.make_room();
        for span in runs.map(|run| earlier.span(run)) {
            self.words[span.clone()].copy_from_slice(&earlier.words[span]);
        }
    }

    /// A buffer with just the records in these `runs` of indexes, one run behind the other.
    pub fn extract(&self, runs: impl Iterator<Item = Range<usize>> + Clone, snapshot: Snapshot) -> Buffer {
        let mut copy = Buffer { snapshot, selection: self.selection.clone(), ..Buffer::default() };
        copy.words.reserve_exact(runs.clone().map(|run| self.span(run).len()).sum());
        for indexes in runs {
            copy.words.extend_from_slice(&self.words[self.span(indexes.clone())]);
            indexes.for_each(|index| copy.add(self.entry(index).1, 1));
        }
        copy
    }

    /// A copy that takes no more memory than it needs, if this takes far more.
    pub fn fitted(&self) -> Option<Buffer> {
        let (held, used) =
            (self.words.capacity() + self.entries.capacity(), self.used_words + self.entries.len());
        (held > SLACK_FACTOR * used.max(FEW_WORDS)).then(|| Buffer {
            words: self.words[..self.used_words].to_vec(),
            entries: self.entries.clone(),
            selection: self.selection.clone(),
            ..*self
        })
    }
}

/// The records of one read, in the order asked for.
#[derive(Clone, Debug)]
pub struct Fetched {
    buffer: Arc<Buffer>,
    first: u32,
    records: u32,
}

/// Some consecutive records of one table, as they were fetched.
#[derive(Clone, Copy, Debug)]
pub struct Run<'a> {
    entry: Entry,
    selection: Option<&'a Selection>,
    /// Each takes [`stride`](Self::stride) of them.
    pub bytes: &'a [u8],
}

impl Run<'_> {
    /// Their table.
    #[inline]
    pub fn table(&self) -> TableId {
        self.entry.table
    }

    /// The distance in bytes from each to the next.
    #[inline]
    pub fn stride(&self) -> usize {
        8 * usize::from(self.entry.words)
    }

    /// The size of each, if all of it was fetched.
    #[inline]
    pub fn whole_bytes(&self) -> Option<usize> {
        self.entry.is_whole().then_some(self.entry.record_bytes.into())
    }

    /// Where these `bytes` of a record lie in what was fetched of it, if they were. They must lie in the record.
    #[inline]
    pub fn find(&self, bytes: Range<usize>) -> Option<Range<usize>> {
        if self.entry.is_whole() { Some(bytes) } else { self.selection?.find(bytes) }
    }
}

impl Fetched {
    #[inline]
    pub(super) fn new(buffer: Arc<Buffer>, first: u32, records: u32) -> Fetched {
        Fetched { buffer, first, records }
    }

    /// All that was fetched of them, one behind the other.
    #[inline]
    pub(super) fn all_words(&self) -> &[u64] {
        &self.buffer.words[self.buffer.span(self.first as usize..self.first as usize + self.len())]
    }

    /// The state that they are from.
    #[inline]
    pub fn snapshot(&self) -> Snapshot {
        self.buffer.snapshot
    }

    /// How many records there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.records as usize
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.records == 0
    }

    #[inline]
    fn entry(&self, index: usize) -> (usize, Entry) {
        assert!(index < self.len(), "there is no record {index} among {} that were read", self.len());
        self.buffer.entry(self.first as usize + index)
    }

    /// The record at `index`, with so many in all, which must be of its table.
    #[inline(always)]
    pub fn run(&self, index: usize, count: usize) -> Run<'_> {
        let (start, entry) = self.entry(index);
        let bytes = self.buffer.words[start..][..count * usize::from(entry.words)].as_bytes();
        Run { entry, selection: self.buffer.selection.as_ref(), bytes }
    }

    /// The records at these `indexes`, in as few runs as their tables allow.
    #[inline]
    pub fn runs(&self, Range { mut start, end }: Range<usize>) -> impl Iterator<Item = Run<'_>> {
        assert!(end <= self.len(), "there is no record {} among {} that were read", end - 1, self.len());
        std::iter::from_fn(move || {
            let table = (start < end).then(|| self.table(start))?;
            let is_mixed = !self.buffer.entries.is_empty();
            let next = if is_mixed { (start..end).find(|&it| self.table(it) != table) } else { None };
            let first = std::mem::replace(&mut start, next.unwrap_or(end));
            Some(self.run(first, start - first))
        })
    }

    /// The table of the record at `index`.
    #[inline]
    pub fn table(&self, index: usize) -> TableId {
        self.entry(index).1.table
    }

    /// Whether all of the record at `index` was fetched.
    #[inline]
    pub fn is_whole(&self, index: usize) -> bool {
        self.entry(index).1.is_whole()
    }

    /// These `bytes` of the record at `index`, if they were fetched. They must lie in the record.
    #[inline]
    pub fn field(&self, index: usize, bytes: Range<usize>) -> Option<&[u8]> {
        let run = self.run(index, 1);
        Some(&run.bytes[run.find(bytes)?])
    }

    /// The record at `index`, padded with zeros to whole words. It must [be whole](Self::is_whole).
    #[inline]
    pub fn words(&self, index: usize) -> &[u64] {
        let (start, entry) = self.entry(index);
        assert!(entry.is_whole(), "only some fields of record {index} were read");
        &self.buffer.words[start..][..entry.words.into()]
    }

    /// The same, without the padding.
    #[inline]
    pub fn bytes(&self, index: usize) -> &[u8] {
        &self.words(index).as_bytes()[..self.entry(index).1.record_bytes.into()]
    }
}
