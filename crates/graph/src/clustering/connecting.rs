//! The last step of a run, after which every community is connected by edges of some weight.
//!
//! A vertex that moves may have been all that held its community together. So each community is split into its
//! connected pieces (`splitting`), and then a vertex that is alone joins a neighbour if that gains. Neither can lower the modularity.

use std::time::Duration;

use anyhow::Result;
use farline::{Client, Completion};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::block::{self, VisitState};
use super::choosing;
use super::level::{Fetch, Level, Moves};
use super::numbering::Tally;
use super::share::Share;
use crate::crew::Crew;

/// In so many rounds, every vertex that is alone may ask to move.
const FULL_ROUNDS: u32 = 3;
const MOVES_IN_FLIGHT_MAX: usize = 4096;

/// A vertex that is alone, and would gain by joining a community.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Wish {
    vertex: u32,
    degree: u64,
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

/// Moves each of the `loners`, which are alone, to the community that suits it best, and returns how many all workers moved.
/// Every community must be connected, and labelled with one of its members.
///
/// A community's owner admits the vertices in turn, while they still gain, and none if the sole member may leave.
/// So communities stay connected.
pub fn settle_loners(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    mut loners: Vec<u32>,
    seed: u64,
) -> Result<u64> {
    let mut random = fastrand::Rng::with_seed(seed.wrapping_add(crew.rank as u64));
    let (mut moves, mut round) = (0, 0);
    loop {
        let mut wishes = wishes(crew, level, share, &loners)?;
        loners = wishes.iter().map(|wish| wish.vertex).collect();
        // Three or more whose wishes form a ring are all refused, until one of them keeps still.
        wishes.retain(|_| round < FULL_ROUNDS || random.bool());
        round += 1;
        let mut messages = vec![(loners.len(), Vec::new()); crew.size];
        wishes.iter().for_each(|&wish| messages[share.owners.owner(wish.to)].1.push(wish));
        let received = crew.exchange(messages)?;
        if received.iter().all(|&(wish_count, _)| wish_count == 0) {
            return Ok(moves);
        }

        let leaving = HashMap::from_iter(wishes.iter().map(|wish| (wish.vertex, wish.to)));
        let mut totals = HashMap::default();
        let mut granted: Vec<Wish> = received.into_iter().flat_map(|(_, wishes)| wishes).collect();
        granted.retain(|wish| {
            let total = totals.entry(wish.to).or_insert(wish.total);
            // Of two that wish to join each other, the lower is refused, and so stays.
            let stays = leaving.get(&wish.to).is_none_or(|&to| to == wish.vertex && wish.to < wish.vertex);
            let is_granted = stays && wish.gains(*total, share);
            *total += if is_granted { wish.degree } else { 0 };
            is_granted
        });
        granted.chunks(MOVES_IN_FLIGHT_MAX).try_for_each(|wishes| commit(crew.client, level, wishes))?;
        moves += crew.sum(granted.len() as u64)?;
    }
}

/// `total` is that of the community with the vertex's own number.
pub fn is_alone(share: &Share, vertex: u32, total: i64) -> bool {
    total > 0 && total as u64 == share.degree(vertex)
}

/// The wishes of those of `vertices` that are still alone.
fn wishes(crew: &mut Crew, level: &Level, share: &Share, vertices: &[u32]) -> Result<Vec<Wish>> {
    let (mut wishes, mut tally) = (Vec::new(), Tally::default());
    let rows = vertices.iter().map(|&vertex| (vertex, share.links(vertex)));
    block::visit(crew, level, share, rows, usize::MAX, Fetch::LABELS_AND_TOTALS, |block, visit| {
        let vertex = visit.vertex;
        if !block.total(vertex).is_some_and(|total| is_alone(share, vertex, total)) {
            return VisitState::Over;
        }
        block.count(visit, share, &mut tally);
        let Some(choosing::Choice { community: to, weight, .. }) =
            choosing::choose(share.scale, share.degree(vertex), &tally, 0.0, |it| block.total(it))
        else {
            return VisitState::Waiting;
        };
        let total = block.total(to).expect("the choice turned on it") as u64;
        let wish = Wish { vertex, degree: share.degree(vertex), to, weight, total };
        wishes.extend((to != vertex && wish.gains(total, share)).then_some(wish));
        VisitState::Over
    })?;
    // Blocks end in any order.
    wishes.sort_unstable_by_key(|wish| wish.vertex);
    Ok(wishes)
}

fn commit(client: &mut Client, level: &Level, wishes: &[Wish]) -> Result<()> {
    let mut moves = Moves::default();
    wishes.iter().for_each(|wish| moves.push(wish.vertex, wish.degree, wish.vertex, wish.to));
    let mut open = level.submit(client, &mut moves)?;
    while open > 0 {
        client.poll(Duration::from_millis(100));
        while let Some(Completion::Update { result, .. }) = client.next_completion() {
            let _unconditional = result?;
            open -= 1;
        }
    }
    Ok(())
}
