//! Edits, as inboxes and the log hold them. A *pattern* says what is done to which bytes of a record, and each record
//! that it is done to brings only its operands.
//!
//! ```text
//! pattern  for each edit: span (16 bits), bytes of operand less one (3), change (4), whether it is the last (1)
//! operand  its low bytes, with the sign to be extended
//! run      a pattern, and the operands of one record
//! ```
//!
//! An operand is fetched as the word that ends with it. That is in bounds, since some heading always comes first.

use crate::model::slot;
use crate::model::update::{Change, Span};
use std::ops::Range;

const CODE_BYTES: usize = 3;
const IS_LAST: u8 = 1 << 7;

/// One edit of a pattern.
#[inline]
pub fn code(span: Span, change: Change, operand_bytes: usize, is_last: bool) -> [u8; CODE_BYTES] {
    let [low, high] = span.0.to_le_bytes();
    [low, high, (operand_bytes - 1) as u8 | (change as u8) << 3 | if is_last { IS_LAST } else { 0 }]
}

/// A pattern as it came, which may be malformed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Pattern<'a>(&'a [[u8; CODE_BYTES]]);

impl<'a> Pattern<'a> {
    /// The one with which `bytes` begin, unless it has no end.
    #[inline]
    pub fn first_in(bytes: &'a [u8]) -> Option<Pattern<'a>> {
        let codes = bytes.as_chunks::<CODE_BYTES>().0;
        Some(Pattern(&codes[..=codes.iter().position(|[.., kind]| kind & IS_LAST != 0)?]))
    }

    /// One that has been found before.
    #[inline]
    pub fn at(bytes: &'a [u8], range: &Range<usize>) -> Pattern<'a> {
        Pattern(bytes[range.clone()].as_chunks().0)
    }

    #[inline]
    pub fn bytes(self) -> usize {
        size_of_val(self.0)
    }

    /// What the operands of one record take.
    #[inline]
    pub fn operand_bytes(self) -> usize {
        self.operand_widths().sum()
    }

    /// What each of them takes.
    #[inline]
    pub fn operand_widths(self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|&code| usize::from(operand_bytes(code)))
    }

    /// Its edits, up to the first that is malformed or lies outside a record of this size.
    #[inline]
    pub fn edits(self, record_words: usize) -> impl Iterator<Item = Edit> {
        self.0.iter().map_while(move |&code @ [low, high, kind]| {
            let span = Span(u16::from_le_bytes([low, high]));
            let change = *Change::ALL.get(usize::from((kind & !IS_LAST) >> 3))?;
            span.lies_within(record_words).then(|| Edit {
                mask: span.mask(),
                position: slot::position(span.word()) as u16,
                span,
                change,
                operand_bytes: operand_bytes(code),
                unused_bits: 64 - 8 * operand_bytes(code),
                shift: span.shift() as u8,
            })
        })
    }
}

#[inline]
fn operand_bytes([.., kind]: [u8; CODE_BYTES]) -> u8 {
    (kind & 7) + 1
}

/// An edit that has been checked, with all worked out that is the same for every record.
#[derive(Clone, Copy, Debug)]
pub struct Edit {
    mask: u64,
    /// Its word in a slot.
    position: u16,
    span: Span,
    change: Change,
    operand_bytes: u8,
    unused_bits: u8,
    shift: u8,
}

impl Edit {
    /// Its operand, which follows `end` in `bytes`, and which that then follows.
    #[inline(always)]
    fn take_operand(self, bytes: &[u8], end: &mut usize) -> Option<u64> {
        *end += usize::from(self.operand_bytes);
        Some((i64::from_le_bytes(*bytes.get(..*end)?.last_chunk()?) >> self.unused_bits) as u64)
    }
}

/// What [`apply`] would do.
pub fn edits_with_operands(
    edits: impl Iterator<Item = Edit>,
    bytes: &[u8],
    mut start: usize,
) -> impl Iterator<Item = (Span, Change, u64)> {
    edits.map_while(move |edit| Some((edit.span, edit.change, edit.take_operand(bytes, &mut start)?)))
}

/// Carries out a pattern's edits on a copy of a slot, with the operands that begin at `start` in `bytes`.
#[inline(always)]
pub fn apply(edits: impl Iterator<Item = Edit>, bytes: &[u8], start: usize, slot: &mut [u64]) {
    let mut end = start;
    for edit @ Edit { mask, position, span, change, shift, .. } in edits {
        let Some(operand) = edit.take_operand(bytes, &mut end) else { return };
        match change {
            // One formula for both spares a branch that would often go wrong.
            Change::Set | Change::AddInteger => {
                let word = &mut slot[usize::from(position)];
                let kept = *word & mask & u64::from(change == Change::AddInteger).wrapping_neg();
                *word = *word & !mask | kept.wrapping_add(operand << shift) & mask;
            }
            _ => change.apply(span, operand, slot),
        }
    }
}

/// Carries out the runs in `bytes[range]`, up to the first that is cut short.
#[inline]
pub fn apply_runs(bytes: &[u8], mut range: Range<usize>, record_words: usize, slot: &mut [u64]) {
    while let Some(pattern) = bytes.get(range.clone()).and_then(Pattern::first_in) {
        let operands = range.start + pattern.bytes();
        range.start = operands + pattern.operand_bytes();
        if range.start <= range.end {
            apply(pattern.edits(record_words), bytes, operands, slot);
        }
    }
}
