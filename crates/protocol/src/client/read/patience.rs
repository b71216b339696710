//! How long a round goes on following version chains, before it takes its state for too old.

use super::policy::{SLOW_TRIP, SLOW_TRIPS_MAX, UNTIMED_TRIPS};
use crate::Time;
use crate::timing::VERSION_CHAIN_MAX;
use farline_verbs::gather::HOPS_MAX;
use std::time::Duration;

/// What it takes to read again, with the links or with a pin.
const TRIPS_OF_ANOTHER_TRY: u64 = 2;

/// Whether a way back through so many `cuts` would outlast a round's patience, and another try, if each request takes a `trip`.
pub fn is_too_far(cuts: u64, trip: Duration) -> bool {
    let trips = cuts.div_ceil(HOPS_MAX.into());
    trips > TRIPS_OF_ANOTHER_TRY && trip.as_nanos() * u128::from(trips) > VERSION_CHAIN_MAX.as_nanos()
}

#[derive(Debug, Default)]
pub struct Patience {
    /// How many trips the round has made, and when the last untimed one ended.
    pub trips: u32,
    timed_from: Time,
    /// How many of the untimed ones were slow.
    slow_trips: u32,
}

impl Patience {
    pub fn new(now: Time) -> Patience {
        Patience { trips: 0, timed_from: now, slow_trips: 0 }
    }

    /// Notes that so many `trips` have ended `now`.
    pub fn note_trips(&mut self, trips: u32, now: Time) {
        self.trips += trips;
        if self.trips <= UNTIMED_TRIPS {
            self.slow_trips += u32::from(now > self.timed_from + SLOW_TRIP);
            self.timed_from = now;
        }
    }

    pub fn has_run_out(&self, now: Time, is_overdue: impl FnOnce() -> bool) -> bool {
        let has_had_its_trips = self.trips > UNTIMED_TRIPS || self.slow_trips >= SLOW_TRIPS_MAX;
        now > self.timed_from + VERSION_CHAIN_MAX || (has_had_its_trips && is_overdue())
    }
}
