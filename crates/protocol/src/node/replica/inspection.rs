//! Where a member has the cuts and the changes that it has yet to let go, for those who audit it.

use super::{Membership, Replica};
use crate::model::ids::{BatchNumber, NodeId};
use crate::model::metadata::Cut;
use crate::model::table::Place;
use crate::node::applier::Applier;
use crate::wire::edits::apply_runs;
use crate::wire::inbox::{Copy, Posted, Session};
use crate::wire::log::{Chunk, Entry};
use zerocopy::IntoBytes;

impl Replica {
    pub fn held_cuts(&self) -> impl Iterator<Item = &Cut> {
        self.membership.iter().flat_map(|it| it.applier.tail.cuts())
    }

    pub fn replay_logged(&self, place: Place, slot: &mut [u64]) {
        replay_chunks(self.membership.iter().flat_map(|it| it.log.chunks(place.shard)), place, slot);
    }

    pub fn replay_copied(&self, place: Place, slot: &mut [u64]) {
        let copied = self.tail_copies.iter().filter_map(|it| it.of_shard(place.shard));
        replay_chunks(copied.flat_map(|(chunks, _)| chunks), place, slot);
    }

    pub fn copied_image(&self, place: Place) -> Option<Vec<u64>> {
        let (_, images) = self.tail_copies.as_ref()?.of_shard(place.shard)?;
        let image = images.iter().find(|it| (it.at.table, it.at.offset) == (place.table, place.offset))?;
        Some(image.slot.clone())
    }

    pub fn post(&self, writer: Session, batch: BatchNumber) -> Option<Vec<u8>> {
        let (Applier { inboxes, fetched, .. }, mut words) = (&self.membership.as_ref()?.applier, Vec::new());
        match Posted::find(inboxes, writer, batch).and_then(|it| it.copy_if_whole(inboxes, &mut words)) {
            Some(entries) => Some(words.as_bytes()[entries].to_vec()),
            None => fetched.get(writer.incarnation, batch).map(<[u8]>::to_vec),
        }
    }

    pub fn copy_of_post(&self, writer: Session, batch: BatchNumber, of: NodeId) -> Option<Vec<u8>> {
        let Membership { role, applier, .. } = self.membership.as_ref()?;
        let member = role.map.index_of(of).filter(|&member| member != role.me)?;
        let copy = Copy::all(&applier.inboxes, writer, batch).find(|copy| copy.member == member)?;
        copy.entries(&applier.inboxes)
    }
}

fn replay_chunks<'a>(chunks: impl Iterator<Item = &'a Chunk>, place: Place, slot: &mut [u64]) {
    for chunk in chunks {
        for Entry { table, offset, edits, .. } in chunk.entries() {
            if (table, offset) == (place.table, place.offset) {
                apply_runs(&chunk.bytes, edits, place.record_words(), slot);
            }
        }
    }
}
