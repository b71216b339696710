//! The map: who the members are, and which of them hold each shard.

mod lineage;
mod loss;
mod placement;

pub use lineage::{Holder, Lineage, Parting, WHOLE};
pub(crate) use loss::Remains;
pub use loss::{Loss, Position, Streamed};
pub(crate) use placement::Succession;

use crate::model::ids::{Epoch, MemberIndex, NodeId, ShardId};
use farline_verbs::rules::Rule;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeSet;
use std::net::SocketAddr;

/// How many machines hold each record.
pub const COPIES: usize = 3;

/// One life of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// New at every start.
    pub id: NodeId,
    /// Where its agent listens.
    pub address: SocketAddr,
    /// Nodes with the same name here fail together, so they count as one copy.
    pub machine: String,
    /// Its process id there.
    pub pid: u32,
    /// What it may spend on tables.
    pub memory_bytes: u64,
    /// Whether it is handing its shards over, in order to leave.
    pub draining: bool,
}

impl Member {
    /// R12: a process that has restarted is another member, even at the same address.
    pub(crate) fn is(&self, other: &Member) -> bool {
        self.id == other.id || (!Rule::R12.holds() && self.address == other.address)
    }
}

/// How many machines these members are on.
pub(crate) fn machines<'a>(members: impl IntoIterator<Item = &'a Member>) -> usize {
    members.into_iter().map(|member| &member.machine).collect::<BTreeSet<_>>().len()
}

/// The members that hold one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replicas {
    /// The primary, the other complete replicas, and then those that are rebuilding.
    pub members: SmallVec<[MemberIndex; 4]>,
    /// How many of them are whole.
    pub whole: u8,
    /// A complete replica that goes once its successor is whole.
    pub leaving: Option<MemberIndex>,
}

/// One epoch's arrangement of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Map {
    /// Drawn when the cluster was founded, so that no key of another cluster fits.
    pub cluster: u64,
    /// Its number.
    pub epoch: Epoch,
    /// The nodes.
    pub members: Vec<Member>,
    /// The replicas of each shard. Their number is a power of two.
    pub shards: Vec<Replicas>,
    /// The records that an operator has given up, in rising order.
    #[serde(default)]
    pub losses: Vec<Loss>,
    /// Who has what of the shards that are short of complete replicas.
    #[serde(default)]
    pub lineage: Lineage,
}

impl Map {
    /// There are two to this power of shards.
    pub fn shard_bits(&self) -> u8 {
        self.shards.len().trailing_zeros() as u8
    }

    /// The member that makes the cuts: the primary of shard 0.
    pub fn sequencer(&self) -> MemberIndex {
        self.primary(ShardId(0))
    }

    /// The member at which a shard is read and locked.
    #[inline]
    pub fn primary(&self, shard: ShardId) -> MemberIndex {
        self.shards[shard.index()].members[0]
    }

    /// The members that hold a shard, whole or not.
    pub fn replicas(&self, shard: ShardId) -> &[MemberIndex] {
        &self.shards[shard.index()].members
    }

    /// The members that apply batches to a shard, the primary first.
    #[inline]
    pub fn complete_replicas(&self, shard: ShardId) -> &[MemberIndex] {
        let replicas = &self.shards[shard.index()];
        &replicas.members[..replicas.whole.into()]
    }

    /// The members that are still being sent a shard, and take only images of its records.
    #[inline]
    pub fn rebuilding_replicas(&self, shard: ShardId) -> &[MemberIndex] {
        let replicas = &self.shards[shard.index()];
        &replicas.members[replicas.whole.into()..]
    }

    /// The members to which a shard's changes are posted: all but one to which it is merely moving.
    #[inline]
    pub fn posted_replicas(&self, shard: ShardId) -> &[MemberIndex] {
        let replicas = &self.shards[shard.index()];
        if replicas.leaving.is_some() { self.complete_replicas(shard) } else { &replicas.members }
    }

    /// Whether any replica is rebuilding.
    pub fn is_rebuilding(&self) -> bool {
        self.shard_ids().any(|shard| !self.rebuilding_replicas(shard).is_empty())
    }

    /// Whether every shard has three machines to hold an update.
    pub fn takes_updates(&self) -> bool {
        self.shards
            .iter()
            .all(|replicas| replicas.members.len() - usize::from(replicas.leaving.is_some()) >= COPIES)
    }

    /// Where a node is in the list of members.
    pub fn index_of(&self, node: NodeId) -> Option<MemberIndex> {
        self.members.iter().position(|member| member.id == node).map(|index| MemberIndex(index as u16))
    }

    /// Every member's position.
    pub fn indexes(&self) -> impl Iterator<Item = MemberIndex> + use<> {
        (0..self.members.len() as u16).map(MemberIndex)
    }

    /// Every shard.
    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len() as u16).map(ShardId)
    }

    /// The shards that `member` holds, whole or not.
    pub fn shards_of(&self, member: MemberIndex) -> impl Iterator<Item = ShardId> {
        self.shard_ids().filter(move |&shard| self.replicas(shard).contains(&member))
    }

    /// The number of shards with fewer than three complete replicas.
    pub fn short_shards(&self) -> usize {
        self.shards.iter().filter(|replicas| usize::from(replicas.whole) < COPIES).count()
    }

    /// The shards that have no complete replica on the members that are `kept`.
    pub fn shards_without(&self, kept: impl Fn(MemberIndex) -> bool) -> impl Iterator<Item = ShardId> {
        self.shard_ids()
            .filter(move |&shard| !self.complete_replicas(shard).iter().any(|&member| kept(member)))
    }
}

/// What the configuration store holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Configuration {
    /// The nodes that wait for the first map.
    pub founders: Vec<Member>,
    /// The last epoch that was claimed. It rises even if the cluster is founded anew.
    pub proposed: Epoch,
    /// Who claimed it.
    pub coordinator: NodeId,
    /// The last map that was opened.
    pub opened: Option<Map>,
}

impl Configuration {
    /// Makes the founders the members of a new cluster, whose number is drawn by the caller.
    pub fn open_first_map(&mut self, cluster: u64) {
        self.proposed = self.proposed.next();
        self.opened = Some(Map::first(cluster, self.proposed, std::mem::take(&mut self.founders)));
    }

    /// Where a newcomer can ask about the cluster.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.opened.iter().flat_map(|map| &map.members).map(|member| member.address).collect()
    }
}
