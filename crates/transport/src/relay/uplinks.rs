//! The relay's side towards the agents: one uplink to each, and the sweeps in which they are written.

use super::UNSENT_BYTES_MAX;
use super::pacing::{AMPLE_BYTES, Pacer, UPLINK_WRITES_PER_SECOND};
use super::turns::Turns;
use crate::AgentCounters;
use crate::frame::{self, QueueName};
use crate::handshake::Purpose;
use crate::link::{Link, broken};
use crate::machine::DIRECT_GAP;
use crate::path_finder::PathFinder;
use crate::paths::timing::{SILENCE_LIMIT, WATCH_INTERVAL};
use crate::poller::{Poller, Token};
use crate::waker::Readiness;
use farline_verbs::Fault;
use farline_verbs::outbox::{Header, Tag};
use foldhash::HashMap;
use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Those whose requests the uplinks carry.
pub trait Askers {
    /// Ends one of an asker's requests. It has no response if its uplink has failed.
    fn answer(&mut self, asker: Token, response: Option<(Header, &[u64])>);
    fn break_queues(&mut self, address: SocketAddr, fault: &Fault);
}

pub struct Uplinks {
    pub finder: PathFinder,
    open: HashMap<SocketAddr, Uplink>,
    /// Uplinks that have failed, whose clients are yet to be told.
    failed: Vec<(SocketAddr, Fault)>,
    pacer: Pacer,
}

pub struct Uplink {
    link: Link,
    /// Who asked each outstanding request and under which tag, by its number on the uplink.
    askers: HashMap<u64, (Token, Tag)>,
    requests_forwarded: u64,
    /// The queue that the last request belonged to.
    queue: Option<QueueName>,
    turns: Turns,
}

impl Uplinks {
    pub fn new(finder: PathFinder) -> Uplinks {
        let pacer = Pacer::new(UPLINK_WRITES_PER_SECOND, Instant::now());
        Uplinks { finder, open: HashMap::default(), failed: Vec::new(), pacer }
    }

    /// All that are to be waited on, the probes included.
    pub fn links(&self) -> impl Iterator<Item = &Link> {
        let own = self.open.values().map(|uplink| &uplink.link).filter(|link| !link.is_held());
        own.chain(self.finder.table.probes())
    }

    /// Passes responses back.
    pub fn turn(&mut self, poller: &Poller, looked: Instant, clients: &mut impl Askers) {
        let outstanding = self.outstanding();
        for (&address, uplink) in &mut self.open {
            let turned = uplink.turn(poller.found(uplink.link.connection()), looked, clients);
            if let Err(fault) = turned.and_then(|()| self.finder.watch(&uplink.link, true, looked)) {
                self.failed.push((address, fault));
            }
        }
        self.pacer.count_responses(outstanding - self.outstanding(), Instant::now());
    }

    /// Breaks the queues of those that have failed, and goes on with their successors, if they have any.
    pub fn replace_failed(&mut self, clients: &mut impl Askers) {
        for (address, fault) in self.failed.drain(..) {
            if let Some(Uplink { link, askers, .. }) = self.open.remove(&address) {
                askers.into_values().for_each(|(asker, _)| clients.answer(asker, None));
                self.open.extend(self.finder.successor(link).map(|link| (address, Uplink::new(link))));
            }
            clients.break_queues(address, &fault);
        }
    }

    /// Writes the uplinks whose time has come, and returns how long the relay may then wait.
    pub fn send(&mut self, counters: &mut AgentCounters) -> Duration {
        let now = Instant::now();
        let (delay, mut writes) = (self.pacer.delay(now), 0);
        let (rate, hold_max, _) = super::pacing::experiment();
        self.pacer.cost = Duration::from_secs(1) / rate;
        let is_idle = self.open.is_empty() && !self.finder.table.is_searching();
        let mut timeout = if is_idle { Duration::MAX } else { WATCH_INTERVAL };
        if self.open.values().any(|uplink| uplink.link.is_held()) {
            timeout = DIRECT_GAP;
        }
        for uplink in self.open.values_mut().filter(|uplink| uplink.link.can_send()) {
            let delay = uplink.turns.delay(now, delay, hold_max);
            if delay.is_zero() || uplink.link.outbound().unsent_bytes() >= AMPLE_BYTES {
                uplink.link.send();
                uplink.turns.note_write(now);
                writes += 1;
            } else {
                timeout = timeout.min(delay);
            }
        }
        counters.uplink_writes += u64::from(writes);
        if delay.is_zero() && writes > 0 {
            self.pacer.record(writes, now);
            self.pacer.time(self.outstanding(), now);
        }
        timeout
    }

    fn outstanding(&self) -> usize {
        self.open.values().map(|uplink| uplink.askers.len()).sum()
    }

    /// The uplink to `address`, opened if need be, unless that has just failed.
    pub fn to(&mut self, address: SocketAddr) -> Option<&mut Uplink> {
        match self.open.entry(address) {
            Entry::Occupied(entry) => Some(entry.into_mut()),
            Entry::Vacant(_) if self.failed.iter().any(|failure| failure.0 == address) => None,
            Entry::Vacant(entry) => {
                let opened = self.finder.open(address, Purpose::Serve, true);
                let link = opened.map_err(|fault| self.failed.push((address, fault))).ok()?;
                Some(entry.insert(Uplink::new(link)))
            }
        }
    }
}

impl Uplink {
    fn new(mut link: Link) -> Uplink {
        link.outbound().packs = true;
        Uplink {
            link,
            askers: HashMap::default(),
            requests_forwarded: 0,
            queue: None,
            turns: Turns::new(Instant::now()),
        }
    }

    pub fn forward(&mut self, asker: Token, queue: QueueName, header: Header, body: &[u64]) {
        if self.queue.replace(queue) != Some(queue) {
            self.link.outbound().push(queue.header(header.peer), &[]);
        }
        self.requests_forwarded += 1;
        self.link.outbound().push(Header { tag: self.requests_forwarded, ..header }, body);
        self.askers.insert(self.requests_forwarded, (asker, Tag(header.tag)));
        let is_pressing = header.tag & Tag::PRESSING != 0;
        self.turns.note_request(self.requests_forwarded, is_pressing, header.kind == Header::RPC);
    }

    /// Passes responses back. An error breaks the uplink.
    fn turn(
        &mut self,
        readiness: Readiness,
        looked: Instant,
        clients: &mut impl Askers,
    ) -> Result<(), Fault> {
        let now = Instant::now();
        self.link.turn(readiness, |header, body| {
            if header.kind == frame::ALIVE {
                return Ok(());
            }
            let asker = (header.kind == frame::RESPONSE).then(|| self.askers.remove(&header.tag)).flatten();
            let (asker, Tag(tag)) = asker.ok_or_else(|| frame::unexpected(header))?;
            self.turns.note_response(header.tag, now);
            clients.answer(asker, Some((Header { tag, ..header }, body)));
            Ok(())
        })?;
        if self.link.outbound().unsent_bytes() > UNSENT_BYTES_MAX {
            return Err(broken(
                self.link.address(),
                format_args!("over {UNSENT_BYTES_MAX} bytes were not taken"),
            ));
        }
        self.link.watch(SILENCE_LIMIT, !self.askers.is_empty(), looked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::relay::clients::Clients;
    use crate::waker::wait_for;
    use crate::{Agent, AgentOptions, Disorder, Secret, Waker};
    use farline_verbs::Memory;

    /// Forwards an empty request, lets the relay write what it will, and says whether the request has left.
    fn leaves(relay: &mut Uplinks, address: SocketAddr, tag: u64) -> bool {
        let (queue, header) = (QueueName { id: 1, generation: 1 }, frame::header(Header::REQUEST, 0, tag));
        relay.to(address).unwrap().forward(Token(1), queue, header, &[]);
        relay.send(&mut AgentCounters::default());
        !relay.open[&address].link.can_send()
    }

    fn await_responses(uplink: &mut Uplink) {
        while !uplink.askers.is_empty() {
            let looked = Instant::now();
            let readiness = wait_for([uplink.link.interest()].into_iter(), WATCH_INTERVAL).next().unwrap();
            uplink.turn(readiness, looked, &mut Clients::new()).unwrap();
        }
    }

    #[test]
    fn only_a_pressing_request_leaves_between_sweeps_and_only_after_a_gap() {
        const HOUR: Duration = Duration::from_secs(3600);
        let secret = Secret::generate();
        let options =
            AgentOptions { secret: secret.clone(), advertised: None, threads: 1, disorder: Disorder::Mild };
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let agent = Agent::start(listener, options, Memory::default(), Waker::new().unwrap()).unwrap();
        let (mut relay, address) =
            (Uplinks::new(PathFinder::new(secret, Default::default())), agent.address());
        assert!(leaves(&mut relay, address, 1));
        await_responses(relay.to(address).unwrap());

        // Each time is set so that no delay of the test's own can change the outcome.
        relay.pacer = Pacer::new(UPLINK_WRITES_PER_SECOND, Instant::now() + HOUR);
        let mut leaves_if_written = |written, tag| {
            relay.to(address).unwrap().written = written;
            leaves(&mut relay, address, tag)
        };
        let gap_ago = Instant::now() - PRESSING_GAP;
        assert!(!leaves_if_written(gap_ago, 2));
        assert!(leaves_if_written(gap_ago, 3 | Tag::PRESSING));
        assert!(!leaves_if_written(gap_ago, 4), "the uplink is pressing no longer");
        assert!(!leaves_if_written(gap_ago + HOUR, 5 | Tag::PRESSING));
        assert!(leaves_if_written(gap_ago, 6), "the pressing request is still among those not written");
        await_responses(relay.to(address).unwrap());
    }
}
