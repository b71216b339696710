//! Follows `moves` on a fleet moment by moment, through changes of map and the loss of machines.

use super::Fleet;
use super::moves::MovesSetup;
use crate::Violation;
use crate::diary::{Detail, Listener};
use crate::network::Farewell;
use crate::stage::Machine;
use farline_protocol::model::ids::Epoch;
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
    /// How many milliseconds each line is about.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
    pub step: u64,
}

/// One step of such a run.
#[derive(Clone, Copy, Debug)]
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
            let mut doom = self.destroy_after.map(Duration::from_secs);
            while at < Duration::from_secs(self.moves.seconds.into()) {
                if doom.take_if(|doom| *doom <= at).is_some() {
                    fleet.destroy(fleet.sequencer());
                    let other = *fleet.hosts.keys().next_back().expect("there are several machines");
                    fleet.destroy(fleet.stage[other].machine);
                }
                let cuts_before = fleet.cuts();
                fleet.run_for(step)?;
                at += step;
                let uncopied = fleet.hosts.values_mut().map(|it| it.node.activity().rebuild_left_bytes).max();
                let (tally, map) = (std::mem::take(&mut fleet.tally), fleet.map());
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
    pub const HEADING: &str =
        "      s   M moves/s   longest wait ms   cuts   epoch   trailing   short shards   most MB to copy";
}

impl fmt::Display for Moment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Moment { cuts, trailing, short_shards, .. } = self;
        let (at, rate) = (self.at.as_secs_f64(), self.moves_per_second / 1e6);
        let (wait, epoch) = (self.longest_wait.as_millis(), self.epoch.0);
        write!(
            formatter,
            "{at:7.2}{rate:12.2}{wait:18}{cuts:7}{epoch:8}{trailing:11}{short_shards:15}{:18}",
            self.uncopied_bytes / 1_000_000
        )
    }
}
