//! The entries of a post, which come in groups that share a table and a pattern of edits.
//!
//! ```text
//! group  table (32 bits), bytes of entries (24), bytes of a line's number (3), has edits (1), frees this node's words (1),
//!        bytes of a guard (2), unused (1), then the pattern if it has edits, and the entries
//! entry  the number of its slot's first line, with any guard in bytes below that, and its operands
//! ```
//!
//! All entries of a group have one length, so whoever reads them checks the group and parses nothing else.

use crate::model::bounded::Guard;
use crate::model::ids::TableId;
use crate::wire::edits::Pattern;
use farline_verbs::LINE_BYTES;
use std::ops::Range;

const ENTRY_BYTES_SHIFT: u32 = 32;
const ENTRY_BYTES_MAX: u64 = (1 << 24) - 1;
const NUMBER_BYTES_SHIFT: u32 = 56;
const HAS_EDITS: u64 = 1 << 59;
const FREES_LOCKS: u64 = 1 << 60;
const GUARD_BYTES_SHIFT: u32 = 61;

const _: () = assert!(crate::wire::layout::LARGE_PLACE_BYTES <= ENTRY_BYTES_MAX);

/// The word with which a group begins.
#[derive(Clone, Copy, Debug)]
pub struct GroupHeading {
    pub table: TableId,
    pub entry_bytes: usize,
    /// What the number of a line takes.
    pub number_bytes: usize,
    /// How much of that is a guard.
    pub guard_bytes: usize,
    pub has_edits: bool,
    pub frees_locks: bool,
}

impl GroupHeading {
    #[inline]
    pub fn to_bytes(self) -> [u8; 8] {
        let word = u64::from(self.table.0)
            | (self.entry_bytes as u64) << ENTRY_BYTES_SHIFT
            | (self.number_bytes as u64) << NUMBER_BYTES_SHIFT
            | (self.guard_bytes as u64) << GUARD_BYTES_SHIFT
            | (u64::from(self.has_edits) * HAS_EDITS)
            | (u64::from(self.frees_locks) * FREES_LOCKS);
        word.to_le_bytes()
    }

    #[inline]
    fn from_bytes(bytes: [u8; 8]) -> GroupHeading {
        let word = u64::from_le_bytes(bytes);
        GroupHeading {
            table: TableId(word as u32),
            entry_bytes: (word >> ENTRY_BYTES_SHIFT & ENTRY_BYTES_MAX) as usize,
            number_bytes: (word >> NUMBER_BYTES_SHIFT & 7) as usize,
            guard_bytes: (word >> GUARD_BYTES_SHIFT & 3) as usize,
            has_edits: word & HAS_EDITS != 0,
            frees_locks: word & FREES_LOCKS != 0,
        }
    }
}

/// A group, among the bytes of a post.
#[derive(Clone, Debug)]
pub struct Group {
    pub table: TableId,
    pub frees_locks: bool,
    /// Where its pattern is.
    pub pattern_range: Range<usize>,
    end: usize,
    guard_bytes: usize,
    number_bytes: usize,
    /// The length of an entry.
    stride: usize,
}

/// One record's part of a batch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Entry {
    /// Where its writer says that the slot is.
    pub offset: u64,
    /// Where its operands begin among the bytes.
    pub operands: usize,
}

impl Group {
    #[inline]
    pub fn has_edits(&self) -> bool {
        !self.pattern_range.is_empty()
    }

    #[inline]
    pub fn pattern<'a>(&self, bytes: &'a [u8]) -> Pattern<'a> {
        Pattern::at(bytes, &self.pattern_range)
    }

    /// The guard of one of its entries.
    #[inline]
    pub fn guard(&self, bytes: &[u8], entry: Entry) -> Guard {
        Guard(
            (number(bytes, entry.operands, self.number_bytes) & !(u64::MAX << (8 * self.guard_bytes))) as u16,
        )
    }

    #[inline]
    pub fn is_guarded(&self) -> bool {
        self.guard_bytes > 0
    }

    #[inline]
    pub fn entries(&self, bytes: &[u8]) -> impl ExactSizeIterator<Item = Entry> {
        let (start, &Group { end, number_bytes, guard_bytes, stride, .. }) = (self.pattern_range.end, self);
        (0..(end - start) / stride).map(move |index| {
            let operands = start + index * stride + number_bytes;
            Entry {
                offset: (number(bytes, operands, number_bytes) >> (8 * guard_bytes)) * LINE_BYTES,
                operands,
            }
        })
    }
}

/// The number that comes before an entry's operands.
#[inline]
fn number(bytes: &[u8], operands: usize, number_bytes: usize) -> u64 {
    let word = bytes[..operands].last_chunk().expect("a group's heading comes before its entries");
    u64::from_le_bytes(*word) >> (64 - 8 * number_bytes)
}

/// The groups in `bytes[range]`, up to the first that is malformed.
#[inline]
pub fn groups(bytes: &[u8], mut range: Range<usize>) -> impl Iterator<Item = Group> {
    std::iter::from_fn(move || {
        let (heading, rest) = bytes.get(range.clone())?.split_first_chunk()?;
        let GroupHeading { table, entry_bytes, number_bytes, guard_bytes, has_edits, frees_locks } =
            GroupHeading::from_bytes(*heading);
        let pattern = if has_edits { Pattern::first_in(rest)? } else { Pattern::default() };
        let pattern_range = range.start + heading.len()..range.start + heading.len() + pattern.bytes();
        let (end, stride) = (pattern_range.end + entry_bytes, number_bytes + pattern.operand_bytes());
        range.start = end;
        let group = Group { table, frees_locks, pattern_range, end, guard_bytes, number_bytes, stride };
        (end <= range.end && number_bytes > 0).then_some(group)
    })
}
