//! The last step of a run, after which every community is connected by edges of some weight.
//!
//! A vertex that moves may have been all that held its community together. So each community is split into its
//! connected pieces (`splitting`), and then a vertex that is alone joins a neighbour if that gains. Neither can lower the modularity.

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::block::{self, AtOnce, Bias, VisitState};
use super::choosing::Choice;
use super::level::{Fetch, Level};
use super::share::Share;
use crate::crew::Crew;

/// In so many rounds, every vertex that is alone may ask to move.
const FULL_ROUNDS: u32 = 3;

/// A vertex that is alone, and would gain by joining a community.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Wish {
    vertex: u32,
    degree: u64,
    from: u32,
    to: u32,
    /// Of the vertex's links into that community.
    weight: u64,
    /// The community's, before any wish of this round is granted.
    total: u64,
}

impl Wish {
    fn gains(&self, total: u64, share: &Share) -> bool {
        self.weight as f64 * share.scale.graph_degree
            > share.scale.resolution * self.degree as f64 * total as f64
    }
}

/// Moves each of the `loners` that is alone to the community that suits it best. Every community must be connected.
/// Returns how many all workers moved, and this worker's part of the weight that has come to lie inside communities.
///
/// A community's owner admits the vertices in turn, while they still gain, and none if the sole member may leave.
/// So communities stay connected.
pub fn settle_loners(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    mut loners: Vec<u32>,
    seed: u64,
) -> Result<(u64, u64)> {
    let mut random = fastrand::Rng::with_seed(seed.wrapping_add(crew.rank as u64));
    let (mut moves, mut round, mut movers) = (0, 0, Vec::new());
    loners.retain(|&vertex| !share.links(vertex).is_empty());
    loop {
        let mut wishes = wishes(crew, level, share, &loners)?;
        loners = wishes.iter().map(|wish| wish.vertex).collect();
        if round == 0 {
            movers.clone_from(&loners);
        }
        // Three or more whose wishes form a ring are all refused, until one of them keeps still.
        wishes.retain(|_| round < FULL_ROUNDS || random.bool());
        round += 1;
        let mut messages = vec![(loners.len(), Vec::new(), Vec::new()); crew.size];
        for wish in wishes {
            messages[share.owners.owner(wish.to)].1.push(wish);
            messages[share.owners.owner(wish.from)].2.push((wish.from, wish.to));
        }
        let received = crew.exchange(messages)?;
        let wish_count = received.iter().map(|&(count, ..)| count as u64).sum::<u64>();
        if wish_count == 0 {
            break;
        }

        let leaving = HashMap::from_iter(received.iter().flat_map(|(.., leaving)| leaving.iter().copied()));
        let mut totals = HashMap::default();
        let mut granted: Vec<Wish> = received.into_iter().flat_map(|(_, wishes, _)| wishes).collect();
        granted.retain(|wish| {
            let total = totals.entry(wish.to).or_insert(wish.total);
            // Of two that wish to join each other, the lower is refused, and so stays.
            let stays = leaving.get(&wish.to).is_none_or(|&to| to == wish.from && wish.to < wish.from);
            let is_granted = stays && wish.gains(*total, share);
            *total += if is_granted { wish.degree } else { 0 };
            is_granted
        });
        level.commit(crew, granted.iter().map(|wish| (wish.vertex, wish.degree, wish.from, wish.to)))?;
        let granted_count = crew.sum(granted.len() as u64)?;
        moves += granted_count;
        if granted_count == wish_count {
            break;
        }
    }
    Ok((moves, if moves > 0 { weigh_around(crew, level, share, &movers)? } else { 0 }))
}

/// This worker's part of the weight of the inner edges that have an end among any worker's `vertices`.
fn weigh_around(crew: &mut Crew, level: &Level, share: &Share, vertices: &[u32]) -> Result<u64> {
    let (mut inside, mut trailing) = (0, Vec::new());
    let rows = vertices.iter().map(|&vertex| (vertex, share.links(vertex)));
    block::survey(crew, level, None, share, rows, Fetch::LABELS, |block, visit| {
        for (link, neighbour) in block.inner_links(visit, share) {
            match share.leading_links(visit.vertex).contains(&link) {
                true => inside += share.weight(link),
                false => trailing.push((neighbour, share.weight(link))),
            }
        }
    })?;
    // An edge counts at the end from which it leads.
    let (told, counted) = (share.owners.tell(crew, trailing)?, HashSet::from_iter(vertices));
    Ok(inside + told.iter().flatten().filter(|(end, _)| !counted.contains(end)).map(|it| it.1).sum::<u64>())
}

/// The wishes of those of `vertices` that are still alone.
fn wishes(crew: &mut Crew, level: &Level, share: &Share, vertices: &[u32]) -> Result<Vec<Wish>> {
    let mut wishes = Vec::new();
    let rows = vertices.iter().map(|&vertex| (vertex, share.links(vertex)));
    block::visit(crew, level, share, rows, AtOnce::ANY, Fetch::LABELS, |block, visit| {
        let (vertex, from) = (visit.vertex, block.label(visit));
        let Some(own_total) = block.own_total(visit) else { return VisitState::Waiting };
        if own_total == 0 || own_total as u64 != share.degree(vertex) {
            return VisitState::Over;
        }
        let Some(Choice { community: to, weight, .. }) = block.choose(visit, share, Bias::NONE, |_, _| true)
        else {
            return VisitState::Waiting;
        };
        let total = block.total(to) as u64;
        let wish = Wish { vertex, degree: share.degree(vertex), from, to, weight, total };
        wishes.extend((to != from && wish.gains(total, share)).then_some(wish));
        VisitState::Over
    })?;
    // Blocks end in any order.
    wishes.sort_unstable_by_key(|wish| wish.vertex);
    Ok(wishes)
}
