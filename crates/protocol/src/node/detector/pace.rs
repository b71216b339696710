//! Whether a member that trails could take over in time, should its partners crash.
//!
//! Its records and the log are a whole copy however slow it is. But every operation waits while it is sealed and replays
//! what it must serve. So the sequencer keeps timing it over one [`TRIAL`] after another, and has it replaced if it fails one.
//!
//! A member is not blamed for the queue on its own machine, if cuts have been slow too. That queue is then of the clients'
//! requests, and would drain while they waited for a takeover.

use crate::Time;
use crate::model::ids::CutNumber;
use crate::timing::{TAKEOVER_TRIP_MAX, TRIAL};
use std::time::Duration;

/// What the sequencer knows of such a member at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// The last cut that all its replicas have.
    pub applied: CutNumber,
    /// The last cut that it could have.
    pub closed: CutNumber,
    /// How much longer than is usual it takes to respond.
    pub lateness: Duration,
    /// How long it takes to respond to itself.
    pub queue: Duration,
    /// Whether the cuts are slow, so that all machines have too much to do.
    pub is_overloaded: bool,
    /// How many trials it has for its backlog.
    pub trials: u32,
}

#[derive(Debug)]
struct Trial {
    began: Time,
    /// Its backlog ended here then.
    goal: CutNumber,
    /// The least, since a single pause says nothing of how it will do.
    lateness: Duration,
    /// The sum over the sightings.
    queues: Duration,
    sightings: u32,
    under_overload: u32,
}

#[derive(Debug, Default)]
pub struct Pace {
    trial: Option<Trial>,
    /// In how many in a row it has not replayed its backlog.
    failures: u32,
    /// Whether it has failed its last trial, and has yet to do what the present one asks.
    pub is_too_slow: bool,
}

impl Pace {
    pub fn note(
        &mut self,
        now: Time,
        Sighting { applied, closed, lateness, queue, is_overloaded, trials }: Sighting,
    ) {
        let new = Trial {
            began: now,
            goal: closed,
            lateness,
            queues: Duration::ZERO,
            sightings: 0,
            under_overload: 0,
        };
        let trial = self.trial.get_or_insert(new);
        trial.lateness = trial.lateness.min(lateness);
        trial.queues += queue;
        trial.sightings += 1;
        trial.under_overload += u32::from(is_overloaded);
        self.is_too_slow &= trial.lateness >= TAKEOVER_TRIP_MAX || applied < trial.goal;
        if let Some(trial) = self.trial.take_if(|trial| now >= trial.began + TRIAL) {
            // Copying its shards would only add to an overload.
            let queue =
                if trial.under_overload > 0 { trial.queues / trial.sightings } else { Duration::ZERO };
            let is_excused = 4 * trial.under_overload > trial.sightings || queue >= TAKEOVER_TRIP_MAX;
            let is_behind = applied < trial.goal && !is_excused;
            self.failures = if is_behind { self.failures.saturating_add(1) } else { 0 };
            self.is_too_slow = trial.lateness >= TAKEOVER_TRIP_MAX + queue || self.failures >= trials;
        }
    }
}
