//! Cuts the power in earnest, starts the nodes again, and has an operator do no more than `status` advises.

use super::clerk::Clerk;
use super::darkness::Darkness;
use super::drive::Drive;
use super::script::{Blackout, DiskFault, Fate, PowerCut};
use crate::Violation;
use crate::diary::Detail;
use crate::dice::{Dice, millis};
use crate::host::Host;
use crate::network::Farewell;
use crate::network::paths::{self, WORKERS, machine_of};
use crate::stage::Machine;
use crate::world::World;
use farline_protocol::map::{COPIES, Map};
use farline_protocol::wire::comeback::{Order, Phase, Prospect};
use farline_protocol::wire::message::Request;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

/// The operator does nothing until no fault has been in force for so long. A call to a silent machine takes 5 s to fail.
const OPERATORS_PATIENCE: Duration = Duration::from_secs(8);
/// A leader pauses for longer after each round that a failing disk has spoilt.
const COMEBACK_MAX: Duration = Duration::from_secs(60);

impl World {
    /// The last step of a run.
    pub fn black_out(&mut self, Blackout { cuts }: &Blackout) -> Result<(), Violation> {
        let (disks, (_, map)) =
            self.disks.as_mut().zip(self.maps.last()).expect("the run has disks and a map");
        disks.try_disks(map, &mut self.stage.diary)?;
        let struck =
            BTreeSet::from_iter(disks.faulty.keys().chain(disks.left_out.keys()).map(|&it| machine_of(it)));
        let is_in_order = self.config_store.is_in_order();
        // Crashes that leave no member are a power cut already, and the nodes may come back from it.
        let has_ended = map.members.iter().all(|it| self.hosts.values().all(|host| host.member.id != it.id));
        if struck.len() >= COPIES || !(is_in_order || has_ended) {
            self.stage.diary.count("comeback: not tried, after too many faults");
            return Ok(());
        }
        disks.drives.values_mut().for_each(Drive::forget_fate);
        self.darkness = Some(Darkness { struck, struck_at: disks.truth.highest, ..Darkness::default() });
        for id in Vec::from_iter(std::mem::take(&mut self.workers).into_keys()) {
            self.network.bury(&mut self.stage, id, Farewell::Reset);
        }
        if !is_in_order {
            return self.follow_comeback_after_crashes();
        }
        for (index, cut) in cuts.iter().enumerate() {
            self.stage.tell(Detail::Faults, format_args!("{cut:?}"));
            let (cluster, is_whole) = (self.last_map().cluster, self.cut_power(cut)?);
            match cut.again.filter(|_| index + 1 < cuts.len()) {
                Some(delay) => self.interrupt(cluster, delay.0)?,
                None => {
                    self.await_service(cluster, is_whole, |_| false)?;
                    self.read_and_load(cluster)?;
                    self.run_for(cut.then.0)?;
                }
            }
        }
        self.end_blackout()
    }

    /// The workers' record is judged as at the end of a run with no blackout, and all that was durable must come back.
    fn follow_comeback_after_crashes(&mut self) -> Result<(), Violation> {
        self.stage.diary.count("comeback: after crashes that left no member");
        self.judge_workers()?;
        let disks = self.disks.as_ref().expect("the run has disks");
        self.darkness().owed = disks.durable.map(|cut| disks.truth.last_change(cut));
        // No remedy restarts a node in the dark.
        for address in self.addresses.clone() {
            if self.hosts.values().all(|host| host.member.address != address) {
                self.start_node(address);
            }
        }
        let cluster = self.last_map().cluster;
        self.await_service(cluster, false, |_| false)?;
        self.read_and_load(cluster)?;
        self.end_blackout()
    }

    fn darkness(&mut self) -> &mut Darkness {
        self.darkness.as_mut().expect("the power has been cut")
    }

    fn last_map(&self) -> &Map {
        &self.maps.last().expect("a map has opened").1
    }

    fn drives(&mut self) -> &mut std::collections::BTreeMap<SocketAddr, Drive> {
        &mut self.disks.as_mut().expect("the run has disks").drives
    }

    /// Returns whether all the nodes have ended and are back, with their disks and the store as they were.
    fn cut_power(&mut self, cut: &PowerCut) -> Result<bool, Violation> {
        let disks = self.disks.as_mut().expect("the run has disks");
        let (owed, mut dice) =
            (disks.durable.map(|cut| disks.truth.last_change(cut)), Dice::new(disks.dice.u64(..)));
        let (highest, darkness) =
            (disks.truth.highest, self.darkness.as_mut().expect("the power has been cut"));
        let began = disks.comeback_began.filter(|&began| Some(began) <= disks.durable);
        let is_covered_anew = owed.max(began) > Some(darkness.struck_at);
        darkness.struck_at = highest;
        darkness.owed = darkness.owed.max(owed);
        darkness.struck.retain(|_| !is_covered_anew);
        let machines = Vec::from_iter(BTreeSet::from_iter(self.drives().keys().map(|&it| machine_of(it))));
        let machine = |number: usize| machines[number % machines.len()];
        let spared = BTreeSet::from_iter(cut.spares.iter().map(|&number| machine(number)));
        // With fewer than three machines lost, it would be no power cut.
        let spared = if machines.len() - spared.len() >= COPIES { spared } else { BTreeSet::new() };
        let farewell = dice.pick(&[Farewell::Reset, Farewell::Silence]);
        self.dismiss_clerk();
        // Only an operator can vouch for the end of a process whose disk has never been able to record it.
        let drives = &self.disks.as_ref().expect("the run has disks").drives;
        let is_unrecorded = |it: &Host| {
            drives
                .get(&it.member.address)
                .is_some_and(|drive| drive.has_failed_to_record(it.member.id, self.stage[it.id].born))
        };
        let has_unrecorded = self.hosts.values().any(is_unrecorded);
        self.darkness().has_unrecorded |= has_unrecorded;
        for (id, host) in Vec::from_iter(
            self.hosts.extract_if(.., |_, it| !spared.contains(&machine_of(it.member.address))),
        ) {
            self.network.bury(&mut self.stage, id, farewell);
            self.dead_hosts.push((self.stage.now, host));
        }
        self.stage.diary.count(if self.hosts.is_empty() {
            "fault: power cut"
        } else {
            "fault: power cut that spares some"
        });
        self.darkness().survivors = self.hosts.keys().copied().collect();
        let mut away = BTreeSet::new();
        for &(number, fate) in cut.fates.iter().filter(|it| !spared.contains(&machine(it.0))) {
            let struck = &mut self.darkness().struck;
            if struck.len() < COPIES - 1 || struck.contains(&machine(number)) {
                struck.insert(machine(number));
                self.doom(
                    machine(number),
                    fate.or((machines.len() - away.len() <= COPIES).then_some(Fate::Empty)),
                    &mut away,
                );
            }
        }
        // Without a map or a receipt, the nodes would rightly wait for all their founders.
        if cut.store_loses > 0 && self.hosts.is_empty() && self.darkness().owed.is_some() {
            self.stage.diary.count("fault: the register goes back in a power cut");
            self.config_store.go_back(cut.store_loses);
        }
        self.stage.boots += u64::from(!cut.keeps_boot);
        let is_down = |it: &SocketAddr| {
            !away.contains(&machine_of(*it)) && self.hosts.values().all(|host| host.member.address != *it)
        };
        let mut addresses =
            Vec::from_iter(self.disks.iter().flat_map(|it| it.drives.keys().copied()).filter(is_down));
        dice.shuffle(&mut addresses);
        for mut address in addresses {
            let pause = dice.up_to(cut.restarts_within.0 / machines.len() as u32);
            self.run_for(pause)?;
            if cut.moves {
                let drive = self.drives().remove(&address).expect("it has a disk");
                address = paths::address(machine_of(address), address.port() + 100);
                self.drives().insert(address, drive);
            }
            if let Some(fault) = cut.disk_fault.filter(|_| dice.one_in(3)) {
                let now = self.stage.now;
                self.drives().entry(address).and_modify(|drive| _ = drive.suffer(now, fault, &mut dice));
            }
            self.start_node(address);
        }
        let is_known = !self.config_store.has_gone_back
            && !self.darkness().has_unrecorded
            && self.darkness().owed.is_some();
        Ok(spared.is_empty() && self.darkness().struck.is_empty() && is_known)
    }

    /// With no fate, the machine stays away.
    fn doom(&mut self, machine: Machine, fate: Option<Fate>, away: &mut BTreeSet<Machine>) {
        let (now, disks) = (self.stage.now, self.disks.as_mut().expect("the run has disks"));
        for (_, drive) in disks.drives.iter_mut().filter(|(address, _)| machine_of(**address) == machine) {
            fate.into_iter().for_each(|fate| _ = drive.suffer(now, DiskFault::Return(fate), &mut disks.dice));
        }
        if fate.is_none() {
            self.stage.diary.count("fault: a machine stays away after a power cut");
            away.insert(machine);
        }
    }

    fn dismiss_clerk(&mut self) {
        if let Some(clerk) = self.darkness().clerk.take() {
            self.network.bury(&mut self.stage, clerk.id, Farewell::Reset);
        }
    }

    fn new_clerk(&mut self) {
        self.dismiss_clerk();
        let (id, addresses) = (self.stage.spawn(WORKERS, None), self.config_store.value().addresses());
        self.darkness().clerk = Some(Clerk::start(&mut self.stage, id, addresses));
    }

    /// Lets a recovery begin, and go on for so long.
    fn interrupt(&mut self, cluster: u64, delay: Duration) -> Result<(), Violation> {
        let has_begun = |world: &World| {
            world
                .hosts
                .values()
                .any(|host| host.node.prospect().is_some_and(|it| it.phase == Phase::Recovering))
        };
        self.await_service(cluster, false, has_begun)?;
        self.run_for(delay)?;
        let is_over = self.last_map().cluster != cluster;
        self.stage.diary.count(if is_over {
            "fault: power cut just after a recovery"
        } else {
            "fault: power cut in a recovery"
        });
        Ok(())
    }

    /// Whether the store's map takes updates, and its active members all serve.
    fn is_serving(&self) -> bool {
        let serves = |map: &Map, member| {
            self.hosts.values().any(|it| it.member.id == member && it.serves(&self.stage, map))
        };
        let map = self.config_store.value().map().filter(|map| map.takes_updates());
        map.is_some_and(|map| map.active().all(|it| serves(map, map.members[it.index()].id)))
    }

    /// Waits until it serves, whether or not it has had to go back. If it `is_whole`, it must need no operator.
    fn await_service(
        &mut self,
        cluster: u64,
        is_whole: bool,
        is_enough: impl Fn(&World) -> bool,
    ) -> Result<(), Violation> {
        self.new_clerk();
        let (mut deadline, mut troubled_at) = (self.stage.now + COMEBACK_MAX, self.stage.now);
        let (mut has_repaired, mut emptied) = (false, BTreeSet::new());
        while !self.run_until(millis(200), |world| {
            is_enough(world) || (world.stage.scheduled % 16 == 0 && world.is_serving())
        })? {
            let (now, heals_at) = (self.stage.now, self.drives().values().map(Drive::heals_at).max());
            let leader = self
                .hosts
                .values()
                .filter_map(|host| host.node.prospect())
                .max_by_key(|it| it.phase != Phase::Waiting);
            let prospect = leader.cloned();
            self.judge_stated_losses()?;
            if self.remedies_due > 0 || heals_at > Some(now) {
                (deadline, troubled_at) = (now + COMEBACK_MAX, now);
            } else if now > deadline && !is_whole && self.config_store.value().is_in_doubt && !has_repaired {
                // `status` asks for that, and the members that live cannot tell before it that no map can open.
                self.repair_store()?;
                (deadline, has_repaired) = (self.stage.now + COMEBACK_MAX, true);
            } else if now > deadline {
                return Err(format!("the cluster has not come back, and says {prospect:?}"));
            }
            let Some(prospect) =
                prospect.filter(|it| it.phase == Phase::Waiting && now >= troubled_at + OPERATORS_PATIENCE)
            else {
                continue;
            };
            if let Some(address) = self.refused_disk(&prospect).filter(|&it| emptied.insert(it)) {
                self.empty_disk(address);
                (deadline, troubled_at) = (now + COMEBACK_MAX, now);
                continue;
            }
            let has = |option| prospect.options.iter().any(|it| it == option);
            // The judges know only whole states, so this operator keeps no part of one.
            let (is_forced, is_empty, lives) =
                (has("--force"), has("--empty") || has("--partial"), prospect.salvage_loses.is_some());
            // A cluster whose `durable` is stuck needs force while members live, though the disks have all that they owe.
            let may_lose = self.darkness().owed.is_none() || lives;
            if (is_whole && self.last_map().cluster == cluster && self.darkness().order.is_none())
                || ((is_forced || is_empty) && !may_lose)
            {
                return Err(format!("the nodes ask more of their operator than they should: {prospect:?}"));
            }
            let without = if prospect.options.iter().any(|it| it.starts_with("--without")) {
                prospect.missing
            } else {
                Vec::new()
            };
            let outage = self.config_store.value().outage();
            let order = Order { outage, without, is_forced, is_empty, ..Order::default() };
            let darkness = self.darkness.as_mut().expect("the power has been cut");
            darkness.order = Some(darkness.owed.is_none());
            let clerk = darkness.clerk.as_mut().expect("it has just been started");
            for host in self.hosts.values() {
                clerk.ask(&mut self.stage, host.member.address, &Request::Recover(Some(order.clone())));
            }
        }
        Ok(())
    }

    /// A disk that is said to keep the tables from coming back. Only one that has been struck already may be.
    fn refused_disk(&mut self, prospect: &Prospect) -> Option<SocketAddr> {
        let (named, _) = prospect.reason.split_once("besides those at ")?.1.split_once(", whose logs")?;
        let mut addresses = named.split(", ").filter_map(|it| it.parse().ok());
        addresses.find(|&it| self.darkness().struck.contains(&machine_of(it)))
    }

    /// The operator ends its node, and starts that again with nothing.
    fn empty_disk(&mut self, address: SocketAddr) {
        self.stage.diary.count("comeback: a refused disk is emptied");
        let id = self.hosts.values().find(|it| it.member.address == address).expect("it has answered").id;
        self.strike_disk(id, DiskFault::Return(Fate::Empty));
        self.network.bury(&mut self.stage, id, Farewell::Reset);
        self.dead_hosts.extend(self.hosts.remove(&id).map(|host| (self.stage.now, host)));
        self.start_node(address);
    }

    /// A client must find what has come back, and be able to change it.
    fn read_and_load(&mut self, old_cluster: u64) -> Result<(), Violation> {
        self.new_clerk();
        let is_new = self.last_map().cluster != old_cluster;
        let darkness = self.darkness.as_mut().expect("the power has been cut");
        let Some((_, records)) = darkness.comeback.clone().filter(|it| is_new && !it.1.is_empty()) else {
            return Ok(());
        };
        let places = Vec::from_iter(records.iter().map(|(place, _)| *place));
        darkness
            .clerk
            .as_mut()
            .expect("it has just been started")
            .begin_reading(&mut self.stage, places.clone());
        self.require("reading what has come back", |world| world.clerk().read.is_some())?;
        let read = self.clerk().read.take().expect("it has read")?;
        for ((place, committed), found) in records.iter().zip(&read) {
            if committed.as_ref().is_some_and(|it| it != found) {
                return Err(format!(
                    "after a recovery a client reads {found:x?} at {place:?}, and not {committed:x?}"
                ));
            }
        }
        self.clerk().changed = places;
        let id = self.clerk().id;
        self.stage.rouse(id);
        self.require("updating what has come back", |world| world.clerk().acknowledged > 0)
    }

    fn clerk(&mut self) -> &mut Clerk {
        self.darkness().clerk.as_mut().expect("it has been started")
    }

    /// The cluster must get its three copies back, in memory and on the disks.
    fn end_blackout(&mut self) -> Result<(), Violation> {
        self.clerk().changed.clear();
        // Only the script says when its faults end, and it may draw one that outlasts the judge's patience.
        self.run_until(COMEBACK_MAX, |world| world.remedies_due == 0)?;
        self.require("healing", |world| world.remedies_due == 0)?;
        self.require("rebuilding after a power cut", |world| {
            world.is_serving() && world.last_map().short_shards() == 0
        })?;
        let healed = self.drives().values().map(Drive::heals_at).max().unwrap_or_default();
        self.run_for(healed.saturating_sub(self.stage.now))?;
        if self.has_lost_most_of_a_roll() {
            self.stage.diary.count("end: most disks of a roll are gone for good");
            return Ok(());
        }
        self.require("making all durable after a power cut", |world| {
            let disks = world.disks.as_ref().expect("the run has disks");
            disks.durable >= Some(disks.truth.last_change(disks.truth.highest))
        })?;
        self.stage.diary.count("end: durable after a power cut");
        Ok(())
    }
}
