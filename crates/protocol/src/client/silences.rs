//! Which members leave a client's requests for the view unanswered, and so which it may complain of.
//!
//! Time alone does not tell, since the client itself may be slow, paused or cut off. A member counts as missed
//! only when another has answered a request that was sent much later. Members go by their position in the map.

use crate::Time;
use crate::timing::SILENCE_LIMIT;

#[derive(Clone, Copy, Debug)]
struct Silence {
    /// When the first request was sent that it has not answered.
    since: Time,
    /// Whether the last has failed, so that no answer is on its way.
    has_failed: bool,
}

#[derive(Debug, Default)]
pub struct Silences {
    members: Vec<Option<Silence>>,
    /// When the latest request was sent that anybody has answered.
    answered_up_to: Time,
    /// The same for each member.
    answered: Vec<Time>,
}

impl Silences {
    /// Goes on with so many members, and forgets what it knew of each but those that are `kept`.
    pub fn renumber(&mut self, count: usize, is_kept: impl Fn(usize) -> bool) {
        self.members = (0..count).map(|index| self.members.get(index)?.filter(|_| is_kept(index))).collect();
        let answered = |index| self.answered.get(index).copied().filter(|_| is_kept(index));
        self.answered = (0..count).map(|index| answered(index).unwrap_or_default()).collect();
    }

    /// A failure says nothing about the time in which nobody was asked.
    pub fn forget_failures(&mut self) {
        self.members.iter_mut().for_each(|silence| _ = silence.take_if(|it| it.has_failed));
    }

    pub fn on_asking(&mut self, now: Time, index: usize) {
        self.members[index].get_or_insert(Silence { since: now, has_failed: false }).has_failed = false;
    }

    pub fn on_response(&mut self, index: usize, is_answer: bool) {
        let Some(Some(silence)) = self.members.get_mut(index) else { return };
        silence.has_failed = true;
        if is_answer {
            self.answered_up_to = self.answered_up_to.max(silence.since);
            self.answered[index] = silence.since;
            self.members[index] = None;
        }
    }

    /// Whether a member owes no answer.
    pub fn has_answered(&self, index: usize) -> bool {
        self.members.get(index).is_some_and(Option::is_none)
    }

    pub fn is_any_missed(&self, now: Time) -> bool {
        (0..self.members.len()).any(|index| self.is_missed(now, index))
    }

    /// Those of `members` that are missed, once each of the others has answered since the first fell silent. They are asked
    /// in turn, so until then a client that reaches none of them would seem to miss only one.
    pub fn missed(&self, now: Time, members: impl Iterator<Item = usize>) -> Vec<usize> {
        let (missed, others): (Vec<_>, Vec<_>) = members.partition(|&index| self.is_missed(now, index));
        let first = missed.iter().filter_map(|&index| Some(self.members[index]?.since)).min();
        let is_whole = first.is_some_and(|first| others.iter().all(|&index| self.answered[index] >= first));
        if is_whole { missed } else { Vec::new() }
    }

    /// Whether a member has been asked in vain for long, while another has answered.
    fn is_missed(&self, now: Time, index: usize) -> bool {
        self.members[index].is_some_and(|it| {
            now >= it.since + SILENCE_LIMIT && self.answered_up_to >= it.since + SILENCE_LIMIT / 2
        })
    }
}
