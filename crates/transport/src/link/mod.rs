//! The calling end of a link, which never blocks. This file moves its frames. `opening` connects and shakes hands,
//! `trial` shows that its path carries data, and `watching` notices silence and stalls.

mod opening;
mod trial;
mod watching;

pub use opening::connect;

use crate::connection::{Connection, Outbound};
use crate::handshake::{HANDSHAKE_LIMIT, Purpose};
use crate::machine::CallPacer;
use crate::paths::Path;
use crate::paths::crawl_detector::CrawlDetector;
use crate::paths::stall_detector::StallDetector;
use crate::paths::timing::SILENCE_LIMIT;
use crate::socket::unless_blocked;
use crate::waker::Readiness;
use crate::{Secret, frame};
use farline_verbs::Fault;
use farline_verbs::outbox::Header;
use opening::Handshake;
use rustix::event::PollFd;
use std::fmt::Display;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Instant;
use zerocopy::IntoBytes;

/// Keeps one busy link from holding up the others.
const READS_PER_TURN_MAX: usize = 16;

#[derive(Debug)]
pub struct Link {
    address: SocketAddr,
    /// The agent over which it goes, if it is not direct. The connection and the handshake are with that one.
    bridge: Option<SocketAddr>,
    /// Whether its connection goes by a client's [ferry](crate::ferry), or is a call back. The handshake is with the agent all the same.
    is_ferried: bool,
    secret: Secret,
    purpose: Purpose,
    opened: Instant,
    connection: Connection,
    handshake: Option<Handshake>,
    /// Says when it may call, or open a standby, and is told when the agent answers.
    pacer: CallPacer,
    /// Whether it waits for its turn to call. Its socket is not connected meanwhile, and nobody waits on that.
    is_held: bool,
    /// Since when the next move has been the other side's.
    silent_since: Option<Instant>,
    /// Ends with any byte that moves, though a pong breaks no silence: it says nothing of the node.
    stall_detector: Option<StallDetector>,
    standby: Option<Box<Link>>,
    crawl_detector: CrawlDetector,
    /// Whether it has passed its [`Trial`].
    has_echoed: bool,
    proved: Option<Instant>,
    /// If its peer is judged by it, from when a stall is looked into in haste.
    hasty_from: Option<Instant>,
    /// While this is set, the response to an RPC breaks no silence: the RPC may be far older than the
    /// requests, and so says nothing of the way out.
    pub awaits_requests: bool,
    /// Reported only once all has been read, because the other side may have said why it closed.
    send_error: Option<io::Error>,
}

impl Link {
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn path(&self) -> Path {
        self.bridge.map_or(if self.is_ferried { Path::Ferry } else { Path::Direct }, Path::Bridge)
    }

    pub fn into_stream(self) -> TcpStream {
        self.connection.socket.into()
    }

    pub fn purpose(&self) -> Purpose {
        self.purpose
    }

    pub fn outbound(&mut self) -> &mut Outbound {
        &mut self.connection.outbound
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub fn interest(&self) -> PollFd<'_> {
        self.connection.interest()
    }

    /// The same for a link that may be [held](Self::hold).
    pub fn interest_unless_held(&self) -> Option<PollFd<'_>> {
        (!self.is_held).then(|| self.interest())
    }

    /// What a wait found for that.
    pub fn readiness(&self, next: impl FnOnce() -> Readiness) -> Readiness {
        if self.is_held { Readiness::default() } else { next() }
    }

    pub fn take_wire_bytes(&mut self) -> u64 {
        self.connection.take_wire_bytes()
    }

    /// Whether [`send`](Self::send) would write anything.
    pub fn can_send(&self) -> bool {
        let has_more = match &self.handshake {
            Some(handshake) => !handshake.hello_sent,
            None => self.connection.outbound.unsent_bytes() > 0 && !self.connection.is_shaking_hands(),
        };
        has_more && !self.is_held && !self.connection.blocked && self.send_error.is_none()
    }

    /// Sends all that is queued in one write, as far as the socket takes it.
    pub fn send(&mut self) {
        if self.can_send() {
            self.write();
        }
    }

    /// Says whether the socket took anything.
    fn write(&mut self) -> bool {
        let written = match &mut self.handshake {
            None => self
                .connection
                .send()
                .inspect(|&bytes| self.crawl_detector.count(bytes))
                .map(|bytes| bytes > 0),
            // A socket that has just connected takes so few bytes whole.
            Some(handshake) => {
                unless_blocked(|| (&self.connection.socket).write(handshake.hello.0.as_bytes()))
                    .map(|bytes| bytes.is_some())
                    .inspect(|&sent| (handshake.hello_sent, self.connection.blocked) = (sent, !sent))
            }
        };
        written.unwrap_or_else(|error| {
            self.send_error.get_or_insert(error);
            false
        })
    }

    /// Acts on what a wait found, and passes on every frame that has arrived.
    pub fn turn(
        &mut self,
        readiness: Readiness,
        mut on_frame: impl FnMut(Header, &[u64]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        if self.is_held {
            return self.call_if_due();
        }
        if self.handshake.as_ref().is_some_and(|it| it.started.elapsed() > HANDSHAKE_LIMIT - SILENCE_LIMIT) {
            // This process was away, and the agent may have given up on it.
            return self.call_again();
        }
        if readiness.writable && self.write() {
            // The other side made room, and may be waiting for the rest of a frame.
            self.silent_since = None;
            self.end_stall_detection();
        }
        if readiness.readable {
            for _ in 0..READS_PER_TURN_MAX {
                match self.receive(&mut on_frame) {
                    Ok(true) => {}
                    Ok(false) => break,
                    // Anybody on this machine may have taken the socket's name.
                    Err(_) if self.is_calling_locally() => return self.call_by_tcp(),
                    Err(fault) => {
                        self.report_damage();
                        return Err(fault);
                    }
                }
            }
        }
        Ok(())
    }

    /// The agent counts damage in both directions, since a client has no metrics.
    fn report_damage(&mut self) {
        if self.connection.log_damage() {
            // What has not left yet never will, since its link is broken.
            self.connection.outbound.forget_fresh();
            self.connection.outbound.push(frame::header(frame::DAMAGED, 0, 0), &[]);
            self.write();
        }
    }

    /// Reads once, and says whether there may be more.
    fn receive(
        &mut self,
        on_frame: &mut impl FnMut(Header, &[u64]) -> Result<(), Fault>,
    ) -> Result<bool, Fault> {
        let address = self.address;
        let wire_bytes = self.connection.wire_bytes();
        let more = self
            .connection
            .receive()
            .map_err(|error| broken(address, self.send_error.take().unwrap_or(error)))?;
        let (mut breaks_silence, mut has_pong, awaits_requests) = (None, false, self.awaits_requests);
        let mut on_frame = |header: Header, body: &[u64]| {
            let is_pong = header.kind == frame::PONG;
            has_pong |= is_pong;
            *breaks_silence.get_or_insert(false) |= !(is_pong
                || matches!(header.kind, frame::ECHO | frame::CALLERS)
                || (awaits_requests && header.kind == frame::RPC_RESPONSE));
            if is_pong { Ok(()) } else { on_frame(header, body) }
        };
        let come_bytes = (self.connection.wire_bytes() - wire_bytes) as usize;
        self.take_frames(&mut on_frame).map_err(|fault| match fault {
            Fault::Denied(why) => Fault::Denied(format!("{address}: {why}")),
            Fault::Broken(why) | Fault::Busy(why) => broken(address, why),
            // Other requests on the link may have been carried out, which only `Broken` allows for.
            other => broken(address, other),
        })?;
        self.crawl_detector.count(come_bytes);
        if has_pong {
            self.crawl_detector.reset();
        }
        // Whoever has yet to prove itself gains no time by dribbling.
        if come_bytes > 0 && self.handshake.is_none() {
            self.silent_since.take_if(|_| breaks_silence != Some(false));
            self.end_stall_detection();
        }
        Ok(more && self.handshake.is_none())
    }

    fn take_frames(
        &mut self,
        on_frame: &mut impl FnMut(Header, &[u64]) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        self.take_challenge()?;
        while self.handshake.is_none()
            && let Some((header, body)) = self.connection.inbound.next_frame()?
        {
            if header.kind == frame::CLOSING {
                return Err(frame::decode_fault(header, body));
            }
            on_frame(header, body)?;
        }
        Ok(())
    }
}

pub fn broken(address: SocketAddr, why: impl Display) -> Fault {
    Fault::Broken(format!("{address}: {why}"))
}
