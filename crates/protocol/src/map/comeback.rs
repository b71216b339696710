//! The first map of a cluster that comes back from its disks (P13), and what the store says of whose logs count (P18, P20).

use super::arrangement::{COPIES, Follower, Map, Placement};
use super::configuration::{Configuration, Opened};
use super::lineage::{Forgotten, GivenUp, Lineage, digest, with};
use crate::model::history::History;
use crate::model::ids::{CutNumber, Epoch, MemberIndex};
use crate::model::receipt::{Receipt, Stake};
use crate::model::stop::Bequest;
use farline_verbs::rules::Rule;
use std::sync::Arc;

impl Map {
    /// Whether its cluster has been founded by a recovery. No other counts so many cuts.
    pub fn has_come_back(&self) -> bool {
        self.began >= History::FIRST.next(0).first_cut()
    }

    /// P20: whether the cluster may have left anything in redo logs.
    pub fn keeps_logs(&self) -> bool {
        self.members.iter().any(|member| member.keeps_log)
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
    /// Names its map, or what has come before its having none. An operator's order for a recovery holds only while that stays.
    pub fn outage(&self) -> u64 {
        self.map().map_or_else(|| digest(&(&self.stopped, self.given_up.last())), |map| map.digest())
    }

    /// P20: the one cluster whose logs count, with those of its descendants. It is that of its map, or of the last stop.
    pub fn named_cluster(&self) -> Option<u64> {
        let stopped = || self.stopped.as_ref()?.cluster.filter(|_| Rule::P20.holds());
        self.map().map(|map| map.cluster).or_else(stopped)
    }

    /// P18: what its cluster contains, and what has been given up for that or for the next.
    pub(crate) fn released(&self) -> impl Iterator<Item = Stake> {
        let own = self.map().map(|map| Stake { cluster: map.cluster, cut: CutNumber::END });
        self.given_up.iter().map(GivenUp::released).chain(own)
    }

    /// P18: whether a disk that stands for these may serve its cluster, or help to found the next. That deletes its log.
    pub(crate) fn releases(&self, stakes: &[Stake]) -> bool {
        stakes.iter().all(|it| it.is_among(self.released()))
    }

    /// How much of an earlier cluster has been released, if it knows of that one.
    pub(crate) fn released_of(&self, cluster: u64) -> Option<CutNumber> {
        self.given_up.iter().rfind(|it| it.cluster == cluster).map(|it| it.released().cut)
    }

    /// The same with the first map of a recovery. That gives up the stored cluster and those that the `last` receipt knew,
    /// of which no more is `released` than it says.
    pub(crate) fn come_back(&self, map: &Arc<Map>, last: &Receipt, released: &[Stake]) -> Configuration {
        let mut rest = self.without_map();
        let is_new =
            |it: &&Stake| !last.descends_from(it.cluster) && self.named_cluster() != Some(it.cluster);
        let strangers = released.iter().filter(is_new).filter(|it| self.released_of(it.cluster).is_none());
        // Nodes that still serve one of those must not take this for an order to end.
        let strangers = strangers.map(|it| (it.cluster, Epoch(0)));
        for (cluster, through) in strangers.chain(last.contents().map(|it| (it.cluster, self.proposed))) {
            rest.given_up.retain(|it| it.cluster != cluster);
            rest.given_up =
                with(&rest.given_up, GivenUp { cluster, through, as_unused: false, released: CutNumber(0) });
        }
        for it in &mut rest.given_up {
            let cuts = released.iter().filter(|stake| stake.cluster == it.cluster).map(|stake| stake.cut);
            it.released = cuts.max().unwrap_or_default();
        }
        let keeps_any =
            released.iter().any(|it| it.cluster == last.made_in().cluster && it.cut < CutNumber::END);
        let opened = Opened { lineage: Lineage::after(&rest.given_up), ..Opened::first(Arc::clone(map)) };
        Configuration {
            proposed: map.epoch,
            opened: Some(Arc::new(opened)),
            history: map.history,
            is_unused: false,
            forgotten: Forgotten::of(last, &rest.given_up).filter(|_| keeps_any),
            // The cluster may not yet have restored what a stop has left to it.
            stopped: self.stopped.clone().filter(|it| !it.is_in_log),
            ..rest
        }
    }

    /// P16: whether a stop has left the records in the redo logs, and no cluster has followed.
    pub fn awaits_redo_logs(&self) -> bool {
        self.map().is_none() && self.stopped.as_ref().is_some_and(|it| it.is_in_log)
    }

    /// What the next nodes are to find, where all of these are known to have ended and the next have another secret.
    pub fn without_nodes(&self) -> Configuration {
        self.without_nodes_whose_logs_count(self.map().is_some_and(|map| map.keeps_logs()))
    }

    /// The same, for one who knows whether the map's cluster has left anything in its logs.
    pub fn without_nodes_whose_logs_count(&self, logs_count: bool) -> Configuration {
        let rest = match self.map() {
            None => self.clone(),
            Some(_) if self.is_unused => self.cleared_as_unused(),
            Some(map) if logs_count => {
                let (nodes, cluster) = (map.members.len(), Some(map.cluster));
                let stopped =
                    Some(Bequest { checkpoint: None, nodes, shards: None, is_in_log: true, cluster });
                Configuration { stopped, ..self.without_map() }
            }
            Some(_) => Configuration { may_found: true, ..self.without_map() },
        };
        let Configuration { may_found, stopped, given_up, .. } = rest;
        Configuration { may_found, stopped, given_up, ..Configuration::default() }
    }
}
