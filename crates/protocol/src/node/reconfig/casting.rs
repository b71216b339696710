//! Gives the roles that everybody waits for to the steadiest machines: those of the sequencer, the other two witnesses and the
//! primaries. No rule depends on who has them.
//!
//! A member's *lateness* is how much longer its responses take on average than those of the best. A *cast* costs an
//! operation the lateness of all whom that waits for. The roles move when another cast would cost less than half as much,
//! and the operations have lost as much time to the difference as a change of map takes.
//!
//! A role's own work makes its member late too, and would do the same to the next. So a witness counts as no later than
//! ordinary members can be, and a cast must also have come to cost twice what it did when it was new.

use super::selection::{Fitness, View};
use crate::Time;
use crate::map::{COPIES, Map};
use crate::model::ids::{MemberIndex, NodeId, ShardId};
use crate::node::detector::FailureDetector;
use crate::timing::{CAST_INTERVAL, CAST_MACHINES_MIN, CHANGE_ALLOWANCE, MARGIN, WAITS_PER_MOVE};
use std::time::Duration;

/// How often a read and its move pass through the sequencer, for each time through another witness.
const SEQUENCER_PASSES: u32 = 3;
/// At most one member in so many leaves the leading of its shards to the others.
const MEMBERS_PER_UNSTEADY: usize = 4;

/// Who has which role.
#[derive(Debug)]
pub struct Cast {
    /// The shard that the witnesses hold, and the sequencer.
    pub witnesses: (ShardId, NodeId),
    /// Those that should not be primaries, and their lateness in milliseconds.
    unsteady: Vec<(NodeId, u8)>,
    /// How much less it costs than the present one.
    gain: Duration,
}

impl Cast {
    pub fn lateness_ms(&self, node: NodeId) -> u8 {
        self.unsteady.iter().find(|it| it.0 == node).map_or(0, |it| it.1)
    }
}

/// A witness's account of the present cast.
#[derive(Debug, Default)]
pub struct Casting {
    /// For each member, as this node finds it. It is empty until that is known of any.
    lateness: Vec<Option<Duration>>,
    /// That of the witnesses, in microseconds.
    report: Vec<u32>,
    /// Whether the cast has been chosen, and has yet to be timed.
    is_new: bool,
    /// What it cost then. The first of a cluster is there by chance, and is allowed nothing.
    first_cost: Duration,
    /// The time that a better cast would have saved, since there has been one.
    lost: Duration,
    noted_at: Time,
    /// Each new cast puts this off by [`CAST_INTERVAL`].
    rested_at: Time,
}

impl Casting {
    /// To be called when the `detector` has been given a map after the `old` one.
    pub fn follow(&mut self, now: Time, old: Option<&Map>, detector: &mut FailureDetector) {
        let map = &detector.map;
        let Some(old) = old.filter(|old| old.cluster == map.cluster) else {
            return *self = Casting::default();
        };
        let unsteady =
            |map: &Map| Vec::from_iter(map.standings.iter().map(|it| it.lateness_ms).filter(|&it| it > 0));
        let is_recast =
            old.witness_shard != map.witness_shard || unsteady(old) != unsteady(map) || self.is_due();
        if is_recast {
            self.rested_at = self.rested_at.clamp(now, now + CAST_INTERVAL) + CAST_INTERVAL;
            detector.nodes.iter_mut().for_each(|observed| observed.mean = Default::default());
        }
        *self = Casting {
            is_new: self.is_new || is_recast,
            first_cost: self.first_cost,
            rested_at: self.rested_at,
            ..Casting::default()
        };
    }

    /// Brings the account up to date, on a witness. Only the sequencer asks for a map for its sake.
    pub fn note(&mut self, view: &View, me: MemberIndex) {
        let since = std::mem::replace(&mut self.noted_at, view.now);
        let is_counting = !self.lateness.is_empty() && me == view.map().sequencer();
        self.measure(view, me);
        let active = Vec::from_iter((0..view.statuses.len()).map(|node| view.is_active(node)));
        if let Some(lateness) = self.counted(view, &active).filter(|_| self.is_new) {
            (self.first_cost, self.is_new) = (present_cost(view.map(), &lateness), false);
        }
        self.lost = self.better(view, &active).filter(|_| is_counting).map_or(
            Duration::ZERO,
            |Cast { gain, .. }| {
                let share = gain
                    .div_duration_f64(gain + WAITS_PER_MOVE * (view.detector.usual + view.detector.spread()));
                self.lost + (view.now - since).mul_f64(share)
            },
        );
    }

    fn measure(&mut self, view: &View, me: MemberIndex) {
        let map = view.map();
        // A probe of this machine crosses no network, and does not show its pauses.
        let is_here =
            |member: MemberIndex| map.members[member.index()].machine == map.members[me.index()].machine;
        let mean =
            |member: MemberIndex| view.detector.nodes[member.index()].mean.get().filter(|_| !is_here(member));
        let Some(best) = map.active().filter_map(mean).min() else { return };
        let lateness = |member| Some(mean(member)?.saturating_sub(best));
        let own_rank = map.witnesses().iter().position(|&witness| witness == me);
        let others = map.witnesses().iter().filter(|&&witness| witness != me);
        let told = others.filter_map(|it| view.statuses[it.index()]?.witnesses_lateness_us.get(own_rank?));
        let own = told.min().map(|&micros| Duration::from_micros(micros.into()));
        self.lateness =
            map.indexes().map(|member| if is_here(member) { own } else { lateness(member) }).collect();
        let micros =
            |&witness| if witness == me { Some(0) } else { Some(lateness(witness)?.as_micros() as u32) };
        self.report = map.witnesses().iter().map(micros).collect::<Option<_>>().unwrap_or_default();
    }

    /// What it tells the other witnesses of themselves.
    pub fn report(&self) -> Vec<u32> {
        self.report.clone()
    }

    /// Whether a better cast is worth a map of its own. Two may come close together, as at founding and when the load begins.
    pub fn is_due(&self) -> bool {
        self.lost >= CHANGE_ALLOWANCE && self.rested_at <= self.noted_at + CAST_INTERVAL
    }

    /// The lateness that each member is held to have, if the cluster is large enough and the witnesses' is known.
    /// One that is not `chosen` may be followed in its role by any other.
    fn counted(&self, view: &View, chosen: &[bool]) -> Option<Vec<Duration>> {
        let map = view.map();
        let known =
            |member: MemberIndex| self.lateness.get(member.index())?.filter(|_| chosen[member.index()]);
        let has_role = |member: &MemberIndex| map.witnesses().contains(member);
        let is_known = map.witnesses().iter().all(|&it| known(it).is_some() || !chosen[it.index()]);
        if !is_known || map.machines_of(map.active().filter(|&it| known(it).is_some())) < CAST_MACHINES_MIN {
            return None;
        }
        let mut ordinary = Vec::from_iter(map.active().filter(|it| !has_role(it)).filter_map(known));
        ordinary.sort_unstable();
        let bad = ordinary[ordinary.len() - 2];
        let counted =
            |member| known(member).map_or(bad, |it| if has_role(&member) { it.min(bad) } else { it });
        Some(map.indexes().map(counted).collect())
    }

    /// The best cast of the `chosen` members, if that is much better than the present one.
    pub fn better(&self, view: &View, chosen: &[bool]) -> Option<Cast> {
        let (map, lateness) = (view.map(), self.counted(view, chosen)?);
        let (of, id) =
            (|it: &MemberIndex| lateness[it.index()], |it: &MemberIndex| map.members[it.index()].id);
        let mut ranked = Vec::from_iter(map.indexes().filter(|it| chosen[it.index()]));
        ranked.sort_by_key(of);
        // Of machines that hardly differ, none is passed over.
        let ordinary = of(&ranked[ranked.len() / 2]) + Duration::from_millis(1);
        let steady = ranked
            .partition_point(|it| of(it) < ordinary)
            .max(ranked.len() - ranked.len() / MEMBERS_PER_UNSTEADY);
        let (of_witnesses, shard, sequencer) = best_witnesses(view, chosen, &lateness, ordinary)?;
        let cost = of_witnesses + cost_of_primaries(map, of(&ranked[steady - 1]));
        let present = present_cost(map, &lateness);
        (map.takes_updates() && present > 2 * cost.max(self.first_cost) + MARGIN).then(|| Cast {
            witnesses: (shard, id(&sequencer)),
            unsteady: ranked[steady..]
                .iter()
                .map(|it| (id(it), of(it).as_millis().try_into().unwrap_or(u8::MAX)))
                .collect(),
            gain: present - cost,
        })
    }
}

/// Their cost, their shard and the sequencer. In a failover, a witness that is left is the next sequencer if it is less late
/// than is `ordinary`. It has links to every member and client, and each new one would take several trips.
fn best_witnesses(
    view: &View,
    chosen: &[bool],
    lateness: &[Duration],
    ordinary: Duration,
) -> Option<(Duration, ShardId, MemberIndex)> {
    let map = view.map();
    let is_fit =
        |node: usize| chosen[node] && view.fitness(node) == Fitness::Wanted && !map.members[node].draining;
    let are_fit = Vec::from_iter((0..map.members.len()).map(is_fit));
    let will_do = |&shard: &ShardId| {
        let (serving, leaving) = (map.placement(shard).serving(), map.placement(shard).leaving);
        serving.len() == COPIES && leaving.is_none() && serving.iter().all(|it| are_fit[it.index()])
    };
    let casts = map.shard_ids().filter(will_do).flat_map(|shard| {
        let serving = map.placement(shard).serving();
        serving.iter().map(move |&it| (cost_of_witnesses(map, serving, it, lateness), shard, it))
    });
    let is_failover = map.witnesses().iter().any(|it| !chosen[it.index()]);
    let is_at_hand =
        |it: MemberIndex| is_failover && map.witnesses().contains(&it) && lateness[it.index()] < ordinary;
    let mut is_busy = vec![false; map.members.len()];
    for spare in map.shards.iter().flat_map(|it| it.spares()).filter(|_| map.crowd() > 0) {
        is_busy[spare.index()] = true;
    }
    casts.min_by_key(|&(cost, _, sequencer)| (!is_at_hand(sequencer), is_busy[sequencer.index()], cost))
}

/// Where there are witnesses to spare, nobody waits for a late one but the sequencer.
fn cost_of_witnesses(
    map: &Map,
    witnesses: &[MemberIndex],
    sequencer: MemberIndex,
    lateness: &[Duration],
) -> Duration {
    let passes = |it| if it == sequencer { SEQUENCER_PASSES } else { u32::from(map.spare_witnesses() == 0) };
    witnesses.iter().map(|&it| lateness[it.index()] * passes(it)).sum()
}

/// A batch's locks wait for the `latest` of the primaries, unless they can go round it (E10).
fn cost_of_primaries(map: &Map, latest: Duration) -> Duration {
    if map.may_lag() { Duration::ZERO } else { latest }
}

fn present_cost(map: &Map, lateness: &[Duration]) -> Duration {
    let primaries = map.active().filter(|it| map.standings[it.index()].lateness_ms == 0);
    cost_of_witnesses(map, map.witnesses(), map.sequencer(), lateness)
        + cost_of_primaries(map, primaries.map(|it| lateness[it.index()]).max().unwrap_or_default())
}
