//! Starts and ends the applier's part in a walk.

use super::Applier;
use crate::model::errand::{StateId, WalkOrder};
use crate::model::ids::CutNumber;
use crate::model::table::Shape;
use crate::node::context::{Effect, Role, Shared};
use crate::node::walk::{HANDED_BYTES_MAX, Walk};
use std::sync::Arc;

impl Applier {
    pub fn is_walking(&self) -> bool {
        self.handover.as_ref().is_some_and(|handover| !handover.has_ended())
    }

    pub(super) fn start_walk(&mut self, shared: &mut Shared, role: &Role, cut: CutNumber, order: WalkOrder) {
        let lost: Vec<_> = self.stores.iter().map(|store| role.map.lost_tails(store.shape)).collect();
        let damaged = self.ledger.tables.values().zip(&lost).find(|(_, tails)| !tails.is_empty());
        let walk = if self.is_walking() {
            Err("another checkpoint or verification is under way".into())
        } else if let Some((entry, _)) = damaged.filter(|_| order.save) {
            // A restore would bring them back as zeros, and the checkpoint before may be all that has them.
            Err(format!("table {:?} has lost records, and must be dropped first", entry.spec.name))
        } else {
            let (map, unix_milliseconds) = (&role.map, order.unix_milliseconds);
            let state = StateId { unix_milliseconds, cluster: map.cluster, epoch: map.epoch, cut };
            let shards = map.shard_ids().filter(|&shard| map.whole_replicas(shard).contains(&role.me));
            let regions = self.stores.iter().map(|store| Arc::clone(&store.region));
            let tables = self.ledger.tables.values().cloned().zip(regions).collect();
            let mut walk = Walk::new(state, tables, shards.collect(), HANDED_BYTES_MAX / 8);
            (walk.restored_from, walk.lost) = (self.ledger.restored_from, lost);
            self.handover = Some(Arc::clone(&walk.handover));
            Ok(Box::new(walk))
        };
        shared.effects.push_back(Effect::Walk(order, walk));
    }

    pub(super) fn end_walk(&mut self, reason: &'static str) {
        if let Some(handover) = self.handover.take() {
            handover.end(reason);
        }
    }

    /// A walk keeps a dropped table in memory, which the sequencer counts as free.
    pub(super) fn make_room_beside_walk(&mut self, shared: &Shared, role: &Role, new: Shape) {
        let walked = self.handover.iter().flat_map(|handover| &handover.shapes);
        let dropped = walked.filter(|shape| !self.ledger.tables.contains_key(&shape.table));
        let shard_bytes = dropped.map(|shape| shape.shard_bytes()).sum::<u64>()
            + self.ledger.shard_bytes()
            + new.shard_bytes();
        if shard_bytes * role.map.shards_of(role.me).count() as u64 > shared.me.memory_bytes {
            self.end_walk("a new table needs the memory of one that was dropped meanwhile");
        }
    }
}
