//! Louvain's first phase: sweep over a level, moving each vertex to the community that suits it
//! best, until that gains too little.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::block::{self, Block, Place, Tally, Visit};
use super::group::Group;
use super::level::Level;
use super::share::Share;

/// A sweep that adds less than this to the modularity is the level's last, and a level
/// that does is the top one.
pub const LEAST_GAIN: f64 = 3e-4;
const MOST_SWEEPS: usize = 32;
/// When several workers share a level, each has one in this many of its vertices in flight.
const STEPS_PER_SWEEP: usize = 8;
/// In the sweeps before this one nearly every vertex moves again, and rightly.
const FIRST_GUARDED_SWEEP: usize = 3;

/// What one sweep did.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sweep {
    pub visits: u64,
    pub moves: u64,
    /// In modularity, as each vertex reckoned it when it chose to move.
    pub gain: f64,
}

/// Sweeps until the level settles, telling `swept` what all the workers did in each sweep.
pub fn settle(
    group: &mut Group,
    level: &mut Level,
    share: &Share,
    mut swept: impl FnMut(Sweep) -> Result<()>,
) -> Result<()> {
    let steps = if share.owners.count == 1 { 1 } else { STEPS_PER_SWEEP };
    let at_once = share.vertices.len().div_ceil(steps);
    let mut awake: Vec<u32> = share.vertices.clone().collect();
    let mut mover = Mover::new(share);
    for number in 0..MOST_SWEEPS {
        fastrand::shuffle(&mut awake);
        mover.guarded = share.owners.count > 1 && number >= FIRST_GUARDED_SWEEP;
        block::visit(&mut group.client, level, share, awake, at_once, |level, block, visit| {
            mover.visit(level, block, &visit);
        })?;
        let sweep;
        (sweep, awake) = mover.end_sweep(group)?;
        swept(sweep)?;
        if sweep.gain < LEAST_GAIN {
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
    /// By owner, a bit for each of its vertices: those to visit in the next sweep.
    woken: Vec<Vec<u64>>,
}

impl<'a> Mover<'a> {
    fn new(share: &'a Share) -> Self {
        Self {
            share,
            tally: Tally::default(),
            sweep: Sweep::default(),
            guarded: false,
            restless: vec![false; share.vertices.len()],
            woken: vec![Vec::new(); share.owners.count],
        }
    }

    fn visit(&mut self, level: &Level, block: &mut Block, visit: &Visit) {
        self.sweep.visits += 1;
        let restless = std::mem::take(&mut self.restless[self.share.row(visit.vertex)]);
        let Some((new, gain)) = self.best_move(block, visit) else { return };
        let old = block.communities[visit.place as usize];
        let (from, to) = (block.ids[old as usize], block.ids[new as usize]);
        self.sweep.gain += gain;
        // Two neighbours on different workers can each join the other's community at once, for
        // ever. Of two such moves one goes to a higher number, and that one waits a sweep.
        if self.guarded && restless && to > from {
            return self.wake(visit.vertex);
        }

        let degree = self.share.degree(visit.vertex);
        block.moves.push(level.movement(visit.vertex, degree, from, to));
        // The block's later visits see this move.
        block.communities[visit.place as usize] = new;
        block.entries[old as usize].total -= degree as i64;
        block.entries[new as usize].total += degree as i64;
        self.sweep.moves += 1;
        self.restless[self.share.row(visit.vertex)] = true;
        // A neighbour in the new community has only more reason to stay.
        for (&place, &neighbour) in visit.neighbours.iter().zip(self.share.neighbours(visit.vertex)) {
            if block.communities[place as usize] != new {
                self.wake(neighbour);
            }
        }
    }

    /// The community that adds most to the modularity, and how much, unless staying is as good.
    fn best_move(&mut self, block: &Block, visit: &Visit) -> Option<(Place, f64)> {
        let share = self.share;
        let degree = share.degree(visit.vertex);
        let pull = degree as f64 / share.graph_degree as f64;
        let score = |weight: u64, total: i64| weight as f64 - pull * total as f64;
        let total = |community: Place| block.entries[community as usize].total;

        let (&(own, own_weight), others) = self.tally.count(block, visit, share).split_first()?;
        let own_loop = share.neighbours(visit.vertex).binary_search(&visit.vertex);
        let loop_weight = own_loop.map_or(0, |index| share.weights(visit.vertex)[index]);
        let staying = score(own_weight - loop_weight, total(own) - degree as i64);
        let scores = others.iter().map(|&(community, weight)| (community, score(weight, total(community))));
        let (best, moving) = scores.max_by(|one, other| one.1.total_cmp(&other.1))?;
        (moving > staying).then(|| (best, 2.0 * (moving - staying) / share.graph_degree as f64))
    }

    fn wake(&mut self, vertex: u32) {
        let owners = self.share.owners;
        let (bits, row) = (&mut self.woken[owners.owner(vertex)], (vertex % owners.range_length) as usize);
        if bits.is_empty() {
            bits.resize((owners.range_length as usize).div_ceil(64), 0);
        }
        bits[row / 64] |= 1 << (row % 64);
    }

    /// Waits for the others. Returns what all did, and this worker's vertices for the next sweep.
    fn end_sweep(&mut self, group: &mut Group) -> Result<(Sweep, Vec<u32>)> {
        let own = std::mem::take(&mut self.sweep);
        let mut messages: Vec<_> = self.woken.iter_mut().map(|bits| (own, std::mem::take(bits))).collect();
        messages.resize(group.size, (own, Vec::new()));

        let mut all = Sweep::default();
        let mut woken = vec![0; self.share.vertices.len().div_ceil(64)];
        // Every worker adds the gains in the same order, so all agree on when to stop.
        for (sweep, bits) in group.exchange(messages)? {
            all.visits += sweep.visits;
            all.moves += sweep.moves;
            all.gain += sweep.gain;
            woken.iter_mut().zip(bits).for_each(|(word, bits)| *word |= bits);
        }
        let is_woken = |row: usize| woken[row / 64] >> (row % 64) & 1 == 1;
        Ok((all, self.share.vertices.clone().filter(|&vertex| is_woken(self.share.row(vertex))).collect()))
    }
}
