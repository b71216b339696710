//! The node's own thread: it feeds the state machine, and carries out what that asks for.

use crate::crew::Threads;
use crate::effort::Gauge;
use crate::keeper::Keeper;
use crate::metrics::Metrics;
use crate::registrar::Registrar;
use crate::toucher::Toucher;
use crate::{machine, predecessor};
use anyhow::{Context, ensure};
use farline_config::{ClusterName, host_name};
use farline_protocol::map::Member;
use farline_protocol::model::ids::NodeId;
use farline_protocol::model::limits::MEMBERS_MAX;
use farline_protocol::node::{CallId, Effect, Node, Settings};
use farline_protocol::wire::message::{self, Answer, Report};
use farline_protocol::wire::version::PROTOCOL;
use farline_transport::{Agent, AgentOptions, Call, Denials, Disorder, Endpoint, Secret, Waker};
use farline_verbs::{Memory, Outbox};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Clients may call faster than the node answers, so it takes only so many calls before it sees to its other work.
const CALLS_PER_TURN: usize = 256;

/// Every lane of the applier scans all of a cut's entries, so more than this gains nothing.
const LANES_MAX: usize = 4;

/// How to run a node.
#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster to found or join.
    pub cluster: ClusterName,
    /// Where the agent listens.
    pub listen: SocketAddr,
    /// Where others reach it, if not there.
    pub advertise: Option<SocketAddr>,
    /// How many nodes the first map waits for.
    pub founders: usize,
    /// The name of its machine. The default is the host name.
    pub machine: Option<String>,
    /// What it may spend on tables. The default is nearly all of the machine's memory.
    pub memory_bytes: Option<u64>,
    /// Its room for the older versions that snapshots read, if not the default.
    pub history_bytes: Option<u64>,
    /// How many threads the agent serves on, and the applier may use. The default is a third of the cores.
    pub agent_threads: Option<usize>,
    /// How freely the agent reorders and holds back.
    pub disorder: Disorder,
    /// Where it keeps its part of checkpoints. Without one, the cluster can take none.
    pub data: Option<PathBuf>,
    /// Where it serves `/metrics` and `/health`, if anywhere.
    pub metrics: Option<SocketAddr>,
}

/// Runs a node. It returns when the node has been drained, or with an error.
pub fn run(options: Options) -> anyhow::Result<()> {
    ensure!((1..=MEMBERS_MAX).contains(&options.founders), "a cluster has from 1 to {MEMBERS_MAX} nodes");
    let mut settings = Settings { founders: options.founders, ..Settings::default() };
    if let Some(bytes) = options.history_bytes {
        let (least, most) = Settings::HISTORY_BYTES.into_inner();
        ensure!(
            Settings::HISTORY_BYTES.contains(&bytes),
            "a node's history takes from {} KiB to {} GiB, not {bytes} bytes",
            least >> 10,
            most >> 30
        );
        settings = settings.with_history(bytes);
    }
    let secret = Secret::from_bytes(options.cluster.secret()?)
        .with_protocol(PROTOCOL)
        .with_tls(options.cluster.uses_tls()?);
    let keeper = Keeper::new(options.cluster.clone(), options.data.as_deref())?;
    let listener = predecessor::listen(options.listen)
        .with_context(|| format!("cannot listen on {}", options.listen))?;
    let address = options.advertise.unwrap_or(listener.local_addr()?);
    ensure!(!address.ip().is_unspecified(), "others cannot reach {address}: say which address to advertise");
    let me = Member {
        id: NodeId(getrandom::u64().map_err(anyhow::Error::msg)?),
        address,
        machine: options.machine.unwrap_or_else(host_name),
        pid: std::process::id(),
        draining: false,
        memory_bytes: options.memory_bytes.unwrap_or_else(machine::memory_for_tables_bytes),
    };
    let mut metrics = options.metrics.map(Metrics::start).transpose()?;
    if let Some(metrics) = metrics.as_mut().filter(|metrics| metrics.address.ip().is_unspecified()) {
        metrics.address.set_ip(address.ip());
    }
    tracing::info!(%address, machine = me.machine, memory_mib = me.memory_bytes >> 20, "starting");

    machine::allow_many_links();
    let (memory, waker) = (Memory::default(), Waker::new()?);
    let threads = options.agent_threads.unwrap_or_else(|| machine::cores().div_ceil(3));
    let agent_options = AgentOptions {
        secret: secret.clone(),
        advertised: Some(address),
        threads,
        disorder: options.disorder,
    };
    let mut endpoint = Endpoint::new(secret);
    endpoint.set_waker(waker.clone());
    settings.applier_lanes = threads.min(LANES_MAX);
    settings.crew = Some(Arc::new(Threads::start(settings.applier_lanes)?));
    let host = Host {
        agent: Agent::start(listener, agent_options, memory.clone(), waker.clone())?,
        memory_bytes: me.memory_bytes,
        metrics,
        node: Node::new(me, settings, memory),
        registrar: Registrar::start(options.cluster.register(), waker)?,
        toucher: Toucher::start()?,
        keeper,
        endpoint,
        calls: HashMap::new(),
        last_call: 0,
    };
    host.serve()
}

struct Host {
    node: Node,
    agent: Agent,
    endpoint: Endpoint,
    registrar: Registrar,
    toucher: Toucher,
    keeper: Keeper,
    metrics: Option<Metrics>,
    memory_bytes: u64,
    calls: HashMap<CallId, Call>,
    last_call: u64,
}

impl Host {
    fn serve(mut self) -> anyhow::Result<()> {
        let (origin, mut outbox) = (Instant::now(), Outbox::default());
        let (mut gauge, mut denials) = (Gauge::new(), Denials::default());
        loop {
            if let Some(effort) = gauge.next_effort() {
                self.node.set_effort(effort);
            }
            let has_more_calls = self.take_calls();
            while let Some(registered) = self.registrar.next_answer()? {
                self.node.register_holds(registered);
            }
            self.node.set_touching(self.toucher.untouched_bytes() > 0);
            let wake = self.node.drive(origin.elapsed(), &mut outbox)?;
            while let Some(effect) = self.node.next_effect() {
                if self.carry_out(effect).is_break() {
                    return Ok(());
                }
            }
            let now = origin.elapsed();
            if self.metrics.as_ref().is_some_and(|metrics| metrics.is_due(now)) {
                let report = self.report();
                self.metrics.as_mut().expect("it is due").publish(now, report);
            }
            let longest = if has_more_calls { Duration::ZERO } else { Duration::from_secs(1) };
            let wait = wake.saturating_sub(now).min(longest);
            self.endpoint.poll(&mut outbox, wait, |tag, result| {
                if let Err(fault) = &result {
                    denials.log("a link to another node", fault);
                }
                self.node.answer(tag, result);
            });
        }
    }

    /// Returns whether more may be waiting. It turns none away: only the node knows which calls have to
    /// wait for their answers, and it limits those.
    fn take_calls(&mut self) -> bool {
        if self.agent.take_hang_up() {
            self.node.drop_abandoned(|call| self.calls[&call].is_abandoned());
        }
        for _ in 0..CALLS_PER_TURN {
            let Some(call) = self.agent.next_call() else { return false };
            self.last_call += 1;
            self.node.call(CallId(self.last_call), call.message());
            self.calls.insert(CallId(self.last_call), call);
        }
        true
    }

    fn carry_out(&mut self, effect: Effect) -> ControlFlow<()> {
        match effect {
            Effect::Answer(call, answer) => self.answer(call, &answer),
            Effect::Report(call) => {
                let report = self.report();
                self.answer(call, &message::encode(&Answer::Reported(report)));
            }
            Effect::ReadRegister => self.registrar.read(),
            Effect::SwapRegister(registered) => self.registrar.swap(registered),
            Effect::Touch(region, range) => self.toucher.touch(&region, range),
            Effect::Release(region) => self.toucher.release(region),
            Effect::Walk(order, walk) => self.keeper.walk(order, walk),
            Effect::Errand(call, id, errand) => {
                let progress = self.keeper.progress(id, errand);
                self.answer(call, &message::encode(&Answer::Errand(progress)));
            }
            Effect::Exit => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }

    fn answer(&mut self, call: CallId, answer: &[u64]) {
        self.calls.remove(&call).expect("the node answers each call once").answer(answer);
    }

    fn report(&mut self) -> Report {
        let agent = self.agent.counters();
        Report {
            cpu_seconds: machine::cpu_seconds_used(),
            wire_bytes: agent.wire_bytes,
            untouched_bytes: self.toucher.untouched_bytes(),
            gaps_opened: agent.gaps_opened,
            writes_held: agent.writes_held,
            keys_rejected: agent.keys_rejected,
            lines_read: agent.lines_read,
            links_denied: agent.links_denied,
            frames_damaged: agent.frames_damaged,
            memory_bytes: self.memory_bytes,
            metrics: self.metrics.as_ref().map(|metrics| metrics.address),
            activity: Box::new(self.node.activity()),
        }
    }
}
