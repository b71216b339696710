//! The cuts of its epoch that a member holds: those that it has yet to apply, and those that others may have yet to (D6).

use crate::map::Map;
use crate::model::ids::CutNumber;
use crate::model::limits::LAGGING_CUTS_MAX;
use crate::model::metadata::{Cut, Metadata};
use farline_verbs::rules::Rule;
use std::collections::VecDeque;

#[derive(Debug, Default)]
pub struct Tail {
    /// Those that it has applied, and that no later cut has named as settled.
    pub applied: VecDeque<Cut>,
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

    /// Whether a sequencer could have made `cut` after these. `metadata` is that after the applied ones.
    pub fn can_take(&self, cut: &Cut, metadata: &Metadata, map: &Map) -> bool {
        cut.number > map.began
            && cut.settled <= metadata.cut
            && self.unapplied.len() <= LAGGING_CUTS_MAX
            && metadata.can_take_after(&self.unapplied, cut, map)
    }

    /// The next of the applied cuts that is of no more use, now that `cut` has come.
    pub fn take_settled(&mut self, cut: &Cut) -> Option<Cut> {
        let has_too_many = self.applied.len() > LAGGING_CUTS_MAX;
        self.applied.pop_front_if(|old| old.number <= cut.settled || has_too_many || !Rule::D6.holds())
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

    pub fn has_committed_cut(&self) -> bool {
        self.unapplied.front().is_some_and(|cut| cut.number <= self.committed)
    }
}
