//! A worker's share of one level's graph: the edges of a range of vertices.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::crew::Crew;
use crate::dealing::{Hand, Link};
use crate::numbering::Tally;

/// A level with less than this for each worker goes to fewer: workers that decide at the same
/// time miss each other's moves, which matters more the fewer vertices there are.
const VERTICES_PER_OWNER: u64 = 2048;
const LINKS_PER_OWNER: u64 = 65_536;
const BURST_LINKS: usize = 512;

/// An edge has no direction. A loop counts twice in a degree.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edge {
    pub from: u32,
    pub to: u32,
    pub weight: u64,
}

/// Which worker owns which vertices. Vertices are numbered at random, so equal ranges are equal work.
#[derive(Clone, Copy, Debug)]
pub struct Owners {
    pub vertices: u32,
    /// The workers that own any.
    pub count: usize,
    pub range_length: u32,
}

impl Owners {
    pub fn new(vertices: u32, links: u64, workers: usize) -> Self {
        let wanted = (u64::from(vertices) / VERTICES_PER_OWNER).max(links / LINKS_PER_OWNER);
        let range_length = vertices.div_ceil(wanted.clamp(1, workers as u64) as u32);
        Self { vertices, count: vertices.div_ceil(range_length) as usize, range_length }
    }

    pub fn owner(self, vertex: u32) -> usize {
        (vertex / self.range_length) as usize
    }

    pub fn range(self, worker: usize) -> Range<u32> {
        let start = |worker| (worker as u64 * u64::from(self.range_length)).min(self.vertices.into()) as u32;
        start(worker)..start(worker + 1)
    }
}

/// The links out of a worker's vertices, a row for each vertex. Loops are kept apart.
///
/// Of an edge's two links one *leads*, and those come first in a row: work that concerns edges and
/// not vertices follows them alone, and reads half as much.
pub struct Share {
    pub owners: Owners,
    pub vertices: Range<u32>,
    /// The sum of the degrees of the whole graph.
    pub graph_degree: u64,
    /// Where each half of each row starts, and the last ends.
    starts: Vec<usize>,
    neighbours: Vec<u32>,
    /// Empty if all are one. Otherwise repeated links are summed.
    weights: Vec<u64>,
    degrees: Vec<u64>,
    /// Each is in its vertex's degree twice.
    loop_weights: Vec<u64>,
}

impl Share {
    /// Each worker brings any edges of the graph, and leaves with its own vertices'. At most `owners_max` get any.
    pub fn deal(group: &mut Crew, vertices: u32, edges: Vec<Edge>, owners_max: usize) -> Result<Self> {
        let owners = Owners::new(vertices, group.sum(2 * edges.len() as u64)?, owners_max);
        let hand = Hand::deal(group, owners, &edges)?;
        drop(edges);
        let mut share = Self::build(owners, owners.range(group.rank), hand.links(), hand.is_weighted());
        share.graph_degree = group.sum(share.degrees.iter().sum())?;
        Ok(share)
    }

    /// The whole level's modularity with each vertex in a community of its own. Every worker gets the same number.
    pub fn modularity_alone(&self, group: &mut Crew) -> Result<f64> {
        let whole = self.graph_degree as f64;
        let term =
            |(&degree, &inside): (&u64, &u64)| 2.0 * inside as f64 / whole - (degree as f64 / whole).powi(2);
        let own: f64 = self.degrees.iter().zip(&self.loop_weights).map(term).sum();
        Ok(group.gather::<f64>(own)?.iter().sum())
    }

    fn build(
        owners: Owners,
        vertices: Range<u32>,
        links: impl Iterator<Item = Link> + Clone,
        weighted: bool,
    ) -> Self {
        let half_row = |link: Link| {
            let from = vertices.start + link.row as u32;
            // The parity gives every vertex about as many of each kind, whatever its number.
            let leads = (from < link.to) == (from ^ link.to).is_multiple_of(2);
            (from != link.to).then_some(2 * link.row + usize::from(!leads))
        };
        let mut starts = vec![0; 2 * vertices.len() + 1];
        let mut loop_weights = vec![0; vertices.len()];
        links.clone().for_each(|link| match half_row(link) {
            Some(half) => starts[half] += 1,
            None => loop_weights[link.row] += link.weight,
        });
        // A loop came as two links.
        loop_weights.iter_mut().for_each(|weight| *weight /= 2);
        // Each holds its half's end at first, and comes down to the start as the half fills.
        let mut link_count = 0;
        for start in &mut starts {
            link_count += *start;
            *start = link_count;
        }
        let mut neighbours = vec![0; link_count];
        let mut weights = vec![0; if weighted { link_count } else { 0 }];
        // Nearly every store misses the cache. In a loop that does little else, many miss at once.
        let (mut links, mut burst) = (links.filter_map(|link| Some((half_row(link)?, link))), Vec::new());
        loop {
            burst.clear();
            burst.extend(links.by_ref().take(BURST_LINKS));
            for (half, _) in &mut burst {
                starts[*half] -= 1;
                *half = starts[*half];
            }
            burst.iter().for_each(|&(place, link)| neighbours[place] = link.to);
            if weighted {
                burst.iter().for_each(|&(place, link)| weights[place] = link.weight);
            }
            if burst.len() < BURST_LINKS {
                break;
            }
        }

        let degrees = Vec::new();
        let mut share =
            Self { owners, vertices, graph_degree: 0, starts, neighbours, weights, degrees, loop_weights };
        if weighted {
            share.sum_repeats();
        }
        let degree = |vertex| {
            share.links(vertex).map(|link| share.weight(link)).sum::<u64>() + 2 * share.loop_weight(vertex)
        };
        share.degrees = share.vertices.clone().map(degree).collect();
        share
    }

    fn sum_repeats(&mut self) {
        let (mut tally, mut start, mut kept) = (Tally::default(), 0, 0);
        for end in &mut self.starts[1..] {
            tally.reset(*end - start);
            (start..*end).for_each(|link| tally.add(self.neighbours[link], self.weights[link]));
            for sum in tally.sums() {
                (self.neighbours[kept], self.weights[kept]) = sum;
                kept += 1;
            }
            start = std::mem::replace(end, kept);
        }
        self.neighbours.truncate(kept);
        self.weights.truncate(kept);
    }

    /// A vertex's place among this worker's.
    pub fn row(&self, vertex: u32) -> usize {
        (vertex - self.vertices.start) as usize
    }

    pub fn degree(&self, vertex: u32) -> u64 {
        self.degrees[self.row(vertex)]
    }

    pub fn loop_weight(&self, vertex: u32) -> u64 {
        self.loop_weights[self.row(vertex)]
    }

    pub fn links(&self, vertex: u32) -> Range<usize> {
        self.starts[2 * self.row(vertex)]..self.starts[2 * self.row(vertex) + 2]
    }

    pub fn leading_links(&self, vertex: u32) -> Range<usize> {
        self.starts[2 * self.row(vertex)]..self.starts[2 * self.row(vertex) + 1]
    }

    pub fn neighbours(&self, links: Range<usize>) -> &[u32] {
        &self.neighbours[links]
    }

    #[inline]
    pub fn weight(&self, link: usize) -> u64 {
        if self.weights.is_empty() { 1 } else { self.weights[link] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_vertex_has_one_owner() {
        for (vertices, links, workers) in [(1, 2, 4), (5, 1 << 30, 4), (10_001, 0, 3), (u32::MAX, 0, 512)] {
            let owners = Owners::new(vertices, links, workers);
            let ranges: Vec<_> = (0..workers).map(|worker| owners.range(worker)).collect();
            assert_eq!(ranges.iter().map(Range::len).sum::<usize>(), vertices as usize);
            assert_eq!(ranges.iter().filter(|range| !range.is_empty()).count(), owners.count);
            for (worker, range) in ranges[..owners.count].iter().enumerate() {
                assert_eq!([owners.owner(range.start), owners.owner(range.end - 1)], [worker; 2]);
            }
        }
    }

    #[test]
    fn repeated_links_are_summed_and_each_edge_leads_once() {
        let edges = [(4, 1, 2), (2, 2, 5), (4, 0, 1), (1, 4, 3)];
        let links = edges.into_iter().flat_map(|(from, to, weight)| {
            [Link { row: from as usize, to, weight }, Link { row: to as usize, to: from, weight }]
        });
        let share = Share::build(Owners::new(5, 0, 1), 0..5, links, true);
        assert_eq!([0, 1, 2, 3, 4].map(|vertex| share.degree(vertex)), [1, 5, 10, 0, 6]);
        assert_eq!((share.neighbours(share.links(4)), share.loop_weight(2)), (&[1, 0][..], 5));
        let leading = (0..5).flat_map(|vertex| share.leading_links(vertex));
        assert_eq!(leading.map(|link| share.weight(link)).collect::<Vec<_>>(), [1, 5]);
    }
}
