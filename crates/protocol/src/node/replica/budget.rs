//! How much of its budget for the log a member has used.
//!
//! A full log stops every update until it has room again. But the images of a shard for which no node has room stay
//! until an operator acts. If such images fill the budget, the map says so and closes their shards. They then grow no
//! more and are counted apart, and the log of all other shards has a small budget of its own. When room is found
//! their shards open, but they are still counted apart, since they go only when those have been copied.
//!
//! A former spare's images also wait for the copies. If they fill the budget it is called full too, which closes nothing.

use super::{Membership, Replica};
use crate::model::ids::{MemberIndex, ShardId};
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

    /// The bytes of the log that count, and how many may.
    fn usage(&self, budget: u64) -> (u64, u64) {
        if !self.is_said_to_be_full() {
            return (self.log_bytes(), budget);
        }
        // Each change of map may put more images to rest, so there must be an end to that too.
        let most = budget.saturating_mul(2).saturating_add(self.images.overshoot);
        (self.log_bytes() - self.resting_bytes().min(most), budget / REMAINDER_DIVISOR)
    }

    /// Notes, as an epoch ends, what has been at rest in it, and how far a burst has taken the log past its limit.
    pub(super) fn note_resting(&mut self, budget: u64) {
        let (used, limit) = self.usage(budget);
        let overshoot = self.images.overshoot + used.saturating_sub(limit);
        self.images.overshoot = overshoot.min(self.log_bytes().saturating_sub(budget));
        self.images.note_resting(|shard| rests(&self.role, shard));
    }
}

impl Replica {
    /// How much of its budget for the log is used, in hundredths.
    pub fn log_percent(&self) -> u64 {
        let Some(membership) = &self.membership else { return 0 };
        let (used, limit) = membership.usage(self.settings.log_bytes);
        100 * used / limit.max(1)
    }

    /// Whether the images would outgrow a budget if `member` trailed for long, since nobody has room for its shards.
    pub fn lacks_room_without(&self, member: MemberIndex) -> bool {
        self.map().zip(self.metadata()).is_some_and(|(map, metadata)| {
            map.bytes_lacking_without(member, metadata.shard_bytes()) > self.settings.log_bytes
        })
    }

    /// Whether the map should say that this member is full. It then does so until the images leave the remainder free.
    pub fn is_full(&self) -> bool {
        let (Some(membership), budget) = (&self.membership, self.settings.log_bytes) else { return false };
        let (map, resting) = (&membership.role.map, membership.resting_bytes());
        if membership.is_said_to_be_full() {
            return resting >= budget - budget / REMAINDER_DIVISOR;
        }
        // Otherwise the images are about to go, or the late member that they are kept for is about to be replaced.
        let lacks_room = |shard| map.spares_without_room(shard).next().is_some();
        resting >= budget && (map.is_rebuilding() || map.shard_ids().any(lacks_room))
    }
}
