//! What the sequencer has heard of every disk.

use super::coverage::Coverage;
use crate::map::{COPIES, Map, Member, machines};
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::receipt::{DiskId, Enrolled, Receipt, ReceiptNumber, Roll};
use crate::node::detector::Observed;
use crate::wire::disks::Synced;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

#[derive(Debug)]
pub struct Survey<'a> {
    pub map: &'a Map,
    /// The members, and then the applicants. One of those may have the disk of a member that has ended.
    pub nodes: &'a [Observed],
    /// The last cut that has closed.
    pub closed: CutNumber,
}

impl<'a> Survey<'a> {
    /// What a node's disk has synced. An answer under an earlier map will do, since that stays so.
    pub fn synced(&self, node: &'a Observed) -> Option<&'a Synced> {
        let status = node.status.as_ref()?;
        let is_of_cluster = status.map.is_some_and(|(cluster, _)| cluster == self.map.cluster);
        status.synced.as_ref().filter(|synced| is_of_cluster && synced.history == self.map.history)
    }

    pub fn members(&self) -> impl Iterator<Item = (MemberIndex, &'a Observed)> {
        self.map.indexes().zip(self.nodes)
    }

    /// Whether every member has said that it keeps none.
    pub fn has_no_log(&self) -> bool {
        self.members().all(|(_, node)| node.status.as_ref().is_some_and(|it| it.synced.is_none()))
    }

    /// That of the disks which have synced this receipt or a later one, or else of all.
    pub fn coverage(&self, since: Option<ReceiptNumber>) -> Coverage<'a> {
        let disks = self.members().filter_map(|(index, node)| Some((index, self.synced(node)?)));
        Coverage::new(self.map, disks.filter(|(_, synced)| synced.receipt >= since))
    }

    /// P21: whether a disk is known not to be writing its bases, or to be in trouble.
    pub fn has_bad_disk(&self) -> bool {
        self.members().any(|(index, node)| {
            let keeps_none = node.status.as_ref().is_some_and(|it| it.synced.is_none());
            keeps_none
                || !self.map.is_active(index)
                || self.synced(node).is_some_and(|it| it.trouble.is_some())
        })
    }

    /// The disks whose receipts are among these, and their nodes.
    pub fn holders_of(&self, numbers: RangeInclusive<ReceiptNumber>) -> BTreeMap<DiskId, &'a Member> {
        let has_one = |synced: &&Synced| synced.receipt.is_some_and(|it| numbers.contains(&it));
        let holder = |node: &'a Observed| Some((self.synced(node).filter(has_one)?.disk?, &node.member));
        self.nodes.iter().filter_map(holder).collect()
    }

    /// The members' disks, but for those that have been drained. One that has yet to name its own is taken to have the one that was `last` at its address.
    /// There is no roll of fewer than three, since one failure could then stop `durable` for good.
    pub fn roll(&self, last: Option<&Receipt>) -> Option<Roll> {
        let staying = self.members().filter(|&(index, _)| !self.is_drained(index));
        let enrolled = staying.filter_map(|(_, node @ Observed { member, status, .. })| {
            let keeps_log = status.as_ref().is_none_or(|it| it.synced.is_some());
            let before = || last?.roll.disks().iter().find(|it| keeps_log && it.address == member.address);
            let disk = self.synced(node).and_then(|it| it.disk).or_else(|| Some(before()?.disk))?;
            Some(Enrolled { disk, address: member.address, machine: member.machine.clone() })
        });
        Some(Roll::from(Vec::from_iter(enrolled))).filter(|roll| roll.disks().len() >= COPIES)
    }

    pub fn is_on_three_machines(&self, numbers: RangeInclusive<ReceiptNumber>) -> bool {
        let stays =
            |it: &&Member| !it.draining || self.map.index_of(it.id).is_some_and(|it| !self.is_drained(it));
        machines(self.holders_of(numbers).into_values().filter(stays)) >= COPIES
    }

    fn is_drained(&self, member: MemberIndex) -> bool {
        self.map.members[member.index()].draining && self.map.is_drained(member)
    }
}
