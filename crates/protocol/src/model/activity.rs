//! What a node has done and how it stands, for operators. Nothing in the protocol depends on it.

use crate::model::ids::{BatchNumber, Incarnation};
use crate::model::stages::StageTimes;
use serde::{Deserialize, Serialize};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

/// One node's figures at one moment.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// How long it has been running.
    pub uptime_seconds: f64,
    /// The epoch that it serves or trails in, if it does.
    pub epoch: Option<u32>,
    /// Why it trails, if it does.
    pub trailing: Option<String>,
    /// Why no map can follow the last one, if none can.
    pub obstacle: Option<String>,
    /// Why no update can commit under that map, if a member that watches the others knows that none can.
    pub stall: Option<String>,
    /// What is wrong with the configuration store, if that has gone back or been emptied and is not yet put right.
    pub store_trouble: Option<String>,
    /// Whether its map has machines enough for updates.
    pub takes_updates: bool,
    /// How many shards of its map have fewer than three complete replicas.
    pub short_shards: u64,
    /// If it is the sequencer: how many writers have a session.
    pub writers: Option<u64>,
    /// The memory that its shards take.
    pub table_bytes: u64,
    /// What it has yet to fetch of the shards that it is rebuilding.
    pub rebuild_left_bytes: u64,
    /// The log that it keeps for replicas which trail or are being copied.
    pub log_bytes: u64,
    /// If it watches the members, as the sequencer does: what it sees of each.
    pub observations: Vec<Observation>,
    /// What it has counted since it started.
    pub totals: Totals,
    /// Of the records that it leads, those that most batches changed in the last second.
    pub hottest: Vec<BusyRecord>,
    /// If it is the sequencer: the records whose locks most forwarded updates needed in the last second.
    pub most_contended: Vec<BusyRecord>,
    /// If it is the sequencer: how long each other active member has taken over the cuts of this epoch.
    pub lags: Vec<Lag>,
    /// If it is the sequencer: the writers that have a session.
    pub clients: Vec<ClientTotals>,
    /// The tables that have been used on this node.
    pub tables: Vec<TableTotals>,
    /// What its machine has sent to others.
    pub packets: Packets,
}

/// The times from the sequencer's sending a cut to its hearing that one member has applied it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Lag {
    pub address: SocketAddr,
    pub machine: String,
    pub cuts: Waits,
}

/// What one writer has said of itself since it last joined.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientTotals {
    /// Its incarnation, by which logs name it.
    pub writer: u64,
    /// The machine that it runs on, if that has a member whose relay it uses.
    pub machine: Option<String>,
    /// Its reads and updates, and their times.
    pub stages: StageTimes,
}

/// What one node has done for one table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableTotals {
    /// Its name.
    pub table: String,
    /// Lines that the agent has fetched for READs.
    pub lines_read: u64,
    /// An estimate from a sample: one for each batch and each record that it changes, of those that the node leads.
    pub changes: u64,
}

/// The packets with data that TCP has sent to other machines, for any program on this one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Packets {
    /// Since the node started.
    pub sent: u64,
    /// Those of them that had been sent before.
    pub resent: u64,
    /// In the last five seconds.
    pub recent: RecentPackets,
}

/// See [`Packets`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RecentPackets {
    pub sent: u64,
    pub received: u64,
    pub resent: u64,
    /// The few machines to which the most were sent again.
    pub resent_to: Vec<(IpAddr, u64)>,
}

impl Activity {
    /// Its observations if it is the sequencer, and otherwise none, so that each member is spoken of once.
    pub fn sequencer_observations(&self) -> &[Observation] {
        if self.writers.is_some() { &self.observations } else { &[] }
    }
}

/// How one member looks to a node that probes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Observation {
    /// The member.
    pub address: SocketAddr,
    /// The machine that it is on.
    pub machine: String,
    /// Why it trails, if it does.
    pub cause: Option<String>,
    /// How long its last response took, or for how long it has owed one.
    pub response_seconds: f64,
    /// If it trails: how many cuts it has yet to replay.
    pub cuts_behind: u64,
}

/// All but the first three grow only while the node is the sequencer, so a cluster's are the sum over its nodes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    /// Slots written or unlocked: one for each record in each cut, on each replica.
    pub slots_applied: u64,
    /// Slots that it has copied from other replicas.
    pub bytes_copied: u64,
    /// Log that it has replayed.
    pub bytes_replayed: u64,
    /// Updates whose conditions held.
    pub updates_committed: u64,
    /// Updates with a condition that did not.
    pub updates_refused: u64,
    /// Updates of either kind that the combiner decided.
    pub updates_combined: u64,
    /// Times that a writer's update found a lock taken.
    pub lock_conflicts: u64,
    /// Evictions, in the order of [`Eviction::ALL`].
    pub evictions: [u64; Eviction::ALL.len()],
    /// From the making of a cut to its closing.
    pub cuts: Waits,
    /// From a writer's starting a batch to its learning that the batch's cut has closed.
    pub commits: Waits,
    /// What the writers have said of their reads and updates.
    pub stages: StageTimes,
}

/// Why a writer was evicted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Eviction {
    /// It is idle or gone, and nobody waits for it.
    Silent,
    /// It is paused or dead, and somebody waits for one of its locks.
    SilentWithLock,
    /// It is alive, but slow.
    SlowWithLock,
    /// A request of its own failed.
    Rejoining,
    /// Every writer is evicted then.
    TableDropped,
    /// So it is when a stop begins.
    Stopping,
}

impl Eviction {
    /// All of them.
    pub const ALL: [Eviction; 6] = [
        Self::Silent,
        Self::SilentWithLock,
        Self::SlowWithLock,
        Self::Rejoining,
        Self::TableDropped,
        Self::Stopping,
    ];

    /// What logs and metrics call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Silent => "silent",
            Self::SilentWithLock => "silent_with_lock",
            Self::SlowWithLock => "slow_with_lock",
            Self::Rejoining => "rejoining",
            Self::TableDropped => "table_dropped",
            Self::Stopping => "stopping",
        }
    }

    /// Whether it happens to healthy writers in a healthy cluster.
    pub fn is_routine(self) -> bool {
        matches!(self, Self::Silent | Self::TableDropped | Self::Stopping)
    }
}

/// A record, and an estimate from a sample of how often it was met.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct BusyRecord {
    pub table: String,
    pub id: u64,
    pub per_second: f64,
}

/// A histogram of durations. Each bucket's limit is twice that of the one before.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    /// How many fell in each bucket. The last has no limit.
    pub buckets: [u64; Waits::BUCKETS],
    /// Their sum.
    pub sum_seconds: f64,
}

impl Waits {
    /// How many buckets there are.
    pub const BUCKETS: usize = 18;
    const FIRST_LIMIT_MICROSECONDS: u64 = 125;

    /// The longest wait that a bucket takes.
    pub fn limit_seconds(bucket: usize) -> f64 {
        (Self::FIRST_LIMIT_MICROSECONDS << bucket) as f64 / 1e6
    }

    /// How many there have been.
    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }

    /// Their mean, if there have been any.
    pub fn mean_seconds(&self) -> Option<f64> {
        (self.count() > 0).then(|| self.sum_seconds / self.count() as f64)
    }

    /// The limit of the bucket that holds the 99th percentile, which is up to twice that.
    pub fn p99_below_seconds(&self) -> Option<f64> {
        let (count, mut sum) = (self.count(), 0);
        let has_enough = |bucket: &u64| {
            sum += bucket;
            count > 0 && 100 * sum >= 99 * count
        };
        self.buckets.iter().position(has_enough).map(Waits::limit_seconds)
    }

    /// Those that have been added to `earlier`.
    pub fn since(&self, earlier: &Waits) -> Waits {
        Waits {
            buckets: std::array::from_fn(|it| self.buckets[it].saturating_sub(earlier.buckets[it])),
            sum_seconds: (self.sum_seconds - earlier.sum_seconds).max(0.0),
        }
    }

    pub(crate) fn note(&mut self, wait: Duration) {
        let units = wait.as_micros().div_ceil(Self::FIRST_LIMIT_MICROSECONDS.into());
        self.buckets[(units.next_power_of_two().ilog2() as usize).min(Self::BUCKETS - 1)] += 1;
        self.sum_seconds += wait.as_secs_f64();
    }
}

/// The rest of a ready line's last word is the heartbeat's.
const MICROSECONDS_MAX: u64 = (1 << 32) - 1;
const CONFLICTS_MAX: u64 = (1 << 48) - 1;

/// What a writer says of itself in the second half of its ready line. The counts are of one incarnation.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Statistics {
    pub committed: u64,
    pub refused: u64,
    pub lock_conflicts: u64,
    /// How long its last batch to close took; zero before the first.
    pub commit_microseconds: u64,
}

impl Statistics {
    /// The whole of a writer's ready line.
    pub fn ready_line(
        self,
        writer: Incarnation,
        ready: BatchNumber,
        outcomes_taken: u64,
        (heartbeat, beside, member): (u64, u32, u16),
    ) -> [u64; 8] {
        let Statistics { committed, refused, lock_conflicts, commit_microseconds } = self;
        [
            writer.0,
            ready.0,
            outcomes_taken,
            heartbeat,
            committed,
            refused,
            u64::from(member) << 48 | lock_conflicts.min(CONFLICTS_MAX),
            u64::from(beside) << 32 | commit_microseconds.min(MICROSECONDS_MAX),
        ]
    }

    pub fn from_line([.., committed, refused, lock_conflicts, last]: [u64; 8]) -> Statistics {
        let lock_conflicts = lock_conflicts & CONFLICTS_MAX;
        Statistics { committed, refused, lock_conflicts, commit_microseconds: last & MICROSECONDS_MAX }
    }
}

impl Totals {
    /// A writer may report anything, so nothing here can overflow.
    pub(crate) fn hear(&mut self, before: Statistics, now: Statistics) {
        let grow = |total: &mut u64, before: u64, now: u64| {
            *total += now.saturating_sub(before).min(u32::MAX.into());
        };
        grow(&mut self.updates_committed, before.committed, now.committed);
        grow(&mut self.updates_refused, before.refused, now.refused);
        grow(&mut self.lock_conflicts, before.lock_conflicts, now.lock_conflicts);
        if now.commit_microseconds > 0 {
            self.commits.note(Duration::from_micros(now.commit_microseconds));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_falls_in_the_first_bucket_whose_limit_it_does_not_pass() {
        for (microseconds, bucket) in [(0, 0), (125, 0), (126, 1), (1000, 3), (1001, 4), (u64::MAX, 17)] {
            let mut waits = Waits::default();
            waits.note(Duration::from_micros(microseconds));
            assert_eq!(waits.buckets.iter().position(|&count| count == 1), Some(bucket));
        }
        assert_eq!(Waits::limit_seconds(3), 0.001);
    }
}
