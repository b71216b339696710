//! Whether the cluster may come back with the nodes that answer, to which cut, and what it gives up (P10, P12, P14 and P18).

use super::findings::{Findings, is_among, list};
use crate::map::{COPIES, Map, Member, machines};
use crate::model::history::History;
use crate::model::ids::{CutNumber, MemberIndex, NodeId, ShardId};
use crate::model::job::StateId;
use crate::model::reach::Origin;
use crate::model::receipt::{Claim, Enrolled, Receipt, ReceiptNumber, Roll, Stake};
use crate::model::stock::Stock;
use crate::redo::Proof;
use crate::wire::comeback::{Attendance, Order};
use farline_verbs::rules::Rule;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

const MAY_BE_OUTDATED: &str = "the cluster may have gone on without these redo logs; if it has, restore its last checkpoint with --force";

/// What a recovery goes by.
#[derive(Clone, Debug)]
pub struct Verdict {
    pub receipt: Arc<Receipt>,
    /// Its roll and its former roll, less the disks that an operator has struck.
    pub rolls: [Roll; 2],
    /// R, unless no table is kept.
    pub state: Option<(Origin, CutNumber)>,
    pub shard_count: u16,
    /// P14: those that no disk has in that state, in rising order.
    pub lost_shards: Vec<ShardId>,
    /// Whether all that was durable is known to come back.
    pub is_proven: bool,
    /// Whether a later cluster may have done without these logs.
    pub may_be_outdated: bool,
    /// A checkpoint that has more than R, or that has taken the place of the logs.
    pub later_checkpoint: Option<StateId>,
    /// P18: what the disks may give up for the new cluster.
    pub released: Vec<Stake>,
    /// The nodes whose disks stand for more than that. They take no part.
    pub outsiders: Vec<NodeId>,
}

impl Findings<'_> {
    /// Whether the stored map knows of every member that the receipt does. Otherwise the roll stands for it too.
    fn is_map_current(&self, receipt: &Receipt) -> bool {
        let is_current =
            |map: &Arc<Map>| map.cluster == receipt.made_in().cluster && map.epoch >= receipt.number.epoch;
        self.map.is_some_and(is_current) && !self.stored.is_in_doubt
    }

    /// For an operator who keeps nothing of a cluster that has no receipt.
    fn blank_receipt(&self) -> Option<Arc<Receipt>> {
        let (history, epoch, carrier) = match self.map {
            Some(map) => (map.history, map.epoch, map.began),
            None => (History::FIRST, Default::default(), CutNumber(0)),
        };
        let (number, [roll, former]) = (ReceiptNumber { history, epoch, carrier }, Default::default());
        let (claim, earlier, foundings) = (Claim::default(), Vec::new(), Vec::new());
        Some(Receipt { origin: self.named()?, number, claim, earlier, foundings, roll, former }.into())
    }

    pub fn verdict(&self, order: Option<&Order>) -> Result<Verdict, String> {
        let (is_empty, without) = order.map_or((false, &[][..]), |it| (it.is_empty, &it.without));
        let is_partial = !is_empty && order.is_some_and(|it| it.is_partial);
        let is_forced = is_empty || is_partial || order.is_some_and(|it| it.is_forced);
        let receipt =
            self.receipt().cloned().or_else(|it| self.blank_receipt().filter(|_| is_empty).ok_or(it))?;
        let (owners, found) = self.witnesses(&receipt);
        match order {
            None => self.require_all_ended(&receipt, &found)?,
            Some(_) => self.require_no_reads(&receipt, &found, without)?,
        }
        let is_outsider = |it: &&Attendance| {
            let is_foreign = it.stock.as_ref().is_some_and(|stock| !self.may_follow(stock, &receipt));
            is_foreign && !is_empty && it.life.is_none()
        };
        let (outsiders, insiders): (Vec<_>, Vec<_>) = self.present.iter().copied().partition(is_outsider);
        require_machines(&insiders, &outsiders)?;
        let rolls = self.strike(&receipt, (&owners, &found), without);
        self.require_majority(&receipt, &rolls, &found)?;

        // P20: the named cluster has left an ancestor's later cuts out, and may have gone far beyond its state.
        let is_ancestor = self.named().is_some_and(|it| !receipt.descends_from(it));
        let last = self.stored.released_of(receipt.made_in().cluster).filter(|_| is_ancestor);
        let proof = Proof(&found);
        let shard_count = proof.shard_count(&receipt).max(self.shard_count_min);
        let last = last.unwrap_or(CutNumber::END);
        let whole = proof.highest_cut_up_to(last, &receipt, shard_count).filter(|_| !is_empty);
        // Logs that have never been whole have nothing that anybody has counted on.
        let may_lack_shards = is_partial && whole.map(|(_, cut)| cut) < receipt.claim.cut;
        let fullest = may_lack_shards.then(|| proof.fullest_cut_up_to(last, &receipt, shard_count)).flatten();
        let (state, lost_shards) = fullest.map_or((whole, Vec::new()), |(state, lost)| (Some(state), lost));
        let cut = state.map(|(_, cut)| cut);
        let whole_cut = cut.filter(|_| lost_shards.is_empty());
        if !is_empty {
            self.require_state(&receipt, cut, is_forced)?;
        }
        let has_majority = proof.vouches_for(&receipt) && !is_ancestor;
        if !has_majority && !is_empty {
            self.require_all_named(order)?;
        }
        if !lost_shards.is_empty() {
            self.require_all_struck(&receipt, &found, without)?;
        }
        let (checkpoint_beyond, replacement) =
            (self.checkpoint_beyond(&receipt, whole_cut), self.replacement(&receipt));
        let may_be_outdated = replacement.is_some() || self.is_passed_over(&found, has_majority);
        if let Some(checkpoint) = checkpoint_beyond.filter(|_| !is_forced) {
            return Err(format!("checkpoint {checkpoint} has later updates than the redo logs"));
        } else if may_be_outdated && !is_forced && Rule::P10.holds() {
            return Err(MAY_BE_OUTDATED.into());
        }
        Ok(Verdict {
            rolls,
            state,
            shard_count,
            is_proven: has_majority && whole_cut >= receipt.claim.cut && self.stored.displaced.is_empty(),
            lost_shards,
            may_be_outdated,
            later_checkpoint: checkpoint_beyond.or(replacement),
            released: self.released(&receipt, cut),
            outsiders: outsiders.iter().map(|it| it.member.id).collect(),
            receipt,
        })
    }

    /// P18: a cluster releases what it keeps, and what the disks of its line stand for that the verdict has seen. One that
    /// keeps nothing releases all that the store and these disks know of.
    fn released(&self, receipt: &Receipt, kept: Option<CutNumber>) -> Vec<Stake> {
        let Some(kept) = kept else {
            let all = self.stored.released().chain(self.stakes()).chain(receipt.contents());
            return Vec::from_iter(BTreeSet::from_iter(all.map(|it| Stake { cut: CutNumber::END, ..it })));
        };
        let contents = receipt.contents().map(|it| Stake { cut: it.cut.min(kept), ..it });
        let seen = self.stakes().filter(|it| it.is_among(receipt.contents()));
        Vec::from_iter(BTreeSet::from_iter(contents.chain(seen).chain(self.void(receipt))))
    }

    /// P12: the last receipt in force may be on the disks that are struck from the `rolls`, and on any one other.
    fn require_majority(&self, receipt: &Receipt, rolls: &[Roll; 2], found: &[&Stock]) -> Result<(), String> {
        let struck = Receipt { roll: rolls[0].clone(), former: rolls[1].clone(), ..receipt.clone() };
        let (proof, are_all_found) =
            (Proof(found), || rolls.iter().flat_map(Roll::disks).all(|it| is_among(it, found)));
        if struck.is_blank()
            || (proof.vouches_for(&struck) && (proof.vouches_for(receipt) || are_all_found()))
        {
            return Ok(());
        }
        let missing = list(&Vec::from_iter(self.missing(&rolls.each_ref(), found)));
        Err(format!("too few disks have been found to tell which is the last state, without {missing}"))
    }

    /// P12: whether R will do.
    fn require_state(
        &self,
        receipt: &Receipt,
        cut: Option<CutNumber>,
        is_forced: bool,
    ) -> Result<(), String> {
        let reason = if cut.is_none() {
            "the disks that have been found do not have every shard in any one state"
        } else if cut < receipt.claim.cut && !is_forced && Rule::P12.holds() {
            "the disks that have been found lack updates which were durable"
        } else if cut < Some(receipt.claim.floor) && self.living().next().is_some() && !is_forced {
            "the disks are a minute or more behind the members, so a salvage may keep more"
        } else {
            return Ok(());
        };
        Err(reason.into())
    }

    /// P14: with no majority, any member's disk that has not been found may have a later receipt, with another roll.
    fn require_all_named(&self, order: Option<&Order>) -> Result<(), String> {
        let Some(order) = order else {
            return Err("the disks that have been found are from before the last recovery".into());
        };
        match Vec::from_iter(self.unaccounted().filter(|it| !order.without.contains(it) && Rule::P14.holds()))
        {
            unnamed if unnamed.is_empty() => Ok(()),
            unnamed => Err(format!("the disks at {} may have a later state", list(&unnamed))),
        }
    }

    /// P14: any disk that has not been found may have the shards that the others lack.
    fn require_all_struck(
        &self,
        receipt: &Receipt,
        found: &[&Stock],
        without: &[SocketAddr],
    ) -> Result<(), String> {
        let mut unnamed = self.missing(&[&receipt.roll, &receipt.former], found);
        unnamed.retain(|it| !without.contains(it));
        if unnamed.is_empty() {
            return Ok(());
        }
        Err(format!("the disks at {} may have the shards that are missing", list(&Vec::from_iter(unnamed))))
    }

    /// P16: the last checkpoint that has changes after `cut`. The logs were stuck or off then.
    pub fn checkpoint_beyond(&self, receipt: &Receipt, cut: Option<CutNumber>) -> Option<StateId> {
        let saved = self.present.iter().flat_map(|it| &it.checkpoints);
        // The state that a recovery has kept is also that of the first cut of its history.
        let (began, kept) = (receipt.number.history.first_cut(), receipt.earlier.last().map(|it| it.1));
        let same = if cut == kept { cut.max(Some(began)) } else { cut };
        // Nothing says how far a stop's checkpoint goes, if all the disks with its mark are missing.
        let left = self.stored.stopped.as_ref().filter(|_| self.stored.awaits_redo_logs());
        let left = left.and_then(|it| it.checkpoint.as_ref()?.parse().ok());
        let unseen = left.filter(|&state: &StateId| saved.clone().all(|it| it.state != state));
        // Where the logs keep nothing, any checkpoint has more.
        let later = saved.filter(|it| cut.is_none() || it.is_beyond(receipt.made_in().cluster, same));
        later.map(|it| it.state).chain(unseen).max()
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

    /// P19: the checkpoint for which the receipt's cluster has given its logs up, if any disk says so.
    fn replacement(&self, receipt: &Receipt) -> Option<StateId> {
        let marks = self.present.iter().filter_map(|it| it.stock.as_ref()?.replaced_by);
        marks.filter(|it| it.is_of_cluster(receipt.made_in().cluster)).max()
    }

    /// P19: whether the logs may be from before a time without them. A mark is also left by a start with the wrong options,
    /// so it counts unless the store names these logs, and they `have_majority`.
    fn is_passed_over(&self, found: &[&Stock], have_majority: bool) -> bool {
        let is_marked = found.iter().any(|it| it.is_passed_over);
        match self.map {
            Some(map) if !map.keeps_logs() => true,
            None if !self.stored.awaits_redo_logs() => is_marked || self.stored.stopped.is_some(),
            _ => is_marked && !have_majority,
        }
    }

    /// P10: going back may undo acknowledged updates, so it happens by itself only if no node and no disk can still have them.
    fn require_all_ended(&self, receipt: &Receipt, found: &[&Stock]) -> Result<(), String> {
        let living = Vec::from_iter(self.living().map(|it| it.member.address));
        let missing = Vec::from_iter(self.missing(&[&receipt.roll], found));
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
    fn require_no_reads(
        &self,
        receipt: &Receipt,
        found: &[&Stock],
        without: &[SocketAddr],
    ) -> Result<(), String> {
        let may_serve = |member: &Member| self.is_absent(member) && !without.contains(&member.address);
        let has_readers = |map: &Arc<Map>| {
            let may_serve = |it: MemberIndex| may_serve(&map.members[it.index()]);
            let are_unsealed =
                |them: &Vec<NodeId>| them.iter().all(|&it| map.index_of(it).is_some_and(may_serve));
            map.are_a_quorum(may_serve) || map.unsealed.iter().any(are_unsealed)
        };
        let is_unaccounted = |it: &&Enrolled| !is_among(it, found) && !without.contains(&it.address);
        let may_have_gone_on = !self.is_map_current(receipt)
            && receipt.roll.disks().iter().filter(is_unaccounted).count() >= COPIES;
        if (self.map.is_some_and(has_readers) || may_have_gone_on) && Rule::P10.holds() {
            return Err(format!(
                "the nodes at {} may still be serving",
                list(&Vec::from_iter(self.missing(&[&receipt.roll], found)))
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
    fn strike(
        &self,
        receipt: &Receipt,
        (owners, found): (&[usize], &[&Stock]),
        without: &[SocketAddr],
    ) -> [Roll; 2] {
        let enrolled = |(&owner, stock): (&usize, &&Stock)| {
            let Member { address, machine, .. } = self.present[owner].member.clone();
            Enrolled { disk: stock.disk, address, machine }
        };
        [&receipt.roll, &receipt.former].map(|roll| {
            let stays = |it: &&Enrolled| is_among(it, found) || !without.contains(&it.address);
            let left = Vec::from_iter(roll.disks().iter().filter(stays).cloned());
            Roll::from(if left.is_empty() { owners.iter().zip(found).map(enrolled).collect() } else { left })
        })
    }
}

fn require_machines(insiders: &[&Attendance], outsiders: &[&Attendance]) -> Result<(), String> {
    let count = machines(insiders.iter().map(|it| &it.member));
    let besides = match Vec::from_iter(outsiders.iter().map(|it| it.member.address)) {
        none if none.is_empty() => String::new(),
        nodes => format!(", besides those at {}, whose logs are of another cluster", list(&nodes)),
    };
    (count >= COPIES)
        .then_some(())
        .ok_or_else(|| format!("nodes run on only {count} machines{besides}, and updates need {COPIES}"))
}
