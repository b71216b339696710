//! Louvain's first phase: sweep over a level, moving each vertex to the community that suits it
//! best, until that gains too little.

use anyhow::Result;
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::block::{self, AtOnce, Bias, Block, Visit, VisitState};
use super::calls::Calls;
use super::choosing::{Choice, NEAR_TIE};
use super::level::{BLANK, Entry, Fetch, Level};
use super::share::Share;
use crate::crew::Crew;
use crate::earlier::Toll;

/// A sweep of the whole graph that adds less than this to the modularity is not worth another.
const GAIN_MIN: f64 = 3e-4;
/// In a large graph, so is a sweep that adds less than this for each time that it has followed the graph's links.
const SWEEP_YIELD_MIN: f64 = 3e-3;
/// The trips and the meeting of even the shortest sweep cost as much as to follow this share of the level's links.
const SWEEP_COST_MIN: f64 = 0.5;
/// Above level 0 each sweep follows nearly all links, and gains fall fast. None is made that promises less than this share of its due.
const PROMISE_MIN: f64 = 0.25;
/// A smaller graph takes seconds at most, and has few near ties.
const LARGE_GRAPH_EDGES: u64 = 1 << 23;
const SWEEPS_MAX: usize = 32;
/// When several workers share a level, each has one in this many of its vertices in flight.
const STEPS_PER_SWEEP: usize = 8;
/// After its first sweep, a level with so many vertices takes fewer steps, of several trips each. In a smaller one the moves would collide.
const LARGE_LEVEL_VERTICES: u32 = 1 << 19;
const LATER_STEPS_PER_SWEEP: usize = 4;
/// In the sweeps before this one nearly every vertex moves again, and rightly.
const FIRST_GUARDED_SWEEP: usize = 3;
/// A level that starts from the labels above may have nothing left to gain, so its first sweep
/// visits only one vertex in this many, though no fewer than the least for each worker.
const SAMPLED_ONE_IN: usize = 16;
const SAMPLE_MIN: usize = 4096;
/// Vertices are numbered at random, so many are shuffled in runs of this length, whose rows lie together in memory.
const RUN_VERTICES: usize = 32;

/// Where rows are shorter than this on the whole, samples of them save too little for their trips.
const SCREENED_LINKS_MIN: usize = 16;

/// The calls to a vertex seldom all favour the same community. So in a large graph it sleeps until they are this many times its lead.
const CALLS_PER_LEAD: f64 = 2.0;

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
    /// Whether a vertex may leave for an empty community, which divides its own.
    pub divides: bool,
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

impl Sweeps {
    fn of_visit(visit: &Visit, gain: f64, moves: bool) -> Self {
        Self { count: 0, visits: 1, links: visit.links.len() as u64, moves: moves.into(), gain }
    }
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
    /// The calls that it takes to wake it. At zero it is awake.
    slack: u32,
    /// Whether it moved on its last visit.
    is_restless: bool,
    /// A hash of where the last visit left it, or zero before the first.
    turn: u16,
}

/// One worker's decisions while one level settles. It outlives a change of the group, so that only the
/// vertices of an inherited partition are all visited again.
pub struct Mover {
    /// By partition, and empty for those of others.
    memos: Vec<Vec<Memo>>,
    start: Start,
    pace: Pace,
    /// Calls are counted in the graph's mean weights. This is how many of those a weight of one is.
    calls_per_weight: f64,
    calls: Calls,
    random: Rng,
    salt: u64,
    /// What this worker has done in the present sweep.
    own: Sweeps,
    /// What all have done in the earlier ones.
    pub all: Sweeps,
    /// That of the last, or zero if this generation has made none.
    last_gain: f64,
}

impl Mover {
    pub fn new(share: &Share, pace: Pace, start: Start) -> Self {
        let mut random = Rng::with_seed(pace.seed.wrapping_add(share.owners.place as u64));
        let (shape, (own, all)) = (share.owners.shape, Default::default());
        let (memos, salt) = (vec![Vec::new(); shape.partitions()], random.u64(..) | 1);
        let calls_per_weight = 2.0 * pace.graph_edges as f64 / share.scale.graph_degree.max(1.0);
        Self {
            memos,
            start,
            pace,
            calls_per_weight,
            calls: Calls::new(shape),
            random,
            salt,
            own,
            all,
            last_gain: 0.0,
        }
    }

    /// After a change of the group, has every worker go on from where the furthest had come.
    pub fn rejoin(&mut self, crew: &mut Crew) -> Result<()> {
        self.all = crew.reduce(self.all, |one, other| if other.count > one.count { other } else { one })?;
        self.last_gain = 0.0;
        Ok(())
    }

    /// The first sweep of a large graph, on a table of zeros. Each vertex *enters* the community that suits it, perhaps
    /// its own, and is in no total until then. So no load comes first, and a move changes two records.
    ///
    /// Its label shows who has entered, so a sweep that `is_resumed` goes on where it was. Nobody may take the label
    /// that means blank, and the vertex of that number stays alone.
    pub fn enter(&mut self, crew: &mut Crew, level: &Level, share: &Share, is_resumed: bool) -> Result<()> {
        let mut blank = self.awake(share);
        if is_resumed {
            self.rejoin(crew)?;
            let mut entries = level.read(crew, Fetch::LABELS, blank.iter().copied())?.into_iter();
            blank.retain(|_| entries.next().is_some_and(|entry| entry.label == BLANK));
        }
        if blank.first() == Some(&BLANK) {
            let vertex = blank.swap_remove(0);
            level.write(
                crew,
                Fetch::LABELS_AND_TOTALS,
                [(vertex, Entry::alone(share, vertex))].into_iter(),
            )?;
        }
        self.shuffle(&mut blank);
        let (rows, at_once) = (blank.iter().map(|&it| (it, share.links(it))), self.at_once(share));
        block::visit(crew, level, share, rows, at_once, Fetch::LABELS_AND_TOTALS, |block, visit| {
            let degree = visit.degree;
            let choice = block.choose(
                visit,
                share,
                Bias { near_tie: NEAR_TIE, unentered: degree, ..Bias::NONE },
                |end, _| end != BLANK,
            );
            let Some(Choice { community: to, gain, .. }) = choice else { return VisitState::Waiting };
            block.commit_entry(visit, degree, to);
            self.own += Sweeps::of_visit(visit, gain, to != visit.vertex);
            self.memo(share, visit.vertex).turn = self.turn(to);
            VisitState::Over
        })?;
        self.all.count = 0;
        self.end_sweep(crew, share).map(drop)
    }

    /// Visits the vertices that are awake, waits for the others, and returns whether the level has settled.
    pub fn sweep(&mut self, crew: &mut Crew, level: &Level, share: &Share) -> Result<bool> {
        let (is_inherited, pace) = (self.start == Start::Inherited, self.pace);
        let (owners, mut awake) = (&share.owners, self.awake(share));
        self.shuffle(&mut awake);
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

        let is_all_earlier = self.start == Start::Earlier && self.all.count == 0;
        if pace.is_large_graph() && is_all_earlier && share.mean_links() >= SCREENED_LINKS_MIN {
            self.screen(crew, level, share, &mut awake)?;
        }

        let fetch = if self.are_alone() { Fetch::LABELS_AND_TOTALS } else { Fetch::LABELS };
        for turn in 0..pace.turns(share) {
            if turn > 0 {
                crew.barrier()?;
            }
            if turn == owners.place % pace.turns(share) {
                let vertices = awake.iter().map(|&vertex| (vertex, share.links(vertex)));
                block::visit(crew, level, share, vertices, self.at_once(share), fetch, |block, visit| {
                    self.visit(share, block, visit)
                })?;
            }
        }
        drop(awake);
        let last_gain = self.last_gain;
        let Sweeps { gain, links, .. } = self.end_sweep(crew, share)?;
        let least = SWEEP_COST_MIN * pace.level_cost() * visited_share;
        let cost =
            if pace.is_large_graph() { least.max(links as f64 / (2 * pace.graph_edges) as f64) } else { 0.0 };
        let due = (pace.trifle() * visited_share).max(SWEEP_YIELD_MIN * cost);
        let is_fading = pace.is_large_graph()
            && self.start == Start::Alone
            && gain * gain < PROMISE_MIN * due * last_gain;
        Ok(gain < due || is_fading || self.all.count >= SWEEPS_MAX)
    }

    /// Puts those of the `awake` to sleep of whose links a sample shows that they belong where they are. Nothing moves.
    fn screen(&mut self, crew: &mut Crew, level: &Level, share: &Share, awake: &mut Vec<u32>) -> Result<()> {
        let samples = awake.iter().filter_map(|&vertex| Some((vertex, share.sample(vertex)?)));
        block::visit(crew, level, share, samples, AtOnce::ANY, Fetch::LABELS, |block, visit| {
            let (links, home) = (visit.links.len(), block.label(visit));
            let followed = links as f64 / share.links(visit.vertex).len() as f64;
            let Some(choice) = block.choose(visit, share, Bias { followed, ..Bias::NONE }, |_, _| true)
            else {
                return VisitState::Waiting;
            };
            // Chance makes the difference of two counts err by about the root of their sum.
            let doubt = (2.0 * choice.weight as f64 - choice.lead).sqrt();
            self.own.links += links as u64;
            if choice.community == home && choice.lead > doubt {
                let lead = (choice.lead - doubt / 2.0) / followed;
                let slack = self.as_calls(CALLS_PER_LEAD * lead);
                *self.memo(share, visit.vertex) = Memo { slack, is_restless: false, turn: self.turn(home) };
                self.own.visits += 1;
            }
            VisitState::Over
        })?;
        awake.retain(|&vertex| self.memo(share, vertex).slack == 0);
        Ok(())
    }

    fn are_alone(&self) -> bool {
        matches!(self.start, Start::Alone | Start::LargeGraph) && self.all.count == 0
    }

    fn shuffle(&mut self, vertices: &mut [u32]) {
        match vertices.len() > RUN_VERTICES * SAMPLE_MIN {
            true => self.random.shuffle(vertices.as_chunks_mut::<RUN_VERTICES>().0),
            false => self.random.shuffle(vertices),
        }
    }

    fn at_once(&self, share: &Share) -> AtOnce {
        let steps = match self.pace.is_large_graph()
            && share.owners.shape.vertices >= LARGE_LEVEL_VERTICES
            && self.all.count > 0
        {
            _ if share.owners.count == 1 => 1,
            true => LATER_STEPS_PER_SWEEP,
            false => STEPS_PER_SWEEP,
        };
        let most = share.row_count().div_ceil(steps);
        if self.pace.is_in_turn(share) { AtOnce::InTurn(most) } else { AtOnce::Overlapping(most) }
    }

    fn turn(&self, community: u32) -> u16 {
        ((u64::from(community).wrapping_mul(self.salt) >> 48) as u16).max(1)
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
            awake.extend(vertices.zip(&*memos).filter(|(_, memo)| memo.slack == 0).map(|(vertex, _)| vertex));
        }
        awake
    }

    fn memo(&mut self, share: &Share, vertex: u32) -> &mut Memo {
        let (partition, place) = share.owners.shape.locate(vertex);
        &mut self.memos[partition][place]
    }

    fn visit(&mut self, share: &Share, block: &mut Block, visit: &Visit) -> VisitState {
        let (from, degree) = (block.label(visit), visit.degree);
        let (mut inside, all) = block.weigh(visit, share);
        let (mut to, mut gain, toll) = (from, 0.0, self.pace.toll.due(degree, inside));
        // Most vertices would stay even if all their other links led to one empty community, and then need no tally.
        let mut lead = inside as f64 - (all - inside) as f64;
        if lead > 0.0 {
            let Some(total) = block.own_total(visit) else { return VisitState::Waiting };
            lead -= share.scale.pull(degree) * (total - degree as i64) as f64;
        }
        if lead <= 0.0 {
            let near_tie = if self.start == Start::LargeGraph { NEAR_TIE } else { 0.0 };
            let mut choice = block.choose(visit, share, Bias { near_tie, ..Bias::NONE }, |_, _| true);
            if self.pace.divides {
                choice = choice.and_then(|it| block.or_alone(visit, share, it));
            }
            let Some(choice) = choice else { return VisitState::Waiting };
            if choice.community == from || choice.gain >= share.scale.reward(toll) {
                (to, gain, lead, inside) = (choice.community, choice.gain, choice.lead, choice.weight);
            }
        }
        // Two neighbours on different workers can each join the other's community at once, for
        // ever. Of two such moves one goes to a higher number, and that one waits a sweep.
        let is_guarded = share.owners.count > 1 && self.all.count >= FIRST_GUARDED_SWEEP;
        let waits = is_guarded && self.memo(share, visit.vertex).is_restless && to > from;
        let moves = !waits && to != from;
        // Nearly every vertex would be called after the first sweep of such a level.
        let wakes_all = self.are_alone() && self.pace.is_large_graph();
        let slack = match self.pace.is_large_graph() {
            _ if waits || wakes_all => 0,
            true => self.as_calls(CALLS_PER_LEAD * lead),
            // Here the totals count for more, and no call tells of those. So one neighbour that leaves wakes any vertex.
            false => 1 + u32::from(2 * inside > all),
        };
        *self.memo(share, visit.vertex) = Memo { slack, is_restless: moves, turn: self.turn(to) };
        self.own += Sweeps::of_visit(visit, gain, moves);
        if moves {
            block.commit_move(visit, degree, to);
        }
        if moves && !wakes_all {
            // A neighbour in the new community has only more reason to stay. One in the old loses what the new gains.
            let links = visit.links.clone().zip(share.neighbours(visit.links.clone()));
            for (label, (link, &end)) in block.labels_around(visit).zip(links).filter(|it| it.0 != to) {
                let amount = self.as_calls(share.weight(link) as f64);
                self.calls.add(end, amount.saturating_mul(1 + u32::from(label == from)));
            }
        }
        VisitState::Over
    }

    #[inline]
    fn as_calls(&self, weight: f64) -> u32 {
        ((weight * self.calls_per_weight + 0.5) as u32).max(1)
    }

    /// Waits for the others, hears their calls, and returns what all did.
    fn end_sweep(&mut self, crew: &mut Crew, share: &Share) -> Result<Sweeps> {
        let mut messages = vec![(self.own, Vec::new()); crew.size];
        for summons in self.calls.summonses() {
            messages[share.owners.holders[summons.partition] as usize].1.push(summons);
        }
        // A loss is most often found just here. Without the calls, the level would seem to have settled.
        let received = crew.exchange(messages)?;
        self.calls.clear();
        let mut sweep = Sweeps { count: 1, ..Sweeps::default() };
        // Every worker adds the gains in the same order, so all agree on when to stop.
        for (theirs, all) in received {
            sweep += theirs;
            for summons in all {
                let memos = &mut self.memos[summons.partition];
                summons
                    .for_each(|place, amount| memos[place].slack = memos[place].slack.saturating_sub(amount));
            }
        }
        self.own = Sweeps::default();
        self.all += sweep;
        self.last_gain = sweep.gain;
        let Sweeps { links, moves, gain, .. } = sweep;
        crew.lap(format_args!("sweep {} ({links} links, {moves} moves, {gain:.5} gained)", self.all.count));
        Ok(sweep)
    }
}
