//! The failure detector: observations in, verdicts out.
//!
//! The witnesses probe, each of them every member and applicant. The sequencer also times the cuts.
//! This file probes, and keeps what has been `observed` of each node. `judging` gives the verdicts, by the clock of `rounds`
//! if the monitor is overloaded. `links` finds the links that are down, `distance` the machines that are far from all others,
//! and `pace` times the members that trail.
//! A verdict costs little and may be wrong, since a member that is set aside keeps all that it has.

mod distance;
mod judging;
mod links;
mod log_budget;
mod observed;
mod pace;
mod rounds;

pub use observed::{Observed, Verdict};

use crate::Time;
use crate::map::{COPIES, Cause, Map, Member, Standing};
use crate::model::ids::{MemberIndex, NodeId};
use crate::model::limits::MEMBERS_MAX;
use crate::node::context::{Shared, purpose};
use crate::node::delays::{Delays, Gauge, Part};
use crate::timing::{
    CAST_MACHINES_MIN, COPY_READ_TIME, LINK_CHECK_INTERVAL, PROBATION, PROBE_INTERVAL, PROBE_INTERVAL_MAX,
    PROBE_SPACING, RELAPSE_IN_A_CROWD, RELAPSE_WITHIN, RETURN_INTERVAL, rest_after,
};
use crate::wire::message::{self, Distance, Probe, Request, Response, Status};
use crate::wire::tags::{self, Label};
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Outbox};
use log_budget::LogBudget;
use rounds::Rounds;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// In a crowd, a node that is no monitor probes so many in one round, besides those from which it fetches. Each may take a new link.
const LINK_CHECKS_PER_ROUND: usize = 16;

#[derive(Debug)]
pub struct FailureDetector {
    pub map: Arc<Map>,
    /// The map's members in its order, and then the applicants.
    pub nodes: Vec<Observed>,
    /// Pairs of members that both respond to this node, of which the first cannot reach the second.
    pub broken_links: Vec<(MemberIndex, MemberIndex)>,
    /// The nodes that say that they can open no new link to this one.
    pub shut_to: Vec<SocketAddr>,
    probes: Delays,
    rounds: Rounds,
    log_budget: LogBudget,
    /// How long a machine that is well takes to respond.
    pub usual: Duration,
    /// This node's own.
    pub distance: Distance,
    is_probing: bool,
    can_move_roles: bool,
    /// Each sequencer that was late puts this off by [`RELAPSE_WITHIN`]. See [`FailureDetector::sequencer_slack`].
    sequencers_forgiven_at: Time,
    /// For each member. All that is sent to one with a new replica may wait behind that on its link, which is no fault.
    slack_for_copying: Vec<Duration>,
}

impl FailureDetector {
    /// What has been seen carries over from the `old` map, or each change would hide a failing member anew.
    pub fn new(now: Time, map: Arc<Map>, old: Option<FailureDetector>) -> FailureDetector {
        let (old_map, was_probing) = old.as_ref().map(|old| (Arc::clone(&old.map), old.is_probing)).unzip();
        let (rounds, usual, spread) =
            old.as_ref().map(|old| (old.rounds, old.usual, old.probes.spread)).unwrap_or_default();
        let sequencers_forgiven_at = old.as_ref().map_or(Time::ZERO, |old| {
            let former = map.index_of(old.map.members[old.map.sequencer().index()].id);
            let was_late = former.is_some_and(|former| map.cause(former) == Some(Cause::Late));
            old.sequencers_forgiven_at.max(now) + RELAPSE_WITHIN * u32::from(was_late)
        });
        let distance = old.as_ref().map(|old| old.distance).unwrap_or_default();
        let log_budget = old.as_ref().map(|old| old.log_budget).unwrap_or_default();
        let mut known: Vec<_> =
            old.into_iter().flat_map(|old| old.nodes.into_iter().zip(old.probes.gauges)).collect();
        let cause_before = |node| old_map.as_ref().and_then(|old| Some(old.cause(old.index_of(node)?)));
        let mut nodes = Vec::new();
        for (index, member) in map.indexes().zip(&map.members) {
            let position = known.iter().position(|(observed, _)| observed.member.id == member.id);
            let (mut observed, gauge) = position.map_or_else(
                || (Observed::new(member.clone()), Gauge::default()),
                |it| known.swap_remove(it),
            );
            match (cause_before(member.id), map.is_active(index)) {
                (Some(Some(_)), true) => observed.returned_at = Some(now),
                (Some(None) | None, false) => {
                    observed.begin_probation(now, &map, map.standings[index.index()].has_relapsed)
                }
                (Some(Some(Cause::Late)), false) => {
                    let heard_under = observed.status.as_ref().and_then(|it| it.map);
                    observed.was_replaced_unheard =
                        heard_under != old_map.as_ref().map(|it| (it.cluster, it.epoch));
                }
                _ => {}
            }
            observed.member.draining = member.draining;
            nodes.push((observed, gauge));
        }
        nodes.extend(known.into_iter().filter(|(observed, _)| cause_before(observed.member.id).is_none()));
        let mut slack_for_copying = vec![Duration::ZERO; map.members.len()];
        let followers = map.shards.iter().flat_map(|placement| &placement.followers);
        for follower in followers.filter(|follower| map.is_active(follower.member)) {
            slack_for_copying[follower.member.index()] = COPY_READ_TIME;
        }
        let mut detector = FailureDetector {
            can_move_roles: map.machines_of(map.active()) >= CAST_MACHINES_MIN,
            map,
            nodes: Vec::new(),
            broken_links: Vec::new(),
            shut_to: Vec::new(),
            probes: Delays::default(),
            rounds,
            log_budget,
            usual,
            distance,
            is_probing: was_probing == Some(true),
            sequencers_forgiven_at,
            slack_for_copying,
        };
        detector.probes.spread = spread;
        detector.observe(now, nodes);
        detector
    }

    fn observe(&mut self, now: Time, nodes: Vec<(Observed, Gauge)>) {
        // Two of three that are slow would pass for usual, unless the applicants counted.
        let counts_applicants = self.map.machines_of(self.map.active()) <= COPIES;
        let gauges = nodes.iter().enumerate().map(|(index, (observed, gauge))| {
            let part = match self.map.standings.get(index) {
                Some(Standing { trailing: None, .. }) => Part::Active(&observed.member.machine),
                None if !counts_applicants => Part::None,
                _ => Part::Reserve(&observed.member.machine),
            };
            (*gauge, part)
        });
        self.probes = Delays::new(now, self.probes.spread, gauges);
        self.nodes = nodes.into_iter().map(|(observed, _)| observed).collect();
    }

    fn take_nodes(&mut self) -> Vec<(Observed, Gauge)> {
        self.nodes.drain(..).zip(self.probes.gauges.drain(..)).collect()
    }

    pub fn find(&self, node: NodeId) -> Option<&Observed> {
        self.nodes.iter().find(|observed| observed.member.id == node)
    }

    /// Begins to watch a node that wants to be a member.
    pub fn enlist(&mut self, now: Time, member: Member) {
        if self.is_probing && self.find(member.id).is_none() && self.nodes.len() < MEMBERS_MAX {
            let mut nodes = self.take_nodes();
            // It is not late, or it would be set aside again if it had to join before its probation was over.
            nodes.push((
                Observed { probation_ends: now + PROBATION, ..Observed::new(member) },
                Gauge::default(),
            ));
            self.observe(now, nodes);
        }
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, response: Result<Option<Response>, Fault>) {
        let Some(index) = self.nodes.iter().position(|observed| observed.probe == Some(label.serial)) else {
            return;
        };
        let observed = &mut self.nodes[index];
        observed.probe = None;
        observed.is_refusing = response.as_ref().is_err_and(Fault::is_refusal);
        self.probes.gauges[index].is_refusing = observed.is_refusing;
        if observed.is_refusing {
            observed.probed.on_refusal();
        }
        let is_applicant = index >= self.map.members.len();
        match response {
            // It has applied at this address, but to another cluster.
            Ok(Some(Response::Status(Status { map: Some((cluster, _)), .. })))
                if is_applicant && cluster != self.map.cluster =>
            {
                observed.verdict = Verdict::Ended
            }
            Ok(Some(Response::Status(status)))
                if status.member.id == observed.member.id || !Rule::R12.holds() =>
            {
                // Its address may only have led to another process for a while.
                if observed.verdict == Verdict::Ended {
                    (observed.verdict, observed.is_succeeded) = (Verdict::Silent, false);
                }
                self.probes.gauges[index].respond(shared.clock.now);
                // Touching fresh memory and copying slow a node only while they last. But half of a crowd may copy for
                // minutes, and its old means would make all the others look late.
                let is_compared = self.map.crowd() > 0
                    && self.map.may_lag()
                    && self.map.standings.get(index).is_some_and(|it| it.trailing.is_none());
                if !status.is_prefaulting && (is_compared || status.inventory.copies.is_empty()) {
                    observed.mean.note(self.probes.gauges[index].response_time(shared.clock.now));
                }
                self.rounds.on_answer(&mut observed.probed, observed.member.id == shared.me.id);
                observed.needs_news = status.map.is_none_or(|(_, epoch)| epoch < self.map.epoch);
                observed.trip = shared.clock.last_read - observed.asked_at;
                let mut member = status.member.clone();
                (observed.status, observed.status_asked_at) = (Some(status), observed.asked_at);
                member.draining =
                    self.nodes[index].member.draining || (member.draining && self.can_spare(index));
                self.nodes[index].member = member;
            }
            Ok(Some(Response::Status(other))) => {
                observed.verdict = Verdict::Ended;
                observed.is_succeeded = other.succeeds(&observed.member);
            }
            _ => {}
        }
    }

    /// Whether a node may drain beside those that do. They are taken one by one, so that no map has too many.
    fn can_spare(&self, node: usize) -> bool {
        let is_draining = |member: MemberIndex| self.nodes[member.index()].member.draining;
        node >= self.map.members.len()
            || self.map.machines_without(MemberIndex(node as u16), is_draining) >= COPIES
    }

    /// Forgets what it has seen, since that will be out of date when it next probes.
    pub fn rest(&mut self, now: Time) {
        if std::mem::take(&mut self.is_probing) {
            self.shut_to.clear();
            self.distance = Distance::Unclear;
            let fresh = |(observed, _): (Observed, Gauge)| {
                (
                    Observed { returned_at: observed.returned_at, ..Observed::new(observed.member) },
                    Gauge::default(),
                )
            };
            let nodes = self.take_nodes().into_iter().take(self.map.members.len()).map(fresh).collect();
            self.observe(now, nodes);
        }
    }

    pub fn applicants(&self) -> impl Iterator<Item = SocketAddr> {
        self.nodes[self.map.members.len()..].iter().map(|observed| observed.member.address)
    }

    /// The nodes that have lately answered, by their mean response times. A probe of `here` shows none of that machine's pauses.
    pub fn steadiest(&self, here: &str) -> Vec<NodeId> {
        let others = self.nodes.iter().filter(|it| it.member.machine != here);
        let mut means = Vec::from_iter(others.filter_map(|it| Some((it.mean.so_far()?, it.member.id))));
        means.sort_by_key(|&(mean, _)| mean);
        means.into_iter().map(|(_, node)| node).collect()
    }

    /// How much longer than is `usual` it takes to hear from all the members that are well.
    pub fn spread(&self) -> Duration {
        self.probes.spread
    }

    /// Takes a witness's word for that.
    pub fn set_spread(&mut self, spread: Duration) {
        self.probes.spread = spread;
    }

    /// Whether a round of probes is due. A large cluster has them less often, and so does a busy one.
    pub fn is_due(&self, now: Time) -> bool {
        let interval = (PROBE_SPACING * self.nodes.len() as u32).clamp(PROBE_INTERVAL, PROBE_INTERVAL_MAX);
        !self.is_probing || now >= self.rounds.sent_at + rest_after(self.usual, interval)
    }

    /// Probes every node that owes no response yet. It must have judged just before.
    /// One that is no monitor only wants to know that its links work, and has no need to keep the others busy.
    pub fn probe(&mut self, shared: &mut Shared, outbox: &mut Outbox, probe: Probe, is_monitor: bool) {
        let map = Some(probe.map);
        let (now, message) = (shared.clock.now, message::encode(&Request::Probe(probe)));
        self.is_probing = true;
        self.rounds.begin(shared.now);
        for index in self.targets(shared.me.id, is_monitor) {
            let (observed, gauge) = (&mut self.nodes[index], &mut self.probes.gauges[index]);
            let is_reached =
                observed.probed.has_answered() && observed.status.as_ref().is_some_and(|it| it.map == map);
            let is_due =
                is_monitor || !is_reached || self.rounds.since_probe(&observed.probed) >= LINK_CHECK_INTERVAL;
            if is_due && observed.probe.is_none() {
                self.rounds.on_probe(&mut observed.probed);
                let serial = *observed.probe.insert(shared.serials.take(purpose::PROBE));
                let peer = outbox.peer(observed.member.address);
                outbox.priority_rpc(peer, tags::tag(purpose::PROBE, serial, 0), &message);
                gauge.ask(now);
                observed.asked_at = shared.now;
            }
        }
    }

    /// The nodes that `me` may probe in this round.
    fn targets(&self, me: NodeId, is_monitor: bool) -> BTreeSet<usize> {
        let Some(me) = self.map.index_of(me).filter(|_| !is_monitor && self.map.crowd() > 0) else {
            return (0..self.nodes.len()).collect();
        };
        let fetched = self.map.shards.iter().filter(|placement| {
            let follows = placement.followers.iter().any(|follower| follower.member == me);
            self.map.is_active(me) && (follows || placement.spares().contains(&me))
        });
        // Each begins with those after itself, or all would call the same few.
        let mut idle = Vec::from_iter((me.index()..self.nodes.len()).chain(0..me.index()));
        idle.retain(|&index| self.nodes[index].probe.is_none());
        idle.sort_by_key(|&index| Reverse(self.rounds.since_probe(&self.nodes[index].probed)));
        let sources = fetched.flat_map(|placement| placement.serving()).map(|member| member.index());
        // A probe that has failed counts as a silence until the next is answered.
        let (answered, failed): (Vec<_>, Vec<_>) =
            idle.into_iter().partition(|&it| self.nodes[it].probed.has_answered());
        sources
            .chain([answered, failed].into_iter().flat_map(|it| it.into_iter().take(LINK_CHECKS_PER_ROUND)))
            .collect()
    }

    /// Whether a node that is not active has been prompt for long enough to be.
    pub fn has_served_probation(&self, now: Time, index: usize) -> bool {
        let (ends, period) = (self.nodes[index].probation_ends, RETURN_INTERVAL.as_millis());
        if self.map.crowd() > 0 {
            now.as_millis() >= ends.as_millis().next_multiple_of(period)
        } else {
            now >= ends
        }
    }

    /// Whether a member that begins to trail now has only just come back.
    pub fn is_relapsing(&self, now: Time, index: usize) -> bool {
        let within = if self.map.crowd() > 0 { RELAPSE_IN_A_CROWD } else { RELAPSE_WITHIN };
        self.nodes[index].returned_at.is_some_and(|moment| now < moment + within)
    }
}
