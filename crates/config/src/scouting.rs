//! Decides when a swap is worth sending again.
//!
//! Each copy has the whole map in it, and etcd's leader sends that to every member. If the leader is slow, copies would
//! come faster than they drain. So while one is in doubt, small reads go round in their place, as *scouts*. They show
//! whether it may have been lost: either the leader has changed, or its *holder* is silent while another member answers.

use std::time::{Duration, Instant};

/// How long the holder's scout may lag behind another's, at least and at most.
const GRACE_MIN: Duration = Duration::from_millis(20);
const GRACE_MAX: Duration = Duration::from_millis(500);

/// What is known of the last copy.
pub(crate) struct Scouting {
    holder: usize,
    sent: Instant,
    /// The leader's term, as last heard of before that.
    term: u64,
    is_holder_asked: bool,
    is_holder_in_touch: bool,
    /// Who is to have the next copy, and when.
    pub next_copy: Option<(usize, Instant)>,
}

impl Scouting {
    pub fn of_copy(holder: usize, sent: Instant, term: u64) -> Scouting {
        Scouting { holder, sent, term, is_holder_asked: false, is_holder_in_touch: false, next_copy: None }
    }

    /// The members that get a scout, when it is the turn of `next`.
    pub fn members_to_ask(&mut self, next: usize) -> Vec<usize> {
        let is_first = !std::mem::replace(&mut self.is_holder_asked, true);
        if is_first && next != self.holder { vec![self.holder, next] } else { vec![next] }
    }

    pub fn on_return(&mut self, member: usize, sent: Instant, term: u64) {
        if term > self.term {
            self.next_copy = Some((member, Instant::now()));
        } else if sent > self.sent && member == self.holder {
            (self.is_holder_in_touch, self.next_copy) = (true, None);
        } else if sent > self.sent && !self.is_holder_in_touch {
            let grace = sent.elapsed().clamp(GRACE_MIN, GRACE_MAX);
            self.next_copy.get_or_insert((member, Instant::now() + grace));
        }
    }

    pub fn on_failure(&mut self, member: usize) {
        self.is_holder_in_touch &= member != self.holder;
    }
}
