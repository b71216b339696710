//! A node's side of the protocol.
//!
//! Its agent serves readers and writers without it. The node's own work is the commit loop (`replica`, with the
//! `applier`, the tables in `store`, and the writers' `acknowledgements`), bringing copies up to date (`recovery`), and keeping the map true
//! (`detector`, `reconfig`). One node also makes the cuts (`sequencer`) and runs the updates on hot records
//! (`combiner`). In a large cluster each node also speaks for the clients on its machine (`bundles`, `waiting_clients`).
//! `durability` finds how far the members' disks have come.

mod acknowledgements;
mod applier;
mod arbiter;
mod branch;
mod bundles;
mod busiest;
mod clocks;
mod combiner;
mod context;
mod delays;
mod detector;
mod durability;
mod ending;
mod inspection;
mod knocks;
mod live_clock;
mod reconfig;
mod recovery;
mod replica;
mod scan;
mod sequencer;
mod store;
mod strain;
mod waiting_clients;

pub use context::{Effect, RpcId, Settings, ThreadPool};
pub use knocks::Knocks;
pub use reconfig::StoreCheck;
pub use scan::{Scan, Visited};
pub use sequencer::would_take_restore;

use crate::Time;
use crate::map::{Configuration, Map, Member, Opened};
use crate::model::activity::{Activity, Totals};
use crate::model::durability::{DiskState, Durability};
use crate::model::ids::{CutNumber, Epoch, JobId};
use crate::model::job::{DISCARDED, Marked, Present, Progress, RESTORING};
use crate::model::metadata::Metadata;
use crate::model::stop::STOPPING;
use crate::redo::Feed;
use crate::wire::comeback::Prospect;
use crate::wire::message::{
    self, BOOTSTRAPPED_ANEW, Command, MAP_IS_CHANGING, MENDING, REPAIRED, Rejection, Request, Response,
    SHARDS_ARE_CLOSED,
};
use crate::wire::passing::CALLS_PER_BUNDLE;
use crate::wire::tags;
use busiest::Busiest;
use context::{Shared, purpose};
use ending::Ending;
use farline_verbs::{Fault, Memory, Outbox, Tag};
use reconfig::Reconfiguration;
use replica::Replica;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

/// One node's state.
#[derive(Debug)]
pub struct Node {
    shared: Shared,
    replica: Replica,
    reconfig: Reconfiguration,
    ending: Ending,
    clocks: clocks::Clocks,
    head: branch::Head,
    requests: VecDeque<(RpcId, Request)>,
    outgoing_bundles: bundles::Outgoing,
    incoming_bundles: bundles::Incoming,
    waiting_clients: waiting_clients::WaitingClients,
}

impl Node {
    /// A new and empty node that will serve `memory`.
    pub fn new(me: Member, settings: Settings, memory: Memory) -> Node {
        Node {
            shared: Shared {
                now: Time::ZERO,
                live_clock: None,
                wake: Time::MAX,
                random: fastrand::Rng::with_seed(me.id.0),
                serials: tags::Serials::default(),
                effects: VecDeque::new(),
                held_versions: BTreeMap::new(),
                prefaulting: false,
                unanswering: Vec::new(),
                opens_links: Some(true),
                shut: Vec::new(),
                cluster_in_use: None,
                growth_waits_in: None,
                stop_unheard: None,
                is_for_restore: false,
                clock: Default::default(),
                gone: Vec::new(),
                cut_delays: Default::default(),
                vouchers: Default::default(),
                leased_until: None,
                feed: settings.redo.map(|sizes| Feed::new(sizes, !me.id.0)),
                strain: Default::default(),
                totals: Totals::default(),
                hottest: Busiest::default(),
                most_contended: Busiest::default(),
                me,
            },
            reconfig: Reconfiguration::new(&settings),
            replica: Replica::new(memory, settings),
            ending: Ending::default(),
            clocks: Default::default(),
            head: Default::default(),
            requests: VecDeque::new(),
            outgoing_bundles: Default::default(),
            incoming_bundles: Default::default(),
            waiting_clients: Default::default(),
        }
    }

    /// The next thing for the host to do.
    pub fn next_effect(&mut self) -> Option<Effect> {
        std::iter::from_fn(|| self.shared.effects.pop_front())
            .find_map(|it| self.incoming_bundles.collect(it))
    }

    /// What it has for its redo log, if it keeps one.
    pub fn feed(&mut self) -> Option<&mut Feed> {
        self.shared.feed.as_mut()
    }

    /// Takes what the configuration store holds, or `None` if it could not be reached.
    pub fn config_store_holds(&mut self, configuration: Option<Configuration>) {
        // A node that starts may clear the map while this one lingers, which must not then found the next cluster.
        if self.ending.has_begun() && configuration.as_ref().is_some_and(|it| it.map().is_none()) {
            return;
        }
        self.reconfig.config_store_holds(configuration);
    }

    /// C11: whether the host is to check the configuration store after the request that it has just been given.
    pub fn wants_store_check(&self) -> bool {
        self.reconfig.wants_store_check(&self.shared, &self.replica)
    }

    /// Takes the result of such a check, just before the response after which it was made.
    pub fn config_store_checked(&mut self, check: StoreCheck) {
        self.reconfig.config_store_checked(check);
    }

    /// Once in how many looks the host is to watch for a break, if at all. That costs each member of etcd a few milliseconds.
    pub fn looks_per_store_check(&self) -> Option<u64> {
        match self.replica.map() {
            _ if self.is_in_crowd() => None,
            Some(map) if map.is_large() && self.watched().is_none() => None,
            Some(map) if !map.has_few_machines() => Some(10),
            // Founders have to keep up with an etcd that is only now getting its members.
            _ => Some(1),
        }
    }

    /// Has it ask for a check soon. The host does that when it has noticed a break.
    pub fn check_config_store(&mut self) {
        self.reconfig.check_config_store();
    }

    /// Has it ask what the configuration store holds, unless it is doing so or has just done so.
    pub fn read_config_store(&mut self) {
        self.reconfig.read_config_store(&mut self.shared, &self.replica);
    }

    /// Its map, if it is a witness. The host is then to look at the configuration store once in each
    /// [`LOOKOUT_INTERVAL`](crate::timing::LOOKOUT_INTERVAL), and to have it read a value that
    /// [calls for](Configuration::calls_for) that.
    pub fn watched(&self) -> Option<&Arc<Opened>> {
        let is_witness =
            |map: &Map| map.witnesses().iter().any(|it| map.members[it.index()].id == self.shared.me.id);
        self.replica.opened.as_ref().filter(|opened| is_witness(&opened.map))
    }

    /// The stop whose decision to end it has applied.
    pub fn final_stop(&self) -> Option<JobId> {
        self.replica.metadata()?.stop.filter(|stop| stop.is_final).map(|stop| stop.attempt)
    }

    /// Whether it is one of the many nodes of a large cluster on whose reads of the configuration store no failover waits.
    pub fn is_in_crowd(&self) -> bool {
        self.reconfig.is_in_crowd()
    }

    fn expects_map(&self) -> bool {
        self.reconfig.expects_map(&self.replica, self.watched().is_some())
    }

    /// Says whether the host is still busy with an [`Effect::Prefault`].
    pub fn set_prefaulting(&mut self, prefaulting: bool) {
        self.shared.prefaulting = prefaulting;
    }

    /// Gives it the clock by which it is driven, as a host must whose agent runs during the node's turns.
    pub fn set_live_clock(&mut self, clock: impl Fn() -> Time + Send + 'static) {
        self.shared.live_clock = Some(live_clock::LiveClock(Box::new(clock)));
    }

    /// Takes what its host's `knocks` have found, and returns the members at which that is to knock now.
    pub fn knock(&mut self, now: Time, knocks: &mut Knocks) -> Vec<SocketAddr> {
        let Some(map) = self.map() else { return Vec::new() };
        let due = knocks.turn(now, map, &self.shared.me, !self.controls().is_empty());
        let (unanswering, shut) = knocks.unanswering();
        self.set_unanswering(unanswering, shut);
        self.set_opens_links(knocks.opens_links());
        due
    }

    /// Says at which members' addresses the host keeps failing to open a new link. Those that are `shut` are to blame
    /// for it, since the host can open links to others.
    pub fn set_unanswering(&mut self, addresses: Vec<SocketAddr>, shut: Vec<SocketAddr>) {
        (self.shared.unanswering, self.shared.shut) = (addresses, shut);
    }

    /// The members that say so of this node. The host is to call them, since they cannot call it.
    pub fn shut_to(&self) -> &[SocketAddr] {
        self.reconfig.shut_to()
    }

    /// While it or its clients miss some members, the others. The host is to find out whether it can call any of these.
    pub fn controls(&self) -> Vec<SocketAddr> {
        self.reconfig.controls(&self.shared)
    }

    /// Says whether the host can open a new link to any of the [`controls`](Self::controls). While it does not know, the
    /// complaints are held back. A host that never says is taken to be able to.
    pub fn set_opens_links(&mut self, opens_links: Option<bool>) {
        self.shared.opens_links = opens_links;
    }

    /// The last cut that it has made or been sent.
    pub fn latest_cut(&self) -> Option<CutNumber> {
        self.replica.latest_cut()
    }

    /// The epoch of the last map that it has acted on.
    pub fn epoch(&self) -> Option<Epoch> {
        self.replica.map().map(|map| map.epoch)
    }

    /// That map.
    pub fn map(&self) -> Option<&Map> {
        self.replica.map().map(|map| &**map)
    }

    /// The last state that it has applied, ranked after every checkpoint of that state.
    pub fn present(&self) -> Option<Present> {
        let map = self.map()?;
        Some(self.replica.metadata()?.present((map.cluster, map.history, map.epoch), u64::MAX))
    }

    /// P16: learns which confirmed checkpoints its disk has now, so that no recovery passes one over.
    pub fn note_checkpoints(&mut self, checkpoints: Vec<Marked>) {
        self.reconfig.comeback.attending.checkpoints = checkpoints;
    }

    /// The last cut that it knows to have changed anything.
    pub fn last_change(&self) -> Option<crate::model::ids::CutNumber> {
        self.replica.life().map(|(_, cut)| cut)
    }

    /// Whether it has been waiting for other nodes for longer than a change of map takes.
    pub fn is_held_up(&self) -> bool {
        self.reconfig.is_held_up(self.shared.clock.now)
    }

    /// The part of its [`activity`](Self::activity) that costs nothing to ask for.
    pub fn totals(&self) -> &Totals {
        &self.shared.totals
    }

    /// What it has done and how it stands, as of the last time that it was driven.
    pub fn activity(&mut self) -> Activity {
        let Shared { now, totals, hottest, most_contended, .. } = &mut self.shared;
        let list = |busiest: &mut Busiest| {
            self.replica.metadata().map_or(Vec::new(), |metadata| busiest.list(*now, metadata))
        };
        let has_closed_shards = self.replica.map().is_some_and(|map| map.has_closed_shards());
        let stopping = self.replica.metadata().and_then(|metadata| metadata.stop).map(|_| STOPPING.into());
        let mending = self.replica.metadata().filter(|metadata| metadata.is_mending).map(|_| MENDING.into());
        Activity {
            uptime_seconds: now.as_secs_f64(),
            obstacle: self.reconfig.obstacle(),
            stall: self
                .reconfig
                .stall()
                .or(has_closed_shards.then(|| SHARDS_ARE_CLOSED.into()))
                .or(stopping)
                .or(mending),
            store_trouble: self.reconfig.store_trouble(*now),
            observations: self.reconfig.observations(&self.replica),
            totals: totals.clone(),
            hottest: list(hottest),
            most_contended: list(most_contended),
            ..self.replica.standing()
        }
    }

    /// How far the disks have come, if it is the sequencer and any member keeps a redo log.
    pub fn durability(&mut self) -> Option<Durability> {
        self.reconfig.durability(&self.shared, &mut self.replica)
    }

    /// How its own disk stands, if it keeps a redo log.
    pub fn disk(&self) -> Option<DiskState> {
        let feed = self.shared.feed.as_ref()?;
        Some(DiskState { bytes: feed.disk_bytes(), trouble: feed.trouble(self.shared.now) })
    }

    /// How the cluster stands with coming back from its disks, if it may have to.
    pub fn prospect(&self) -> Option<&Prospect> {
        self.reconfig.comeback.prospect(self.shared.now)
    }

    /// Takes a call from a client or another node. [`drive`](Self::drive) must follow.
    pub fn rpc(&mut self, rpc: RpcId, words: &[u64]) {
        match message::decode(words) {
            Ok(Request::Bundle(calls)) if (1..=CALLS_PER_BUNDLE).contains(&calls.len()) => {
                self.requests.extend(self.incoming_bundles.open(rpc, calls))
            }
            Ok(request) => self.requests.push_back((rpc, request)),
            Err(reason) => self.shared.respond(rpc, &Response::Rejected(Rejection::Invalid(reason))),
        }
    }

    /// Ends the waiting orders whose callers have gone. Each is still answered, so that the host lets go of it.
    pub fn drop_abandoned(&mut self, is_abandoned: impl Fn(RpcId) -> bool) {
        if let Some(sequencer) = self.replica.sequencer() {
            sequencer.drop_abandoned(&mut self.shared, |rpc| is_abandoned(self.incoming_bundles.whole(rpc)));
        }
    }

    /// Takes the fabric's response to a work request or RPC. [`drive`](Self::drive) must follow.
    pub fn on_response(&mut self, now: Time, tag: Tag, result: Result<&[u64], Fault>) {
        self.shared.clock.advance(now);
        let label = tags::label(tag);
        match label.purpose {
            purpose::ANNOUNCE => {}
            purpose::BUNDLE => self.outgoing_bundles.on_response(&mut self.shared, label, result.ok()),
            purpose::BRANCH => self.head.on_response(label, result.ok()),
            purpose::CLOCK => self.clocks.on_response(now, label, result.ok()),
            purpose::PROBE | purpose::COMEBACK | purpose::PROPOSAL | purpose::RESCUE => {
                let response = result.map(|words| message::decode(words).ok());
                self.reconfig.on_response(&self.shared, label, response);
            }
            _ => self.replica.on_response(&mut self.shared, label, result.ok()),
        }
    }

    /// Does all that can be done at `now`, and returns when to be driven again at the latest. It must
    /// also be driven whenever the doorbell rings. After an error the node must not go on.
    pub fn drive(&mut self, now: Time, outbox: &mut Outbox) -> io::Result<Time> {
        self.shared.now = now;
        self.shared.wake = Time::MAX;
        self.shared.clock.advance(now);
        while let Some((rpc, request)) = self.requests.pop_front() {
            if let Some(response) = self.respond(rpc, request, outbox)? {
                self.shared.respond(rpc, &response);
            }
        }
        self.reconfig.drive(&mut self.shared, &mut self.replica, outbox)?;
        self.replica.drive(&mut self.shared, outbox)?;
        let expects_map = self.expects_map();
        self.waiting_clients.drive(&mut self.shared, &self.replica, expects_map);
        self.outgoing_bundles.drive(&mut self.shared, &self.replica, outbox);
        self.head.drive(&mut self.shared);
        self.ending.drive(&mut self.shared, &self.replica, outbox);
        self.replica.map().inspect(|map| self.clocks.drive(&mut self.shared, map, outbox));
        Ok(self.shared.feed.as_mut().map_or(Time::MAX, |feed| feed.drive(now)).min(self.shared.wake))
    }

    /// `None` means that the response comes later.
    fn respond(&mut self, rpc: RpcId, request: Request, outbox: &mut Outbox) -> io::Result<Option<Response>> {
        if let Request::Describe(known) = request
            && self.expects_map()
        {
            self.waiting_clients.add(self.shared.now, rpc, known);
            return Ok(None);
        }
        let (shared, replica) = (&mut self.shared, &mut self.replica);
        Ok(Some(match request {
            // Its tables' ids mean nothing here.
            Request::CommandHolding(command, (cluster, _)) | Request::Order(command, (cluster, _), _)
                if command != Command::Describe
                    && replica.map().is_some_and(|map| map.cluster != cluster) =>
            {
                Response::NotNow(BOOTSTRAPPED_ANEW.into())
            }
            Request::CommandHolding(command, (_, ((history, _), _)))
            | Request::Order(command, (_, ((history, _), _)), _)
                if command != Command::Describe
                    && replica.map().is_some_and(|map| map.history != history) =>
            {
                Response::NotNow(REPAIRED.into())
            }
            // It would ask again once it had the map, and leave this session to be evicted. Its own node can give it that.
            Request::CommandHolding(Command::Join { .. }, (_, ((_, epoch), _)))
                if replica.map().is_some_and(|map| map.epoch > epoch && map.is_large()) =>
            {
                Response::NotNow("the map has changed".into())
            }
            Request::CommandHolding(command, held) => {
                shared.held_versions.insert(rpc, held);
                return Ok(replica.command(shared, rpc, command, None));
            }
            Request::Order(command, held, fence) => {
                shared.held_versions.insert(rpc, held);
                return Ok(replica.command(shared, rpc, command, Some(fence)));
            }
            Request::Report => {
                shared.effects.push_back(Effect::Report(rpc));
                return Ok(None);
            }
            Request::Job(_, Some(job))
                if job.removes_checkpoints() && replica.metadata().is_some_and(Metadata::is_restoring) =>
            {
                Response::Job(Progress::Over(Err(RESTORING.into())))
            }
            Request::Job(_, Some(job))
                if job.promotes().is_some_and(|state| replica.has_discarded(state)) =>
            {
                Response::Job(Progress::Over(Err(DISCARDED.into())))
            }
            Request::Job(id, job) => {
                shared.effects.push_back(Effect::Job(rpc, id, job));
                return Ok(None);
            }
            Request::Command(command) => return Ok(replica.command(shared, rpc, command, None)),
            Request::Store(cut) => return Ok(replica.take_cut(shared, cut, None)),
            Request::Apply(cut) => return Ok(replica.take_cut(shared, cut, Some(rpc))),
            Request::Spread(cut, members) => {
                return Ok(self.head.spread(
                    shared,
                    replica.map().map(|map| &**map),
                    outbox,
                    (rpc, cut, &members),
                ));
            }
            Request::Listen(listener) => return Ok(replica.listen(shared, rpc, listener)),
            Request::Closed(map, cut) => replica.learn_closed(map, cut),
            Request::Copies(question) => replica.give_copies(&question),
            Request::Stock(question) => replica.take_stock(question),
            Request::Preview(cut) => replica.preview(cut),
            Request::AddressSpace(bytes) => replica.try_address_space(shared, bytes),
            Request::FetchImages(question) => return Ok(replica.fetch_images(shared.now, rpc, question)),
            Request::ListImages { epoch, from, since } => replica.list_images(epoch, from, since),
            Request::TakeImages { epoch, images } => replica.take_images(epoch, images),
            Request::TakeRescued { epoch, edition, first, pages } => {
                replica.take_rescued(epoch, edition, first, pages)
            }
            Request::Rescued(edition, first) => replica.list_rescued(edition, first),
            Request::Clock(cluster, epoch) => replica.tell_time(shared.now, cluster, epoch),
            Request::Clocks => self.clocks.tell_all(shared),
            Request::ClockOf(node) => self.clocks.tell(shared, node),
            Request::End(dismissal) => self.ending.obey(shared, replica, dismissal),
            Request::Remnants(from) => Response::Remnants(replica.remnants(from)),
            Request::Changes(shards, after) => Response::Changes(replica.unsettled_changes(&shards, after)),
            Request::Tables => replica.list_tables(),
            Request::Log(request) => replica.serve_log(request),
            Request::Describe(known) => {
                self.reconfig.obstacle().map_or_else(|| replica.describe(known), Response::Blocked)
            }
            Request::Drain => match replica.map().and_then(|map| map.refuses_drain(shared.me.id)) {
                Some(reason) => Response::Rejected(Rejection::Invalid(reason)),
                None => {
                    shared.me.draining = true;
                    Response::Done
                }
            },
            Request::Probe(probe) => Response::Status(self.reconfig.probed(shared, replica, probe)),
            Request::Receipt(cluster, receipt) => {
                let map = replica.map().filter(|map| map.cluster == cluster);
                map.into_iter().for_each(|map| self.reconfig.receipts.take(map, &receipt));
                Response::Done
            }
            Request::AwaitDurable(..) if replica.sequencer().is_none() => {
                Response::NotNow(MAP_IS_CHANGING.into())
            }
            Request::AwaitDurable(origin, cut) => {
                self.reconfig.receipts.waiters.add(shared.now, rpc, origin, cut);
                return Ok(None);
            }
            Request::Kept(origin, since) => durability::tell_kept(shared, replica, origin, since),
            Request::Summons(summons) => self.reconfig.summoned(shared, replica, outbox, *summons)?,
            Request::Recover(order) => self.reconfig.comeback.take_order(shared, order),
            Request::Unreachable(members) => {
                self.reconfig.complained_of(shared, members);
                Response::Done
            }
            Request::Enlist(applicant) => {
                self.reconfig.enlist(shared, applicant);
                Response::Done
            }
            Request::Seal { node, .. } | Request::Salvage { node, .. } | Request::Enrol { node, .. }
                if node != shared.me.id =>
            {
                Response::NotNow("the node has restarted".into())
            }
            Request::Seal { cluster, base, epoch, known, .. } => {
                replica.seal(shared, cluster, base, epoch)?;
                Response::Sealed(Box::new(replica.report(self.reconfig.status(shared, replica), known)))
            }
            Request::Settle { epoch, cut, metadata } => replica.settle(epoch, cut, metadata.map(|it| *it)),
            Request::Tail(request) => return Ok(replica.respond_about_tail(shared, rpc, request)),
            Request::Open(opened) => {
                self.reconfig.announced(shared, replica, outbox, opened)?;
                Response::Done
            }
            // If it is of no use, the next probe shows that this node needs the whole.
            Request::OpenNext(difference) => {
                let base = replica.opened.as_ref().filter(|base| base.map.epoch < difference.epoch);
                if let Some(opened) = base.and_then(|base| difference.applied_to(base, replica.held_cut())) {
                    self.reconfig.announced(shared, replica, outbox, Arc::new(opened))?;
                }
                Response::Done
            }
            Request::Enrol { entrant, proposed, .. } => {
                self.reconfig.take_entrant(shared.now, entrant, proposed);
                Response::Done
            }
            Request::PassOn { map, to, call } => {
                return Ok(self.outgoing_bundles.take(shared, replica, rpc, (map, to), call));
            }
            Request::Bundle(_) => {
                Response::Rejected(Rejection::Invalid("a bundle has too few or too many calls".into()))
            }
            Request::Salvage { epoch, given_up, spared, .. } => {
                self.reconfig.salvage(shared, replica, epoch, given_up, spared)
            }
        }))
    }
}
