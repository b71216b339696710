//! How many of a cut's batches were posted to each member. By that, a member tells a batch that has nothing for it from
//! one whose post it lacks (R4).

use crate::model::ids::MemberIndex;
use serde::{Deserialize, Serialize};

/// Each member whose count differs from that of the one before it, and by how much. So it is short both when the batches
/// are small and when they all go to everybody.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally(Vec<(MemberIndex, i32)>);

impl Tally {
    /// The count for one member.
    pub fn of(&self, member: MemberIndex) -> i64 {
        self.0.iter().take_while(|&&(from, _)| from <= member).map(|&(_, step)| i64::from(step)).sum()
    }

    /// About how much it adds to a cut.
    pub(crate) fn bytes(&self) -> usize {
        3 * self.0.len()
    }
}

/// A tally that is being made: the difference for every member.
#[derive(Debug, Default)]
pub(crate) struct Tallying(Vec<i32>);

impl Tallying {
    /// Counts a batch, whose `recipients` have a bit each.
    pub fn add(&mut self, recipients: &[u64]) {
        let mut carry = 0;
        for (index, &word) in recipients.iter().chain(&[0]).enumerate() {
            let mut edges = word ^ (word << 1 | std::mem::replace(&mut carry, word >> 63));
            while edges != 0 {
                let bit = edges.trailing_zeros() as usize;
                self.0.resize(self.0.len().max(64 * index + bit + 1), 0);
                self.0[64 * index + bit] += if word >> bit & 1 == 1 { 1 } else { -1 };
                edges &= edges - 1;
            }
        }
    }

    pub fn finish(self) -> Tally {
        Tally((0..).map(MemberIndex).zip(self.0).filter(|&(_, step)| step != 0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::limits::MEMBERS_MAX;

    #[test]
    fn each_member_is_counted_once_for_each_batch_that_names_it() {
        let mut random = fastrand::Rng::with_seed(1);
        for words in [1, 2, MEMBERS_MAX / 64] {
            let mut word = |_| [0, u64::MAX, 1 << 63, random.u64(..)][random.usize(..4)];
            let batches = Vec::from_iter((0..50).map(|_| Vec::from_iter((0..words).map(&mut word))));
            let mut tallying = Tallying::default();
            batches.iter().for_each(|batch| tallying.add(batch));
            let tally = tallying.finish();
            for member in 0..MEMBERS_MAX {
                let names_it =
                    |batch: &&Vec<u64>| batch.get(member / 64).is_some_and(|it| it >> (member % 64) & 1 == 1);
                assert_eq!(
                    tally.of(MemberIndex(member as u16)),
                    batches.iter().filter(names_it).count() as i64
                );
            }
        }
    }

    #[test]
    fn batches_that_go_to_everybody_take_no_room_for_each_member() {
        let mut tallying = Tallying::default();
        (0..500).for_each(|_| tallying.add(&[u64::MAX; 4]));
        assert_eq!(tallying.finish(), Tally(vec![(MemberIndex(0), 500), (MemberIndex(256), -500)]));
    }
}
