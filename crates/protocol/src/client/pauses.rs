//! The times for which a client did not run, and what they mean for the updates that it had in hand.
//!
//! An update that has met a pause must appear within 2 s of its writer's first stop, or never, whatever else holds it up.
//! So it *lapses* when those stops add up to [`PAUSE_MAX`], or when the first of them is [`READY_AGE_MAX`] ago.
//! A gap that is too short for a pause is a first stop only if a pause follows it within [`PAUSE_MAX`].

use crate::Time;
use crate::timing::{GAP_MIN, PAUSE_MAX, PAUSE_MIN, PROMISED_SETTLING, READY_AGE_MAX};
use std::collections::VecDeque;
use std::ops::Range;

#[derive(Clone, Debug)]
struct Gap {
    start: Time,
    end: Time,
    /// Whether it is a pause, or came shortly before one.
    is_stop: bool,
}

/// The gaps between the moments at which a client is known to have run.
#[derive(Clone, Debug, Default)]
pub struct Pauses {
    last_seen: Time,
    /// The latest gaps, oldest first, as far back as it takes for them to add up to the limit.
    latest: VecDeque<Gap>,
    /// What was handed over before this moment has met a pause. Until then, shorter gaps are the caller's ordinary work.
    paused_before: Time,
    /// What was handed over before this moment has had gaps that add up to the limit.
    spent_before: Time,
}

impl Pauses {
    /// Notes that the client has run all the time since it was last seen.
    #[inline]
    pub fn attend_throughout(&mut self, now: Time) {
        self.last_seen = self.last_seen.max(now);
    }

    /// Notes that the client runs.
    #[inline]
    pub fn attend(&mut self, now: Time) {
        let gap = self.last_seen..self.last_seen.max(now);
        self.last_seen = gap.end;
        if gap.end - gap.start > GAP_MIN {
            self.note(gap);
        }
    }

    fn note(&mut self, Range { start, end }: Range<Time>) {
        self.latest.push_back(Gap { start, end, is_stop: false });
        if end - start > PAUSE_MIN {
            self.note_pause(start, end - PAUSE_MIN);
        }
        let mut left = PAUSE_MAX;
        for (index, gap) in self.latest.iter().enumerate().rev() {
            if gap.end - gap.start > left {
                self.spent_before = gap.end - left;
                self.latest.drain(..index);
                return;
            }
            left -= gap.end - gap.start;
        }
    }

    /// What was handed over before `moment` has met a pause.
    pub fn count_as_paused(&mut self, moment: Time) {
        self.note_pause(moment, moment);
    }

    fn note_pause(&mut self, start: Time, met_before: Time) {
        self.paused_before = self.paused_before.max(met_before);
        self.latest.iter_mut().for_each(|gap| gap.is_stop |= gap.end + PAUSE_MAX >= start);
    }

    /// What was handed over before this moment must not be sent any more. It never goes back.
    pub fn lapsed_before(&self, now: Time) -> Time {
        let too_early = now.saturating_sub(READY_AGE_MAX);
        let old_gap = self.latest.iter().rfind(|gap| gap.is_stop && gap.start < too_early);
        let stopped_before = old_gap.map_or(Time::ZERO, |gap| too_early.min(gap.end - GAP_MIN));
        self.paused_before.min(self.spent_before.max(stopped_before))
    }

    /// The moment from which the sequencer must count the 2 s of some updates, if their writer has stopped since the
    /// `oldest` was handed over.
    ///
    /// Gaps that are too short for pauses count as well, in case the writer dies next. But one that runs on must not
    /// lose an update by them, so it withdraws them while its lines can still be taken.
    pub fn first_stop(&self, now: Time, oldest: impl FnOnce() -> Option<Time>) -> Option<Time> {
        // Whatever met a pause that long ago has lapsed, so the updates need not be looked through.
        self.latest.back().filter(|gap| now < gap.end + PROMISED_SETTLING)?;
        let handed_over = oldest()?;
        let is_paused = handed_over < self.paused_before;
        let gap =
            self.latest.iter().find(|gap| gap.end > handed_over + GAP_MIN && (gap.is_stop || !is_paused))?;
        let stop = gap.start.max(handed_over);
        (is_paused || now <= stop + PAUSE_MAX).then_some(stop)
    }
}
