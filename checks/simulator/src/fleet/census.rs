//! Takes a fleet through the phases of a cluster's life, and counts what its busiest machines carry in each.

use super::errand::{self, Errand, LOAD_STEP_RECORDS};
use super::findings::Findings;
use super::{Fleet, Machines, ledger, site};
use crate::Violation;
use crate::diary::{Detail, Listener};
use crate::dice::millis;
use crate::network::paths::{Barrier, machine_of};
use crate::stage::Machine;
use farline_protocol::map::Member;
use farline_protocol::model::limits::WRITERS_MAX;
use farline_protocol::model::table::Shape;
use std::ops::Range;
use std::time::Duration;

/// Every phase after connecting lasts at least so long, so that those of different sizes can be compared.
const PHASE: Duration = Duration::from_secs(4);
/// The parts arrive at a barrier within so long.
const ARRIVALS: Duration = Duration::from_secs(2);
/// A worker begins a visit this often. That keeps it a writer, and adds little to what is to be counted.
const VISIT_INTERVAL: Duration = millis(500);
const NEW_LOADERS: usize = 4;
const RECORDS_PER_MACHINE: u64 = 1024;

/// A stretch of a cluster's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Phase {
    /// Every run begins with this,
    #[value(skip)]
    Founding,
    /// and then creates its tables and starts its workers.
    #[value(skip)]
    Connecting,
    /// One worker on each machine loads 128 KiB of records.
    Loading,
    /// One worker on each machine waits for all the others.
    Barrier,
    /// Every worker begins to move vertices, twice a second, and goes on in the later phases.
    Moving,
    /// The sequencer's machine is destroyed.
    Crash,
    /// Until every shard has three copies again.
    Rebuild,
    /// One machine falls silent for good to a fifth of the others, the sequencer's among them.
    Silence,
    /// The same during a barrier. Once the change of map has begun, four new clients on each machine connect and load.
    SilentStart,
}

/// A run that counts.
#[derive(Clone, Debug, clap::Args)]
pub struct CensusSetup {
    /// How many workers run beside each node, as far as there are writer ids for them.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub workers: u16,
    /// A machine's budget, in percent of what was measured on four cores.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub budget: u32,
    /// After so many simulated seconds a phase counts as stuck, and the next begins. If the last is, nothing is audited.
    #[arg(long, default_value_t = 20)]
    pub patience: u64,
    /// What follows founding and connecting.
    #[arg(long, value_delimiter = ',', default_value = "loading,barrier,moving,crash,rebuild,silence")]
    pub phases: Vec<Phase>,
    // It shows what the machines' hiccups add. It is off because the changes of map that they cause would blur the
    // counts, so turn it on to time a failover (journal/counting.md).
    /// The machines keep being late, as they are for `moves`.
    #[arg(long)]
    pub rough: bool,
}

struct Census<'a> {
    setup: &'a CensusSetup,
    fleet: Fleet,
    /// The tables for loads and for barriers.
    shapes: Vec<Shape>,
    barriers: u64,
}

impl CensusSetup {
    /// Runs on the calling thread, checks every visit's answers, and hands over each phase's findings as it ends.
    pub fn count(
        &self,
        members: usize,
        seed: u64,
        detail: Detail,
        mut take: impl FnMut(Findings),
    ) -> Result<(), Violation> {
        tracing::subscriber::with_default(Listener, || {
            let machines = Machines {
                count: members,
                scale: 1,
                budget_percent: self.budget,
                is_calm: !self.rough,
                writers: None,
            };
            let fleet = Fleet::new(seed, machines, detail);
            let mut census = Census { setup: self, fleet, shapes: Vec::new(), barriers: 0 };
            let mut is_stuck = false;
            for &phase in [Phase::Founding, Phase::Connecting].iter().chain(&self.phases) {
                let began = census.fleet.stage.now;
                let has_ended = census.go_through(phase)?;
                let took = has_ended.then(|| census.fleet.stage.now - began);
                if has_ended && !matches!(phase, Phase::Founding | Phase::Connecting) {
                    census.fleet.run_for((began + PHASE).saturating_sub(census.fleet.stage.now))?;
                }
                take(census.fleet.take_findings(phase, began, took));
                is_stuck = !has_ended;
            }
            if is_stuck { Ok(()) } else { census.fleet.audit() }
        })
    }
}

impl Census<'_> {
    /// Returns whether the phase has come to its end.
    fn go_through(&mut self, phase: Phase) -> Result<bool, Violation> {
        match phase {
            Phase::Founding => return self.fleet.found().map(|()| true),
            Phase::Connecting => self.connect()?,
            Phase::Loading => self.load(0..self.fleet.machines.count),
            Phase::Barrier => self.meet(),
            Phase::Moving => self.fleet.set_window(usize::MAX, VISIT_INTERVAL),
            Phase::Crash => self.fleet.destroy(self.fleet.sequencer()),
            Phase::Rebuild => {}
            Phase::Silence => self.fleet.cut_off(true),
            Phase::SilentStart => {
                self.fleet.cut_off(true);
                self.meet();
                self.fleet.require("proposing", |fleet| fleet.etcd.holds.proposed > fleet.map().epoch)?;
                let known = self.fleet.movers.len();
                self.fleet.add_movers(known + NEW_LOADERS * self.fleet.machines.count);
                self.load(known..self.fleet.movers.len());
            }
        }
        // A visit that begins just after a fault may not meet it.
        let since = self.fleet.stage.now + VISIT_INTERVAL;
        self.fleet.run_until(Duration::from_secs(self.setup.patience), |fleet| {
            let map = fleet.map();
            let is_whole = || {
                map.short_shards() == 0 && !map.is_rebuilding() && map.active().count() == map.members.len()
            };
            let mut timed = fleet.movers.values().filter(|mover| mover.is_timed);
            timed.all(|mover| mover.has_caught_up_with(since))
                && (phase != Phase::Rebuild || is_whole())
                && (phase != Phase::Connecting || fleet.etcd.is_idle())
        })
    }

    fn connect(&mut self) -> Result<(), Violation> {
        let (count, fleet) = (self.fleet.machines.count, &mut self.fleet);
        let records = RECORDS_PER_MACHINE * count as u64;
        let loaded = LOAD_STEP_RECORDS * (NEW_LOADERS * count) as u64;
        self.shapes = fleet.create(
            vec![errand::load_spec(loaded), errand::seats_spec(count), ledger::spec(records)],
            records,
        )?;
        fleet.add_movers((usize::from(self.setup.workers) * count).min(WRITERS_MAX - 1));
        Ok(())
    }

    /// The workers are counted in the order in which they started.
    fn load(&mut self, workers: Range<usize>) {
        for (number, mover) in (0..).zip(self.fleet.movers.values_mut().take(workers.end).skip(workers.start))
        {
            mover.errand = Some(Errand::load(
                self.shapes[0],
                number * LOAD_STEP_RECORDS..(number + 1) * LOAD_STEP_RECORDS,
            ));
            self.fleet.stage.rouse(mover.id);
        }
    }

    /// The parts are the first workers. A barrier after a crash would wait for one that is gone.
    fn meet(&mut self) {
        let (stage, parts) = (&mut self.fleet.stage, self.fleet.machines.count);
        self.barriers += 1;
        for (part, mover) in (0..).zip(self.fleet.movers.values_mut().take(parts)) {
            let arrives = stage.clock(mover.id) + stage.dice.up_to(ARRIVALS);
            mover.errand = Some(Errand::barrier(self.shapes[1], part, self.barriers, arrives));
            stage.rouse(mover.id);
        }
    }
}

impl Fleet {
    /// Cuts a machine off from a fifth of the others. It is the last that is alive and no witness. Its own workers' waits
    /// are not counted from now on.
    pub(super) fn cut_off(&mut self, from_the_sequencer: bool) {
        let (map, of) = (self.map(), |member: &Member| machine_of(member.address));
        let ordinary = map.active().filter(|member| !map.witnesses().contains(member));
        let victim: Machine =
            ordinary.map(|it| of(&map.members[it.index()])).max().expect("there are over three members");
        let witnesses = Vec::from_iter(map.witnesses().iter().map(|it| of(&map.members[it.index()])));
        let mut others: Vec<_> =
            (0..self.machines.count).map(site::machine).filter(|&it| it != victim).collect();
        self.stage.dice.shuffle(&mut others);
        if from_the_sequencer {
            others.sort_by_key(|&it| it != self.sequencer());
        } else {
            others.sort_by_key(|it| witnesses.contains(it));
        }
        others.truncate(others.len().div_ceil(5));
        self.network.paths.raise(
            others
                .iter()
                .flat_map(|&it| [Barrier::Packets(victim, it), Barrier::Packets(it, victim)])
                .collect(),
        );
        self.movers.values_mut().for_each(|mover| mover.is_timed &= self.stage[mover.id].machine != victim);
    }
}
