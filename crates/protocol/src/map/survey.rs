//! What the members say that they have, and what follows: which replicas can be brought up to date (C4),
//! and how much of the log is still needed (C5).

use super::arrangement::{COPIES, Cause, Map};
use super::loss::Position;
use crate::model::ids::{CutNumber, MemberIndex, ShardId, TableId};
use farline_verbs::rules::Rule;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How much of a shard's records a replica has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    /// All of them.
    Complete,
    /// It is copying them.
    Partial {
        /// The first slot that it has yet to copy.
        reached: Position,
        /// This table and later ones were created after it began, so the log brings all of them.
        new_tables: TableId,
    },
}

impl Base {
    /// Whether the log applies to this slot, since no copy of it is still to come.
    #[inline]
    pub(crate) fn has(self, table: TableId, offset: u64) -> bool {
        let Base::Partial { reached, new_tables } = self else { return true };
        table >= new_tables || (table, offset) < (reached.table, reached.offset)
    }
}

/// A replica that is not in step with the cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    /// Its shard.
    pub shard: ShardId,
    /// What it has of it.
    pub base: Base,
    /// Every record that it has is at least as new as this cut.
    pub applied: CutNumber,
    /// It has the versions of the snapshots pinned at this cut or later (C7).
    pub since: CutNumber,
    /// Whether it reached the end of the log when it last asked.
    pub is_caught_up: bool,
    /// If it is copying over a complete base, every record is still at least as new as this cut.
    pub old_base: Option<CutNumber>,
}

/// An unbroken part of one shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The shard.
    pub shard: ShardId,
    /// The cut before its first.
    pub after: CutNumber,
    /// Its last cut. For a holder that is the end of the epoch, since it logs all of that before it goes on.
    pub through: CutNumber,
    /// Whether its edits are gone. A spare's images then lead through it in one step, past every state in between.
    pub is_condensed: bool,
}

/// What one member has, beyond the serving replicas that are in step. It is empty in a calm cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// By rising shard.
    #[serde(with = "super::alike")]
    pub copies: Vec<CopyReport>,
    /// By rising shard.
    #[serde(with = "super::alike")]
    pub log: Vec<Stretch>,
    /// From which cuts to which it knows that no record of any shard has changed.
    pub unchanged: Vec<Range<CutNumber>>,
}

/// Up to which cut each shard's log is no longer needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floors {
    /// For the shards that are not listed.
    pub closed: CutNumber,
    /// By rising shard.
    pub shards: Vec<(ShardId, CutNumber)>,
    /// By rising shard: up to which later cut it is needed only by members that are being replaced.
    pub condensable: Vec<(ShardId, CutNumber)>,
}

impl Floors {
    /// The floor of one shard.
    pub fn of(&self, shard: ShardId) -> CutNumber {
        let listed = self.shards.binary_search_by_key(&shard, |&(shard, _)| shard);
        listed.map_or(self.closed, |index| self.shards[index].1)
    }

    /// No shard needs its log up to here.
    pub fn lowest(&self) -> CutNumber {
        self.shards.iter().map(|&(_, floor)| floor).fold(self.closed, Ord::min)
    }
}

/// The inventories of some members of one map.
#[derive(Clone, Debug)]
pub struct Survey<'a> {
    /// The map under which they were made.
    pub map: &'a Map,
    /// For each member, its inventory if it takes part.
    pub inventories: Vec<Option<&'a Inventory>>,
    /// The last cut of the epoch, or [`CutNumber::END`] while that is not known.
    pub last: CutNumber,
    /// No record has changed after this cut, so no replica needs a log of the later ones.
    pub last_change: CutNumber,
}

impl<'a> Survey<'a> {
    /// For an epoch that has not ended.
    pub fn new(map: &'a Map, inventories: Vec<Option<&'a Inventory>>) -> Survey<'a> {
        let last = if map.makes_cuts() { CutNumber::END } else { map.began };
        Survey { map, inventories, last, last_change: CutNumber::END }
    }

    /// What a replica of `shard` has, if its member takes part.
    pub fn copy(&self, member: MemberIndex, shard: ShardId) -> Option<CopyReport> {
        let copies = &self.inventories[member.index()]?.copies;
        let reported = copies.binary_search_by_key(&shard, |copy| copy.shard).ok().map(|index| copies[index]);
        let in_step = |since| CopyReport {
            shard,
            base: Base::Complete,
            applied: CutNumber::END,
            since,
            is_caught_up: true,
            old_base: None,
        };
        reported.or_else(|| self.map.placement(shard).since_of(member).map(in_step))
    }

    /// Whether the members have between them an unbroken log from what `member` has applied to the last cut.
    pub fn has_log_for(&self, member: MemberIndex, copy: CopyReport) -> bool {
        self.has_log(copy.shard, copy.applied..self.goal(member, copy), |_| true)
    }

    /// C7: whether that log also has every state on the way.
    pub(super) fn has_edits_for(&self, member: MemberIndex, copy: CopyReport) -> bool {
        self.has_log(copy.shard, copy.applied..self.goal(member, copy), |stretch| !stretch.is_condensed)
    }

    /// The last cut that a replica needs the log of.
    fn goal(&self, member: MemberIndex, copy: CopyReport) -> CutNumber {
        // While a serving replica is catching up no cut closes, so no writer joins, and no record changes.
        let is_serving = self.map.placement(copy.shard).serving().contains(&member);
        if is_serving && copy.applied <= self.map.began { self.map.began } else { self.last_with_changes() }
    }

    /// Those that have some of a shard's log.
    pub fn members_with_log(&self, shard: ShardId) -> impl Iterator<Item = MemberIndex> {
        let has_some =
            move |inventory: &Inventory| inventory.log.iter().any(|stretch| stretch.shard == shard);
        self.map.indexes().filter(move |member| self.inventories[member.index()].is_some_and(has_some))
    }

    /// The earliest cut from which they have a shard's log unbroken to the last.
    pub(super) fn logged_after(&self, shard: ShardId) -> CutNumber {
        let stretches = self.inventories.iter().flatten().flat_map(|inventory| &inventory.log);
        let starts = stretches.filter(|stretch| stretch.shard == shard).map(|stretch| stretch.after);
        starts
            .filter(|&after| self.has_log(shard, after..self.last_with_changes(), |_| true))
            .fold(self.last, Ord::min)
    }

    fn last_with_changes(&self) -> CutNumber {
        self.last.min(self.last_change)
    }

    fn has_log(&self, shard: ShardId, cuts: Range<CutNumber>, counts: fn(&&Stretch) -> bool) -> bool {
        let mut reached = cuts.start;
        while reached < cuts.end {
            let Some(further) = self.continuation(shard, reached, counts) else { return false };
            reached = further;
        }
        true
    }

    /// How far some member's log leads on from `cut`.
    fn continuation(
        &self,
        shard: ShardId,
        cut: CutNumber,
        counts: fn(&&Stretch) -> bool,
    ) -> Option<CutNumber> {
        self.inventories.iter().flatten().find_map(|Inventory { log, unchanged, .. }| {
            let later = &log[log.partition_point(|stretch| stretch.shard < shard)..];
            let mut stretches = later.iter().take_while(|stretch| stretch.shard == shard).filter(counts);
            let stretch = stretches.find(|stretch| (stretch.after..stretch.through).contains(&cut));
            let past_empty_cuts = || unchanged.iter().find(|cuts| cuts.contains(&cut)).map(|cuts| cuts.end);
            stretch.map(|stretch| stretch.through).or_else(past_empty_cuts)
        })
    }

    /// A replica's report, if it has every record and can be brought up to the last cut.
    pub fn usable(&self, member: MemberIndex, shard: ShardId) -> Option<CopyReport> {
        let mut copy = self.copy(member, shard)?;
        if let (Base::Partial { .. }, Some(applied)) = (copy.base, copy.old_base) {
            copy = CopyReport { base: Base::Complete, applied, is_caught_up: false, ..copy };
        }
        (copy.base == Base::Complete && self.has_log_for(member, copy)).then_some(copy)
    }

    /// C4: the shards with no usable replica. No map of these members can open unless there are none.
    pub fn stranded(&self) -> impl Iterator<Item = ShardId> {
        self.map.shard_ids().filter(|&shard| {
            !self.map.placement(shard).replicas().any(|member| self.usable(member, shard).is_some())
        })
    }

    /// C5: the log is needed until three complete replicas have applied it, and every other replica too. One that is
    /// on its way out stops counting once three that stay are complete. `closed` must be a cut of this epoch, so
    /// that all serving replicas have applied it.
    pub fn floors(&self, closed: CutNumber) -> Floors {
        let map = self.map;
        let floor = |shard| {
            let placement = map.placement(shard);
            // How far a replica is, and whether it is complete.
            let state = |member| match self.copy(member, shard) {
                _ if placement.serving().contains(&member) || !Rule::C5.holds() => (closed, true),
                Some(copy) => (copy.applied.min(closed), copy.base == Base::Complete),
                None => (CutNumber(0), false),
            };
            let are_enough = |replicas: &Vec<_>| {
                map.machines_of(replicas.iter().copied().filter(|&member| state(member).1)) >= COPIES
            };
            let counted =
                [map.staying(shard).collect(), placement.replicas().collect()].into_iter().find(are_enough);
            let floor = counted.into_iter().flatten().map(|member| state(member).0).min();
            (shard, floor.unwrap_or(CutNumber(0)))
        };
        let followed = map.shard_ids().filter(|&shard| map.placement(shard).is_logged());
        let shards: Vec<_> = followed.map(floor).collect();
        let condensable =
            shards.iter().map(|&(shard, floor)| (shard, floor, self.edits_floor(shard, closed)));
        let condensable = condensable.filter(|(_, floor, higher)| higher > floor);
        Floors {
            closed,
            condensable: condensable.map(|(shard, _, higher)| (shard, higher)).collect(),
            shards,
        }
    }

    /// How far all the followers of a shard have come that are not being replaced. A copy moves along with the cuts.
    fn edits_floor(&self, shard: ShardId, closed: CutNumber) -> CutNumber {
        let followers = self.map.placement(shard).followers.iter().map(|follower| follower.member);
        // Whatever else a member trails for, its shards are being copied elsewhere.
        let awaited = followers.filter(|&it| self.map.cause(it).is_none_or(|cause| cause == Cause::Late));
        awaited
            .map(|it| self.copy(it, shard).map_or(CutNumber(0), |copy| copy.applied))
            .fold(closed, Ord::min)
    }
}
