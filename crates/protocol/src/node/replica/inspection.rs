//! Where a member has the cuts and the changes that it has yet to let go, for those who audit it.

use super::Replica;
use crate::model::ids::BatchNumber;
use crate::model::metadata::Cut;
use crate::model::table::Place;
use crate::wire::edits::{apply, apply_runs};
use crate::wire::inbox::{Posted, Session};
use crate::wire::log::Entry;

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
        let Some(inboxes) = self.membership.as_ref().map(|it| &it.applier.inboxes) else { return };
        if let Some(posted) = Posted::find(inboxes, writer, batch).filter(|it| it.is_whole(inboxes)) {
            posted.for_each_change(inboxes, |bytes, group, entry| {
                if (group.table, entry.offset) == (place.table, place.offset) {
                    apply(group.pattern(bytes).edits(place.record_words()), bytes, entry.operands, slot);
                }
            });
        }
    }
}
