//! The records that a writer has lately found in the combiner's hands.
//!
//! Their updates are forwarded without a CAS. It is only a hint: the combiner can run any update.

use crate::table::Place;
use crate::update::Step;
use crate::{HashMap, Time};
use std::time::Duration;

/// All hints are dropped this often, so that a record which has cooled is locked by its writers again.
const LIFETIME: Duration = Duration::from_millis(100);
const HINTS_MAX: usize = 4096;

#[derive(Debug, Default)]
pub struct HotRecords {
    places: HashMap<Place, ()>,
    expiry: Time,
}

impl HotRecords {
    pub fn note(&mut self, place: Place) {
        if self.places.len() < HINTS_MAX {
            self.places.insert(place, ());
        }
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
