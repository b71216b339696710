//! What a member still has of a shard that is about to be given up, though nobody can vouch that it is the latest.

use crate::map::Position;
use serde::{Deserialize, Serialize};

/// A record as it once was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remnant {
    /// Where its slot is.
    pub at: Position,
    /// Its id.
    pub id: u64,
    /// The cut that last changed it, by which the latest of several is told.
    pub stamp: u64,
    /// Its bytes.
    pub record: Vec<u8>,
}

/// Some of a member's remnants of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remnants {
    /// All that lie before `next`, and perhaps more. They are in no order, and a record may be there twice.
    pub found: Vec<Remnant>,
    /// Where to go on, unless that was all.
    pub next: Option<Position>,
}
