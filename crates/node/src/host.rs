//! The node's own thread: it feeds the state machine, and carries out what that asks for.

use crate::attestation::Attestation;
use crate::budget::Budget;
use crate::checkpoint_store::{CheckpointStore, Scheduling};
use crate::config_client::ConfigClient;
use crate::directions::Guide;
use crate::lookout::Lookout;
use crate::map_note::MapNote;
use crate::metrics::Metrics;
use crate::packets::PacketCounter;
use crate::prefaulter::Prefaulter;
use crate::redo::{RedoLog, note_use};
use crate::termination::Termination;
use crate::thread_pool::Threads;
use crate::trailing_log::TrailingLog;
use crate::whereabouts::Whereabouts;
use crate::{fail_stop, machine, predecessor};
use anyhow::{Context, ensure};
use farline_config::{ClusterName, Generation, LastWord, Presence, host_name};
use farline_protocol::map::{COPIES, Map, Member};
use farline_protocol::model::ids::{Epoch, NodeId};
use farline_protocol::model::limits::MEMBERS_MAX;
use farline_protocol::model::receipt::DiskId;
use farline_protocol::node::{Effect, Knocks, Node, RpcId, Settings};
use farline_protocol::redo::Writer;
use farline_protocol::wire::message::{self, Report, Response};
use farline_protocol::wire::version::PROTOCOL;
use farline_transport::{
    Agent, AgentOptions, Denials, Disorder, Endpoint, Knocker, Neighbours, Rpc, Secret, Waker,
};
use farline_verbs::{Memory, Outbox};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// Clients may send RPCs faster than the node responds, so it takes only so many RPCs before it sees to its other work.
const RPCS_PER_TURN: usize = 256;
/// The node writes so many responses itself, which is the quickest for a few. The agent's threads share the rest.
const OWN_RESPONSES_PER_TURN: usize = 4;

/// Every lane of the applier scans all of a cut's entries, so more than this gains nothing.
const LANES_MAX: usize = 4;

/// How to run a node.
#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster to bootstrap or join.
    pub cluster: ClusterName,
    /// Where the agent listens.
    pub listen: SocketAddr,
    /// Where others reach it, if not there.
    pub advertise: Option<SocketAddr>,
    /// How many nodes the first map waits for.
    pub founders: usize,
    /// Whether a cluster that it founds is to wait for every active member, however many there are.
    pub waits_for_all: bool,
    /// Whether the cluster ends with the command that has started it, so that nobody counts on its records.
    pub is_temporary: bool,
    /// The name of its machine. The default is the host name.
    pub machine: Option<String>,
    /// What it may spend on tables. The default is what the history and the log leave of the machine's memory.
    pub memory_bytes: Option<u64>,
    /// Its room for the older versions that snapshots read, if not the default.
    pub history_bytes: Option<u64>,
    /// Its room for the log that members which trail catch up from, if not the default.
    pub log_bytes: Option<u64>,
    /// How many threads the agent serves on, and the applier may use. The default is a third of the cores.
    pub agent_threads: Option<usize>,
    /// How freely the agent reorders and holds back.
    pub disorder: Disorder,
    /// Where it keeps its part of checkpoints. Without one, the cluster can take none.
    pub data: Option<PathBuf>,
    /// Where it keeps its redo log, if it keeps one.
    pub redo: Option<PathBuf>,
    /// The checkpoints that it takes unasked, while it is the sequencer.
    pub scheduling: Option<Scheduling>,
    /// Where it serves `/metrics` and `/health`, if anywhere.
    pub metrics: Option<SocketAddr>,
}

/// Runs a node. It returns when the node has been drained or its cluster stopped, or with an error.
///
/// From this call on, a panic on any thread ends the whole process.
pub fn run(options: Options) -> anyhow::Result<()> {
    fail_stop::end_process_on_panic();
    ensure!((1..=MEMBERS_MAX).contains(&options.founders), "a cluster has from 1 to {MEMBERS_MAX} nodes");
    if !options.is_temporary {
        machine::refuse_a_limit_on_time()?;
    }
    let Options { memory_bytes, history_bytes, log_bytes, founders, .. } = options;
    let mut budget = Budget { memory_bytes, history_bytes, log_bytes }.complete(1)?;
    let redo = options.redo.is_some().then(|| budget.take_queue());
    let mut settings = Settings { founders, log_bytes: budget.log_bytes, redo, ..Settings::default() }
        .with_history(budget.history_bytes);
    // Only etcd is brought back from snapshots, which may have a permit that has since been spent.
    settings.may_have_forerunner = matches!(options.cluster, ClusterName::Etcd { .. });
    let generation = Generation::of_this_machine().unwrap_or_else(|error| {
        tracing::warn!("this node cannot tell if its machine is copied: {error}");
        None
    });
    farline_transport::act_as_node();
    let secret = Secret::from_bytes(options.cluster.secret()?)
        .with_protocol(PROTOCOL)
        .with_cluster(options.cluster.name_on_links())
        .with_tls(options.cluster.uses_tls()?);
    let cluster = Whereabouts::of(&options.cluster)?;
    let id = NodeId(getrandom::u64().map_err(anyhow::Error::msg)?);
    let checkpoint_store =
        CheckpointStore::new(cluster.clone(), id, options.data.as_deref(), options.scheduling)?;
    let waker = Waker::new()?;
    options.data.iter().try_for_each(|data| note_use(data, options.redo.as_deref()))?;
    let start_log = |(path, sizes)| {
        RedoLog::start(path, options.data.as_deref(), Writer::new(sizes, DiskId(id.0)), waker.clone())
    };
    let redo_log = options.redo.as_deref().zip(settings.redo).map(start_log).transpose()?;
    let listener = predecessor::listen(options.listen)
        .with_context(|| format!("cannot listen on {}", options.listen))?;
    let address = options.advertise.unwrap_or(listener.local_addr()?);
    ensure!(!address.ip().is_unspecified(), "others cannot reach {address}: say which address to advertise");
    // Behind a forwarded port, the last node with this address may still run here. This one must not pass for its successor.
    let claim = predecessor::outwait(address, || Presence::claim(address)).inspect_err(|error| {
        tracing::warn!("another node here may advertise {address}; end it, and restart this one: {error}");
    });
    let me = Member {
        id,
        address,
        machine: options.machine.unwrap_or_else(host_name),
        pid: std::process::id(),
        network: if claim.is_ok() { Presence::network() } else { 0 },
        draining: false,
        waits_for_all: options.waits_for_all,
        keeps_log: redo_log.is_some(),
        memory_bytes: budget.memory_bytes,
    };
    let _presence = Presence::show(me.id.0).context("cannot show this machine that the node runs")?;
    let mut metrics = options.metrics.map(|listen| Metrics::start(listen, &options.cluster)).transpose()?;
    if let Some(metrics) = metrics.as_mut().filter(|metrics| metrics.address.ip().is_unspecified()) {
        metrics.address.set_ip(address.ip());
    }
    tracing::info!(%address, machine = me.machine, memory_mib = me.memory_bytes >> 20, "starting");

    machine::allow_many_links();
    let memory = Memory::default();
    let threads = options.agent_threads.unwrap_or_else(|| machine::cores().div_ceil(3));
    let agent_options = AgentOptions {
        secret: secret.clone(),
        advertised: Some(address),
        threads,
        disorder: options.disorder,
    };
    let steward_secret = secret.clone();
    let mut endpoint = Endpoint::new(secret);
    endpoint.set_waker(waker.clone());
    settings.applier_lanes = threads.min(LANES_MAX);
    settings.thread_pool = Some(Arc::new(Threads::start(settings.applier_lanes)?));
    let agent = Agent::start(listener, agent_options, memory.clone(), waker.clone())?;
    let whereabouts = cluster.clone();
    if let Err(error) =
        farline::steward::start(move || whereabouts.name(), &steward_secret, &me, machine::cores())
    {
        tracing::warn!("the workers on this machine cannot share an engine: {error}");
    }
    endpoint.take_ferries_at(&agent);
    endpoint.set_local_agent(Some(address));
    // No later process will have a port that the kernel has chosen.
    let has_fixed_port = options.advertise.unwrap_or(options.listen).port() != 0;
    let last_word = has_fixed_port.then(|| LastWord::at(cluster.name(), address)).flatten();
    let map_note = last_word.map(MapNote::start).transpose()?;
    settings.predecessor = map_note.as_ref().and_then(|note| note.found);
    let own_waker = waker.clone();
    let has_last_words = map_note.is_some() || redo_log.is_some();
    let termination = has_last_words.then(|| Termination::catch(move || own_waker.wake())).transpose()?;
    let continuity = Arc::default();
    let host = Host {
        knocker: agent.knocker(),
        agent,
        generation,
        id: me.id,
        machine: me.machine.clone(),
        introduced: None,
        called_back: Vec::new(),
        memory_bytes: me.memory_bytes,
        metrics,
        lookout: Lookout::start(cluster.clone(), Arc::clone(&continuity), waker.clone())?,
        map_note,
        termination,
        memory: memory.clone(),
        guide: Guide::new(cluster.name()),
        node: Node::new(me, settings, memory),
        config_client: ConfigClient::start(cluster.clone(), continuity, waker)?,
        cluster,
        prefaulter: Prefaulter::start()?,
        packets: PacketCounter::start(address.ip())?,
        checkpoint_store,
        redo_log,
        endpoint,
        knocks: Knocks::default(),
        rpcs: HashMap::new(),
        last_rpc: 0,
        responses_in_turn: 0,
    };
    host.serve()
}

/// Those that the node itself may reach over bridges. While a machine can be spared, one end of a link that is down
/// steps aside instead, which is quicker and makes no cut depend on a further machine. With fewer than three, a member
/// that trails is waited for as much as any. So it is while the node is held up: the map may count machines that have
/// crashed, or each end may have records that no other has.
fn own_neighbours(map: &Map, machine: &str, is_held_up: bool) -> Neighbours {
    let (active, neighbours) = (map.machines_of(map.active()), map.neighbours_of(machine).into_iter());
    let is_needed = |is_active| is_held_up || active < COPIES || (active == COPIES && is_active);
    neighbours.map(|(address, is_active)| (address, is_needed(is_active))).collect()
}

struct Host {
    id: NodeId,
    machine: String,
    generation: Option<Generation>,
    /// The map whose members the agent has been told of, and whether the node was held up then.
    introduced: Option<(Epoch, bool)>,
    /// The members that the agent has been told to call back.
    called_back: Vec<SocketAddr>,
    node: Node,
    agent: Agent,
    endpoint: Endpoint,
    knocks: Knocks,
    knocker: Knocker,
    config_client: ConfigClient,
    cluster: Whereabouts,
    lookout: Lookout,
    map_note: Option<MapNote>,
    termination: Option<Termination>,
    memory: Memory,
    guide: Guide,
    prefaulter: Prefaulter,
    packets: PacketCounter,
    checkpoint_store: CheckpointStore,
    redo_log: Option<RedoLog>,
    metrics: Option<Metrics>,
    memory_bytes: u64,
    rpcs: HashMap<RpcId, Rpc>,
    last_rpc: u64,
    responses_in_turn: usize,
}

impl Host {
    fn serve(mut self) -> anyhow::Result<()> {
        let (clock, mut outbox) = (machine::steady_clock(), Outbox::default());
        self.node.set_live_clock(clock);
        let (mut denials, mut trailing_log) = (Denials::default(), TrailingLog::default());
        let mut attestation = None;
        loop {
            if let Some(checkpoints) = self.checkpoint_store.changed_checkpoints() {
                self.node.note_checkpoints(checkpoints);
            }
            self.responses_in_turn = 0;
            let has_more_rpcs = self.take_rpcs();
            // A copy would answer as this member, and could be sealed in its place while the original serves on.
            assert!(
                !self.generation.as_ref().is_some_and(Generation::has_passed),
                "its machine has been loaded from a snapshot, so it may be a copy of a node that still runs"
            );
            self.config_client.deliver(&mut self.node)?;
            self.node.set_prefaulting(self.prefaulter.untouched_bytes() > 0);
            self.knock(clock());
            self.redo_log.iter().zip(self.node.feed()).for_each(|(log, feed)| log.deliver(feed));
            let wake = self.node.drive(clock(), &mut outbox)?;
            self.redo_log.iter().zip(self.node.feed()).for_each(|(log, feed)| log.collect(feed));
            self.leave_word();
            self.lookout.confer(&mut self.node);
            if let Some(attempt) = self.node.final_stop().filter(|_| self.node.watched().is_some()) {
                attestation.get_or_insert_with(|| Attestation::begin(self.cluster.name(), attempt));
            }
            while let Some(effect) = self.node.next_effect() {
                if self.carry_out(effect).is_break() {
                    drop(self);
                    attestation.into_iter().for_each(Attestation::finish);
                    return Ok(());
                }
            }
            let sequencer = self.node.map().map(|map| map.members[map.sequencer().index()].id);
            self.checkpoint_store.set_sequencer(sequencer == Some(self.id), || self.node.present());
            let is_held_up = self.node.is_held_up();
            if let Some(map) = self.node.map()
                && self.introduced.replace((map.epoch, is_held_up)) != Some((map.epoch, is_held_up))
            {
                if map.active().any(|member| map.members[member.index()].id == self.id) {
                    fail_stop::wait_if_refused_memory();
                }
                self.guide.follow(map);
                self.agent.set_neighbours(map.neighbours_of(&self.machine), map.witness_addresses());
                self.endpoint.set_neighbours(own_neighbours(map, &self.machine, is_held_up));
            }
            if self.called_back != self.node.shut_to() {
                self.called_back = self.node.shut_to().to_vec();
                self.agent.call_back(self.called_back.clone());
            }
            let now = clock();
            if self.metrics.as_ref().is_some_and(|metrics| metrics.is_due(now)) {
                let report = self.report();
                self.metrics.as_mut().expect("it is due").publish(now, report);
            }
            trailing_log.write_if_due(now, &mut self.node);
            let longest = if has_more_rpcs { Duration::ZERO } else { Duration::from_secs(1) };
            let wait = wake.saturating_sub(now).min(longest);
            self.endpoint.poll(&mut outbox, wait, |tag, result| {
                if let Err(fault) = &result {
                    denials.log("a link to another node", fault);
                }
                self.node.on_response(clock(), tag, result);
            });
        }
    }

    fn leave_word(&mut self) {
        if let (Some(note), Some(map)) = (&mut self.map_note, self.node.map()) {
            note.follow(map, self.id);
        }
        if self.termination.as_ref().is_some_and(Termination::is_asked) {
            // The word of its end must be true before anybody can read it.
            self.memory.revoke_all();
            let note = self.map_note.take();
            let bid_farewell = || note.into_iter().for_each(MapNote::bid_farewell);
            match self.redo_log.as_ref().zip(self.node.feed()) {
                Some((log, feed)) => log.finish(feed, bid_farewell),
                None => bid_farewell(),
            }
            Termination::end_process();
        }
    }

    fn knock(&mut self, now: Duration) {
        self.knocker.take_answered().into_iter().for_each(|member| self.knocks.on_answer(member));
        self.agent.take_sought().for_each(|member| self.knocks.begin(member));
        self.node.knock(now, &mut self.knocks).into_iter().for_each(|member| self.knocker.knock(member));
    }

    /// Returns whether more may be waiting. It turns none away: only the node knows which RPCs have to
    /// wait for their responses, and it limits those.
    fn take_rpcs(&mut self) -> bool {
        if self.agent.take_hang_up() {
            self.node.drop_abandoned(|rpc| self.rpcs[&rpc].is_abandoned());
        }
        for _ in 0..RPCS_PER_TURN {
            let Some(rpc) = self.agent.next_rpc() else { return false };
            self.last_rpc += 1;
            self.node.rpc(RpcId(self.last_rpc), rpc.message());
            self.rpcs.insert(RpcId(self.last_rpc), rpc);
        }
        true
    }

    fn carry_out(&mut self, effect: Effect) -> ControlFlow<()> {
        match effect {
            Effect::Response(rpc, response) => self.respond(rpc, &response),
            Effect::Report(rpc) => {
                let report = self.report();
                self.respond(rpc, &message::encode(&Response::Reported(report)));
            }
            Effect::ReadConfiguration => self.config_client.ask(&self.node, None),
            Effect::SwapConfiguration(configuration) => {
                self.config_client.ask(&self.node, Some(configuration))
            }
            Effect::Prefault(region, range) => self.prefaulter.touch(&region, range),
            Effect::Release(region) => self.prefaulter.release(region),
            Effect::Scan(command, scan) => self.checkpoint_store.scan(command, scan),
            Effect::Job(rpc, id, job) => {
                let progress = self.checkpoint_store.progress(id, job, &self.node);
                self.respond(rpc, &message::encode(&Response::Job(progress)));
            }
            Effect::Exit => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    fn respond(&mut self, rpc: RpcId, response: &[u64]) {
        let rpc = self.rpcs.remove(&rpc).expect("the node answers each RPC once");
        self.responses_in_turn += 1;
        if self.responses_in_turn <= OWN_RESPONSES_PER_TURN {
            rpc.respond_here(response)
        } else {
            rpc.respond(response)
        }
    }

    fn report(&mut self) -> Report {
        let agent = self.agent.counters();
        let mut activity = Box::new(self.node.activity());
        activity.packets = self.packets.latest();
        // A cluster that serves can do without the configuration store, so its failure matters only beside another.
        if let Some(failure) = self.config_client.failure() {
            match activity.store_trouble.as_mut().or(activity.stall.as_mut()) {
                Some(reason) => *reason += &format!(" ({failure})"),
                None if self.node.map().is_none() => activity.store_trouble = Some(failure.clone()),
                None => {}
            }
        }
        Report {
            node: self.id,
            pid: std::process::id(),
            cpu_seconds: machine::cpu_seconds_used(),
            wire_bytes: agent.wire_bytes,
            untouched_bytes: self.prefaulter.untouched_bytes(),
            gaps_opened: agent.gaps_opened,
            writes_held: agent.writes_held,
            keys_rejected: agent.keys_rejected,
            lines_read: agent.lines_read,
            links_denied: agent.links_denied,
            frames_damaged: agent.frames_damaged,
            memory_bytes: self.memory_bytes,
            metrics: self.metrics.as_ref().map(|metrics| metrics.address),
            disk: self.node.disk().map(Box::new),
            durability: self.node.durability().map(Box::new),
            saving: Box::new(self.checkpoint_store.report(self.node.present())),
            activity,
        }
    }
}
