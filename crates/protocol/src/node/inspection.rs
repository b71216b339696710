//! What an audit reads in a node's memory. The protocol itself uses none of it.

use super::Node;
use crate::map::Base;
use crate::model::ids::{BatchNumber, Incarnation, NodeId, WriterId};
use crate::model::metadata::{Cut, Metadata};
use crate::model::rescued::Rescued;
use crate::model::table::Place;
use crate::wire::inbox::Session;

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

    /// Applies to `slot` the edits of `place` in its own post of a batch, if that is whole or has been fetched.
    pub fn replay_posted(
        &self,
        (writer_id, incarnation, batch): (WriterId, Incarnation, BatchNumber),
        place: Place,
        slot: &mut [u64],
    ) {
        self.replica.replay_posted(Session { writer_id, incarnation }, batch, place, slot);
    }

    /// The same for the copy that it keeps of another `holder`'s post, as a partner.
    pub fn replay_backed(
        &self,
        (writer_id, incarnation, batch): (WriterId, Incarnation, BatchNumber),
        holder: NodeId,
        place: Place,
        slot: &mut [u64],
    ) {
        self.replica.replay_backed((Session { writer_id, incarnation }, batch), holder, place, slot);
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
