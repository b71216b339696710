//! The checkpoint store runs jobs: it saves, finds, checks, copies and loads checkpoints.
//!
//! Each job has a thread of its own, so the node's thread never waits for a disk. `format` says what
//! is in the files, and `folders` where they are and when they go. `schedule` says when one is taken unasked.

mod copy;
mod folders;
mod format;
mod format_1;
mod format_2;
mod load;
mod mark;
mod marked;
mod pace;
mod reservations;
mod restored;
mod save;
mod schedule;
mod sequel;

pub use folders::{confirmed_checkpoints, is_directory, remove_checkpoints};
pub use schedule::Scheduling;

use crate::whereabouts::Whereabouts;
use anyhow::{Context, Result, bail, ensure};
use farline_protocol::model::ids::JobId;
use farline_protocol::model::ids::NodeId;
use farline_protocol::model::job::{
    AT_A_LIMIT, DISK_HANGS, Job, JobResult, Marked, NO_DATA_DIRECTORY, Present, Progress, Saved, Saving,
    ScanCommand, StateId, UNKNOWN_JOB,
};
use farline_protocol::node::Node;
use farline_protocol::node::Scan;
use farline_protocol::timing::{DISK_LAG_MAX, STANDSTILL_MAX};
use folders::DataDirectory;
use mark::Mark;
use schedule::Schedule;
use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant, UNIX_EPOCH};

/// The most jobs that run, or are remembered.
const JOBS_MAX: usize = 64;
/// How long a node says that it is about to be drained. A command that is killed never takes that back.
const LEAVING_LEASE: Duration = Duration::from_secs(60);

/// What a job's thread shares with the node's.
#[derive(Default)]
struct Tracker {
    /// When it began, or last made progress.
    moved: Mutex<Option<Instant>>,
    done_bytes: AtomicU64,
    total_bytes: AtomicU64,
    abandoned: AtomicBool,
    /// It goes on even if it is abandoned. What is left of it must need no disk.
    must_finish: AtomicBool,
    result: OnceLock<Result<JobResult, String>>,
}

impl Tracker {
    fn advance(&self, done_bytes: u64) -> Result<()> {
        self.done_bytes.fetch_add(done_bytes, Relaxed);
        self.note_movement();
        ensure!(!self.abandoned.load(Relaxed) || self.must_finish.load(Relaxed), "it was abandoned");
        Ok(())
    }

    fn note_movement(&self) {
        *self.moved.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now());
    }

    fn has_stood_still(&self, now: Instant, wait: Duration) -> bool {
        let moved = *self.moved.lock().unwrap_or_else(PoisonError::into_inner);
        self.result.get().is_none() && moved.is_some_and(|moved| now.saturating_duration_since(moved) > wait)
    }

    /// Its command would have done so by now, but may have been ended.
    fn abandon_if_stuck(&self, now: Instant) {
        if self.has_stood_still(now, STANDSTILL_MAX) {
            self.abandoned.store(true, Relaxed);
        }
    }
}

pub struct CheckpointStore {
    cluster: Whereabouts,
    data: Option<Arc<DataDirectory>>,
    /// The oldest first.
    jobs: VecDeque<(JobId, Arc<Tracker>)>,
    /// The last scan that began to save.
    last_save: Option<(JobId, StateId)>,
    /// The oldest listing of its own directory alone that may not have ended.
    probe: Option<Arc<Tracker>>,
    /// The copies that may not have ended.
    copies: Vec<Arc<Tracker>>,
    schedule: Arc<Schedule>,
    /// The newest checkpoint that was on the disk at the start, until the node knows whether that is its cluster's.
    inherited: Option<(StateId, u64)>,
    /// When it was last told that it is about to be drained.
    leaving_since: Option<Instant>,
}

fn required(data: Option<Arc<DataDirectory>>) -> Result<Arc<DataDirectory>> {
    data.context(NO_DATA_DIRECTORY)
}

impl CheckpointStore {
    pub fn new(
        cluster: Whereabouts,
        own: NodeId,
        data: Option<&Path>,
        scheduling: Option<Scheduling>,
    ) -> Result<CheckpointStore> {
        let data = data.map(|path| DataDirectory::open(path, &cluster)).transpose()?.map(Arc::new);
        let schedule = Schedule::start(scheduling, cluster.clone(), own)?;
        let inherited = data.as_ref().and_then(|data| *data.newest());
        Ok(CheckpointStore {
            cluster,
            data,
            jobs: VecDeque::new(),
            last_save: None,
            probe: None,
            copies: Vec::new(),
            schedule,
            inherited,
            leaving_since: None,
        })
    }

    pub fn set_sequencer(&mut self, is_sequencer: bool, present: impl Fn() -> Option<Present>) {
        if self.schedule.has_joined_late.get().is_none()
            && let Some(present) = present()
        {
            self.schedule.has_joined_late.get_or_init(|| present.state.cut.0 > 1);
        }
        if is_sequencer
            && self.inherited.is_some()
            && let Some(present) = present()
            && let Some((_, taken)) =
                self.inherited.take().filter(|(last, _)| last.history == present.state.history)
        {
            let age = (UNIX_EPOCH + Duration::from_millis(taken)).elapsed().unwrap_or_default();
            self.schedule.timetable().adopt(age, Instant::now());
        }
        self.schedule.is_sequencer.store(is_sequencer, Relaxed);
    }

    /// The confirmed checkpoints on the disk, unless they are as at the last call.
    pub fn changed_checkpoints(&self) -> Option<Vec<Marked>> {
        self.data.as_ref()?.marked().take_if_changed()
    }

    pub fn report(&self, present: Option<Present>) -> Saving {
        let (newest, unix_milliseconds) = self.data.as_ref().and_then(|data| *data.newest()).unzip();
        let waited = self.schedule.timetable().waited(Instant::now());
        let is_own = |(newest, present): (StateId, Present)| {
            newest.history == present.state.history || present.restored_from == Some(newest)
        };
        Saving {
            has_data: self.data.is_some(),
            newest,
            unix_milliseconds,
            waited,
            is_own: newest.zip(present).is_some_and(is_own),
            interval_seconds: self.schedule.interval.map(|interval| interval.as_secs_f64()),
            failure: self.schedule.timetable().failure.clone(),
        }
    }

    pub fn scan(&mut self, command: ScanCommand, scan: Result<Box<Scan>, String>) {
        let (data, schedule) = (self.data.clone(), Arc::clone(&self.schedule));
        let scan = if command.save && self.does_disk_hang() { Err(DISK_HANGS.into()) } else { scan };
        if let Some(scan) = scan.as_ref().ok().filter(|_| command.save) {
            self.last_save = Some((command.job, scan.state));
        }
        self.start(command.job, move |tracker| {
            let mut scan = scan.map_err(anyhow::Error::msg)?;
            let saved_bytes = if command.save {
                save::save(&mut scan, &*required(data)?, tracker).inspect_err(|error| {
                    if error.is::<std::io::Error>() {
                        schedule.timetable().failure = Some(format!("{error:#}"));
                    }
                })?
            } else {
                while save::step(&mut scan, tracker, |_| {})? {}
                0
            };
            Ok(JobResult::Scanned {
                state: scan.state,
                digests: std::mem::take(&mut scan.digests),
                saved_bytes,
            })
        });
    }

    /// How a job is going, after starting `job` if the id is new.
    pub fn progress(&mut self, id: JobId, job: Option<Job>, node: &Node) -> Progress {
        let (present, last_change) = (node.present(), node.last_change());
        let done = Progress::Over(Ok(JobResult::Done));
        if job == Some(Job::HoldSchedule) {
            let must_wait =
                self.schedule.interval.is_some() && self.schedule.timetable().hold(id, Instant::now());
            return if must_wait { Progress::Running { done_bytes: 0, total_bytes: 0 } } else { done };
        } else if job == Some(Job::ReleaseSchedule) {
            self.schedule.timetable().release(id);
            return done;
        } else if let Some(Job::Reserve(state)) = job {
            let must_wait =
                self.data.as_ref().is_some_and(|it| it.reservations().reserve(id, state, Instant::now()));
            return if must_wait { Progress::Running { done_bytes: 0, total_bytes: 0 } } else { done };
        } else if let Some(Job::Leave(is_leaving)) = job {
            self.leaving_since = is_leaving.then(Instant::now);
            return done;
        } else if let Some(job) = job {
            let is_leaving = self.leaving_since.is_some_and(|it| it.elapsed() < LEAVING_LEASE);
            let schedule = Arc::clone(&self.schedule);
            let (cluster, data) = (self.cluster.name().to_string(), self.data.clone());
            let walker = if let Job::Abandon(scan) = job { self.find(scan).cloned() } else { None };
            let saving = self.saving(Instant::now());
            let is_probe = matches!(&job, Job::List { others, .. } if others.is_empty());
            let (does_disk_hang, is_copy) = (self.does_disk_hang(), matches!(job, Job::Copy { .. }));
            self.copies.retain(|it| it.result.get().is_none());
            // It holds the turn that all others would wait for. A silent source costs it less time than this.
            let does_copy_hang =
                self.copies.iter().any(|it| it.has_stood_still(Instant::now(), 2 * DISK_LAG_MAX));
            self.start(id, move |tracker| {
                match job {
                    Job::List { .. } if does_disk_hang => bail!(DISK_HANGS),
                    Job::Copy { .. } if does_copy_hang => bail!(DISK_HANGS),
                    Job::Abandon(_) => walker.map_or(Ok(()), |walker| abandon(&walker, data))?,
                    Job::Confirm { .. } if data.is_none() => {
                        schedule.timetable().note_checkpoint(Instant::now());
                        bail!(NO_DATA_DIRECTORY);
                    }
                    Job::Confirm { state, copies, is_scheduled } => {
                        let last_change = last_change.map(|cut| cut.min(state.cut));
                        required(data)?
                            .confirm(state, &Mark { copies, is_scheduled, last_change, ..Mark::default() })?;
                        schedule.timetable().note_checkpoint(Instant::now());
                    }
                    Job::HoldSchedule | Job::ReleaseSchedule | Job::Reserve(_) | Job::Leave(_) => {}
                    Job::NoteNoTables(states) => {
                        data.map(|data| data.note_sequel(Saved::NoTables, |it| states.contains(&it)))
                            .transpose()?;
                    }
                    Job::Supersede { state, copies, uncounted, retention } => {
                        required(data)?.supersede(state, copies, &uncounted, &retention)?
                    }
                    Job::Discard(state) => required(data)?.discard_even_if_confirmed(state)?,
                    Job::NoteFailure(reason) => schedule.timetable().failure = Some(reason),
                    Job::Withhold(state) => required(data)?.withhold(state)?,
                    Job::List { others, described } => {
                        return folders::list(
                            data.as_deref(),
                            others,
                            described,
                            saving,
                            present,
                            is_leaving,
                        );
                    }
                    Job::Check(parts) => return load::check(&parts, tracker).map(JobResult::Checked),
                    Job::Read { folder, name, ranges } => {
                        return copy::read(&folder, &name, &ranges).map(JobResult::Bytes);
                    }
                    Job::Copy { state, unix_milliseconds, sources } => {
                        let (data, dated) = (required(data)?, (state, unix_milliseconds));
                        return copy::copy(&cluster, &data, dated, &sources, tracker);
                    }
                    Job::Load { parts, tables } => {
                        if let Some((data, restore)) = data.zip(restored::of(&parts, present)) {
                            data.note_restore(restore);
                        }
                        load::load(&cluster, &parts, &tables, tracker)?
                    }
                }
                Ok(JobResult::Done)
            });
            self.copies.extend(self.find(id).cloned().filter(|_| is_copy));
            if is_probe && self.probe.as_ref().is_none_or(|it| it.result.get().is_some()) {
                self.probe = self.find(id).cloned();
            }
        }
        let Some(tracker) = self.find(id) else {
            return Progress::Over(Err(UNKNOWN_JOB.into()));
        };
        let (done_bytes, total_bytes) = (tracker.done_bytes.load(Relaxed), tracker.total_bytes.load(Relaxed));
        let result = tracker.result.get().cloned();
        if let Some(Ok(JobResult::Bytes(_))) = result {
            self.jobs.retain(|(known, _)| *known != id);
        }
        result.map_or(
            Progress::Running { done_bytes, total_bytes: total_bytes.max(done_bytes) },
            Progress::Over,
        )
    }

    /// A command takes several steps, and should wait for such a disk only once.
    fn does_disk_hang(&self) -> bool {
        self.probe.as_ref().is_some_and(|it| it.has_stood_still(Instant::now(), DISK_LAG_MAX))
    }

    /// A checkpoint that was abandoned does not count, since its disk may hang for good.
    fn saving(&self, now: Instant) -> Option<(JobId, StateId)> {
        let tracker = self.find(self.last_save?.0)?;
        tracker.abandon_if_stuck(now);
        self.last_save.filter(|_| tracker.result.get().is_none() && !tracker.abandoned.load(Relaxed))
    }

    fn find(&self, id: JobId) -> Option<&Arc<Tracker>> {
        self.jobs.iter().find(|(known, _)| *known == id).map(|(_, tracker)| tracker)
    }

    fn start(&mut self, id: JobId, work: impl FnOnce(&Tracker) -> Result<JobResult> + Send + 'static) {
        if self.find(id).is_some() {
            return;
        }
        if self.jobs.len() == JOBS_MAX {
            let over = self.jobs.iter().position(|(_, tracker)| tracker.result.get().is_some());
            let Some(oldest) = over else { return };
            self.jobs.remove(oldest);
        }
        let tracker = Arc::new(Tracker::default());
        tracker.note_movement();
        self.jobs.push_back((id, Arc::clone(&tracker)));
        let shared = Arc::clone(&tracker);
        let spawned = std::thread::Builder::new().name("checkpoint".into()).spawn(move || {
            let result = work(&shared).map_err(|error| format!("{error:#}"));
            if let Err(reason) = &result {
                tracing::warn!(reason, "a job has failed");
            }
            shared.result.get_or_init(|| result);
        });
        if let Err(error) = spawned {
            tracing::warn!(%error, "cannot start the thread of a job");
            tracker.result.get_or_init(|| Err(AT_A_LIMIT.into()));
        }
    }
}

/// A scan that fails removes its own files, so only one that had finished leaves any.
fn abandon(walker: &Tracker, data: Option<Arc<DataDirectory>>) -> Result<()> {
    walker.abandoned.store(true, Relaxed);
    match (walker.result.wait(), data) {
        (Ok(JobResult::Scanned { state, .. }), Some(data)) => data.discard(*state),
        _ => Ok(()),
    }
}
