//! How a writer is told of its cuts. It leaves a call with a member, which answers as soon as there is news.

use crate::model::ids::{BatchNumber, CutNumber, Epoch, Incarnation};
use serde::{Deserialize, Serialize};

/// What a writer knows already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listener {
    /// The cluster and epoch of its session.
    pub map: (u64, Epoch),
    /// The writer.
    pub incarnation: Incarnation,
    /// The last batch that it knows to be in a closed cut.
    pub closed: BatchNumber,
    /// How many of the combiner's outcomes it has.
    pub outcomes_taken: u64,
}

/// What the cuts that a member knows to have closed have of one writer's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// Its last batch in them.
    pub closed: BatchNumber,
    /// Its last batch in one that has settled too.
    pub settled: BatchNumber,
    /// P15: the last change up to the cut that has the latest of its updates.
    pub last_change: CutNumber,
    /// How many outcomes they have for it.
    pub outcomes_issued: u64,
    /// How many of those come before `outcomes`.
    pub first_outcome: u64,
    /// Some of them, each as one word.
    pub outcomes: Vec<u64>,
}
