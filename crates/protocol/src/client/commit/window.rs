//! How much load a writer has under way: its *window*.
//!
//! What is in a batch waits in queues that it shares with others, takes memory on the nodes, and is thrown away when the
//! session ends. What waits in the client costs nobody anything. So the window grows while commits are quick, and
//! shrinks when they are slow or work is lost. It is never more than the writer's share of what the cluster takes.

use super::policy::{
    BATCHES_PER_WINDOW, FIRST_WINDOW_BYTES, LEAST_WINDOW_BYTES, MODEST_WINDOW_BYTES, SLOW_COMMIT,
    WINDOW_BYTES_MAX,
};
use crate::Time;
use std::time::Duration;

#[derive(Debug)]
pub struct Window {
    bytes: usize,
    share_bytes: usize,
    /// The batches that began before this moment say nothing of the present size.
    shrunk: Time,
}

impl Default for Window {
    fn default() -> Window {
        Window { bytes: FIRST_WINDOW_BYTES, share_bytes: WINDOW_BYTES_MAX, shrunk: Time::ZERO }
    }
}

impl Window {
    /// No batch starts while this much is under way.
    pub fn bytes(&self) -> usize {
        self.bytes.min(self.share_bytes)
    }

    /// A batch takes no more than this, unless it has a single update.
    pub fn batch_bytes(&self) -> usize {
        (self.bytes() / BATCHES_PER_WINDOW).max(self.bytes().min(MODEST_WINDOW_BYTES))
    }

    pub fn set_share(&mut self, bytes: usize) {
        self.share_bytes = bytes.min(WINDOW_BYTES_MAX);
    }

    /// A batch of `batch_bytes` has closed, out of `under_way_bytes`. Both times are by the clock that runs only
    /// while the client is driven, since a caller that seldom polls makes no queue longer.
    pub fn note_commit(&mut self, started: Time, now: Time, batch_bytes: usize, under_way_bytes: usize) {
        let took: Duration = now - started;
        if took > SLOW_COMMIT && self.bytes >= MODEST_WINDOW_BYTES {
            if started >= self.shrunk {
                self.halve(now, under_way_bytes, MODEST_WINDOW_BYTES);
            }
        } else if 2 * BATCHES_PER_WINDOW * under_way_bytes >= self.bytes() {
            // It doubles with each round of batches, and grows more gently as commits come near to being slow.
            let is_gentle = 2 * took > SLOW_COMMIT && self.bytes >= MODEST_WINDOW_BYTES;
            self.bytes = self.bytes() + batch_bytes.min(self.bytes()) / if is_gentle { 8 } else { 1 };
        }
    }

    /// A session has ended with this much under way. Sent again at the same size, it might end the next one too.
    pub fn note_loss(&mut self, now: Time, lost_bytes: usize) {
        if lost_bytes > LEAST_WINDOW_BYTES {
            self.halve(now, lost_bytes, LEAST_WINDOW_BYTES);
        }
    }

    fn halve(&mut self, now: Time, used_bytes: usize, least_bytes: usize) {
        self.bytes = (self.bytes().min(used_bytes) / 2).max(least_bytes);
        self.shrunk = now;
    }
}
