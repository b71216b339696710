//! Workers are paused or killed, mostly just as they begin a step of a commit.

use super::Remedy;
use crate::network::Farewell;
use crate::stage::{Health, ProcessId};
use crate::world::World;
use farline_protocol::Time;
use farline_protocol::client::CommitStep;

#[derive(Clone, Copy, Debug)]
pub enum Stop {
    Pause,
    Kill,
}

/// Stops a worker when it next begins `step`.
#[derive(Clone, Copy, Debug)]
pub struct Trap {
    worker: ProcessId,
    step: CommitStep,
    stop: Stop,
}

impl World {
    pub(super) fn stop_some_worker(&mut self, stop: Stop) {
        let Some(&worker) = self.stage.dice.choice(self.workers.keys()) else { return };
        if self.stage.dice.one_in(5) {
            self.stop_worker(worker, stop);
        } else {
            self.traps.push(Trap { worker, step: self.stage.dice.pick(&CommitStep::ALL), stop });
        }
    }

    /// Stops a worker if the turn that it has just taken led into a trap.
    pub fn spring_trap(&mut self, worker: ProcessId) {
        let steps = &self.workers[&worker].steps_begun;
        let sprung = self.traps.iter().position(|trap| trap.worker == worker && steps.contains(&trap.step));
        if let Some(trap) = sprung.map(|index| self.traps.remove(index)) {
            self.stop_worker(worker, trap.stop);
        }
    }

    pub(super) fn stop_worker(&mut self, worker: ProcessId, stop: Stop) {
        if self.stage[worker].health != Health::Running {
            return;
        }
        let until = self.stage.now + self.fault_duration();
        match stop {
            Stop::Pause => {
                self.note("fault: worker paused", format_args!("{worker:?}"));
                self.stage[worker].health = Health::Paused;
                self.network.interrupt(&mut self.stage, worker, until);
                self.watch.stopped(worker, self.stage.now..until);
                self.heal_at(until, Remedy::Wake(worker));
            }
            Stop::Kill => {
                self.note("fault: worker killed", format_args!("{worker:?}"));
                self.kill_worker(worker, Farewell::Reset, until);
            }
        }
    }

    pub(super) fn kill_worker(&mut self, id: ProcessId, farewell: Farewell, replace_at: Time) {
        self.network.bury(&mut self.stage, id, farewell);
        self.workers.remove(&id).expect("only the living are killed").enter_counters(&mut self.stage.diary);
        self.watch.stopped(id, self.stage.now..Time::MAX);
        self.heal_at(replace_at, Remedy::ReplaceWorker);
    }
}
