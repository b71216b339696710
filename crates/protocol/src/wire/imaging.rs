//! What the sequencer and a spare tell each other of the batches for which that must have images (C8).

use crate::model::ids::{BatchNumber, Epoch, Incarnation, WriterId};
use serde::{Deserialize, Serialize};

/// All of one writer's batches up to some number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batches {
    /// The writer's id.
    pub writer_id: WriterId,
    /// Which holder of that id it is.
    pub incarnation: Incarnation,
    /// The last of them.
    pub last: BatchNumber,
}

/// The sequencer's question to a spare.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageQuestion {
    /// The cluster.
    pub cluster: u64,
    /// The epoch.
    pub epoch: Epoch,
    /// The batches that are ready, and that the spare has yet to answer for.
    pub ready: Vec<Batches>,
}
