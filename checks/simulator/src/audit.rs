//! The promises that no client can see, checked in the nodes' memory and the configuration store: three copies,
//! equal ones, and no healthy node dropped.

use super::Violation;
use super::network::paths::machine_of;
use super::stage::ProcessId;
use super::world::World;
use farline_history::{Operation, OperationId, Request};
use farline_protocol::map::{COPIES, Configuration, Map};
use farline_protocol::model::ids::{NodeId, ShardId, TableId};
use farline_protocol::model::slot;
use farline_protocol::model::table::Place;
use farline_protocol::wire::layout;
use farline_verbs::Region;
use std::collections::BTreeSet;
use std::sync::Arc;

/// A table's region on one node. It is kept after the node has died, or has been dropped and let it go.
#[derive(Debug)]
pub struct Store {
    node: ProcessId,
    table: TableId,
    region: Arc<Region>,
}

/// The stamp and the record at a place.
fn held(region: &Region, place: Place) -> (Option<u64>, Vec<u64>) {
    let mut record = vec![0; place.record_words()];
    let mut lines = vec![0; slot::words(record.len())];
    region.read(place.offset(), &mut lines);
    slot::unpack(&lines, &mut record);
    (slot::stamp(&lines), record)
}

/// The nodes with a complete replica of a shard.
fn holders(map: &Map, shard: ShardId) -> BTreeSet<NodeId> {
    map.complete_replicas(shard).iter().map(|member| map.members[member.index()].id).collect()
}

impl World {
    fn table_region(&self, node: ProcessId, table: TableId) -> Option<Arc<Region>> {
        self.stage[node].region(layout::table_region(table))
    }

    /// A node gets and loses the regions of the tables only in a change of map.
    pub fn remember_stores(&mut self) {
        for &node in self.hosts.keys() {
            for table in self.workload.tables.shapes.iter().map(|shape| shape.table) {
                let is_new = |region: &Arc<Region>| {
                    self.stores.iter().all(|known| !Arc::ptr_eq(&known.region, region))
                };
                let region = self.table_region(node, table).filter(is_new);
                self.stores.extend(region.map(|region| Store { node, table, region }));
            }
        }
    }

    /// An update that has just been acknowledged is in memory on three machines, or was until they failed.
    pub fn audit_copies(&self, update: OperationId) -> Result<(), Violation> {
        let Operation { request: Request::Update { additions, .. }, started, .. } =
            self.history.operation(update)
        else {
            return Ok(());
        };
        let tables = &self.workload.tables;
        for &(cell, bit) in additions {
            let place = tables.place(tables.record_of(cell));
            // Images that wait for fresh memory are out of sight, so such a node is given the benefit.
            let has_it = |store: &&Store| {
                store.table == place.table()
                    && (tables.field(cell).get(&held(&store.region, place).1) & bit != 0
                        || self.stage[store.node].backlog_until > *started)
            };
            let machines: BTreeSet<_> =
                self.stores.iter().filter(has_it).map(|store| self.stage[store.node].machine).collect();
            if machines.len() < COPIES {
                return Err(format!("{update:?} was acknowledged when {cell:?} had it only on {machines:?}"));
            }
        }
        Ok(())
    }

    /// A new map leaves out only nodes that have failed or have been drained, unless links have failed too.
    pub fn audit_drops(&mut self, before: &Configuration) -> Result<(), Violation> {
        let (Some(old), Some(new)) = (&before.opened, &self.config_store.holds.opened) else { return Ok(()) };
        // One that was asked to go has been drained only if another replica has become whole in each of its places.
        let is_missed = |index| {
            let mut its_shards =
                old.shard_ids().filter(|&shard| old.complete_replicas(shard).contains(&index));
            its_shards.any(|shard| holders(new, shard).is_subset(&holders(old, shard)))
        };
        let left_out =
            old.indexes().zip(&old.members).filter(|(_, member)| new.index_of(member.id).is_none());
        for (_, member) in
            left_out.filter(|&(index, member)| self.addresses.contains(&member.address) || is_missed(index))
        {
            // Its copies are missed from now on, whatever the cause.
            let was_healthy = self.watch.hurt.insert(machine_of(member.address));
            if was_healthy && !self.watch.links_failed {
                return Err(format!(
                    "the healthy node at {} was dropped in epoch {}",
                    member.address, new.epoch
                ));
            }
        }
        Ok(())
    }

    /// In a settled cluster with no update under way, every record is the same on three machines.
    pub fn audit_replicas(&self) -> Result<(), Violation> {
        let map = self.config_store.holds.opened.as_ref().expect("the cluster is settled");
        for record in self.workload.tables.records() {
            let place = self.workload.tables.place(record);
            let replicas = map.complete_replicas(place.shard()).iter();
            let nodes: Vec<_> =
                replicas.filter_map(|member| self.process_of(&map.members[member.index()])).collect();
            let copies: Vec<_> = nodes
                .iter()
                .map(|&node| self.table_region(node, place.table()).map(|region| held(&region, place)))
                .collect();
            let machines: BTreeSet<_> = nodes.iter().map(|&node| self.stage[node].machine).collect();
            if machines.len() < COPIES || copies.iter().any(|copy| *copy != copies[0]) {
                return Err(format!(
                    "the replicas of {record:?} on {nodes:?} ({machines:?}) are {copies:x?}"
                ));
            }
        }
        Ok(())
    }
}
