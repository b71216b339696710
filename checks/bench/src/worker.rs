//! A worker process: what it and its parent say to each other, and its loop.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use farline_workers::Parent;
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND_NS, SECOND_NS};
use crate::dataset::Dataset;
use crate::driver::Driver;
use crate::grapevine::{self, Grapevine};
use crate::moves::Moves;
use crate::probes::Probes;
use crate::scramble::mix;
use crate::settings::Settings;
use crate::tally::Tally;

/// How long answers are awaited after the end: a little more than a failover may take.
pub const DRAIN_NS: u64 = 6 * SECOND_NS;
/// A worker that is killed takes at most this much of its figures with it.
const REPORT_PERIOD_NS: u64 = 100 * MILLISECOND_NS;
/// The longest that a poll may keep a probe or an open loop's arrival from starting. Waking for every arrival
/// would cost more than the arrival, whose wait still runs from when it was due.
const POLL_MAX_NS: u64 = MILLISECOND_NS;
/// A commit takes several trips, and each waits for a poll. Polling more often makes messages too small.
const ANSWERS_PER_POLL: usize = 500;
/// So many have their memory prefetched together.
const ANSWERS_PER_BURST: usize = 25;

#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub cluster: String,
    /// The start of the run's tables' names.
    pub run: String,
    pub settings: Settings,
    /// Its number over all parts. Readers of large sets come after the workers that move.
    pub worker: usize,
    /// Set if it does nothing but read the set of this size.
    pub set_size: Option<u64>,
    pub log: PathBuf,
    /// Any node's address, to tell which interface the other workers can reach.
    pub node: SocketAddr,
}

/// When the warm-up starts, when measuring starts, and when it ends.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Schedule {
    pub start_ns: u64,
    pub measure_ns: u64,
    pub end_ns: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    Prepare(Assignment),
    Start { schedule: Schedule, workers: Vec<SocketAddr> },
}

#[derive(Serialize, Deserialize)]
pub enum WorkerReport {
    Ready(SocketAddr),
    Counted(Box<Tally>),
}

/// Runs as one of the workers that [`crate::run`] starts.
pub fn run_worker() -> Result<()> {
    let mut parent = Parent::<Order, WorkerReport>::attach()?;
    let Order::Prepare(assignment) = parent.receive()? else { bail!("a worker was started unprepared") };
    work(&mut parent, &assignment).with_context(|| format!("worker {}", assignment.worker))
}

fn work(parent: &mut Parent<Order, WorkerReport>, assignment: &Assignment) -> Result<()> {
    let Assignment { settings, worker, .. } = assignment;
    let dataset = Dataset::new(settings);
    let mut driver = Driver::connect(assignment, &dataset)?;
    let socket =
        grapevine::open_socket(assignment.node).context("cannot open a socket for acknowledgements")?;
    parent.send(&WorkerReport::Ready(socket.local_addr()?))?;

    let Order::Start { schedule, workers } = parent.receive()? else { bail!("a worker was prepared twice") };
    driver.start(schedule);
    let mut random = Rng::with_seed(mix(settings.seed) ^ *worker as u64);
    let mut probes =
        Probes::new(assignment, schedule.start_ns, Grapevine::new(socket, workers), random.fork());
    let mut moves = assignment
        .set_size
        .is_none()
        .then(|| Moves::new(settings, &dataset, *worker, schedule.start_ns, random));

    // All that a blocking call has returned is taken before the next is made.
    let bursts_per_poll = if settings.calls { usize::MAX } else { ANSWERS_PER_POLL / ANSWERS_PER_BURST };
    let mut report_ns = driver.now_ns;
    loop {
        if let Some(moves) = &mut moves {
            moves.start_due(&mut driver)?;
            if !driver.is_running() {
                moves.abandon_backlog(&mut driver, schedule.end_ns);
            }
        }
        probes.start_due(&mut driver)?;
        if !driver.is_running() && (driver.is_idle() || driver.now_ns > schedule.end_ns + DRAIN_NS) {
            driver.abandon()?;
            return parent.send(&WorkerReport::Counted(Box::new(driver.take_tally())));
        }
        // A violation is reported at once, so that it cannot die with this process.
        if driver.now_ns >= report_ns || !driver.tally.findings.is_empty() {
            parent.send(&WorkerReport::Counted(Box::new(driver.take_tally())))?;
            report_ns = driver.now_ns + REPORT_PERIOD_NS;
        }

        driver.poll(driver.now_ns + POLL_MAX_NS)?;
        for _ in 0..bursts_per_poll {
            for tag in driver.take_completions(ANSWERS_PER_BURST) {
                moves.iter().for_each(|moves| moves.prefetch(tag));
            }
            let mut answers = 0;
            while let Some((tag, answer)) = driver.next_answer()? {
                answers += 1;
                match &mut moves {
                    Some(moves) if tag < settings.window => moves.answer(&mut driver, tag, answer)?,
                    _ => probes.answer(&mut driver, tag, answer),
                }
            }
            if answers < ANSWERS_PER_BURST {
                break;
            }
        }
    }
}
