//! P13: the first map of a cluster that comes back from its disks, and the store's value that opens it.

use super::arrangement::{COPIES, Follower, Map, Placement};
use super::configuration::{Configuration, Opened};
use super::lineage::{GivenUp, Lineage, with};
use crate::model::history::History;
use crate::model::ids::MemberIndex;
use crate::model::reach::Origin;
use crate::model::receipt::Receipt;
use farline_verbs::rules::Rule;
use std::sync::Arc;

impl Map {
    /// Whether its cluster has been founded by a recovery. No other counts so many cuts.
    pub fn has_come_back(&self) -> bool {
        self.began >= History::FIRST.next(0).first_cut()
    }

    /// Places the shards of a first map where their chains are, or says which has none on a member with room. For each
    /// shard, the `sources` are the members with a chain of it, the best first, and whether that reaches the state.
    pub(crate) fn place_on_disks(
        mut self,
        sources: &[Vec<(MemberIndex, bool)>],
        shard_bytes: u64,
    ) -> Result<Map, usize> {
        let room = |bytes: u64| bytes.checked_div(shard_bytes).unwrap_or(u64::MAX);
        let mut rooms = Vec::from_iter(self.members.iter().map(|member| room(member.memory_bytes)));
        let mut by_need = Vec::from_iter(0..sources.len());
        by_need.sort_by_key(|&shard| sources[shard].iter().filter(|(_, is_whole)| *is_whole).count());
        self.shards = vec![Placement::default(); sources.len()];
        // Every shard has one replica before any has two. A chain that falls short shows where a copy has fitted.
        for copy in 0..COPIES {
            for &shard in &by_need {
                let suits = |&&(member, is_whole): &&(MemberIndex, bool)| {
                    (is_whole || copy > 0)
                        && rooms[member.index()] > 0
                        && self.is_apart(member, self.shards[shard].replicas())
                };
                let roomiest = |it: &&(MemberIndex, bool)| (!it.1, std::cmp::Reverse(rooms[it.0.index()]));
                let Some(&(member, is_whole)) = sources[shard].iter().filter(suits).min_by_key(roomiest)
                else {
                    if copy == 0 { return Err(shard) } else { continue }
                };
                rooms[member.index()] -= 1;
                let placement = &mut self.shards[shard];
                if is_whole {
                    placement.holders.push(member);
                    placement.since.push(self.began);
                } else {
                    placement.followers.push(Follower { member, is_complete: false, counts: false });
                }
            }
        }
        self.complete_first(shard_bytes);
        Ok(self)
    }
}

impl Configuration {
    /// Names its map, or its having none. An operator's order for a recovery holds only while that stays.
    pub fn outage(&self) -> u64 {
        self.map().map_or(0, |map| map.digest())
    }

    /// P10: whether its map is of a cluster that knows nothing of a disk with this receipt, as when nodes with empty disks
    /// have founded one in a store that has been emptied. To join that would be to delete the disk's log.
    pub(crate) fn is_foreign_to(&self, receipt: &Receipt) -> bool {
        let is_known = |map: &Map| {
            receipt.line().any(|(it, _)| it.cluster == map.cluster || self.has_given_up(it.cluster))
        };
        self.map().is_some_and(|map| !is_known(map))
            && self.stopped.is_none()
            && !self.is_for_restore
            && Rule::P10.holds()
    }

    /// The same with the first map of a recovery. That gives up the stored cluster, and those that the `last` receipt knew.
    pub(crate) fn come_back(&self, map: &Arc<Map>, last: &Receipt) -> Configuration {
        let mut given_up = self.giving_up(false);
        for (Origin { cluster, .. }, _) in last.line() {
            given_up.retain(|it| it.cluster != cluster);
            given_up = with(&given_up, GivenUp { cluster, through: self.proposed, as_unused: false });
        }
        let opened = Opened { lineage: Lineage::after(&given_up), ..Opened::first(Arc::clone(map)) };
        Configuration {
            proposed: map.epoch,
            opened: Some(Arc::new(opened)),
            history: map.history,
            is_unused: false,
            // The cluster may not yet have restored what a stop has left to it.
            stopped: self.stopped.clone().filter(|it| !it.is_in_log),
            given_up,
            ..self.cleared()
        }
    }

    /// P16: whether a stop has left the records in the redo logs, and no cluster has followed.
    pub fn awaits_redo_logs(&self) -> bool {
        self.map().is_none() && self.stopped.as_ref().is_some_and(|it| it.is_in_log)
    }

    /// P10: whether an operator has had the nodes begin again, so that a disk of this cluster need not come back.
    /// A stop is no proof of that, since the store may have gone back to it.
    pub(crate) fn begins_without(&self, cluster: u64) -> bool {
        self.map().is_none() && !self.awaits_redo_logs() && self.has_given_up(cluster)
    }

    /// Whether a stop, a restore or a recovery has ended this cluster.
    pub(crate) fn has_given_up(&self, cluster: u64) -> bool {
        self.given_up.iter().any(|it| it.cluster == cluster && !it.as_unused)
    }
}
