//! S3: what a worker can say of its steward's clock. The two run on one machine, so they run at one rate, or one stands still.

use crate::Time;
use crate::timing::GAP_MIN;

#[derive(Clone, Copy, Debug)]
pub struct Dating {
    /// The latest reading. The worker has run since the clock showed that.
    pub shown: Time,
    /// The steward's clock showed no less than the first of these when the worker's showed the second. It is the closest such pair.
    closest: (Time, Time),
}

impl Dating {
    /// Of a clock that had `shown` this by `now`.
    pub fn new(shown: Time, now: Time) -> Dating {
        Dating { shown, closest: (shown, now) }
    }

    /// The steward's clock showed no less at this `moment` of the worker's, unless that has stood still since.
    pub fn at_least(self, moment: Time) -> Time {
        (self.closest.0 + moment).saturating_sub(self.closest.1)
    }

    /// Takes a later reading. If it is so far ahead that the worker's clock may have stood still, it returns the one before.
    pub fn learn(&mut self, shown: Time, now: Time) -> Option<Time> {
        let (expected, before) = (self.at_least(now), std::mem::replace(&mut self.shown, shown));
        self.closest = if shown > expected { (shown, now) } else { self.closest };
        (shown > expected + GAP_MIN).then_some(before)
    }
}
