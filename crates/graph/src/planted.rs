//! Graphs with planted communities, whose sizes and whose members' degrees follow power laws.
//!
//! Each community's edges come from a seed of its own, so any number of workers each make only
//! their share of the same graph. No edge is a loop or appears twice.

use std::fmt;
use std::io::Write;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use fastrand::Rng;
use foldhash::{HashSet, HashSetExt};
use serde::{Deserialize, Serialize};

use crate::edges::Edge;
use crate::scramble::Scramble;

/// The share of edges that join two communities.
const MIXING: f64 = 0.3;
const COMMUNITY_VERTICES_MAX: u64 = 20_000;
/// A member is drawn as a uniform number to this power, which gives degrees an exponent of 2.7.
const MEMBER_SKEW: f64 = 2.5;
/// After about so many vertices the communities' sizes repeat, so that no process needs a list of them all.
const PERIOD_VERTICES: u64 = 1 << 26;

/// A graph to generate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Planted {
    /// Numbered from zero. A few may have no edge.
    pub vertices: u32,
    /// Exactly this many.
    pub edges: u64,
    /// The same seed gives the same graph.
    pub seed: u64,
}

impl fmt::Display for Planted {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} vertices and {} edges from seed {}", self.vertices, self.edges, self.seed)
    }
}

impl Planted {
    /// Writes one of `shares` shares of the graph as "vertex vertex" lines.
    pub fn write(
        self,
        share: usize,
        shares: usize,
        output: &mut impl Write,
        interrupted: &AtomicBool,
    ) -> Result<()> {
        ensure!(share < shares, "there is no part {share} among {shares}; they are numbered from zero");
        for edge in self.edges(share, shares)? {
            ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
            for (vertex, after) in [(edge.from, b" "), (edge.to, b"\n")] {
                output.write_all(itoa::Buffer::new().format(vertex).as_bytes())?;
                output.write_all(after)?;
            }
        }
        Ok(output.flush()?)
    }

    /// Fails if there is no such graph.
    pub(crate) fn check(self) -> Result<()> {
        let Self { vertices, edges, .. } = self;
        ensure!(edges > 0 && vertices > 0, "a graph needs vertices and edges");
        ensure!(
            u64::from(vertices) / 10 >= self.smallest_community(),
            "{vertices} vertices are too few to plant communities among {edges} edges"
        );
        Ok(())
    }

    /// Large enough that a community never needs more than half of its possible edges.
    fn smallest_community(self) -> u64 {
        self.edges.div_ceil(self.vertices.into()).saturating_mul(4).max(16)
    }

    /// One of `shares` shares of the edges.
    pub(crate) fn edges(self, share: usize, shares: usize) -> Result<impl Iterator<Item = Edge>> {
        self.check()?;
        let layout = Layout::new(self, PERIOD_VERTICES);
        let communities = (share..layout.community_count).step_by(shares);
        Ok(communities.flat_map(move |community| layout.edges_of(community)))
    }
}

/// The communities, as ranges of positions. A vertex's id is its position, scrambled.
struct Layout {
    planted: Planted,
    /// Those of the first period, and its end.
    starts: Vec<u32>,
    community_count: usize,
    scramble: Scramble,
}

impl Layout {
    fn new(planted: Planted, period_vertices: u64) -> Self {
        let (vertices, smallest) = (u64::from(planted.vertices), planted.smallest_community());
        let largest = (vertices / 50).min(COMMUNITY_VERTICES_MAX).max(smallest);
        let mut random = Rng::with_seed(planted.seed);
        let (mut starts, mut start) = (Vec::new(), 0);
        while vertices.saturating_sub(start) >= smallest && start < period_vertices {
            starts.push(start as u32);
            // A uniform reciprocal gives sizes an exponent of 2.
            let (low, high) = (1.0 / largest as f64, 1.0 / smallest as f64);
            start += ((1.0 / (low + random.f64() * (high - low))) as u64).max(smallest);
        }
        starts.push(if vertices.saturating_sub(start) >= smallest { start as u32 } else { planted.vertices });
        let layout =
            Self { planted, starts, community_count: usize::MAX, scramble: Scramble::new(planted.vertices) };
        // The last takes in what is too little for another.
        Self { community_count: layout.community_at(vertices - smallest) + 1, ..layout }
    }

    /// How many communities and positions a period has.
    fn period(&self) -> (usize, u64) {
        (self.starts.len() - 1, self.starts[self.starts.len() - 1].into())
    }

    fn community_at(&self, position: u64) -> usize {
        let (communities, positions) = self.period();
        let within = self.starts.partition_point(|&start| start <= (position % positions) as u32) - 1;
        ((position / positions) as usize * communities + within).min(self.community_count - 1)
    }

    fn members(&self, community: usize) -> Range<u64> {
        let (communities, positions) = self.period();
        let (offset, within) = ((community / communities) as u64 * positions, community % communities);
        let [start, end] = [within, within + 1].map(|at| offset + u64::from(self.starts[at]));
        start..if community + 1 == self.community_count { self.planted.vertices.into() } else { end }
    }

    fn draw_member(&self, community: usize, random: &mut Rng) -> u32 {
        let Range { start, end } = self.members(community);
        let position = start + (random.f64().powf(MEMBER_SKEW) * (end - start) as f64) as u64;
        self.scramble.apply(position)
    }

    /// Another community, by size. Of any two, only one draws the other, so no edge is made twice.
    fn draw_partner(&self, community: usize, random: &mut Rng) -> usize {
        loop {
            let position = random.u64(..u64::from(self.planted.vertices));
            let other = self.community_at(position);
            if other != community && (other < community) == (other + community).is_multiple_of(2) {
                return other;
            }
        }
    }

    fn edges_of(&self, community: usize) -> Vec<Edge> {
        let Planted { vertices, edges, seed } = self.planted;
        let edges_before =
            |position| (u128::from(edges) * u128::from(position) / u128::from(vertices)) as usize;
        let count = edges_before(self.members(community).end) - edges_before(self.members(community).start);
        let mut random = Rng::with_seed(Rng::with_seed(seed ^ (community as u64 + 1) << 32).u64(..));
        let (mut made, mut seen) = (Vec::with_capacity(count), HashSet::with_capacity(count));
        while made.len() < count {
            let crosses = (made.len() as f64) < MIXING * count as f64;
            let other = if crosses { self.draw_partner(community, &mut random) } else { community };
            let (from, to) = (self.draw_member(community, &mut random), self.draw_member(other, &mut random));
            if from != to && seen.insert((from.min(to), from.max(to))) {
                made.push(Edge { from, to, weight: 1 });
            }
        }
        made
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sorted_edges(planted: Planted, shares: usize) -> Vec<(u32, u32)> {
        let edges = (0..shares).flat_map(|share| planted.edges(share, shares).unwrap());
        let mut edges: Vec<_> = edges.map(|edge| (edge.from.min(edge.to), edge.from.max(edge.to))).collect();
        edges.sort_unstable();
        edges
    }

    #[test]
    fn any_number_of_shares_make_the_same_simple_graph() {
        for (vertices, edges) in [(160, 640), (4096, 3), (20_000, 150_001)] {
            let planted = Planted { vertices, edges, seed: 7 };
            let whole = sorted_edges(planted, 1);
            assert_eq!(whole.len() as u64, edges);
            assert!(whole.is_sorted_by(|one, next| one < next), "an edge is repeated");
            assert!(whole.iter().all(|&(low, high)| low < high && high < vertices));
            assert_eq!(whole, sorted_edges(planted, 5));
            assert_ne!(whole, sorted_edges(Planted { seed: 8, ..planted }, 1));
        }
    }

    #[test]
    fn communities_cover_the_positions_when_their_sizes_repeat() {
        for vertices in 3000..3100 {
            let layout = Layout::new(Planted { vertices, edges: 9000, seed: 7 }, 1000);
            let all = Vec::from_iter((0..layout.community_count).map(|community| layout.members(community)));
            assert!(
                all.iter().cloned().flatten().eq(0..vertices.into()) && layout.starts.len() < all.len() / 2
            );
            for (community, mut members) in all.into_iter().enumerate() {
                assert!(
                    members.end - members.start >= 16
                        && members.all(|it| layout.community_at(it) == community)
                );
            }
        }
    }

    #[test]
    fn an_impossible_graph_is_refused() {
        for (vertices, edges) in [(0, 1), (1000, 0), (100, 100), (1000, 400_000), (1, u64::MAX)] {
            assert!(Planted { vertices, edges, seed: 0 }.check().is_err());
        }
    }
}
