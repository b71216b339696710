//! A ferry: a client carries the links between nodes that reach each other neither directly nor over a bridge.
//!
//! Nobody can call a client, so it calls each agent with an *offer*: a connection on which it has proved itself, and then
//! waits. A node whose scouts find no way takes one, and names the agent that it seeks. The ferry calls that, and from
//! then on only passes bytes both ways. The node shakes hands with that agent as on any link, TLS included. So to both
//! of them the ferry is a stretch of network, and when it ends, a link has broken.

use crate::connection::{read_some, unless_blocked};
use crate::handshake::Purpose;
use crate::link::{Link, SILENCE_LIMIT, WATCH_INTERVAL, connect};
use crate::waker::{Readiness, lock, wait_for};
use crate::{Secret, frame};
use rustix::event::{PollFd, PollFlags};
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use zerocopy::IntoBytes;

/// The address that a node seeks is sent as text, padded to this length.
pub const DESTINATION_WORDS: usize = 10;
/// An agent keeps only the latest offers, since every client that waits may make one.
const OFFERS_MAX: usize = 8;
/// An agent that has not taken an offer is left alone for so long.
const REST: Duration = Duration::from_secs(1);
/// The first link lets a map open, under which the nodes may need others. So offers outlast the wish for so long.
const LINGER: Duration = Duration::from_secs(5);
const PIECE_BYTES: usize = 64 << 10;

/// The offers that an agent has been made.
#[derive(Clone, Debug, Default)]
pub(crate) struct Offers(Arc<Mutex<VecDeque<TcpStream>>>);

impl Offers {
    pub fn add(&self, stream: TcpStream) {
        let mut offers = lock(&self.0);
        offers.truncate(OFFERS_MAX - 1);
        offers.push_front(stream);
    }

    /// A connection that leads to `address`, if some ferry is still there and can reach that.
    /// The oldest offer is taken, so a ferry that cannot has no turn before the others have had theirs.
    pub fn take(&self, address: SocketAddr) -> Option<TcpStream> {
        let mut destination = frame::encode_text(&address.to_string());
        destination.resize(DESTINATION_WORDS, 0);
        let is_waiting =
            |stream: &TcpStream| stream.peek(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
        // A socket that has been sent so little takes these few bytes whole.
        std::iter::from_fn(|| lock(&self.0).pop_back())
            .find(|mut stream| is_waiting(stream) && stream.write_all(destination.as_bytes()).is_ok())
    }
}

/// A client's ferry. It has a thread only while it is wanted or carries a link, and ends when it is dropped.
#[derive(Debug)]
pub struct Ferry {
    secret: Secret,
    /// `None` while there is no thread.
    wish: Arc<Mutex<Option<Wish>>>,
}

#[derive(Debug)]
struct Wish {
    /// It calls no others, whatever it is asked.
    agents: Vec<SocketAddr>,
    made: Instant,
}

impl Ferry {
    /// One that does nothing yet.
    pub fn new(secret: Secret) -> Ferry {
        // What it carries has the nodes' own TLS, and an offer has nothing else in it.
        Ferry { secret: secret.with_tls(false), wish: Arc::default() }
    }

    /// Offers these agents to carry links between them, for the next few seconds and for as long as it carries any.
    pub fn offer(&self, agents: &[SocketAddr]) {
        let mut wish = lock(&self.wish);
        if wish.replace(Wish { agents: agents.to_vec(), made: Instant::now() }).is_none() {
            let (secret, shared) = (self.secret.clone(), Arc::downgrade(&self.wish));
            if std::thread::Builder::new().name("ferry".into()).spawn(move || run(&secret, &shared)).is_err()
            {
                *wish = None;
            }
        }
    }
}

/// It has a thread of its own, since a client's caller may be away for longer than a node waits.
fn run(secret: &Secret, wish: &Weak<Mutex<Option<Wish>>>) {
    let (mut berths, mut crossings) = (BTreeMap::new(), Vec::<Crossing>::new());
    while let Some(agents) = wanted(wish, crossings.iter().any(|crossing| crossing.has_arrived)) {
        berths.retain(|agent, _| agents.contains(agent));
        for &agent in &agents {
            let berth = berths.entry(agent).or_insert_with(|| Berth::call(agent, secret));
            if matches!(*berth, Berth::Resting(until) if until <= Instant::now()) {
                *berth = Berth::call(agent, secret);
            }
        }
        let interests = crossings.iter().flat_map(Crossing::interests);
        let mut found =
            wait_for(interests.chain(berths.values().filter_map(Berth::interest)), WATCH_INTERVAL);
        let mut next = || found.next().unwrap_or_default();
        crossings.retain_mut(|crossing| crossing.turn([next(), next()]).is_ok());
        for berth in berths.values_mut().filter(|berth| berth.interest().is_some()) {
            if let Some((near, agent)) = berth.turn(next()).filter(|(_, agent)| agents.contains(agent)) {
                crossings.extend(connect(agent).ok().map(|far| Crossing::new(near, far)));
            }
        }
    }
}

/// The agents to make offers to, or `None` if the thread is to end.
fn wanted(wish: &Weak<Mutex<Option<Wish>>>, is_carrying: bool) -> Option<Vec<SocketAddr>> {
    let wish = wish.upgrade()?;
    let mut wish = lock(&wish);
    wish.take_if(|wish| !is_carrying && wish.made.elapsed() > LINGER);
    wish.as_ref().map(|wish| wish.agents.clone())
}

/// The offer to one agent.
enum Berth {
    Resting(Instant),
    Calling(Box<Link>, Instant),
    /// With what has come of the destination.
    Offered(TcpStream, Vec<u8>),
}

impl Berth {
    fn rest() -> Berth {
        Berth::Resting(Instant::now() + REST)
    }

    fn call(agent: SocketAddr, secret: &Secret) -> Berth {
        let Ok(mut link) = Link::open(agent, secret, Purpose::Ferry) else { return Berth::rest() };
        link.send();
        Berth::Calling(Box::new(link), Instant::now())
    }

    fn interest(&self) -> Option<PollFd<'_>> {
        match self {
            Berth::Resting(_) => None,
            Berth::Calling(link, _) => Some(link.interest()),
            Berth::Offered(stream, _) => Some(PollFd::new(stream, PollFlags::IN)),
        }
    }

    /// Returns the connection and its destination, once the node has taken the offer. The next is then due at once.
    fn turn(&mut self, readiness: Readiness) -> Option<(TcpStream, SocketAddr)> {
        match std::mem::replace(self, Berth::rest()) {
            Berth::Resting(_) => {}
            Berth::Calling(mut link, began) => {
                link.turn(readiness, |header, _| Err(frame::unexpected(header))).ok()?;
                if link.is_established() {
                    *self = Berth::Offered(link.into_stream(), Vec::new());
                } else if began.elapsed() < SILENCE_LIMIT {
                    *self = Berth::Calling(link, began);
                }
            }
            Berth::Offered(stream, mut text) => {
                if readiness.readable {
                    let rest = &mut [0; 8 * DESTINATION_WORDS][text.len()..];
                    let bytes = read_some(&stream, rest).ok()?;
                    text.extend(&rest[..bytes]);
                }
                if text.len() == 8 * DESTINATION_WORDS {
                    *self = Berth::Resting(Instant::now());
                    return Some((stream, str::from_utf8(&text).ok()?.trim_end_matches('\0').parse().ok()?));
                }
                *self = Berth::Offered(stream, text);
            }
        }
        None
    }
}

/// One link that is being carried: the node's connection, and that to the agent which it seeks.
struct Crossing {
    ends: [TcpStream; 2],
    /// What each end has yet to take. The other is not read meanwhile.
    unsent: [Vec<u8>; 2],
    /// Whether the agent has said anything.
    has_arrived: bool,
}

impl Crossing {
    fn new(near: TcpStream, far: TcpStream) -> Crossing {
        Crossing { ends: [near, far], unsent: Default::default(), has_arrived: false }
    }

    fn interests(&self) -> [PollFd<'_>; 2] {
        [0, 1].map(|end| {
            // The node's hanging up must be seen also while the agent takes nothing.
            let mut flags = PollFlags::RDHUP;
            flags.set(PollFlags::IN, self.unsent[1 - end].is_empty());
            flags.set(PollFlags::OUT, !self.unsent[end].is_empty());
            PollFd::new(&self.ends[end], flags)
        })
    }

    /// An error ends it. Silence does not: the node times that.
    fn turn(&mut self, found: [Readiness; 2]) -> io::Result<()> {
        for (from, to) in [(0, 1), (1, 0)] {
            let unsent = &mut self.unsent[to];
            if found[from].readable {
                if !unsent.is_empty() {
                    return Err(ErrorKind::ConnectionAborted.into());
                }
                let mut piece = [0; PIECE_BYTES];
                let bytes = read_some(&self.ends[from], &mut piece)?;
                unsent.extend(&piece[..bytes]);
                self.has_arrived |= from == 1;
            }
            if !unsent.is_empty() {
                let bytes = unless_blocked(|| (&self.ends[to]).write(unsent))?;
                unsent.drain(..bytes.unwrap_or(0));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trial::Trial;
    use crate::{Agent, AgentOptions, Disorder, Waker};
    use farline_verbs::{Fault, Memory};

    fn start(secret: &Secret) -> Agent {
        let options =
            AgentOptions { secret: secret.clone(), advertised: None, threads: 1, disorder: Disorder::Mild };
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        Agent::start(listener, options, Memory::default(), Waker::new().unwrap()).unwrap()
    }

    /// Waits until the link fails, or `is_done`.
    fn run_until(link: &mut Link, is_done: fn(&Link) -> bool) -> Result<(), Fault> {
        let began = Instant::now();
        while !is_done(link) {
            assert!(began.elapsed() < Duration::from_secs(60), "nothing happens on the link");
            let readiness = wait_for([link.interest()].into_iter(), WATCH_INTERVAL).next().unwrap();
            link.turn_on_trial(Trial::Sprint, readiness)?;
        }
        Ok(())
    }

    #[test]
    fn it_carries_long_frames_to_the_members_alone_until_it_is_dropped() {
        for secret in [Secret::generate(), Secret::generate().with_tls(true)] {
            let [near, far, stranger] = [(); 3].map(|()| start(&secret));
            let ferry = Ferry::new(secret.clone());
            let cross_to = |address| loop {
                ferry.offer(&[near.address(), far.address()]);
                if let Some(stream) = near.offers().take(address) {
                    let mut link = Link::open_ferried(stream, address, &secret, Purpose::Serve);
                    link.begin_trial();
                    break run_until(&mut link, Link::has_echoed).map(|()| link);
                }
                std::thread::sleep(Duration::from_millis(1));
            };
            let mut link = cross_to(far.address()).unwrap();
            cross_to(stranger.address()).unwrap_err();
            assert_eq!(stranger.counters().links_accepted, 0);
            drop(ferry);
            run_until(&mut link, |_| false).unwrap_err();
        }
    }
}
