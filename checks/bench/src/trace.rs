//! What one part's own workers got done, moment by moment. It carries the time of day, so that it can be laid
//! beside faults and beside the other parts' traces.

use std::time::{SystemTime, UNIX_EPOCH};

use serde::Serialize;

use crate::clock::{self, MILLISECOND_NS, SECOND_NS};
use crate::tally::{Tally, Waits};
use crate::worker::Schedule;

pub const TENTH_NS: u64 = SECOND_NS / 10;

/// The timeline of one part. `docs/benchmarks.md` defines each field.
#[derive(Serialize)]
pub struct Trace {
    /// When measuring began, by this machine's clock.
    began_unix_s: f64,
    moves_by_tenth: Vec<u64>,
    /// None for a second in which no move was answered.
    move_p50_ms_by_second: Vec<Option<f64>>,
    longest_ms_by_second: Vec<u64>,
    #[serde(skip)]
    began_ns: u64,
    /// The latest second, and its waits so far. Of earlier ones only the median is kept.
    #[serde(skip)]
    latest: (usize, Waits),
}

impl Trace {
    pub(crate) fn new(schedule: Schedule) -> Self {
        let unix_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        let ahead_s = (schedule.measure_ns as f64 - clock::now_ns() as f64) / SECOND_NS as f64;
        let length_ns = schedule.end_ns - schedule.measure_ns;
        let seconds = length_ns.div_ceil(SECOND_NS) as usize;
        Self {
            began_unix_s: unix_s + ahead_s,
            moves_by_tenth: vec![0; length_ns.div_ceil(TENTH_NS) as usize],
            move_p50_ms_by_second: vec![None; seconds],
            longest_ms_by_second: vec![0; seconds],
            began_ns: schedule.measure_ns,
            latest: Default::default(),
        }
    }

    /// Adds a worker's report. Its waits count towards the median of the second in which it arrived, which
    /// is at most a report's period late and spares the workers a second histogram.
    pub(crate) fn add(&mut self, report: &Tally, now_ns: u64) {
        for (&tenth, moves) in &report.moves_by_tenth {
            if let Some(sum) = self.moves_by_tenth.get_mut(tenth as usize) {
                *sum += moves;
            }
        }
        // What ends after the last second belongs to it, so that a stall that outlasts the run is seen.
        let last = self.longest_ms_by_second.len().saturating_sub(1);
        for (&second, ended) in &report.timeline {
            if let Some(longest) = self.longest_ms_by_second.get_mut(last.min(second as usize)) {
                *longest =
                    (ended.longest_read_ns.max(ended.longest_update_ns) / MILLISECOND_NS).max(*longest);
            }
        }
        let second = (now_ns.saturating_sub(self.began_ns) / SECOND_NS) as usize;
        if second != self.latest.0 {
            self.latest = (second, Waits::default());
        }
        let waits = &mut self.latest.1;
        waits.merge(&report.move_waits);
        if let Some(median) = self.move_p50_ms_by_second.get_mut(second) {
            *median = (waits.operations() > 0).then(|| waits.quantile_ns(0.5) as f64 / MILLISECOND_NS as f64);
        }
    }
}
