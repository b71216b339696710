//! Where updates wait while they have no hold and are in no batch.

use super::hot::HotRecords;
use super::pending::{Boxed, Pending, SpareBoxes};
use super::policy::{LATE_AFTER, LATE_STEPS_MAX, LATE_UPDATES_MAX};
use crate::client::context::{Shared, purpose};
use crate::client::operation::{Done, Failure};
use crate::map::Map;
use crate::model::bounded::FETCHES_MAX;
use crate::model::ids::RequestId;
use crate::model::limits::{FORWARDED_MAX, FORWARDED_STEPS_MAX};
use crate::model::session_outcome::{Answer, PIECES, RequestOutcome};
use crate::model::update::Outcome;
use crate::wire::forwarding;
use crate::{HashMap, Time};
use std::collections::VecDeque;

/// With the combiner, a fetch counts for so many updates, since each piece of its value takes as much of a session outcome as six.
const FETCH_WEIGHT: usize = 6 * PIECES;
const _: () = assert!(FETCHES_MAX * FETCH_WEIGHT < FORWARDED_MAX);

#[derive(Debug, Default)]
pub struct Queues {
    pub waiting: VecDeque<Boxed>,
    /// They have missed a lock, and wait again from these moments on.
    resting: Vec<(Time, Boxed)>,
    /// None of those moments is before this.
    rests_until: Time,
    /// Bound for the combiner, in order, once this writer has fewer updates with it.
    pub overflow: VecDeque<Boxed>,
    /// Of a shard that is closed. They wait for another map, and hold no other update up.
    pub parked: VecDeque<Boxed>,
    /// With the combiner.
    pub forwarded: HashMap<RequestId, Boxed>,
    forwarded_steps: usize,
    forwarded_fetches: usize,
    /// How many the session may have there, unless it is only one.
    pub forwarded_max: usize,
    /// What has come of the values that those have fetched.
    pieces: HashMap<RequestId, Vec<Answer>>,
    pub hot: HotRecords,
    pub spare: SpareBoxes,
}

impl Queues {
    pub fn updates(&self) -> usize {
        self.waiting.len()
            + self.resting.len()
            + self.overflow.len()
            + self.parked.len()
            + self.forwarded.len()
    }

    /// Whether the waiting updates have no time left for contesting locks with the backlogs of the other `writers`.
    /// The combiner takes them in one go, if they are few enough that those of all the writers do not flood it.
    pub fn is_late_backlog(&self, now: Time, writers: usize) -> bool {
        self.waiting.front().is_some_and(|oldest| now > oldest.handed_over + LATE_AFTER)
            && self.updates() * writers <= LATE_UPDATES_MAX
    }

    /// The same for one that has missed a lock. Where trips are long, its further tries would take seconds.
    pub fn is_late_loser(&self, now: Time, loser: &Pending, writers: usize) -> bool {
        now > loser.handed_over + LATE_AFTER
            && (self.forwarded.len() + self.overflow.len()) * writers < LATE_UPDATES_MAX
            && loser.operands.len() * writers <= LATE_STEPS_MAX
    }

    /// For an update that is known not to have happened.
    pub fn try_again(&mut self, shared: &mut Shared, pending: Boxed) {
        if pending.overdue {
            pending.report_late(shared, None)
        } else if pending.lapsed {
            shared.done.push_back(Done::Update(pending.token, Err(Failure::Paused)))
        } else {
            self.waiting.push_front(pending)
        }
    }

    pub fn rest(&mut self, pending: Boxed, until: Time) {
        self.rests_until = if self.resting.is_empty() { until } else { self.rests_until.min(until) };
        self.resting.push((until, pending));
    }

    /// Puts those whose rest is over before the other waiting updates.
    pub fn end_rests(&mut self, shared: &Shared) {
        if !self.resting.is_empty() && shared.now >= self.rests_until {
            let before = self.waiting.len();
            self.waiting
                .extend(self.resting.extract_if(.., |(until, _)| *until <= shared.now).map(|(_, it)| it));
            self.waiting.rotate_left(before);
            self.rests_until = self.resting.iter().map(|(until, _)| *until).min().unwrap_or_default();
        }
    }

    pub fn ask_to_be_woken(&self, shared: &mut Shared) {
        if !self.resting.is_empty() {
            shared.wake = shared.wake.min(self.rests_until.max(shared.now));
        }
    }

    pub fn all(&mut self) -> impl Iterator<Item = &mut Boxed> {
        let unsent = self.waiting.iter_mut().chain(&mut self.overflow).chain(&mut self.parked);
        unsent.chain(self.resting.iter_mut().map(|(_, pending)| pending)).chain(self.forwarded.values_mut())
    }

    #[inline]
    pub fn report(&mut self, shared: &mut Shared, pending: Boxed, outcome: Outcome) {
        pending.report(shared, outcome);
        self.spare.keep(pending);
    }

    pub fn retain_unsent(&mut self, mut keep: impl FnMut(&Pending) -> bool) {
        self.waiting.retain(|pending| keep(pending));
        self.resting.retain(|(_, pending)| keep(pending));
        self.overflow.retain(|pending| keep(pending));
        self.parked.retain(|pending| keep(pending));
    }

    /// Takes the updates that touch a closed shard out of the way of the others.
    pub fn park(&mut self, map: &Map) {
        let must_wait = |pending: &Pending| pending.places.iter().any(|place| map.is_closed(place.shard()));
        for queue in [&mut self.overflow, &mut self.waiting] {
            for pending in std::mem::take(queue) {
                if must_wait(&pending) { &mut self.parked } else { &mut *queue }.push_back(pending);
            }
        }
    }

    pub fn unpark(&mut self) {
        self.parked.drain(..).rev().for_each(|pending| self.waiting.push_front(pending));
    }

    /// Whether the first of the overflow may go.
    pub fn may_forward(&self) -> bool {
        self.overflow.front().is_some_and(|next| self.has_room_for(next))
    }

    #[inline]
    fn has_room_for(&self, pending: &Pending) -> bool {
        let fetches = self.forwarded_fetches + pending.form.bounded().fetches;
        (self.forwarded.len() + fetches * FETCH_WEIGHT < self.forwarded_max || self.forwarded.is_empty())
            && self.forwarded_steps < FORWARDED_STEPS_MAX
    }

    /// The updates that were with the combiner when the session ended.
    pub fn take_forwarded(&mut self) -> Vec<Boxed> {
        (self.forwarded_steps, self.forwarded_fetches) = (0, 0);
        self.pieces.clear();
        std::mem::take(&mut self.forwarded).into_values().collect()
    }

    /// Puts an update in `forwarding`, or else behind those that wait for their turn.
    #[inline]
    pub fn forward(&mut self, shared: &mut Shared, forwarding: &mut Vec<u64>, pending: Boxed) {
        if self.overflow.is_empty() && self.has_room_for(&pending) {
            self.pack(shared, forwarding, pending)
        } else {
            self.overflow.push_back(pending)
        }
    }

    #[inline]
    pub fn pack(&mut self, shared: &mut Shared, forwarding: &mut Vec<u64>, pending: Boxed) {
        assert!(
            self.has_room_for(&pending),
            "more updates are with the combiner than its ring of outcomes holds"
        );
        shared.counters.forwarded += 1;
        let request_id = RequestId(shared.serials.take(purpose::REQUEST_ID));
        forwarding::push(forwarding, request_id, pending.errand, pending.filled().steps());
        self.forwarded_steps += pending.operands.len();
        self.forwarded_fetches += pending.form.bounded().fetches;
        let earlier = self.forwarded.insert(request_id, pending);
        assert!(earlier.is_none(), "request id {request_id} is in use twice");
    }

    pub fn take_outcome(
        &mut self,
        shared: &mut Shared,
        RequestOutcome { request_id, answer }: RequestOutcome,
    ) {
        let Some(outcome) = answer.outcome() else {
            return self.pieces.entry(request_id).or_default().push(answer);
        };
        if let Some(pending) = self.forwarded.remove(&request_id) {
            self.forwarded_steps -= pending.operands.len();
            let fetches = pending.form.bounded().fetches;
            self.forwarded_fetches -= fetches;
            assert!(self.forwarded_fetches <= self.forwarded_steps, "an update that has ended takes no room");
            if fetches > 0
                && let Some(pieces) = self.pieces.remove(&request_id)
            {
                let values = Answer::values_of(&pieces);
                pending.receipts.iter().zip(values).for_each(|(receipt, value)| receipt.set(Some(value)));
            }
            self.report(shared, pending, outcome);
        }
    }
}
