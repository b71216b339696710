//! A ferry: a client carries the links between nodes that reach each other neither directly nor over a bridge.
//!
//! Nobody can call a client, so it calls each agent with an *offer*: a connection on which it has proved itself and said whom
//! it reaches. A node whose probes find no way takes one, and names the agent that it seeks. The ferry calls that, and from
//! then on only passes bytes both ways. The node shakes hands with that agent as on any link, TLS included. So to both
//! of them the ferry is a stretch of network, and when it ends, a link has broken.

mod budget;
mod offers;

pub(crate) use offers::{DESTINATION_WORDS, Manifest, Offers, encode_destination};

use crate::handshake::Purpose;
use crate::link::{Link, connect};
use crate::paths::Trial;
use crate::paths::timing::{SILENCE_LIMIT, WATCH_INTERVAL};
use crate::socket::{read_some, unless_blocked};
use crate::waker::{Readiness, lock, wait_for};
use crate::{Secret, frame};
use budget::{Budget, lifetime, renewal};
use rustix::event::{PollFd, PollFlags};
use rustix::net::sockopt;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use zerocopy::IntoBytes;

/// An offer is renewed after this time, if those that the ferry reaches have changed.
const CORRECT_AFTER: Duration = Duration::from_millis(100);
/// The first link lets a map open, under which the nodes may need others. So offers outlast the wish for so long.
const LINGER: Duration = Duration::from_secs(5);
/// A crossing ends when the machine at one end has not answered the kernel for so long. Its node may have gone with it.
const MACHINE_SILENCE_LIMIT: Duration = Duration::from_secs(10);
const PIECE_BYTES: usize = 64 << 10;

/// A client's ferry. It has a thread only while it is wanted or carries a link, and ends when it is dropped.
#[derive(Debug)]
pub struct Ferry {
    /// Then it makes offers only if it reaches every agent. If it misses some too, it is most likely no better off than the nodes.
    pub is_beside_a_bridge: bool,
    secret: Secret,
    /// `None` while there is no thread.
    wish: Arc<Mutex<Option<Wish>>>,
}

#[derive(Clone, Debug)]
struct Wish {
    /// It calls no others, whatever it is asked.
    agents: Vec<SocketAddr>,
    is_beside_a_bridge: bool,
    made: Instant,
}

impl Ferry {
    /// One that does nothing yet.
    pub fn new(secret: Secret) -> Ferry {
        Ferry { is_beside_a_bridge: false, secret, wish: Arc::default() }
    }

    /// Offers these agents to carry links between them, for the next few seconds and for as long as it carries any.
    pub fn offer(&self, agents: &[SocketAddr]) {
        let mut wish = lock(&self.wish);
        let (agents, is_beside_a_bridge) = (agents.to_vec(), self.is_beside_a_bridge);
        if wish.replace(Wish { agents, is_beside_a_bridge, made: Instant::now() }).is_none() {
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
    // What it carries has the nodes' own TLS, and an offer has nothing else in it.
    let offers_secret = secret.clone().with_tls(false);
    let (mut berths, mut crossings) = (BTreeMap::<SocketAddr, Berth>::new(), Vec::<Crossing>::new());
    let mut soundings = BTreeMap::<SocketAddr, Sounding>::new();
    let (mut reached, mut manifest) = (Vec::new(), Manifest::encode(std::iter::empty()));
    let mut budget = Budget::new(secret);
    while let Some(Wish { agents, is_beside_a_bridge, .. }) =
        wanted(wish, crossings.iter().any(|crossing| crossing.has_arrived))
    {
        let served = if budget.take_seat(&agents) { &agents[..] } else { &[] };
        soundings.retain(|agent, _| served.contains(agent));
        served.iter().for_each(|&agent| _ = soundings.entry(agent).or_default());
        let is_of_no_use = is_beside_a_bridge && soundings.values().any(|it| it.echoed.is_none());
        for &agent in served {
            let sounding = soundings.entry(agent).or_default();
            let is_due = sounding.called.is_none_or(|it| it.elapsed() >= renewal(served.len()));
            if is_due && !(is_of_no_use && sounding.echoed.is_some()) && budget.take_call() {
                sounding.call(agent, secret);
            }
        }
        let is_reached = |it: &Sounding| {
            !is_of_no_use && it.echoed.is_some_and(|it| it.elapsed() < lifetime(served.len()))
        };
        let latest =
            Vec::from_iter(soundings.iter().filter(|(_, it)| is_reached(it)).map(|(&agent, _)| agent));
        if latest != reached {
            manifest = Manifest::encode(latest.iter().copied());
            reached = latest;
            berths.values_mut().for_each(|berth| berth.due = berth.due.min(Instant::now() + CORRECT_AFTER));
        }
        berths.retain(|agent, _| reached.contains(agent));
        reached.iter().for_each(|&agent| _ = berths.entry(agent).or_insert_with(Berth::new));
        // The longest due go first, so that none starves.
        let mut due = Vec::from_iter(berths.iter_mut().filter(|(_, berth)| berth.is_due()));
        due.sort_by_key(|(_, berth)| berth.due);
        for (&agent, berth) in due.into_iter().take_while(|_| budget.take_call()) {
            berth.call(agent, &offers_secret, renewal(reached.len()));
        }
        let interests = crossings.iter().flat_map(Crossing::interests);
        let interests = interests.chain(soundings.values().flat_map(Sounding::interests));
        let mut found =
            wait_for(interests.chain(berths.values().filter_map(Berth::interest)), WATCH_INTERVAL);
        let mut next = || found.next().unwrap_or_default();
        crossings.retain_mut(|crossing| crossing.turn([next(), next()]).is_ok());
        soundings.values_mut().for_each(|sounding| sounding.turn(&mut next));
        for berth in berths.values_mut().filter(|berth| berth.interest().is_some()) {
            if let Some((near, agent)) = berth.turn(next(), &manifest).filter(|it| agents.contains(&it.1)) {
                crossings.extend(connect(agent).ok().and_then(|far| Crossing::new(near, far).ok()));
            }
        }
    }
}

/// What is wished for, or `None` if the thread is to end.
fn wanted(wish: &Weak<Mutex<Option<Wish>>>, is_carrying: bool) -> Option<Wish> {
    let wish = wish.upgrade()?;
    let mut wish = lock(&wish);
    wish.take_if(|wish| !is_carrying && wish.made.elapsed() > LINGER);
    wish.clone()
}

/// Finds out whether the ferry reaches one agent. A handshake would not show that, since a way may lose only its large
/// packets. So it has new links pass a [`Trial`].
#[derive(Default)]
struct Sounding {
    /// Each with the time at which it was opened.
    links: Vec<(Link, Instant)>,
    called: Option<Instant>,
    echoed: Option<Instant>,
}

impl Sounding {
    fn call(&mut self, agent: SocketAddr, secret: &Secret) {
        let now = *self.called.insert(Instant::now());
        if let Ok(mut link) = Link::open(agent, secret, Purpose::Serve) {
            link.begin_trial();
            self.links.push((link, now));
        }
    }

    fn interests(&self) -> impl Iterator<Item = PollFd<'_>> {
        self.links.iter().map(|(link, _)| link.interest())
    }

    fn turn(&mut self, mut next: impl FnMut() -> Readiness) {
        self.links.retain_mut(|(link, opened)| {
            let is_alive = link.turn_on_trial(Trial::Packet, next()).is_ok();
            if link.has_echoed() {
                self.echoed = Some(Instant::now());
            }
            is_alive && !link.has_echoed() && opened.elapsed() < SILENCE_LIMIT
        });
    }
}

/// The offer to one agent that the ferry reaches.
struct Berth {
    stage: Stage,
    /// When to call again, whatever has become of the last call.
    due: Instant,
}

enum Stage {
    Resting,
    Calling(Box<Link>, Instant),
    /// With what has come of the destination.
    Offered(TcpStream, Vec<u8>),
}

impl Berth {
    fn new() -> Berth {
        Berth { stage: Stage::Resting, due: Instant::now() }
    }

    fn is_due(&self) -> bool {
        Instant::now() >= self.due
            && !matches!(self.stage, Stage::Calling(_, began) if began.elapsed() < SILENCE_LIMIT)
    }

    fn call(&mut self, agent: SocketAddr, secret: &Secret, renewal: Duration) {
        let now = Instant::now();
        self.due = now + renewal;
        self.stage = Link::open(agent, secret, Purpose::Ferry).map_or(Stage::Resting, |mut link| {
            link.send();
            Stage::Calling(Box::new(link), now)
        });
    }

    fn interest(&self) -> Option<PollFd<'_>> {
        match &self.stage {
            Stage::Resting => None,
            Stage::Calling(link, _) => Some(link.interest()),
            Stage::Offered(stream, _) => Some(PollFd::new(stream, PollFlags::IN)),
        }
    }

    /// Returns the connection and its destination, once the node has taken the offer. The next is then due at once.
    fn turn(&mut self, readiness: Readiness, manifest: &[u64]) -> Option<(TcpStream, SocketAddr)> {
        match std::mem::replace(&mut self.stage, Stage::Resting) {
            Stage::Resting => {}
            Stage::Calling(mut link, began) => {
                link.turn(readiness, |header, _| Err(frame::unexpected(header))).ok()?;
                if !link.is_established() {
                    self.stage = Stage::Calling(link, began);
                    return None;
                }
                let (mut stream, now) = (link.into_stream(), Instant::now());
                // A new socket has room for the longest.
                stream.write_all(manifest.as_bytes()).ok()?;
                self.due = now + renewal(manifest.len() - 1);
                self.stage = Stage::Offered(stream, Vec::new());
            }
            Stage::Offered(stream, mut text) => {
                if readiness.readable {
                    let rest = &mut [0; 8 * DESTINATION_WORDS][text.len()..];
                    let bytes = read_some(&stream, rest).ok()?;
                    text.extend(&rest[..bytes]);
                }
                if text.len() == 8 * DESTINATION_WORDS {
                    self.due = Instant::now();
                    return Some((stream, str::from_utf8(&text).ok()?.trim_end_matches('\0').parse().ok()?));
                }
                self.stage = Stage::Offered(stream, text);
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
    fn new(near: TcpStream, far: TcpStream) -> io::Result<Crossing> {
        for end in [&near, &far] {
            sockopt::set_socket_keepalive(end, true)?;
            sockopt::set_tcp_keepidle(end, MACHINE_SILENCE_LIMIT / 2)?;
            sockopt::set_tcp_keepintvl(end, MACHINE_SILENCE_LIMIT / 10)?;
            sockopt::set_tcp_user_timeout(end, MACHINE_SILENCE_LIMIT.as_millis() as u32)?;
        }
        Ok(Crossing { ends: [near, far], unsent: Default::default(), has_arrived: false })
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

    /// An error ends it. The node times an agent's silence, and the kernel a machine's.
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

    /// To make a machine vanish takes root, so this only looks at what the kernel has been asked for.
    #[test]
    fn the_kernel_watches_both_machines_of_a_crossing() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let [near, far] = [(); 2].map(|()| connect(listener.local_addr().unwrap()).unwrap());
        for end in Crossing::new(near, far).unwrap().ends {
            assert!(sockopt::socket_keepalive(&end).unwrap());
            assert!(sockopt::tcp_keepidle(&end).unwrap() < MACHINE_SILENCE_LIMIT);
            assert_eq!(
                u128::from(sockopt::tcp_user_timeout(&end).unwrap()),
                MACHINE_SILENCE_LIMIT.as_millis()
            );
        }
    }

    /// An agent behind a way on which a connection stalls for good at its first large packet, in one direction.
    fn start_behind_small_packets(secret: &Secret, lossy_direction: usize) -> (Agent, SocketAddr) {
        let [front, listener] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, behind] = [&front, &listener].map(|it| it.local_addr().unwrap());
        std::thread::spawn(move || {
            for near in front.incoming().flatten() {
                let Ok(far) = TcpStream::connect(behind) else { return };
                for (direction, ends) in [[&near, &far], [&far, &near]].into_iter().enumerate() {
                    let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                    std::thread::spawn(move || {
                        let mut buffer = vec![0; PIECE_BYTES];
                        while let Ok(bytes @ 1..) = io::Read::read(&mut from, &mut buffer)
                            && (bytes <= 1000 || direction != lossy_direction)
                            && to.write_all(&buffer[..bytes]).is_ok()
                        {}
                        let _ = io::copy(&mut from, &mut io::sink());
                        to.shutdown(std::net::Shutdown::Both)
                    });
                }
            }
        });
        let (secret, advertised) = (secret.clone(), Some(address));
        let options = AgentOptions { secret, advertised, threads: 1, disorder: Disorder::Mild };
        (Agent::start(listener, options, Memory::default(), Waker::new().unwrap()).unwrap(), address)
    }

    #[test]
    fn it_offers_no_way_that_loses_large_packets() {
        for direction in [0, 1] {
            let secret = Secret::generate();
            let ([near, far], ferry) = ([(); 2].map(|()| start(&secret)), Ferry::new(secret.clone()));
            let (lossy, lossy_address) = start_behind_small_packets(&secret, direction);
            let (began, mut has_offered) = (Instant::now(), false);
            while !has_offered || began.elapsed() < budget::RENEW_AFTER {
                assert!(began.elapsed() < Duration::from_secs(60), "no offer is made");
                ferry.offer(&[near.address(), far.address(), lossy_address]);
                assert!(near.offers().take(lossy_address).is_none());
                assert!(lossy.offers().take(near.address()).is_none());
                has_offered |= far.offers().take(near.address()).is_some();
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }

    #[test]
    fn the_calls_of_a_machines_ferries_grow_neither_with_their_number_nor_with_the_agents() {
        let secret = Secret::generate();
        let silent = [(); 200].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let agents = silent.each_ref().map(|it| it.local_addr().unwrap());
        let (ferries, began, mut calls) = ([(); 8].map(|()| Ferry::new(secret.clone())), Instant::now(), 0);
        silent.iter().for_each(|it| it.set_nonblocking(true).unwrap());
        while calls < agents.len() {
            assert!(began.elapsed() < Duration::from_secs(60), "only {calls} calls are made");
            ferries.iter().for_each(|ferry| ferry.offer(&agents));
            std::thread::sleep(Duration::from_millis(100));
            calls += silent.iter().map(|it| it.incoming().map_while(Result::ok).count()).sum::<usize>();
        }
        // One that begins just when the first is held up has savings of its own.
        let most = 2 * 64 + 50 * (began.elapsed().as_secs() as usize + 1);
        assert!(calls <= most, "{calls} calls in {:?}", began.elapsed());
    }

    #[test]
    fn beside_a_bridge_it_makes_offers_only_if_it_reaches_every_agent() {
        let (secret, silent) = (Secret::generate(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let ([near, far], began) = ([(); 2].map(|()| start(&secret)), Instant::now());
        let ferry = Ferry { is_beside_a_bridge: true, ..Ferry::new(secret) };
        let agents = [near.address(), far.address(), silent.local_addr().unwrap()];
        while began.elapsed() < 2 * budget::RENEW_AFTER {
            ferry.offer(&agents);
            assert!(near.offers().take(far.address()).is_none());
            std::thread::sleep(Duration::from_millis(10));
        }
        while near.offers().take(far.address()).is_none() {
            assert!(began.elapsed() < Duration::from_secs(60), "no offer is made");
            ferry.offer(&agents[..2]);
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// An offer has no TLS, so what it is told may come from anybody.
    #[test]
    fn it_calls_no_stranger_though_it_is_told_to() {
        let (secret, stranger) = (Secret::generate(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let (near, ferry, began) = (start(&secret), Ferry::new(secret.clone()), Instant::now());
        let far = start(&secret);
        let mut stream = loop {
            assert!(began.elapsed() < Duration::from_secs(60), "no offer is made");
            ferry.offer(&[near.address(), far.address()]);
            if let Some(stream) = near.offers().seize() {
                break stream;
            }
            std::thread::sleep(Duration::from_millis(1));
        };
        let _ = stream.write_all(offers::encode_destination(stranger.local_addr().unwrap()).as_bytes());
        std::thread::sleep(Duration::from_millis(500));
        stranger.set_nonblocking(true).unwrap();
        stranger.accept().unwrap_err();
    }

    #[test]
    fn it_carries_long_frames_to_the_members_alone_until_it_is_dropped() {
        for secret in [Secret::generate(), Secret::generate().with_tls(true)] {
            let [near, far, stranger] = [(); 3].map(|()| start(&secret));
            let ferry = Ferry::new(secret.clone());
            let began = Instant::now();
            let cross_to = |address| loop {
                assert!(began.elapsed() < Duration::from_secs(60), "no link is carried");
                ferry.offer(&[near.address(), far.address()]);
                if let Some(stream) = near.offers().take(address) {
                    let mut link = Link::open_ferried(stream, address, &secret, Purpose::Serve);
                    link.begin_trial();
                    // The offer may have been renewed at that very moment.
                    if run_until(&mut link, Link::has_echoed).is_ok() {
                        break link;
                    }
                }
                std::thread::sleep(Duration::from_millis(1));
            };
            let mut link = cross_to(far.address());
            assert!(near.offers().take(stranger.address()).is_none());
            assert_eq!(stranger.counters().links_accepted, 0);
            drop(ferry);
            run_until(&mut link, |_| false).unwrap_err();
        }
    }
}
