//! How a relay loses its way to an agent, or changes it as the shipped [`Grid`](farline_transport::grid::Grid) says.

use super::Network;
use super::link::{Homeward, Link, LinkId};
use super::queue::QueueId;
use crate::stage::{ProcessId, Stage};
use std::collections::BTreeSet;
use std::net::SocketAddr;

impl Network {
    /// When an uplink breaks, so does every queue on it.
    pub(super) fn lose_uplink(&mut self, stage: &mut Stage, id: LinkId) {
        let Link { caller: node, address, is_to_gateway, .. } = self.links[id];
        let relay = self.relay(node);
        if relay.uplinks().any(|it| it == id) {
            stage.diary.count("relay: an uplink breaks");
            let agents = if is_to_gateway { relay.grid.behind(address) } else { [address].into() };
            agents.into_iter().for_each(|agent| self.lose_agent(stage, node, agent));
            self.relay(node).close(id);
        }
    }

    /// Looks at a link, and returns why it is to be given up, if it leads to a gateway that is silent.
    pub(super) fn judge_gateway(&mut self, stage: &Stage, id: LinkId) -> Option<&'static str> {
        let Link { caller, is_to_gateway, stall_detector, .. } = self.links[id];
        let quiet = stall_detector.filter(|_| is_to_gateway)?.quiet_for(stage.now);
        self.relay(caller).grid.leaves_gateway(quiet).then_some("relay: a silent gateway is left")
    }

    /// Takes a gateway's word that a queue has broken.
    pub(super) fn lose_queue(&mut self, stage: &mut Stage, node: ProcessId, id: QueueId, is_mended: bool) {
        if self.queues[id].is_abandoned {
            return;
        }
        if is_mended {
            stage.diary.count("relay: a gateway has changed its path to an agent");
            self.break_queues(stage, node, self.queues[id].address);
        } else {
            stage.diary.count("relay: a gateway has lost an agent");
            self.lose_agent(stage, node, self.queues[id].address);
        }
    }

    fn lose_agent(&mut self, stage: &mut Stage, node: ProcessId, agent: SocketAddr) {
        self.relay(node).grid.note_failure(agent, stage.instant());
        self.break_queues(stage, node, agent);
    }

    pub(super) fn review_ways(&mut self, stage: &mut Stage, node: ProcessId) {
        let (relay, now) = (self.relays.get_mut(&node).expect("it has its turn"), stage.instant());
        if !relay.grid.is_review_due(now) {
            return;
        }
        let mut awaited = BTreeSet::new();
        for link in relay.uplinks() {
            for queue in self.links[link].queues.iter().map(|&id| &self.queues[id]) {
                let count = if queue.uplink == Some(link) { queue.forwarded } else { queue.passed_on };
                awaited.extend((count > 0).then_some(queue.address));
            }
        }
        for agent in relay.grid.review(now, &awaited) {
            stage.diary.count("relay: the way to an agent changes");
            self.break_queues(stage, node, agent);
        }
    }

    fn break_queues(&mut self, stage: &mut Stage, node: ProcessId, agent: SocketAddr) {
        let is_mended = self.ways.get(&node).is_some_and(|ways| ways.has_found_a_bridge_to(agent));
        let uplinks = Vec::from_iter(self.relay(node).uplinks());
        for link in uplinks {
            if !self.links[link].is_to_gateway && self.links[link].address == agent {
                self.links[link].is_broken = true;
                self.relay(node).close(link);
            }
            let queues = &self.links[link].queues;
            for id in Vec::from_iter(queues.iter().copied().filter(|&id| self.queues[id].address == agent)) {
                let queue = &mut self.queues[id];
                if queue.uplink != Some(link) || !std::mem::replace(&mut queue.is_abandoned, true) {
                    let client = queue.change_awaited(&mut self.links, link, |_| 0);
                    self.tell_client(stage, node, client, Homeward::QueueBroken(id, is_mended));
                }
            }
        }
    }
}
