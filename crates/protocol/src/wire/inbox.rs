//! What a writer posts to a node: its batch's changes, and updates for the combiner.
//!
//! ```text
//! heading   incarnation, batch, bytes of entries, words of forwarded updates                    (4 words)
//! entry     line of the slot (40 bits), bytes of edits (24), table (32), free the lock (1), shard (15)
//! edit      span (16 bits), bytes of operand (4), change (4), operand with its sign to be extended
//! forwarded see `forwarding`; only on the sequencer
//! ```
//!
//! Each batch that has yet to settle has a place of its own in the inbox, with the heading at its start. A node
//! that a batch does not concern finds an older heading there, and old entries are never read as one.

use crate::index::Index;
use crate::map::Map;
use crate::model::ids::{BatchNumber, Incarnation, MemberIndex, ShardId, TableId, WriterId};
use crate::model::table::Place;
use crate::model::update::{Action, Change, STEPS_MAX, Span, Step};
use crate::wire::layout::{self, CONTROL, INBOXES, LARGE_PLACE_BYTES, LARGE_PLACES, PLACE_BYTES, PLACES};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_BYTES, Region, WorkRequest};
use zerocopy::IntoBytes;

const HEADING_WORDS: usize = 4;
const HEADING_BYTES: usize = 8 * HEADING_WORDS;
const ENTRY_BYTES: usize = 14;
const EDIT_BYTES: usize = 3;
/// Between batches, the inboxes keep about this much in their places, and as much in the large ones. Touching a page
/// afresh costs more than keeping it.
const KEPT_BYTES: u64 = 128 << 20;
const KEPT_OF_A_PLACE_BYTES_MIN: u64 = 16 << 10;
const NO_EDIT: u32 = u32::MAX;
/// An edit is summed with an earlier one only if that is among the record's last so many. That only saves room, and
/// with no limit one update could take time in the square of its steps.
const EDITS_SEARCHED_MAX: usize = 32;

// A step becomes an entry with one edit at worst, or is forwarded and frees a lock.
const _: () = assert!(
    HEADING_BYTES + STEPS_MAX * (ENTRY_BYTES + 8 * crate::wire::forwarding::STEP_WORDS + 8)
        <= LARGE_PLACE_BYTES as usize
);

/// A writer's place in the cluster, from joining to eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Session {
    pub writer_id: WriterId,
    pub incarnation: Incarnation,
}

#[derive(Debug)]
struct Edit {
    operand: u64,
    span: Span,
    change: Change,
    /// Its neighbours among the edits of the record.
    previous: u32,
    next: u32,
}

#[derive(Debug)]
struct Touched {
    place: Place,
    first_edit: u32,
    last_edit: u32,
    /// No edit so far reaches this word or a later one.
    untouched_from: u16,
    free_lock: bool,
}

/// The changes of one batch, summed for each record where that is exact.
#[derive(Debug, Default)]
pub struct Changes {
    index: Index,
    records: Vec<Touched>,
    edits: Vec<Edit>,
}

impl Changes {
    pub fn clear(&mut self) {
        self.index.reset(self.records.len());
        self.records.clear();
        self.edits.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// The number by which this batch knows a record. They are given out from 0 up.
    #[inline]
    pub fn record(&mut self, place: Place) -> u32 {
        self.index.find_or_note(&self.records, |touched| touched.place, place).unwrap_or_else(|| {
            self.records.push(Touched {
                place,
                first_edit: NO_EDIT,
                last_edit: NO_EDIT,
                untouched_from: 0,
                free_lock: false,
            });
            self.records.len() as u32 - 1
        })
    }

    /// Has the applier free the record's lock, once its changes are in.
    #[inline]
    pub fn free_lock(&mut self, record: u32) {
        self.records[record as usize].free_lock = true;
    }

    /// Takes a step of an update that commits. `slot` is the lock holder's copy of the record, and is
    /// used only for a plain field.
    #[inline]
    pub fn take(&mut self, record: u32, step: &Step, slot: &mut [u64]) {
        match step.action {
            Action::Counter(change) => self.edit(record, step.span, change, step.operand),
            Action::Plain(change) => {
                change.apply(step.span, step.operand, slot);
                self.edit(record, step.span, Change::Set, step.span.get(slot));
            }
            Action::Test(..) | Action::TestPrefix => {}
        }
    }

    #[inline]
    pub fn edit(&mut self, record: u32, span: Span, change: Change, operand: u64) {
        let touched = &mut self.records[record as usize];
        if span.word() < touched.untouched_from.into() {
            let previous =
                |&index: &u32| Some(self.edits[index as usize].previous).filter(|&it| it != NO_EDIT);
            let mut latest =
                std::iter::successors(Some(touched.last_edit), previous).take(EDITS_SEARCHED_MAX);
            let overlapping = latest.find(|&index| self.edits[index as usize].span.overlaps(span));
            // Floats round at each addition, so a sum of two operands would leave what no order of them does.
            let is_exact = |edit: &Edit| (edit.change, change) != (Change::AddFloat, Change::AddFloat);
            if let Some(edit) = overlapping.map(|index| &mut self.edits[index as usize])
                && edit.span == span
                && is_exact(edit)
            {
                edit.operand = change.result(span, edit.operand, operand);
                edit.change = if change == Change::Set { change } else { edit.change };
                return;
            }
        }
        let new = self.edits.len() as u32;
        match self.edits.get_mut(touched.last_edit as usize) {
            Some(last) => last.next = new,
            None => touched.first_edit = new,
        }
        let previous = std::mem::replace(&mut touched.last_edit, new);
        touched.untouched_from = touched.untouched_from.max(span.word() as u16 + 1);
        self.edits.push(Edit { operand, span, change, previous, next: NO_EDIT });
    }
}

/// A batch, encoded for each member that it concerns.
#[derive(Debug, Default)]
pub struct Posts {
    by_member: Vec<Vec<u8>>,
    entry: Vec<u8>,
}

impl Posts {
    pub fn encode(
        &mut self,
        map: &Map,
        writer: Incarnation,
        batch: BatchNumber,
        changes: &Changes,
        forwarding: &[u64],
    ) {
        assert!(batch.0 > 0, "batches are numbered from 1");
        self.by_member.resize_with(map.members.len(), Vec::new);
        self.by_member.iter_mut().for_each(|bytes| {
            bytes.clear();
            bytes.extend([0; HEADING_BYTES]);
        });
        for touched in &changes.records {
            // Only the primary has the lock word.
            let placement = map.placement(touched.place.shard);
            // C1: the spares get the changes too.
            let replicas = if Rule::C1.holds() { &placement.holders } else { placement.serving() };
            let concerned =
                if touched.first_edit != NO_EDIT { replicas } else { &replicas[..touched.free_lock.into()] };
            if !concerned.is_empty() {
                encode_entry(&mut self.entry, touched, &changes.edits);
                concerned
                    .iter()
                    .for_each(|member| self.by_member[member.index()].extend_from_slice(&self.entry));
            }
        }
        for (member, bytes) in map.indexes().zip(&mut self.by_member) {
            let forwarding = if member == map.sequencer() { forwarding } else { &[] };
            let heading = [writer.0, batch.0, (bytes.len() - HEADING_BYTES) as u64, forwarding.len() as u64];
            bytes[..HEADING_BYTES].copy_from_slice(heading.as_bytes());
            bytes.resize(bytes.len().next_multiple_of(8), 0);
            bytes.extend_from_slice(forwarding.as_bytes());
        }
    }

    /// The members that the batch concerns.
    pub fn members(&self) -> impl Iterator<Item = MemberIndex> {
        (0..)
            .map(MemberIndex)
            .zip(&self.by_member)
            .filter(|(_, bytes)| bytes.len() > HEADING_BYTES)
            .map(|(member, _)| member)
    }

    /// Whether any member's part goes in a large place.
    pub fn is_large(&self) -> bool {
        self.by_member.iter().any(|bytes| bytes.len() as u64 > PLACE_BYTES)
    }

    /// WRITEs a member's part to its inbox, and flushes.
    pub fn post(
        &self,
        member: MemberIndex,
        writer_id: WriterId,
        batch: BatchNumber,
        request: &mut WorkRequest,
    ) {
        let mut bytes = &self.by_member[member.index()][..];
        assert!(bytes.len() as u64 <= LARGE_PLACE_BYTES, "a batch would overrun its place in the inbox");
        if bytes.len() as u64 > PLACE_BYTES {
            request.write_bytes(INBOXES, layout::large_batch_offset(writer_id, batch), bytes);
            bytes = &bytes[..HEADING_BYTES];
        }
        request.write_bytes(INBOXES, layout::batch_offset(writer_id, batch), bytes).flush(CONTROL);
    }
}

#[inline]
fn encode_entry(bytes: &mut Vec<u8>, touched: &Touched, edits: &[Edit]) {
    bytes.clear();
    bytes.extend([0; 8]);
    bytes.extend(touched.place.table.0.to_le_bytes());
    bytes.extend((touched.place.shard.0 << 1 | u16::from(touched.free_lock)).to_le_bytes());
    let mut next = touched.first_edit;
    while let Some(edit) = edits.get(next as usize) {
        let operand = edit.span.signed(edit.operand);
        let operand_bytes = (72 - (operand ^ (operand >> 63)).leading_zeros() as usize) / 8;
        let [low, high] = edit.span.0.to_le_bytes();
        bytes.extend([low, high, (edit.change as u8) << 4 | operand_bytes as u8]);
        bytes.extend(operand.to_le_bytes());
        bytes.truncate(bytes.len() - (8 - operand_bytes));
        next = edit.next;
    }
    let first = (touched.place.offset / LINE_BYTES) | ((bytes.len() - ENTRY_BYTES) as u64) << 40;
    bytes[..8].copy_from_slice(&first.to_le_bytes());
}

/// Where the two parts of a batch are in a node's inbox.
#[derive(Clone, Copy, Debug)]
pub struct Posted {
    entries_offset: u64,
    pub entry_bytes: usize,
    forwarding_words: usize,
    is_large: bool,
}

impl Posted {
    /// The batch, unless it does not concern this node. By R4, a batch that is in a cut is whole.
    pub fn find(inboxes: &Region, writer: Session, batch: BatchNumber) -> Option<Posted> {
        let place = layout::batch_offset(writer.writer_id, batch);
        let [incarnation, number, entry_bytes, forwarding_words, ..] = inboxes.read_line(place);
        let words =
            entry_bytes.div_ceil(8).saturating_add(forwarding_words).saturating_add(HEADING_WORDS as u64);
        let is_large = words > PLACE_BYTES / 8;
        let offset = if is_large { layout::large_batch_offset(writer.writer_id, batch) } else { place };
        let is_found = [incarnation, number] == [writer.incarnation.0, batch.0];
        (is_found && words <= LARGE_PLACE_BYTES / 8).then_some(Posted {
            entries_offset: offset + HEADING_BYTES as u64,
            entry_bytes: entry_bytes as usize,
            forwarding_words: forwarding_words as usize,
            is_large,
        })
    }

    /// Whether a later batch of the same writer has taken this one's place, which D5 forbids until this one has settled.
    pub fn is_overwritten(inboxes: &Region, writer: Session, batch: BatchNumber) -> bool {
        let [incarnation, number, ..] = inboxes.read_line(layout::batch_offset(writer.writer_id, batch));
        incarnation == writer.incarnation.0
            && number > batch.0
            && (number - batch.0).is_multiple_of(PLACES as u64)
    }

    /// Appends the entries to `words`, and returns where they are among its bytes.
    pub fn copy_entries(self, inboxes: &Region, words: &mut Vec<u64>) -> std::ops::Range<usize> {
        let start = words.len();
        words.extend(inboxes.settled(self.entries_offset, self.entry_bytes.div_ceil(8)));
        8 * start..8 * start + self.entry_bytes
    }

    /// Gives back the pages of its place beyond the share of one of so many `writers`, if it reaches that far.
    pub fn discard_excess(self, inboxes: &Region, writers: usize) {
        let (places, place_bytes) =
            if self.is_large { (LARGE_PLACES, LARGE_PLACE_BYTES) } else { (PLACES, PLACE_BYTES) };
        let kept_bytes = (KEPT_BYTES / (places * writers.max(1)) as u64).max(KEPT_OF_A_PLACE_BYTES_MIN);
        if (self.entry_bytes + 8 * self.forwarding_words) as u64 > kept_bytes {
            let start = self.entries_offset - HEADING_BYTES as u64;
            inboxes.discard(start + kept_bytes.next_multiple_of(LINE_BYTES)..start + place_bytes);
        }
    }

    pub fn forwarding(self, inboxes: &Region) -> Vec<u64> {
        inboxes
            .settled(self.entries_offset + self.entry_bytes.next_multiple_of(8) as u64, self.forwarding_words)
            .collect()
    }
}

/// One record's part of a batch.
#[derive(Clone, Debug)]
pub struct Entry {
    pub table: TableId,
    pub shard: ShardId,
    pub offset: u64,
    pub free_lock: bool,
    /// Where its edits are among the bytes.
    pub edits: std::ops::Range<usize>,
}

/// The entries in `bytes[range]`, up to the first that is malformed.
#[inline]
pub fn entries(bytes: &[u8], mut range: std::ops::Range<usize>) -> impl Iterator<Item = Entry> {
    std::iter::from_fn(move || {
        let (first, rest) = bytes.get(range.clone())?.split_first_chunk()?;
        let (table, rest) = rest.split_first_chunk()?;
        let (first, last) = (u64::from_le_bytes(*first), u16::from_le_bytes(*rest.first_chunk()?));
        let edits = range.start + ENTRY_BYTES..range.start + ENTRY_BYTES + (first >> 40) as usize;
        range.start = edits.end;
        (edits.end <= range.end).then(|| Entry {
            table: TableId(u32::from_le_bytes(*table)),
            shard: ShardId(last >> 1),
            offset: (first & ((1 << 40) - 1)) * LINE_BYTES,
            free_lock: last & 1 == 1,
            edits,
        })
    })
}

/// Carries out the edits in `bytes[range]` on a copy of a slot, up to the first that is malformed.
#[inline]
pub fn apply_edits(bytes: &[u8], mut range: std::ops::Range<usize>, record_words: usize, slot: &mut [u64]) {
    while let Some(&[low, high, kind]) = bytes.get(range.clone()).and_then(<[u8]>::first_chunk) {
        let (start, operand_bytes) = (range.start + EDIT_BYTES, usize::from(kind & 15));
        range.start = start + operand_bytes;
        let span = Span(u16::from_le_bytes([low, high]));
        let Some(&change) = Change::ALL.get(usize::from(kind >> 4)) else { return };
        if !(1..=8).contains(&operand_bytes) || range.start > range.end || !span.lies_within(record_words) {
            return;
        }
        // An entry's own heading comes before, so the word that ends with the operand is in bounds.
        let Some(&word) = bytes[..range.start].last_chunk() else { return };
        change.apply(span, (i64::from_le_bytes(word) >> (64 - 8 * operand_bytes)) as u64, slot);
    }
}
