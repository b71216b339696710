//! How faults end. Every one that lasts puts its remedy on the agenda as it strikes.

use crate::diary::Detail;
use crate::network::paths::PartitionId;
use crate::stage::{Event, Health, ProcessId};
use crate::world::World;
use farline_protocol::Time;
use std::net::SocketAddr;
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub enum Remedy {
    /// A process that was paused, stuck or slow is well again, unless it has died since.
    Wake(ProcessId),
    ReplaceWorker(usize),
    RestartNode(SocketAddr),
    Reconnect(PartitionId),
    /// A lagging link catches up by itself, and so does a node that stalls. This only marks the end of the fault.
    EndLag,
    EndFlapping,
    EndFraying,
    EndOverload,
    StartRegister,
    RestoreRegister(usize),
    MendRegister,
    SpeedRegisterUp,
}

impl World {
    pub fn heal_at(&mut self, moment: Time, remedy: Remedy) {
        self.watch.faults_in_force += usize::from(!self.concerns_only_a_worker(remedy));
        self.remedies_due += 1;
        self.stage.schedule(moment, Event::Heal(remedy));
    }

    fn concerns_only_a_worker(&self, remedy: Remedy) -> bool {
        matches!(remedy, Remedy::ReplaceWorker(_))
            || matches!(remedy, Remedy::Wake(id) if self.stage[id].is_worker())
    }

    pub fn heal(&mut self, remedy: Remedy) {
        self.stage.tell(Detail::Faults, format_args!("healing: {remedy:?}"));
        self.watch.faults_in_force -= usize::from(!self.concerns_only_a_worker(remedy));
        self.remedies_due -= 1;
        match remedy {
            Remedy::Wake(id) if self.stage[id].health != Health::Dead => {
                (self.stage[id].health, self.stage[id].woke) = (Health::Running, self.stage.now);
                self.stage.rouse(id);
            }
            Remedy::Wake(_) | Remedy::EndLag => {}
            // A blackout has ended the workers for good, and starts the nodes itself.
            Remedy::ReplaceWorker(_) | Remedy::RestartNode(_) if self.darkness.is_some() => {}
            Remedy::ReplaceWorker(number) => drop(self.add_worker(number)),
            Remedy::RestartNode(address) => {
                self.stage.diary.count("fault: node restarted");
                self.start_node(address);
            }
            Remedy::Reconnect(partition) => self.network.paths.lower(partition),
            Remedy::EndFlapping => self.network.flapping -= 1,
            Remedy::EndFraying => self.network.fraying -= 1,
            Remedy::EndOverload => {
                self.watch.overloads -= 1;
                if self.watch.overloads == 0 {
                    self.flood(0);
                }
            }
            Remedy::StartRegister => self.config_store.outages -= 1,
            Remedy::RestoreRegister(loses) => {
                self.config_store.outages -= 1;
                self.config_store.go_back(loses);
            }
            Remedy::MendRegister => self.config_store.flaws -= 1,
            Remedy::SpeedRegisterUp => self.config_store.lag = Duration::ZERO,
        }
        self.network.try_parked(&mut self.stage);
        self.watch.reconsider();
        // The return of what was away has races of its own, which show only under load.
        self.start_sprees(2);
    }
}
