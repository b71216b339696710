//! Cuts the power in thought, takes disks away, and asks what a recovery could bring back (P12).
//!
//! It goes by the disks' bytes alone, as a recovery must. The run itself goes on as if nothing had happened.

use super::platter::Platter;
use super::truth::{Truth, places};
use crate::Violation;
use crate::audit::held;
use crate::dice::Dice;
use farline_protocol::model::ids::{CutNumber, ShardId};
use farline_protocol::model::reach::{CATALOG, Origin, Reach};
use farline_protocol::model::receipt::{DiskId, Receipt};
use farline_protocol::model::stock::Stock;
use farline_protocol::model::table::Place;
use farline_protocol::redo::{self, Label, Proof, Survey};
use std::net::SocketAddr;
use std::sync::Arc;

/// A disk after a power cut, and what can be read on it.
#[derive(Debug)]
pub struct Found {
    pub address: SocketAddr,
    pub platter: Platter,
    pub label: Option<Label>,
    survey: Survey,
    /// What it would tell a recovery.
    stock: Stock,
    pub reaches: Vec<Reach>,
}

impl Found {
    pub fn read(address: SocketAddr, mut platter: Platter, origin: Origin) -> Found {
        let survey = redo::survey(&mut platter).expect("a platter by itself never fails");
        let reaches = survey.reaches(origin);
        let label = Label::read(&mut platter).ok();
        let blank = || Label::blank(DiskId(0));
        let stock = label.clone().unwrap_or_else(blank).stock(Some(survey.holdings()));
        Found { address, label, platter, survey, stock, reaches }
    }

    pub fn reaches(&self, shard: ShardId, cut: CutNumber) -> bool {
        self.reaches.iter().any(|reach| reach.shard == shard && reach.has(cut))
    }
}

/// What the disks owe.
#[derive(Clone, Copy, Debug)]
pub struct Judge<'a> {
    pub origin: Origin,
    pub shard_count: u16,
    /// The highest `durable` that has been published.
    pub durable: CutNumber,
    pub truth: &'a Truth,
}

fn addresses(disks: &[&Found]) -> Vec<SocketAddr> {
    disks.iter().map(|disk| disk.address).collect()
}

fn stocks<'a>(disks: &[&'a Found]) -> Vec<&'a Stock> {
    disks.iter().map(|disk| &disk.stock).collect()
}

/// A salvage has begun the history of `origin`, in which nothing is durable yet. A recovery must still get as far as `owed`.
pub fn require_inheritance(
    disks: &[&Found],
    origin: Origin,
    shard_count: u16,
    owed: CutNumber,
) -> Result<(), Violation> {
    let stocks = stocks(disks);
    let proof = Proof(&stocks);
    match proof.newest_receipt(origin.cluster).and_then(|receipt| proof.highest_cut(receipt, shard_count)) {
        Some((_, cut)) if cut >= owed => Ok(()),
        reached => Err(format!(
            "cut {owed} was durable before a salvage, and after a power cut {:?} would reach only {reached:?}",
            addresses(disks)
        )),
    }
}

/// Their newest receipt, of whichever cluster, must lead as far as `owed`.
pub fn require_debt(disks: &[&Found], owed: CutNumber) -> Result<(), Violation> {
    let stocks = stocks(disks);
    let proof = Proof(&stocks);
    let newest = stocks.iter().filter_map(|it| it.receipt.as_ref()).max_by_key(|it| it.number);
    match newest.and_then(|receipt| proof.highest_cut(receipt, proof.shard_count(receipt))) {
        Some((_, cut)) if cut >= owed => Ok(()),
        reached => Err(format!(
            "cut {owed} was durable before a power cut, and after a deletion {:?} would reach only {reached:?}",
            addresses(disks)
        )),
    }
}

impl Judge<'_> {
    fn shards(self) -> impl Iterator<Item = ShardId> {
        (0..self.shard_count).map(ShardId).chain([CATALOG])
    }

    /// Any cut from this one on has all that is durable.
    pub fn owed(self) -> CutNumber {
        self.truth.last_change(self.durable)
    }

    pub fn newest_receipt(self, disks: &[&Found]) -> Option<Arc<Receipt>> {
        Proof(&stocks(disks)).newest_receipt(self.origin.cluster).cloned()
    }

    /// R, as a recovery finds it, unless that is not in the present history.
    fn highest_cut(self, disks: &[&Found], receipt: &Receipt) -> Option<CutNumber> {
        let (origin, cut) = Proof(&stocks(disks)).highest_cut(receipt, self.shard_count)?;
        Some(cut).filter(|_| origin == self.origin && self.is_reached(disks, cut))
    }

    pub fn is_reached(self, disks: &[&Found], cut: CutNumber) -> bool {
        self.shards().all(|shard| disks.iter().any(|it| it.reaches(shard, cut)))
    }

    /// These are all the disks, and those of at most two machines are faulty. Returns R.
    pub fn require_recovery(self, disks: &[&Found]) -> Result<CutNumber, Violation> {
        let (owed, durable) = (self.owed(), self.durable);
        let left = || format!("cut {durable} is durable, and after a power cut {:?}", addresses(disks));
        let receipt =
            self.newest_receipt(disks).ok_or_else(|| format!("{} would have no receipt", left()))?;
        if receipt.claim.cut < Some(owed) {
            return Err(format!("{} would have only the receipt {receipt:?}", left()));
        }
        let highest = self.highest_cut(disks, &receipt);
        highest.filter(|_| highest >= receipt.claim.cut).ok_or_else(|| {
            let cut = receipt.claim.cut.expect("it is no less than what is owed");
            let short = self.shards().find(|&it| !disks.iter().any(|disk| disk.reaches(it, cut)));
            let of_short = |disk: &&Found| {
                Vec::from_iter(disk.reaches.iter().copied().filter(|it| Some(it.shard) == short))
            };
            let reaches = Vec::from_iter(disks.iter().map(of_short));
            format!("{} would not reach the receipt's cut {cut}: of {short:?} they reach {reaches:?}", left())
        })
    }

    /// Any number of disks are missing, and none of these is faulty. A recovery may refuse, but must not go by a receipt
    /// that is too old. Returns whether it would go ahead.
    pub fn require_no_false_proof(self, disks: &[&Found]) -> Result<bool, Violation> {
        let Some(receipt) = self.newest_receipt(disks) else { return Ok(false) };
        let is_proof = Proof(&stocks(disks)).vouches_for(&receipt);
        if is_proof && receipt.claim.cut < Some(self.owed()) {
            let (durable, disks) = (self.durable, addresses(disks));
            return Err(format!(
                "cut {durable} is durable, and {disks:?} would prove the earlier {receipt:?}"
            ));
        }
        Ok(is_proof)
    }

    /// Replays each shard from one of the disks that reach `cut`, and requires the committed state of that cut.
    /// Returns how many records it has compared.
    pub fn require_state(
        self,
        disks: &[&Found],
        cut: CutNumber,
        is_lost: impl Fn(Place) -> bool,
        dice: &mut Dice,
    ) -> Result<u64, Violation> {
        let Some(tables) = self.truth.tables_after(cut) else { return Ok(0) };
        let (mut shards_of, mut compared) = (vec![Vec::new(); disks.len()], 0);
        let mut source_of =
            |shard| dice.pick(&Vec::from_iter((0..disks.len()).filter(|&it| disks[it].reaches(shard, cut))));
        (0..self.shard_count).map(ShardId).for_each(|shard| shards_of[source_of(shard)].push(shard));
        let name = |disk: &Found| format!("replaying the disk of {} as far as cut {cut}", disk.address);
        let (disk, state) = (disks[source_of(CATALOG)], (self.origin, cut));
        let catalog = redo::replay_catalog(&disk.survey, state);
        let catalog = catalog.map_err(|error| format!("{} fails: {error}", name(disk)))?;
        if catalog.tables != *tables {
            return Err(format!("{} gives {:?}, and not {tables:?}", name(disk), catalog.tables));
        }
        for (disk, shards) in disks.iter().zip(shards_of).filter(|(_, shards)| !shards.is_empty()) {
            let replayed =
                redo::replay(&mut disk.platter.clone(), &disk.survey, state, catalog.clone(), &shards);
            let replayed = replayed.map_err(|error| format!("{} fails: {error}", name(disk)))?;
            for place in places(tables).filter(|&place| shards.contains(&place.shard()) && !is_lost(place)) {
                let (stamp, record) = held(&replayed.regions[&place.table()], place);
                let (made_in, committed) = self.truth.record_after(cut, place);
                if record != committed || stamp.is_none_or(|it| it > cut.0) {
                    return Err(format!(
                        "{} gives {record:x?} with stamp {stamp:?} at {place:?}, where cut {made_in} has left {committed:x?}",
                        name(disk)
                    ));
                }
                compared += 1;
            }
        }
        Ok(compared)
    }
}
