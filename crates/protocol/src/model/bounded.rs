//! Bounded counters: those that conditions may test with no lock, since every change to them passes the sequencer.
//!
//! An update with such a condition, a *bound*, is *guarded*: it is posted before its outcome is known, and happens unless
//! the *ruling* on its batch says otherwise. The sequencer, the combiner and the writer all work on an update's *terms*.

use crate::model::ids::{BatchNumber, TableId, WriterId};
use crate::model::limits::BATCHES_IN_FLIGHT;
use crate::model::table::Place;
use crate::model::update::{Action, BATCH_STEPS, Span};
use farline_verbs::LINE_BYTES;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Mutex, PoisonError};

/// The most steps of one update that concern bounded counters. It keeps a batch within its place in an inbox.
pub const BOUNDED_STEPS_MAX: usize = 1 << 16;
/// The most values that one update fetches.
pub const FETCHES_MAX: usize = 64;
/// The most that the ruling on one batch may come to. The metadata always has so much room for each writer's rulings.
pub const RULING_BYTES_MAX: usize = 4 << 10;
/// The room that the writers share beyond that.
pub const SHARED_RULING_BYTES: usize = 2 << 20;
/// The most that the rulings may come to which one writer has yet to take.
pub const UNTAKEN_RULING_BYTES_MAX: usize = BATCHES_IN_FLIGHT * RULING_BYTES_MAX;
/// Rulings that have been taken make way for the next one. If they come to more than this, they are let go at once.
pub const TAKEN_RULING_BYTES_MAX: usize = 2 << 10;

const _: () = assert!(2 * BATCH_STEPS <= BOUNDED_STEPS_MAX);
const _: () = assert!(ruling_bytes(32, FETCHES_MAX) <= RULING_BYTES_MAX);

/// The most that a ruling takes which has so many bits and values.
#[inline]
pub const fn ruling_bytes(bits: usize, values: usize) -> usize {
    20 + bits.div_ceil(8) + 10 * values
}

/// How many bits of a ruling an update with so many bounds has: whether it is refused, and then by which of them.
#[inline]
pub fn guard_bits(bounds: usize) -> usize {
    if bounds == 0 { 0 } else { 1 + bounds.next_power_of_two().ilog2() as usize }
}

/// One bounded counter of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counter {
    /// The record's table.
    pub table: TableId,
    /// The number of its slot's first line.
    pub line: u64,
    /// The counter's bytes.
    pub span: Span,
}

impl Counter {
    /// The one in these bytes of this record.
    #[inline]
    pub fn at(place: Place, span: Span) -> Counter {
        Counter { table: place.table, line: place.offset / LINE_BYTES, span }
    }
}

/// Names a guarded update within its batch: one more than the number of its first bit in the ruling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Guard(pub u16);

impl Guard {
    /// For an update that is not guarded.
    pub const NONE: Guard = Guard(0);
}

/// The bits of a batch's guarded updates, as far as the last one that is set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusals(#[serde(with = "serde_bytes")] Vec<u8>);

impl Refusals {
    #[inline]
    fn bit(&self, number: usize) -> bool {
        self.0.get(number / 8).is_some_and(|byte| byte >> (number % 8) & 1 != 0)
    }

    /// Whether the update is refused.
    #[inline]
    pub fn has(&self, guard: Guard) -> bool {
        self.bit(usize::from(guard.0).wrapping_sub(1))
    }

    /// Which of the update's so many `bounds` has refused it, if any has.
    #[inline]
    pub fn false_bound(&self, guard: Guard, bounds: usize) -> Option<usize> {
        let bit = |position| usize::from(self.bit(usize::from(guard.0) + position)) << position;
        self.has(guard).then(|| (0..guard_bits(bounds) - 1).map(bit).sum::<usize>().min(bounds - 1))
    }

    /// Refuses the update for its bound with this number.
    #[inline]
    pub fn add(&mut self, guard: Guard, bound: usize) {
        let first = usize::from(guard.0) - 1;
        let bits = (bound << 1 | 1) << (first % 8);
        self.0.resize(self.0.len().max(first / 8 + bits.ilog2() as usize / 8 + 1), 0);
        self.0[first / 8..].iter_mut().zip(bits.to_le_bytes()).for_each(|(byte, bits)| *byte |= bits);
    }
}

/// What the sequencer has decided about a batch that tests or fetches bounded counters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    /// The writer.
    pub writer_id: WriterId,
    /// The batch.
    pub batch: BatchNumber,
    /// How many of the batches just before it the writer had yet to report. It needs no ruling on an earlier one.
    pub unreported: u8,
    /// The guarded updates that do not happen.
    pub refusals: Refusals,
    /// What each counter that the batch fetches held before it. The writer works out each fetch from that.
    pub values: Vec<u64>,
}

impl Ruling {
    /// The most that it can take.
    pub fn bytes_max(&self) -> usize {
        ruling_bytes(8 * self.refusals.0.len(), self.values.len())
    }

    /// About what it does take.
    pub fn bytes(&self) -> usize {
        let values = self.values.iter().map(|value| (value | 1).ilog2() as usize / 7 + 1);
        8 + self.refusals.0.len() + values.sum::<usize>()
    }
}

/// A step on a bounded counter.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    /// Where the counter's value is kept.
    pub cell: usize,
    /// Its bytes in the record.
    pub span: Span,
    /// What to do with them.
    pub action: Action,
    /// The value to compare with, set or add.
    pub operand: u64,
}

/// The number of the first bound among an update's `terms` that is false.
#[inline(always)]
pub fn false_bound(terms: impl Iterator<Item = Term>, values: &[u64]) -> Option<usize> {
    let mut verdicts = terms.filter_map(|Term { cell, span, action, operand }| match action {
        Action::Bound(comparison, by) => {
            Some(comparison.accepts(by.compare(span, values[cell], span.narrowed(operand))))
        }
        _ => None,
    });
    verdicts.position(|holds| !holds)
}

/// Makes the changes among an update's `terms`, and tells what each of its fetches has found.
#[inline(always)]
pub fn carry_out(terms: impl Iterator<Item = Term>, values: &mut [u64], mut tell: impl FnMut(u64)) {
    for Term { cell, span, action, operand } in terms {
        if let Action::Bounded(change) | Action::Fetch(change) = action {
            let value = &mut values[cell];
            if matches!(action, Action::Fetch(_)) {
                tell(*value);
            }
            *value = span.narrowed(change.result(span, *value, operand));
        }
    }
}

/// Where one fetch of an update leaves its value, before the update is reported.
#[derive(Clone, Debug)]
pub struct Receipt {
    /// The fetches of a whole column share one allocation.
    sheet: Arc<[Mutex<Option<u64>>]>,
    index: usize,
}

impl Receipt {
    /// The first of so many blank ones.
    pub fn first_of(count: usize) -> Receipt {
        Receipt { sheet: std::iter::repeat_with(Mutex::default).take(count).collect(), index: 0 }
    }

    /// Another of those, unless they are fewer.
    #[inline]
    pub fn sibling(&self, index: usize) -> Option<Receipt> {
        (index < self.sheet.len()).then(|| Receipt { sheet: Arc::clone(&self.sheet), index })
    }

    /// The value, if the update has committed.
    #[inline]
    pub fn get(&self) -> Option<u64> {
        *self.sheet[self.index].lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// With `None`, it is blank again.
    #[inline]
    pub fn set(&self, value: Option<u64>) {
        *self.sheet[self.index].lock().unwrap_or_else(PoisonError::into_inner) = value;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_guarded_update_finds_its_own_refusal_among_the_bits_of_its_neighbours() {
        let (mut random, mut refusals, mut bits) = (fastrand::Rng::with_seed(1), Refusals::default(), 0);
        let mut updates = Vec::new();
        for _ in 0..500 {
            let (guard, bounds) =
                (Guard(bits as u16 + 1), [1, 1, 2, 3, 9, BOUNDED_STEPS_MAX][random.usize(..6)]);
            let false_bound = random.bool().then(|| random.usize(..bounds));
            false_bound.inspect(|&bound| refusals.add(guard, bound));
            bits += guard_bits(bounds);
            updates.push((guard, bounds, false_bound));
        }
        assert!(updates.iter().all(|&(guard, bounds, it)| refusals.false_bound(guard, bounds) == it));
        assert!(!refusals.has(Guard::NONE));
    }
}
