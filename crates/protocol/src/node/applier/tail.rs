//! The cuts of its epoch that a member holds: those that it has yet to apply, and those that others may have yet to.
//!
//! Where no member may lag that is only the latest cut, since by R5 all have applied the earlier ones.

use crate::model::ids::CutNumber;
use crate::model::metadata::Cut;
use std::collections::VecDeque;

/// The cuts follow each other with no gap.
#[derive(Debug, Default)]
pub struct Tail {
    /// Those that it has applied, and that no later cut has named as settled.
    pub applied: VecDeque<Cut>,
    /// Only the first is known to follow from the metadata.
    pub unapplied: VecDeque<Cut>,
    /// C2: the cuts up to this one can no longer be lost, and so are to be applied.
    committed: CutNumber,
}

impl Tail {
    /// Oldest first.
    pub fn cuts(&self) -> impl DoubleEndedIterator<Item = &Cut> {
        self.applied.iter().chain(&self.unapplied)
    }

    pub fn latest(&self) -> Option<&Cut> {
        self.cuts().next_back()
    }

    /// Has the cuts up to this one applied, if it holds that.
    pub fn commit(&mut self, number: CutNumber) {
        if self.latest().is_some_and(|latest| number <= latest.number) {
            self.committed = self.committed.max(number);
        }
    }

    /// Has no cut applied after the one in hand, until it is committed again.
    pub fn stop_after_this_cut(&mut self) {
        self.committed = self.committed.min(self.unapplied.front().map_or(self.committed, |cut| cut.number));
    }

    /// The same for the one in hand too, which must not have been begun.
    pub fn stop_before_this_cut(&mut self) {
        self.committed = CutNumber(0);
    }

    pub fn has_committed_cut(&self) -> bool {
        self.unapplied.front().is_some_and(|cut| cut.number <= self.committed)
    }
}
