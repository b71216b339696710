//! A worker's share of one level's graph: the edges of a range of vertices.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::group::Group;

/// A level with less than this for each worker goes to fewer: workers that decide at the same
/// time miss each other's moves, which matters more the fewer vertices there are.
const VERTICES_PER_OWNER: u64 = 2048;
const LINKS_PER_OWNER: u64 = 65_536;

/// One direction of an edge. A loop gives two links as well, and so counts twice in a degree.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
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
    fn new(vertices: u32, links: u64, workers: usize) -> Self {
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

/// The links out of a worker's vertices, a row for each vertex, repeated links summed.
pub struct Share {
    pub owners: Owners,
    pub vertices: Range<u32>,
    /// The sum of the degrees of the whole graph.
    pub graph_degree: u64,
    row_starts: Vec<usize>,
    neighbours: Vec<u32>,
    weights: Vec<u64>,
    degrees: Vec<u64>,
}

impl Share {
    /// Each worker brings any `link_count` links of the graph, and leaves with its own vertices'.
    pub fn deal(
        group: &mut Group,
        vertices: u32,
        link_count: usize,
        links: impl Iterator<Item = Link>,
    ) -> Result<Self> {
        let owners = Owners::new(vertices, group.meet(link_count as u64)?.iter().sum(), group.size);
        let mut parcels = vec![Vec::new(); group.size];
        links.for_each(|link| parcels[owners.owner(link.from)].push(link));
        let mut share = Self::build(owners, owners.range(group.rank), group.exchange(parcels)?);
        share.graph_degree = group.meet(share.degrees.iter().sum())?.iter().sum();
        Ok(share)
    }

    fn build(owners: Owners, vertices: Range<u32>, parcels: Vec<Vec<Link>>) -> Self {
        let row = |link: &Link| (link.from - vertices.start) as usize;
        let mut cursors = vec![0; vertices.len()];
        parcels.iter().flatten().for_each(|link| cursors[row(link)] += 1);
        let mut link_count = 0;
        for cursor in &mut cursors {
            link_count += std::mem::replace(cursor, link_count);
        }
        let mut by_row = vec![(0, 0); link_count];
        for link in parcels.into_iter().flatten() {
            by_row[cursors[row(&link)]] = (link.to, link.weight);
            cursors[row(&link)] += 1;
        }

        let (mut neighbours, mut weights) = (Vec::with_capacity(link_count), Vec::with_capacity(link_count));
        let (mut row_starts, mut degrees) = (vec![0], Vec::new());
        let mut start = 0;
        for end in cursors {
            let links = &mut by_row[start..end];
            links.sort_unstable_by_key(|&(neighbour, _)| neighbour);
            for repeats in links.chunk_by(|one, next| one.0 == next.0) {
                neighbours.push(repeats[0].0);
                weights.push(repeats.iter().map(|&(_, weight)| weight).sum());
            }
            degrees.push(links.iter().map(|&(_, weight)| weight).sum());
            row_starts.push(neighbours.len());
            start = end;
        }
        Self { owners, vertices, graph_degree: 0, row_starts, neighbours, weights, degrees }
    }

    /// A vertex's place among this worker's.
    pub fn row(&self, vertex: u32) -> usize {
        (vertex - self.vertices.start) as usize
    }

    pub fn degree(&self, vertex: u32) -> u64 {
        self.degrees[self.row(vertex)]
    }

    pub fn neighbours(&self, vertex: u32) -> &[u32] {
        &self.neighbours[self.span(vertex)]
    }

    /// In the order of [`Share::neighbours`].
    pub fn weights(&self, vertex: u32) -> &[u64] {
        &self.weights[self.span(vertex)]
    }

    fn span(&self, vertex: u32) -> Range<usize> {
        self.row_starts[self.row(vertex)]..self.row_starts[self.row(vertex) + 1]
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
    fn repeated_links_are_summed() {
        let link = |from, to, weight| Link { from, to, weight };
        let parcels = vec![vec![link(4, 1, 2), link(2, 2, 5), link(4, 0, 1)], vec![link(4, 1, 3)]];
        let share = Share::build(Owners::new(5, 0, 1), 2..5, parcels);
        assert_eq!((share.neighbours(4), share.weights(4)), (&[0, 1][..], &[1, 5][..]));
        assert_eq!([2, 3, 4].map(|vertex| share.degree(vertex)), [5, 0, 6]);
    }
}
