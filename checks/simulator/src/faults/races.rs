//! Faults that are aimed at one rule each, where chance alone would seldom find the moment.

use super::Struck;
use super::script::{Extent, Moment, Span, Stop, Victim};
use crate::Violation;
use crate::dice::millis;
use crate::stage::ProcessId;
use crate::world::World;
use farline_protocol::client::CommitStep;
use std::time::Duration;

/// How long a fault waits for its moment.
pub const AMBUSH_MAX: Duration = millis(200);
/// By then a dead writer's writer id is free.
const EVICTED_WITHIN: Duration = millis(1200);

impl World {
    /// For R1: only its revoked key keeps the old post from landing on a batch of the writer id's next writer.
    pub(super) fn strand_post(&mut self, lasts: Span) -> Result<Struck, Violation> {
        self.run_until(AMBUSH_MAX, |world| world.posting_worker().is_some())?;
        let Some(worker) = self.posting_worker() else { return Ok(None) };
        self.stage.diary.count("fault: a dead worker's post lands late");
        let evicted_by = self.stage.now + EVICTED_WITHIN;
        self.network.strand(&mut self.stage, worker, evicted_by);
        // Its frames get to the agents first.
        self.run_for(2 * self.stage.weather.latency)?;
        let struck = self.stop_worker(worker, Stop::Kill, lasts);
        self.run_for(evicted_by - self.stage.now)?;
        self.start_sprees(1);
        Ok(struck)
    }

    fn posting_worker(&self) -> Option<ProcessId> {
        let mut running = self.workers.values().filter(|worker| self.stage[worker.id].thread_runs());
        running.find(|worker| worker.steps_begun.contains(&CommitStep::Post)).map(|worker| worker.id)
    }

    /// For C2: the members then seal with different last cuts.
    pub(super) fn crash_in_mid_cut(&mut self, lasts: Span) -> Result<Struck, Violation> {
        if !self.await_moment(Moment::CutReaches(Victim::Sequencer), AMBUSH_MAX)? {
            return Ok(None);
        }
        let struck = self.crash(Victim::Sequencer, Extent::Node, lasts);
        Ok(struck.inspect(|()| self.stage.diary.count("fault: the sequencer dies in mid-cut")))
    }
}
