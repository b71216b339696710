//! Notices a relay that runs only now and then.
//!
//! Such a relay is never silent for long enough to fail, but every trip through it waits for its next turn, both
//! ways. Responses may be late for the peers' sake, so the relay is judged by pings, which it answers itself.

use super::timing::WATCH_INTERVAL;
use std::time::{Duration, Instant};

/// A relay that has been quiet for this long is pinged, and has as long again to answer.
const PATIENCE: Duration = Duration::from_millis(50);
/// A late spell adds all its time to the lag, and other time wears a third as much off. This is too much.
const LAG_LIMIT: Duration = Duration::from_secs(1);
/// One spell is a pause, and not slowness.
const LAG_OF_ONE_SPELL_MAX: Duration = Duration::from_millis(700);
/// Shorter spells may come of a busy machine, which more links would only make busier.
const LONG_SPELL: Duration = Duration::from_millis(450);

/// It is kept for a wanted relay too, so that one whose node is dropped for being slow is left at once.
#[derive(Debug, Default)]
pub struct RelayHealth {
    /// From the spells that are over, and from the long ones among them.
    lag: Duration,
    long_lag: Duration,
    /// When the relay was pinged in the present spell of quiet, and what that spell adds so far.
    spell: Option<(Instant, Duration)>,
    last_poll: Option<Instant>,
    is_halting: bool,
}

impl RelayHealth {
    /// The relay had owed an answer for `quiet` at `looked`, a time before its socket was last found empty.
    /// `ping` pings it, and returns when that was.
    pub fn look(&mut self, quiet: Duration, looked: Instant, ping: impl FnOnce() -> Instant) {
        let elapsed = self.last_poll.replace(looked).map_or(Duration::ZERO, |last| looked - last);
        match &mut self.spell {
            _ if quiet < PATIENCE => {
                // The end of a spell is no prompt time, or spells that follow each other would hardly add up.
                let prompt = if self.spell.is_some() { Duration::ZERO } else { elapsed.min(WATCH_INTERVAL) };
                let worn = |lag: Duration| lag.min(LAG_LIMIT).saturating_sub(prompt / 3);
                self.lag = worn(self.lag + self.added());
                self.long_lag = worn(self.long_lag + self.added_if_long());
                self.spell = None;
                self.is_halting &= !self.long_lag.is_zero();
            }
            None => self.spell = Some((ping(), Duration::ZERO)),
            Some((pinged, added)) if looked >= *pinged + PATIENCE => {
                *added = quiet.min(LAG_OF_ONE_SPELL_MAX);
                self.is_halting |= self.long_lag + self.added_if_long() >= LAG_LIMIT;
            }
            Some(_) => {}
        }
    }

    fn added(&self) -> Duration {
        self.spell.map_or(Duration::ZERO, |(_, added)| added)
    }

    fn added_if_long(&self) -> Duration {
        if self.added() >= LONG_SPELL { self.added() } else { Duration::ZERO }
    }

    /// Whether it is late now, and has been too often.
    pub fn keeps_being_late(&self) -> bool {
        !self.added().is_zero() && self.lag + self.added() >= LAG_LIMIT
    }

    /// Whether it keeps standing still for long. That holds until its lag has worn off.
    pub fn is_halting(&self) -> bool {
        self.is_halting
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secret;
    use crate::handshake::Purpose;
    use crate::link::Link;

    /// Whether a relay is found too slow in ten spells of 400 ms, with so many polls between them at which it owes nothing.
    fn is_too_slow(prompt_looks: usize) -> bool {
        // The link is never turned, so its quiet is only what the made-up looks say.
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut link =
            Link::open(listener.local_addr().unwrap(), &Secret::generate(), Purpose::Serve).unwrap();
        let (mut relay_health, mut looked) =
            (RelayHealth::default(), Instant::now() + Duration::from_secs(3600));
        let spell = [vec![true; 5], vec![false; prompt_looks]].concat();
        spell.repeat(10).into_iter().any(|owes_response| {
            looked += WATCH_INTERVAL;
            link.watch(Duration::MAX, owes_response, looked).unwrap();
            relay_health.look(link.quiet_for(looked), looked, Instant::now);
            relay_health.keeps_being_late()
        })
    }

    #[test]
    fn late_spells_add_up_only_if_they_come_faster_than_their_lag_wears_off() {
        // 400 ms of lag wear off in 1,200 ms.
        assert_eq!([1, 8, 12].map(is_too_slow), [true, true, false]);
    }
}
