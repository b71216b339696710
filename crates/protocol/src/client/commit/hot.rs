//! The records whose updates a writer forwards without a CAS: those that it has lately found in the combiner's
//! hands, or all, once it has missed a lock on a slow trip. It is only a hint: the combiner can run any update.

use crate::table::Place;
use crate::update::Step;
use crate::{HashMap, Time};
use std::time::Duration;

/// All hints are dropped this often, so that a record which has cooled is locked by its writers again.
const LIFETIME: Duration = Duration::from_millis(100);
const HINTS_MAX: usize = 4096;
/// Beside a slow node there is no time for further tries. Large batches make them all the same, since under
/// a backlog all trips are this slow, and the combiner would be flooded.
pub const SLOW_TRIP: Duration = Duration::from_millis(75);
pub const SMALL_BATCH_MAX: usize = 64;
/// Long enough to outlast a change of map, after which every update under way starts again.
const SLOW_TRIP_MEMORY: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct HotRecords {
    places: HashMap<Place, ()>,
    expiry: Time,
    all_until: Time,
}

impl HotRecords {
    pub fn note(&mut self, place: Place) {
        if self.places.len() < HINTS_MAX {
            self.places.insert(place, ());
        }
    }

    /// A try that fails costs its update a trip, and one that succeeds makes the combiner wait for several.
    pub fn note_slow_miss(&mut self, now: Time) {
        self.all_until = now + SLOW_TRIP_MEMORY;
    }

    /// Whether a writer with so many updates outside its batches should try no lock for the small ones.
    pub fn are_all(&self, now: Time, updates: usize) -> bool {
        now < self.all_until && updates <= SMALL_BATCH_MAX
    }

    pub fn expire(&mut self, now: Time) {
        if now >= self.expiry {
            self.places.clear();
            self.expiry = now + LIFETIME;
        }
    }

    #[inline]
    pub fn are_locked_by(&self, steps: &[Step]) -> bool {
        let mut last = None;
        let mut is_hot = |place| last.replace(place) != Some(place) && self.places.contains_key(&place);
        !self.places.is_empty() && steps.iter().any(|step| step.needs_lock() && is_hot(step.place))
    }
}
