//! The end of a batch's way: it is declared ready, and reported when its cut has closed.

use super::Writer;
use super::acknowledgement::Work;
use super::batch::{Batch, Stage};
use crate::client::context::{Shared, View};
use crate::client::pauses::Pauses;
use crate::wire::inbox::Session;
use farline_verbs::Outbox;

impl Writer {
    /// Reports the batches whose cuts have closed, and sizes the window by how they fared.
    pub(super) fn take_acknowledgements(&mut self, shared: &mut Shared) {
        while let Some(mut batch) =
            self.batches.pop_front_if(|batch| batch.number <= self.acknowledgements.closed)
        {
            self.acknowledgements.statistics.commit_microseconds =
                (shared.now - batch.started).as_micros() as u64;
            let under_way_bytes = batch.load_bytes + self.under_way_bytes();
            self.window.note_commit(batch.started, batch.load_bytes, under_way_bytes);
            batch.report(shared, &mut self.queues);
            self.unsettled.push_back((batch.number, batch.load_bytes));
            self.spare_batches.push(batch);
        }
        let settled = self.acknowledgements.occupancy.settled();
        while self.unsettled.pop_front_if(|(batch, _)| *batch <= settled).is_some() {}
        if let Some(sent) = self.acknowledgements.pulse.queued_since() {
            self.window.note_queue(shared.now, sent, self.under_way_bytes());
        }
    }

    pub(super) fn talk_to_sequencer(
        &mut self,
        shared: &mut Shared,
        view: &View,
        outbox: &mut Outbox,
        session: Session,
        pauses: &Pauses,
    ) {
        let ready = self.batches.iter().filter(|batch| batch.stage == Stage::Ready);
        self.acknowledgements.ready_bytes = ready.clone().map(|batch| batch.load_bytes).sum();
        let (now, forwarded) = (shared.now, &self.queues.forwarded);
        let handovers =
            ready.flat_map(Batch::handovers).chain(forwarded.values().map(|pending| pending.handed_over));
        let work = Work {
            is_under_way: !self.is_idle(),
            is_forwarded: !forwarded.is_empty(),
            awaits_settling: self.awaits_settling(),
            first_stop: || pauses.first_stop(now, || handovers.min()),
        };
        self.steps_begun.extend(self.acknowledgements.drive(shared, view, outbox, session, work));
    }
}
