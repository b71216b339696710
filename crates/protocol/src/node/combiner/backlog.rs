//! The forwarded updates that are not decided yet, and the order in which they are.
//!
//! This runs on the thread that also applies cuts, so it is made cheap for the usual case: a small update
//! whose locks are all held is decided straight out of the forwarded words. Only one that must wait is copied.

use super::admission::{Admission, Arrival, SMALL_STEPS_MAX};
use super::blocked::Blocked;
use super::holdings::Holdings;
use super::making::{Attempt, Making};
use super::pursuit::HoldingIndex;
use super::turns::Turns;
use crate::model::ids::{Incarnation, RequestId};
use crate::model::session_outcome::RequestOutcome;
use crate::model::table::Place;
use crate::model::update::{Outcome, STEPS_MAX, Step};
use crate::node::busiest;
use crate::wire::forwarding::{self, Errand, NOTED};
use crate::wire::inbox::Session;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// The outcomes of some batches, by writer.
pub type Decided = BTreeMap<Session, Vec<RequestOutcome>>;

#[derive(Debug)]
struct ForwardedUpdates {
    writer: Session,
    arrival: u64,
    words: Arc<Vec<u64>>,
    /// Where its next update begins.
    position: usize,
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

/// A writer has only so many updates and steps out at a time, which bounds all the queues.
#[derive(Debug, Default)]
pub struct Backlog {
    /// How many lists of updates it has been given.
    pub arrivals: u64,
    /// Both in order of arrival.
    forwardings: VecDeque<ForwardedUpdates>,
    blocked: Vec<Blocked>,
    admission: Admission,
    pub turns: Turns,
    owners: Owners,
    /// Whether a blocked update may have all its locks now.
    pub lock_won: bool,
    /// Whether one may be waiting for the arbiter.
    awaits_arbiter: bool,
    /// The locks that a sample of the last batch's updates needed.
    pub sampled: Vec<Place>,
}

impl Backlog {
    pub fn push(&mut self, writer: Session, words: Vec<u64>) {
        if !words.is_empty() {
            let (arrival, words) = (self.arrivals, Arc::new(words));
            self.forwardings.push_back(ForwardedUpdates { writer, arrival, words, position: 0 });
            self.arrivals += 1;
            self.owners.add(writer);
        }
    }

    pub fn abandon(&mut self, incarnation: Incarnation, holdings: &mut Holdings) {
        let Some(writer) = self.writers().find(|it| it.incarnation == incarnation) else { return };
        self.forwardings.retain(|forwarding| forwarding.writer != writer);
        self.withdraw(holdings, |update| update.writer == writer);
        self.turns.end(writer, holdings);
        self.owners.0.remove(&writer);
    }

    /// Drops the chosen ones of those that have been copied, and returns their request ids.
    fn withdraw(&mut self, holdings: &mut Holdings, is_chosen: impl Fn(&Blocked) -> bool) -> Vec<RequestId> {
        let mut chosen = self.admission.extract(&is_chosen);
        chosen.extend(self.blocked.extract_if(.., |update| is_chosen(update)));
        // Some turn may have waited for them.
        self.lock_won |= !chosen.is_empty();
        for update in &chosen {
            update.wanted.iter().for_each(|&index| holdings.leave(index));
            self.forget(update);
        }
        chosen.iter().map(|update| update.request_id).collect()
    }

    fn forget(&mut self, update: &Blocked) {
        self.admission.note_end(update);
        self.owners.remove(update.writer);
    }

    pub fn is_empty(&self) -> bool {
        self.writers().next().is_none()
    }

    /// Whether an update or a turn is left from the first so many `arrivals`.
    pub fn has_any_of_the_first(&self, arrivals: u64) -> bool {
        let copied = self.blocked.iter().chain(self.admission.updates()).map(|update| update.arrival);
        let unread = self.forwardings.front().map(|forwarding| forwarding.arrival);
        unread.into_iter().chain(copied).chain(self.turns.arrivals()).any(|arrival| arrival < arrivals)
    }

    /// Those who have updates or a turn here. Some may come twice.
    pub fn writers(&self) -> impl Iterator<Item = Session> + use<'_> {
        self.owners.0.keys().copied().chain(self.turns.writers())
    }

    /// Whether [`decide`](Self::decide) has anything to look at.
    pub fn has_news(&self) -> bool {
        self.lock_won || !self.forwardings.is_empty() || self.admission.has_work() || self.turns.has_ended
    }

    /// Runs the updates that have all their locks, oldest first, until the batch is full. Then it begins the turns that are due.
    pub fn decide(&mut self, batch: &mut Making) -> Decided {
        let mut decided = Decided::new();
        self.lock_won |= batch.has_arbiter() && std::mem::take(&mut self.awaits_arbiter);
        let mut has_looked = self.decide_blocked(batch, &mut decided);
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
        for (update, is_sound) in self.admission.advance(batch) {
            if is_sound {
                self.blocked.push(update);
                self.lock_won = true;
            } else {
                update.wanted.iter().for_each(|&index| batch.holdings.leave(index));
                self.forget(&update);
            }
        }
        // So the next turn begins in the batch in which the last has ended.
        has_looked |= self.turns.has_ended && self.decide_blocked(batch, &mut decided);
        if has_looked {
            self.begin_turns(batch, &mut decided);
        }
        decided
    }

    fn begin_turns(&mut self, batch: &mut Making, decided: &mut Decided) {
        let has_arbiter = batch.has_arbiter();
        for mut asked in self.turns.take_due(&mut self.blocked, batch.holdings, has_arbiter) {
            self.turns.begin(&mut asked, batch.now);
            let outcome = RequestOutcome { request_id: asked.request_id, answer: NOTED };
            decided.entry(asked.writer).or_default().push(outcome);
            self.forget(&asked);
        }
    }

    /// Returns whether there was any reason to look at them.
    fn decide_blocked(&mut self, batch: &mut Making, decided: &mut Decided) -> bool {
        let has_reason = std::mem::take(&mut self.lock_won) | std::mem::take(&mut self.turns.has_ended);
        if has_reason {
            let mut blocked = std::mem::take(&mut self.blocked);
            blocked.retain_mut(|update| !self.try_to_end(update, batch, decided));
            self.blocked = blocked;
        }
        has_reason
    }

    fn try_to_end(&mut self, update: &mut Blocked, batch: &mut Making, decided: &mut Decided) -> bool {
        let (writer, had_all) = (update.writer, update.has_all_locks());
        let unheld = update.wanted[update.held..].iter();
        update.held += unheld.take_while(|&&index| batch.holdings.is_held(index)).count();
        if !update.has_all_locks() || update.kept_from.is_some_and(|step| self.turns.keep_from(writer, &step))
        {
            return false;
        }
        self.awaits_arbiter |= update.is_bounded;
        // It needs no turn at the bounded counters to be refused for a plain field, as the loser of a race is.
        if update.awaits_turn() || (update.is_bounded && had_all && !batch.has_arbiter()) {
            return false;
        }
        self.lock_won = self.lock_won || !batch.take_room(update.steps.len());
        if self.lock_won {
            return false;
        }
        let outcome = match self.attempt(batch, (writer, update.errand), &update.steps, &update.wanted) {
            Attempt::Over(outcome) => outcome,
            Attempt::AwaitsArbiter => return false,
            Attempt::OutOfTurn(step) => {
                update.kept_from = Some(step);
                return false;
            }
            Attempt::LacksLock => unreachable!("a blocked update keeps the locks that it has won"),
            Attempt::Malformed => {
                update.wanted.iter().for_each(|&index| batch.holdings.leave(index));
                self.forget(update);
                return true;
            }
        };
        batch.answer(update.request_id, outcome, decided.entry(writer).or_default());
        self.forget(update);
        let steps =
            if outcome == Outcome::Committed { std::mem::take(&mut update.steps) } else { Vec::new() };
        batch.conclude(steps, std::mem::take(&mut update.wanted));
        true
    }

    #[inline]
    fn attempt(
        &mut self,
        batch: &mut Making,
        (writer, errand): (Session, Errand),
        steps: &[Step],
        won: &[HoldingIndex],
    ) -> Attempt {
        let attempt = batch.attempt(steps, won, |step| self.turns.keep_from(writer, step));
        // As in L4, nobody keeps a turn while waiting for another's to end.
        if errand == Errand::UpdateInTurn && !matches!(attempt, Attempt::LacksLock | Attempt::AwaitsArbiter) {
            self.turns.end(writer, batch.holdings);
            batch.shares_locks = false;
        }
        attempt
    }

    /// Returns whether the batch had room for all of it.
    fn decide_forwarding(
        &mut self,
        batch: &mut Making,
        forwarding: &mut ForwardedUpdates,
        outcomes: &mut Vec<RequestOutcome>,
    ) -> bool {
        let (mut steps, writer, arrival) = (Vec::new(), forwarding.writer, forwarding.arrival);
        while let Some((request_id, errand, words)) =
            forwarding::first_update(&forwarding.words[forwarding.position..])
        {
            let (size, start) = (forwarding::steps(words).len(), forwarding.position + 1);
            // One that is only queued for admission takes no time yet.
            if !batch.take_room(if size > SMALL_STEPS_MAX { 0 } else { size }) {
                return false;
            }
            forwarding.position = start + words.len();
            steps.clear();
            steps.extend(forwarding::steps(words).take(SMALL_STEPS_MAX));
            if busiest::is_sampled(request_id.0) {
                let runs = steps.chunk_by(|one, next| one.place == next.place);
                let locked = runs.filter(|run| run.iter().any(Step::needs_lock)).map(|run| run[0].place);
                self.sampled.extend(locked);
            }
            if !errand.is_update() {
                let mut ended = self.withdraw(batch.holdings, |it| it.writer == writer && it.awaits_turn());
                ended.extend((errand == Errand::LeaveTurn).then_some(request_id));
                outcomes
                    .extend(ended.into_iter().map(|request_id| RequestOutcome { request_id, answer: NOTED }));
                self.turns.end(writer, batch.holdings);
            }
            if errand == Errand::LeaveTurn || size > STEPS_MAX {
                continue;
            }
            if errand == Errand::AwaitTurn || size > SMALL_STEPS_MAX {
                let (update, words) = (
                    Blocked::new((writer, arrival), request_id, errand, size),
                    Arc::clone(&forwarding.words),
                );
                self.admission.push(Arrival { update, words, start }, self.turns.has(writer));
                self.owners.add(writer);
                continue;
            }
            match self.attempt(batch, (writer, errand), &steps, &[]) {
                Attempt::Over(outcome) => {
                    if outcome == Outcome::Committed {
                        batch.carry_out(&steps);
                    }
                    batch.answer(request_id, outcome, outcomes);
                }
                attempt @ (Attempt::LacksLock | Attempt::AwaitsArbiter | Attempt::OutOfTurn(_)) => {
                    let mut update = Blocked::new((writer, arrival), request_id, errand, size);
                    update.add(&steps, batch.holdings);
                    if let Attempt::OutOfTurn(step) = attempt {
                        update.kept_from = Some(step);
                    }
                    self.awaits_arbiter |= update.is_bounded;
                    self.blocked.push(update);
                    self.owners.add(writer);
                }
                Attempt::Malformed => {}
            }
        }
        true
    }
}
