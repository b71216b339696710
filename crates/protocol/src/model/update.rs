//! What an update is made of: steps that each test or edit part of one word of one record.
//!
//! Working on words keeps the commit path free of schemas. A number is one step. A run of bytes is
//! a step for each word that it overlaps.

use crate::model::float::Width;
use crate::model::slot;
use crate::model::table::Place;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::cmp::Ordering;

/// The most steps in one update, and in one batch.
pub const STEPS_MAX: usize = 1 << 17;

/// A batch takes no further update once it has this many steps. In the combiner, that bounds the outcomes
/// in a cut, and how long the node's thread is away from its applier.
pub(crate) const BATCH_STEPS: usize = 1 << 15;
const _: () = assert!(2 * BATCH_STEPS <= STEPS_MAX);

/// How far [`is_a_race`] looks for conditions, so that it takes linear time.
const RACE_STEPS_MAX: usize = 8;

/// The steps of one update. Its conditions all see the state before it.
pub type Steps = SmallVec<[Step; 10]>;

/// Says when a batch is full, for a writer and for the combiner alike.
#[derive(Debug, Default)]
pub(crate) struct BatchRoom {
    /// An update counts for one more than its steps, so that empty ones fill a batch too.
    steps_taken: usize,
    further_steps: usize,
}

impl BatchRoom {
    /// For a steward, which has no more batches in flight than one of its workers would.
    pub fn double() -> BatchRoom {
        BatchRoom { steps_taken: 0, further_steps: BATCH_STEPS }
    }

    /// Takes room for an update of `steps` steps, if there is any. An update of any size fits in an empty batch.
    #[inline]
    pub fn take(&mut self, steps: usize) -> bool {
        let fits = self.steps_taken == 0 || self.steps_taken + steps < BATCH_STEPS + self.further_steps;
        self.steps_taken += if fits { 1 + steps } else { 0 };
        fits
    }
}

/// The *load* of an update: its steps, and the slots of its `records`, which each replica reads and writes once. That is about
/// three times what it takes in an inbox.
#[inline]
pub fn load_bytes(steps: usize, records: &[Place]) -> usize {
    (1 + steps) * size_of::<Step>() + records.iter().map(|place| 8 * place.slot_words()).sum::<usize>()
}

/// How an update ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[must_use = "an update may have been refused"]
pub enum Outcome {
    /// All of it happened, and is in memory on three machines.
    Committed,
    /// None of it happened.
    Refused {
        /// A condition that did not hold, counting from 0 in the order they were given.
        condition: usize,
    },
}

/// What a condition requires of a field, against a given value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Comparison {
    Equal,
    Unequal,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Comparison {
    /// All of them, in the order in which they are declared.
    pub const ALL: [Comparison; 6] =
        [Self::Equal, Self::Unequal, Self::Less, Self::LessOrEqual, Self::Greater, Self::GreaterOrEqual];

    /// `None` is the order of a float that is not a number.
    #[inline]
    pub(crate) fn accepts(self, command: Option<Ordering>) -> bool {
        match self {
            Comparison::Equal => command.is_some_and(Ordering::is_eq),
            Comparison::Unequal => !command.is_some_and(Ordering::is_eq),
            Comparison::Less => command.is_some_and(Ordering::is_lt),
            Comparison::LessOrEqual => command.is_some_and(Ordering::is_le),
            Comparison::Greater => command.is_some_and(Ordering::is_gt),
            Comparison::GreaterOrEqual => command.is_some_and(Ordering::is_ge),
        }
    }
}

/// How the bits of a value are ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Collation {
    Unsigned,
    Signed,
    Float,
    /// The first byte counts most.
    Bytes,
}

impl Collation {
    /// The order of two values of a span's width.
    #[inline]
    pub(crate) fn compare(self, span: Span, one: u64, other: u64) -> Option<Ordering> {
        match self {
            Collation::Unsigned => Some(one.cmp(&other)),
            Collation::Signed => Some(span.signed(one).cmp(&span.signed(other))),
            Collation::Float => span.float().compare(one, other),
            Collation::Bytes => Some(one.swap_bytes().cmp(&other.swap_bytes())),
        }
    }
}

/// Some neighbouring bytes within one word of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span(pub(crate) u16);

impl Span {
    /// Where it lies in the bytes of a record.
    pub fn range(self) -> std::ops::Range<usize> {
        let start = 8 * self.word() + self.shift() as usize / 8;
        start..start + self.bytes()
    }

    /// The `bytes` bytes from `offset` in the record, which must not cross into the next word.
    #[inline]
    pub fn new(offset: usize, bytes: usize) -> Span {
        assert!(
            offset < 4096 && bytes > 0 && offset % 8 + bytes <= 8,
            "a span lies within one word of a record"
        );
        Span((offset << 3 | (bytes - 1)) as u16)
    }

    /// Which word of the record it is in.
    #[inline]
    pub(crate) fn word(self) -> usize {
        usize::from(self.0 >> 6)
    }

    #[inline]
    pub(crate) fn bytes(self) -> usize {
        usize::from(self.0 & 7) + 1
    }

    #[inline]
    pub(crate) fn shift(self) -> u32 {
        u32::from(self.0 & 0o70)
    }

    #[inline]
    pub(crate) fn mask(self) -> u64 {
        u64::MAX >> (64 - 8 * self.bytes()) << self.shift()
    }

    #[inline]
    pub(crate) fn overlaps(self, other: Span) -> bool {
        self.word() == other.word() && self.mask() & other.mask() != 0
    }

    /// Whether a span from the wire stays inside one word of a record of this size.
    #[inline]
    pub(crate) fn lies_within(self, record_words: usize) -> bool {
        self.word() < record_words && self.shift() as usize / 8 + self.bytes() <= 8
    }

    /// The span's bytes, moved to the low end of a word.
    #[inline]
    pub(crate) fn get(self, slot: &[u64]) -> u64 {
        self.get_in(slot[slot::position(self.word())])
    }

    #[inline]
    pub(crate) fn get_in(self, word: u64) -> u64 {
        (word & self.mask()) >> self.shift()
    }

    #[inline]
    pub(crate) fn set_in(self, word: &mut u64, value: u64) {
        *word = *word & !self.mask() | value << self.shift() & self.mask();
    }

    /// Cuts a value down to this width.
    #[inline]
    pub(crate) fn narrowed(self, value: u64) -> u64 {
        value & u64::MAX >> (64 - 8 * self.bytes())
    }

    /// Extends the sign of a value of this width.
    #[inline]
    pub(crate) fn signed(self, value: u64) -> i64 {
        let unused = 64 - 8 * self.bytes();
        (value << unused) as i64 >> unused
    }

    fn float(self) -> Width {
        if self.bytes() == 4 { Width::Single } else { Width::Double }
    }
}

/// A way of changing a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// Overwrite it.
    Set,
    /// Add an integer, wrapping around.
    AddInteger,
    /// Add a float of the span's width.
    AddFloat,
    /// Keep the lesser of it and the operand.
    MinUnsigned,
    /// See [`MinUnsigned`](Self::MinUnsigned).
    MinSigned,
    /// The same. Any number is chosen before a NaN, and minus zero is less than zero.
    MinFloat,
    /// Keep the greater of the two.
    MaxUnsigned,
    /// See [`MaxUnsigned`](Self::MaxUnsigned).
    MaxSigned,
    /// See [`MinFloat`](Self::MinFloat).
    MaxFloat,
}

impl Change {
    pub(crate) const ALL: [Change; 9] = {
        use Change::*;
        [Set, AddInteger, AddFloat, MinUnsigned, MinSigned, MinFloat, MaxUnsigned, MaxSigned, MaxFloat]
    };

    /// What a span that holds `old` holds afterwards.
    #[inline]
    pub(crate) fn result(self, span: Span, old: u64, operand: u64) -> u64 {
        match self {
            Change::Set => operand,
            Change::AddInteger => old.wrapping_add(operand),
            Change::AddFloat => span.float().add(old, operand),
            extreme => extreme.choose(span, span.narrowed(old), span.narrowed(operand)),
        }
    }

    /// For a minimum or a maximum.
    #[inline(never)]
    fn choose(self, span: Span, old: u64, operand: u64) -> u64 {
        let is_min = matches!(self, Change::MinUnsigned | Change::MinSigned | Change::MinFloat);
        let order = match self {
            Change::MinUnsigned | Change::MaxUnsigned => operand.cmp(&old),
            Change::MinSigned | Change::MaxSigned => span.signed(operand).cmp(&span.signed(old)),
            _ => match span.float().compare(operand, old) {
                None => return if span.float().is_nan(operand) { old } else { operand },
                // Only the two zeros are equal with different bits.
                Some(order) => order.then(span.signed(operand).cmp(&span.signed(old))),
            },
        };
        if order.is_lt() == is_min { operand } else { old }
    }

    /// Carries the change out on a copy of a slot.
    #[inline(always)]
    pub(crate) fn apply(self, span: Span, operand: u64, slot: &mut [u64]) {
        let word = &mut slot[slot::position(span.word())];
        span.set_in(word, self.result(span, span.get_in(*word), operand));
    }
}

/// What a step does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Action {
    /// Part of a condition on bytes. If the span equals the operand, the next step decides.
    TestPrefix,
    /// A condition, or the last part of one.
    Test(Comparison, Collation),
    /// Changes a plain field.
    Plain(Change),
    /// Changes a counter.
    Counter(Change),
    /// A condition on a bounded counter.
    Bound(Comparison, Collation),
    /// Changes a bounded counter.
    Bounded(Change),
    /// The same, and fetches what it held just before.
    Fetch(Change),
}

impl Action {
    /// Whether it concerns a bounded counter.
    #[inline]
    pub fn is_bounded(self) -> bool {
        matches!(self, Action::Bound(..) | Action::Bounded(_) | Action::Fetch(_))
    }

    /// The change that a post has for it, unless it is a test. A plain field is set to its result.
    #[inline]
    pub(crate) fn posted_change(self) -> Option<Change> {
        match self {
            Action::Plain(_) => Some(Change::Set),
            Action::Counter(it) | Action::Bounded(it) | Action::Fetch(it) => Some(it),
            Action::TestPrefix | Action::Test(..) | Action::Bound(..) => None,
        }
    }

    /// Whether it counts as a condition in [`Outcome::Refused`].
    #[inline]
    pub(crate) fn is_condition(self) -> bool {
        matches!(self, Action::Test(..) | Action::Bound(..))
    }
}

/// One test or edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// The record.
    pub place: Place,
    /// The value to compare with, set or add, at the low end of the word.
    pub operand: u64,
    /// The bytes of the record.
    pub span: Span,
    /// What to do with them.
    pub action: Action,
}

const _: () = assert!(size_of::<Step>() == 32);

impl Step {
    /// Whether the step tests or changes a plain field.
    #[inline]
    pub fn needs_lock(&self) -> bool {
        matches!(self.action, Action::TestPrefix | Action::Test(..) | Action::Plain(_))
    }

    /// The change that the step makes, unless it is a test.
    #[inline]
    pub fn change(&self) -> Option<Change> {
        match self.action {
            Action::Plain(it) | Action::Counter(it) | Action::Bounded(it) | Action::Fetch(it) => Some(it),
            Action::TestPrefix | Action::Test(..) | Action::Bound(..) => None,
        }
    }

    /// Carries out the step's change, if it makes one, on a copy of its record.
    pub fn apply_to_record(&self, record: &mut [u64]) {
        let (span, word) = (self.span, &mut record[self.span.word()]);
        if let Some(change) = self.change() {
            span.set_in(word, change.result(span, span.get_in(*word), self.operand));
        }
    }

    #[inline]
    fn compare(&self, collation: Collation, found: u64) -> Option<Ordering> {
        collation.compare(self.span, found, self.operand)
    }
}

/// The first condition among `steps` that is false. `slot_of` gives the slot for the step at an
/// index; a condition whose slot it does not know is passed over, and so is one on a bounded counter.
#[inline]
pub fn failed_condition<'a>(
    steps: &[Step],
    mut slot_of: impl FnMut(usize) -> Option<&'a [u64]>,
) -> Option<usize> {
    let tests = steps.iter().enumerate().filter(|(_, step)| step.change().is_none());
    first_failed(tests.map(|(index, &step)| (step, slot_of(index).map(|slot| step.span.get(slot)))))
}

/// The same for the `tests` of an update, each with what its span holds if that is known.
#[inline]
pub(crate) fn first_failed(tests: impl Iterator<Item = (Step, Option<u64>)>) -> Option<usize> {
    let mut condition = 0;
    let mut decided = None;
    for (step, found) in tests {
        match step.action {
            Action::TestPrefix if decided.is_none() => {
                decided = found
                    .and_then(|found| step.compare(Collation::Bytes, found))
                    .filter(|command| command.is_ne());
            }
            Action::Test(comparison, collation) => {
                let by_prefix = decided.take();
                if found.is_some_and(|found| {
                    !comparison.accepts(by_prefix.or_else(|| step.compare(collation, found)))
                }) {
                    return Some(condition);
                }
                condition += 1;
            }
            Action::Bound(..) => condition += 1,
            _ => {}
        }
    }
    None
}

/// For each condition on a bounded counter, its number among all the conditions.
pub(crate) fn bounds(steps: &[Step]) -> impl Iterator<Item = usize> {
    let conditions = steps.iter().filter(|step| step.action.is_condition()).enumerate();
    conditions.filter(|(_, step)| step.action.is_bounded()).map(|(condition, _)| condition)
}

/// Whether the update overwrites a field on condition that it is as read. Of several such updates on one
/// record only the first commits, so sharing a hold of the lock gains them nothing.
pub fn is_a_race(steps: &[Step]) -> bool {
    let tests = steps
        .iter()
        .take(RACE_STEPS_MAX)
        .filter(|step| matches!(step.action, Action::Test(Comparison::Equal, _)));
    let mut fields = tests.map(|step| (step.place, step.span));
    let is_changed =
        |field| steps.iter().any(|step| (step.place, step.span) == field && step.change().is_some());
    fields.any(is_changed)
}
