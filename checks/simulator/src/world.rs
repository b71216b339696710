//! All the processes of a run, and the loop that gives each its turn.

use super::Violation;
use super::audit::{Cuts, GivenUp, Store, Unsettled};
use super::config_store::ConfigStore;
use super::diary::{Detail, Diary};
use super::dice::Dice;
use super::disks::{Darkness, Disks};
use super::faults::Trap;
use super::faults::script::Script;
use super::host::Host;
use super::network::{Farewell, Network, paths};
use super::plan::{Habits, Plan};
use super::progress::{PATROL_INTERVAL, Watch};
use super::stage::{Event, Machine, ProcessId, Stage};
use super::stewards::Stewards;
use super::worker::Worker;
use super::workload::Workload;
use farline_history::History;
use farline_protocol::Time;
use farline_protocol::map::{Map, Member, Predecessor};
use farline_protocol::model::ids::NodeId;
use farline_protocol::node::Settings;
use farline_protocol::wire::message::{Command, Request};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// Far more than any run needs, unless its processes keep each other busy for nothing.
const EVENTS_MAX: u64 = 20_000_000;

#[derive(Debug)]
pub struct World {
    pub seed: u64,
    pub plan: Plan,
    /// The indexes of the script's steps that did not find their victim or their moment.
    pub missed: BTreeSet<usize>,
    pub stage: Stage,
    pub network: Network,
    pub config_store: ConfigStore,
    pub disks: Option<Disks>,
    /// Present once the power has been cut.
    pub darkness: Option<Darkness>,
    /// Those that are alive.
    pub hosts: BTreeMap<ProcessId, Host>,
    pub workers: BTreeMap<ProcessId, Worker>,
    pub stewards: Stewards,
    /// The nodes that have crashed, and when. The audit still reads their logs.
    pub dead_hosts: Vec<(Time, Host)>,
    /// Every member that there has been, and its process.
    lives: Vec<(NodeId, ProcessId)>,
    /// Every region in which a node has held a table.
    pub stores: Vec<Store>,
    pub given_up: Vec<GivenUp>,
    pub cuts: Cuts,
    /// The first post that a node has found lost without cause. The run goes on, to show what harm follows.
    pub lost_post: Option<Violation>,
    pub unsettled: Vec<Unsettled>,
    /// Every map that has opened, and when.
    pub maps: Vec<(Time, Arc<Map>)>,
    /// Every address that a node has had, by the number that the script gives it.
    pub numbered_nodes: Vec<SocketAddr>,
    /// Where there are nodes, or will be again, that have not been asked to leave.
    pub addresses: Vec<SocketAddr>,
    pub workload: Workload,
    pub history: History,
    pub watch: Watch,
    pub traps: Vec<Trap>,
    /// How many faults have yet to heal.
    pub remedies_due: usize,
    /// Whether the workers are to send new operations.
    pub is_loaded: bool,
}

impl World {
    pub fn new(script: &Script, detail: Detail) -> World {
        let plan = script.plan.clone();
        World {
            stage: Stage::new(
                Dice::for_purpose(script.seed, "traffic"),
                Diary::new(detail),
                plan.weather.clone(),
                plan.costs,
            ),
            workload: Workload::new(plan.mix.clone()),
            plan,
            seed: script.seed,
            missed: BTreeSet::new(),
            numbered_nodes: Vec::new(),
            network: Network::new(script.plan.has_grid),
            config_store: ConfigStore::for_founding(script.plan.disks.is_none()),
            disks: script.plan.disks.map(|disks| Disks::new(script.seed, disks)),
            darkness: None,
            hosts: BTreeMap::new(),
            workers: BTreeMap::new(),
            stewards: Stewards::default(),
            dead_hosts: Vec::new(),
            lives: Vec::new(),
            stores: Vec::new(),
            given_up: Vec::new(),
            cuts: Cuts::default(),
            lost_post: None,
            unsettled: Vec::new(),
            maps: Vec::new(),
            addresses: Vec::new(),
            history: History::default(),
            watch: Watch::default(),
            traps: Vec::new(),
            remedies_due: 0,
            is_loaded: false,
        }
    }

    /// Starts a node at a new address.
    pub fn add_node(&mut self, machine: Machine) {
        let address = paths::address(machine, 7000 + self.numbered_nodes.len() as u16);
        self.numbered_nodes.push(address);
        self.addresses.push(address);
        self.start_node(address);
    }

    pub fn start_node(&mut self, address: SocketAddr) {
        let mut dice = Dice::for_purpose(self.seed, &format!("node {}", self.lives.len()));
        let (id, has_lost_its_home) = (NodeId(dice.u64(..)), dice.one_in(3));
        let mut earlier = self.dead_hosts.iter().rev().filter(|(_, it)| it.member.address == address);
        let predecessor = earlier
            .find_map(|(_, it)| Predecessor::under(it.node.map()?, it.member.id))
            .filter(|_| !has_lost_its_home);
        let settings =
            Settings { may_have_forerunner: !self.maps.is_empty(), predecessor, ..self.plan.settings() };
        let host =
            Host::start(&mut self.stage, &mut self.network, id, address, settings, !self.plan.goes_round);
        self.stage.tell(Detail::Faults, format_args!("{:?} is a node at {address}", host.id));
        self.lives.push((host.member.id, host.id));
        self.hosts.insert(host.id, host);
    }

    /// Starts the worker that has this place in the plan.
    pub fn add_worker(&mut self, number: usize) -> ProcessId {
        let habits @ Habits { machine, .. } = self.plan.workers[number];
        let id = self.stage.spawn(machine, None);
        self.stage.tell(Detail::Faults, format_args!("{id:?} is worker {number} on {machine:?}"));
        let mut worker =
            Worker::new(&mut self.stage, id, number, habits, self.config_store.holds.addresses());
        worker.ask(None, Request::Command(Command::Describe));
        if !self.is_loaded {
            worker.wind_down();
        }
        self.workers.insert(id, worker);
        id
    }

    /// Has a worker do something now.
    pub fn direct(&mut self, id: ProcessId, action: impl FnOnce(&mut Worker)) {
        action(self.workers.get_mut(&id).expect("the worker is alive"));
        self.stage.rouse(id);
    }

    /// Puts each worker under load for a while, with a chance of one in so many.
    pub fn start_sprees(&mut self, one_in: u32) {
        for (&id, worker) in &mut self.workers {
            if self.is_loaded && self.stage.dice.one_in(one_in) {
                worker.spree = self.stage.dice.usize(self.plan.spree / 2..=self.plan.spree);
                self.stage.rouse(id);
            }
        }
    }

    pub fn process_of(&self, member: &Member) -> Option<ProcessId> {
        self.process_of_node(member.id)
    }

    pub fn process_of_node(&self, node: NodeId) -> Option<ProcessId> {
        self.lives.iter().find(|&&(id, _)| id == node).map(|&(_, process)| process)
    }

    /// This and `run_until` stop at the first violation.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Runs until `goal` is reached, and returns whether that was within `limit`.
    pub fn run_until(
        &mut self,
        limit: Duration,
        mut goal: impl FnMut(&mut World) -> bool,
    ) -> Result<bool, Violation> {
        let limit = self.stage.now + limit;
        while !goal(self) {
            self.stewards.follow_nodes(&mut self.stage, &mut self.network);
            let Some(event) = self.stage.next_event(limit) else { return Ok(false) };
            self.handle(event)?;
            if self.stage.scheduled > EVENTS_MAX {
                return Err("the processes keep each other busy without end".into());
            }
        }
        Ok(true)
    }

    fn handle(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Run(id) if self.stage.take_turn(id) => {
                let turn = if self.hosts.contains_key(&id) {
                    self.run_host(id).and_then(|()| self.run_disk(id))
                } else if self.stewards.has(id) {
                    self.run_steward(id)
                } else if let Some(clerk) = self.darkness.as_mut().and_then(|it| it.clerk.as_mut()) {
                    clerk.run(&mut self.stage, &mut self.network);
                    Ok(())
                } else {
                    self.run_worker(id)
                };
                let logged = self.stage.diary.take_logged(self.stage.now, id);
                turn?;
                if self.lost_post.is_none() && !self.network.has_ever_lost_posts() {
                    self.lost_post = logged.err().map(|it| format!("at {:?}: {it}", self.stage.now));
                }
            }
            Event::Run(_) => {}
            Event::Alarm(id) => self.stage.check_alarm(id),
            Event::Link(event) => self.network.handle(&mut self.stage, event),
            Event::ConfigStore(visit) if self.darkness.is_some() => {
                self.config_store.handle(&mut self.stage, &self.network.paths, *visit);
                self.note_map_in_the_dark();
            }
            Event::ConfigStore(visit) => {
                // This may be the answer that makes it known.
                if !self.config_store.is_known() {
                    self.watch.reconsider();
                }
                if let Some(before) = self.config_store.handle(&mut self.stage, &self.network.paths, *visit) {
                    self.watch.reconsider();
                    self.remember_stores();
                    self.start_sprees(3);
                    self.audit_succession(&before)?;
                    self.audit_drops(&before)?;
                    self.audit_unsettled(|_| true)?;
                }
            }
            Event::Heal(remedy) => self.heal(remedy),
            Event::Hiccup(hiccup) => self.hiccup(hiccup),
            Event::Patrol if self.darkness.is_some() => {
                self.look_out();
                self.stage.schedule(self.stage.now + PATROL_INTERVAL, Event::Patrol);
            }
            Event::Patrol => {
                self.look_out();
                self.audit_unsettled(|_| true)?;
                self.patrol()?
            }
        }
        Ok(())
    }

    fn run_host(&mut self, id: ProcessId) -> Result<(), Violation> {
        let host = self.hosts.get_mut(&id).expect("a process that runs is alive");
        host.run(&mut self.stage, &mut self.network)?;
        host.node.map().into_iter().for_each(|map| self.network.introduce(&self.stage, id, map));
        if host.has_left {
            self.stage.diary.count("node: drained and gone");
            self.hosts.remove(&id);
            self.network.bury(&mut self.stage, id, Farewell::Reset);
            self.watch.reconsider();
        } else if self.darkness.is_none() {
            self.note_whether_serving(id);
            self.audit_cuts(id)?;
        }
        Ok(())
    }

    fn run_worker(&mut self, id: ProcessId) -> Result<(), Violation> {
        if self.plan.has_stewards {
            self.prepare_pipes(id);
        }
        let worker = self.workers.get_mut(&id).expect("a process that runs is alive");
        if worker.engine.needs_introduction() {
            self.stage.diary.count("session: lost touch with every node");
            let responses = self.config_store.is_reached(&self.network.paths, self.stage[id].machine);
            worker.engine.introduce(if responses { self.config_store.holds.addresses() } else { Vec::new() });
        }
        worker.run(&mut self.stage, &mut self.workload, &mut self.history, &self.maps)?;
        worker.held_up.drain(..).try_for_each(|sent| self.watch.require_a_fault(id, sent..self.stage.now))?;
        if let Some(known) = worker.engine.description() {
            self.network.introduce(&self.stage, id, &known.map);
            if self.plan.uses_relays {
                self.network.follow_map(&mut self.stage, id, &known.map);
            }
        }
        self.network.send(&mut self.stage, id, &mut worker.outbox);
        std::mem::take(&mut worker.acknowledged)
            .into_iter()
            .try_for_each(|update| self.audit_copies(update))?;
        self.write_pipes(id);
        self.spring_trap(id);
        Ok(())
    }
}
