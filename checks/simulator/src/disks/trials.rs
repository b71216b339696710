//! Now and then, puts the disks of a run before the `judge`, with as many faults as are still allowed.
//!
//! A disk that has really lost synced bytes is one of the two, until a later change has become durable without them.

use super::Disks;
use super::judge::{Found, Judge, require_inheritance};
use super::script::Fate;
use crate::Violation;
use crate::diary::Diary;
use crate::network::paths::machine_of;
use crate::stage::Machine;
use farline_protocol::map::{COPIES, Map};
use farline_protocol::model::ids::CutNumber;
use farline_protocol::model::rescued::Rescued;
use farline_protocol::redo::Writer;
use std::collections::BTreeSet;
use std::net::SocketAddr;

/// In so many ways are disks taken away at each trial.
const DRAWS: usize = 12;

pub fn without<'a>(disks: &'a [Found], missing: &BTreeSet<Machine>) -> Vec<&'a Found> {
    disks.iter().filter(|it| !missing.contains(&machine_of(it.address))).collect()
}

/// The sets of up to two machines that may be missing. The `faulty` are in each.
pub fn pairs(faulty: &BTreeSet<Machine>, disks: &[Found]) -> Vec<BTreeSet<Machine>> {
    let machines = Vec::from_iter(BTreeSet::from_iter(disks.iter().map(|it| machine_of(it.address))));
    let with_faulty = |more: [Machine; 2]| Some(faulty | &more.into()).filter(|it| it.len() < COPIES);
    let pairs =
        machines.iter().flat_map(|&one| machines.iter().filter_map(move |&other| with_faulty([one, other])));
    Vec::from_iter(BTreeSet::from_iter(pairs))
}

impl Disks {
    /// Reads what a power cut would leave on each disk, and requires that it has what its writer says.
    fn cut_power(&mut self) -> Result<Vec<Found>, Violation> {
        let mut disks = Vec::new();
        for (&address, drive) in &mut self.drives {
            let found = Found::read(address, drive.after_power_cut(&mut self.dice), self.origin);
            let report = drive.honest_writer().map(Writer::report).filter(|it| it.origin == self.origin);
            let said = report.map_or(Vec::new(), |report| report.reaches);
            if let Some(reach) =
                said.iter().find(|it| !found.reaches(it.shard, it.first) || !found.reaches(it.shard, it.last))
            {
                return Err(format!(
                    "the disk of {address} is said to have {reach:?}, and has synced {:?}",
                    found.reaches
                ));
            }
            if self.dice.one_in(4) {
                drive.remember(&found.platter, &mut self.dice);
            }
            if drive.take_betrayal() {
                self.faulty.insert(address, self.truth.highest);
            }
            disks.push(found);
        }
        Ok(disks)
    }

    fn pairs(&self, disks: &[Found]) -> Vec<BTreeSet<Machine>> {
        pairs(&self.faulty.keys().map(|&address| machine_of(address)).collect(), disks)
    }

    pub(super) fn try_disks(&mut self, map: &Map, diary: &mut Diary) -> Result<(), Violation> {
        let disks = self.cut_power()?;
        let (origin, shard_count) = (self.origin, map.shards.len() as u16);
        let Some(durable) = self.durable else {
            let Some(owed) = self.inherited else { return Ok(()) };
            return self.pairs(&disks).iter().try_for_each(|missing| {
                diary.count("judge: recoveries just after a salvage");
                require_inheritance(&without(&disks, missing), origin, shard_count, owed)
            });
        };
        let judge = Judge { origin, shard_count, durable, truth: &self.truth };
        // An old receipt misleads for as long as a disk has it, so a later one must have come too.
        let may_mislead = |&address: &SocketAddr, &mut since: &mut CutNumber| {
            let label = disks.iter().find(|it| it.address == address).and_then(|it| it.label.as_ref());
            let receipt = label.and_then(|it| it.receipt.as_ref());
            judge.owed() <= since || receipt.is_some_and(|it| it.number.carrier <= since)
        };
        self.faulty.retain(may_mislead);
        self.left_out.retain(may_mislead);
        let (pairs, dice, all) = (self.pairs(&disks), &mut self.dice, Vec::from_iter(&disks));
        let is_sound = |address| !self.faulty.contains_key(address) && !self.left_out.contains_key(address);
        let sound = Vec::from_iter(disks.iter().filter(|it| is_sound(&it.address)));
        for _ in 0..DRAWS {
            let some = Vec::from_iter(sound.iter().copied().filter(|_| dice.bool()));
            let is_proof = judge.require_no_false_proof(&some)?;
            diary.count(if is_proof {
                "judge: some disks prove enough"
            } else {
                "judge: some disks are too few"
            });
        }
        if pairs.is_empty() {
            diary.count("judge: more than two machines have faulty disks already");
            return Ok(());
        }
        for missing in &pairs {
            judge.require_recovery(&without(&disks, missing))?;
        }
        diary.add(
            "judge: recoveries beside disks that a salvage has left out",
            (!self.left_out.is_empty()).into(),
        );
        diary.add("judge: recoveries without two machines", pairs.len() as u64);
        // The records are compared for one pair, whose disks may also be there and mislead.
        let struck = dice.choice(&pairs).expect("a cluster has three machines");
        let is_struck = |disk: &&&Found| struck.contains(&machine_of(disk.address));
        let spoilt = Vec::from_iter(all.iter().filter(is_struck).map(|disk| {
            let platter = self.drives[&disk.address].after(dice.pick(&Fate::ALL), dice);
            Found::read(disk.address, platter, self.origin)
        }));
        let left = Vec::from_iter(all.iter().filter(|it| !is_struck(it)).copied().chain(&spoilt));
        let highest = judge.require_recovery(&left)?;
        diary.add("judge: a recovery gets beyond what is durable", (highest > durable).into());
        let named = judge.newest_receipt(&left).and_then(|receipt| receipt.claim.cut);
        let is_whole = |&cut: &CutNumber| judge.is_reached(&left, cut);
        let cut = named.filter(|_| dice.one_in(4)).filter(is_whole).unwrap_or(highest);
        let none = Rescued::default();
        let compared = judge.require_state(&left, cut, |place| map.losses_but(&none).is_lost(place), dice)?;
        diary.add("judge: records replayed and compared", compared);
        diary.add("judge: states replayed and compared", (compared > 0).into());
        Ok(())
    }
}
