//! The course of every run: found a cluster, take the steps of its script, let it heal, and require progress.

use super::Violation;
use super::dice::Dice;
use super::faults::script::Step;
use super::stage::{Event, ProcessId};
use super::tables::{draw_spec, with_bounded_counters};
use super::worker::trading::Trading;
use super::workload::Task;
use super::world::World;
use farline_history::SETTLED_WITHIN;
use farline_protocol::model::table::{Shape, TableSpec};
use farline_protocol::wire::message::{Command, Request};
use std::time::Duration;

/// How long anything may take that has no tighter bound: founding, rejoining, rebuilding.
const PATIENCE: Duration = Duration::from_secs(20);

impl World {
    pub fn play(&mut self, steps: &[Step]) -> Result<(), Violation> {
        self.found()?;
        steps.iter().enumerate().try_for_each(|(index, step)| self.take_step(index, step))?;
        if self.darkness.is_some() {
            return Ok(());
        }
        self.recover()?;
        self.judge_workers()
    }

    /// For when the workers have done all that they will.
    pub fn judge_workers(&mut self) -> Result<(), Violation> {
        // Only now is it known which of the stops had no other fault near them.
        self.watch.enter_stops(&mut self.history);
        self.workload.trading.as_ref().map_or(Ok(()), |trading| trading.trades.check())
    }

    /// Runs until `goal` is reached, which must be within [`PATIENCE`].
    pub fn require(&mut self, what: &str, goal: impl FnMut(&mut World) -> bool) -> Result<(), Violation> {
        self.run_until(PATIENCE, goal)?.then_some(()).ok_or_else(|| format!("{what} took over {PATIENCE:?}"))
    }

    /// Starts the nodes, creates the tables, and starts the workers.
    fn found(&mut self) -> Result<(), Violation> {
        self.plan.nodes.clone().into_iter().for_each(|machine| self.add_node(machine));
        self.require("founding", |world| world.config_store.holds.opened.is_some())?;
        let (first, mut dice) = (self.add_worker(0), Dice::for_purpose(self.seed, "tables"));
        if self.plan.mix.is_bounded {
            let shape = self.create(first, &Trading::spec())?;
            self.workload.trading = Some(Trading { shape, trades: Default::default() });
        }
        for index in 0..dice.usize(1..=3) {
            let spec = draw_spec(&mut dice, format!("table {index}"));
            let spec = if self.plan.mix.is_bounded { with_bounded_counters(spec) } else { spec };
            let shape = self.create(first, &spec)?;
            self.workload.tables.add(&spec, shape);
        }
        let stores = self.hosts.len() * self.workload.tables.shapes.len();
        self.require("making room for the tables", |world| {
            world.remember_stores();
            world.stores.len() == stores
        })?;
        self.is_loaded = true;
        for number in 1..self.plan.workers.len() {
            self.add_worker(number);
        }
        self.stage.schedule(self.stage.now, Event::Patrol);
        self.run_for(100 * self.stage.weather.latency)
    }

    fn create(&mut self, worker: ProcessId, spec: &TableSpec) -> Result<Shape, Violation> {
        self.direct(worker, |worker| worker.ask(None, Request::Command(Command::Create(spec.clone()))));
        let created = |world: &World| {
            let mut tables = world.workers[&worker].engine.description()?.tables.iter();
            Some(tables.find(|entry| entry.spec.name == spec.name)?.shape)
        };
        self.require("creating a table", |world| created(world).is_some())?;
        Ok(created(self).expect("it has just been created"))
    }

    /// Waits for every fault to heal, and then requires that all is well and nothing is missing.
    fn recover(&mut self) -> Result<(), Violation> {
        self.missed.extend(self.traps.drain(..).map(|trap| trap.step));
        self.require("healing", |world| world.remedies_due == 0)?;
        self.start_sprees(2);
        self.run_for(100 * self.stage.weather.latency)?;
        self.is_loaded = false;
        self.workers.values_mut().for_each(|worker| worker.wind_down());
        if !self.mend()? {
            // The history then shows whether anything wrong was served.
            self.stage.diary.count("end: every active member has crashed");
            return self.run_for(SETTLED_WITHIN);
        }
        self.stage.diary.count("end: healed and audited");
        let all_idle = |world: &mut World| world.workers.values().all(|worker| worker.is_idle());
        self.require("finishing every operation", all_idle)?;
        let map = self.config_store.holds.map().expect("it has been founded");
        self.stage.diary.add("end: records were lost", (!map.losses.is_empty()).into());
        self.stage.diary.add("end: records were rescued from a spare", self.rescued().all().count() as u64);
        let everything = self.surviving_records();
        if everything.is_empty() {
            return Ok(());
        }
        // By the time that this commits, every dead writer with a lock has been dealt with.
        let (last, task) = (self.add_worker(0), self.workload.lock_all(&everything));
        self.direct(last, |worker| worker.queued.push_back(task));
        self.require("locking every record", all_idle)?;
        self.run_for(SETTLED_WITHIN)?;
        self.direct(last, |worker| worker.queued.push_back(Task::Read(everything, None)));
        self.require("reading every record", all_idle)?;
        self.require("settling", |world| world.outlook().is_settled)?;
        self.audit_replicas()?;
        if self.audit_words().is_err() {
            // That read may have reserved some locks.
            self.run_for(SETTLED_WITHIN)?;
            self.audit_words()?;
        }
        self.audit_disks()
    }
}
