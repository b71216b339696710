//! Louvain's second phase: the edges between the groups of a level's vertices that are the next level's vertices.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::Result;
use foldhash::fast::FixedState;

use super::atlas::Atlas;
use super::block::{self, Block, Visit};
use super::grouping;
use super::level::{Fetch, Level};
use super::share::Share;
use crate::crew::Crew;
use crate::edges::{Edge, Edges};

/// Sums are set aside at this many, so that their table stays in the cache.
const OPEN_SUMS_MAX: usize = 14_000;

/// What one worker's vertices give.
pub struct Contracted {
    /// Of the next level.
    pub edges: Edges,
    /// The weight of the edges inside this level's communities.
    pub inside: u64,
}

/// `groups` are those of this worker's vertices, and the whole level must have its own.
pub fn contract(
    crew: &mut Crew,
    level: &Level,
    atlas: Option<&Atlas>,
    share: &Share,
    groups: &[u32],
) -> Result<Contracted> {
    let mut members = Vec::from_iter(groups.iter().copied().zip(share.owners.vertices()));
    members.sort_unstable_by_key(|&(group, vertex)| u64::from(group) << 32 | u64::from(vertex));

    // The order of the edges must follow from the seed alone.
    let mut sums = HashMap::<(u32, u32), u64, _>::with_hasher(FixedState::default());
    let (mut edges, mut inside) = (Edges::default(), 0);
    let edge = |((from, to), weight)| Edge { from, to, weight };
    let rows = members.into_iter().map(|(_, vertex)| (vertex, share.leading_links(vertex)));
    block::survey(crew, level, atlas, share, rows, Fetch::MARKS, |block, visit| {
        let own = block.marks(visit);
        let mut within = loop_weight(share, visit.vertex, &visit.links);
        inside += within;
        for (other, link) in block.marks_around(visit).zip(visit.links.clone()) {
            let weight = share.weight(link);
            inside += if other.label == own.label { weight } else { 0 };
            match other.group == own.group {
                true => within += weight,
                false => *sums.entry((own.group, other.group)).or_default() += weight,
            }
        }
        if within > 0 {
            *sums.entry((own.group, own.group)).or_default() += within;
        }
        if sums.len() > OPEN_SUMS_MAX {
            edges.extend(sums.drain().map(edge));
        }
    })?;
    edges.extend(sums.into_iter().map(edge));
    crew.lap("summing the edges");
    let ends = grouping::coarse_vertices(crew, level, edges.ends_mut().map(|end| *end).collect())?;
    edges.ends_mut().zip(ends).for_each(|(end, vertex)| *end = vertex);
    crew.lap("numbering their ends");
    Ok(Contracted { edges, inside })
}

/// The weight of this worker's edges that lie inside communities. `also` sees each visit, which follows leading links.
pub fn weigh_inside(
    crew: &mut Crew,
    level: &Level,
    atlas: Option<&Atlas>,
    share: &Share,
    mut also: impl FnMut(&Block, &Visit),
) -> Result<u64> {
    let mut inside = 0;
    let rows = share.owners.vertices().map(|vertex| (vertex, share.leading_links(vertex)));
    block::survey(crew, level, atlas, share, rows, Fetch::LABELS, |block, visit| {
        inside += block.weigh(visit, share).0;
        inside += loop_weight(share, visit.vertex, &visit.links);
        also(block, visit);
    })?;
    crew.lap("weighing the inner edges");
    Ok(inside)
}

/// A long row takes several visits, and its loop counts in the first.
fn loop_weight(share: &Share, vertex: u32, links: &Range<usize>) -> u64 {
    if links.start == share.links(vertex).start { share.loop_weight(vertex) } else { 0 }
}
