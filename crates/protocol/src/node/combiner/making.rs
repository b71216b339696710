//! Runs one update on the combiner's copies of its records, and puts its changes in the batch that is being made.

use super::holdings::{FREED_PER_BATCH, Holdings};
use super::pursuit::HoldingIndex;
use crate::Time;
use crate::model::ids::{BatchNumber, RequestId};
use crate::model::metadata::Metadata;
use crate::model::session_outcome::{Answer, RequestOutcome};
use crate::model::table::{Place, Shape};
use crate::model::update::{BatchRoom, Outcome, STEPS_MAX, Step, failed_condition};
use crate::node::arbiter::{Arbiter, Obstacle};
use crate::wire::inbox::Changes;

/// The batch that is being made.
pub struct Making<'a> {
    number: BatchNumber,
    pub now: Time,
    metadata: &'a Metadata,
    pub holdings: &'a mut Holdings,
    changes: &'a mut Changes,
    /// If it is the combiner's turn at the bounded counters.
    arbiter: Option<&'a mut Arbiter>,
    pub has_bounded: bool,
    /// What the update in hand has fetched.
    fetched: Vec<u64>,
    pub room: BatchRoom,
    /// For each step of the update in hand, its record's holding if that is held.
    found: Vec<Option<HoldingIndex>>,
    last_shape: Option<Shape>,
}

pub enum Attempt {
    Over(Outcome),
    LacksLock,
    AwaitsArbiter,
    /// It would change this record in another writer's turn.
    OutOfTurn(Place),
    /// No client sends such a thing.
    Malformed,
}

impl<'a> Making<'a> {
    pub fn new(
        number: BatchNumber,
        now: Time,
        metadata: &'a Metadata,
        holdings: &'a mut Holdings,
        changes: &'a mut Changes,
        arbiter: Option<&'a mut Arbiter>,
    ) -> Making<'a> {
        let room = BatchRoom::default();
        Making {
            number,
            now,
            metadata,
            holdings,
            changes,
            arbiter,
            has_bounded: false,
            fetched: Vec::new(),
            room,
            found: Vec::new(),
            last_shape: None,
        }
    }

    fn exists(&mut self, place: Place) -> bool {
        if self.last_shape.is_none_or(|shape| shape.table != place.table) {
            self.last_shape = self.metadata.tables.get(&place.table).map(|entry| entry.shape);
        }
        self.last_shape.is_some_and(|shape| shape.has(place))
    }

    /// Whether it is the combiner's turn at the bounded counters.
    pub fn has_arbiter(&self) -> bool {
        self.arbiter.is_some()
    }

    /// Whether a client could have sent this step.
    pub fn is_sound(&mut self, step: &Step) -> bool {
        step.span.lies_within(step.place.record_words()) && self.exists(step.place)
    }

    /// `won` is empty, or has the holding of each step that needs one. `is_kept` says which records are in another's turn.
    #[inline]
    pub fn attempt(
        &mut self,
        steps: &[Step],
        won: &[HoldingIndex],
        is_kept: impl Fn(Place) -> bool,
    ) -> Attempt {
        let mut next_won = 0;
        self.found.clear();
        let (mut lacks_lock, mut first_held, mut several) = (false, None, false);
        for run in steps.chunk_by(|one, next| one.place == next.place) {
            let (place, locking) = (run[0].place, run.iter().filter(|step| step.needs_lock()).count());
            let needs_lock = locking > 0;
            let find = || won.get(next_won).copied().or_else(|| self.holdings.find_held(place));
            let held = needs_lock.then(find).flatten();
            next_won += locking;
            let fits = run.iter().all(|step| step.span.lies_within(place.record_words()));
            if !(fits && steps.len() <= STEPS_MAX && (held.is_some() || self.exists(place))) {
                return Attempt::Malformed;
            }
            lacks_lock |= needs_lock && held.is_none();
            first_held = first_held.or(held);
            several |= held.is_some() && held != first_held;
            self.found.extend(std::iter::repeat_n(held, run.len()));
        }
        if let Some(condition) = failed_condition(steps, |step| Some(self.holdings.slot(self.found[step]?))) {
            return Attempt::Over(Outcome::Refused { condition });
        }
        if lacks_lock {
            return Attempt::LacksLock;
        }
        let is_testable = |step: &&Step| step.needs_lock() || step.action.is_bounded();
        let mut changes = steps.iter().filter(|step| step.change().is_some()).filter(is_testable);
        if let Some(step) = changes.find(|step| is_kept(step.place)) {
            return Attempt::OutOfTurn(step.place);
        }
        let is_bounded = steps.iter().any(|step| step.action.is_bounded());
        let attempt = if is_bounded { self.ask_arbiter(steps) } else { Attempt::Over(Outcome::Committed) };
        if matches!(attempt, Attempt::Over(Outcome::Committed)) {
            self.commit(steps, several);
        }
        attempt
    }

    /// The combiner needs no guard, since it has the answer at once. So it can go on with a hot record's next update.
    fn ask_arbiter(&mut self, steps: &[Step]) -> Attempt {
        let Some(arbiter) = &mut self.arbiter else { return Attempt::AwaitsArbiter };
        match arbiter.decide(self.metadata, steps, |value| self.fetched.push(value)) {
            Ok(outcome) => {
                self.has_bounded = true;
                Attempt::Over(outcome)
            }
            Err(Obstacle::Waits) => Attempt::AwaitsArbiter,
            Err(Obstacle::Malformed) => Attempt::Malformed,
        }
    }

    /// Says what has come of the update in hand.
    #[inline]
    pub fn answer(&mut self, request_id: RequestId, outcome: Outcome, outcomes: &mut Vec<RequestOutcome>) {
        if !self.fetched.is_empty() {
            outcomes
                .extend(Answer::pieces_of(&self.fetched).map(|answer| RequestOutcome { request_id, answer }));
            self.fetched.clear();
        }
        outcomes.push(RequestOutcome { request_id, answer: outcome.into() });
    }

    /// For an update that had `won` all its locks, and is over. Those of a very large one are freed with its changes, or its
    /// writer's next update would find them here, and come too.
    pub fn leave(&mut self, won: &[HoldingIndex]) {
        for &index in won {
            if won.len() > FREED_PER_BATCH {
                self.holdings.leave_for_good(index, self.number, self.changes);
            } else {
                self.holdings.leave(index);
            }
        }
    }

    #[inline]
    fn commit(&mut self, steps: &[Step], locks_several: bool) {
        let mut position = 0;
        for run in steps.chunk_by(|one, next| one.place == next.place) {
            let held = self.found[position];
            position += run.len();
            if let Some(index) = held {
                self.holdings.committed(index, locks_several, self.now);
            }
            if run.iter().any(|step| step.change().is_some()) {
                let (record, slot) = match held {
                    Some(index) => self.holdings.change(index, self.number, self.changes),
                    None => (self.changes.record(run[0].place), &mut [][..]),
                };
                run.iter().for_each(|step| self.changes.take(record, step, slot));
            }
        }
    }
}
