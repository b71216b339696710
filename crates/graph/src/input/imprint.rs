//! What a graph is, whatever numbers its vertices were given: their names, each with its degree. By this a run that
//! another release has begun tells whether its files are still read as the graph that it has stored.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::kept;
use super::names::NameList;
use crate::clustering::dealing::Packing;
use crate::clustering::owners::Owners;
use crate::clustering::state::State;
use crate::crew::Crew;
use crate::edges::{Edges, Graph};

/// Sums over the vertices.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Imprint {
    names: u64,
    /// Each is multiplied by 32 bits of the name's hash.
    degrees: u128,
}

impl Imprint {
    fn of(name: &[u8], degree: u64) -> Self {
        let hash = XxHash3_64::oneshot(name);
        Self { names: hash, degrees: u128::from(hash >> 32) * u128::from(degree) }
    }

    fn merge(self, other: Self) -> Self {
        Self { names: self.names.wrapping_add(other.names), degrees: self.degrees + other.degrees }
    }

    /// Each worker brings any edges, and the names of the vertices from `first_named` on.
    pub fn of_edges(crew: &mut Crew, edges: Edges, first_named: u32, names: &NameList) -> Result<Self> {
        let firsts = crew.gather(first_named)?;
        let mut degrees = vec![std::collections::HashMap::<u32, u64>::new(); crew.size];
        for bundle in edges.bundles {
            for (end, weight) in bundle.edges().flat_map(|it| [(it.from, it.weight), (it.to, it.weight)]) {
                *degrees[firsts.partition_point(|&first| first <= end) - 1].entry(end).or_default() += weight;
            }
        }
        let mut own = vec![0; names.count()];
        for (vertex, degree) in crew.exchange(degrees)?.into_iter().flatten() {
            own[(vertex - first_named) as usize] += degree;
        }
        let own = names.iter().zip(own).map(|(name, degree)| Self::of(name, degree));
        crew.reduce(own.fold(Self::default(), Self::merge), Self::merge)
    }

    pub fn of_stored(crew: &mut Crew, state: &State) -> Result<Self> {
        let (level, mut own) = (state.levels[0], Self::default());
        let (owners, packing) = (
            Owners::new(level.shape, &crew.holders, crew.rank),
            Packing::new(level.shape, state.graph.is_weighted),
        );
        let mut degrees = vec![Vec::new(); level.shape.partitions()];
        for &partition in &owners.own {
            degrees[partition] = vec![0; level.shape.range(partition).len()];
            let pile = packing.pile(partition, crew.group.withdraw(crew.client, level.depot, partition)?);
            pile.links().for_each(|link| degrees[partition][link.row] += link.weight);
        }
        kept::names(crew, &owners, |vertex, name| {
            let (partition, row) = level.shape.locate(vertex);
            own = own.merge(Self::of(name, degrees[partition][row]));
            Ok(())
        })?;
        crew.reduce(own, Self::merge)
    }

    /// Weights that `are_scaled` depend on the order in which they were summed, by up to one each.
    pub fn matches(self, other: Self, graph: Graph, are_scaled: bool) -> bool {
        let slack = if are_scaled { u128::from(4 * graph.edges) << 32 } else { 0 };
        self.names == other.names && self.degrees.abs_diff(other.degrees) <= slack
    }
}
