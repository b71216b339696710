//! The lines of a slot that a writer has a copy of. A record may have 86, and an update seldom needs more than one.

use crate::model::schema::RECORD_BYTES_MAX;
use crate::model::slot;
use crate::model::table::Place;
use crate::model::update::Span;
use farline_verbs::{LINE_BYTES, LINE_WORDS};

/// The size of the largest slot.
const SLOT_WORDS_MAX: usize = slot::words(RECORD_BYTES_MAX / 8);
const _: () = assert!(SLOT_WORDS_MAX / LINE_WORDS < u128::BITS as usize);

/// A set of lines. Their copies lie side by side, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C, packed(8))]
pub struct Lines(u128);

#[inline]
fn line_of(span: Span) -> usize {
    slot::position(span.word()) / LINE_WORDS
}

impl Lines {
    /// All the lines of the record at `place`.
    #[inline]
    pub fn all(place: Place) -> Lines {
        Lines((1 << (place.slot_words() / LINE_WORDS)) - 1)
    }

    /// As they go to a steward.
    pub(crate) fn to_words(self) -> [u64; 2] {
        [self.0 as u64, (self.0 >> 64) as u64]
    }

    /// The reverse.
    pub(crate) fn from_words([low, high]: [u64; 2]) -> Lines {
        Lines(u128::from(low) | u128::from(high) << 64)
    }

    /// Adds the line that `span` is in.
    #[inline]
    pub fn add(&mut self, span: Span) {
        self.0 |= 1 << line_of(span);
    }

    /// Adds the lines of `other`.
    #[inline]
    pub fn add_all(&mut self, other: Lines) {
        self.0 |= other.0;
    }

    /// The size of their copies.
    #[inline]
    pub fn words(self) -> usize {
        self.0.count_ones() as usize * LINE_WORDS
    }

    /// How far each is from the start of the slot.
    pub fn offsets(self) -> impl Iterator<Item = u64> {
        let rests = std::iter::successors(Some(self.0), |&rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(|rest| u64::from(rest.trailing_zeros()) * LINE_BYTES)
    }

    /// How far the first is from the start of the slot, if there is no gap between them.
    pub fn unbroken_from(self) -> Option<u64> {
        self.offsets().next().filter(|_| ((self.0 >> self.0.trailing_zeros()) + 1).is_power_of_two())
    }

    /// Whether it has every line of `other`.
    #[inline]
    pub fn has_all(self, other: Lines) -> bool {
        other.0 & !self.0 == 0
    }

    /// Where the word at this `position` of the slot is in the copies, if its line is among them.
    #[inline]
    pub fn position_in_copies(self, position: usize) -> Option<usize> {
        let line = 1 << (position / LINE_WORDS);
        (self.0 & line != 0).then(|| match !self.0 & (line - 1) {
            0 => position,
            left_out => position - Lines(left_out).words(),
        })
    }
}
