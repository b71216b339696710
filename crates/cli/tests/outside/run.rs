//! One run: a cluster under load, from its start to the history that it leaves.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{env, fs};

use farline::{Options, Route};
use farline_admin::Admin;
use fastrand::Rng;
use rustix::process::Signal;

use crate::cluster::{Cluster, Links, Process, wait_until};
use crate::history::{AUDITORS_LANE, History, now_us, read_journals};
use crate::recorder::{self, RECORDS, Recorder, connect};
use crate::workers::{self, Role};
use crate::{ballast, check};

/// Clients are numbered: the steady workers from 0, then the prober, and then the two of `Role::Snapshots`.
pub const STEADY_WORKERS: u64 = 4;
pub const PROBER: u64 = STEADY_WORKERS;
const CLIENTS_AT_START: u64 = PROBER + 3;
const AUDITOR: u64 = 99;

/// Runs take turns, so that they do not stall each other on a small machine.
static TURN: Mutex<()> = Mutex::new(());

/// Removed unless the run fails.
struct Evidence(PathBuf);

impl Drop for Evidence {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("the journals and the nodes' logs are in {}", self.0.display());
        } else {
            fs::remove_dir_all(&self.0).unwrap();
        }
    }
}

/// Tells the run's threads to end, also if it fails.
struct Over(Arc<AtomicBool>);

impl Drop for Over {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

pub struct Run {
    pub directory: PathBuf,
    pub cluster: Cluster,
    pub random: Rng,
    pub history: History,
    /// By number. The even ones have links of their own, and the odd ones go through a member.
    pub workers: Vec<Option<Process>>,
    /// It ends with how many transfers it made.
    ballast: JoinHandle<u64>,
    /// It ends with the machine's stalls.
    canary: JoinHandle<Vec<Range<u64>>>,
    over: Over,
    _evidence: Evidence,
    _turn: MutexGuard<'static, ()>,
}

impl Run {
    pub fn start(disorder: &'static str, links: Links) -> Run {
        let turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        let seed = env::var("FARLINE_SEED").map_or(fastrand::u64(..), |seed| seed.parse().unwrap());
        println!("FARLINE_SEED={seed}");
        let mut random = Rng::with_seed(seed);
        // In memory if possible, so that a busy disk holds up neither the register nor the journals.
        let roomy = rustix::fs::statvfs("/dev/shm").is_ok_and(|disk| disk.f_bavail * disk.f_frsize > 1 << 30);
        let parent = if roomy { "/dev/shm".into() } else { env::temp_dir() };
        let directory = tempfile::Builder::new().prefix("farline-outside").tempdir_in(parent).unwrap().keep();
        let evidence = Evidence(directory.clone());
        for name in ["cluster", "journals"] {
            fs::create_dir(directory.join(name)).unwrap();
        }
        let mut cluster = Cluster::start(&directory, disorder, links);
        cluster.wait_until_whole();
        recorder::create_table(&mut cluster.client);
        let table = ballast::create_table(&mut cluster.client);

        let over = Over(Arc::default());
        let client = connect(&directory, Options { route: Route::Direct, ..Options::default() });
        let (flag, fork) = (over.0.clone(), random.fork());
        let ballast = thread::spawn(move || ballast::run(client, &table, fork, &flag));
        let flag = over.0.clone();
        let canary = thread::spawn(move || watch_machine(&flag));
        let roles = (0..STEADY_WORKERS).map(|number| Role::Steady { impatient: number >= 2 });
        let workers = (0..)
            .zip(roles.chain([Role::Prober, Role::Snapshots]))
            .map(|(number, role)| Some(workers::spawn(&directory, number, random.u64(..), role)))
            .collect();
        let started = || fs::read_dir(directory.join("journals")).unwrap().count() as u64;
        wait_until("the workers have started", || started() == CLIENTS_AT_START);
        let history = History::default();
        Run {
            directory,
            cluster,
            random,
            history,
            workers,
            ballast,
            canary,
            over,
            _evidence: evidence,
            _turn: turn,
        }
    }

    pub fn sleep_ms(&mut self, range: Range<u64>) {
        thread::sleep(Duration::from_millis(self.random.u64(range)));
    }

    /// Lets the cluster recover and serve for a moment, and returns its members, the sequencer first.
    pub fn recover(&mut self) -> Vec<usize> {
        self.cluster.wait_until_whole();
        self.sleep_ms(100..300);
        self.cluster.wait_until_whole()
    }

    /// Waits until the cluster has set `nodes` aside and serves again. Their fault lasts at least that long,
    /// so that its end cannot be what ends the stall.
    pub fn outlast(&mut self, nodes: &[usize]) {
        self.cluster.wait_until_set_aside(nodes);
        self.cluster.client.snapshot().unwrap();
        self.sleep_ms(200..400);
    }

    pub fn worker(&self, number: u64) -> &Process {
        self.workers[number as usize].as_ref().unwrap()
    }

    pub fn kill_worker(&mut self, number: u64) {
        self.history.absences.push((number, now_us()..u64::MAX));
        self.workers[number as usize] = None;
    }

    /// Keeps a worker stopped while `body` runs.
    pub fn without_worker(&mut self, number: u64, body: impl FnOnce(&mut Run)) {
        let start_us = now_us();
        self.worker(number).signal(Signal::STOP);
        body(self);
        self.worker(number).signal(Signal::CONT);
        self.history.absences.push((number, start_us..now_us()));
    }

    /// Ends the load, and checks every promise. No client may have gone unserved for longer than `limit_us`.
    /// `further` is given the history once it has passed.
    pub fn finish(mut self, limit_us: u64, further: impl FnOnce(&History)) {
        self.recover();
        for worker in self.workers.iter_mut().flatten() {
            drop(worker.0.stdin.take());
            assert!(worker.0.wait().unwrap().success(), "a worker failed");
        }
        drop(self.over);
        let transfers = self.ballast.join().unwrap();
        let mut auditor = Recorder::new(&self.directory, AUDITOR, Options::default());
        auditor.read(AUDITORS_LANE, &Vec::from_iter(0..RECORDS), None);
        auditor.drain();
        let verification = auditor.client.verify(|_| ()).unwrap();
        assert!(verification.differences.is_empty(), "replicas differ: {verification:?}");
        let status = auditor.client.status().unwrap();
        self.cluster.nodes.clear();

        self.history.machine_stalls = self.canary.join().unwrap();
        self.history.operations = read_journals(&self.directory.join("journals"));
        println!("{transfers} transfers, {} epochs, {}", status.epoch, check::summary(&self.history));
        let findings = check::check(&self.history, limit_us);
        for finding in findings.iter().take(10) {
            println!("{:?}: {}", finding.promise, finding.detail);
        }
        assert_eq!(findings.len(), 0, "promises were broken");
        further(&self.history);
    }
}

/// Tells the machine's stalls from the store's. This thread only sleeps, so if it wakes a tenth of a second
/// late, the machine is not running its threads. Such time, and no other, is left out of a wait.
fn watch_machine(over: &AtomicBool) -> Vec<Range<u64>> {
    let mut stalls = Vec::new();
    let mut last_us = now_us();
    while !over.load(Ordering::Relaxed) {
        thread::sleep(Duration::from_millis(5));
        let (due_us, woke_us) = (last_us + 5000, now_us());
        if woke_us > due_us + 100_000 {
            stalls.push(due_us..woke_us);
        }
        last_us = woke_us;
    }
    stalls
}
