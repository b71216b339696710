//! The relay's side towards the endpoints: it takes their requests, and gives them their responses.

use super::bridge::Bridges;
use super::pacing::{AMPLE_BYTES, Pacer, RoundTrip};
use super::uplink::{Asked, Askers};
use super::uplinks::Uplinks;
use super::{UNSENT_BYTES_MAX, goes_on};
use crate::AgentCounters;
use crate::connection::Connection;
use crate::frame::{self, QueueName};
use crate::link::{Link, broken};
use crate::poller::{Poller, Token};
use crate::waker::Readiness;
use farline_verbs::Fault;
use farline_verbs::outbox::{Header, Tag};
use foldhash::HashMap;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// A client that waits hears from the relay this often, so that it blames only the silent peer.
pub const ALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// A client that has sent nothing for so long, and is owed nothing, is idle. A busy one never pays for becoming so.
const IDLE_AFTER: Duration = Duration::from_millis(5);

pub struct Clients {
    /// Those that every turn looks at.
    busy: HashMap<Token, Client>,
    /// Those that cost no time until they speak, or have something to be told.
    idle: HashMap<Token, Client>,
    pacer: Pacer,
}

/// A local endpoint, a relay whose gateway this one is, or the caller of a bridge that could not be opened.
struct Client {
    connection: Connection,
    /// Its unbroken queues, by its own numbers for their peers.
    queues: HashMap<u16, (QueueName, SocketAddr)>,
    is_relay: bool,
    outstanding: usize,
    last_heard: Instant,
    last_told: Instant,
    /// If it has asked for a bridge, the link to the other side.
    onward: Option<Link>,
    /// If that could not be opened, the agent to which all its frames go, RPCs and echoes too.
    only_agent: Option<SocketAddr>,
    /// Why the uplink to that one has broken. To such a client that is the end of its link.
    lost: Option<Fault>,
}

impl Clients {
    pub fn new() -> Clients {
        let pacer = Pacer::for_clients(Instant::now());
        Clients { busy: HashMap::default(), idle: HashMap::default(), pacer }
    }

    pub fn adopt(&mut self, connection: Connection, poller: &mut Poller) {
        self.busy.insert(poller.watch(&connection), Client::new(connection, None));
    }

    /// The same for one that has asked for a bridge to `agent`. It has a turn at once, since its next frames have been read.
    pub fn adopt_for(
        &mut self,
        agent: SocketAddr,
        connection: Connection,
        poller: &mut Poller,
        uplinks: &mut Uplinks,
        bridges: &Bridges,
        counters: &mut AgentCounters,
    ) {
        let (token, mut client) = (poller.watch(&connection), Client::new(connection, Some(agent)));
        let turned = client.turn(token, Readiness::default(), uplinks, bridges, counters);
        if goes_on(&mut client.connection, turned, counters) {
            self.busy.insert(token, client);
        }
    }

    /// Prepares a wait, and puts the idle ones aside.
    pub fn register(&mut self, poller: &mut Poller, now: Instant) {
        self.busy.values().for_each(|client| _ = poller.watch(&client.connection));
        self.idle.extend(self.busy.extract_if(|_, client| client.is_idle(now)));
    }

    /// Forwards what they have sent.
    pub fn turn(
        &mut self,
        poller: &Poller,
        uplinks: &mut Uplinks,
        bridges: &Bridges,
        counters: &mut AgentCounters,
    ) {
        self.busy.extend(poller.ready().filter_map(|token| self.idle.remove_entry(&token)));
        self.busy.retain(|&token, client| {
            let turned = client.turn(token, poller.found(&client.connection), uplinks, bridges, counters);
            // What comes from another relay has passed between machines, as has what the agent serves.
            counters.wire_bytes += if client.is_relay { client.connection.take_wire_bytes() } else { 0 };
            goes_on(&mut client.connection, turned, counters)
        });
    }

    /// Removes those that have asked for a bridge, each with its link to the other side.
    pub fn take_bridged(&mut self) -> impl Iterator<Item = (Connection, Link)> {
        let askers = self.busy.extract_if(|_, client| client.onward.is_some());
        askers.filter_map(|(_, client)| Some((client.connection, client.onward?)))
    }

    /// Writes to those whose time has come, and returns how long the relay may then wait.
    pub fn send(&mut self, write_weight: u32, round_trip: &RoundTrip) -> Duration {
        let now = Instant::now();
        let (delay, mut writes) = (self.pacer.delay(now), 0);
        let mut timeout = Duration::MAX;
        for client in self.busy.values_mut().filter(|client| !client.connection.blocked) {
            let outbound = &mut client.connection.outbound;
            if client.outstanding > 0 && now >= client.last_told + ALIVE_INTERVAL {
                outbound.push_alive();
                client.last_told = now;
            }
            if outbound.unsent_bytes() == 0 {
                continue;
            }
            if delay.is_zero() || client.outstanding == 0 || outbound.unsent_bytes() >= AMPLE_BYTES {
                // A socket that fails here fails its next read too, which drops the client.
                let _ = client.connection.send();
                writes += 1;
            } else {
                timeout = timeout.min(delay);
            }
        }
        if delay.is_zero() {
            self.pacer.record(writes, write_weight, round_trip, now);
        }
        timeout
    }
}

impl Askers for Clients {
    fn answer(&mut self, asker: Token, response: Option<(Header, &[u64])>) {
        if let Some(client) = self.busy.get_mut(&asker) {
            response.inspect(|&(header, body)| client.connection.outbound.push(header, body));
            client.outstanding -= 1;
        }
    }

    fn break_queues(&mut self, address: SocketAddr, fault: &Fault) {
        self.busy.values_mut().for_each(|client| _ = client.break_queues(address, fault));
        self.busy.extend(self.idle.extract_if(|_, client| client.break_queues(address, fault)));
    }
}

impl Client {
    fn new(connection: Connection, only_agent: Option<SocketAddr>) -> Client {
        let ((queues, is_relay, outstanding, onward, lost), now) = (Default::default(), Instant::now());
        Client {
            connection,
            queues,
            is_relay,
            outstanding,
            last_heard: now,
            last_told: now,
            onward,
            only_agent,
            lost,
        }
    }

    fn is_idle(&self, now: Instant) -> bool {
        let is_owed_bytes = self.connection.blocked || self.connection.outbound.unsent_bytes() > 0;
        self.outstanding == 0 && !is_owed_bytes && now >= self.last_heard + IDLE_AFTER
    }

    /// Returns whether it had any to `address`.
    fn break_queues(&mut self, address: SocketAddr, fault: &Fault) -> bool {
        if let Some(agent) = self.only_agent {
            if agent == address && self.lost.replace(fault.clone()).is_none() {
                self.connection.send_closing(fault);
            }
            return agent == address;
        }
        let before = self.queues.len();
        for (peer, (name, _)) in self.queues.extract_if(|_, queue| queue.1 == address) {
            let header = frame::header(frame::QUEUE_BROKEN, peer, name.generation);
            self.connection.outbound.push_fault(header, fault);
        }
        self.queues.len() < before
    }

    /// Forwards what the client has sent. An error drops the client.
    fn turn(
        &mut self,
        id: Token,
        readiness: Readiness,
        uplinks: &mut Uplinks,
        bridges: &Bridges,
        counters: &mut AgentCounters,
    ) -> Result<(), Fault> {
        let lost = |error: io::Error| Fault::Broken(error.to_string());
        self.lost.clone().map_or(Ok(()), Err)?;
        if readiness.writable {
            self.connection.send().map_err(lost)?;
        }
        if self.connection.outbound.unsent_bytes() > UNSENT_BYTES_MAX {
            return Err(Fault::Broken(format!("over {UNSENT_BYTES_MAX} bytes of responses were not taken")));
        }
        if readiness.readable {
            self.last_heard = Instant::now();
            self.connection.receive_as_called().map_err(lost)?;
        }
        let is_bridged = self.only_agent.is_some();
        while let Some((header, body)) = self.connection.inbound.next_frame()? {
            if let (Some(agent), Header::RPC | frame::ECHO) = (self.only_agent, header.kind) {
                let uplink =
                    uplinks.to(agent, true, false).ok_or_else(|| broken(agent, "its uplink has failed"))?;
                uplink.pass_on(Asked { asker: id, header, agent }, 0, body);
                self.outstanding += 1;
                continue;
            }
            match (header.kind, self.queues.get(&header.peer)) {
                (Header::REQUEST, Some(&(name, address))) => {
                    if let Some(uplink) = uplinks.to(
                        address,
                        self.is_relay || is_bridged,
                        !is_bridged && header.tag & Tag::APART != 0,
                    ) {
                        uplink.forward(name, Asked { asker: id, header, agent: address }, body);
                        self.outstanding += 1;
                        counters.relayed_requests += 1;
                    }
                }
                // The queue broke, and the client fails this request itself when it hears of that.
                (Header::REQUEST, None) => {}
                (frame::QUEUE, _) => {
                    let address = self.only_agent.map_or_else(|| frame::decode_address(header, body), Ok)?;
                    self.queues.insert(header.peer, (QueueName::from_header(header), address));
                }
                (frame::BRIDGE, _) => {
                    self.onward = Some(bridges.open_onward(header, body)?);
                    break;
                }
                (frame::CALLERS, _) => self.is_relay = true,
                (frame::PING, _) => self.connection.outbound.push_pong(),
                (frame::ECHO, _) => self.connection.outbound.push(header, body),
                _ => return Err(frame::unexpected(header)),
            }
        }
        Ok(())
    }
}
