//! A node's relay. It gathers its machine's requests on one uplink to each agent, and writes them when the
//! shipped [`Pacer`] says so. It stops when its process does.

use super::link::{Homeward, LinkId, Outward, Purpose, Request};
use super::queue::QueueId;
use super::{LinkEvent, Network};
use crate::stage::{Event, Health, ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::model::ids::Epoch;
use farline_transport::ALIVE_INTERVAL;
use farline_transport::cadence::Cadence;
use farline_transport::grid::Grid;
use farline_transport::pacing::{AMPLE_BYTES, Pacer, RoundTrip};
use farline_verbs::Fault;
use farline_verbs::sizes::GRID_MIN;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Instant;

/// Where an uplink leads, whether that is a gateway, and whether it is for the requests that travel apart.
type End = (SocketAddr, bool, bool);

#[derive(Debug)]
pub struct Relay {
    pub grid: Grid,
    /// The map for which that was planned.
    epoch: Option<Epoch>,
    uplinks: BTreeMap<End, Uplink>,
    clients: BTreeMap<LinkId, Client>,
    uplink_pacer: Pacer,
    response_pacer: Pacer,
    round_trip: RoundTrip,
    /// When its next turn is on the agenda.
    due: Time,
    /// When an uplink is next to be written, as far as that is known.
    uplinks_due: Time,
}

#[derive(Debug)]
struct Uplink {
    link: LinkId,
    unsent: Vec<Outward>,
    unsent_words: usize,
    cadence: Cadence,
}

#[derive(Debug)]
struct Client {
    unsent: Vec<Homeward>,
    last_told: Time,
}

impl Relay {
    fn uplink(&self, end: End) -> Option<LinkId> {
        self.uplinks.get(&end).map(|uplink| uplink.link)
    }

    pub fn uplinks(&self) -> impl Iterator<Item = LinkId> {
        self.uplinks.values().map(|uplink| uplink.link)
    }

    fn note_answer(&mut self, address: SocketAddr, link: LinkId, now: Instant) {
        let mut there = self.uplinks.range_mut((address, false, false)..=(address, true, true));
        if let Some((_, Uplink { cadence, .. })) = there.find(|(_, uplink)| uplink.link == link) {
            self.round_trip.count(&mut cadence.awaited, 1, now);
        }
    }

    pub fn close(&mut self, link: LinkId) {
        self.uplinks.retain(|_, uplink| uplink.link != link);
        self.uplinks_due = Time::ZERO;
    }
}

impl Network {
    pub(super) fn relay(&mut self, node: ProcessId) -> &mut Relay {
        self.relays.get_mut(&node).expect("a relay starts with its first request")
    }

    /// Takes a request that has come on this `client` link, from an endpoint or another relay.
    pub(super) fn forward(&mut self, stage: &mut Stage, node: ProcessId, client: LinkId, request: Request) {
        let relay = self.relays.entry(node).or_insert_with(|| Relay {
            grid: Grid::default(),
            epoch: None,
            uplinks: BTreeMap::new(),
            clients: BTreeMap::new(),
            uplink_pacer: Pacer::for_uplinks(stage.instant()),
            response_pacer: Pacer::for_clients(stage.instant()),
            round_trip: RoundTrip::default(),
            due: Time::MAX,
            uplinks_due: Time::MAX,
        });
        if let Some(ways) = self.ways.get(&node).filter(|ways| ways.epoch != relay.epoch) {
            relay.epoch = ways.epoch;
            relay.grid.plan(
                self.links[client].address,
                &ways.neighbours,
                &ways.witnesses,
                if self.has_grid { 0 } else { GRID_MIN },
            );
        }
        let (id, queue) = (request.queue, &self.queues[request.queue]);
        let has_come_far = client != queue.link;
        let is_broken = if has_come_far {
            queue.onward.is_some_and(|it| self.links[it].is_broken)
        } else {
            queue.is_abandoned
        };
        // Its endpoint fails the request itself, when it hears that the uplink has broken.
        if queue.is_revoked || is_broken {
            return;
        }
        relay.clients.entry(client).or_insert(Client { unsent: Vec::new(), last_told: stage.now });
        relay.uplinks_due = Time::ZERO;
        let gateway = if has_come_far { None } else { relay.grid.gateway(queue.address) };
        let end @ (address, is_to_gateway, _) =
            (gateway.unwrap_or(queue.address), gateway.is_some(), request.is_apart);
        let link = relay.uplink(end).unwrap_or_else(|| self.open(stage, Purpose::Uplink, node, address));
        self.links[link].is_to_gateway = is_to_gateway;
        let uplink = self.relay(node).uplinks.entry(end).or_insert_with(|| Uplink {
            link,
            unsent: Vec::new(),
            unsent_words: 0,
            cadence: Cadence::new(stage.instant()),
        });
        uplink.cadence.is_pressing |= request.is_pressing;
        let frame = Outward::Request(request);
        uplink.unsent_words += frame.words();
        uplink.unsent.push(frame);
        self.watch(stage, link);
        let queue = &mut self.queues[id];
        let hop = if has_come_far { &mut queue.onward } else { &mut queue.uplink };
        if hop.replace(link).is_none() {
            let is_shared = self.links[link].queues.iter().any(|&other| !self.queues[other].is_broken);
            stage.diary.add("relay: queues share an uplink", is_shared.into());
            self.links[link].queues.push(id);
        }
        self.queues[id].change_awaited(&mut self.links, link, |count| count + 1);
        stage.diary.count("relay: request forwarded");
        self.wake_relay(stage, node, stage.now);
    }

    /// Takes an answer from an uplink.
    pub(super) fn pass_back(
        &mut self,
        stage: &mut Stage,
        uplink: LinkId,
        id: QueueId,
        outcome: Result<Vec<u64>, Fault>,
    ) {
        let node = self.links[uplink].caller;
        let queue = &mut self.queues[id];
        if !(queue.is_revoked || (queue.is_abandoned && queue.uplink == Some(uplink))) {
            let client = queue.change_awaited(&mut self.links, uplink, |count| count - 1);
            let address = self.links[uplink].address;
            self.relay(node).note_answer(address, uplink, stage.instant());
            self.tell_client(stage, node, client, Homeward::Response(id, outcome));
        }
    }

    pub(super) fn tell_client(&mut self, stage: &mut Stage, node: ProcessId, link: LinkId, frame: Homeward) {
        if let Some(client) = self.relay(node).clients.get_mut(&link) {
            client.unsent.push(frame);
            let turn = stage.now + stage.relay_drag(node);
            self.wake_relay(stage, node, turn);
        }
    }

    fn wake_relay(&mut self, stage: &mut Stage, node: ProcessId, moment: Time) {
        if moment < self.relay(node).due {
            self.relay(node).due = moment;
            stage.schedule(moment, Event::Link(LinkEvent::Relay(node)));
        }
    }

    pub(super) fn turn_relay(&mut self, stage: &mut Stage, node: ProcessId) -> bool {
        if self.relay(node).due > stage.now || stage[node].health == Health::Dead {
            return true;
        }
        if !stage[node].agent_runs() {
            stage.diary.count("relay: stopped with its process");
            return false;
        }
        self.review_ways(stage, node);
        self.relay(node).due = Time::MAX;
        let next = self.write_uplinks(stage, node).min(self.write_clients(stage, node));
        let next = next.max(stage.now + stage.relay_drag(node));
        self.wake_relay(stage, node, next);
        true
    }

    /// Writes the uplinks whose time has come, and returns when the next one's will have.
    fn write_uplinks(&mut self, stage: &mut Stage, node: ProcessId) -> Time {
        let relay = self.relays.get_mut(&node).expect("a relay starts with its first request");
        if relay.uplinks_due > stage.now {
            return relay.uplinks_due;
        }
        let (now, sweep) = (stage.now, stage.now + relay.uplink_pacer.delay(stage.instant()));
        let (mut next, mut writes, mut waiting) = (Time::MAX, Vec::new(), 0);
        let instant = stage.instant();
        for (&(address, is_to_gateway, _), uplink) in
            relay.uplinks.iter_mut().filter(|(_, uplink)| !uplink.unsent.is_empty())
        {
            let due =
                uplink.cadence.due(instant + (sweep - now), relay.round_trip.usual(), relay.grid.is_formed());
            let due = now + due.saturating_duration_since(instant);
            if due <= now || 8 * uplink.unsent_words >= AMPLE_BYTES {
                uplink.unsent_words = 0;
                if uplink.cadence.write(instant, sweep == now) && !is_to_gateway {
                    // A real relay hears this a round trip later, with the responses.
                    uplink.cadence.callers =
                        self.callers.entry(address).or_default().count(node.0 as u64, instant);
                }
                writes.push((uplink.link, std::mem::take(&mut uplink.unsent)));
            } else {
                waiting += 1;
                next = next.min(due);
            }
        }
        relay.uplinks_due = next;
        stage.diary.add("relay: requests wait for a sweep", waiting);
        if sweep == now && !writes.is_empty() {
            relay.uplink_pacer.record(
                writes.len() as u32,
                relay.grid.write_weight(),
                &relay.round_trip,
                instant,
            );
            let owed =
                relay.uplinks.values_mut().map(|it| (&mut it.cadence.awaited, self.links[it.link].forwarded));
            relay.round_trip.time(owed, instant);
        }
        for (link, frames) in writes {
            frames.into_iter().for_each(|frame| self.dispatch(stage, link, frame));
            self.reset_if_unsteady(stage, link);
        }
        next
    }

    /// As `write_uplinks`, for the clients.
    fn write_clients(&mut self, stage: &mut Stage, node: ProcessId) -> Time {
        let mut clients = std::mem::take(&mut self.relay(node).clients);
        clients.retain(|&link, _| !self.links[link].is_broken);
        let (now, sweep) = (stage.now, stage.now + self.relay(node).response_pacer.delay(stage.instant()));
        let (mut next, mut writes) = (Time::MAX, 0);
        for (&link, client) in &mut clients {
            let is_waiting = self.links[link].taken > 0;
            if is_waiting {
                if now >= client.last_told + ALIVE_INTERVAL {
                    client.unsent.push(Homeward::Alive);
                    client.last_told = now;
                }
                next = next.min(client.last_told + ALIVE_INTERVAL);
            }
            let bytes = 8 * client.unsent.iter().map(Homeward::words).sum::<usize>();
            if bytes > 0 && (sweep == now || !is_waiting || bytes >= AMPLE_BYTES) {
                client.unsent.drain(..).for_each(|frame| self.reply(stage, link, frame));
                writes += 1;
            } else if bytes > 0 {
                next = next.min(sweep);
            }
        }
        let relay = self.relay(node);
        relay.clients = clients;
        if sweep == now {
            relay.response_pacer.record(
                writes,
                relay.grid.write_weight(),
                &relay.round_trip,
                stage.instant(),
            );
        }
        next
    }
}
