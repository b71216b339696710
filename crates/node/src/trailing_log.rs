//! The sequencer's lines in the log on who trails, why, and how far behind.

use farline_protocol::model::activity::Observation;
use farline_protocol::model::ids::Epoch;
use farline_protocol::node::Node;
use std::time::Duration;

/// The first lines follow a change of map by this much. The gaps then double, since a member may trail for days.
const GAP_MIN: Duration = Duration::from_secs(1);
const GAP_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct TrailingLog {
    epoch: Option<Epoch>,
    gap: Duration,
    next: Duration,
}

impl TrailingLog {
    pub fn write_if_due(&mut self, now: Duration, node: &mut Node) {
        if self.epoch != node.epoch() {
            *self = TrailingLog { epoch: node.epoch(), gap: GAP_MIN, next: now + GAP_MIN };
        }
        if self.epoch.is_none() || now < self.next {
            return;
        }
        self.gap = (2 * self.gap).min(GAP_MAX);
        self.next = now + self.gap;
        for observation in node.activity().sequencer_observations() {
            if let Observation { address, machine, cause: Some(cause), response_seconds, cuts_behind } =
                observation
            {
                let response_ms = (1e3 * response_seconds) as u64;
                tracing::warn!(member = %address, machine, cause, cuts_behind, response_ms, "a member trails");
            }
        }
    }
}
