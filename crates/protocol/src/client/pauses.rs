//! Adds up the times for which a client was not driven. Several short pauses delay an update as one long one does.

use crate::Time;
use crate::timing::{GAP_MIN, PAUSE_MAX, PAUSE_MIN};
use std::collections::VecDeque;
use std::ops::Range;

#[derive(Debug, Default)]
pub struct Pauses {
    /// The latest gaps, oldest first, as far back as it takes for them to add up to the limit.
    latest: VecDeque<Range<Time>>,
    /// What was handed over before this moment has met a pause. Until then, shorter gaps are the caller's ordinary work.
    paused_before: Time,
    /// What was handed over before this moment has been paused for too long.
    pub lapsed_before: Time,
}

impl Pauses {
    /// Takes the time between two turns of the engine, and returns whether that has made anything lapse.
    #[inline]
    pub fn note(&mut self, gap: Range<Time>) -> bool {
        if gap.end - gap.start <= GAP_MIN {
            return false;
        }
        if gap.end - gap.start > PAUSE_MIN {
            self.paused_before = gap.end - PAUSE_MIN;
        }
        self.latest.push_back(gap);
        let mut left = PAUSE_MAX;
        for (index, gap) in self.latest.iter().enumerate().rev() {
            if gap.end - gap.start > left {
                let lapsed_before = self.paused_before.min(gap.end - left);
                self.latest.drain(..index);
                return std::mem::replace(&mut self.lapsed_before, lapsed_before) < lapsed_before;
            }
            left -= gap.end - gap.start;
        }
        false
    }
}
