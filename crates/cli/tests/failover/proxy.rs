//! A proxy in front of a node, which tests make slow or cut.
//!
//! One thread carries all of a node's links. A thread for each link would have its stack mapped and unmapped at every
//! call. On a busy host that holds the lock on this process's memory for seconds, and so pauses the clients of all tests.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use farline_admin::local::Site;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const PIECE_BYTES_MAX: usize = 1 << 16;
/// How many pieces may be on their way over one link.
const PIECES_MAX: usize = 4096;
/// How soon a link finds that its cut has healed.
const CUT_INTERVAL: Duration = Duration::from_millis(20);

/// What becomes of the bytes of one link.
pub trait Wire {
    /// While it is, nothing that the caller sends reaches the node.
    fn is_cut(&self) -> bool {
        false
    }

    /// For a piece of the node's responses. With `None` it is lost, and the link with it.
    fn delay(&self, _piece: &[u8]) -> Option<Delay> {
        Some(Delay::default())
    }
}

#[derive(Default)]
pub struct Delay {
    /// The next piece waits for this long too.
    pub sending: Duration,
    /// This follows, and holds up no other piece.
    pub latency: Duration,
}

/// A place for a node that others reach through a proxy. `admit` is given the machines of the caller and of the node.
/// A call that it gives no wire is never answered.
pub fn site<W: Wire>(admit: impl Fn(IpAddr, IpAddr) -> Option<W> + Send + 'static) -> Site {
    // An address of the test's own, so that no other process takes the port before the node does.
    let host = Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
    let listeners = [(); 2].map(|()| TcpListener::bind((host, 0)).unwrap());
    let [listen, advertise] = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
    let [_, front] = listeners;
    front.set_nonblocking(true).unwrap();
    thread::spawn(move || serve(&front, listen, admit));
    Site { listen: Some(listen), advertise: Some(advertise), ..Site::default() }
}

fn serve<W: Wire>(front: &TcpListener, node: SocketAddr, admit: impl Fn(IpAddr, IpAddr) -> Option<W>) {
    let (mut links, mut unanswered) = (Vec::new(), Vec::<TcpStream>::new());
    let mut buffer = vec![0; PIECE_BYTES_MAX];
    loop {
        let has_callers = wait(front, &mut links);
        links.retain_mut(|link| link.carry(&mut buffer));
        // One call in a turn, so that a flood of them holds up no open link.
        if has_callers && let Ok((near, caller)) = front.accept() {
            unanswered.retain(|mut near| would_block(&io::copy(&mut near, &mut io::sink())));
            near.set_nonblocking(true).unwrap();
            match admit(caller.ip(), node.ip()) {
                Some(wire) => links.extend(Link::open(near, node, wire)),
                None => unanswered.push(near),
            }
        }
    }
}

/// Sleeps until there is something to do. It notes which streams can be read, and says whether somebody calls.
fn wait<W: Wire>(front: &TcpListener, links: &mut [Link<W>]) -> bool {
    let now = Instant::now();
    let (mut sockets, mut readers) = (vec![PollFd::new(front, PollFlags::IN)], Vec::new());
    let mut alarms = Vec::new();
    for Link { streams, flows, .. } in links {
        for (from, flow) in flows.iter_mut().enumerate() {
            match flow.pieces.front() {
                Some(&(due, _)) if due > now => alarms.push(due),
                Some(_) if flow.is_cut => alarms.push(now + CUT_INTERVAL),
                Some(_) => sockets.push(PollFd::new(&streams[1 - from], PollFlags::OUT)),
                None => {}
            }
            if flow.busy_until > now {
                alarms.push(flow.busy_until);
            } else if flow.takes_more() {
                readers.push((sockets.len(), &mut flow.is_readable));
                sockets.push(PollFd::new(&streams[from], PollFlags::IN));
            }
        }
    }
    let timeout = alarms.into_iter().min().map(|alarm| Timespec::try_from(alarm - now).unwrap());
    let _ = poll(&mut sockets, timeout.as_ref());
    readers.into_iter().for_each(|(index, is_readable)| *is_readable = !sockets[index].revents().is_empty());
    !sockets[0].revents().is_empty()
}

fn would_block<T>(result: &io::Result<T>) -> bool {
    matches!(result, Err(error) if error.kind() == ErrorKind::WouldBlock)
}

struct Link<W> {
    wire: W,
    /// To the caller, and to the node.
    streams: [TcpStream; 2],
    /// From the caller, and from the node.
    flows: [Flow; 2],
}

impl<W: Wire> Link<W> {
    fn open(near: TcpStream, node: SocketAddr, wire: W) -> io::Result<Link<W>> {
        let streams = [near, TcpStream::connect(node)?];
        streams.iter().try_for_each(|stream| stream.set_nodelay(true).and(stream.set_nonblocking(true)))?;
        Ok(Link { wire, streams, flows: [Flow::new(), Flow::new()] })
    }

    /// Says whether the link is still open.
    fn carry(&mut self, buffer: &mut [u8]) -> bool {
        let ([near, far], [requests, responses]) = (&self.streams, &mut self.flows);
        requests.take(near, buffer, |_| Some(Delay::default()));
        responses.take(far, buffer, |piece| self.wire.delay(piece));
        requests.is_cut = !requests.pieces.is_empty() && self.wire.is_cut();
        requests.give(far);
        responses.give(near);
        !(requests.is_closed && responses.is_closed)
    }
}

/// One direction of a link.
struct Flow {
    /// Each with the time at which it arrives.
    pieces: VecDeque<(Instant, Vec<u8>)>,
    busy_until: Instant,
    is_readable: bool,
    is_cut: bool,
    /// No piece follows those that it has.
    has_ended: bool,
    is_closed: bool,
}

impl Flow {
    fn new() -> Flow {
        Flow {
            pieces: VecDeque::new(),
            busy_until: Instant::now(),
            is_readable: false,
            is_cut: false,
            has_ended: false,
            is_closed: false,
        }
    }

    fn takes_more(&self) -> bool {
        !self.has_ended && !self.is_cut && self.pieces.len() < PIECES_MAX
    }

    fn take(&mut self, mut from: &TcpStream, buffer: &mut [u8], delay: impl Fn(&[u8]) -> Option<Delay>) {
        if !std::mem::take(&mut self.is_readable) {
            return;
        }
        match from.read(buffer) {
            Ok(length @ 1..) if let Some(Delay { sending, latency }) = delay(&buffer[..length]) => {
                self.busy_until = Instant::now() + sending;
                self.pieces.push_back((self.busy_until + latency, buffer[..length].to_vec()));
            }
            result => self.has_ended = !would_block(&result),
        }
    }

    fn give(&mut self, mut to: &TcpStream) {
        while let Some((due, bytes)) = self.pieces.front_mut() {
            if self.is_cut || *due > Instant::now() {
                return;
            }
            match to.write(bytes) {
                Ok(length) if length == bytes.len() => drop(self.pieces.pop_front()),
                Ok(length) => drop(bytes.drain(..length)),
                result if would_block(&result) => return,
                Err(_) => (self.pieces, self.has_ended) = (VecDeque::new(), true),
            }
        }
        if self.has_ended && !self.is_closed {
            // The other direction then reads its end.
            let _ = to.shutdown(Shutdown::Both);
            self.is_closed = true;
        }
    }
}
