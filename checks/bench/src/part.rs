//! One machine's share of a run, and what all its steps need.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use farline::Client;
use farline_workers::interruption;

use crate::dataset::Dataset;
use crate::settings::Settings;

/// An operation may fail during a failover, so one that is safe to repeat gets this many tries.
const TRIES: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_secs(2);

pub struct Part<'run> {
    pub cluster: &'run str,
    pub settings: &'run Settings,
    pub number: usize,
    pub dataset: Dataset,
    interrupted: Arc<AtomicBool>,
}

impl<'run> Part<'run> {
    /// From here on, Ctrl-C ends the run in good order. A second one ends it at once.
    pub fn new(cluster: &'run str, settings: &'run Settings, number: usize) -> Result<Self> {
        settings.validate(number)?;
        let interrupted = interruption::by_first_signal()?;
        Ok(Self { cluster, settings, number, dataset: Dataset::new(settings), interrupted })
    }

    pub fn check_interrupt(&self) -> Result<()> {
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }

    /// A client whose calls Ctrl-C ends.
    pub fn connect(&self) -> farline::Result<Client> {
        farline_workers::connect_until(self.cluster, &self.interrupted, Duration::ZERO)
    }

    pub fn retry<T>(&self, mut operation: impl FnMut() -> farline::Result<T>) -> Result<T> {
        for _ in 1..TRIES {
            self.check_interrupt()?;
            match operation() {
                Ok(value) => return Ok(value),
                Err(error) => eprintln!("trying again: {error}"),
            }
            std::thread::sleep(RETRY_PAUSE);
        }
        Ok(operation()?)
    }

    /// Runs `work` on this part's share of the table's ids, where `parts` are all that take one.
    /// It uses a thread for each worker, not the workers, so that their deaths cannot spoil it.
    pub fn in_parallel<T: Send>(
        &self,
        parts: &[usize],
        work: impl Fn(&mut Client, Range<u64>) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let threads = self.settings.workers.max(4);
        let share = self.dataset.record_count.div_ceil((parts.len() * threads) as u64);
        let bound = |index: usize| (index as u64 * share).min(self.dataset.record_count);
        let first = parts.partition_point(|&part| part < self.number) * threads;
        let work = |index| {
            work(&mut self.retry(|| farline_workers::connect(self.cluster))?, bound(index)..bound(index + 1))
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                (first..first + threads).map(|index| scope.spawn(move || work(index))).collect();
            threads.into_iter().map(|thread| thread.join().expect("a thread panicked")).collect()
        })
    }
}
