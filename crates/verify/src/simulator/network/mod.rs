//! The simulated fabric. It carries out outboxes as an endpoint and its agents would.
//!
//! This file moves frames. `link` is one connection, `service` touches memory, and `paths` knows the
//! partitions.

mod link;
pub mod paths;
mod service;

use super::diary::Detail;
use super::stage::{Event, Health, Input, ProcessId, Stage};
use farline_fabric::rules::Rule;
use farline_fabric::verbs::{self, Action, Header};
use farline_fabric::{Fault, Key, Outbox, Tag};
use farline_protocol::Time;
use farline_protocol::node::CallId;
use foldhash::HashMap;
use link::{Homeward, Link, Outward};
use paths::{Paths, machine_of};
use std::net::SocketAddr;
use std::time::Duration;

/// A link that owes an answer and says nothing for this long is broken.
const SILENCE_LIMIT: Duration = Duration::from_secs(3);
/// While links flap, one frame in so many has its link reset behind it.
const FLAPPING_RESET_ONE_IN: u32 = 40;
/// While links fray, one of a worker's frames in so many starts a burst of resets on its queue.
const FRAYING_BURST_ONE_IN: u32 = 30;
/// Twice as many resets as a writer bears in one batch, before it asks to join again.
const BURST_RESETS_MAX: u32 = 10;

#[derive(Clone, Copy, Debug)]
pub enum LinkEvent {
    Outward(usize),
    Serve(usize),
    Homeward(usize),
    Watch(usize),
}

#[derive(Debug, Default)]
pub struct Network {
    pub paths: Paths,
    /// How many faults keep resetting links.
    pub flapping: usize,
    /// How many faults reset the workers' links in bursts.
    pub fraying: usize,
    /// The resets that are left of each queue's burst.
    bursts: HashMap<(ProcessId, SocketAddr), u32>,
    links: Vec<Link>,
    /// The latest link of each queue.
    queues: HashMap<(ProcessId, SocketAddr), usize>,
    /// The latest node at each address. Where there is none, not even a reset comes back.
    listeners: HashMap<SocketAddr, ProcessId>,
    /// The link that each call came on.
    calls: Vec<usize>,
    /// What waits for a path to heal or a process to wake.
    parked: Vec<LinkEvent>,
}

impl Network {
    pub fn listen(&mut self, address: SocketAddr, node: ProcessId) {
        self.listeners.insert(address, node);
    }

    /// Sends and clears an outbox.
    pub fn send(&mut self, stage: &mut Stage, caller: ProcessId, outbox: &mut Outbox) {
        let mut untold = Vec::new();
        for (header, body) in outbox.frames() {
            let (address, tag) = (outbox.address(farline_fabric::Peer(header.peer)), Tag(header.tag));
            stage.tell(Detail::Frames, format_args!("{caller:?} to {address}: {:x} {body:x?}", header.tag));
            let latest = self.queues.get(&(caller, address)).copied();
            // A flush must never vouch for a WRITE that was lost with its link.
            let lost_write = latest.filter(|&id| self.links[id].is_broken && self.links[id].unflushed);
            if header.kind == Header::REQUEST && (lost_write.is_some() || untold.contains(&address)) {
                lost_write.into_iter().for_each(|id| self.links[id].unflushed = false);
                untold.push(address);
                stage
                    .give(caller, Input::Answer(tag, Err(Fault::Broken(format!("{address}: lost a WRITE")))));
                continue;
            }
            let id = latest
                .filter(|&id| !self.links[id].is_broken)
                .unwrap_or_else(|| self.open(caller, address, latest));
            self.post(stage, id, header, body);
        }
        outbox.clear();
    }

    fn open(&mut self, caller: ProcessId, address: SocketAddr, broken: Option<usize>) -> usize {
        let mut predecessors =
            broken.map_or(Vec::new(), |id| [&self.links[id].predecessors[..], &[id]].concat());
        predecessors.retain(|&id| self.links[id].may_land());
        self.links.push(Link::new(caller, address, predecessors));
        self.queues.insert((caller, address), self.links.len() - 1);
        self.links.len() - 1
    }

    fn post(&mut self, stage: &mut Stage, id: usize, header: Header, body: &[u64]) {
        let link = &mut self.links[id];
        if !link.owes_answer() {
            link.silent_since = stage.now;
        }
        if !std::mem::replace(&mut link.is_watched, true) {
            stage.schedule(stage.now + SILENCE_LIMIT, Event::Link(LinkEvent::Watch(id)));
        }
        let frame = if header.kind == Header::REQUEST {
            let last = verbs::parse(body).flatten().last();
            link.owed.push_back((
                Tag(header.tag),
                last.is_some_and(|verb| matches!(verb.action, Action::Write { .. })),
            ));
            Outward::Request(Key(header.key), body.to_vec())
        } else {
            let call = CallId(self.calls.len() as u64);
            self.calls.push(id);
            link.calls.push((call, Tag(header.tag)));
            Outward::Call(call, body.to_vec())
        };
        let drag = self.listeners.get(&link.address).map_or(Duration::ZERO, |&node| stage.drag(node));
        let arrival = arrival(stage) + drag;
        if link.outward.is_empty() {
            stage.schedule(arrival, Event::Link(LinkEvent::Outward(id)));
        }
        link.outward.push_back((arrival, frame));
        if self.flapping > 0 && stage.dice.one_in(FLAPPING_RESET_ONE_IN) {
            self.reset(stage, id);
        } else if self.fraying > 0 {
            self.fray(stage, id);
        }
    }

    /// A burst makes a writer join again while an earlier batch is on its way into a cut (R8). And the agent
    /// sits on what it had taken for so long that the writer has come round to that place in its inbox (R1).
    fn fray(&mut self, stage: &mut Stage, id: usize) {
        let Link { caller, address, .. } = self.links[id];
        let resets_left = self.bursts.entry((caller, address)).or_default();
        if *resets_left == 0 && stage[caller].memory.is_none() && stage.dice.one_in(FRAYING_BURST_ONE_IN) {
            *resets_left = stage.dice.u32(1..=BURST_RESETS_MAX);
        }
        if *resets_left > 0 {
            *resets_left -= 1;
            self.reset(stage, id);
            self.links[id].service.stall(stage.now + lingering(stage));
        }
    }

    pub fn answer_call(&mut self, stage: &mut Stage, call: CallId, answer: Vec<u64>) {
        self.reply(stage, self.calls[call.0 as usize], Homeward::CallAnswer(call, answer));
    }

    fn reply(&mut self, stage: &mut Stage, id: usize, frame: Homeward) {
        let (link, arrival) = (&mut self.links[id], arrival(stage));
        if link.homeward.is_empty() {
            stage.schedule(arrival, Event::Link(LinkEvent::Homeward(id)));
        }
        link.homeward.push_back((arrival, frame));
    }

    pub fn handle(&mut self, stage: &mut Stage, event: LinkEvent) {
        let could_go_on = match event {
            LinkEvent::Outward(id) => self.carry_outward(stage, id),
            LinkEvent::Serve(id) => self.serve(stage, id),
            LinkEvent::Homeward(id) => self.carry_homeward(stage, id),
            LinkEvent::Watch(id) => self.watch(stage, id),
        };
        if !could_go_on {
            self.parked.push(event);
        }
    }

    fn carry_outward(&mut self, stage: &mut Stage, id: usize) -> bool {
        let link = &mut self.links[id];
        if link.unread_until > stage.now {
            stage.schedule(link.unread_until, Event::Link(LinkEvent::Outward(id)));
            return true;
        }
        let is_open = self.paths.carry_requests(stage[link.caller].machine, machine_of(link.address));
        let Some(&listener) = self.listeners.get(&link.address).filter(|_| is_open) else {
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
                Outward::Call(call, message) => stage.give(callee, Input::Call(call, message)),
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
    fn revoke_predecessors(&mut self, stage: &mut Stage, id: usize) {
        for old in std::mem::take(&mut self.links[id].predecessors) {
            if self.links[old].may_land() && Rule::R1.holds() {
                stage.diary.count("fabric: broken queue revoked by its successor");
                self.links[old].revoke();
            }
        }
    }

    fn serve(&mut self, stage: &mut Stage, id: usize) -> bool {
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
        while let Some(answer) = self.links[id].service.next_answer() {
            self.reply(stage, id, Homeward::Answer(answer));
        }
        true
    }

    fn carry_homeward(&mut self, stage: &mut Stage, id: usize) -> bool {
        let link = &mut self.links[id];
        if !self.paths.carry_answers(stage[link.caller].machine, machine_of(link.address)) {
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

    fn watch(&mut self, stage: &mut Stage, id: usize) -> bool {
        let link = &mut self.links[id];
        // A process that was itself away does not blame the link.
        let limit = link.silent_since.max(stage[link.caller].woke) + SILENCE_LIMIT;
        if !link.owes_answer() || stage[link.caller].health == Health::Dead {
            link.is_watched = false;
        } else if !stage[link.caller].thread_runs() {
            return false;
        } else if limit > stage.now {
            stage.schedule(limit, Event::Link(LinkEvent::Watch(id)));
        } else {
            stage.diary.count("fabric: link broken by silence");
            link.fail(stage, "silent");
            link.lose_suffix(stage);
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

    /// A link with something under way, or else any.
    pub fn busy_link(&self, stage: &mut Stage) -> Option<usize> {
        let open = || (0..self.links.len()).filter(|&id| !self.links[id].is_broken);
        let busy: Vec<_> = open().filter(|&id| self.links[id].may_land()).collect();
        stage.dice.choice(if busy.is_empty() { open().collect() } else { busy })
    }

    /// Holds up one link: its requests, the agent's work on it, or its answers.
    pub fn lag(&mut self, stage: &mut Stage, id: usize, until: Time) {
        let link = &mut self.links[id];
        stage
            .tell(Detail::Faults, format_args!("{:?} to {} lags until {until:?}", link.caller, link.address));
        match (stage.dice.u8(..3), link.outward.front_mut(), link.homeward.front_mut()) {
            (0, Some((arrival, _)), _) | (1, _, Some((arrival, _))) => *arrival = until.max(*arrival),
            _ => {
                link.service.stall(until);
                link.unread_until = link.unread_until.max(until);
            }
        }
    }

    /// Breaks a link. The endpoint learns of it at once, and a first part of its frames may yet land.
    pub fn reset(&mut self, stage: &mut Stage, id: usize) {
        let link = &mut self.links[id];
        stage.tell(Detail::Faults, format_args!("{:?} to {} is reset", link.caller, link.address));
        stage.diary.count("fabric: link reset");
        link.fail(stage, "reset");
        link.lose_suffix(stage);
        if stage.dice.bool() {
            link.service
                .stall(stage.now + stage.dice.time(stage.weather.latency, 30 * stage.weather.latency));
        }
    }

    /// A process stops in the middle of sending, so some of its frames leave only when it wakes.
    pub fn interrupt(&mut self, stage: &mut Stage, process: ProcessId, until: Time) {
        for link in self.links.iter_mut().filter(|link| link.caller == process) {
            let sent = stage.dice.usize(..=link.outward.len());
            link.outward.range_mut(sent..).for_each(|(arrival, _)| *arrival = until.max(*arrival));
        }
    }

    /// The agents take what a process has sent, but each leaves it undone until some moment after `until`.
    pub fn strand(&mut self, stage: &mut Stage, process: ProcessId, until: Time) {
        for link in self.links.iter_mut().filter(|link| link.caller == process) {
            link.service.stall(until + lingering(stage));
        }
    }

    /// Ends a process and closes its links. If its machine has gone dark, nobody is told.
    pub fn bury(&mut self, stage: &mut Stage, process: ProcessId, is_dark: bool) {
        stage[process].health = Health::Dead;
        for id in 0..self.links.len() {
            let link = &mut self.links[id];
            if link.caller == process {
                link.is_broken = true;
                link.lose_suffix(stage);
            } else if link.callee == Some(process) && !link.is_broken {
                link.homeward.truncate(stage.dice.usize(..=link.homeward.len()));
                if !is_dark {
                    self.reply(stage, id, Homeward::Reset);
                }
            }
        }
        self.listeners.retain(|_, &mut listener| !(is_dark && listener == process));
        self.try_parked(stage);
    }
}

/// When a frame that leaves now arrives.
fn arrival(stage: &mut Stage) -> Time {
    stage.now + stage.weather.latency / 2 + stage.dice.up_to(stage.weather.latency) + stage.hiccup()
}

/// As long as a busy writer takes for a few batches, or for a few dozen.
fn lingering(stage: &mut Stage) -> Duration {
    stage.dice.time(10 * stage.weather.latency, 300 * stage.weather.latency)
}
