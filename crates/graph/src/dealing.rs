//! Deals edges out to the workers that own their ends. Every byte passes through the store and its
//! three replicas, so a link takes only as many as this graph needs.

use anyhow::Result;

use crate::crew::Crew;
use crate::share::{Edge, Owners};

/// After a parcel's last link, so that every link can be taken with one load of the same size.
const PADDING_BYTES: usize = size_of::<u128>();

/// One direction of an edge, at the worker that owns its start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    pub row: usize,
    pub to: u32,
    pub weight: u64,
}

/// A link is a little-endian number: from the low end, its row, its far end and its weight.
#[derive(Clone, Copy)]
struct Packing {
    row_bits: u32,
    end_bits: u32,
    weighted: bool,
    bytes: usize,
}

impl Packing {
    /// Without a largest weight, every weight is one.
    fn new(owners: Owners, largest_weight: Option<u64>) -> Self {
        let bits = |largest: u64| u64::BITS - largest.leading_zeros();
        let (row_bits, end_bits) = (bits(owners.range_length.into()), bits(owners.vertices.into()));
        let bytes = (row_bits + end_bits).div_ceil(8) + largest_weight.map_or(0, bits).div_ceil(8);
        Self { row_bits, end_bits, weighted: largest_weight.is_some(), bytes: bytes as usize }
    }

    #[inline]
    fn pack(self, link: Link, parcel: &mut Vec<u8>) {
        let ends = link.row as u64 | u64::from(link.to) << self.row_bits;
        let weight = if self.weighted { u128::from(link.weight) } else { 0 };
        // A copy of fixed size is much the cheaper.
        let end = parcel.len() + self.bytes;
        parcel
            .extend_from_slice(&(u128::from(ends) | weight << (self.row_bits + self.end_bits)).to_le_bytes());
        parcel.truncate(end);
    }

    /// `bytes` starts with a link, and goes on.
    #[inline(always)]
    fn unpack(self, bytes: &[u8]) -> Link {
        let number = u128::from_le_bytes(*bytes.first_chunk().expect("parcels are padded"));
        let number = number & u128::MAX >> (128 - 8 * self.bytes);
        Link {
            row: (number as u64 & ((1 << self.row_bits) - 1)) as usize,
            to: (number as u64 >> self.row_bits & ((1 << self.end_bits) - 1)) as u32,
            weight: if self.weighted { (number >> (self.row_bits + self.end_bits)) as u64 } else { 1 },
        }
    }
}

/// The links that one worker was dealt.
pub struct Hand {
    packing: Packing,
    parcels: Vec<Vec<u8>>,
}

impl Hand {
    /// Each worker brings any edges, and each edge becomes a link at both its ends.
    pub fn deal(group: &mut Crew, owners: Owners, edges: &[Edge]) -> Result<Self> {
        let largest = edges.iter().map(|edge| edge.weight).filter(|&weight| weight != 1).max();
        let largest = group.max(largest.map_or(0, |weight| weight.max(1)))?;
        let packing = Packing::new(owners, (largest > 0).then_some(largest));

        // A window at a time, so that the same buffers serve throughout.
        let step_edges = (group.window_room_bytes() / (2 * packing.bytes)).max(1);
        let step_count = group.max(edges.len().div_ceil(step_edges) as u64)?;
        let (mut outgoing, mut parcels) = (vec![Vec::new(); group.size], vec![Vec::new(); group.size]);
        let mut steps = edges.chunks(step_edges);
        for _ in 0..step_count {
            outgoing.iter_mut().for_each(Vec::clear);
            for &Edge { from, to, weight } in steps.next().unwrap_or_default() {
                for (from, to) in [(from, to), (to, from)] {
                    let link = Link { row: (from % owners.range_length) as usize, to, weight };
                    packing.pack(link, &mut outgoing[owners.owner(from)]);
                }
            }
            group.exchange_bytes(&outgoing, &mut parcels)?;
        }
        Ok(Self::new(packing, parcels))
    }

    fn new(packing: Packing, mut parcels: Vec<Vec<u8>>) -> Self {
        parcels.iter_mut().for_each(|parcel| parcel.extend([0; PADDING_BYTES]));
        Self { packing, parcels }
    }

    /// Whether some edge of the graph has a weight other than one.
    pub fn is_weighted(&self) -> bool {
        self.packing.weighted
    }

    pub fn links(&self) -> impl Iterator<Item = Link> + Clone {
        let packing = self.packing;
        self.parcels.iter().flat_map(move |parcel| {
            (0..parcel.len() - PADDING_BYTES)
                .step_by(packing.bytes)
                .map(move |start| packing.unpack(&parcel[start..]))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_and_smallest_links_survive_packing() {
        for vertices in [1, 256, 70_000, u32::MAX] {
            for largest in [None, Some(1), Some(256), Some(u64::MAX)] {
                let packing = Packing::new(Owners::new(vertices, 0, 1), largest);
                let high =
                    Link { row: vertices as usize - 1, to: vertices - 1, weight: largest.unwrap_or(1) };
                let low = Link { row: 0, to: 0, weight: largest.is_none().into() };
                let (links, mut parcel) = ([high, low].repeat(10), Vec::new());
                links.iter().for_each(|&link| packing.pack(link, &mut parcel));
                assert!(Hand::new(packing, vec![parcel]).links().eq(links));
            }
        }
    }
}
