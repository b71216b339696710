//! How a worker's link, or an uplink, goes round by a third machine while its own way is down. This follows the
//! fabric's scouts. A node's own links take no bridges here.

use super::Network;
use super::link::{Link, LinkId, Purpose};
use super::paths::{Paths, machine_of};
use crate::stage::{Machine, ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::map::Map;
use farline_protocol::model::ids::Epoch;
use farline_transport::stall_detector::{HEAD_START, REPLACE_AFTER, STANDBY_AFTER};
use farline_transport::{BRIDGED_INTERVAL, DIRECT_INTERVAL, Neighbours};
use std::net::SocketAddr;

/// What a worker, or a node's relay, knows of the ways to the others.
#[derive(Debug, Default)]
pub struct Ways {
    pub epoch: Option<Epoch>,
    pub neighbours: Neighbours,
    pub witnesses: Vec<SocketAddr>,
    /// The bridge for its next link to each of these addresses.
    found: Vec<(SocketAddr, SocketAddr)>,
    /// The neighbours take turns as bridges.
    scouts_sent: usize,
}

impl Network {
    pub fn introduce(&mut self, stage: &Stage, process: ProcessId, map: &Map) {
        let ways = self.ways.entry(process).or_default();
        if ways.epoch.replace(map.epoch) != Some(map.epoch) {
            ways.witnesses = map.witness_addresses();
            ways.neighbours = map.neighbours_of(&format!("{:?}", stage[process].machine));
        }
    }

    /// A new link, over the bridge that a scout has just found, if one has.
    pub(super) fn open(
        &mut self,
        stage: &Stage,
        purpose: Purpose,
        caller: ProcessId,
        address: SocketAddr,
    ) -> LinkId {
        let ways = self.ways.get_mut(&caller).filter(|_| may_be_bridged(stage, purpose, caller));
        let found = ways.and_then(|ways| ways.found.extract_if(.., |it| it.0 == address).last());
        self.open_over(stage, found.map(|(_, bridge)| bridge), (purpose, caller, address))
    }

    fn open_over(
        &mut self,
        stage: &Stage,
        bridge: Option<SocketAddr>,
        (purpose, caller, address): (Purpose, ProcessId, SocketAddr),
    ) -> LinkId {
        let bridge = bridge.map(|bridge| (bridge, self.listeners.get(&bridge).copied()));
        self.links.add(Link { bridge, ..Link::new(purpose, caller, address, stage.now) })
    }

    /// Whether each hop of a link `carries` its frames, and its bridge runs.
    pub(super) fn is_passable(
        &self,
        stage: &Stage,
        id: LinkId,
        carries: fn(&Paths, Machine, Machine) -> bool,
    ) -> bool {
        let Link { caller, address, bridge, .. } = self.links[id];
        let (near, far) = (stage[caller].machine, machine_of(address));
        bridge.map_or_else(
            || carries(&self.paths, near, far),
            |(bridge, node)| {
                node.is_some_and(|node| stage[node].agent_runs())
                    && carries(&self.paths, near, machine_of(bridge))
                    && carries(&self.paths, machine_of(bridge), far)
            },
        )
    }

    /// Sends the scout that is due, and returns why the link is to give way to an earlier one, if it is.
    pub(super) fn scout(&mut self, stage: &mut Stage, id: LinkId) -> Option<&'static str> {
        let Link { purpose, caller, address, bridge, stall_detector, .. } = self.links[id];
        let ways = self.ways.get_mut(&caller).filter(|_| may_be_bridged(stage, purpose, caller))?;
        let is_active = |address| ways.neighbours.contains(&(address, true));
        let quiet = stall_detector.map_or(Time::ZERO, |it| it.quiet_for(stage.now));
        let is_down = quiet >= STANDBY_AFTER && is_active(address);
        let bridge_trails = bridge.is_some_and(|(bridge, _)| !is_active(bridge)) && is_active(address);
        for scout in self.links[id].scouts.iter().map(|&scout| &self.links[scout]).filter(|it| it.pongs > 0) {
            let age = stage.now - scout.quiet_since;
            let why = match scout.bridge {
                None if age < DIRECT_INTERVAL && self.links[id].rpcs.is_empty() => {
                    "fabric: link goes direct again"
                }
                Some(_) if is_down && quiet >= REPLACE_AFTER && (HEAD_START..=quiet).contains(&age) => {
                    "fabric: link goes over a bridge"
                }
                Some((other, _)) if bridge_trails && is_active(other) && age < DIRECT_INTERVAL => {
                    "fabric: bridge that trails is left"
                }
                _ => continue,
            };
            ways.found.extend(scout.bridge.map(|(bridge, _)| (address, bridge)));
            return Some(why);
        }
        let ([direct, bridged], mut due) = (&mut self.links[id].scouted, Vec::new());
        if bridge.is_some() && stage.now >= *direct + DIRECT_INTERVAL {
            *direct = stage.now;
            due.push(None);
        }
        if !is_down && !bridge_trails {
            *bridged = stage.now;
        } else if stage.now >= *bridged + BRIDGED_INTERVAL {
            *bridged = stage.now;
            let fit = ways
                .neighbours
                .iter()
                .filter(|&&(other, is_active)| other != address && (is_active || is_down));
            ways.scouts_sent += 1;
            due.extend(fit.cycle().nth(caller.0 + ways.scouts_sent).map(|&(other, _)| Some(other)));
        }
        for way in due {
            way.into_iter().for_each(|bridge| self.ask_for_bridge(stage, caller, bridge, address));
            let scout = self.open_over(stage, way, (purpose, caller, address));
            self.links[id].scouts.push(scout);
            self.ping_standby(stage, scout);
        }
        None
    }

    /// A process that has ended takes its bridges with it.
    pub(super) fn lose_bridges(&mut self, stage: &mut Stage, process: ProcessId) {
        for id in self.links.ids() {
            let link = &self.links[id];
            if link.bridge.is_some_and(|(_, node)| node == Some(process)) && !link.is_broken {
                self.fail(stage, id, "reset");
            }
        }
    }
}

fn may_be_bridged(stage: &Stage, purpose: Purpose, caller: ProcessId) -> bool {
    purpose == Purpose::Uplink || (purpose == Purpose::Direct && stage[caller].is_worker())
}
