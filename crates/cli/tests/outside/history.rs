//! What clients sent and got back, and when.
//!
//! Updates run in *lanes*, one at a time in each. A record has a *tally* for every lane, and an update adds
//! its own unique id to its lane's tally in three records. So a record tells exactly which updates it holds.
//! An update with conditions also requires each record's *holder* to be as last read, and becomes the holder.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The lanes of updates. One that reads beside lane `n` has the number `LANES + n`, and other readers follow.
pub const LANES: usize = 36;
pub const SNAPSHOT_TAKERS_LANE: usize = LANES * 2;
pub const SNAPSHOT_READERS_LANE: usize = LANES * 2 + 1;
pub const PROBERS_LANE: usize = LANES * 2 + 2;
pub const AUDITORS_LANE: usize = LANES * 3;
pub const SECOND_US: u64 = 1_000_000;

/// A clock that all processes of this machine share.
pub fn now_us() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * SECOND_US + time.tv_nsec as u64 / 1000
}

/// One record as it was read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    pub record: u64,
    pub holder: u64,
    /// The sum of the tallies, which lie in this and six more cache lines.
    pub total: u64,
    pub tallies: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Of the latest state. Taking a snapshot is such a read, of no records.
    Read,
    /// Of the state that the operation with this id found.
    ReadAt(u64),
    /// `holders` are the conditions, on the first so many of `records`.
    Update { records: Vec<u64>, holders: Vec<u64> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The client died first.
    Missing,
    Rows(Vec<Row>),
    TooOld,
    Committed,
    Refused(usize),
    /// An error which says that nothing changed.
    Failed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    /// The client's number in the high half, and a serial number in the low.
    pub id: u64,
    /// Reads run in lanes too, numbered from `LANES` on, which have no tallies.
    pub lane: usize,
    pub request: Request,
    pub answer: Answer,
    /// Whether the answer was `Unknown` at first, and came from `Client::outcome`.
    pub doubted: bool,
    pub start_us: u64,
    /// `u64::MAX` while there is no answer.
    pub end_us: u64,
}

impl Operation {
    pub fn client(&self) -> u64 {
        self.id >> 32
    }

    pub fn rows(&self) -> &[Row] {
        if let Answer::Rows(rows) = &self.answer { rows } else { &[] }
    }
}

/// A writer that stopped in the middle of its only update.
#[derive(Clone, Debug)]
pub struct Stop {
    pub lane: usize,
    /// Open-ended if it was killed.
    pub during_us: Range<u64>,
    /// The update by which another client then went for the same records.
    pub rival: u64,
}

#[derive(Clone, Default)]
pub struct History {
    /// In order of start. The last is a read of the whole table, after all clients have ended.
    pub operations: Vec<Operation>,
    /// When a client was itself stopped, cut off or dead.
    pub absences: Vec<(u64, Range<u64>)>,
    pub stops: Vec<Stop>,
    /// When this machine did not run a thread that has nothing to do with the store.
    pub machine_stalls: Vec<Range<u64>>,
}

/// Reads the clients' journals, in which an operation's second line supersedes its first.
pub fn read_journals(directory: &Path) -> Vec<Operation> {
    let mut by_id = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap() {
        let text = fs::read_to_string(entry.unwrap().path()).unwrap();
        // A client may be killed in the middle of a line.
        for line in text.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            let operation: Operation = serde_json::from_str(line).unwrap();
            by_id.insert(operation.id, operation);
        }
    }
    let mut operations: Vec<_> = by_id.into_values().collect();
    operations.sort_by_key(|operation| operation.start_us);
    operations
}
