//! All that one disk says of itself when the cluster is to come back (P11).

use crate::model::history::History;
use crate::model::ids::{CutNumber, NodeId, ShardId};
use crate::model::job::StateId;
use crate::model::reach::{Origin, Reach};
use crate::model::receipt::{DiskId, Receipt, Stake};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What a disk's chains have of one origin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// Whose cuts they are.
    pub origin: Origin,
    /// In rising order.
    pub reaches: Vec<Reach>,
    /// By rising shard: the last cut that the disk knows to have changed it.
    pub changes: Vec<(ShardId, CutNumber)>,
}

impl Holding {
    /// Those of one shard.
    pub fn reaches_of(&self, shard: ShardId) -> &[Reach] {
        let [start, end] = [false, true].map(|is_end| {
            self.reaches.partition_point(|it| it.shard < shard || (is_end && it.shard == shard))
        });
        self.reaches.get(start..end).unwrap_or_default()
    }

    /// If it reaches `cut`: the first cut at which it knows the shard to have been the same.
    pub fn unchanged_since(&self, shard: ShardId, cut: CutNumber) -> Option<CutNumber> {
        let reach = self.reaches_of(shard).iter().find(|reach| reach.has(cut))?;
        let change = self.changes.binary_search_by_key(&shard, |it| it.0).ok().map(|at| self.changes[at].1);
        Some(reach.first.max(change.unwrap_or_default()).min(cut))
    }
}

/// A disk's label and its chains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    /// Which disk it is.
    pub disk: DiskId,
    /// It takes no receipt of an earlier history.
    pub seal: History,
    /// The newest that it has been given.
    pub receipt: Option<Arc<Receipt>>,
    /// The last few processes that have had it, the present one last. P1: the others have ended.
    pub holders: Vec<NodeId>,
    /// Whether a node has run without it since.
    pub is_passed_over: bool,
    /// P19: the checkpoint for which a stop has given its log up.
    pub replaced_by: Option<StateId>,
    /// P18: what its log stands for.
    pub stakes: Vec<Stake>,
    /// What it reaches, once all its files have been read.
    pub holdings: Option<Vec<Holding>>,
}

impl Stock {
    /// What it has of one origin.
    pub fn holding(&self, origin: Origin) -> Option<&Holding> {
        self.holdings.iter().flatten().find(|holding| holding.origin == origin)
    }
}
