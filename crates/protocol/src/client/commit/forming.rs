//! Forms a batch of the updates whose locks have all been answered, or that can be refused without.

use super::Writer;
use super::batch::Batch;
use super::column::{self, Column, Fate};
use super::decision::{Answered, Findings, Verdict};
use super::policy::SMALL_BATCH_MAX;
use super::request::Sender;
use super::step::CommitStep;
use super::window::Portion;
use crate::client::context::{Shared, View};
use crate::client::lateness::Lateness;
use crate::client::operation::PREFETCH_AHEAD;
use crate::model::form::Rows;
use crate::model::limits::BATCHES_IN_FLIGHT;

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
            && let Some(update) = self.queues.overflow.pop_within(&mut self.queues.boxes, &mut portion)
        {
            self.queues.pack(shared, &mut batch.forwarding, update);
        }
        self.decide_answered(shared, sender.view, &mut batch, &mut portion);
        if std::mem::take(&mut self.findings.has_lacked_assurance) {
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
        if batch.delivery.is_bulk && sender.view.lagging_max > 0 {
            self.acknowledgements.occupancy.note_load(batch.number);
        }
        self.steps_begun.push(CommitStep::Post);
        self.batches.push_back(batch);
    }

    /// Decides them in order, as far as there is room.
    fn decide_answered(
        &mut self,
        shared: &mut Shared,
        view: &View,
        batch: &mut Batch,
        portion: &mut Portion,
    ) {
        let has_few = !view.is_large && self.locking.holds.count().max(self.updates()) <= SMALL_BATCH_MAX;
        (self.locking.news, self.was_ruling_full) = (0, false);
        let mut sent = Vec::new();
        for _ in 0..self.locking.updates.columns().len() {
            let mut column = self.locking.updates.pop_front().expect("each has its turn");
            column::prefetch(self.locking.updates.columns().get(2 * PREFETCH_AHEAD));
            let later = self.locking.updates.columns().get(PREFETCH_AHEAD);
            self.locking.holds.prefetch(later.and_then(|later| later.holds.first().copied()));
            later.inspect(|later| later.prefetch_first_row());
            self.decide_rows(&mut column, batch, portion);
            let (Findings { staying, losers, .. }, boxes) = (&self.findings, &mut self.queues.boxes);
            self.locking.load_bytes -= (column.updates() - staying.len()) * column.form.load_bytes();
            let mut decided = Some(column);
            boxes.part(&mut decided, staying).into_iter().for_each(|it| self.locking.updates.push_back(it));
            if let Some(losers) = boxes.part(&mut decided, losers) {
                self.take_losers(shared, view, batch, losers, has_few, &mut sent);
            }
            decided.into_iter().for_each(|decided| batch.add(decided));
        }
    }

    /// Gives each row its fate, or notes it in the findings.
    #[inline]
    fn decide_rows(&mut self, column: &mut Column, batch: &mut Batch, portion: &mut Portion) {
        let Column { terms, form, rows, places, operands, receipts, holds: indexes, .. } = column;
        let (all, indexes) = (Rows { form, count: rows.len(), places, operands, receipts }, &indexes[..]);
        let (width, holds, findings) = (form.locked().len(), &mut self.locking.holds, &mut self.findings);
        findings.staying.clear();
        findings.losers.clear();
        let mut changes = self.changes.column(form);
        for (number, row) in rows.iter_mut().enumerate() {
            holds.prefetch(indexes.get((number + 2 * PREFETCH_AHEAD) * width).copied());
            let own = &indexes[number * width..][..width];
            let answered =
                Answered { update: all.row(number), holds: own, wave: terms.wave, batch: batch.number };
            let is_answered = own.iter().all(|&index| holds[index].is_answered())
                || answered.is_refused_already(holds, &self.locking.waves.floors);
            // An update that found no room is not overtaken by smaller ones.
            self.was_ruling_full |= is_answered && !batch.petitioning.has_room_for(form);
            if !(is_answered && self.locking.news == 0 && !self.was_ruling_full && portion.take(form)) {
                self.locking.news += usize::from(is_answered);
                findings.staying.push(number);
                continue;
            }
            row.fate = match answered.decide(holds, &self.locking.waves.floors) {
                Verdict::Commits => {
                    let guard = batch.petitioning.add(answered.update);
                    answered.commit(holds, guard, &mut findings.results, &mut changes);
                    Fate::Commits { won_in: own.first().map_or(terms.wave, |&it| holds[it].wave), guard }
                }
                Verdict::Refused { condition, ground } => {
                    Fate::Refused { condition: condition as u32, ground }
                }
                Verdict::Missed { lacks_assurance } => {
                    findings.has_lacked_assurance |= lacks_assurance;
                    findings.losers.push(number);
                    continue;
                }
            };
            batch.count(row.fate);
            holds.leave_all(own);
        }
    }
}
