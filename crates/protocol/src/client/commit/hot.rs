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
    /// Whether each has been used since the last expiry.
    places: HashMap<Place, bool>,
    expiry: Time,
}

impl HotRecords {
    pub fn note(&mut self, place: Place) {
        if self.places.len() < HINTS_MAX {
            self.places.insert(place, true);
        }
    }

    pub fn expire(&mut self, now: Time) {
        if now >= self.expiry {
            // Under turns nobody loses a lock any more, so a record stays hot for as long as it is in use.
            let turns = *crate::way::WAY == crate::way::Way::Turns;
            self.places.retain(|_, used| std::mem::take(used) && turns);
            self.expiry = now + if turns { 5 * LIFETIME } else { LIFETIME };
        }
    }

    #[inline]
    pub fn are_locked_by(&self, steps: &[Step]) -> bool {
        let mut last = None;
        let mut is_hot = |place| last.replace(place) != Some(place) && self.places.contains_key(&place);
        !self.places.is_empty() && steps.iter().any(|step| step.needs_lock() && is_hot(step.place))
    }
}
