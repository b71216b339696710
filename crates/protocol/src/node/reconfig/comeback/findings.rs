//! What the leader of a recovery knows: who has ended, which disks have been found, and which receipt counts (P10, P12, P20).

use crate::map::{Configuration, Map, Member};
use crate::model::ids::{CutNumber, NodeId};
use crate::model::receipt::{Enrolled, Receipt, Roll, Stake};
use crate::model::stock::Stock;
use crate::wire::comeback::{Attendance, StepResult};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

const WITHOUT_LOGS: &str = "the records are in the redo logs, and the nodes have been started without the redo logs of \
                            this cluster: mount their disks, and give the same --data and --redo as before";
const STRANGE_LOGS: &str = "the disks have the redo logs of another cluster than the configuration store names; to bring \
                            that back, end the nodes, empty the store, and start them again";
const VACANT: &str =
    "the configuration store knows of no cluster, and no disk that has been found has a redo log";

#[derive(Debug)]
pub struct Findings<'a> {
    pub stored: &'a Configuration,
    /// Its map, unless that is of a cluster which has never served, and knows nothing of these disks.
    pub map: Option<&'a Arc<Map>>,
    pub present: Vec<&'a Attendance>,
    /// The disks that have been read to the end, and have done what was asked. Each has its node's place among the `present`.
    pub sound: Vec<(usize, &'a Stock)>,
    /// The members that are known to have ended.
    ended: BTreeSet<NodeId>,
    /// The fewest shards that the cluster can have.
    pub shard_count_min: u16,
}

pub fn list(addresses: &[SocketAddr]) -> String {
    Vec::from_iter(addresses.iter().map(SocketAddr::to_string)).join(", ")
}

impl<'a> Findings<'a> {
    pub fn new(
        stored: &'a Configuration,
        present: Vec<&'a Attendance>,
        shard_count_min: u16,
    ) -> Findings<'a> {
        let sound = |(owner, it): (usize, &&'a Attendance)| {
            let stock = it.stock.as_deref().filter(|stock| stock.holdings.is_some())?;
            it.has_succeeded().then_some((owner, stock))
        };
        let sound = present.iter().enumerate().filter_map(sound).collect();
        let proved_by = |it: &&'a Attendance| {
            let (holders, own) = (it.stock.iter().flat_map(|stock| &stock.holders), it.member.id);
            holders.filter(move |&&holder| holder != own).chain(&it.ended).copied()
        };
        let ended = present.iter().flat_map(proved_by).collect();
        let is_foreign = |it: &&Attendance| it.stock.as_ref().is_some_and(|it| !stored.releases(&it.stakes));
        let map = stored.map().filter(|_| !(stored.is_unused && present.iter().any(is_foreign)));
        Findings { stored, map, present, sound, ended, shard_count_min }
    }

    /// The nodes that have yet to say what their disks have.
    pub fn unread(&self) -> Vec<SocketAddr> {
        let is_unread = |it: &&&Attendance| {
            it.result.is_none()
                || (it.has_succeeded() && it.stock.as_ref().is_some_and(|it| it.holdings.is_none()))
        };
        self.present.iter().filter(is_unread).map(|it| it.member.address).collect()
    }

    /// What is wrong with each disk that counts as absent, though its node answers.
    pub fn failures(&self) -> impl Iterator<Item = (SocketAddr, &str)> {
        self.present.iter().filter_map(|it| match &it.result {
            Some(StepResult::Failed(error)) => Some((it.member.address, error.as_str())),
            _ => None,
        })
    }

    /// The members that still have their memory.
    pub fn living(&self) -> impl Iterator<Item = &'a Attendance> {
        let unused = self.stored.map().filter(|_| self.map.is_none()).map(|map| map.cluster);
        self.present.iter().copied().filter(move |it| it.life.is_some_and(|life| Some(life.map.0) != unused))
    }

    pub fn members(&self) -> impl Iterator<Item = &'a Member> {
        self.map.into_iter().flat_map(|map| &map.members)
    }

    /// Whether a member of the stored map neither answers nor is known to have ended.
    pub fn is_absent(&self, member: &Member) -> bool {
        !self.ended.contains(&member.id) && self.living().all(|it| it.member.id != member.id)
    }

    /// The members of the stored map that have kept a log, and whom no sound disk names as a holder.
    pub fn unaccounted(&self) -> impl Iterator<Item = SocketAddr> {
        let is_found = |member: &Member| self.sound.iter().any(|(_, it)| it.holders.contains(&member.id));
        self.members().filter(move |it| it.keeps_log && !is_found(it)).map(|it| it.address)
    }

    /// Where the absent members were, and the disks of these rolls that are not among the `found`.
    pub fn missing(&self, rolls: &[&Roll], found: &[&Stock]) -> BTreeSet<SocketAddr> {
        let disks = rolls.iter().flat_map(|roll| roll.disks()).filter(|it| !is_among(it, found));
        self.members()
            .filter(|it| self.is_absent(it))
            .map(|it| it.address)
            .chain(disks.map(|it| it.address))
            .collect()
    }

    /// P20: the cluster whose logs count, if the store knows.
    pub fn named(&self) -> Option<u64> {
        self.stored.named_cluster().filter(|_| self.map == self.stored.map())
    }

    /// All that the disks stand for, sound or not.
    pub fn stakes(&self) -> impl Iterator<Item = Stake> {
        self.present.iter().flat_map(|it| &it.stock).flat_map(|stock| stock.stakes.iter().copied())
    }

    /// The nodes whose disks stand for more than the store has released.
    pub fn strangers(&self) -> Vec<SocketAddr> {
        let is_strange =
            |it: &&&Attendance| it.stock.as_ref().is_some_and(|it| !self.stored.releases(&it.stakes));
        self.present.iter().filter(is_strange).map(|it| it.member.address).collect()
    }

    /// P20: the disks whose receipts may be of the cluster that is to come back. Those of its ancestors count only where none
    /// of its own has been found.
    pub fn candidates(&self) -> Vec<(usize, &'a Stock, &'a Arc<Receipt>)> {
        let those = |is_such: &dyn Fn(&Receipt) -> bool| {
            let all = self.sound.iter().filter_map(|&(owner, it)| Some((owner, it, it.receipt.as_ref()?)));
            Vec::from_iter(all.filter(|(.., receipt)| is_such(receipt)))
        };
        let released = |receipt: &Receipt| self.stored.released_of(receipt.made_in().cluster);
        let Some(named) = self.named() else { return those(&|it| released(it) != Some(CutNumber::END)) };
        let own = those(&|it| it.descends_from(named));
        let is_ancestor =
            |it: &Receipt| released(it).is_some_and(|cut| cut > CutNumber(0) && cut < CutNumber::END);
        if own.is_empty() { those(&is_ancestor) } else { own }
    }

    /// P12: the receipt that has taken the place of all the other candidates.
    pub fn receipt(&self) -> Result<&'a Arc<Receipt>, String> {
        let candidates = self.candidates();
        let is_last = |receipt: &Receipt| !candidates.iter().any(|(.., other)| other.supersedes(receipt));
        let mut last = Vec::from_iter(candidates.iter().filter(|(.., receipt)| is_last(receipt)));
        // A line that stands for nothing is no rival.
        if last.iter().any(|(_, stock, _)| !stock.stakes.is_empty()) {
            last.retain(|(_, stock, _)| !stock.stakes.is_empty());
        } else {
            last =
                Vec::from_iter(last.into_iter().max_by_key(|(_, stock, it)| (stock.replaced_by, it.number)));
        }
        match last.first() {
            Some(&&(.., receipt)) if last.iter().all(|(.., other)| *other == receipt) => Ok(receipt),
            Some(_) => {
                let nodes_of = |receipt: &Arc<Receipt>| {
                    let same = candidates.iter().filter(|(.., it)| *it == receipt || receipt.supersedes(it));
                    list(&Vec::from_iter(same.map(|&(owner, ..)| self.present[owner].member.address)))
                };
                let lines = Vec::from_iter(BTreeSet::from_iter(last.iter().map(|(.., it)| nodes_of(it))));
                Err(format!(
                    "the disks are of several clusters, so the nodes with the wrong ones must be ended: one is at {}",
                    lines.join(", and another at ")
                ))
            }
            None if self.failures().next().is_some() => {
                Err("no sound disk has a receipt of this cluster".into())
            }
            None if self.named().is_some() && !self.strangers().is_empty() => Err(STRANGE_LOGS.into()),
            None if self.stored.awaits_redo_logs() || self.unaccounted().next().is_some() => {
                Err(WITHOUT_LOGS.into())
            }
            None if self.is_vacant() => Err(VACANT.into()),
            None => Err("no disk that has been found has a receipt of this cluster".into()),
        }
    }

    /// Whether the nodes that have been found are known to have nothing that a new cluster would cost.
    fn has_no_logs(&self) -> bool {
        self.candidates().is_empty() && self.strangers().is_empty() && self.failures().next().is_none()
    }

    /// Whether nothing but a permit is needed for these nodes to found a cluster.
    pub fn is_vacant(&self) -> bool {
        self.stored.map().is_none() && self.has_no_logs()
    }

    /// Whether the stored map's cluster has left nothing in any log. Disks that are away prove nothing.
    pub fn is_without_logs(&self) -> bool {
        self.map.is_some() && self.unaccounted().next().is_none() && self.has_no_logs()
    }

    /// The sound disks that can speak for this receipt's line, each with its node's place. One that has gone over to another
    /// line has forgotten what it had of this one.
    pub fn witnesses(&self, receipt: &Receipt) -> (Vec<usize>, Vec<&'a Stock>) {
        let is_earlier = |own: &Receipt| {
            own == receipt
                || receipt.supersedes(own)
                || self.stored.released_of(own.made_in().cluster) == Some(CutNumber::END)
        };
        let speaks =
            |it: &Stock| it.receipt.as_deref().is_none_or(is_earlier) && self.may_follow(it, receipt);
        self.sound.iter().copied().filter(|(_, it)| speaks(it)).unzip()
    }

    /// P18: whether a disk may serve a cluster that goes on from this receipt.
    pub fn may_follow(&self, stock: &Stock, receipt: &Receipt) -> bool {
        stock.stakes.iter().all(|it| it.is_among(receipt.contents().chain(self.void(receipt))))
    }

    /// The clusters outside this receipt's line that have been given up altogether.
    pub fn void(&self, receipt: &Receipt) -> impl Iterator<Item = Stake> {
        let own = self.stored.map().map(|map| map.cluster);
        let is_void = move |it: &Stake| it.cut == CutNumber::END && Some(it.cluster) != own;
        self.stored.released().filter(move |it| is_void(it) && !receipt.descends_from(it.cluster))
    }
}

pub fn is_among(disk: &Enrolled, found: &[&Stock]) -> bool {
    found.iter().any(|stock| stock.disk == disk.disk)
}
