//! Runs many seeds on several threads, and adds their reports up.

use super::{Counts, Report, Violation};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

/// A node reserves some 100 GiB of addresses, and a process has 128 TiB.
const THREADS_MAX: usize = 16;
/// Violations are too rare to compare two designs by, so the near misses are counted too.
const NEAR_MISSES: [(Duration, &str); 2] = [
    (Duration::from_secs(3), "slack: runs with a stall over 3 s"),
    (Duration::from_secs(4), "slack: runs with a stall over 4 s"),
];

/// The sum of many runs.
#[derive(Debug, Default)]
pub struct Summary {
    /// How many there were.
    pub runs: u64,
    /// The seeds that broke a promise, and how.
    pub violations: BTreeMap<u64, Violation>,
    /// Their operations, faults and rare branches.
    pub counts: Counts,
    /// Their simulated time.
    pub simulated: Duration,
    /// The longest stall of any, and its seed.
    pub longest_stall: (Duration, u64),
}

impl Summary {
    fn add(&mut self, report: Report) {
        self.runs += 1;
        self.violations.extend(report.violation.map(|violation| (report.seed, violation)));
        report.counts.into_iter().for_each(|(what, times)| *self.counts.entry(what).or_default() += times);
        for (_, what) in NEAR_MISSES.into_iter().filter(|&(least, _)| report.longest_stall > least) {
            *self.counts.entry(what.into()).or_default() += 1;
        }
        self.simulated += report.simulated;
        self.longest_stall = self.longest_stall.max((report.longest_stall, report.seed));
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, times)| writeln!(formatter, "{times:>14}  {what}"))?;
        self.violations
            .iter()
            .try_for_each(|(seed, violation)| writeln!(formatter, "seed {seed}: {violation}"))?;
        let (runs, hours, (stall, seed)) =
            (self.runs, self.simulated.as_secs_f64() / 3600.0, self.longest_stall);
        write!(
            formatter,
            "{runs} runs, {hours:.1} simulated hours, longest stall {stall:.2?} (seed {seed}), "
        )?;
        write!(formatter, "{} violations", self.violations.len())
    }
}

/// Gives each seed, or script, to `run`, on up to `threads` threads. It starts no more once `violations_max` have failed.
pub fn sweep<Seed>(
    seeds: impl Iterator<Item = Seed> + Send,
    threads: usize,
    violations_max: usize,
    run: impl Fn(Seed) -> Report + Sync,
) -> Summary {
    let shared = Mutex::new((seeds, Summary::default()));
    // A thread hands in its last report, and gets its next seed.
    let exchange = |report: Option<Report>| {
        let (seeds, summary) = &mut *shared.lock().unwrap_or_else(PoisonError::into_inner);
        report.into_iter().for_each(|report| summary.add(report));
        seeds.next().filter(|_| summary.violations.len() < violations_max)
    };
    std::thread::scope(|scope| {
        for _ in 0..threads.min(THREADS_MAX) {
            scope.spawn(|| {
                let mut last = None;
                while let Some(seed) = exchange(last) {
                    last = Some(run(seed));
                }
            });
        }
    });
    shared.into_inner().unwrap_or_else(PoisonError::into_inner).1
}
