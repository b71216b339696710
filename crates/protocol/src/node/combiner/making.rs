//! Runs one update on the combiner's copies of its records, and puts its changes in the batch that is being made.
//!
//! The node's thread must also answer probes and make cuts. So a large update is only decided at once, and the `Rest` of its work is
//! done a slice at a time. Its batch takes nothing further.

use super::holdings::{FREED_PER_BATCH, Holdings};
use super::pace::SLICE;
use super::pursuit::HoldingIndex;
use crate::Time;
use crate::model::ids::{BatchNumber, RequestId};
use crate::model::metadata::Metadata;
use crate::model::session_outcome::{Answer, RequestOutcome};
use crate::model::table::{Place, Shape};
use crate::model::update::{BatchRoom, Outcome, STEPS_MAX, Step, failed_condition};
use crate::node::arbiter::{Arbiter, Obstacle};
use crate::wire::inbox::Changes;

/// What is left to do for an update that has been decided.
#[derive(Debug)]
pub struct Rest {
    /// Its steps if it has committed, with the holding of each one's record, and how many have been carried out.
    steps: Vec<Step>,
    found: Vec<Option<HoldingIndex>>,
    carried_out: usize,
    shares_locks: bool,
    /// The locks that it has won, and how many it has left.
    won: Vec<HoldingIndex>,
    left: usize,
}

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
    room: BatchRoom,
    pub rest: Option<Rest>,
    /// For each step of the update in hand, its record's holding if that is held.
    found: Vec<Option<HoldingIndex>>,
    /// Whether that makes its locks worth keeping, as it does if it has several, unless that is in a turn.
    pub shares_locks: bool,
    last_shape: Option<Shape>,
}

pub enum Attempt {
    Over(Outcome),
    LacksLock,
    AwaitsArbiter,
    /// This step would change what another writer's turn keeps.
    OutOfTurn(Step),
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
            rest: None,
            shares_locks: false,
            found: Vec::new(),
            last_shape: None,
        }
    }

    /// Takes room for an update of so many steps, if there is any.
    #[inline]
    pub fn take_room(&mut self, steps: usize) -> bool {
        self.rest.is_none() && self.room.take(steps)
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

    /// Decides an update. One that commits must be [carried out](Self::carry_out) or [concluded](Self::conclude) before the next.
    /// `won` is empty, or has the holding of each step that needs one. `is_kept` says which changes must wait for another's turn.
    #[inline]
    pub fn attempt(
        &mut self,
        steps: &[Step],
        won: &[HoldingIndex],
        is_kept: impl Fn(&Step) -> bool,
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
        if let Some(&step) = steps.iter().find(|step| is_kept(step)) {
            return Attempt::OutOfTurn(step);
        }
        let is_bounded = steps.iter().any(|step| step.action.is_bounded());
        self.shares_locks = several;
        if is_bounded { self.ask_arbiter(steps) } else { Attempt::Over(Outcome::Committed) }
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

    /// Puts the changes of the update in hand in the batch.
    #[inline]
    pub fn carry_out(&mut self, steps: &[Step]) {
        let found = std::mem::take(&mut self.found);
        self.commit(steps, &found, self.shares_locks);
        self.found = found;
    }

    /// The same for one that had to wait, which then leaves the locks that it has `won`. It has no `steps` unless it has committed.
    pub fn conclude(&mut self, steps: Vec<Step>, won: Vec<HoldingIndex>) {
        let (found, shares_locks) = (std::mem::take(&mut self.found), self.shares_locks);
        self.go_on(Rest { steps, found, carried_out: 0, shares_locks, won, left: 0 });
    }

    /// Does a slice of that, and keeps whatever is left.
    pub fn go_on(&mut self, mut rest: Rest) {
        let slice = rest.carried_out..rest.steps.len().min(rest.carried_out + SLICE);
        rest.carried_out = slice.end;
        self.holdings.prefetch_with_slots(rest.found[slice.clone()].iter().flatten().copied());
        self.commit(&rest.steps[slice.clone()], &rest.found[slice], rest.shares_locks);
        if rest.carried_out == rest.steps.len() {
            self.holdings.prefetch(rest.won[rest.left..].iter().take(SLICE).copied());
            for &index in rest.won[rest.left..].iter().take(SLICE) {
                rest.left += 1;
                // The locks of a very large update are freed with its changes, or its writer's next would find them here, and come too.
                if rest.won.len() > FREED_PER_BATCH {
                    self.holdings.leave_for_good(index, self.number, self.changes);
                } else {
                    self.holdings.leave(index);
                }
            }
        }
        if rest.carried_out < rest.steps.len() || rest.left < rest.won.len() {
            self.rest = Some(rest);
        } else {
            self.found = rest.found;
        }
    }

    #[inline]
    fn commit(&mut self, steps: &[Step], found: &[Option<HoldingIndex>], shares_locks: bool) {
        let mut position = 0;
        for run in steps.chunk_by(|one, next| one.place == next.place) {
            let held = found[position];
            position += run.len();
            if let Some(index) = held {
                self.holdings.committed(index, shares_locks, self.now);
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
