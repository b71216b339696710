//! One read, from when the caller hands it over until its records are delivered.

use super::replicas::Replicas;
use super::witnesses::Witnesses;
use crate::Time;
use crate::client::operation::Token;
use crate::client::selection::Selection;
use crate::map::Map;
use crate::model::ids::MemberIndex;
use crate::model::table::Place;
use crate::wire::snapshot::Snapshot;
use smallvec::SmallVec;

#[derive(Debug)]
pub struct Read {
    pub token: Token,
    pub deadline: Time,
    pub places: SmallVec<[Place; 8]>,
    pub selection: Option<Selection>,
    /// The state to read, once it is fixed.
    pub at: Option<Snapshot>,
    /// Whether the caller chose the state. If not, a newer one will do when it grows too old.
    pub chosen: bool,
    /// Whether that state is pinned for all of its records. If so, it shares no round with a read for which it is not,
    /// since a round fails as a whole.
    pub is_pinned: bool,
    /// When the engine was first driven after the caller chose a state.
    pub asked: Option<Time>,
    /// When its first round started, if it has been put off since (R13).
    pub began: Option<Time>,
    /// How often its state has grown too old before it had its records.
    pub overtaken: u8,
}

impl Read {
    /// Reads may share a round if they agree in this.
    pub fn kind(&self) -> (Option<Snapshot>, bool, Option<&Selection>) {
        (self.at, self.is_pinned, self.selection.as_ref())
    }

    /// Whether its state is pinned for its own slots, and for no table.
    pub fn has_pinned_slots(&self) -> bool {
        self.is_pinned && self.at.is_some_and(|at| at.pinned.is_none())
    }

    /// Whether a round must ask this member for it.
    pub fn needs(&self, map: &Map, replicas: &Replicas, member: MemberIndex) -> bool {
        let source = |place: &Place| {
            if self.at.is_none_or(|at| at.pinned.is_none()) {
                return replicas.of(place.shard);
            }
            let pinned = self.at.filter(|at| at.pinned.is_some_and(|pin| pin.covers(place.table)));
            pinned.map_or(map.primary(place.shard), |at| map.replica_for(place.shard, at.cut))
        };
        (self.at.is_none() && Witnesses::of(map).cannot_spare(member))
            || self.places.iter().any(|it| source(it) == member)
    }
}
