//! The records that an epoch's last cut changed, if nobody can have been told of that yet.
//!
//! Writers learn of such a cut when the first cut of an epoch that takes updates has closed. So its images go
//! out with that cut's (R13). Until then a rebuilding replica may have only the edits, and keeps those (R14).

use super::{Applier, Changed, Store, find_store};
use crate::model::ids::ShardId;
use crate::model::slot::{self, STAMP_WORD};
use crate::node::context::Role;
use crate::wire::excerpt::Deferred;
use crate::wire::inbox;
use std::collections::BTreeMap;

/// In the place of an entry's heading, since [`inbox::apply_edits`] reads the whole word that an operand ends.
const PADDING: [u8; 8] = [0; 8];

impl Deferred {
    /// The replica must by now have the version before, or a later one. That cut's image may have come too.
    pub(super) fn apply(&self, stores: &[Store], record: Changed) {
        let Some(Store { shape, region, .. }) = find_store(stores, record.table).map(|index| &stores[index])
        else {
            return;
        };
        let mut slot = vec![0; shape.slot_bytes() as usize / 8];
        region.read_settled(record.offset, &mut slot);
        if self.edits.len() > PADDING.len() && slot[STAMP_WORD] < self.cut.0 {
            let (range, record_words) = (PADDING.len()..self.edits.len(), shape.record_words());
            inbox::apply_edits(&self.edits, range, record_words, &mut slot, |_, _| {});
            slot::set_stamp(&mut slot, self.cut.0);
            region.write(record.offset, &slot);
        }
    }
}

impl Applier {
    /// The records that the last cut changed here, and those that are still unconfirmed.
    pub fn changed(&self) -> impl Iterator<Item = Changed> {
        let of_last_cut = self.lanes.iter().flat_map(|lane| lane.plan.changed());
        of_last_cut.map(|(record, _)| record).chain(self.unconfirmed.keys().copied())
    }

    /// Counts a record as unconfirmed, though it came as an image.
    pub(super) fn add_unconfirmed(&mut self, record: Changed) {
        self.unconfirmed.entry(record).or_default();
    }

    /// Takes over what the last cut changed, which this node applied in `role`.
    pub(super) fn note_unconfirmed(&mut self, role: &Role) {
        for lane in &mut self.lanes {
            for (record, planned) in lane.plan.changed() {
                let mut deferred = Deferred { cut: self.metadata.cut, edits: Vec::new() };
                if role.is_being_sent(record.shard) {
                    deferred.edits.extend(PADDING);
                    deferred.edits.extend(lane.plan.edits(planned).flat_map(|run| &lane.plan.bytes()[run]));
                }
                self.unconfirmed.insert(record, deferred);
            }
            lane.forget_cut();
        }
    }
}

/// Applies the deferred edits of the shards that have become whole.
pub fn apply_deferred(
    unconfirmed: &mut BTreeMap<Changed, Deferred>,
    stores: &[Store],
    is_whole: impl Fn(ShardId) -> bool,
) {
    for (&record, deferred) in unconfirmed {
        if !deferred.edits.is_empty() && is_whole(record.shard) {
            std::mem::take(deferred).apply(stores, record);
        }
    }
}
