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
/// Each try of a relay that is still slow fails all that is under way, so tries grow rarer up to this factor.
const BACKOFF_MAX: u32 = 8;

/// It outlasts the link, so that a relay which is tried again and is still slow is soon left again.
#[derive(Debug, Default)]
pub struct Tardiness {
    /// From the spells that are over.
    lag: Duration,
    /// When the relay was pinged in the present spell of quiet, and what that spell adds so far.
    spell: Option<(Instant, Duration)>,
    last_look: Option<Instant>,
    /// How often it has been found too slow since it last had no lag.
    verdicts: u32,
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
                self.verdicts = if self.lag.is_zero() { 0 } else { self.verdicts };
            }
            None => {
                link.ping();
                self.spell = Some((Instant::now(), Duration::ZERO));
            }
            Some((pinged, added)) if looked >= *pinged + PATIENCE => {
                *added = quiet.min(LAG_OF_ONE_SPELL_MAX);
                let is_too_slow = self.lag + *added >= LAG_LIMIT;
                self.verdicts += u32::from(is_too_slow);
                return is_too_slow;
            }
            Some(_) => {}
        }
        false
    }

    /// How many times longer than usual to do without the relay.
    pub fn backoff(&self) -> u32 {
        2u32.saturating_pow(self.verdicts.saturating_sub(1)).min(BACKOFF_MAX)
    }
}
