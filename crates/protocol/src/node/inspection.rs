//! What an audit reads in a node's memory. The protocol itself uses none of it.

use super::Node;
use crate::map::Base;
use crate::model::bounded::Refusals;
use crate::model::ids::{BatchNumber, Incarnation, NodeId, TableId, WriterId};
use crate::model::metadata::{Cut, Metadata};
use crate::model::rescued::Rescued;
use crate::model::table::Place;
use crate::wire::edits::apply;
use crate::wire::inbox::{Session, groups};

/// One member's entries of one batch.
#[derive(Debug)]
pub struct Post(Vec<u8>);

impl Post {
    /// The slots whose lock words it has its member free, by their tables and offsets.
    pub fn freed(&self) -> Vec<(TableId, u64)> {
        let (bytes, mut freed) = (&self.0, Vec::new());
        for group in groups(bytes, 0..bytes.len()).filter(|it| it.frees_locks) {
            freed.extend(group.entries(bytes).map(|entry| (group.table, entry.offset)));
        }
        freed
    }

    /// Applies to `slot` its edits of `place`, but for those that the `refusals` of its batch's ruling void.
    pub fn replay(&self, place: Place, refusals: &Refusals, slot: &mut [u64]) {
        let bytes = &self.0;
        for group in groups(bytes, 0..bytes.len()).filter(|it| it.has_edits() && it.table == place.table) {
            for entry in group
                .entries(bytes)
                .filter(|&entry| entry.offset == place.offset && !refusals.has(group.guard(bytes, entry)))
            {
                apply(group.pattern(bytes).edits(place.record_words()), bytes, entry.operands, slot);
            }
        }
    }
}

impl Node {
    /// What the cuts that it has applied add up to.
    pub fn metadata(&self) -> Option<&Metadata> {
        self.replica.metadata()
    }

    /// The cuts of its epoch that it keeps, applied or not.
    pub fn held_cuts(&self) -> impl Iterator<Item = &Cut> {
        self.replica.held_cuts()
    }

    /// Applies to `slot` every edit of `place` that is in its log.
    pub fn replay_logged(&self, place: Place, slot: &mut [u64]) {
        self.replica.replay_logged(place, slot);
    }

    /// The same for the chunks that it has copied for a map which it has yet to learn of.
    pub fn replay_copied(&self, place: Place, slot: &mut [u64]) {
        self.replica.replay_copied(place, slot);
    }

    /// The image of the slot at `place` that it has copied with those.
    pub fn copied_image(&self, place: Place) -> Option<Vec<u64>> {
        self.replica.copied_image(place)
    }

    /// Its own post of a batch, if that is whole or has been fetched.
    pub fn post(
        &self,
        (writer_id, incarnation, batch): (WriterId, Incarnation, BatchNumber),
    ) -> Option<Post> {
        self.replica.post(Session { writer_id, incarnation }, batch).map(Post)
    }

    /// The copy that it keeps as a partner of another member's post, if that is whole.
    pub fn copy_of_post(
        &self,
        (writer_id, incarnation, batch): (WriterId, Incarnation, BatchNumber),
        of: NodeId,
    ) -> Option<Post> {
        self.replica.copy_of_post(Session { writer_id, incarnation }, batch, of).map(Post)
    }

    /// Its image of the slot at `place`, if it has one.
    pub fn image(&self, place: Place) -> Option<Vec<u64>> {
        self.replica.image(place)
    }

    /// Whether it follows the shard of `place` with every record, which no map may say yet.
    pub fn has_complete_copy(&self, place: Place) -> bool {
        let copies = self.replica.inventory().copies;
        copies.iter().any(|it| it.shard == place.shard() && it.base == Base::Complete)
    }

    /// The records that it knows to have been rescued.
    pub fn rescued(&self) -> Option<&Rescued> {
        self.metadata().map(|metadata| &metadata.rescued)
    }
}
