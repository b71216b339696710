//! Notices a relay that runs only now and then.
//!
//! Such a relay is never silent for long enough to fail, but every trip through it waits for its next turn.
//! Answers may be late for the peers' sake, so the relay is judged by pings, which it answers itself.

use crate::link::{Link, WATCH_INTERVAL};
use std::time::{Duration, Instant};

/// A relay that has been quiet for this long is pinged, and has as long again to answer.
const PATIENCE: Duration = Duration::from_millis(50);
/// A late spell adds all its time to the lag, and other time wears a third as much off. This is too much.
const LAG_LIMIT: Duration = Duration::from_secs(1);
/// One spell is a pause, and not slowness.
const LAG_OF_ONE_SPELL_MAX: Duration = Duration::from_millis(700);

/// It is kept for a wanted relay too, so that one whose node is dropped for being slow is left at once.
#[derive(Debug, Default)]
pub struct Tardiness {
    /// From the spells that are over.
    lag: Duration,
    /// When the relay was pinged in the present spell of quiet, and what that spell adds so far.
    spell: Option<(Instant, Duration)>,
    last_look: Option<Instant>,
}

impl Tardiness {
    /// Returns whether the relay is too slow. `looked` is as for [`Link::watch`], which comes first.
    pub fn look(&mut self, link: &mut Link, looked: Instant) -> bool {
        let elapsed = self.last_look.replace(looked).map_or(Duration::ZERO, |last| looked - last);
        let quiet = link.quiet_for(looked);
        match &mut self.spell {
            _ if quiet < PATIENCE => {
                let added = self.spell.take().map_or(Duration::ZERO, |(_, added)| added);
                self.lag = (self.lag + added).min(LAG_LIMIT).saturating_sub(elapsed.min(WATCH_INTERVAL) / 3);
            }
            None => {
                link.ping();
                self.spell = Some((Instant::now(), Duration::ZERO));
            }
            Some((pinged, added)) if looked >= *pinged + PATIENCE => {
                *added = quiet.min(LAG_OF_ONE_SPELL_MAX);
                return self.lag + *added >= LAG_LIMIT;
            }
            Some(_) => {}
        }
        false
    }
}
