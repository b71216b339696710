//! When the relay writes. All its tuning is here.
//!
//! A machine manages only so many messages a second, however small. While the relay stays within its
//! budget, everything leaves at once. Beyond that, each active socket gets an equal share of the
//! budget, and what arrives between two of its writes leaves together.

use std::time::{Duration, Instant};

/// For all uplinks together. A machine was measured to manage about 20,000 requests and answers a
/// second, and it also has to answer as many as it sends.
pub const UPLINK_WRITES_PER_SECOND: u32 = 8_000;
/// For all local endpoints together. An endpoint's last outstanding answer never waits.
pub const ANSWER_WRITES_PER_SECOND: u32 = 3_000;
/// How far a relay that has been quiet may run ahead of its budget: two rounds to 64 machines.
const BURST_WRITES: u32 = 128;
/// With this much waiting, gathering more would save nothing.
const AMPLE_BYTES: usize = 256 << 10;
/// A socket counts as active if it was written in the last period of this length.
const CENSUS_PERIOD: Duration = Duration::from_millis(50);

const SLOW_GAP_MAX: Duration = Duration::from_millis(30);
static GAP_PERCENT: std::sync::LazyLock<u32> =
    std::sync::LazyLock::new(|| std::env::var("GAP").map_or(0, |v| v.parse().unwrap()));
pub static WRITES: std::sync::LazyLock<u32> =
    std::sync::LazyLock::new(|| std::env::var("WRITES").map_or(8000, |v| v.parse().unwrap()));

/// Times an uplink's round trips, one at a time.
#[derive(Debug, Default)]
pub struct RoundTrip {
    usual: Duration,
    /// When the timed write left, and how many answers come before its first.
    timing: Option<(Instant, usize)>,
    /// The requests that have been written and not answered.
    pub written: usize,
}

impl RoundTrip {
    /// Notes a write, after which `outstanding` requests are unanswered.
    pub fn wrote(&mut self, outstanding: usize, now: Instant) {
        if outstanding > self.written {
            self.timing.get_or_insert((now, self.written));
        }
        self.written = outstanding;
    }

    pub fn answered(&mut self) {
        self.written = self.written.saturating_sub(1);
        match &mut self.timing {
            Some((left, 0)) => {
                self.usual = (3 * self.usual + left.elapsed().min(4 * SLOW_GAP_MAX)) / 4;
                self.timing = None;
            }
            Some((_, before)) => *before -= 1,
            None => {}
        }
    }

    /// The least time between two writes under load.
    pub fn gap(&self) -> Duration {
        (self.usual * *GAP_PERCENT / 100)
            .min(SLOW_GAP_MAX)
            .max((4 * self.usual).min(Duration::from_millis(5)))
    }
}

/// Shares one budget of writes among several sockets.
#[derive(Debug)]
pub struct Pacer {
    /// The time that one write uses up.
    cost: Duration,
    /// The time up to which the budget has been spent. It is never far in the past, nor in the future.
    spent_until: Instant,
    census_started: Instant,
    active_in_this_census: u32,
    active_in_last_census: u32,
}

/// When one socket was last written.
#[derive(Debug, Default)]
pub struct LastWrite(Option<Instant>);

impl Pacer {
    pub fn new(writes_per_second: u32, now: Instant) -> Pacer {
        Pacer {
            cost: Duration::from_secs(1) / writes_per_second,
            spent_until: now,
            census_started: now,
            active_in_this_census: 0,
            active_in_last_census: 0,
        }
    }

    /// How much longer a socket with `waiting_bytes` should wait. Zero means that it should be written.
    pub fn delay(
        &self,
        last: &LastWrite,
        waiting_bytes: usize,
        least_gap: Duration,
        now: Instant,
    ) -> Duration {
        // Half a burst in hand tells a light load from a heavy one that has just paused for breath.
        let is_light = now >= self.spent_until + self.cost * (BURST_WRITES / 2);
        match last.0 {
            Some(last) if !is_light && waiting_bytes < AMPLE_BYTES => {
                let gap = least_gap.max(self.cost * self.active());
                (last + gap).saturating_duration_since(now)
            }
            _ => Duration::ZERO,
        }
    }

    fn active(&self) -> u32 {
        self.active_in_this_census.max(self.active_in_last_census).max(1)
    }

    /// Charges a write to the budget.
    pub fn record(&mut self, last: &mut LastWrite, least_gap: Duration, now: Instant) {
        let unspent = now.saturating_duration_since(self.spent_until).min(self.cost * BURST_WRITES);
        self.spent_until = now - unspent.saturating_sub(self.cost.max(least_gap / self.active()));
        if now >= self.census_started + CENSUS_PERIOD {
            self.active_in_last_census = std::mem::take(&mut self.active_in_this_census);
            self.census_started = now;
        }
        if last.0.replace(now).is_none_or(|before| before < self.census_started) {
            self.active_in_this_census += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers each of 63 sockets something every `interval` for a second. Returns the writes made,
    /// and the offers that had to wait.
    fn offer(interval: Duration) -> (u32, u32) {
        let start = Instant::now();
        let mut pacer = Pacer::new(UPLINK_WRITES_PER_SECOND, start);
        let mut sockets: [LastWrite; 63] = std::array::from_fn(|_| LastWrite::default());
        let (mut writes, mut waits) = (0, 0);
        for step in 1..=Duration::from_secs(1).div_duration_f64(interval) as u32 {
            let now = start + interval * step;
            for socket in &mut sockets {
                if pacer.delay(socket, 100, now).is_zero() {
                    pacer.record(socket, now);
                    writes += 1;
                } else {
                    waits += 1;
                }
            }
        }
        (writes, waits)
    }

    #[test]
    fn a_light_load_never_waits() {
        assert_eq!(offer(Duration::from_millis(20)), (63 * 50, 0));
    }

    #[test]
    fn a_heavy_load_is_held_near_the_budget() {
        let (writes, _) = offer(Duration::from_micros(20));
        assert!(writes.abs_diff(UPLINK_WRITES_PER_SECOND) < UPLINK_WRITES_PER_SECOND / 10, "{writes}");
    }
}
