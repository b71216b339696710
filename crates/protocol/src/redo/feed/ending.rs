//! What the feed does when its node is told to end.

use super::Feed;

impl Feed {
    /// Sends all that is queued to the disk at once.
    pub fn flush(&mut self) {
        self.send();
    }

    /// Whether the writer has yet to sync some of what was sent, or to give that up.
    pub fn awaits_disk(&self) -> bool {
        self.queue.waiting_since().is_some()
    }
}
