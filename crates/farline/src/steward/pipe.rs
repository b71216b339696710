//! A *pipe*: a local socket between a worker and a steward, whose ends have proved the cluster's secret to each other.
//!
//! ```text
//! worker    its nonce
//! steward   its nonce, its proof
//! worker    its proof, and then messages
//! ```
//!
//! What has been written to such a socket lies in its reader's queue, whatever then becomes of the writer. Rule S2 rests on that.

use farline_protocol::model::ids::NodeId;
use farline_protocol::wire::steward::{self, Duty, MESSAGE_WORDS_MAX, Mail};
use farline_protocol::wire::version::PROTOCOL;
use farline_transport::Secret;
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};
use std::io;
use std::os::fd::OwnedFd;
use zerocopy::IntoBytes;

/// What a socket is asked to hold. The kernel may allow less.
const SOCKET_BYTES: usize = 4 << 20;
/// The least room that a read is given.
const READ_WORDS: usize = 1 << 13;
/// No message of the handshake is longer.
const GREETING_WORDS_MAX: usize = 16;
/// A buffer that has grown beyond this is given back once it is empty.
const KEPT_WORDS_MAX: usize = 1 << 18;

/// One steward of one life of a node.
#[derive(Clone)]
pub struct Door {
    pub secret: Secret,
    pub node: NodeId,
    pub duty: Duty,
}

impl Door {
    fn sign(&self, words: &str) -> [u64; 4] {
        self.secret.sign(&format!("steward {PROTOCOL} {} {:?} {words}", self.node, self.duty))
    }

    /// It is no file, and nobody can guess it before the node has taken it.
    fn address(&self) -> io::Result<SocketAddrUnix> {
        let name = format!("farline-steward-{:016x}", self.sign("address")[0]);
        Ok(SocketAddrUnix::new_abstract_name(name.as_bytes())?)
    }

    pub fn listen(&self) -> io::Result<OwnedFd> {
        let socket = new_socket()?;
        net::bind(&socket, &self.address()?)?;
        net::listen(&socket, 1024)?;
        Ok(socket)
    }
}

const SOCKET_FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);

fn new_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SOCKET_FLAGS, None)?)
}

type Nonce = [u64; 2];

#[derive(Serialize, Deserialize)]
struct Greeting {
    nonce: Nonce,
    proof: [u64; 4],
}

/// What an end waits for.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    WorkersNonce,
    StewardsProof,
    WorkersProof(Nonce),
    Messages,
}

/// What has come through a pipe.
pub enum Arrival<'a> {
    /// The other end has proved the secret.
    Proof,
    Message(&'a [u64]),
}

pub struct Pipe {
    pub socket: OwnedFd,
    door: Door,
    nonce: Nonce,
    stage: Stage,
    inbound: Vec<u64>,
    received_bytes: usize,
    outbound: Vec<u64>,
    sent_bytes: usize,
}

impl Pipe {
    /// The worker's end.
    pub fn call(door: Door) -> io::Result<Pipe> {
        let socket = new_socket()?;
        net::connect(&socket, &door.address()?)?;
        let mut pipe = Pipe::new(socket, door, Stage::StewardsProof);
        pipe.greet([0; 4]);
        Ok(pipe)
    }

    /// The steward's end.
    pub fn accept(listener: &OwnedFd, door: &Door) -> io::Result<Pipe> {
        Ok(Pipe::new(net::accept_with(listener, SOCKET_FLAGS)?, door.clone(), Stage::WorkersNonce))
    }

    fn new(socket: OwnedFd, door: Door, stage: Stage) -> Pipe {
        // With less room, the steward only has to write more often.
        let _ = net::sockopt::set_socket_send_buffer_size(&socket, SOCKET_BYTES);
        let (nonce, (inbound, outbound)) = ([(); 2].map(|()| crate::random::draw()), Default::default());
        Pipe { socket, door, nonce, stage, inbound, received_bytes: 0, outbound, sent_bytes: 0 }
    }

    pub fn node(&self) -> NodeId {
        self.door.node
    }

    pub fn is_proved(&self) -> bool {
        self.stage == Stage::Messages
    }

    fn greet(&mut self, proof: [u64; 4]) {
        let mut mail = Mail::default();
        self.send(mail.push(&Greeting { nonce: self.nonce, proof }));
    }

    /// Writes what it can, and returns how many words are left. If the other end has closed, the next read says so.
    pub fn send(&mut self, mail: &mut Mail) -> usize {
        mail.move_to(&mut self.outbound);
        while self.is_blocked() {
            match net::send(&self.socket, &self.outbound.as_bytes()[self.sent_bytes..], SendFlags::NOSIGNAL) {
                Ok(bytes) => self.sent_bytes += bytes,
                Err(Errno::INTR) => {}
                Err(Errno::PIPE | Errno::CONNRESET) => self.sent_bytes = 8 * self.outbound.len(),
                Err(_) => break,
            }
        }
        let sent_words = self.sent_bytes / 8;
        if 2 * sent_words >= self.outbound.len() {
            self.outbound.drain(..sent_words);
            self.sent_bytes %= 8;
            self.outbound.shrink_to(KEPT_WORDS_MAX);
        }
        self.outbound.len() - self.sent_bytes / 8
    }

    pub fn is_blocked(&self) -> bool {
        self.sent_bytes < 8 * self.outbound.len()
    }

    pub fn interest(&self) -> PollFd<'_> {
        PollFd::new(
            &self.socket,
            if self.is_blocked() { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN },
        )
    }

    /// Reads once, and gives `take` what is then whole. Returns whether there may be more. After an error nothing more will come.
    pub fn receive(
        &mut self,
        mut take: impl FnMut(Arrival) -> Result<(), &'static str>,
    ) -> Result<bool, &'static str> {
        let words_max = if self.is_proved() { MESSAGE_WORDS_MAX } else { GREETING_WORDS_MAX };
        let awaited = self
            .inbound
            .first()
            .filter(|_| self.received_bytes >= 8)
            .map_or(0, |&it| steward::message_words(it));
        if awaited > words_max {
            return Err("a message is too long");
        }
        self.inbound
            .resize(self.inbound.len().min(KEPT_WORDS_MAX).max(awaited + READ_WORDS.min(words_max)), 0);
        let room = &mut self.inbound.as_mut_bytes()[self.received_bytes..];
        match net::recv(&self.socket, room, RecvFlags::empty()) {
            Ok((0, _)) | Err(Errno::CONNRESET) => return Err("it has closed"),
            Ok((bytes, _)) => self.received_bytes += bytes,
            Err(error) => return Ok(error == Errno::INTR),
        }
        let (was_full, mut start) = (self.received_bytes == 8 * self.inbound.len(), 0);
        while let rest @ [first, ..] = &self.inbound[start..self.received_bytes / 8]
            && let Some(message) = rest.get(..steward::message_words(*first))
        {
            start += message.len();
            if self.is_proved() {
                take(Arrival::Message(message))?;
            } else if self.shake_hands(steward::open(message).ok_or("its greeting is malformed")?.0)? {
                take(Arrival::Proof)?;
            }
        }
        self.inbound.as_mut_bytes().copy_within(8 * start..self.received_bytes, 0);
        self.received_bytes -= 8 * start;
        if was_full && self.is_proved() && self.inbound.len() < KEPT_WORDS_MAX {
            self.inbound.resize(2 * self.inbound.len(), 0);
        }
        Ok(true)
    }

    /// Returns whether that was the last step.
    fn shake_hands(&mut self, Greeting { nonce, proof }: Greeting) -> Result<bool, &'static str> {
        let (door, own) = (self.door.clone(), self.nonce);
        let proof_of = |prover: &str, nonces: [Nonce; 2]| door.sign(&format!("{prover} {nonces:?}"));
        let check = |expected: [u64; 4]| {
            let difference =
                proof.iter().zip(expected).fold(0, |all, (given, expected)| all | (given ^ expected));
            if difference == 0 { Ok(Stage::Messages) } else { Err("it does not know the secret") }
        };
        self.stage = match self.stage {
            Stage::WorkersNonce => {
                self.greet(proof_of("steward", [nonce, own]));
                Stage::WorkersProof(nonce)
            }
            Stage::StewardsProof => {
                let next = check(proof_of("steward", [own, nonce]))?;
                self.greet(proof_of("worker", [own, nonce]));
                next
            }
            Stage::WorkersProof(workers) => check(proof_of("worker", [workers, own]))?,
            Stage::Messages => unreachable!("the handshake is over"),
        };
        Ok(self.is_proved())
    }
}
