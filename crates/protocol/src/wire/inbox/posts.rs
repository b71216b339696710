//! Encodes a batch for each member that it concerns, and writes it to their inboxes.

use super::changes::{Changes, Edit, NO_EDIT, Touched};
use super::{ENTRY_BYTES, HEADING_BYTES};
use crate::map::Map;
use crate::model::ids::{BatchNumber, Incarnation, MemberIndex, WriterId};
use crate::wire::layout::{self, CONTROL, INBOXES, LARGE_PLACE_BYTES, PLACE_BYTES};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_BYTES, WorkRequest};
use zerocopy::IntoBytes;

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
