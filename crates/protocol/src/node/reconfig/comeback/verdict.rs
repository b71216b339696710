//! Whether the cluster may come back with the nodes that answer, and to which cut (P10, P12 and P14).

use crate::map::{COPIES, Configuration, Map, Member, machines};
use crate::model::ids::{CutNumber, MemberIndex, NodeId};
use crate::model::job::{Marked, StateId};
use crate::model::reach::Origin;
use crate::model::receipt::{Claim, Enrolled, Receipt, ReceiptNumber, Roll};
use crate::model::stock::Stock;
use crate::redo::Proof;
use crate::wire::comeback::{Attendance, Order};
use farline_verbs::rules::Rule;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

/// What a recovery goes by.
#[derive(Clone, Debug)]
pub struct Verdict {
    pub receipt: Arc<Receipt>,
    /// Its roll and its former roll, less the disks that an operator has struck.
    pub rolls: [Roll; 2],
    /// R, unless no table is kept.
    pub state: Option<(Origin, CutNumber)>,
    pub shard_count: u16,
    /// Whether all that was durable is known to come back.
    pub is_proven: bool,
    /// A checkpoint that has more than R.
    pub later_checkpoint: Option<StateId>,
}

/// What a leader knows.
#[derive(Debug)]
pub struct Findings<'a> {
    pub stored: &'a Configuration,
    /// Its map, unless that is of a cluster which has never served, and knows nothing of these disks.
    pub map: Option<&'a Arc<Map>>,
    pub present: Vec<&'a Attendance>,
    /// The disks that have been read to the end, and have done what was asked.
    pub stocks: Vec<&'a Stock>,
    /// Whose each of those is, by its place among the `present`.
    pub owners: Vec<usize>,
    /// The members that are known to have ended.
    ended: BTreeSet<NodeId>,
    /// The fewest shards that the cluster can have.
    shard_count_min: u16,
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
        let (owners, stocks) = present.iter().enumerate().filter_map(sound).unzip();
        let proved_by = |it: &&'a Attendance| {
            let (holders, own) = (it.stock.iter().flat_map(|stock| &stock.holders), it.member.id);
            holders.filter(move |&&holder| holder != own).chain(&it.ended).copied()
        };
        let ended = present.iter().flat_map(proved_by).collect();
        let mut receipts = present.iter().filter_map(|it| it.stock.as_ref()?.receipt.as_ref());
        let map = stored.map().filter(|_| !(stored.is_unused && receipts.any(|it| stored.is_foreign_to(it))));
        Findings { stored, map, present, stocks, owners, ended, shard_count_min }
    }

    /// The nodes that have yet to say what their disks have.
    pub fn unread(&self) -> Vec<SocketAddr> {
        let is_unread = |it: &&&Attendance| {
            it.result.is_none()
                || (it.has_succeeded() && it.stock.as_ref().is_some_and(|it| it.holdings.is_none()))
        };
        self.present.iter().filter(is_unread).map(|it| it.member.address).collect()
    }

    /// The members that still have their memory.
    pub fn living(&self) -> impl Iterator<Item = &'a Attendance> {
        let unused = self.stored.map().filter(|_| self.map.is_none()).map(|map| map.cluster);
        self.present.iter().copied().filter(move |it| it.life.is_some_and(|life| Some(life.map.0) != unused))
    }

    /// Whether a member of the stored map neither answers nor is known to have ended.
    fn is_absent(&self, member: &Member) -> bool {
        !self.ended.contains(&member.id) && self.living().all(|it| it.member.id != member.id)
    }

    fn is_found(&self, disk: &Enrolled) -> bool {
        self.stocks.iter().any(|stock| stock.disk == disk.disk)
    }

    /// Whether the stored map knows of every member that the receipt does. Otherwise the roll stands for it too.
    fn is_map_current(&self, receipt: &Receipt) -> bool {
        let is_current =
            |map: &Arc<Map>| map.cluster == receipt.made_in().cluster && map.epoch >= receipt.number.epoch;
        self.map.is_some_and(is_current) && !self.stored.is_in_doubt
    }

    /// Where the absent members were, and the disks of these rolls that have not been found.
    pub fn missing(&self, rolls: &[&Roll]) -> Vec<SocketAddr> {
        let members = self.map.into_iter().flat_map(|map| &map.members).filter(|it| self.is_absent(it));
        let disks = rolls.iter().flat_map(|roll| roll.disks()).filter(|it| !self.is_found(it));
        Vec::from_iter(BTreeSet::from_iter(members.map(|it| it.address).chain(disks.map(|it| it.address))))
    }

    /// Those that may be of the cluster which is to come back.
    pub fn receipts(&self) -> impl Iterator<Item = &Arc<Receipt>> {
        let is_ours = |receipt: &&Arc<Receipt>| match self.map {
            Some(map) => receipt.line().any(|(origin, _)| origin.cluster == map.cluster),
            None => !self.stored.begins_without(receipt.made_in().cluster),
        };
        self.stocks.iter().filter_map(|stock| stock.receipt.as_ref()).filter(is_ours)
    }

    /// Whether some disk has records of a cluster that nobody is known to have given up.
    pub fn has_strange_logs(&self) -> bool {
        let mut receipts = self.stocks.iter().filter_map(|stock| stock.receipt.as_ref());
        receipts.any(|it| it.claim.cut.is_some() && !self.stored.has_given_up(it.made_in().cluster))
    }

    /// Whether some node has a log of the stored map's cluster, and has been started without it.
    pub fn has_unused_logs(&self) -> bool {
        self.map.is_some_and(|map| self.present.iter().any(|it| it.unused_log == Some(map.cluster)))
    }

    /// The newest receipt of the stored map's cluster. Without a map, the disks must agree on whose they are.
    pub fn receipt(&self) -> Result<&Arc<Receipt>, String> {
        let origins = BTreeSet::from_iter(self.receipts().map(|receipt| receipt.origin));
        let proof = Proof(&self.stocks);
        let mut receipts = Vec::from_iter(origins.iter().filter_map(|&origin| proof.newest_receipt(origin)));
        if receipts.len() > 1 {
            receipts.retain(|receipt| proof.vouches_for(receipt));
        }
        match receipts[..] {
            [receipt] => Ok(receipt),
            _ if origins.is_empty() && self.has_unused_logs() => {
                Err("the nodes have been started without the redo logs in their --data; start them with those".into())
            }
            _ if origins.is_empty() && self.has_strange_logs() => Err(
                "the disks have the redo logs of another cluster than the configuration store names; to bring that back, \
                 end the nodes, empty the store, and start them again"
                    .into(),
            ),
            _ if origins.is_empty() => {
                Err("no disk that has been found has a receipt of this cluster".into())
            }
            _ => {
                Err("the disks are of several clusters, so the nodes with the wrong ones must be ended"
                    .into())
            }
        }
    }

    /// For an operator who keeps nothing of a cluster that has no receipt.
    fn blank_receipt(&self) -> Option<Arc<Receipt>> {
        let (map, roll) = (self.map?, Roll::default());
        let number = ReceiptNumber { history: map.history, epoch: map.epoch, carrier: map.began };
        let (claim, earlier, foundings, former) = (Claim::default(), Vec::new(), Vec::new(), roll.clone());
        Some(Receipt { origin: map.cluster, number, claim, earlier, foundings, roll, former }.into())
    }

    pub fn verdict(&self, order: Option<&Order>) -> Result<Verdict, String> {
        let (is_empty, without) = order.map_or((false, &[][..]), |it| (it.is_empty, &it.without));
        let receipt =
            self.receipt().cloned().or_else(|it| self.blank_receipt().filter(|_| is_empty).ok_or(it))?;
        match order {
            None => self.require_all_ended(&receipt)?,
            Some(_) => self.require_no_reads(&receipt, without)?,
        }
        let count = machines(self.present.iter().map(|it| &it.member));
        if count < COPIES {
            return Err(format!("nodes run on only {count} machines, and updates need {COPIES}"));
        }
        let (proof, rolls) = (Proof(&self.stocks), self.strike(&receipt, without));
        let struck = Receipt { roll: rolls[0].clone(), former: rolls[1].clone(), ..Receipt::clone(&receipt) };
        // The last receipt in force may be on the disks that are struck, and on any one other.
        let are_all_found = || rolls.iter().flat_map(Roll::disks).all(|it| self.is_found(it));
        let is_vouched_for = proof.vouches_for(&struck) && (proof.vouches_for(&receipt) || are_all_found());
        if !is_vouched_for && !struck.is_blank() {
            let missing = list(&self.missing(&[&struck.roll, &struck.former]));
            return Err(format!(
                "too few disks have been found to tell which is the last state, without {missing}"
            ));
        }
        let shard_count = proof.shard_count(&receipt).max(self.shard_count_min);
        let state = proof.highest_cut(&receipt, shard_count).filter(|_| !is_empty);
        let cut = state.map(|(_, cut)| cut);
        let is_forced = order.is_some_and(|it| it.is_forced || it.is_empty);
        if cut.is_none() && !is_empty {
            return Err("the disks that have been found do not have every shard in any one state".into());
        } else if cut < receipt.claim.cut && !is_forced && Rule::P12.holds() {
            return Err("the disks that have been found lack updates which were durable".into());
        } else if cut < Some(receipt.claim.floor) && self.living().next().is_some() && !is_forced {
            return Err(
                "the disks are a minute or more behind the members, so a salvage may keep more".into()
            );
        }
        let later_checkpoint = self.checkpoint_beyond(&receipt, cut);
        if let Some(checkpoint) = later_checkpoint.filter(|_| !is_forced) {
            return Err(format!("checkpoint {checkpoint} has later updates than the redo logs"));
        } else if self.may_be_outdated() && !is_forced && Rule::P10.holds() {
            return Err(
                "the cluster may have gone on without these redo logs, since the configuration store does \
                        not know them; if it has, restore its last checkpoint with --force"
                    .into(),
            );
        }
        let absent = receipt.roll.disks().iter().filter(|it| !self.is_found(it)).map(|it| &it.machine);
        let are_few_absent = BTreeSet::from_iter(absent).len() < COPIES;
        let is_proven = cut >= receipt.claim.cut && (proof.vouches_for(&receipt) || are_few_absent);
        Ok(Verdict { receipt, rolls, state, shard_count, is_proven, later_checkpoint })
    }

    /// P16: the last checkpoint that has changes after `cut`. The logs were stuck or off then.
    fn checkpoint_beyond(&self, receipt: &Receipt, cut: Option<CutNumber>) -> Option<StateId> {
        let saved = self.present.iter().flat_map(|it| &it.checkpoints);
        // Where the logs keep nothing, any checkpoint has more.
        let is_later = |it: &Marked| {
            if cut.is_none() { !self.has_unused_logs() } else { it.is_beyond(receipt.made_in().cluster, cut) }
        };
        // Nothing says how far a stop's checkpoint goes, if all the disks with its mark are missing.
        let left = self
            .stored
            .stopped
            .as_ref()
            .filter(|_| self.stored.awaits_redo_logs())
            .and_then(|it| it.checkpoint.as_ref()?.parse().ok());
        let unseen = left.filter(|&state: &StateId| saved.clone().all(|it| it.state != state));
        saved.filter(|it| is_later(it)).map(|it| it.state).chain(unseen).max()
    }

    /// The last checkpoint since the last restore that has nothing beyond this state.
    pub fn checkpoint_within(
        &self,
        (origin, cut): (Origin, CutNumber),
        restore_began: u64,
    ) -> Option<StateId> {
        let run = StateId::history_of(origin.cluster, origin.history, restore_began);
        let saved = self.present.iter().flat_map(|it| &it.checkpoints);
        let within = saved.filter(|it| it.state.history == run && it.last_change.is_some_and(|it| it <= cut));
        within.map(|it| it.state).max_by_key(|it| (it.cut, *it))
    }

    /// P10: whether the store has gone back, or else the logs are from before a time without any. Nothing here tells which.
    pub fn may_be_outdated(&self) -> bool {
        let has_sign = self.stored.stopped.is_some() || self.stocks.iter().any(|it| it.is_passed_over);
        has_sign && self.map.is_none() && !self.stored.awaits_redo_logs()
    }

    /// P10: going back may undo acknowledged updates, so it happens by itself only if nobody can still have them.
    fn require_all_ended(&self, receipt: &Receipt) -> Result<(), String> {
        let living = Vec::from_iter(self.living().map(|it| it.member.address));
        let missing = self.missing(&[&receipt.roll][usize::from(self.is_map_current(receipt))..]);
        match (&living[..], &missing[..]) {
            _ if !Rule::P10.holds() => Ok(()),
            ([], []) => {
                self.stored.trouble().filter(|_| !self.stored.displaced.is_empty()).map_or(Ok(()), Err)
            }
            ([], _) => Err(format!(
                "the nodes at {} may still hold later updates, or have lost their disks",
                list(&missing)
            )),
            _ => Err(format!("the nodes at {} may still hold later updates", list(&living))),
        }
    }

    /// P10: the members that are absent must not be able to serve beside the new cluster.
    fn require_no_reads(&self, receipt: &Receipt, without: &[SocketAddr]) -> Result<(), String> {
        let may_serve = |member: &Member| self.is_absent(member) && !without.contains(&member.address);
        let has_readers = |map: &Arc<Map>| {
            let may_serve = |it: MemberIndex| may_serve(&map.members[it.index()]);
            let are_unsealed =
                |them: &Vec<NodeId>| them.iter().all(|&it| map.index_of(it).is_some_and(may_serve));
            map.are_a_quorum(may_serve) || map.unsealed.iter().any(are_unsealed)
        };
        let is_unaccounted = |it: &&Enrolled| !self.is_found(it) && !without.contains(&it.address);
        let may_have_gone_on = !self.is_map_current(receipt)
            && receipt.roll.disks().iter().filter(is_unaccounted).count() >= COPIES;
        if (self.map.is_some_and(has_readers) || may_have_gone_on) && Rule::P10.holds() {
            return Err(format!(
                "the nodes at {} may still be serving",
                list(&self.missing(&[&receipt.roll]))
            ));
        }
        let is_ahead = |it: &&Attendance| {
            let is_known =
                |map: &Arc<Map>| it.life.is_some_and(|it| it.map.0 == map.cluster && it.map.1 <= map.epoch);
            !self.map.is_some_and(is_known)
        };
        let ahead = self.living().find(is_ahead).map(|it| it.member.address);
        ahead.map_or(Ok(()), |it| {
            Err(format!("the node at {it} has a map that the configuration store lacks"))
        })
    }

    /// P14: the rolls without the absent disks that an operator has named. One that is left empty becomes those found.
    fn strike(&self, receipt: &Receipt, without: &[SocketAddr]) -> [Roll; 2] {
        let enrolled = |(&owner, stock): (&usize, &&Stock)| {
            let Member { address, machine, .. } = self.present[owner].member.clone();
            Enrolled { disk: stock.disk, address, machine }
        };
        [&receipt.roll, &receipt.former].map(|roll| {
            let stays = |it: &&Enrolled| self.is_found(it) || !without.contains(&it.address);
            let left = Vec::from_iter(roll.disks().iter().filter(stays).cloned());
            let found = || self.owners.iter().zip(&self.stocks).map(enrolled).collect();
            Roll::from(if left.is_empty() { found() } else { left })
        })
    }
}
