//! What the leader of a recovery asks of each node, and what an operator asks of that leader (P10 to P14).

use crate::map::{Map, Member};
use crate::model::history::History;
use crate::model::ids::{CutNumber, Epoch, NodeId, ShardId};
use crate::model::job::Marked;
use crate::model::reach::Origin;
use crate::model::receipt::{Receipt, Stake};
use crate::model::stock::Stock;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::sync::Arc;

/// The leader repeats its call until the step is done, so asking twice does no harm.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summons {
    /// Who calls. Of two leaders, the one with the lower id goes on.
    pub leader: NodeId,
    /// How the recovery stands, for the node to pass on.
    pub prospect: Prospect,
    /// Whom it means and in which epoch, once it has taken one.
    pub step: Option<(NodeId, Epoch, Step)>,
}

/// They follow each other in this order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// P11: stop serving, sync the queue, seal the disk, and say what that has.
    Seal(History),
    /// Read the catalog after R.
    Catalog(Origin, CutNumber),
    /// P13: give up any records in memory, and load these.
    Load(Box<Loading>),
    /// How the last step stands. A load takes long, and its message is large.
    Await,
    /// P13: sync the new history's first receipt. Its cluster releases so much (P18).
    Receive(Arc<Receipt>, Vec<Stake>),
}

/// All that a member needs in order to open the new cluster's first map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loading {
    /// That map.
    pub map: Arc<Map>,
    /// Its first receipt.
    pub receipt: Arc<Receipt>,
    /// The catalog after R, encoded.
    #[serde(with = "serde_bytes")]
    pub catalog: Vec<u8>,
    /// Whose chains are loaded.
    pub origin: Origin,
    /// The member's serving replicas, each with the cut as far as which it replays its chain.
    pub shards: Vec<(ShardId, CutNumber)>,
}

/// What a member still has in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    /// The cluster and epoch of its map.
    pub map: (u64, Epoch),
    /// The last cut that it knows to have changed a record or a table.
    pub last_change: CutNumber,
    /// Whether it knows of nothing that keeps a map from opening.
    pub may_go_on: bool,
}

/// A node's answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attendance {
    /// Who it is.
    pub member: Member,
    /// Present while it is a member that has its memory.
    pub life: Option<Life>,
    /// The earlier members that it proves to have ended without its disk, and itself if it has given its memory up.
    pub ended: Vec<NodeId>,
    /// The highest epoch that it has been sealed for.
    pub sealed: Epoch,
    /// What its disk last said that it has.
    pub stock: Option<Arc<Stock>>,
    /// The confirmed checkpoints on its disk.
    pub checkpoints: Vec<Marked>,
    /// What has come of the step, once that is over.
    pub result: Option<StepResult>,
}

impl Attendance {
    /// Whether the step is over, and has succeeded.
    pub fn has_succeeded(&self) -> bool {
        matches!(self.result, Some(StepResult::Done | StepResult::Catalog(_)))
    }
}

/// What has come of a step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StepResult {
    /// It has been done.
    Done,
    /// The catalog, encoded.
    Catalog(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Why it has not.
    Failed(String),
}

/// An operator's word that the cluster is to come back from its disks, whatever members may still hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// The [outage](crate::map::Configuration::outage) that the operator has seen. So a late copy starts no second recovery.
    pub outage: u64,
    /// P14: the addresses of the nodes that have ended, and whose disks are to be struck from the rolls.
    pub without: Vec<SocketAddr>,
    /// Whether any R will do.
    pub is_forced: bool,
    /// Whether one will do that lacks some shards, if no whole one has all that was durable. Their records are then lost, as in a salvage.
    pub is_partial: bool,
    /// Whether no table is to be kept.
    pub is_empty: bool,
    /// If that is for a restore, how many shards this has counted on, and how many bytes of each. The new cluster then has
    /// room for those, and serves no table but the restore's.
    pub shards_for_restore: Option<(u16, u64)>,
    /// Whether that is the restore of the last stop, which then needs no command.
    pub resumes_stop: bool,
}

impl Order {
    /// Whether it has each of the flags of `farline recover`.
    pub fn flags(&self) -> [(bool, &'static str); 3] {
        [(self.is_forced, "--force"), (self.is_partial, "--partial"), (self.is_empty, "--empty")]
    }
}

/// How far a recovery has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The nodes are being found, or are reading their disks.
    #[default]
    Reading,
    /// Only further nodes or an operator can take it on.
    Waiting,
    /// It is under way.
    Recovering,
}

/// How a cluster stands that has lost its memory, or a part of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prospect {
    /// Whether the cluster is known to have left nothing in any log.
    pub is_without_logs: bool,
    /// P22: whether the store has no map, and every node that has been found could help to found a cluster.
    pub is_vacant: bool,
    /// Whether any way on would give up logs that may be whole, and that the missing disks or other nodes could bring back.
    pub is_last_resort: bool,
    /// P19: whether a later cluster may have done without the logs that have been found.
    pub may_be_outdated: bool,
    /// How far it has come.
    pub phase: Phase,
    /// What is happening, or what it waits for, in a sentence.
    pub reason: String,
    /// Where the members or disks were that have not been found.
    pub missing: Vec<SocketAddr>,
    /// The nodes that have been found, once it waits.
    pub nodes: Vec<SocketAddr>,
    /// P16: the name of a checkpoint that has updates which the logs lack.
    pub later_checkpoint: Option<String>,
    /// What `farline recover` would lose, if that could go ahead.
    pub recovery_loses: Option<String>,
    /// What a salvage would lose, if any member lives.
    pub salvage_loses: Option<String>,
    /// The options that `farline recover` needs.
    pub options: Vec<String>,
    /// Why the order that the leader has is not carried out.
    pub refusal: Option<String>,
}
