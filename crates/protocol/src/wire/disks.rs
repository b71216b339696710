//! What the sequencer's probes say about the disks, and what the answers say of each (P5 and P7).
//!
//! Neither names a roll, so neither grows with the cluster.

use crate::model::history::History;
use crate::model::ids::{CutNumber, NodeId, ShardId};
use crate::model::reach::Reach;
use crate::model::receipt::{Claim, DiskId, ReceiptNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What the sequencer tells every node that keeps a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tidings {
    /// That of the last receipt which is known to be in force.
    pub claim: Option<Claim>,
    /// The last cut that is known to be durable.
    pub durable: Option<CutNumber>,
    /// Every chain is to be synced up to this cut. Those after it have changed nothing.
    pub wanted: CutNumber,
}

/// Some shards whose synced chains on one disk reach the same cuts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "DiskSpan")]
pub struct Span {
    /// The first of those cuts.
    pub first: CutNumber,
    /// The last.
    pub last: CutNumber,
    /// The shards.
    pub shards: Vec<ShardId>,
}

/// What a disk has synced, of the cluster and history of its node's map. Only the sequencer is told any of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Synced {
    /// That history.
    pub history: History,
    /// Its id.
    pub disk: Option<DiskId>,
    /// Its receipt.
    pub receipt: Option<ReceiptNumber>,
    /// Its chains.
    pub spans: Vec<Span>,
    /// P8: if it is short of room, the floor that would let it delete all that a floor can.
    pub floor: Option<CutNumber>,
    /// What is wrong with it, as far as its node knows.
    pub trouble: Option<String>,
    /// The members that are draining, and whose disks its newest receipt has in neither roll. Every asker is told of these.
    pub released: Vec<NodeId>,
}

impl Span {
    /// No receipt will name a cut before the one in force, so those are left out. Chains that go on then make one span.
    pub fn list<'a>(reaches: impl Iterator<Item = &'a Reach>, in_force: CutNumber) -> Vec<Span> {
        let mut spans = BTreeMap::<_, Vec<_>>::new();
        for reach in reaches {
            let first = reach.first.max(in_force.min(reach.last));
            spans.entry((first, reach.last)).or_default().push(reach.shard);
        }
        spans.into_iter().map(|((first, last), shards)| Span { first, last, shards }).collect()
    }
}
