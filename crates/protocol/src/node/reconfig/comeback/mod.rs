//! Brings the cluster back from its disks, by rules P10 to P14 of `docs/design/coming-back.md`.
//!
//! A node that finds no way for a map to open may become the `leader`. That keeps a `muster` of all the nodes that it
//! can find, makes `findings` of their answers, comes to a `verdict` on those, and tells operators the `prospect`. If the verdict allows, it takes them
//! through a `round`. Every node is `attending`, and does what each step asks.

mod attending;
mod findings;
mod leader;
mod muster;
mod prospect;
mod round;
mod verdict;

use super::store::ConfigStore;
use crate::Time;
use crate::map::Configuration;
use crate::model::ids::NodeId;
use crate::node::context::Shared;
use crate::timing::{LEADER_PATIENCE, REPEATED_POLL_SPACING, TURN};
use crate::wire::comeback::{Order, Phase, Prospect};
use crate::wire::message::Response;
use crate::wire::tags::Label;
use attending::Attending;
use farline_verbs::Outbox;
use leader::{FINDING, Leader};

#[derive(Debug, Default)]
pub struct Comeback {
    pub attending: Attending,
    /// Whether its log keeps it out of a cluster that has served.
    pub is_kept_out: bool,
    /// When the node first looked at its disk.
    pub started_at: Option<Time>,
    leader: Option<Leader>,
    /// When it is to begin leading, unless another calls first.
    leads_at: Option<Time>,
    /// What the last other leader has said, and when.
    heard: Option<(Time, Prospect)>,
}

impl Comeback {
    pub fn on_response(&mut self, now: Time, label: Label, response: Option<Response>) {
        if let Some(leader) = &mut self.leader {
            leader.muster.on_response(now, label, response);
        }
    }

    /// How a recovery stands, if one may be needed.
    pub fn prospect(&self, now: Time) -> Option<&Prospect> {
        let heard = self.heard.as_ref().filter(|(moment, _)| now < *moment + LEADER_PATIENCE);
        self.leader.as_ref().map(|leader| &leader.prospect).or(heard.map(|(_, prospect)| prospect))
    }

    /// Takes an operator's order, if this node leads.
    pub fn take_order(&mut self, shared: &Shared, order: Option<Order>) -> Response {
        let now = shared.now;
        self.leader.iter_mut().zip(order).for_each(|(leader, order)| leader.take_order(now, order));
        let is_without_logs = shared.feed.is_none();
        let is_about_to_lead = self.leads_at.map(|_| Prospect {
            reason: FINDING.into(),
            is_without_logs,
            ..Prospect::default()
        });
        Response::Prospect(self.prospect(now).cloned().or(is_about_to_lead))
    }

    /// A map has opened, so whatever was under way is over.
    pub fn end(&mut self, stored: &Configuration, outbox: &mut Outbox) {
        self.leader.iter().for_each(|leader| leader.announce(stored, outbox));
        (self.leader, self.leads_at, self.heard) = (None, None, None);
    }

    /// Takes the call of a leader. One that is in no round yields to one that is, or that has a lower id.
    pub fn hear(&mut self, shared: &Shared, leader: NodeId, prospect: Prospect) {
        if leader != shared.me.id {
            let yields = prospect.phase == Phase::Recovering || leader < shared.me.id;
            self.leader.take_if(|own| yields && !own.is_in_round());
            self.heard = Some((shared.now, prospect));
        }
    }

    /// Leads, if a recovery may be needed and nobody else does.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        is_needed: bool,
        store: &mut ConfigStore,
        outbox: &mut Outbox,
    ) {
        let now = shared.now;
        self.leader.take_if(|leader| !is_needed && !leader.is_in_round());
        if !is_needed || self.prospect(now).is_some() {
            self.leads_at = None;
        } else {
            let spread = TURN + REPEATED_POLL_SPACING * store.crowd as u32;
            let leads_at = *self.leads_at.get_or_insert_with(|| now + spread.mul_f32(shared.random.f32()));
            self.leader = (now >= leads_at).then(Leader::default);
        }
        self.leader.iter_mut().for_each(|leader| leader.drive(shared, store, outbox));
    }
}
