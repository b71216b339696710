//! The relics that this node keeps for heirs, from being left out until no map lists them (R14).
//!
//! They all share their memory, with each other and with the node's tables if it is taken back. Later versions
//! then replace some of a relic's, which is as good to an heir. So only a shard that the node no longer holds costs extra.

use crate::map::{Holder, Map, Parting};
use crate::model::ids::{Epoch, NodeId, ShardId};
use crate::node::applier::{Applier, Relic};
use crate::node::context::{Role, Shared};
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub struct Relics {
    /// The oldest comes first.
    kept: Vec<Relic>,
    /// The shards that take memory from earlier stays, whether a relic needs them or not.
    backed: BTreeSet<ShardId>,
    /// The latest map that this node knows to have left it out.
    pub left_out: Epoch,
}

impl Relics {
    /// Notes a map that leaves this node out. Returns the parting to which its present tables belong, if they
    /// may be needed. A node comes by new tables only after it has seen such a map, so there is at most one.
    pub fn part<'a>(
        &mut self,
        me: NodeId,
        map: &'a Map,
        backed: impl Iterator<Item = ShardId>,
    ) -> Option<(&'a Parting, &'a Holder)> {
        let known = self.left_out;
        self.left_out = known.max(map.epoch);
        self.backed.extend(backed);
        map.lineage.relics_of(me).find(|(parting, _)| parting.epoch > known)
    }

    pub fn keep(&mut self, relic: Relic) {
        tracing::info!(epoch = %relic.parting, "keeping its copies until they have been replaced");
        self.kept.push(relic);
    }

    /// The one whose memory new tables take up.
    pub fn newest(&self) -> Option<&Relic> {
        self.kept.last()
    }

    pub fn get_mut(&mut self, parting: Epoch) -> Option<&mut Relic> {
        self.kept.iter_mut().find(|relic| relic.parting == parting)
    }

    /// Forgets all that `map` does not list.
    pub fn review(&mut self, shared: &mut Shared, map: &Map) {
        for relic in &mut self.kept {
            let listed =
                map.lineage.relics_of(shared.me.id).find(|(parting, _)| parting.epoch == relic.parting);
            relic.shards.retain(|&shard| listed.is_some_and(|(_, holder)| holder.since(shard).is_some()));
        }
        self.release_the_empty(shared);
    }

    /// Has a member give back the memory that no relic needs. If there is too little, its own shards come first.
    pub fn make_room(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier) {
        if self.kept.is_empty() && self.backed.is_empty() {
            return;
        }
        self.kept.iter_mut().for_each(|relic| relic.follow_drops(shared, applier));
        let is_held = |shard: &ShardId| role.map.replicas(*shard).contains(&role.me);
        let mut extra: BTreeSet<_> = self
            .kept
            .iter()
            .flat_map(|relic| &relic.shards)
            .copied()
            .filter(|shard| !is_held(shard))
            .collect();
        let bytes = applier.metadata.shard_bytes().saturating_mul(role.shard_count + extra.len() as u64);
        if !extra.is_empty() && bytes > shared.me.memory_bytes {
            tracing::warn!(shards = ?extra, "giving up copies from before it was left out, for lack of memory");
            self.kept.iter_mut().for_each(|relic| relic.shards.retain(is_held));
            self.release_the_empty(shared);
            extra.clear();
        }
        let spare = self.backed.extract_if(.., |shard| !extra.contains(shard));
        spare.filter(|shard| !is_held(shard)).for_each(|shard| applier.give_back(shard));
    }

    /// The tables have gone with the last relic.
    pub fn forget_memory(&mut self) {
        self.backed.clear();
    }

    pub fn clear(&mut self, shared: &mut Shared) {
        std::mem::take(self).kept.into_iter().for_each(|relic| relic.release(shared));
    }

    fn release_the_empty(&mut self, shared: &mut Shared) {
        self.kept.extract_if(.., |relic| relic.shards.is_empty()).for_each(|relic| relic.release(shared));
    }
}
