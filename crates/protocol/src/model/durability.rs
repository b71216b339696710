//! How far the disks have come, for operators. Nothing in the protocol depends on it.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::net::SocketAddr;

/// What the sequencer knows of the redo log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Durability {
    /// The last cut that has closed.
    pub closed: u64,
    /// The last cut that would outlast a power cut and the loss of any two disks, once there is one.
    pub durable: Option<u64>,
    /// Whether any cut has ever been on the disks, in this history or an earlier one.
    pub has_saved: bool,
    /// The age of the first change after that, or zero if there has been none.
    pub behind_seconds: f64,
    /// What it waits for, if it is far behind.
    pub holdup: Option<String>,
    /// The disks that are far behind or damaged.
    pub troubled_disks: Vec<TroubledDisk>,
}

/// What a node says of its own disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskState {
    /// What the redo log takes there.
    pub bytes: u64,
    /// Why it is behind, damaged or too small, if it is.
    pub trouble: Option<String>,
}

/// A member's disk that needs looking at.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TroubledDisk {
    /// The member.
    pub address: SocketAddr,
    /// The machine that it is on.
    pub machine: String,
    /// What is wrong.
    pub reason: String,
}

impl TroubledDisk {
    /// The one reason that does not pass while its node runs.
    pub const KEEPS_NO_LOG: &str = "its node keeps no redo log";
}

impl fmt::Display for TroubledDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the disk of {} on {}: {}", self.address, self.machine, self.reason)
    }
}
