//! Faults on real processes under load, with what every client sent and got back checked against the
//! promises.
//!
//! One thread, `conductor`, hands operations to `worker` processes and records their replies in `pages`,
//! which the simulator's checker then judges; `waits` judges how long they took. Another thread,
//! `nemesis`, strikes the `machines`, which reach each other through a [`farline_lab::Network`] that it can cut.
//! A third, `watcher`, notes which members trail.

mod burst;
mod conductor;
mod hiccups;
mod machines;
mod nemesis;
mod pages;
mod report;
mod timeline;
mod waits;
mod watcher;
mod worker;

pub use burst::Burst;
pub use machines::NODES_MIN;
pub use report::Report;
pub use timeline::Timeline;
pub use worker::run as run_worker;

use anyhow::{Context, Result};
use conductor::Conductor;
use farline_config::ClusterName;
use farline_protocol::Time;
use farline_workers::Launcher;
use machines::Machines;
use nemesis::Nemesis;
use pages::Pages;
use rustix::process::Pid;
use rustix::time::{ClockId, clock_gettime};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// How many notices may wait for the conductor.
const NOTICES_MAX: usize = 64;

/// What to run.
#[derive(Clone, Debug)]
pub struct Settings {
    /// A local cluster that is running already. Otherwise a temporary one is started.
    pub directory: Option<PathBuf>,
    /// How many nodes the temporary one has.
    pub nodes: usize,
    /// Whether it is founded to wait for all.
    pub waits_for_all: bool,
    /// For how long new faults begin.
    pub duration: Duration,
    /// The source of the faults and of the operations.
    pub seed: u64,
    /// The most that the workers are given, in all.
    pub operations_per_s: u32,
    /// The kinds of fault to choose from. If it is empty, all.
    pub bursts: Vec<Burst>,
    /// Once this is set, no new fault begins.
    pub interrupted: Arc<AtomicBool>,
}

/// Runs to the end, or to the first violation. `launcher` starts the `farline` command as a worker that
/// calls [`run_worker`].
pub fn run(settings: &Settings, launcher: &Launcher) -> Result<Report> {
    let mut random = fastrand::Rng::with_seed(settings.seed);
    let mut machines = match &settings.directory {
        Some(directory) => Machines::adopt(&launcher.program, directory)?,
        None => Machines::start(&launcher.program, settings)?,
    };
    let bursts = Burst::possible(&settings.bursts, machines.network.is_some())?;
    let mut client = machines.client()?;
    let (table, pages) = Pages::create(&mut client, settings, random.fork())?;
    let mut conductor = Conductor::start(settings, launcher, &machines, table.name(), pages)?;

    let (notices, noticed) = std::sync::mpsc::sync_channel(NOTICES_MAX);
    let config_store = ClusterName::Directory(machines.cluster.name().into()).config_store();
    let (nemesis, is_over) = (Nemesis::new(&mut machines, random, notices.clone()), AtomicBool::new(false));
    let outcome = std::thread::scope(|scope| {
        scope.spawn(|| nemesis.run(settings, &bursts));
        scope.spawn(|| watcher::watch(config_store, notices, &is_over));
        let outcome = conductor.run(noticed);
        is_over.store(true, Ordering::Relaxed);
        outcome
    });
    let report = conductor.into_report();
    if report.violations == 0 || settings.directory.is_some() {
        client.drop_table(&table).unwrap_or_else(|error| eprintln!("the table is left behind: {error}"));
    } else {
        let name = format!("farline-chaos-{}-", settings.seed);
        let folder = machines.cluster.directory().keep_logs(&name).context("cannot keep the nodes' logs")?;
        eprintln!("the nodes' logs are in {}", folder.display());
    }
    outcome.map(|()| report)
}

/// The time on a clock that all processes of this machine share.
fn now() -> Time {
    clock_gettime(ClockId::Monotonic).try_into().expect("the clock starts at boot")
}

fn to_pid(pid: u32) -> Result<Pid> {
    Pid::from_raw(pid.try_into()?).context("0 is not a process id")
}
