//! Louvain's second phase: the edges between the groups of a level's vertices that are the next level's vertices.

use std::ops::Range;

use anyhow::Result;
use foldhash::fast::FixedState;

use super::block;
use super::level::{Entry, Fetch, Level};
use super::owners::Shape;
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

/// `entries` are this worker's, and the whole level must have its coarse numbers. Unless it `has_cells`, those are its communities'.
///
/// With `only`, it finds just the edges with an end in those partitions of the next level, and reads no more than they need.
pub fn contract(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    entries: &[Entry],
    has_cells: bool,
    only: Option<(Shape, &[bool])>,
) -> Result<Contracted> {
    let only = only.filter(|(_, wanted)| wanted.contains(&false));
    let is_wanted = |coarse| only.is_none_or(|(shape, wanted)| wanted[shape.locate(coarse).0]);
    let members = entries.iter().map(|entry| entry.coarse).zip(share.owners.vertices());
    let mut members = Vec::from_iter(members.filter(|&(coarse, _)| is_wanted(coarse)));
    members.sort_unstable_by_key(|&(coarse, vertex)| u64::from(coarse) << 32 | u64::from(vertex));
    let links = |vertex| if only.is_some() { share.links(vertex) } else { share.leading_links(vertex) };

    // The order of the edges must follow from the seed alone.
    let mut sums = std::collections::HashMap::<(u32, u32), u64, _>::with_hasher(FixedState::default());
    let (mut edges, mut inside) = (Edges::default(), 0);
    let edge = |((from, to), weight)| Edge { from, to, weight };
    let rows = members.into_iter().map(|(_, vertex)| (vertex, links(vertex)));
    block::survey(crew, level, share, rows, Fetch { label: has_cells, ..Fetch::COARSE }, |block, visit| {
        let (own, leading) = (block.marks(visit), share.leading_links(visit.vertex));
        let mut within = loop_weight(share, visit.vertex, &visit.links);
        inside += within;
        for (other, link) in block.marks_around(visit).zip(visit.links.clone()) {
            if link < leading.end || !is_wanted(other.coarse) {
                let weight = share.weight(link);
                let is_inside = if has_cells { other.label == own.label } else { other.coarse == own.coarse };
                inside += if is_inside { weight } else { 0 };
                match other.coarse == own.coarse {
                    true => within += weight,
                    false => *sums.entry((own.coarse, other.coarse)).or_default() += weight,
                }
            }
        }
        *sums.entry((own.coarse, own.coarse)).or_default() += within;
        if sums.len() > OPEN_SUMS_MAX {
            edges.extend(sums.drain().map(edge));
        }
    })?;
    edges.extend(sums.into_iter().map(edge));
    Ok(Contracted { edges, inside })
}

/// The weight of this worker's edges that lie inside communities.
pub fn weigh_inside(crew: &mut Crew, level: &Level, share: &Share) -> Result<u64> {
    let mut inside = 0;
    let rows = share.owners.vertices().map(|vertex| (vertex, share.leading_links(vertex)));
    block::survey(crew, level, share, rows, Fetch::LABELS, |block, visit| {
        inside += block.weigh(visit, share).0;
        inside += loop_weight(share, visit.vertex, &visit.links);
    })?;
    Ok(inside)
}

/// A long row takes several visits, and its loop counts in the first.
fn loop_weight(share: &Share, vertex: u32, links: &Range<usize>) -> u64 {
    if links.start == share.links(vertex).start { share.loop_weight(vertex) } else { 0 }
}
