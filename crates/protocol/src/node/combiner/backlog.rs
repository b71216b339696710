//! The forwarded updates that are not decided yet, and the deciding.
//!
//! This runs on the thread that also applies cuts, so it is made cheap for the usual case: an update
//! whose locks are all held is decided straight out of the forwarded words. Only one that must wait is copied.

use super::holdings::{HoldingIndex, Holdings};
use crate::Time;
use crate::model::ids::{BatchNumber, Incarnation, RequestId};
use crate::model::metadata::Metadata;
use crate::model::session_outcome::{Answer, RequestOutcome};
use crate::model::table::{Place, Shape};
use crate::model::update::{BatchRoom, Outcome, STEPS_MAX, Step, failed_condition};
use crate::node::arbiter::{Arbiter, Obstacle};
use crate::node::busiest;
use crate::wire::forwarding;
use crate::wire::inbox::{Changes, Session};
use std::collections::{BTreeMap, VecDeque};

/// The outcomes of some batches, by writer.
pub type Decided = BTreeMap<Session, Vec<RequestOutcome>>;

#[derive(Debug)]
struct ForwardedUpdates {
    writer: Session,
    words: Vec<u64>,
    /// Where its next update begins.
    position: usize,
}

/// An update that lacks a lock, or waits for the arbiter. The locks that it has are not let go, so it only ever gains.
#[derive(Debug)]
struct Blocked {
    writer: Session,
    request_id: RequestId,
    steps: Vec<Step>,
    wanted: Vec<HoldingIndex>,
    /// So many of `wanted`, from the start, are held.
    held: usize,
    is_bounded: bool,
}

/// How many items of the backlog each writer has, if any.
#[derive(Debug, Default)]
struct Owners(BTreeMap<Session, usize>);

impl Owners {
    fn add(&mut self, writer: Session) {
        *self.0.entry(writer).or_default() += 1;
    }

    fn remove(&mut self, writer: Session) {
        let count = self.0.get_mut(&writer).expect("every item of the backlog has been counted");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&writer);
        }
    }
}

/// A writer has only so many updates and steps out at a time, which bounds both queues.
#[derive(Debug, Default)]
pub struct Backlog {
    /// Both in order of arrival.
    forwardings: VecDeque<ForwardedUpdates>,
    blocked: Vec<Blocked>,
    owners: Owners,
    /// Whether a blocked update may have all its locks now.
    pub lock_won: bool,
    /// Whether one may be waiting for the arbiter.
    awaits_arbiter: bool,
    /// The locks that a sample of the last batch's updates needed.
    pub sampled: Vec<Place>,
}

/// The batch that is being made.
pub struct Making<'a> {
    number: BatchNumber,
    now: Time,
    metadata: &'a Metadata,
    holdings: &'a mut Holdings,
    changes: &'a mut Changes,
    /// If it is the combiner's turn at the bounded counters.
    arbiter: Option<&'a mut Arbiter>,
    pub has_bounded: bool,
    /// What the update in hand has fetched.
    fetched: Vec<u64>,
    room: BatchRoom,
    /// For each step of the update in hand, its record's holding if that is held.
    found: Vec<Option<HoldingIndex>>,
    last_shape: Option<Shape>,
}

enum Attempt {
    Over(Outcome),
    LacksLock,
    AwaitsArbiter,
    /// No client sends such a thing.
    Malformed,
}

impl Backlog {
    pub fn push(&mut self, writer: Session, words: Vec<u64>) {
        if !words.is_empty() {
            self.forwardings.push_back(ForwardedUpdates { writer, words, position: 0 });
            self.owners.add(writer);
        }
    }

    pub fn abandon(&mut self, writer: Incarnation, holdings: &mut Holdings) {
        self.owners.0.retain(|session, _| session.incarnation != writer);
        self.forwardings.retain(|forwarding| forwarding.writer.incarnation != writer);
        for update in self.blocked.extract_if(.., |update| update.writer.incarnation == writer) {
            update.wanted.into_iter().for_each(|index| holdings.leave(index));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.owners.0.is_empty()
    }

    /// Those who have updates here.
    pub fn writers(&self) -> impl Iterator<Item = Session> {
        self.owners.0.keys().copied()
    }

    /// Whether [`decide`](Self::decide) has anything to look at.
    pub fn has_news(&self) -> bool {
        self.lock_won || !self.forwardings.is_empty()
    }

    /// Runs the updates that have all their locks, oldest first, until the batch is full.
    pub fn decide(&mut self, batch: &mut Making) -> Decided {
        let mut decided = Decided::new();
        self.lock_won |= batch.arbiter.is_some() && std::mem::take(&mut self.awaits_arbiter);
        if std::mem::take(&mut self.lock_won) {
            self.decide_blocked(batch, &mut decided);
        }
        // An update that found no room is not overtaken by smaller ones.
        while !self.lock_won
            && let Some(mut forwarding) = self.forwardings.pop_front()
        {
            let mut outcomes = decided.remove(&forwarding.writer).unwrap_or_default();
            let finished = self.decide_forwarding(batch, &mut forwarding, &mut outcomes);
            decided.extend((!outcomes.is_empty()).then_some((forwarding.writer, outcomes)));
            if !finished {
                self.forwardings.push_front(forwarding);
                break;
            }
            self.owners.remove(forwarding.writer);
        }
        decided
    }

    fn decide_blocked(&mut self, batch: &mut Making, decided: &mut Decided) {
        self.blocked.retain_mut(|Blocked { writer, request_id, steps, wanted, held, is_bounded }| {
            let had_all = *held == wanted.len();
            *held += wanted[*held..].iter().take_while(|&&index| batch.holdings.is_held(index)).count();
            if *held < wanted.len() {
                return true;
            }
            self.awaits_arbiter |= *is_bounded;
            // It needs no turn at the bounded counters to be refused for a plain field, as the loser of a race is.
            if *is_bounded && had_all && batch.arbiter.is_none() {
                return true;
            }
            self.lock_won = self.lock_won || !batch.room.take(steps.len());
            if self.lock_won {
                return true;
            }
            let attempt = batch.attempt(steps);
            assert!(
                !matches!(attempt, Attempt::LacksLock),
                "a blocked update keeps the locks that it has won"
            );
            match attempt {
                Attempt::Over(outcome) => {
                    batch.answer(*request_id, outcome, decided.entry(*writer).or_default())
                }
                Attempt::AwaitsArbiter => return true,
                Attempt::LacksLock | Attempt::Malformed => {}
            }
            wanted.iter().for_each(|&index| batch.holdings.leave(index));
            self.owners.remove(*writer);
            false
        });
    }

    /// Returns whether the batch had room for all of it.
    fn decide_forwarding(
        &mut self,
        batch: &mut Making,
        forwarding: &mut ForwardedUpdates,
        outcomes: &mut Vec<RequestOutcome>,
    ) -> bool {
        let mut steps = Vec::new();
        while let Some((request_id, words)) =
            forwarding::first_update(&forwarding.words[forwarding.position..], &mut steps)
        {
            if !batch.room.take(steps.len()) {
                return false;
            }
            forwarding.position += words;
            if busiest::is_sampled(request_id.0) {
                let runs = steps.chunk_by(|one, next| one.place == next.place);
                self.sampled
                    .extend(runs.filter(|run| run.iter().any(Step::needs_lock)).map(|run| run[0].place));
            }
            match batch.attempt(&steps) {
                Attempt::Over(outcome) => batch.answer(request_id, outcome, outcomes),
                Attempt::LacksLock | Attempt::AwaitsArbiter => {
                    let is_bounded = steps.iter().any(|step| step.action.is_bounded());
                    self.awaits_arbiter |= is_bounded;
                    let locked = steps.iter().filter(|step| step.needs_lock());
                    let wanted = locked.map(|step| batch.holdings.want(step.place)).collect();
                    let (writer, steps) = (forwarding.writer, steps.clone());
                    self.blocked.push(Blocked { writer, request_id, steps, wanted, held: 0, is_bounded });
                    self.owners.add(writer);
                }
                Attempt::Malformed => {}
            }
        }
        true
    }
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

    #[inline]
    fn attempt(&mut self, steps: &[Step]) -> Attempt {
        self.found.clear();
        let (mut lacks_lock, mut first_held, mut several) = (false, None, false);
        for run in steps.chunk_by(|one, next| one.place == next.place) {
            let (place, needs_lock) = (run[0].place, run.iter().any(Step::needs_lock));
            let held = if needs_lock { self.holdings.find_held(place) } else { None };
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
    fn answer(&mut self, request_id: RequestId, outcome: Outcome, outcomes: &mut Vec<RequestOutcome>) {
        if !self.fetched.is_empty() {
            outcomes
                .extend(Answer::pieces_of(&self.fetched).map(|answer| RequestOutcome { request_id, answer }));
            self.fetched.clear();
        }
        outcomes.push(RequestOutcome { request_id, answer: outcome.into() });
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
