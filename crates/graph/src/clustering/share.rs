//! A worker's share of one level's graph: the edges of the vertices in its partitions.

use std::ops::Range;

use anyhow::Result;

use super::dealing::{Link, Pile};
use super::numbering::Tally;
use super::owners::Owners;

const BURST_LINKS: usize = 512;
/// The length of a row's sample grows with the root of its own (journal/cheaper-meetings.md).
const SAMPLE_SQUARE_PER_LINK: usize = 2;

/// What modularity is reckoned with, on every level alike.
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    /// The sum of the degrees of the whole graph.
    pub graph_degree: f64,
    pub resolution: f64,
}

impl Scale {
    /// The weight that chance alone would put between a vertex and each unit of a community's total.
    #[inline]
    pub fn pull(self, degree: u64) -> f64 {
        self.resolution * degree as f64 / self.graph_degree
    }

    /// What edges of this weight inside communities add to the modularity.
    pub fn reward(self, weight: f64) -> f64 {
        2.0 * weight / self.graph_degree
    }

    /// What a community of this total takes from it.
    pub fn penalty(self, total: u64) -> f64 {
        self.resolution * (total as f64 / self.graph_degree).powi(2)
    }
}

/// The links out of a worker's vertices, a row for each vertex. Loops count only in the degrees.
///
/// Of an edge's two links one *leads*, and those come first in a row: work that concerns edges and
/// not vertices follows them alone, and reads half as much.
pub struct Share {
    pub owners: Owners,
    pub scale: Scale,
    /// By partition. Only those of this worker's mean anything.
    first_rows: Vec<usize>,
    /// Where each half of each row starts, and the last ends.
    starts: Vec<usize>,
    neighbours: Vec<u32>,
    /// Empty if all are one. Otherwise repeated links are summed.
    weights: Vec<u64>,
    degrees: Vec<u64>,
}

impl Share {
    /// Takes each of this worker's partitions from `before` if it is there, and otherwise has it fetched.
    pub fn assemble(
        owners: Owners,
        scale: Scale,
        before: Option<&Share>,
        mut fetch: impl FnMut(usize) -> Result<Pile>,
    ) -> Result<Self> {
        let (first_rows, own) = (vec![0; owners.shape.partitions()], owners.own.clone());
        let (neighbours, weights, degrees) = Default::default();
        let mut share = Self { owners, scale, first_rows, starts: vec![0], neighbours, weights, degrees };
        for partition in own {
            share.first_rows[partition] = share.degrees.len();
            let vertices = share.owners.shape.range(partition);
            match before.filter(|before| before.owners.own.contains(&partition)) {
                Some(before) => share.copy(vertices, before),
                None => share.build(vertices, &fetch(partition)?),
            }
        }
        share.neighbours.shrink_to_fit();
        share.weights.shrink_to_fit();
        Ok(share)
    }

    fn copy(&mut self, vertices: Range<u32>, other: &Share) {
        let rows = other.row(vertices.start)..other.row(vertices.start) + vertices.len();
        let links = other.starts[2 * rows.start]..other.starts[2 * rows.end];
        let ends = &other.starts[2 * rows.start + 1..=2 * rows.end];
        self.starts.extend(ends.iter().map(|end| end - links.start + self.neighbours.len()));
        self.neighbours.extend_from_slice(&other.neighbours[links.clone()]);
        self.weights.extend_from_slice(other.weights.get(links).unwrap_or_default());
        self.degrees.extend_from_slice(&other.degrees[rows]);
    }

    fn build(&mut self, vertices: Range<u32>, pile: &Pile) {
        let (links, weighted) = (pile.links(), pile.is_weighted());
        let half_row = |link: Link| {
            let from = vertices.start + link.row as u32;
            // The parity gives every vertex about as many of each kind, whatever its number.
            let leads = (from < link.to) == (from ^ link.to).is_multiple_of(2);
            (from != link.to).then_some(2 * link.row + usize::from(!leads))
        };
        let (mut starts, mut degrees) = (vec![0; 2 * vertices.len() + 1], vec![0; vertices.len()]);
        links.clone().for_each(|link| match half_row(link) {
            Some(half) => starts[half] += 1,
            // A loop comes as two links.
            None => degrees[link.row] += link.weight,
        });
        // Each holds its half's end at first, and comes down to the start as the half fills.
        let mut link_count = self.neighbours.len();
        for start in &mut starts {
            link_count += *start;
            *start = link_count;
        }
        self.neighbours.resize(link_count, 0);
        self.weights.resize(if weighted { link_count } else { 0 }, 0);
        // Nearly every store misses the cache. In a loop that does little else, many miss at once.
        let (mut links, mut burst) = (links.filter_map(|link| Some((half_row(link)?, link))), Vec::new());
        loop {
            burst.clear();
            burst.extend(links.by_ref().take(BURST_LINKS));
            for (half, _) in &mut burst {
                starts[*half] -= 1;
                *half = starts[*half];
            }
            burst.iter().for_each(|&(place, link)| self.neighbours[place] = link.to);
            if weighted {
                burst.iter().for_each(|&(place, link)| self.weights[place] = link.weight);
            }
            if burst.len() < BURST_LINKS {
                break;
            }
        }

        if weighted {
            self.sum_repeats(&mut starts);
        } else {
            starts.windows(3).step_by(2).for_each(|row| self.draw_sample([row[0], row[1], row[2]]));
        }
        for (row, degree) in degrees.iter_mut().enumerate() {
            *degree += self.weight_of(starts[2 * row]..starts[2 * row + 2]);
        }
        self.starts.extend(&starts[1..]);
        self.degrees.extend(degrees);
    }

    /// Fills a row's [`sample`] with links from all over its halves, since those that lie together may be alike.
    fn draw_sample(&mut self, row @ [start, middle, end]: [usize; 3]) {
        let Some(sample) = sample(row) else { return };
        let (leading, trailing) = (middle - sample.start, sample.end - middle);
        for nth in 0..leading {
            self.neighbours.swap(middle - 1 - nth, middle - 1 - nth * (middle - start) / leading);
        }
        for nth in 0..trailing {
            self.neighbours.swap(middle + nth, middle + nth * (end - middle) / trailing);
        }
    }

    fn sum_repeats(&mut self, starts: &mut [usize]) {
        let (mut tally, mut start, mut kept) = (Tally::default(), starts[0], starts[0]);
        for end in &mut starts[1..] {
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

    /// What this worker's vertices add to the modularity, if each is in a community of its own.
    pub fn modularity_alone(&self) -> f64 {
        let term = |vertex| {
            self.scale.reward(self.loop_weight(vertex) as f64) - self.scale.penalty(self.degree(vertex))
        };
        self.owners.vertices().map(term).sum()
    }

    pub fn row_count(&self) -> usize {
        self.degrees.len()
    }

    pub fn mean_links(&self) -> usize {
        self.neighbours.len() / self.row_count().max(1)
    }

    /// A vertex's place among this worker's.
    #[inline]
    pub fn row(&self, vertex: u32) -> usize {
        let (partition, place) = self.owners.shape.locate(vertex);
        self.first_rows[partition] + place
    }

    pub fn degree(&self, vertex: u32) -> u64 {
        self.degrees[self.row(vertex)]
    }

    pub fn highest_degree(&self) -> u64 {
        self.degrees.iter().copied().max().unwrap_or(0)
    }

    pub fn loop_weight(&self, vertex: u32) -> u64 {
        (self.degree(vertex) - self.weight_of(self.links(vertex))) / 2
    }

    pub fn links(&self, vertex: u32) -> Range<usize> {
        self.starts[2 * self.row(vertex)]..self.starts[2 * self.row(vertex) + 2]
    }

    /// A few links that stand for all of a long row. Where links have weights, no few can.
    pub fn sample(&self, vertex: u32) -> Option<Range<usize>> {
        let row = self.starts[2 * self.row(vertex)..].first_chunk().filter(|_| self.weights.is_empty())?;
        sample(*row)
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

    fn weight_of(&self, links: Range<usize>) -> u64 {
        if self.weights.is_empty() { links.len() as u64 } else { self.weights[links].iter().sum() }
    }
}

/// It lies around the `middle` of a row, where its halves meet.
fn sample([start, middle, end]: [usize; 3]) -> Option<Range<usize>> {
    let length = (SAMPLE_SQUARE_PER_LINK * (end - start)).isqrt();
    (length > 0 && 2 * length <= end - start).then(|| {
        let first = middle - length * (middle - start) / (end - start);
        first..first + length
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clustering::dealing::tests::piles;
    use crate::clustering::owners::Shape;

    /// Worker 0's, of five vertices in three partitions.
    fn share(holders: [u32; 3], before: Option<&Share>, dealt: [bool; 3]) -> Share {
        let shape = Shape { vertices: 5, range_length: 2 };
        let piles = piles(shape, true, &[(4, 1, 2), (2, 2, 5), (4, 0, 1), (1, 4, 3)]);
        let scale = Scale { graph_degree: 22.0, resolution: 1.0 };
        let fetch = |partition: usize| {
            assert!(dealt[partition]);
            Ok(piles(partition))
        };
        Share::assemble(Owners::new(shape, &holders.into(), 0), scale, before, fetch).unwrap()
    }

    #[test]
    fn repeated_links_are_summed_and_each_edge_leads_once_also_in_rows_that_were_inherited() {
        let before = share([1, 1, 0], None, [true; 3]);
        for share in [share([0; 3], None, [true; 3]), share([0; 3], Some(&before), [true, true, false])] {
            assert_eq!([0, 1, 2, 3, 4].map(|vertex| share.degree(vertex)), [1, 5, 10, 0, 6]);
            assert_eq!((share.neighbours(share.links(4)), share.loop_weight(2)), (&[1, 0][..], 5));
            let leading = (0..5).flat_map(|vertex| share.leading_links(vertex));
            assert_eq!(leading.map(|link| share.weight(link)).collect::<Vec<_>>(), [1, 5]);
        }
    }

    #[test]
    fn a_sample_is_from_all_over_a_sorted_row_whose_links_still_lead_as_they_did() {
        let (shape, scale) =
            (Shape { vertices: 801, range_length: 801 }, Scale { graph_degree: 1600.0, resolution: 1.0 });
        let piles = piles(shape, false, &Vec::from_iter((1..=800).map(|leaf| (0, leaf, 1))));
        let share =
            Share::assemble(Owners::new(shape, &[0].into(), 0), scale, None, |it| Ok(piles(it))).unwrap();
        let mut by_quarter = [0; 4];
        share
            .neighbours(share.sample(0).unwrap())
            .iter()
            .for_each(|end| by_quarter[(*end as usize - 1) / 200] += 1);
        assert_eq!((by_quarter, share.sample(1)), ([10; 4], None));
        let mut leading = share.neighbours(share.leading_links(0)).to_vec();
        leading.sort_unstable();
        assert!(leading.into_iter().eq((2..=800).step_by(2)));
    }
}
