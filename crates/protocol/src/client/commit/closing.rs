//! The end of a batch's way: it is declared ready, and reported when its cut has closed.

use super::Writer;
use super::acknowledgement::{Acknowledgements, Work};
use super::batch::Batch;
use super::request::Sender;
use crate::client::context::{Shared, View};
use crate::client::lateness::Lateness;
use crate::client::pauses::Pauses;
use crate::model::bounded::Ruling;
use crate::wire::inbox::Session;
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Outbox};

impl Writer {
    /// Reports the batches whose cuts have closed and the refusals that need none, and sizes the window by how they fared.
    pub(super) fn take_acknowledgements(&mut self, shared: &mut Shared, lateness: &mut Lateness) {
        while let Some(mut batch) = self.batches.pop_front_if(|batch| {
            batch.number <= self.acknowledgements.closed && !batch.petitioning.lacks_ruling()
        }) {
            self.acknowledgements.statistics.commit_microseconds =
                (shared.now - batch.started).as_micros() as u64;
            self.usual_commit.note(shared.now - batch.started);
            let under_way_bytes = batch.load_bytes + self.under_way_bytes();
            self.window.note_commit(batch.started, batch.load_bytes, under_way_bytes);
            self.acknowledgements.reported = batch.number;
            self.acknowledgements.untold_ruling_bytes +=
                batch.petitioning.ruling.as_ref().map_or(0, Ruling::bytes_max);
            batch.report(shared, &mut self.queues);
            self.repeats.forget(batch.serial);
            self.unsettled.push_back((batch.number, batch.delivery.posts.total_bytes()));
            self.spare_batches.push(batch);
        }
        let settled = self.acknowledgements.occupancy.settled();
        while self.unsettled.pop_front_if(|(batch, _)| *batch <= settled).is_some() {}
        let mut vouched = None;
        for batch in self.batches.iter_mut().rev() {
            vouched = vouched.max(batch.take_vouched(lateness));
            vouched.inspect(|&closed| batch.report_refusals(shared, closed));
        }
        if let Some(sent) = self.acknowledgements.pulse.queued_since() {
            self.window.note_queue(shared.now, sent, self.under_way_bytes());
        }
    }

    pub(super) fn ask_for_rulings(&mut self, sender: &mut Sender) {
        let closed = self.batches.iter_mut().take_while(|batch| batch.number <= self.acknowledgements.closed);
        closed.for_each(|batch| {
            batch.petitioning.ask(sender, batch.serial, (batch.number, batch.delivery.posts.row))
        });
    }

    /// R4: a batch is ready only when it, and all before it, are in memory on every replica, or else on partners (E1).
    pub(super) fn declare_ready(&mut self) {
        let posted =
            self.batches.iter_mut().take_while(|batch| batch.is_answered(&self.courier) || !Rule::R4.holds());
        for batch in posted.filter(|batch| !batch.is_ready) {
            assert!(batch.number > self.acknowledgements.ready, "batches become ready in order");
            batch.declare_ready();
            self.acknowledgements.ready = batch.number;
            batch.add_statistics(&mut self.acknowledgements.statistics);
        }
    }

    /// Returns whether the session can go on.
    pub(super) fn take_sequencers_response(
        &mut self,
        shared: &mut Shared,
        part: usize,
        result: Result<&[u64], Fault>,
    ) -> bool {
        self.acknowledgements.on_end(shared.now, part);
        match result {
            Ok(words) => {
                self.acknowledgements.on_response(shared, part, words, &mut self.queues);
                self.hidden_pauses.note_reading(self.acknowledgements.pulse.reading);
            }
            Err(fault) if Acknowledgements::outlasts(part, &fault) => {
                self.acknowledgements.ask_again(shared, part)
            }
            Err(_) => return false,
        }
        true
    }

    pub(super) fn talk_to_sequencer(
        &mut self,
        shared: &mut Shared,
        view: &View,
        outbox: &mut Outbox,
        session: Session,
        pauses: &Pauses,
    ) {
        let ready = self.batches.iter().filter(|batch| batch.is_ready);
        self.acknowledgements.ready_bytes = ready.clone().map(|batch| batch.load_bytes).sum();
        let (now, forwarded) = (shared.now, &self.queues.forwarded);
        let handovers =
            ready.flat_map(Batch::handovers).chain(forwarded.values().map(|update| update.terms.handed_over));
        let work = Work {
            batches: &self.batches,
            is_under_way: self.keeps_session || !self.is_idle(),
            is_forwarded: !forwarded.is_empty(),
            awaits_settling: self.awaits_settling(),
            first_stop: || pauses.first_stop(now, || handovers.min()),
        };
        self.steps_begun.extend(self.acknowledgements.drive(shared, view, outbox, session, work));
    }
}
