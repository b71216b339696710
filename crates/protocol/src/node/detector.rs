//! The failure detector: observations in, verdicts out.
//!
//! The three witnesses probe, each of them every member and applicant. The sequencer also times the cuts.
//! A link that none of them uses shows in the complaints of the clients on the machines at its ends, and in the
//! probes of an end that trails.
//! A verdict costs little and may be wrong, since a member that is set aside keeps all that it has.

use crate::Time;
use crate::map::{Base, COPIES, Cause, Map, Member, Standing, machines};
use crate::model::ids::{CutNumber, MemberIndex, NodeId};
use crate::model::limits::MEMBERS_MAX;
use crate::node::context::{Shared, purpose};
use crate::node::delays::{Delays, Gauge, Part};
use crate::node::pace::{Pace, Sighting};
use crate::node::rounds::{Probed, Rounds};
use crate::timing::{
    COPY_READ_TIME, DELAY_LIMIT, DELAY_MEMORY, LINK_CHECK_INTERVAL, LOST_AFTER, PROBATION,
    PROBATION_AFTER_RELAPSE, PROBE_INTERVAL, PROBE_SPACING, RELAPSE_WITHIN, SILENCE_LIMIT, rest_after,
};
use crate::wire::message::{self, Probe, Request, Response, Status};
use crate::wire::tags::{self, Label};
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Outbox};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// A node that is not active has little to do, so it is held to a limit this many times lower.
const IDLE_STRICTNESS: u32 = 4;
/// A member is shut when so many machines say so. The fault may be on the way from one alone.
const SHUT_TO_MACHINES: usize = 2;

/// What this node makes of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Prompt,
    /// It has lately kept this node waiting, as others have not.
    Late,
    /// It does not respond at all.
    Silent,
    /// Another process responds at its address.
    Ended,
}

/// A member or an applicant.
#[derive(Debug)]
pub struct Observed {
    /// As it last described itself.
    pub member: Member,
    /// What it last said, under any map.
    pub status: Option<Status>,
    pub verdict: Verdict,
    /// Whether the other process that last responded at its address [proves](Member::succeeds) that it has ended.
    pub is_succeeded: bool,
    /// Whether it seems gone for good, so that its shards should be copied.
    pub is_lost: bool,
    /// Whether it takes no new links, so that no new client can reach it.
    pub is_shut: bool,
    /// Whether it is silent, but for no longer than its last responses lead one to expect.
    is_only_slow: bool,
    pub response_time: Duration,
    pub pace: Pace,
    /// Whether its last response showed an older map, and it has not been told of this one since.
    pub needs_news: bool,
    /// When it was last late, or stopped being active.
    late_at: Option<Time>,
    /// When it may be active again, while it is not.
    probation_ends: Time,
    /// When it last stopped trailing.
    returned_at: Option<Time>,
    /// When a client on this node's machine last said that it cannot reach it.
    complained_of_at: Option<Time>,
    /// When it last seemed to have stopped. What others say of it may be from then.
    stalled_at: Option<Time>,
    probe: Option<u32>,
    probed: Probed,
    /// Whether nothing listened at its address when it was last probed.
    is_refusing: bool,
}

impl Observed {
    fn new(member: Member) -> Observed {
        Observed {
            member,
            status: None,
            verdict: Verdict::Prompt,
            is_succeeded: false,
            is_lost: false,
            is_shut: false,
            is_only_slow: false,
            response_time: Duration::ZERO,
            pace: Pace::default(),
            needs_news: false,
            late_at: None,
            probation_ends: Time::ZERO,
            returned_at: None,
            complained_of_at: None,
            stalled_at: None,
            probe: None,
            probed: Probed::default(),
            is_refusing: false,
        }
    }

    /// Whether another process is at its address, or none. Only the first can be proof.
    pub fn seems_to_have_ended(&self) -> bool {
        self.verdict == Verdict::Ended || self.is_refusing
    }

    /// Whether no response is to be expected of it. One whose responses all take over a second is silent between any
    /// two of them, and a change of map that needs it must not begin again each time.
    pub fn is_missing(&self) -> bool {
        self.verdict == Verdict::Ended || (self.verdict == Verdict::Silent && !self.is_only_slow)
    }

    pub fn is_starved(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.is_starved)
    }

    fn is_complained_of(&self, now: Time) -> bool {
        self.complained_of_at.is_some_and(|moment| now < moment + PROBATION)
    }

    pub fn has_lately_stalled(&self, now: Time) -> bool {
        self.stalled_at.is_some_and(|moment| now < moment + PROBATION)
    }

    /// A machine that is slow only under load looks prompt while it trails. The only test is to let it come back, which
    /// costs the others about a second, so after one such failure it is tried seldom.
    fn begin_probation(&mut self, now: Time, has_relapsed: bool) {
        self.late_at = Some(now);
        self.probation_ends = now + if has_relapsed { PROBATION_AFTER_RELAPSE } else { PROBATION };
    }

    /// A node on probation is held to a limit that any machine passes now and then. So one finding puts the end off
    /// only a little, and it takes a run of them to keep a node out.
    fn find_late(&mut self, now: Time, has_relapsed: bool) {
        self.late_at = Some(now);
        let latest = now + if has_relapsed { DELAY_MEMORY } else { PROBATION };
        self.probation_ends = self.probation_ends.max(latest.min(self.probation_ends + PROBATION));
    }
}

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
    /// How long a machine that is well takes to respond.
    pub usual: Duration,
    is_probing: bool,
    /// Each sequencer that was late puts this off by [`RELAPSE_WITHIN`]. See [`FailureDetector::sequencer_slack`].
    sequencers_forgiven_at: Time,
    /// For each member. All that is sent to one with a new replica may wait behind that on its link, which is no fault.
    slack_for_copying: Vec<Duration>,
}

impl FailureDetector {
    /// What has been seen carries over from the `old` map, or each change would hide a failing member anew.
    pub fn new(now: Time, map: Arc<Map>, old: Option<FailureDetector>) -> FailureDetector {
        let (old_map, was_probing) = old.as_ref().map(|old| (Arc::clone(&old.map), old.is_probing)).unzip();
        let (rounds, usual) = old.as_ref().map(|old| (old.rounds, old.usual)).unwrap_or_default();
        let sequencers_forgiven_at = old.as_ref().map_or(Time::ZERO, |old| {
            let former = map.index_of(old.map.members[old.map.sequencer().index()].id);
            let was_late = former.is_some_and(|former| map.cause(former) == Some(Cause::Late));
            old.sequencers_forgiven_at.max(now) + RELAPSE_WITHIN * u32::from(was_late)
        });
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
                    observed.begin_probation(now, map.standings[index.index()].has_relapsed)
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
            map,
            nodes: Vec::new(),
            broken_links: Vec::new(),
            shut_to: Vec::new(),
            probes: Delays::default(),
            rounds,
            usual,
            is_probing: was_probing == Some(true),
            sequencers_forgiven_at,
            slack_for_copying,
        };
        detector.observe(now, nodes);
        detector
    }

    fn observe(&mut self, now: Time, nodes: Vec<(Observed, Gauge)>) {
        let gauges = nodes.iter().enumerate().map(|(index, (observed, gauge))| {
            let part = match self.map.standings.get(index) {
                Some(Standing { trailing: None, .. }) => Part::Active(&observed.member.machine),
                Some(_) => Part::Reserve(&observed.member.machine),
                None => Part::None,
            };
            (*gauge, part)
        });
        self.probes = Delays::new(now, gauges);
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
                self.rounds.on_answer(&mut observed.probed, observed.member.id == shared.me.id);
                observed.needs_news = status.map.is_none_or(|(_, epoch)| epoch < self.map.epoch);
                let mut member = status.member.clone();
                observed.status = Some(status);
                member.draining =
                    self.nodes[index].member.draining || (member.draining && self.can_spare(index));
                self.nodes[index].member = member;
            }
            Ok(Some(Response::Status(other))) => {
                observed.verdict = Verdict::Ended;
                observed.is_succeeded = other.member.succeeds(&observed.member);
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

    pub fn take_complaint(&mut self, now: Time, members: &[NodeId]) {
        for observed in self.nodes.iter_mut().filter(|observed| members.contains(&observed.member.id)) {
            observed.complained_of_at = Some(now);
        }
    }

    /// While its clients complain, the active members on other machines of which they do not.
    pub fn controls(&self, shared: &Shared) -> Vec<SocketAddr> {
        let is_complained_of = |observed: &Observed| observed.is_complained_of(shared.clock.now);
        if !self.nodes.iter().any(is_complained_of) {
            return Vec::new();
        }
        let active = self.map.active().map(|member| &self.nodes[member.index()]);
        let others = active.filter(|it| it.member.machine != shared.me.machine && !is_complained_of(it));
        others.map(|observed| observed.member.address).collect()
    }

    /// The members that this node or its clients cannot reach. If this machine can open no link, its clients only happen
    /// to have links to the members that they do not miss. So it names those too, and is the one to step aside.
    pub fn unreachable(&self, shared: &Shared) -> impl Iterator<Item = NodeId> {
        let (now, controls) = (shared.clock.now, self.controls(shared));
        let missed = Vec::from_iter(self.missed(now, shared.me.id));
        let opens_links = if controls.is_empty() { Some(false) } else { shared.opens_links };
        let is_unreachable = move |observed: &&Observed| {
            missed.contains(&observed.member.id)
                || (opens_links.is_some() && observed.is_complained_of(now))
                || (opens_links == Some(false) && controls.contains(&observed.member.address))
        };
        self.nodes[..self.map.members.len()].iter().filter(is_unreachable).map(|observed| observed.member.id)
    }

    /// The members that this node itself cannot reach. One that trails says so within its shortest
    /// probation, of those that have not responded under this map. The others may only be slow.
    pub fn missed(&self, now: Time, me: NodeId) -> impl Iterator<Item = NodeId> {
        let trails = self.map.index_of(me).is_some_and(|me| !self.map.is_active(me));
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

    /// The members at whose addresses nothing listens, as far as this node can tell.
    pub fn refusing(&self) -> impl Iterator<Item = NodeId> {
        let members = self.nodes[..self.map.members.len()].iter();
        members.filter(|observed| observed.is_refusing).map(|observed| observed.member.id)
    }

    pub fn applicants(&self) -> impl Iterator<Item = SocketAddr> {
        self.nodes[self.map.members.len()..].iter().map(|observed| observed.member.address)
    }

    /// A complaint of a member outlasts its pause, and then says nothing about the link.
    fn find_broken_links(&mut self, shared: &Shared) {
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
        let links_of = |from: MemberIndex| {
            let unreachable = self.nodes[from.index()].status.iter().flat_map(|status| &status.unreachable);
            unreachable
                .filter_map(|&node| self.map.index_of(node))
                .filter(is_steady)
                .map(move |to| (from, to))
        };
        let links = self.map.indexes().filter(responds).flat_map(links_of);
        let links: Vec<_> = links.filter(|(from, to)| from != to).collect();
        for (from, to) in links.iter().filter(|link| !self.broken_links.contains(link)) {
            let (from, to) = (self.map.members[from.index()].address, self.map.members[to.index()].address);
            tracing::info!(%from, %to, "a link is down");
        }
        self.broken_links = links;
    }

    /// Probes cannot show these, since they go by links that are open already.
    fn find_shut_members(&mut self, me: NodeId) {
        let heard = self.nodes.iter().filter(|observed| observed.verdict < Verdict::Silent);
        let calls_in_vain =
            |by: &&Observed| by.status.as_ref().is_some_and(|it| it.unanswering.contains(&me));
        self.shut_to = heard.clone().filter(calls_in_vain).map(|by| by.member.address).collect();
        let findings =
            heard.flat_map(|by| by.status.iter().flat_map(|it| &it.shut).map(|&node| (node, &by.member)));
        let findings: Vec<_> = findings.collect();
        let finders =
            |node| findings.iter().filter(move |finding| finding.0 == node).map(|finding| finding.1);
        let are_shut: Vec<_> =
            self.nodes.iter().map(|it| machines(finders(it.member.id)) >= SHUT_TO_MACHINES).collect();
        self.nodes.iter_mut().zip(are_shut).for_each(|(observed, is_shut)| observed.is_shut = is_shut);
    }

    /// When one sequencer after another is late, the fault is with the work and not with the machines. The next may
    /// then take longer over each response, though not so long that an operation would miss its 5 s.
    fn sequencer_slack(&self, now: Time) -> Duration {
        if self.sequencers_forgiven_at > now + RELAPSE_WITHIN { DELAY_LIMIT / 2 } else { Duration::ZERO }
    }

    /// Whether those that say they are starved are late for that. Where most are, no comparison of delays finds them
    /// out. But if hardly any machine does better, there is nobody to leave the work to.
    fn blames_the_starved(&self, now: Time) -> bool {
        let members = self.nodes[..self.map.members.len()].iter().zip(&self.probes.gauges);
        let well = members.filter(|(observed, gauge)| {
            observed.status.as_ref().is_some_and(|it| !it.is_starved)
                && gauge.response_time(now) < DELAY_LIMIT
        });
        self.nodes.iter().any(Observed::is_starved) && machines(well.map(|(it, _)| &it.member)) >= COPIES - 1
    }

    /// Brings the verdicts up to date.
    pub fn judge(&mut self, shared: &mut Shared) {
        self.find_broken_links(shared);
        self.find_shut_members(shared.me.id);
        let (now, map) = (shared.clock.now, &self.map);
        let is_active = |index| map.standings.get(index).is_some_and(|it: &Standing| it.trailing.is_none());
        let has_relapsed = |index| map.standings.get(index).is_some_and(|it: &Standing| it.has_relapsed);
        if !self.is_probing {
            // Their probation begins when somebody is looking.
            (0..self.nodes.len())
                .filter(|&index| !is_active(index))
                .for_each(|index| self.nodes[index].begin_probation(now, has_relapsed(index)));
        }
        let mut slack = self.slack_for_copying.clone();
        slack[map.sequencer().index()] += self.sequencer_slack(now);
        (self.probes.slack, shared.cut_delays.slack) = (slack.clone(), slack);
        self.probes.charge(now);
        shared.cut_delays.charge(now);
        let strictness = |index| if is_active(index) { 1 } else { IDLE_STRICTNESS };
        let late_with_probes = self.probes.take_late(strictness);
        let mut late_with_cuts = shared.cut_delays.take_late(strictness);
        // Touching a new table's memory slows a node's work, and is no fault.
        late_with_cuts.retain(|&index| {
            self.nodes.get(index).is_some_and(|it| it.status.as_ref().is_none_or(|it| !it.is_prefaulting))
        });
        let (usual, blames_the_starved) = (self.probes.usual(now), self.blames_the_starved(now));
        self.usual = usual;
        for (index, (observed, gauge)) in self.nodes.iter_mut().zip(&self.probes.gauges).enumerate() {
            let silence = gauge.silence(now).max(self.rounds.silence(&observed.probed));
            let evidence = late_with_probes.contains(&index).then_some("probes");
            let evidence = evidence.or(late_with_cuts.contains(&index).then_some("cuts"));
            let evidence =
                evidence.or((blames_the_starved && observed.is_starved()).then_some("its own clock"));
            let evidence = evidence.or((observed.probed.refusing() >= DELAY_LIMIT).then_some("refusals"));
            let evidence = evidence.or(observed.is_shut.then_some("new links"));
            let is_refusing = observed.is_refusing;
            observed.response_time = gauge.response_time(now);
            if evidence.is_some() || silence >= SILENCE_LIMIT {
                observed.find_late(now, has_relapsed(index));
            }
            let verdict = match observed.late_at {
                _ if observed.verdict == Verdict::Ended => Verdict::Ended,
                _ if silence >= SILENCE_LIMIT => Verdict::Silent,
                Some(moment) if now < moment + PROBATION => Verdict::Late,
                _ => Verdict::Prompt,
            };
            if verdict > observed.verdict && is_active(index) {
                let (member, taking) = (observed.member.address, observed.response_time);
                tracing::info!(%member, ?verdict, evidence, ?taking, ?usual, is_refusing, "suspecting a member");
            }
            observed.verdict = verdict;
            observed.is_only_slow = !is_refusing && silence < gauge.silence_of_slowness();
            observed.is_lost = silence >= LOST_AFTER || (is_refusing && verdict != Verdict::Prompt);
        }
        let leeways = map.active().map(|member| self.probes.gauges[member.index()].leeway());
        shared.strain.leeway = leeways.max().unwrap_or_default();
        let gone = self.nodes.iter().filter(|it| it.is_refusing || it.is_missing());
        shared.gone = gone.map(|observed| observed.member.id).collect();
        let (members, is_gone) =
            (map.members.len(), |observed: &Observed| observed.verdict >= Verdict::Silent);
        if self.nodes[members..].iter().any(is_gone) {
            let mut nodes = self.take_nodes();
            nodes.extract_if(members.., |(observed, _)| is_gone(observed)).for_each(drop);
            self.observe(now, nodes);
        }
    }

    /// Times the members that trail and keep their shards. Only the sequencer can, since it knows what has `settled`.
    /// One that has paused starts afresh when it wakes.
    pub fn judge_paces(&mut self, shared: &Shared, settled: Option<CutNumber>) {
        let is_overloaded = shared.strain.are_cuts_slow(shared.now);
        let is_sequencer = self.map.index_of(shared.me.id) == Some(self.map.sequencer());
        for (member, observed) in self.map.indexes().zip(&mut self.nodes) {
            let is_timed =
                is_sequencer && self.map.cause(member) == Some(Cause::Late) && !observed.is_missing();
            let copies = observed.status.iter().flat_map(|status| &status.inventory.copies);
            let applied = copies.filter(|copy| copy.base == Base::Complete).map(|copy| copy.applied).min();
            let lateness = observed.response_time.saturating_sub(2 * self.usual);
            match (applied.filter(|_| is_timed), settled) {
                (None, _) => observed.pace = Pace::default(),
                (Some(applied), Some(settled)) => observed
                    .pace
                    .note(shared.clock.now, Sighting { applied, settled, lateness, is_overloaded }),
                // The map is changing, and the next is drawn by what has been found so far.
                (Some(_), None) => {}
            }
        }
    }

    /// Whether a round of probes is due. A large cluster has them less often, and so does a busy one.
    pub fn is_due(&self, now: Time) -> bool {
        let interval = PROBE_INTERVAL.max(PROBE_SPACING * self.nodes.len() as u32);
        !self.is_probing || now >= self.rounds.sent_at + rest_after(self.usual, interval)
    }

    /// Probes every node that owes no response yet. It must have judged just before.
    /// One that is no monitor only wants to know that its links work, and has no need to keep the others busy.
    pub fn probe(&mut self, shared: &mut Shared, outbox: &mut Outbox, probe: Probe, is_monitor: bool) {
        let map = Some(probe.map);
        let (now, message) = (shared.clock.now, message::encode(&Request::Probe(probe)));
        self.is_probing = true;
        self.rounds.begin(shared.now);
        for (observed, gauge) in self.nodes.iter_mut().zip(&mut self.probes.gauges) {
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
            }
        }
    }

    /// Whether a node that is not active has been prompt for long enough to be.
    pub fn has_served_probation(&self, now: Time, index: usize) -> bool {
        now >= self.nodes[index].probation_ends
    }

    /// Whether a member that begins to trail now has only just come back.
    pub fn is_relapsing(&self, now: Time, index: usize) -> bool {
        self.nodes[index].returned_at.is_some_and(|moment| now < moment + RELAPSE_WITHIN)
    }
}
