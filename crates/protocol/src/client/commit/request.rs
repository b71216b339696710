//! The kinds of request that a batch makes, and how each is told from its tag when the response comes.

use crate::client::context::purpose;
use crate::model::ids::MemberIndex;
use crate::wire::tags::{self, PART_BITS};
use farline_verbs::Tag;

/// The top two bits of a tag's part give the kind, and the rest its index.
const INDEX_BITS: u32 = PART_BITS - 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BatchPart {
    /// Takes the locks in this part of the batch's fanout.
    Lock(usize),
    /// Writes the batch to this member's inbox.
    Post(MemberIndex),
    /// Gives back the needless locks in this part of the fanout.
    GiveBack(usize),
    /// Frees a lock of an earlier epoch.
    FreeStale,
    /// Asks the sequencer which cut has closed.
    Closed,
}

impl BatchPart {
    /// Its tag, in the batch with this serial.
    #[inline]
    pub fn tag(self, serial: u32) -> Tag {
        let (kind, index) = match self {
            BatchPart::Lock(index) => (0, index),
            BatchPart::Post(member) => (1, member.index()),
            BatchPart::GiveBack(index) => (2, index),
            BatchPart::FreeStale => (3, 0),
            BatchPart::Closed => (3, 1),
        };
        assert!(index < 1 << INDEX_BITS, "a batch has more requests than its tags can number");
        tags::tag(purpose::BATCH, serial, kind << INDEX_BITS | index)
    }

    /// The request whose tag has this part.
    #[inline]
    pub fn of(part: usize) -> BatchPart {
        let index = part % (1 << INDEX_BITS);
        match part >> INDEX_BITS {
            0 => BatchPart::Lock(index),
            1 => BatchPart::Post(MemberIndex(index as u16)),
            2 => BatchPart::GiveBack(index),
            _ if index == 0 => BatchPart::FreeStale,
            _ => BatchPart::Closed,
        }
    }
}
