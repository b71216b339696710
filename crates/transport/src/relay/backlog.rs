//! Holds an uplink's writes back while the machine at its far end cannot take them.
//!
//! Every relay keeps to a budget, but a machine whose host is busy manages fewer messages than that. If the others went on
//! at their own pace, its queue would grow until the writers' windows were full, and every post waits for it. So a peer that
//! is far behind with one write gets the next only when it has answered. It then has fewer and larger messages.

use std::time::{Duration, Instant};

/// A peer is behind when a write takes this much longer than twice its quickest. Holding back at each shorter hiccup
/// costs more than it gains (journal/saturated-machines.md).
const BEHIND_BY: Duration = Duration::from_millis(45);
/// It is still written to this often, so that a heartbeat need not go another way.
const HOLD_MAX: Duration = Duration::from_millis(150);
/// In a smaller cluster a machine has few relays to hear from, and is soon set aside if it is late.
const HELD_FROM_UPLINKS: usize = 17;

/// What one uplink's peer owes. Its requests are numbered in the order in which they leave.
#[derive(Debug, Default)]
pub struct Backlog {
    written: Option<Instant>,
    /// The first request that has yet to be written, and that an agent answers by itself.
    first_unwritten: Option<u64>,
    /// Whether those would have left by now, but for the peer.
    is_passed_over: bool,
    /// When the write that is being timed left, and its first such request.
    timed: Option<(Instant, u64)>,
    last_trip: Duration,
    /// The first such request of the last write, until that or a later one has been answered.
    awaited: Option<u64>,
    /// What the path takes with no queue.
    least_trip: Option<Duration>,
}

impl Backlog {
    /// Notes a request that is to be written. An RPC is not one, since its node may take long on purpose.
    pub fn note_request(&mut self, number: u64) {
        self.first_unwritten.get_or_insert(number);
    }

    /// When to write what would otherwise be `due` then, at a relay with so many `uplinks`.
    pub fn put_off(&mut self, now: Instant, due: Instant, uplinks: usize) -> Instant {
        self.is_passed_over |= due <= now;
        let is_held = uplinks >= HELD_FROM_UPLINKS && self.is_behind(now);
        let held_until = self.written.filter(|_| is_held).map_or(now, |written| written + HOLD_MAX);
        if self.is_passed_over { held_until } else { due }
    }

    fn is_behind(&self, now: Instant) -> bool {
        let trip = self.last_trip.max(self.timed.map_or(Duration::ZERO, |(left, _)| now - left));
        self.awaited.and(self.least_trip).is_some_and(|least| trip > 2 * least + BEHIND_BY)
    }

    /// Notes that all its requests have left.
    pub fn note_write(&mut self, now: Instant) {
        (self.written, self.is_passed_over) = (Some(now), false);
        self.awaited = self.first_unwritten.or(self.awaited);
        self.timed = self.timed.or(self.first_unwritten.take().map(|number| (now, number)));
    }

    /// Notes the response to a request, and returns whether that may have ended a hold.
    pub fn note_response(&mut self, number: u64, now: Instant) -> bool {
        if let Some((left, _)) = self.timed.take_if(|(_, first)| number >= *first) {
            self.last_trip = now - left;
            self.least_trip = Some(self.last_trip.min(self.least_trip.unwrap_or(Duration::MAX)));
        }
        self.awaited.take_if(|first| number >= *first);
        self.is_passed_over
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// So many relays sweep every 18 ms, to a machine that takes `cost_us` for each write and is `distance_ms` away.
    /// Returns the writes of the last five seconds, and their longest trip in milliseconds.
    fn sweep(relays: usize, cost_us: u64, distance_ms: u64) -> (usize, u128) {
        let start = Instant::now();
        let mut backlogs = Vec::from_iter((0..relays).map(|_| Backlog::default()));
        let (mut answers, mut busy_until) = (VecDeque::<(Instant, usize, u64)>::new(), start);
        let (mut writes, mut longest) = (0, 0);
        for ms in 0..10_000 {
            let now = start + Duration::from_millis(ms);
            while let Some((_, relay, number)) = answers.pop_front_if(|it| it.0 <= now) {
                backlogs[relay].note_response(number, now);
            }
            for (relay, backlog) in backlogs.iter_mut().enumerate() {
                backlog.note_request(ms);
                let sweep = now + Duration::from_millis(17 - (ms + relay as u64) % 18);
                if backlog.put_off(now, sweep, relays) <= now {
                    backlog.note_write(now);
                    busy_until = busy_until.max(now) + Duration::from_micros(cost_us);
                    let answered = busy_until + Duration::from_millis(distance_ms);
                    answers.push_back((answered, relay, ms));
                    if ms >= 5_000 {
                        (writes, longest) = (writes + 1, longest.max((answered - now).as_millis()));
                    }
                }
            }
        }
        (writes, longest)
    }

    #[test]
    fn a_machine_that_takes_half_of_the_writes_is_kept_busy_and_has_a_short_queue() {
        let (writes, longest) = sweep(63, 570, 2);
        assert!(writes > 8_500 && longest < 130, "{writes} writes, {longest} ms");
    }

    #[test]
    fn one_that_keeps_up_misses_no_sweep_however_far_away_it_is() {
        for distance_ms in [2, 300] {
            assert_eq!(sweep(54, 100, distance_ms).0, 54 * 5_000 / 18);
        }
    }

    #[test]
    fn a_small_cluster_is_never_held() {
        assert!(sweep(16, 5_000, 2).0 >= 16 * (5_000 / 18));
    }
}
