//! Faults that are aimed at one rule each, where chance alone would seldom find the moment.

use super::Remedy;
use super::links::Severance;
use super::nodes::Extent;
use super::workers::Stop;
use crate::Violation;
use crate::dice::millis;
use crate::stage::{Health, ProcessId};
use crate::world::World;
use farline_protocol::Time;
use farline_protocol::client::CommitStep;
use std::time::Duration;

/// How long a fault waits for its moment.
const AMBUSH_MAX: Duration = millis(200);
/// By then a dead writer's writer id is free.
const EVICTED_WITHIN: Duration = millis(1200);

impl World {
    /// For R1 and R8. Only workers' links fray, so that is no excuse for dropping a node.
    pub(super) fn fray_links(&mut self, until: Time) {
        self.disturb("fault: links fray", format_args!("until {until:?}"));
        self.network.fraying += 1;
        self.heal_at(until, Remedy::EndFraying);
    }

    /// For R1: only its revoked key keeps the old post from landing on a batch of the writer id's next writer.
    pub(super) fn strand_post(&mut self) -> Result<(), Violation> {
        self.run_until(AMBUSH_MAX, |world| world.posting_worker().is_some())?;
        let Some(worker) = self.posting_worker() else { return Ok(()) };
        self.stage.diary.count("fault: a dead worker's post lands late");
        let evicted_by = self.stage.now + EVICTED_WITHIN;
        self.network.strand(&mut self.stage, worker, evicted_by);
        // Its frames get to the agents first.
        self.run_for(2 * self.stage.weather.latency)?;
        self.stop_worker(worker, Stop::Kill);
        self.run_for(evicted_by - self.stage.now)?;
        self.start_sprees(1);
        Ok(())
    }

    fn posting_worker(&self) -> Option<ProcessId> {
        let mut running = self.workers.values().filter(|worker| self.stage[worker.id].thread_runs());
        running.find(|worker| worker.steps_begun.contains(&CommitStep::Post)).map(|worker| worker.id)
    }

    /// For R11: the members then seal with different last cuts.
    pub(super) fn crash_in_mid_cut(&mut self) -> Result<(), Violation> {
        let Some(sequencer) = self.sequencer_to_strike() else { return Ok(()) };
        if self.await_a_cut(sequencer)? && self.sequencer_to_strike() == Some(sequencer) {
            self.stage.diary.count("fault: the sequencer dies in mid-cut");
            self.crash(sequencer, Extent::Node);
        }
        Ok(())
    }

    /// Runs until a node has made or been sent another cut, and returns whether that came soon.
    pub(super) fn await_a_cut(&mut self, node: ProcessId) -> Result<bool, Violation> {
        let latest_cut = |world: &World| world.hosts.get(&node)?.node.latest_cut();
        let before = latest_cut(self);
        self.run_until(AMBUSH_MAX, |world| latest_cut(world) != before)
    }

    /// For R7: the workers beside it could go on reading a state that the others have left behind.
    pub(super) fn isolate_sequencer(&mut self) {
        let Some(sequencer) = self.sequencer_to_strike() else { return };
        let until = self.stage.now + self.stage.dice.time(millis(2500), millis(6000));
        self.stage.diary.count("fault: the sequencer is cut off");
        self.cut_off(&[self.stage[sequencer].machine], Severance::Whole, until);
    }

    fn sequencer_to_strike(&self) -> Option<ProcessId> {
        self.sequencer().filter(|&id| self.can_spare_a_machine() && self.stage[id].health == Health::Running)
    }
}
