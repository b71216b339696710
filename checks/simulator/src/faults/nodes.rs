//! Nodes crash, fall ill and are drained.

use super::script::{Extent, Illness, Span, Victim};
use super::{Remedy, Struck};
use crate::network::Farewell;
use crate::stage::Health;
use crate::world::World;
use farline_protocol::wire::message::Request;

impl World {
    pub(super) fn crash(&mut self, victim: Victim, extent: Extent, lasts: Span) -> Struck {
        let node = self.find(victim)?;
        let machine = self.stage[node].machine;
        let (what, farewell) = match extent {
            Extent::Node => ("fault: node crashed", Farewell::Reset),
            Extent::Machine => ("fault: machine crashed", Farewell::Silence),
        };
        self.hurt(what, machine);
        self.count_stalls_beside(node);
        self.stage.diary.add("fault: a crash follows a drop", (victim == Victim::LastHolder).into());
        self.watch.crashed.insert(machine);
        self.watch.crashed_since_whole.insert(machine);
        let processes = self.hosts.keys().chain(self.workers.keys()).copied();
        let doomed: Vec<_> = processes
            .filter(|&id| id == node || (extent == Extent::Machine && self.stage[id].machine == machine))
            .collect();
        let until = self.stage.now + lasts.0;
        // A node may have got its tables since the audit last looked, and an update in them be acknowledged later.
        self.remember_stores();
        for id in doomed {
            if let Some(host) = self.hosts.remove(&id) {
                self.network.bury(&mut self.stage, id, farewell);
                self.heal_at(until, Remedy::RestartNode(host.member.address));
                self.dead_hosts.push((self.stage.now, host));
            } else {
                self.kill_worker(id, farewell, until);
            }
        }
        Some(())
    }

    pub(super) fn sicken(&mut self, victim: Victim, illness: Illness, lasts: Span) -> Struck {
        let node = self.find(victim).filter(|&id| self.stage[id].is_healthy())?;
        let (what, health) = match illness {
            Illness::Paused => ("fault: node paused", Health::Paused),
            Illness::Stuck => ("fault: node's thread stuck", Health::Stuck),
            Illness::Slow(step) => ("fault: node slow", Health::Slow(step.0)),
        };
        let until = self.stage.now + lasts.0;
        self.hurt(what, self.stage[node].machine);
        let was_stalled = std::mem::replace(&mut self.stage[node].health, health) == Health::Stalled;
        if health == Health::Paused {
            self.network.interrupt(&mut self.stage, node, until);
        } else if was_stalled {
            self.stage.rouse(node);
            self.network.try_parked(&mut self.stage);
        }
        self.heal_at(until, Remedy::Wake(node));
        Some(())
    }

    pub(super) fn drain(&mut self, node: usize) -> Struck {
        let (address, &worker) = (*self.numbered_nodes.get(node)?, self.workers.keys().next()?);
        self.disturb("fault: node asked to drain");
        self.addresses.retain(|&other| other != address);
        self.direct(worker, |worker| worker.ask(Some(address), Request::Drain));
        Some(())
    }
}
