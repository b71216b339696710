//! The map: who the members are, and which of them hold each shard.

use crate::ids::{Epoch, MemberIndex, NodeId, ShardId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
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
    /// Nodes with the same name here fail together, so they never hold the same shard.
    pub machine: String,
    /// What it may spend on tables.
    pub memory_bytes: u64,
}

/// The members that hold one shard, the primary first.
pub type Replicas = SmallVec<[MemberIndex; 4]>;

/// One epoch's arrangement of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// Drawn when the cluster was founded, so that no key of another cluster fits.
    pub cluster: u64,
    /// Its number.
    pub epoch: Epoch,
    /// The nodes.
    pub members: Vec<Member>,
    /// The replicas of each shard. Their number is a power of two.
    pub shards: Vec<Replicas>,
}

impl Map {
    /// The first map of a cluster.
    pub fn first(cluster: u64, members: Vec<Member>) -> Map {
        // Enough shards that a lost node's share spreads evenly over the others.
        let shard_count = (16 * members.len()).next_power_of_two().clamp(64, 4096);
        let mut random = fastrand::Rng::with_seed(cluster);
        let (mut held, mut led) = (vec![0; members.len()], vec![0; members.len()]);
        let mut order: Vec<usize> = (0..members.len()).collect();
        let mut place = |_| {
            let mut replicas = Replicas::new();
            random.shuffle(&mut order);
            for _ in 0..COPIES {
                let apart = |&node: &usize| {
                    replicas.iter().all(|other| members[other.index()].machine != members[node].machine)
                };
                let Some(node) = order.iter().copied().filter(apart).min_by_key(|&node| held[node]) else {
                    break;
                };
                held[node] += 1;
                replicas.push(MemberIndex(node as u16));
            }
            replicas.sort_by_key(|member| led[member.index()]);
            led[replicas[0].index()] += 1;
            replicas
        };
        let shards = (0..shard_count).map(&mut place).collect();
        Map { cluster, epoch: Epoch(1), members, shards }
    }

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
        self.shards[shard.index()][0]
    }

    /// The members that hold a shard.
    pub fn replicas(&self, shard: ShardId) -> &[MemberIndex] {
        &self.shards[shard.index()]
    }

    /// The members that apply batches to a shard, the primary first.
    #[inline]
    pub fn whole_replicas(&self, shard: ShardId) -> &[MemberIndex] {
        &self.shards[shard.index()]
    }

    /// Whether there are machines enough to hold an update.
    pub fn takes_updates(&self) -> bool {
        self.shards[0].len() >= COPIES
    }

    /// Where a node is in the list of members.
    pub fn index_of(&self, node: NodeId) -> Option<MemberIndex> {
        self.members.iter().position(|member| member.id == node).map(|index| MemberIndex(index as u16))
    }

    /// Every member's position.
    pub fn indexes(&self) -> impl Iterator<Item = MemberIndex> + use<> {
        (0..self.members.len() as u16).map(MemberIndex)
    }

    /// The shards that `member` holds.
    pub fn shards_of(&self, member: MemberIndex) -> impl Iterator<Item = ShardId> {
        (0..)
            .map(ShardId)
            .zip(&self.shards)
            .filter(move |(_, replicas)| replicas.contains(&member))
            .map(|(shard, _)| shard)
    }

    /// The number of shards with fewer than three whole replicas.
    pub fn short_shards(&self) -> usize {
        self.shards.iter().filter(|replicas| replicas.len() < COPIES).count()
    }
}

/// What the register holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registered {
    /// The nodes that wait for the first map.
    pub founders: Vec<Member>,
    /// The map in force.
    pub opened: Option<Map>,
}

impl Registered {
    /// Where a newcomer can ask about the cluster.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.opened.iter().flat_map(|map| &map.members).map(|member| member.address).collect()
    }
}
