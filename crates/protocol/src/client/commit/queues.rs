//! Where updates wait while they have no hold and are in no batch.

use super::column::{Boxed, Column, Fate};
use super::dividing::Boxes;
use super::hot::HotRecords;
use super::policy::{LATE_AFTER, LATE_STEPS_MAX, LATE_UPDATES_MAX};
use super::queue::Queue;
use crate::client::context::{Shared, purpose};
use crate::client::operation::Failure;
use crate::map::Map;
use crate::model::bounded::FETCHES_MAX;
use crate::model::ids::RequestId;
use crate::model::limits::{FORWARDED_MAX, FORWARDED_STEPS_MAX};
use crate::model::session_outcome::{Answer, PIECES, RequestOutcome};
use crate::wire::forwarding;
use crate::{HashMap, Time};

/// With the combiner, a fetch counts for so many updates, since each piece of its value takes as much of a session outcome as six.
const FETCH_WEIGHT: usize = 6 * PIECES;
const _: () = assert!(FETCHES_MAX * FETCH_WEIGHT < FORWARDED_MAX);

#[derive(Debug, Default)]
pub struct Queues {
    pub waiting: Queue,
    /// They have missed a lock, and wait again from these moments on.
    resting: Vec<(Time, Boxed)>,
    resting_updates: usize,
    /// None of those moments is before this.
    rests_until: Time,
    /// Bound for the combiner, oldest first, once this writer has fewer updates with it. Each has a column to itself.
    pub overflow: Queue,
    /// Of a shard that is closed. They wait for another map, and hold no other update up.
    pub parked: Queue,
    /// With the combiner, which answers each by itself. So each has a column to itself.
    pub forwarded: HashMap<RequestId, Boxed>,
    forwarded_steps: usize,
    forwarded_fetches: usize,
    /// How many the session may have there, unless it is only one.
    pub forwarded_max: usize,
    /// What has come of the values that those have fetched.
    pieces: HashMap<RequestId, Vec<Answer>>,
    pub hot: HotRecords,
    pub boxes: Boxes,
}

impl Queues {
    pub fn updates(&self) -> usize {
        self.waiting.updates()
            + self.resting_updates
            + self.overflow.updates()
            + self.parked.updates()
            + self.forwarded.len()
    }

    /// Whether the waiting updates have no time left for contesting locks with the backlogs of the other `writers`.
    /// The combiner takes them in one go, if they are few enough that those of all the writers do not flood it.
    pub fn is_late_backlog(&self, now: Time, writers: usize) -> bool {
        self.waiting.front().is_some_and(|oldest| now > oldest.terms.handed_over + LATE_AFTER)
            && self.updates() * writers <= LATE_UPDATES_MAX
    }

    /// The same for one that has missed a lock. Where trips are long, its further tries would take seconds.
    pub fn is_late_loser(&self, now: Time, losers: &Column, writers: usize) -> bool {
        now > losers.terms.handed_over + LATE_AFTER
            && (self.forwarded.len() + self.overflow.updates()) * writers < LATE_UPDATES_MAX
            && losers.form.steps().len() * writers <= LATE_STEPS_MAX
    }

    /// How many of those that are with the combiner or bound for it were handed over by `moment`. `sent` is empty at
    /// the start of each batch, and keeps the hand-overs of the former. Those that are packed after the first call all count.
    pub fn ahead_at_the_combiner(&self, moment: Time, sent: &mut Vec<Time>) -> usize {
        if sent.is_empty() {
            sent.extend(self.forwarded.values().map(|update| update.terms.handed_over));
            sent.sort_unstable();
        }
        let younger = sent.len() - sent.partition_point(|&handed_over| handed_over <= moment);
        let waiting = self.overflow.columns().partition_point(|update| update.terms.handed_over <= moment);
        self.forwarded.len() - younger + waiting
    }

    /// For updates that are known not to have happened.
    pub fn try_again(&mut self, shared: &mut Shared, column: Boxed) {
        if column.terms.overdue {
            column.report_undone(shared)
        } else if column.terms.lapsed {
            column.fail(shared, |_| Failure::Paused)
        } else {
            let mut column = self.boxes.close_gaps(column);
            column.rows.iter_mut().for_each(|row| row.fate = Fate::Open);
            self.waiting.push_front(column)
        }
    }

    pub fn rest(&mut self, losers: Boxed, until: Time) {
        self.rests_until = if self.resting.is_empty() { until } else { self.rests_until.min(until) };
        self.resting_updates += losers.updates();
        self.resting.push((until, self.boxes.close_gaps(losers)));
    }

    /// Puts those whose rest is over before the other waiting updates.
    pub fn end_rests(&mut self, shared: &Shared) {
        if !self.resting.is_empty() && shared.now >= self.rests_until {
            let rested = Vec::from_iter(self.resting.extract_if(.., |(until, _)| *until <= shared.now));
            self.resting_updates -= rested.iter().map(|(_, column)| column.updates()).sum::<usize>();
            self.waiting.prepend(rested.into_iter().map(|(_, column)| column));
            self.rests_until = self.resting.iter().map(|(until, _)| *until).min().unwrap_or_default();
        }
    }

    pub fn ask_to_be_woken(&self, shared: &mut Shared) {
        if !self.resting.is_empty() {
            shared.wake = shared.wake.min(self.rests_until.max(shared.now));
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &Boxed> {
        let unsent = [&self.waiting, &self.overflow, &self.parked].into_iter().flat_map(Queue::columns);
        unsent.chain(self.resting.iter().map(|(_, column)| column)).chain(self.forwarded.values())
    }

    /// `keep` must drop no single rows.
    pub fn retain_unsent(&mut self, mut keep: impl FnMut(&mut Column) -> bool) {
        self.waiting.retain(&mut keep);
        self.resting.retain_mut(|(_, column)| keep(column));
        self.resting_updates = self.resting.iter().map(|(_, column)| column.updates()).sum();
        self.overflow.retain(&mut keep);
        self.parked.retain(&mut keep);
    }

    /// See [`Boxes::divide`].
    pub fn divide<K: PartialEq>(&mut self, key: impl Fn(&Column, usize) -> K) {
        self.waiting.divide(&mut self.boxes, &key);
        self.parked.divide(&mut self.boxes, &key);
        for (until, column) in std::mem::take(&mut self.resting) {
            self.resting.extend(self.boxes.divide(column, &key).into_iter().map(|part| (until, part)));
        }
    }

    /// Takes the updates that touch a closed shard out of the way of the others.
    pub fn park(&mut self, map: &Map) {
        let must_wait =
            |column: &Column, row| column.filled(row).places.iter().any(|place| map.is_closed(place.shard()));
        for queue in [&mut self.overflow, &mut self.waiting] {
            queue.divide(&mut self.boxes, must_wait);
            for column in std::mem::take(queue).drain() {
                if must_wait(&column, 0) { &mut self.parked } else { &mut *queue }.push_back(column);
            }
        }
    }

    pub fn unpark(&mut self) {
        self.waiting.prepend(self.parked.drain());
    }

    /// Has these go to the combiner without trying their locks.
    pub fn set_aside(&mut self, column: Boxed) {
        let mut rest = Some(column);
        for row in 0..rest.as_ref().map_or(0, |column| column.updates()) {
            self.boxes.part(&mut rest, &[row]).into_iter().for_each(|it| self.overflow.insert_by_age(it));
        }
    }

    /// Whether the first of the overflow may go.
    pub fn may_forward(&self) -> bool {
        self.overflow.front().is_some_and(|next| self.has_room_for(next))
    }

    #[inline]
    fn has_room_for(&self, update: &Column) -> bool {
        let fetches = self.forwarded_fetches + update.form.bounded().fetches;
        (self.forwarded.len() + fetches * FETCH_WEIGHT < self.forwarded_max || self.forwarded.is_empty())
            && self.forwarded_steps < FORWARDED_STEPS_MAX
    }

    /// The updates that were with the combiner when the session ended.
    pub fn take_forwarded(&mut self) -> Vec<Boxed> {
        (self.forwarded_steps, self.forwarded_fetches) = (0, 0);
        self.pieces.clear();
        std::mem::take(&mut self.forwarded).into_values().collect()
    }

    /// Puts an update in `forwarding`, or else among those that wait for room there.
    #[inline]
    pub fn forward(&mut self, shared: &mut Shared, forwarding: &mut Vec<u64>, update: Boxed) {
        if self.overflow.is_empty() && self.has_room_for(&update) {
            self.pack(shared, forwarding, update)
        } else {
            self.overflow.insert_by_age(update)
        }
    }

    #[inline]
    pub fn pack(&mut self, shared: &mut Shared, forwarding: &mut Vec<u64>, update: Boxed) {
        assert!(
            self.has_room_for(&update),
            "more updates are with the combiner than its ring of outcomes holds"
        );
        shared.counters.forwarded += 1;
        let request_id = RequestId(shared.serials.take(purpose::REQUEST_ID));
        forwarding::push(forwarding, request_id, update.terms.errand, update.filled(0).steps());
        self.forwarded_steps += update.operands.len();
        self.forwarded_fetches += update.form.bounded().fetches;
        let earlier = self.forwarded.insert(request_id, update);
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
        if let Some(update) = self.forwarded.remove(&request_id) {
            self.forwarded_steps -= update.operands.len();
            let fetches = update.form.bounded().fetches;
            self.forwarded_fetches -= fetches;
            assert!(self.forwarded_fetches <= self.forwarded_steps, "an update that has ended takes no room");
            if fetches > 0
                && let Some(pieces) = self.pieces.remove(&request_id)
            {
                let values = Answer::values_of(&pieces);
                update.receipts.iter().zip(values).for_each(|(receipt, value)| receipt.set(Some(value)));
            }
            update.report(shared, update.rows[0].token, outcome);
            self.boxes.keep(update);
        }
    }
}
