//! What the process's [stops](crate::stops) mean for one client.
//!
//! Its engine learns of each, and ends the updates that it has. Work that has yet to be submitted, such as the rest of a
//! load, may take hours, and is ended only by a *standstill*: stops that fill most of the promised 2 s.

use crate::Handover;
use crate::stops::Stops;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, stops_that_count};
use farline_protocol::timing::{HARMLESS_PAUSE, PROMISED_SETTLING};
use std::ops::Range;
use std::time::Duration;

/// A client that is busy tells the rest of the process so this often.
const NOTE_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Debug, Default)]
pub(crate) struct Attendance {
    pub last_seen: Time,
    next_note: Time,
    /// The version of the stops that was last counted, and when.
    counted: (u64, Time),
    /// When the latest standstill began.
    standstill: Option<Time>,
}

impl Attendance {
    /// Notes that the client runs, and counts the stops since it last did.
    #[inline]
    pub fn note(&mut self, now: Time, stops: &Stops, engine: &mut ClientEngine) {
        if now >= self.next_note {
            self.next_note = now + NOTE_INTERVAL;
            stops.note(now);
            if stops.version() != self.counted.0 {
                self.count(now, stops, engine);
            }
        }
        self.last_seen = self.last_seen.max(now);
        engine.attend_throughout(now);
    }

    #[cold]
    fn count(&mut self, now: Time, stops: &Stops, engine: &mut ClientEngine) {
        let (_, counted_at) = std::mem::replace(&mut self.counted, (stops.version(), now));
        stops.since(counted_at.saturating_sub(PROMISED_SETTLING), |stops| {
            engine.set_stops(stops_that_count(stops, now).to_vec());
            self.standstill = self.standstill.max(latest_standstill(stops));
        });
    }

    /// Whether work may go on after the stops since its `handover`. If so, the engine may yet end its updates.
    #[inline]
    pub fn admits(&self, handover: Handover, engine: &ClientEngine) -> bool {
        // A hidden pause may have come at any time before it was found.
        self.standstill < Some(handover.at) && engine.hidden_pause_found_at() <= Some(handover.at)
    }
}

fn latest_standstill(stops: &[Range<Time>]) -> Option<Time> {
    (0..stops.len()).rev().map(|first| (stops[first].start, &stops[first..])).find_map(|(start, later)| {
        let near = later.iter().take_while(|stop| stop.start < start + PROMISED_SETTLING);
        (near.map(length).sum::<Duration>() > HARMLESS_PAUSE).then_some(start)
    })
}

fn length(span: &Range<Time>) -> Duration {
    span.end - span.start
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether work is ended by these stops, each a start and a length in milliseconds. It is handed over at 10 s.
    /// The client may have been polled meanwhile, or may have left all the watching to another thread.
    fn is_ended_by(pauses: &[(u64, u64)]) -> bool {
        let [polled, left_alone] = [true, false].map(|is_polled| {
            let (mut attendance, stops, mut engine) =
                (Attendance::default(), Stops::default(), ClientEngine::new(1));
            let is_away =
                |now: &u64| pauses.iter().any(|&(start, length)| start < *now && *now < start + length);
            for now in (0..=60_000).step_by(10).filter(|now| !is_away(now)) {
                if is_polled || now == 60_000 {
                    attendance.note(Time::from_millis(now), &stops, &mut engine);
                } else {
                    stops.note(Time::from_millis(now));
                }
            }
            !attendance.admits(Handover { at: Time::from_secs(10), counts_from: None }, &engine)
        });
        assert_eq!(polled, left_alone);
        polled
    }

    fn stutter(from: u64, count: u64) -> Vec<(u64, u64)> {
        (0..count).map(|index| (from + 250 * index, 240)).collect()
    }

    #[test]
    fn pauses_in_quick_succession_end_work_of_many_updates() {
        assert!(is_ended_by(&[(11_000, 1300)]));
        assert!(is_ended_by(&[(10_000, 1300)]));
        assert!(is_ended_by(&[(11_000, 900), (11_950, 900)]));
        assert!(is_ended_by(&[(11_000, 400), (11_700, 400), (12_400, 400)]));
    }

    #[test]
    fn so_do_brief_stops_that_fill_most_of_the_time() {
        assert!(is_ended_by(&[vec![(11_000, 900)], stutter(11_910, 20)].concat()));
        assert!(is_ended_by(&[stutter(11_000, 4), vec![(12_000, 300)]].concat()));
        assert!(is_ended_by(&stutter(11_000, 5)));
        assert!(!is_ended_by(&[vec![(11_000, 900)], stutter(14_000, 4)].concat()));
        assert!(!is_ended_by(&[vec![(9_000, 900)], stutter(10_010, 4)].concat()));
    }

    #[test]
    fn pauses_that_are_far_apart_or_came_before_do_not() {
        assert!(!is_ended_by(&[]));
        assert!(!is_ended_by(&[(11_000, 900), (20_000, 900), (30_000, 900)]));
        assert!(!is_ended_by(&[(9_000, 1000), (10_100, 900)]));
        assert!(!is_ended_by(&[(5_000, 5000)]));
    }
}
