//! The faults of a run.
//!
//! A `script` says which strike, and `author` writes one for a seed from a `menu`. This file carries its steps
//! out, with `workers`, `nodes`, `links`, `hiccups`, `races` and `changes`. `drops` knows the roles, and `healing` ends the faults.

mod author;
mod changes;
mod drops;
mod healing;
mod hiccups;
mod links;
mod menu;
mod nodes;
mod races;
pub mod script;
mod workers;

pub use healing::Remedy;
pub use hiccups::Hiccup;
pub use workers::Trap;

use super::Violation;
use super::diary::Detail;
use super::stage::{Machine, ProcessId};
use super::world::World;
use script::{Fault, Moment, Step, Victim};
use std::time::Duration;

/// `None` if a step did not find its victim or its moment, and so did nothing.
type Struck = Option<()>;

impl World {
    /// Takes the step of the script that has this index.
    pub fn take_step(&mut self, index: usize, step: &Step) -> Result<(), Violation> {
        self.stage.tell(Detail::Faults, format_args!("step {index}: {step:?}"));
        let struck = match step {
            Step::Load => {
                self.start_sprees(1);
                Some(())
            }
            Step::Wait(span) => Some(self.run_for(span.0)?),
            &Step::Await(moment, within) => self.await_moment(moment, within.0)?.then_some(()),
            Step::Strike(fault) => self.strike(index, fault)?,
            Step::Blackout(blackout) => Some(self.black_out(blackout)?),
            Step::Mend => self.mend()?.then_some(()),
            Step::StrikeToo(fault) => {
                let first = self.watch.struck;
                let struck = self.strike(index, fault)?;
                self.watch.struck = first;
                struck.inspect(|()| self.stage.diary.count("fault: lost peers overlap with two crashes"))
            }
        };
        if struck.is_none() {
            self.missed.insert(index);
        }
        Ok(())
    }

    /// Returns whether it came in time.
    fn await_moment(&mut self, moment: Moment, within: Duration) -> Result<bool, Violation> {
        match moment {
            Moment::ConfigurationChanges(times) => {
                let version = self.config_store.version + times;
                let has_come = self.run_until(within, |world| world.config_store.version >= version)?;
                self.stage.diary.add("fault: just after a change of the map", has_come.into());
                Ok(has_come)
            }
            Moment::MapOpens => {
                let epoch = |world: &World| world.config_store.holds.map().map(|map| map.epoch);
                let before = epoch(self);
                self.run_until(within, |world| epoch(world) != before)
            }
            Moment::NoShardIsShort => {
                self.run_until(within, |world| world.watch.crashed_since_whole.is_empty())
            }
            Moment::SpareHoldsUpdate => {
                let before = self.watch.updates_on_spares;
                self.run_until(within, |world| world.watch.updates_on_spares > before)
            }
            Moment::ChangeIsUnsettled => {
                let before = self.watch.unsettled_changes;
                self.run_until(within, |world| world.watch.unsettled_changes > before)
            }
            Moment::CutReaches(victim) => {
                let node = self.find(victim);
                let latest_cut = |world: &World| world.hosts.get(&node?)?.node.latest_cut();
                let before = latest_cut(self);
                self.run_until(within, |world| latest_cut(world) != before)
            }
        }
    }

    /// Some faults let time pass, and so may find a violation.
    fn strike(&mut self, index: usize, fault: &Fault) -> Result<Struck, Violation> {
        Ok(match *fault {
            Fault::StopWorker { worker, stop, at, lasts } => {
                self.stop_worker_at(Trap { step: index, worker, stop, at, lasts })
            }
            Fault::StrandPost { lasts } => self.strand_post(lasts)?,
            Fault::Crash { node, extent, lasts } => self.crash(node, extent, lasts),
            Fault::CrashInMidCut { lasts } => self.crash_in_mid_cut(lasts)?,
            Fault::CrashDuringChange { step, ref nodes, extent, lasts } => {
                self.crash_during_change(step, nodes, extent, lasts)?
            }
            Fault::SpoilPosts { node, mishap, one_in, lasts } => {
                self.spoil_posts(node, mishap, one_in, lasts)
            }
            Fault::Sicken { node, illness, lasts } => self.sicken(node, illness, lasts),
            Fault::Hiccups { gap, lasts } => self.begin_hiccups(index, gap, lasts),
            Fault::Stall { node, lasts } => self.stall(node, lasts),
            Fault::AddNode(machine) => {
                self.disturb("fault: node added");
                self.add_node(machine);
                Some(())
            }
            Fault::Disk { node, fault } => self.find(node).and_then(|node| self.strike_disk(node, fault)),
            Fault::Drain(node) => self.drain(node),
            Fault::LagLink { from, to, part, lasts } => self.lag_link(from, to, part, lasts)?,
            Fault::ResetLink { from, to } => self.reset_link(from, to)?,
            Fault::FlapLinks { lasts } => {
                self.network.flapping += 1;
                self.watch.links_failed = true;
                self.disturb_for("fault: links flap", lasts.0, Remedy::EndFlapping)
            }
            // For R1 and R8. Only workers' links fray, so that is no excuse for dropping a node.
            Fault::FrayLinks { lasts } => {
                self.network.fraying += 1;
                self.disturb_for("fault: links fray", lasts.0, Remedy::EndFraying)
            }
            Fault::CutOff { ref nodes, ref from, stops, lasts } => self.cut_off(nodes, from, stops, lasts),
            Fault::LosePeers { node, ref peers, lasts } => self.lose_peers(node, peers, lasts),
            Fault::Overload { window, lasts } => {
                self.watch.overloads += 1;
                self.flood(window);
                self.disturb_for("fault: overload", lasts.0, Remedy::EndOverload)
            }
            Fault::StopRegister { lasts } => {
                self.config_store.outages += 1;
                self.disturb_for("fault: register down", lasts.0, Remedy::StartRegister)
            }
            Fault::FlawRegister { lasts } => {
                self.config_store.flaws += 1;
                self.disturb_for("fault: register loses answers", lasts.0, Remedy::MendRegister)
            }
            Fault::RestoreRegister { loses, lasts } => {
                self.config_store.outages += 1;
                self.disturb_for("fault: register goes back", lasts.0, Remedy::RestoreRegister(loses))
            }
            Fault::SlowRegister { by, lasts } => {
                self.config_store.lag = by.0;
                self.disturb_for("fault: register is slow", lasts.0, Remedy::SpeedRegisterUp)
            }
        })
    }

    /// The living process of a node.
    fn find(&self, victim: Victim) -> Option<ProcessId> {
        match victim {
            Victim::Node(number) => {
                let address = *self.numbered_nodes.get(number)?;
                self.hosts.values().find(|host| host.member.address == address).map(|host| host.id)
            }
            Victim::Sequencer => self.sequencer(),
            Victim::LastHolder => self.last_holder(),
            Victim::HolderOfUpdate => self.holders_of_update().first().copied(),
            Victim::SpareOfUpdate => self.holders_of_update().pop(),
            Victim::Coordinator => self.process_of_node(self.config_store.holds.coordinator),
            Victim::KeeperOfUnsettled => self.keepers_of_unsettled().first().copied(),
            Victim::BackerOfUnsettled => self.keepers_of_unsettled().pop(),
            Victim::CopierOfTail => self.last_to(|host| host.copied_tail_at),
            Victim::SourceOfTail => self.last_to(|host| host.gave_tail_at),
            Victim::Witness => self.witness(),
        }
        .filter(|id| self.hosts.contains_key(id))
    }

    fn note(&mut self, what: &'static str) {
        self.stage.tell(Detail::Faults, format_args!("{what}"));
        self.stage.diary.count(what);
    }

    /// Notes a fault that may hold operations up.
    fn disturb(&mut self, what: &'static str) {
        self.note(what);
        self.watch.disturb(self.stage.now);
    }

    fn disturb_for(&mut self, what: &'static str, lasts: Duration, remedy: Remedy) -> Struck {
        self.disturb(what);
        self.heal_at(self.stage.now + lasts, remedy);
        Some(())
    }

    /// Notes a fault that counts among the two that the data must survive.
    fn hurt(&mut self, what: &'static str, machine: Machine) {
        self.disturb(what);
        self.stage.tell(Detail::Faults, format_args!("that is on {machine:?}"));
        let is_sequencer = self.sequencer().is_some_and(|id| self.stage[id].machine == machine);
        self.stage.diary.add("fault: struck the sequencer", is_sequencer.into());
        self.watch.hurt.insert(machine);
    }
}
