//! Deals edges out to the partitions of their ends. Every byte passes through the store and its three replicas, so a
//! worker first sorts its links, sums the repeated ones, and sends each row's as one *run*.
//!
//! ```text
//! parcel   the usual bits of a step and of a weight; runs; a count of zero
//! run      the count of its links; the step from the last run's row; the links
//! link     the far end, in as many bits as the level needs
//!          or, with weights: whether it is a loop; the far end, unless it is; the weight
//! ```
//!
//! Counts and weights are most often one, so that changes places with zero, which takes the fewest [`bits`].

use anyhow::Result;

use super::bits::{self, PADDING_BYTES, Reader, Writer};
use super::owners::Shape;
use crate::crew::Crew;
use crate::edges::{Edge, Edges};

const NO_MORE_RUNS: u64 = 0;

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

#[derive(Clone, Copy)]
struct Packing {
    end_bits: u32,
    weighted: bool,
}

impl Packing {
    /// A link has its row in the high half, and its far end in the low. Each parcel has about `parcel_bytes`.
    fn pack(
        self,
        mut links: Vec<(u64, impl Weight)>,
        first_vertex: u32,
        parcel_bytes: usize,
    ) -> Vec<Vec<u8>> {
        links.sort_unstable_by_key(|link| link.0);
        links.dedup_by(|next, kept| {
            let both = next.1.get().zip(kept.1.get()).filter(|_| next.0 == kept.0);
            both.map(|(one, other)| kept.1 = Weight::new(one + other)).is_some()
        });
        let rows = links.chunk_by(|one, next| one.0 >> 32 == next.0 >> 32);
        let span = links.last().map_or(0, |link| link.0 >> 32);
        let step_bits = bits::width(span / (1 + rows.clone().count() as u64) / 2);
        let weight_bits = bits::usual_width(links.iter().filter_map(|link| Some(link.1.get()? ^ 1)));
        let run_links_max = (8 * parcel_bytes).div_ceil(self.end_bits as usize);
        let mut runs = rows.flat_map(|row| row.chunks(run_links_max)).peekable();
        let (mut parcels, mut parcel) = (Vec::new(), Writer::default());
        while runs.peek().is_some() {
            [step_bits, weight_bits].into_iter().for_each(|bits| parcel.number(bits.into(), 0));
            let mut last_row = 0;
            for run in runs.by_ref() {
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
                if parcel.byte_count() >= parcel_bytes {
                    break;
                }
            }
            parcel.number(NO_MORE_RUNS ^ 1, 0);
            parcels.push(parcel.take());
        }
        parcels
    }
}

/// The parcels of one partition.
pub struct Pile {
    packing: Packing,
    first_vertex: u32,
    padded: Vec<u8>,
}

impl Pile {
    pub fn links(&self) -> impl Iterator<Item = Link> + Clone {
        let (Packing { end_bits, weighted }, mut reader) = (self.packing, Reader::new(&self.padded));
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

/// The links that a worker has been dealt, by partition.
pub struct Hand {
    shape: Shape,
    packing: Packing,
    piles: Vec<Vec<u8>>,
}

impl Hand {
    pub fn new(shape: Shape, weighted: bool) -> Self {
        let end_bits = bits::width(shape.vertices.into());
        Self { shape, packing: Packing { end_bits, weighted }, piles: vec![Vec::new(); shape.partitions()] }
    }

    /// Each worker brings any edges, and each edge becomes a link at those of its ends whose partitions are `wanted`.
    pub fn deal(&mut self, crew: &mut Crew, edges: Edges, wanted: &[bool]) -> Result<()> {
        let parcels = self.pack(edges, wanted, crew.group.plan().window_bytes / crew.holders.len());
        Ok(crew.group.exchange(crew.client, parcels, None, |_, parcel| {
            self.receive(parcel.partition, parcel.bytes);
            Ok(())
        })?)
    }

    /// The partitions take turns, so that all are sent as much in each window.
    fn pack(
        &self,
        edges: Edges,
        wanted: &[bool],
        parcel_bytes: usize,
    ) -> impl Iterator<Item = (u32, Vec<u8>)> + use<> {
        let mut parcels = match self.packing.weighted {
            true => self.pack_as::<u64>(edges, wanted, parcel_bytes),
            false => self.pack_as::<()>(edges, wanted, parcel_bytes),
        };
        parcels.sort_by_key(|&(turn, _)| turn);
        parcels.into_iter().map(|(_, parcel)| parcel)
    }

    fn pack_as<W: Weight>(
        &self,
        edges: Edges,
        wanted: &[bool],
        parcel_bytes: usize,
    ) -> Vec<(usize, (u32, Vec<u8>))> {
        let mut links = vec![Vec::new(); wanted.len()];
        for bundle in edges.bundles {
            for Edge { from, to, weight } in bundle.edges() {
                for (from, to) in [(from, to), (to, from)] {
                    let (partition, row) = self.shape.locate(from);
                    if wanted[partition] {
                        links[partition].push(((row as u64) << 32 | u64::from(to), W::new(weight)));
                    }
                }
            }
        }
        let parcels = (0..).zip(links).flat_map(|(partition, links)| {
            let first_vertex = self.shape.range(partition as usize).start;
            std::iter::repeat(partition).zip(self.packing.pack(links, first_vertex, parcel_bytes)).enumerate()
        });
        parcels.collect()
    }

    fn receive(&mut self, partition: u32, parcel: &[u8]) {
        self.piles[partition as usize].extend_from_slice(parcel);
    }

    /// Whether some edge of the graph may have a weight other than one.
    pub fn is_weighted(&self) -> bool {
        self.packing.weighted
    }

    pub fn take(&mut self, partition: usize) -> Pile {
        let mut padded = std::mem::take(&mut self.piles[partition]);
        padded.extend([0; PADDING_BYTES]);
        Pile { packing: self.packing, first_vertex: self.shape.range(partition).start, padded }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// As a worker that is alone would have it.
    pub fn hand(shape: Shape, weighted: bool, all: &[(u32, u32, u64)], wanted: &[bool]) -> Hand {
        let (mut hand, mut edges) = (Hand::new(shape, weighted), Edges::default());
        edges.extend(all.iter().map(|&(from, to, weight)| Edge { from, to, weight }));
        hand.pack(edges, wanted, 20).for_each(|(partition, parcel)| hand.receive(partition, &parcel));
        hand
    }

    #[test]
    fn the_largest_and_smallest_links_survive_packing_and_so_do_rows_that_fill_several_parcels() {
        for vertices in [3, 256, 257, 70_000, u32::MAX] {
            let (shape, last) = (Shape { vertices, range_length: vertices }, vertices - 1);
            let links = |weighted, edges: &[_]| {
                let pile = hand(shape, weighted, edges, &[true]).take(0);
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
