//! Who must copy the unsettled chunks of an epoch before the next map opens (E6), and who then keeps them (E7).
//!
//! A holder that is left out may have applied none of those cuts, and nobody will tell it how they went. So they would be on
//! fewer than three machines, unless the holders that take its place have them first.

use super::arrangement::{COPIES, Keepers, Map};
use crate::model::ids::{MemberIndex, NodeId, ShardId};

/// One copy of one shard's unsettled chunks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TailCopy {
    pub shard: ShardId,
    /// The new holder.
    pub to: NodeId,
    pub is_spare: bool,
    /// The old holders that have applied the last cut, by their positions in the old map.
    pub sources: Vec<MemberIndex>,
}

impl Map {
    /// Whether [F](Self::lagging_max) is above 0, without counting the machines.
    pub(crate) fn may_lag(&self) -> bool {
        self.five_witnesses.is_some()
    }

    /// The copies without which this map may not follow the `old`, whose members are `level` if they stay and have applied its
    /// last cut. It lists the keepers of that stretch from then on.
    pub(crate) fn plan_tail_copies(&mut self, old: &Map, level: &[bool]) -> Vec<TailCopy> {
        let mut copies = Vec::new();
        let positions = Vec::from_iter(old.members.iter().map(|member| self.index_of(member.id)));
        for shard in old.shard_ids() {
            let holders = &old.placement(shard).holders;
            let sources = Vec::from_iter(holders.iter().copied().filter(|it| level[it.index()]));
            // With no source, the shard is being salvaged.
            if sources.len() == holders.len() || sources.is_empty() {
                continue;
            }
            let mut keepers: Keepers = sources.iter().filter_map(|it| positions[it.index()]).collect();
            let placement = self.placement(shard);
            for &holder in &placement.holders {
                if !keepers.contains(&holder) {
                    let (to, is_spare) =
                        (self.members[holder.index()].id, placement.spares().contains(&holder));
                    copies.push(TailCopy { shard, to, is_spare, sources: sources.clone() });
                    keepers.push(holder);
                }
            }
            keepers.sort_unstable();
            let is_short = self.machines_of(keepers.iter().copied()) < COPIES;
            let placement = &mut self.shards[shard.index()];
            placement.followers.iter_mut().for_each(|follower| follower.counts &= !is_short);
            if let Err(place) = placement.keepers.binary_search(&keepers) {
                placement.keepers.insert(place, keepers);
            }
        }
        copies
    }
}
