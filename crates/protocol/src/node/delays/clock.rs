//! The clock by which a node times the others.

use crate::Time;
use crate::timing::{DELAY_LIMIT, SILENCE_LIMIT, STARVING_PAUSE, TICK};

/// A node is starved if it stands still for this many times as long as it runs.
const STARVED_RATIO: u32 = 4;

/// A clock that stands still while this node does, so that its own pauses count against nobody.
#[derive(Debug, Default)]
pub struct Clock {
    pub now: Time,
    /// When it last went on after a pause that others will have noticed.
    pub woke_at: Option<Time>,
    /// If that pause came hard upon another: until when it would have to run for this to be over.
    starved_until: Time,
    /// The same for any long pause.
    drowsy_until: Time,
    /// By the clock that counts its pauses.
    pub last_read: Time,
}

impl Clock {
    /// A node is driven at least once a tick.
    pub fn advance(&mut self, now: Time) {
        let gap = now.saturating_sub(self.last_read);
        let is_relapse =
            self.woke_at.is_some_and(|woke_at| self.now < woke_at + gap.min(SILENCE_LIMIT) / STARVED_RATIO);
        self.now += gap.min(2 * TICK);
        if gap >= STARVING_PAUSE {
            self.drowsy_until = self.now + gap.min(SILENCE_LIMIT) / STARVED_RATIO;
            if is_relapse {
                self.starved_until = self.drowsy_until;
            }
        }
        if gap >= DELAY_LIMIT {
            self.woke_at = Some(self.now);
        }
        self.last_read = now;
    }

    /// Whether another long pause now would show that it is starved.
    pub fn has_just_woken(&self) -> bool {
        self.now < self.drowsy_until
    }

    /// Whether this node only runs now and then.
    pub fn is_starved(&self) -> bool {
        self.now < self.starved_until
    }
}
