//! A slot: the lines that hold one record, with a stamp in each.
//!
//! ```text
//! line 0   stamp | lock word     | 48 bytes of the record
//! line 1   stamp | older version | 48 bytes
//! line n   stamp | unused        | 48 bytes
//!
//! a record of up to 40 bytes:   stamp | lock word | 40 bytes | older version
//! ```
//!
//! R3: two different contents of a record never carry the same stamp, and a slot is accepted only
//! when all its stamps agree. That holds in whatever order the lines were fetched or written.

use crate::ids::{BatchNumber, Incarnation};
use farline_fabric::LINE_WORDS;
use farline_fabric::rules::Rule;

/// Which word of every line is the stamp.
pub const STAMP_WORD: usize = 0;
/// Which word of the first line is the lock word.
pub const LOCK_WORD: usize = 1;
/// The lock word's distance from the start of its slot.
pub const LOCK_OFFSET: u64 = 8 * LOCK_WORD as u64;

const HEADING_WORDS: usize = 2;
const RECORD_WORDS_PER_LINE: usize = LINE_WORDS - HEADING_WORDS;

/// The size of the slot for a record of `record_words`.
#[inline]
pub const fn words(record_words: usize) -> usize {
    // Exactly one line's worth leaves no room for the link to the older version.
    let lines =
        if record_words == RECORD_WORDS_PER_LINE { 2 } else { record_words.div_ceil(RECORD_WORDS_PER_LINE) };
    lines * LINE_WORDS
}

const _: () = assert!(words(5) == 8 && words(6) == 16 && words(12) == 16 && words(13) == 24);

/// Where in its slot a word of the record lies.
#[inline]
pub const fn position(record_word: usize) -> usize {
    record_word / RECORD_WORDS_PER_LINE * LINE_WORDS + HEADING_WORDS + record_word % RECORD_WORDS_PER_LINE
}

/// The stamp of a slot that was fetched whole, or `None` if it is torn.
#[inline]
pub fn stamp(slot: &[u64]) -> Option<u64> {
    let stamp = slot[STAMP_WORD];
    let agree = slot.chunks_exact(LINE_WORDS).all(|line| line[STAMP_WORD] == stamp);
    (agree || !Rule::R3.holds()).then_some(stamp)
}

/// Stamps every line.
#[inline]
pub fn set_stamp(slot: &mut [u64], stamp: u64) {
    slot.chunks_exact_mut(LINE_WORDS).for_each(|line| line[STAMP_WORD] = stamp);
}

/// Copies the record out of its slot.
#[inline]
pub fn unpack(slot: &[u64], record: &mut [u64]) {
    let (whole, rest) = record.as_chunks_mut::<RECORD_WORDS_PER_LINE>();
    let mut lines = slot.chunks_exact(LINE_WORDS);
    for (part, line) in whole.iter_mut().zip(&mut lines) {
        part.copy_from_slice(&line[HEADING_WORDS..]);
    }
    if let Some(line) = lines.next() {
        rest.iter_mut().zip(&line[HEADING_WORDS..]).for_each(|(word, &value)| *word = value);
    }
}

/// The value of a lock word: free, or the incarnation and batch that hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lock(pub u64);

impl Lock {
    /// Nobody holds it.
    pub const FREE: Lock = Lock(0);
    const BATCH_BITS: u32 = 24;

    /// The value that `batch` of `holder` locks with.
    pub fn held_by(holder: Incarnation, batch: BatchNumber) -> Lock {
        Lock(holder.0 << Self::BATCH_BITS | batch.0 & ((1 << Self::BATCH_BITS) - 1))
    }

    /// Who holds it.
    pub fn holder(self) -> Incarnation {
        Incarnation(self.0 >> Self::BATCH_BITS)
    }
}
