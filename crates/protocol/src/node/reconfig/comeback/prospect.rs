//! What an operator is told of a cluster that cannot come back by itself (P10 and P14).

use super::findings::{Findings, list};
use super::verdict::Verdict;
use crate::map::COPIES;
use crate::model::ids::MemberIndex;
use crate::wire::comeback::{Order, Phase, Prospect};

/// So many disks' failures are told.
const FAILURES_MAX: usize = 5;

impl Findings<'_> {
    /// It waits for this `reason`. The options are the mildest with which `farline recover` would go ahead.
    pub fn prospect(&self, mut reason: String) -> Prospect {
        let receipt = self.receipt().ok();
        let (rolls, found) =
            receipt.map(|it| (vec![&it.roll, &it.former], self.witnesses(it).1)).unwrap_or_default();
        let mut missing = self.missing(&rolls, &found);
        missing.extend(self.unaccounted().chain(self.failures().map(|(address, _)| address)));
        for (address, error) in self.failures().take(FAILURES_MAX) {
            reason += &format!("; the disk at {address} has failed: {error}");
        }
        if let Some(other) = self.stored.other_build {
            reason += &format!(
                "; the map is of an earlier build, with {other}, so stop any nodes that still run with that one"
            );
        }
        let missing = Vec::from_iter(missing);
        let (without, plain) = (missing.clone(), Order::default());
        let partial = Order { without: without.clone(), is_partial: true, ..plain.clone() };
        let orders = [
            plain.clone(),
            Order { without: without.clone(), ..plain.clone() },
            Order { is_forced: true, ..plain.clone() },
            Order { without: without.clone(), is_forced: true, ..plain.clone() },
            partial.clone(),
            Order { without, is_empty: true, ..plain },
        ];
        let way = orders.iter().find_map(|order| Some((order, self.verdict(Some(order)).ok()?)));
        if let Some((order, _)) = way.as_ref().filter(|(order, _)| order.is_empty || order.is_partial)
            && let Err(refusal) = self.verdict(Some(&Order {
                is_empty: false,
                is_partial: false,
                is_forced: true,
                ..(*order).clone()
            }))
            && !reason.contains(&refusal)
        {
            reason += &format!("; no order can keep the tables whole, since {refusal}");
        }
        if let Some((_, old)) = way.as_ref().filter(|(order, _)| order.is_forced)
            && let Ok(part) = self.verdict(Some(&partial))
            && part.state != old.state
        {
            let (options, loses) = (options(&partial).join(" "), self.recovery_loses(&part));
            reason += &format!("; a recovery with {options} would keep the later state, and lose {loses}");
        }
        let are_logs_away = !missing.is_empty() || (receipt.is_none() && self.stored.awaits_redo_logs());
        // So many disks may have a confirmed update among themselves.
        let has_log =
            |address| self.candidates().iter().any(|it| self.present[it.0].member.address == address);
        let away = missing.iter().filter(|&&it| !has_log(it)).count();
        let may_be_elsewhere = |verdict: &Verdict| {
            let known = || verdict.receipt.contents().chain(self.void(&verdict.receipt));
            are_logs_away || self.stakes().any(|it| !it.is_among(known()))
        };
        let is_last_resort = |verdict: &Verdict| match verdict.state {
            // Only a checkpoint that has more than these logs makes up for them.
            Some((_, cut)) if !verdict.lost_shards.is_empty() => {
                may_be_elsewhere(verdict) || self.checkpoint_beyond(&verdict.receipt, Some(cut)).is_none()
            }
            // A disk that is away, or that has failed to read, may still have what is claimed.
            state
                if state.map(|it| it.1) < verdict.receipt.claim.cut && verdict.later_checkpoint.is_none() =>
            {
                true
            }
            // No disk can prove that nothing has been saved elsewhere since.
            Some(_) if verdict.may_be_outdated && verdict.later_checkpoint.is_none() => true,
            Some(_) => {
                let may_have_others = away >= COPIES && verdict.later_checkpoint.is_none();
                !verdict.is_proven && (may_have_others || !verdict.outsiders.is_empty())
            }
            None => may_be_elsewhere(verdict),
        };
        let any_checkpoint = || self.present.iter().flat_map(|it| &it.checkpoints).map(|it| it.state).max();
        let later_checkpoint = way
            .as_ref()
            .map_or_else(|| any_checkpoint().filter(|_| self.is_vacant()), |(_, it)| it.later_checkpoint);
        Prospect {
            is_without_logs: self.is_without_logs(),
            is_vacant: self.is_vacant(),
            is_last_resort: way.as_ref().map_or(are_logs_away, |(_, verdict)| is_last_resort(verdict)),
            may_be_outdated: way.as_ref().is_some_and(|(_, verdict)| verdict.may_be_outdated),
            phase: Phase::Waiting,
            reason,
            missing,
            nodes: self.present.iter().map(|it| it.member.address).collect(),
            later_checkpoint: later_checkpoint.map(|it| it.to_string()),
            options: way.as_ref().map_or(Vec::new(), |(order, _)| options(order)),
            recovery_loses: way.map(|(_, verdict)| self.recovery_loses(&verdict)),
            salvage_loses: self.salvage_loses(),
            ..Prospect::default()
        }
    }

    pub fn recovery_loses(&self, verdict: &Verdict) -> String {
        let Some((_, cut)) = verdict.state else { return "every table".into() };
        let last_change = self.living().filter_map(|it| it.life).map(|it| it.last_change).max();
        match last_change.filter(|&last| last > cut) {
            _ if !verdict.lost_shards.is_empty() => {
                let (lost, all) = (verdict.lost_shards.len(), verdict.shard_count);
                let too = if Some(cut) < verdict.receipt.claim.cut { ", confirmed ones too" } else { "" };
                format!(
                    "the records of {lost} of the {all} shards, even those that `sync` has confirmed, and all updates after cut {cut}{too}"
                )
            }
            _ if verdict.may_be_outdated => {
                format!(
                    "all updates after cut {cut}, even any that a later cluster has saved without these logs"
                )
            }
            _ if let Some(checkpoint) = verdict.later_checkpoint => {
                format!("all updates after cut {cut}, even those that checkpoint {checkpoint} has saved")
            }
            _ if !verdict.is_proven => {
                format!("all updates after cut {cut}, perhaps even some that `sync` has confirmed")
            }
            Some(last) => {
                format!("the updates of cuts {} to {last}, which `sync` has not confirmed", cut.next())
            }
            None => format!("any updates after cut {cut}, none of which `sync` has confirmed"),
        }
    }

    fn salvage_loses(&self) -> Option<String> {
        let (map, _) = self.map.zip(self.living().next())?;
        let lives = |it: MemberIndex| self.living().any(|node| node.member.id == map.members[it.index()].id);
        let stranded = map.shard_ids().filter(|&shard| !map.complete_replicas(shard).any(lives)).count();
        Some(format!("the records of up to {stranded} of the {} shards", map.shards.len()))
    }
}

fn options(order: &Order) -> Vec<String> {
    let without = Some(format!("--without {}", list(&order.without).replace(' ', "")));
    let flags = order.flags().into_iter().filter(|it| it.0);
    without.into_iter().filter(|_| !order.without.is_empty()).chain(flags.map(|it| it.1.into())).collect()
}
