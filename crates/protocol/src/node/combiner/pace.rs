//! How much the combiner does at a time, and how often it may call many members. No promise depends on it.
//!
//! Its requests pass no relay, and each follows the last at once. Among many members that would take all the packets that the
//! sequencer's machine has to spare. The cuts would then be slow, which sends it more updates.

use crate::Time;
use crate::node::context::{Role, Shared};
use crate::timing::PATIENCE;
use farline_verbs::sizes::{GRID_MIN, SMALL_MAX};
use std::time::Duration;

/// So many steps or locks are seen to before the node does its other work. That takes well under a millisecond, so a probe or a cut
/// that waits for it is not late.
pub const SLICE: usize = 1 << 10;

/// In a grid, and in a smaller cluster that is still large.
const PER_REQUEST: Duration = Duration::from_millis(1);
const PER_REQUEST_BELOW_GRID: Duration = Duration::from_micros(250);
/// A writer that has let a lock go must be seen to, long before it could be evicted for keeping it.
const ROUND_MAX: Duration = Duration::from_millis(PATIENCE.as_millis() as u64 / 4);

/// When a batch with so many `posts`, which leaves `now`, may be followed by the next.
pub fn next_batch(now: Time, role: &Role, posts: usize) -> Time {
    let paced = if role.map.members.len() >= GRID_MIN { posts.saturating_sub(SMALL_MAX) } else { 0 };
    now + (PER_REQUEST * paced as u32).min(ROUND_MAX)
}

/// Limits the rate of its requests for lock words. After a rest, every member may be asked at once.
#[derive(Debug)]
pub struct Allowance {
    per_request: Duration,
    round: Duration,
    /// When the requests so far will have been made up for.
    spent_until: Time,
}

impl Allowance {
    pub fn new(role: &Role) -> Allowance {
        let members = role.map.members.len() as u32;
        let per_request = match members as usize {
            GRID_MIN.. => PER_REQUEST.min(ROUND_MAX / members),
            _ if role.is_large => PER_REQUEST_BELOW_GRID,
            _ => Duration::ZERO,
        };
        Allowance { per_request, round: per_request * members, spent_until: Time::ZERO }
    }

    pub fn has_some(&self, shared: &mut Shared) -> bool {
        shared.is_due(self.spent_until.saturating_sub(self.round))
    }

    pub fn take(&mut self, now: Time) {
        self.spent_until = self.spent_until.max(now) + self.per_request;
    }
}
