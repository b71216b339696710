//! When a scheduled checkpoint is due, and how the last checkpoint went.
//!
//! Every node keeps the time, and the one that is the sequencer acts on it. The interval runs from the end of the last
//! checkpoint, whoever took that, so a slow disk is never kept busy throughout.

use crate::whereabouts::Whereabouts;
use farline::rpc::{self, Rpc};
use farline::{Options, Route};
use farline_protocol::model::ids::{JobId, NodeId};
use farline_protocol::timing::{SILENCE_LIMIT, STANDSTILL_MAX};
use farline_protocol::wire::message::{Request, Response};
use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// After a failure, the wait is so many halvings shorter than the interval, and doubles with each further one.
const RETRY_HALVINGS: u32 = 4;
/// How many members a newcomer asks how long they have waited, and how often.
const ASKED_MAX: usize = 4;
const ASKING_TRIES: u32 = 8;

/// Checkpoints that nobody asks for.
#[derive(Clone, Copy, Debug)]
pub struct Scheduling {
    /// From the end of one to the start of the next.
    pub interval: Duration,
    /// Takes one of the cluster with this name, which must have this node, if that has anything to save. Or it says why it could not.
    pub take: fn(&str, NodeId) -> Result<(), String>,
}

pub struct Schedule {
    pub interval: Option<Duration>,
    pub is_sequencer: AtomicBool,
    /// Once the node is a member, whether the cluster has served without it.
    pub has_joined_late: OnceLock<bool>,
    timetable: Mutex<Timetable>,
}

pub struct Timetable {
    /// When the last checkpoint or attempt ended, or else the node started.
    since: Instant,
    /// How long the cluster had waited before that start, until the next checkpoint or attempt.
    head_start: Option<Duration>,
    /// How many attempts have been made since the last checkpoint.
    attempts: u32,
    is_running: bool,
    /// The commands that must not meet a scheduled checkpoint, and when each last said so.
    holds: BTreeMap<JobId, Instant>,
    pub failure: Option<String>,
}

impl Timetable {
    fn new(now: Instant) -> Timetable {
        Timetable {
            since: now,
            head_start: Some(Duration::ZERO),
            attempts: 0,
            is_running: false,
            holds: BTreeMap::new(),
            failure: None,
        }
    }

    /// Returns whether one is under way, which the command must wait for.
    pub fn hold(&mut self, command: JobId, now: Instant) -> bool {
        self.holds.insert(command, now);
        self.is_running
    }

    pub fn release(&mut self, command: JobId) {
        self.holds.remove(&command);
    }

    /// Learns that the cluster has `waited` so long, unless there has been a checkpoint or an attempt since the start.
    pub fn adopt(&mut self, waited: Duration, now: Instant) {
        self.head_start = self.head_start.map(|it| it.max(waited.saturating_sub(now - self.since)));
    }

    pub fn waited(&self, now: Instant) -> Duration {
        (now - self.since).saturating_add(self.head_start.unwrap_or_default())
    }

    pub fn note_checkpoint(&mut self, now: Instant) {
        self.head_start = None;
        (self.since, self.attempts, self.failure) = (now, 0, None);
    }

    fn begin_if_due(&mut self, interval: Duration, is_sequencer: bool, now: Instant) -> bool {
        // A command that was killed never lets go. One that runs renews its hold.
        self.holds.retain(|_, &mut held| now - held < interval.max(STANDSTILL_MAX));
        let halvings =
            self.attempts.checked_sub(1).map_or(0, |repeats| RETRY_HALVINGS.saturating_sub(repeats));
        let waited = self.waited(now);
        self.is_running = is_sequencer && self.holds.is_empty() && waited >= interval / (1 << halvings);
        self.attempts = self.attempts.saturating_add(self.is_running.into());
        self.is_running
    }

    fn end(&mut self, failure: Option<String>, now: Instant) {
        (self.is_running, self.since, self.head_start, self.failure) = (false, now, None, failure);
    }
}

impl Schedule {
    pub fn start(
        scheduling: Option<Scheduling>,
        cluster: Whereabouts,
        own: NodeId,
    ) -> io::Result<Arc<Schedule>> {
        let schedule = Arc::new(Schedule {
            interval: scheduling.map(|it| it.interval),
            is_sequencer: AtomicBool::new(false),
            has_joined_late: OnceLock::new(),
            timetable: Mutex::new(Timetable::new(Instant::now())),
        });
        if let Some(scheduling) = scheduling {
            let schedule = Arc::clone(&schedule);
            std::thread::Builder::new()
                .name("schedule".into())
                .spawn(move || schedule.keep(scheduling, &cluster, own))?;
        }
        Ok(schedule)
    }

    /// Nobody waits for a disk or a network with this lock.
    pub fn timetable(&self) -> MutexGuard<'_, Timetable> {
        self.timetable.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn keep(&self, Scheduling { interval, take }: Scheduling, cluster: &Whereabouts, own: NodeId) {
        let mut tries_left = ASKING_TRIES;
        loop {
            std::thread::sleep(LOOK_INTERVAL);
            if tries_left > 0 && self.has_joined_late.get() == Some(&true) {
                tries_left -= 1;
                let asked = Instant::now();
                if let Some(waited) = longest_wait(cluster) {
                    self.timetable().adopt(waited, asked);
                    tries_left = 0;
                }
            }
            if self.timetable().begin_if_due(interval, self.is_sequencer.load(Relaxed), Instant::now()) {
                let failure = take(&cluster.name().to_string(), own).err();
                failure.iter().for_each(|reason| tracing::warn!(reason, "a scheduled checkpoint has failed"));
                self.timetable().end(failure, Instant::now());
            }
        }
    }
}

/// Without this, nodes that are restarted in turn would put the next checkpoint off for ever.
fn longest_wait(cluster: &Whereabouts) -> Option<Duration> {
    let options = Options { route: Route::Direct, ..Options::default() };
    let mut client = rpc::open(&cluster.name().to_string(), options).ok()?;
    let nodes = match client.description_or_addresses() {
        Ok(description) => description.map.members.iter().map(|member| member.address).collect(),
        Err(addresses) => addresses.to_vec(),
    };
    let requests = nodes.into_iter().take(ASKED_MAX).map(|node| (node, Request::Report));
    let waits = client.ask_each_within(SILENCE_LIMIT, requests).into_iter().filter_map(|it| match it {
        Ok(Response::Reported(report)) => Some(report.saving.waited),
        _ => None,
    });
    // One answer may be its own.
    Some(Vec::from_iter(waits)).filter(|waits| waits.len() > 1)?.into_iter().max()
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_secs(160);

    /// After how many seconds from `now` the next attempt begins.
    fn wait(timetable: &mut Timetable, now: &mut Instant) -> u64 {
        let is_due = |_: &u64| {
            *now += Duration::from_secs(1);
            !timetable.begin_if_due(INTERVAL, false, *now) && timetable.begin_if_due(INTERVAL, true, *now)
        };
        (1..1000).find(is_due).unwrap()
    }

    #[test]
    fn failures_are_tried_again_ever_less_often_until_one_succeeds() {
        let mut now = Instant::now();
        let mut timetable = Timetable::new(now);
        for seconds in [160, 10, 20, 40, 80, 160, 160] {
            assert_eq!(wait(&mut timetable, &mut now), seconds);
            timetable.end(Some("no room".into()), now);
        }
        now += INTERVAL / 2;
        timetable.note_checkpoint(now);
        assert_eq!((wait(&mut timetable, &mut now), timetable.failure), (160, None));
    }

    #[test]
    fn a_command_waits_for_one_that_runs_and_holds_the_next_back_but_not_for_ever() {
        let mut now = Instant::now();
        let mut timetable = Timetable::new(now);
        now += INTERVAL / 2;
        assert!(!timetable.hold(JobId(1), now));
        assert_eq!(wait(&mut timetable, &mut now), 160);
        assert!(timetable.hold(JobId(2), now));
        timetable.end(Some("no room".into()), now);
        assert!(!timetable.begin_if_due(INTERVAL, true, now + INTERVAL / 2));
        timetable.release(JobId(2));
        assert!(timetable.begin_if_due(INTERVAL, true, now + INTERVAL / 2));
    }
}
