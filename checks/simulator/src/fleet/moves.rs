//! Measures `moves` on a fleet: its rate, its waits, and how often the map changes.

use super::mover::Tally;
use super::traffic::Traffic;
use super::{Fleet, Machines, ledger};
use crate::Violation;
use crate::diary::{Counts, Detail, Listener};
use crate::network::paths;
use crate::stewards::Stewards;
use farline_protocol::model::stages::StageTimes;
use farline_protocol::model::table::TableSpec;
use hdrhistogram::Histogram;
use std::fmt;
use std::time::Duration;

/// For each 128 of them, the nodes have so long to get to know each other before the load begins, and
/// the load so long before it is measured.
const IDLE: Duration = Duration::from_secs(10);
const WARM_UP: Duration = Duration::from_secs(1);
/// The table has room for so many records for each visit that is under way. Rare vertices that share one then seldom meet.
const RECORDS_PER_VISIT: u64 = 32;

/// A run of `moves`, in the terms of the real one that it stands for.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MovesSetup {
    /// How many machines there are, each with one node.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(5..=1024))]
    pub members: u16,
    /// How many workers run beside each node.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub workers: u16,
    /// How many visits each worker keeps under way.
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u32).range(1..=65536))]
    pub window: u32,
    /// How many vertices there are.
    #[arg(long, default_value_t = 128_000_000)]
    pub records: u64,
    /// Each simulated move stands for so many. The window and the records are divided by it, and a record's bytes cost that much more.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=256))]
    pub scale: u32,
    /// For how many simulated seconds a draw is measured.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Each machine's budget of messages and bytes, in percent of what four cores were measured to have.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    pub budget: u32,
    /// Once the load begins, one machine that is no witness has only so many percent of that.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100))]
    pub starved: Option<u32>,
    // It shows what the machines' hiccups cost. It is off because real machines have them (journal/simulated-weather.md).
    /// No machine is ever late.
    #[arg(long)]
    pub calm: bool,
    // It shows what reserving gains, and what a program gets that does not reserve. It is off because the benchmark does (journal/locks.md).
    /// A move's lock is not reserved beside its read.
    #[arg(long)]
    pub unreserved: bool,
    /// The window is made of blocking calls of so many visits, which reserve no locks.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub call: Option<u32>,
    /// Each move also tests and changes bounded counters. The arbiter's own time is not simulated.
    #[arg(long)]
    pub bounded: bool,
    // It shows what going round gains (journal/partners.md). It is off because every node then needs addresses for every writer's
    // further places, and one process has too few for over 400 members. Turn it on to measure what a real cluster does.
    /// The cluster goes round its slow machines, and does not wait for all.
    #[arg(long)]
    pub go_round: bool,
    // It shows what the stewards gain (journal/stewards.md). It is off so that the fleet can still be held against the recorded runs, which
    // had none. Turn it on, with `--go-round`, to measure what a real cluster of 16 or more does.
    /// The workers entrust their operations to the stewards on their machines.
    #[arg(long)]
    pub stewards: bool,
}

/// What one draw of machines has measured, or several together.
#[derive(Clone, Debug, Default)]
pub struct Figures {
    tally: Tally,
    seconds: u32,
    /// The real moves that the committed ones stand for.
    moves: u64,
    /// What passed between machines.
    pub traffic: Traffic,
    /// How many cuts closed, and how long they took together.
    cuts: u64,
    cut_seconds: f64,
    /// Where the operations spent their time.
    pub stages: StageTimes,
    /// How often the map changed while it was measured.
    pub changes_of_map: u64,
    /// What was counted and logged meanwhile.
    pub counts: Counts,
}

impl MovesSetup {
    /// A fleet that has been `idle` for so long, and whose load has just begun. If it `will_copy` shards, a table that
    /// nobody uses makes up for the vertices which share a record.
    pub(super) fn start(
        &self,
        seed: u64,
        detail: Detail,
        idle: Duration,
        will_copy: bool,
    ) -> Result<Fleet, Violation> {
        let scale = self.scale.min(self.window);
        let (window, vertices) = (self.window / scale, (self.records / u64::from(scale)).max(1000));
        let visits = u64::from(window) * u64::from(self.workers) * u64::from(self.members);
        let each = usize::from(self.workers) + usize::from(self.stewards);
        let writers = self.go_round.then_some(each * usize::from(self.members));
        let machines = Machines {
            count: self.members.into(),
            scale,
            budget_percent: self.budget,
            is_calm: self.calm,
            writers,
        };
        let mut fleet = Fleet::new(seed, machines, detail);
        fleet.found()?;
        fleet.stewards = self.stewards.then(Stewards::with_room);
        let records = vertices.min(RECORDS_PER_VISIT * visits);
        let ballast = TableSpec { name: "ballast".into(), ..ledger::spec(vertices - records) };
        let ballast = Some(ballast).filter(|it| will_copy && it.record_count > 0);
        fleet.create(ballast.into_iter().chain([ledger::spec(records)]).collect(), vertices)?;
        fleet.ledger.iter_mut().for_each(|ledger| ledger.is_bounded = self.bounded);
        fleet.add_movers(usize::from(self.workers) * machines.count);
        for mover in fleet.movers.values_mut() {
            mover.reserves = !self.unreserved && self.call.is_none();
            mover.visits_per_call = self.call.map_or(1, |call| call.div_ceil(scale) as usize);
        }
        fleet.run_for(idle)?;
        self.starved.into_iter().for_each(|percent| fleet.starve_one(percent));
        fleet.set_window(window as usize, Duration::ZERO);
        Ok(fleet)
    }

    /// Runs one draw on the calling thread, and checks every answer.
    pub fn measure(&self, seed: u64, detail: Detail) -> Result<Figures, Violation> {
        tracing::subscriber::with_default(Listener, || {
            let mut fleet = self.start(seed, detail, IDLE * u32::from(self.members.div_ceil(128)), false)?;
            fleet.run_for(WARM_UP)?;
            let before = fleet.take_figures(0);
            fleet.run_for(Duration::from_secs(self.seconds.into()))?;
            let figures = fleet.take_figures(self.seconds);
            fleet.audit().map(|()| Figures {
                stages: figures.stages - before.stages,
                cuts: figures.cuts - before.cuts,
                cut_seconds: figures.cut_seconds - before.cut_seconds,
                ..figures
            })
        })
    }
}

impl Fleet {
    fn starve_one(&mut self, percent: u32) {
        let map = self.map();
        let ordinary = map.active().find(|it| !map.witnesses().contains(it)).expect("there are five members");
        let address = map.members[ordinary.index()].address;
        let machine = paths::machine_of(address);
        self.stage.site.iter_mut().for_each(|site| site.starved = Some((machine, percent)));
    }

    /// The figures of the last `seconds`, which is when they were last taken. The stages and cuts are those of all time.
    fn take_figures(&mut self, seconds: u32) -> Figures {
        let tally = std::mem::take(&mut self.tally);
        Figures {
            seconds,
            moves: tally.committed * u64::from(self.machines.scale),
            changes_of_map: self.etcd.maps.drain(..).count() as u64,
            traffic: self.take_traffic(seconds.into()),
            cuts: self.hosts.values().map(|host| host.node.totals().cuts.count()).sum(),
            cut_seconds: self.hosts.values().map(|host| host.node.totals().cuts.sum_seconds).sum(),
            stages: self.stages(),
            counts: self.stage.diary.take_counts(),
            tally,
        }
    }
}

fn milliseconds(waits: &Histogram<u64>, quantile: f64) -> f64 {
    waits.value_at_quantile(quantile) as f64 / 1e3
}

impl Figures {
    /// What goes above a table of these.
    pub const HEADING: &str = "  M moves/s   read p50    p99   move p50    p99    max ms   refused   failed   bytes a move   changes of map";

    /// Takes in another draw, as if it had followed.
    pub fn add(&mut self, other: Figures) {
        self.tally.add(other.tally);
        self.seconds += other.seconds;
        self.moves += other.moves;
        self.traffic.add(other.traffic);
        self.cuts += other.cuts;
        self.cut_seconds += other.cut_seconds;
        self.stages = self.stages + other.stages;
        self.changes_of_map += other.changes_of_map;
        other.counts.into_iter().for_each(|(what, times)| *self.counts.entry(what).or_default() += times);
    }

    /// Committed moves, as many as the real run would have.
    pub fn moves_per_second(&self) -> f64 {
        self.moves as f64 / f64::from(self.seconds)
    }

    /// How many cuts closed in a second.
    pub fn cuts_per_second(&self) -> f64 {
        self.cuts as f64 / f64::from(self.seconds)
    }

    /// The mean time from the making of a cut to its closing.
    pub fn cut_ms(&self) -> f64 {
        1e3 * self.cut_seconds / self.cuts.max(1) as f64
    }

    /// The wait that this share of the reads stayed within.
    pub fn read_ms(&self, quantile: f64) -> f64 {
        milliseconds(&self.tally.read_waits, quantile)
    }

    /// The same for moves, committed or not.
    pub fn move_ms(&self, quantile: f64) -> f64 {
        milliseconds(&self.tally.move_waits, quantile)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally { committed, failed, .. } = self.tally;
        let ended = self.tally.move_waits.len();
        write!(
            formatter,
            "{:11.2}{:11.1}{:7.0}{:11.0}{:7.0}{:7.0}{:12.1}%{failed:9}{:15}   {} in {} s",
            self.moves_per_second() / 1e6,
            self.read_ms(0.5),
            self.read_ms(0.99),
            self.move_ms(0.5),
            self.move_ms(0.99),
            self.move_ms(1.0),
            100.0 * ended.saturating_sub(committed + failed) as f64 / ended.max(1) as f64,
            self.traffic.bytes() / self.moves.max(1),
            self.changes_of_map,
            self.seconds,
        )
    }
}
