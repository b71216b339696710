//! How many replicas each member can take, if the tables are as large as the members together have memory for.

use super::arrangement::{COPIES, Map, Member};
use crate::model::ids::MemberIndex;
use std::collections::BTreeMap;

fn share(map: &Map, member: &Member, shard_bytes: u64) -> u64 {
    (member.memory_bytes / shard_bytes.max(1)).min(map.shards.len() as u64)
}

/// For how many replicas of this size the `members` have no room.
fn lacking<'a>(map: &Map, members: impl Iterator<Item = &'a Member>, shard_bytes: u64) -> u64 {
    let (shards, mut machines) = (map.shards.len() as u64, BTreeMap::<&str, u64>::new());
    members.for_each(|it| *machines.entry(&it.machine).or_default() += share(map, it, shard_bytes));
    // A machine takes no shard twice.
    (COPIES as u64 * shards).saturating_sub(machines.into_values().map(|room| room.min(shards)).sum())
}

/// The share of each of `members`. Equal budgets give equal shares.
pub(super) fn by_memory(map: &Map, members: &[MemberIndex]) -> Vec<usize> {
    let members = || members.iter().map(|member| &map.members[member.index()]);
    let (mut shard_bytes, mut too_large) = (1, u64::MAX);
    while too_large - shard_bytes > 1 {
        let middle = shard_bytes.midpoint(too_large);
        *(if lacking(map, members(), middle) == 0 { &mut shard_bytes } else { &mut too_large }) = middle;
    }
    members().map(|member| share(map, member, shard_bytes) as usize).collect()
}

impl Map {
    /// How much memory the others lack for the replicas that they would have to hold without `member`.
    pub(crate) fn bytes_lacking_without(&self, member: MemberIndex, shard_bytes: u64) -> u64 {
        let others = self.indexes().filter(|&it| it != member).map(|it| &self.members[it.index()]);
        lacking(self, others, shard_bytes).saturating_mul(shard_bytes)
    }
}
