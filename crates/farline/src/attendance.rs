//! What the process's [stops](crate::stops) mean for one client.
//!
//! Its engine learns of each, and ends the updates that it has. The count kept here ends the work that has been handed
//! over and not yet submitted, such as the rest of a load.

use crate::Handover;
use crate::stops::Stops;
use farline_protocol::Time;
use farline_protocol::client::ClientEngine;
use farline_protocol::timing::{GAP_MIN, PAUSE_MAX, PAUSE_MIN, PROMISED_SETTLING, READY_AGE_MAX};
use std::ops::Range;
use std::time::Duration;

/// A client that is busy tells the rest of the process so this often.
const NOTE_INTERVAL: Duration = Duration::from_millis(5);
/// A transaction takes a turn for each of its reads, so stops add up in it that are too short to delay a commit.
const ABSENCE_MIN: Duration = Duration::from_millis(100);
/// A commit has its line taken within four turns, and the waits for those may each be too short for a pause. Absences that
/// leave no time for that count as a pause themselves.
const ABSENCES_MAX: Duration = READY_AGE_MAX.saturating_sub(PAUSE_MIN.saturating_mul(4));

#[derive(Debug, Default)]
pub(crate) struct Attendance {
    /// The stops until this moment have been counted.
    pub last_seen: Time,
    next_note: Time,
    /// The latest stops of over [`ABSENCE_MIN`], which began within 2 s of each other.
    absences: Vec<Range<Time>>,
    /// The latest moment from which such absences have come to more than [`PAUSE_MAX`], with a pause among them.
    paused_from: Option<Time>,
}

impl Attendance {
    /// Notes that the client runs, and counts the stops since it last did.
    #[inline]
    pub fn note(&mut self, now: Time, stops: &Stops, engine: &mut ClientEngine) {
        if now >= self.next_note {
            self.next_note = now + NOTE_INTERVAL;
            stops.note(now);
            if now > self.last_seen + GAP_MIN {
                stops.within(self.last_seen..now).into_iter().for_each(|stop| self.count(stop, engine));
            }
        }
        self.last_seen = self.last_seen.max(now);
        engine.attend_throughout(now);
    }

    #[cold]
    fn count(&mut self, stop: Range<Time>, engine: &mut ClientEngine) {
        engine.attend_throughout(stop.start);
        engine.attend(stop.end);
        if length(&stop) <= ABSENCE_MIN {
            return;
        }
        self.absences.retain(|earlier| stop.start < earlier.start + PROMISED_SETTLING);
        self.absences.push(stop);
        let (mut sum, mut has_pause) = (Duration::ZERO, false);
        let first = self.absences.iter().rev().find(|absence| {
            sum += length(absence);
            has_pause |= length(absence) > PAUSE_MIN;
            has_pause && sum > PAUSE_MAX
        });
        self.paused_from = self.paused_from.max(first.map(|absence| absence.start));
    }

    /// Whether work may go on after the stops since its `handover`. If so, the engine may yet end its updates.
    #[inline]
    pub fn admit(&self, handover: Handover, stops: &Stops, engine: &mut ClientEngine) -> bool {
        let is_absent_since = self.absences.last().is_some_and(|last| last.end > handover.at);
        if handover.is_one_update && is_absent_since {
            let lengths = stops.within(handover.at..self.last_seen).into_iter().map(|stop| length(&stop));
            if lengths.filter(|&length| length > ABSENCE_MIN).sum::<Duration>() > ABSENCES_MAX {
                engine.count_as_paused(handover.at);
            }
        }
        // A hidden pause may have come at any time before it was found.
        self.paused_from < Some(handover.at) && engine.hidden_pause_found_at() <= Some(handover.at)
    }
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
            !attendance.admit(Handover { at: Time::from_secs(10), is_one_update: false }, &stops, &mut engine)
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
    fn so_do_shorter_stops_beside_a_pause_but_not_by_themselves() {
        assert!(is_ended_by(&[vec![(11_000, 900)], stutter(11_910, 20)].concat()));
        assert!(is_ended_by(&[stutter(11_000, 4), vec![(12_000, 300)]].concat()));
        assert!(!is_ended_by(&stutter(11_000, 100)));
        assert!(!is_ended_by(&[vec![(11_000, 900)], stutter(14_000, 20)].concat()));
        assert!(!is_ended_by(&[vec![(9_000, 900)], stutter(10_010, 20)].concat()));
    }

    #[test]
    fn pauses_that_are_far_apart_or_came_before_do_not() {
        assert!(!is_ended_by(&[]));
        assert!(!is_ended_by(&[(11_000, 900), (20_000, 900), (30_000, 900)]));
        assert!(!is_ended_by(&[(9_000, 1000), (10_100, 900)]));
        assert!(!is_ended_by(&[(5_000, 5000)]));
    }
}
