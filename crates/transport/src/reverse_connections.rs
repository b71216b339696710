//! Reverse connections, which let a bridge reach an agent that takes no new links, where the cluster cannot do without its node.
//!
//! That agent *calls back* the members whose [knocks](crate::relay::knocks) it has missed. It proves itself, says its
//! address, and waits. A bridge takes such a connection in place of opening one. From there on all is as if the bridge had
//! called: the whole handshake follows, TLS included.

use crate::Secret;
use crate::ferry::{DESTINATION_WORDS, encode_destination};
use crate::frame;
use crate::handshake::Purpose;
use crate::link::Link;
use crate::paths::timing::SILENCE_LIMIT;
use crate::waker::{Readiness, lock, wait_for};
use rustix::event::{PollFd, PollFlags};
use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use zerocopy::IntoBytes;

/// Several clients may ask one member for a bridge at once. Each call that is taken is followed by another.
const CALLS_PER_MEMBER: usize = 4;
/// An agent keeps only the latest calls.
const WAITING_MAX: usize = 4 * CALLS_PER_MEMBER;
/// The pause after a call that has failed.
const REST: Duration = Duration::from_millis(500);

/// The calls that an agent has had, which wait for its bridges.
#[derive(Clone, Debug, Default)]
pub struct Waiting(Arc<Mutex<VecDeque<TcpStream>>>);

impl Waiting {
    pub fn add(&self, stream: TcpStream) {
        let mut streams = lock(&self.0);
        streams.truncate(WAITING_MAX - 1);
        streams.push_front(stream);
    }

    /// A connection to `address`, if that has called and not hung up.
    pub fn take(&self, address: SocketAddr) -> Option<TcpStream> {
        let mut streams = lock(&self.0);
        let hang_ups = streams.iter().map(|stream| PollFd::new(stream, PollFlags::RDHUP));
        let mut hang_ups = wait_for(hang_ups, Duration::ZERO);
        streams.retain(|_| !hang_ups.next().unwrap_or_default().readable);
        let (wanted, mut said) = (encode_destination(address), [0; 8 * DESTINATION_WORDS]);
        let index = streams.iter().position(|stream| {
            stream.peek(&mut said).is_ok_and(|bytes| said[..bytes] == *wanted.as_bytes())
        })?;
        streams.remove(index).filter(|mut stream| stream.read_exact(&mut said).is_ok())
    }
}

/// The calls that an agent makes.
pub struct ReverseConnections {
    secret: Secret,
    own_address: SocketAddr,
    calls: Vec<(SocketAddr, Call)>,
}

enum Call {
    /// Until then.
    Resting(Instant),
    /// It is given up then.
    Ringing(Box<Link>, Instant),
    Waiting(TcpStream),
}

impl ReverseConnections {
    pub fn new(secret: Secret, own_address: SocketAddr) -> ReverseConnections {
        // The link that comes by it has TLS of its own.
        ReverseConnections { secret: secret.with_tls(false), own_address, calls: Vec::new() }
    }

    pub fn set_members(&mut self, members: &[SocketAddr]) {
        self.calls.retain(|(member, _)| members.contains(member));
        for &member in members {
            if self.calls.iter().all(|&(called, _)| called != member) {
                self.calls.extend([(); CALLS_PER_MEMBER].map(|()| (member, Call::Resting(Instant::now()))));
            }
        }
    }

    /// When [`turn`](Self::turn) has something to do, whatever its sockets say.
    pub fn next_due(&self) -> Option<Instant> {
        let due = |call: &Call| match *call {
            Call::Resting(moment) | Call::Ringing(_, moment) => Some(moment),
            Call::Waiting(_) => None,
        };
        self.calls.iter().filter_map(|(_, call)| due(call)).min()
    }

    pub fn interests(&self) -> impl Iterator<Item = PollFd<'_>> {
        self.calls.iter().filter_map(|(_, call)| match call {
            Call::Resting(_) => None,
            Call::Ringing(link, _) => Some(link.interest()),
            Call::Waiting(stream) => Some(PollFd::new(stream, PollFlags::IN)),
        })
    }

    /// Acts on what a wait found for each of the [`interests`](Self::interests). It returns the connections that bridges
    /// have taken, each with its member.
    pub fn turn(&mut self, mut next: impl FnMut() -> Readiness) -> Vec<(TcpStream, SocketAddr)> {
        let (now, mut taken) = (Instant::now(), Vec::new());
        for (member, call) in &mut self.calls {
            let successor = match std::mem::replace(call, Call::Resting(now + REST)) {
                Call::Resting(until) if now < until => Some(Call::Resting(until)),
                Call::Resting(_) => Call::begin(*member, &self.secret, now),
                Call::Ringing(link, limit) => Call::ring(link, limit, next(), self.own_address),
                Call::Waiting(stream) if !next().readable => Some(Call::Waiting(stream)),
                Call::Waiting(stream) if matches!(stream.peek(&mut [0]), Ok(1)) => {
                    taken.push((stream, *member));
                    Call::begin(*member, &self.secret, now)
                }
                Call::Waiting(_) => None,
            };
            successor.into_iter().for_each(|successor| *call = successor);
        }
        taken
    }
}

impl Call {
    fn begin(member: SocketAddr, secret: &Secret, now: Instant) -> Option<Call> {
        let mut link = Link::open(member, secret, Purpose::Reverse).ok()?;
        link.send();
        Some(Call::Ringing(Box::new(link), now + SILENCE_LIMIT))
    }

    fn ring(mut link: Box<Link>, limit: Instant, readiness: Readiness, caller: SocketAddr) -> Option<Call> {
        link.turn(readiness, |header, _| Err(frame::unexpected(header))).ok()?;
        if !link.is_established() {
            return (Instant::now() < limit).then_some(Call::Ringing(link, limit));
        }
        // A socket that has been sent so little takes these few bytes whole.
        let mut stream = link.into_stream();
        stream.write_all(encode_destination(caller).as_bytes()).ok()?;
        Some(Call::Waiting(stream))
    }
}
