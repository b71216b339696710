//! Whether a worker goes through the relay of its machine. This follows the client library and its endpoint,
//! and judges the relay with the shipped [`RelayHealth`].

use super::Network;
use super::link::{Link, LinkId, Purpose};
use super::paths::machine_of;
use crate::stage::{ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::map::Map;
use farline_protocol::model::ids::Epoch;
use farline_transport::{FORMER_RELAY_SILENCE_LIMIT, RELAY_RETRY_AFTER, RelayHealth};
use std::net::SocketAddr;
use std::time::Duration;

#[derive(Debug, Default)]
pub struct Route {
    /// The map for which the relay was chosen.
    epoch: Option<Epoch>,
    /// The relay to use. The link may still be to an earlier one, until all that went that way is answered.
    address: Option<SocketAddr>,
    link: Option<LinkId>,
    /// When it last failed, and when it last sent anything.
    failed: Option<Time>,
    heard: Option<Time>,
    /// Whether its node has been left out, so that it is used only until it first fails or stalls.
    is_on_trial: bool,
    /// Since when it has owed answers on trial, and brought none.
    stalled_since: Option<Time>,
    health: RelayHealth,
}

impl Network {
    /// Chooses the relay anew whenever the worker has learnt of another map.
    pub fn follow_map(&mut self, stage: &mut Stage, worker: ProcessId, map: &Map) {
        let route = self.routes.entry(worker).or_default();
        if route.epoch.replace(map.epoch) == Some(map.epoch) {
            return;
        }
        let mut addresses = map.active().map(|member| map.members[member.index()].address);
        let neighbour = addresses.find(|&address| machine_of(address) == stage[worker].machine);
        let is_alive = route.link.is_some_and(|id| Some(self.links[id].address) == route.address)
            && route.heard.is_some_and(|heard| stage.now < heard + FORMER_RELAY_SILENCE_LIMIT);
        route.is_on_trial = neighbour.is_none() && (is_alive || route.is_on_trial);
        if route.is_on_trial {
            stage.diary.count("relay: kept on trial after its node was left out");
        } else if route.address != neighbour {
            (route.address, route.failed) = (neighbour, None);
        }
        route.stalled_since.take_if(|_| !route.is_on_trial);
    }

    /// The link to the relay, if requests should take it now.
    pub(super) fn usable_relay(&mut self, stage: &mut Stage, worker: ProcessId) -> Option<LinkId> {
        let route = self.routes.get_mut(&worker)?;
        if let Some(former) = route.link.filter(|&id| Some(self.links[id].address) != route.address) {
            let queues = &self.links[former].queues;
            if queues.iter().any(|&id| !self.queues[id].is_broken && !self.queues[id].is_drained()) {
                return None;
            }
            queues.iter().for_each(|&id| self.queues[id].is_broken = true);
            (self.links[former].is_broken, route.link) = (true, None);
        }
        let (address, is_halting) = (route.address?, route.health.is_halting());
        let mut link = route.link;
        if link.is_none() && route.failed.is_none_or(|failed| stage.now >= failed + RELAY_RETRY_AFTER) {
            let id = self.links.add(Link::new(Purpose::ToRelay, worker, address, stage.now));
            (route.link, link) = (Some(id), Some(id));
            self.watch(stage, id);
        }
        link.filter(|_| !is_halting).or_else(|| {
            stage.diary.count("relay: a request goes direct instead");
            None
        })
    }

    /// Where that relay is.
    pub fn relay_in_use(&mut self, stage: &mut Stage, worker: ProcessId) -> Option<SocketAddr> {
        self.usable_relay(stage, worker).map(|id| self.links[id].address)
    }

    /// The worker has heard from a steward in the relay's process.
    pub fn hear_of_relay(&mut self, stage: &Stage, worker: ProcessId) {
        self.routes.entry(worker).or_default().heard = Some(stage.now);
    }

    /// Of the endpoint whose link to its relay this is.
    fn route_of(&mut self, id: LinkId) -> Option<&mut Route> {
        self.routes.get_mut(&self.links[id].caller).filter(|route| route.link == Some(id))
    }

    pub(super) fn hear_relay(&mut self, stage: &Stage, id: LinkId, is_response: bool) {
        let Some(route) = self.route_of(id) else { return };
        route.heard = Some(stage.now);
        route.stalled_since.take_if(|_| is_response);
        route.health.look(Duration::ZERO, stage.instant(), || unreachable!("only a quiet relay is pinged"));
    }

    pub(super) fn lose_relay(&mut self, stage: &Stage, id: LinkId) {
        let has_successor = self.links[id].standby.is_some_and(|standby| self.has_answered(standby));
        let Some(route) = self.route_of(id) else { return };
        (route.link, route.failed) = (None, (!has_successor).then_some(stage.now));
        route.address.take_if(|_| std::mem::take(&mut route.is_on_trial));
    }

    /// Looks at a link to a relay, and returns why it is to be given up, if it is.
    pub(super) fn judge_relay(&mut self, stage: &mut Stage, id: LinkId) -> Option<&'static str> {
        let (now, owes_response) = (stage.now, self.owes_response(id));
        let Link { address, caller, quiet_since, silent_since, .. } = self.links[id];
        // A process that was itself away does not blame the relay.
        let since = |moment: Time| now - moment.max(stage[caller].woke);
        let route = self.route_of(id)?;
        route.stalled_since =
            (route.is_on_trial && owes_response).then(|| route.stalled_since.unwrap_or(now));
        if route.stalled_since.is_some_and(|moment| since(moment) > FORMER_RELAY_SILENCE_LIMIT) {
            (route.address, route.is_on_trial) = (None, false);
        }
        let (is_wanted, was_halting) =
            (!route.is_on_trial && route.address == Some(address), route.health.is_halting());
        let quiet = if owes_response || was_halting { since(quiet_since) } else { Duration::ZERO };
        let mut is_to_be_pinged = false;
        route.health.look(quiet, stage.instant(), || {
            is_to_be_pinged = true;
            stage.instant()
        });
        let verdict = if (route.health.is_halting() && !was_halting)
            || (route.health.keeps_being_late() && !is_wanted)
        {
            Some("relay: left for being late")
        } else {
            (!is_wanted && owes_response && since(silent_since) > FORMER_RELAY_SILENCE_LIMIT)
                .then_some("relay: a former one is left for its silence")
        };
        if is_to_be_pinged {
            self.ping(stage, id);
        }
        verdict
    }
}
