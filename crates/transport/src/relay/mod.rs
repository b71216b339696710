//! The relay: lets the endpoints of one machine share one *uplink* to each other agent.
//!
//! It forwards requests unread, each behind the name of its queue, so the agent at the far end can
//! tell when a queue has a successor (R1). One queue's responses may overtake another's, so each
//! request travels under a number of the uplink's own, by which its response finds its way back.
//! When an uplink breaks, so does every queue on it: their
//! endpoints are told, and whatever they sent before they heard is dropped.
//!
//! In a very large cluster most requests pass a second relay, as the [`grid`] says.
//!
//! Its thread also runs the [bridges](bridge) that other machines have asked for.

pub mod bridge;
pub mod cadence;
mod clients;
mod echoes;
pub mod grid;
pub mod pacing;
mod uplink;
mod uplinks;

pub use clients::ALIVE_INTERVAL;

use crate::AgentCounters;
use crate::bulk::Meter;
use crate::connection::Connection;
use crate::path_finder::PathFinder;
use crate::paths::Neighbours;
use crate::paths::timing::WATCH_INTERVAL;
use crate::poller::Poller;
use crate::reverse_connections::Waiting;
use crate::waker::{Mailbox, Waker, lock};
use bridge::Bridges;
use clients::Clients;
use echoes::Echoes;
use farline_verbs::Fault;
use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use uplinks::Uplinks;

/// A client or uplink with this much unsent is dropped. To stop reading instead would let one paused
/// process hold up all who share a link with it.
const UNSENT_BYTES_MAX: usize = 128 << 20;

/// The neighbours to which a relay has been asked for a bridge, until its node takes them.
pub type Sought = Arc<Mutex<BTreeSet<SocketAddr>>>;

pub struct Relay {
    poller: Poller,
    clients: Clients,
    uplinks: Uplinks,
    bridges: Bridges,
    echoes: Echoes,
    sought: Sought,
    counters: AgentCounters,
}

impl Relay {
    /// `waker` is that of the mailbox with which it will [run](Self::run).
    pub fn new(
        finder: PathFinder,
        sought: Sought,
        reverse_connections: Waiting,
        meter: Arc<Mutex<Meter>>,
        waker: &Waker,
    ) -> io::Result<Relay> {
        Ok(Relay {
            poller: Poller::new(waker)?,
            clients: Clients::new(),
            bridges: Bridges::new(finder.secret.clone(), reverse_connections),
            uplinks: Uplinks::new(finder),
            echoes: Echoes::new(meter),
            sought,
            counters: AgentCounters::default(),
        })
    }

    /// Serves the clients that come through `mailbox` until it is closed, and takes each change of `neighbours`.
    pub fn run(
        mut self,
        mailbox: &Mailbox<Connection>,
        neighbours: &Mutex<Option<(Neighbours, Vec<SocketAddr>)>>,
        totals: &Mutex<AgentCounters>,
    ) {
        let mut timeout = Duration::MAX;
        loop {
            let looked = Instant::now();
            self.wait(timeout, looked);
            if let Some((neighbours, busy)) = lock(neighbours).take() {
                self.uplinks.set_neighbours(neighbours, &busy);
            }
            if self.poller.was_woken() {
                let Some(connections) = mailbox.take() else { return };
                // They have a turn at once, since their first frames may have been read with the end of TLS's handshake.
                connections.into_iter().for_each(|it| self.clients.adopt(it, &mut self.poller));
            }
            self.receive(looked);
            timeout = self.send();
            *lock(totals) += std::mem::take(&mut self.counters);
        }
    }

    fn wait(&mut self, timeout: Duration, now: Instant) {
        let Relay { poller, clients, uplinks, bridges, .. } = self;
        uplinks.links().for_each(|link| _ = poller.watch(link.connection()));
        bridges.register(poller);
        clients.register(poller, now);
        poller.wait(timeout);
    }

    /// Acts on what the wait has found. `looked` is a time before it.
    fn receive(&mut self, looked: Instant) {
        let Relay { poller, clients, uplinks, bridges, sought, counters, .. } = self;
        uplinks.finder.turn(|probe| poller.found(probe.connection()), looked);
        uplinks.turn(poller, looked, clients);
        uplinks.replace_failed(clients);
        uplinks.review_ways(looked, clients);
        clients.turn(poller, uplinks, bridges, counters);
        uplinks.replace_failed(clients);
        for (caller, onward) in clients.take_bridged() {
            lock(sought).extend(Some(onward.address()).filter(|&it| uplinks.finder.table.is_neighbour(it)));
            bridges.add(caller, onward);
        }
        // After the clients, since a new bridge's next frames may have come with its first.
        for (caller, agent) in bridges.turn(poller, looked, uplinks, counters) {
            clients.adopt_for(agent, caller, poller, uplinks, bridges, counters);
        }
        uplinks.replace_failed(clients);
    }

    /// Writes what is due, and returns how long the relay may then wait.
    fn send(&mut self) -> Duration {
        let longest = if self.bridges.are_open() { Duration::MAX } else { WATCH_INTERVAL };
        longest
            .min(self.echoes.turn(self.uplinks.others()))
            .min(self.uplinks.send(&mut self.counters))
            .min(self.clients.send(self.uplinks.grid.write_weight(), &self.uplinks.round_trip))
    }
}

/// Ends a turn of a client's connection, and tells the client if that was its last.
fn goes_on(connection: &mut Connection, turned: Result<(), Fault>, counters: &mut AgentCounters) -> bool {
    counters.frames_damaged += u64::from(connection.log_damage());
    turned.inspect_err(|fault| connection.send_closing(fault)).is_ok()
}
