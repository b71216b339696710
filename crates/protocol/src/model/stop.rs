//! A stop: the cluster refuses changes, all is saved in the redo logs or in a checkpoint, and only then do the nodes end.
//!
//! The refusal is in the metadata, so it outlasts a failover. It is a lease, so it ends soon after its command does.
//! The decision to end is in the metadata too, so the nodes carry it out whatever becomes of the command. So they do its
//! [`Will`], which is in the configuration store by then.

use crate::model::ids::{CutNumber, Epoch, JobId};
use crate::model::job::StateId;
use crate::model::reach::Origin;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Why updates are refused.
pub const STOPPING: &str = "the cluster is being stopped, and takes no more changes";

/// A stop that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// Drawn for each run of the command.
    pub attempt: JobId,
    /// Whether all has been saved, so that the nodes end. It cannot be called off then.
    pub is_final: bool,
    /// P19: the checkpoint that then takes the place of the redo logs.
    pub replaces_logs: Option<StateId>,
}

/// What a stop asks of the sequencer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StopStep {
    /// Evict every writer, and refuse all changes. It takes over from any other attempt.
    Begin,
    /// Go on refusing.
    Renew,
    /// Take changes again.
    CallOff,
    /// The state after this cut has been saved, perhaps in a checkpoint that takes the place of the redo logs. End, unless
    /// anything may have changed since.
    Finish(CutNumber, Option<StateId>),
}

/// Tells a node to end, once the sequencer has agreed to [`StopStep::Finish`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dismissal {
    /// The stop.
    pub attempt: JobId,
    /// What has been saved. A node that may have a later update does not obey.
    pub saved: StateId,
    /// As the [`Stop`] says.
    pub replaces_logs: Option<StateId>,
}

/// What a stop leaves in the configuration store. It is how the next build takes over, so its fields keep their names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bequest {
    /// The name of the checkpoint that has every acknowledged update, unless the redo logs have, or there were no tables.
    pub checkpoint: Option<String>,
    /// How many members ended.
    pub nodes: usize,
    /// How many shards the next cluster is to have, if the checkpoint would not fit in the usual number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shards: Option<u16>,
    /// P16: whether the members' redo logs stay: they have every acknowledged update, or else the checkpoint is short of
    /// copies. No empty cluster is then founded unasked.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_in_log: bool,
    /// P20: the cluster whose logs those are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster: Option<u64>,
}

/// What a stop is about to leave in the configuration store. Its command records this before the nodes are told to end,
/// so that the next start finds the same whenever the command dies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Will {
    /// The stop.
    pub attempt: JobId,
    /// The cluster and history that it ends.
    pub origin: Origin,
    /// Whether a witness has applied the decision to end. Until then updates may be let in again, and it counts for nothing.
    pub is_final: bool,
    /// What the next cluster is left.
    pub bequest: Bequest,
    /// Whether that cluster's first tables must be a restore's.
    pub is_for_restore: bool,
    /// P22: if it may be an empty one instead, the lives of the store in which that holds.
    #[serde(default)]
    pub permitted_in: BTreeMap<String, String>,
}

/// One machine's try at restoring a [`Bequest`]. The others wait for as long as it changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    /// Drawn for each try.
    pub claim: JobId,
    /// How often the machine has shown that it is still at work.
    pub renewals: u64,
    /// The map under which it began.
    pub epoch: Epoch,
    /// How many tries have begun under that map, with this one.
    pub tries: u32,
    /// Whether it has failed.
    pub is_over: bool,
    /// Why the last try failed that did.
    pub failure: Option<String>,
}
