//! The rounds of probes, as a clock that an overloaded monitor can go by.
//!
//! A monitor's own clock skips the time between its turns, so that its pauses count against nobody. If every turn is
//! late, that clock hardly moves, and a member that has crashed would go unnoticed for many seconds. But a member is
//! also silent if it has left a probe unanswered, while another has answered one that was sent much later.

use crate::Time;
use crate::timing::SILENCE_LIMIT;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub struct Rounds {
    /// When the latest round was sent, by the real clock.
    pub sent_at: Time,
    /// The same by this clock, on which no single pause of the monitor is enough for a verdict.
    latest: Time,
    /// The latest round of which another member has answered a probe.
    answered: Time,
}

/// The probes of one node, by the clock of the rounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Probed {
    latest: Time,
    first_unanswered: Option<Time>,
    /// The latest that was refused, since nothing listened at its address.
    refused: Time,
}

impl Rounds {
    pub fn begin(&mut self, now: Time) {
        self.latest += (now - self.sent_at).min(SILENCE_LIMIT / 2);
        self.sent_at = now;
    }

    pub fn on_probe(&self, node: &mut Probed) {
        node.latest = self.latest;
        node.first_unanswered.get_or_insert(self.latest);
    }

    /// That a monitor can hear itself says nothing.
    pub fn on_answer(&mut self, node: &mut Probed, is_own: bool) {
        node.first_unanswered = None;
        if !is_own {
            self.answered = self.answered.max(node.latest);
        }
    }

    pub fn since_probe(&self, node: &Probed) -> Duration {
        self.latest - node.latest
    }

    /// For how long a node has certainly been silent.
    pub fn silence(&self, node: &Probed) -> Duration {
        node.unanswered_until(self.answered.max(node.refused))
    }
}

impl Probed {
    pub fn on_refusal(&mut self) {
        self.refused = self.latest;
    }

    /// For how long nothing has listened at its address.
    pub fn refusing(&self) -> Duration {
        self.unanswered_until(self.refused)
    }

    pub fn has_answered(&self) -> bool {
        self.first_unanswered.is_none()
    }

    fn unanswered_until(&self, round: Time) -> Duration {
        self.first_unanswered.map_or(Duration::ZERO, |first| round.saturating_sub(first))
    }
}
