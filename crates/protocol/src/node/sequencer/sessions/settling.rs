//! R13: until when the last closed cut may pass for the latest state, for all that the sequencer has under way.
//!
//! An update that is in a cut, or that the combiner has decided, can no longer be called off. If a fault holds it up,
//! its writer may be dead for over 2 s before it appears. No read may then say that it is missing.
//!
//! The sequencer's thread may be what is held up, so it cannot be the one to stop the reads. It publishes a moment
//! by its own clock, and keeps putting that off. Readers compare it with when they began (`client/lateness.rs`).

use crate::Time;
use crate::model::ids::BatchNumber;
use crate::timing::{ASSURANCE_MAX, READY_AGE_MAX, UNSEEN_MAX};
use std::collections::VecDeque;

/// Each time here is one before which none of the writers concerned had stopped with an update in hand.
#[derive(Debug, Default)]
pub struct Settling {
    /// For all that have a session, if any does.
    pub writers: Option<Time>,
    /// For those with a batch in the last draft, or with updates that the combiner may decide before the next.
    drafted: Option<Time>,
    /// The same for each open cut.
    open: VecDeque<Option<Time>>,
    /// For the combiner's batches that have yet to close, up to each of these.
    decided: VecDeque<(BatchNumber, Time)>,
}

impl Settling {
    /// A draft begins. The closed cuts have the combiner's batches up to `closed`. It has made those up to `last`.
    pub fn begin_cut(&mut self, closed: BatchNumber, last: BatchNumber) {
        let is_new = self.decided.back().is_none_or(|&(noted, _)| noted < last);
        self.decided.extend(self.drafted.take().filter(|_| is_new).map(|alive_at| (last, alive_at)));
        self.decided.retain(|&(batch, _)| batch > closed);
    }

    pub fn open_cut(&mut self) {
        self.open.push_back(self.drafted);
    }

    pub fn close_cut(&mut self) {
        self.open.pop_front();
    }

    /// Some update that may yet appear is of a writer which had not stopped before `alive_at`.
    pub fn note(&mut self, alive_at: Time) {
        self.drafted = Some(self.drafted.map_or(alive_at, |earlier| earlier.min(alive_at)));
    }

    /// The same for an update of any writer whose line is not too old.
    pub fn note_all_writers(&mut self, now: Time) {
        if let Some(alive_at) = self.writers {
            self.note(alive_at.max(now.saturating_sub(READY_AGE_MAX)));
        }
    }

    /// A read that begins before this may do without all that has yet to close. `None` if there is nothing of the kind,
    /// and no writer.
    pub fn readable_until(&self, now: Time) -> Option<Time> {
        let decided = self.decided.iter().map(|&(_, alive_at)| alive_at);
        let taken = decided
            .chain(self.drafted)
            .chain(self.open.iter().flatten().copied())
            .min()
            .map(|alive_at| alive_at + UNSEEN_MAX);
        // Any writer may yet tell of a stop as old as a line can be, even one that has still to join.
        let untaken = now + ASSURANCE_MAX;
        taken.map(|until| until.min(untaken)).or(self.writers.map(|_| untaken))
    }

    /// Whether a cut with the combiner's batches up to `included` would be too old a state for a read that begins now.
    pub fn is_overdue(&self, now: Time, included: BatchNumber) -> bool {
        self.decided.iter().any(|&(batch, alive_at)| batch > included && now >= alive_at + UNSEEN_MAX)
    }
}
