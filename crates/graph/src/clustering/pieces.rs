//! Finds the pieces of small components, whose merging gains too little to show in a large graph's modularity.
//!
//! A community is *light* if one edge of the mean weight is reason enough to merge it with another as light.
//! A *piece* is a light community that has neighbours, and only light ones.

use anyhow::Result;

use super::block;
use super::grouping::greatest;
use super::level::{Fetch, Level};
use super::share::Share;
use crate::crew::Crew;
use crate::edges::Graph;

/// Whether any worker has a piece. Nothing may be moving. It follows only the links of light communities.
pub fn are_left(crew: &mut Crew, level: &Level, share: &Share, graph: Graph) -> Result<bool> {
    let mean_weight = graph.degree as f64 / (2 * graph.edges) as f64;
    let is_light = |total: u64| share.scale.pull(total) * (total as f64) < mean_weight;
    let vertices = Vec::from_iter(share.owners.vertices().filter(|&it| is_light(share.degree(it))));
    let labels = level.read(crew, Fetch::LABELS, vertices.iter().copied())?;
    let totals = level.read(crew, Fetch::TOTALS, labels.iter().map(|it| it.label))?;
    let members = vertices.into_iter().zip(totals).filter(|(_, it)| is_light(it.total as u64));

    let (rows, mut borders) = (members.map(|(vertex, _)| (vertex, share.links(vertex))), Vec::new());
    block::survey(crew, level, None, share, rows, Fetch::LABELS, |block, visit| {
        let (own, links) = (block.label(visit), block.labels_around(visit).zip(visit.links.clone()));
        let outer = links.filter(|&(label, link)| label != own && share.weight(link) > 0);
        borders.extend(outer.map(|(label, _)| (own, label)));
    })?;
    borders.sort_unstable();
    borders.dedup();
    let totals = level.read(crew, Fetch::TOTALS, borders.iter().map(|&(_, other)| other))?;
    let heaviest = greatest(borders.iter().zip(totals).map(|(&(own, _), it)| (own, it.total as u64)));
    let heaviest = greatest(share.owners.tell(crew, heaviest)?.into_iter().flatten());
    crew.reduce(heaviest.into_values().any(is_light), |one, other| one || other)
}
