//! A non-blocking socket with a buffer of frames each way.
//!
//! The buffers hold words and are seen as bytes only by the kernel, so frames are parsed and responses
//! are built where they lie. A buffer is zeroed only when it grows.

mod inbound;
mod outbound;
mod ring;

pub use inbound::Inbound;
pub use outbound::{Outbound, Packing};
pub use ring::Ring;

use crate::checksum::Place;
use crate::frame;
use crate::socket::{Socket, unless_blocked};
use crate::tls::Tls;
use farline_verbs::Fault;
use rustix::event::{PollFd, PollFlags};
use std::io::{self, Write};
use std::time::{Duration, Instant};

/// How often an endpoint hears that a long frame is still arriving. A relay would seem late at 100 ms.
const ARRIVING_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct Connection {
    pub socket: Socket,
    pub inbound: Inbound,
    pub outbound: Outbound,
    /// The socket took less than it was offered, and has not been writable since.
    pub blocked: bool,
    pub tls: Option<Box<Tls>>,
    wire_bytes: u64,
    /// How many frames had been taken when bytes last came. If those completed none, since when the other
    /// side has not been told.
    arriving: Option<(u64, Option<Instant>)>,
}

impl Connection {
    pub fn new(socket: impl Into<Socket>) -> Connection {
        let (inbound, outbound) = Default::default();
        Connection {
            socket: socket.into(),
            inbound,
            outbound,
            blocked: false,
            tls: None,
            wire_bytes: 0,
            arriving: None,
        }
    }

    /// Makes it an end of a local link, with the rings that lead out and in, or no longer.
    pub fn set_rings(&mut self, rings: Option<[Ring; 2]>) {
        (self.outbound.ring, self.inbound.ring) = rings.map(Into::into).unzip();
    }

    /// Says where the count of frames starts each way, before any is sent or taken.
    pub fn count_from(&mut self, outbound: Place, inbound: Place) {
        (self.outbound.place, self.inbound.place) = (outbound, inbound);
    }

    /// Reads once, and says whether the socket may hold more. Whole frames must have been taken.
    pub fn receive(&mut self) -> io::Result<bool> {
        let was_shaking_hands = self.is_shaking_hands();
        let (bytes, filled) = match &mut self.tls {
            None => self.inbound.fill(&self.socket)?,
            Some(tls) => tls.receive(&self.socket, &mut self.inbound)?,
        };
        self.wire_bytes += bytes as u64;
        if bytes == 0 {
            self.socket.discard_queued_error();
        }
        if was_shaking_hands {
            self.send()?;
        }
        Ok(filled)
    }

    /// Offers the socket everything unsent in one write, and returns how many bytes it took.
    pub fn send(&mut self) -> io::Result<usize> {
        // Whoever sends packed frames is answered in kind.
        let packs = self.outbound.packs || self.inbound.has_unpacked();
        self.outbound.finish(match self.tls {
            _ if !packs => Packing::None,
            None => Packing::Tight,
            Some(_) => Packing::Rounded,
        });
        if let Some(tls) = &mut self.tls {
            let bytes = tls.send(&self.socket, &mut self.outbound)?;
            self.blocked = tls.has_unsent();
            self.wire_bytes += bytes as u64;
            return Ok(bytes);
        }
        if self.outbound.unsent_bytes() == 0 {
            return Ok(0);
        }
        let bytes = unless_blocked(|| (&self.socket).write(self.outbound.unsent()))?.unwrap_or(0);
        self.outbound.advance(bytes);
        self.blocked = self.outbound.unsent_bytes() > 0;
        self.wire_bytes += bytes as u64;
        Ok(bytes)
    }

    /// As [`receive`](Self::receive), for the end that was called. A ping would wait behind a long frame, so
    /// this says unasked that the frame is arriving, and a slow link is not taken for one that has stalled.
    pub fn receive_as_called(&mut self) -> io::Result<bool> {
        let (frames, wire_bytes) = (self.inbound.frames_taken, self.wire_bytes);
        let was_shaking_hands = self.is_shaking_hands();
        let more = self.receive()?;
        match &mut self.arriving {
            _ if self.wire_bytes == wire_bytes || was_shaking_hands => {}
            Some((before, untold_since)) if *before == frames => {
                let now = Instant::now();
                if now >= *untold_since.get_or_insert(now) + ARRIVING_INTERVAL {
                    *untold_since = Some(now);
                    self.outbound.push_alive();
                }
            }
            arriving => *arriving = Some((frames, None)),
        }
        Ok(more)
    }

    /// Whether frames must wait for TLS to finish its handshake.
    pub fn is_shaking_hands(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.is_shaking_hands())
    }

    /// Tells the other side why the connection is about to be dropped, if the socket has room.
    pub fn send_closing(&mut self, fault: &Fault) {
        self.outbound.push_fault(frame::header(frame::CLOSING, 0, 0), fault);
        let _ = self.send();
    }

    /// For a connection that is ending. If the reason is damage, this logs it and returns true.
    pub fn log_damage(&self) -> bool {
        let Some(damage) = &self.inbound.damage else { return false };
        let [here, there] = self.socket.ends();
        tracing::warn!(%here, %there, "closing a link: {damage}");
        true
    }

    /// What [`take_wire_bytes`](Self::take_wire_bytes) would return.
    pub fn wire_bytes(&self) -> u64 {
        self.wire_bytes
    }

    /// The bytes received and sent since the last call.
    pub fn take_wire_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.wire_bytes)
    }

    pub fn interest(&self) -> PollFd<'_> {
        let mut flags = PollFlags::IN;
        flags.set(PollFlags::OUT, self.blocked);
        PollFd::new(&self.socket, flags)
    }
}
