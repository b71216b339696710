//! How often the relay writes. [`cadence`](super::cadence) says what follows from that for one uplink.
//!
//! A machine manages only so many messages a second, however small. While the relay stays within its
//! budget, everything leaves at once. Beyond that it writes in *sweeps*: all sockets together, and then
//! none until the sweep is paid for. A trip to many peers then waits for one moment, not for the last
//! of many, and the network's own threads wake once for many messages.

use std::time::{Duration, Instant};

/// For all uplinks together. Each write is answered, and the machine has to answer as many as it sends.
pub const UPLINK_WRITES_PER_SECOND: u32 = 3_500;
/// For all local endpoints together. An endpoint's last outstanding response never waits.
pub const RESPONSE_WRITES_PER_SECOND: u32 = 3_000;
/// With this much waiting for a socket, gathering more would save nothing.
pub const AMPLE_BYTES: usize = 256 << 10;
/// How far a relay that has been quiet may run ahead of its budget: two rounds to 64 machines.
const BURST_WRITES: u32 = 128;
/// On a fast network messages are cheap, so sweeps are at most this many round trips apart.
const ROUND_TRIPS_PER_SWEEP_MAX: u32 = 6;
/// Silent peers may leave a sweep's responses wanting for good.
const TIMING_MAX: Duration = Duration::from_millis(300);

/// Shares one budget of writes among several sockets.
#[derive(Debug)]
pub struct Pacer {
    /// The time that one write uses up.
    cost: Duration,
    /// The time up to which the budget has been spent. It is never far in the past.
    spent_until: Instant,
    round_trip: Option<Duration>,
    /// When the sweep that is being timed left, and for how many more responses it waits.
    timing: Option<(Instant, usize)>,
}

impl Pacer {
    /// With no writes saved up yet.
    pub fn new(writes_per_second: u32, now: Instant) -> Pacer {
        let cost = Duration::from_secs(1) / writes_per_second;
        Pacer { cost, spent_until: now, round_trip: None, timing: None }
    }

    /// How long it is until the next sweep. Zero means now.
    pub fn delay(&self, now: Instant) -> Duration {
        self.spent_until.saturating_duration_since(now)
    }

    /// How long it usually takes for half of the requests under way to be answered, once that is known.
    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// Charges a sweep to the budget.
    pub fn record(&mut self, writes: u32, now: Instant) {
        let earliest = now.checked_sub(self.cost * BURST_WRITES).unwrap_or(now);
        let most = self.round_trip.map_or(Duration::MAX, |trip| trip * ROUND_TRIPS_PER_SWEEP_MAX);
        self.spent_until = self.spent_until.max(earliest) + most.min(self.cost * writes);
    }

    /// Times a sweep that has left `outstanding` requests under way, unless one is being timed. Those on uplinks
    /// that are [held](super::arrears) are to be left out, or one stalled agent would space the sweeps to all the others.
    pub fn time(&mut self, outstanding: usize, now: Instant) {
        self.timing.take_if(|(left, _)| now > *left + TIMING_MAX);
        self.timing = self.timing.or((outstanding > 0).then_some((now, outstanding.div_ceil(2))));
    }

    /// Notes answers that have come, which may end the timing of a sweep.
    pub fn count_responses(&mut self, responses: usize, now: Instant) {
        let Some((left, wanted)) = &mut self.timing else { return };
        *wanted = wanted.saturating_sub(responses);
        if *wanted == 0 {
            let trip = now - *left;
            self.round_trip = Some((7 * self.round_trip.unwrap_or(trip) + trip) / 8);
            self.timing = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 63 sockets something every `interval` for a second, and answers after `round_trip`.
    /// Returns the sweeps made, and the offers that had to wait.
    fn offer(interval: Duration, round_trip: Duration) -> (u32, u32) {
        let start = Instant::now();
        let mut pacer = Pacer::new(UPLINK_WRITES_PER_SECOND, start);
        let (mut sweeps, mut waits) = (0, 0);
        for step in 1..=Duration::from_secs(1).div_duration_f64(interval) as u32 {
            let now = start + interval * step;
            if pacer.delay(now).is_zero() {
                pacer.record(63, now);
                pacer.time(63, now);
                pacer.count_responses(63, now + round_trip);
                sweeps += 1;
            } else {
                waits += 1;
            }
        }
        (sweeps, waits)
    }

    #[test]
    fn a_light_load_never_waits() {
        assert_eq!(offer(Duration::from_millis(20), Duration::from_millis(5)), (50, 0));
    }

    #[test]
    fn a_heavy_load_is_held_near_the_budget() {
        let writes = 63 * offer(Duration::from_micros(20), Duration::from_millis(5)).0;
        assert!(writes.abs_diff(UPLINK_WRITES_PER_SECOND) < UPLINK_WRITES_PER_SECOND / 10, "{writes}");
    }

    #[test]
    fn a_fast_network_is_not_held_to_the_budget() {
        let sweeps = offer(Duration::from_micros(20), Duration::from_micros(200)).0;
        assert!((800..900).contains(&sweeps), "{sweeps}");
    }
}
