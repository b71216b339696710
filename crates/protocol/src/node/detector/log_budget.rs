//! Bounds what a monitor logs of single members and links. Among hundreds of members, one fault can concern them all.

use crate::Time;
use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(5);
const LINES_PER_PERIOD: usize = 100;

#[derive(Clone, Copy, Debug, Default)]
pub struct LogBudget {
    since: Time,
    lines: usize,
}

impl LogBudget {
    /// Begins the next period if it is due, and says how many lines the last has left out.
    pub fn renew(&mut self, now: Time) {
        if now >= self.since + PERIOD {
            if self.lines > LINES_PER_PERIOD {
                tracing::info!(
                    count = self.lines - LINES_PER_PERIOD,
                    "further members or links were suspected"
                );
            }
            *self = LogBudget { since: now, lines: 0 };
        }
    }

    /// Whether one more line may be written.
    pub fn take(&mut self) -> bool {
        self.lines += 1;
        self.lines <= LINES_PER_PERIOD
    }
}
