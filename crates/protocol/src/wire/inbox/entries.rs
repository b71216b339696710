//! Reads the entries of a post.

use super::{EDIT_BYTES, ENTRY_BYTES};
use crate::model::ids::{ShardId, TableId};
use crate::model::update::{Change, Span};
use farline_verbs::LINE_BYTES;

/// One record's part of a batch.
#[derive(Clone, Debug)]
pub struct Entry {
    pub table: TableId,
    pub shard: ShardId,
    pub offset: u64,
    pub free_lock: bool,
    /// Where its edits are among the bytes.
    pub edits: std::ops::Range<usize>,
}

/// The entries in `bytes[range]`, up to the first that is malformed.
#[inline]
pub fn entries(bytes: &[u8], mut range: std::ops::Range<usize>) -> impl Iterator<Item = Entry> {
    std::iter::from_fn(move || {
        let (first, rest) = bytes.get(range.clone())?.split_first_chunk()?;
        let (table, rest) = rest.split_first_chunk()?;
        let (first, last) = (u64::from_le_bytes(*first), u16::from_le_bytes(*rest.first_chunk()?));
        let edits = range.start + ENTRY_BYTES..range.start + ENTRY_BYTES + (first >> 40) as usize;
        range.start = edits.end;
        (edits.end <= range.end).then(|| Entry {
            table: TableId(u32::from_le_bytes(*table)),
            shard: ShardId(last >> 1),
            offset: (first & ((1 << 40) - 1)) * LINE_BYTES,
            free_lock: last & 1 == 1,
            edits,
        })
    })
}

/// Carries out the edits in `bytes[range]` on a copy of a slot, up to the first that is malformed.
#[inline]
pub fn apply_edits(bytes: &[u8], mut range: std::ops::Range<usize>, record_words: usize, slot: &mut [u64]) {
    while let Some(&[low, high, kind]) = bytes.get(range.clone()).and_then(<[u8]>::first_chunk) {
        let (start, operand_bytes) = (range.start + EDIT_BYTES, usize::from(kind & 15));
        range.start = start + operand_bytes;
        let span = Span(u16::from_le_bytes([low, high]));
        let Some(&change) = Change::ALL.get(usize::from(kind >> 4)) else { return };
        if !(1..=8).contains(&operand_bytes) || range.start > range.end || !span.lies_within(record_words) {
            return;
        }
        // An entry's own heading comes before, so the word that ends with the operand is in bounds.
        let Some(&word) = bytes[..range.start].last_chunk() else { return };
        change.apply(span, (i64::from_le_bytes(word) >> (64 - 8 * operand_bytes)) as u64, slot);
    }
}
