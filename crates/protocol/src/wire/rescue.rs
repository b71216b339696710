//! What an operator's rescue asks of the nodes, when the map takes no updates and cannot be followed.
//!
//! No record changes under such a map. So a member's replicas, and relics that reach up to the last epoch that
//! took updates, all show one state, without any cut to fix it.

use crate::model::ids::{CutNumber, Epoch, ShardId, TableId};
use crate::model::job::{ScanCommand, StateId};
use crate::model::table::TableEntry;
use crate::wire::excerpt::{Excerpt, Passage};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Which of a node's sets of tables is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Holding {
    /// Those that it has as a member.
    Member,
    /// Those that it has kept since this epoch left it out.
    Relic(Epoch),
}

/// One step of a rescue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Give an [`Inventory`].
    Survey,
    /// Take in a part of an older relic, as an heir would.
    Merge(Passage, Excerpt),
    /// Start a job that writes some shards to disk.
    Save(Box<Saving>),
}

/// What a holding has, beyond what the map says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    /// No record is stamped higher.
    pub cut: CutNumber,
    /// By rising id. Holdings may differ, by a change that nobody had been told of or that came after a drop.
    pub tables: Vec<Arc<TableEntry>>,
    /// A table with a lower id that is not among those has been dropped.
    pub next_table: TableId,
    /// In rising order: the shards that a member has all of, or that a relic still keeps.
    pub shards: Vec<ShardId>,
}

impl Inventory {
    /// Whether the holding has let this table go, so that it could not save it.
    pub fn has_dropped(&self, table: TableId) -> bool {
        table < self.next_table && self.tables.iter().all(|entry| entry.shape.table != table)
    }
}

/// One holding's part of a checkpoint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saving {
    /// What the checkpoint is called.
    pub state: StateId,
    /// The job that this becomes.
    pub command: ScanCommand,
    /// The checkpoint's tables, by rising id. The holding must have dropped none. One that it has yet to hear of has never been updated.
    pub tables: Vec<Arc<TableEntry>>,
    /// In rising order. It must have been sent all that it lacked of them.
    pub shards: Vec<ShardId>,
}
