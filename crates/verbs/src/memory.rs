//! What a node has registered with its agent: regions, and the keys that open them.

use crate::Region;
use foldhash::{HashMap, HashSet};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// Names a region on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RegionId(pub u32);

/// Opens a node's regions until it is revoked. A key fences its holder; it is not a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(pub u64);

/// The regions and keys at one moment. Neither changes while this is borrowed.
#[derive(Debug, Default)]
pub struct Registry {
    regions: HashMap<RegionId, (Arc<Region>, bool)>,
    keys: HashSet<Key>,
}

impl Registry {
    /// Whether `key` is granted.
    pub fn admits(&self, key: Key) -> bool {
        self.keys.contains(&key)
    }

    /// The region registered as `id`.
    pub fn region(&self, id: RegionId) -> Option<&Arc<Region>> {
        self.regions.get(&id).map(|(region, _)| region)
    }

    /// Whether the node wants to be woken when a WRITE or CAS lands in `id`.
    pub fn has_doorbell(&self, id: RegionId) -> bool {
        self.regions.get(&id).is_some_and(|&(_, doorbell)| doorbell)
    }
}

/// A node's handle on what its agent serves. Clones share one registry.
#[derive(Clone, Debug, Default)]
pub struct Memory(Arc<RwLock<Registry>>);

impl Memory {
    /// Serves `region` as `id`, in place of any region that had that id.
    pub fn register(&self, id: RegionId, region: Arc<Region>) {
        self.change().regions.insert(id, (region, false));
    }

    /// As [`register`](Self::register), and wakes the node whenever something lands in the region.
    pub fn register_with_doorbell(&self, id: RegionId, region: Arc<Region>) {
        self.change().regions.insert(id, (region, true));
    }

    /// Stops serving `id`.
    pub fn unregister(&self, id: RegionId) {
        let _unmapped_outside_the_lock = self.change().regions.remove(&id);
    }

    /// Admits `key`.
    pub fn grant(&self, key: Key) {
        self.change().keys.insert(key);
    }

    /// R1: once this returns, nothing under `key` touches memory, held-back WRITEs included.
    pub fn revoke(&self, key: Key) {
        self.change().keys.remove(&key);
    }

    /// Revokes every key.
    pub fn revoke_all(&self) {
        self.change().keys.clear();
    }

    /// Whoever touches memory under a key holds this from checking the key until it has finished,
    /// which is what makes [`revoke`](Self::revoke) wait for it.
    pub fn registry(&self) -> RwLockReadGuard<'_, Registry> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn change(&self) -> RwLockWriteGuard<'_, Registry> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }
}
