//! The edges that one worker has read, while their ends are still names.
//!
//! Edges have no direction, and a repeated edge adds its weight.

use anyhow::Result;

use super::names::{NameList, Names, WORD_BYTES};
use crate::edges::{Edge, Edges};

/// A table of names takes several times the room of a list, so a new batch begins at this many.
const BATCH_NAMES_MAX: usize = 3 << 20;
/// Most of the time goes in waiting for memory while names are looked up. With no parsing between
/// the look-ups, those waits overlap.
const WAITING_EDGES_MAX: usize = 256;
/// A weight is held as its bits, changed so that 1.0 is 1, which takes no room.
const WEIGHT_MASK: u64 = 1f64.to_bits() ^ 1;

/// Some edges, whose ends are places in a list of their names.
#[derive(Debug, Default)]
pub struct Batch {
    pub names: NameList,
    pub edges: Edges,
}

impl Batch {
    pub fn edges(&self) -> impl Iterator<Item = Edge> {
        self.edges.bundles.iter().flat_map(|bundle| bundle.edges())
    }
}

/// That of an edge in a [`Batch`].
pub fn weight(edge: Edge) -> f64 {
    f64::from_bits(edge.weight ^ WEIGHT_MASK)
}

#[derive(Debug, Default)]
pub struct EdgeList {
    pub batches: Vec<Batch>,
    /// The open batch.
    numbers: Names,
    edges: Edges,
    /// Edges that are not yet in it: where their names end in `waiting_names`, and their weights.
    waiting: Vec<([usize; 2], f64)>,
    waiting_names: Vec<u8>,
}

impl EdgeList {
    #[inline(always)]
    pub fn push(&mut self, [from, to]: [&[u8]; 2], weight: f64) -> Result<()> {
        let middle = self.waiting_names.len() + from.len();
        self.waiting_names.extend_from_slice(from);
        self.waiting_names.extend_from_slice(to);
        self.waiting.push(([middle, self.waiting_names.len()], weight));
        if self.waiting.len() == WAITING_EDGES_MAX {
            self.number_waiting()?;
            self.close_if_full()?;
        }
        Ok(())
    }

    /// Adds one that need have no edge.
    pub fn push_vertex(&mut self, name: &[u8]) -> Result<()> {
        self.numbers.number(name)?;
        self.close_if_full()
    }

    fn number_waiting(&mut self) -> Result<()> {
        let mut start = 0;
        self.waiting_names.extend([0; WORD_BYTES]);
        for ([middle, end], weight) in self.waiting.drain(..) {
            let from = self.numbers.number_first(&self.waiting_names[start..], middle - start)?;
            let to = self.numbers.number_first(&self.waiting_names[middle..], end - middle)?;
            self.edges.push(Edge { from, to, weight: weight.to_bits() ^ WEIGHT_MASK });
            start = end;
        }
        self.waiting_names.clear();
        Ok(())
    }

    fn close_if_full(&mut self) -> Result<()> {
        if self.numbers.count() >= BATCH_NAMES_MAX { self.close_batch() } else { Ok(()) }
    }

    /// Adds a batch of all that is not yet in one.
    pub fn close_batch(&mut self) -> Result<()> {
        self.number_waiting()?;
        let names = std::mem::take(&mut self.numbers).list(|number| number);
        self.batches.push(Batch { names, edges: std::mem::take(&mut self.edges) });
        Ok(())
    }
}
