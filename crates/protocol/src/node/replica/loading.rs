//! P13: the tables that a node's disk fills, before the first map of a recovery has opened.

use super::{Loaded, Replica};
use crate::map::Map;
use crate::model::ids::{CutNumber, Epoch, MemberIndex};
use crate::model::metadata::Metadata;
use crate::model::table::Shape;
use crate::node::context::{Role, Shared, ThreadPool};
use crate::node::store::Tables;
use farline_verbs::{Outbox, Region};
use std::io;
use std::sync::Arc;

impl Replica {
    /// While it is a member: the cluster and epoch of its map, and the last cut that it knows to have changed a record.
    pub fn life(&self) -> Option<((u64, Epoch), CutNumber)> {
        let membership = self.membership.as_ref()?;
        Some((
            (membership.role.map.cluster, membership.role.map.epoch),
            membership.applier.metadata.last_change.max(membership.applier.metadata.last_table_change),
        ))
    }

    /// The applier's threads, and how many they are.
    pub fn lanes(&self) -> Option<(Arc<dyn ThreadPool>, usize)> {
        self.settings.thread_pool.clone().map(|pool| (pool, self.settings.applier_lanes))
    }

    /// Forgets all maps up to `epoch`, and returns empty tables for its place in a later one.
    pub fn await_load(
        &mut self,
        shared: &mut Shared,
        outbox: &mut Outbox,
        epoch: Epoch,
        (map, me): (Arc<Map>, MemberIndex),
        metadata: Metadata,
    ) -> io::Result<Vec<(Shape, Arc<Region>)>> {
        self.wipe(shared, epoch)?;
        self.loaded.take().into_iter().for_each(|earlier| earlier.tables.release(shared));
        let (role, tables) = (Role::new(Arc::clone(&map), me, outbox), Tables::new(self.memory.clone()));
        let Loaded { tables, metadata, .. } = self.loaded.insert(Loaded { map, me, metadata, tables });
        tables.follow_metadata(shared, &role, metadata)?;
        Ok(tables.stores.iter().map(|store| (store.shape, Arc::clone(&store.region))).collect())
    }

    /// Takes its place in the map that it has loaded for, if `map` is that or has followed it. Returns whether it is that.
    pub(super) fn adopt_loaded(
        &mut self,
        shared: &mut Shared,
        outbox: &mut Outbox,
        map: &Map,
    ) -> io::Result<bool> {
        let is_of_no_use =
            |it: &mut Loaded| it.map.cluster != map.cluster || map.index_of(shared.me.id).is_none();
        self.loaded.take_if(is_of_no_use).into_iter().for_each(|loaded| loaded.tables.release(shared));
        let Some(Loaded { map: first, me, .. }) = &self.loaded else { return Ok(false) };
        let is_first = first.epoch == map.epoch;
        self.adopt(shared, Role::new(Arc::clone(first), *me, outbox), &[])?;
        Ok(is_first)
    }
}
