//! How much load a writer has under way: its *window*.
//!
//! What is in a batch waits in queues that it shares with others, takes memory on the nodes, and is thrown away when the
//! session ends. What waits in the client costs nobody anything. So the window shrinks when work is lost, or when the
//! writer's requests queue up on their way. It is never more than the writer's share of what the cluster takes.
//!
//! A commit that is merely slow says nothing. A far or slow node, or another's large update, makes it so at any size.

use super::policy::{
    BATCHES_PER_WINDOW, FIRST_WINDOW_BYTES, LEAST_WINDOW_BYTES, MODEST_WINDOW_BYTES, WINDOW_BYTES_MAX,
    WINDOWS_POOLED_MAX,
};
use crate::Time;
use crate::model::form::Form;
use crate::model::limits::stewards_share_bytes;
use crate::model::update::BatchRoom;

#[derive(Debug)]
pub struct Window {
    bytes: usize,
    pub share_bytes: usize,
    /// What was sent before this moment says nothing of the present size.
    shrunk: Time,
    /// The most workers that it has stood for. That is one, unless it is a steward's.
    workers: usize,
}

impl Default for Window {
    fn default() -> Window {
        Window { bytes: FIRST_WINDOW_BYTES, share_bytes: WINDOW_BYTES_MAX, shrunk: Time::ZERO, workers: 1 }
    }
}

impl Window {
    /// No batch starts while this much is under way.
    pub fn bytes(&self) -> usize {
        self.bytes.min(self.share_bytes).min(self.workers * WINDOW_BYTES_MAX)
    }

    /// A steward may have as much under way as its workers would have had together.
    pub fn stand_for(&mut self, workers: usize) {
        let more = workers.min(WINDOWS_POOLED_MAX).saturating_sub(self.workers);
        (self.bytes, self.workers) = (self.bytes + more * FIRST_WINDOW_BYTES, self.workers + more);
    }

    pub fn share_out(&mut self, members: usize, sharers: usize, halvings: u32) {
        self.share_bytes = stewards_share_bytes(members, sharers, halvings, self.workers);
    }

    /// A batch takes no more than this, unless it has a single update.
    fn batch_bytes(&self) -> usize {
        (self.bytes() / BATCHES_PER_WINDOW).max(self.bytes().min(MODEST_WINDOW_BYTES))
    }

    /// A batch of `batch_bytes` has closed, out of `under_way_bytes`. A window that is in use doubles with each round
    /// of batches, and one that has shrunk comes back faster.
    pub fn note_commit(&mut self, started: Time, batch_bytes: usize, under_way_bytes: usize) {
        if started >= self.shrunk && 2 * BATCHES_PER_WINDOW * under_way_bytes >= self.bytes() {
            let pace = if self.bytes < self.workers * FIRST_WINDOW_BYTES { 2 } else { 1 };
            self.bytes = self.bytes() + pace * batch_bytes.min(self.bytes());
        }
    }

    /// A request that was `sent` then is still in a long queue.
    pub fn note_queue(&mut self, now: Time, sent: Time, under_way_bytes: usize) {
        if sent >= self.shrunk && under_way_bytes > MODEST_WINDOW_BYTES {
            self.halve(now, under_way_bytes, MODEST_WINDOW_BYTES.min(self.bytes));
        }
    }

    /// A session has ended with this much under way. Sent again at the same size, it might end the next one too.
    ///
    /// No modest window ends an epoch. Shrunk any further, it would only take more cuts for the backlog that a change of
    /// map leaves, just when cuts are slow.
    pub fn note_loss(&mut self, now: Time, lost_bytes: usize, has_epoch_ended: bool) {
        let least_bytes = if has_epoch_ended { MODEST_WINDOW_BYTES } else { LEAST_WINDOW_BYTES };
        if lost_bytes > least_bytes {
            self.halve(now, lost_bytes, least_bytes.min(self.bytes));
        }
    }

    fn halve(&mut self, now: Time, used_bytes: usize, least_bytes: usize) {
        self.bytes = (self.bytes().min(used_bytes) / 2).max(least_bytes);
        self.shrunk = now;
    }
}

/// Counts updates up to what one batch may have.
#[derive(Debug)]
pub struct Portion {
    room: BatchRoom,
    bytes: usize,
    bytes_max: usize,
}

impl Portion {
    pub fn of(window: &Window) -> Portion {
        let room = if window.workers > 1 { BatchRoom::double() } else { BatchRoom::default() };
        Portion { room, bytes: 0, bytes_max: window.batch_bytes() }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes room for an update of this form, if there is any.
    #[inline]
    pub fn take(&mut self, form: &Form) -> bool {
        let with_it = self.bytes + form.load_bytes();
        let fits = (self.bytes == 0 || with_it <= self.bytes_max) && self.room.take(form.steps().len());
        self.bytes = if fits { with_it } else { self.bytes };
        fits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steward_begins_with_the_windows_of_its_workers_but_keeps_to_its_share() {
        let mut window = Window::default();
        [3, 8, 2, 8].into_iter().for_each(|workers| window.stand_for(workers));
        assert_eq!(window.bytes(), 8 * FIRST_WINDOW_BYTES);
        window.share_bytes = MODEST_WINDOW_BYTES;
        assert_eq!(window.bytes(), MODEST_WINDOW_BYTES);
    }

    #[test]
    fn changes_of_map_shrink_a_window_less_far_than_evictions_do() {
        for (has_epoch_ended, least_bytes) in [(true, MODEST_WINDOW_BYTES), (false, LEAST_WINDOW_BYTES)] {
            let mut window = Window::default();
            (0..20).for_each(|_| window.note_loss(Time::ZERO, window.bytes(), has_epoch_ended));
            assert_eq!(window.bytes(), least_bytes);
        }
    }
}
