//! Deals edges out to the partitions of their ends. Every byte passes through the store and its three replicas, so a
//! worker first sorts its links, sums the repeated ones, and sends each row's as one *run*.
//!
//! ```text
//! parcel   0, and then runs
//! run      twice the rows since the last run, plus one if a count follows; perhaps the count; the links
//! link     the far end, in as many bytes as the level needs; perhaps a weight
//! ```
//!
//! Every other number takes a byte for each seven bits.

use anyhow::Result;

use super::owners::Shape;
use crate::crew::Crew;
use crate::edges::{Edge, Edges};

/// After a partition's last link, so that every far end can be taken with one load of the same size.
const PADDING_BYTES: usize = size_of::<u32>();
/// All the bytes of a number but the last have this bit.
const CONTINUES: u8 = 0x80;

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

#[inline]
fn put_number(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= CONTINUES.into() {
        bytes.push(number as u8 | CONTINUES);
        number >>= 7;
    }
    bytes.push(number as u8);
}

#[inline(always)]
fn take_number(bytes: &mut &[u8]) -> u64 {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = *bytes.split_off_first().expect("parcels are whole");
        number |= u64::from(byte % CONTINUES) << shift;
        if byte < CONTINUES {
            return number;
        }
        shift += 7;
    }
}

#[derive(Clone, Copy)]
struct Packing {
    end_bytes: usize,
    weighted: bool,
}

impl Packing {
    /// A link has its row in the high half, and its far end in the low. Each parcel has about `parcel_bytes`.
    fn pack(self, mut links: Vec<(u64, impl Weight)>, parcel_bytes: usize) -> Vec<Vec<u8>> {
        links.sort_unstable_by_key(|link| link.0);
        links.dedup_by(|next, kept| {
            let both = next.1.get().zip(kept.1.get()).filter(|_| next.0 == kept.0);
            both.map(|(one, other)| kept.1 = Weight::new(one + other)).is_some()
        });
        let rows = links.chunk_by(|one, next| one.0 >> 32 == next.0 >> 32);
        let mut runs = rows.flat_map(|row| row.chunks(parcel_bytes.div_ceil(self.end_bytes))).peekable();
        let (mut parcels, mut parcel, mut rows_passed) = (Vec::new(), vec![0], 0);
        while let Some(run) = runs.next() {
            let step = (run[0].0 >> 32) + 1 - rows_passed;
            rows_passed += step;
            put_number(&mut parcel, 2 * step + u64::from(run.len() > 1));
            if run.len() > 1 {
                put_number(&mut parcel, run.len() as u64);
            }
            for &(ends, weight) in run {
                // A copy of fixed size is much the cheaper.
                parcel.extend_from_slice(&(ends as u32).to_le_bytes());
                parcel.truncate(parcel.len() - size_of::<u32>() + self.end_bytes);
                weight.get().into_iter().for_each(|weight| put_number(&mut parcel, weight));
            }
            // A run that is not its row's last fills a parcel, so no step is zero.
            if parcel.len() >= parcel_bytes || runs.peek().is_none() {
                parcels.push(parcel.clone());
                parcel.truncate(1);
                rows_passed = 0;
            }
        }
        parcels
    }
}

/// The parcels of one partition.
pub struct Pile {
    packing: Packing,
    padded: Vec<u8>,
}

impl Pile {
    pub fn links(&self) -> impl Iterator<Item = Link> + Clone {
        let (Packing { end_bytes, weighted }, mut rest) = (self.packing, &self.padded[..]);
        let (mut rows_passed, mut left_in_run) = (0, 0);
        std::iter::from_fn(move || {
            while left_in_run == 0 {
                if rest.len() == PADDING_BYTES {
                    return None;
                }
                match take_number(&mut rest) {
                    0 => rows_passed = 0,
                    heading => {
                        rows_passed += (heading / 2) as usize;
                        left_in_run = if heading % 2 == 1 { take_number(&mut rest) } else { 1 };
                    }
                }
            }
            left_in_run -= 1;
            let to = u32::from_le_bytes(*rest.first_chunk()?) & u32::MAX >> (32 - 8 * end_bytes);
            rest = &rest[end_bytes..];
            Some(Link { row: rows_passed - 1, to, weight: if weighted { take_number(&mut rest) } else { 1 } })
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
        let end_bytes = shape.vertices.ilog2() as usize / 8 + 1;
        Self { shape, packing: Packing { end_bytes, weighted }, piles: vec![Vec::new(); shape.partitions()] }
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
            std::iter::repeat(partition).zip(self.packing.pack(links, parcel_bytes)).enumerate()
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
        Pile { packing: self.packing, padded }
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
                    links(true, &[(last, 1, weight - 1), (0, 1, 0), (1, last, 1)]),
                    [(0, 1, 0), (1, 0, 0), (1, last, weight), (last, 1, weight)]
                );
            }
            for repeats in 1..50 {
                let due = [(0, last, 1), (last, 0, 1)].map(|link| vec![link; repeats]);
                assert_eq!(links(false, &due[1]), due.concat());
            }
        }
    }
}
