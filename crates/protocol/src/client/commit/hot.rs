//! The records whose updates a writer forwards without a CAS: those that it has lately found in the combiner's
//! hands, or all, once it has missed a lock on a slow trip. It is only a hint: the combiner can run any update.

use super::policy::{HINTS_MAX, LIFETIME, SLOW_TRIP_MEMORY, SMALL_BATCH_MAX};
use crate::model::table::Place;
use crate::{HashMap, Time};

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

    /// Whether a writer with so many updates should try no lock for the small ones.
    pub fn are_all(&self, now: Time, updates: usize) -> bool {
        now < self.all_until && updates <= SMALL_BATCH_MAX
    }

    pub fn expire(&mut self, now: Time) {
        if now >= self.expiry {
            self.places.clear();
            self.expiry = now + LIFETIME;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    #[inline]
    pub fn has(&self, place: Place) -> bool {
        !self.places.is_empty() && self.places.contains_key(&place)
    }
}
