//! Follows `moves` on a fleet moment by moment, through changes of map and the loss of machines.

use super::Fleet;
use super::moves::MovesSetup;
use super::traffic::Traffic;
use crate::Violation;
use crate::diary::{Detail, Listener};
use crate::network::Farewell;
use crate::stage::Machine;
use farline_protocol::model::ids::Epoch;
use farline_protocol::model::stages::StageTimes;
use std::fmt;
use std::time::Duration;

/// A run of `moves`, with no warm-up.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct TimelineSetup {
    /// The fleet and its load.
    #[command(flatten)]
    pub moves: MovesSetup,
    /// For how many seconds the cluster is idle before the load begins.
    #[arg(long, default_value_t = 10)]
    pub idle: u64,
    /// After so many seconds of load, the sequencer's machine and another are destroyed.
    #[arg(long)]
    pub destroy_after: Option<u64>,
    /// The other goes so many milliseconds later, rounded up to a step.
    #[arg(long, default_value_t = 0)]
    pub destroy_gap: u64,
    /// After so many seconds of load, one machine is cut off from a fifth of the others, of which none is a witness.
    #[arg(long)]
    pub cut_off_after: Option<u64>,
    /// Whichever machine then has the sequencer keeps only so many percent of its budget.
    #[arg(long, requires = "destroy_after", value_parser = clap::value_parser!(u32).range(1..=100))]
    pub successor: Option<u32>,
    /// How many milliseconds each line is about.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    pub step: u64,
}

/// One step of such a run.
#[derive(Clone, Debug)]
pub struct Moment {
    /// From the start of the load to its end.
    pub at: Duration,
    /// As many as the real run would have.
    pub moves_per_second: f64,
    /// Of the reads and moves that ended in it.
    pub longest_wait: Duration,
    /// How many cuts were made.
    pub cuts: u64,
    /// That of the last map.
    pub epoch: Epoch,
    /// How many members trail in that.
    pub trailing: usize,
    /// How many of its shards are under-replicated.
    pub short_shards: usize,
    /// The most that any member has left to copy, as in the real run.
    pub uncopied_bytes: u64,
    /// How often an update missed a lock, as in the real run.
    pub lock_conflicts: u64,
    /// How many went to the combiner.
    pub forwarded: u64,
    /// Where the operations spent their time.
    pub stages: StageTimes,
    /// What passed between machines, as if the step had taken a second.
    pub traffic: Traffic,
}

impl TimelineSetup {
    /// Runs one draw on the calling thread, and checks every answer.
    pub fn follow(&self, seed: u64, detail: Detail, mut take: impl FnMut(Moment)) -> Result<(), Violation> {
        tracing::subscriber::with_default(Listener, || {
            let mut fleet = self.moves.start(
                seed,
                detail,
                Duration::from_secs(self.idle),
                self.destroy_after.is_some(),
            )?;
            let (step, mut at) = (Duration::from_millis(self.step), Duration::ZERO);
            let [mut cutting, mut first] =
                [self.cut_off_after, self.destroy_after].map(|it| it.map(Duration::from_secs));
            let mut second = first.map(|first| first + Duration::from_millis(self.destroy_gap));
            fleet.take_traffic(1);
            while at < Duration::from_secs(self.moves.seconds.into()) {
                let is_due = |fault: &mut Option<Duration>| fault.take_if(|moment| *moment <= at).is_some();
                if is_due(&mut cutting) {
                    fleet.cut_off(false);
                }
                if is_due(&mut first) {
                    fleet.destroy(fleet.sequencer());
                }
                if is_due(&mut second) {
                    let other =
                        fleet.movers.values().rfind(|it| it.is_timed).expect("there are several machines");
                    fleet.destroy(fleet.stage[other.id].machine);
                }
                if let Some(percent) = self.successor.filter(|_| first.is_none()) {
                    let starved = Some((fleet.sequencer(), percent));
                    fleet.stage.site.iter_mut().for_each(|site| site.starved = starved);
                }
                let (cuts_before, stages_before, contention_before) =
                    (fleet.cuts(), fleet.stages(), fleet.contention());
                fleet.run_for(step)?;
                at += step;
                let uncopied = fleet.hosts.values_mut().map(|it| it.node.activity().rebuild_left_bytes).max();
                let (tally, traffic, map) =
                    (std::mem::take(&mut fleet.tally), fleet.take_traffic(1), fleet.map());
                take(Moment {
                    at,
                    moves_per_second: (tally.committed * u64::from(fleet.machines.scale)) as f64
                        / step.as_secs_f64(),
                    longest_wait: Duration::from_micros(tally.read_waits.max().max(tally.move_waits.max())),
                    cuts: fleet.cuts().saturating_sub(cuts_before),
                    epoch: map.epoch,
                    trailing: map.members.len() - map.active().count(),
                    short_shards: map.short_shards(),
                    uncopied_bytes: uncopied.unwrap_or(0) * u64::from(fleet.machines.scale),
                    lock_conflicts: fleet.contention()[0] - contention_before[0],
                    forwarded: fleet.contention()[1] - contention_before[1],
                    stages: fleet.stages() - stages_before,
                    traffic,
                });
            }
            fleet.audit()
        })
    }
}

impl Fleet {
    fn cuts(&self) -> u64 {
        self.hosts.values().filter_map(|host| host.node.latest_cut()).max().map_or(0, |cut| cut.0)
    }

    /// Those of all time.
    pub(super) fn stages(&self) -> StageTimes {
        self.movers.values().fold(StageTimes::default(), |sum, it| sum + it.engine.stage_times())
    }

    /// The locks that have been missed so far, and the updates that have been forwarded.
    fn contention(&self) -> [u64; 2] {
        let counts = self.movers.values().map(|it| it.engine.counters());
        let sums = counts
            .fold([0; 2], |[missed, forwarded], it| [missed + it.lock_conflicts, forwarded + it.forwarded]);
        sums.map(|sum| sum * u64::from(self.machines.scale))
    }

    /// Ends a machine's node and workers, with no word to anybody.
    pub(super) fn destroy(&mut self, victim: Machine) {
        let is_doomed = |id: &_| self.stage[*id].machine == victim;
        let nodes: Vec<_> = self.hosts.extract_if(.., |id, _| is_doomed(id)).map(|(id, _)| id).collect();
        let movers: Vec<_> =
            self.movers.extract_if(.., |id, _| is_doomed(id)).map(|(_, mover)| mover).collect();
        for id in nodes.into_iter().chain(movers.iter().map(|mover| mover.id)) {
            self.network.bury(&mut self.stage, id, Farewell::Silence);
        }
        if let Some(ledger) = &mut self.ledger {
            movers
                .iter()
                .flat_map(|mover| mover.moves_under_way())
                .for_each(|sent| ledger.leave_in_doubt(sent));
        }
    }
}

impl Moment {
    /// What goes above a table of these.
    pub const HEADING: &str = "      s   M moves/s   longest wait ms   cuts   epoch   trailing   short shards   most MB to copy   locks missed   forwarded";
}

impl fmt::Display for Moment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Moment { cuts, trailing, short_shards, lock_conflicts, forwarded, .. } = self;
        let (at, rate) = (self.at.as_secs_f64(), self.moves_per_second / 1e6);
        let (wait, epoch) = (self.longest_wait.as_millis(), self.epoch.0);
        write!(
            formatter,
            "{at:7.2}{rate:12.2}{wait:18}{cuts:7}{epoch:8}{trailing:11}{short_shards:15}{:18}{lock_conflicts:15}{forwarded:12}",
            self.uncopied_bytes / 1_000_000
        )
    }
}
