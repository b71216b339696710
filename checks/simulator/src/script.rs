//! The course of every run: found a cluster, strike it under load, let it heal, and require progress.

use super::Violation;
use super::diary::Detail;
use super::dice::{micros, millis};
use super::stage::Event;
use super::tables::draw_spec;
use super::workload::Task;
use super::world::World;
use farline_history::SETTLED_WITHIN;
use farline_protocol::map::COPIES;
use farline_protocol::wire::message::{Command, Request};
use std::time::Duration;

/// How long anything may take that has no tighter bound: founding, rejoining, rebuilding.
const PATIENCE: Duration = Duration::from_secs(20);

impl World {
    pub fn play(&mut self) -> Result<(), Violation> {
        self.stage.tell(Detail::Faults, format_args!("{:?}\n{:?}", self.plan, self.workload));
        self.found()?;
        for _ in 0..self.plan.episodes {
            self.episode()?;
        }
        self.recover()?;
        // Only now is it known which of the stops had no other fault near them.
        self.watch.enter_stops(&mut self.history);
        Ok(())
    }

    /// Runs until `goal` is reached, which must be within [`PATIENCE`].
    fn require(&mut self, what: &str, goal: impl FnMut(&mut World) -> bool) -> Result<(), Violation> {
        self.run_until(PATIENCE, goal)?.then_some(()).ok_or_else(|| format!("{what} took over {PATIENCE:?}"))
    }

    /// Starts the nodes, creates the tables, and starts the workers.
    fn found(&mut self) -> Result<(), Violation> {
        self.plan.nodes.clone().into_iter().for_each(|machine| self.add_node(machine));
        self.require("founding", |world| world.config_store.holds.opened.is_some())?;
        let first = self.add_worker();
        for index in 0..self.stage.dice.usize(1..=3) {
            let spec = draw_spec(&mut self.stage.dice, format!("table {index}"));
            self.direct(first, |worker| worker.ask(None, Request::Command(Command::Create(spec.clone()))));
            let created =
                |world: &World| Some(world.workers[&first].engine.description()?.tables.get(index)?.shape);
            self.require("creating a table", |world| created(world).is_some())?;
            let shape = created(self).expect("it has just been created");
            self.workload.tables.add(&spec, shape);
        }
        let stores = self.hosts.len() * self.workload.tables.shapes.len();
        self.require("making room for the tables", |world| {
            world.remember_stores();
            world.stores.len() == stores
        })?;
        self.is_loaded = true;
        for _ in 0..self.plan.workers {
            self.add_worker();
        }
        self.stage.schedule(self.stage.now, Event::Patrol);
        self.run_for(100 * self.stage.weather.latency)
    }

    /// Starts load, strikes in the middle of it, and lets some time pass.
    fn episode(&mut self) -> Result<(), Violation> {
        self.start_sprees(1);
        let lead = self.stage.dice.up_to(40 * self.stage.weather.latency);
        self.run_for(lead)?;
        let strike = self.stage.dice.pick(&self.plan.strikes);
        self.strike(strike)?;
        // Striking just after the configuration store has changed is striking in mid-failover or mid-rebuild.
        while self.stage.dice.one_in(3) {
            let version = self.config_store.version + self.stage.dice.u64(1..=2);
            if self.run_until(millis(2500), |world| world.config_store.version >= version)? {
                let delay = self.stage.dice.time(micros(10), millis(100));
                self.run_for(delay)?;
                self.stage.diary.count("fault: just after a change of the map");
                let strike = self.stage.dice.pick(&self.plan.strikes);
                self.strike(strike)?;
            }
        }
        let (least, most) = self.stage.dice.pick(&[(1, 300), (300, 2500), (5200, 7000)]);
        let rest = self.stage.dice.time(millis(least), millis(most));
        self.run_for(rest)
    }

    /// Waits for every fault to heal, and then requires that all is well and nothing is missing.
    fn recover(&mut self) -> Result<(), Violation> {
        self.traps.clear();
        self.require("healing", |world| world.remedies_due == 0)?;
        self.start_sprees(2);
        self.run_for(100 * self.stage.weather.latency)?;
        self.is_loaded = false;
        self.workers.values_mut().for_each(|worker| worker.wind_down());
        self.require("settling", |world| world.outlook().is_settled || !world.outlook().can_update)?;
        if !self.outlook().can_update {
            // The history then shows whether anything wrong was served.
            self.stage.diary.count("end: a shard lost its last complete replica");
            if self.watch.hurt.len() < COPIES {
                return Err(format!("a shard is lost, though only {:?} failed", self.watch.hurt));
            }
            if self.watch.crashed.len() < COPIES {
                if !self.needs_a_rescue_that_can_succeed() {
                    return Err(format!("a shard is lost, though only {:?} crashed", self.watch.crashed));
                }
                self.stage
                    .diary
                    .count("end: the last two replicas of a shard crashed, and a rescue would save it");
            }
            return self.run_for(SETTLED_WITHIN);
        }
        self.stage.diary.count("end: healed and audited");
        let all_idle = |world: &mut World| world.workers.values().all(|worker| worker.is_idle());
        self.require("finishing every operation", all_idle)?;
        // By the time that this commits, every dead writer with a lock has been dealt with.
        let (last, task) = (self.add_worker(), self.workload.lock_everything());
        self.direct(last, |worker| worker.queued.push_back(task));
        self.require("locking every record", all_idle)?;
        self.run_for(SETTLED_WITHIN)?;
        let everything = self.workload.tables.records().collect();
        self.direct(last, |worker| worker.queued.push_back(Task::Read(everything, None)));
        self.require("reading every record", all_idle)?;
        self.require("settling", |world| world.outlook().is_settled)?;
        self.audit_replicas()
    }
}
