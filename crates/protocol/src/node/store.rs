//! The tables' memory on one node.

use crate::model::ids::{CutNumber, ShardId, TableId};
use crate::model::table::Shape;
use crate::node::context::{Effect, Shared};
use crate::wire::layout;
use farline_verbs::{Memory, Region};
use std::io;
use std::sync::Arc;

/// A table's memory on this node.
#[derive(Debug)]
pub struct Store {
    pub shape: Shape,
    pub region: Arc<Region>,
    /// The latest state that is to stay readable for long.
    pub pinned: Option<CutNumber>,
}

impl Store {
    /// It takes up the memory of the `earlier` store of that table, if there is one.
    pub fn new(memory: &Memory, shape: Shape, earlier: Option<&Store>) -> io::Result<Store> {
        let region = match earlier {
            Some(store) => Arc::clone(&store.region),
            None => Arc::new(Region::new(shape.region_bytes())?),
        };
        memory.register(layout::table_region(shape.table), Arc::clone(&region));
        Ok(Store { shape, region, pinned: None })
    }

    pub fn touch(&self, shared: &mut Shared, shard: ShardId) {
        shared.effects.push_back(Effect::Prefault(Arc::clone(&self.region), self.shape.shard_range(shard)));
    }

    pub fn withdraw(&self, memory: &Memory) {
        memory.unregister(layout::table_region(self.shape.table));
    }

    pub fn release(self, shared: &mut Shared) {
        shared.effects.push_back(Effect::Release(self.region));
    }
}

pub fn find_store(stores: &[Store], table: TableId) -> Option<usize> {
    stores.binary_search_by_key(&table, |store| store.shape.table).ok()
}
