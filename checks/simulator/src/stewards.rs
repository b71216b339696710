//! The stewards of the nodes, and the pipes to them. This follows the client library and a steward's thread.
//!
//! A steward is a process of its own here, which shares its node's health. It also has faults of its own, which strike
//! as it begins a step of a commit: it stands still, or starts afresh.

use super::Violation;
use super::dice::millis;
use super::faults::Remedy;
use super::host::Host;
use super::network::{Farewell, Network};
use super::stage::{Health, Input, ProcessId, Stage};
use super::world::World;
use farline_protocol::Time;
use farline_protocol::client::steward::{Steward, WorkerId};
use farline_protocol::client::{ClientEngine, CommitStep, Leave};
use farline_protocol::wire::steward::{Duty, Mail, message_words};
use farline_transport::RELAY_RETRY_AFTER;
use farline_verbs::Outbox;
use std::collections::BTreeMap;
use std::net::SocketAddr;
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
    /// Whether no pipe is narrow.
    have_room: bool,
}

impl Stewards {
    /// Those of a fleet, whose pipes are as wide as real ones.
    pub fn with_room() -> Stewards {
        Stewards { have_room: true, ..Stewards::default() }
    }

    pub fn has(&self, id: ProcessId) -> bool {
        self.posts.contains_key(&id)
    }

    /// To be called after anything that may have changed a node's health.
    pub fn follow_nodes(&mut self, stage: &mut Stage, network: &mut Network) {
        for id in Vec::from_iter(self.posts.keys().copied()) {
            let Post { node, frozen_until, .. } = self.posts[&id];
            let health = match stage[node].health {
                Health::Dead => Health::Dead,
                _ if stage.now < frozen_until => Health::Paused,
                Health::Stuck => Health::Running,
                health => health,
            };
            if health == Health::Dead {
                self.bury(stage, network, id);
            } else if stage[id].health != health {
                let has_stood_still = !stage[id].thread_runs();
                stage[id].health = health;
                stage[id].woke = if has_stood_still { stage.now } else { stage[id].woke };
                stage.rouse(id);
            }
        }
    }

    fn bury(&mut self, stage: &mut Stage, network: &mut Network, id: ProcessId) {
        network.bury(stage, id, Farewell::Reset);
        self.posts.remove(&id);
        let pipes = self.pipes.iter().filter(|(_, pipe)| pipe.steward == id);
        pipes.for_each(|(&(worker, _), _)| stage.rouse(worker));
    }

    fn open_pipe(&mut self, stage: &mut Stage, worker: ProcessId, host: &Host, duty: Duty) {
        let (node, member) = (host.id, &host.member);
        let known = self.posts.iter().find(|(_, post)| (post.node, post.duty) == (node, duty));
        let steward = known.map(|(&id, _)| id).unwrap_or_else(|| {
            let id = stage.spawn(stage[node].machine, None);
            let mut engine = ClientEngine::new(stage.dice.u64(..)).on_machine(member.machine.clone());
            engine.introduce(vec![member.address]);
            engine.keep_to_history();
            let (steward, outbox) = (Steward::new(duty), Outbox::default());
            self.posts.insert(id, Post { node, duty, steward, engine, outbox, frozen_until: Time::ZERO });
            id
        });
        let id = self.posts.get_mut(&steward).expect("it is there now").steward.admit();
        let is_narrow = !self.have_room && stage.dice.one_in(NARROW_ONE_IN);
        let room = if is_narrow { stage.dice.usize(4..40) } else { 1 << 15 };
        let (to_steward, to_worker) = Default::default();
        self.pipes.insert((worker, duty), Pipe { steward, id, room, to_steward, to_worker });
    }

    /// Before a worker's turn: gives it what its stewards have written, and says what it may entrust.
    pub fn prepare_pipes(
        &mut self,
        stage: &mut Stage,
        network: &mut Network,
        hosts: &BTreeMap<ProcessId, Host>,
        (id, engine): (ProcessId, &mut ClientEngine),
        leave: Leave,
    ) {
        let relay = network.relay_in_use(stage, id);
        let host = hosts.values().find(|host| Some(host.member.address) == relay);
        for duty in Duty::ALL {
            if let Some(pipe) = self.pipes.get_mut(&(id, duty)) {
                if !pipe.to_worker.written.is_empty() {
                    network.hear_of_relay(stage, id);
                }
                while let Some(message) = pipe.to_worker.next_message() {
                    engine.on_steward_message(&message);
                }
                if !self.posts.contains_key(&pipe.steward) {
                    stage.diary.add("steward: gone with a worker's updates", engine.needs_pipe(duty).into());
                    engine.on_pipe_closed(duty);
                    self.pipes.remove(&(id, duty));
                } else if !pipe.to_worker.unwritten.is_empty() {
                    stage.rouse(pipe.steward);
                }
            }
            let post = self.pipes.get(&(id, duty)).map(|pipe| &self.posts[&pipe.steward]);
            let is_usable = host.is_some_and(|host| post.is_none_or(|post| post.node == host.id));
            engine.pipe(duty).leave = if is_usable { leave } else { Leave::None };
            let next_call = self.next_calls.entry((id, duty)).or_default();
            if let (Some(host), None) = (host.filter(|it| stage[it.id].agent_runs()), post)
                && stage.now >= *next_call
                && engine.pipe(duty).is_wanted
            {
                *next_call = stage.now + RELAY_RETRY_AFTER;
                engine.on_pipe_opened(duty);
                self.open_pipe(stage, id, host, duty);
            }
        }
    }

    /// After a worker's turn. If it `may_stop`, that may come in the middle of handing updates over. Returns whether it has.
    pub fn write_pipes(
        &mut self,
        stage: &mut Stage,
        id: ProcessId,
        engine: &mut ClientEngine,
        may_stop: bool,
    ) -> bool {
        let mut has_stopped = false;
        for duty in Duty::ALL {
            let Some(pipe) = self.pipes.get_mut(&(id, duty)) else { continue };
            let mut room = usize::MAX;
            engine.pipe(duty).mail.move_to(&mut pipe.to_steward.unwritten);
            if !pipe.to_steward.unwritten.is_empty()
                && engine.needs_pipe(duty)
                && may_stop
                && stage.dice.bool()
            {
                stage.diary.count("steward: a worker stops in mid-handover");
                has_stopped = true;
                room = pipe.to_steward.written.len() + stage.dice.usize(..pipe.to_steward.unwritten.len());
            }
            if pipe.to_steward.write(&mut Mail::default(), room) {
                stage.rouse(pipe.steward);
            }
        }
        has_stopped
    }

    /// Takes a steward's turn, and returns the steps of commits that it has begun.
    pub fn run(
        &mut self,
        stage: &mut Stage,
        network: &mut Network,
        id: ProcessId,
        look_up: impl FnOnce(&Stage, &Network) -> Vec<SocketAddr>,
        is_alive: impl Fn(ProcessId) -> bool,
    ) -> Result<Vec<CommitStep>, Violation> {
        let Post { steward, engine, outbox, .. } = self.posts.get_mut(&id).expect("it runs");
        if engine.needs_introduction() {
            engine.introduce(look_up(stage, network));
        }
        while let Some(input) = stage[id].inputs.pop_front() {
            let Input::Response(tag, result) = input else { unreachable!("only nodes are sent {input:?}") };
            engine.on_response(tag, result.as_deref().map_err(Clone::clone));
        }
        let (now, mut own, mut gone) = (stage.clock(id), BTreeMap::new(), Vec::new());
        for (&key @ (worker, _), pipe) in self.pipes.iter_mut().filter(|(_, pipe)| pipe.steward == id) {
            while let Some(message) = pipe.to_steward.next_message() {
                steward
                    .take(engine, now, pipe.id, &message)
                    .map_err(|why| format!("{worker:?} is broken: {why}"))?;
            }
            if is_alive(worker) {
                own.insert(pipe.id, (worker, pipe));
            } else {
                steward.dismiss(pipe.id);
                gone.push(key);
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
        gone.iter().for_each(|key| _ = self.pipes.remove(key));
        if let Some(known) = engine.description() {
            network.introduce(stage, id, &known.map);
            network.follow_map(stage, id, &known.map);
        }
        network.send(stage, id, outbox);
        if engine.went_back().is_some() {
            self.bury(stage, network, id);
            return Ok(Vec::new());
        }
        Ok(engine.steps_begun().collect())
    }
}

impl World {
    pub fn prepare_pipes(&mut self, id: ProcessId) {
        let worker = self.workers.get_mut(&id).expect("a process that runs is alive");
        let leave = if worker.number % 4 == 3 { Leave::WhereItGains } else { Leave::All };
        self.stewards.prepare_pipes(
            &mut self.stage,
            &mut self.network,
            &self.hosts,
            (id, &mut worker.engine),
            leave,
        );
    }

    /// A stop that waits for one of the worker's commits may strike here.
    pub fn write_pipes(&mut self, id: ProcessId) {
        let worker = self.workers.get_mut(&id).expect("it has just run");
        let may_stop = self.traps.iter().any(|trap| trap.worker == worker.number);
        if self.stewards.write_pipes(&mut self.stage, id, &mut worker.engine, may_stop) {
            worker.steps_begun.extend(CommitStep::ALL);
        }
    }

    /// So it may at a step that the steward takes for that worker.
    pub fn run_steward(&mut self, id: ProcessId) -> Result<(), Violation> {
        let World { stewards, stage, network, workers, config_store, .. } = self;
        let look_up = |stage: &Stage, network: &Network| {
            let responds = config_store.is_reached(&network.paths, stage[id].machine);
            if responds { config_store.holds.addresses() } else { Vec::new() }
        };
        let steps = stewards.run(stage, network, id, look_up, |worker| workers.contains_key(&worker))?;
        if steps.is_empty() {
            return Ok(());
        }
        let own = stewards.pipes.iter().filter(|(_, pipe)| pipe.steward == id).map(|(&key, _)| key);
        let concerned = Vec::from_iter(own.filter(|(worker, duty)| workers[worker].engine.needs_pipe(*duty)));
        stage.diary.add("steward: a step is taken for several workers", (concerned.len() > 1).into());
        for (worker, _) in concerned {
            if self.stage[worker].health == Health::Running {
                self.workers.get_mut(&worker).expect("it is alive").steps_begun.clone_from(&steps);
                self.spring_trap(worker);
            }
        }
        self.strike_steward(id);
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
            return self.stewards.bury(&mut self.stage, &mut self.network, id);
        }
        self.stage.diary.count("fault: steward stood still");
        self.network.interrupt(&mut self.stage, id, until);
        self.stewards.posts.get_mut(&id).expect("it has just run").frozen_until = until;
        self.heal_at(until, Remedy::Wake(id));
    }
}
