//! Keeps two machines of five or more from having a replica of every shard between them.
//!
//! Such a pair could go on alone. So if it crashed during a break of the configuration store, the others would have to
//! wait for an operator (C11).

use super::arrangement::{COPIES, Map, Member};
use crate::model::ids::{MemberIndex, ShardId};
use std::collections::BTreeMap;

/// With fewer, even shares may leave no choice.
const SHARDS_MIN: usize = 16;
/// Among more machines, two do not get that many replicas.
const MACHINES_MAX: usize = 8;
/// A member takes a shard from a pair only if it has one in so many already.
const SHARES_MAX: usize = 16;

impl Map {
    /// C4: whether these members have what it takes to go on alone.
    pub(crate) fn have_every_shard(&self, is_one: impl Fn(MemberIndex) -> bool) -> bool {
        self.shards.iter().all(|placement| placement.replicas().any(&is_one))
    }

    /// Whether the machine of `to` and one other lack only this `shard`.
    pub(super) fn would_give_two_machines_every_shard(&self, shard: ShardId, to: &Member) -> bool {
        self.can_part_pairs() && self.members.iter().any(|other| self.shards_without([to, other]).eq([shard]))
    }

    /// If two machines have every shard: a replica whose move would end that, and a member that `can_take` it.
    pub(super) fn move_from_a_pair(
        &self,
        can_take: impl Fn(MemberIndex) -> bool,
    ) -> Option<(ShardId, MemberIndex, MemberIndex)> {
        if !self.can_part_pairs() {
            return None;
        }
        let member = |it: MemberIndex| &self.members[it.index()];
        // On a member with few shards, one more would leave room only for much smaller tables.
        let is_large = |it| self.shards_of(it).count() * SHARES_MAX >= self.shards.len();
        let targets =
            Vec::from_iter(self.active().filter(|&it| !member(it).draining && can_take(it) && is_large(it)));
        let move_from = |pair: [&Member; 2], shard| {
            let placement = self.placement(shard);
            let (on_pair, others): (Vec<_>, Vec<_>) =
                placement.serving().iter().partition(|&&it| self.is_on(pair, it));
            let &[from] = &on_pair[..] else { return None };
            let suits = |&&to: &&MemberIndex| {
                self.is_apart(to, others.iter().copied())
                    && !self.is_on(pair, to)
                    && !self.would_give_two_machines_every_shard(shard, member(to))
            };
            targets.iter().filter(|_| placement.followers.is_empty()).find(suits).map(|&to| (shard, from, to))
        };
        let machines = BTreeMap::from_iter(self.members.iter().map(|it| (&it.machine, it)));
        let pairs = machines.values().flat_map(|&one| {
            machines.range::<&String, _>(..&one.machine).map(move |(_, &other)| [one, other])
        });
        pairs
            .filter(|&pair| self.shards_without(pair).next().is_none())
            .flat_map(|pair| self.shard_ids().filter_map(move |shard| move_from(pair, shard)))
            // Some pinned snapshots can be read only on a shard's oldest replica.
            .min_by_key(|&(shard, from, _)| self.placement(shard).only_oldest() == Some(from))
    }

    fn can_part_pairs(&self) -> bool {
        let machines = || self.machines_of(self.active().filter(|it| !self.members[it.index()].draining));
        // A large map asks this thousands of times.
        self.crowd() == 0
            && self.shards.len() >= SHARDS_MIN
            && (2 * COPIES - 1..=MACHINES_MAX).contains(&machines())
    }

    fn is_on(&self, pair: [&Member; 2], member: MemberIndex) -> bool {
        pair.iter().any(|it| it.machine == self.members[member.index()].machine)
    }

    fn shards_without(&self, pair: [&Member; 2]) -> impl Iterator<Item = ShardId> {
        self.shard_ids().filter(move |&shard| !self.staying(shard).any(|it| self.is_on(pair, it)))
    }
}
