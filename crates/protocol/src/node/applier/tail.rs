//! The cuts of its epoch that a member holds: those that it has yet to apply, and those that others may have yet to.
//!
//! Where no member may lag that is only the latest cut, since by R5 all have applied the earlier ones.

use crate::map::Map;
use crate::model::ids::{BatchNumber, CutNumber};
use crate::model::metadata::{Cut, Metadata};
use crate::wire::inbox::Session;
use std::collections::VecDeque;

/// One batch, and the cut that takes it.
#[derive(Clone, Copy, Debug)]
pub struct CutBatch {
    pub cut: CutNumber,
    pub writer: Session,
    pub batch: BatchNumber,
}

/// Those of the `cut` that follows the `metadata`.
fn batches_of(cut: &Cut, metadata: &Metadata) -> impl Iterator<Item = CutBatch> {
    cut.advances.iter().flat_map(move |advance| {
        let &(incarnation, ref outcome) = &metadata.sessions[&advance.writer_id];
        let writer = Session { writer_id: advance.writer_id, incarnation };
        (outcome.last_batch.0..advance.batch.0).map(move |it| CutBatch {
            cut: cut.number,
            writer,
            batch: BatchNumber(it + 1),
        })
    })
}

/// The cuts follow each other with no gap.
#[derive(Debug, Default)]
pub struct Tail {
    /// Those that it has applied, and that no later cut has named as settled.
    pub applied: VecDeque<Cut>,
    /// Only the first is known to follow from the metadata.
    pub unapplied: VecDeque<Cut>,
    /// C2: the cuts up to this one can no longer be lost, and so are to be applied.
    committed: CutNumber,
    /// The batches of the applied cuts, where members may lag. A cut alone does not say where a writer's begin.
    applied_batches: VecDeque<CutBatch>,
}

impl Tail {
    /// Oldest first.
    pub fn cuts(&self) -> impl DoubleEndedIterator<Item = &Cut> {
        self.applied.iter().chain(&self.unapplied)
    }

    pub fn latest(&self) -> Option<&Cut> {
        self.cuts().next_back()
    }

    /// Notes the batches of the `cut` that is being applied, which follows the `metadata`.
    pub fn note_batches(&mut self, cut: &Cut, metadata: &Metadata) {
        self.applied_batches.drain(..self.applied_batches.partition_point(|it| it.cut <= cut.settled));
        self.applied_batches.extend(batches_of(cut, metadata));
    }

    /// The batches of all its cuts. `metadata` is that after the applied ones.
    pub fn batches(&self, metadata: &Metadata, map: &Map) -> Vec<CutBatch> {
        let is_held = |it: &CutBatch| self.applied.front().is_some_and(|first| it.cut >= first.number);
        let mut batches = Vec::from_iter(self.applied_batches.iter().copied().filter(is_held));
        let mut metadata = metadata.clone();
        for cut in &self.unapplied {
            if metadata.can_take(cut, map) {
                batches.extend(batches_of(cut, &metadata));
                metadata.take(cut);
            }
        }
        batches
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
