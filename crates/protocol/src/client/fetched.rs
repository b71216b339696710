//! The records that a read returns. All the reads of one round share one buffer.

use super::selection::Selection;
use crate::model::ids::TableId;
use crate::model::table::Place;
use crate::wire::snapshot::Snapshot;
use farline_verbs::prefetch_all;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use zerocopy::IntoBytes;

/// The most that one read returns.
pub const READ_WORDS_MAX: usize = 1 << 30;

const PREFETCHED_RECORDS: usize = 8;
/// Buffers up to this size are used again.
const SPARE_WORDS_MAX: usize = 1 << 21;
const SPARE_BUFFERS_MAX: usize = 16;

/// How many words of the record at `place` a read with this `selection` fetches.
#[inline]
pub(super) fn fetched_words(place: Place, selection: Option<&Selection>) -> usize {
    selection.filter(|it| it.table() == place.table).map_or(place.record_words(), Selection::words)
}

/// Where one record of one read is in the buffer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub start: u32,
    pub table: TableId,
    pub record_bytes: u16,
    /// How many of its words are fetched.
    words: u16,
}

impl Entry {
    /// Its start is set when the round is prepared.
    #[inline]
    pub fn new(place: Place, selection: Option<&Selection>) -> Entry {
        let words = fetched_words(place, selection) as u16;
        Entry { start: 0, table: place.table, record_bytes: place.record_bytes, words }
    }

    /// Its words in the buffer.
    #[inline]
    pub fn words(self) -> Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.words)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Buffer {
    pub words: Vec<u64>,
    pub entries: Vec<Entry>,
    pub snapshot: Snapshot,
    pub selection: Option<Selection>,
}

/// The buffers that were last handed over. Each is used again once the caller has let go of its records.
#[derive(Debug, Default)]
pub struct SpareBuffers(VecDeque<Arc<Buffer>>);

impl SpareBuffers {
    pub(super) fn take(&mut self) -> Buffer {
        let free = self.0.iter().position(|buffer| Arc::strong_count(buffer) == 1);
        free.and_then(|index| Arc::into_inner(self.0.remove(index)?)).unwrap_or_default()
    }

    /// Returns whether it was small enough to keep.
    pub(super) fn keep(&mut self, buffer: Arc<Buffer>) -> bool {
        let is_kept = buffer.words.capacity() <= SPARE_WORDS_MAX;
        if is_kept && self.0.len() == SPARE_BUFFERS_MAX {
            self.0.pop_front();
        }
        self.0.extend(is_kept.then_some(buffer));
        is_kept
    }
}

/// The records of one read, in the order asked for.
#[derive(Clone, Debug)]
pub struct Fetched {
    buffer: Arc<Buffer>,
    entries: Range<usize>,
}

impl Fetched {
    pub(super) fn new(buffer: Arc<Buffer>, entries: Range<usize>) -> Fetched {
        Fetched { buffer, entries }
    }

    /// The state that they are from.
    pub fn snapshot(&self) -> Snapshot {
        self.buffer.snapshot
    }

    /// How many records there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    fn entry(&self, index: usize) -> Entry {
        self.buffer.entries[self.entries.clone()][index]
    }

    /// Starts fetching the first few records into the processor's cache.
    #[inline]
    pub(super) fn prefetch(&self) {
        (0..self.len().min(PREFETCHED_RECORDS))
            .for_each(|index| prefetch_all(&self.buffer.words[self.entry(index).words()]));
    }

    /// The table of the record at `index`.
    #[inline]
    pub fn table(&self, index: usize) -> TableId {
        self.entry(index).table
    }

    /// Whether all of the record at `index` was fetched.
    #[inline]
    pub fn is_whole(&self, index: usize) -> bool {
        let entry = self.entry(index);
        8 * entry.words >= entry.record_bytes
    }

    /// These `bytes` of the record at `index`, if they were fetched. They must lie in the record.
    #[inline]
    pub fn field(&self, index: usize, bytes: Range<usize>) -> Option<&[u8]> {
        let bytes = if self.is_whole(index) { bytes } else { self.buffer.selection.as_ref()?.find(bytes)? };
        Some(&self.buffer.words[self.entry(index).words()].as_bytes()[bytes])
    }

    /// The record at `index`, padded with zeros to whole words. It must [be whole](Self::is_whole).
    #[inline]
    pub fn words(&self, index: usize) -> &[u64] {
        assert!(self.is_whole(index), "only some fields of record {index} were read");
        &self.buffer.words[self.entry(index).words()]
    }

    /// The same, without the padding.
    #[inline]
    pub fn bytes(&self, index: usize) -> &[u8] {
        &self.words(index).as_bytes()[..self.entry(index).record_bytes.into()]
    }
}
