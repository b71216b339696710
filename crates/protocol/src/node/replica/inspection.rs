//! Where a member has the cuts and the changes that it has yet to let go, for those who audit it.

use super::{Membership, Replica};
use crate::model::ids::{BatchNumber, NodeId};
use crate::model::metadata::Cut;
use crate::model::table::Place;
use crate::node::applier::Applier;
use crate::wire::edits::{apply, apply_runs};
use crate::wire::inbox::{Copy, Posted, Session, groups};
use crate::wire::log::Entry;
use zerocopy::IntoBytes;

impl Replica {
    pub fn held_cuts(&self) -> impl Iterator<Item = &Cut> {
        self.membership.iter().flat_map(|it| it.applier.tail.cuts())
    }

    pub fn replay_logged(&self, place: Place, slot: &mut [u64]) {
        for chunk in self.membership.iter().flat_map(|membership| membership.log.chunks(place.shard)) {
            for Entry { table, offset, edits, .. } in chunk.entries() {
                if (table, offset) == (place.table, place.offset) {
                    apply_runs(&chunk.bytes, edits, place.record_words(), slot);
                }
            }
        }
    }

    pub fn replay_posted(&self, writer: Session, batch: BatchNumber, place: Place, slot: &mut [u64]) {
        let Some(Applier { inboxes, fetched, .. }) = self.membership.as_ref().map(|it| &it.applier) else {
            return;
        };
        let mut words = Vec::new();
        match Posted::find(inboxes, writer, batch).and_then(|it| it.copy_if_whole(inboxes, &mut words)) {
            Some(entries) => replay_entries(&words.as_bytes()[entries], place, slot),
            None => replay_entries(fetched.get(writer.incarnation, batch).unwrap_or_default(), place, slot),
        }
    }

    pub fn replay_backed(
        &self,
        (writer, batch): (Session, BatchNumber),
        holder: NodeId,
        place: Place,
        slot: &mut [u64],
    ) {
        let Some(Membership { role, applier, .. }) = &self.membership else { return };
        let holder = role.map.index_of(holder).filter(|&holder| holder != role.me);
        let copy = Copy::all(&applier.inboxes, writer, batch).find(|copy| Some(copy.member) == holder);
        replay_entries(
            &copy.and_then(|copy| copy.entries(&applier.inboxes)).unwrap_or_default(),
            place,
            slot,
        );
    }
}

fn replay_entries(bytes: &[u8], place: Place, slot: &mut [u64]) {
    for group in groups(bytes, 0..bytes.len()).filter(|it| it.has_edits() && it.table == place.table) {
        for entry in group.entries(bytes).filter(|entry| entry.offset == place.offset) {
            apply(group.pattern(bytes).edits(place.record_words()), bytes, entry.operands, slot);
        }
    }
}
