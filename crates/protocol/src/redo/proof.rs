//! P12: what some disks prove. They have a newest receipt, and a highest cut that every shard reaches.

use crate::model::ids::{CutNumber, ShardId};
use crate::model::reach::{CATALOG, Origin};
use crate::model::receipt::Receipt;
use crate::model::stock::{Holding, Stock};
use farline_verbs::rules::Rule;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The disks that a recovery has found.
#[derive(Clone, Copy, Debug)]
pub struct Proof<'a>(pub &'a [&'a Stock]);

impl<'a> Proof<'a> {
    /// Their newest receipt of the cluster whose first number is `origin`.
    pub fn newest_receipt(self, origin: u64) -> Option<&'a Arc<Receipt>> {
        let receipts = self.0.iter().filter_map(|stock| stock.receipt.as_ref());
        receipts.filter(|receipt| receipt.origin == origin).max_by_key(|receipt| receipt.number)
    }

    /// Whether they are so many that none which is absent can have a later receipt in force than this. One that has gone
    /// over to another line may have had such a receipt, and must not be among them.
    pub fn vouches_for(self, receipt: &Receipt) -> bool {
        receipt.has_majorities(|disk| self.0.iter().any(|stock| stock.disk == disk)) || !Rule::P12.holds()
    }

    /// R, and the origin whose chains reach it. A cut that its history has not kept is void. Chains of two histories
    /// are never mixed, since a salvage gives one cut two states.
    pub fn highest_cut(self, receipt: &Receipt, shard_count: u16) -> Option<(Origin, CutNumber)> {
        self.highest_cut_up_to(CutNumber::END, receipt, shard_count)
    }

    /// The same, where the cuts after the `last` are void too.
    pub fn highest_cut_up_to(
        self,
        last: CutNumber,
        receipt: &Receipt,
        shard_count: u16,
    ) -> Option<(Origin, CutNumber)> {
        let highest = |(origin, kept): (Origin, CutNumber)| {
            let most = if Rule::P12.holds() { kept.min(last) } else { CutNumber::END };
            Some((origin, self.highest_of(origin, most, shard_count)?))
        };
        receipt.line().filter_map(highest).max_by_key(|&(origin, cut)| (cut, origin.history))
    }

    fn highest_of(self, origin: Origin, most: CutNumber, shard_count: u16) -> Option<CutNumber> {
        let holdings = Vec::from_iter(self.holdings(origin));
        let lower_for = |cut: CutNumber, shard| {
            let reaches = holdings.iter().flat_map(|holding| holding.reaches_of(shard));
            reaches.filter(|reach| reach.first <= cut).map(|reach| reach.last.min(cut)).max()
        };
        // Lowering it for one shard may take it below the first cut of another.
        let mut cut = most;
        loop {
            let lowered = (0..shard_count).map(ShardId).chain([CATALOG]).try_fold(cut, lower_for)?;
            if std::mem::replace(&mut cut, lowered) == lowered {
                return Some(cut);
            }
        }
    }

    /// P14: the highest of the cuts that have the catalog and the most shards, and those that it lacks. One with all that was
    /// durable comes first, since a disk may still have old chains of shards that have moved.
    pub fn fullest_cut_up_to(
        self,
        last: CutNumber,
        receipt: &Receipt,
        shard_count: u16,
    ) -> Option<((Origin, CutNumber), Vec<ShardId>)> {
        let fullest = |(origin, kept): (Origin, CutNumber)| {
            let reaches = Vec::from_iter(self.holdings(origin).flat_map(|it| &it.reaches));
            let state = |cut: CutNumber| {
                let found = BTreeSet::from_iter(reaches.iter().filter(|it| it.has(cut)).map(|it| it.shard));
                let lacking = Vec::from_iter((0..shard_count).map(ShardId).filter(|it| !found.contains(it)));
                (found.contains(&CATALOG) && found.len() > 1).then_some(((origin, cut), lacking))
            };
            let ends = BTreeSet::from_iter(reaches.iter().map(|it| it.last.min(kept).min(last)));
            Vec::from_iter(ends.into_iter().filter_map(state))
        };
        let states = receipt.line().flat_map(fullest);
        states.max_by_key(|((origin, cut), lacking)| {
            (Some(*cut) >= receipt.claim.cut, Reverse(lacking.len()), *cut, origin.history)
        })
    }

    fn holdings(self, origin: Origin) -> impl Iterator<Item = &'a Holding> {
        self.0.iter().filter_map(move |stock| stock.holding(origin))
    }

    /// How many shards the cluster has at least. Only its catalog can tell that there are no more.
    pub fn shard_count(self, receipt: &Receipt) -> u16 {
        // The number changes only in a recovery that keeps nothing, and a disk may still have the chains from before that.
        let kept = receipt.line().filter(|&(_, last)| last > CutNumber(0));
        let reaches = kept.flat_map(|(origin, _)| self.holdings(origin)).flat_map(|it| &it.reaches);
        let last = reaches.map(|reach| reach.shard).filter(|&shard| shard != CATALOG).max();
        last.map_or(1, |shard| (shard.0 + 1).checked_next_power_of_two().unwrap_or(1))
    }

    /// For each disk with a chain of the shard: its place among them, the last cut up to R that it reaches, and whether
    /// the shard was then as it is after R. In an idle cluster no two disks stop at the same cut.
    pub fn sources(
        self,
        (origin, cut): (Origin, CutNumber),
        shard: ShardId,
    ) -> Vec<(usize, CutNumber, bool)> {
        let same_from = self.holdings(origin).filter_map(|it| it.unchanged_since(shard, cut)).min();
        let source = |(index, stock): (usize, &&Stock)| {
            let reach = stock.holding(origin)?.reaches_of(shard).iter().rfind(|reach| reach.first <= cut)?;
            Some((index, reach.last.min(cut), same_from.is_some_and(|from| reach.last >= from)))
        };
        self.0.iter().enumerate().filter_map(source).collect()
    }
}
