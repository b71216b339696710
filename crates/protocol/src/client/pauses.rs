//! The times for which a client stood still, and what they mean for the updates that it had in hand.
//!
//! An update must appear within 2 s of its writer's first stop since its handover, or never, however short that stop was
//! and whatever else holds the update up. So it *lapses* [`READY_AGE_MAX`] after that stop began.

use crate::Time;
use crate::timing::{GAP_MIN, PROMISED_SETTLING, READY_AGE_MAX};
use std::ops::Range;

/// The gaps between the moments at which a client is known to have run.
#[derive(Clone, Debug, Default)]
pub struct Pauses {
    last_seen: Time,
    /// Oldest first.
    stops: Vec<Range<Time>>,
    /// The client has stood still briefly at some moment of this time, which its clock did not show.
    hidden: Option<Range<Time>>,
}

/// Those of these `stops`, oldest first, that still decide anything. Whatever met an earlier one has met them too.
pub fn stops_that_count(stops: &[Range<Time>], now: Time) -> &[Range<Time>] {
    &stops[stops.partition_point(|stop| stop.start + READY_AGE_MAX < now).saturating_sub(1)..]
}

impl Pauses {
    /// Notes that the client has run all the time since it was last seen.
    #[inline]
    pub fn attend_throughout(&mut self, now: Time) {
        self.last_seen = self.last_seen.max(now);
    }

    /// Notes that the client runs.
    #[inline]
    pub fn attend(&mut self, now: Time) {
        if now > self.last_seen + GAP_MIN {
            self.stops = stops_that_count(&self.stops, now).to_vec();
            self.stops.push(self.last_seen..now);
        }
        self.attend_throughout(now);
    }

    pub fn replace(&mut self, stops: Vec<Range<Time>>) {
        self.stops = stops;
    }

    /// Notes a brief stop at an unknown moment `since` another.
    pub fn note_hidden(&mut self, since: Time, now: Time) {
        let earlier = self.hidden.take().filter(|earlier| now < earlier.end + PROMISED_SETTLING);
        // It took no time by this clock, so even what has only just been handed over may have met it.
        self.hidden = Some(earlier.map_or(since, |it| it.start.min(since))..now + 2 * GAP_MIN);
    }

    /// What was handed over before the result has lapsed at `moment`.
    pub fn lapsed_before(&self, moment: Time) -> Time {
        let too_early = moment.saturating_sub(READY_AGE_MAX);
        let old_stops = self.stops.iter().chain(&self.hidden).filter(|stop| stop.start < too_early);
        old_stops.map(|stop| too_early.min(stop.end - GAP_MIN)).max().unwrap_or_default()
    }

    /// The moment from which the sequencer must count the 2 s of some updates, if their writer has stopped since the
    /// `oldest` was handed over.
    pub fn first_stop(&self, now: Time, oldest: impl FnOnce() -> Option<Time>) -> Option<Time> {
        let stops = self.stops.iter().chain(&self.hidden);
        // Whatever met a stop that long ago has lapsed, so the updates need not be looked through.
        stops.clone().rfind(|stop| now < stop.end + PROMISED_SETTLING)?;
        let handed_over = oldest()?;
        let met = stops.filter(|stop| stop.end > handed_over + GAP_MIN);
        met.map(|stop| stop.start.max(handed_over)).min()
    }
}
