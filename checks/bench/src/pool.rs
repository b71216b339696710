//! One part's worker processes, from their start to the last of their reports.

use std::fs::File;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::process::ExitStatusExt;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use farline_workers::{Event, Launcher, Workers};
use rustix::fs::{MemfdFlags, memfd_create};
use signal_hook::consts::{SIGKILL, SIGTERM};

use crate::clock::{self, MILLISECOND_NS, SECOND_NS};
use crate::intent_log::Page;
use crate::part::Part;
use crate::tally::{Count, Tally};
use crate::trace::Trace;
use crate::worker::{Assignment, DRAIN_NS, Order, Schedule, WorkerReport};

const WAIT_MAX: Duration = Duration::from_millis(50);
/// A worker that is still there this long after its time is up has been stopped, and is killed.
const GRACE_NS: u64 = 2 * SECOND_NS;
/// The store promises that a dead writer's updates are in or out for good within 2 s.
const SETTLING_NS: u64 = 2100 * MILLISECOND_NS;

pub struct Pool<'run> {
    part: &'run Part<'run>,
    workers: Workers<Order, WorkerReport>,
    /// By child: the worker's number over all parts, and the file in which it keeps its intent log.
    logs: Vec<(usize, File)>,
}

/// What a part's workers leave behind.
pub struct Remains {
    pub tally: Tally,
    pub trace: Trace,
    /// Each worker's number and intent log.
    pub logs: Vec<(usize, Vec<Page>)>,
}

impl<'run> Pool<'run> {
    /// Starts the workers and waits until all have connected. Returns the addresses of those that move.
    pub fn prepare(
        part: &'run Part,
        launcher: &Launcher,
        run: &str,
        node: SocketAddr,
    ) -> Result<(Self, Vec<SocketAddr>)> {
        let settings = part.settings;
        let movers = (0..settings.workers).map(|index| (part.number * settings.workers + index, None));
        let readers = (settings.set_sizes().enumerate())
            .map(|(index, size)| (settings.all_workers() + index, Some(size)))
            .filter(|&(worker, _)| settings.part_of(worker) == part.number);
        let roles: Vec<(usize, Option<u64>)> = movers.chain(readers).collect();

        let mut workers = Workers::spawn(launcher, roles.len())?;
        let mut logs = Vec::new();
        for (child, &(worker, set_size)) in roles.iter().enumerate() {
            // The file has no name, so nothing is left behind however the run ends.
            let file = File::from(memfd_create("farline-intent-log", MemfdFlags::CLOEXEC)?);
            let log = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd()).into();
            logs.push((worker, file));
            let (cluster, run, settings) = (part.cluster.to_owned(), run.to_owned(), settings.clone());
            let assignment = Assignment { cluster, run, settings, worker, set_size, log, node };
            workers.send(child, &Order::Prepare(assignment))?;
        }

        let mut addresses = vec![None; roles.len()];
        while addresses.contains(&None) {
            let event = workers.receive(WAIT_MAX)?;
            part.check_interrupt()?;
            match event {
                Some((child, Event::Report(WorkerReport::Ready(address)))) => {
                    addresses[child] = Some(address)
                }
                Some((child, _)) => bail!("worker {} ended before the run began", roles[child].0),
                None => {}
            }
        }
        Ok((Self { part, workers, logs }, addresses.into_iter().flatten().take(settings.workers).collect()))
    }

    /// Runs the load to its end, and waits until no update can still be on its way in.
    pub fn run(mut self, schedule: Schedule, addresses: Vec<SocketAddr>) -> Result<Remains> {
        let start = Order::Start { schedule, workers: addresses };
        for child in 0..self.workers.count() {
            self.workers.send(child, &start)?;
        }
        let mut tally = Tally::default();
        let mut trace = Trace::new(schedule);
        let mut running = self.workers.count();
        let mut announced = false;
        while running > 0 {
            let now_ns = clock::now_ns();
            if !announced && now_ns >= schedule.measure_ns {
                eprintln!("measuring");
                announced = true;
            }
            if now_ns > schedule.end_ns + DRAIN_NS + GRACE_NS {
                (0..self.workers.count()).for_each(|child| self.workers.kill(child));
            }
            let event = self.workers.receive(if announced { WAIT_MAX } else { Duration::from_millis(1) })?;
            self.part.check_interrupt()?;
            match event {
                Some((_, Event::Report(WorkerReport::Counted(more)))) => {
                    trace.add(&more, clock::now_ns());
                    tally.merge(*more);
                }
                Some((child, Event::Exited(status))) => {
                    running -= 1;
                    if !status.success() {
                        let worker = self.logs[child].0;
                        // One that was killed is a fault to survive; one that crashed is a bug.
                        ensure!(
                            matches!(status.signal(), Some(SIGKILL | SIGTERM)),
                            "worker {worker} failed: {status}"
                        );
                        eprintln!("worker {worker} was killed; the run goes on");
                        tally[Count::WorkersLost] += 1;
                    }
                }
                Some((_, Event::Report(WorkerReport::Ready(_)))) | None => {}
            }
        }

        let read = |(worker, file): &(usize, File)| Ok((*worker, Page::read_all(file)?));
        let logs = self.logs.iter().map(read).collect::<Result<Vec<_>>>()?;
        if logs.iter().flat_map(|(_, pages)| pages).any(Page::has_doubts) {
            std::thread::sleep(Duration::from_nanos(SETTLING_NS));
        }
        Ok(Remains { tally, trace, logs })
    }
}
