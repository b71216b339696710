//! The promises about time: nothing waits over 5 s while the cluster can serve, nothing waits over 2 s
//! for a stopped writer, and deadlines are kept.

use super::Violation;
use super::diary::Detail;
use super::dice::millis;
use super::outlook::Outlook;
use super::stage::{Event, Machine, ProcessId, Stage};
use super::worker::Open;
use super::workload::Task;
use super::world::World;
use farline_history::{History, SETTLED_WITHIN};
use farline_protocol::Time;
use farline_protocol::model::ids::{NodeId, ShardId};
use foldhash::HashMap;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

const STALL_MAX: Duration = Duration::from_secs(5);
/// An operation ends this soon after its deadline, however its worker is scheduled.
const DEADLINE_SLACK: Duration = millis(300);
/// A client cannot tell so short a stop from its own sleep.
const UNNOTICEABLE_MAX: Duration = millis(30);
pub const PATROL_INTERVAL: Duration = millis(50);

/// Until when a worker could not expect its operations to end. Orders count as updates.
#[derive(Debug, Default)]
struct Excused {
    reads_until: Time,
    updates_until: Time,
}

/// What the checks know of the faults so far.
#[derive(Debug, Default)]
pub struct Watch {
    /// Leaving out those that only stop a worker.
    pub faults_in_force: usize,
    /// The machines that have been struck since the cluster was last settled.
    pub hurt: BTreeSet<Machine>,
    /// Those of them on which a node has crashed.
    pub crashed: BTreeSet<Machine>,
    /// The machines that have crashed since the last map with no under-replicated shard, or without its knowing.
    pub crashed_since_whole: BTreeSet<Machine>,
    /// A shard that the last update to be acknowledged has changed, by preference one with few serving replicas.
    pub last_changed: Option<ShardId>,
    /// How many updates have been acknowledged that changed a shard with a spare.
    pub updates_on_spares: u64,
    /// How many changes have been acknowledged before three machines had them in a whole record.
    pub unsettled_changes: u64,
    /// The nodes that were alive at a salvage, and needed a post whose three copies had all crashed.
    pub stranded: BTreeSet<ProcessId>,
    /// Whether links have failed since it was last settled, which may get a healthy node dropped.
    pub links_failed: bool,
    /// The latest map, by its place among all, in or after which an update is known to have committed.
    pub last_map_served: usize,
    /// Each map, by its place among all, with each node that has let readers in under it.
    pub began_to_serve: BTreeSet<(usize, NodeId)>,
    /// How many faults have the workers ask for more than the machines can do.
    pub overloads: usize,
    pub longest_stall: Duration,
    /// `None` after anything that may have changed it.
    pub outlook: Option<Outlook>,
    /// The last moment at which more machines were faulty, or fewer well, than the time bounds are promised for.
    outside_envelope: Time,
    /// Whether an operation has waited too long outside that envelope. That is counted, and breaks no promise.
    pub has_stalled_outside_envelope: bool,
    /// When the latest fault of any kind struck.
    pub struck: Time,
    /// The moments at which more was wrong than stopped workers.
    troubled: Vec<Time>,
    excused: HashMap<ProcessId, Excused>,
    /// Each time that a worker was paused or dead.
    stops: Vec<(ProcessId, Range<Time>)>,
}

impl Watch {
    /// To be called after anything that the outlook depends on has changed.
    pub fn reconsider(&mut self) {
        self.outlook = None;
    }

    /// Notes a fault that does more than stop a worker.
    pub fn disturb(&mut self, now: Time) {
        self.struck = now;
        self.troubled.push(now);
        self.reconsider();
    }

    pub fn stopped(&mut self, worker: ProcessId, during: Range<Time>) {
        self.struck = during.start;
        self.stops.push((worker, during));
    }

    /// Whether nothing but stopped workers can have held up anything in `span`.
    fn was_calm(&self, span: Range<Time>) -> bool {
        let first = self.troubled.partition_point(|&moment| moment + SETTLED_WITHIN < span.start);
        self.troubled.get(first).is_none_or(|&moment| moment > span.end)
    }

    /// A short pause must cost a `worker` only time, unless something else was wrong during its update's `life`.
    pub fn require_a_fault(&self, worker: ProcessId, life: Range<Time>) -> Result<(), Violation> {
        let is_troubled = self.troubled.last().is_some_and(|&moment| moment + PATROL_INTERVAL >= life.start);
        let may_hold_a_lock = |(other, during): &(ProcessId, Range<Time>)| {
            *other != worker && life.start < during.end.min(during.start + SETTLED_WITHIN)
        };
        if is_troubled || self.stops.iter().any(may_hold_a_lock) {
            return Ok(());
        }
        Err(format!("{worker:?} has lost an update to a short pause, and no fault held it up in {life:?}"))
    }

    fn time(&mut self, stage: &Stage, id: ProcessId, open: &Open) -> Result<(), Violation> {
        let (now, woke, excused) = (stage.now, stage[id].woke, &self.excused[&id]);
        if open.deadline.is_some_and(|deadline| deadline.max(woke) + DEADLINE_SLACK < now) {
            return Err(format!("{id:?} has not been answered by the deadline of {open}"));
        }
        let is_read = matches!(open.task, Task::Read(..) | Task::Transact(..));
        let excused_until = if is_read { excused.reads_until } else { excused.updates_until };
        let since = open.sent.max(woke).max(self.struck).max(excused_until);
        let limit = if self.was_calm(since..now) { SETTLED_WITHIN } else { STALL_MAX };
        // It may end just before the next patrol.
        let stall = (now + PATROL_INTERVAL).saturating_sub(since);
        self.has_stalled_outside_envelope |= self.outside_envelope > since && stall > STALL_MAX;
        if stall.as_secs() > self.longest_stall.as_secs() {
            stage.tell(Detail::Faults, format_args!("{id:?} has waited since {since:?} on {open}"));
        }
        self.longest_stall = self.longest_stall.max(stall);
        let since = since.max(self.outside_envelope);
        if (now + PATROL_INTERVAL).saturating_sub(since) > limit {
            return Err(format!("{id:?} has stalled for {limit:?}, since {since:?}, on {open}"));
        }
        Ok(())
    }

    /// Tells the history by when each stopped worker's updates had to take effect, if they ever did.
    pub fn enter_stops(&self, history: &mut History) {
        for (worker, during) in &self.stops {
            let due = during.start + SETTLED_WITHIN;
            let is_near = |(_, other): &&(_, Range<Time>)| other.start < due && other.end > during.start;
            let is_alone = self.stops.iter().filter(is_near).count() == 1;
            let is_seen = during.end - during.start > UNNOTICEABLE_MAX;
            if is_seen || (is_alone && self.was_calm(during.start..due)) {
                history.settle(worker.0, during.end, due);
            }
        }
    }
}

impl World {
    /// Looks at how long every open operation has waited, and at its deadline.
    pub fn patrol(&mut self) -> Result<(), Violation> {
        self.stage.schedule(self.stage.now + PATROL_INTERVAL, Event::Patrol);
        self.note_whether_troubled();
        self.excuse_the_unserved();
        if !self.outlook().is_inside_envelope {
            self.watch.outside_envelope = self.stage.now + PATROL_INTERVAL;
        }
        for (&id, worker) in self.workers.iter().filter(|&(&id, _)| self.stage[id].thread_runs()) {
            worker.awaited().try_for_each(|open| self.watch.time(&self.stage, id, open))?;
        }
        Ok(())
    }

    /// A cluster that has been whole and calm for a while must survive two failures afresh.
    fn note_whether_troubled(&mut self) {
        let now = self.stage.now;
        if !self.outlook().is_settled || self.watch.faults_in_force > 0 {
            self.watch.troubled.push(now);
        } else if self.watch.was_calm(now..now) && (self.watch.links_failed || !self.watch.hurt.is_empty()) {
            self.watch.links_failed = false;
            self.watch.hurt.clear();
            self.watch.crashed.clear();
            self.watch.reconsider();
        }
    }

    /// Stops the clock, until the next patrol, for the workers that no cluster could serve.
    fn excuse_the_unserved(&mut self) {
        let next_patrol = self.stage.now + PATROL_INTERVAL;
        let Outlook { can_read, can_update, .. } = self.outlook();
        let (can_read, can_update) = (can_read.clone(), *can_update);
        let is_overloaded = self.watch.overloads > 0;
        let slow = self.slow_members_fit_to_keep(&can_read);
        for &id in self.workers.keys().filter(|&&id| self.stage[id].thread_runs()) {
            let excused = self.watch.excused.entry(id).or_default();
            let reaches = |&node: &ProcessId| {
                self.network.paths.reach(self.stage[id].machine, self.stage[node].machine)
            };
            if is_overloaded || can_read.is_empty() || !can_read.iter().chain(&slow).all(reaches) {
                *excused = Excused { reads_until: next_patrol, updates_until: next_patrol };
            } else if !can_update {
                excused.updates_until = next_patrol;
            }
        }
    }
}
