//! Which members are *slow*: they have lately answered this writer's posts much later than the rest. No promise depends on it.

use super::policy::{
    DELAY_MEMORY, MEMBERS_PER_SLOW_ONE, QUICK_ANSWERS_TO_RECOVER, QUICK_SHARE_OF_DELAY, SLOW_CHOICE_INTERVAL,
    SLOWER_BY, SLOWER_TIMES,
};
use crate::Time;
use crate::map::Map;
use crate::model::ids::{Epoch, MemberIndex};
use crate::model::table::Place;
use std::cmp::Reverse;
use std::time::Duration;

/// How long after half of a batch's answers one member's has lately come.
#[derive(Clone, Copy, Debug, Default)]
struct Delay {
    mean: Duration,
    /// How many of its last answers have all taken far less.
    quick_answers: u32,
}

impl Delay {
    /// One long stall is timed by every batch that was under way, and the mean alone would take seconds to forget it.
    fn note(&mut self, delay: Duration) {
        let is_quick = delay * QUICK_SHARE_OF_DELAY < self.mean;
        self.quick_answers = if is_quick { self.quick_answers + 1 } else { 0 };
        let memory = if self.quick_answers >= QUICK_ANSWERS_TO_RECOVER { 2 } else { DELAY_MEMORY };
        self.mean = (self.mean * (memory - 1) + delay) / memory;
    }
}

#[derive(Debug, Default)]
pub struct SlowMembers {
    /// For tests: the member with the longest delay is slow, however short that is and however small the cluster.
    pub is_eager: bool,
    epoch: Epoch,
    /// How many may be slow at a time.
    count_max: usize,
    /// By member.
    delays: Vec<Delay>,
    /// The answers that have yet to be timed, and when half of their batch's had come.
    untimed: Vec<(MemberIndex, Option<Time>)>,
    next_choice: Time,
    slow: Vec<MemberIndex>,
    /// By shard, whether one of those holds it. It is empty if there are none.
    shards: Vec<bool>,
}

impl SlowMembers {
    pub fn is_timing(&self) -> bool {
        self.count_max > 0
    }

    /// The longest delay of a slow member.
    pub fn delay(&self) -> Duration {
        self.slow.iter().map(|member| self.delays[member.index()].mean).max().unwrap_or_default()
    }

    #[inline]
    pub fn hold_any_of(&self, places: &[Place]) -> bool {
        !self.shards.is_empty() && places.iter().any(|place| self.shards[place.shard().index()])
    }

    /// A member has answered a post. `half_answered` is when half of the batch's answers had come, if they have.
    #[inline]
    pub fn note_answer(&mut self, member: MemberIndex, half_answered: Option<Time>) {
        if self.is_timing() {
            self.untimed.push((member, half_answered));
        }
    }

    /// To be called in each turn of a session, since a response is taken before the clock is read.
    pub fn drive(&mut self, now: Time, map: &Map) {
        if self.epoch != map.epoch {
            *self = SlowMembers {
                is_eager: self.is_eager,
                epoch: map.epoch,
                count_max: ((map.active().count() + MEMBERS_PER_SLOW_ONE / 2) / MEMBERS_PER_SLOW_ONE)
                    .max(self.is_eager.into()),
                delays: vec![Delay::default(); map.members.len()],
                ..SlowMembers::default()
            };
        }
        if self.untimed.is_empty() {
            return;
        }
        for (member, half_answered) in self.untimed.drain(..) {
            self.delays[member.index()].note(now - half_answered.unwrap_or(now));
        }
        if now >= self.next_choice {
            self.next_choice = now + SLOW_CHOICE_INTERVAL;
            self.choose(map);
        }
    }

    /// Every cut waits for the witnesses, so there is little to gain by going round one.
    fn choose(&mut self, map: &Map) {
        let delay = |member: &MemberIndex| self.delays[member.index()].mean;
        self.slow.clear();
        self.slow.extend(map.active().filter(|member| !map.witnesses().contains(member)));
        if self.slow.len() > self.count_max {
            let (_, next, _) = self.slow.select_nth_unstable_by_key(self.count_max, |it| Reverse(delay(it)));
            let limit = SLOWER_TIMES * delay(next) + SLOWER_BY;
            self.slow.truncate(self.count_max);
            self.slow.retain(|member| self.is_eager || delay(member) > limit);
        }
        self.shards.clear();
        if !self.slow.is_empty() {
            let is_slow = |member| self.slow.contains(member);
            self.shards.extend(map.shards.iter().map(|placement| placement.holders.iter().any(is_slow)));
        }
    }
}
