//! Jobs: the long work of checkpoints, which a node's host does on threads of its own.
//!
//! An RPC must get its response at once, so a client starts a job and then asks how it is going.

use crate::model::history::History;
use crate::model::ids::{CutNumber, Epoch, JobId, NodeId, ShardId, TableId};
use crate::model::reach::Origin;
use crate::model::table::TableSpec;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;
use twox_hash::XxHash3_64;
use zerocopy::IntoBytes;

/// What a node says of a job that it has never begun.
pub const UNKNOWN_JOB: &str = "it missed the start, has restarted, or has too much to do";
/// Why a node cannot begin a second scan.
pub const ALREADY_SCANNING: &str = "another checkpoint or verification is under way";

/// Why a node neither saves a checkpoint nor removes one.
pub const RESTORING: &str = "the cluster has an unfinished restore; wait for that, or run it again";
/// Why nobody is told that there is no such table.
pub const RECORDS_ARE_DUE: &str = "the cluster's tables have yet to come back from a checkpoint, and `farline status` says what they wait for";
/// Why a checkpoint that a restore has overtaken is given up. It would pass for newer than the one that was restored.
pub const DISCARDED: &str = "a restore has discarded the state that was being saved";
/// Why there is nothing to save.
pub const NO_TABLES: &str = "the cluster has no tables to save";
/// Why a checkpoint fails, in the beginning of a sentence.
pub const NO_ROOM: &str = "its disk has no room";
/// Why a node saves nothing.
pub const NO_DATA_DIRECTORY: &str = "it has no data directory; start it with --data";
/// Why a node that is at a limit of its process or its machine does no job, though it serves on.
pub const AT_A_LIMIT: &str =
    "it cannot get the memory or the thread for that; see its limits on memory and processes";

/// Why a node is left out whose job has stood still. Until that has ended, it is given no other on the same disk.
pub const DISK_HANGS: &str = "it has made no progress for a while, so its disk may have stopped";

/// How long a node keeps a checkpoint for a restore that it does not hear from.
pub const RESERVATION_LEASE: Duration = Duration::from_secs(120);

/// The attempt of a restore that has founded the cluster, and given no order yet.
pub(crate) const AWAITED: JobId = JobId(0);

/// Why a node has given up a scan. A disk that stalls for a few seconds under load is enough.
pub const OVERTAKEN_BY_UPDATES: &str = "records changed faster than this node could save their old versions";

/// Names one committed state, and the checkpoint that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StateId {
    /// When it was asked for, by the asker's clock. But whatever that says, it is later than every checkpoint on the
    /// members' disks, and than the one that the cluster was restored from. So it ranks the states of different clusters.
    pub unix_milliseconds: u64,
    /// The unbroken run of states that it is in. That has the cluster's number, and each restore or repair begins another.
    pub history: u64,
    /// The map in force.
    pub epoch: Epoch,
    /// The last cut in it.
    pub cut: CutNumber,
}

/// How many of the low bits of a history's number are always its cluster's, which are drawn at each bootstrap.
const CLUSTER_BITS: u32 = 40;

impl StateId {
    /// The [run](Self::history) that a cluster is in, given its `history`, and the count of `table_changes` that its last
    /// restore has left. With neither a repair nor a restore, it is the cluster's number.
    pub(crate) fn history_of(cluster: u64, history: History, table_changes: u64) -> u64 {
        cluster ^ ((table_changes ^ history.mark(u64::BITS - CLUSTER_BITS)) << CLUSTER_BITS)
    }

    /// Whether this is a state of the cluster that has that number, or that history.
    pub fn is_of_cluster(self, number: u64) -> bool {
        (self.history ^ number).trailing_zeros() >= CLUSTER_BITS
    }

    /// Whether it is of that history too, and follows no restore that began after so many `table_changes`.
    /// A cluster that has changed its tables very often before a restore is not recognised.
    pub(crate) fn is_of(self, Origin { cluster, history }: Origin, table_changes: u64) -> bool {
        let restore_began = (self.history ^ StateId::history_of(cluster, history, 0)) >> CLUSTER_BITS;
        self.is_of_cluster(cluster) && restore_began < 1 << 12 && restore_began <= table_changes
    }

    /// Whether it can have come no later than another state of its cluster. An epoch that makes no cuts may have several
    /// with one cut. If the cuts and the epochs disagree, a repair has abandoned one of the two histories.
    fn is_no_later_than(self, other: StateId) -> bool {
        let rank = |it: StateId| (it.cut, it.epoch, it.unix_milliseconds);
        self.epoch <= other.epoch && rank(self) <= rank(other)
    }

    /// Whether this state is known to be older than `later`, given what that one's cluster had been `restored_from`.
    /// A restore may have given it up in between. No state precedes itself, and no two each other.
    pub fn precedes(self, later: StateId, restored_from: Option<StateId>) -> bool {
        let is_not_after = |other: StateId| self.is_of_cluster(other.history) && self.is_no_later_than(other);
        self != later && (is_not_after(later) || restored_from.is_some_and(is_not_after))
    }

    /// The checkpoints that were restored on the way to this state: the one that its history was `restored_from`, and
    /// the origins of all that it has come of. `lineage` pairs checkpoints with their origins, as far as those are known.
    pub fn origins(
        self,
        restored_from: Option<StateId>,
        lineage: &[(StateId, StateId)],
    ) -> BTreeSet<StateId> {
        let mut origins = BTreeSet::from_iter(restored_from);
        while let Some(&(_, origin)) = lineage
            .iter()
            .find(|&&(earlier, origin)| !origins.contains(&origin) && self.has_come_of(earlier, &origins))
        {
            origins.insert(origin);
        }
        origins
    }

    /// Whether `earlier` led to this state or to one of its [`origins`](Self::origins), with no restore in between.
    pub fn has_come_of(self, earlier: StateId, origins: &BTreeSet<StateId>) -> bool {
        let leads_to = |other: &StateId| earlier.history == other.history && earlier.is_no_later_than(*other);
        earlier != self && (leads_to(&self) || origins.iter().any(leads_to))
    }
}

impl fmt::Display for StateId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}-{}-{}", self.unix_milliseconds, self.history, self.epoch, self.cut)
    }
}

impl FromStr for StateId {
    type Err = String;

    fn from_str(text: &str) -> Result<StateId, String> {
        let parse = || {
            let mut parts = text.split('-');
            let state = StateId {
                unix_milliseconds: parts.next()?.parse().ok()?,
                history: u64::from_str_radix(parts.next()?, 16).ok()?,
                epoch: Epoch(parts.next()?.parse().ok()?),
                cut: CutNumber(parts.next()?.parse().ok()?),
            };
            (state.to_string() == text).then_some(state)
        };
        parse().ok_or_else(|| format!("{text:?} is not the name of a checkpoint"))
    }
}

/// What a recovery needs to know of a confirmed checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marked {
    /// Its name.
    pub state: StateId,
    /// The last cut that had changed anything, if its mark says.
    pub last_change: Option<CutNumber>,
    /// See [`StateId::origins`].
    pub origins: Vec<StateId>,
}

impl Marked {
    /// P16: whether it has anything that came after this `cut` of the `cluster`, in that or in one that has gone on from it.
    pub(crate) fn is_beyond(&self, cluster: u64, cut: Option<CutNumber>) -> bool {
        if self.state.is_of_cluster(cluster) {
            self.last_change > cut
        } else {
            self.origins.iter().any(|origin| origin.is_of_cluster(cluster))
        }
    }
}

/// What a cluster has saved after some checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Saved {
    /// This checkpoint.
    Checkpoint(StateId),
    /// Nothing, since all tables had been dropped when the cluster was stopped.
    NoTables,
}

/// The state that a cluster is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Present {
    /// What a checkpoint of it would be called.
    pub state: StateId,
    /// The checkpoint that the cluster was restored from.
    pub restored_from: Option<StateId>,
}

impl Present {
    /// Those of `checkpoints` that it has come of, in their order. See [`StateId::origins`] for the `lineage`.
    pub fn ancestors(self, checkpoints: &[StateId], lineage: &[(StateId, StateId)]) -> Vec<StateId> {
        let origins = self.state.origins(self.restored_from, lineage);
        checkpoints.iter().copied().filter(|&earlier| self.state.has_come_of(earlier, &origins)).collect()
    }

    /// Whether it has taken the place of an `earlier` checkpoint. It has come of that, or else a restore has gone back
    /// to a state of a cluster which led to that.
    pub fn has_displaced(self, earlier: StateId, lineage: &[(StateId, StateId)]) -> bool {
        let origins = self.state.origins(self.restored_from, lineage);
        let is_kin =
            |it: StateId| origins.iter().chain([&self.state]).any(|own| it.is_of_cluster(own.history));
        let has_kin = is_kin(earlier) || lineage.iter().any(|&(it, origin)| it == earlier && is_kin(origin));
        self.state.has_come_of(earlier, &origins) || (earlier < self.state && has_kin)
    }
}

/// Which checkpoints a new one leaves in place, beside those that it has not come of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retention {
    /// How many of the latest stay, with the new one.
    pub keep: usize,
    /// The confirmed checkpoints of its kind on all nodes, the newest first. A node's own folders do not tell, since it
    /// may have missed one, or have a damaged mark. No other marked folder goes.
    pub confirmed: Vec<StateId>,
    /// Those that stay in any case.
    pub spared: Vec<StateId>,
    /// See [`StateId::origins`].
    pub lineage: Vec<(StateId, StateId)>,
}

/// How a node stands with its checkpoints.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Saving {
    /// Whether it has a data directory.
    pub has_data: bool,
    /// The newest that it found confirmed there when it started, or has marked since.
    pub newest: Option<StateId>,
    /// See [`Folder::unix_milliseconds`].
    pub unix_milliseconds: Option<u64>,
    /// How much of the interval has passed, by its count.
    pub waited: Duration,
    /// Whether its cluster took that one, or was restored from it.
    pub is_own: bool,
    /// How long after one it takes the next, while it is the sequencer.
    pub interval_seconds: Option<f64>,
    /// Why it has failed to take one, or to save its part of one, if it has marked none since.
    pub failure: Option<String>,
}

/// Has every active member scan its serving replicas, as they are after the cut that carries this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanCommand {
    /// The job that it becomes on each node.
    pub job: JobId,
    /// Whether the records go to disk, as well as into digests.
    pub save: bool,
    /// See [`StateId::unix_milliseconds`].
    pub unix_milliseconds: u64,
}

/// Replaces all tables with empty ones, in one cut, for a checkpoint to be loaded into.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreCommand {
    /// See [`attempt`](Self::attempt()).
    pub attempt: JobId,
    /// The cluster that it is meant for.
    pub cluster: u64,
    /// How many changes of tables its client knew of when it set out. It yields to any restore that has begun since.
    pub table_changes: u64,
    /// Whether any table may go. Otherwise only those may that an earlier restore has left unfinished.
    pub force: bool,
    /// The checkpoint's tables.
    pub tables: Vec<TableSpec>,
}

impl RestoreCommand {
    /// How the name of a table begins while it is being restored.
    pub const PREFIX: &str = "unfinished-restore-";

    /// The name that a table has until it is whole.
    pub fn passing_name(&self, index: usize) -> String {
        format!("{}{:016x}-{index}", Self::PREFIX, self.attempt.0)
    }

    /// The attempt whose [passing name](Self::passing_name) this is.
    pub fn attempt_of(table_name: &str) -> Option<JobId> {
        let (attempt, index) = table_name.strip_prefix(Self::PREFIX)?.split_once('-')?;
        index.parse::<usize>().ok().filter(|_| attempt.len() == 16)?;
        u64::from_str_radix(attempt, 16).ok().map(JobId)
    }

    /// Names one run of a restore, in a way that shows whether it [is unasked](Self::is_unasked).
    pub fn attempt(random: u64, is_unasked: bool) -> JobId {
        JobId(if is_unasked { random >> 1 | 1 } else { random | 1 << 63 })
    }

    /// Whether no operator has asked for it. It then only brings a new cluster the records that it was founded for.
    pub fn is_unasked(attempt: JobId) -> bool {
        attempt.0 >> 63 == 0
    }

    /// Why it is refused without [`force`](Self::force).
    pub fn refusal(table_name: &str) -> String {
        format!(
            "the cluster is serving, and has table {table_name:?}; only a forced restore drops its tables"
        )
    }
}

/// What a client can start on one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Job {
    /// Stop this scan, and remove what it has saved.
    Abandon(JobId),
    /// Mark a checkpoint of which every shard is synced.
    Confirm {
        /// The checkpoint.
        state: StateId,
        /// On how many machines each shard is synced, at least.
        copies: usize,
        /// See [`Folder::is_scheduled`].
        is_scheduled: bool,
    },
    /// Remove the checkpoints that this one takes the place of: the earlier ones of its kind that are not to be kept,
    /// and have no more copies.
    Supersede {
        /// The checkpoint.
        state: StateId,
        /// On how many machines each shard is synced and marked, at least.
        copies: usize,
        /// See [`Folder::uncounted`].
        uncounted: Vec<NodeId>,
        /// Which stay.
        retention: Retention,
    },
    /// Remove this node's folder of a checkpoint, marked or not. It is not among the checkpoint's copies.
    Discard(StateId),
    /// Never mark this checkpoint, unless that has been done. If no node has, its folders can then go.
    Withhold(StateId),
    /// Find the checkpoints in the node's data directory.
    List {
        /// Further directories to look in.
        others: Vec<PathBuf>,
        /// The checkpoint whose tables are wanted. Those of all might not fit in a response.
        described: Option<StateId>,
    },
    /// Compare shards with their checksums.
    Check(Vec<Part>),
    /// Load shards into the cluster.
    Load {
        /// Where they are.
        parts: Vec<Part>,
        /// The table to load into, for each table of the checkpoint, or for the one that the parts name.
        tables: Vec<String>,
    },
    /// Begin no scheduled checkpoint for now. It is over once none is under way.
    HoldSchedule,
    /// End the hold that has the same id.
    ReleaseSchedule,
    /// Remove no folder of this checkpoint for a [`RESERVATION_LEASE`]. It takes the place of the reservation that has the same id,
    /// and is over once no such removal is under way.
    Reserve(Option<StateId>),
    /// Note in the folders of these checkpoints that their cluster is being stopped with no tables.
    NoteNoTables(Vec<StateId>),
    /// Report that a checkpoint has failed for this reason, until one is marked.
    NoteFailure(String),
    /// Say for a while that this node is about to be drained, or say so no more.
    Leave(bool),
    /// Add shards to this node's folder of a checkpoint. It ends as a check of the sources does. While another copy is
    /// under way, it is `Done` at once, and has copied nothing.
    Copy {
        /// The checkpoint.
        state: StateId,
        /// See [`Folder::unix_milliseconds`].
        unix_milliseconds: u64,
        /// Where the shards are.
        sources: Vec<Source>,
    },
    /// Read up to one block's worth of a file in a checkpoint's folder, as far as that goes. The result is told only once.
    Read {
        /// The folder.
        folder: PathBuf,
        /// The file.
        name: String,
        /// The offset and the length of each run of bytes.
        ranges: Vec<(u64, u64)>,
    },
}

/// Some shards of a checkpoint on another node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    /// The node.
    pub node: SocketAddr,
    /// The shards.
    pub part: Part,
}

impl Job {
    /// Whether it may remove files that a restore is reading, or needs when it is run again.
    pub(crate) fn removes_checkpoints(&self) -> bool {
        matches!(self, Job::Supersede { .. } | Job::Discard(_))
    }

    /// The checkpoint that it would put in the place of the earlier ones.
    pub(crate) fn promotes(&self) -> Option<StateId> {
        match *self {
            Job::Confirm { state, .. } | Job::Supersede { state, .. } => Some(state),
            _ => None,
        }
    }
}

/// Some shards in one node's folder of a checkpoint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// The folder.
    pub folder: PathBuf,
    /// The shards, as the cluster that saved them counted.
    pub shards: Vec<ShardId>,
    /// The index of the table, if only one is meant.
    pub table: Option<usize>,
}

/// How a job is going.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Progress {
    /// It is under way.
    Running {
        /// How much is behind it.
        done_bytes: u64,
        /// How much there is in all, once that is known.
        total_bytes: u64,
    },
    /// It is over, with this result or for this reason.
    Over(Result<JobResult, String>),
}

/// What a job ends with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobResult {
    /// It has been done, and there is nothing to tell.
    Done,
    /// A scan has ended, and whatever it saved is synced.
    Scanned {
        /// What it scanned over.
        state: StateId,
        /// One for each table in each serving replica.
        digests: Vec<Digest>,
        /// How much went to disk.
        saved_bytes: u64,
    },
    /// See [`Job::List`].
    Listed {
        /// The scan that the node is saving, and its state, which may have no folder yet.
        saving: Option<(JobId, StateId)>,
        /// The checkpoints' folders.
        folders: Vec<Folder>,
        /// Which of the directories that were named are on this machine.
        directories: Vec<PathBuf>,
        /// One of them that is a level above or below a directory of checkpoints.
        level_off: Option<PathBuf>,
        /// The last state that the node knows of, dated at the end of time.
        present: Option<Present>,
        /// Whether it has a data directory.
        has_data: bool,
        /// See [`Job::Leave`].
        is_leaving: bool,
    },
    /// See [`Job::Check`]: the shards that are damaged, and how.
    Checked(Vec<(ShardId, String)>),
    /// See [`Job::Read`].
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// Sums up one table's records and stamps in one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Digest {
    pub table: TableId,
    pub shard: ShardId,
    pub sum: u64,
}

impl Digest {
    /// What one record adds to the sum. `words` are its id, its stamp and the record. Different builds compare
    /// their sums, so the hash is one with a specified output: XXH3, of 64 bits.
    pub(crate) fn term(words: &[u64]) -> u64 {
        XxHash3_64::oneshot(words.as_bytes())
    }
}

/// What one node saved of one checkpoint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Folder {
    /// Where it is, on the machine that found it.
    pub path: PathBuf,
    /// The checkpoint.
    pub state: StateId,
    /// When it was taken: as its name says, unless the files were written before that.
    pub unix_milliseconds: u64,
    /// Whether it has the mark that every shard had been synced.
    pub confirmed: bool,
    /// Whether the mark says that nobody asked for the checkpoint.
    pub is_scheduled: bool,
    /// On how many machines the mark says that every shard is.
    pub copies: usize,
    /// The nodes that were asked to mark the checkpoint and did not answer, so that it does not count on them.
    pub uncounted: Vec<NodeId>,
    /// The checkpoint that its cluster had been restored from, if there was one and the manifest can be read.
    pub restored_from: Option<StateId>,
    /// Its other [origins](StateId::origins), which the mark keeps for when the checkpoints in between have gone.
    pub earlier_origins: Vec<StateId>,
    /// What its cluster is known to have saved next.
    pub sequel: Option<Saved>,
    /// What it holds, or why that is not known.
    #[serde(with = "ContentsOrReason")]
    pub contents: Result<Contents, String>,
}

/// Encodes as a `Result` does. The version's fingerprint tells types apart by name, and [`Progress`] has another.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Result<Contents, String>")]
enum ContentsOrReason {
    Ok(Contents),
    Err(String),
}

/// What a folder holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    /// Every table of the checkpoint. They may be large, so in a node's list only one folder has them, of the checkpoint
    /// that was asked about.
    pub tables: Vec<TableSpec>,
    /// How many shards the cluster had.
    pub shard_count: u16,
    /// Those that are here, in rising order.
    pub shards: Vec<ShardId>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_state_that_a_restore_gave_up_ranks_before_the_next_whatever_the_clock_said_but_is_no_ancestor() {
        let state = |unix_milliseconds, table_changes, cut| StateId {
            unix_milliseconds,
            history: StateId::history_of(0xfedc_ba98_7654_3210, History::FIRST, table_changes),
            epoch: Epoch(1),
            cut: CutNumber(cut),
        };
        let (given_up, next) = (state(9000, 0, 10), state(5000, 3, 20));
        assert!(given_up.precedes(next, None) && !next.precedes(given_up, None));
        assert!(!next.has_come_of(given_up, &BTreeSet::new()));
    }

    /// The values come from xxHash's own library, in C.
    #[test]
    fn a_digest_is_made_of_known_values() {
        for (words, term) in [
            (3, 0x7c68b4906e7ea780),
            (14, 0x2a13ca5c177e04d9),
            (22, 0x7d27a942d00dce00),
            (514, 0x401fc4522241a741),
        ] {
            assert_eq!(Digest::term(&Vec::from_iter(1..=words)), term, "{words} words");
        }
    }
}
