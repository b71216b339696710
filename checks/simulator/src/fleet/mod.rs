//! Runs that measure: up to a thousand machines, each with a node and several workers.
//!
//! The nodes, the fabric and the clock are those of a script's run. What differs is the `site`, which stands for
//! real machines, and the workers: each is a `mover`, whose answers the `ledger` checks. This file is their loop.
//! `moves` measures waits with it.

mod ledger;
mod mover;
pub mod moves;
mod site;

pub use site::Site;

use crate::Violation;
use crate::audit::held;
use crate::config_store::ConfigStore;
use crate::diary::{Detail, Diary};
use crate::dice::{Dice, micros};
use crate::host::Host;
use crate::network::{Network, paths};
use crate::plan::Weather;
use crate::stage::{Event, ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::client::Token;
use farline_protocol::map::Map;
use farline_protocol::model::ids::NodeId;
use farline_protocol::node::Settings;
use farline_protocol::wire::layout;
use farline_protocol::wire::message::{Command, Request};
use ledger::Ledger;
use mover::{Mover, Tally};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// How long anything may take that is not being timed.
const PATIENCE: Duration = Duration::from_secs(60);
/// How often a goal is looked at. That may take a look at every process.
const GLANCE: Duration = Duration::from_millis(10);

/// What the machines are like.
#[derive(Clone, Copy, Debug)]
struct Machines {
    count: usize,
    /// How many real bytes and records each simulated one stands for.
    scale: u32,
    is_calm: bool,
}

#[derive(Debug)]
struct Fleet {
    machines: Machines,
    stage: Stage,
    network: Network,
    config_store: ConfigStore,
    /// Those that are alive.
    hosts: BTreeMap<ProcessId, Host>,
    movers: BTreeMap<ProcessId, Mover>,
    /// Once there is a table.
    ledger: Option<Ledger>,
    tally: Tally,
    /// How many maps have opened.
    maps: u64,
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
        let (dice, costs) = (Dice::for_purpose(seed, "traffic"), site::costs(machines.scale));
        let mut stage = Stage::new(dice, Diary::new(detail), weather, costs);
        stage.site = Some(Site::draw(&mut Dice::for_purpose(seed, "site"), machines.count, machines.is_calm));
        stage.busy_until.resize(site::machine(machines.count).0.into(), Time::ZERO);
        let (network, config_store, hosts, movers, tally) = Default::default();
        Fleet { machines, stage, network, config_store, hosts, movers, ledger: None, tally, maps: 0 }
    }

    fn map(&self) -> &Arc<Map> {
        self.config_store.holds.map().expect("the cluster has been founded")
    }

    /// Starts a node on each machine, and waits until all have the first map.
    fn found(&mut self) -> Result<(), Violation> {
        let usual = Settings::default();
        let scaled = |bytes: u64| bytes / u64::from(self.machines.scale);
        let settings = Settings {
            founders: self.machines.count,
            recent_history_bytes: scaled(usual.recent_history_bytes),
            log_bytes: scaled(usual.log_bytes),
            ..usual
        };
        for machine in (0..self.machines.count).map(site::machine) {
            let (id, address) = (NodeId(self.stage.dice.u64(..)), paths::address(machine, 7000));
            let host = Host::start(&mut self.stage, &mut self.network, id, address, settings.clone());
            self.hosts.insert(host.id, host);
        }
        self.require("founding", |fleet| fleet.hosts.values().all(|host| host.node.epoch().is_some()))
    }

    /// Starts a worker that asks for the map, and then for this.
    fn add_mover(&mut self, machine: usize, command: Command) -> ProcessId {
        let id = self.stage.spawn(site::machine(machine), None);
        let mut mover = Mover::new(&mut self.stage, id);
        mover.engine.introduce(self.config_store.holds.addresses());
        mover.engine.ask(Token { serial: 0, tag: 0 }, Time::MAX, None, &Request::Command(command));
        self.movers.insert(id, mover);
        id
    }

    /// Creates the table, and starts so many workers on each machine. Moves are drawn from `vertices`.
    fn connect(&mut self, workers: usize, records: u64, vertices: u64) -> Result<(), Violation> {
        let first = self.add_mover(0, Command::Create(ledger::spec(records)));
        let shape = |fleet: &Fleet| Some(fleet.movers[&first].engine.description()?.tables.first()?.shape);
        self.require("creating the table", |fleet| shape(fleet).is_some())?;
        self.ledger = shape(self).map(|shape| Ledger::new(shape, vertices));
        for number in 1..workers * self.machines.count {
            self.add_mover(number % self.machines.count, Command::Describe);
        }
        self.require("connecting", |fleet| fleet.movers.values().all(|it| it.engine.description().is_some()))
    }

    fn set_window(&mut self, window: usize) {
        for (&id, mover) in &mut self.movers {
            mover.window = window;
            self.stage.rouse(id);
        }
    }

    /// Lets every operation end, and then compares each serving replica of each record with the ledger.
    fn audit(&mut self) -> Result<(), Violation> {
        self.set_window(0);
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
        while let Some(event) = self.stage.next_event(limit) {
            self.handle(event).map_err(|violation| format!("at {:?}: {violation}", self.stage.now))?;
        }
        Ok(())
    }

    fn handle(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Run(id) if self.stage.take_turn(id) => {
                self.run_process(id)?;
                self.stage.diary.take_logged(self.stage.now, id);
            }
            Event::Run(_) => {}
            Event::Alarm(id) => self.stage.check_alarm(id),
            Event::Link(event) => self.network.handle(&mut self.stage, event),
            Event::ConfigStore(visit) => {
                let before = self.config_store.handle(&mut self.stage, &self.network.paths, *visit);
                self.maps += u64::from(before.is_some_and(|it| it.map() != self.config_store.holds.map()));
            }
            other => unreachable!("only a script leads to {other:?}"),
        }
        Ok(())
    }

    fn run_process(&mut self, id: ProcessId) -> Result<(), Violation> {
        if let Some(host) = self.hosts.get_mut(&id) {
            host.run(&mut self.stage, &mut self.network)?;
            host.node.map().into_iter().for_each(|map| self.network.introduce(&self.stage, id, map));
            return Ok(());
        }
        let mover = self.movers.get_mut(&id).expect("a process that runs is alive");
        if mover.engine.needs_introduction() {
            mover.engine.introduce(self.config_store.holds.addresses());
        }
        mover.run(&mut self.stage, self.ledger.as_mut(), &mut self.tally)?;
        if let Some(known) = mover.engine.description() {
            self.network.introduce(&self.stage, id, &known.map);
            self.network.follow_map(&mut self.stage, id, &known.map);
        }
        self.network.send(&mut self.stage, id, &mut mover.outbox);
        Ok(())
    }
}
