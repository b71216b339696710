//! The table of paths: for each peer, the searches for a better path, and when a link gives way to what they find.
//!
//! A link that is down must not keep a worker from a node that others reach. So a link that has stalled, or cannot be
//! opened, has probes sent out, each over a bridge on another machine. One whose echo the agent sends back takes the link's
//! place, just as a standby does. So to its owner a change of path is a broken link like any other: all that was owed
//! fails, and each queue goes on as a new generation, which fences off whatever is still on the old path (R1).
//!
//! A link that only crawls is left in the same manner, for a probe that has shown its path to be fast. Where no bridge
//! leads to the agent either, a node's probes go by the ferries that clients offer it.

use super::search::{Aim, Search, Sent, Terms};
use super::slow_paths::SlowPaths;
use super::timing::{
    BRIDGED_INTERVAL, FERRIED_INTERVAL, FORGOTTEN_AFTER, HEAD_START, REPLACE_AFTER, STANDBY_AFTER,
};
use super::{Neighbours, Network, Path, Trial};
use foldhash::HashMap;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// What the table needs to know of a link that is in use.
#[derive(Clone, Copy, Debug)]
pub struct LinkState<Purpose> {
    /// The agent at its far end.
    pub peer: SocketAddr,
    /// What it is for.
    pub purpose: Purpose,
    /// How it gets there.
    pub path: Path,
    /// For how long it has owed a response, with no byte moving.
    pub quiet: Duration,
    /// For how long its ping has been under way, with few bytes moving.
    pub crawling: Duration,
    /// Whether it waits for its turn to call.
    pub is_held: bool,
    /// Whether it may be broken only to go direct again.
    pub may_be_broken: bool,
}

/// What one endpoint or relay knows of the paths to its peers.
#[derive(Debug)]
pub struct PathTable<Probe, Purpose> {
    /// The members that it may search for, and go over.
    pub neighbours: Neighbours,
    /// It shares this machine's faults, but may have an old uplink or reverse connections.
    pub local_agent: Option<SocketAddr>,
    /// Only the peers that are being searched for have an entry.
    searches: BTreeMap<SocketAddr, Vec<Search<Probe, Purpose>>>,
    /// When each neighbour last seemed out of reach. It is tried as a bridge after those that have done so less lately.
    doubted: HashMap<SocketAddr, Instant>,
    slow_paths: SlowPaths,
    random: fastrand::Rng,
}

impl<Probe, Purpose: Copy + PartialEq> PathTable<Probe, Purpose> {
    /// `seed` spreads the clients over the bridges that are as good as each other.
    pub fn new(seed: u64) -> Self {
        let (neighbours, local_agent, searches, doubted, slow_paths) = Default::default();
        PathTable {
            neighbours,
            local_agent,
            searches,
            doubted,
            slow_paths,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Whether this is a member on another machine that has been set aside.
    pub fn trails(&self, peer: SocketAddr) -> bool {
        self.neighbours.contains(&(peer, false))
    }

    /// Whether this is a member on another machine.
    pub fn is_neighbour(&self, peer: SocketAddr) -> bool {
        self.neighbours.iter().any(|&(known, _)| known == peer)
    }

    fn is_waited_for(&self, peer: SocketAddr) -> bool {
        self.neighbours.contains(&(peer, true))
    }

    /// Notes that a link could not be opened.
    pub fn note_failed_call(&mut self, peer: SocketAddr, purpose: Purpose, now: Instant) {
        self.want(peer, purpose, Aim::Any, now);
    }

    /// Notes that a neighbour answers again. Every search tries it before those that are doubted, since a round of all candidates can take long.
    pub fn note_return(&mut self, neighbour: SocketAddr) {
        self.doubted.remove(&neighbour);
        self.searches.values_mut().flatten().for_each(|search| search.renew(Path::Bridge(neighbour)));
    }

    /// Keeps up the searches that a link needs, and says why it is to give way, if one has found it a successor.
    /// `looked` is a time before its socket was last found empty.
    pub fn watch(&mut self, link: LinkState<Purpose>, looked: Instant) -> Option<&'static str> {
        let LinkState { peer, purpose, path, quiet, crawling, .. } = link;
        // It stands for the calls that would have failed meanwhile, each of which would have kept the search up.
        if link.is_held
            && self.position(peer, purpose, Aim::Any).is_some()
            && self.finds(link, Aim::Any, looked)
        {
            return Some("takes no calls, while a link over another node was answered");
        }
        if quiet >= STANDBY_AFTER
            && let Some(search) = self.want(peer, purpose, Aim::Any, looked)
        {
            // An answer from before this spell of quiet says nothing of an agent that has paused again.
            search.probes.retain(|probe| probe.answered.is_none_or(|answered| answered + quiet >= looked));
            if quiet >= REPLACE_AFTER && search.answered().is_some_and(|at| looked >= at + HEAD_START) {
                return Some("stalled, while a link over another node was answered");
            }
        }
        if path != Path::Direct && self.finds(link, Aim::Direct, looked) && link.may_be_broken {
            return Some("needs no other node as a bridge any more");
        }
        // A slow bridge never lets a link fall quiet. But the map knows of it, and nobody is to wait for it.
        // This does not wait for `may_be_broken`: on a slow path, some RPC is always unanswered.
        if matches!(path, Path::Bridge(bridge) if !self.is_waited_for(bridge) && Some(bridge) != self.local_agent)
            && self.finds(link, Aim::OverActive, looked)
        {
            return Some("its bridge trails, while a link over an active node was answered");
        }
        // If it is quiet as well, the agent may have paused, and no path is faster.
        if crawling >= BRIDGED_INTERVAL
            && quiet < STANDBY_AFTER
            && self.finds(link, Aim::Faster, looked)
            && crawling >= self.slow_paths.patience(peer, looked)
        {
            self.slow_paths.leave(peer, looked);
            return Some("it crawls, while a link over another node is fast");
        }
        None
    }

    /// Ends the best search that has found a path, and gives its probe, to be the next link.
    pub fn take(&mut self, peer: SocketAddr, purpose: Purpose) -> Option<Probe> {
        let searches = self.searches.get_mut(&peer)?;
        let found =
            searches.iter().enumerate().filter(|(_, it)| it.purpose == purpose && it.answered().is_some());
        let (index, _) = found.min_by_key(|(_, search)| search.aim)?;
        searches.swap_remove(index).into_best()
    }

    /// Whether [`turn`](Self::turn) has anything to do.
    pub fn is_searching(&self) -> bool {
        !self.searches.is_empty()
    }

    /// Those that are under way, or have been answered and wait to be taken.
    pub fn probes(&self) -> impl Iterator<Item = &Probe> {
        self.searches.values().flatten().flat_map(|search| &search.probes).map(|sent| &sent.probe)
    }

    /// Moves the probes on, and sends those that are due. `looked` is a time before the wait for their sockets, and `now`
    /// one after it, so that a pause of the caller makes no probe late, and no answer old.
    pub fn turn(
        &mut self,
        network: &mut impl Network<Probe = Probe, Purpose = Purpose>,
        looked: Instant,
        now: Instant,
    ) {
        let (mut all, mut bridges) = (std::mem::take(&mut self.searches), Vec::new());
        all.retain(|&peer, searches| {
            searches.retain_mut(|search| {
                let was_answered = search.answered().is_some();
                let terms = search.aim.terms(self.slow_paths.has_left(peer));
                search.probes.retain_mut(|probe| {
                    self.advance(network, peer, probe, looked, now)
                        && (probe.answered.is_some() || looked < probe.sent + terms.patience)
                });
                let news = search.probes.iter().filter(|it| it.answered.is_some() && !was_answered);
                bridges.extend(
                    news.filter_map(|it| if let Path::Bridge(it) = it.path { Some(it) } else { None }),
                );
                self.send_if_due(network, peer, search, &terms, looked);
                looked < search.wanted + FORGOTTEN_AFTER
            });
            !searches.is_empty()
        });
        self.searches = all;
        bridges.into_iter().for_each(|bridge| self.note_return(bridge));
        self.send_by_ferry(network, looked);
    }

    /// Says whether a probe is still alive, and notes what it shows of its bridge.
    fn advance(
        &mut self,
        network: &mut impl Network<Probe = Probe>,
        peer: SocketAddr,
        probe: &mut Sent<Probe>,
        looked: Instant,
        now: Instant,
    ) -> bool {
        let progress = network.advance(&mut probe.probe, probe.trial);
        let is_news = progress.has_echoed && probe.answered.is_none();
        probe.answered = probe.answered.or(is_news.then_some(now));
        if let Path::Bridge(bridge) = probe.path {
            if is_news {
                network.bridge_has_answered(peer, now - probe.sent);
            }
            if progress.is_established {
                self.doubted.remove(&bridge);
            } else if progress.has_failed || looked >= probe.sent + BRIDGED_INTERVAL {
                self.doubted.insert(bridge, looked);
            }
        }
        !progress.has_failed
    }

    fn send_if_due(
        &mut self,
        network: &mut impl Network<Probe = Probe, Purpose = Purpose>,
        peer: SocketAddr,
        search: &mut Search<Probe, Purpose>,
        &Terms { interval, trial, .. }: &Terms,
        looked: Instant,
    ) {
        let may_send = search.is_due(search.last_sent, interval)
            && (search.aim != Aim::Faster || self.slow_paths.takes_sprint(looked))
            && network.take_turn(peer, search.aim == Aim::Direct);
        if !may_send {
            return;
        }
        search.last_sent = looked;
        let is_known = |address: &SocketAddr| self.neighbours.iter().any(|(known, _)| known == address);
        self.doubted.retain(|address, _| is_known(address));
        self.slow_paths.retain(is_known);
        let candidates = search.aim.candidates(peer, &self.neighbours);
        let remote = search.next_path(&candidates, |path| self.rank(path));
        for path in remote.into_iter().chain(search.local_path(self.local_agent, remote.is_none())) {
            let probe = network.send(peer, search.purpose, path);
            search.probes.extend(probe.map(|probe| Sent {
                probe,
                path,
                trial,
                sent: looked,
                answered: None,
            }));
        }
    }

    /// The lowest is probed first.
    fn rank(&mut self, path: Path) -> (Option<Instant>, u64) {
        let Path::Bridge(bridge) = path else { return Default::default() };
        (self.doubted.get(&bridge).copied(), self.random.u64(..))
    }

    /// A ferry makes one offer at a time, so the search that has waited longest has the next that leads its way.
    fn send_by_ferry(
        &mut self,
        network: &mut impl Network<Probe = Probe, Purpose = Purpose>,
        looked: Instant,
    ) {
        let all = self
            .searches
            .iter_mut()
            .flat_map(|(&peer, searches)| searches.iter_mut().map(move |it| (peer, it)));
        let mut due: Vec<_> = all
            .filter(|(_, it)| it.aim == Aim::Any && it.is_due(it.last_ferried, FERRIED_INTERVAL))
            .collect();
        due.sort_by_key(|(_, search)| search.last_ferried);
        for (peer, search) in due {
            let Some(probe) = network.send(peer, search.purpose, Path::Ferry) else { continue };
            search.last_ferried = looked;
            search.probes.push(Sent {
                probe,
                path: Path::Ferry,
                trial: Trial::Packet,
                sent: looked,
                answered: None,
            });
        }
    }

    /// Begins or keeps up a search for `link`, and says whether that has found a path.
    fn finds(&mut self, link: LinkState<Purpose>, aim: Aim, now: Instant) -> bool {
        self.want(link.peer, link.purpose, aim, now).is_some_and(|search| search.answered().is_some())
    }

    fn position(&self, peer: SocketAddr, purpose: Purpose, aim: Aim) -> Option<usize> {
        self.searches.get(&peer)?.iter().position(|search| (search.purpose, search.aim) == (purpose, aim))
    }

    /// Begins or keeps up a search, if it is worth one.
    fn want(
        &mut self,
        peer: SocketAddr,
        purpose: Purpose,
        aim: Aim,
        now: Instant,
    ) -> Option<&mut Search<Probe, Purpose>> {
        if aim != Aim::Direct && !self.is_waited_for(peer) {
            return None;
        }
        self.doubted.insert(peer, now);
        let index = self.position(peer, purpose, aim);
        let searches = self.searches.entry(peer).or_default();
        let index = index.unwrap_or_else(|| {
            searches.push(Search::begin(aim, purpose, now));
            searches.len() - 1
        });
        searches[index].wanted = now;
        Some(&mut searches[index])
    }
}
