//! Who holds which of a short shard's changes, besides its whole replicas (R14).
//!
//! A member that is left out has every change up to then, and a rebuilding replica every change since it
//! began. Where such stretches join up, they make a whole replica.
//!
//! ```text
//! epochs that took updates     1   2   3   4   5
//! left out by epoch 3          |-------|              whole until then
//! left out by epoch 5                  |-------|      its replacement, which never became whole
//! an heir                                      |---   the replacement of that
//! ```

use super::{COPIES, Map, Member};
use crate::ids::{BatchNumber, CutNumber, Epoch, MemberIndex, NodeId, Seat, ShardId};
use crate::ledger::{Advance, Cut};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// Bounds the map, however often members are left out before a rebuild can finish. The oldest is forgotten.
const PARTINGS_MAX: usize = 16;

/// The part of a map that is empty while every shard has three whole replicas, but for `updated`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The last epoch before this map's that took updates.
    pub updated: Epoch,
    /// The members that are rebuilding short shards.
    pub heirs: Vec<Holder>,
    /// The members that held those shards before, by the map that left them out. The oldest comes first.
    pub partings: Vec<Parting>,
}

/// A node with some of the changes of some shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// Who it is.
    pub node: NodeId,
    /// Where its agent listens.
    pub address: SocketAddr,
    /// It has the changes of the epochs after these, by rising shard. Epoch 0 stands for a whole replica.
    pub shards: Vec<(ShardId, Epoch)>,
}

/// The members that one map left out. Any that are alive keep what they held, as *relics*.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parting {
    /// That map's epoch.
    pub epoch: Epoch,
    /// The last epoch whose changes they have.
    pub updated: Epoch,
    /// The cut that ended their epoch. Each of them may be one short of it, or one beyond.
    pub cut: CutNumber,
    /// The last batch of each writer that has any in that cut.
    pub batches: Vec<(Seat, BatchNumber)>,
    /// Who they are.
    pub holders: Vec<Holder>,
}

impl Holder {
    /// The epoch after which it has all changes of `shard`, if it has any.
    pub fn since(&self, shard: ShardId) -> Option<Epoch> {
        self.shards.binary_search_by_key(&shard, |&(shard, _)| shard).ok().map(|index| self.shards[index].1)
    }

    /// The shards of which it was a whole replica.
    pub fn whole_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().filter(|(_, since)| *since == Epoch(0)).map(|&(shard, _)| shard)
    }

    fn of(member: &Member, shards: impl Iterator<Item = (ShardId, Epoch)>) -> Holder {
        Holder { node: member.id, address: member.address, shards: shards.collect() }
    }
}

impl Parting {
    /// As much of that cut as bears on the records.
    pub(crate) fn last_cut(&self) -> Cut {
        let advance = |&(seat, batch)| Advance { seat, batch, verdicts_taken: 0 };
        Cut { number: self.cut, advances: self.batches.iter().map(advance).collect(), events: Vec::new() }
    }
}

impl Lineage {
    /// What a member has of the short shards that it is rebuilding.
    pub fn heir(&self, node: NodeId) -> Option<&Holder> {
        self.heirs.iter().find(|heir| heir.node == node)
    }

    /// Every relic, with the parting that made it one.
    pub fn relics(&self) -> impl Iterator<Item = (&Parting, &Holder)> {
        self.partings.iter().flat_map(|parting| parting.holders.iter().map(move |holder| (parting, holder)))
    }

    /// The nodes that were left out with something of any of these shards.
    pub fn nodes_left_with(&self, shards: impl Iterator<Item = ShardId> + Clone) -> Vec<SocketAddr> {
        let has_any = |holder: &&Holder| shards.clone().any(|shard| holder.since(shard).is_some());
        let holders = self.relics().map(|(_, holder)| holder).filter(has_any);
        holders.map(|holder| holder.address).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Those of one node.
    pub(crate) fn relics_of(&self, node: NodeId) -> impl Iterator<Item = (&Parting, &Holder)> {
        self.relics().filter(move |(_, holder)| holder.node == node)
    }
}

impl Map {
    /// The lineage of `next`, which follows this map after the cut `last`. The members that were not
    /// `kept` had no part in settling it.
    pub(crate) fn lineage_of(&self, next: &Map, kept: &[Member], last: &Cut) -> Lineage {
        let updated = if self.takes_updates() { self.epoch } else { self.lineage.updated };
        let is_short = |shard| next.whole_replicas(shard).len() < COPIES;
        let since = |member: &Member, shard| self.lineage.heir(member.id)?.since(shard);

        let mut rebuilding = BTreeMap::<MemberIndex, Vec<ShardId>>::new();
        for shard in next.shard_ids().filter(|&shard| is_short(shard)) {
            for &member in next.rebuilding_replicas(shard) {
                rebuilding.entry(member).or_default().push(shard);
            }
        }
        let heirs = rebuilding.into_iter().map(|(index, shards)| {
            let member = &next.members[index.index()];
            let with_start = |shard| (shard, since(member, shard).unwrap_or(updated));
            Holder::of(member, shards.into_iter().map(with_start))
        });

        let left_out =
            self.indexes().zip(&self.members).filter(|(_, old)| kept.iter().all(|kept| kept.id != old.id));
        let holders = left_out.map(|(index, member)| {
            let held = self.shards_of(index).filter_map(|shard| {
                let is_whole = self.whole_replicas(shard).contains(&index);
                Some((shard, if is_whole { Epoch(0) } else { since(member, shard)? }))
            });
            Holder::of(member, held.filter(|&(_, since)| since < updated))
        });
        let batches = last.advances.iter().map(|advance| (advance.seat, advance.batch)).collect();
        let parting =
            Parting { epoch: next.epoch, updated, cut: last.number, batches, holders: holders.collect() };

        let mut partings: Vec<_> = self.lineage.partings.iter().cloned().chain([parting]).collect();
        let has_restarted = |holder: &Holder| {
            next.members.iter().any(|member| member.address == holder.address && member.id != holder.node)
        };
        for Parting { holders, .. } in &mut partings {
            holders.iter_mut().for_each(|holder| holder.shards.retain(|&(shard, _)| is_short(shard)));
            holders.retain(|holder| !holder.shards.is_empty() && !has_restarted(holder));
        }
        partings.retain(|parting| !parting.holders.is_empty());
        partings.drain(..partings.len().saturating_sub(PARTINGS_MAX));
        Lineage { updated, heirs: heirs.collect(), partings }
    }

    /// This map, with each heir counted as whole for the shards that it has completed.
    pub(crate) fn with_completed<'a>(&self, heirs: impl Iterator<Item = (NodeId, &'a [ShardId])>) -> Map {
        let mut map = self.clone();
        for (heir, shards) in heirs.filter_map(|(node, shards)| Some((self.index_of(node)?, shards))) {
            for shard in shards {
                let Some(replicas) = map.shards.get_mut(shard.index()) else { continue };
                let rebuilding = &mut replicas.members[replicas.whole.into()..];
                if let Some(rank) = rebuilding.iter().position(|&member| member == heir) {
                    rebuilding.swap(0, rank);
                    replicas.whole += 1;
                }
            }
        }
        map
    }
}
