//! The relay's side towards the agents: its uplinks, and the sweeps in which they are written.

use super::grid::Grid;
use super::pacing::{AMPLE_BYTES, Pacer, RoundTrip};
use super::uplink::{Askers, Uplink};
use crate::handshake::Purpose;
use crate::link::{Link, broken};
use crate::machine::DIRECT_GAP;
use crate::path_finder::PathFinder;
use crate::paths::timing::WATCH_INTERVAL;
use crate::paths::{Neighbours, Path};
use crate::poller::Poller;
use crate::{AgentCounters, frame};
use farline_verbs::Fault;
use farline_verbs::sizes::GRID_MIN;
use foldhash::HashMap;
use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Where an uplink leads: to the agent at an address, or to the relay there. And whether it is for the requests that travel
/// [apart](farline_verbs::Tag::APART).
type End = (SocketAddr, Purpose, bool);

pub struct Uplinks {
    pub finder: PathFinder,
    pub grid: Grid,
    pub round_trip: RoundTrip,
    open: HashMap<End, Uplink>,
    /// Uplinks that have failed, and agents that are lost to their queues, whose clients are yet to be told.
    failed: Vec<(End, Fault)>,
    lost: Vec<(SocketAddr, Fault)>,
    pacer: Pacer,
    /// What the agents count it by.
    name: u64,
}

impl Uplinks {
    pub fn new(finder: PathFinder) -> Uplinks {
        let pacer = Pacer::for_uplinks(Instant::now());
        let (grid, round_trip, open, failed, lost) = Default::default();
        Uplinks { finder, grid, round_trip, open, failed, lost, pacer, name: fastrand::u64(..) }
    }

    pub fn set_neighbours(&mut self, neighbours: Neighbours, busy: &[SocketAddr]) {
        self.finder
            .table
            .local_agent
            .into_iter()
            .for_each(|own| self.grid.plan(own, &neighbours, busy, GRID_MIN));
        let active = Vec::from_iter(neighbours.iter().filter(|it| it.1).map(|it| it.0));
        self.finder.set_neighbours(neighbours);
        // Nothing else ends the calls of one that has never been needed.
        self.open.retain(|end, it| {
            active.contains(&end.0) || it.link.is_established() || !it.outstanding.is_empty()
        });
        // They are opened before any request needs them, since by then it may be too late for a new link.
        if !self.grid.is_formed() {
            active.into_iter().for_each(|agent| _ = self.to(agent, true, false));
        }
    }

    /// Whether an uplink to `agent` is open, and takes no bridge itself.
    pub fn can_share(&self, agent: SocketAddr) -> bool {
        self.open.get(&(agent, Purpose::Serve, false)).is_some_and(|Uplink { link, .. }| {
            link.is_established() && !matches!(link.path(), Path::Bridge(_))
        })
    }

    /// All that are to be waited on, the probes included.
    pub fn links(&self) -> impl Iterator<Item = &Link> {
        let own = self.open.values().map(|uplink| &uplink.link).filter(|link| !link.is_held());
        own.chain(self.finder.table.probes())
    }

    /// Those that lead straight to other machines.
    pub fn others(&mut self) -> impl Iterator<Item = &mut Uplink> {
        let own = self.finder.table.local_agent;
        self.open.values_mut().filter(move |it| is_straight(&it.link) && Some(it.link.address()) != own)
    }

    /// Passes responses back.
    pub fn turn(&mut self, poller: &Poller, looked: Instant, clients: &mut impl Askers) {
        let now = Instant::now();
        for (&end, uplink) in &mut self.open {
            let owed = uplink.outstanding.len();
            let turned = uplink.turn(poller.found(uplink.link.connection()), looked, clients, &mut self.lost);
            self.round_trip.count(&mut uplink.cadence.awaited, owed - uplink.outstanding.len(), now);
            if let Err(fault) = turned.and_then(|()| self.finder.watch(&mut uplink.link, true, looked)) {
                self.failed.push((end, fault));
            } else if end.1 == Purpose::Relay && self.grid.leaves_gateway(uplink.link.quiet_for(looked)) {
                self.failed.push((end, broken(end.0, "it is silent")));
            }
        }
    }

    /// Breaks the queues of those that have failed, and goes on with their successors, if they have any.
    pub fn replace_failed(&mut self, clients: &mut impl Askers) {
        for (end @ (address, purpose, _), fault) in std::mem::take(&mut self.failed) {
            if purpose == Purpose::Relay {
                self.replace(end, clients);
                // The fault is not passed on, since a refusal there would be taken for one by the agent.
                let behind = self.grid.behind(address).into_iter();
                self.lost.extend(
                    behind.map(|it| (it, broken(it, format_args!("its gateway {address} has failed")))),
                );
            } else {
                self.lost.push((address, fault));
            }
        }
        for (agent, fault) in std::mem::take(&mut self.lost) {
            self.grid.note_failure(agent, Instant::now());
            self.break_queues(agent, &fault, clients);
        }
    }

    /// Leaves the ways that are too slow, or are not those of the grid.
    pub fn review_ways(&mut self, looked: Instant, clients: &mut impl Askers) {
        if self.grid.is_review_due(looked) {
            let outstanding = self.open.values().flat_map(|uplink| uplink.outstanding.values());
            for agent in self.grid.review(looked, &outstanding.map(|asked| asked.agent).collect()) {
                self.break_queues(agent, &broken(agent, "it is to be reached another way"), clients);
            }
        }
    }

    /// No response may follow the news of a break, so nothing stays outstanding on any way to `agent`.
    fn break_queues(&mut self, agent: SocketAddr, fault: &Fault, clients: &mut impl Askers) {
        [false, true]
            .into_iter()
            .for_each(|is_apart| self.replace((agent, Purpose::Serve, is_apart), clients));
        let to_gateways = self.open.iter_mut().filter(|((_, purpose, _), _)| *purpose == Purpose::Relay);
        to_gateways.for_each(|(_, uplink)| uplink.abandon(agent, clients));
        clients.break_queues(agent, fault);
    }

    fn replace(&mut self, end: End, clients: &mut impl Askers) {
        if let Some(Uplink { link, outstanding, .. }) = self.open.remove(&end) {
            outstanding.into_values().for_each(|asked| clients.answer(asked.asker, None));
            self.open.extend(self.finder.successor(link).map(|link| (end, Uplink::new(link))));
        }
    }

    /// Writes the uplinks whose time has come, and returns how long the relay may then wait.
    pub fn send(&mut self, counters: &mut AgentCounters) -> Duration {
        let now = Instant::now();
        let (delay, mut writes) = (self.pacer.delay(now), 0);
        let is_sweep = delay.is_zero();
        let is_idle = self.failed.is_empty()
            && self.open.values().all(|it| it.outstanding.is_empty() && is_straight(&it.link))
            && !self.grid.is_formed()
            && !self.finder.table.is_searching();
        let mut timeout = if is_idle { Duration::MAX } else { WATCH_INTERVAL };
        if self.open.values().any(|uplink| uplink.link.is_held()) {
            timeout = DIRECT_GAP;
        }
        for uplink in self.open.values_mut().filter(|uplink| uplink.link.can_send()) {
            let delay = uplink
                .cadence
                .due(now + delay, self.round_trip.usual(), self.grid.is_formed())
                .saturating_duration_since(now);
            if delay.is_zero() || uplink.link.outbound().unsent_bytes() >= AMPLE_BYTES {
                if uplink.cadence.write(now, is_sweep) {
                    uplink.link.outbound().push(frame::header(frame::CALLERS, 0, self.name), &[]);
                }
                uplink.link.send();
                writes += 1;
            } else {
                timeout = timeout.min(delay);
            }
        }
        counters.uplink_writes += u64::from(writes);
        if is_sweep && writes > 0 {
            self.pacer.record(writes, self.grid.write_weight(), &self.round_trip, now);
            self.round_trip
                .time(self.open.values_mut().map(|it| (&mut it.cadence.awaited, it.outstanding.len())), now);
        }
        timeout
    }

    /// The uplink that leads to `agent`, opened if need be, unless that has just failed. A request that `has_come_far`,
    /// from another relay, takes no further gateway.
    pub fn to(&mut self, agent: SocketAddr, has_come_far: bool, is_apart: bool) -> Option<&mut Uplink> {
        let gateway = if has_come_far { None } else { self.grid.gateway(agent) };
        let end = gateway.map_or((agent, Purpose::Serve, is_apart), |it| (it, Purpose::Relay, is_apart));
        match self.open.entry(end) {
            Entry::Occupied(entry) if !entry.get().is_used_up() => Some(entry.into_mut()),
            _ if self.failed.iter().any(|failure| failure.0 == end) => None,
            Entry::Occupied(_) => {
                self.failed.push((end, broken(end.0, "it has carried too many queues")));
                None
            }
            Entry::Vacant(entry) => {
                let opened = self.finder.open(end.0, end.1, true);
                let link = opened.map_err(|fault| self.failed.push((end, fault))).ok()?;
                Some(entry.insert(Uplink::new(link)))
            }
        }
    }
}

fn is_straight(link: &Link) -> bool {
    link.is_established() && link.path() == Path::Direct
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::QueueName;
    use crate::poller::Token;
    use crate::relay::cadence::PRESSING_GAP;
    use crate::relay::clients::Clients;
    use crate::relay::uplink::Asked;
    use crate::waker::wait_for;
    use crate::{Agent, AgentOptions, Disorder, Secret, Waker};
    use farline_verbs::Memory;
    use farline_verbs::outbox::{Header, Tag};

    /// Forwards an empty request, lets the relay write what it will, and says whether the request has left.
    fn leaves(relay: &mut Uplinks, address: SocketAddr, tag: u64) -> bool {
        let (queue, header) = (QueueName { id: 1, generation: 1 }, frame::header(Header::REQUEST, 0, tag));
        relay.to(address, false, false).unwrap().forward(
            queue,
            Asked { asker: Token(1), header, agent: address },
            &[],
        );
        relay.send(&mut AgentCounters::default());
        !relay.open[&(address, Purpose::Serve, false)].link.can_send()
    }

    fn await_responses(uplink: &mut Uplink) {
        while !uplink.outstanding.is_empty() {
            let looked = Instant::now();
            let readiness = wait_for([uplink.link.interest()].into_iter(), WATCH_INTERVAL).next().unwrap();
            uplink.turn(readiness, looked, &mut Clients::new(), &mut Vec::new()).unwrap();
        }
    }

    fn start_agent(secret: &Secret) -> Agent {
        let options =
            AgentOptions { secret: secret.clone(), advertised: None, threads: 1, disorder: Disorder::Mild };
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        Agent::start(listener, options, Memory::default(), Waker::new().unwrap()).unwrap()
    }

    #[test]
    fn only_a_pressing_request_leaves_between_sweeps_and_only_after_a_gap() {
        const HOUR: Duration = Duration::from_secs(3600);
        let secret = Secret::generate();
        let agent = start_agent(&secret);
        let (mut relay, address) =
            (Uplinks::new(PathFinder::new(secret, Default::default())), agent.address());
        assert!(leaves(&mut relay, address, 1));
        await_responses(relay.to(address, false, false).unwrap());

        // Each time is set so that no delay of the test's own can change the outcome.
        relay.pacer = Pacer::for_uplinks(Instant::now() + HOUR);
        let mut leaves_if_written = |written, tag| {
            relay.to(address, false, false).unwrap().cadence.written = written;
            leaves(&mut relay, address, tag)
        };
        let gap_ago = Instant::now() - PRESSING_GAP;
        assert!(!leaves_if_written(gap_ago, 2));
        assert!(leaves_if_written(gap_ago, 3 | Tag::PRESSING));
        assert!(!leaves_if_written(gap_ago, 4), "the uplink is pressing no longer");
        assert!(!leaves_if_written(gap_ago + HOUR, 5 | Tag::PRESSING));
        assert!(leaves_if_written(gap_ago, 6), "the pressing request is still among those not written");
        await_responses(relay.to(address, false, false).unwrap());
    }
}
