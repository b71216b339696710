//! What a member leaves for the next process at its address, which can then speak for it (C9, C10).

use super::arrangement::Map;
use crate::model::ids::{Epoch, NodeId};
use serde::{Deserialize, Serialize};

/// A member's last word. A host passes on none that the member may have replaced with a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    /// Who it was.
    pub node: NodeId,
    /// The cluster and the epoch of the last map that it opened as a member.
    pub map: (u64, Epoch),
    /// Whether it had stopped serving for good by then. That stays true in any copy, on any machine.
    pub has_ended: bool,
}

impl Predecessor {
    /// The word of a `node` that has opened this map, if it is a member.
    pub fn under(map: &Map, node: NodeId) -> Option<Predecessor> {
        map.index_of(node).map(|_| Predecessor { node, map: (map.cluster, map.epoch), has_ended: false })
    }

    /// Whether it shows that this `node` has served under no map after `map`.
    pub(crate) fn vouches_for(&self, node: NodeId, map: &Map) -> bool {
        self.node == node && self.map.0 == map.cluster && self.map.1 <= map.epoch
    }

    /// Whether it shows that this `node` has ended.
    pub(crate) fn is_farewell_of(&self, node: NodeId) -> bool {
        self.node == node && self.has_ended
    }
}

impl Map {
    /// Whether records are changed or handed on under this map, without members that could go on alone. A member's word
    /// for an earlier map must be void before it takes part in that.
    pub fn leaves_rivals_behind(&self) -> bool {
        self.have_every_shard(|member| !self.is_active(member)) && (self.makes_cuts() || self.is_rebuilding())
    }
}
