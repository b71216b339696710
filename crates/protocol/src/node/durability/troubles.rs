//! P4: which disks are behind or damaged, and what `durable` waits for, in an operator's words.

use super::survey::Survey;
use crate::model::durability::TroubledDisk;
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::receipt::{Enrolled, Receipt, ReceiptNumber, Roll};
use crate::node::detector::{Observed, Verdict};

/// So many disks are named in one sentence.
const NAMED_MAX: usize = 5;

impl<'a> Survey<'a> {
    /// Every disk should have synced the cut that is `due` by now, and the receipt that is `awaited`. But one that only
    /// lacks the bases of new replicas is in no trouble. Its node would say so if it were behind.
    pub fn troubled_disks(
        &self,
        due: Option<CutNumber>,
        awaited: Option<ReceiptNumber>,
    ) -> Vec<TroubledDisk> {
        self.disks_behind(due, awaited, false)
    }

    fn disks_behind(
        &self,
        due: Option<CutNumber>,
        awaited: Option<ReceiptNumber>,
        names_healthy: bool,
    ) -> Vec<TroubledDisk> {
        let mut served = vec![Vec::new(); self.map.members.len()];
        for (shard, placement) in self.map.shard_ids().zip(&self.map.shards) {
            placement.replicas().for_each(|member| served[member.index()].push(shard));
        }
        let reason = |member: MemberIndex, node: &'a Observed| {
            if node.status.as_ref().is_some_and(|it| it.synced.is_none()) {
                return Some(TroubledDisk::KEEPS_NO_LOG.into());
            }
            let synced = self.synced(node).cloned().unwrap_or_default();
            let lacks = |shard| {
                due.is_some_and(|due| {
                    !synced.spans.iter().any(|it| it.last >= due && it.shards.contains(shard))
                })
            };
            let (shards, lacking) =
                (&served[member.index()], served[member.index()].iter().filter(|it| lacks(it)));
            let (lacking, lacks_receipt) = (lacking.count(), synced.receipt < awaited);
            Some(match synced.trouble.clone() {
                _ if node.verdict >= Verdict::Silent && (lacking > 0 || lacks_receipt) => {
                    "its node does not respond".into()
                }
                Some(trouble) => trouble,
                None if lacking > 0 && !self.map.is_active(member) => "its node trails".into(),
                None if lacking > 0 && names_healthy => {
                    format!("it has yet to sync {lacking} of its {} shards", shards.len())
                }
                None if lacks_receipt => "it has yet to sync the last receipt".into(),
                None => return None,
            })
        };
        let troubled = |(index, node @ Observed { member, .. }): (_, &'a Observed)| {
            Some(TroubledDisk {
                reason: reason(index, node)?,
                address: member.address,
                machine: member.machine.clone(),
            })
        };
        self.members().filter_map(troubled).collect()
    }

    /// P9: the holdup, and the disks that are to blame for it. Only those count that have synced the `fresh` receipt.
    pub fn wait(&self, due: CutNumber, awaited: Option<&Receipt>, fresh: Option<ReceiptNumber>) -> String {
        let disks = self.disks_behind(Some(due), awaited.map(|it| it.number).or(fresh), true);
        let mut text = self.holdup(due, awaited, fresh);
        disks.iter().take(NAMED_MAX).for_each(|disk| text += &format!("; {disk}"));
        text + if disks.len() > NAMED_MAX { "; and further disks" } else { "" }
    }

    /// Why the cut that is `due` is not durable.
    pub fn holdup(&self, due: CutNumber, awaited: Option<&Receipt>, fresh: Option<ReceiptNumber>) -> String {
        let short_shards = self.coverage(fresh).short_shards(due);
        if short_shards > 0 {
            return format!("{short_shards} shards are on the disks of fewer than three machines");
        }
        let Some(receipt) = awaited else {
            return "a receipt has yet to reach the disks of three machines".into();
        };
        let holders = self.holders_of(receipt.number..=receipt.number);
        let is_short = |roll: &&Roll| !roll.has_majority(|disk| holders.contains_key(&disk));
        let roll = Some(&receipt.former).filter(is_short).unwrap_or(&receipt.roll).disks();
        let lacking = Vec::from_iter(roll.iter().filter(|it| !holders.contains_key(&it.disk)));
        let name = |Enrolled { address, machine, .. }: &&Enrolled| format!("{address} on {machine}");
        format!(
            "a receipt needs most of {} disks, and {} lack it: those that were enrolled at {}{}",
            roll.len(),
            lacking.len(),
            Vec::from_iter(lacking.iter().take(NAMED_MAX).map(name)).join(", "),
            if lacking.len() > NAMED_MAX { ", and others" } else { "" },
        )
    }
}
