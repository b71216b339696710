//! What a hold knows of its record's lock words, and what follows from that (E10).

use crate::model::slot::Words;

#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// The words that the record has: three, or only the primary's.
    all: Words,
    asked: Words,
    pub won: Words,
    taken: Words,
    /// Asked for, and neither answered nor worth waiting for.
    late: Words,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Won,
    Missed,
    Waits,
    /// It needs the word that it has not asked for.
    Lacks(usize),
}

impl Tally {
    #[inline]
    pub fn new(all: Words, asked: Words) -> Tally {
        Tally { all, asked, ..Tally::default() }
    }

    #[inline]
    pub fn note_asked(&mut self, word: usize) {
        self.asked |= Words::at(word);
    }

    #[inline]
    pub fn note_answer(&mut self, word: usize, is_won: bool) {
        let answered = if is_won { &mut self.won } else { &mut self.taken };
        *answered |= Words::at(word);
        self.late = self.late.without(Words::at(word));
    }

    #[inline]
    pub fn has_met_a_rival(self) -> bool {
        self.taken != Words::NONE
    }

    pub fn note_late(&mut self, word: usize) {
        self.late |= Words::at(word);
    }

    /// A hold that has met a rival does not wait for a late word, or one frozen replica would keep both for good.
    #[inline]
    pub fn standing(self) -> Standing {
        let Tally { all, asked, won, taken, late } = self;
        if won.make_a_lock(all.count()) {
            Standing::Won
        } else if taken != Words::NONE && !all.without(taken | late).make_a_lock(all.count()) {
            Standing::Missed
        } else if asked.without(won | taken | late) == Words::NONE {
            all.without(asked).ranks().next().map_or(Standing::Waits, Standing::Lacks)
        } else {
            Standing::Waits
        }
    }
}
