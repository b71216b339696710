//! When one uplink is written: with the sweeps, between them if a request is pressing, and never more often than its
//! share of what the agent at the far end can take.
//!
//! A relay's own budget does not protect a machine on which all the relays meet, as they do on the witnesses. So each
//! agent counts its [`Callers`], and tells them. One relay alone is never held back, however large the cluster is.

use super::pacing::Awaited;
use foldhash::HashMap;
use std::time::{Duration, Instant};

/// An uplink with a pressing request is written between sweeps, but at most this often.
pub const PRESSING_GAP: Duration = Duration::from_millis(7);
/// An uplink that is in use has itself counted this often, and is forgotten if it has not for somewhat longer.
const COUNT_INTERVAL: Duration = Duration::from_millis(100);
const CALLER_MEMORY: Duration = COUNT_INTERVAL.saturating_add(GAP_MAX);
/// So many relays cannot crowd an agent.
const UNPACED_CALLERS_MAX: usize = 16;
/// Each further one lengthens the gap between two writes of all, so that about 8,000 a second reach the agent.
const GAP_PER_CALLER: Duration = Duration::from_micros(125);
/// In a grid only the relays of its row call an agent, and each counts so many times. A witness of so large a cluster has
/// less to spare, and the gap is short all the same.
const GRID_WEIGHT: usize = 6;
/// On a fast network messages are cheap, so it takes so many callers to add a round trip.
const CALLERS_PER_ROUND_TRIP: u32 = 16;
/// A heartbeat that has waited for this long still comes back before it would be sent another way.
const GAP_MAX: Duration = Duration::from_millis(100);
/// No agent counts further.
const CALLERS_MAX: usize = 4096;

/// The relays that are writing to one agent.
#[derive(Debug, Default)]
pub struct Callers {
    /// When each was last counted, by its name.
    counted: HashMap<u64, Instant>,
    next_review: Option<Instant>,
}

impl Callers {
    /// Counts one, and returns how many there are.
    pub fn count(&mut self, name: u64, now: Instant) -> usize {
        if self.next_review.is_none_or(|moment| now >= moment) {
            self.next_review = Some(now + COUNT_INTERVAL / 2);
            self.counted.retain(|_, then| now < *then + CALLER_MEMORY);
        }
        if self.counted.len() < CALLERS_MAX {
            self.counted.insert(name, now);
        }
        self.counted.len()
    }
}

/// What decides when one uplink is written.
#[derive(Debug)]
pub struct Cadence {
    /// Whether a pressing request is among those not yet written.
    pub is_pressing: bool,
    /// How many callers its agent last said that it had.
    pub callers: usize,
    /// Its part in timing the relay's round trips.
    pub awaited: Awaited,
    /// When it was last written, and when last in a sweep.
    pub(super) written: Instant,
    swept: Instant,
    next_count: Instant,
}

impl Cadence {
    /// That of an uplink which has just been opened.
    pub fn new(now: Instant) -> Cadence {
        let awaited = Awaited::default();
        Cadence { is_pressing: false, callers: 0, awaited, written: now, swept: now, next_count: now }
    }

    /// When to write what waits, given when the next `sweep` may be, and the relay's usual `round_trip`.
    pub fn due(&self, sweep: Instant, round_trip: Option<Duration>, is_in_grid: bool) -> Instant {
        let per_caller =
            round_trip.map_or(GAP_PER_CALLER, |it| GAP_PER_CALLER.min(it / CALLERS_PER_ROUND_TRIP));
        let weight = if is_in_grid { GRID_WEIGHT } else { 1 };
        let further_callers = (weight * self.callers.min(CALLERS_MAX)).saturating_sub(UNPACED_CALLERS_MAX);
        let gap = (per_caller * further_callers as u32).min(GAP_MAX);
        // A write between two sweeps must not cost it the second, since every read in that waits for the witnesses.
        let sweep = sweep.max(self.swept + gap);
        if self.is_pressing { sweep.min(self.written + gap.max(PRESSING_GAP)) } else { sweep }
    }

    /// Notes that it is being written, and returns whether it should have itself counted with that.
    pub fn write(&mut self, now: Instant, is_in_sweep: bool) -> bool {
        (self.is_pressing, self.written) = (false, now);
        self.swept = if is_in_sweep { now } else { self.swept };
        let is_due = now >= self.next_count;
        self.next_count = if is_due { now + COUNT_INTERVAL } else { self.next_count };
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many relays, each within its own budget, have a request for one agent in every millisecond. Returns how many
    /// writes reach that in the second second.
    fn writes(relays: usize, round_trip: Duration) -> usize {
        let (start, mut callers, mut writes) = (Instant::now(), Callers::default(), 0);
        let mut uplinks = Vec::from_iter((0..relays).map(|_| Cadence::new(start)));
        for millisecond in 0..2000 {
            let now = start + Duration::from_millis(millisecond);
            for (name, uplink) in (0..).zip(&mut uplinks) {
                uplink.is_pressing |= millisecond % 10 == 0;
                if uplink.due(now, Some(round_trip), false) <= now {
                    writes += usize::from(millisecond >= 1000);
                    if uplink.write(now, true) {
                        uplink.callers = callers.count(name, now);
                    }
                }
            }
        }
        writes
    }

    #[test]
    fn a_few_relays_never_wait() {
        assert_eq!(writes(16, Duration::from_millis(5)), 16_000);
    }

    #[test]
    fn any_crowd_of_relays_shares_one_budget() {
        for relays in [64, 256, 1000] {
            let writes = writes(relays, Duration::from_millis(5));
            assert!((7_000..12_000).contains(&writes), "{relays}: {writes}");
        }
    }

    #[test]
    fn a_crowd_on_a_fast_network_is_not_held_to_that() {
        assert_eq!(writes(64, Duration::from_micros(200)), 64_000);
    }
}
