//! Workers are paused or killed, mostly just as they begin a step of a commit.

use super::script::{Span, Stop, When};
use super::{Remedy, Struck};
use crate::network::Farewell;
use crate::stage::{Health, ProcessId};
use crate::worker::HiddenPause;
use crate::world::World;
use farline_protocol::Time;
use farline_protocol::client::CommitStep;

/// A stop that waits for its worker to get there.
#[derive(Clone, Copy, Debug)]
pub struct Trap {
    /// Its index in the script.
    pub step: usize,
    pub worker: usize,
    pub stop: Stop,
    pub at: When,
    pub lasts: Span,
}

impl World {
    pub(super) fn find_worker(&self, number: usize) -> Option<ProcessId> {
        self.workers.values().find(|worker| worker.number == number).map(|worker| worker.id)
    }

    /// Has every worker keep so many operations open, until that is 0 again.
    pub(super) fn flood(&mut self, window: usize) {
        for (&id, worker) in &mut self.workers {
            worker.flood = window;
            self.stage.rouse(id);
        }
    }

    pub(super) fn stop_worker_at(&mut self, trap: Trap) -> Struck {
        if trap.at == When::Once {
            return self.stop_worker(self.find_worker(trap.worker)?, trap.stop, trap.lasts);
        }
        self.traps.push(trap);
        Some(())
    }

    /// Stops a worker if the turn that it has just taken led into a trap.
    pub fn spring_trap(&mut self, id: ProcessId) {
        let worker = &self.workers[&id];
        let is_at = |step: &CommitStep, at| match step {
            CommitStep::Lock => at == When::Lock,
            CommitStep::Post => at == When::Post,
            CommitStep::Ready => at == When::Ready,
            CommitStep::Wait => at == When::Wait,
        };
        let sprung = self.traps.iter().position(|trap| {
            trap.worker == worker.number && worker.steps_begun.iter().any(|step| is_at(step, trap.at))
        });
        if let Some(trap) = sprung.map(|index| self.traps.remove(index)) {
            self.stop_worker(id, trap.stop, trap.lasts).expect("it has just run");
        }
    }

    pub(super) fn stop_worker(&mut self, worker: ProcessId, stop: Stop, lasts: Span) -> Struck {
        if self.stage[worker].health != Health::Running {
            return None;
        }
        let until = self.stage.now + lasts.0;
        match stop {
            Stop::Pause | Stop::HiddenPause => {
                if stop == Stop::HiddenPause {
                    self.stage[worker].born += lasts.0;
                    self.workers.get_mut(&worker).expect("it is running").hidden_pause =
                        Some(HiddenPause::until(until));
                }
                self.note("fault: worker paused");
                self.stage[worker].health = Health::Paused;
                self.network.interrupt(&mut self.stage, worker, until);
                self.watch.stopped(worker, self.stage.now..until);
                self.heal_at(until, Remedy::Wake(worker));
            }
            Stop::Kill => {
                self.note("fault: worker killed");
                self.kill_worker(worker, Farewell::Reset, until);
            }
        }
        Some(())
    }

    pub(super) fn kill_worker(&mut self, id: ProcessId, farewell: Farewell, replace_at: Time) {
        self.network.bury(&mut self.stage, id, farewell);
        let worker = self.workers.remove(&id).expect("only the living are killed");
        worker.enter_counters(&mut self.stage.diary);
        self.watch.stopped(id, self.stage.now..Time::MAX);
        self.heal_at(replace_at, Remedy::ReplaceWorker(worker.number));
    }
}
