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
        let is_there = move |row: &Row| row.batch_offset(writer.writer_id, batch) < inboxes.bytes();
        Row::ALL.into_iter().filter(is_there).flat_map(move |row| Copy::all_in(row, inboxes, writer, batch))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::{Map, Member, Placement};
    use crate::model::ids::{Epoch, Incarnation, TableId, WriterId};
    use crate::model::limits::WRITERS_MAX;
    use crate::model::table::Shape;
    use crate::model::update::{Change, Span};
    use crate::wire::inbox::{Changes, Enclosures, Posted};
    use crate::wire::layout;
    use farline_verbs::outbox::{self, Action};
    use farline_verbs::{Key, Outbox, Tag};

    const WRITER: Session = Session { writer_id: WriterId(1), incarnation: Incarnation(9) };
    const BATCH: BatchNumber = BatchNumber(1);
    /// Each has a shard of its own. The first is the partner, and the last has room for a ruling.
    const MEMBERS: [MemberIndex; 4] = [MemberIndex(0), MemberIndex(1), MemberIndex(2), MemberIndex(3)];

    fn posts(records: u64) -> Posts {
        let member = |number: u16| Member { machine: number.to_string(), ..crate::fingerprint::member() };
        let alone = |member| Placement {
            holders: [member][..].into(),
            since: [Default::default()][..].into(),
            ..Placement::default()
        };
        let map = Map {
            shards: MEMBERS.map(alone).into(),
            ..Map::first(77, Epoch(2), (0..4).map(member).collect())
        };
        let (shape, mut changes) = (Shape::new(TableId(16), 8, 2, records), Changes::default());
        for id in 0..records {
            let record = changes.record(shape.place(id));
            changes.edit(record, Span::new(0, 8), Change::Set, u64::MAX / 3 + id);
        }
        let enclosures = Enclosures { ruling_words: 5, also_told: Some(MEMBERS[3]), ..Enclosures::default() };
        let mut posts = Posts::default();
        posts.encode(
            &Map { witness_shard: Default::default(), ..map },
            WRITER.incarnation,
            BATCH,
            &changes,
            enclosures,
        );
        posts
    }

    fn write(inboxes: &Region, fill: impl FnOnce(&mut WorkRequest)) {
        let mut outbox = Outbox::default();
        let peer = outbox.peer(([127, 0, 0, 1], 1).into());
        fill(&mut outbox.request(peer, Key(0), Tag(0)));
        for verb in outbox.frames().flat_map(|(_, body)| outbox::parse(body)).flatten() {
            if let Action::Write { words, items } = verb.action {
                items.chunks(1 + words).for_each(|item| inboxes.write(item[0], &item[1..]));
            }
        }
    }

    /// A partner with its own post, and with copies of the others' that have come in two parcels.
    fn partner(posts: &Posts) -> Region {
        let inboxes = Region::sparse(layout::inboxes_bytes(2)).unwrap();
        write(&inboxes, |request| posts.copy((&MEMBERS[1..2], 0), WRITER, BATCH, request));
        write(&inboxes, |request| posts.copy((&MEMBERS[1..], 1), WRITER, BATCH, request));
        write(&inboxes, |request| posts.post(MEMBERS[0], WRITER.writer_id, BATCH, request));
        inboxes
    }

    fn whole_copies(posts: &Posts, inboxes: &Region) -> Vec<MemberIndex> {
        let is_whole = |copy: &Copy| {
            let Heading { ruling_words, entry_bytes, .. } = posts.heading(copy.member);
            let posted = &posts.bytes(copy.member)[HEADING_BYTES + 8 * ruling_words..][..entry_bytes];
            copy.entries(inboxes)
                .inspect(|entries| assert!(entries == posted, "it gives other entries"))
                .is_some()
        };
        Copy::all(inboxes, WRITER, BATCH).filter(is_whole).map(|copy| copy.member).collect()
    }

    #[test]
    fn copies_that_fill_a_place_leave_the_partners_own_post_whole_and_outlast_it() {
        let has_room = |records: &u64| posts(*records).have_room(&MEMBERS[..1], MEMBERS[1..].iter().copied());
        let sizes = Vec::from_iter(1..PLACE_BYTES / 8);
        let posts = posts(sizes[sizes.partition_point(has_room) - 1]);
        let inboxes = partner(&posts);
        let own = Posted::find(&inboxes, WRITER, BATCH).unwrap();
        assert!(own.is_whole(&inboxes));
        own.discard_excess(&inboxes, WRITERS_MAX);
        assert!(!own.is_whole(&inboxes));
        assert_eq!(whole_copies(&posts, &inboxes), MEMBERS[1..]);
    }

    #[test]
    fn a_copy_is_not_given_under_an_earlier_batchs_label() {
        let (posts, end) = (posts(40), Row::Usual.batch_offset(WRITER.writer_id, BATCH) + PLACE_BYTES);
        let inboxes = partner(&posts);
        assert_eq!(whole_copies(&posts, &inboxes), MEMBERS[1..]);
        let earlier = Heading { batch: BatchNumber(0), ..posts.heading(MEMBERS[2]) };
        inboxes.store(end - 8, label(MEMBERS[2], earlier));
        assert_eq!(whole_copies(&posts, &inboxes), []);
    }
}
