//! Keeps an overloaded client's backlog before its reads.
//!
//! A read costs less than a commit. Left alone, reads run ahead, and the backlog comes to lie between each
//! read and the update made from it. There it grows stale, and is refused. Before the read it does no harm.

use crate::Time;
use crate::client::context::Shared;
use std::time::Duration;

/// So many operations keep a client busy, where trips are short.
const AHEAD_MAX: usize = 4096;
/// Fewer waiting reads are no backlog, and go at once however many updates there are.
const BACKLOG_MIN: usize = 1024;
/// A smaller round is not worth its messages.
const ROUND_READS_MIN: usize = 512;
/// Reads never go slower than this, since commits may be far away, or not be going on at all.
const HOLD_PER_READ: Duration = Duration::from_micros(10);

#[derive(Debug, Default)]
pub struct Pace {
    /// Until then, a backlog of reads starts only as far as there is room for it.
    held_until: Time,
}

impl Pace {
    /// How many of the `waiting` reads may start now, if any, behind `ahead` operations that the caller has
    /// yet to take.
    pub fn room(&self, shared: &mut Shared, waiting: usize, ahead: usize) -> Option<usize> {
        let room = AHEAD_MAX.saturating_sub(ahead);
        if waiting < BACKLOG_MIN {
            Some(waiting)
        } else if shared.is_due(self.held_until) {
            Some(room.max(BACKLOG_MIN))
        } else {
            (room >= ROUND_READS_MIN).then_some(room)
        }
    }

    pub fn note_round(&mut self, now: Time, reads: usize) {
        self.held_until = now + HOLD_PER_READ * reads.min(BACKLOG_MIN) as u32;
    }
}
