//! How much of its budget for the log a member has used.
//!
//! A full log stops every update until it has room again. But the images of a shard for which no node has room stay
//! until an operator acts. If such images fill the budget, the map says so and closes their shards. They then grow no
//! more and are counted apart, and the log of all other shards has a small budget of its own. When room is found
//! their shards open, but they are still counted apart, since they go only when those have been copied.

use super::{Membership, Replica};
use crate::model::ids::ShardId;
use crate::node::context::Role;

/// That is the whole budget divided by this.
const REMAINDER_DIVISOR: u64 = 4;

/// Whether a member takes no new images of a shard while the map says that it is full.
fn rests(role: &Role, shard: ShardId) -> bool {
    !role.duty(shard).is_spare() || role.map.spares_without_room(shard).any(|spare| spare == role.me)
}

impl Membership {
    fn is_said_to_be_full(&self) -> bool {
        self.role.map.standings[self.role.me.index()].is_full
    }

    /// What those images take that do not grow while the map says that this member is full.
    fn resting_bytes(&self) -> u64 {
        self.images.resting_bytes(|shard| rests(&self.role, shard))
    }

    pub(super) fn note_resting(&mut self) {
        self.images.note_resting(|shard| rests(&self.role, shard));
        if !self.is_said_to_be_full() {
            self.images.rested_when_filled = self.resting_bytes();
        }
    }
}

impl Replica {
    /// How much of its budget for the log is used, in hundredths.
    pub fn log_percent(&self) -> u64 {
        let (Some(membership), budget) = (&self.membership, self.settings.log_bytes) else { return 0 };
        if !membership.is_said_to_be_full() {
            return 100 * membership.log_bytes() / budget.max(1);
        }
        // A burst may have overshot the budget. Each later map may put more images to rest, so there must be an end to that.
        let most = membership.images.rested_when_filled.max(budget).saturating_add(budget);
        let apart = membership.resting_bytes().min(most);
        100 * (membership.log_bytes() - apart) / (budget / REMAINDER_DIVISOR).max(1)
    }

    /// Whether the map should say that this member is full. It then does so until the images leave the remainder free.
    pub fn is_full(&self) -> bool {
        let (Some(membership), budget) = (&self.membership, self.settings.log_bytes) else { return false };
        let (map, resting) = (&membership.role.map, membership.resting_bytes());
        if membership.is_said_to_be_full() {
            return resting >= budget - budget / REMAINDER_DIVISOR;
        }
        resting >= budget && map.shard_ids().any(|shard| map.spares_without_room(shard).next().is_some())
    }
}
