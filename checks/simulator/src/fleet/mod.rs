//! Runs that measure: up to a thousand machines, each with a node and several workers.
//!
//! The nodes, the fabric and the clock are those of a script's run. What differs is the `site`, which stands for
//! real machines, and the workers: each is a `mover`, whose answers the `ledger` checks, and which may
//! have an `errand`. The configuration store is an `etcd` on some of those machines. This file is their loop.
//! `moves` measures waits with it, and a `census` counts traffic, for its `findings`. A `timeline` follows
//! the moves through changes of map.

pub mod census;
mod errand;
mod etcd;
pub mod findings;
mod ledger;
mod lookups;
mod mover;
pub mod moves;
mod site;
pub mod timeline;
mod traffic;

pub use site::Site;

use crate::Violation;
use crate::audit::{Cuts, held};
use crate::config_store::Visit;
use crate::diary::{Detail, Diary};
use crate::dice::{Dice, micros};
use crate::host::Host;
use crate::network::{Network, paths};
use crate::plan::Weather;
use crate::stage::{Event, Input, Machine, ProcessId, Stage};
use crate::stewards::Stewards;
use etcd::{Asker, Etcd};
use farline_protocol::Time;
use farline_protocol::client::{Leave, Token};
use farline_protocol::map::Map;
use farline_protocol::model::ids::NodeId;
use farline_protocol::model::table::{Shape, TableSpec};
use farline_protocol::node::Settings;
use farline_protocol::wire::layout;
use farline_protocol::wire::message::{Command, Request};
use farline_verbs::{BackOff, Region};
use ledger::Ledger;
use mover::{Mover, Tally};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// How long anything may take that is not being timed.
const PATIENCE: Duration = Duration::from_secs(300);
/// How often a goal is looked at. That may take a look at every process.
const GLANCE: Duration = Duration::from_millis(10);

/// For a question whose answer nobody waits for.
const UNHEEDED: Token = Token { serial: 0, tag: 0 };
const LOOKOUT_INTERVAL: Duration = Duration::from_secs(1);

/// What the machines are like.
#[derive(Clone, Copy, Debug)]
struct Machines {
    count: usize,
    /// How many real bytes and records each simulated one stands for.
    scale: u32,
    /// Of what was measured.
    budget_percent: u32,
    is_calm: bool,
    /// If they go round the slow ones, how many writers they have room for. Otherwise they wait for all.
    writers: Option<usize>,
}

#[derive(Debug)]
struct Fleet {
    machines: Machines,
    stage: Stage,
    network: Network,
    etcd: Etcd,
    /// Those that are alive.
    hosts: BTreeMap<ProcessId, Host>,
    movers: BTreeMap<ProcessId, Mover>,
    /// If the workers use any.
    stewards: Option<Stewards>,
    /// For each machine.
    back_offs: Vec<BackOff>,
    /// Once there is a table.
    ledger: Option<Ledger>,
    cuts: Cuts,
    tally: Tally,
    next_lookout: Time,
    guides: lookups::Guides,
}

impl Fleet {
    fn new(seed: u64, machines: Machines, detail: Detail) -> Fleet {
        let weather = Weather {
            latency: site::FLIGHT,
            step: micros(100),
            gap_one_in: 0,
            gap: Duration::ZERO,
            hiccup_one_in: 0,
            hiccup: Duration::ZERO,
            touch: Duration::ZERO,
        };
        let (dice, costs) =
            (Dice::for_purpose(seed, "traffic"), site::costs(machines.scale, machines.budget_percent));
        let mut stage = Stage::new(dice, Diary::new(detail), weather, costs);
        stage.site = Some(Site::draw(&mut Dice::for_purpose(seed, "site"), machines.count, machines.is_calm));
        stage.site.iter_mut().for_each(|site| site.scale = machines.scale);
        stage.busy_until.resize(site::machine(machines.count).0.into(), Time::ZERO);
        let (network, hosts, movers, tally) = Default::default();
        let table = || Arc::new(Region::sparse(BackOff::TABLE_BYTES).expect("a table is small"));
        let back_offs = (0..machines.count).map(|_| BackOff::new(table(), 0)).collect();
        let etcd = Etcd::new(machines.budget_percent);
        Fleet {
            machines,
            stage,
            network,
            etcd,
            hosts,
            movers,
            stewards: None,
            back_offs,
            ledger: None,
            cuts: Cuts::default(),
            tally,
            next_lookout: Time::ZERO,
            guides: Default::default(),
        }
    }

    fn map(&self) -> &Arc<Map> {
        self.etcd.holds.map().expect("the cluster has been founded")
    }

    fn sequencer(&self) -> Machine {
        paths::machine_of(self.map().members[self.map().sequencer().index()].address)
    }

    /// Starts a node on each machine, and waits until all have the first map.
    fn found(&mut self) -> Result<(), Violation> {
        let usual = Settings::default();
        let scaled = |bytes: u64| bytes / u64::from(self.machines.scale);
        let settings = Settings {
            founders: self.machines.count,
            large_inboxes: self.machines.writers.map_or(0, |writers| writers + 1),
            recent_history_bytes: scaled(usual.recent_history_bytes),
            log_bytes: scaled(usual.log_bytes),
            copy_bytes: scaled(usual.copy_bytes),
            ..usual
        };
        for machine in (0..self.machines.count).map(site::machine) {
            let (id, address) = (NodeId(self.stage.dice.u64(..)), paths::address(machine, 7000));
            let host = Host::start(
                &mut self.stage,
                &mut self.network,
                id,
                address,
                settings.clone(),
                self.machines.writers.is_none(),
            );
            self.hosts.insert(host.id, host);
        }
        self.require("founding", |fleet| fleet.hosts.values().all(|host| host.node.epoch().is_some()))
    }

    /// Starts workers until there are so many, on one machine after another. Each looks the nodes up in the
    /// configuration store, but also remembers them, as a real one does if another on its machine has done so.
    fn add_movers(&mut self, total: usize) {
        for number in self.movers.len()..total {
            let id = self.stage.spawn(site::machine(number % self.machines.count), None);
            let mut mover = Mover::new(&mut self.stage, id, &self.back_offs[number % self.machines.count]);
            mover.engine.introduce(self.etcd.holds.addresses());
            mover.engine.ask(UNHEEDED, Time::MAX, None, &Request::Command(Command::Describe));
            self.movers.insert(id, mover);
            self.look_up(id);
        }
    }

    /// Has the first worker create tables. The last is the ledger's, and moves are drawn from so many `vertices`.
    fn create(&mut self, specs: Vec<TableSpec>, vertices: u64) -> Result<Vec<Shape>, Violation> {
        self.add_movers(1);
        let (mut shapes, first) = (Vec::new(), *self.movers.keys().next().expect("one has just started"));
        for (index, spec) in specs.into_iter().enumerate() {
            let request = Request::Command(Command::Create(spec));
            self.movers.entry(first).and_modify(|it| it.engine.ask(UNHEEDED, Time::MAX, None, &request));
            self.stage.rouse(first);
            let shape =
                |fleet: &Fleet| Some(fleet.movers[&first].engine.description()?.tables.get(index)?.shape);
            self.require("creating a table", |fleet| shape(fleet).is_some())?;
            shapes.extend(shape(self));
        }
        self.ledger = shapes.last().map(|&shape| Ledger::new(shape, vertices));
        Ok(shapes)
    }

    /// Has each worker keep so many visits under way, and begin them at least an `interval` apart.
    fn set_window(&mut self, window: usize, interval: Duration) {
        for (&id, mover) in &mut self.movers {
            (mover.window, mover.interval) = (window, interval);
            mover.next_visit = self.stage.clock(id) + self.stage.dice.up_to(interval);
            self.stage.rouse(id);
        }
    }

    /// Lets every operation end, and then compares each serving replica of each record with the ledger.
    fn audit(&mut self) -> Result<(), Violation> {
        self.set_window(0, Duration::ZERO);
        self.stage.site.iter_mut().for_each(|site| site.is_calm = true);
        self.require("finishing every operation", |fleet| {
            fleet.movers.values().all(|it| it.under_way() == 0)
        })?;
        self.run_for(Duration::from_secs(1))?;
        self.require("opening the last map", |fleet| {
            let map = fleet.map();
            let has_opened = |host: &Host| host.node.epoch() == Some(map.epoch);
            fleet
                .hosts
                .values()
                .filter(|it| map.index_of(it.member.id).is_some_and(|it| map.is_active(it)))
                .all(has_opened)
        })?;
        let (ledger, map) = (self.ledger.as_ref().expect("there is a table"), self.map());
        let region_of = |node: NodeId| {
            let host = self.hosts.values().find(|host| host.member.id == node)?;
            self.stage[host.id].region(layout::table_region(ledger.shape.table))
        };
        let regions: Vec<_> = map.members.iter().map(|member| region_of(member.id)).collect();
        for id in ledger.touched() {
            let place = ledger.shape.place(id.into());
            for member in map.placement(place.shard()).serving() {
                let region = regions[member.index()].as_ref().ok_or("a serving replica has no table")?;
                ledger.audit(id, &held(region, place).1)?;
            }
        }
        Ok(())
    }

    fn require(&mut self, what: &str, goal: impl FnMut(&Fleet) -> bool) -> Result<(), Violation> {
        self.run_until(PATIENCE, goal)?.then_some(()).ok_or_else(|| format!("{what} took over {PATIENCE:?}"))
    }

    /// Runs until `goal` is reached, and returns whether that was within `limit`.
    fn run_until(
        &mut self,
        limit: Duration,
        mut goal: impl FnMut(&Fleet) -> bool,
    ) -> Result<bool, Violation> {
        let limit = self.stage.now + limit;
        while !goal(self) {
            if self.stage.now >= limit {
                return Ok(false);
            }
            self.run_for(GLANCE)?;
        }
        Ok(true)
    }

    fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let limit = self.stage.now + duration;
        self.stewards.iter_mut().for_each(|it| it.follow_nodes(&mut self.stage, &mut self.network));
        loop {
            if let Some(event) = self.stage.next_event(limit.min(self.etcd.due()).min(self.next_lookout)) {
                self.handle(event).map_err(|violation| format!("at {:?}: {violation}", self.stage.now))?;
            } else if self.etcd.due() <= self.stage.now {
                self.step_etcd();
            } else if self.next_lookout <= self.stage.now {
                self.look_out();
            } else {
                return Ok(());
            }
        }
    }

    fn step_etcd(&mut self) {
        match self.etcd.step(&mut self.stage, &mut self.network) {
            Some((Asker::Node(id), found)) => {
                self.stage.give(id, Input::ConfigStore(found.map(|it| (it, 0))))
            }
            Some((Asker::Worker(id), found)) => self.end_lookup(id, found.as_deref()),
            Some((Asker::Guide(machine), found)) => self.end_glance(Machine(machine), found.as_deref()),
            Some((Asker::Lookout(_), _)) | None => {}
        }
    }

    /// Has each witness read the configuration store, as its lookout does.
    fn look_out(&mut self) {
        self.next_lookout += LOOKOUT_INTERVAL;
        for host in self.hosts.values() {
            let is_witness =
                |map: &Map| map.witnesses().iter().any(|it| map.members[it.index()].id == host.member.id);
            if host.node.map().is_some_and(is_witness) {
                self.etcd.ask(&self.stage, &mut self.network, Asker::Lookout(host.id), false, None);
            }
        }
    }

    fn handle(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Run(id) if self.stage.take_turn(id) => {
                self.run_process(id)?;
                self.stage.diary.take_logged(self.stage.now, id)?;
            }
            Event::Run(_) => {}
            Event::Alarm(id) => self.stage.check_alarm(id),
            Event::Link(event) => self.network.handle(&mut self.stage, event),
            Event::ConfigStore(visit) => {
                let Visit::Arriving(id, value) = *visit else { unreachable!("etcd gives the answers") };
                let is_patient =
                    value.is_none() && self.hosts.get(&id).is_some_and(|it| it.node.is_in_crowd());
                self.etcd.ask(&self.stage, &mut self.network, Asker::Node(id), is_patient, value);
            }
            other => unreachable!("only a script leads to {other:?}"),
        }
        Ok(())
    }

    fn run_process(&mut self, id: ProcessId) -> Result<(), Violation> {
        if let Some(host) = self.hosts.get_mut(&id) {
            host.run(&mut self.stage, &mut self.network)?;
            host.node.map().into_iter().for_each(|map| self.network.introduce(&self.stage, id, map));
            return self.cuts.audit_posts(self.stage.now, id, &self.hosts);
        }
        if let Some(stewards) = self.stewards.as_mut().filter(|it| it.has(id)) {
            let (look_up, is_alive) =
                (|_: &Stage, _: &Network| self.etcd.holds.addresses(), |it| self.movers.contains_key(&it));
            return stewards.run(&mut self.stage, &mut self.network, id, look_up, is_alive).map(drop);
        }
        if self.movers[&id].engine.needs_introduction() {
            self.look_up(id);
        }
        let mover = self.movers.get_mut(&id).expect("a process that runs is alive");
        let tally = if mover.is_timed { &mut self.tally } else { &mut Tally::default() };
        if let Some(stewards) = &mut self.stewards {
            let worker = (id, &mut mover.engine);
            stewards.prepare_pipes(
                &mut self.stage,
                &mut self.network,
                &self.hosts,
                worker,
                Leave::WhereItGains,
            );
        }
        mover.run(&mut self.stage, self.ledger.as_mut(), tally)?;
        if let Some(stewards) = &mut self.stewards {
            stewards.write_pipes(&mut self.stage, id, &mut mover.engine, false);
        }
        if let Some(known) = mover.engine.description() {
            self.network.introduce(&self.stage, id, &known.map);
            self.network.follow_map(&mut self.stage, id, &known.map);
        }
        self.network.send(&mut self.stage, id, &mut mover.outbox);
        Ok(())
    }
}
