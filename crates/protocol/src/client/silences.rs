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
}

impl Silences {
    /// Goes on with so many members, and forgets what it knew of each but those that are `kept`.
    pub fn renumber(&mut self, count: usize, is_kept: impl Fn(usize) -> bool) {
        self.members = (0..count).map(|index| self.members.get(index)?.filter(|_| is_kept(index))).collect();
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
            self.members[index] = None;
        }
    }

    /// Whether a member has been asked in vain for long, while another has answered.
    pub fn is_missed(&self, now: Time, index: usize) -> bool {
        self.members[index].is_some_and(|it| {
            now >= it.since + SILENCE_LIMIT && self.answered_up_to >= it.since + SILENCE_LIMIT / 2
        })
    }
}
