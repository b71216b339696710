//! Louvain's second phase: the edges between the groups of a level's vertices that are the next level's vertices.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::Result;
use foldhash::fast::FixedState;

use super::block::{self, Block, Visit};
use super::grouping;
use super::level::{Fetch, Level};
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

/// `coarse` has the next level's vertex for each of this worker's, and the whole level must have its groups.
///
/// With `only`, it finds just the edges with an end in those partitions of the next level, and reads no more than they need.
pub fn contract(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    coarse: &[u32],
    only: Option<(Shape, &[bool])>,
) -> Result<Contracted> {
    let only = only.filter(|(_, wanted)| wanted.contains(&false));
    let is_wanted = |coarse| only.is_none_or(|(shape, wanted)| wanted[shape.locate(coarse).0]);
    let members = coarse.iter().copied().zip(share.owners.vertices());
    let mut members = Vec::from_iter(members.filter(|&(coarse, _)| is_wanted(coarse)));
    members.sort_unstable_by_key(|&(coarse, vertex)| u64::from(coarse) << 32 | u64::from(vertex));
    let links = |vertex| if only.is_some() { share.links(vertex) } else { share.leading_links(vertex) };

    // But for the loops, their far ends are still groups.
    let ([mut loops, mut leading, mut trailing], mut inside) = (<[Sums; 3]>::default(), 0);
    let rows = members.into_iter().map(|(_, vertex)| (vertex, links(vertex)));
    block::survey(crew, level, share, rows, Fetch::MARKS, |block, visit| {
        let (own, from) = (block.marks(visit), coarse[share.row(visit.vertex)]);
        let first_trailing = share.leading_links(visit.vertex).end;
        let mut within = loop_weight(share, visit.vertex, &visit.links);
        inside += within;
        for (other, link) in block.marks_around(visit).zip(visit.links.clone()) {
            let (weight, leads) = (share.weight(link), link < first_trailing);
            inside += if leads && other.label == own.label { weight } else { 0 };
            match (other.group == own.group, leads) {
                (true, true) => within += weight,
                (true, false) => {}
                (false, true) => leading.add(from, other.group, weight),
                (false, false) => trailing.add(from, other.group, weight),
            }
        }
        if within > 0 {
            loops.add(from, from, within);
        }
    })?;

    let mut edges = loops.finish();
    for (found, leads) in [(leading.finish(), true), (trailing.finish(), false)] {
        let ends = grouping::coarse_vertices(crew, level, found.iter().map(|edge| edge.to).collect())?;
        let found = found.iter().zip(ends).map(|(edge, to)| Edge { to, ..edge });
        // An edge that is wanted at both ends is found at both.
        edges.extend(found.filter(|edge| leads || !is_wanted(edge.to)));
    }
    Ok(Contracted { edges, inside })
}

/// Sums the weights of repeated edges, if they come soon after each other.
#[derive(Default)]
struct Sums {
    /// The order of the edges must follow from the seed alone.
    open: HashMap<(u32, u32), u64, FixedState>,
    edges: Edges,
}

impl Sums {
    #[inline]
    fn add(&mut self, from: u32, to: u32, weight: u64) {
        *self.open.entry((from, to)).or_default() += weight;
        if self.open.len() > OPEN_SUMS_MAX {
            self.set_aside();
        }
    }

    fn set_aside(&mut self) {
        self.edges.extend(self.open.drain().map(|((from, to), weight)| Edge { from, to, weight }));
    }

    fn finish(mut self) -> Edges {
        self.set_aside();
        self.edges
    }
}

/// The weight of this worker's edges that lie inside communities. `also` sees each visit, which follows leading links.
pub fn weigh_inside(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    mut also: impl FnMut(&Block, &Visit),
) -> Result<u64> {
    let mut inside = 0;
    let rows = share.owners.vertices().map(|vertex| (vertex, share.leading_links(vertex)));
    block::survey(crew, level, share, rows, Fetch::LABELS, |block, visit| {
        inside += block.weigh(visit, share).0;
        inside += loop_weight(share, visit.vertex, &visit.links);
        also(block, visit);
    })?;
    Ok(inside)
}

/// A long row takes several visits, and its loop counts in the first.
fn loop_weight(share: &Share, vertex: u32, links: &Range<usize>) -> u64 {
    if links.start == share.links(vertex).start { share.loop_weight(vertex) } else { 0 }
}
