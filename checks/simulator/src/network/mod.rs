//! The simulated fabric. It carries out outboxes as an endpoint and its agents would.
//!
//! This file moves frames. `link` is one connection, `service` touches memory, `paths` knows the
//! partitions, `damage` is what the other faults do, and `stalls` is how an endpoint notices them.

mod damage;
mod link;
pub mod paths;
mod service;
mod stalls;

pub use damage::Farewell;
pub use link::LinkId;

use super::diary::Detail;
use super::stage::{Event, Health, Input, ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::node::RpcId;
use farline_transport::{SILENCE_LIMIT, WATCH_INTERVAL};
use farline_verbs::outbox::{self, Action, Header};
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Key, Outbox, Peer, Tag};
use foldhash::HashMap;
use link::{Homeward, Link, Links, Outward};
use paths::{Paths, machine_of};
use std::net::SocketAddr;
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub enum LinkEvent {
    /// A frame may have reached the agent.
    Outward(LinkId),
    /// A gap in the agent's work has ended.
    Serve(LinkId),
    /// A frame may have reached the endpoint.
    Homeward(LinkId),
    CheckSilence(LinkId),
    DetectStalls(LinkId),
}

#[derive(Debug, Default)]
pub struct Network {
    pub paths: Paths,
    /// How many faults keep resetting links.
    pub flapping: usize,
    /// How many faults reset the workers' links in bursts.
    pub fraying: usize,
    /// The resets that are left of each queue's burst.
    bursts: HashMap<(ProcessId, Peer), u32>,
    links: Links,
    /// The latest link of each queue.
    queues: HashMap<(ProcessId, Peer), LinkId>,
    /// The latest node at each address. Where there is none, not even a reset comes back.
    listeners: HashMap<SocketAddr, ProcessId>,
    /// The link that each call came on.
    rpcs: Vec<LinkId>,
    /// What waits for a path to heal or a process to wake.
    parked: Vec<LinkEvent>,
}

impl Network {
    pub fn listen(&mut self, address: SocketAddr, node: ProcessId) {
        self.listeners.insert(address, node);
    }

    /// Sends and clears an outbox.
    pub fn send(&mut self, stage: &mut Stage, caller: ProcessId, outbox: &mut Outbox) {
        // Where a WRITE has been lost. All the requests to there were made in ignorance of that.
        let mut failing = Vec::new();
        for (header, body) in outbox.frames() {
            let peer = Peer(header.peer);
            let (address, tag) = (outbox.address(peer), Tag(header.tag));
            stage.tell(Detail::Frames, format_args!("{caller:?} to {address}: {:x} {body:x?}", header.tag));
            let latest = self.queues.get(&(caller, peer)).copied();
            // A flush must never vouch for a WRITE that was lost with its link.
            let lost_write = latest.filter(|&id| self.links[id].is_broken && self.links[id].unflushed);
            if header.kind == Header::REQUEST && (lost_write.is_some() || failing.contains(&peer)) {
                lost_write.into_iter().for_each(|id| self.links[id].unflushed = false);
                failing.push(peer);
                stage.give(
                    caller,
                    Input::Response(tag, Err(Fault::Broken(format!("{address}: lost a WRITE")))),
                );
                continue;
            }
            let id = latest
                .filter(|&id| !self.links[id].is_broken)
                .unwrap_or_else(|| self.open(caller, address, latest));
            self.queues.insert((caller, peer), id);
            self.post(stage, id, header, body);
            self.reset_if_unsteady(stage, id, peer);
        }
        outbox.clear();
    }

    fn open(&mut self, caller: ProcessId, address: SocketAddr, broken: Option<LinkId>) -> LinkId {
        let mut predecessors =
            broken.map_or(Vec::new(), |id| [&self.links[id].predecessors[..], &[id]].concat());
        predecessors.retain(|&id| self.links[id].may_land());
        self.links.add(Link::new(caller, address, predecessors))
    }

    fn post(&mut self, stage: &mut Stage, id: LinkId, header: Header, body: &[u64]) {
        let link = &mut self.links[id];
        if !link.owes_response() {
            link.silent_since = stage.now;
        }
        if !std::mem::replace(&mut link.is_timed, true) {
            stage.schedule(stage.now + SILENCE_LIMIT, Event::Link(LinkEvent::CheckSilence(id)));
        }
        if !std::mem::replace(&mut link.is_watched, true) {
            stage.schedule(stage.now + WATCH_INTERVAL, Event::Link(LinkEvent::DetectStalls(id)));
        }
        let frame = if header.kind == Header::REQUEST {
            let last = outbox::parse(body).flatten().last();
            let ends_in_write = last.is_some_and(|verb| matches!(verb.action, Action::Write { .. }));
            link.owed.push_back((Tag(header.tag), ends_in_write));
            Outward::Request(Key(header.key), body.to_vec())
        } else {
            let rpc = RpcId(self.rpcs.len() as u64);
            self.rpcs.push(id);
            link.rpcs.push((rpc, Tag(header.tag)));
            Outward::Rpc(rpc, body.to_vec())
        };
        self.dispatch(stage, id, frame);
    }

    fn dispatch(&mut self, stage: &mut Stage, id: LinkId, frame: Outward) {
        let link = &mut self.links[id];
        let drag = self.listeners.get(&link.address).map_or(Duration::ZERO, |&node| stage.drag(node));
        let arrival = arrival(stage) + drag;
        if link.outward.is_empty() {
            stage.schedule(arrival, Event::Link(LinkEvent::Outward(id)));
        }
        link.outward.push_back((arrival, frame));
    }

    pub fn response_rpc(&mut self, stage: &mut Stage, rpc: RpcId, response: Vec<u64>) {
        self.reply(stage, self.rpcs[rpc.0 as usize], Homeward::RpcResponse(rpc, response));
    }

    fn reply(&mut self, stage: &mut Stage, id: LinkId, frame: Homeward) {
        let (link, arrival) = (&mut self.links[id], arrival(stage));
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
        };
        if !could_go_on {
            self.parked.push(event);
        }
    }

    fn carry_outward(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let link = &mut self.links[id];
        if link.unread_until > stage.now {
            stage.schedule(link.unread_until, Event::Link(LinkEvent::Outward(id)));
            return true;
        }
        let is_passable = self.paths.carry_requests(stage[link.caller].machine, machine_of(link.address));
        let Some(&listener) = self.listeners.get(&link.address).filter(|_| is_passable) else {
            return link.outward.is_empty();
        };
        let callee = *link.callee.get_or_insert(listener);
        match stage[callee].health {
            Health::Paused => return false,
            Health::Dead => {
                link.revoke();
                self.reply(stage, id, Homeward::Reset);
                return true;
            }
            _ => {}
        }
        let memory = stage[callee].memory.clone().expect("only nodes listen");
        while let Some((_, frame)) = self.links[id].outward.pop_front_if(|(arrival, _)| *arrival <= stage.now)
        {
            match frame {
                Outward::Rpc(rpc, message) => stage.give(callee, Input::Rpc(rpc, message)),
                Outward::Ping => self.reply(stage, id, Homeward::Pong),
                Outward::Request(key, body) => {
                    self.revoke_predecessors(stage, id);
                    self.links[id].service.accept(stage, &memory.registry(), key, &body);
                }
            }
        }
        if let Some(&(arrival, _)) = self.links[id].outward.front() {
            stage.schedule(arrival, Event::Link(LinkEvent::Outward(id)));
        }
        self.serve(stage, id)
    }

    /// R1: a broken queue is revoked before its successor is served.
    fn revoke_predecessors(&mut self, stage: &mut Stage, id: LinkId) {
        for old in std::mem::take(&mut self.links[id].predecessors) {
            if self.links[old].may_land() && Rule::R1.holds() {
                stage.diary.count("fabric: broken queue revoked by its successor");
                self.links[old].revoke();
            }
        }
    }

    fn serve(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let link = &mut self.links[id];
        let Some(callee) = link.callee.filter(|&callee| stage[callee].health != Health::Dead) else {
            return true;
        };
        if stage[callee].health == Health::Paused {
            return false;
        }
        let memory = stage[callee].memory.clone().expect("only nodes listen");
        let due = link.service.work(stage, callee, &memory.registry());
        if let Some(due) = due.filter(|&due| due != link.service_due) {
            link.service_due = due;
            stage.schedule(due, Event::Link(LinkEvent::Serve(id)));
        }
        while let Some(response) = self.links[id].service.next_response() {
            self.reply(stage, id, Homeward::Response(response));
        }
        true
    }

    fn carry_homeward(&mut self, stage: &mut Stage, id: LinkId) -> bool {
        let link = &mut self.links[id];
        if !self.paths.carry_responses(stage[link.caller].machine, machine_of(link.address)) {
            return link.is_broken;
        }
        while let Some((_, frame)) = link.homeward.pop_front_if(|(arrival, _)| *arrival <= stage.now) {
            stage.tell(Detail::Frames, format_args!("{:?} from {}: {frame:x?}", link.caller, link.address));
            link.deliver(stage, frame);
        }
        if let Some(&(arrival, _)) = link.homeward.front() {
            stage.schedule(arrival, Event::Link(LinkEvent::Homeward(id)));
        }
        true
    }

    /// To be called when a path has healed, or a process's health has changed.
    pub fn try_parked(&mut self, stage: &mut Stage) {
        for event in self.parked.drain(..) {
            let arrival = arrival(stage);
            stage.schedule(arrival, Event::Link(event));
        }
    }
}

/// When a frame that leaves now arrives.
fn arrival(stage: &mut Stage) -> Time {
    stage.now + stage.weather.latency / 2 + stage.dice.up_to(stage.weather.latency) + stage.hiccup()
}
