//! Finds a cut that is no older than the last one which had closed when some requests were sent, from their responses.
//!
//! The sequencer's `closed` is one. By R5 that last cut has been applied by all but a few members, so among more than those
//! few, the highest `applied` is another. The lower of the two is the better, since more replicas have reached it.

use crate::model::ids::{CutNumber, MemberIndex};
use smallvec::SmallVec;

#[derive(Debug)]
pub struct ClosedBound {
    lagging_max: usize,
    /// The members that have applied least, in rising order: one more than may lag.
    lowest: SmallVec<[(CutNumber, MemberIndex); 9]>,
    bound: CutNumber,
}

impl Default for ClosedBound {
    fn default() -> ClosedBound {
        ClosedBound::new(0)
    }
}

impl ClosedBound {
    pub fn new(lagging_max: usize) -> ClosedBound {
        ClosedBound { lagging_max, lowest: SmallVec::new(), bound: CutNumber::END }
    }

    /// It only falls, and is [`CutNumber::END`] until enough is known.
    #[inline]
    pub fn get(&self) -> CutNumber {
        self.bound
    }

    pub fn note_closed(&mut self, closed: CutNumber) {
        self.bound = self.bound.min(closed);
    }

    pub fn note_applied(&mut self, member: MemberIndex, applied: CutNumber) {
        if applied >= self.bound || self.lowest.iter().any(|&(_, other)| other == member) {
            return;
        }
        self.lowest.insert(self.lowest.partition_point(|&(other, _)| other <= applied), (applied, member));
        self.lowest.truncate(self.lagging_max + 1);
        self.bound = self.lowest.get(self.lagging_max).map_or(self.bound, |&(cut, _)| cut.min(self.bound));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_more_members_than_may_lag_to_lower_it() {
        let mut bound = ClosedBound::new(2);
        let answers = [(1, 5), (1, 6), (2, 7), (3, 9), (4, 8), (5, 3), (6, 3)];
        let after_each = answers.map(|(member, applied)| {
            bound.note_applied(MemberIndex(member), CutNumber(applied));
            bound.get().0
        });
        let unknown = CutNumber::END.0;
        assert_eq!(after_each, [unknown, unknown, unknown, 9, 8, 7, 5]);
        bound.note_closed(CutNumber(4));
        assert_eq!(bound.get(), CutNumber(4));
    }
}
