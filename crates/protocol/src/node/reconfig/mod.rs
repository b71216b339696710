//! Keeps the map true: founds the cluster, notices that the map must change, and sees who should change it.
//!
//! Timeouts decide when to act, never what is true. The configuration store is used only while something is
//! amiss, so a healthy cluster serves without it. `bootstrap` draws the first map, `detector` probes the
//! members, `reasons` says when to claim, and `proposal` takes one change of map through its steps.
//! `salvage` claims at an operator's word.

mod bootstrap;
mod proposal;
mod reasons;
mod salvage;

use crate::Time;
use crate::map::{Configuration, Map, Member};
use crate::model::ids::{Epoch, NodeId};
use crate::node::context::{Effect, Shared, purpose};
use crate::node::detector::{FailureDetector, announce};
use crate::node::replica::Replica;
use crate::timing::{
    APPLICATION_LASTS, CRAWLING_GAP, DROP_MEMORY, FAREWELL, GAP_MEMORY, LIMPING_GAP, PLANNING_PAUSE,
    POLL_INTERVAL, PROBATION, REGISTER_PROBATION, REGISTER_WAIT_MAX, SILENCE_LIMIT, TICK,
};
use crate::wire::message::{Applicant, Condition, Response, Standing};
use crate::wire::tags::Label;
use farline_verbs::Outbox;
use proposal::{Progress, Proposal};
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// So many nodes can all ask the configuration store as often as they like. 256 kept etcd from answering any of them.
const UNPACED_MAX: usize = 32;

/// The members of a claim that has been sent to the configuration store.
#[derive(Debug)]
struct Intent {
    epoch: Epoch,
    members: Vec<Member>,
    /// Whether an operator has given up the others, and with them the last complete replica of some shard.
    salvages: bool,
}

#[derive(Debug, Default)]
pub struct Reconfiguration {
    founders: usize,
    /// Whether the configuration store's next answer is to this node's attempt to become a founder.
    is_enrolling: bool,
    /// What the configuration store last held, and since when it has shown that claim.
    known: Configuration,
    proposal_seen_at: Time,
    /// The configuration store's answer, if it has come and has not been acted on.
    fresh: Option<Option<Configuration>>,
    asking: bool,
    next_poll: Time,
    next_swap: Time,
    /// When the configuration store will have served its probation: never, while it keeps failing.
    register_trusted_at: Time,
    /// Since when this node has been left out, and has been hearing every member.
    waiting_since: Option<Time>,
    /// The members of the last opened map that this node knows of.
    detector: Option<FailureDetector>,
    applicants: BTreeMap<NodeId, (Applicant, Time)>,
    /// Applicants that can call but not be called, and until when they hold up no other change.
    shunned: BTreeMap<NodeId, Time>,
    /// How often this node had been dropped lately when it last was, and when that was.
    earlier_drops: u32,
    dropped_at: Time,
    troubled_since: Option<Time>,
    /// When something was last amiss under this map.
    last_trouble: Option<Time>,
    /// Why no map can follow this one.
    obstacle: Option<String>,
    /// When that was last so, or this node woke from a silence. What the members say of the node that has
    /// come back is out of date for a while.
    blocked_at: Option<Time>,
    /// The tables as they were when the map was drawn.
    table_changes: u64,
    next_plan: Time,
    /// Since when a change that nothing forces has been giving way to writers.
    put_off_since: Option<Time>,
    /// Since when this node has been leaving it to the sequencer to take the newcomers that updates need.
    newcomers_wanted_since: Option<Time>,
    intent: Option<Intent>,
    proposal: Option<Proposal>,
    next_tick: Time,
    last_tick: Time,
    crawling_until: Time,
    limping_until: Time,
    exit_at: Option<Time>,
}

impl Reconfiguration {
    pub fn new(founders: usize) -> Reconfiguration {
        Reconfiguration { founders, ..Reconfiguration::default() }
    }

    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.clone()
    }

    pub fn config_store_holds(&mut self, configuration: Option<Configuration>) {
        (self.fresh, self.asking, self.next_tick) = (Some(configuration), false, Time::ZERO);
    }

    pub fn on_response(&mut self, label: Label, response: Option<Response>) {
        match (label.purpose, &mut self.detector, &mut self.proposal) {
            (purpose::PROBE, Some(detector), _) => detector.on_response(label, response),
            (purpose::PROPOSAL, _, Some(proposal)) => proposal.on_response(label, response),
            _ => {}
        }
    }

    pub fn probed(&mut self, shared: &Shared, replica: &Replica, applicant: Option<Applicant>) -> Condition {
        self.applicants.extend(applicant.map(|applicant| (applicant.member.id, (applicant, shared.now))));
        Condition {
            member: shared.me.clone(),
            sealed: replica.sealed,
            serving: replica.serving(),
            rebuilt: replica.is_rebuilt(),
            completed: replica.completed.iter().copied().collect(),
            is_slow: self.detector.as_ref().is_some_and(|detector| detector.finds_itself_slow(shared.me.id)),
            has_gaps: self
                .detector
                .as_ref()
                .is_some_and(|detector| detector.has_gaps() || detector.is_in_a_gap(shared.now)),
            effort: shared.effort,
            suspects: self.detector.iter().flat_map(FailureDetector::suspects).collect(),
            laggards: self.detector.iter().flat_map(FailureDetector::laggards).collect(),
            proposing: self.proposal.as_ref().and_then(Proposal::awaited_members),
        }
    }

    /// Acts on a map that has been recorded as opened.
    pub fn opened(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        map: Arc<Map>,
    ) -> io::Result<()> {
        let old = self.detector.as_ref().map(|detector| &detector.map);
        if old.is_some_and(|old| old.epoch >= map.epoch) {
            return Ok(());
        }
        let includes_me = |map: &Map| map.index_of(shared.me.id).is_some();
        if old.is_some_and(|old| includes_me(old)) && !includes_me(&map) {
            tracing::warn!(epoch = %map.epoch, draining = shared.me.draining, "this node has been left out of the map");
            let is_again = shared.now < self.dropped_at + DROP_MEMORY;
            (self.earlier_drops, self.dropped_at) =
                (if is_again { self.earlier_drops + 1 } else { 0 }, shared.now);
        }
        // An application that is still on its way may bring a drained node back. It must then be drained again.
        // One that was dropped before it had handed its shards over stays while heirs may need them.
        let is_drained =
            shared.me.draining && !includes_me(&map) && map.lineage.relics_of(shared.me.id).next().is_none();
        self.exit_at = is_drained.then(|| self.exit_at.unwrap_or(shared.now + FAREWELL));
        self.applicants.retain(|&id, _| map.index_of(id).is_none());
        let (members, short_shards) = (map.members.len(), map.short_shards());
        let (lost, joined) = old.map(|old| (only_in(old, &map), only_in(&map, old))).unwrap_or_default();
        let (member, rebuilding) = (includes_me(&map), map.is_rebuilding());
        tracing::info!(epoch = %map.epoch, members, ?lost, ?joined, short_shards, rebuilding, member, "a map has opened");
        if old.is_some_and(|old| old.cluster != map.cluster) && replica.sealed < map.epoch {
            replica.wipe(shared)?;
        }
        if !map.takes_updates() {
            // Updates wait for newcomers, and whatever failed was tried with other members.
            self.next_plan = Time::ZERO;
        }
        replica.open(shared, outbox, Arc::clone(&map))?;
        self.table_changes = replica.metadata().map_or(0, |metadata| metadata.table_changes);
        // In a large cluster, the next look may have been put off for long.
        self.next_poll = self.next_poll.min(shared.now + POLL_INTERVAL);
        self.detector = Some(FailureDetector::new(shared, map, self.detector.as_ref()));
        (self.troubled_since, self.last_trouble, self.obstacle) = (None, None, None);
        self.put_off_since = None;
        Ok(())
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        if let Some(configuration) = self.fresh.take() {
            self.learn(shared, replica, outbox, configuration)?;
        }
        self.pursue_proposal(shared, replica, outbox)?;
        if self.exit_at.is_some_and(|moment| shared.is_due(moment)) {
            shared.effects.push_back(Effect::Exit);
        }
        if !shared.is_due(self.next_tick) {
            return Ok(());
        }
        self.note_gap(shared.now);
        (self.last_tick, self.next_tick) = (shared.now, shared.now + TICK);
        shared.is_due(self.next_tick);
        self.shunned.retain(|_, until| shared.now < *until);
        self.applicants.retain(|id, (_, heard)| {
            shared.now < *heard + APPLICATION_LASTS && !self.shunned.contains_key(id)
        });
        let Some(detector) = &mut self.detector else {
            self.await_first_map(shared);
            return Ok(());
        };
        // One that is maps behind may be slow, and have applied when anybody would do. It must apply afresh.
        let outdated = self.applicants.extract_if(.., |_, (applicant, _)| {
            applicant.standing == Standing::ReachesAll && applicant.epoch < detector.map.lineage.updated
        });
        outdated.for_each(|(_, (applicant, _))| announce(outbox, &detector.map, [applicant.member.address]));
        detector.time_probes(shared.now, shared.me.id);
        detector.judge(
            shared.now,
            shared.me.id,
            self.applicants.values().map(|(applicant, _)| &applicant.member),
        );
        replica.set_orphans(detector.map.epoch, detector.orphans());
        let is_waiting =
            detector.map.index_of(shared.me.id).is_none() && detector.suspects().next().is_none();
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(shared.now));
        let has_waited = shared.now >= self.register_trusted_at
            || self.waiting_since.is_some_and(|since| shared.now >= since + REGISTER_WAIT_MAX);
        // One that keeps being dropped stays out for longer each time, unless updates wait for it.
        let probation = if detector.map.takes_updates() {
            has_waited.then(|| PROBATION * (1 << self.earlier_drops.min(4)))
        } else {
            Some(PROBATION)
        };
        detector.drive(shared, outbox, probation);
        if detector.map.index_of(shared.me.id).is_none() {
            self.obstacle = detector.survivors().err();
            self.poll(shared, POLL_INTERVAL);
        } else if detector.is_troubled() || replica.serving().is_none() {
            self.repair(shared, replica);
        } else {
            (self.troubled_since, self.obstacle) = (None, None);
            self.plan(shared, replica);
            self.regroup(shared);
        }
        Ok(())
    }

    /// A tick that comes late shows that this node is short of a core.
    fn note_gap(&mut self, now: Time) {
        if now > self.last_tick + CRAWLING_GAP {
            self.crawling_until = now + GAP_MEMORY;
        }
        if now > self.last_tick + LIMPING_GAP && self.detector.is_some() {
            self.limping_until = now + GAP_MEMORY;
        }
        if now > self.last_tick + SILENCE_LIMIT && self.detector.is_some() {
            self.blocked_at = Some(now);
        }
    }

    fn poll(&mut self, shared: &mut Shared, interval: Duration) {
        if !self.asking && shared.now >= self.next_poll {
            (self.asking, self.next_poll) = (true, shared.now + interval);
            shared.effects.push_back(Effect::ReadConfiguration);
        }
    }

    fn swap(&mut self, shared: &mut Shared, configuration: Configuration) {
        self.asking = true;
        shared.effects.push_back(Effect::SwapConfiguration(Box::new(configuration)));
    }

    fn learn(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        configuration: Option<Configuration>,
    ) -> io::Result<()> {
        let intent = self.intent.take();
        let Some(configuration) = configuration else {
            (self.next_swap, self.register_trusted_at) = (shared.now + 4 * TICK, Time::MAX);
            return Ok(());
        };
        self.register_trusted_at = self.register_trusted_at.min(shared.now + REGISTER_PROBATION);
        if configuration.proposed != self.known.proposed {
            self.proposal_seen_at = shared.now;
        }
        self.known = configuration;
        let Some(opened) = self.known.opened.clone().map(Arc::new) else {
            return self.found(shared, replica);
        };
        self.end_bootstrap(outbox, &opened);
        if let Some(proposal) = self
            .proposal
            .take_if(|proposal| proposal.epoch < self.known.proposed || proposal.epoch <= opened.epoch)
        {
            proposal.end(replica, outbox, &opened);
        }
        if let Some(Intent { epoch, members, salvages }) = intent
            && (self.known.proposed, self.known.coordinator) == (epoch, shared.me.id)
        {
            self.proposal = Some(Proposal::new(shared, epoch, Arc::clone(&opened), members, salvages));
        }
        self.opened(shared, replica, outbox, opened)
    }

    fn start_proposal(&mut self, shared: &mut Shared, members: Vec<Member>, reason: &str) {
        let Some(base) = self.detector.as_ref().map(|detector| &detector.map) else { return };
        if self.asking || self.proposal.is_some() || shared.now < self.next_swap {
            return;
        }
        if self.known.opened.as_ref().is_none_or(|opened| opened.epoch != base.epoch) {
            return self.poll(shared, TICK);
        }
        let epoch = self.known.proposed.next();
        let left_out: Vec<_> = base
            .members
            .iter()
            .filter(|old| !members.iter().any(|kept| kept.is(old)))
            .map(|old| old.address)
            .collect();
        tracing::info!(%epoch, reason, ?left_out, "claiming an epoch");
        self.intent = Some(Intent { epoch, members, salvages: false });
        self.swap(shared, Configuration { proposed: epoch, coordinator: shared.me.id, ..self.known.clone() });
    }

    fn pursue_proposal(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let (Some(proposal), Some(detector)) = (&mut self.proposal, &mut self.detector) else {
            return Ok(());
        };
        match proposal.drive(shared, replica, outbox, detector)? {
            Progress::UnderWay => {}
            Progress::Settled(map) => {
                // The swap succeeds only if the claim still stands.
                if !self.asking && shared.is_due(self.next_swap) {
                    let opened = Some(map.clone());
                    self.swap(shared, Configuration { opened, ..self.known.clone() });
                }
            }
            Progress::Unreachable(newcomers) => {
                tracing::warn!(epoch = %proposal.epoch, "giving the claim up, since a newcomer does not answer");
                self.shunned.extend(newcomers.into_iter().map(|id| (id, shared.now + PLANNING_PAUSE / 2)));
                self.proposal = None;
            }
            Progress::Failed => {
                tracing::warn!(epoch = %proposal.epoch, "giving the claim up, since a member does not answer");
                replica.sequencer().into_iter().for_each(|sequencer| _ = sequencer.set_paused(false));
                (self.proposal, self.next_plan) = (None, shared.now + PLANNING_PAUSE);
                self.applicants.clear();
                detector.condemn_laggards(shared.now);
            }
        }
        Ok(())
    }
}

/// The addresses of the members that `map` has and `other` has not.
fn only_in(map: &Map, other: &Map) -> Vec<SocketAddr> {
    map.members
        .iter()
        .filter(|member| other.index_of(member.id).is_none())
        .map(|member| member.address)
        .collect()
}
