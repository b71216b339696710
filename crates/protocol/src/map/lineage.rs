//! Who holds which of an under-replicated shard's changes, besides its complete replicas (R14).
//!
//! A member that is left out has every change up to then, and a rebuilding replica every change since it
//! began. Where such stretches join up, they make a complete replica.
//!
//! ```text
//! epochs that took updates     1   2   3   4   5
//! left out by epoch 3          |-------|              whole until then
//! left out by epoch 5                  |-------|      its replacement, which never became whole
//! an heir                                      |---   the replacement of that
//! ```

use super::{COPIES, Map, Member};
use crate::model::ids::{BatchNumber, CutNumber, Epoch, MemberIndex, NodeId, ShardId, WriterId};
use crate::model::metadata::{Advance, Cut};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// Where the stretch of a complete replica begins: before the first epoch.
pub const WHOLE: Epoch = Epoch(0);

/// Bounds the map, however often members are left out before a rebuild can finish. The oldest is forgotten.
const PARTINGS_MAX: usize = 16;

/// The part of a map that is empty while every shard has three complete replicas, but for `updated`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The last epoch before this map's that took updates.
    pub updated: Epoch,
    /// The members that are rebuilding under-replicated shards.
    pub heirs: Vec<Holder>,
    /// The members that held those shards before, by the map that left them out. The oldest comes first.
    pub partings: Vec<Parting>,
}

/// An heir or a relic: a node with a stretch of the changes of some shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// Who it is.
    pub node: NodeId,
    /// Where its agent listens.
    pub address: SocketAddr,
    /// It has the changes of the epochs after these, by rising shard.
    pub shards: Vec<(ShardId, Epoch)>,
}

/// The members that one map left out. Any that are alive keep what they held, as *relics*.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parting {
    /// That map's epoch.
    pub epoch: Epoch,
    /// The last epoch whose changes they have.
    pub until: Epoch,
    /// The cut that ended their epoch. Each of them may be one short of it, or one beyond.
    pub cut: CutNumber,
    /// The last batch of each writer that has any in that cut.
    pub batches: Vec<(WriterId, BatchNumber)>,
    /// Who they are.
    pub holders: Vec<Holder>,
}

impl Holder {
    /// The epoch after which it has all changes of `shard`, if it has any.
    pub fn since(&self, shard: ShardId) -> Option<Epoch> {
        self.shards.binary_search_by_key(&shard, |&(shard, _)| shard).ok().map(|index| self.shards[index].1)
    }

    /// The shards of which it was a complete replica.
    pub fn whole_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().filter(|(_, since)| *since == WHOLE).map(|&(shard, _)| shard)
    }

    fn of(member: &Member, shards: Vec<(ShardId, Epoch)>) -> Holder {
        Holder { node: member.id, address: member.address, shards }
    }
}

impl Parting {
    /// Whether one of its holders takes `shard` further, with no gap, for one who has all up to `merged`.
    pub fn continues(&self, holder: &Holder, shard: ShardId, merged: Epoch) -> bool {
        holder.since(shard).is_some_and(|since| (since..self.until).contains(&merged))
    }

    /// As much of that cut as bears on the records.
    pub(crate) fn last_cut(&self) -> Cut {
        let advance = |&(writer_id, batch)| Advance { writer_id, batch, outcomes_taken: 0 };
        Cut { number: self.cut, advances: self.batches.iter().map(advance).collect(), events: Vec::new() }
    }
}

impl Lineage {
    /// What a member has of the under-replicated shards that it is rebuilding.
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
        let parting = Parting {
            epoch: next.epoch,
            until: updated,
            cut: last.number,
            batches: last.advances.iter().map(|advance| (advance.writer_id, advance.batch)).collect(),
            holders: self.left_out(kept, updated),
        };
        let mut partings: Vec<_> = self.lineage.partings.iter().cloned().chain([parting]).collect();
        partings.retain_mut(|parting| next.still_needs(parting));
        partings.drain(..partings.len().saturating_sub(PARTINGS_MAX));
        Lineage { updated, heirs: self.heirs_in(next, updated), partings }
    }

    /// One that was an heir before goes on with its stretch. A new one has what comes after `updated`.
    fn heirs_in(&self, next: &Map, updated: Epoch) -> Vec<Holder> {
        let mut heirs = BTreeMap::<MemberIndex, Vec<_>>::new();
        for shard in next.shard_ids().filter(|&shard| next.is_short(shard)) {
            for &member in next.rebuilding_replicas(shard) {
                let since =
                    self.lineage.heir(next.members[member.index()].id).and_then(|heir| heir.since(shard));
                heirs.entry(member).or_default().push((shard, since.unwrap_or(updated)));
            }
        }
        heirs.into_iter().map(|(member, shards)| Holder::of(&next.members[member.index()], shards)).collect()
    }

    /// The members that are not `kept`, with the shards of which they have any changes.
    fn left_out(&self, kept: &[Member], updated: Epoch) -> Vec<Holder> {
        let holder = |(index, member): (MemberIndex, &Member)| {
            let held = self.shards_of(index).filter_map(|shard| {
                let is_whole = self.complete_replicas(shard).contains(&index);
                Some((shard, if is_whole { WHOLE } else { self.lineage.heir(member.id)?.since(shard)? }))
            });
            Holder::of(member, held.filter(|&(_, since)| since < updated).collect())
        };
        let members = self.indexes().zip(&self.members);
        members.filter(|(_, old)| kept.iter().all(|kept| kept.id != old.id)).map(holder).collect()
    }

    /// Strikes out the shards that are whole again and the nodes that have restarted, and says if anything is left.
    fn still_needs(&self, Parting { holders, .. }: &mut Parting) -> bool {
        holders.retain_mut(|Holder { node, address, shards }| {
            shards.retain(|&(shard, _)| self.is_short(shard));
            !shards.is_empty()
                && self.members.iter().all(|member| member.address != *address || member.id == *node)
        });
        !holders.is_empty()
    }

    fn is_short(&self, shard: ShardId) -> bool {
        self.complete_replicas(shard).len() < COPIES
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
