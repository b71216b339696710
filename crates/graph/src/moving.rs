//! Louvain's first phase: sweep over a level, moving each vertex to the community that suits it
//! best, until that gains too little.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::block::{self, Block, Visit, VisitState};
use crate::crew::Crew;
use crate::level::Level;
use crate::numbering::Tally;
use crate::share::Share;

/// A sweep that adds less than this to the modularity is the level's last, and a level
/// that does is the top one.
pub const GAIN_MIN: f64 = 3e-4;
const SWEEPS_MAX: usize = 32;
/// When several workers share a level, each has one in this many of its vertices in flight.
const STEPS_PER_SWEEP: usize = 8;
/// In the sweeps before this one nearly every vertex moves again, and rightly.
const FIRST_GUARDED_SWEEP: usize = 3;
/// A level that starts from the labels above may have nothing left to gain, so its first sweep
/// visits only one vertex in this many, though no fewer than the least for each worker.
const SAMPLED_ONE_IN: usize = 16;
const SAMPLE_MIN: usize = 4096;
/// The two ways in which a vertex is called to the next sweep.
const CALL_UNLESS_FIRM: u64 = 1;
const CALL_ALWAYS: u64 = 2;
const CALLS_PER_WORD: u32 = 32;

/// Where a level's labels come from.
#[derive(Clone, Copy, PartialEq)]
pub enum Start {
    Alone,
    Inherited,
}

/// What one sweep did.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sweep {
    pub visits: u64,
    pub moves: u64,
    /// In modularity, as each vertex reckoned it when it chose to move.
    pub gain: f64,
}

/// Sweeps until the level settles, telling `swept` what all the workers did in each sweep.
/// With `in_turn`, a level's only owner has no two blocks under way at once.
pub fn settle(
    group: &mut Crew,
    level: &mut Level,
    share: &Share,
    start: Start,
    in_turn: bool,
    mut swept: impl FnMut(Sweep) -> Result<()>,
) -> Result<()> {
    let steps = if share.owners.count == 1 { 1 } else { STEPS_PER_SWEEP };
    let at_once_max = if in_turn && share.owners.count == 1 { block::IN_TURN_MAX } else { usize::MAX };
    let at_once = share.vertices.len().div_ceil(steps).min(at_once_max);
    let mut awake: Vec<u32> = share.vertices.clone().collect();
    let mut mover = Mover::new(share);
    // The same in every worker, so that all agree on when to stop.
    let mut visited_share = 1.0;
    if start == Start::Inherited {
        let length = share.owners.range_length as usize;
        visited_share = ((length / SAMPLED_ONE_IN).max(SAMPLE_MIN) as f64 / length as f64).min(1.0);
        fastrand::shuffle(&mut awake);
        let sample = (awake.len() as f64 * visited_share) as usize;
        awake.drain(sample..).for_each(|vertex| mover.wake(vertex, CALL_ALWAYS));
    }
    for number in 0..SWEEPS_MAX {
        mover.order(&mut awake);
        mover.guarded = share.owners.count > 1 && number >= FIRST_GUARDED_SWEEP;
        let vertices = awake.iter().map(|&vertex| (vertex, share.links(vertex)));
        block::visit(&mut group.client, level, share, vertices, at_once, |level, block, visit| {
            mover.visit(level, block, visit)
        })?;
        let sweep;
        (sweep, awake) = mover.end_sweep(group)?;
        swept(sweep)?;
        if sweep.gain < GAIN_MIN * std::mem::replace(&mut visited_share, 1.0) {
            break;
        }
    }
    Ok(())
}

/// One worker's decisions on one level.
struct Mover<'a> {
    share: &'a Share,
    tally: Tally,
    sweep: Sweep,
    guarded: bool,
    /// By row: whether the vertex moved on its last visit.
    restless: Vec<bool>,
    /// By row: a hash of where the last visit left the vertex. It sets the order of visits, no more.
    turns: Vec<u16>,
    salt: u64,
    /// By row: whether most of the vertex's links led into its community at its last visit. Then only
    /// a neighbour that leaves that community can make another the heavier.
    firm: Vec<bool>,
    /// Two bits for each vertex of the level: its calls to the next sweep.
    woken: Vec<u64>,
}

impl<'a> Mover<'a> {
    fn new(share: &'a Share) -> Self {
        Self {
            share,
            tally: Tally::default(),
            sweep: Sweep::default(),
            guarded: false,
            restless: vec![false; share.vertices.len()],
            turns: vec![0; share.vertices.len()],
            salt: fastrand::u64(..) | 1,
            firm: vec![false; share.vertices.len()],
            woken: vec![0; share.owners.vertices.div_ceil(CALLS_PER_WORD) as usize],
        }
    }

    /// Members of a community share neighbours, so a block that holds them reads fewer records.
    /// Each worker takes the communities in an order of its own, or all would be in one at once.
    fn order(&self, vertices: &mut [u32]) {
        fastrand::shuffle(vertices);
        vertices.sort_by_cached_key(|&vertex| self.turns[self.share.row(vertex)]);
    }

    fn visit(&mut self, level: &Level, block: &mut Block, visit: &Visit) -> VisitState {
        block.count(visit, self.share, &mut self.tally);
        let Some((to, gain)) = choose(self.share, &self.tally, block, visit) else {
            return VisitState::Waiting;
        };
        let (from, row) = (block.label(visit), self.share.row(visit.vertex));
        self.sweep.visits += 1;
        self.sweep.gain += gain;
        self.turns[row] = (u64::from(to).wrapping_mul(self.salt) >> 48) as u16;
        let (inside, all) = self.tally.sums().fold((0, 0), |(inside, all), (community, weight)| {
            (if community == to { weight } else { inside }, all + weight)
        });
        self.firm[row] = 2 * inside > all;
        let restless = std::mem::take(&mut self.restless[row]);
        // Two neighbours on different workers can each join the other's community at once, for
        // ever. Of two such moves one goes to a higher number, and that one waits a sweep.
        if self.guarded && restless && to > from {
            self.wake(visit.vertex, CALL_ALWAYS);
        } else if to != from {
            block.commit_move(level, visit, self.share.degree(visit.vertex), to);
            self.sweep.moves += 1;
            self.restless[row] = true;
            // A neighbour in the new community has only more reason to stay.
            let around = block.labels_around(visit).zip(self.share.neighbours(visit.links.clone()));
            for (label, &neighbour) in around {
                self.wake(
                    neighbour,
                    u64::from(label != to) * CALL_UNLESS_FIRM + u64::from(label == from) * CALL_ALWAYS,
                );
            }
        }
        VisitState::Over
    }

    fn wake(&mut self, vertex: u32, calls: u64) {
        self.woken[(vertex / CALLS_PER_WORD) as usize] |= calls << (vertex % CALLS_PER_WORD * 2);
    }

    /// Waits for the others. Returns what all did, and this worker's vertices for the next sweep.
    fn end_sweep(&mut self, group: &mut Crew) -> Result<(Sweep, Vec<u32>)> {
        let own = std::mem::take(&mut self.sweep);
        let words = |vertices: Range<u32>| {
            (vertices.start / CALLS_PER_WORD) as usize..vertices.end.div_ceil(CALLS_PER_WORD) as usize
        };
        let message = |worker| (own, self.woken[words(self.share.owners.range(worker))].to_vec());
        let messages = (0..group.size).map(message).collect();
        self.woken.fill(0);

        let (mut all, own_words) = (Sweep::default(), words(self.share.vertices.clone()));
        let mut woken = vec![0; own_words.len()];
        // Every worker adds the gains in the same order, so all agree on when to stop.
        for (sweep, bits) in group.exchange(messages)? {
            all.visits += sweep.visits;
            all.moves += sweep.moves;
            all.gain += sweep.gain;
            woken.iter_mut().zip(bits).for_each(|(word, bits)| *word |= bits);
        }
        let is_woken = |&vertex: &u32| {
            let calls =
                woken[(vertex / CALLS_PER_WORD) as usize - own_words.start] >> (vertex % CALLS_PER_WORD * 2);
            calls & CALL_ALWAYS != 0 || (calls & CALL_UNLESS_FIRM != 0 && !self.firm[self.share.row(vertex)])
        };
        Ok((all, self.share.vertices.clone().filter(is_woken).collect()))
    }
}

/// The tallied community that adds most to the modularity, and how much; the vertex's own if
/// none is better. If that turns on totals that have not been read, it asks for them instead.
///
/// A community's score is at most the weight to it, so the lighter ones seldom need a total.
pub fn choose(share: &Share, tally: &Tally, block: &mut Block, visit: &Visit) -> Option<(u32, f64)> {
    let degree = share.degree(visit.vertex);
    let pull = degree as f64 / share.graph_degree as f64;
    let score = |weight: u64, total: i64| weight as f64 - pull * total as f64;
    let mut others = tally.sums();
    let (own, own_weight) = others.next().expect("the vertex's own is counted first");
    let heaviest = others.clone().map(|(_, weight)| weight).fold(own_weight, u64::max);

    let Some(own_total) = block.total(own) else {
        others.filter(|other| other.1 == heaviest).for_each(|(community, _)| _ = block.total(community));
        return None;
    };
    let staying = score(own_weight, own_total - degree as i64);
    let (mut best, mut best_score, mut complete) = (own, staying, true);
    for weights in [heaviest..heaviest + 1, 0..heaviest] {
        for (community, weight) in others.clone() {
            if weights.contains(&weight) && weight as f64 > best_score {
                match block.total(community).map(|total| score(weight, total)) {
                    Some(score) if score > best_score => (best, best_score) = (community, score),
                    Some(_) => {}
                    None => complete = false,
                }
            }
        }
        if !complete {
            return None;
        }
        if best_score >= heaviest as f64 - 1.0 {
            break;
        }
    }
    Some((best, 2.0 * (best_score - staying) / share.graph_degree as f64))
}
