//! Adds up the times for which a client was not driven. Several short pauses delay an update as one long one does.

use crate::Time;
use crate::timing::{PAUSE_MAX, PAUSE_MIN};
use std::collections::VecDeque;
use std::ops::Range;

#[derive(Debug, Default)]
pub struct Pauses {
    /// Those that end after `lapsed_before`, oldest first. They are few, since each is long.
    latest: VecDeque<Range<Time>>,
    /// What was handed over before this moment has been paused for too long.
    pub lapsed_before: Time,
}

impl Pauses {
    /// Takes the time between two turns of the engine, and returns whether that has made anything lapse.
    #[inline]
    pub fn note(&mut self, gap: Range<Time>) -> bool {
        if gap.end - gap.start <= PAUSE_MIN {
            return false;
        }
        self.latest.push_back(gap);
        let mut left = PAUSE_MAX;
        for (index, pause) in self.latest.iter().enumerate().rev() {
            if pause.end - pause.start > left {
                self.lapsed_before = pause.end - left;
                self.latest.drain(..index);
                return true;
            }
            left -= pause.end - pause.start;
        }
        false
    }
}
