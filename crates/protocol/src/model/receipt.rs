//! Receipts, by which the disks alone prove how far a cluster had come (P6 and P7 of `docs/design/redo-log.md`).
//!
//! A cut carries an [`Issue`], which says only how the next receipt differs from the last. The metadata has the whole.

use crate::model::history::History;
use crate::model::ids::{CutNumber, Epoch};
use crate::model::reach::Origin;
use farline_verbs::rules::Rule;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::sync::Arc;

/// P1: a data directory, for as long as it has its label. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// A disk in a roll, with the place where an operator would look for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Enrolled {
    /// The disk.
    pub disk: DiskId,
    /// The address of the member that had it.
    pub address: SocketAddr,
    /// That member's machine.
    pub machine: String,
}

/// The disks of a cluster's members at one time, by rising id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Enrolled>", into = "Vec<Enrolled>")]
pub struct Roll(Arc<[Enrolled]>);

impl From<Vec<Enrolled>> for Roll {
    /// A member that has ended stays in the map for a while, beside the process that has its disk now.
    fn from(mut disks: Vec<Enrolled>) -> Roll {
        disks.sort_unstable();
        disks.dedup_by_key(|it| it.disk);
        Roll(disks.into())
    }
}

impl From<Roll> for Vec<Enrolled> {
    fn from(roll: Roll) -> Vec<Enrolled> {
        roll.0.to_vec()
    }
}

impl Roll {
    /// Its disks.
    pub fn disks(&self) -> &[Enrolled] {
        &self.0
    }

    /// Whether more than half of its disks are such.
    pub fn has_majority(&self, is_such: impl Fn(DiskId) -> bool) -> bool {
        2 * self.0.iter().filter(|it| is_such(it.disk)).count() > self.0.len()
    }
}

/// Orders the receipts of one cluster: by history, and then as they were made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReceiptNumber {
    /// The history that it was made in.
    pub history: History,
    /// The epoch. A salvage may undo a cut that has yet to close, and give its number to another.
    pub epoch: Epoch,
    /// The cut that carried it.
    pub carrier: CutNumber,
}

/// P8: the cuts that a recovery may have to go back to, by some receipt or any later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// A cut that was covered, unless none has been yet.
    pub cut: Option<CutNumber>,
    /// Later receipts name the same cut, or one from this on.
    pub floor: CutNumber,
}

impl Claim {
    /// Whether a later receipt may claim this.
    pub fn may_become(self, next: Claim) -> bool {
        next.floor >= self.floor.max(next.cut.unwrap_or_default())
            && (next.cut == self.cut || next.cut >= Some(self.floor))
    }
}

/// P18: the states of one cluster, as far as one cut. A disk's log stands for such a stake, and a cluster *releases* those
/// that it contains, or that have been given up for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stake {
    /// The cluster.
    pub cluster: u64,
    /// The cut.
    pub cut: CutNumber,
}

impl Stake {
    /// Whether a log may go that stands for it, once these have been `released`.
    pub fn is_among(self, released: impl IntoIterator<Item = Stake>) -> bool {
        released.into_iter().any(|it| it.cluster == self.cluster && it.cut >= self.cut) || !Rule::P18.holds()
    }
}

/// What a recovery goes by.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The cluster's first number.
    pub origin: u64,
    /// Its place among that cluster's receipts.
    pub number: ReceiptNumber,
    /// Its cut and its floor.
    pub claim: Claim,
    /// Each earlier history, oldest first, with its last cut that was kept.
    pub earlier: Vec<(History, CutNumber)>,
    /// Each history that a recovery has begun, oldest first, with the number of the cluster that it has founded.
    pub foundings: Vec<(History, u64)>,
    /// The members' disks.
    pub roll: Roll,
    /// The roll of the last receipt that was known to be in force, or else of the first.
    pub former: Roll,
}

impl Receipt {
    /// The cluster and the history that it was made in.
    pub fn made_in(&self) -> Origin {
        self.origin_of(self.number.history)
    }

    fn origin_of(&self, history: History) -> Origin {
        let founding = self.foundings.iter().rfind(|(founded_in, _)| *founded_in <= history);
        Origin { cluster: founding.map_or(self.origin, |&(_, cluster)| cluster), history }
    }

    /// The origins that it descends from and its own, each with its last cut that is not void.
    pub fn line(&self) -> impl Iterator<Item = (Origin, CutNumber)> {
        let all = self.earlier.iter().copied().chain([(self.number.history, CutNumber::END)]);
        all.map(|(history, kept)| (self.origin_of(history), kept))
    }

    /// What its cluster has of itself, and of each that it descends from.
    pub fn contents(&self) -> impl Iterator<Item = Stake> {
        self.line().map(|(Origin { cluster, .. }, cut)| Stake { cluster, cut })
    }

    /// Whether it was made in this cluster, or in one that has come of that.
    pub fn descends_from(&self, cluster: u64) -> bool {
        self.contents().any(|it| it.cluster == cluster)
    }

    /// The origin in which this cut of its line was made.
    pub(crate) fn origin_of_cut(&self, cut: CutNumber) -> Origin {
        self.line().find(|&(_, kept)| kept >= cut).map_or(self.made_in(), |(origin, _)| origin)
    }

    /// What a disk with it stands for, if it names a cut.
    pub fn stake(&self) -> Option<Stake> {
        self.claim.cut.map(|cut| Stake { cluster: self.origin_of_cut(cut).cluster, cut })
    }

    /// P12: whether it has taken the place of `other`. A higher number shows that only within one line, or if the other
    /// has nothing of its own, as after a recovery that was cut short.
    pub fn supersedes(&self, other: &Receipt) -> bool {
        self.origin == other.origin
            && self.number > other.number
            && (self.descends_from(other.made_in().cluster)
                || other.stake().is_none_or(|it| it.is_among(self.contents())))
    }

    /// P13: the first receipt of a recovery that goes by this one, and has `kept` the state after some cut, if any.
    /// It has the same rolls, cut and floor, but for what an operator has given up (P14).
    pub(crate) fn after_recovery(
        &self,
        (Origin { cluster, history }, epoch): (Origin, Epoch),
        kept: Option<CutNumber>,
        [roll, former]: [Roll; 2],
    ) -> Receipt {
        let ends = self.earlier.iter().copied().chain([(self.number.history, CutNumber::END)]);
        // Until it names a cut, the chains that have come back could be deleted.
        let cut = self.claim.cut.or(kept).min(kept);
        Receipt {
            origin: self.origin,
            number: ReceiptNumber { history, epoch, carrier: history.first_cut() },
            claim: Claim { cut, floor: self.claim.floor.max(cut.unwrap_or_default()) },
            earlier: ends.map(|(history, last)| (history, last.min(kept.unwrap_or_default()))).collect(),
            foundings: self.foundings.iter().copied().chain([(history, cluster)]).collect(),
            roll,
            former,
        }
    }

    /// P14: the same after a salvage that has made no cut. A recovery that gives shards up goes by that, so its line shows that
    /// records of any age may be lost (P15).
    pub(crate) fn after_salvage(&self) -> Receipt {
        let earlier = self.earlier.iter().copied().chain([(self.number.history, CutNumber::END)]).collect();
        let number = ReceiptNumber { history: self.number.history.next(0), ..self.number };
        Receipt { number, earlier, ..self.clone() }
    }

    /// Whether it names no disk, as where a cluster that keeps no logs begins anew. Nobody needs to have it then.
    pub(crate) fn is_blank(&self) -> bool {
        self.roll.disks().is_empty()
    }

    /// Whether its cut may lie in the chains of an earlier history.
    pub fn names_earlier_history(&self) -> bool {
        self.claim.cut.zip(self.earlier.last()).is_some_and(|(cut, &(_, last_kept))| cut <= last_kept)
    }

    /// Whether a salvage or a repair has begun its history, and nothing of that has been covered yet.
    fn follows_operators_word(&self) -> bool {
        self.names_earlier_history() && self.foundings.last().is_none_or(|it| it.0 != self.number.history)
    }

    /// Whether a majority of each of its rolls are such disks. P7 asks that of those which have synced it, and P12 of
    /// those which a recovery finds.
    pub fn has_majorities(&self, is_such: impl Fn(DiskId) -> bool) -> bool {
        self.roll.has_majority(&is_such) && self.former.has_majority(&is_such)
    }
}

/// How a receipt differs from the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issue {
    /// The cluster, history and epoch of the sequencer's map.
    pub map: (u64, History, Epoch),
    /// Its cut and its floor.
    pub claim: Claim,
    /// Its roll, if that is new.
    pub roll: Option<Roll>,
    /// Whether the receipt before is known to be in force.
    pub is_last_in_force: bool,
}

impl Issue {
    /// Whether a sequencer could have made it after the `last` receipt, once it had applied the cut `applied`.
    pub(crate) fn can_follow(&self, last: Option<&Receipt>, applied: CutNumber) -> bool {
        self.claim.floor <= applied
            && last.map_or(Claim::default(), |last| last.claim).may_become(self.claim)
            && self.roll.as_ref().map_or(last.is_some(), |roll| !roll.disks().is_empty())
    }

    /// The receipt that it makes of the `last`, in the cut after `applied`.
    pub(crate) fn receipt(&self, last: Option<&Receipt>, applied: CutNumber) -> Receipt {
        let ((cluster, history, epoch), claim) = (self.map, self.claim);
        let number = ReceiptNumber { history, epoch, carrier: applied.next() };
        let roll = self.roll.clone().or(last.map(|last| last.roll.clone())).unwrap_or_default();
        let Some(last) = last else {
            return Receipt {
                origin: cluster,
                number,
                claim,
                earlier: Vec::new(),
                foundings: Vec::new(),
                former: roll.clone(),
                roll,
            };
        };
        let ended = (last.number.history != history).then_some((last.number.history, applied));
        let earlier = last.earlier.iter().copied().chain(ended).collect();
        let former = if self.is_last_in_force { &last.roll } else { &last.former };
        let mut former = if Rule::P6.holds() { former } else { &roll }.clone();
        let is_enrolled = |disk| roll.disks().iter().any(|it| it.disk == disk);
        // P14: an operator has said that their members have ended, and no receipt could come into force without them.
        if last.follows_operators_word() && !former.has_majority(is_enrolled) {
            former = roll.clone();
        }
        Receipt {
            origin: last.origin,
            number,
            claim,
            earlier,
            foundings: last.foundings.clone(),
            roll,
            former,
        }
    }
}
