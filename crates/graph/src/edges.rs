//! Edges in bulk, as they are held between their source and the rows that are built from them.

use serde::{Deserialize, Serialize};

/// So many edges are freed at a time.
const BUNDLE_EDGES: usize = 16_384;

/// An edge has no direction. A loop counts twice in a degree.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Edge {
    pub from: u32,
    pub to: u32,
    pub weight: u64,
}

/// What every worker knows of the whole graph.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Graph {
    pub vertices: u32,
    /// Repeats included.
    pub edges: u64,
    /// The sum of all degrees.
    pub degree: u64,
    /// Whether some edge has a weight other than one.
    pub is_weighted: bool,
}

/// Some edges.
#[derive(Debug, Default)]
pub struct Bundle {
    ends: Vec<[u32; 2]>,
    /// Those beyond its end are one.
    weights: Vec<u64>,
}

impl Bundle {
    pub fn edges(&self) -> impl Iterator<Item = Edge> {
        let weight = |index| self.weights.get(index).copied().unwrap_or(1);
        self.ends.iter().enumerate().map(move |(index, &[from, to])| Edge { from, to, weight: weight(index) })
    }
}

/// Any number of edges.
#[derive(Debug, Default)]
pub struct Edges {
    pub bundles: Vec<Bundle>,
}

impl Edges {
    #[inline]
    pub fn push(&mut self, Edge { from, to, weight }: Edge) {
        if self.bundles.last().is_none_or(|bundle| bundle.ends.len() == BUNDLE_EDGES) {
            self.bundles.push(Bundle { ends: Vec::with_capacity(BUNDLE_EDGES), weights: Vec::new() });
        }
        let Bundle { ends, weights } = self.bundles.last_mut().expect("there is one with room");
        if weight != 1 {
            weights.resize(ends.len(), 1);
            weights.push(weight);
        }
        ends.push([from, to]);
    }

    /// Both of each edge.
    pub fn ends_mut(&mut self) -> impl Iterator<Item = &mut u32> {
        self.bundles.iter_mut().flat_map(|bundle| bundle.ends.as_flattened_mut())
    }

    pub fn count(&self) -> u64 {
        self.bundles.iter().map(|bundle| bundle.ends.len() as u64).sum()
    }
}

impl Extend<Edge> for Edges {
    fn extend<Source: IntoIterator<Item = Edge>>(&mut self, edges: Source) {
        edges.into_iter().for_each(|edge| self.push(edge));
    }
}
