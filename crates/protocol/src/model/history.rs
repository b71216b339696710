//! Tells apart the states of a cluster that has gone on twice from the same point.
//!
//! Epochs, cuts and the ids of tables are counted on in both, so the same number may name different things.

use crate::model::ids::CutNumber;
use serde::{Deserialize, Serialize};

/// How many of its low bits are drawn. The rest are its number.
const RANDOM_BITS: u32 = 44;

/// One line of a cluster's states, none of which has been abandoned for another.
///
/// It has a number, by which later ones are ordered after earlier ones, and then a random part. So two that have
/// followed the same one differ, though neither knew of the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct History(u64);

impl History {
    /// That of a cluster which has never been repaired.
    pub const FIRST: History = History(0);

    /// How many have come before it.
    pub fn number(self) -> u64 {
        self.0 >> RANDOM_BITS
    }

    /// A history that follows this one, and every other with its number.
    #[must_use]
    pub fn next(self, random: u64) -> History {
        let number =
            (self.number() + 1).checked_mul(1 << RANDOM_BITS).expect("a million repairs are never made");
        History(number | (random % (1 << RANDOM_BITS)))
    }

    /// P13: the cut with which a recovery begins it. No earlier history has come so far.
    pub fn first_cut(self) -> CutNumber {
        CutNumber(self.number() << RANDOM_BITS)
    }

    /// Its random part, cut to so many `bits`. It is zero for the first history, and for no other.
    pub(crate) fn mark(self, bits: u32) -> u64 {
        if self == History::FIRST { 0 } else { 1 + self.0 % ((1 << bits) - 1) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn histories_are_ordered_by_their_numbers_whatever_was_drawn() {
        let [low, high] = [0, u64::MAX].map(|random| History::FIRST.next(random));
        assert_eq!((low.number(), high.number(), low.next(0).number()), (1, 1, 2));
        assert!(History::FIRST < low && low < high && high < low.next(0));
        assert!(
            History::FIRST.mark(24) == 0 && [low, high].iter().all(|it| (1..1 << 24).contains(&it.mark(24)))
        );
    }
}
