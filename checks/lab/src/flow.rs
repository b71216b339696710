//! One direction of a connection through a gate, and the wire that says what becomes of its bytes.

use mio::net::TcpStream;
use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::time::{Duration, Instant};

/// How many pieces may be on their way at once.
const PIECES_MAX: usize = 4096;
/// How soon that which is held finds that its way is clear.
pub(crate) const HOLD_INTERVAL: Duration = Duration::from_millis(5);

/// A direction of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// From the caller.
    ToNode,
    /// From the node.
    ToCaller,
}

/// What becomes of the bytes of one connection.
pub trait Wire: Send + 'static {
    /// While it is, nothing arrives that way, not even the stream's end. What was sent arrives afterwards.
    fn is_held(&self, _way: Way) -> bool {
        false
    }

    /// Is shown each piece as it sets out, and may change it. With `None` it is lost, and the connection with it.
    fn carry(&self, _way: Way, _piece: &mut [u8]) -> Option<Delay> {
        Some(Delay::default())
    }
}

/// How long a piece takes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delay {
    /// The next piece waits for this long too.
    pub sending: Duration,
    /// This follows, and holds up no other piece.
    pub latency: Duration,
}

pub(crate) struct Flow {
    way: Way,
    /// Each with the time at which it arrives. No bytes stand for the end of the stream.
    pieces: VecDeque<(Instant, Vec<u8>)>,
    busy_until: Instant,
    has_taken_end: bool,
}

/// When a flow is to be pumped again, if neither of its streams has news before.
pub(crate) enum Next {
    AtOnce,
    At(Instant),
    Never,
}

impl Flow {
    pub fn new(way: Way) -> Flow {
        Flow { way, pieces: VecDeque::new(), busy_until: Instant::now(), has_taken_end: false }
    }

    pub fn has_ended(&self) -> bool {
        self.has_taken_end && self.pieces.is_empty()
    }

    /// Passes on what has arrived, and takes at most one piece more, so that a busy flow holds up no other.
    pub fn pump(&mut self, [source, sink]: [&TcpStream; 2], wire: &impl Wire, buffer: &mut [u8]) -> Next {
        // Behind a piece that is stuck it takes no more, so that the sender feels it, as on a real network.
        if let Err(next) = self.give(sink, wire) {
            return next;
        }
        let is_busy = self.busy_until > Instant::now();
        let has_room = !self.has_taken_end && self.pieces.len() < PIECES_MAX;
        if has_room && !is_busy && self.take(source, wire, buffer) {
            return self.give(sink, wire).err().unwrap_or(Next::AtOnce);
        }
        let arrival = self.pieces.front().map(|&(due, _)| due);
        arrival.into_iter().chain(is_busy.then_some(self.busy_until)).min().map_or(Next::Never, Next::At)
    }

    /// Says whether there was anything to take.
    fn take(&mut self, mut source: &TcpStream, wire: &impl Wire, buffer: &mut [u8]) -> bool {
        let piece = match source.read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
            read => &mut buffer[..read.unwrap_or(0)],
        };
        if !piece.is_empty()
            && let Some(Delay { sending, latency }) = wire.carry(self.way, piece)
        {
            self.busy_until = Instant::now() + sending;
            self.pieces.push_back((self.busy_until + latency, piece.to_vec()));
        } else {
            self.pieces.push_back((Instant::now(), Vec::new()));
            self.has_taken_end = true;
        }
        true
    }

    /// Fails if a piece that is due cannot be passed on.
    fn give(&mut self, mut sink: &TcpStream, wire: &impl Wire) -> Result<(), Next> {
        while let Some((_, bytes)) = self.pieces.front_mut().filter(|(due, _)| *due <= Instant::now()) {
            if wire.is_held(self.way) {
                return Err(Next::At(Instant::now() + HOLD_INTERVAL));
            }
            // After the end, the other direction reads its own.
            let written =
                if bytes.is_empty() { sink.shutdown(Shutdown::Both).map(|()| 0) } else { sink.write(bytes) };
            match written {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(Next::Never),
                Ok(length) if length < bytes.len() => drop(bytes.drain(..length)),
                // If the sink has gone, the other direction finds that out and tells the source.
                _ => drop(self.pieces.pop_front()),
            }
        }
        Ok(())
    }
}
