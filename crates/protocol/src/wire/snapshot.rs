//! The name of a committed state, which clients pass to each other.

use crate::map::Map;
use crate::model::history::History;
use crate::model::ids::{CutNumber, Epoch};
use crate::model::metadata::Pin;
use serde::{Deserialize, Serialize};

/// One committed state, which several reads can share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The cluster that it is a state of.
    pub cluster: u64,
    /// Which history of that.
    pub history: History,
    /// The epoch in which it was taken. A node of an earlier one may never have heard of it.
    pub epoch: Epoch,
    /// The closed cut that it follows.
    pub cut: CutNumber,
    /// The tables for which it is pinned.
    pub pinned: Option<Pin>,
}

impl Snapshot {
    pub(crate) fn new(map: &Map, cut: CutNumber, pinned: Option<Pin>) -> Snapshot {
        Snapshot { cluster: map.cluster, history: map.history, epoch: map.epoch, cut, pinned }
    }
}
