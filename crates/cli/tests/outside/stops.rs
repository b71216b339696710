//! Writers that stop at each step of a commit on three records, for 300 ms, for 3 s and for good.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use farline::{CommitStep, Options};
use rustix::process::Signal;

use crate::cluster::wait_until;
use crate::history::{LANES, SECOND_US, Stop, now_us};
use crate::recorder::Recorder;
use crate::run::{Run, STEADY_WORKERS};
use crate::workers::{self, BUSY_RECORDS, LANES_PER_WORKER, Role};

/// With `None` the writer is killed.
const PAUSES_US: [Option<u64>; 3] = [Some(300_000), Some(3 * SECOND_US), None];

/// All twelve run at once, each on records of its own.
pub fn stop_writers(run: &mut Run) {
    let directory = &run.directory;
    let cases = (0..CommitStep::ALL.len()).flat_map(|step| PAUSES_US.map(|pause_us| (step, pause_us)));
    let results: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..)
            .zip(cases)
            .map(|(case, (step, pause_us))| scope.spawn(move || stop_one(directory, case, step, pause_us)))
            .collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    for (number, stop) in results {
        run.history.absences.push((number, stop.during_us.clone()));
        run.history.stops.push(stop);
    }
}

/// Returns the writer's number too.
fn stop_one(directory: &Path, case: u64, step: usize, pause_us: Option<u64>) -> (u64, Stop) {
    let (number, rival_number) = (20 + case, 40 + case);
    let lane = STEADY_WORKERS as usize * LANES_PER_WORKER + case as usize * 2;
    let records = [0, 1, 2].map(|offset| BUSY_RECORDS + case * 3 + offset);
    let note =
        |name| fs::read_to_string(directory.join(format!("{name}-{number}"))).ok()?.parse::<u64>().ok();
    let mut rival = Recorder::new(directory, rival_number, Options::default());
    let mut victim = workers::spawn(directory, number, 0, Role::Victim { lane, records, step });
    wait_until("the writer has stopped", || {
        fs::read_to_string(format!("/proc/{}/stat", victim.0.id())).unwrap().contains(") T ")
    });
    let stopped_us = note("stopped").unwrap();

    let (rival_id, woke_us) = thread::scope(|scope| {
        let waker = scope.spawn(|| {
            thread::sleep(Duration::from_micros(pause_us.unwrap_or(0)));
            let woke_us = pause_us.map_or(u64::MAX, |_| now_us());
            victim.signal(if pause_us.is_some() { Signal::CONT } else { Signal::KILL });
            woke_us
        });
        // Both require the first holder, so only one of the two may ever commit.
        let rival_id = rival.update(lane + 1, &records, 3);
        while now_us() < stopped_us + 3 * SECOND_US + 300_000 {
            if !rival.is_busy(LANES + lane) {
                rival.read(LANES + lane, &records, None);
            }
            rival.poll();
            thread::sleep(Duration::from_millis(5));
        }
        rival.drain();
        (rival_id, waker.join().unwrap())
    });
    assert_eq!(victim.0.wait().unwrap().success(), pause_us.is_some());

    let (step, conflicts) = (CommitStep::ALL[step], rival.client.counters().lock_conflicts);
    println!(
        "{step:?}, {pause_us:?} µs: {conflicts} lock conflicts, late writes rejected: {:?}",
        note("rejected")
    );
    // Otherwise the case did not test what it is for.
    if matches!(step, CommitStep::Post | CommitStep::Ready) && pause_us == PAUSES_US[1] {
        assert!(note("rejected").unwrap() > 0, "no late write was rejected after {step:?}");
    }
    (number, Stop { lane, during_us: stopped_us..woke_us, rival: rival_id })
}
