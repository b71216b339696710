//! The stewards of the nodes, and the pipes to them. This follows the client library and a steward's thread.
//!
//! A steward is a process of its own here, which shares its node's health. It also has faults of its own, which strike
//! as it begins a step of a commit: it stands still, or starts afresh.

use super::dice::millis;
use super::faults::Remedy;
use super::network::Farewell;
use super::stage::{Health, Input, ProcessId};
use super::world::World;
use farline_protocol::Time;
use farline_protocol::client::steward::{Steward, WorkerId};
use farline_protocol::client::{ClientEngine, CommitStep, Leave};
use farline_protocol::wire::steward::{Duty, Mail, message_words};
use farline_transport::RELAY_RETRY_AFTER;
use farline_verbs::Outbox;
use std::collections::BTreeMap;
use std::time::Duration;

/// So many times in a run a steward has a fault of its own, at one in so many of its steps, and ten times as often while a pipe is full.
const FAULTS_MAX: usize = 3;
const FAULT_ONE_IN: u32 = 60;
/// One pipe in so many has room for only a few messages, so that rule S2 is needed.
const NARROW_ONE_IN: u32 = 4;

/// One direction of a pipe.
#[derive(Debug, Default)]
struct Stream {
    /// What its writer has yet to write. That is lost with the writer.
    unwritten: Vec<u64>,
    written: Vec<u64>,
    /// The part of a message that its reader has.
    read: Vec<u64>,
}

impl Stream {
    /// Returns whether anything has been written.
    fn write(&mut self, mail: &mut Mail, room: usize) -> bool {
        mail.move_to(&mut self.unwritten);
        let count = self.unwritten.len().min(room.saturating_sub(self.written.len()));
        self.written.extend(self.unwritten.drain(..count));
        count > 0
    }

    fn next_message(&mut self) -> Option<Vec<u64>> {
        self.read.append(&mut self.written);
        let words = message_words(*self.read.first()?);
        (words <= self.read.len()).then(|| self.read.drain(..words).collect())
    }
}

#[derive(Debug)]
struct Pipe {
    steward: ProcessId,
    id: WorkerId,
    room: usize,
    to_steward: Stream,
    to_worker: Stream,
}

#[derive(Debug)]
struct Post {
    node: ProcessId,
    duty: Duty,
    steward: Steward,
    engine: ClientEngine,
    outbox: Outbox,
    /// Until when its own thread stands still.
    frozen_until: Time,
}

#[derive(Debug, Default)]
pub struct Stewards {
    posts: BTreeMap<ProcessId, Post>,
    /// By their workers.
    pipes: BTreeMap<(ProcessId, Duty), Pipe>,
    next_calls: BTreeMap<(ProcessId, Duty), Time>,
    faults: usize,
}

impl Stewards {
    pub fn has(&self, id: ProcessId) -> bool {
        self.posts.contains_key(&id)
    }
}

impl World {
    /// To be called after anything that may have changed a node's health.
    pub fn follow_nodes(&mut self) {
        for id in Vec::from_iter(self.stewards.posts.keys().copied()) {
            let Post { node, frozen_until, .. } = self.stewards.posts[&id];
            let health = match self.stage[node].health {
                Health::Dead => Health::Dead,
                _ if self.stage.now < frozen_until => Health::Paused,
                Health::Stuck => Health::Running,
                health => health,
            };
            if health == Health::Dead {
                self.bury_steward(id);
            } else if self.stage[id].health != health {
                let has_stood_still = !self.stage[id].thread_runs();
                self.stage[id].health = health;
                self.stage[id].woke = if has_stood_still { self.stage.now } else { self.stage[id].woke };
                self.stage.rouse(id);
            }
        }
    }

    fn bury_steward(&mut self, id: ProcessId) {
        self.network.bury(&mut self.stage, id, Farewell::Reset);
        self.stewards.posts.remove(&id);
        let pipes = self.stewards.pipes.iter().filter(|(_, pipe)| pipe.steward == id);
        pipes.for_each(|(&(worker, _), _)| self.stage.rouse(worker));
    }

    fn open_pipe(&mut self, worker: ProcessId, node: ProcessId, duty: Duty) {
        let known = self.stewards.posts.iter().find(|(_, post)| (post.node, post.duty) == (node, duty));
        let steward = known.map(|(&id, _)| id).unwrap_or_else(|| {
            let (id, member) = (self.stage.spawn(self.stage[node].machine, None), &self.hosts[&node].member);
            let mut engine = ClientEngine::new(self.stage.dice.u64(..)).on_machine(member.machine.clone());
            engine.introduce(vec![member.address]);
            engine.keep_to_history();
            let (steward, outbox) = (Steward::new(duty), Outbox::default());
            self.stewards
                .posts
                .insert(id, Post { node, duty, steward, engine, outbox, frozen_until: Time::ZERO });
            id
        });
        let id = self.stewards.posts.get_mut(&steward).expect("it is there now").steward.admit();
        let room = if self.stage.dice.one_in(NARROW_ONE_IN) { self.stage.dice.usize(4..40) } else { 1 << 15 };
        let (to_steward, to_worker) = Default::default();
        self.stewards.pipes.insert((worker, duty), Pipe { steward, id, room, to_steward, to_worker });
    }

    /// Before a worker's turn: gives it what its stewards have written, and says what it may entrust.
    pub fn prepare_pipes(&mut self, id: ProcessId) {
        let relay = self.network.relay_in_use(&mut self.stage, id);
        let node = self.hosts.values().find(|host| Some(host.member.address) == relay).map(|host| host.id);
        for duty in Duty::ALL {
            let worker = self.workers.get_mut(&id).expect("a process that runs is alive");
            if let Some(pipe) = self.stewards.pipes.get_mut(&(id, duty)) {
                if !pipe.to_worker.written.is_empty() {
                    self.network.hear_of_relay(&self.stage, id);
                }
                while let Some(message) = pipe.to_worker.next_message() {
                    worker.engine.on_steward_message(&message);
                }
                if !self.stewards.posts.contains_key(&pipe.steward) {
                    self.stage
                        .diary
                        .add("steward: gone with a worker's updates", worker.engine.needs_pipe(duty).into());
                    worker.engine.on_pipe_closed(duty);
                    self.stewards.pipes.remove(&(id, duty));
                } else if !pipe.to_worker.unwritten.is_empty() {
                    self.stage.rouse(pipe.steward);
                }
            }
            let leave = if worker.number % 4 == 3 { Leave::WhereItGains } else { Leave::All };
            let post = self.stewards.pipes.get(&(id, duty)).map(|pipe| &self.stewards.posts[&pipe.steward]);
            let is_usable = node.is_some() && post.is_none_or(|post| Some(post.node) == node);
            worker.engine.pipe(duty).leave = if is_usable { leave } else { Leave::None };
            let next_call = self.stewards.next_calls.entry((id, duty)).or_default();
            if let (Some(node), None) = (node.filter(|&it| self.stage[it].agent_runs()), post)
                && self.stage.now >= *next_call
                && worker.engine.pipe(duty).is_wanted
            {
                *next_call = self.stage.now + RELAY_RETRY_AFTER;
                worker.engine.on_pipe_opened(duty);
                self.open_pipe(id, node, duty);
            }
        }
    }

    /// After a worker's turn. If a stop waits for one of its commits, that may come in the middle of handing updates over.
    pub fn write_pipes(&mut self, id: ProcessId) {
        let worker = self.workers.get_mut(&id).expect("it has just run");
        for duty in Duty::ALL {
            let Some(pipe) = self.stewards.pipes.get_mut(&(id, duty)) else { continue };
            let mut room = usize::MAX;
            worker.engine.pipe(duty).mail.move_to(&mut pipe.to_steward.unwritten);
            if !pipe.to_steward.unwritten.is_empty()
                && worker.engine.needs_pipe(duty)
                && self.traps.iter().any(|trap| trap.worker == worker.number)
                && self.stage.dice.bool()
            {
                self.stage.diary.count("steward: a worker stops in mid-handover");
                worker.steps_begun.extend(CommitStep::ALL);
                room =
                    pipe.to_steward.written.len() + self.stage.dice.usize(..pipe.to_steward.unwritten.len());
            }
            if pipe.to_steward.write(&mut Mail::default(), room) {
                self.stage.rouse(pipe.steward);
            }
        }
    }

    pub fn run_steward(&mut self, id: ProcessId) -> Result<(), super::Violation> {
        let World { stewards: Stewards { posts, pipes, .. }, stage, network, workers, config_store, .. } =
            self;
        let Post { steward, engine, outbox, duty, .. } = posts.get_mut(&id).expect("it runs");
        if engine.needs_introduction() {
            let responses = config_store.is_reached(&network.paths, stage[id].machine);
            engine.introduce(if responses { config_store.holds.addresses() } else { Vec::new() });
        }
        while let Some(input) = stage[id].inputs.pop_front() {
            let Input::Response(tag, result) = input else { unreachable!("only nodes are sent {input:?}") };
            engine.on_response(tag, result.as_deref().map_err(Clone::clone));
        }
        let (now, mut own) = (stage.clock(id), BTreeMap::new());
        for (&(worker, _), pipe) in pipes.iter_mut().filter(|(_, pipe)| pipe.steward == id) {
            while let Some(message) = pipe.to_steward.next_message() {
                steward
                    .take(engine, now, pipe.id, &message)
                    .map_err(|why| format!("{worker:?} is broken: {why}"))?;
            }
            if workers.contains_key(&worker) {
                _ = own.insert(pipe.id, (worker, pipe))
            } else {
                steward.dismiss(pipe.id)
            }
        }
        let mut write = |id: WorkerId, mail: &mut Mail| {
            let (worker, pipe) = own.get_mut(&id).expect("nothing is written to one that has gone");
            if pipe.to_worker.write(mail, pipe.room) {
                stage.rouse(*worker);
            }
            stage.diary.add("steward: a pipe is full", (!pipe.to_worker.unwritten.is_empty()).into());
            pipe.to_worker.unwritten.len()
        };
        steward.turn(engine, now, &mut write);
        let wake = engine.drive(now, outbox).min(steward.turn(engine, now, &mut write));
        stage.set_alarm(id, wake.min(now + Duration::from_secs(1)));
        let (steps, duty) = (Vec::from_iter(engine.steps_begun()), *duty);
        let concerned =
            Vec::from_iter(own.values().map(|it| it.0).filter(|it| workers[it].engine.needs_pipe(duty)));
        stage.diary.add(
            "steward: a step is taken for several workers",
            (!steps.is_empty() && concerned.len() > 1).into(),
        );
        pipes.retain(|(worker, _), pipe| pipe.steward != id || workers.contains_key(worker));
        if let Some(known) = engine.description() {
            network.introduce(stage, id, &known.map);
            network.follow_map(stage, id, &known.map);
        }
        network.send(stage, id, outbox);
        if engine.went_back().is_some() {
            self.bury_steward(id);
        } else if !steps.is_empty() {
            for worker in concerned {
                if self.stage[worker].health == Health::Running {
                    self.workers.get_mut(&worker).expect("it is alive").steps_begun.clone_from(&steps);
                    self.spring_trap(worker);
                }
            }
            self.strike_steward(id);
        }
        Ok(())
    }

    fn strike_steward(&mut self, id: ProcessId) {
        let is_full =
            self.stewards.pipes.values().any(|it| it.steward == id && !it.to_worker.unwritten.is_empty());
        let one_in = if is_full { FAULT_ONE_IN / 10 } else { FAULT_ONE_IN };
        if !self.is_loaded || self.stewards.faults == FAULTS_MAX || !self.stage.dice.one_in(one_in) {
            return;
        }
        self.stewards.faults += 1;
        let until = self.stage.now + self.stage.dice.time(millis(50), millis(4000));
        self.watch.disturb(self.stage.now);
        self.watch.stopped(id, self.stage.now..until);
        if self.stage.dice.one_in(3) {
            self.stage.diary.count("fault: steward started afresh");
            return self.bury_steward(id);
        }
        self.stage.diary.count("fault: steward stood still");
        self.network.interrupt(&mut self.stage, id, until);
        self.stewards.posts.get_mut(&id).expect("it has just run").frozen_until = until;
        self.heal_at(until, Remedy::Wake(id));
    }
}
