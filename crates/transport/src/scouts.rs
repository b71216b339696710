//! Finds a way to an agent that this machine cannot reach, and the way back when it can again.
//!
//! A link that is down must not keep a worker from a node that others reach. So a link that has stalled, or cannot be
//! opened, has *scouts* sent out: new links to the same agent, each over a [bridge](crate::relay::bridge) on another
//! machine. One whose echo the agent sends back takes the link's place, just as a standby does. So to its owner a change
//! of way is a broken link like any other: all that was owed fails, and each queue goes on as a new generation, which
//! fences off whatever is still on the old way (R1).
//!
//! A link that only crawls is left in the same manner, for a scout that has shown its way to be fast.
//!
//! Where no bridge leads to the agent either, a node's scouts go by the [ferries](crate::ferry) that clients offer it.

use crate::Secret;
use crate::ferry::Offers;
use crate::handshake::Purpose;
use crate::link::{Link, SILENCE_LIMIT, broken};
use crate::machine::{Call, CallPacer};
use crate::slow_ways::SlowWays;
use crate::stall_detector::{HEAD_START, REPLACE_AFTER, STANDBY_AFTER};
use crate::trial::Trial;
use crate::waker::{Readiness, lock};
use farline_verbs::Fault;
use foldhash::HashMap;
use rustix::event::PollFd;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Between two scouts over bridges, and before the first, which leaves that long to a standby.
pub const BRIDGED_INTERVAL: Duration = Duration::from_millis(250);
/// Between two scouts for the direct way. That must answer within the same time, or it would soon be left again.
pub const DIRECT_INTERVAL: Duration = REPLACE_AFTER;
/// Between two scouts by ferry, and before the first. A client may end at any time, so the bridges have their turn first.
const FERRIED_INTERVAL: Duration = Duration::from_millis(500);
/// A way is fast if it carries a whole sprint in this time, which takes some 3 MB a second.
const SPRINT_LIMIT: Duration = Duration::from_millis(250);
/// A search that nobody has wanted for so long is given up.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

/// The members on other machines, and for each whether anything waits for it. Any of them may be a bridge. Only those
/// that are waited for are searched for, so that one which was paused and trails does not wake to a crowd of scouts.
pub type Neighbours = Vec<(SocketAddr, bool)>;

#[derive(Debug)]
pub struct Scouts {
    secret: Secret,
    pub pacer: CallPacer,
    pub neighbours: Arc<Mutex<Neighbours>>,
    /// It is the last bridge to be tried. It shares this machine's links, but may have been [called back](crate::call_backs).
    pub local_agent: Option<SocketAddr>,
    pub offers: Offers,
    searches: Vec<Search>,
    /// When each neighbour last seemed out of reach. It is tried as a bridge after those that have done so less lately.
    doubted: HashMap<SocketAddr, Instant>,
    slow_ways: SlowWays,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Way {
    Direct,
    /// Over any neighbour, for a link that does not work.
    Bridged,
    /// For a link that works, but over a neighbour that trails.
    OverActive,
    /// Over an active neighbour, for a link that crawls.
    Faster,
}

type Goal = (SocketAddr, Purpose, Way);

#[derive(Debug)]
struct Search {
    goal: Goal,
    wanted: Instant,
    last_sent: Instant,
    last_ferried: Instant,
    scouts: Vec<Scout>,
    /// The bridges that have had their turn.
    tried: Vec<SocketAddr>,
}

#[derive(Debug)]
struct Scout {
    link: Link,
    trial: Trial,
    sent: Instant,
    answered: Option<Instant>,
}

impl Scouts {
    pub fn new(secret: Secret, neighbours: Arc<Mutex<Neighbours>>) -> Scouts {
        Scouts {
            pacer: CallPacer::for_endpoint(&secret),
            secret,
            neighbours,
            local_agent: None,
            offers: Offers::default(),
            searches: Vec::new(),
            doubted: HashMap::default(),
            slow_ways: SlowWays::default(),
        }
    }

    pub fn secret(&self) -> &Secret {
        &self.secret
    }

    /// A link to `address`: a scout that has been answered, or else a new and direct one. If that `is_retry`, it may be held.
    pub fn open(&mut self, address: SocketAddr, purpose: Purpose, is_retry: bool) -> Result<Link, Fault> {
        let opened = self.take(address, purpose).map(Ok).unwrap_or_else(|| {
            let is_due = !is_retry || self.pacer.take_turn(Call::Direct(address));
            let open = if is_due { Link::open } else { Link::hold };
            open(address, &self.secret, purpose).map(|link| link.paced_by(&self.pacer))
        });
        opened.inspect_err(|_| _ = self.want((address, purpose, Way::Bridged), Instant::now()))
    }

    /// Fails if a scout is to take the place of `link`, which has just been watched. One that works over a bridge
    /// gives way to a direct one only if it `may_be_broken` for that.
    pub fn watch(&mut self, link: &Link, may_be_broken: bool, looked: Instant) -> Result<(), Fault> {
        let (address, purpose, quiet) = (link.address(), link.purpose(), link.quiet_for(looked));
        // It stands for the calls that would have failed meanwhile, each of which would have kept the search up.
        if link.is_held()
            && self.searches.iter().any(|search| search.goal == (address, purpose, Way::Bridged))
            && self.want((address, purpose, Way::Bridged), looked).is_some_and(|it| it.answered().is_some())
        {
            return Err(broken(address, "takes no calls, while a link over another node was answered"));
        }
        if quiet >= STANDBY_AFTER
            && let Some(search) = self.want((address, purpose, Way::Bridged), looked)
        {
            // An answer from before this spell of quiet says nothing of an agent that has paused again.
            search.scouts.retain(|scout| scout.answered.is_none_or(|answered| answered + quiet >= looked));
            if quiet >= REPLACE_AFTER && search.answered().is_some_and(|at| looked >= at + HEAD_START) {
                return Err(broken(address, "stalled, while a link over another node was answered"));
            }
        }
        if (link.bridge().is_some() || link.is_ferried())
            && let Some(search) = self.want((address, purpose, Way::Direct), looked)
            && may_be_broken
            && search.answered().is_some()
        {
            return Err(broken(address, "needs no other node as a bridge any more"));
        }
        // A slow bridge never lets a link fall quiet. But the map knows of it, and nobody is to wait for it.
        // This does not wait for `may_be_broken`: on a slow way, some RPC is always unanswered.
        if link.bridge().is_some_and(|bridge| !self.is_waited_for(bridge) && Some(bridge) != self.local_agent)
            && let Some(search) = self.want((address, purpose, Way::OverActive), looked)
            && search.answered().is_some()
        {
            return Err(broken(address, "its bridge trails, while a link over an active node was answered"));
        }
        // If it is quiet as well, the agent may have paused, and no way is faster.
        let crawling = link.crawling_for(looked);
        if crawling >= BRIDGED_INTERVAL && quiet < STANDBY_AFTER {
            let is_overdue = crawling >= self.slow_ways.patience(address, looked);
            let search = self.want((address, purpose, Way::Faster), looked);
            if search.is_some_and(|search| search.answered().is_some()) && is_overdue {
                self.slow_ways.leave(address, looked);
                return Err(broken(address, "it crawls, while a link over another node is fast"));
            }
        }
        Ok(())
    }

    /// The link to go on with after `link` has failed, if one has been answered.
    pub fn successor(&mut self, link: Link) -> Option<Link> {
        let (address, purpose) = (link.address(), link.purpose());
        if !link.is_established() {
            self.want((address, purpose, Way::Bridged), Instant::now());
        }
        link.into_successor().or_else(|| self.take(address, purpose))
    }

    /// Whether this is a member on another machine that has been set aside.
    pub fn trails(&self, address: SocketAddr) -> bool {
        lock(&self.neighbours).contains(&(address, false))
    }

    pub fn is_neighbour(&self, address: SocketAddr) -> bool {
        lock(&self.neighbours).iter().any(|&(known, _)| known == address)
    }

    fn is_waited_for(&self, address: SocketAddr) -> bool {
        lock(&self.neighbours).contains(&(address, true))
    }

    /// Begins or keeps up a search, if it is worth one.
    fn want(&mut self, goal @ (address, _, way): Goal, now: Instant) -> Option<&mut Search> {
        if way != Way::Direct && !self.is_waited_for(address) {
            return None;
        }
        self.doubted.insert(address, now);
        let index = self.searches.iter().position(|search| search.goal == goal).unwrap_or_else(|| {
            let (scouts, tried) = Default::default();
            self.searches.push(Search {
                goal,
                wanted: now,
                last_sent: now,
                last_ferried: now,
                scouts,
                tried,
            });
            self.searches.len() - 1
        });
        self.searches[index].wanted = now;
        Some(&mut self.searches[index])
    }

    fn take(&mut self, address: SocketAddr, purpose: Purpose) -> Option<Link> {
        let has_found = |way| {
            self.searches.iter().position(|it| it.goal == (address, purpose, way) && it.answered().is_some())
        };
        let index =
            [Way::Direct, Way::Faster, Way::OverActive, Way::Bridged].into_iter().find_map(has_found)?;
        let scouts = self.searches.swap_remove(index).scouts.into_iter();
        let answered = scouts.filter(|scout| scout.answered.is_some());
        Some(answered.min_by_key(|scout| (scout.link.is_ferried(), scout.answered))?.link)
    }

    /// Whether [`turn`](Self::turn) has anything to do.
    pub fn is_searching(&self) -> bool {
        !self.searches.is_empty()
    }

    pub fn interests(&self) -> impl Iterator<Item = PollFd<'_>> {
        self.searches.iter().flat_map(|search| &search.scouts).map(|scout| scout.link.interest())
    }

    /// Acts on what a wait found for each of the [`interests`](Self::interests), and sends the scouts that are due.
    pub fn turn(&mut self, mut next: impl FnMut() -> Readiness, looked: Instant) {
        self.searches.retain_mut(|search| {
            let (address, _, way) = search.goal;
            let (interval, trial, patience) = match way {
                Way::Direct if self.slow_ways.has_left(address) => {
                    (DIRECT_INTERVAL, Trial::Sprint, SPRINT_LIMIT)
                }
                Way::Direct => (DIRECT_INTERVAL, Trial::Packet, DIRECT_INTERVAL),
                Way::Bridged | Way::OverActive => (BRIDGED_INTERVAL, Trial::Packet, SILENCE_LIMIT),
                Way::Faster => (BRIDGED_INTERVAL, Trial::Sprint, SPRINT_LIMIT),
            };
            search.scouts.retain_mut(|scout| {
                let was_answered = scout.answered.is_some();
                let is_alive = scout.turn(next(), looked, &mut self.doubted);
                if let Some(answered) =
                    scout.answered.filter(|_| !was_answered && scout.link.bridge().is_some())
                {
                    self.pacer.succeed(Call::Bridged(address), answered - scout.sent);
                }
                is_alive && (scout.answered.is_some() || looked < scout.sent + patience)
            });
            if search.wanted >= search.last_sent + interval
                && search.answered().is_none()
                && (way != Way::Faster || self.slow_ways.takes_sprint(looked))
                && self
                    .pacer
                    .take_turn(if way == Way::Direct { Call::Direct } else { Call::Bridged }(address))
            {
                let neighbours = lock(&self.neighbours);
                let is_known = |address: &SocketAddr| neighbours.iter().any(|(known, _)| known == address);
                self.doubted.retain(|address, _| is_known(address));
                self.slow_ways.retain(is_known);
                search.last_sent = looked;
                if let Some(link) =
                    search.next_link(&self.secret, &neighbours, self.local_agent, &self.doubted)
                {
                    let mut link = link.paced_by(&self.pacer);
                    link.begin_trial();
                    search.scouts.push(Scout { link, trial, sent: looked, answered: None });
                }
            }
            looked < search.wanted + FORGOTTEN_AFTER
        });
        self.send_by_ferry(looked);
    }

    /// A ferry makes one offer at a time, so the search that has waited longest has the next that leads its way.
    fn send_by_ferry(&mut self, looked: Instant) {
        let is_due = |search: &&mut Search| {
            search.goal.2 == Way::Bridged
                && search.wanted >= search.last_ferried + FERRIED_INTERVAL
                && search.answered().is_none()
        };
        let mut due: Vec<_> = self.searches.iter_mut().filter(is_due).collect();
        due.sort_by_key(|search| search.last_ferried);
        for search in due {
            let (address, purpose, _) = search.goal;
            let Some(stream) = self.offers.take(address) else { continue };
            let mut link = Link::open_ferried(stream, address, &self.secret, purpose).paced_by(&self.pacer);
            link.begin_trial();
            search.last_ferried = looked;
            search.scouts.push(Scout { link, trial: Trial::Packet, sent: looked, answered: None });
        }
    }
}

impl Search {
    fn answered(&self) -> Option<Instant> {
        self.scouts.iter().filter_map(|scout| scout.answered).min()
    }

    fn next_link(
        &mut self,
        secret: &Secret,
        neighbours: &Neighbours,
        local_agent: Option<SocketAddr>,
        doubted: &HashMap<SocketAddr, Instant>,
    ) -> Option<Link> {
        let (address, purpose, way) = self.goal;
        if way == Way::Direct {
            return Link::open(address, secret, purpose).ok();
        }
        let fit = neighbours.iter().filter(|&&(_, is_waited_for)| is_waited_for || way == Way::Bridged);
        let others = fit.map(|&(other, _)| other).filter(|&other| other != address);
        let others = others.chain(local_agent.filter(|_| way == Way::Bridged));
        if others.clone().all(|other| self.tried.contains(&other)) {
            self.tried = self.scouts.iter().filter_map(|scout| scout.link.bridge()).collect();
        }
        // Chance spreads the clients over the bridges that are as good as each other.
        let untried = others.filter(|other| !self.tried.contains(other));
        let bridge = untried
            .min_by_key(|other| (Some(*other) == local_agent, doubted.get(other), fastrand::u64(..)))?;
        self.tried.push(bridge);
        Link::open_over(bridge, address, secret, purpose).ok()
    }
}

impl Scout {
    /// Says whether it is still of use, and notes what it shows of its bridge.
    fn turn(
        &mut self,
        readiness: Readiness,
        looked: Instant,
        doubted: &mut HashMap<SocketAddr, Instant>,
    ) -> bool {
        let is_alive = self.link.turn_on_trial(self.trial, readiness).is_ok();
        self.answered = self.answered.or_else(|| self.link.has_echoed().then(Instant::now));
        match self.link.bridge() {
            Some(bridge) if self.link.is_established() => _ = doubted.remove(&bridge),
            Some(bridge) if !is_alive || looked >= self.sent + BRIDGED_INTERVAL => {
                _ = doubted.insert(bridge, looked)
            }
            _ => {}
        }
        is_alive
    }
}
