//! The last witness to store a slow cut is asked to apply it without waiting for its word.
//!
//! It stores the cut first, and then all three have (C2). So a witness that is far away costs each cut one trip, and not two.

use super::{HeadStart, Phase, Spreading};
use crate::node::context::{Role, Shared, purpose};
use crate::wire::message::{self, CutMessage, Request};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;

impl Spreading {
    /// Where cuts are quick, the last witness has answered by the time that this would reach it.
    pub(super) fn give_head_start(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox) {
        if let (Phase::Store, &[member], None) = (self.phase, &self.storing[..], self.head_start)
            && shared.strain.are_cuts_slow(shared.now)
        {
            let (cluster, epoch, serial) =
                (role.map.cluster, role.map.epoch, shared.serials.take(purpose::CUT));
            let request =
                message::encode(&Request::Apply(CutMessage { cluster, epoch, cut: self.cut.clone() }));
            outbox.priority_rpc(role.peer(member), tags::tag(purpose::CUT, serial, member.index()), &request);
            self.head_start = Some(HeadStart { member, serial, asked_at: shared.clock.now, response: None });
        }
    }

    /// Its response may come before the others have been asked. It is timed as if it had been asked with them.
    pub(super) fn note_head_start(&mut self, shared: &mut Shared, label: Label, is_done: impl Fn() -> bool) {
        if let Some(HeadStart { member, serial, asked_at, response: response @ None }) = &mut self.head_start
            && (label.purpose, label.serial, label.part) == (purpose::CUT, *serial, member.index())
            && let (true, took) = *response.insert((is_done(), shared.clock.now - *asked_at))
        {
            shared.cut_delays.gauges[member.index()].respond_after(took);
        }
    }

    /// Called when all are about to be asked to apply the cut. It is asked again only if it has failed.
    pub(super) fn count_head_start(&mut self, shared: &mut Shared) {
        let has_not_failed = |it: &HeadStart| !matches!(it.response, Some((false, _)));
        let Some(HeadStart { member, serial, response, .. }) = self.head_start.filter(has_not_failed) else {
            return;
        };
        self.serial = serial;
        self.unsent.retain(|&(other, _)| other != member);
        if let Some((_, took)) = response {
            self.undone -= 1;
            shared.cut_delays.gauges[member.index()].respond_after(took);
        }
    }
}
