//! The relay: lets the endpoints of one machine share one *uplink* to each other agent.
//!
//! It forwards requests unread, each behind the name of its queue, so the agent at the far end can
//! tell when a queue has a successor (R1). One queue's responses may overtake another's, so each
//! request travels under a number of the uplink's own, by which its response finds its way back.
//! When an uplink breaks, so does every queue on it: their
//! endpoints are told, and whatever they sent before they heard is dropped.
//!
//! Its thread also runs the [bridges](bridge) that other machines have asked for, and [knocks] where those lead.

pub mod bridge;
pub mod knocks;
pub mod pacing;

use crate::AgentCounters;
use crate::connection::Connection;
use crate::frame::{self, QueueName};
use crate::handshake::Purpose;
use crate::idle_sockets::IdleSockets;
use crate::link::{Link, broken};
use crate::machine::DIRECT_GAP;
use crate::path_finder::PathFinder;
use crate::paths::Neighbours;
use crate::paths::timing::{SILENCE_LIMIT, WATCH_INTERVAL};
use crate::reserve::Reserve;
use crate::reverse_connections::Waiting;
use crate::waker::{Mailbox, Readiness, lock, wait_for};
use bridge::Bridge;
use farline_verbs::Fault;
use farline_verbs::outbox::{Header, Tag};
use foldhash::HashMap;
use knocks::{Findings, Knocks};
use pacing::{AMPLE_BYTES, PRESSING_GAP, Pacer, RESPONSE_WRITES_PER_SECOND, UPLINK_WRITES_PER_SECOND};
use std::collections::hash_map::Entry;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// A client or uplink with this much unsent is dropped. To stop reading instead would let one paused
/// process hold up all who share a link with it.
const UNSENT_BYTES_MAX: usize = 128 << 20;
/// A client that waits hears from the relay this often, so that it blames only the silent peer.
pub const ALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// A client that has sent nothing for so long, and is owed nothing, is idle. A busy one never pays for becoming so.
const IDLE_AFTER: Duration = Duration::from_millis(5);

pub struct Relay {
    /// Those that every turn looks at.
    clients: HashMap<ClientId, Client>,
    idle_clients: IdleSockets<Client>,
    /// The idle ones that have something to be told.
    roused: Vec<u64>,
    clients_adopted: u64,
    uplinks: Uplinks,
    bridges: Vec<Bridge>,
    knocks: Knocks,
    reserve: Reserve,
    uplink_pacer: Pacer,
    response_pacer: Pacer,
    counters: AgentCounters,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ClientId(u64);

/// A local endpoint.
struct Client {
    connection: Connection,
    /// Its unbroken queues, by its own numbers for their peers.
    queues: HashMap<u16, (QueueName, SocketAddr)>,
    outstanding: usize,
    last_heard: Instant,
    last_told: Instant,
    /// If it has asked for a bridge, the link to the other side.
    onward: Option<Link>,
}

struct Uplinks {
    finder: PathFinder,
    reverse_connections: Waiting,
    open: HashMap<SocketAddr, Uplink>,
    /// Uplinks that have failed, whose clients are yet to be told.
    failed: Vec<(SocketAddr, Fault)>,
}

struct Uplink {
    link: Link,
    /// Who asked each outstanding request and under which tag, by its number on the uplink.
    askers: HashMap<u64, (ClientId, Tag)>,
    requests_forwarded: u64,
    /// The queue that the last request belonged to.
    queue: Option<QueueName>,
    /// Whether a pressing request is among those not yet written.
    is_pressing: bool,
    written: Instant,
}

impl Relay {
    pub fn new(
        finder: PathFinder,
        findings: Arc<Mutex<Findings>>,
        reverse_connections: Waiting,
    ) -> io::Result<Relay> {
        Ok(Relay {
            clients: HashMap::default(),
            idle_clients: IdleSockets::new()?,
            roused: Vec::new(),
            clients_adopted: 0,
            uplinks: Uplinks { finder, reverse_connections, open: HashMap::default(), failed: Vec::new() },
            bridges: Vec::new(),
            knocks: Knocks::new(findings),
            reserve: Reserve::of_this_process(),
            uplink_pacer: Pacer::new(UPLINK_WRITES_PER_SECOND, Instant::now()),
            response_pacer: Pacer::new(RESPONSE_WRITES_PER_SECOND, Instant::now()),
            counters: AgentCounters::default(),
        })
    }

    /// Serves the clients that come through `mailbox` until it is closed, and takes each change of `neighbours`.
    pub fn run(
        mut self,
        mailbox: &Mailbox<Connection>,
        neighbours: &Mutex<Option<Neighbours>>,
        totals: &Mutex<AgentCounters>,
    ) {
        let mut timeout = Duration::MAX;
        loop {
            let looked = Instant::now();
            let uplinks = self.uplinks.open.values().filter_map(|uplink| uplink.link.interest_unless_held());
            let clients = self.clients.values().map(|client| client.connection.interest());
            // The maps stay as they are until they have been gone through again, so the order is the same.
            let bridges = self.bridges.iter().flat_map(Bridge::interests);
            let searches = self.uplinks.finder.interests().chain(self.knocks.interests());
            let all = searches.chain(bridges).chain(uplinks).chain(clients);
            let mut found =
                wait_for(all.chain([self.idle_clients.interest(), mailbox.waker.interest()]), timeout);
            let mut next = || found.next().unwrap_or_default();
            if let Some(neighbours) = lock(neighbours).take() {
                self.uplinks.finder.table.neighbours = neighbours;
            }
            self.uplinks.finder.turn(&mut next, looked);
            self.knocks.turn(&mut next, looked, &self.uplinks.finder);
            self.bridges.retain_mut(|bridge| {
                let turned = bridge.turn([next(), next()]);
                goes_on(&mut bridge.caller, turned, &mut self.counters)
            });
            let outstanding = self.uplinks.outstanding();
            for (&address, uplink) in &mut self.uplinks.open {
                let turned = uplink.turn(uplink.link.readiness(&mut next), looked, &mut self.clients);
                if let Err(fault) =
                    turned.and_then(|()| self.uplinks.finder.watch(&uplink.link, true, looked))
                {
                    self.uplinks.failed.push((address, fault));
                }
            }
            self.uplink_pacer.count_responses(outstanding - self.uplinks.outstanding(), Instant::now());
            self.break_failed_queues();
            self.clients.retain(|&id, client| {
                let turned = client.turn(id, next(), &mut self.uplinks, self.reserve, &mut self.counters);
                goes_on(&mut client.connection, turned, &mut self.counters)
            });
            self.build_bridges();
            self.break_failed_queues();
            self.sort_clients(next().readable, looked);
            let has_mail = next().readable;
            if has_mail {
                let Some(connections) = mailbox.take() else { return };
                connections.into_iter().for_each(|connection| self.adopt(connection));
            }
            self.bridges.iter_mut().for_each(|bridge| {
                bridge.take_reverse_connection(&self.uplinks.reverse_connections, self.reserve)
            });
            timeout = self.send_requests().min(self.send_responses());
            if has_mail {
                // A client's first frames may have been read together with the end of TLS's handshake.
                timeout = Duration::ZERO;
            }
            *lock(totals) += std::mem::take(&mut self.counters);
        }
    }

    fn adopt(&mut self, connection: Connection) {
        self.clients_adopted += 1;
        let (queues, now) = (HashMap::default(), Instant::now());
        let client =
            Client { connection, queues, outstanding: 0, last_heard: now, last_told: now, onward: None };
        self.clients.insert(ClientId(self.clients_adopted), client);
    }

    /// Puts the idle clients aside, and takes back those that no longer are.
    fn sort_clients(&mut self, has_idle_one_spoken: bool, looked: Instant) {
        for (ClientId(number), client) in self.clients.extract_if(|_, client| client.is_idle(looked)) {
            self.idle_clients.insert(number, client);
        }
        let speakers = if has_idle_one_spoken { self.idle_clients.take_readable() } else { Vec::new() };
        let roused = self.roused.drain(..).filter_map(|it| Some((it, self.idle_clients.remove(it)?)));
        self.clients.extend(speakers.into_iter().chain(roused).map(|(it, client)| (ClientId(it), client)));
    }

    fn build_bridges(&mut self) {
        let askers = self.clients.extract_if(|_, client| client.onward.is_some());
        for mut bridge in
            askers.filter_map(|(_, client)| Some(Bridge::new(client.connection, client.onward?)))
        {
            self.knocks.begin(bridge.destination(), Instant::now());
            // Its next frames may have come with the first.
            let turned = bridge.turn(Default::default());
            if goes_on(&mut bridge.caller, turned, &mut self.counters) {
                self.bridges.push(bridge);
            }
        }
    }

    fn break_failed_queues(&mut self) {
        for (address, fault) in self.uplinks.failed.drain(..) {
            if let Some(Uplink { link, askers, .. }) = self.uplinks.open.remove(&address) {
                for (asker, _) in askers.into_values() {
                    self.clients.entry(asker).and_modify(|client| client.outstanding -= 1);
                }
                let successor = self.uplinks.finder.successor(link);
                self.uplinks.open.extend(successor.map(|link| (address, Uplink::new(link))));
            }
            self.clients.values_mut().for_each(|client| _ = client.break_queues(address, &fault));
            for (number, client) in self.idle_clients.iter_mut() {
                self.roused.extend(client.break_queues(address, &fault).then_some(number));
            }
        }
    }

    /// Writes the uplinks whose time has come, and returns how long the relay may then wait.
    fn send_requests(&mut self) -> Duration {
        let now = Instant::now();
        let (delay, mut writes) = (self.uplink_pacer.delay(now), 0);
        let is_idle = self.uplinks.open.is_empty()
            && !self.uplinks.finder.table.is_searching()
            && self.knocks.is_idle();
        let mut timeout = if is_idle { Duration::MAX } else { WATCH_INTERVAL };
        if self.uplinks.open.values().any(|uplink| uplink.link.is_held()) {
            timeout = DIRECT_GAP;
        }
        for uplink in self.uplinks.open.values_mut().filter(|uplink| uplink.link.can_send()) {
            let gap_left = (uplink.written + PRESSING_GAP).saturating_duration_since(now);
            let delay = if uplink.is_pressing { delay.min(gap_left) } else { delay };
            if delay.is_zero() || uplink.link.outbound().unsent_bytes() >= AMPLE_BYTES {
                uplink.link.send();
                uplink.is_pressing = false;
                uplink.written = now;
                writes += 1;
            } else {
                timeout = timeout.min(delay);
            }
        }
        self.counters.uplink_writes += u64::from(writes);
        if delay.is_zero() && writes > 0 {
            self.uplink_pacer.record(writes, now);
            self.uplink_pacer.time(self.uplinks.outstanding(), now);
        }
        timeout
    }

    /// As [`send_requests`](Self::send_requests), for the clients.
    fn send_responses(&mut self) -> Duration {
        let now = Instant::now();
        let (delay, mut writes) = (self.response_pacer.delay(now), 0);
        let mut timeout = Duration::MAX;
        for client in self.clients.values_mut().filter(|client| !client.connection.blocked) {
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
            self.response_pacer.record(writes, now);
        }
        timeout
    }
}

/// Ends a turn of a client's connection, and tells the client if that was its last.
fn goes_on(connection: &mut Connection, turned: Result<(), Fault>, counters: &mut AgentCounters) -> bool {
    counters.frames_damaged += u64::from(connection.log_damage());
    turned.inspect_err(|fault| connection.send_closing(fault)).is_ok()
}

impl AsFd for Client {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.connection.stream.as_fd()
    }
}

impl Client {
    fn is_idle(&self, now: Instant) -> bool {
        let is_owed_bytes = self.connection.blocked || self.connection.outbound.unsent_bytes() > 0;
        self.outstanding == 0 && !is_owed_bytes && now >= self.last_heard + IDLE_AFTER
    }

    /// Returns whether it had any to `address`.
    fn break_queues(&mut self, address: SocketAddr, fault: &Fault) -> bool {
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
        id: ClientId,
        readiness: Readiness,
        uplinks: &mut Uplinks,
        reserve: Reserve,
        counters: &mut AgentCounters,
    ) -> Result<(), Fault> {
        let lost = |error: io::Error| Fault::Broken(error.to_string());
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
        while let Some((header, body)) = self.connection.inbound.next_frame()? {
            match (header.kind, self.queues.get(&header.peer)) {
                (Header::REQUEST, Some(&(name, address))) => {
                    if let Some(uplink) = uplinks.to(address) {
                        uplink.forward(id, name, header, body);
                        self.outstanding += 1;
                        counters.relayed_requests += 1;
                    }
                }
                // The queue broke, and the client fails this request itself when it hears of that.
                (Header::REQUEST, None) => {}
                (frame::QUEUE, _) => {
                    let address = frame::decode_address(header, body)?;
                    self.queues.insert(header.peer, (QueueName::from_header(header), address));
                }
                (frame::BRIDGE, _) => {
                    let (secret, reverse_connections) =
                        (&uplinks.finder.secret, &uplinks.reverse_connections);
                    self.onward =
                        Some(bridge::open_onward(header, body, secret, reserve, reverse_connections)?);
                    break;
                }
                (frame::PING, _) => self.connection.outbound.push_pong(),
                (frame::ECHO, _) => self.connection.outbound.push(header, body),
                _ => return Err(frame::unexpected(header)),
            }
        }
        Ok(())
    }
}

impl Uplinks {
    fn outstanding(&self) -> usize {
        self.open.values().map(|uplink| uplink.askers.len()).sum()
    }

    /// The uplink to `address`, opened if need be, unless that has just failed.
    fn to(&mut self, address: SocketAddr) -> Option<&mut Uplink> {
        match self.open.entry(address) {
            Entry::Occupied(entry) => Some(entry.into_mut()),
            Entry::Vacant(_) if self.failed.iter().any(|failure| failure.0 == address) => None,
            Entry::Vacant(entry) => {
                let opened = self.finder.open(address, Purpose::Serve, true);
                let link = opened.map_err(|fault| self.failed.push((address, fault))).ok()?;
                Some(entry.insert(Uplink::new(link)))
            }
        }
    }
}

impl Uplink {
    fn new(mut link: Link) -> Uplink {
        link.outbound().packs = true;
        Uplink {
            link,
            askers: HashMap::default(),
            requests_forwarded: 0,
            queue: None,
            is_pressing: false,
            written: Instant::now(),
        }
    }

    fn forward(&mut self, asker: ClientId, queue: QueueName, header: Header, body: &[u64]) {
        if self.queue.replace(queue) != Some(queue) {
            self.link.outbound().push(queue.header(header.peer), &[]);
        }
        self.requests_forwarded += 1;
        self.link.outbound().push(Header { tag: self.requests_forwarded, ..header }, body);
        self.askers.insert(self.requests_forwarded, (asker, Tag(header.tag)));
        self.is_pressing |= header.tag & Tag::PRESSING != 0;
    }

    /// Passes responses back. An error breaks the uplink.
    fn turn(
        &mut self,
        readiness: Readiness,
        looked: Instant,
        clients: &mut HashMap<ClientId, Client>,
    ) -> Result<(), Fault> {
        self.link.turn(readiness, |header, body| {
            if header.kind == frame::ALIVE {
                return Ok(());
            }
            let asker = (header.kind == frame::RESPONSE).then(|| self.askers.remove(&header.tag)).flatten();
            let (asker, Tag(tag)) = asker.ok_or_else(|| frame::unexpected(header))?;
            if let Some(client) = clients.get_mut(&asker) {
                client.connection.outbound.push(Header { tag, ..header }, body);
                client.outstanding -= 1;
            }
            Ok(())
        })?;
        if self.link.outbound().unsent_bytes() > UNSENT_BYTES_MAX {
            return Err(broken(
                self.link.address(),
                format_args!("over {UNSENT_BYTES_MAX} bytes were not taken"),
            ));
        }
        self.link.watch(SILENCE_LIMIT, !self.askers.is_empty(), looked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Agent, AgentOptions, Disorder, Secret, Waker};
    use farline_verbs::Memory;

    /// Forwards an empty request, lets the relay write what it will, and says whether the request has left.
    fn leaves(relay: &mut Relay, address: SocketAddr, tag: u64) -> bool {
        let (queue, header) = (QueueName { id: 1, generation: 1 }, frame::header(Header::REQUEST, 0, tag));
        relay.uplinks.to(address).unwrap().forward(ClientId(1), queue, header, &[]);
        relay.send_requests();
        !relay.uplinks.open[&address].link.can_send()
    }

    fn await_responses(uplink: &mut Uplink) {
        while !uplink.askers.is_empty() {
            let looked = Instant::now();
            let readiness = wait_for([uplink.link.interest()].into_iter(), WATCH_INTERVAL).next().unwrap();
            uplink.turn(readiness, looked, &mut HashMap::default()).unwrap();
        }
    }

    #[test]
    fn only_a_pressing_request_leaves_between_sweeps_and_only_after_a_gap() {
        const HOUR: Duration = Duration::from_secs(3600);
        let secret = Secret::generate();
        let options =
            AgentOptions { secret: secret.clone(), advertised: None, threads: 1, disorder: Disorder::Mild };
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let agent = Agent::start(listener, options, Memory::default(), Waker::new().unwrap()).unwrap();
        let (mut relay, address) = (
            Relay::new(PathFinder::new(secret, Default::default()), Arc::default(), Waiting::default())
                .unwrap(),
            agent.address(),
        );
        assert!(leaves(&mut relay, address, 1));
        await_responses(relay.uplinks.to(address).unwrap());

        // Each time is set so that no delay of the test's own can change the outcome.
        relay.uplink_pacer = Pacer::new(UPLINK_WRITES_PER_SECOND, Instant::now() + HOUR);
        let mut leaves_if_written = |written, tag| {
            relay.uplinks.to(address).unwrap().written = written;
            leaves(&mut relay, address, tag)
        };
        let gap_ago = Instant::now() - PRESSING_GAP;
        assert!(!leaves_if_written(gap_ago, 2));
        assert!(leaves_if_written(gap_ago, 3 | Tag::PRESSING));
        assert!(!leaves_if_written(gap_ago, 4), "the uplink is pressing no longer");
        assert!(!leaves_if_written(gap_ago + HOUR, 5 | Tag::PRESSING));
        assert!(leaves_if_written(gap_ago, 6), "the pressing request is still among those not written");
        await_responses(relay.uplinks.to(address).unwrap());
    }
}
