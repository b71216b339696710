//! A gate: the proxy that passes real connections on to one node, as far as its [`Road`] lets it.
//!
//! A call costs it no thread. Clients that are cut off make hundreds of calls a second, and a busy virtual machine starts
//! threads more slowly than that. Calls would then queue for longer than anybody waits, on a network that has healed.

use crate::flow::{Flow, HOLD_INTERVAL, Next, Way, Wire};
use foldhash::{HashMap, HashSet};
use mio::net::{TcpListener, TcpStream};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

/// The same as a node's. With less, a gate would drop calls that the node takes, and long after a cut has healed.
const LISTEN_BACKLOG: i32 = 4096;
const EVENTS_PER_TURN_MAX: usize = 256;
/// So that a flood of calls holds up no open connection.
const CALLS_PER_TURN_MAX: usize = 16;
const CALLED: Token = Token(usize::MAX);
const ALARM: Token = Token(usize::MAX - 1);

/// A connection's streams: to the caller, and to the node.
pub type Streams = Arc<[TcpStream; 2]>;

/// The stretch of network in front of one node.
pub trait Road: Send + Sync + 'static {
    /// Of each connection.
    type Wire: Wire;
    /// How many threads carry the connections. With several, those do not all keep in step.
    const THREADS: usize = 1;
    /// The most bytes that travel as one piece.
    const PIECE_BYTES_MAX: usize = 64 << 10;

    /// What becomes of a call from that address.
    fn receive(&self, _caller: IpAddr) -> Reception {
        Reception::Now
    }

    /// For a call that is put through. With `None`, the caller finds its connection closed.
    fn wire(&self, caller: IpAddr, streams: &Streams) -> Option<Self::Wire>;
}

/// When a call is put through to the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reception {
    /// At once.
    Now,
    /// The road is asked again soon.
    Later,
    /// It stays open and silent until the caller gives up.
    Never,
}

/// A node's public address. Connections to it are refused once this is dropped.
#[derive(Debug)]
pub struct Gate {
    /// What the node is to advertise.
    pub outside: SocketAddr,
    /// Where the node is to listen.
    pub inside: SocketAddr,
    listener: Arc<TcpListener>,
}

impl Gate {
    /// Listens at `outside`, whose port may be 0. `inside` is given the address that this has become.
    pub fn open<R: Road>(
        outside: SocketAddr,
        inside: impl FnOnce(SocketAddr) -> SocketAddr,
        road: R,
    ) -> io::Result<Gate> {
        let (listener, road) = (Arc::new(TcpListener::bind(outside)?), Arc::new(road));
        rustix::net::listen(&*listener, LISTEN_BACKLOG)?;
        let outside = listener.local_addr()?;
        let gate = Gate { outside, inside: inside(outside), listener };
        for _ in 0..R::THREADS {
            let keeper = Keeper::new(Arc::clone(&road), &gate)?;
            thread::Builder::new().name("gate".into()).spawn(move || keeper.run())?;
        }
        Ok(gate)
    }
}

impl Drop for Gate {
    fn drop(&mut self) {
        let _ = rustix::net::shutdown(&*self.listener, rustix::net::Shutdown::Read);
    }
}

/// One thread of a gate, with the calls that it has taken.
struct Keeper<R: Road> {
    road: Arc<R>,
    node: SocketAddr,
    /// `None` once the gate has been dropped.
    listener: Option<Arc<TcpListener>>,
    has_callers: bool,
    poll: Poll,
    /// The poll's own timeout counts in whole milliseconds, and most pieces are delayed by less.
    timer: OwnedFd,
    /// Those that are to be put through later, oldest first.
    waiting: Vec<(IpAddr, TcpStream)>,
    unanswered: Vec<TcpStream>,
    /// By the first of their two tokens.
    passages: HashMap<usize, Passage<R::Wire>>,
    next_token: usize,
    /// The flows that may be able to move, each by the token of its source. `CALLED` stands for the waiting calls.
    ready: HashSet<usize>,
    /// Those that will be at a certain time.
    alarms: HashMap<usize, Instant>,
}

/// A connection, and what is on its way from each of its ends.
struct Passage<W> {
    wire: W,
    streams: Streams,
    flows: [Flow; 2],
}

impl<R: Road> Keeper<R> {
    fn new(road: Arc<R>, gate: &Gate) -> io::Result<Self> {
        let (poll, timer) =
            (Poll::new()?, time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?);
        for (source, token) in [(gate.listener.as_raw_fd(), CALLED), (timer.as_raw_fd(), ALARM)] {
            poll.registry().register(&mut SourceFd(&source), token, Interest::READABLE)?;
        }
        Ok(Keeper {
            road,
            node: gate.inside,
            listener: Some(Arc::clone(&gate.listener)),
            has_callers: false,
            poll,
            timer,
            waiting: Vec::new(),
            unanswered: Vec::new(),
            passages: HashMap::default(),
            next_token: 0,
            ready: HashSet::default(),
            alarms: HashMap::default(),
        })
    }

    fn run(mut self) {
        let (mut events, mut buffer) =
            (Events::with_capacity(EVENTS_PER_TURN_MAX), vec![0; R::PIECE_BYTES_MAX]);
        while self.listener.is_some() || !self.waiting.is_empty() || !self.passages.is_empty() {
            self.wait(&mut events);
            if self.ready.remove(&CALLED.0) {
                std::mem::take(&mut self.waiting)
                    .into_iter()
                    .for_each(|(from, caller)| self.take(from, caller));
            }
            self.accept();
            self.pump(&mut buffer);
        }
    }

    /// Sleeps until there is something to do, and notes what that is.
    fn wait(&mut self, events: &mut Events) {
        let has_work = self.has_callers || !self.ready.is_empty();
        if !has_work && let Some(alarm) = self.alarms.values().min() {
            // No time at all would stop the timer.
            let left = alarm.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
            let it_value = Timespec::try_from(left).expect("no delay is that long");
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
                .expect("a timer can be set");
        }
        // Only a signal makes it fail, and it then finds nothing.
        let _ = self.poll.poll(events, has_work.then_some(Duration::ZERO));
        for event in &*events {
            match event.token() {
                CALLED => self.has_callers = true,
                ALARM => {}
                Token(token) => self.ready.extend([token, token ^ 1]),
            }
        }
        let now = Instant::now();
        self.ready.extend(self.alarms.extract_if(|_, alarm| *alarm <= now).map(|(token, _)| token));
    }

    fn pump(&mut self, buffer: &mut [u8]) {
        self.ready.retain(|&token| {
            let (first, end) = (token & !1, token & 1);
            let Some(Passage { wire, streams, flows }) = self.passages.get_mut(&first) else { return false };
            let next = flows[end].pump([&streams[end], &streams[1 - end]], wire, buffer);
            if flows.iter().all(Flow::has_ended) {
                self.passages.remove(&first);
            }
            if let Next::At(alarm) = next {
                self.alarms.insert(token, alarm);
            }
            matches!(next, Next::AtOnce)
        });
    }

    fn accept(&mut self) {
        for _ in 0..CALLS_PER_TURN_MAX {
            let Some(listener) = self.listener.as_ref().filter(|_| self.has_callers) else { return };
            match listener.accept() {
                Ok((caller, from)) => self.take(from.ip(), caller),
                // It has been shut down.
                Err(error) if error.kind() == ErrorKind::InvalidInput => {
                    (self.listener, self.has_callers) = (None, false);
                }
                Err(_) => self.has_callers = false,
            }
        }
    }

    fn take(&mut self, from: IpAddr, caller: TcpStream) {
        match self.road.receive(from) {
            // If that fails, the caller finds its connection closed.
            Reception::Now => drop(self.put_through(from, caller)),
            Reception::Later => {
                self.waiting.push((from, caller));
                self.alarms.entry(CALLED.0).or_insert_with(|| Instant::now() + HOLD_INTERVAL);
            }
            Reception::Never => {
                let is_open = |mut caller: &TcpStream| {
                    io::copy(&mut caller, &mut io::sink())
                        .is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
                };
                self.unanswered.retain(is_open);
                self.unanswered.push(caller);
            }
        }
    }

    fn put_through(&mut self, from: IpAddr, caller: TcpStream) -> io::Result<()> {
        let (mut streams, first) = ([caller, TcpStream::connect(self.node)?], self.next_token);
        self.next_token += 2;
        for (stream, token) in streams.iter_mut().zip(first..) {
            stream.set_nodelay(true)?;
            self.poll.registry().register(stream, Token(token), Interest::READABLE | Interest::WRITABLE)?;
        }
        let streams = Arc::new(streams);
        if let Some(wire) = self.road.wire(from, &streams) {
            let flows = [Way::ToNode, Way::ToCaller].map(Flow::new);
            self.passages.insert(first, Passage { wire, streams, flows });
        }
        Ok(())
    }
}
