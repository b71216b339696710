//! When one uplink is written: in a sweep, sooner if a request is pressing, and later if its peer is behind.
//!
//! Every relay keeps to a budget, but a machine whose host is busy manages fewer messages than that. If the others went on
//! at their own pace, its queue would grow until the writers' windows were full, and every post waits for it. So a peer that
//! is late with one write gets the next only when it has answered. It then has fewer and larger messages, and a short queue.

use super::pacing::{PRESSING_GAP, experiment};
use std::time::{Duration, Instant};

/// What decides when an uplink is next written. Its requests are numbered in the order in which they leave.
#[derive(Debug)]
pub struct Turns {
    written: Instant,
    /// Whether a pressing request is among those not yet written.
    is_pressing: bool,
    /// The first of those that an agent answers by itself, and so at once.
    first_unwritten: Option<u64>,
    /// Whether they would have left by now, but for the peer.
    is_passed_over: bool,
    /// When the write that is being timed left, and its first such request.
    timed: Option<(Instant, u64)>,
    last_trip: Duration,
    /// What the path takes with no queue.
    least_trip: Option<Duration>,
}

impl Turns {
    /// Those of a new uplink.
    pub fn new(now: Instant) -> Turns {
        Turns {
            written: now,
            is_pressing: false,
            first_unwritten: None,
            is_passed_over: false,
            timed: None,
            last_trip: Duration::ZERO,
            least_trip: None,
        }
    }

    /// Notes a request that is to be written.
    pub fn note_request(&mut self, number: u64, is_pressing: bool, is_rpc: bool) {
        self.is_pressing |= is_pressing;
        self.first_unwritten = self.first_unwritten.or((!is_rpc).then_some(number));
    }

    /// How long it is until the uplink is due, if the next `sweep` is so far off. It is never held for longer than `hold_max`.
    pub fn delay(&mut self, now: Instant, sweep: Duration, hold_max: Duration) -> Duration {
        let left = |gap: Duration| (self.written + gap).saturating_duration_since(now);
        let usual = if self.is_pressing { sweep.min(left(PRESSING_GAP)) } else { sweep };
        let held = if self.is_behind(now) { left(hold_max) } else { Duration::ZERO };
        self.is_passed_over |= usual.is_zero();
        if self.is_passed_over { held } else { usual }
    }

    fn is_behind(&self, now: Instant) -> bool {
        let trip = self.timed.map(|(left, _)| self.last_trip.max(now - left));
        trip.zip(self.least_trip).is_some_and(|(trip, least)| trip > 2 * least + experiment().2)
    }

    /// Notes that all its requests have left.
    pub fn note_write(&mut self, now: Instant) {
        (self.written, self.is_pressing, self.is_passed_over) = (now, false, false);
        self.timed = self.timed.or(self.first_unwritten.take().map(|number| (now, number)));
    }

    /// Notes the response to a request.
    pub fn note_response(&mut self, number: u64, now: Instant) {
        if let Some((left, _)) = self.timed.take_if(|(_, first)| number >= *first) {
            self.last_trip = now - left;
            self.least_trip = Some(self.last_trip.min(self.least_trip.unwrap_or(Duration::MAX)));
        }
    }
}
