//! The nodes' disks, in the runs that have any, and the promise that `durable` makes of them.
//!
//! A `script` says what they are like, and `weaving` writes one for a seed. Each `drive` runs the shipped log on a
//! `platter`, through a `session` that brings the faults. `trials` keep asking the `judge` what a power cut would leave,
//! and `truth` knows what that should be.
//!
//! Some runs end in a `blackout`, in which the power fails in earnest. `darkness` then audits each recovery, `debts` each
//! deletion and stated loss, and a `clerk` is the client.

mod blackout;
mod clerk;
mod darkness;
mod debts;
mod drive;
mod judge;
mod platter;
pub mod script;
mod session;
mod trials;
mod truth;
mod weaving;

pub use darkness::Darkness;

use crate::Violation;
use crate::diary::Detail;
use crate::dice::{Dice, millis};
use crate::stage::ProcessId;
use crate::world::World;
use drive::Drive;
use farline_protocol::Time;
use farline_protocol::map::Map;
use farline_protocol::model::history::History;
use farline_protocol::model::ids::{CutNumber, Epoch};
use farline_protocol::model::reach::Origin;
use farline_protocol::model::rescued::Rescued;
use farline_protocol::model::table::Place;
use farline_protocol::wire::layout::{CONTROL, control};
use script::{DiskFault, DiskPlan};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;
use truth::Truth;

/// The longest between two trials. There is often one too when `durable` rises.
const TRIAL_INTERVAL_MAX: Duration = millis(1500);

#[derive(Debug)]
pub struct Disks {
    plan: DiskPlan,
    /// Their own, so that a trial changes nothing in the rest of the run.
    dice: Dice,
    /// A disk stays at its address, also when its node has died or left.
    drives: BTreeMap<SocketAddr, Drive>,
    origin: Origin,
    /// That of the last map which it has looked at.
    epoch: Epoch,
    truth: Truth,
    /// After each process's last turn: a count of what it had written to its tables, and its map's place among all.
    last_turns: BTreeMap<ProcessId, (u64, usize)>,
    /// The highest that any sequencer has published.
    durable: Option<CutNumber>,
    /// The disks that have lost synced bytes, with the last cut of which they may have said too much.
    faulty: BTreeMap<SocketAddr, CutNumber>,
    /// Those that a salvage has gone on without, with its first cut. They lack nothing, but prove nothing either (P14).
    left_out: BTreeMap<SocketAddr, CutNumber>,
    /// What the disks owed when a salvage began this history. They still do, until it has a durable cut of its own.
    inherited: Option<CutNumber>,
    /// The truth has every state of this history after this cut, and of those that recoveries have begun since.
    known_in: History,
    known_after: CutNumber,
    /// The first cut of the last recovery.
    comeback_began: Option<CutNumber>,
    next_trial: Time,
}

impl Disks {
    pub fn new(seed: u64, plan: DiskPlan) -> Disks {
        Disks {
            plan,
            dice: Dice::for_purpose(seed, "disks"),
            drives: BTreeMap::new(),
            origin: Origin::default(),
            epoch: Epoch(0),
            truth: Truth::default(),
            last_turns: BTreeMap::new(),
            durable: None,
            faulty: BTreeMap::new(),
            left_out: BTreeMap::new(),
            inherited: None,
            known_in: History::FIRST,
            known_after: CutNumber(0),
            comeback_began: None,
            next_trial: Time::ZERO,
        }
    }

    /// A recovery has opened this map.
    fn begin_cluster(&mut self, map: &Map) {
        (self.origin, self.epoch) = (Origin { cluster: map.cluster, history: map.history }, map.epoch);
        (self.durable, self.last_turns, self.comeback_began) = (None, BTreeMap::new(), Some(map.began));
    }
}

impl World {
    pub fn strike_disk(&mut self, node: ProcessId, fault: DiskFault) -> Option<()> {
        let (disks, address) = (self.disks.as_mut()?, self.hosts[&node].member.address);
        let what = disks.drives.get_mut(&address)?.suffer(self.stage.now, fault, &mut disks.dice);
        self.stage.tell(Detail::Faults, format_args!("{what} at {address}"));
        self.stage.diary.count(what);
        Some(())
    }

    /// Follows each turn of a node.
    pub fn run_disk(&mut self, id: ProcessId) -> Result<(), Violation> {
        if self.darkness.is_some() && self.hosts.contains_key(&id) {
            self.audit_comeback(id)?;
        }
        let (Some(disks), Some(host)) = (&mut self.disks, self.hosts.get_mut(&id)) else { return Ok(()) };
        let (now, born, drive) =
            (self.stage.now, self.stage[id].born, disks.drives.entry(host.member.address));
        let tools = (&mut disks.dice, &mut self.stage.diary);
        let drive = drive.or_default();
        drive.turn(
            (id, host.member.id, host.node.feed().expect("the node keeps a log")),
            (now, born),
            disks.plan,
            tools,
        );
        if drive.take_deletion() {
            self.judge_deletion()?;
        }
        let (disks, host) = (self.disks.as_mut().expect("the run has disks"), &self.hosts[&id]);
        let (Some((_, latest)), Some(map)) = (self.maps.last(), host.node.map()) else { return Ok(()) };
        if std::mem::replace(&mut disks.epoch, latest.epoch) != latest.epoch {
            let origin = Origin { cluster: latest.cluster, history: latest.history };
            let former = std::mem::replace(&mut disks.origin, origin);
            if former != origin {
                let owed = disks.durable.map(|cut| disks.truth.last_change(cut)).or(disks.inherited);
                disks.inherited = owed.filter(|_| former.cluster == origin.cluster);
                (disks.truth, disks.durable, disks.last_turns) = Default::default();
                (disks.known_in, disks.known_after) = (latest.history, latest.began);
                // P14: an operator has said that these have ended, so their receipts may be struck from the rolls.
                let is_left_out = |it: &&SocketAddr| {
                    latest.active().all(|member| latest.members[member.index()].address != **it)
                };
                let left_out =
                    disks.drives.keys().filter(is_left_out).filter(|_| latest.history != History::FIRST);
                disks.left_out.extend(left_out.map(|&address| (address, latest.began)));
            }
            // A salvage begins a history only once there has been a receipt.
            if latest.began < disks.truth.highest {
                disks.truth.undo_after(latest.began);
            }
        }
        if (map.cluster, map.history) != (disks.origin.cluster, disks.origin.history) {
            return Ok(());
        }
        let (totals, none) = (host.node.totals(), Rescued::default());
        let written = totals.slots_applied + totals.bytes_replayed;
        let present = self.maps.iter().rposition(|(_, it)| it.epoch == map.epoch).unwrap_or_default();
        let before = disks.last_turns.insert(id, (written, present));
        // It may have applied the last cut of one epoch in the turn in which it has opened the next.
        let maps = [map, before.map_or(map, |(_, index)| &self.maps[index].1)]
            .map(|it| (it, it.index_of(host.member.id)));
        let is_served = |place: Place| {
            maps.iter()
                .any(|(map, me)| me.is_some_and(|me| map.placement(place.shard()).serving().contains(&me)))
                && !map.losses_but(&none).is_lost(place)
        };
        let has_written = before != Some((written, present));
        disks.truth.observe(&host.node, &self.stage[id], is_served, has_written);
        let Some(words) = self.stage[id].region(CONTROL) else { return Ok(()) };
        let (durable, closed) = (words.load(control::DURABLE), words.load(control::CLOSED));
        if durable > closed {
            return Err(format!(
                "{id:?} has published cut {durable} as durable, and only {closed} as closed"
            ));
        }
        let durable = (durable > 0).then_some(CutNumber(durable));
        let owed = |cut: Option<CutNumber>| cut.map(|cut| disks.truth.last_change(cut));
        let has_risen = owed(durable) > owed(disks.durable);
        disks.durable = disks.durable.max(durable);
        self.stage.diary.add("disk: durable rises", has_risen.into());
        if self.darkness.is_none() && (now >= disks.next_trial || (has_risen && disks.dice.bool())) {
            disks.next_trial = now + disks.dice.up_to(TRIAL_INTERVAL_MAX);
            disks.try_disks(latest, &mut self.stage.diary)?;
        }
        Ok(())
    }

    /// Once the disks have healed too, all that has been acknowledged must become durable, and they must fall quiet.
    pub fn audit_disks(&mut self) -> Result<(), Violation> {
        let Some(disks) = &self.disks else { return Ok(()) };
        let healed = disks.drives.values().map(Drive::heals_at).max().unwrap_or_default();
        self.run_for(healed.saturating_sub(self.stage.now))?;
        if self.has_lost_most_of_a_roll() {
            self.stage.diary.count("end: most disks of a roll are gone for good");
            return Ok(());
        }
        self.require("making every change durable", |world| {
            let Disks { truth, durable, .. } = world.disks.as_ref().expect("the run has disks");
            *durable >= Some(truth.last_change(truth.highest))
        })?;
        self.stage.diary.count("end: every change is durable");
        let (disks, (_, map)) =
            self.disks.as_mut().zip(self.maps.last()).expect("the run has disks and a map");
        disks.try_disks(map, &mut self.stage.diary)
    }

    /// Whether no receipt can come into force until an operator strikes some disks from the rolls (P14).
    fn has_lost_most_of_a_roll(&mut self) -> bool {
        let disks = self.disks.as_ref().expect("the run has disks");
        let in_use = self.hosts.values().map(|host| host.member.address);
        let labels = Vec::from_iter(in_use.filter_map(|address| disks.drives[&address].id()));
        let metadata = self.hosts.values().filter_map(|host| host.node.metadata());
        let last = metadata.filter_map(|it| it.receipt.as_ref()).max_by_key(|it| it.number);
        last.is_some_and(|receipt| !receipt.former.has_majority(|disk| labels.contains(&disk)))
    }
}
