//! To whom a batch has been posted. Its writer tells the sequencer with each ready line, which costs no request (R4).

use super::posted::Session;
use crate::model::ids::{BatchNumber, Incarnation, MemberIndex, WriterId};
use crate::wire::layout::{CONTROL, control};
use farline_verbs::{Region, WorkRequest};
use smallvec::{SmallVec, smallvec};
use twox_hash::XxHash3_64;
use zerocopy::IntoBytes;

/// A checksum, and then a bit for each member.
#[derive(Debug, Default)]
pub struct Recipients(SmallVec<[u64; 4]>);

fn checksum(writer: Incarnation, batch: BatchNumber, bits: &[u64]) -> u64 {
    XxHash3_64::oneshot([writer.0, batch.0].as_bytes()) ^ XxHash3_64::oneshot(bits.as_bytes())
}

impl Recipients {
    fn none(members: usize) -> Recipients {
        Recipients(smallvec![0; 1 + members.div_ceil(64)])
    }

    /// Those of a map of so many `members`.
    pub fn new(
        members: usize,
        writer: Incarnation,
        batch: BatchNumber,
        posted: impl Iterator<Item = MemberIndex>,
    ) -> Recipients {
        let Recipients(mut words) = Recipients::none(members);
        posted.for_each(|member| words[1 + member.index() / 64] |= 1 << (member.index() % 64));
        words[0] = checksum(writer, batch, &words[1..]);
        Recipients(words)
    }

    /// WRITEs them to the sequencer. The ready line must follow, on the same queue.
    pub fn tell(&self, writer_id: WriterId, batch: BatchNumber, request: &mut WorkRequest) {
        request.write(CONTROL, control::recipients(writer_id, batch, self.0.len()), &self.0);
    }

    /// What the sequencer has been told, unless a late WRITE for an earlier batch has landed on that.
    pub fn find(control: &Region, members: usize, writer: Session, batch: BatchNumber) -> Option<Recipients> {
        let Recipients(mut words) = Recipients::none(members);
        control.read(control::recipients(writer.writer_id, batch, words.len()), &mut words);
        (words[0] == checksum(writer.incarnation, batch, &words[1..])).then_some(Recipients(words))
    }

    pub fn bits(&self) -> &[u64] {
        &self.0[1..]
    }

    pub fn has(&self, member: MemberIndex) -> bool {
        self.bits()[member.index() / 64] >> (member.index() % 64) & 1 == 1
    }
}
