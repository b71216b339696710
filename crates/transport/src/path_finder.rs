//! Opens links, and runs a [table of paths](crate::paths) for them on real sockets and a real clock.

use crate::Secret;
use crate::ferry::Offers;
use crate::handshake::Purpose;
use crate::link::{Link, broken};
use crate::machine::{Call, CallPacer};
use crate::paths::timing::PING_AFTER;
use crate::paths::{LinkState, Neighbours, Network, Path, PathTable, Progress, Trial};
use crate::waker::Readiness;
use farline_verbs::Fault;
use foldhash::HashSet;
use rustix::event::PollFd;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

#[derive(Debug)]
pub struct PathFinder {
    pub secret: Secret,
    pub pacer: CallPacer,
    pub offers: Offers,
    pub table: PathTable<Link, Purpose>,
    /// The agents whose machines have not taken the last call, and when one of those last answered after all.
    absent: HashSet<SocketAddr>,
    returned: Option<Instant>,
}

impl PathFinder {
    pub fn new(secret: Secret, pacer: CallPacer) -> PathFinder {
        let (offers, absent, returned) = Default::default();
        PathFinder { secret, pacer, offers, table: PathTable::new(fastrand::u64(..)), absent, returned }
    }

    pub fn set_neighbours(&mut self, neighbours: Neighbours) {
        // With fewer, the bounds on the trials for each agent add up to little.
        if farline_verbs::sizes::crowd(neighbours.len() + 1) > 0 {
            self.pacer.bound_trials();
        }
        self.absent.retain(|&it| neighbours.contains(&(it, true)));
        self.table.neighbours = neighbours;
    }

    /// A link to `address`: a probe that has been answered, or else a new and direct one. If that `is_retry`, it may be held.
    pub fn open(&mut self, address: SocketAddr, purpose: Purpose, is_retry: bool) -> Result<Link, Fault> {
        let opened = self.table.take(address, purpose).map(Ok).unwrap_or_else(|| {
            let is_due = !is_retry || self.pacer.take_turn(Call::Direct(address));
            let open = if is_due { Link::open } else { Link::hold };
            open(address, &self.secret, purpose).map(|link| link.paced_by(&self.pacer))
        });
        opened.inspect_err(|_| self.table.note_failed_call(address, purpose, Instant::now()))
    }

    /// The same for an endpoint's link to its relay, which is never held.
    pub fn open_to_relay(&mut self, address: SocketAddr) -> Option<Link> {
        let opened = self.table.take(address, Purpose::Relay).map(Ok).unwrap_or_else(|| {
            Link::open_to_relay(address, &self.secret).map(|link| link.paced_by(&self.pacer))
        });
        opened.inspect_err(|_| self.table.note_failed_call(address, Purpose::Relay, Instant::now())).ok()
    }

    /// Fails if a probe is to take the place of `link`, which has just been watched. One that works over a bridge
    /// gives way to a direct one only if it `may_be_broken` for that.
    pub fn watch(&mut self, link: &mut Link, may_be_broken: bool, looked: Instant) -> Result<(), Fault> {
        if !self.absent.is_empty() {
            self.follow_returns(link, looked)?;
        }
        let state = LinkState {
            peer: link.address(),
            purpose: link.purpose(),
            path: link.path(),
            quiet: link.quiet_for(looked),
            crawling: link.crawling_for(looked),
            is_held: link.is_held(),
            may_be_broken,
        };
        self.table.watch(state, looked).map_or(Ok(()), |why| Err(broken(state.peer, why)))
    }

    /// Machines that went together come back together. So when one answers, the calls to the others are made afresh. TCP would
    /// repeat those only after a second or two, in which the nodes would draw a map without them.
    fn follow_returns(&mut self, link: &mut Link, looked: Instant) -> Result<(), Fault> {
        if link.is_established() {
            if self.absent.remove(&link.address()) {
                self.returned = Some(looked);
                if link.path() == Path::Direct {
                    self.table.note_return(link.address());
                }
            }
        } else if let Some(returned) = self.returned.filter(|_| self.absent.contains(&link.address()))
            && link.calling_since().is_some_and(|since| since < returned && looked >= since + PING_AFTER)
        {
            link.call_again()?;
        }
        Ok(())
    }

    /// The link to go on with after `link` has failed, if one has been answered.
    pub fn successor(&mut self, link: Link) -> Option<Link> {
        let (address, purpose) = (link.address(), link.purpose());
        self.absent.extend((!link.is_connected()).then_some(address));
        if !link.is_established() {
            self.table.note_failed_call(address, purpose, Instant::now());
        }
        link.into_successor().or_else(|| self.table.take(address, purpose))
    }

    pub fn interests(&self) -> impl Iterator<Item = PollFd<'_>> {
        self.table.probes().map(Link::interest)
    }

    /// Acts on what a wait found for each probe, in the order of the [`interests`](Self::interests), and sends the probes that are due.
    pub fn turn(&mut self, found: impl FnMut(&Link) -> Readiness, looked: Instant) {
        let PathFinder { secret, pacer, offers, table, .. } = self;
        if table.is_searching() {
            table.turn(&mut Sockets { secret, pacer, offers, found }, looked, Instant::now());
        }
    }
}

struct Sockets<'a, Found> {
    secret: &'a Secret,
    pacer: &'a CallPacer,
    offers: &'a Offers,
    found: Found,
}

impl<Found: FnMut(&Link) -> Readiness> Network for Sockets<'_, Found> {
    type Probe = Link;
    type Purpose = Purpose;

    fn take_turn(&mut self, peer: SocketAddr, is_direct: bool) -> bool {
        self.pacer.take_trial(if is_direct { Call::Direct(peer) } else { Call::Bridged(peer) })
    }

    fn bridge_has_answered(&mut self, peer: SocketAddr, took: Duration) {
        self.pacer.succeed(Call::Bridged(peer), took);
    }

    fn send(&mut self, peer: SocketAddr, purpose: Purpose, path: Path) -> Option<Link> {
        let link = match path {
            Path::Direct => Link::open(peer, self.secret, purpose).ok()?,
            Path::Bridge(bridge) => Link::open_over(bridge, peer, self.secret, purpose).ok()?,
            Path::Ferry => Link::open_ferried(self.offers.take(peer)?, peer, self.secret, purpose),
        };
        let mut link = link.paced_by(self.pacer);
        link.begin_trial();
        Some(link)
    }

    fn advance(&mut self, link: &mut Link, trial: Trial) -> Progress {
        let readiness = (self.found)(link);
        let has_failed = link.turn_on_trial(trial, readiness).is_err();
        Progress { has_failed, is_established: link.is_established(), has_echoed: link.has_echoed() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::paths::timing::WATCH_INTERVAL;
    use crate::waker::wait_for;
    use crate::{Agent, AgentOptions, Disorder, Waker};
    use std::net::TcpListener;

    #[test]
    fn the_calls_to_absent_agents_are_made_afresh_when_one_of_them_answers() {
        let (secret, listen) = (Secret::generate(), || TcpListener::bind("127.0.0.1:0").unwrap());
        let options =
            AgentOptions { secret: secret.clone(), advertised: None, threads: 1, disorder: Disorder::Mild };
        let agent = Agent::start(listen(), options, Default::default(), Waker::new().unwrap()).unwrap();
        let (mut finder, other) = (PathFinder::new(secret, CallPacer::default()), listen());
        // A link that has sent nothing does not know that it is connected.
        let [mut back, mut waiting] = [agent.address(), other.local_addr().unwrap()].map(|address| {
            let failed = finder.open(address, Purpose::Serve, false).unwrap();
            assert!(finder.successor(failed).is_none());
            finder.open(address, Purpose::Serve, true).unwrap()
        });
        let called = waiting.calling_since();
        finder.watch(&mut waiting, true, Instant::now() + PING_AFTER).unwrap();
        assert_eq!(waiting.calling_since(), called);
        while !back.is_established() {
            back.send();
            let readiness = wait_for([back.interest()].into_iter(), WATCH_INTERVAL).next().unwrap();
            back.turn(readiness, |_, _| Ok(())).unwrap();
        }
        finder.watch(&mut back, true, Instant::now()).unwrap();
        finder.watch(&mut waiting, true, Instant::now() + PING_AFTER).unwrap();
        assert_ne!(waiting.calling_since(), called);
    }
}
