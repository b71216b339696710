//! D7: a member's part in a salvage after cuts may have closed that no survivor has.
//!
//! By C1 and D5, every batch of such a cut that changes one of its shards is still in its inboxes. It cannot tell which of
//! the batches there were in a cut, so the records that they name are given up. All its other records are as the last cut
//! left them, whichever that was.

use super::{Membership, Replica, not_now};
use crate::model::ids::Epoch;
use crate::model::rescued::SlotId;
use crate::wire::message::Response;

/// So many names go in one response.
const NAMES_MAX: usize = 1 << 16;

impl Membership {
    /// Takes the unknown cuts for applied, since they change no record that is kept.
    pub(super) fn leap(&mut self) {
        let applied = self.applier.metadata.cut;
        self.applier.metadata.leap();
        self.images.in_place.advance(self.applier.metadata.cut);
        self.log.extend(&self.role, applied, self.applier.metadata.cut);
    }
}

impl Replica {
    /// It has been given the whole tail by then.
    pub fn list_doubted(&self, epoch: Epoch, after: Option<SlotId>) -> Response {
        let Some(membership) = self.membership.as_ref().filter(|_| self.is_sealed_for(epoch)) else {
            return not_now("a later step has come first");
        };
        let mut slots = membership.applier.changed_after_tail();
        slots.retain(|&slot| Some(slot) > after);
        slots.sort_unstable();
        slots.dedup();
        slots.truncate(NAMES_MAX);
        Response::Doubted(slots)
    }
}
