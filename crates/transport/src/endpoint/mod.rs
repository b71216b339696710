//! The endpoint: carries out an [`Outbox`] over links, on the caller's thread.

mod queue;

use crate::handshake::{Purpose, random_words};
use crate::link::{Link, broken};
use crate::machine::{Call, CallPacer};
use crate::path_finder::PathFinder;
use crate::paths::timing::{HASTY_WATCH_INTERVAL, SILENCE_LIMIT, WATCH_INTERVAL};
use crate::paths::{Neighbours, RelayHealth};
use crate::waker::{Readiness, wait_for};
use crate::{Agent, Secret, Waker, frame};
use farline_verbs::outbox::Header;
use farline_verbs::sizes::crowd;
use farline_verbs::{BODY_WORDS_MAX, Fault, Outbox, Tag};
use foldhash::HashMap;
use queue::{Owed, Queue, Route};
use rustix::event::PollFd;
use std::cell::Cell;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// How long an endpoint does without a relay that failed it.
pub const RELAY_RETRY_AFTER: Duration = Duration::from_secs(3);
/// For a relay that has been given up or is on trial, since every request waits behind what it owes.
/// One that is alive speaks twice in this time.
pub const FORMER_RELAY_SILENCE_LIMIT: Duration = Duration::from_secs(1);
/// For a borrowed relay that speaks, but brings nothing from some peer. It is timed from one of the relay's signs of life
/// to another, so it is a little less than two of their intervals.
const BORROWED_RELAY_PATIENCE: Duration = Duration::from_millis(900);
/// How long an endpoint borrows no relay after one has failed it. The fault's failover is over by then, so the wait for
/// another relay does not come on top of that.
const BORROW_AGAIN_AFTER: Duration = Duration::from_secs(6);

trait Deliver: FnMut(Tag, Result<&[u64], Fault>) {}
impl<F: FnMut(Tag, Result<&[u64], Fault>)> Deliver for F {}

/// One thread's access to the fabric. It serves one [`Outbox`], whose numbering of peers it keeps.
///
/// Every tag is answered exactly once. Requests to one peer are answered in order; RPCs are answered
/// in any order, and hold up nothing. Links open on first use, and again after they break.
///
/// When a queue breaks, all its outstanding requests fail together. If there are none but a WRITE
/// is unflushed, the next ones fail instead, so that a flush never vouches for a WRITE that was lost.
#[derive(Debug)]
pub struct Endpoint {
    finder: PathFinder,
    waker: Option<Waker>,
    remotes: Vec<Remote>,
    /// The relay to use. The link may still be to an earlier one, until all that went that way is answered.
    relay_address: Option<SocketAddr>,
    relay_link: Option<Link>,
    /// Whether it is on another machine.
    is_relay_borrowed: bool,
    /// When it last failed, and when it last sent anything.
    relay_failed: Option<Instant>,
    relay_heard: Option<Instant>,
    /// When a wait last took in the idle links too.
    took_all: Option<Instant>,
    relay_trial: Option<Trial>,
    relay_health: RelayHealth,
    rpcs_made: u64,
    wire_bytes: u64,
}

/// The state of a relay that is used only until it first fails or stalls.
#[derive(Debug, Default)]
struct Trial {
    /// Since when it has owed responses and brought none.
    stalled_since: Option<Instant>,
}

/// All that concerns one peer.
#[derive(Debug)]
struct Remote {
    queue: Queue,
    shuns_relay: bool,
    /// Whether a borrowed relay has failed to reach it since this endpoint last did.
    is_beyond_relay: bool,
    link: Option<Link>,
    /// Only a call after the first waits for its turn.
    was_called: bool,
    /// Outstanding RPCs by their number on the wire, since tags need not be unique.
    rpcs: HashMap<u64, Tag>,
}

impl Endpoint {
    /// An endpoint with no links yet.
    pub fn new(secret: Secret) -> Endpoint {
        let pacer = CallPacer::for_endpoint(&secret);
        Endpoint {
            finder: PathFinder::new(secret, pacer),
            waker: None,
            remotes: Vec::new(),
            relay_address: None,
            relay_link: None,
            is_relay_borrowed: false,
            relay_failed: None,
            relay_heard: None,
            took_all: None,
            relay_trial: None,
            relay_health: RelayHealth::default(),
            rpcs_made: 0,
            wire_bytes: 0,
        }
    }

    /// Makes [`poll`](Self::poll) return when `waker` is woken, too.
    pub fn set_waker(&mut self, waker: Waker) {
        self.waker = Some(waker);
    }

    /// Lets it reach one of these over another, when its link to that one is down.
    pub fn set_neighbours(&mut self, neighbours: Neighbours) {
        self.finder.set_neighbours(neighbours);
    }

    /// Lets it reach them over this agent on its own machine, if none of them will do.
    pub fn set_local_agent(&mut self, agent: Option<SocketAddr>) {
        self.finder.table.local_agent = agent;
    }

    /// Lets it reach those over the [ferries](crate::Ferry) that call at `agent`, too.
    pub fn take_ferries_at(&mut self, agent: &Agent) {
        self.finder.offers = agent.offers();
    }

    /// Sends requests through the agent at `relay`, to share its links. RPCs still go direct, and so
    /// do requests for a few seconds after the relay fails, and while it keeps standing still for long.
    pub fn set_relay(&mut self, relay: Option<SocketAddr>) {
        self.relay_trial = None;
        self.is_relay_borrowed = false;
        if self.relay_address != relay {
            self.relay_address = relay;
            self.relay_failed = None;
        }
    }

    /// The same with an agent on another machine, whose links may be down while this machine's are well. So a peer
    /// that it fails to reach, or keeps waiting for over a second, is reached directly, until that fails too.
    pub fn borrow_relay(&mut self, relay: SocketAddr) {
        // The next may be no better off, and no operation must have to wait for one after another.
        let failed = self.relay_failed.filter(|_| self.is_relay_borrowed);
        self.set_relay(Some(relay));
        self.relay_failed = self.relay_failed.or(failed);
        self.is_relay_borrowed = true;
    }

    /// Goes on with the relay only if it has just been heard from, and only until it fails, keeps being late,
    /// or brings no response for a second. Requests then go direct until the next [`set_relay`](Self::set_relay).
    /// Returns whether the relay is still in use.
    pub fn keep_relay_on_trial(&mut self) -> bool {
        let is_linked =
            self.relay_link.as_ref().is_some_and(|link| Some(link.address()) == self.relay_address);
        if is_linked && self.relay_heard.is_some_and(|heard| heard.elapsed() < FORMER_RELAY_SILENCE_LIMIT) {
            self.relay_trial.get_or_insert_default();
        } else if self.relay_trial.is_none() {
            self.set_relay(None);
        }
        self.relay_trial.is_some()
    }

    /// The relay that requests take just now, if any.
    pub fn relay_in_use(&self) -> Option<SocketAddr> {
        let address = self.relay_link.as_ref().map(Link::address);
        address.filter(|_| address == self.relay_address && !self.relay_health.is_halting())
    }

    /// Notes that the relay's process has just been heard from, by another way than its link.
    pub fn hear_of_relay(&mut self) {
        self.relay_heard = Some(Instant::now());
    }

    /// The bytes that this endpoint's own links have sent and received.
    pub fn wire_bytes(&self) -> u64 {
        self.wire_bytes
    }

    /// Sends and clears `outbox`, waits up to `wait` for a response or a wake, and delivers every
    /// response that has arrived.
    pub fn poll(
        &mut self,
        outbox: &mut Outbox,
        wait: Duration,
        on_response: impl FnMut(Tag, Result<&[u64], Fault>),
    ) {
        self.poll_beside(&[], outbox, wait, on_response);
    }

    /// The same, but it also stops waiting when one of the `others` is ready.
    pub fn poll_beside(
        &mut self,
        others: &[PollFd],
        outbox: &mut Outbox,
        wait: Duration,
        mut on_response: impl FnMut(Tag, Result<&[u64], Fault>),
    ) {
        let started = Instant::now();
        let delivered = Cell::new(false);
        let deliver = &mut |tag, outcome: Result<&[u64], Fault>| {
            delivered.set(true);
            on_response(tag, outcome);
        };
        self.meet_peers(outbox, deliver);
        self.post(outbox, started, deliver);
        outbox.clear();
        self.send();
        loop {
            let looked = Instant::now();
            let left = if delivered.get() { Duration::ZERO } else { wait.saturating_sub(looked - started) };
            let woken = self.receive(others, left.min(WATCH_INTERVAL), looked, deliver);
            self.post_parked(looked, deliver);
            self.send();
            if woken || delivered.get() || started.elapsed() >= wait {
                return;
            }
        }
    }

    fn meet_peers(&mut self, outbox: &mut Outbox, deliver: &mut impl Deliver) {
        for (peer, (address, shuns_relay)) in outbox.take_newly_numbered() {
            let [id] = random_words();
            let remote = Remote {
                queue: Queue::new(address, id),
                shuns_relay,
                is_beyond_relay: false,
                link: None,
                was_called: false,
                rpcs: HashMap::default(),
            };
            let Some(former) = self.remotes.get_mut(usize::from(peer.0)) else {
                self.remotes.push(remote);
                continue;
            };
            let Remote { mut queue, rpcs, .. } = std::mem::replace(former, remote);
            let fault = broken(queue.address, "its number has gone to another address");
            queue.fail(&fault, deliver);
            rpcs.into_values().for_each(|tag| deliver(tag, Err(fault.clone())));
        }
    }

    fn post(&mut self, outbox: &Outbox, now: Instant, deliver: &mut impl Deliver) {
        let route = self.choose_route(now);
        for (header, body) in outbox.frames() {
            if header.kind == Header::REQUEST {
                self.post_request(header, body, route);
            } else if let Err(fault) = self.post_rpc(header, body) {
                deliver(Tag(header.tag), Err(fault));
            }
        }
        for Remote { queue, .. } in &mut self.remotes {
            if let Some(fault) = queue.untold.take_if(|_| !queue.owed.is_empty()) {
                queue.fail(&fault, deliver);
            }
        }
    }

    /// The route that requests should take now. If that is the relay, its link exists. A halting relay has a link
    /// only for the pings that show when it has recovered.
    fn choose_route(&mut self, now: Instant) -> Route {
        if self.relay_link.as_ref().is_some_and(|link| Some(link.address()) != self.relay_address) {
            let in_use = |queue: &Queue| queue.route == Some(Route::Relayed) && !queue.is_drained();
            if self.remotes.iter().any(|remote| in_use(&remote.queue)) {
                return Route::Direct;
            }
            self.relay_link = None;
            for remote in &mut self.remotes {
                remote.queue.route.take_if(|route| *route == Route::Relayed);
            }
        }
        let rest = if self.is_relay_borrowed { BORROW_AGAIN_AFTER } else { RELAY_RETRY_AFTER };
        if let (Some(address), None) = (self.relay_address, &self.relay_link)
            // Requests go direct meanwhile, so this link is never held.
            && self.relay_failed.is_none_or(|failed| now >= failed + rest && self.finder.pacer.take_turn(Call::Direct(address)))
        {
            self.relay_link = self.finder.open_to_relay(address);
            self.relay_failed = self.relay_link.is_none().then_some(now);
        }
        let is_usable = self.relay_link.is_some() && !self.relay_health.is_halting();
        if is_usable { Route::Relayed } else { Route::Direct }
    }

    fn post_request(&mut self, header: Header, body: &[u64], wanted: Route) {
        let Remote { queue, link, was_called, shuns_relay, is_beyond_relay, .. } =
            &mut self.remotes[usize::from(header.peer)];
        let shuns_relay = *shuns_relay && header.tag & Tag::APART == 0;
        let wanted =
            if shuns_relay || (*is_beyond_relay && self.is_relay_borrowed) { Route::Direct } else { wanted };
        let route = queue.route.filter(|_| !queue.is_drained()).unwrap_or(wanted);
        let (mut owed, mut sent_body) = Owed::for_request(Tag(header.tag), body);
        if route != wanted || !queue.parked.is_empty() {
            // Nothing may overtake what is on the old route, so flush that and wait for it.
            let flush_is_posted = !queue.parked.is_empty();
            queue.parked.repeat(header, body);
            if flush_is_posted {
                return;
            }
            owed = Owed::Flush;
            sent_body = &[];
        }
        queue.owed.push_back(owed);
        if queue.untold.is_some() {
            return;
        }
        let link = match (route, &mut self.relay_link) {
            (Route::Relayed, Some(relay_link)) => relay_link,
            _ => match open_once(link, was_called, queue.address, &mut self.finder) {
                Ok(link) => link,
                Err(fault) => return queue.untold = Some(fault),
            },
        };
        if queue.route.replace(route) != Some(route) {
            queue.name.generation += 1;
            link.outbound()
                .push(queue.name.header(header.peer), &frame::encode_text(&queue.address.to_string()));
        }
        link.outbound().push(header, sent_body);
    }

    fn post_rpc(&mut self, header: Header, body: &[u64]) -> Result<(), Fault> {
        if body.len() > BODY_WORDS_MAX {
            return Err(queue::oversized("RPC", body.len()));
        }
        let Remote { queue, link, was_called, rpcs, .. } = &mut self.remotes[usize::from(header.peer)];
        self.rpcs_made += 1;
        let link = open_once(link, was_called, queue.address, &mut self.finder)?;
        // Nodes judge each other by these, and must not keep a member that no worker can send much to.
        if header.key == Header::PRIORITY && self.finder.secret.is_for_node {
            link.prove_now_and_then();
            // A crowd is slower to blame a member, and could not afford a standby for each brief delay.
            if crowd(self.finder.table.neighbours.len() + 1) == 0 {
                link.mark_as_judging();
            }
        }
        link.outbound().push(Header { tag: self.rpcs_made, ..header }, body);
        rpcs.insert(self.rpcs_made, Tag(header.tag));
        Ok(())
    }

    fn post_parked(&mut self, now: Instant, deliver: &mut impl Deliver) {
        for index in 0..self.remotes.len() {
            let queue = &mut self.remotes[index].queue;
            if !queue.parked.is_empty() && queue.is_drained() {
                let parked = std::mem::take(&mut queue.parked);
                self.post(&parked, now, deliver);
            }
        }
    }

    fn send(&mut self) {
        for link in
            self.remotes.iter_mut().filter_map(|remote| remote.link.as_mut()).chain(&mut self.relay_link)
        {
            link.send();
            self.wire_bytes += link.take_wire_bytes();
        }
    }

    /// Waits once, and gives every link its turn. Says whether the waker was woken, or one of the `others` is ready.
    fn receive(
        &mut self,
        others: &[PollFd],
        timeout: Duration,
        looked: Instant,
        deliver: &mut impl Deliver,
    ) -> bool {
        // A wait costs as much for an idle socket as for a busy one, and in a crowd nearly all are idle.
        let takes_all =
            crowd(self.remotes.len()) == 0 || self.took_all.is_none_or(|it| looked >= it + WATCH_INTERVAL);
        self.took_all = if takes_all { Some(looked) } else { self.took_all };
        let is_taken = |remote: &Remote| takes_all || !remote.is_idle();
        let taken = self.remotes.iter().filter(|remote| is_taken(remote));
        let links = taken.filter_map(|remote| remote.link.as_ref()).chain(&self.relay_link);
        let is_racing = self.finder.secret.is_for_node && links.clone().any(|link| link.is_racing(looked));
        let timeout = if is_racing { timeout.min(HASTY_WATCH_INTERVAL) } else { timeout };
        let all = self.finder.interests().chain(links.filter_map(Link::interest_unless_held));
        let mut found = wait_for(
            all.chain(self.waker.iter().map(Waker::interest)).chain(others.iter().cloned()),
            timeout,
        );
        let mut next = || found.next().unwrap_or_default();
        self.finder.turn(|_| next(), looked);
        for remote in self.remotes.iter_mut().filter(|remote| is_taken(remote)) {
            remote.turn(&mut next, looked, &mut self.finder, deliver);
        }
        if self.relay_link.is_some() {
            self.turn_relay(next(), looked, deliver);
        }
        let was_woken =
            self.waker.as_ref().filter(|_| next().readable).inspect(|waker| waker.reset()).is_some();
        was_woken || others.iter().map(|_| next()).any(|it| it.readable || it.writable)
    }

    fn turn_relay(&mut self, readiness: Readiness, looked: Instant, deliver: &mut impl Deliver) {
        let Some(link) = &mut self.relay_link else { return };
        let is_relayed = |queue: &&mut Queue| queue.route == Some(Route::Relayed);
        let (mut has_answered, mut has_said_alive) = (false, false);
        let turned = link.turn(readiness, |header, body| {
            self.relay_heard = Some(looked);
            has_answered |= header.kind == frame::RESPONSE;
            has_said_alive |= header.kind == frame::ALIVE;
            let remote = self.remotes.get_mut(usize::from(header.peer));
            match (header.kind, remote.filter(|remote| remote.queue.route == Some(Route::Relayed))) {
                (frame::RESPONSE, Some(remote)) => remote.queue.take_response(header, body, deliver)?,
                (frame::QUEUE_BROKEN, Some(remote)) if remote.queue.name.generation == header.tag => {
                    remote.queue.fail(&frame::decode_fault(header, body), deliver);
                    remote.is_beyond_relay = self.is_relay_borrowed;
                }
                (frame::QUEUE_BROKEN | frame::ALIVE, _) => {}
                _ => return Err(frame::unexpected(header)),
            }
            Ok(())
        });
        let turned = turned.and_then(|()| {
            let is_timed = has_said_alive && self.is_relay_borrowed;
            if is_timed { time_borrowed_relay(&mut self.remotes, &self.finder, looked) } else { Ok(()) }
        });
        let relayed = self.remotes.iter_mut().map(|remote| &mut remote.queue).filter(is_relayed);
        let mut relayed: smallvec::SmallVec<[_; 64]> = relayed.collect();
        let owes_response = relayed.iter().any(|queue| !queue.owed.is_empty());
        if let Some(Trial { stalled_since }) = &mut self.relay_trial {
            *stalled_since = (owes_response && !has_answered).then(|| stalled_since.unwrap_or(looked));
            if stalled_since.is_some_and(|since| looked > since + FORMER_RELAY_SILENCE_LIMIT) {
                self.relay_address = None;
                self.relay_trial = None;
            }
        }
        let is_wanted = self.relay_trial.is_none() && self.relay_address == Some(link.address());
        let limit = if is_wanted { SILENCE_LIMIT } else { FORMER_RELAY_SILENCE_LIMIT };
        let relay_health = &mut self.relay_health;
        let is_unused = relay_health.is_halting();
        let watched = turned.and_then(|()| {
            if is_unused { link.detect_stalls(looked) } else { link.watch(limit, owes_response, looked) }?;
            self.finder.watch(link, true, looked)?;
            // Only a relay on this machine is worth any patience, since it saves that machine its many links.
            if !is_wanted && self.finder.table.trails(link.address()) {
                return Err(broken(link.address(), "its node has been set aside"));
            }
            relay_health.look(link.quiet_for(looked), looked, || {
                link.ping();
                Instant::now()
            });
            let is_left =
                (relay_health.is_halting() && !is_unused) || (relay_health.keeps_being_late() && !is_wanted);
            if is_left { Err(broken(link.address(), "it keeps being late")) } else { Ok(()) }
        });
        if let Err(fault) = watched {
            // Whatever the relay's reason, it says nothing about the peers behind it.
            let fault = Fault::Broken(format!("the relay failed ({fault})"));
            relayed.iter_mut().for_each(|queue| queue.fail(&fault, deliver));
            self.relay_link = self.relay_link.take().and_then(|link| self.finder.successor(link));
            self.relay_failed = self.relay_link.is_none().then(Instant::now);
            if self.relay_trial.take().is_some() {
                self.relay_address = None;
            }
        }
    }
}

impl Remote {
    /// Whether nothing is to be expected of its link but that it may end.
    fn is_idle(&self) -> bool {
        self.rpcs.is_empty()
            && (self.queue.owed.is_empty() || self.queue.route != Some(Route::Direct))
            && self.link.as_ref().is_none_or(|link| link.is_established() && !link.connection().blocked)
    }

    fn turn(
        &mut self,
        next: impl FnOnce() -> Readiness,
        looked: Instant,
        finder: &mut PathFinder,
        deliver: &mut impl Deliver,
    ) {
        let Remote { queue, link: Some(link), rpcs, .. } = self else { return };
        let is_direct = queue.route == Some(Route::Direct);
        let turned = link.turn(link.readiness(next), |header, body| match header.kind {
            frame::RESPONSE if is_direct => queue.take_response(header, body, deliver),
            frame::RPC_RESPONSE => {
                let tag = rpcs.remove(&header.tag).ok_or_else(|| frame::unexpected(header))?;
                deliver(tag, frame::decode_outcome(header, body));
                Ok(())
            }
            frame::ALIVE | frame::ECHO => Ok(()),
            _ => Err(frame::unexpected(header)),
        });
        link.awaits_requests = is_direct && !queue.owed.is_empty();
        let owes_response = !rpcs.is_empty() || link.awaits_requests;
        let watched = turned.and_then(|()| link.watch(SILENCE_LIMIT, owes_response, looked));
        // A request that fails is sent again, but some RPCs cannot be.
        if let Err(fault) = watched.and_then(|()| finder.watch(link, rpcs.is_empty(), looked)) {
            if is_direct {
                queue.fail(&fault, deliver);
                self.is_beyond_relay = false;
            }
            rpcs.drain().for_each(|(_, tag)| deliver(tag, Err(fault.clone())));
            self.link = self.link.take().and_then(|link| finder.successor(link));
        }
    }
}

/// Fails if a relay that has just said that it is alive has long brought nothing from some peers, which are then beyond it.
/// Its word comes in order with its responses, so a pause of the relay, or of this process, is not held against its links.
fn time_borrowed_relay(remotes: &mut [Remote], finder: &PathFinder, looked: Instant) -> Result<(), Fault> {
    let mut outcome = Ok(());
    for Remote { queue, is_beyond_relay, .. } in remotes {
        let is_awaited = queue.route == Some(Route::Relayed) && !queue.owed.is_empty();
        if is_awaited
            && looked >= *queue.unanswered_since.get_or_insert(looked) + BORROWED_RELAY_PATIENCE
            && !finder.table.trails(queue.address)
        {
            *is_beyond_relay = true;
            outcome = Err(broken(queue.address, "the borrowed relay brings nothing from there"));
        }
    }
    outcome
}

fn open_once<'a>(
    link: &'a mut Option<Link>,
    was_called: &mut bool,
    address: SocketAddr,
    finder: &mut PathFinder,
) -> Result<&'a mut Link, Fault> {
    match link {
        Some(link) => Ok(link),
        None => Ok(link.insert(finder.open(address, Purpose::Serve, std::mem::replace(was_called, true))?)),
    }
}
