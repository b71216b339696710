//! The times for which this process did not run.
//!
//! Any thread may note that it runs. While there is work in hand the [attendant](crate::attendant) does so all the
//! time, so a gap between two notes is then a stop, unless the [lookout](crate::lookout) takes it back. At other times a
//! gap means nothing, and no update can meet it.

use crate::clock::AtomicTime;
use farline_protocol::Time;
use farline_protocol::timing::{CORE_WAIT_MAX, GAP_MIN};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Enough for two minutes of nothing but short stops.
const GAPS_MAX: usize = 1 << 12;

#[derive(Debug, Default)]
pub(crate) struct Stops {
    last_seen: AtomicTime,
    /// Oldest first.
    gaps: Mutex<Vec<Range<Time>>>,
    /// How often that list has changed.
    changes: AtomicU64,
}

impl Stops {
    /// Notes that the process ran at this moment.
    pub fn note(&self, now: Time) {
        if now <= self.last_seen.get() + GAP_MIN {
            return self.last_seen.raise(now);
        }
        // The gap is on the list before any other thread can find the process seen since.
        let mut gaps = self.gaps();
        let last_seen = self.last_seen.get();
        if now > last_seen + GAP_MIN {
            gaps.push(last_seen..now);
            self.changes.fetch_add(1, SeqCst);
        }
        // What is forgotten counts as a stop, which may end an update but cannot let one through.
        if gaps.len() > GAPS_MAX {
            let oldest = gaps.remove(0);
            gaps[0].start = oldest.start;
        }
        self.last_seen.raise(now);
    }

    /// Forgets the waits for a core that have `ended` then, of a process that nothing has stopped `since` a moment.
    pub fn take_back(&self, since: Time, ended: RangeInclusive<Time>, longest: Time) {
        let mut gaps = self.gaps();
        let first = gaps.partition_point(|gap| gap.start < since || gap.end < *ended.start());
        let is_wait = |gap: &mut Range<Time>| ended.contains(&gap.end) && gap.end - gap.start <= longest;
        self.changes.fetch_add(gaps.extract_if(first.., is_wait).count() as u64, SeqCst);
    }

    /// It differs whenever the gaps do.
    #[inline]
    pub fn version(&self) -> u64 {
        self.changes.load(SeqCst)
    }

    /// Shows the gaps that work has met which was handed over at `moment`.
    pub fn since<T>(&self, moment: Time, look: impl FnOnce(&[Range<Time>]) -> T) -> T {
        let gaps = self.gaps();
        look(&gaps[gaps.partition_point(|gap| gap.end <= moment + GAP_MIN)..])
    }

    fn gaps(&self) -> MutexGuard<'_, Vec<Range<Time>>> {
        self.gaps.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whether a busy machine could have kept the process waiting for as long.
pub(crate) fn is_brief(gap: &Range<Time>) -> bool {
    gap.end - gap.start <= CORE_WAIT_MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(start_ms: u64, end_ms: u64) -> Range<Time> {
        Time::from_millis(start_ms)..Time::from_millis(end_ms)
    }

    fn since(stops: &Stops, moment_ms: u64) -> Vec<Range<Time>> {
        stops.since(Time::from_millis(moment_ms), <[_]>::to_vec)
    }

    #[test]
    fn only_the_time_in_which_no_thread_ran_is_a_gap() {
        let stops = Stops::default();
        // One thread's note comes late.
        [20, 40, 60, 500, 55, 520, 900].into_iter().for_each(|now| stops.note(Time::from_millis(now)));
        assert_eq!(since(&stops, 0), [span(60, 500), span(520, 900)]);
        assert_eq!(since(&stops, 100), [span(60, 500), span(520, 900)]);
        assert_eq!(since(&stops, 490), [span(520, 900)]);
    }

    #[test]
    fn only_brief_gaps_are_taken_back_and_only_if_all_of_their_time_is_vouched_for() {
        let stops = Stops::default();
        [100, 200, 600, 700, 800].into_iter().for_each(|now| stops.note(Time::from_millis(now)));
        let version = stops.version();
        stops.take_back(Time::from_millis(50), Time::ZERO..=Time::from_millis(750), CORE_WAIT_MAX);
        assert_eq!(since(&stops, 0), [span(0, 100), span(200, 600), span(700, 800)]);
        assert_ne!(stops.version(), version);
    }

    #[test]
    fn no_stop_is_lost_when_the_list_is_full() {
        let (stops, end_ms) = (Stops::default(), 200 * GAPS_MAX as u64);
        (0..=end_ms).step_by(100).for_each(|now| stops.note(Time::from_millis(now)));
        let gaps = since(&stops, 0);
        assert_eq!(gaps.len(), GAPS_MAX);
        assert_eq!(gaps.iter().map(|gap| gap.end - gap.start).sum::<Time>(), Time::from_millis(end_ms));
    }
}
