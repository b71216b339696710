//! Notices a link that *crawls*: it is never quiet for long, but its way carries so little that everything waits for it.
//!
//! Responses may be late for the node's sake, so the way is judged by a ping. That waits behind the link's own data,
//! which is no fault for as long as much of that moves.

use super::timing::PING_AFTER;
use std::time::{Duration, Instant};

/// A link that moves this much is given a fresh start. A way is *fast* if it carries more in far less time.
pub const AMPLE_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub struct CrawlDetector {
    /// Since when it has owed a response, with no pong and no ample bytes.
    since: Option<Instant>,
    pinged: Option<Instant>,
    moved_bytes: usize,
}

impl CrawlDetector {
    /// The link has answered a ping, or owes nothing.
    pub fn reset(&mut self) {
        *self = CrawlDetector::default();
    }

    pub fn count(&mut self, bytes: usize) {
        self.moved_bytes += bytes;
        if self.moved_bytes >= AMPLE_BYTES {
            self.reset();
        }
    }

    /// The link still owed a response at `looked`. Says whether it is to be pinged.
    pub fn needs_ping(&mut self, looked: Instant) -> bool {
        let is_due = looked >= *self.since.get_or_insert(looked) + PING_AFTER && self.pinged.is_none();
        if is_due {
            self.pinged = Some(looked);
        }
        is_due
    }

    /// For how long its ping had been under way at `looked`.
    pub fn crawling_for(&self, looked: Instant) -> Duration {
        self.pinged.map_or(Duration::ZERO, |pinged| looked.saturating_duration_since(pinged))
    }
}
