//! What a run is asked to do. Every part and every worker gets the same settings.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// The eight workloads. `docs/benchmarks.md` describes each in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// Read 6 or 7 records, then move a vertex to another community; both are skewed.
    Moves,
    /// The same with no skew.
    Uniform,
    /// `moves`, with one community in every read set and the target of a quarter of the moves.
    HotTotal,
    /// Transfers between 1,000 skewed records, each on condition that the source holds enough.
    Contended,
    /// `moves`, beside readers of sets of 10 to 1,000,000 records.
    BigReads,
    /// `moves`, on condition that the target is below its size limit; the popular ones are nearly full.
    Bounded,
    /// Fetch-and-add on one bounded counter, as for handing out ids.
    Tickets,
    /// One worker, one operation at a time.
    Lone,
}

impl Workload {
    /// How many visits or transfers a worker keeps in flight unless told otherwise. A small table
    /// gets fewer, since moves of one vertex that are in flight together only refuse each other.
    pub fn default_window(self, records_per_worker: u64) -> usize {
        match self {
            Self::Lone => 1,
            Self::Contended => 256,
            Self::Tickets => 2800,
            Self::Moves | Self::Uniform | Self::HotTotal | Self::BigReads | Self::Bounded => {
                (records_per_worker / 20).clamp(8, 2800) as usize
            }
        }
    }
}

/// A fault that the first worker commits on purpose, to show that a check catches it. It does so once,
/// but gets a limit wrong in every move, since only a few moves meet their limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
pub enum Plant {
    /// A record's second line is replaced by that of an earlier state.
    TornRecord,
    /// One record of a closed group is replaced, whole, by an earlier state.
    MixedSet,
    /// A record whose change another worker saw acknowledged is replaced by an earlier state.
    StaleRead,
    /// A move is acknowledged, but its changes were never sent.
    LostUpdate,
    /// A move is acknowledged once, but its additions were sent twice.
    DoubledUpdate,
    /// The moves of `bounded` are sent with a limit that nothing reaches.
    IgnoredLimit,
    /// They are sent with a limit that is one too low, so the last place is refused.
    EarlyRefusal,
    /// A value that `tickets` has fetched is replaced by the one before.
    RepeatedTicket,
}

/// Everything that decides a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Which workload.
    pub workload: Workload,
    /// How many records, over all parts.
    pub records: u64,
    /// How many workers each part starts.
    pub workers: usize,
    /// How many parts make up the run, one for each machine.
    pub parts: usize,
    /// How many visits or transfers each worker may have in flight.
    pub window: usize,
    /// Whether it reads for a whole window in one blocking call, and then makes the moves in another.
    pub calls: bool,
    /// Whether a move takes its lock only after its read.
    pub unreserved: bool,
    /// How long the load runs before it is measured.
    pub warm_up: Duration,
    /// How long it is measured.
    pub duration: Duration,
    /// Visits or transfers offered each second, over all parts; `None` for a closed loop.
    pub rate: Option<u64>,
    /// The source of the data and of every draw.
    pub seed: u64,
    /// A fault to plant.
    pub plant: Option<Plant>,
}

const ACCOUNTS_MAX: u64 = 1000;
const SET_RECORDS_MAX: u64 = 1_000_000;

impl Settings {
    /// Says what is wrong, if these settings cannot be run as this part.
    pub fn validate(&self, part: usize) -> Result<()> {
        ensure!((10..=1 << 48).contains(&self.records), "--records must be between 10 and 2^48");
        ensure!((1..=1024).contains(&self.workers), "--workers must be between 1 and 1024");
        ensure!((1..=1024).contains(&self.parts), "--parts must be between 1 and 1024");
        ensure!(part < self.parts, "--part counts from 0, so it must be less than --parts");
        let option = if self.calls { "--call" } else { "--window" };
        ensure!((1..=1 << 16).contains(&self.window), "{option} must be between 1 and 65536");
        ensure!(!self.duration.is_zero(), "--seconds must be more than 0");
        ensure!(self.rate != Some(0), "--rate must be more than 0");
        ensure!(
            self.workload != Workload::Lone || (self.all_workers(), self.window) == (1, 1),
            "`lone` is one worker with one operation in flight: leave out --workers, {option} and --parts"
        );
        Ok(())
    }

    /// The part that runs a worker. The readers of large sets are dealt out after those that move.
    pub(crate) fn part_of(&self, worker: usize) -> usize {
        worker.checked_sub(self.all_workers()).map_or(worker / self.workers, |reader| reader % self.parts)
    }

    pub(crate) fn all_workers(&self) -> usize {
        self.workers * self.parts
    }

    /// The records that moves or transfers act on. They take the lowest ids.
    pub(crate) fn vertices(&self) -> u64 {
        match self.workload {
            Workload::Contended | Workload::Tickets => self.records.min(ACCOUNTS_MAX),
            _ => self.records,
        }
    }

    /// The sizes of the sets that `big-reads` reads.
    pub(crate) fn set_sizes(&self) -> impl Iterator<Item = u64> + use<> {
        let largest = if self.workload == Workload::BigReads { self.records.min(SET_RECORDS_MAX) } else { 0 };
        (1..).map(|digits| 10u64.pow(digits)).take_while(move |&size| size <= largest)
    }
}
