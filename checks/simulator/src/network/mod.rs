//! The simulated fabric. It carries out outboxes as endpoints, relays and agents would.
//!
//! This file moves frames. An `endpoint` puts each `queue` on a `link`, straight to the agent or by the `route`
//! through a `relay` and its `gateways`. `service` touches memory, `paths` knows the partitions, `damage` and `spoiling` are what
//! the other faults do, `stalls` and `knocks` are how they are noticed, and `bridges` go round them. `metering` charges each
//! frame to its machines, and shows it to the `meter`.

mod bridges;
mod damage;
mod endpoint;
mod gateways;
mod knocks;
mod link;
pub mod meter;
mod metering;
pub mod paths;
mod queue;
mod relay;
mod route;
mod service;
mod spoiling;
mod stalls;

pub use damage::Farewell;
pub use link::LinkId;
pub use spoiling::Spoiling;

use super::diary::Detail;
use super::stage::{Event, Health, Input, Machine, ProcessId, Stage};
use bridges::Ways;
use farline_protocol::Time;
use farline_protocol::node::RpcId;
use farline_transport::cadence::Callers;
use farline_verbs::Peer;
use farline_verbs::rules::Rule;
use foldhash::HashMap;
use link::{Homeward, Link, Links, Outward, Purpose, Request};
use meter::{Kind, Meter};
use metering::charge;
use paths::Paths;
use queue::{Queue, QueueId};
use relay::Relay;
use route::Route;
use std::net::SocketAddr;
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub enum LinkEvent {
    /// A frame may have reached the agent.
    Outward(LinkId),
    /// A gap in the agent's work has ended.
    Serve(QueueId),
    /// A frame may have reached the endpoint.
    Homeward(LinkId),
    CheckSilence(LinkId),
    DetectStalls(LinkId),
    /// A node's relay may have something to write.
    Relay(ProcessId),
}

#[derive(Debug, Default)]
pub struct Network {
    pub paths: Paths,
    /// It counts only on a site.
    pub meter: Meter,
    /// The kind of each call that it has yet to see answered, and when that was made.
    metered_rpcs: HashMap<RpcId, (Kind, Time)>,
    /// Whether the relays form a grid, however few they are.
    has_grid: bool,
    /// How many faults keep resetting links.
    pub flapping: usize,
    /// How many faults reset the workers' links in bursts.
    pub fraying: usize,
    /// The faults that strike posts, and those that did.
    pub spoilings: Vec<Spoiling>,
    /// The resets that are left of each burst.
    bursts: HashMap<(ProcessId, SocketAddr), u32>,
    /// The address that each endpoint means by a number, and whether that queue shuns the relay.
    destinations: HashMap<(ProcessId, Peer), (SocketAddr, bool)>,
    links: Links,
    /// Every generation of every queue.
    queues: Vec<Queue>,
    latest_queues: HashMap<(ProcessId, Peer), QueueId>,
    direct_links: HashMap<(ProcessId, Peer), LinkId>,
    /// Of the workers that may use a relay, and of the nodes that have been used as one.
    routes: HashMap<ProcessId, Route>,
    relays: HashMap<ProcessId, Relay>,
    /// The relays that write to each agent.
    callers: HashMap<SocketAddr, Callers>,
    ways: HashMap<ProcessId, Ways>,
    knockers: HashMap<ProcessId, knocks::Knocker>,
    /// The latest node at each address. Where there is none, not even a reset comes back.
    listeners: HashMap<SocketAddr, ProcessId>,
    /// The link that each call came on.
    rpcs: Vec<LinkId>,
    /// What waits for a path to heal or a process to wake.
    parked: Vec<LinkEvent>,
}

impl Network {
    pub fn new(has_grid: bool) -> Network {
        Network { has_grid, ..Network::default() }
    }

    pub fn listen(&mut self, address: SocketAddr, node: ProcessId) {
        self.listeners.insert(address, node);
    }

    fn dispatch(&mut self, stage: &mut Stage, id: LinkId, frame: Outward) {
        self.meter_request(stage, id, &frame);
        if let Some(frame) = self.hold_for_handshake(stage, id, frame) {
            self.transmit(stage, id, frame);
        }
    }

    fn transmit(&mut self, stage: &mut Stage, id: LinkId, frame: Outward) {
        let link = &mut self.links[id];
        let drag = self.listeners.get(&link.address).map_or(Duration::ZERO, |&node| {
            if link.purpose == Purpose::ToRelay { stage.relay_drag(node) } else { stage.drag(node) }
        });
        let is_gathered =
            (link.purpose == Purpose::Uplink || stage.site.is_some()) && link.caller_wrote == stage.now;
        let ends = link.ends(stage);
        let left = charge(stage, ends, &mut link.caller_wrote, &frame);
        // What a relay has gathered travels together.
        let arrival = match link.outward.back().filter(|_| is_gathered) {
            Some(&(arrival, _)) => arrival.max(left),
            None => left + crossing(stage, link.purpose, ends) + detour(stage, link) + drag,
        };
        if link.outward.is_empty() {
            stage.schedule(arrival, Event::Link(LinkEvent::Outward(id)));
        }
        link.outward.push_back((arrival, frame));
    }

    pub fn response_rpc(&mut self, stage: &mut Stage, rpc: RpcId, response: Vec<u64>) {
        self.reply(stage, self.rpcs[rpc.0 as usize], Homeward::RpcResponse(rpc, response));
    }

    fn reply(&mut self, stage: &mut Stage, id: LinkId, frame: Homeward) {
        let link = &mut self.links[id];
        let is_gathered = stage.site.is_some() && link.callee_wrote == stage.now;
        let [near, far] = link.ends(stage);
        let left = charge(stage, [far, near], &mut link.callee_wrote, &frame);
        let arrival = match link.homeward.back().filter(|_| is_gathered) {
            Some(&(arrival, _)) => arrival.max(left),
            None => left + crossing(stage, link.purpose, [far, near]) + detour(stage, link),
        };
        if link.homeward.is_empty() {
            stage.schedule(arrival, Event::Link(LinkEvent::Homeward(id)));
        }
        link.homeward.push_back((arrival, frame));
    }

    /// Each of these returns whether it could go on. If not, it is tried again when a fault has changed.
    pub fn handle(&mut self, stage: &mut Stage, event: LinkEvent) {
        let could_go_on = match event {
            LinkEvent::Outward(id) => self.carry_outward(stage, id),
            LinkEvent::Serve(id) => self.serve(stage, id),
            LinkEvent::Homeward(id) => self.carry_homeward(stage, id),
            LinkEvent::CheckSilence(id) => self.check_silence(stage, id),
            LinkEvent::DetectStalls(id) => self.detect_stalls(stage, id),
            LinkEvent::Relay(node) => self.turn_relay(stage, node),
        };
        if !could_go_on {
            self.parked.push(event);
        }
    }

    fn carry_outward(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let is_passable = self.is_passable(stage, id, Paths::carry_requests)
            && (self.links[id].callee.is_some() || self.is_passable(stage, id, Paths::carry_calls));
        let link = &mut self.links[id];
        if link.unread_until > stage.now {
            stage.schedule(link.unread_until, Event::Link(LinkEvent::Outward(id)));
            return true;
        }
        let Some(&listener) = self.listeners.get(&link.address).filter(|_| is_passable) else {
            return link.outward.is_empty();
        };
        let (callee, purpose) = (*link.callee.get_or_insert(listener), link.purpose);
        match stage[callee].health {
            Health::Paused | Health::Stalled => return false,
            Health::Dead => {
                link.outward.clear();
                self.reply(stage, id, Homeward::Refused);
                return true;
            }
            _ => {}
        }
        let (mut accepted, mut read, [near, far]) = (Vec::new(), Time::MAX, self.links[id].ends(stage));
        while let Some((_, frame)) = self.links[id].outward.pop_front_if(|(arrival, _)| *arrival <= stage.now)
        {
            charge(stage, [far, near], &mut read, &frame);
            match frame {
                Outward::Rpc(rpc, message) => stage.give(callee, Input::Rpc(rpc, message)),
                Outward::Ping => self.reply(stage, id, Homeward::Pong),
                Outward::Request(request) if purpose == Purpose::ToRelay || self.links[id].is_to_gateway => {
                    self.forward(stage, callee, id, request)
                }
                Outward::Request(request) => {
                    let Some(request) = self.spoil(stage, callee, id, request) else { continue };
                    accepted.extend((!accepted.contains(&request.queue)).then_some(request.queue));
                    self.accept(stage, callee, request);
                }
            }
        }
        if let Some(&(arrival, _)) = self.links[id].outward.front() {
            stage.schedule(arrival, Event::Link(LinkEvent::Outward(id)));
        }
        accepted.into_iter().for_each(|queue| self.handle(stage, LinkEvent::Serve(queue)));
        true
    }

    fn accept(&mut self, stage: &mut Stage, node: ProcessId, Request { queue, key, body, .. }: Request) {
        // R1: a broken queue is revoked before its successor is served.
        for old in std::mem::take(&mut self.queues[queue].predecessors) {
            if Rule::R1.holds() {
                stage.diary.add(
                    "fabric: broken queue revoked by its successor",
                    self.queues[old].service.is_busy().into(),
                );
                self.queues[old].revoke(&mut self.links);
            }
        }
        if !self.queues[queue].is_revoked {
            let memory = stage[node].memory.clone().expect("only nodes listen");
            let (service, registry) = (&mut self.queues[queue].service, memory.registry());
            if stage.site.is_some() {
                service.accept_whole(stage, node, &registry, key, &body);
            } else {
                service.accept(stage, &registry, key, &body);
            }
        }
    }

    fn serve(&mut self, stage: &mut Stage, id: QueueId) -> bool {
        let queue = &mut self.queues[id];
        let link = queue.last_link();
        let Some(callee) = self.links[link].callee.filter(|&callee| stage[callee].health != Health::Dead)
        else {
            return true;
        };
        if !stage[callee].agent_runs() {
            return false;
        }
        let memory = stage[callee].memory.clone().expect("only nodes listen");
        let due = queue.service.work(stage, callee, &memory.registry());
        if let Some(due) = due.filter(|&due| due != queue.service_due) {
            queue.service_due = due;
            stage.schedule(due, Event::Link(LinkEvent::Serve(id)));
        }
        while let Some(response) = self.queues[id].service.next_response() {
            self.reply(stage, link, Homeward::Response(id, response));
        }
        true
    }

    fn carry_homeward(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let (caller, address) = (self.links[id].caller, self.links[id].address);
        if !self.is_passable(stage, id, Paths::carry_responses) {
            return self.links[id].is_broken;
        }
        let (mut read, ends) = (Time::MAX, self.links[id].ends(stage));
        while let Some((_, frame)) =
            self.links[id].homeward.pop_front_if(|(arrival, _)| *arrival <= stage.now)
        {
            stage.tell(Detail::Frames, format_args!("{caller:?} from {address}: {frame:x?}"));
            self.meter_answer(stage, id, &frame, read != stage.now);
            charge(stage, ends, &mut read, &frame);
            self.deliver(stage, id, frame);
        }
        if let Some(&(arrival, _)) = self.links[id].homeward.front() {
            stage.schedule(arrival, Event::Link(LinkEvent::Homeward(id)));
        }
        true
    }

    /// To be called when a path has healed, or a process's health has changed.
    pub fn try_parked(&mut self, stage: &mut Stage) {
        for event in self.parked.drain(..) {
            let arrival = stage.now + flight(stage, Purpose::Direct);
            stage.schedule(arrival, Event::Link(event));
        }
    }
}

/// What a link's bridge adds to the way of a frame.
fn detour(stage: &mut Stage, link: &Link) -> Duration {
    let Some((_, Some(node))) = link.bridge else { return Duration::ZERO };
    flight(stage, link.purpose) + stage.relay_drag(node)
}

/// How long a frame takes from one machine until the other has it in hand.
fn crossing(stage: &mut Stage, purpose: Purpose, [from, to]: [Machine; 2]) -> Duration {
    match &stage.site {
        Some(site) => site.crossing(from, to, stage.now),
        None => flight(stage, purpose),
    }
}

/// How long a frame is on its way.
fn flight(stage: &mut Stage, purpose: Purpose) -> Duration {
    match purpose {
        Purpose::ToRelay => stage.dice.up_to(stage.weather.step),
        _ => stage.weather.latency / 2 + stage.dice.up_to(stage.weather.latency) + stage.hiccup(),
    }
}
