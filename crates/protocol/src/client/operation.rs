//! What a caller sees of its operations: their names, their results, and why they fail.

use super::fetched::Fetched;
use super::selection::Selection;
use crate::model::ids::TableId;
use crate::model::update::Outcome;
use crate::wire::message::Response;
use crate::wire::snapshot::Snapshot;

/// Thousands of operations in flight do not fit the cache, so each pass over them asks for their memory
/// this many ahead.
pub const PREFETCH_AHEAD: usize = 4;

/// The caller's name for an operation, which comes back when it is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token {
    /// Unique within the engine.
    pub serial: u64,
    /// Anything.
    pub tag: u64,
}

/// What a read asks for, besides its records.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions<'a> {
    /// The state to read, or else the latest.
    pub at: Option<Snapshot>,
    /// The words to fetch of one table's records, or else all.
    pub selection: Option<&'a Selection>,
}

/// Why an operation has no result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The deadline passed, and nothing has happened or will. It holds the last trouble seen.
    TimedOut(String),
    /// The deadline passed in the middle of a commit. It holds the last trouble seen.
    Unknown(String),
    /// The client was stopped while it had this update, which could not appear within 2 s of that. It has not happened
    /// and never will.
    Paused,
    /// The cluster is being stopped, so this update has not happened and never will.
    Stopping,
    /// The table has been dropped.
    NoSuchTable(TableId),
    /// An operator has given up the record with this id.
    Lost(TableId, u64),
    /// An older version that the snapshot needs has been overwritten, or it is another cluster's.
    SnapshotTooOld,
    /// A node will not talk to this client.
    Denied(String),
    /// P15: the cluster has gone on in another history.
    WentBack {
        /// Whether that may lack anything that this client has seen.
        lost: bool,
    },
}

/// An operation that is over.
#[derive(Debug)]
pub enum Done {
    /// See [`read`](super::ClientEngine::read).
    Read(Token, Result<Fetched, Failure>),
    /// See [`update`](super::ClientEngine::update).
    Update(Token, Result<Outcome, Failure>),
    /// An update that ended as [`Failure::Unknown`] had this outcome, or with `None` did not happen.
    Late(Token, Option<Outcome>),
    /// See [`ask`](super::ClientEngine::ask).
    Asked(Token, Result<Box<Response>, Failure>),
}

/// What an engine has seen so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Slots whose stamps disagreed, and that were fetched again.
    pub torn_reads: u64,
    /// Trips that rounds of reads made after their first.
    pub extra_trips: u64,
    /// Updates that were handed to the combiner.
    pub forwarded: u64,
    /// Times that an update found a lock taken.
    pub lock_conflicts: u64,
    /// Times that this writer had to join again with batches under way.
    pub evictions: u64,
    /// Requests of this writer that an agent rejected because it had been evicted.
    pub late_writes_rejected: u64,
}

impl Counters {
    pub(super) fn to_array(self) -> [u64; 6] {
        let Counters { torn_reads, extra_trips, forwarded, lock_conflicts, evictions, late_writes_rejected } =
            self;
        [torn_reads, extra_trips, forwarded, lock_conflicts, evictions, late_writes_rejected]
    }

    pub(super) fn from_array(counts: [u64; 6]) -> Counters {
        let [torn_reads, extra_trips, forwarded, lock_conflicts, evictions, late_writes_rejected] = counts;
        Counters { torn_reads, extra_trips, forwarded, lock_conflicts, evictions, late_writes_rejected }
    }
}
