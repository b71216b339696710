//! Keeps the map true: founds the cluster, notices that the map must change, and sees who should change it.
//!
//! Timeouts decide when to act, never what is true. The register is used only while something is
//! amiss, so a healthy cluster serves without it. `founding` draws the first map, `watch` probes the
//! members, `reasons` says when to claim, and `claim` takes one change of map through its steps.
//! `salvage` claims at an operator's word.

mod claim;
mod founding;
mod reasons;
mod salvage;

use crate::Time;
use crate::map::{Map, Member, Registered};
use crate::model::ids::{Epoch, NodeId};
use crate::node::context::{Effect, Shared, purpose};
use crate::node::detector::{Watch, announce};
use crate::node::replica::Membership;
use crate::timing::{
    APPLICATION_LASTS, CRAWLING_GAP, DROP_MEMORY, FAREWELL, GAP_MEMORY, LIMPING_GAP, LOOK_INTERVAL,
    PLANNING_PAUSE, PROBATION, REGISTER_PROBATION, REGISTER_WAIT_MAX, SILENCE_LIMIT, TICK,
};
use crate::wire::message::{Answer, Applicant, Condition, Standing};
use crate::wire::tags::Label;
use claim::{Claim, Progress};
use farline_verbs::Outbox;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// So many nodes can all ask the register as often as they like. 256 kept etcd from answering any of them.
const UNPACED_MAX: usize = 32;

/// The members of a claim that has been sent to the register.
#[derive(Debug)]
struct Intent {
    epoch: Epoch,
    members: Vec<Member>,
    /// Whether an operator has given up the others, and with them the last whole replica of some shard.
    salvages: bool,
}

#[derive(Debug, Default)]
pub struct Steward {
    founders: usize,
    /// Whether the register's next answer is to this node's attempt to become a founder.
    is_enrolling: bool,
    /// What the register last held, and since when it has shown that claim.
    known: Registered,
    claim_seen_at: Time,
    /// The register's answer, if it has come and has not been acted on.
    fresh: Option<Option<Registered>>,
    asking: bool,
    next_look: Time,
    next_swap: Time,
    /// When the register will have served its probation: never, while it keeps failing.
    register_trusted_at: Time,
    /// Since when this node has been left out, and has been hearing every member.
    waiting_since: Option<Time>,
    /// The members of the last opened map that this node knows of.
    watch: Option<Watch>,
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
    claim: Option<Claim>,
    next_tick: Time,
    last_tick: Time,
    crawling_until: Time,
    limping_until: Time,
    exit_at: Option<Time>,
}

impl Steward {
    pub fn new(founders: usize) -> Steward {
        Steward { founders, ..Steward::default() }
    }

    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.clone()
    }

    pub fn register_holds(&mut self, registered: Option<Registered>) {
        (self.fresh, self.asking, self.next_tick) = (Some(registered), false, Time::ZERO);
    }

    pub fn answer(&mut self, label: Label, answer: Option<Answer>) {
        match (label.purpose, &mut self.watch, &mut self.claim) {
            (purpose::PROBE, Some(watch), _) => watch.answer(label, answer),
            (purpose::CLAIM, _, Some(claim)) => claim.answer(label, answer),
            _ => {}
        }
    }

    pub fn probed(
        &mut self,
        shared: &Shared,
        membership: &Membership,
        applicant: Option<Applicant>,
    ) -> Condition {
        self.applicants.extend(applicant.map(|applicant| (applicant.member.id, (applicant, shared.now))));
        Condition {
            member: shared.me.clone(),
            sealed: membership.sealed,
            serving: membership.serving(),
            rebuilt: membership.is_rebuilt(),
            completed: membership.completed.iter().copied().collect(),
            is_slow: self.watch.as_ref().is_some_and(|watch| watch.finds_itself_slow(shared.me.id)),
            has_gaps: self
                .watch
                .as_ref()
                .is_some_and(|watch| watch.has_gaps() || watch.is_in_a_gap(shared.now)),
            effort: shared.effort,
            suspects: self.watch.iter().flat_map(Watch::suspects).collect(),
            laggards: self.watch.iter().flat_map(Watch::laggards).collect(),
            claiming: self.claim.as_ref().and_then(Claim::awaited_members),
        }
    }

    /// Acts on a map that has been recorded as opened.
    pub fn opened(
        &mut self,
        shared: &mut Shared,
        membership: &mut Membership,
        outbox: &mut Outbox,
        map: Arc<Map>,
    ) -> io::Result<()> {
        let old = self.watch.as_ref().map(|watch| &watch.map);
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
        if old.is_some_and(|old| old.cluster != map.cluster) && membership.sealed < map.epoch {
            membership.wipe(shared)?;
        }
        if !map.takes_updates() {
            // Updates wait for newcomers, and whatever failed was tried with other members.
            self.next_plan = Time::ZERO;
        }
        membership.open(shared, outbox, Arc::clone(&map))?;
        self.table_changes = membership.ledger().map_or(0, |ledger| ledger.table_changes);
        // In a large cluster, the next look may have been put off for long.
        self.next_look = self.next_look.min(shared.now + LOOK_INTERVAL);
        self.watch = Some(Watch::new(shared, map, self.watch.as_ref()));
        (self.troubled_since, self.last_trouble, self.obstacle) = (None, None, None);
        self.put_off_since = None;
        Ok(())
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        membership: &mut Membership,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        if let Some(registered) = self.fresh.take() {
            self.learn(shared, membership, outbox, registered)?;
        }
        self.pursue_claim(shared, membership, outbox)?;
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
        let Some(watch) = &mut self.watch else {
            self.await_first_map(shared);
            return Ok(());
        };
        // One that is maps behind may be slow, and have applied when anybody would do. It must apply afresh.
        let outdated = self.applicants.extract_if(.., |_, (applicant, _)| {
            applicant.standing == Standing::ReachesAll && applicant.epoch < watch.map.lineage.updated
        });
        outdated.for_each(|(_, (applicant, _))| announce(outbox, &watch.map, [applicant.member.address]));
        watch.time_probes(shared.now, shared.me.id);
        watch.judge(
            shared.now,
            shared.me.id,
            self.applicants.values().map(|(applicant, _)| &applicant.member),
        );
        membership.set_orphans(watch.map.epoch, watch.orphans());
        let is_waiting = watch.map.index_of(shared.me.id).is_none() && watch.suspects().next().is_none();
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(shared.now));
        let has_waited = shared.now >= self.register_trusted_at
            || self.waiting_since.is_some_and(|since| shared.now >= since + REGISTER_WAIT_MAX);
        // One that keeps being dropped stays out for longer each time, unless updates wait for it.
        let probation = if watch.map.takes_updates() {
            has_waited.then(|| PROBATION * (1 << self.earlier_drops.min(4)))
        } else {
            Some(PROBATION)
        };
        watch.drive(shared, outbox, probation);
        if watch.map.index_of(shared.me.id).is_none() {
            self.obstacle = watch.survivors().err();
            self.look(shared, LOOK_INTERVAL);
        } else if watch.is_troubled() || membership.serving().is_none() {
            self.repair(shared, membership);
        } else {
            (self.troubled_since, self.obstacle) = (None, None);
            self.plan(shared, membership);
            self.regroup(shared);
        }
        Ok(())
    }

    /// A tick that comes late shows that this node is short of a core.
    fn note_gap(&mut self, now: Time) {
        if now > self.last_tick + CRAWLING_GAP {
            self.crawling_until = now + GAP_MEMORY;
        }
        if now > self.last_tick + LIMPING_GAP && self.watch.is_some() {
            self.limping_until = now + GAP_MEMORY;
        }
        if now > self.last_tick + SILENCE_LIMIT && self.watch.is_some() {
            self.blocked_at = Some(now);
        }
    }

    fn look(&mut self, shared: &mut Shared, interval: Duration) {
        if !self.asking && shared.now >= self.next_look {
            (self.asking, self.next_look) = (true, shared.now + interval);
            shared.effects.push_back(Effect::ReadRegister);
        }
    }

    fn swap(&mut self, shared: &mut Shared, registered: Registered) {
        self.asking = true;
        shared.effects.push_back(Effect::SwapRegister(Box::new(registered)));
    }

    fn learn(
        &mut self,
        shared: &mut Shared,
        membership: &mut Membership,
        outbox: &mut Outbox,
        registered: Option<Registered>,
    ) -> io::Result<()> {
        let intent = self.intent.take();
        let Some(registered) = registered else {
            (self.next_swap, self.register_trusted_at) = (shared.now + 4 * TICK, Time::MAX);
            return Ok(());
        };
        self.register_trusted_at = self.register_trusted_at.min(shared.now + REGISTER_PROBATION);
        if registered.claimed != self.known.claimed {
            self.claim_seen_at = shared.now;
        }
        self.known = registered;
        let Some(opened) = self.known.opened.clone().map(Arc::new) else {
            return self.found(shared, membership);
        };
        self.end_founding(outbox, &opened);
        if let Some(claim) =
            self.claim.take_if(|claim| claim.epoch < self.known.claimed || claim.epoch <= opened.epoch)
        {
            claim.end(membership, outbox, &opened);
        }
        if let Some(Intent { epoch, members, salvages }) = intent
            && (self.known.claimed, self.known.claimant) == (epoch, shared.me.id)
        {
            self.claim = Some(Claim::new(shared, epoch, Arc::clone(&opened), members, salvages));
        }
        self.opened(shared, membership, outbox, opened)
    }

    fn start_claim(&mut self, shared: &mut Shared, members: Vec<Member>, reason: &str) {
        let Some(base) = self.watch.as_ref().map(|watch| &watch.map) else { return };
        if self.asking || self.claim.is_some() || shared.now < self.next_swap {
            return;
        }
        if self.known.opened.as_ref().is_none_or(|opened| opened.epoch != base.epoch) {
            return self.look(shared, TICK);
        }
        let epoch = self.known.claimed.next();
        let left_out: Vec<_> = base
            .members
            .iter()
            .filter(|old| !members.iter().any(|kept| kept.is(old)))
            .map(|old| old.address)
            .collect();
        tracing::info!(%epoch, reason, ?left_out, "claiming an epoch");
        self.intent = Some(Intent { epoch, members, salvages: false });
        self.swap(shared, Registered { claimed: epoch, claimant: shared.me.id, ..self.known.clone() });
    }

    fn pursue_claim(
        &mut self,
        shared: &mut Shared,
        membership: &mut Membership,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let (Some(claim), Some(watch)) = (&mut self.claim, &mut self.watch) else { return Ok(()) };
        match claim.drive(shared, membership, outbox, watch)? {
            Progress::UnderWay => {}
            Progress::Settled(map) => {
                // The swap succeeds only if the claim still stands.
                if !self.asking && shared.is_due(self.next_swap) {
                    let opened = Some(map.clone());
                    self.swap(shared, Registered { opened, ..self.known.clone() });
                }
            }
            Progress::Unreachable(newcomers) => {
                tracing::warn!(epoch = %claim.epoch, "giving the claim up, since a newcomer does not answer");
                self.shunned.extend(newcomers.into_iter().map(|id| (id, shared.now + PLANNING_PAUSE / 2)));
                self.claim = None;
            }
            Progress::Failed => {
                tracing::warn!(epoch = %claim.epoch, "giving the claim up, since a member does not answer");
                membership.sequencer().into_iter().for_each(|sequencer| _ = sequencer.set_paused(false));
                (self.claim, self.next_plan) = (None, shared.now + PLANNING_PAUSE);
                self.applicants.clear();
                watch.condemn_laggards(shared.now);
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
