//! The client processes. Each is this test binary, started again with a role in its environment.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, io, process, thread};

use farline::{CommitStep, Options, Route};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use signal_hook::consts::SIGSTOP;

use crate::cluster::Process;
use crate::history::{LANES, PROBERS_LANE, SNAPSHOT_READERS_LANE, SNAPSHOT_TAKERS_LANE, now_us};
use crate::recorder::{PATIENCE, RECORDS, Recorder};

const ROLE_VARIABLE: &str = "FARLINE_OUTSIDE_ROLE";
pub const LANES_PER_WORKER: usize = 3;
/// The records below this are fought over. The others are left to the writers that stop, and their rivals.
pub const BUSY_RECORDS: u64 = 64;

#[derive(Serialize, Deserialize)]
pub enum Role {
    /// Reads and updates. An impatient one sets deadlines short enough to meet every kind of error.
    Steady { impatient: bool },
    /// Reads only record 0, whose primary is the sequencer, so a sequencer that is cut off could answer alone.
    Prober,
    /// Takes snapshots, and reads at them for a while.
    Snapshots,
    /// Sends one update, and stops itself at a step of the commit.
    Victim { lane: usize, records: [u64; 3], step: usize },
}

/// The worker runs until its standard input is closed.
pub fn spawn(directory: &Path, number: u64, seed: u64, role: Role) -> Process {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", crate::HOST_OF_WORKERS, "--nocapture"]);
    command.env(ROLE_VARIABLE, serde_json::to_string(&(directory, number, seed, role)).unwrap());
    Process(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap())
}

/// Does not return if this process is a worker.
pub fn play_role_if_given() {
    let Ok(text) = env::var(ROLE_VARIABLE) else { return };
    let (directory, number, seed, role): (PathBuf, u64, u64, Role) = serde_json::from_str(&text).unwrap();
    let input = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    let running = || !input.is_finished();
    let route = if number % 2 == 0 { Route::Direct } else { Route::Shared };
    let options = Options { route, ..Options::default() };
    let random = Rng::with_seed(seed);
    match role {
        Role::Steady { impatient } => {
            steady(Recorder::new(&directory, number, options), number as usize, impatient, random, running);
        }
        Role::Prober => probe(Recorder::new(&directory, number, options), random, running),
        Role::Snapshots => snapshots(&directory, number, random, running),
        Role::Victim { lane, records, step } => victim(&directory, number, options, lane, records, step),
    }
    process::exit(0);
}

/// Different records, the low ones far more often.
fn skewed(random: &mut Rng, count: usize) -> Vec<u64> {
    let mut records = Vec::new();
    while records.len() < count {
        let record = (random.f64().powi(2) * BUSY_RECORDS as f64) as u64;
        if !records.contains(&record) {
            records.push(record);
        }
    }
    records
}

fn steady(
    mut recorder: Recorder,
    number: usize,
    impatient: bool,
    mut random: Rng,
    running: impl Fn() -> bool,
) {
    while running() {
        for lane in number * LANES_PER_WORKER..(number + 1) * LANES_PER_WORKER {
            recorder.timeout = match random.u8(..8) {
                0 if impatient => Duration::from_micros(random.u64(..3000)),
                _ if impatient => Duration::from_millis(random.u64(100..600)),
                _ => PATIENCE,
            };
            if !recorder.is_busy(lane) {
                recorder.update(lane, &skewed(&mut random, 3), random.usize(..=3));
            }
            if !recorder.is_busy(LANES + lane) {
                let count = random.usize(1..8);
                recorder.read(LANES + lane, &skewed(&mut random, count), None);
            }
        }
        recorder.poll();
        // Keeps the history small enough to check in a second or two.
        thread::sleep(Duration::from_millis(2));
    }
    recorder.drain();
}

fn probe(mut recorder: Recorder, mut random: Rng, running: impl Fn() -> bool) {
    while running() {
        recorder.timeout = Duration::from_millis(if random.u8(..8) == 0 { 300 } else { 20 });
        recorder.read(PROBERS_LANE, &[0], None);
        recorder.drain();
        thread::sleep(Duration::from_millis(2));
    }
}

/// One client finds each state, kept or free, and another reads at it. Some are read again seconds later.
fn snapshots(directory: &Path, number: u64, mut random: Rng, running: impl Fn() -> bool) {
    let mut taker = Recorder::new(directory, number, Options::default());
    let mut reader = Recorder::new(directory, number + 1, Options::default());
    let all = Vec::from_iter(0..RECORDS);
    let mut states = Vec::new();
    while running() {
        states.push(if random.bool() {
            taker.snapshot(SNAPSHOT_TAKERS_LANE)
        } else {
            let id = taker.read(SNAPSHOT_TAKERS_LANE, &all, None);
            taker.drain();
            (id, taker.last_state.unwrap())
        });
        for age in [0, 1, random.usize(..10), random.usize(..100)] {
            reader.read(
                SNAPSHOT_READERS_LANE,
                &skewed(&mut random, 12),
                states.iter().rev().nth(age).copied(),
            );
            reader.drain();
            thread::sleep(Duration::from_millis(10));
        }
    }
}

/// Leaves the time of its stop in `stopped-N`, and the number of its rejected writes in `rejected-N`.
fn victim(directory: &Path, number: u64, options: Options, lane: usize, records: [u64; 3], step: usize) {
    let mut note = Some(directory.join(format!("stopped-{number}")));
    let hook = move |reached| {
        if let Some(note) = note.take_if(|_| reached == CommitStep::ALL[step]) {
            fs::write(note, now_us().to_string()).unwrap();
            signal_hook::low_level::raise(SIGSTOP).unwrap();
        }
    };
    let options = Options { on_commit_step: Some(Box::new(hook)), ..options };
    let mut recorder = Recorder::new(directory, number, options);
    recorder.update(lane, &records, 3);
    recorder.drain();
    let rejected = recorder.client.counters().late_writes_rejected;
    fs::write(directory.join(format!("rejected-{number}")), rejected.to_string()).unwrap();
}
