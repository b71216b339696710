//! The records that a read returns. All the reads of one round share one buffer.

use crate::model::ids::TableId;
use crate::model::table::Place;
use crate::wire::snapshot::Snapshot;
use farline_verbs::prefetch_all;
use std::ops::Range;
use std::sync::Arc;
use zerocopy::IntoBytes;

/// The most that one read returns.
pub const READ_WORDS_MAX: usize = 1 << 30;

const PREFETCHED_RECORDS: usize = 8;

/// Where one record of one read is in the buffer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Entry {
    pub start: u32,
    pub table: TableId,
    pub record_bytes: u16,
}

impl Entry {
    /// Its start is set when the round is prepared.
    #[inline]
    pub fn new(place: Place) -> Entry {
        Entry { start: 0, table: place.table, record_bytes: place.record_bytes }
    }

    /// Its words in the buffer.
    #[inline]
    pub fn words(self) -> Range<usize> {
        self.start as usize..self.start as usize + usize::from(self.record_bytes).div_ceil(8)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Buffer {
    pub words: Vec<u64>,
    pub entries: Vec<Entry>,
    pub snapshot: Snapshot,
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
        (0..self.len().min(PREFETCHED_RECORDS)).for_each(|index| prefetch_all(self.words(index)));
    }

    /// The table of the record at `index`.
    #[inline]
    pub fn table(&self, index: usize) -> TableId {
        self.entry(index).table
    }

    /// The record at `index`, padded with zeros to whole words.
    #[inline]
    pub fn words(&self, index: usize) -> &[u64] {
        &self.buffer.words[self.entry(index).words()]
    }

    /// The record at `index`.
    #[inline]
    pub fn bytes(&self, index: usize) -> &[u8] {
        &self.words(index).as_bytes()[..self.entry(index).record_bytes.into()]
    }
}
