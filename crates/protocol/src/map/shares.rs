//! How many replicas each member can take, if the tables are as large as the members together have memory for.

use super::arrangement::{COPIES, Map};
use crate::model::ids::MemberIndex;
use std::collections::BTreeMap;

/// The share of each of `members`. Equal budgets give equal shares.
pub(super) fn by_memory(map: &Map, members: &[MemberIndex]) -> Vec<usize> {
    let members = || members.iter().map(|member| &map.members[member.index()]);
    let shards = map.shards.len() as u64;
    let share = |memory_bytes: u64, shard_bytes: u64| (memory_bytes / shard_bytes).min(shards);
    let fits = |shard_bytes| {
        let mut machines = BTreeMap::<&str, u64>::new();
        members()
            .for_each(|it| *machines.entry(&it.machine).or_default() += share(it.memory_bytes, shard_bytes));
        // A machine takes no shard twice.
        machines.into_values().map(|room| room.min(shards)).sum::<u64>() >= COPIES as u64 * shards
    };
    let (mut shard_bytes, mut too_large) = (1, u64::MAX);
    while too_large - shard_bytes > 1 {
        let middle = shard_bytes.midpoint(too_large);
        *(if fits(middle) { &mut shard_bytes } else { &mut too_large }) = middle;
    }
    members().map(|member| share(member.memory_bytes, shard_bytes) as usize).collect()
}
