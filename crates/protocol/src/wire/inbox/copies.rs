//! The copies that a partner keeps of other members' posts (E3).
//!
//! They lie at the end of the batch's own place on the partner, each before the last, so they cost no addresses and are
//! free when that place is (E4). A copy has no room for a ruling.
//!
//! ```text
//! copy   the post's entries, its heading, label
//! label  the member whose post it is (16 bits), and a checksum of that and the heading (48)
//! ```

use super::heading::{HEADING_BYTES, HEADING_WORDS, Heading};
use super::posted::Session;
use super::posts::Posts;
use crate::model::ids::{BatchNumber, MemberIndex};
use crate::wire::layout::{CONTROL, INBOXES, PLACE_BYTES, Row};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_BYTES, Region, WorkRequest};
use twox_hash::XxHash3_64;
use zerocopy::IntoBytes;

/// What follows a copy's entries.
const TRAILER_WORDS: usize = HEADING_WORDS + 1;
const TRAILER_BYTES: u64 = 8 * TRAILER_WORDS as u64;

/// The heading may land without the label, which would then still name the member of an earlier batch's copy.
fn label(member: MemberIndex, heading: Heading) -> u64 {
    let checksum = XxHash3_64::oneshot([heading.to_words(), [member.0.into(); HEADING_WORDS]].as_bytes());
    checksum << 16 | u64::from(member.0)
}

fn copy_bytes(heading: Heading) -> u64 {
    8 * heading.content_words() as u64 + TRAILER_BYTES
}

impl Posts {
    /// Whether each of the `partners` has room for copies of these members' posts, behind its own.
    pub fn have_room(&self, partners: &[MemberIndex], copied: impl Iterator<Item = MemberIndex>) -> bool {
        let own_bytes = partners.iter().map(|&partner| self.bytes(partner).len()).max().unwrap_or(0) as u64;
        let copies_bytes: u64 = copied.map(|member| copy_bytes(self.heading(member))).sum();
        own_bytes.next_multiple_of(LINE_BYTES) + copies_bytes <= PLACE_BYTES
    }

    /// WRITEs the copies of these members' posts to a partner that has so many of the `first` already, and flushes.
    pub fn copy(
        &self,
        (copied, first): (&[MemberIndex], usize),
        writer: Session,
        batch: BatchNumber,
        request: &mut WorkRequest,
    ) {
        let mut start = self.row.batch_offset(writer.writer_id, batch) + PLACE_BYTES;
        for (index, &member) in copied.iter().enumerate() {
            let heading = self.heading(member);
            start -= copy_bytes(heading);
            if index >= first {
                let content = &self.bytes(member)[HEADING_BYTES + 8 * heading.ruling_words..];
                let [writer, batch, lengths, more_lengths] = heading.to_words();
                if !content.is_empty() {
                    request.write_bytes(INBOXES, start, content);
                }
                let trailer = [writer, batch, lengths, more_lengths, label(member, heading)];
                request.write(INBOXES, start + content.len() as u64, &trailer);
            }
        }
        request.flush(CONTROL);
    }
}

/// One member's post, as a partner has it. Its trailer is here, which does not show that the rest is.
#[derive(Clone, Copy, Debug)]
pub struct Copy {
    pub member: MemberIndex,
    heading: Heading,
    offset: u64,
}

impl Copy {
    /// The copies that a partner has of a batch's posts.
    pub fn all(inboxes: &Region, writer: Session, batch: BatchNumber) -> impl Iterator<Item = Copy> {
        Row::ALL.into_iter().flat_map(move |row| Copy::all_in(row, inboxes, writer, batch))
    }

    fn all_in(row: Row, inboxes: &Region, writer: Session, batch: BatchNumber) -> impl Iterator<Item = Copy> {
        let (place, mut left_bytes) = (row.batch_offset(writer.writer_id, batch), PLACE_BYTES);
        std::iter::from_fn(move || {
            let mut trailer = [0; TRAILER_WORDS];
            inboxes.read(place + left_bytes.checked_sub(TRAILER_BYTES)?, &mut trailer);
            let [heading @ .., found_label] = trailer;
            let (heading, member) = (Heading::from_words(heading), MemberIndex(found_label as u16));
            let is_own = (heading.writer, heading.batch) == (writer.incarnation, batch)
                && (found_label == label(member, heading) || !Rule::E3.holds());
            left_bytes = left_bytes.checked_sub(copy_bytes(heading)).filter(|_| is_own)?;
            Some(Copy { member, heading, offset: place + left_bytes })
        })
    }

    /// Its entries, unless it is torn or overwritten.
    pub fn entries(self, inboxes: &Region) -> Option<Vec<u8>> {
        let words = Vec::from_iter(inboxes.settled(self.offset, self.heading.content_words()));
        let is_whole = self.heading.signed(words.as_bytes()) == self.heading || !Rule::E3.holds();
        is_whole.then(|| words.as_bytes()[..self.heading.entry_bytes].to_vec())
    }
}
