//! The times for which this process did not run.
//!
//! Any thread may note that it runs. While there is work in hand the [attendant](crate::attendant) does so all the
//! time, so a gap between two notes is then a stop. At other times a gap means nothing, and no update can meet it.

use crate::clock::AtomicTime;
use farline_protocol::Time;
use farline_protocol::timing::GAP_MIN;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Enough for two minutes of nothing but short stops.
const GAPS_MAX: usize = 1 << 12;

#[derive(Debug, Default)]
pub(crate) struct Stops {
    last_seen: AtomicTime,
    /// Oldest first.
    gaps: Mutex<VecDeque<Range<Time>>>,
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
            gaps.push_back(last_seen..now);
        }
        // What is forgotten counts as a stop, which may end an update but cannot let one through.
        if gaps.len() > GAPS_MAX
            && let Some(oldest) = gaps.pop_front()
        {
            gaps[0].start = oldest.start;
        }
        self.last_seen.raise(now);
    }

    /// The parts of the gaps that lie within `span`, whose end has been noted.
    pub fn within(&self, span: Range<Time>) -> Vec<Range<Time>> {
        let gaps = self.gaps();
        let later = gaps.range(gaps.partition_point(|gap| gap.end <= span.start)..);
        let begun = later.take_while(|gap| gap.start < span.end);
        begun.map(|gap| gap.start.max(span.start)..gap.end.min(span.end)).collect()
    }

    fn gaps(&self) -> MutexGuard<'_, VecDeque<Range<Time>>> {
        self.gaps.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(start_ms: u64, end_ms: u64) -> Range<Time> {
        Time::from_millis(start_ms)..Time::from_millis(end_ms)
    }

    #[test]
    fn only_the_time_in_which_no_thread_ran_is_a_gap() {
        let stops = Stops::default();
        // One thread's note comes late.
        [20, 40, 60, 500, 55, 520, 900].into_iter().for_each(|now| stops.note(Time::from_millis(now)));
        assert_eq!(stops.within(span(0, 900)), [span(60, 500), span(520, 900)]);
        assert_eq!(stops.within(span(100, 600)), [span(100, 500), span(520, 600)]);
        assert_eq!(stops.within(span(500, 520)), []);
    }

    #[test]
    fn no_stop_is_lost_when_the_list_is_full() {
        let (stops, end_ms) = (Stops::default(), 200 * GAPS_MAX as u64);
        (0..=end_ms).step_by(100).for_each(|now| stops.note(Time::from_millis(now)));
        let gaps = stops.within(span(0, end_ms));
        assert_eq!(gaps.len(), GAPS_MAX);
        assert_eq!(gaps.iter().map(|gap| gap.end - gap.start).sum::<Time>(), Time::from_millis(end_ms));
    }
}
