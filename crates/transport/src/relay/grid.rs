//! Which way a relay takes to each agent. It has no sockets, and takes the time as an argument.
//!
//! A relay that swept hundreds of uplinks would keep each request waiting for long. So very many nodes stand in *rows*,
//! by their addresses. A relay writes to the agents of its own row, and to one *gateway* in each other row: a relay that
//! passes its requests on. That doubles the bytes, and divides the sockets of a sweep by half the root of their number.
//!
//! Nothing depends on a gateway. After a failure or a silence the agent is reached directly for a while. All queues to
//! an agent break when its way changes, so none overtakes itself.

use crate::paths::Neighbours;
use farline_verbs::sizes::GRID_MIN;
use foldhash::HashMap;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// How often the ways are [reviewed](Grid::review).
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// A gateway is left when not a byte has moved for so long, though it has been pinged. An agent that is slow to answer it
/// is no reason, since all the relays would then turn on that one at once.
const PATIENCE: Duration = Duration::from_millis(600);
/// At most one agent in so many is reached directly for a failure. If more fail, the fault is this machine's, or all are overloaded.
const DIRECT_ONE_IN: usize = 4;
/// For so long after a failure, the way is direct. Its failover is over by then.
const DIRECT_AFTER_FAILURE: Duration = Duration::from_secs(6);

/// One relay's ways.
#[derive(Debug, Default)]
pub struct Grid {
    /// The gateway that each agent should have.
    planned: HashMap<SocketAddr, SocketAddr>,
    /// The one that its unbroken queues have, if any.
    taken: HashMap<SocketAddr, Option<SocketAddr>>,
    failed: HashMap<SocketAddr, Instant>,
    next_review: Option<Instant>,
    /// Whether the plan has changed since the last review.
    is_replanned: bool,
}

impl Grid {
    /// Lays the rows out for the relay at `own`, if there are enough nodes. Only active nodes are gateways, or are reached over one.
    /// The `busy` ones, on which all relays meet anyway, are gateways only where their rows have no other.
    pub fn plan(&mut self, own: SocketAddr, neighbours: &Neighbours, busy: &[SocketAddr], nodes_min: usize) {
        let mut nodes = Vec::from_iter(neighbours.iter().copied().chain([(own, true)]));
        nodes.sort_unstable();
        let former = std::mem::take(&mut self.planned);
        if nodes.len() < nodes_min {
            return;
        }
        let (rank, rows) = (nodes.partition_point(|&(address, _)| address < own), nodes.len().isqrt());
        let rows = (0..rows).map(|row| row * nodes.len() / rows..(row + 1) * nodes.len() / rows);
        for row in rows.filter(|row| !row.contains(&rank)).map(|row| &nodes[row]) {
            let active = Vec::from_iter(row.iter().filter(|node| node.1).map(|node| node.0));
            let free = Vec::from_iter(active.iter().copied().filter(|it| !busy.contains(it)));
            let (usual, fit) = (row[rank % row.len()].0, if free.is_empty() { &active } else { &free });
            // Those whose usual gateway is unfit spread over the others, and nobody else has to change.
            let gateway = || {
                if fit.contains(&usual) { usual } else { fit[rank / row.len() % fit.len()] }
            };
            self.planned.extend(active.iter().map(|&agent| (agent, gateway())));
        }
        self.failed.retain(|agent, _| self.planned.get(agent) == former.get(agent));
        self.is_replanned |= self.planned != former;
    }

    /// Whether there are rows.
    pub fn is_formed(&self) -> bool {
        !self.planned.is_empty()
    }

    /// The gateway for a request of this machine's to `agent`, if it is to have one.
    pub fn gateway(&mut self, agent: SocketAddr) -> Option<SocketAddr> {
        self.taken.get(&agent).copied().unwrap_or_else(|| {
            self.taken.insert(agent, self.wanted(agent));
            self.wanted(agent)
        })
    }

    fn wanted(&self, agent: SocketAddr) -> Option<SocketAddr> {
        self.planned.get(&agent).copied().filter(|_| !self.failed.contains_key(&agent))
    }

    /// The agents that are being reached over `gateway`.
    pub fn behind(&self, gateway: SocketAddr) -> BTreeSet<SocketAddr> {
        self.taken.iter().filter(|(_, way)| **way == Some(gateway)).map(|(&agent, _)| agent).collect()
    }

    fn may_go_direct(&self) -> bool {
        self.failed.len() * DIRECT_ONE_IN < self.planned.len().max(GRID_MIN) && self.is_formed()
    }

    /// Whether to give up the uplink to a gateway that has been `quiet` for so long.
    pub fn leaves_gateway(&self, quiet: Duration) -> bool {
        quiet >= PATIENCE && self.may_go_direct()
    }

    /// What a write counts as in a relay's budgets. A machine of two cores can spare about 4,000 packets a second each way.
    pub fn write_weight(&self) -> u32 {
        if self.is_formed() { 2 } else { 1 }
    }

    /// Notes that all queues to `agent` have been broken by a failure.
    pub fn note_failure(&mut self, agent: SocketAddr, now: Instant) {
        if self.taken.remove(&agent).is_some() && self.may_go_direct() {
            self.failed.insert(agent, now);
        }
    }

    /// Whether [`review`](Self::review) is to be called.
    pub fn is_review_due(&mut self, now: Instant) -> bool {
        let is_time = self.next_review.is_none_or(|moment| now >= moment);
        self.next_review = if is_time { Some(now + REVIEW_INTERVAL) } else { self.next_review };
        is_time && (self.is_formed() || self.taken.values().any(Option::is_some))
    }

    /// Returns the agents whose queues must be broken now, since their way is to change. For those that are `awaited`, that
    /// is so only after a new plan: a change of map has ended their requests anyway, and under load no other moment comes.
    pub fn review(&mut self, now: Instant, awaited: &BTreeSet<SocketAddr>) -> BTreeSet<SocketAddr> {
        self.failed.retain(|_, then| now < *then + DIRECT_AFTER_FAILURE);
        let is_replanned = std::mem::take(&mut self.is_replanned);
        let is_to_change = |&(agent, &way): &(&SocketAddr, &Option<SocketAddr>)| {
            way != self.wanted(*agent) && (!awaited.contains(agent) || is_replanned)
        };
        let agents = BTreeSet::from_iter(self.taken.iter().filter(is_to_change).map(|(&agent, _)| agent));
        self.taken.retain(|agent, _| !agents.contains(agent));
        agents
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: u16 = 256;

    fn address(node: u16) -> SocketAddr {
        ([10, 0, 0, 1], node).into()
    }

    fn plan(grid: &mut Grid, own: u16, trailing: &[u16]) {
        let others = (0..NODES).filter(|&it| it != own).map(|it| (address(it), !trailing.contains(&it)));
        grid.plan(address(own), &others.collect(), &[], GRID_MIN);
    }

    #[test]
    fn each_of_256_relays_writes_to_30_others_and_is_written_to_by_as_many() {
        let mut callers = [0; NODES as usize];
        for own in 0..NODES {
            let mut grid = Grid::default();
            plan(&mut grid, own, &[]);
            let agents = (0..NODES).filter(|&it| it != own).map(address);
            let called = BTreeSet::from_iter(agents.map(|agent| grid.gateway(agent).unwrap_or(agent)));
            assert_eq!(called.len(), 30);
            called.iter().for_each(|it| callers[usize::from(it.port())] += 1);
        }
        assert_eq!(callers, [30; NODES as usize]);
    }

    #[test]
    fn a_way_is_direct_for_a_while_after_a_failure_and_changes_when_it_is_idle_or_its_gateway_trails() {
        let (mut grid, agent, start) = (Grid::default(), address(20), Instant::now());
        let review = |grid: &mut Grid, now, is_awaited: bool| {
            let is_broken =
                grid.review(now, &is_awaited.then_some(agent).into_iter().collect()).contains(&agent);
            (is_broken, grid.gateway(agent).map(|it| it.port()))
        };
        plan(&mut grid, 1, &[]);
        assert_eq!(review(&mut grid, start, false), (false, Some(17)));
        grid.note_failure(agent, start);
        assert_eq!(review(&mut grid, start, false), (false, None));
        let later = start + DIRECT_AFTER_FAILURE;
        assert_eq!(review(&mut grid, later, true), (false, None));
        assert_eq!(review(&mut grid, later, false), (true, Some(17)));
        plan(&mut grid, 1, &[17]);
        assert_eq!(review(&mut grid, later, true), (true, Some(16)));
    }

    #[test]
    fn a_busy_node_is_no_gateway_and_its_work_is_spread_over_its_row() {
        let (busy, mut callers) = ([20, 21, 200].map(address), [0; NODES as usize]);
        for own in 0..NODES {
            let (mut grid, agents) = (Grid::default(), (0..NODES).filter(|&it| it != own).map(address));
            grid.plan(address(own), &agents.clone().map(|it| (it, true)).collect(), &busy, GRID_MIN);
            let called = BTreeSet::from_iter(agents.map(|agent| grid.gateway(agent).unwrap_or(agent)));
            called.iter().for_each(|it| callers[usize::from(it.port())] += 1);
        }
        assert_eq!(busy.map(|it| callers[usize::from(it.port())]), [15; 3]);
        assert!(callers.iter().all(|&count| count <= 34), "{callers:?}");
    }

    #[test]
    fn a_way_that_is_never_idle_returns_to_its_gateway_with_the_next_plan() {
        let (mut grid, agent, start) = (Grid::default(), address(20), Instant::now());
        plan(&mut grid, 1, &[]);
        grid.review(start, &BTreeSet::new());
        grid.gateway(agent);
        grid.note_failure(agent, start);
        assert_eq!(grid.gateway(agent), None);
        plan(&mut grid, 1, &[17]);
        assert!(grid.review(start, &[agent].into()).contains(&agent));
        assert_eq!(grid.gateway(agent), Some(address(16)));
    }

    #[test]
    fn a_relay_to_which_every_way_seems_bad_does_not_call_everybody() {
        let (mut grid, agents) = (Grid::default(), (16..NODES).map(address));
        plan(&mut grid, 1, &[]);
        assert!(grid.leaves_gateway(PATIENCE));
        for agent in agents.clone() {
            grid.gateway(agent);
            grid.note_failure(agent, Instant::now());
        }
        assert!(!grid.leaves_gateway(PATIENCE));
        assert_eq!(agents.filter(|&agent| grid.gateway(agent).is_none()).count(), 60);
    }
}
