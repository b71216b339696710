//! C9: how a map follows one that made no cuts, when none of that one's witnesses is there to be sealed.
//!
//! Nothing has changed under such a map, so the members that trail have every update. But its witnesses may be only
//! cut off, and go on serving reads. That does no harm until the state changes. So either those reads
//! [ask the configuration store](crate::map::Map::reads_ask_store), which stops them as soon as another map is recorded, or the
//! next maps list those witnesses as [unsealed](crate::map::Map::unsealed), and make no cuts either.

use super::selection::View;
use super::store::ConfigStore;
use crate::map::{COPIES, Configuration};
use crate::model::ids::NodeId;
use crate::node::context::Shared;
use crate::node::detector::Verdict;
use farline_verbs::rules::Rule;

impl View<'_> {
    /// Whether a map of the `chosen` nodes would seal no witness of this one, though some may still be running.
    pub fn is_takeover(&self, chosen: &[bool]) -> bool {
        let witnesses = || self.map().witnesses().iter().map(|witness| witness.index());
        !witnesses().any(|it| chosen[it]) && !witnesses().all(|it| self.has_ended(it))
    }

    /// Whether a node has been restarted. An operator's word is only ever about all that are missing.
    fn is_succeeded(&self, node: usize) -> bool {
        self.detector.nodes[node].is_succeeded
    }

    /// Whether a node has lost its address to a process that proves nothing, and is a witness whose reads nothing else
    /// would stop. It then stays in the map, and that process stays out.
    pub fn may_serve_elsewhere(&self, node: usize) -> bool {
        let (map, observed) = (self.map(), &self.detector.nodes[node]);
        let is_witness = || map.witnesses().iter().any(|it| it.index() == node);
        let is_unsealed = || map.unsealed.iter().flatten().any(|&it| it == observed.member.id);
        observed.verdict == Verdict::Ended
            && !observed.is_succeeded
            && (is_unsealed() || (is_witness() && !map.makes_cuts() && !map.reads_ask_store()))
    }

    /// Those of the map's unsealed witnesses that may still serve. A read needs all the witnesses of its map, so it is
    /// enough that one of them has been heard under a later map, or has been succeeded at its address.
    pub fn still_unsealed(&self) -> Vec<Vec<NodeId>> {
        let position = |&node: &NodeId| Some(self.map().index_of(node)?.index());
        let is_heard = |node: &NodeId| position(node).is_some_and(|it| self.statuses[it].is_some());
        let has_stopped =
            |node: &NodeId| is_heard(node) || position(node).is_some_and(|it| self.is_succeeded(it));
        let may_run = |node: &NodeId| position(node).is_some_and(|it| !self.has_ended(it));
        let unheard = self.map().unsealed.iter().filter(|witnesses| !witnesses.iter().any(has_stopped));
        let running = unheard.map(|witnesses| Vec::from_iter(witnesses.iter().copied().filter(may_run)));
        running.filter(|witnesses| !witnesses.is_empty()).collect()
    }

    /// The unsealed witnesses of the next map, in which the `chosen` nodes are active.
    pub fn unsealed_after(&self, chosen: &[bool]) -> Vec<Vec<NodeId>> {
        let (map, mut unsealed) = (self.map(), self.still_unsealed());
        let have_reads_stopped =
            map.reads_ask_store() || map.witnesses().iter().any(|it| self.is_succeeded(it.index()));
        if self.is_takeover(chosen) && !have_reads_stopped && Rule::C9.holds() {
            let running = map.witnesses().iter().filter(|witness| !self.has_ended(witness.index()));
            unsealed.push(running.map(|witness| map.members[witness.index()].id).collect());
        }
        unsealed
    }

    /// Whether the `chosen` nodes would only take the place of witnesses that may be well, and serve no more than those.
    /// They then give those time to [`object`], or the two sides of a partition would take turns.
    pub fn must_await_objection(&self, chosen: &[bool]) -> bool {
        let would_make_cuts = self.machines(chosen) >= COPIES && self.unsealed_after(chosen).is_empty();
        self.is_takeover(chosen) && !would_make_cuts
    }
}

/// On a witness that can serve under a map with no cuts: overtakes the proposal of a member that is cut off from it.
/// It takes the next epoch and opens nothing, so its own reads go on undisturbed. It yields to a side with more
/// machines than its own `chosen` ones, so that a partition ends with the larger side serving.
pub fn object(shared: &mut Shared, view: &View, chosen: &[bool], store: &mut ConfigStore) {
    let (map, Configuration { proposed, coordinator, proposed_machines, .. }) = (view.map(), &store.known);
    let is_cut_off = map.index_of(*coordinator).is_some_and(|member| {
        !map.witnesses().contains(&member) && view.detector.nodes[member.index()].verdict >= Verdict::Silent
    });
    let is_under_way = store.known.map().is_some_and(|it| **it == *map) && *proposed > map.epoch;
    let own_machines = view.machines(chosen);
    if is_cut_off && is_under_way && *proposed_machines <= own_machines && store.can_swap(shared.now) {
        tracing::debug!("objecting to a takeover, since this witness still serves");
        let (proposed, coordinator, proposed_machines) = (proposed.next(), shared.me.id, own_machines);
        store.swap(shared, Configuration { proposed, coordinator, proposed_machines, ..store.known.clone() });
    }
}
