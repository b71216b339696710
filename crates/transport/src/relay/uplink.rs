//! One uplink: to an agent, or to a [gateway](super::grid), for which this relay is a client like any other.

use super::UNSENT_BYTES_MAX;
use super::cadence::Cadence;
use crate::frame::{self, QueueName};
use crate::handshake::Purpose;
use crate::link::{Link, broken};
use crate::paths::timing::SILENCE_LIMIT;
use crate::poller::Token;
use crate::waker::Readiness;
use farline_verbs::Fault;
use farline_verbs::outbox::{Header, Tag};
use foldhash::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Those whose requests the uplinks carry.
pub trait Askers {
    /// Ends one of an asker's requests. It has no response if its uplink has failed.
    fn answer(&mut self, asker: Token, response: Option<(Header, &[u64])>);
    fn break_queues(&mut self, address: SocketAddr, fault: &Fault);
}

/// A request that the relay has taken.
#[derive(Clone, Copy)]
pub struct Asked {
    pub asker: Token,
    pub header: Header,
    pub agent: SocketAddr,
}

pub struct Uplink {
    pub link: Link,
    pub cadence: Cadence,
    /// By their numbers on the uplink.
    pub outstanding: HashMap<u64, Asked>,
    last_number: u64,
    /// To an agent: the queue that the last request belonged to.
    queue: Option<QueueName>,
    /// To a gateway: what that knows each unbroken queue by, and where it leads. No number is used twice.
    peers: HashMap<QueueName, (u16, SocketAddr)>,
    last_peer: u16,
    /// When the relay's own [echo](super::echoes) left, if that is under way, and the same for the last with the time it took.
    pub echo_sent: Option<Instant>,
    pub echoed: Option<(Instant, Duration)>,
}

impl Uplink {
    pub fn new(mut link: Link) -> Uplink {
        link.outbound().packs = true;
        if link.purpose() == Purpose::Relay {
            link.outbound().push(frame::header(frame::CALLERS, 0, 0), &[]);
        }
        let (cadence, (outstanding, peers)) = (Cadence::new(Instant::now()), Default::default());
        Uplink {
            link,
            cadence,
            outstanding,
            last_number: 0,
            queue: None,
            peers,
            last_peer: 0,
            echo_sent: None,
            echoed: None,
        }
    }

    fn is_to_gateway(&self) -> bool {
        self.link.purpose() == Purpose::Relay
    }

    /// Whether it has no number left for another queue, and so must be replaced.
    pub fn is_used_up(&self) -> bool {
        self.last_peer == u16::MAX
    }

    pub fn forward(&mut self, queue: QueueName, asked: Asked, body: &[u64]) {
        let peer = if self.is_to_gateway() {
            let introduce = || {
                self.last_peer += 1;
                self.link
                    .outbound()
                    .push(queue.header(self.last_peer), &frame::encode_text(&asked.agent.to_string()));
                (self.last_peer, asked.agent)
            };
            self.peers.entry(queue).or_insert_with(introduce).0
        } else {
            if self.queue.replace(queue) != Some(queue) {
                self.link.outbound().push(queue.header(0), &[]);
            }
            // Low numbers pack best. Only a gateway may still answer a request that is outstanding no longer.
            self.last_number = if self.outstanding.is_empty() { 0 } else { self.last_number };
            0
        };
        self.pass_on(asked, peer, body);
    }

    /// On its own, this sends a frame that belongs to no queue.
    pub fn pass_on(&mut self, asked: Asked, peer: u16, body: &[u64]) {
        self.last_number += 1;
        self.link.outbound().push(Header { tag: self.last_number, peer, ..asked.header }, body);
        self.outstanding.insert(self.last_number, asked);
        self.cadence.is_pressing |= asked.header.tag & Tag::PRESSING != 0;
    }

    /// No request has its number.
    pub fn send_echo(&mut self) {
        self.link.outbound().push(frame::header(frame::ECHO, 0, 0), &[]);
        self.link.send();
        self.echo_sent = Some(Instant::now());
    }

    /// Ends all that it carries to `agent`.
    pub fn abandon(&mut self, agent: SocketAddr, clients: &mut impl Askers) {
        let abandoned = self.outstanding.extract_if(|_, asked| asked.agent == agent);
        abandoned.for_each(|(_, asked)| clients.answer(asked.asker, None));
        self.peers.retain(|_, (_, address)| *address != agent);
    }

    /// Passes responses back, and adds the agents that a gateway has `lost`. An error breaks the uplink.
    pub fn turn(
        &mut self,
        readiness: Readiness,
        looked: Instant,
        clients: &mut impl Askers,
        lost: &mut Vec<(SocketAddr, Fault)>,
    ) -> Result<(), Fault> {
        let is_to_gateway = self.is_to_gateway();
        self.link.turn(readiness, |header, body| {
            match header.kind {
                frame::ECHO if header.tag == 0 => {
                    self.echoed = self.echo_sent.take().map(|it| (it, it.elapsed()))
                }
                frame::RESPONSE | frame::RPC_RESPONSE | frame::ECHO => {
                    match self.outstanding.remove(&header.tag) {
                        Some(Asked { asker, header: Header { tag, peer, .. }, .. }) => {
                            clients.answer(asker, Some((Header { tag, peer, ..header }, body)));
                        }
                        None if is_to_gateway => {}
                        None => return Err(frame::unexpected(header)),
                    }
                }
                frame::QUEUE_BROKEN if is_to_gateway => {
                    let queue = self.peers.values().find(|(peer, _)| *peer == header.peer);
                    lost.extend(queue.map(|&(_, agent)| (agent, broken(agent, "its gateway has lost it"))));
                }
                frame::CALLERS => self.cadence.callers = header.tag as usize,
                frame::ALIVE => {}
                _ => return Err(frame::unexpected(header)),
            }
            Ok(())
        })?;
        if self.link.outbound().unsent_bytes() > UNSENT_BYTES_MAX {
            return Err(broken(
                self.link.address(),
                format_args!("over {UNSENT_BYTES_MAX} bytes were not taken"),
            ));
        }
        self.link.watch(SILENCE_LIMIT, !self.outstanding.is_empty(), looked)
    }
}
