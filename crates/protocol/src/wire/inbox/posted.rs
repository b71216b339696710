//! Finds a batch in a node's inbox.

use super::entries::{Entry, Group, groups};
use super::heading::{HEADING_BYTES, HEADING_WORDS, Heading};
use crate::model::bounded::{BOUNDED_STEPS_MAX, RULING_BYTES_MAX, Ruling};
use crate::model::ids::{BatchNumber, Incarnation, WriterId};
use crate::model::update::STEPS_MAX;
use crate::wire::layout::{self, CELL_BYTES, INBOXES, LARGE_PLACE_BYTES, LARGE_PLACES, PLACE_BYTES, Row};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_BYTES, Region, WorkRequest};
use std::ops::Range;
use zerocopy::IntoBytes;

/// An entry with no edits, in a group of its own.
const ENTRY_BYTES_MAX: usize = 14;
/// Between batches, the inboxes keep about this much in their places, and as much in the large ones. Touching a page
/// afresh costs more than keeping it.
const KEPT_BYTES: u64 = 128 << 20;
const KEPT_OF_A_PLACE_BYTES_MIN: u64 = 16 << 10;

// A step becomes an entry with one edit at worst, or is forwarded and frees a lock.
const _: () = assert!(
    HEADING_BYTES + STEPS_MAX * (ENTRY_BYTES_MAX + 8 * crate::wire::forwarding::STEP_WORDS + 8)
        <= LARGE_PLACE_BYTES as usize
);
// Or it becomes such an entry, of 26 bytes with its guard, and 36 bytes of a petition.
const _: () =
    assert!(2 * RULING_BYTES_MAX + STEPS_MAX * 26 + BOUNDED_STEPS_MAX * 36 <= LARGE_PLACE_BYTES as usize);
const _: () = assert!(2 * RULING_BYTES_MAX <= KEPT_OF_A_PLACE_BYTES_MIN as usize);

/// Whether a post of so many words lies wholly in its cell. The room for a ruling is always in the small place.
pub(super) fn fits_in_cell(words: u64, ruling_words: u64) -> bool {
    words <= CELL_BYTES / 8 && ruling_words == 0
}

/// A writer's place in the cluster, from joining to eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Session {
    pub writer_id: WriterId,
    pub incarnation: Incarnation,
}

/// Where the parts of a batch are in a node's inbox.
#[derive(Clone, Copy, Debug)]
pub struct Posted {
    entries_offset: u64,
    heading: Heading,
    row: Row,
    is_large: bool,
}

impl Posted {
    /// The batch's post, if its heading is here. That does not show that the rest is.
    pub fn find(inboxes: &Region, writer: Session, batch: BatchNumber) -> Option<Posted> {
        Posted::find_among(&Row::ALL, inboxes, writer, batch)
    }

    /// The same for one who knows which `rows` are in use. To look in vain costs a miss of the cache in each.
    pub fn find_among(rows: &[Row], inboxes: &Region, writer: Session, batch: BatchNumber) -> Option<Posted> {
        rows.iter().find_map(|&row| Posted::find_in(row, inboxes, writer, batch))
    }

    fn find_in(row: Row, inboxes: &Region, writer: Session, batch: BatchNumber) -> Option<Posted> {
        let cell = row.cell_offset(writer.writer_id, batch);
        let [incarnation, number, first, second, ..] = inboxes.read_line(cell);
        let heading = Heading::from_words([incarnation, number, first, second]);
        let ruling_words = heading.ruling_words as u64;
        let words = (HEADING_WORDS + heading.content_words()) as u64 + ruling_words;
        let is_large = words > PLACE_BYTES / 8;
        let offset = if fits_in_cell(words, ruling_words) {
            cell
        } else if is_large {
            layout::large_batch_offset(writer.writer_id, batch)
        } else {
            row.batch_offset(writer.writer_id, batch)
        };
        let is_found = (heading.writer, heading.batch) == (writer.incarnation, batch);
        (is_found && words <= LARGE_PLACE_BYTES / 8).then_some(Posted {
            entries_offset: offset + HEADING_BYTES as u64 + 8 * ruling_words,
            heading,
            row,
            is_large,
        })
    }

    /// Appends the entries to `words`, and returns where they are among its bytes, unless the post is torn or overwritten.
    pub fn copy_if_whole(self, inboxes: &Region, words: &mut Vec<u64>) -> Option<Range<usize>> {
        let (start, heading) = (words.len(), self.heading);
        words.extend(inboxes.settled(self.entries_offset, heading.content_words()));
        let is_whole = heading.signed(words[start..].as_bytes()) == heading || !Rule::R4.holds();
        words.truncate(start + if is_whole { heading.entry_bytes.div_ceil(8) } else { 0 });
        is_whole.then_some(8 * start..8 * start + heading.entry_bytes)
    }

    pub fn is_whole(self, inboxes: &Region) -> bool {
        self.copy_if_whole(inboxes, &mut Vec::new()).is_some()
    }

    /// Shows `visit` each entry that has edits, with its group and the bytes that both are among.
    pub fn for_each_change(self, inboxes: &Region, mut visit: impl FnMut(&[u8], &Group, Entry)) {
        let words =
            Vec::from_iter(inboxes.settled(self.entries_offset, self.heading.entry_bytes.div_ceil(8)));
        let (bytes, range) = (words.as_bytes(), 0..self.heading.entry_bytes);
        for group in groups(bytes, range).filter(Group::has_edits) {
            group.entries(bytes).for_each(|entry| visit(bytes, &group, entry));
        }
    }

    /// Gives back its pages beyond the share of one of so many `writers`. Copies for others may lie behind it (E3).
    pub fn discard_excess(self, inboxes: &Region, writers: usize) {
        let places = if self.is_large { LARGE_PLACES } else { self.row.places() };
        let kept_bytes = (KEPT_BYTES / (places * writers.max(1)) as u64).max(KEPT_OF_A_PLACE_BYTES_MIN);
        if 8 * self.heading.content_words() as u64 > kept_bytes {
            let start = self.entries_offset - (HEADING_BYTES + 8 * self.heading.ruling_words) as u64;
            let end =
                (self.entries_offset + 8 * self.heading.content_words() as u64).next_multiple_of(LINE_BYTES);
            inboxes.discard(start + kept_bytes.next_multiple_of(LINE_BYTES)..end);
        }
    }

    pub fn forwarding_words(self) -> usize {
        self.heading.forwarding_words
    }

    pub fn forwarding(self, inboxes: &Region) -> Vec<u64> {
        inboxes.settled(self.entries_end(), self.heading.forwarding_words).collect()
    }

    pub fn has_petition(self) -> bool {
        self.heading.petition_words > 0
    }

    pub fn petition_words(self) -> usize {
        self.heading.petition_words
    }

    pub fn petition(self, inboxes: &Region) -> Vec<u64> {
        let Heading { forwarding_words, petition_words, .. } = self.heading;
        inboxes.settled(self.entries_end() + 8 * forwarding_words as u64, petition_words).collect()
    }

    /// The same, unless it has one and is torn or overwritten.
    pub fn petition_if_whole(self, inboxes: &Region) -> Option<Vec<u64>> {
        (!self.has_petition() || self.is_whole(inboxes)).then(|| self.petition(inboxes))
    }

    fn entries_end(self) -> u64 {
        self.entries_offset + self.heading.entry_bytes.next_multiple_of(8) as u64
    }

    /// Leaves a ruling in its batch's place, if the writer has made room for it on this node.
    pub fn leave_ruling(inboxes: &Region, incarnation: Incarnation, ruling: &Ruling) {
        let Ruling { writer_id, batch, .. } = *ruling;
        let Some(posted) = Posted::find(inboxes, Session { writer_id, incarnation }, batch) else { return };
        let Some(room) = posted.heading.ruling_words.checked_sub(1) else { return };
        let mut words = vec![0_u64; room.min(RULING_BYTES_MAX / 8)];
        if let Ok(length) = postcard::to_slice(ruling, words.as_mut_bytes()).map(|it| it.len().div_ceil(8)) {
            let offset = posted.row.batch_offset(writer_id, batch) + HEADING_BYTES as u64;
            inboxes.write(offset + 8, &words[..length]);
            inboxes.store(offset, length as u64);
        }
    }

    /// READs a batch's room for its ruling, which has so many `words`.
    pub fn ask_for_ruling(
        request: &mut WorkRequest,
        writer_id: WriterId,
        (batch, row): (BatchNumber, Row),
        words: usize,
    ) {
        let offset = row.batch_offset(writer_id, batch) + HEADING_BYTES as u64;
        request.read(INBOXES, 1, [offset]).fence().read(INBOXES, words - 1, [offset + 8]);
    }

    /// The ruling in the response to that, if the node had left it.
    pub fn ruling_in(response: &[u64]) -> Option<Ruling> {
        let (&length, words) = response.split_first()?;
        postcard::from_bytes(words.get(..length as usize)?.as_bytes()).ok()
    }
}
