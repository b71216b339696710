//! What a steward needs of its writer: a session that it can offer, and the way that each update has taken.

use super::Writer;
use crate::Time;
use crate::client::operation::Token;
use crate::model::ids::{BatchNumber, Incarnation};
use crate::wire::forwarding;
use crate::wire::steward::Way;

impl Writer {
    pub fn incarnation(&self) -> Option<Incarnation> {
        self.session.map(|session| session.incarnation)
    }

    /// It is the writer of a steward with so many workers.
    pub fn stand_for(&mut self, workers: usize) {
        self.is_stewards = true;
        self.reservations.gather();
        self.window.stand_for(workers);
    }

    /// Has the cluster keep the outcome of the session before the last, though this writer has learnt it.
    pub fn leave_outcome(&mut self) {
        self.incarnations[1] = None;
    }

    /// S2: all that it has reported is in the pipes. From now on the cluster may forget a ruling only after such a call.
    pub fn note_passed_on(&mut self) {
        self.acknowledgements.passed_on = Some(self.acknowledgements.reported);
    }

    /// The latest that it has seen of the sequencer's clock in this session.
    pub fn reading(&self) -> Time {
        self.acknowledgements.pulse.reading
    }

    /// Tells of each update that may happen by a later batch of this session than `noticed`, and returns the last batch.
    pub fn notices(&self, noticed: BatchNumber, mut tell: impl FnMut(Token, Way)) -> BatchNumber {
        for batch in self.batches.iter().filter(|batch| batch.number > noticed) {
            batch.committing().for_each(|(token, guard)| tell(token, Way::InBatch(batch.number, guard)));
            for id in forwarding::request_ids(&batch.forwarding) {
                self.queues
                    .forwarded
                    .get(&id)
                    .inspect(|column| tell(column.rows[0].token, Way::Forwarded(id)));
            }
        }
        self.last_batch
    }
}
