//! Leiden's refinement, which cuts each community into connected *cells*. Those become the next level's vertices, so
//! that a part of a community can still leave it there.
//!
//! The cells have a table of their own, in which a vertex's label is its cell, and its group is its community.
//! Every vertex begins alone, and one that is still alone at its visit joins the best cell in its community.

use anyhow::Result;

use super::block::{self, AtOnce, Bias, VisitState};
use super::level::{Entry, Fetch, Level, Marks};
use super::moving::Pace;
use super::share::Share;
use crate::crew::Crew;

/// A cell would fall apart if its only member left just as another joined. So where visits miss each other's moves,
/// vertices are visited in rounds, and none counts its link to one that may be leaving in the same round.
const ROUNDS: u64 = 8;

/// Fills `cells`. `entries` are this worker's, with the labels of the communities.
pub fn refine(crew: &mut Crew, cells: &Level, share: &Share, entries: &[Entry], pace: Pace) -> Result<()> {
    let alone = |(vertex, entry): (u32, &Entry)| {
        (vertex, Entry { group: entry.label, ..Entry::alone(share, vertex) })
    };
    cells.write(crew, Fetch::MARKS_AND_TOTALS, share.owners.vertices().zip(entries).map(alone))?;
    crew.barrier()?;

    let rounds = if pace.may_collide(share) { ROUNDS } else { 1 };
    let round_of = |vertex: u32| (u64::from(vertex).wrapping_mul(pace.seed | 1) >> 32) % rounds;
    let mut vertices = Vec::from_iter(share.owners.vertices());
    fastrand::Rng::with_seed(pace.seed).shuffle(&mut vertices);
    vertices.sort_by_cached_key(|&vertex| entries[share.row(vertex)].label);
    let at_once = if rounds == 1 { AtOnce::InTurn(usize::MAX) } else { AtOnce::ANY };
    for round in 0..rounds {
        let due = vertices.iter().filter(|&&vertex| round_of(vertex) == round);
        block::visit(
            crew,
            cells,
            share,
            due.map(|&it| (it, share.links(it))),
            at_once,
            Fetch::MARKS_AND_TOTALS,
            |block, visit| {
                let (vertex, degree) = (visit.vertex, share.degree(visit.vertex));
                if block.own_total(visit) != Some(degree as i64) {
                    return VisitState::Over;
                }
                let community = block.marks(visit).group;
                let counts = |neighbour, other: Marks| {
                    let may_leave = rounds > 1 && other.label == neighbour && round_of(neighbour) == round;
                    other.group == community && !may_leave
                };
                match block.choose(visit, share, Bias::NONE, counts) {
                    None => return VisitState::Waiting,
                    Some(best) if best.community != vertex => {
                        block.commit_move(visit, degree, best.community)
                    }
                    Some(_) => {}
                }
                VisitState::Over
            },
        )?;
        crew.barrier()?;
    }
    Ok(())
}
