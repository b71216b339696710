//! A node's relay. It gathers its machine's requests on one uplink to each agent, and writes them when the
//! shipped [`Pacer`] says so. It stops when its process does.

use super::link::{Homeward, Link, LinkId, Outward, Purpose, Request};
use super::queue::QueueId;
use super::{LinkEvent, Network};
use crate::stage::{Event, Health, ProcessId, Stage};
use farline_protocol::Time;
use farline_transport::ALIVE_INTERVAL;
use farline_transport::cadence::Cadence;
use farline_transport::pacing::{AMPLE_BYTES, Pacer, RESPONSE_WRITES_PER_SECOND, UPLINK_WRITES_PER_SECOND};
use farline_verbs::Fault;
use std::collections::BTreeMap;
use std::net::SocketAddr;

#[derive(Debug)]
pub struct Relay {
    uplinks: BTreeMap<SocketAddr, Uplink>,
    clients: BTreeMap<LinkId, Client>,
    uplink_pacer: Pacer,
    response_pacer: Pacer,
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
    /// When it asked to be counted, and how many responses come before that one.
    timed: Option<(Time, usize)>,
}

#[derive(Debug)]
struct Client {
    unsent: Vec<Homeward>,
    last_told: Time,
}

impl Network {
    fn relay(&mut self, node: ProcessId) -> &mut Relay {
        self.relays.get_mut(&node).expect("a relay starts with its first request")
    }

    /// Takes a request from an endpoint.
    pub(super) fn forward(&mut self, stage: &mut Stage, node: ProcessId, request: Request) {
        let relay = self.relays.entry(node).or_insert_with(|| Relay {
            uplinks: BTreeMap::new(),
            clients: BTreeMap::new(),
            uplink_pacer: Pacer::new(UPLINK_WRITES_PER_SECOND, stage.instant()),
            response_pacer: Pacer::new(RESPONSE_WRITES_PER_SECOND, stage.instant()),
            due: Time::MAX,
            uplinks_due: Time::MAX,
        });
        let (id, queue) = (request.queue, &self.queues[request.queue]);
        // Its endpoint fails the request itself, when it hears that the uplink has broken.
        if queue.is_revoked || queue.uplink.is_some_and(|uplink| self.links[uplink].is_broken) {
            return;
        }
        relay.clients.entry(queue.link).or_insert(Client { unsent: Vec::new(), last_told: stage.now });
        relay.uplinks_due = Time::ZERO;
        let address = queue.address;
        let link = relay.uplinks.get(&address).map(|uplink| uplink.link);
        let link = link.unwrap_or_else(|| self.open(stage, Purpose::Uplink, node, address));
        let uplink = self.relay(node).uplinks.entry(address).or_insert_with(|| Uplink {
            link,
            unsent: Vec::new(),
            unsent_words: 0,
            cadence: Cadence::new(stage.instant()),
            timed: None,
        });
        uplink.cadence.is_pressing |= request.is_pressing;
        let frame = Outward::Request(request);
        uplink.unsent_words += frame.words();
        uplink.unsent.push(frame);
        self.watch(stage, link);
        if self.queues[id].uplink.replace(link).is_none() {
            let is_shared = self.links[link].queues.iter().any(|&other| !self.queues[other].is_broken);
            stage.diary.add("relay: queues share an uplink", is_shared.into());
            self.links[link].queues.push(id);
        }
        let queue = &mut self.queues[id];
        queue.set_forwarded(&mut self.links, queue.forwarded + 1);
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
        let Link { caller: node, address, .. } = self.links[uplink];
        if let Some(Uplink { timed, cadence, .. }) = self.relay(node).uplinks.get_mut(&address) {
            match timed.take() {
                Some((asked, 0)) => cadence.note_trip(stage.now - asked),
                later => *timed = later.map(|(asked, before)| (asked, before - 1)),
            }
        }
        let queue = &mut self.queues[id];
        if !queue.is_revoked {
            queue.set_forwarded(&mut self.links, queue.forwarded - 1);
            self.relay(node).uplink_pacer.count_responses(1, stage.instant());
            self.tell_client(stage, node, id, Homeward::Response(id, outcome));
        }
    }

    /// When an uplink breaks, so does every queue on it.
    pub(super) fn lose_uplink(&mut self, stage: &mut Stage, id: LinkId) {
        let Link { caller: node, address, .. } = self.links[id];
        if self.relay(node).uplinks.get(&address).is_some_and(|uplink| uplink.link == id) {
            stage.diary.count("relay: an uplink breaks");
            self.relay(node).uplinks.remove(&address);
            self.relay(node).uplinks_due = Time::ZERO;
            for queue in self.links[id].queues.clone() {
                self.queues[queue].set_forwarded(&mut self.links, 0);
                self.tell_client(stage, node, queue, Homeward::QueueBroken(queue));
            }
        }
    }

    fn tell_client(&mut self, stage: &mut Stage, node: ProcessId, queue: QueueId, frame: Homeward) {
        let link = self.queues[queue].link;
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
        for (&address, uplink) in relay.uplinks.iter_mut().filter(|(_, uplink)| !uplink.unsent.is_empty()) {
            let due = uplink.cadence.due(instant + (sweep - now), relay.uplink_pacer.round_trip());
            let due = now + due.saturating_duration_since(instant);
            if due <= now || 8 * uplink.unsent_words >= AMPLE_BYTES {
                uplink.unsent_words = 0;
                if uplink.cadence.write(instant, sweep == now) {
                    // A real relay hears this a round trip later, with the responses.
                    uplink.cadence.callers =
                        self.callers.entry(address).or_default().count(node.0 as u64, instant);
                    uplink.timed = uplink.timed.or(Some((now, self.links[uplink.link].forwarded.saturating_sub(uplink.unsent.len()))));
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
            let outstanding =
                self.relays[&node].uplinks.values().map(|uplink| self.links[uplink.link].forwarded).sum();
            let relay = self.relay(node);
            relay.uplink_pacer.record(writes.len() as u32, stage.instant());
            relay.uplink_pacer.time(outstanding, stage.instant());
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
            let is_waiting = self.links[link].forwarded > 0;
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
            relay.response_pacer.record(writes, stage.instant());
        }
        next
    }
}
