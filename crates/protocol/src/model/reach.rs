//! What a disk's redo log can bring back, and what it must keep.

use crate::model::history::History;
use crate::model::ids::{CutNumber, ShardId};
use serde::{Deserialize, Serialize};

/// P2: the tables' entries, the losses and any unfinished restore count as this one more shard.
pub const CATALOG: ShardId = ShardId(u16::MAX);

/// One line of cuts. Within it, a cut's number names one state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// The cluster.
    pub cluster: u64,
    /// Its history.
    pub history: History,
}

/// P3: a disk can bring a shard back as it was after each of these cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename = "ChainReach")]
pub struct Reach {
    /// The shard, or [`CATALOG`].
    pub shard: ShardId,
    /// The first of the cuts.
    pub first: CutNumber,
    /// The last of them.
    pub last: CutNumber,
}

impl Reach {
    /// Whether `cut` is among them.
    pub fn has(self, cut: CutNumber) -> bool {
        (self.first..=self.last).contains(&cut)
    }
}

/// P8: a disk goes on reaching one cut, and every cut from a floor on. It may delete all else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keep {
    /// Whose cuts they are.
    pub origin: Origin,
    /// The one cut.
    pub cut: Option<CutNumber>,
    /// The floor.
    pub floor: CutNumber,
    /// If the one cut is of an earlier origin: the state with which this origin has begun, which is kept too.
    pub inherited: Option<(Origin, CutNumber)>,
}
