//! C12: witnesses that an operator has given up by mistake must not serve reads beside the members that go on.
//!
//! No seal reaches them. So each active member that answers their probes grants them a *lease*, and reads need the
//! lease of every one. A member that gives up enough witnesses for a read first lets its own grant run out. Where a read
//! can do without some of the witnesses (E9), that member may be one of those, so they grant the lease too.

use super::selection::View;
use crate::Time;
use crate::map::Map;
use crate::model::ids::{Epoch, MemberIndex, NodeId};
use crate::timing::{ASSURANCE_MAX, PROMISED_FAILOVER, TICK};
use farline_verbs::rules::Rule;
use std::time::Duration;

/// No read waits for a lease while a failover is still in time.
const LEASE: Duration = PROMISED_FAILOVER;

/// Its times are by the clock that goes on while the node is stopped.
#[derive(Debug, Default)]
pub struct Lease {
    /// The epoch for which this node was last sealed, and when.
    sealed: (Epoch, Time),
    /// Every active member has granted the lease at this moment or later.
    held_from: Option<Time>,
    /// When this node last did.
    granted_at: Time,
}

impl Lease {
    pub fn note_seal(&mut self, now: Time, sealed: Epoch) {
        if sealed != self.sealed.0 {
            self.sealed = (sealed, now);
        }
    }

    /// To open a map is to grant the lease, and nobody has done that before the sequencer was sealed for it. But a sealed
    /// member may yet vouch for the `old` map, and reckons with no witness that is new (C10). It must then answer first.
    pub fn note_map(&mut self, now: Time, old: Option<&Map>, map: &Map) {
        let (epoch, sealed_at) = self.sealed;
        let is_new =
            |it: &MemberIndex| old.is_some_and(|old| old.index_of(map.members[it.index()].id).is_none());
        let awaits_answers =
            map.witnesses().iter().any(is_new) && map.active().count() > map.witnesses().len();
        self.held_from = (!awaits_answers).then_some(if epoch == map.epoch { sealed_at } else { now });
        self.granted_at = now;
    }

    pub fn grant(&mut self, now: Time) {
        self.granted_at = now;
    }

    pub fn note_answers(&mut self, view: &View) {
        let map = view.map();
        let granted_at = |node: usize| match view.statuses[node] {
            Some(status) if status.sealed <= map.epoch => Some(view.detector.nodes[node].status_asked_at),
            _ => None,
        };
        let is_read_anyway = |it| {
            it == map.sequencer()
                || (map.witnesses().contains(&it) && (map.spare_witnesses() == 0 || !Rule::E9.holds()))
        };
        let others = map.active().filter(|&member| !is_read_anyway(member));
        let earliest = others.map(|member| granted_at(member.index())).min();
        self.held_from = self.held_from.max(earliest.unwrap_or(Some(Time::MAX)));
    }

    /// The latest moment that the sequencer may publish under R13, unless only witnesses are active.
    pub fn readable_until(&self, now: Time) -> Option<Time> {
        let end = self
            .held_from
            .map_or(Some(Time::ZERO), |it| it.checked_add(LEASE))
            .filter(|_| Rule::C12.holds())?;
        Some(end.min(now + ASSURANCE_MAX))
    }

    /// Whether the witnesses of `old` could still serve on this node's grant, if `next` were recorded now.
    pub fn forbids(&self, now: Time, me: NodeId, old: &Map, next: &Map) -> bool {
        old.are_a_quorum(|it| next.index_of(old.members[it.index()].id).is_none())
            && old.index_of(me).is_some_and(|me| old.is_active(me))
            // The clocks' rates differ by less than that.
            && now < self.granted_at + LEASE + TICK
            && Rule::C12.holds()
    }
}
