//! Design A's commit: lock, log, install, unlock. This file is the writer, which forms batches and
//! outlives its evictions; `batch` is the four steps.

mod batch;

use super::control::{self, RETRY_INTERVAL};
use super::fetched::Fetched;
use super::tuning::TUNING;
use super::{Done, Failure, Shared, Token, View};
use crate::ids::{BatchNumber, Incarnation, Seat};
use crate::layout::{BATCH_BYTES, BATCHES_IN_FLIGHT};
use crate::ledger::Departure;
use crate::map::COPIES;
use crate::message::{self, Answer, Description, Order, Question};
use crate::table::Place;
use crate::tags::{self, Label};
use crate::update::{Outcome, Steps};
use crate::{HashMap, Time};
use batch::{Batch, LOG_ENTRY_WORDS};
use farline_fabric::{Fault, Outbox};
use std::collections::VecDeque;

pub const JOIN: u8 = 5;
const STEP: u8 = 6;
const PULSE: u8 = 7;

const LOG_WORDS_MAX: usize = BATCH_BYTES as usize / 8 - 8;
/// After so many losses in a row, the lock may be void without this client knowing.
pub const LOSSES_BEFORE_DOUBT: u32 = 8;

/// The steps of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitStep {
    /// Take the locks, and read the slots behind them.
    Lock,
    /// Write the new slots to the writer's log on three machines.
    Log,
    /// Write the new slots on their replicas.
    Install,
    /// Free the locks.
    Unlock,
}

impl CommitStep {
    /// Every step, in order.
    pub const ALL: [CommitStep; 4] = [Self::Lock, Self::Log, Self::Install, Self::Unlock];
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly all are updates")]
enum Work {
    Update(Steps),
    /// A read that kept losing, and takes the locks itself.
    Read(Vec<Place>),
}

#[derive(Debug)]
enum Verdict {
    Update(Outcome),
    Read(Fetched),
}

#[derive(Debug)]
struct Operation {
    token: Token,
    deadline: Time,
    work: Work,
    losses: u32,
    /// With scouting: the position of the record that it last lost on.
    lost_on: Option<usize>,
    not_before: Time,
}

impl Operation {
    fn places(&self) -> impl Iterator<Item = Place> {
        let (steps, places): (&[_], &[_]) = match &self.work {
            Work::Update(steps) => (steps, &[]),
            Work::Read(places) => (&[], places),
        };
        steps.iter().map(|step| step.place).chain(places.iter().copied())
    }

    /// At least the room that it needs in the log.
    fn log_words(&self) -> usize {
        let mut last = None;
        let changes = self.places().filter(|&place| last.replace(place) != Some(place));
        changes.map(|place| LOG_ENTRY_WORDS + place.slot_words()).sum()
    }

    fn fail(&self, shared: &mut Shared, failure: Failure) {
        shared.done.push_back(match self.work {
            Work::Update(_) => Done::Update(self.token, Err(failure)),
            Work::Read(_) => Done::Read(self.token, Err(failure)),
        });
    }

    fn report(&self, shared: &mut Shared, verdict: Verdict) {
        shared.done.push_back(match verdict {
            Verdict::Update(outcome) => Done::Update(self.token, Ok(outcome)),
            Verdict::Read(fetched) => Done::Read(self.token, Ok(fetched)),
        });
    }
}

/// A writer's place in the cluster, from joining to eviction.
#[derive(Clone, Copy, Debug)]
struct Stay {
    seat: Seat,
    incarnation: Incarnation,
}

#[derive(Debug, Default)]
pub struct Writer {
    stay: Option<Stay>,
    /// The latest incarnation, and the one before it.
    incarnations: [Option<Incarnation>; 2],
    joining: Option<u32>,
    next_join: Time,
    last_batch: BatchNumber,
    waiting: VecDeque<Operation>,
    /// Oldest first. With no stay, these wait to learn what became of them.
    batches: VecDeque<Batch>,
    /// The records that this writer's batches want or hold, and which batch.
    claimed: HashMap<Place, (BatchNumber, u32)>,
    steps_begun: Vec<CommitStep>,
}

impl Writer {
    pub fn submit(&mut self, token: Token, deadline: Time, steps: Steps) {
        self.enqueue(token, deadline, Work::Update(steps));
    }

    pub fn submit_locking_read(&mut self, token: Token, deadline: Time, places: Vec<Place>) {
        self.enqueue(token, deadline, Work::Read(places));
    }

    fn enqueue(&mut self, token: Token, deadline: Time, work: Work) {
        self.waiting.push_back(Operation {
            token,
            deadline,
            work,
            losses: 0,
            lost_on: None,
            not_before: Time::ZERO,
        });
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.batches.is_empty()
    }

    pub fn steps_begun(&mut self) -> impl Iterator<Item = CommitStep> {
        self.steps_begun.drain(..)
    }

    pub fn expire(&mut self, shared: &mut Shared) {
        self.waiting.retain(|operation| {
            let late = operation.deadline <= shared.now;
            if late {
                operation.fail(shared, Failure::TimedOut(shared.trouble.clone()));
            }
            !late
        });
        self.batches.iter_mut().for_each(|batch| batch.expire(shared));
    }

    pub fn answer(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        shared.counters.late_writes_rejected +=
            u64::from(result == Err(Fault::KeyRejected) && label.purpose == STEP);
        let Some(batch) = self.batches.iter_mut().find(|batch| batch.serial == label.serial) else { return };
        match result {
            Ok(words) => batch.answer(label.part, words),
            // Whatever went wrong, being evicted settles it: the batches are finished or undone for
            // this writer, and nothing that it posted can land afterwards.
            Err(_) => self.stay = None,
        }
    }

    pub fn answer_join(
        &mut self,
        shared: &mut Shared,
        label: Label,
        result: Result<&[u64], Fault>,
    ) -> Option<Description> {
        self.joining.take_if(|serial| *serial == label.serial)?;
        let answer = control::parse(result).inspect_err(|reason| shared.trouble.clone_from(reason));
        let Ok(Answer::Joined { description, seat, incarnation, departure }) = answer else {
            self.next_join = shared.now + RETRY_INTERVAL;
            return None;
        };
        self.settle(shared, departure.as_ref());
        self.stay = Some(Stay { seat, incarnation });
        self.incarnations = [Some(incarnation), self.incarnations[0]];
        self.last_batch = BatchNumber(0);
        Some(description)
    }

    /// Reports what the last incarnation committed, and queues the rest afresh.
    fn settle(&mut self, shared: &mut Shared, departure: Option<&Departure>) {
        shared.counters.evictions += u64::from(!self.batches.is_empty());
        self.claimed.clear();
        for batch in self.batches.drain(..).rev() {
            let committed = departure.map(|departure| departure.committed.contains(&batch.number));
            batch.settle(shared, committed, &mut self.waiting);
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        let Some(stay) = self.stay else {
            if !self.is_idle() && self.joining.is_none() && shared.is_due(self.next_join) {
                self.join(shared, view, outbox);
            }
            return;
        };
        let mut context = batch::Context {
            shared,
            view,
            outbox,
            stay,
            claimed: &mut self.claimed,
            waiting: &mut self.waiting,
        };
        self.batches.retain_mut(|batch| {
            while batch.is_answered() {
                let Some(step) = batch.advance(&mut context) else { return false };
                self.steps_begun.push(step);
            }
            true
        });
        if view.map().shards[0].len() < COPIES {
            context.shared.trouble = format!("an update needs {COPIES} machines, and the cluster has fewer");
            return;
        }
        // A batch's place in the log is free once the batch that had it before is over.
        while self
            .batches
            .front()
            .is_none_or(|oldest| self.last_batch.0 + 1 - oldest.number.0 < BATCHES_IN_FLIGHT as u64)
            && let Some(batch) = form(self.last_batch.next(), &mut context)
        {
            self.last_batch = batch.number;
            self.steps_begun.push(CommitStep::Lock);
            if batch.is_answered() {
                context.shared.wake = context.shared.now;
            }
            self.batches.push_back(batch);
        }
    }

    fn join(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        let [previous, forget] = self.incarnations;
        let serial = *self.joining.insert(shared.serials.take());
        let question = message::encode(&Question::Order(Order::Join { previous, forget }));
        outbox.call(view.peer(view.map().sequencer()), tags::tag(JOIN, serial, 0), &question);
    }
}

/// Starts a batch with the waiting operations whose turn has come.
fn form(number: BatchNumber, context: &mut batch::Context) -> Option<Batch> {
    let mut batch = Batch::new(number, context.shared.serials.take());
    let mut log_words = 0;
    for _ in 0..context.waiting.len() {
        let operation = context.waiting.pop_front()?;
        // There is no point in asking for a lock that an earlier batch of this writer has.
        let ours = |place| context.claimed.get(&place).is_some_and(|&(holder, _)| holder != number);
        if !context.shared.is_due(operation.not_before) || operation.places().any(ours) {
            context.waiting.push_back(operation);
        } else if let Some(table) = context.view.missing_table(operation.places()) {
            operation.fail(context.shared, Failure::NoSuchTable(table));
        } else if operation.log_words() > LOG_WORDS_MAX && matches!(operation.work, Work::Update(_)) {
            operation.fail(context.shared, Failure::TimedOut("the update does not fit in the log".into()));
        } else {
            log_words += operation.log_words();
            if !batch.is_empty()
                && (batch.record_count() >= TUNING.batch_records || log_words > LOG_WORDS_MAX)
            {
                context.waiting.push_front(operation);
                break;
            }
            context.shared.doubt |= operation.losses >= LOSSES_BEFORE_DOUBT;
            batch.admit(operation, context);
        }
    }
    (!batch.is_empty()).then(|| {
        batch.lock(context);
        batch
    })
}
