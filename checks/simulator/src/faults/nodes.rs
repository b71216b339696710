//! Nodes crash, fall ill, are added and are drained.

use super::Remedy;
use crate::dice::{Dice, millis};
use crate::network::{Farewell, paths};
use crate::stage::{Health, Machine, ProcessId};
use crate::world::World;
use farline_protocol::Time;
use farline_protocol::map::COPIES;
use farline_protocol::wire::message::Request;
use std::collections::BTreeSet;
use std::time::Duration;

/// How much a crash takes with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    Node,
    Machine,
}

impl World {
    pub(super) fn crash_victim(&mut self, extent: Extent) {
        if let Some(node) = self.victim() {
            self.crash(node, extent);
        }
    }

    pub(super) fn crash_two(&mut self) {
        for _ in 0..2 {
            let extent = if self.stage.dice.bool() { Extent::Machine } else { Extent::Node };
            self.crash_victim(extent);
        }
    }

    pub(super) fn crash(&mut self, node: ProcessId, extent: Extent) {
        let machine = self.stage[node].machine;
        let (what, farewell) = match extent {
            Extent::Node => ("fault: node crashed", Farewell::Reset),
            Extent::Machine => ("fault: machine crashed", Farewell::Silence),
        };
        self.hurt(what, machine, format_args!("{node:?} on {machine:?}"));
        self.watch.crashed.insert(machine);
        let processes = self.hosts.keys().chain(self.workers.keys()).copied();
        let doomed: Vec<_> = processes
            .filter(|&id| id == node || (extent == Extent::Machine && self.stage[id].machine == machine))
            .collect();
        let until = self.stage.now + self.fault_duration();
        for id in doomed {
            if let Some(host) = self.hosts.remove(&id) {
                self.network.bury(&mut self.stage, id, farewell);
                self.heal_at(until, Remedy::RestartNode(host.member.address));
            } else {
                self.kill_worker(id, farewell, until);
            }
        }
    }

    pub(super) fn slow_down(&mut self, least: Duration, most: Duration, until: Time) {
        self.sicken("fault: node slow", until, |dice| Health::Slow(dice.time(least, most)));
    }

    pub(super) fn sicken(&mut self, what: &'static str, until: Time, illness: impl Fn(&mut Dice) -> Health) {
        let Some(node) = self.victim() else { return };
        let health = illness(&mut self.stage.dice);
        self.afflict(what, node, health, until);
    }

    pub(super) fn afflict(&mut self, what: &'static str, node: ProcessId, health: Health, until: Time) {
        self.hurt(what, self.stage[node].machine, format_args!("{node:?} {health:?}"));
        self.stage[node].health = health;
        if health == Health::Paused {
            self.network.interrupt(&mut self.stage, node, until);
        }
        self.heal_at(until, Remedy::Wake(node));
    }

    pub(super) fn hamper_several(&mut self) {
        for _ in 0..self.stage.dice.usize(1..=3) {
            if self.watch.hurt.len() >= COPIES {
                return;
            }
            let running = self.hosts.keys().copied().filter(|&id| self.stage[id].health == Health::Running);
            let running: Vec<_> = running.collect();
            let Some(node) = self.stage.dice.choice(running) else { return };
            let health = Health::Slow(self.stage.dice.time(millis(80), millis(400)));
            let until = self.stage.now + self.stage.dice.time(millis(5000), millis(12_000));
            self.afflict("fault: node slow", node, health, until);
        }
    }

    pub(super) fn add_node_if_room(&mut self) {
        // Any of the remedies that are due may restart a node.
        if self.hosts.len() + self.remedies_due < self.plan.nodes_max.into() {
            let machine = Machine(self.stage.dice.u8(..self.plan.nodes_max));
            self.disturb("fault: node added", format_args!("on {machine:?}"));
            self.add_node(machine);
        }
    }

    /// As the client library does, this leaves three machines.
    pub(super) fn drain(&mut self) {
        let address = self.stage.dice.pick(&self.addresses);
        let staying: Vec<_> = self.addresses.iter().copied().filter(|&other| other != address).collect();
        let machines: BTreeSet<_> = staying.iter().copied().map(paths::machine_of).collect();
        if let Some(&worker) = self.stage.dice.choice(self.workers.keys())
            && machines.len() >= COPIES
        {
            self.disturb("fault: node asked to drain", format_args!("at {address}"));
            self.addresses = staying;
            self.direct(worker, |worker| worker.ask(Some(address), Request::Drain));
        }
    }
}
