//! Which number a batch gets, and so which others it waits for (R4).
//!
//! The updates that need a slow member go in *deferred* batches, which are numbered some way ahead. The *prompt* batches that
//! follow take the numbers that were passed over, and so become ready first. A number that is still unused when that deferred
//! batch has been answered stays unused (D9). To the nodes it is a batch that concerns none of them.

use super::Writer;
use super::batch::Haste;
use super::policy::{NUMBERS_BEFORE_DEFERRED, NUMBERS_BETWEEN_DEFERRED};
use crate::model::ids::BatchNumber;
use crate::wire::layout::PLACES;
use farline_verbs::rules::Rule;

impl Writer {
    /// D9: gives up the unused numbers before each deferred batch that is about to be ready, since the sequencer will put
    /// them all in a cut. Waiting until it is ready would not do, as there would always be one more batch before it.
    pub(super) fn spend_numbers_before_answered(&mut self) {
        let deferred = self.batches.iter().filter(|batch| batch.haste == Haste::Deferred);
        if let Some(last) = deferred.take_while(|batch| batch.is_answered() || !Rule::R4.holds()).last() {
            self.spend_numbers(last.number);
        }
    }

    /// D9: the same before one with an update that has ended as unknown, which nothing may overtake that is handed over next.
    pub(super) fn spend_numbers_before_unknown(&mut self) {
        if let Some(last) =
            self.batches.iter().rfind(|batch| batch.haste == Haste::Deferred && batch.has_unknown())
        {
            self.spend_numbers(last.number);
        }
    }

    fn spend_numbers(&mut self, last: BatchNumber) {
        if Rule::D9.holds() {
            self.last_spent = self.last_spent.max(last);
        }
    }

    /// B6: the lowest number that a batch has or may yet get, of those that have yet to be reported.
    pub(super) fn first_unreported_number(&self) -> BatchNumber {
        let next = self.last_spent.next();
        self.batches.front().map_or(next, |batch| batch.number.min(next))
    }

    /// The number of the next batch of a kind, if there is a place in the inboxes for that.
    pub(super) fn next_number(&self, haste: Haste) -> Option<BatchNumber> {
        // D5: a batch that has settled may still have its ruling in its place.
        let end = if Rule::D5.holds() { self.first_unreported_number().0 + PLACES as u64 } else { u64::MAX };
        let has_place =
            |number: &BatchNumber| number.0 < end && self.acknowledgements.occupancy.has_place_for(*number);
        let (spent, highest) = (self.last_spent, self.batches.back().map(|batch| batch.number));
        let ahead = highest.filter(|&highest| highest > spent);
        if haste == Haste::Prompt {
            let taken = ahead.iter().flat_map(|_| &self.batches).map(|batch| batch.number);
            let free = taken.fold(spent.next(), |free, taken| if taken == free { free.next() } else { free });
            return Some(free).filter(has_place);
        }
        let passed_over = match ahead {
            None => NUMBERS_BEFORE_DEFERRED,
            Some(_) if self.has_batch(Haste::Prompt) => NUMBERS_BETWEEN_DEFERRED,
            Some(_) => 0,
        };
        let first = ahead.unwrap_or(spent).next().0;
        (first..=first + passed_over).rev().map(BatchNumber).find(has_place)
    }

    pub(super) fn has_batch(&self, haste: Haste) -> bool {
        self.batches.iter().any(|batch| batch.haste == haste)
    }

    /// Whether some deferred batch may still be overtaken.
    pub(super) fn has_numbered_ahead(&self) -> bool {
        self.batches.back().is_some_and(|batch| batch.number > self.last_spent)
    }
}
