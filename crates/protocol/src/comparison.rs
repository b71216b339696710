//! What one reading of another machine's clock says of what that clock shows later.

use crate::Time;
use crate::timing::{DRIFT_ONE_IN, HEARTBEAT_INTERVAL};
use std::time::Duration;

/// Drift could hide 10 ms in this time.
pub const COMPARISON_LIFETIME: Duration = Duration::from_secs(10);
/// A clock that has not answered promptly is asked again after this long.
pub const QUESTION_INTERVAL: Duration = Duration::from_secs(1);

/// When this machine's clock showed `asked`, the other showed no more than `shown`.
#[derive(Clone, Copy, Debug)]
pub struct Comparison {
    pub asked: Time,
    pub shown: Time,
}

impl Comparison {
    /// The most that the other clock can show at `now`, unless this one has stood still.
    pub fn at_most(self, now: Time) -> Time {
        let since = now.saturating_sub(self.asked);
        self.shown + since + since / DRIFT_ONE_IN
    }

    /// Before this, by this machine's clock, the other had not reached `moment`.
    pub fn earliest(self, moment: Time) -> Time {
        let drift = moment.abs_diff(self.shown) / DRIFT_ONE_IN;
        (self.asked + moment).saturating_sub(self.shown + drift)
    }

    /// Whether an answer that had come by `now` is close. A pause could hide in the time that a slow trip took.
    pub fn is_prompt(self, now: Time) -> bool {
        now < self.asked + HEARTBEAT_INTERVAL
    }

    /// The one to keep, of this that had come by `now` and an `earlier` one.
    pub fn or_better(self, earlier: Option<Comparison>, now: Time) -> Comparison {
        earlier.filter(|it| !self.is_prompt(now) && it.at_most(now) < self.at_most(now)).unwrap_or(self)
    }
}
