//! Sees to it that the members at which writers listen hear that a cut has closed.
//!
//! Every cut brings that news, so under load it costs no message. This is for the last cuts before a lull. No promise depends on
//! it, since a writer that hears nothing asks the sequencer.

use crate::Time;
use crate::model::ids::{CutNumber, MemberIndex};
use crate::node::context::{Role, purpose};
use crate::wire::message::{self, Request};
use crate::wire::tags;
use farline_verbs::Outbox;
use std::collections::BTreeSet;

/// The members that have yet to hear.
#[derive(Debug, Default)]
pub struct Listeners {
    untold: BTreeSet<MemberIndex>,
    since: Option<Time>,
}

impl Listeners {
    /// A cut has closed `now`, which has something for the writers that listen at these `members`.
    pub fn add(&mut self, now: Time, role: &Role, members: impl Iterator<Item = MemberIndex>) {
        self.untold.extend(members.filter(|&it| it != role.me && it.index() < role.map.members.len()));
        self.since = self.since.or(Some(now).filter(|_| !self.untold.is_empty()));
    }

    /// Since when any has been waiting.
    pub fn since(&self) -> Option<Time> {
        self.since
    }

    pub fn tell(&mut self, role: &Role, outbox: &mut Outbox, closed: CutNumber) {
        let request = message::encode(&Request::Closed((role.map.cluster, role.map.epoch), closed));
        for member in std::mem::take(self).untold {
            outbox.priority_rpc(role.peer(member), tags::tag(purpose::ANNOUNCE, 0, 0), &request);
        }
    }
}
