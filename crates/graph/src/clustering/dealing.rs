//! Deals edges out to the partitions of their ends. Every byte passes through the store and its
//! three replicas, so a link takes only as many as this graph needs.

use anyhow::Result;
use farline_group::PARCEL_OVERHEAD_BYTES;

use super::owners::Shape;
use crate::crew::Crew;
use crate::edges::{Edge, Edges};

/// After a parcel's last link, so that the ends of every link can be taken with one load of the same size.
const PADDING_BYTES: usize = size_of::<u64>();
/// A weight takes a byte for every seven bits, and all but the last have this bit.
const CONTINUES: u8 = 0x80;
const EDGE_BYTES_MAX: usize = 2 * (8 + 10);

/// One direction of an edge, in the partition of its start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    pub row: usize,
    pub to: u32,
    pub weight: u64,
}

/// A link is a little-endian number, with its row in the low bits and its far end above, and perhaps a weight.
#[derive(Clone, Copy)]
struct Packing {
    row_bits: u32,
    ends_bytes: usize,
    weighted: bool,
}

impl Packing {
    fn new(shape: Shape, weighted: bool) -> Self {
        let bits = |largest: u32| u32::BITS - largest.leading_zeros();
        let row_bits = bits(shape.range_length - 1);
        Self { row_bits, ends_bytes: (row_bits + bits(shape.vertices)).div_ceil(8) as usize, weighted }
    }

    #[inline]
    fn pack(self, Link { row, to, mut weight }: Link, parcel: &mut Vec<u8>) {
        // A copy of fixed size is much the cheaper.
        let end = parcel.len() + self.ends_bytes;
        parcel.extend_from_slice(&(row as u64 | u64::from(to) << self.row_bits).to_le_bytes());
        parcel.truncate(end);
        if self.weighted {
            while weight >= CONTINUES.into() {
                parcel.push(weight as u8 | CONTINUES);
                weight >>= 7;
            }
            parcel.push(weight as u8);
        }
    }

    /// Takes a link from the start of `bytes`.
    #[inline(always)]
    fn unpack(self, bytes: &mut &[u8]) -> Link {
        let ends = u64::from_le_bytes(*bytes.first_chunk().expect("parcels are padded"));
        let ends = ends & u64::MAX >> (64 - 8 * self.ends_bytes);
        let (mut weight, mut length) = (u64::from(!self.weighted), self.ends_bytes);
        while self.weighted && (length == self.ends_bytes || bytes[length - 1] >= CONTINUES) {
            weight |= u64::from(bytes[length] % CONTINUES) << (7 * (length - self.ends_bytes));
            length += 1;
        }
        *bytes = &bytes[length..];
        Link { row: (ends & ((1 << self.row_bits) - 1)) as usize, to: (ends >> self.row_bits) as u32, weight }
    }
}

/// The links of one partition.
pub struct Parcel {
    packing: Packing,
    padded: Vec<u8>,
}

impl Parcel {
    pub fn links(&self) -> impl Iterator<Item = Link> + Clone {
        let (packing, mut rest) = (self.packing, &self.padded[..]);
        std::iter::from_fn(move || (rest.len() > PADDING_BYTES).then(|| packing.unpack(&mut rest)))
    }
}

/// Links by partition.
pub struct Hand {
    shape: Shape,
    packing: Packing,
    parcels: Vec<Vec<u8>>,
}

impl Hand {
    pub fn new(shape: Shape, weighted: bool) -> Self {
        Self { shape, packing: Packing::new(shape, weighted), parcels: vec![Vec::new(); shape.partitions()] }
    }

    /// Each worker brings any edges, and each edge becomes a link at those of its ends whose partitions are `wanted`.
    /// It goes a window at a time, and frees the edges as it does.
    pub fn deal(&mut self, crew: &mut Crew, edges: Edges, wanted: &[bool]) -> Result<()> {
        let is_foreign = |&partition: &usize| crew.holders[partition] as usize != crew.rank;
        let foreign = Vec::from_iter((0..self.parcels.len()).filter(is_foreign));
        let window_bytes = crew.group.plan().window_bytes;
        let overhead_bytes = foreign.len() * PARCEL_OVERHEAD_BYTES + 8 * crew.size + EDGE_BYTES_MAX;
        let (room_bytes, mut bytes) = (window_bytes - overhead_bytes.min(window_bytes / 2), 0);
        for bundle in edges.bundles {
            for edge in bundle.edges() {
                bytes += self.add(edge, wanted);
                if bytes >= room_bytes {
                    self.send(crew, &foreign, true)?;
                    bytes = 0;
                }
            }
        }
        while self.send(crew, &foreign, false)? {}
        Ok(())
    }

    /// Returns how many bytes that took.
    #[inline]
    pub fn add(&mut self, Edge { from, to, weight }: Edge, wanted: &[bool]) -> usize {
        let mut bytes = 0;
        for (from, to) in [(from, to), (to, from)] {
            let (partition, row) = self.shape.locate(from);
            if wanted[partition] {
                let parcel = &mut self.parcels[partition];
                let before = parcel.len();
                self.packing.pack(Link { row, to, weight }, parcel);
                bytes += parcel.len() - before;
            }
        }
        bytes
    }

    /// Returns whether any worker has more.
    fn send(&mut self, crew: &mut Crew, foreign: &[usize], has_more: bool) -> Result<bool> {
        let parcels = foreign.iter().map(|&partition| (partition as u32, &self.parcels[partition]));
        let parcels = Vec::from_iter(parcels.filter(|(_, bytes)| !bytes.is_empty()));
        let delivery = crew.group.exchange_step(crew.client, &parcels, has_more, None)?;
        foreign.iter().for_each(|&partition| self.parcels[partition].clear());
        for parcel in delivery.parcels {
            self.parcels[parcel.partition as usize].extend_from_slice(parcel.bytes);
        }
        Ok(delivery.has_more)
    }

    /// Whether some edge of the graph may have a weight other than one.
    pub fn is_weighted(&self) -> bool {
        self.packing.weighted
    }

    pub fn take(&mut self, partition: usize) -> Parcel {
        let mut padded = std::mem::take(&mut self.parcels[partition]);
        padded.extend([0; PADDING_BYTES]);
        Parcel { packing: self.packing, padded }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_and_smallest_links_survive_packing() {
        for vertices in [1, 256, 70_000, u32::MAX] {
            for largest in [None, Some(1), Some(127), Some(128), Some(u64::MAX)] {
                let mut hand = Hand::new(Shape { vertices, range_length: vertices }, largest.is_some());
                let high =
                    Link { row: vertices as usize - 1, to: vertices - 1, weight: largest.unwrap_or(1) };
                let low = Link { row: 0, to: 0, weight: largest.is_none().into() };
                let links = [high, low].repeat(10);
                links.iter().for_each(|&link| hand.packing.pack(link, &mut hand.parcels[0]));
                assert!(hand.take(0).links().eq(links));
            }
        }
    }
}
