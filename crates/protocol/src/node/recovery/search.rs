//! Whom a follower asks for the next part of its log.
//!
//! It asks several members at once whether they have it, and fetches from the first that says so. So it does not wait
//! for a member that it cannot reach, and each part of the log is still sent once.

use crate::Time;
use crate::map::Cause;
use crate::model::ids::{MemberIndex, ShardId, TableId};
use crate::model::rescued::SlotId;
use crate::node::context::Role;
use crate::timing::{DELAY_LIMIT, SILENCE_LIMIT};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default)]
pub struct Search {
    /// The member from which it fetches.
    pub source: Option<MemberIndex>,
    /// How many chunks of the next cut each member has sent. Each divides a cut in its own way.
    chunks: BTreeMap<MemberIndex, u32>,
    /// What each has sent of the chunk after those. It is replayed only when it is whole.
    begun: BTreeMap<MemberIndex, Vec<u8>>,
    /// C7: whether a spare's images will do for a condensed stretch, and the next that each member has to send.
    pub takes_images: bool,
    next_images: BTreeMap<MemberIndex, SlotId>,
    /// The members that have said that they lack the next cut.
    lacking: BTreeSet<MemberIndex>,
    /// When it last reached the end of the log, unless it has been behind for long since.
    caught_up_at: Option<Time>,
    /// Since when it has asked without being sent any.
    waiting_since: Option<Time>,
}

impl Search {
    /// Those to ask while there is no source. The holders usually have it, and if one does not, anybody may.
    pub fn candidates(&self, role: &Role, shard: ShardId) -> Vec<MemberIndex> {
        if self.lacking.is_empty() {
            // The holders of a shard with one replica left may all be new to it.
            let placement = role.map.placement(shard);
            let keepers = placement.keepers.iter().flatten().filter(|_| placement.serving() == [role.me]);
            return Vec::from_iter(BTreeSet::from_iter(placement.holders.iter().chain(keepers).copied()));
        }
        role.map.indexes().filter(|member| !self.lacking.contains(member)).collect()
    }

    /// The whole chunks and the further bytes that a member has sent of the next cut.
    pub fn sent_by(&self, member: MemberIndex) -> (u32, u64) {
        let bytes = self.begun.get(&member).map_or(0, Vec::len);
        (self.chunks.get(&member).copied().unwrap_or(0), bytes as u64)
    }

    pub fn take_begun(&mut self, member: MemberIndex) -> Vec<u8> {
        self.begun.remove(&member).unwrap_or_default()
    }

    pub fn next_image_from(&self, member: MemberIndex) -> Option<SlotId> {
        self.takes_images.then(|| self.next_images.get(&member).copied().unwrap_or((TableId(0), 0)))
    }

    pub fn on_images(&mut self, member: MemberIndex, next: Option<SlotId>) {
        self.next_images.extend(next.map(|next| (member, next)));
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up_at.is_some()
    }

    pub fn on_asking(&mut self, now: Time) {
        self.waiting_since.get_or_insert(now);
    }

    /// Whether the log does not come.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.waiting_since.is_some_and(|since| now >= since + SILENCE_LIMIT)
    }

    /// Whether all have said that they lack the next cut. Nobody waits for another member that is being replaced.
    pub fn has_failed(&self, role: &Role) -> bool {
        let is_being_replaced =
            |member| member != role.me && matches!(role.map.cause(member), Some(Cause::Lost | Cause::Behind));
        self.source.is_none()
            && role.map.indexes().all(|member| self.lacking.contains(&member) || is_being_replaced(member))
    }

    /// All that it has heard was about a cut that the follower has now had.
    pub fn move_on(&mut self) {
        self.chunks.clear();
        self.begun.clear();
        self.next_images.clear();
        self.lacking.clear();
    }

    pub fn on_piece(
        &mut self,
        now: Time,
        member: MemberIndex,
        (chunks, begun): (u32, Vec<u8>),
        is_all: bool,
    ) {
        self.source.get_or_insert(member);
        self.waiting_since = None;
        if chunks > 0 {
            self.chunks.insert(member, chunks);
        }
        if !begun.is_empty() {
            self.begun.insert(member, begun);
        }
        // One response that could not hold everything does not put it far behind.
        let lately = self.caught_up_at.filter(|&moment| now < moment + DELAY_LIMIT);
        self.caught_up_at = if is_all { Some(now) } else { lately };
    }

    pub fn on_lack(&mut self, member: MemberIndex) {
        self.lacking.insert(member);
        self.on_failure(member);
    }

    pub fn on_failure(&mut self, member: MemberIndex) {
        if self.source.is_none_or(|source| source == member) {
            (self.source, self.caught_up_at) = (None, None);
        }
    }
}
