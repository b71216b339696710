//! Deals edges out to the partitions of their ends. Every byte passes through the store and its three replicas, so a
//! worker first sorts its links, sums the repeated ones, and sends each row's as one *run*. They stay in the store, as a
//! [`Depot`], so that any worker can take a partition on at any time.
//!
//! ```text
//! parcel   the usual bits of a step and of a weight; runs; a count of zero
//! run      the count of its links; the step from the last run's row; the links
//! link     the far end, in as many bits as the level needs
//!          or, with weights: whether it is a loop; the far end, unless it is; the weight
//! ```
//!
//! Counts and weights are most often one, so that changes places with zero, which takes the fewest [`bits`].

use std::ops::Range;

use anyhow::Result;
use farline_group::Depot;

use super::bits::{self, PADDING_BYTES, Reader, Writer};
use super::owners::Shape;
use crate::crew::Crew;
use crate::edges::{Edge, Edges};

const NO_MORE_RUNS: u64 = 0;
const DIGIT_BITS_MAX: u32 = 9;

/// One direction of an edge, in the partition of its start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    pub row: usize,
    pub to: u32,
    pub weight: u64,
}

/// Links with no weights are sorted in half the room.
trait Weight: Copy {
    fn new(weight: u64) -> Self;
    fn get(self) -> Option<u64>;
}

impl Weight for () {
    fn new(_: u64) {}

    fn get(self) -> Option<u64> {
        None
    }
}

impl Weight for u64 {
    fn new(weight: u64) -> Self {
        weight
    }

    fn get(self) -> Option<u64> {
        Some(self)
    }
}

/// How a level's links are written.
#[derive(Clone, Copy)]
pub struct Packing {
    shape: Shape,
    end_bits: u32,
    weighted: bool,
}

impl Packing {
    /// It is `weighted` if some edge may have a weight other than one.
    pub fn new(shape: Shape, weighted: bool) -> Self {
        Self { shape, end_bits: bits::width(shape.vertices.into()), weighted }
    }

    /// Each worker brings any edges, and each edge becomes a link at both of its ends. Of earlier depots, only those to `retain` are left.
    pub fn deal(self, crew: &mut Crew, edges: Edges, retain: &[Depot]) -> Result<Depot> {
        let parcels = self.parcels(edges);
        crew.lap(format_args!("packing {} bytes", parcels.iter().map(Vec::len).sum::<usize>()));
        crew.deposit(parcels, retain).inspect(|_| crew.lap("depositing"))
    }

    /// From a partition's joined parcels.
    pub fn pile(self, partition: usize, mut padded: Vec<u8>) -> Pile {
        padded.extend([0; PADDING_BYTES]);
        Pile { packing: self, first_vertex: self.shape.range(partition).start, padded }
    }

    /// By partition.
    fn parcels(self, edges: Edges) -> Vec<Vec<u8>> {
        if self.weighted { self.parcels_with::<u64>(edges) } else { self.parcels_with::<()>(edges) }
    }

    fn parcels_with<W: Weight>(self, edges: Edges) -> Vec<Vec<u8>> {
        let mut links = vec![Vec::new(); self.shape.partitions()];
        for bundle in edges.bundles {
            for Edge { from, to, weight } in bundle.edges() {
                for (from, to) in [(from, to), (to, from)] {
                    let (partition, row) = self.shape.locate(from);
                    links[partition].push(((row as u64) << 32 | u64::from(to), W::new(weight)));
                }
            }
        }
        let pack = |(partition, links)| self.pack(links, self.shape.range(partition).start);
        links.into_iter().enumerate().map(pack).collect()
    }

    /// A link has its row in the high half, and its far end in the low.
    fn pack(self, mut links: Vec<(u64, impl Weight)>, first_vertex: u32) -> Vec<u8> {
        // Only links with weights are summed, and need to be in order within their rows.
        sort_by_bits(&mut links, u32::BITS..u32::BITS + bits::width((self.shape.range_length - 1).into()));
        if self.weighted {
            let rows = links.chunk_by_mut(|one, next| one.0 >> 32 == next.0 >> 32);
            rows.for_each(|run| run.sort_unstable_by_key(|link| link.0));
        }
        links.dedup_by(|next, kept| {
            let both = next.1.get().zip(kept.1.get()).filter(|_| next.0 == kept.0);
            both.map(|(one, other)| kept.1 = Weight::new(one + other)).is_some()
        });
        let rows = links.chunk_by(|one, next| one.0 >> 32 == next.0 >> 32);
        let span = links.last().map_or(0, |link| link.0 >> 32);
        let step_bits = bits::width(span / (1 + rows.clone().count() as u64) / 2);
        let weight_bits = bits::usual_width(links.iter().filter_map(|link| Some(link.1.get()? ^ 1)));
        let (mut parcel, mut last_row) = (Writer::default(), 0);
        [step_bits, weight_bits].into_iter().for_each(|bits| parcel.number(bits.into(), 0));
        for run in rows {
            let row = run[0].0 >> 32;
            parcel.number(run.len() as u64 ^ 1, 0);
            parcel.number(row - std::mem::replace(&mut last_row, row), step_bits);
            for &(ends, weight) in run {
                let Some(weight) = weight.get() else {
                    parcel.field(ends, self.end_bits);
                    continue;
                };
                let is_loop = ends as u32 == first_vertex + row as u32;
                parcel.field(is_loop.into(), 1);
                parcel.field(ends, if is_loop { 0 } else { self.end_bits });
                parcel.number(weight ^ 1, weight_bits);
            }
        }
        parcel.number(NO_MORE_RUNS ^ 1, 0);
        parcel.finish()
    }
}

/// Sorts by counting, a few bits at a time. Links that are alike in all of those keep their order.
fn sort_by_bits<W: Weight>(links: &mut Vec<(u64, W)>, bits: Range<u32>) {
    let passes = (bits.len() as u32).div_ceil(DIGIT_BITS_MAX);
    let (digit_bits, mut sorted) = ((bits.len() as u32).div_ceil(passes.max(1)), links.clone());
    for shift in (0..passes).map(|pass| bits.start + pass * digit_bits) {
        let digit = |link: &(u64, W)| (link.0 >> shift) as usize & ((1 << digit_bits) - 1);
        let (mut starts, mut start) = (vec![0; 1 << digit_bits], 0);
        links.iter().for_each(|link| starts[digit(link)] += 1);
        starts.iter_mut().for_each(|it| start += std::mem::replace(it, start));
        for link in &*links {
            let place = &mut starts[digit(link)];
            sorted[*place] = *link;
            *place += 1;
        }
        std::mem::swap(links, &mut sorted);
    }
}

/// The parcels of one partition.
pub struct Pile {
    packing: Packing,
    first_vertex: u32,
    padded: Vec<u8>,
}

impl Pile {
    pub fn is_weighted(&self) -> bool {
        self.packing.weighted
    }

    pub fn links(&self) -> impl Iterator<Item = Link> + Clone {
        let (Packing { end_bits, weighted, .. }, mut reader) = (self.packing, Reader::new(&self.padded));
        let (mut usual_bits, mut row, mut left_in_run) = (None, 0, 0);
        std::iter::from_fn(move || {
            while left_in_run == NO_MORE_RUNS {
                if usual_bits.is_none() {
                    usual_bits = reader.has_more().then(|| [(); 2].map(|()| reader.number(0) as u32));
                    row = 0;
                }
                let [step_bits, _] = usual_bits?;
                left_in_run = reader.number(0) ^ 1;
                match left_in_run {
                    NO_MORE_RUNS => usual_bits = None,
                    _ => row += reader.number(step_bits) as usize,
                }
            }
            left_in_run -= 1;
            if !weighted {
                return Some(Link { row, to: reader.field(end_bits) as u32, weight: 1 });
            }
            let is_loop = reader.field(1) == 1;
            let to = if is_loop { self.first_vertex + row as u32 } else { reader.field(end_bits) as u32 };
            Some(Link { row, to, weight: reader.number(usual_bits?[1]) ^ 1 })
        })
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// By partition, if one worker has all the edges, and stands between two that have none.
    pub fn piles(shape: Shape, weighted: bool, all: &[(u32, u32, u64)]) -> impl Fn(usize) -> Pile + use<> {
        let (packing, mut edges) = (Packing::new(shape, weighted), Edges::default());
        edges.extend(all.iter().map(|&(from, to, weight)| Edge { from, to, weight }));
        let sent = [Edges::default(), edges, Edges::default()].map(|edges| packing.parcels(edges));
        move |partition| packing.pile(partition, sent.each_ref().map(|it| &it[partition][..]).concat())
    }

    #[test]
    fn the_largest_and_smallest_links_survive_packing_and_so_do_long_rows() {
        for vertices in [3, 256, 257, 70_000, u32::MAX] {
            let (shape, last) = (Shape { vertices, range_length: vertices }, vertices - 1);
            let links = |weighted, edges: &[_]| {
                let pile = piles(shape, weighted, edges)(0);
                Vec::from_iter(pile.links().map(|link| (link.row as u32, link.to, link.weight)))
            };
            for weight in [1, 127, 128, u64::MAX] {
                assert_eq!(
                    links(true, &[(last, 1, weight - 1), (0, 1, 0), (1, last, 1), (last, last, 3)]),
                    [(0, 1, 0), (1, 0, 0), (1, last, weight), (last, 1, weight), (last, last, 6)]
                );
            }
            for repeats in 1..50 {
                let due = [(0, last, 1), (last, 0, 1)].map(|link| vec![link; repeats]);
                assert_eq!(links(false, &due[1]), due.concat());
            }
        }
    }
}
