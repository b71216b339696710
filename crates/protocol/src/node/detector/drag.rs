//! Whether a member of a large cluster should trail because it cannot take its messages.
//!
//! Such a member never falls silent. Its queue grows until the writers' windows are full, and then every post waits for it.
//! The [delays](crate::node::delays) fade too quickly to show that among shared machines, since they must forgive hiccups.
//! This account does not fade. It adds up what the member costs the others beyond what its trailing would.

use crate::timing::{CHANGE_ALLOWANCE, DELAY_LIMIT, TRAILING_COST};
use std::time::Duration;

/// What it costs to set a member aside and to take it back.
const LIMIT: Duration = CHANGE_ALLOWANCE.saturating_mul(2);

#[derive(Clone, Copy, Debug, Default)]
pub struct Drag {
    lost: Duration,
}

impl Drag {
    /// Notes a response that `took` so long, where a wait for the `rest` is one part of a move, and `other_waits` are the others.
    /// It stands for the whole `interval` between two probes. One long pause says little of the next response.
    pub fn note(&mut self, took: Duration, interval: Duration, rest: Duration, other_waits: Duration) {
        let span = took.min(DELAY_LIMIT).max(interval);
        let gain = span.mul_f64(took.saturating_sub(rest).div_duration_f64(took + other_waits));
        self.lost = (self.lost + gain).saturating_sub(span.mul_f64(TRAILING_COST)).min(LIMIT);
    }

    pub fn is_over_limit(&self) -> bool {
        self.lost >= LIMIT
    }

    /// Starts afresh, and returns whether this may be why the member has been set aside. Monitors differ a little.
    pub fn take_blame(&mut self) -> bool {
        std::mem::take(&mut self.lost) >= LIMIT / 2
    }
}
