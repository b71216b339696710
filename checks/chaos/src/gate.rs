//! A gate: the proxy that passes real connections on to one node, as far as the [`Network`] lets it.
//!
//! A call costs it no thread. Clients that are cut off make hundreds of calls a second, and a busy virtual machine starts
//! threads more slowly than that. Calls would then queue for longer than anybody waits, on a network that has healed.

use crate::network::{Connection, Network, Path};
use foldhash::{HashMap, HashSet};
use mio::net::{TcpListener, TcpStream};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

const BUFFER_BYTES: usize = 64 << 10;
/// The same as a node's. With less, a gate would drop calls that the node takes, and long after a cut has healed.
const LISTEN_BACKLOG: i32 = 4096;
/// Several, so that a node's connections do not all keep in step.
const THREADS: usize = 4;
const EVENTS_PER_TURN_MAX: usize = 256;
const CALLED: Token = Token(usize::MAX);
const HEALED: Token = Token(usize::MAX - 1);

/// A node's public address. Connections to it are refused once this is dropped.
#[derive(Debug)]
pub struct Gate {
    /// What the node is to advertise.
    pub outside: SocketAddr,
    /// Where the node is to listen.
    pub inside: SocketAddr,
    listener: Arc<TcpListener>,
}

impl Drop for Gate {
    fn drop(&mut self) {
        let _ = rustix::net::shutdown(&*self.listener, rustix::net::Shutdown::Read);
    }
}

impl Network {
    /// Starts the proxy for that machine's node.
    pub fn open_gate(self: &Arc<Self>, machine: usize) -> io::Result<Gate> {
        let listener = Arc::new(TcpListener::bind((self.address_of(machine), 0).into())?);
        rustix::net::listen(&*listener, LISTEN_BACKLOG)?;
        let outside = listener.local_addr()?;
        // No link leaves from this address, so the port is free there too.
        let inside = SocketAddr::from((self.address_of(127 + machine), outside.port()));
        let gate = Gate { outside, inside, listener };
        for _ in 0..THREADS {
            let keeper = Keeper::new(Arc::clone(self), machine, &gate)?;
            thread::Builder::new().name("gate".into()).spawn(move || keeper.run())?;
        }
        Ok(gate)
    }
}

/// One thread of a gate, with the calls that it has taken.
struct Keeper {
    network: Arc<Network>,
    machine: usize,
    node: SocketAddr,
    /// `None` once the gate has been dropped.
    listener: Option<Arc<TcpListener>>,
    poll: Poll,
    /// The network wakes it for as long as it is kept.
    _waker: Arc<Waker>,
    /// Those that have not been put through to the node yet, oldest first.
    calls: Vec<(Path, TcpStream)>,
    /// By the first of their two tokens.
    passages: HashMap<usize, Passage>,
    next_token: usize,
    /// The flows that may be able to move, each by the token of its source.
    ready: HashSet<usize>,
}

/// A connection, and what is on its way from each of its ends.
struct Passage {
    connection: Arc<Connection>,
    flows: [Flow; 2],
}

#[derive(Default, PartialEq)]
enum Flow {
    #[default]
    Reading,
    /// Until its way is clear. No bytes stand for the end of the stream.
    Held(Vec<u8>),
    Writing(Vec<u8>),
    Ended,
}

impl Keeper {
    fn new(network: Arc<Network>, machine: usize, gate: &Gate) -> io::Result<Keeper> {
        let poll = Poll::new()?;
        poll.registry().register(&mut SourceFd(&gate.listener.as_raw_fd()), CALLED, Interest::READABLE)?;
        let waker = Arc::new(Waker::new(poll.registry(), HEALED)?);
        network.wake_on_healing(&waker);
        let (calls, passages, next_token, ready) = Default::default();
        let (node, listener) = (gate.inside, Some(Arc::clone(&gate.listener)));
        Ok(Keeper {
            network,
            machine,
            node,
            listener,
            poll,
            _waker: waker,
            calls,
            passages,
            next_token,
            ready,
        })
    }

    fn run(mut self) {
        let (mut events, mut buffer) = (Events::with_capacity(EVENTS_PER_TURN_MAX), vec![0; BUFFER_BYTES]);
        while self.listener.is_some() || !self.calls.is_empty() || !self.passages.is_empty() {
            // Only a signal makes it fail, and it then finds nothing.
            let _ = self.poll.poll(&mut events, (!self.ready.is_empty()).then_some(Duration::ZERO));
            for event in &events {
                match event.token() {
                    CALLED => self.accept(),
                    HEALED => self.release(),
                    Token(token) => self.ready.extend([token, token ^ 1]),
                }
            }
            // Each moves one buffer in a turn, so that a busy one holds up no other.
            self.ready.retain(|&token| {
                let (first, end) = (token & !1, token & 1);
                let Some(passage) = self.passages.get_mut(&first) else { return false };
                let has_moved = passage.pump(end, &self.network, &mut buffer);
                if passage.flows == [Flow::Ended, Flow::Ended] {
                    self.passages.remove(&first);
                }
                has_moved
            });
        }
    }

    fn accept(&mut self) {
        while let Some(listener) = &self.listener {
            match listener.accept() {
                Ok((caller, from)) => self.take((self.network.machine_at(from.ip()), self.machine), caller),
                // It has been shut down.
                Err(error) if error.kind() == ErrorKind::InvalidInput => self.listener = None,
                Err(_) => return,
            }
        }
    }

    fn release(&mut self) {
        self.ready.extend(self.passages.keys().flat_map(|&first| [first, first + 1]));
        for (path, caller) in std::mem::take(&mut self.calls) {
            self.take(path, caller);
        }
    }

    fn take(&mut self, path @ (from, to): Path, caller: TcpStream) {
        // Even a refusal takes a packet each way.
        if self.network.is_cut(path) || self.network.is_cut((to, from)) {
            self.calls.push((path, caller));
        } else {
            // If that fails, the caller finds its connection closed.
            let _ = self.put_through(path, caller);
        }
    }

    fn put_through(&mut self, path: Path, caller: TcpStream) -> io::Result<()> {
        let (mut streams, first) = ([caller, TcpStream::connect(self.node)?], self.next_token);
        self.next_token += 2;
        for (stream, token) in streams.iter_mut().zip(first..) {
            stream.set_nodelay(true)?;
            self.poll.registry().register(stream, Token(token), Interest::READABLE | Interest::WRITABLE)?;
        }
        let connection = self.network.admit(path, streams)?;
        self.passages.insert(first, Passage { connection, flows: Default::default() });
        Ok(())
    }
}

impl Passage {
    /// Takes what comes from that end as far as it can go, and says whether more may be waiting.
    fn pump(&mut self, end: usize, network: &Network, buffer: &mut [u8]) -> bool {
        let (Connection { path: (from, to), streams, .. }, flow) = (&*self.connection, &mut self.flows[end]);
        let (mut source, mut sink, path) =
            (&streams[end], &streams[1 - end], [(*from, *to), (*to, *from)][end]);
        loop {
            match flow {
                Flow::Reading => match source.read(buffer) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                    read => *flow = Flow::Held(buffer[..read.unwrap_or(0)].to_vec()),
                },
                Flow::Held(_) if network.is_cut(path) || self.connection.is_stalled() => return false,
                Flow::Held(bytes) if bytes.is_empty() => {
                    let _ = sink.shutdown(Shutdown::Both);
                    *flow = Flow::Ended;
                }
                Flow::Held(bytes) => {
                    network.flip_if_due(bytes);
                    *flow = Flow::Writing(std::mem::take(bytes));
                }
                Flow::Writing(bytes) => match sink.write(bytes) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                    Ok(written) if written < bytes.len() => drop(bytes.drain(..written)),
                    // If the sink has gone, the other direction finds that out and tells the source.
                    _ => {
                        *flow = Flow::Reading;
                        return true;
                    }
                },
                Flow::Ended => return false,
            }
        }
    }
}
