//! Encodes a batch for each member that it concerns, and writes it to their inboxes.

use super::changes::Changes;
use super::columns::{Packed, SHORT_ENTRY_BYTES};
use super::entries::GroupHeading;
use super::grouping::Grouping;
use super::heading::{HEADING_BYTES, Heading};
use super::posted::fits_in_cell;
use super::recipients::Recipients;
use crate::map::{Map, Placement};
use crate::model::ids::{BatchNumber, Incarnation, MemberIndex, WriterId};
use crate::wire::layout::{self, CONTROL, INBOXES, LARGE_PLACE_BYTES, PLACE_BYTES, Row};
use farline_verbs::WorkRequest;
use farline_verbs::rules::Rule;
use zerocopy::IntoBytes;

/// What a batch's posts have besides its changes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Enclosures<'a> {
    /// Both for the sequencer.
    pub forwarding: &'a [u64],
    pub petition: &'a [u64],
    /// The room for the ruling, there and on one other member.
    pub ruling_words: usize,
    pub also_told: Option<MemberIndex>,
}

/// A batch, encoded for each member that it concerns.
#[derive(Debug, Default)]
pub struct Posts {
    by_member: Vec<Vec<u8>>,
    pub recipients: Recipients,
    pub row: Row,
    /// By member: whether it is a spare of any shard.
    are_spares: Vec<bool>,
    sequencer: MemberIndex,
    grouping: Grouping,
    packed: Packed,
    /// For each member, its entries of the column in hand: those that do not name its lock word, and those that do.
    groups: Vec<Vec<u8>>,
    /// Which of those have any.
    begun: Vec<usize>,
}

impl Posts {
    pub fn encode(
        &mut self,
        map: &Map,
        writer: Incarnation,
        batch: BatchNumber,
        changes: &Changes,
        enclosures: Enclosures,
    ) {
        assert!(batch.0 > 0, "batches are numbered from 1");
        self.are_spares.clear();
        self.are_spares.resize(map.members.len(), false);
        map.shards.iter().flat_map(Placement::spares).for_each(|spare| self.are_spares[spare.index()] = true);
        self.by_member.resize_with(map.members.len(), Vec::new);
        self.by_member.iter_mut().for_each(|bytes| {
            bytes.clear();
            bytes.extend([0; HEADING_BYTES]);
        });
        let (sequencer, Enclosures { ruling_words, also_told, .. }) = (map.sequencer(), enclosures);
        self.sequencer = sequencer;
        for member in also_told.into_iter().chain([sequencer]) {
            self.by_member[member.index()].resize(HEADING_BYTES + 8 * ruling_words, 0);
        }
        self.encode_groups(map, changes);
        for (member, bytes) in map.indexes().zip(&mut self.by_member) {
            let Enclosures { forwarding, petition, .. } =
                if member == sequencer { enclosures } else { Enclosures::default() };
            let ruling_words =
                if member == sequencer || Some(member) == also_told { ruling_words } else { 0 };
            let content_start = HEADING_BYTES + 8 * ruling_words;
            let heading = Heading {
                writer,
                batch,
                ruling_words,
                entry_bytes: bytes.len() - content_start,
                forwarding_words: forwarding.len(),
                petition_words: petition.len(),
                checksum: 0,
            };
            bytes.resize(bytes.len().next_multiple_of(8), 0);
            bytes.extend_from_slice(forwarding.as_bytes());
            bytes.extend_from_slice(petition.as_bytes());
            if bytes.len() > HEADING_BYTES {
                let heading = heading.signed(&bytes[content_start..]);
                bytes[..HEADING_BYTES].copy_from_slice(heading.to_words().as_bytes());
            }
        }
        self.recipients = Recipients::new(map.members.len(), writer, batch, self.members());
    }

    fn encode_groups(&mut self, map: &Map, changes: &Changes) {
        let Posts { by_member, grouping, packed, groups, begun, .. } = self;
        groups.resize_with(2 * by_member.len(), Vec::new);
        for (column, pattern) in changes.commuting.columns.filled().chain(grouping.sort(changes).filled()) {
            let heading = packed.fill(column, pattern);
            let Packed { pattern, entries, stride, .. } = &*packed;
            for (position, row) in column.rows.iter().enumerate() {
                let (placement, entry) = (map.placement(row.shard), &entries[position * stride..]);
                // C1: the spares get the changes too.
                let holders = if Rule::C1.holds() { &placement.holders } else { placement.serving() };
                for (rank, member) in holders.iter().enumerate() {
                    // E12: a member gets the entries that name its word in one group, and the others in another, if they change anything.
                    let is_named = if Rule::E12.holds() { row.freed.has(rank) } else { heading.frees_locks };
                    if !(is_named || heading.has_edits) {
                        continue;
                    }
                    let index = 2 * member.index() + usize::from(is_named);
                    let group = &mut groups[index];
                    if group.is_empty() {
                        begun.push(index);
                    }
                    if *stride <= SHORT_ENTRY_BYTES {
                        group.extend_from_slice(&entry[..SHORT_ENTRY_BYTES]);
                        group.truncate(group.len() - (SHORT_ENTRY_BYTES - stride));
                    } else {
                        group.extend_from_slice(&entry[..*stride]);
                    }
                }
            }
            for index in begun.drain(..) {
                let (post, group) = (&mut by_member[index / 2], &mut groups[index]);
                post.extend(
                    GroupHeading { entry_bytes: group.len(), frees_locks: index % 2 == 1, ..heading }
                        .to_bytes(),
                );
                post.extend_from_slice(pattern);
                post.append(group);
            }
        }
    }

    /// A member's part.
    pub(super) fn bytes(&self, member: MemberIndex) -> &[u8] {
        &self.by_member[member.index()]
    }

    /// That of a member which the batch concerns.
    pub(super) fn heading(&self, member: MemberIndex) -> Heading {
        Heading::from_words(std::array::from_fn(|at| {
            u64::from_le_bytes(self.bytes(member).as_chunks().0[at])
        }))
    }

    /// E1: the sequencer reads its post before the batch is in a cut, and so does a spare (C8). Any other can fetch it later.
    pub fn may_be_late(&self, member: MemberIndex) -> bool {
        member != self.sequencer && !self.are_spares[member.index()]
    }

    /// The members that the batch concerns.
    pub fn members(&self) -> impl Iterator<Item = MemberIndex> {
        (0..)
            .map(MemberIndex)
            .zip(&self.by_member)
            .filter(|(_, bytes)| bytes.len() > HEADING_BYTES)
            .map(|(member, _)| member)
    }

    /// What all the parts take in their inboxes.
    pub fn total_bytes(&self) -> usize {
        self.members().map(|member| self.bytes(member).len()).sum()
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
        let mut bytes = self.bytes(member);
        assert!(bytes.len() as u64 <= LARGE_PLACE_BYTES, "a batch would overrun its place in the inbox");
        if !fits_in_cell(bytes.len() as u64 / 8, self.heading(member).ruling_words as u64) {
            let (mut rest, skipped) = (&bytes[HEADING_BYTES..], HEADING_BYTES as u64);
            if bytes.len() as u64 > PLACE_BYTES {
                request.write_bytes(INBOXES, layout::large_batch_offset(writer_id, batch) + skipped, rest);
                // The word in which a ruling will have its length stays in the small place.
                rest = &rest[..8];
            }
            request.write_bytes(INBOXES, self.row.batch_offset(writer_id, batch) + skipped, rest);
            bytes = &bytes[..HEADING_BYTES];
        }
        let cell = self.row.cell_offset(writer_id, batch);
        // C8: a spare answers for a batch that it finds, so that must be whole by then.
        if self.are_spares[member.index()] {
            if let Some(rest) = bytes.split_off(HEADING_BYTES..).filter(|rest| !rest.is_empty()) {
                request.write_bytes(INBOXES, cell + HEADING_BYTES as u64, rest);
            }
            request.flush(CONTROL);
        }
        request.write_bytes(INBOXES, cell, bytes).flush(CONTROL);
    }
}
