//! The agent: the threads that serve a node's memory, and the node's handle on them.
//!
//! An acceptor shakes hands, and gives each link to the serving thread with the fewest, or to the
//! relay's thread.

mod acceptor;
mod check;
mod counters;
mod execute;
mod held;
mod lines;
mod pass;
mod queues;
mod rpc;
mod server;

pub use counters::AgentCounters;
pub use rpc::Rpc;

use crate::bulk::Meter;
use crate::connection::Connection;
use crate::ferry::Offers;
use crate::knocker::Knocker;
use crate::machine::CallPacer;
use crate::path_finder::PathFinder;
use crate::paths::Neighbours;
use crate::relay::cadence::Callers;
use crate::relay::{Relay, Sought};
use crate::reverse_connections::Waiting;
use crate::waker::{Mailbox, lock};
use crate::{Disorder, Secret, Waker};
use acceptor::Acceptor;
use farline_verbs::Memory;
use farline_verbs::outbox::is_bulk;
use pass::Lineages;
use rpc::Rpcs;
use server::{Server, ServerHandle};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Instant;

/// How to run an [`Agent`].
#[derive(Clone, Debug)]
pub struct AgentOptions {
    /// What a link must prove that it knows.
    pub secret: Secret,
    /// Where others reach the agent, if not where it listens. No other address will do.
    pub advertised: Option<SocketAddr>,
    /// How many threads serve links. There is always at least one.
    pub threads: usize,
    /// See [`Disorder`].
    pub disorder: Disorder,
}

/// Serves READ, WRITE and CAS on a node's [`Memory`] until it is dropped.
#[derive(Debug)]
pub struct Agent {
    address: SocketAddr,
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

/// What an agent's threads have in common.
#[derive(Debug)]
struct Shared {
    options: AgentOptions,
    memory: Memory,
    node_waker: Waker,
    lineages: Lineages,
    rpcs: Mutex<Rpcs>,
    callers: Mutex<Callers>,
    meter: Arc<Mutex<Meter>>,
    /// Whether a request that is not bulk has come since the last that was.
    has_served_others: AtomicBool,
    servers: Vec<Arc<ServerHandle>>,
    relay_mailbox: Mailbox<Connection>,
    /// Those that the relay has yet to take over.
    neighbours: Mutex<Option<(Neighbours, Vec<SocketAddr>)>>,
    pacer: CallPacer,
    offers: Offers,
    sought: Sought,
    reverse_connections: Waiting,
    /// Those of the acceptor and the relay. Each serving thread has its own.
    counters: Mutex<AgentCounters>,
    /// Each letter has all the members that are to be called back.
    acceptor_mailbox: Mailbox<Vec<SocketAddr>>,
}

impl Shared {
    /// When the request with this `body`, and a response of so many words, may be served, unless that is at once.
    fn take_turn(&self, body: &[u64], words: usize) -> Option<Instant> {
        if !is_bulk(body) {
            // Nearly always it is set, and all threads can keep its line.
            if !self.has_served_others.load(Relaxed) {
                self.has_served_others.store(true, Relaxed);
            }
            return None;
        }
        let (mut meter, now) = (lock(&self.meter), Instant::now());
        if !meter.holds(8 * words, self.has_served_others.swap(false, Relaxed), now) {
            return None;
        }
        if !meter.needs_echoes(now) {
            self.relay_mailbox.waker.wake();
        }
        Some(meter.take_turn(8 * words, now)).filter(|&turn| turn > now)
    }
}

impl Agent {
    /// Starts serving. `waker` is woken when an RPC arrives or is abandoned, and after a WRITE or CAS has landed in
    /// a region with a doorbell.
    pub fn start(
        listener: TcpListener,
        options: AgentOptions,
        memory: Memory,
        waker: Waker,
    ) -> io::Result<Agent> {
        let servers = (0..options.threads.max(1)).map(|_| ServerHandle::new().map(Arc::new));
        let shared = Arc::new(Shared {
            has_served_others: AtomicBool::new(false),
            servers: servers.collect::<io::Result<_>>()?,
            options,
            memory,
            node_waker: waker,
            lineages: Lineages::default(),
            rpcs: Mutex::default(),
            callers: Mutex::default(),
            meter: Arc::new(Mutex::new(Meter::new(Instant::now()))),
            relay_mailbox: Mailbox::new()?,
            neighbours: Mutex::default(),
            pacer: CallPacer::for_agent(),
            offers: Offers::default(),
            sought: Sought::default(),
            reverse_connections: Waiting::default(),
            counters: Mutex::default(),
            acceptor_mailbox: Mailbox::new()?,
        });
        // If a later step fails, dropping this stops the threads already started.
        let mut agent =
            Agent { address: listener.local_addr()?, shared: shared.clone(), threads: Vec::new() };
        for (index, handle) in shared.servers.iter().enumerate() {
            let server = Server::new(shared.clone(), handle.clone())?;
            agent.spawn(format!("agent-serve-{index}"), move || server.run())?;
        }
        let acceptor = Acceptor::new(listener, shared.clone())?;
        agent.spawn("agent-accept".into(), move || acceptor.run())?;
        let own_address = shared.options.advertised.unwrap_or(agent.address);
        let mut finder = PathFinder::new(shared.options.secret.clone(), shared.pacer.clone());
        finder.table.local_agent = Some(own_address);
        finder.offers = shared.offers.clone();
        let relay = Relay::new(
            finder,
            shared.sought.clone(),
            shared.reverse_connections.clone(),
            shared.meter.clone(),
            &shared.relay_mailbox.waker,
        )?;
        agent.spawn("agent-relay".into(), move || {
            relay.run(&shared.relay_mailbox, &shared.neighbours, &shared.counters);
        })?;
        Ok(agent)
    }

    fn spawn(&mut self, name: String, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
        self.threads.push(std::thread::Builder::new().name(name).spawn(body)?);
        Ok(())
    }

    /// Where the agent listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Lets its relay reach one of these over another, when the uplink to it is down. It spares the `busy` ones the work of a gateway.
    pub fn set_neighbours(&self, neighbours: Neighbours, busy: Vec<SocketAddr>) {
        *lock(&self.shared.neighbours) = Some((neighbours, busy));
        self.shared.relay_mailbox.waker.wake();
    }

    /// The neighbours to which it has been asked for a bridge, since this was last asked.
    pub fn take_sought(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        std::mem::take(&mut *lock(&self.shared.sought)).into_iter()
    }

    /// From now on it calls these members and no others, so that their bridges need open no link to it.
    pub fn call_back(&self, members: Vec<SocketAddr>) {
        self.shared.acceptor_mailbox.send(members);
    }

    /// For its node's knocks, which share the relay's budget of calls.
    pub fn knocker(&self) -> Knocker {
        Knocker::new(self.shared.options.secret.clone()).paced_by(self.shared.pacer.clone())
    }

    pub(crate) fn offers(&self) -> Offers {
        self.shared.offers.clone()
    }

    /// The oldest RPC that the node has not yet taken, of those with priority if there are any.
    pub fn next_rpc(&self) -> Option<Rpc> {
        lock(&self.shared.rpcs).pop()
    }

    /// Whether any RPC has been [abandoned](Rpc::is_abandoned) since this was last asked.
    pub fn take_hang_up(&self) -> bool {
        std::mem::take(&mut lock(&self.shared.rpcs).has_hang_up)
    }

    /// What the agent has done since it started.
    pub fn counters(&self) -> AgentCounters {
        let mut total = *lock(&self.shared.counters);
        self.shared.servers.iter().for_each(|server| total += *lock(&server.counters));
        total
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        self.shared.acceptor_mailbox.close();
        self.shared.relay_mailbox.close();
        self.shared.servers.iter().for_each(|server| server.mailbox.close());
        for thread in self.threads.drain(..) {
            // A thread that panicked has already said so.
            let _ = thread.join();
        }
    }
}
