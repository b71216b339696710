//! Forms a batch of the updates whose locks have all been answered, and says what becomes of those that have missed one.

use super::Writer;
use super::batch::Batch;
use super::decision::Verdict;
use super::pending::{self, Boxed};
use super::policy::{
    BACKLOGS_FOR_THE_COMBINER, LOSSES_BEFORE_FORWARDING, RACE_COMMITS_AWAITED, RACE_LOSSES_BEFORE_FORWARDING,
    RACE_PATIENCE_MAX, RACE_TRIES_PER_COMMIT, REST_MAX, SLOW_TRIP, SMALL_BATCH_MAX, SUSPECT_AFTER,
    TRIES_PER_COMMIT,
};
use super::request::Sender;
use super::step::CommitStep;
use super::window::Portion;
use crate::Time;
use crate::client::context::{Shared, View};
use crate::client::lateness::Lateness;
use crate::client::operation::PREFETCH_AHEAD;
use crate::model::bounded::Guard;
use crate::model::ids::CutNumber;
use crate::model::limits::BATCHES_IN_FLIGHT;
use crate::model::update::Outcome;
use farline_verbs::rules::Rule;

impl Writer {
    /// Posts the next batch, unless all that it would have had must try again.
    pub(super) fn form_batch(&mut self, shared: &mut Shared, sender: &mut Sender, lateness: &mut Lateness) {
        assert!(
            self.batches.len() < BATCHES_IN_FLIGHT,
            "a batch would overwrite an earlier one in the inbox"
        );
        let (mut batch, mut portion) =
            (self.spare_batches.pop().unwrap_or_default(), Portion::of(&self.window));
        batch.begin(self.last_batch.next(), self.batches.len());
        self.changes.clear();
        self.last_decided = shared.now;
        if sender.view.has_closed_shards {
            self.queues.park(sender.view.map());
        }
        while self.queues.may_forward()
            && let Some(pending) = self.queues.overflow.pop_front_if(|next| portion.take(&next.form))
        {
            self.queues.pack(shared, &mut batch.forwarding, pending);
        }
        if self.decide_answered(shared, sender.view, &mut batch, &mut portion) {
            lateness.compare_clocks(shared, sender.view, sender.outbox);
        }
        self.locking.tidy_up(shared, sender, &self.stale, &mut self.queues.hot);
        if batch.is_empty() {
            return self.spare_batches.push(batch);
        }
        batch.delivery.posts.row = self.next_row().expect("a batch is begun only when it has a place");
        (self.last_batch, batch.load_bytes) = (batch.number, portion.bytes());
        if self.changes.has_unguarded_edits() {
            self.acknowledgements.edited = batch.number;
        }
        batch.post(shared, sender, &self.courier, &self.changes);
        if batch.awaits_vouchers() && !lateness.has_comparison() {
            lateness.compare_clocks(shared, sender.view, sender.outbox);
        }
        self.acknowledgements.occupancy.note(batch.number, &batch.delivery.posts);
        self.steps_begun.push(CommitStep::Post);
        self.batches.push_back(batch);
    }

    /// Decides them in order, as far as there is room. Returns whether R13 has kept any from being refused.
    fn decide_answered(
        &mut self,
        shared: &mut Shared,
        view: &View,
        batch: &mut Batch,
        portion: &mut Portion,
    ) -> bool {
        let has_few = !view.is_large && self.locking.holds.count().max(self.updates()) <= SMALL_BATCH_MAX;
        let mut admitted = std::mem::replace(&mut self.locking.updates, std::mem::take(&mut self.spare_list));
        let (mut updates, mut has_lacked_assurance) = (admitted.drain(..), false);
        (self.locking.news, self.was_ruling_full) = (0, false);
        while let Some(mut pending) = updates.next() {
            pending::prefetch(updates.as_slice().get(2 * PREFETCH_AHEAD));
            let later = updates.as_slice().get(PREFETCH_AHEAD);
            self.locking.holds.prefetch(later.and_then(|later| later.holds.first().copied()));
            let is_answered = pending.holds.iter().all(|&index| self.locking.holds[index].is_answered());
            // An update that found no room is not overtaken by smaller ones.
            self.was_ruling_full |= is_answered && !batch.petitioning.has_room_for(&pending.form);
            if !(is_answered
                && self.locking.news == 0
                && !self.was_ruling_full
                && portion.take(&pending.form))
            {
                self.locking.news += usize::from(is_answered);
                self.locking.updates.push(pending);
                continue;
            }
            self.locking.load_bytes -= pending.form.load_bytes();
            let (outcome, ground, guard) = match self.decider.decide(
                &pending,
                &self.locking.holds,
                &self.locking.waves.floors,
                batch.number,
            ) {
                Verdict::Commits => {
                    let guard = batch.petitioning.add(&pending);
                    self.decider.commit(
                        &pending,
                        &mut self.locking.holds,
                        batch.number,
                        guard,
                        &mut self.changes,
                    );
                    (Outcome::Committed, CutNumber::END, guard)
                }
                Verdict::Refused { condition, ground } => {
                    (Outcome::Refused { condition }, ground, Guard::NONE)
                }
                Verdict::Missed { lacks_assurance } => {
                    has_lacked_assurance |= lacks_assurance;
                    pending.first_missed =
                        if pending.losses == 0 { shared.now } else { pending.first_missed };
                    pending.losses = pending.losses.saturating_add(1);
                    self.take_loser(shared, view, batch, pending, has_few);
                    continue;
                }
            };
            pending.won_in = pending.holds.first().map_or(pending.wave, |&it| self.locking.holds[it].wave);
            self.locking.holds.leave_all(&pending.holds);
            batch.add(pending, outcome, ground, guard);
        }
        drop(updates);
        self.spare_list = admitted;
        has_lacked_assurance
    }

    /// An update that has missed a lock tries again after a rest, or goes to the combiner. It has put nothing in a batch, so it
    /// cannot happen twice.
    fn take_loser(
        &mut self,
        shared: &mut Shared,
        view: &View,
        batch: &mut Batch,
        pending: Boxed,
        has_few: bool,
    ) {
        shared.counters.lock_conflicts += 1;
        self.acknowledgements.statistics.lock_conflicts += 1;
        let is_short_of_time = has_few && shared.now > pending.tried + SLOW_TRIP;
        if is_short_of_time {
            self.queues.hot.note_slow_miss(shared.now);
        }
        let is_late = !view.is_large
            && self.queues.is_late_loser(shared.now, &pending, self.acknowledgements.pulse.writers);
        let next_try = self.next_try(shared.now, view, &pending).filter(|_| !is_short_of_time && !is_late);
        if !has_few && (next_try.is_none() || shared.now >= pending.first_missed + SUSPECT_AFTER) {
            let rivals = pending.holds.iter().filter_map(|&index| self.locking.holds[index].lost_to());
            rivals.for_each(|found| self.stale.suspect(found));
        }
        // L4: only the combiner waits for a lock while it holds another.
        if Rule::L4.holds() {
            self.locking.holds.leave_all(&pending.holds);
        }
        match next_try {
            Some(moment) => self.queues.rest(pending, moment),
            None => self.queues.forward(shared, &mut batch.forwarding, pending),
        }
    }

    /// Whatever holds some locks up for a second exhausts the patience of all their losers at once. The combiner is only one
    /// writer, and would then keep the sequencer's machine busy for so long that those of the next locks followed.
    fn has_its_share_of_the_combiner(&self, view: &View) -> bool {
        let forwarded = self.queues.forwarded.len() + self.queues.overflow.len();
        view.is_large
            && forwarded * self.acknowledgements.pulse.sharers > BACKLOGS_FOR_THE_COMBINER * self.updates()
    }

    /// When a loser should try again, unless it should go to the combiner.
    fn next_try(&self, now: Time, view: &View, pending: &Boxed) -> Option<Time> {
        // A commit that is slow just now is slow for the holder too.
        let oldest = self.batches.front().map_or(Time::ZERO, |batch| now - batch.started);
        let (form, usual_commit) = (&pending.form, self.usual_commit.get().max(oldest));
        let after_rest =
            |tries_per_commit: u32| pending.tried + (usual_commit / tries_per_commit).min(REST_MAX);
        if !form.is_a_race() {
            let mut rivals = pending.holds.iter().filter_map(|&index| self.locking.holds[index].lost_to());
            let is_hot = rivals.any(|found| self.stale.is_combiners(found));
            return (!is_hot && pending.losses < LOSSES_BEFORE_FORWARDING)
                .then(|| after_rest(TRIES_PER_COMMIT));
        }
        let has_tries_left = pending.losses < RACE_LOSSES_BEFORE_FORWARDING;
        if form.locked().len() > 1 {
            return has_tries_left.then(|| after_rest(TRIES_PER_COMMIT));
        }
        // It will be refused as soon as the holder's change shows, and the combiner could only wait for the same.
        let patience = (RACE_COMMITS_AWAITED * usual_commit).min(RACE_PATIENCE_MAX);
        (has_tries_left
            || now < pending.first_missed.max(self.joined) + patience
            || self.has_its_share_of_the_combiner(view))
        .then(|| after_rest(RACE_TRIES_PER_COMMIT))
    }
}
