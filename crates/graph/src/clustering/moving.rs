//! Louvain's first phase: sweep over a level, moving each vertex to the community that suits it
//! best, until that gains too little.

use anyhow::Result;
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::block::{self, Block, Visit, VisitState};
use super::calls::{Calls, Urgency};
use super::choosing::{NEAR_TIE, choose};
use super::level::{Fetch, Level};
use super::numbering::Tally;
use super::share::Share;
use crate::crew::Crew;
use crate::earlier::Toll;

/// A sweep of the whole graph that adds less than this to the modularity is not worth another.
const GAIN_MIN: f64 = 3e-4;
/// In a large graph, so is a sweep that adds less than this for each time that it has followed the graph's links.
const SWEEP_YIELD_MIN: f64 = 3e-3;
/// A smaller graph takes seconds at most, and has few near ties.
const LARGE_GRAPH_EDGES: u64 = 1 << 23;
const SWEEPS_MAX: usize = 32;
/// When several workers share a level, each has one in this many of its vertices in flight.
const STEPS_PER_SWEEP: usize = 8;
/// In the sweeps before this one nearly every vertex moves again, and rightly.
const FIRST_GUARDED_SWEEP: usize = 3;
/// A level that starts from the labels above may have nothing left to gain, so its first sweep
/// visits only one vertex in this many, though no fewer than the least for each worker.
const SAMPLED_ONE_IN: usize = 16;
const SAMPLE_MIN: usize = 4096;
/// Vertices are numbered at random, so many are shuffled in runs of this length, whose rows lie together in memory.
const RUN_VERTICES: usize = 32;

/// How a level's visits may overlap. It is the same in every worker.
#[derive(Clone, Copy)]
pub struct Pace {
    /// Decides the order of the visits.
    pub seed: u64,
    /// How often the level's moves have been undone. Each time, half as many workers move at once.
    pub caution: u32,
    /// Whether the result must follow from the seed alone.
    pub is_repeatable: bool,
    pub graph_edges: u64,
    pub level_edges: u64,
    pub toll: Toll,
}

impl Pace {
    pub fn is_large_graph(self) -> bool {
        self.graph_edges >= LARGE_GRAPH_EDGES
    }

    /// What work on this level costs, as a share of the same work on the graph.
    pub fn level_cost(self) -> f64 {
        self.level_edges as f64 / self.graph_edges as f64
    }

    /// A gain that is not worth another sweep of this level.
    pub fn trifle(self) -> f64 {
        GAIN_MIN * self.level_cost()
    }

    fn turns(self, share: &Share) -> usize {
        share.owners.count.min(1 << self.caution)
    }

    /// Whether no two blocks are under way at once, in all the workers.
    fn is_in_turn(self, share: &Share) -> bool {
        let is_small = share.owners.shape.vertices as usize <= block::IN_TURN_MAX;
        self.turns(share) == share.owners.count && (self.caution > 0 || self.is_repeatable || is_small)
    }

    /// Whether a visit may miss a move that is made before its own.
    pub fn may_collide(self, share: &Share) -> bool {
        !self.is_in_turn(share)
    }
}

/// Where a level's first labels are from.
#[derive(Clone, Copy, PartialEq)]
pub enum Start {
    /// Each vertex is alone.
    Alone,
    /// The same, on level 0 of a large graph.
    LargeGraph,
    /// They are those of an earlier result.
    Earlier,
    /// They are those of the level above.
    Inherited,
}

/// What some sweeps did.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sweeps {
    pub count: usize,
    pub visits: u64,
    /// Those that the visits followed.
    pub links: u64,
    pub moves: u64,
    /// In modularity, as each vertex reckoned it when it chose to move.
    pub gain: f64,
}

impl std::ops::AddAssign for Sweeps {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.visits += other.visits;
        self.links += other.links;
        self.moves += other.moves;
        self.gain += other.gain;
    }
}

/// All that a worker remembers of a vertex between visits. It says whether and when to visit, no more.
#[derive(Clone, Copy, Default)]
struct Memo {
    is_asleep: bool,
    /// Whether it moved on its last visit.
    is_restless: bool,
    /// Whether most of its links led into its community at its last visit. Then only
    /// a neighbour that leaves that community can make another the heavier.
    is_firm: bool,
    /// A hash of where the last visit left it, or zero before the first.
    turn: u16,
}

/// One worker's decisions while one level settles. It outlives a change of the group, so that only the
/// vertices of an inherited partition are all visited again.
pub struct Mover {
    /// By partition, and empty for those of others.
    memos: Vec<Vec<Memo>>,
    start: Start,
    toll: Toll,
    calls: Calls,
    tally: Tally,
    random: Rng,
    salt: u64,
    /// What this worker has done in the present sweep.
    own: Sweeps,
    /// What all have done in the earlier ones.
    pub all: Sweeps,
}

impl Mover {
    pub fn new(share: &Share, pace: Pace, start: Start) -> Self {
        let mut random = Rng::with_seed(pace.seed.wrapping_add(share.owners.place as u64));
        let (shape, (tally, own, all)) = (share.owners.shape, Default::default());
        let (memos, salt) = (vec![Vec::new(); shape.partitions()], random.u64(..) | 1);
        Self { memos, start, toll: pace.toll, calls: Calls::new(shape), tally, random, salt, own, all }
    }

    /// After a change of the group, has every worker go on from where the furthest had come.
    pub fn rejoin(&mut self, crew: &mut Crew) -> Result<()> {
        self.all = crew.reduce(self.all, |one, other| if other.count > one.count { other } else { one })?;
        Ok(())
    }

    /// Visits the vertices that are awake, waits for the others, and returns whether the level has settled.
    pub fn sweep(&mut self, crew: &mut Crew, level: &Level, share: &Share, pace: Pace) -> Result<bool> {
        let is_inherited = self.start == Start::Inherited;
        let (owners, mut awake) = (&share.owners, self.awake(share));
        if self.is_first_of_large_graph() {
            // It puts no vertex to sleep, so after a loss it would begin all over.
            awake.retain(|&vertex| self.memo(share, vertex).turn == 0);
        }
        match awake.len() > RUN_VERTICES * SAMPLE_MIN {
            true => self.random.shuffle(awake.as_chunks_mut::<RUN_VERTICES>().0),
            false => self.random.shuffle(&mut awake),
        }
        // The same in every worker, so that all agree on when to stop.
        let mut visited_share = 1.0;
        if is_inherited && self.all.count == 0 {
            let length = (owners.shape.vertices as usize).div_ceil(owners.count);
            visited_share = ((length / SAMPLED_ONE_IN).max(SAMPLE_MIN) as f64 / length as f64).min(1.0);
            awake.truncate((awake.len() as f64 * visited_share) as usize);
        }
        // Members of a community share neighbours, so a block that holds them reads fewer records.
        // Each worker takes the communities in an order of its own, or all would be in one at once.
        awake.sort_by_cached_key(|&vertex| self.memo(share, vertex).turn);

        let steps = if owners.count == 1 { 1 } else { STEPS_PER_SWEEP };
        let at_once_max = if pace.is_in_turn(share) { block::IN_TURN_MAX } else { usize::MAX };
        let at_once = share.row_count().div_ceil(steps).min(at_once_max);
        let are_alone = matches!(self.start, Start::Alone | Start::LargeGraph) && self.all.count == 0;
        let fetch = if are_alone { Fetch::LABELS_AND_TOTALS } else { Fetch::LABELS };
        for turn in 0..pace.turns(share) {
            if turn > 0 {
                crew.barrier()?;
            }
            if turn == owners.place % pace.turns(share) {
                let vertices = awake.iter().map(|&vertex| (vertex, share.links(vertex)));
                block::visit(crew, level, share, vertices, at_once, fetch, |block, visit| {
                    self.visit(share, block, visit)
                })?;
            }
        }
        drop(awake);
        let Sweeps { gain, links, .. } = self.end_sweep(crew, share)?;
        let cost = if pace.is_large_graph() { links as f64 / (2 * pace.graph_edges) as f64 } else { 0.0 };
        Ok(gain < (pace.trifle() * visited_share).max(SWEEP_YIELD_MIN * cost) || self.all.count >= SWEEPS_MAX)
    }

    fn is_first_of_large_graph(&self) -> bool {
        self.start == Start::LargeGraph && self.all.count == 0
    }

    /// Every vertex of a partition that is new to this worker is awake.
    fn awake(&mut self, share: &Share) -> Vec<u32> {
        let mut awake = Vec::new();
        for (partition, memos) in self.memos.iter_mut().enumerate() {
            let vertices = share.owners.shape.range(partition);
            memos.resize(
                if share.owners.own.contains(&partition) { vertices.len() } else { 0 },
                Memo::default(),
            );
            awake.extend(vertices.zip(&*memos).filter(|(_, memo)| !memo.is_asleep).map(|(vertex, _)| vertex));
        }
        awake
    }

    fn memo(&mut self, share: &Share, vertex: u32) -> &mut Memo {
        let (partition, place) = share.owners.shape.locate(vertex);
        &mut self.memos[partition][place]
    }

    fn visit(&mut self, share: &Share, block: &mut Block, visit: &Visit) -> VisitState {
        let (from, degree) = (block.label(visit), share.degree(visit.vertex));
        let (mut inside, all) = block.weigh(visit, share);
        let (mut to, mut gain) = (from, 0.0);
        // Most vertices would stay even if all their other links led to one empty community, and then need no tally.
        let margin = inside as f64 - (all - inside) as f64;
        let stays = margin > 0.0 && {
            let Some(total) = block.total(from) else {
                return VisitState::Waiting;
            };
            margin >= share.scale.pull(degree) * (total - degree as i64) as f64
        };
        if !stays {
            block.count(visit, share, &mut self.tally);
            let near_tie = if self.start == Start::LargeGraph { NEAR_TIE } else { 0.0 };
            let Some(choice) = choose(share.scale, degree, &self.tally, near_tie, |it| block.total(it))
            else {
                return VisitState::Waiting;
            };
            if choice.gain >= share.scale.reward(self.toll.due(degree, inside)) {
                (to, gain, inside) = (choice.community, choice.gain, choice.weight);
            }
        }
        self.own.visits += 1;
        self.own.links += visit.links.len() as u64;
        self.own.gain += gain;
        // Two neighbours on different workers can each join the other's community at once, for
        // ever. Of two such moves one goes to a higher number, and that one waits a sweep.
        let is_guarded = share.owners.count > 1 && self.all.count >= FIRST_GUARDED_SWEEP;
        let turn = ((u64::from(to).wrapping_mul(self.salt) >> 48) as u16).max(1);
        // Nearly every vertex would be called after the graph's first sweep.
        let is_first = self.is_first_of_large_graph();
        let memo = self.memo(share, visit.vertex);
        let waits = is_guarded && memo.is_restless && to > from;
        let moves = !waits && to != from;
        *memo = Memo { is_asleep: !waits && !is_first, is_restless: moves, is_firm: 2 * inside > all, turn };
        if moves {
            block.commit_move(visit, degree, to);
            self.own.moves += 1;
        }
        if moves && !is_first {
            // A neighbour in the new community has only more reason to stay.
            let around = block.labels_around(visit).zip(share.neighbours(visit.links.clone()));
            for (label, &neighbour) in around.filter(|&(label, _)| label != to) {
                self.calls.add(neighbour, if label == from { Urgency::Always } else { Urgency::UnlessFirm });
            }
        }
        VisitState::Over
    }

    /// Waits for the others, wakes the vertices that they have called, and returns what all did.
    fn end_sweep(&mut self, crew: &mut Crew, share: &Share) -> Result<Sweeps> {
        let mut messages = vec![(self.own, Vec::new()); crew.size];
        for summons in self.calls.drain() {
            messages[share.owners.holders[summons.partition] as usize].1.push(summons);
        }
        // A loss is most often found just here. Without the calls, the level would seem to have settled.
        let received = crew.exchange(messages.clone()).inspect_err(|_| {
            for summons in messages.iter().flat_map(|(_, all)| all) {
                let first = share.owners.shape.range(summons.partition).start;
                summons.for_each_place(|place| self.calls.add(first + place as u32, summons.urgency));
            }
        })?;
        let mut sweep = Sweeps { count: 1, ..Sweeps::default() };
        // Every worker adds the gains in the same order, so all agree on when to stop.
        for (theirs, all) in received {
            sweep += theirs;
            for summons in all {
                let (memos, is_urgent) =
                    (&mut self.memos[summons.partition], summons.urgency == Urgency::Always);
                summons.for_each_place(|place| memos[place].is_asleep &= !is_urgent && memos[place].is_firm);
            }
        }
        self.own = Sweeps::default();
        self.all += sweep;
        Ok(sweep)
    }
}
