//! Links that are down, and members that take no new ones.
//!
//! A link that no witness uses shows in the complaints of the clients on the machines at its ends, and in the probes of an
//! end that trails.
//!
//! Overload makes links fail all over a crowd of members, and to set many aside would only make it worse. So there such
//! findings count only while they can be blamed on a few machines.

use super::FailureDetector;
use super::observed::{Observed, Verdict};
use crate::Time;
use crate::map::machines;
use crate::model::ids::{MemberIndex, NodeId};
use crate::node::context::Shared;
use crate::node::delays::Gauge;
use crate::timing::DELAY_LIMIT;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// A member is shut when so many machines say so. The fault may be on the way from one alone.
const SHUT_TO_MACHINES: usize = 2;

/// In a crowd, so many machines may be blamed, or one for so many members if that is more.
const CULPRITS_MIN: usize = 3;
const MEMBERS_PER_CULPRIT: usize = 32;

impl FailureDetector {
    /// The fewest machines that can be to blame for these links, roughly: so many of the links have no machine in common.
    fn culprits(&self, links: impl Iterator<Item = (MemberIndex, MemberIndex)>) -> usize {
        let mut blamed = BTreeSet::new();
        let ends = links.map(|(from, to)| [from, to].map(|end| &self.map.members[end.index()].machine));
        let is_apart = |ends: &[_; 2]| {
            let is_apart = !ends.iter().any(|end| blamed.contains(end));
            blamed.extend(ends.iter().copied().filter(|_| is_apart));
            is_apart
        };
        ends.filter(is_apart).count()
    }

    fn are_too_many(&self, culprits: usize) -> bool {
        self.map.crowd() > 0 && culprits > (self.map.members.len() / MEMBERS_PER_CULPRIT).max(CULPRITS_MIN)
    }

    fn are_on_too_many(&self, nodes: &[NodeId]) -> bool {
        self.are_too_many(nodes.len()) && {
            let nodes = BTreeSet::from_iter(nodes);
            self.are_too_many(machines(
                self.nodes.iter().map(|it| &it.member).filter(|it| nodes.contains(&it.id)),
            ))
        }
    }

    pub fn take_complaint(&mut self, now: Time, members: &[NodeId]) {
        for observed in self.nodes.iter_mut().filter(|observed| members.contains(&observed.member.id)) {
            observed.complained_of_at = Some(now);
        }
    }

    fn trails(&self, node: NodeId) -> bool {
        self.map.index_of(node).is_some_and(|it| !self.map.is_active(it))
    }

    /// The members that would be set aside on this node's word: those of which its clients complain, and if it trails,
    /// the active ones that it misses on a single machine.
    fn accused(&self, shared: &Shared) -> Vec<NodeId> {
        let now = shared.clock.now;
        let mut accused = Vec::new();
        if self.trails(shared.me.id) {
            let missed = BTreeSet::from_iter(self.missed(now, shared.me.id));
            let active = self.map.active().map(|it| &self.nodes[it.index()].member);
            accused.extend(active.filter(|it| missed.contains(&it.id)));
            if machines(accused.iter().copied()) > 1 {
                accused.clear();
            }
        }
        accused.extend(self.nodes.iter().filter(|it| it.is_complained_of(now)).map(|it| &it.member));
        accused.into_iter().map(|it| it.id).collect()
    }

    /// While it accuses some members, the other active ones on other machines.
    pub fn controls(&self, shared: &Shared) -> Vec<SocketAddr> {
        let accused = self.accused(shared);
        if accused.is_empty() {
            return Vec::new();
        }
        let active = self.map.active().map(|member| &self.nodes[member.index()].member);
        let others = active.filter(|it| it.machine != shared.me.machine && !accused.contains(&it.id));
        others.map(|member| member.address).collect()
    }

    /// The members that this node or its clients cannot reach. If this machine can open no link, they only happen
    /// to have links to the members that they do not miss. So it names those too, and is the one to step aside.
    pub fn unreachable(&self, shared: &Shared) -> impl Iterator<Item = NodeId> {
        let (accused, controls) = (self.accused(shared), self.controls(shared));
        let missed = Vec::from_iter(self.missed(shared.clock.now, shared.me.id));
        let opens_links = if controls.is_empty() { Some(false) } else { shared.opens_links };
        let trails = self.trails(shared.me.id);
        let is_unreachable = move |Observed { member, verdict, .. }: &&Observed| {
            if accused.contains(&member.id) {
                return opens_links.is_some() || (*verdict == Verdict::Silent && !trails);
            }
            missed.contains(&member.id) || (opens_links == Some(false) && controls.contains(&member.address))
        };
        self.nodes[..self.map.members.len()].iter().filter(is_unreachable).map(|observed| observed.member.id)
    }

    /// The members that this node itself cannot reach. One that trails says so within its shortest
    /// probation, of those that have not responded under this map. The others may only be slow. So may all, if it is remote.
    pub fn missed(&self, now: Time, me: NodeId) -> impl Iterator<Item = NodeId> {
        let trails = self.trails(me) && self.map.index_of(me).is_some_and(|me| !self.is_remote(me));
        let map = Some((self.map.cluster, self.map.epoch));
        let has_responded =
            move |observed: &Observed| observed.status.as_ref().is_some_and(|it| it.map == map);
        let is_missed = move |(observed, gauge): &(&Observed, &Gauge)| {
            observed.verdict == Verdict::Silent
                || (trails && !has_responded(observed) && gauge.silence(now) >= DELAY_LIMIT)
        };
        let members = self.nodes[..self.map.members.len()].iter().zip(&self.probes.gauges);
        members.filter(is_missed).map(|(observed, _)| observed.member.id)
    }

    /// A complaint of a member outlasts its pause, and then says nothing about the link.
    pub(super) fn find_broken_links(&mut self, shared: &Shared) {
        let now = shared.clock.now;
        for (observed, gauge) in self.nodes.iter_mut().zip(&self.probes.gauges) {
            // A new witness knows nothing yet of a member that has not responded to it.
            if observed.status.is_none() || gauge.response_time(now) >= DELAY_LIMIT {
                observed.stalled_at = Some(now);
            } else if observed.member.id == shared.me.id {
                observed.stalled_at = observed.stalled_at.max(shared.clock.woke_at);
            }
        }
        let responds = |member: &MemberIndex| self.nodes[member.index()].stalled_at != Some(now);
        let is_steady = |member: &MemberIndex| !self.nodes[member.index()].has_lately_stalled(now);
        let positions = std::cell::LazyCell::new(|| {
            BTreeMap::from_iter(self.map.members.iter().map(|it| it.id).zip(self.map.indexes()))
        });
        let links_of = |from: MemberIndex| {
            let unreachable = self.nodes[from.index()].status.iter().flat_map(|status| &status.unreachable);
            unreachable
                .filter_map(|node| positions.get(node).copied())
                .filter(is_steady)
                .map(move |to| (from, to))
        };
        let links = self.map.indexes().filter(responds).flat_map(links_of);
        let mut links: Vec<_> = links.filter(|(from, to)| from != to).collect();
        let is_in_use =
            |&(from, to): &(MemberIndex, MemberIndex)| self.map.is_active(from) && self.map.is_active(to);
        if self.are_too_many(self.culprits(links.iter().copied().filter(is_in_use))) {
            links.retain(|link| !is_in_use(link));
        }
        let known = BTreeSet::from_iter(&self.broken_links);
        for (from, to) in links.iter().filter(|link| !known.contains(link) && self.log_budget.take()) {
            let (from, to) = (self.map.members[from.index()].address, self.map.members[to.index()].address);
            tracing::info!(%from, %to, "a link is down");
        }
        self.broken_links = links;
    }

    /// Probes cannot show these, since they go by links that are open already.
    ///
    /// The knocks at a member that was silent altogether have failed too. One that is still active is not set aside for those.
    pub(super) fn find_shut_members(&mut self, now: Time, me: NodeId) {
        let heard = self.nodes.iter().filter(|observed| observed.verdict < Verdict::Silent);
        let calls_in_vain =
            |by: &&Observed| by.status.as_ref().is_some_and(|it| it.unanswering.contains(&me));
        self.shut_to = heard.clone().filter(calls_in_vain).map(|by| by.member.address).collect();
        let mut finders = BTreeMap::<_, Vec<_>>::new();
        for by in heard {
            let blamed = by.status.iter().map(|it| &it.shut).filter(|shut| !self.are_on_too_many(shut));
            blamed.flatten().for_each(|&node| finders.entry(node).or_default().push(&by.member));
        }
        finders.retain(|_, finders| machines(finders.iter().copied()) >= SHUT_TO_MACHINES);
        let are_few = !self.are_on_too_many(&Vec::from_iter(finders.keys().copied()));
        let is_just_back = |it: &Observed| it.has_lately_been_silent(now) && !self.trails(it.member.id);
        let is_shut = |it: &Observed| are_few && finders.contains_key(&it.member.id) && !is_just_back(it);
        let are_shut = Vec::from_iter(self.nodes.iter().map(is_shut));
        self.nodes.iter_mut().zip(are_shut).for_each(|(observed, is_shut)| observed.is_shut = is_shut);
    }
}
