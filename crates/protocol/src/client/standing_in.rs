//! What a host needs if a thread of its own drives the engine while the program is away.

use crate::Time;
use crate::client::{ClientEngine, DoneQueue, Token};
use std::ops::Range;

impl ClientEngine {
    /// Notes that the client has run all the time until this moment, so that the time since it was last seen is no gap.
    #[inline]
    pub fn attend_throughout(&mut self, moment: Time) {
        self.pauses.attend_throughout(moment);
    }

    /// For a host that finds the stops itself: these are [all that count](super::stops_that_count), oldest first.
    pub fn set_stops(&mut self, stops: Vec<Range<Time>>) {
        self.pauses.replace(if self.resends_after_pause { Vec::new() } else { stops });
    }

    /// When it should next be driven, to keep its readings of the nodes' clocks fresh and its session alive. It is `None` while anything is
    /// under way.
    pub fn idle_until(&self) -> Option<Time> {
        let is_idle = self.rpcs.is_idle() && self.reader.is_idle() && !self.has_updates();
        is_idle.then(|| self.writer.idle_until(self.shared.now))?
    }

    /// Whether it has updates that are not over, or whose outcome it has yet to learn.
    pub fn has_updates(&self) -> bool {
        !(self.writer.is_idle() && self.entrusted.is_empty())
    }

    /// For a client that is about to end. It gives up what is reserved, and returns whether a few more turns would free
    /// locks which others would otherwise wait for until its eviction. It never asks for turns while it has updates.
    pub fn give_back_locks(&mut self) -> bool {
        self.writer.reservations.cancel();
        self.writer.is_giving_back()
    }

    /// Takes all the operations that are over, in exchange for an `empty` queue.
    pub fn swap_done(&mut self, empty: &mut DoneQueue) {
        assert!(empty.is_empty(), "operations would end twice");
        std::mem::swap(&mut self.shared.done, empty);
    }

    /// As [`interrupt`](Self::interrupt), for the `chosen` updates alone.
    pub fn interrupt_updates(&mut self, chosen: impl Fn(Token) -> bool) {
        let trouble = std::mem::replace(&mut self.shared.trouble, "interrupted".into());
        self.entrusted.expire(&mut self.shared, |token, _| token.is_none_or(&chosen));
        self.take_back();
        self.writer.interrupt(&mut self.shared, chosen);
        self.shared.trouble = trouble;
    }
}
