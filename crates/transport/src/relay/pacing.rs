//! How often the relay writes. [`cadence`](super::cadence) says what follows from that for one uplink.
//!
//! A machine manages only so many messages a second, however small. While the relay stays within its
//! budget, everything leaves at once. Beyond that it writes in *sweeps*: all sockets together, and then
//! none until the sweep is paid for. A trip to many peers then waits for one moment, not for the last
//! of many, and the network's own threads wake once for many messages.
//!
//! What messages cost shows in how long they take. So a sweep never costs more than a multiple of the usual [`RoundTrip`],
//! and a machine whose trips are long sweeps less often. Its link is then the queue (journal/the-slowest-moves.md).

use std::time::{Duration, Instant};

/// For all uplinks together. Each write is answered, and the machine has to answer as many as it sends.
const UPLINK_WRITES_PER_SECOND: u32 = 3_500;
/// Where so many writes in each round trip would be fewer than the budget, that shrinks, but by no more than this factor.
const WRITES_PER_ROUND_TRIP: u32 = 25;
const THRIFT_MAX: u32 = 2;
const ROUND_TRIPS_PER_SWEEP_MAX: f32 = 6.0;
/// For all local endpoints together. An endpoint's last outstanding response never waits.
const RESPONSE_WRITES_PER_SECOND: u32 = 3_000;
const ROUND_TRIPS_PER_RESPONSE_MAX: f32 = 0.125;
/// With this much waiting for a socket, gathering more would save nothing.
pub const AMPLE_BYTES: usize = 256 << 10;
/// How far a relay that has been quiet may run ahead of its budget: two rounds to 64 machines.
const BURST_WRITES: u32 = 128;
/// Silent peers may leave a sweep's responses wanting for good.
const TIMING_MAX: Duration = Duration::from_millis(300);

/// Shares one budget of writes among several sockets.
#[derive(Debug)]
pub struct Pacer {
    /// The time that one write uses up.
    cost: Duration,
    round_trips_max: f32,
    /// The time up to which the budget has been spent. It is never far in the past.
    spent_until: Instant,
}

impl Pacer {
    /// For a relay's requests, with no writes saved up yet.
    pub fn for_uplinks(now: Instant) -> Pacer {
        let cost = Duration::from_secs(1) / UPLINK_WRITES_PER_SECOND;
        Pacer { cost, round_trips_max: ROUND_TRIPS_PER_SWEEP_MAX, spent_until: now }
    }

    /// The same for the responses that it passes back.
    pub fn for_clients(now: Instant) -> Pacer {
        let cost = Duration::from_secs(1) / RESPONSE_WRITES_PER_SECOND;
        Pacer { cost, round_trips_max: ROUND_TRIPS_PER_RESPONSE_MAX, spent_until: now }
    }

    /// How long it is until the next sweep. Zero means now.
    pub fn delay(&self, now: Instant) -> Duration {
        self.spent_until.saturating_duration_since(now)
    }

    /// Charges a sweep to the budget. Each write counts at least `weight` times.
    pub fn record(&mut self, writes: u32, weight: u32, round_trip: &RoundTrip, now: Instant) {
        let earliest = now.checked_sub(self.cost * BURST_WRITES).unwrap_or(now);
        let most = round_trip.usual.map_or(Duration::MAX, |trip| trip.mul_f32(self.round_trips_max));
        let by_trip = round_trip.usual.unwrap_or_default() / WRITES_PER_ROUND_TRIP;
        let cost = by_trip.min(self.cost * THRIFT_MAX).max(self.cost * weight);
        self.spent_until = self.spent_until.max(earliest) + most.min(cost * writes);
    }
}

/// How long it takes until half of the uplinks that owe answers have given them all. Each counts once, however much
/// has piled up on it, so a stalled agent does not space the sweeps to the others.
#[derive(Debug, Default)]
pub struct RoundTrip {
    usual: Option<Duration>,
    /// When the sweep that is being timed left, and for how many more uplinks it waits.
    timing: Option<(Instant, usize)>,
}

/// How many answers the sweep that is being timed still awaits on one uplink.
#[derive(Debug, Default)]
pub struct Awaited(usize);

impl RoundTrip {
    /// Once that is known.
    pub fn usual(&self) -> Option<Duration> {
        self.usual
    }

    /// Times a sweep, unless one is being timed. Each of the `uplinks` comes with how many answers it is owed.
    pub fn time<'a>(&mut self, uplinks: impl Iterator<Item = (&'a mut Awaited, usize)>, now: Instant) {
        if self.timing.is_none_or(|(left, _)| now > left + TIMING_MAX) {
            let mut owing = 0usize;
            for (awaited, owed) in uplinks {
                *awaited = Awaited(owed);
                owing += usize::from(owed > 0);
            }
            self.timing = (owing > 0).then_some((now, owing.div_ceil(2)));
        }
    }

    /// Notes so many `answers` on one uplink, which may end the timing.
    pub fn count(&mut self, Awaited(awaited): &mut Awaited, answers: usize, now: Instant) {
        let is_last = (1..=answers).contains(awaited);
        *awaited = awaited.saturating_sub(answers);
        if is_last && let Some((left, wanted)) = &mut self.timing {
            *wanted -= 1;
            if *wanted == 0 {
                let trip = now - *left;
                self.usual = Some((7 * self.usual.unwrap_or(trip) + trip) / 8);
                self.timing = None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 63 sockets something every `interval` for a second. All answer after `trip`, but for one that never does.
    /// Returns the sweeps made, and the offers that had to wait.
    fn offer(interval: Duration, trip: Duration) -> (u32, u32) {
        let start = Instant::now();
        let (mut pacer, mut round_trip) = (Pacer::for_uplinks(start), RoundTrip::default());
        let (mut sweeps, mut waits, mut uplinks) = (0, 0, [(); 63].map(|()| Awaited::default()));
        for step in 1..=Duration::from_secs(1).div_duration_f64(interval) as u32 {
            let now = start + interval * step;
            if pacer.delay(now).is_zero() {
                pacer.record(63, 1, &round_trip, now);
                round_trip.time(uplinks.iter_mut().zip([1000].into_iter().chain([2; 62])), now);
                uplinks[1..].iter_mut().for_each(|it| round_trip.count(it, 1, now));
                uplinks[1..].iter_mut().for_each(|it| round_trip.count(it, 1, now + trip));
                assert_eq!(round_trip.usual(), Some(trip));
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
    fn long_trips_shrink_the_budget_to_no_less_than_half() {
        for (trip_ms, expected) in [(10, 2_500), (100, UPLINK_WRITES_PER_SECOND / 2)] {
            let writes = 63 * offer(Duration::from_micros(20), Duration::from_millis(trip_ms)).0;
            assert!(writes.abs_diff(expected) < expected / 10, "{trip_ms} ms: {writes}");
        }
    }

    #[test]
    fn a_fast_network_is_not_held_to_the_budget() {
        let sweeps = offer(Duration::from_micros(20), Duration::from_micros(200)).0;
        assert!((4800.0..5400.0).contains(&(sweeps as f32 * ROUND_TRIPS_PER_SWEEP_MAX)), "{sweeps}");
    }
}
