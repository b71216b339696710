//! Starts and ends the applier's part in a scan.

use super::Applier;
use crate::model::ids::CutNumber;
use crate::model::job::{ScanCommand, StateId};
use crate::model::table::Shape;
use crate::node::context::{Effect, Role, Shared};
use crate::node::scan::{HANDED_BYTES_MAX, Scan};
use std::sync::Arc;

impl Applier {
    pub fn is_scanning(&self) -> bool {
        self.handover.as_ref().is_some_and(|handover| !handover.has_ended())
    }

    pub(super) fn start_scan(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        cut: CutNumber,
        command: ScanCommand,
    ) {
        let lost: Vec<_> = self.stores.iter().map(|store| role.map.lost_tails(store.shape)).collect();
        let damaged = self.metadata.tables.values().zip(&lost).find(|(_, tails)| !tails.is_empty());
        let scan = if self.is_scanning() {
            Err("another checkpoint or verification is under way".into())
        } else if let Some((entry, _)) = damaged.filter(|_| command.save) {
            // A restore would bring them back as zeros, and the checkpoint before may be all that has them.
            Err(format!("table {:?} has lost records, and must be dropped first", entry.spec.name))
        } else {
            let (map, unix_milliseconds) = (&role.map, command.unix_milliseconds);
            let state = StateId { unix_milliseconds, cluster: map.cluster, epoch: map.epoch, cut };
            let shards = map.shard_ids().filter(|&shard| map.complete_replicas(shard).contains(&role.me));
            let regions = self.stores.iter().map(|store| Arc::clone(&store.region));
            let tables = self.metadata.tables.values().cloned().zip(regions).collect();
            let mut scan = Scan::new(state, tables, shards.collect(), HANDED_BYTES_MAX / 8);
            (scan.restored_from, scan.lost) = (self.metadata.restored_from, lost);
            self.handover = Some(Arc::clone(&scan.handover));
            Ok(Box::new(scan))
        };
        shared.effects.push_back(Effect::Scan(command, scan));
    }

    pub(super) fn end_scan(&mut self, reason: &'static str) {
        if let Some(handover) = self.handover.take() {
            handover.end(reason);
        }
    }

    /// A scan keeps a dropped table in memory, which the sequencer counts as free.
    pub(super) fn make_room_beside_scan(&mut self, shared: &Shared, role: &Role, new: Shape) {
        let scanned = self.handover.iter().flat_map(|handover| &handover.shapes);
        let dropped = scanned.filter(|shape| !self.metadata.tables.contains_key(&shape.table));
        let shard_bytes = dropped.map(|shape| shape.shard_bytes()).sum::<u64>()
            + self.metadata.shard_bytes()
            + new.shard_bytes();
        if shard_bytes * role.map.shards_of(role.me).count() as u64 > shared.me.memory_bytes {
            self.end_scan("a new table needs the memory of one that was dropped meanwhile");
        }
    }
}
