//! Reconfiguration: keeps the map true.
//!
//! The witnesses watch the cluster, and so does any member that no witness has probed for a while. Such a
//! *monitor* asks `selection` who should be active. If that takes a new map it waits for its turn, proposes the
//! next epoch in the configuration `store`, and takes the `proposal` through its steps, which in a salvage include a
//! `rescue`. `bootstrap` draws the first map, and `takeover` is about following one whose witnesses are all gone.
//! `custody` keeps the map when the store loses it. A healthy cluster needs the store only for changes, and so serves without it.

mod bootstrap;
mod custody;
mod footprint;
mod proposal;
mod rescue;
mod selection;
mod severance;
mod stall;
mod store;
mod takeover;

use crate::Time;
use crate::map::{COPIES, Configuration, LEAP, Map, Member, Opened};
use crate::model::activity::Observation;
use crate::model::ids::{Epoch, MemberIndex, NodeId};
use crate::node::context::{Effect, Settings, Shared, purpose};
use crate::node::detector::{FailureDetector, Verdict};
use crate::node::replica::Replica;
use crate::node::strain::Strain;
use crate::timing::{
    FAREWELL, MINORITY_DELAY, OBJECTION_TIME, POLL_INTERVAL, PROBING_AFTER_STALL, SILENCE_LIMIT, TICK, TURN,
};
use crate::wire::message::{self, MAP_IS_CHANGING, Probe, Rejection, Request, Response, Status};
use crate::wire::tags::{self, Label};
use bootstrap::Bootstrap;
use custody::Custody;
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Outbox};
use proposal::{Proposal, Stage, announce};
use selection::View;
use stall::Stall;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use store::ConfigStore;

/// Each proposal that opens nothing doubles the time for which the next is left alone, so many times at most.
const DOUBLINGS_MAX: u32 = 3;

#[derive(Debug)]
pub struct Reconfiguration {
    bootstrap: Bootstrap,
    store: ConfigStore,
    custody: Custody,
    /// The cluster whose records this node has last dropped. No map of that may count on them.
    forgotten: Option<u64>,
    /// Present when this node knows of a map.
    detector: Option<FailureDetector>,
    /// Whether it acts on what the detector finds.
    is_monitor: bool,
    /// The epoch that this node is asking the store for, and the members that an operator has given up.
    intent: Option<(Epoch, Vec<NodeId>)>,
    proposal: Option<Proposal>,
    /// Whether anything has happened that may take the proposal further.
    has_news: bool,
    /// Whether the proposal is only waiting for nodes that respond.
    is_proposing: bool,
    /// Since when this node has wanted a new map.
    wanting_since: Option<Time>,
    /// Why no map can follow this one, as this node or a witness has found.
    obstacle: Option<String>,
    stall: Stall,
    /// When a witness last probed this node, by the clock that skips its own pauses.
    probed_at: Time,
    /// By the same clock, until when it probes because its own work has been stalled.
    probes_until: Time,
    /// The count of changes to tables when the map opened.
    table_changes: u64,
    next_tick: Time,
    next_application: Time,
    exit_at: Option<Time>,
}

impl Reconfiguration {
    pub fn new(settings: &Settings) -> Reconfiguration {
        Reconfiguration {
            bootstrap: Bootstrap::new(settings),
            store: ConfigStore::default(),
            custody: Custody::default(),
            forgotten: None,
            detector: None,
            is_monitor: false,
            intent: None,
            proposal: None,
            has_news: false,
            is_proposing: false,
            wanting_since: None,
            obstacle: None,
            stall: Stall::default(),
            probed_at: Time::ZERO,
            probes_until: Time::ZERO,
            table_changes: 0,
            next_tick: Time::ZERO,
            next_application: Time::ZERO,
            exit_at: None,
        }
    }

    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.clone()
    }

    pub fn stall(&self) -> Option<String> {
        self.stall.reason()
    }

    pub fn store_trouble(&self, now: Time) -> Option<String> {
        self.custody.reason(now)
    }

    /// Whether the cluster, or this node's own work, waits for something that no map has cured.
    pub fn is_held_up(&self, now: Time) -> bool {
        self.obstacle.is_some() || self.stall.is_found() || now < self.probes_until
    }

    pub fn shut_to(&self) -> &[SocketAddr] {
        self.detector.as_ref().map_or(&[], |detector| &detector.shut_to)
    }

    pub fn controls(&self, shared: &Shared) -> Vec<SocketAddr> {
        self.detector.as_ref().map_or_else(Vec::new, |detector| detector.controls(shared))
    }

    pub fn config_store_holds(&mut self, configuration: Option<Configuration>) {
        self.store.on_response(configuration);
    }

    pub fn read_config_store(&mut self, shared: &mut Shared, replica: &Replica) {
        self.store.poll(shared, POLL_INTERVAL);
        self.custody.note_request(&self.store, replica);
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, response: Result<Option<Response>, Fault>) {
        match (label.purpose, &mut self.detector, &mut self.proposal) {
            (purpose::PROBE, Some(detector), _) => detector.on_response(shared, label, response),
            (purpose::PROPOSAL | purpose::RESCUE, _, Some(proposal)) => {
                proposal.on_response(label, response.ok().flatten());
                self.has_news = true;
            }
            _ => {}
        }
    }

    pub fn status(&self, shared: &Shared, replica: &Replica) -> Status {
        let members_at = |addresses: &[SocketAddr]| {
            let members = replica.map().into_iter().flat_map(|map| &map.members);
            members.filter(|it| addresses.contains(&it.address)).map(|it| it.id).collect()
        };
        Status {
            member: shared.me.clone(),
            map: replica.map().map(|map| (map.cluster, map.epoch)),
            sealed: replica.sealed,
            inventory: replica.inventory(),
            has_metadata: replica.has_metadata(),
            log_percent: replica.log_percent(),
            is_full: replica.is_full(),
            unreachable: self.detector.iter().flat_map(|detector| detector.unreachable(shared)).collect(),
            missed: self.detector.iter().flat_map(|it| it.missed(shared.clock.now, shared.me.id)).collect(),
            refusing: self.detector.iter().flat_map(FailureDetector::refusing).collect(),
            unanswering: members_at(&shared.unanswering),
            shut: members_at(&shared.shut),
            applicants: self.detector.iter().flat_map(FailureDetector::applicants).collect(),
            is_prefaulting: shared.prefaulting,
            is_starved: shared.clock.is_starved(),
            wants_change: self.wanting_since.is_some() || self.obstacle.is_some(),
            is_proposing: self.is_proposing,
            is_settling: shared.strain.is_settling(shared.now),
            is_log_overdue: shared.strain.is_log_overdue,
        }
    }

    pub fn probed(&mut self, shared: &Shared, replica: &mut Replica, probe: Probe) -> Status {
        if probe.is_witness && replica.map().is_some_and(|map| (map.cluster, map.epoch) == probe.map) {
            // Witnesses that only run now and then must not keep the members that are well from watching.
            if !probe.has_just_woken {
                self.probed_at = shared.clock.now;
            }
            if !self.is_monitor {
                self.obstacle = probe.obstacle;
            }
            self.custody.hear(shared.now, probe.store_trouble);
            // Only the sequencer sends floors. A word that came back to where it began would go round for ever.
            if probe.floors.is_some() && replica.sequencer().is_none() {
                self.stall.hear_sequencer(shared.clock.now, probe.stall.clone());
            }
            if let Some(reason) = probe.stall {
                self.stall.note(shared.clock.now, reason);
            }
            if let Some(floors) = &probe.floors {
                replica.trim(floors);
            }
        }
        self.status(shared, replica)
    }

    pub fn complained_of(&mut self, shared: &Shared, members: Vec<NodeId>) {
        if let Some(detector) = &mut self.detector {
            detector.take_complaint(shared.clock.now, &members);
        }
    }

    pub fn enlist(&mut self, shared: &Shared, applicant: Member) {
        if let Some(detector) = &mut self.detector {
            detector.enlist(shared.clock.now, applicant);
        }
    }

    /// What this node sees of each member, if it is a monitor.
    pub fn observations(&self, replica: &Replica) -> Vec<Observation> {
        let Some(detector) = self.detector.as_ref().filter(|_| self.is_monitor) else {
            return Vec::new();
        };
        let (view, latest) =
            (View::new(Time::ZERO, detector, replica.floor), replica.latest_cut().unwrap_or_default());
        let observation = |node: usize| {
            let reported =
                view.statuses[node].map(|it| it.inventory.copies.iter().map(|copy| copy.applied).min());
            let applied =
                detector.map.standings[node].trailing.and_then(|it| reported.unwrap_or(Some(it.after)));
            Observation {
                address: detector.nodes[node].member.address,
                machine: detector.nodes[node].member.machine.clone(),
                cause: detector.map.standings[node].trailing.map(|it| it.cause.name().into()),
                response_seconds: detector.nodes[node].response_time.as_secs_f64(),
                cuts_behind: applied.map_or(0, |applied| latest.0.saturating_sub(applied.0)),
            }
        };
        (0..detector.map.members.len()).map(observation).collect()
    }

    /// Acts on a map that another node has sent. Only its own store can move a node to another cluster: the sender may
    /// be left over from one that had the same name and addresses. A first map shows whose it is by naming this node.
    pub fn announced(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        opened: Arc<Opened>,
    ) -> io::Result<()> {
        let names_this_node = opened.map.index_of(shared.me.id).is_some();
        let is_of_one_history = |own: &Arc<Map>| {
            own.cluster == opened.map.cluster && (opened.map.epoch <= own.epoch || opened.descends_from(own))
        };
        if replica.map().map_or(names_this_node, is_of_one_history) {
            return self.opened(shared, replica, outbox, opened);
        }
        self.store.poll(shared, POLL_INTERVAL);
        Ok(())
    }

    /// Acts on a map that the store has recorded.
    fn opened(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        opened: Arc<Opened>,
    ) -> io::Result<()> {
        let (old, map) = (replica.map().cloned(), Arc::clone(&opened.map));
        let counts_on_what_is_gone =
            self.forgotten == Some(map.cluster) && map.index_of(shared.me.id).is_some();
        if counts_on_what_is_gone || !replica.open(shared, outbox, opened)? {
            return Ok(());
        }
        self.forgotten =
            old.as_ref().map(|old| old.cluster).filter(|&it| it != map.cluster).or(self.forgotten);
        self.store.outage = None;
        log_opening(shared, old.as_deref(), &map);
        // A drain is only a wish until a map shows it, and those of others may have come first.
        shared.me.draining &= map.refuses_drain(shared.me.id).is_none();
        shared.me.draining |= map.members.iter().any(|member| member.id == shared.me.id && member.draining);
        // An application that was still on its way may have brought a drained node back.
        self.exit_at = has_left(&shared.me, &map).then(|| self.exit_at.unwrap_or(shared.now + FAREWELL));
        self.table_changes = replica.metadata().map_or(0, |metadata| metadata.table_changes);
        // While bootstrapping a large cluster, the next poll may have been put off for long.
        self.store.next_poll = self.store.next_poll.min(shared.now + POLL_INTERVAL);
        let known = self.detector.take().filter(|detector| detector.map.cluster == map.cluster);
        self.detector = Some(FailureDetector::new(shared.clock.now, map, known));
        self.end_proposal();
        self.wanting_since = None;
        self.obstacle = None;
        self.stall.end();
        shared.strain = Strain::new(shared.now, old.is_some());
        self.probed_at = shared.clock.now;
        self.next_application = Time::ZERO;
        Ok(())
    }

    fn end_proposal(&mut self) {
        self.proposal = None;
        self.is_proposing = false;
    }

    pub fn drive(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        if let Some(is_reached) = self.store.take_response(shared.now) {
            let intent = self.intent.take();
            if is_reached {
                self.learn(shared, replica, outbox, intent)?;
                self.settle_doubt(shared, replica);
                let may_vouch = self.may_rely_on_store(shared, replica);
                self.store.vouch_for(shared, replica.map().filter(|_| may_vouch));
            } else {
                self.custody.note_failure();
                self.stall.note_store_trouble("the configuration store cannot be used");
            }
            self.next_tick = Time::ZERO;
        }
        if self.exit_at.is_some_and(|moment| shared.is_due(moment)) {
            shared.effects.push_back(Effect::Exit);
        }
        if shared.is_due(self.next_tick) {
            self.next_tick = shared.now + TICK;
            shared.is_due(self.next_tick);
            if let Some(detector) = self.detector.as_ref().filter(|_| self.obstacle.is_some()) {
                bootstrap::give_up_stillborn_map(shared, replica, detector, &mut self.store)?;
            }
            self.tick(shared, replica, outbox);
            bootstrap::record_use(shared, replica, &mut self.store);
            self.stall.tick(shared.clock.now);
            self.has_news = true;
        }
        if std::mem::take(&mut self.has_news) {
            self.pursue_proposal(shared, replica, outbox);
        }
        // This comes last, so that however many reads wait for it, a swap gets its turn.
        self.store.read_if_needed(shared);
        self.custody.note_request(&self.store, replica);
        Ok(())
    }

    /// C10: whether the store, if it has this node's map, shows that to be the last.
    fn may_rely_on_store(&self, shared: &Shared, replica: &Replica) -> bool {
        !self.store.known.is_in_doubt
            && !self.custody.owes_map()
            && (self.store.has_settled() || !self.suspects_store(shared, replica))
    }

    fn suspects_store(&self, shared: &Shared, replica: &Replica) -> bool {
        let suspects = |detector| View::new(shared.clock.now, detector, replica.floor).suspects(&self.store);
        self.detector.as_ref().is_some_and(suspects) && Rule::C10.holds()
    }

    /// C10: if the store holds this node's map in doubt, asks the members afresh, and proposes an epoch once their
    /// answers allow it. Its map tells them all how far the epochs have leapt.
    fn settle_doubt(&mut self, shared: &mut Shared, replica: &Replica) {
        let (known, Some(detector)) = (&self.store.known, &mut self.detector) else { return };
        let is_in_doubt = known.is_in_doubt && known.map() == Some(&detector.map);
        if self.custody.note_doubt(shared.now, is_in_doubt.then_some(detector.map.epoch)) {
            detector.rest(shared.clock.now);
        }
        let view = View::new(shared.clock.now, detector, replica.floor);
        if can_coordinate(view.map(), shared.me.id, replica) && self.custody.can_end_doubt(shared.now, &view)
        {
            let (machines, trusted) =
                (view.map().machines_of(view.map().active()), known.trusted(shared.random.u32(..)));
            let base = Configuration { proposed_machines: machines, ..trusted };
            self.take_epoch(
                shared,
                base,
                "the map has been put back in the configuration store",
                Vec::new(),
                Vec::new(),
            );
        }
    }

    /// Acts on what the store has been found to hold.
    fn learn(
        &mut self,
        shared: &mut Shared,
        replica: &mut Replica,
        outbox: &mut Outbox,
        intent: Option<(Epoch, Vec<NodeId>)>,
    ) -> io::Result<()> {
        let Configuration { proposed, coordinator, is_unused, is_for_restore, is_in_doubt, .. } =
            self.store.known;
        let may_act = self.custody.review(shared, replica, &mut self.store);
        // A store that has gone back may give the same epoch to another.
        let holds = |epoch| (proposed, coordinator, is_in_doubt) == (epoch, shared.me.id, false) && may_act;
        let intent = intent.filter(|(epoch, _)| holds(*epoch));
        let has_lost_proposal = self.proposal.as_ref().is_some_and(|proposal| !holds(proposal.epoch));
        if !may_act {
            self.end_proposal();
            return Ok(());
        }
        shared.cluster_in_use = self.store.known.map().filter(|_| !is_unused).map(|map| map.cluster);
        shared.is_for_restore = is_for_restore;
        let Some(opened) = self.store.known.opened.clone() else {
            // An operator who clears the store, to restore a checkpoint, brings every node back here.
            let used = self.custody.used(replica);
            self.forgotten = replica.map().map(|map| map.cluster).or(self.forgotten);
            replica.wipe(shared, used)?;
            self.end_proposal();
            self.detector = None;
            self.obstacle = None;
            self.bootstrap.enrol(shared, &mut self.store, used);
            return Ok(());
        };
        let (map, old) = (&opened.map, replica.map().cloned());
        let is_own = self.bootstrap.end() || self.proposal.as_ref().is_some_and(|it| it.epoch == map.epoch);
        let witnesses = map.witnesses().iter().map(|witness| &map.members[witness.index()]);
        if is_own {
            let left_out = old.iter().flat_map(|old| &old.members).filter(|it| map.index_of(it.id).is_none());
            announce(outbox, &opened, map.members.iter().chain(left_out).map(|member| member.address));
        } else if old.is_some_and(|old| old.epoch < map.epoch && old.index_of(shared.me.id).is_some()) {
            // Its coordinator may have died before telling anybody. The witnesses pass the news on as they probe.
            announce(outbox, &opened, witnesses.map(|member| member.address));
        }
        self.opened(shared, replica, outbox, Arc::clone(&opened))?;
        if has_lost_proposal {
            self.end_proposal();
        }
        let is_current = replica
            .map()
            .is_some_and(|map| (map.cluster, map.epoch) == (opened.map.cluster, opened.map.epoch));
        if let Some((epoch, given_up)) = intent
            && is_current
        {
            // A witness may have to finish one read, make another, and then swap.
            let unopposed_at = shared.now + OBJECTION_TIME + 3 * self.store.response_time;
            self.proposal = Some(Proposal::new(epoch, opened, given_up, unopposed_at));
        }
        Ok(())
    }

    fn tick(&mut self, shared: &mut Shared, replica: &mut Replica, outbox: &mut Outbox) {
        let (Some(detector), Some(opened)) = (&mut self.detector, replica.opened.clone()) else {
            return self.bootstrap.await_first_map(shared, &mut self.store);
        };
        let (map, now) = (&opened.map, shared.clock.now);
        let me = map.index_of(shared.me.id);
        let is_witness = me.is_some_and(|me| map.witnesses().contains(&me));
        // An applicant proposes nothing. But after a power cut there is nobody else to say what the cluster waits for.
        self.is_monitor = is_witness || self.proposal.is_some() || now >= self.probed_at + SILENCE_LIMIT;
        self.bootstrap.answer_roll_call(shared, &mut self.store);
        if me.is_none() || (!self.is_monitor && self.obstacle.is_some()) || self.custody.trouble.is_some() {
            self.store.poll(shared, POLL_INTERVAL);
        }
        if has_left(&shared.me, map) {
            self.exit_at.get_or_insert(shared.now + FAREWELL);
        } else if me.is_none() && !shared.me.draining && shared.now >= self.next_application {
            self.next_application = shared.now + POLL_INTERVAL;
            apply_to_join(shared, outbox, map);
        }
        self.wanting_since = self.wanting_since.filter(|_| self.is_monitor);
        // A member that trails probes too, so that it does not come back while a link of its own is down.
        // So does one whose new replicas make no progress, or nobody would learn that it cannot reach their sources.
        // It goes on for a while, since each new map starts that work afresh, and a link takes longer to judge.
        if replica.is_stalled(shared.now) {
            self.probes_until = now + PROBING_AFTER_STALL;
        }
        if !self.is_monitor && me.is_none_or(|me| map.is_active(me) && now >= self.probes_until) {
            return detector.rest(now);
        }
        detector.judge(shared);
        detector.judge_paces(shared, replica.sequencer().and_then(|sequencer| sequencer.settled_in_epoch()));
        if detector.is_due(shared.now) {
            let view = View::new(now, detector, replica.floor);
            let floors = replica.sequencer().and_then(|sequencer| {
                sequencer.throttle(view.log_percent() >= 100);
                shared.strain.note_log(shared.now, view.log_percent());
                let heard: Vec<_> = view.statuses.iter().map(Option::is_some).collect();
                Some(view.survey(&heard).floors(sequencer.settled_in_epoch()?))
            });
            let stall = self
                .stall
                .find(&view, shared.me.id)
                .or_else(|| replica.sequencer()?.stall(shared.now))
                .or_else(|| self.stall.sequencers_finding(now));
            stall.iter().for_each(|reason| self.stall.note(now, reason.clone()));
            let uninformed = detector
                .nodes
                .iter_mut()
                .filter_map(|it| std::mem::take(&mut it.needs_news).then_some(it.member.address));
            announce(outbox, &opened, uninformed);
            let probe = Probe {
                map: (map.cluster, map.epoch),
                is_witness,
                has_just_woken: shared.clock.has_just_woken(),
                floors,
                obstacle: self.obstacle.clone(),
                stall,
                store_trouble: self.custody.trouble.clone(),
            };
            detector.probe(shared, outbox, probe, self.is_monitor);
        }
        if self.is_monitor {
            self.consider_change(shared, replica);
        }
    }

    /// Proposes the next epoch, if the map should change and it is this monitor's turn.
    fn consider_change(&mut self, shared: &mut Shared, replica: &Replica) {
        let Some(detector) = &self.detector else { return };
        let (view, now) = (View::new(shared.clock.now, detector, replica.floor), shared.now);
        let (map, choice) = (view.map(), view.choose());
        let is_behind = view.shows_later_map();
        // A member that has no map may have found the store cleared.
        let may_be_cleared =
            detector.nodes[..map.members.len()].iter().flat_map(|it| &it.status).any(|it| it.map.is_none());
        let tables_have_changed = replica.metadata().is_some_and(|it| it.table_changes != self.table_changes);
        let shard_bytes = replica.metadata().map_or(u64::MAX, |it| it.shard_bytes());
        let reason =
            choice.as_ref().ok().and_then(|chosen| view.reason(chosen, shard_bytes, tables_have_changed));
        if self.proposal.is_none() {
            // Anything else that is lacking has only not been reported yet.
            let obstacle = choice.as_ref().err().filter(|_| view.missing().next().is_some());
            set_obstacle(&mut self.obstacle, obstacle.cloned());
        }
        let is_witness = map.index_of(shared.me.id).is_some_and(|me| map.witnesses().contains(&me));
        let may_be_taken_over = is_witness && !map.makes_cuts();
        if may_be_taken_over
            && let Ok(chosen) = &choice
            && self.proposal.is_none()
        {
            takeover::object(shared, &view, chosen, &mut self.store);
        }
        self.wanting_since = reason.map(|_| self.wanting_since.unwrap_or(now));
        if let (Ok(chosen), Some(reason), Some(since)) = (&choice, reason, self.wanting_since)
            && turn(&view, chosen, shared, replica, &self.stall).is_some_and(|turn| now >= since + turn)
            && !is_behind
            && !self.yields_to_a_rival(shared, &view, chosen, replica)
        {
            let left_out =
                map.active().filter(|it| !chosen[it.index()]).map(|it| map.members[it.index()].address);
            self.propose(shared, replica, reason, view.machines(chosen), left_out.collect(), Vec::new());
        }
        if is_behind
            || may_be_cleared
            || may_be_taken_over
            || choice.is_err()
            || reason.is_some()
            || self.proposal.is_some()
        {
            self.store.poll(shared, POLL_INTERVAL);
        }
    }

    /// Whether another node's proposal should be left to finish.
    fn yields_to_a_rival(&self, shared: &Shared, view: &View, chosen: &[bool], replica: &Replica) -> bool {
        let Configuration { proposed, coordinator, .. } = self.store.known;
        // A seal shows a proposal that this node has yet to see in the store.
        if replica.sealed > proposed {
            return true;
        }
        let (Some(failed), false) =
            (proposed.0.checked_sub(view.map().epoch.0 + 1), coordinator == shared.me.id)
        else {
            return false;
        };
        // Any coordinator would wait for a rival that is slow but has to stay, so nothing is gained by overtaking it.
        let rival = view.detector.nodes.iter().zip(chosen).find_map(|(node, &stays)| {
            (node.member.id == coordinator && (stays || node.verdict == Verdict::Prompt)).then_some(node)
        });
        // To hear that it is proposing takes the probe that is under way, and one more. Its map may also have to wait
        // for a read of the store.
        let hearing =
            rival.map_or(Duration::ZERO, |rival| 2 * rival.response_time + self.store.response_time);
        rival.and_then(|rival| rival.status.as_ref()).is_some_and(|status| status.is_proposing)
            || shared.now
                < self.store.proposal_seen_at + hearing + TURN * (1 << (failed % LEAP).min(DOUBLINGS_MAX))
    }

    fn propose(
        &mut self,
        shared: &mut Shared,
        replica: &Replica,
        reason: &str,
        proposed_machines: usize,
        set_aside: Vec<SocketAddr>,
        given_up: Vec<NodeId>,
    ) {
        if self.proposal.is_some() || !self.store.can_swap(shared.now) {
            return;
        }
        if self.store.known.map() != replica.map() {
            if self.custody.trouble.is_none() {
                self.store.next_poll = Time::ZERO;
            }
            return self.store.poll(shared, POLL_INTERVAL);
        }
        if !self.may_rely_on_store(shared, replica) {
            return self.store.poll(shared, POLL_INTERVAL);
        }
        let mut base = Configuration { proposed_machines, ..self.store.known.clone() };
        if self.suspects_store(shared, replica) {
            // If others have gone on after all, the two histories at least share no epoch.
            base = base.trusted(shared.random.u32(..));
        }
        self.take_epoch(shared, base, reason, set_aside, given_up);
    }

    /// Asks the store for the next epoch after those of `base`, and after any that a node has been sealed for.
    fn take_epoch(
        &mut self,
        shared: &mut Shared,
        base: Configuration,
        reason: &str,
        set_aside: Vec<SocketAddr>,
        given_up: Vec<NodeId>,
    ) {
        if !self.store.can_swap(shared.now) {
            return;
        }
        let statuses = self.detector.iter().flat_map(|it| &it.nodes).flat_map(|it| &it.status);
        let epoch = statuses.map(|status| status.sealed).fold(base.proposed, Epoch::max).next();
        tracing::info!(%epoch, reason, ?set_aside, "proposing an epoch");
        self.intent = Some((epoch, given_up));
        self.store.swap(shared, Configuration { proposed: epoch, coordinator: shared.me.id, ..base });
    }

    fn pursue_proposal(&mut self, shared: &mut Shared, replica: &Replica, outbox: &mut Outbox) {
        let (Some(proposal), Some(detector)) = (&mut self.proposal, &self.detector) else { return };
        if self.store.is_swapping {
            return;
        }
        let stage = if replica.sealed > proposal.epoch {
            Stage::Failed
        } else {
            proposal.drive(shared, detector, replica, outbox)
        };
        self.is_proposing = matches!(stage, Stage::Waiting);
        let mut obstacle = None;
        match stage {
            Stage::Waiting => {}
            Stage::Blocked(reason) => obstacle = Some(reason),
            Stage::Failed => {
                tracing::warn!(epoch = %proposal.epoch, "giving the proposal up");
                self.end_proposal();
            }
            // The swap succeeds only if no other proposal has been made since.
            Stage::Drawn(opened) if self.store.can_swap(shared.now) => {
                // A salvage may make up a table, and a sequencer takes any table for proof that this has been recorded.
                let is_unused = self.store.known.is_unused && !proposal.is_salvage();
                self.store.swap(
                    shared,
                    Configuration { opened: Some(opened), is_unused, ..self.store.known.clone() },
                );
            }
            Stage::Drawn(_) => {}
        }
        set_obstacle(&mut self.obstacle, obstacle);
    }

    /// The one way past C4. It says which members this node waits for, and proposes an epoch without them if they
    /// are `given_up`. Nothing is remembered, so no proposal follows once the operator has stopped asking.
    pub fn salvage(
        &mut self,
        shared: &mut Shared,
        replica: &Replica,
        epoch: Epoch,
        given_up: Option<Vec<NodeId>>,
    ) -> Response {
        let refuse = |reason: &str| Response::Rejected(Rejection::Invalid(reason.into()));
        if let Some(reason) =
            self.proposal.as_ref().and_then(Proposal::shortage).filter(|_| given_up.is_some())
        {
            self.end_proposal();
            return Response::Rejected(Rejection::TooLarge(reason));
        }
        if let Some(trouble) =
            self.store.known.trouble().filter(|_| given_up.is_some() && self.store.known.is_in_doubt)
        {
            return Response::Rejected(Rejection::TooLarge(trouble));
        }
        let Some(detector) = self.detector.as_ref().filter(|detector| detector.map.epoch == epoch) else {
            return refuse(MAP_IS_CHANGING);
        };
        let is_waiting = self.obstacle.is_some() || !detector.map.unsealed.is_empty();
        if !is_waiting && !self.proposal.as_ref().is_some_and(Proposal::is_salvage) {
            return refuse("it can reach a complete replica of every shard");
        }
        let view = View::new(shared.clock.now, detector, replica.floor);
        let missing: Vec<_> = view.missing().map(|member| member.id).collect();
        let present: Vec<_> = detector.nodes.iter().map(|observed| !observed.is_missing()).collect();
        // If only members that trail are left, any of them will do.
        let is_as_good_as_any = replica.metadata().is_some() && !view.knows_tables(&present);
        if !self.is_monitor || !(can_coordinate(&detector.map, shared.me.id, replica) || is_as_good_as_any) {
            return Response::NoNews;
        }
        // A member that has just woken has yet to say what it has, and its records would be reported as lost.
        if (0..detector.map.members.len()).any(|node| present[node] && view.statuses[node].is_none()) {
            return refuse(MAP_IS_CHANGING);
        }
        let stranded = view.survey(&present).stranded().collect();
        if given_up.as_ref() == Some(&missing) && !self.proposal.as_ref().is_some_and(Proposal::is_salvage) {
            self.end_proposal();
            self.propose(
                shared,
                replica,
                "an operator has given up the missing members",
                0,
                Vec::new(),
                missing.clone(),
            );
        }
        Response::Missing { members: missing, stranded }
    }
}

fn set_obstacle(known: &mut Option<String>, obstacle: Option<String>) {
    if let (None, Some(obstacle)) = (&known, &obstacle) {
        tracing::error!("{obstacle}");
    }
    *known = obstacle;
}

/// A coordinator hands out the metadata, so it must have that up to the last cut but one.
fn can_coordinate(map: &Map, me: NodeId, replica: &Replica) -> bool {
    let is_active = map.index_of(me).is_some_and(|me| map.is_active(me));
    replica.has_metadata() && (is_active || !map.makes_cuts())
}

/// How long this monitor leaves a change to the others, or `None` if it is not for it to make.
fn turn(view: &View, chosen: &[bool], shared: &Shared, replica: &Replica, stall: &Stall) -> Option<Duration> {
    let me = shared.me.id;
    let (map, me) =
        (view.map(), view.map().index_of(me).filter(|_| can_coordinate(view.map(), me, replica))?);
    // What only another witness has seen may be the fault of that witness, or of one link.
    let sequencer = map.sequencer().index();
    let ends_a_shortage = !map.makes_cuts() && view.machines(chosen) >= COPIES;
    let is_sequencer_unfit =
        !chosen[sequencer] || view.is_starved(map.sequencer()) || view.can_spare_take_the_cuts();
    let is_urgent = is_sequencer_unfit || view.is_half_changed() || ends_a_shortage;
    if me.index() != sequencer && !is_urgent && !view.statuses[sequencer]?.wants_change {
        return None;
    }
    let others = map.witnesses().iter().copied().filter(|witness| witness.index() != sequencer);
    let before_me = [map.sequencer()].into_iter().chain(others).take_while(|&witness| witness != me);
    let is_passed_over = |witness: MemberIndex| {
        view.is_starved(witness)
            || (view.can_spare_take_the_cuts() && map.shards[0].serving().contains(&witness))
    };
    // A node that keeps standing still would hold the members sealed for long. So it goes last, unless somebody has to go.
    let has_just_woken = shared.clock.woke_at.is_some_and(|woke_at| shared.clock.now < woke_at + TURN);
    let goes_last = has_just_woken && !is_urgent && map.active().all(|member| chosen[member.index()]);
    let turns = before_me.filter(|&witness| chosen[witness.index()] && !is_passed_over(witness)).count()
        + usize::from(!map.witnesses().contains(&me))
        + if goes_last { COPIES } else { 0 };
    // The members that it cannot hear may be hearing each other, and could go on with more machines.
    let is_left_out = |member: &MemberIndex| !chosen[member.index()];
    let (ours, theirs) = (view.machines(chosen), map.machines_of(map.active().filter(is_left_out)));
    let is_minority =
        (theirs > ours || (theirs == ours && ours < COPIES)) && !view.must_await_objection(chosen);
    // A sequencer that still calls this node, and is content, may be silent only to its calls. That is not worth the updates.
    let stops_cuts = map.makes_cuts() && ours < COPIES;
    if stops_cuts && view.alone_misses_the_sequencer(me, chosen) && stall.is_sequencer_content(view.now) {
        return None;
    }
    // A starved coordinator would take one step in each of its turns.
    Some(
        TURN * turns as u32
            + if is_minority || view.is_starved(me) { MINORITY_DELAY } else { Duration::ZERO },
    )
}

/// Any monitor may be the next coordinator, and if the witnesses are gone, any member may be a monitor.
fn apply_to_join(shared: &mut Shared, outbox: &mut Outbox, map: &Map) {
    let message = message::encode(&Request::Enlist(shared.me.clone()));
    let any = shared.random.usize(..map.members.len());
    for member in map.witnesses().iter().map(|witness| witness.index()).chain([any]) {
        let peer = outbox.peer(map.members[member].address);
        outbox.priority_rpc(peer, tags::tag(purpose::ANNOUNCE, 0, 0), &message);
    }
}

fn log_opening(shared: &Shared, old: Option<&Map>, map: &Map) {
    let only_in = |map: &Map, other: &Map| -> Vec<SocketAddr> {
        map.members
            .iter()
            .filter(|member| other.index_of(member.id).is_none())
            .map(|member| member.address)
            .collect()
    };
    let cause = |map: &Map| map.index_of(shared.me.id).map(|me| map.cause(me));
    match (old.and_then(cause), cause(map)) {
        (Some(_), None) => {
            tracing::warn!(epoch = %map.epoch, draining = shared.me.draining, "this node has been left out of the map")
        }
        (Some(None), Some(Some(cause))) => {
            tracing::warn!(epoch = %map.epoch, reason = cause.name(), "this node trails")
        }
        (Some(Some(_)), Some(None)) => tracing::info!(epoch = %map.epoch, "this node is active again"),
        _ => {}
    }
    let (gone, joined) = old.map(|old| (only_in(old, map), only_in(map, old))).unwrap_or_default();
    let trailing =
        map.indexes().filter_map(|it| Some((map.members[it.index()].address, map.cause(it)?.name())));
    let (trailing, members, under_replicated) =
        (trailing.collect::<Vec<_>>(), map.members.len(), map.short_shards());
    let rebuilding = map.is_rebuilding();
    tracing::info!(epoch = %map.epoch, members, ?trailing, ?gone, ?joined, under_replicated, rebuilding, "a map has opened");
}

/// Whether a node that was asked to drain may end. It stays while the map has an earlier process at its address,
/// since only its responses show that that one has ended.
fn has_left(me: &Member, map: &Map) -> bool {
    me.draining && map.members.iter().all(|member| member.address != me.address)
}
