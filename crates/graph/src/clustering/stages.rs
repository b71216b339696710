//! The stages between the input and the output. Each returns the next, and each is safe to do again from any point.
//!
//! Each ends in a meeting, and is still safe to do again until the first meeting of the next, with which it may be committed.

use anyhow::Result;

use super::ladder::Ladder;
use super::level::{Audited, Fetch, Level, Role};
use super::moving::{GAIN_MIN, Mover, Pace, Start};
use super::owners::{Owners, Shape};
use super::state::{Outline, Stage, State};
use super::{connecting, contracting, refining, splitting};
use crate::Method;
use crate::crew::Crew;

/// Two sums for one modularity differ by less than this.
const ROUNDING: f64 = 1e-10;
/// Edges between unrelated communities stay on every level, and each level costs by its edges. So in a large graph, one that
/// has gained less than this share of the modularity, times its share of the graph's edges, is Louvain's last.
const LEVEL_YIELD_MIN: f64 = 0.03;
/// Leiden goes up and down until that gains less than this share of the modularity, but not more often than so.
const PASS_GAIN_MIN: f64 = 2e-3;
const PASSES_MAX: u32 = 8;
/// Cells that go less than one in this many of the way from the vertices to the communities are not worth a level.
const REFINEMENT_MIN_ONE_IN: u32 = 20;

/// What a worker keeps through a change of the group. Losing it costs only time.
#[derive(Default)]
pub struct Memory {
    pub ladder: Ladder,
    /// With the number of its stage.
    mover: Option<(u64, Mover)>,
}

/// What a stage has to tell.
pub enum News {
    /// So many sweeps of the present level are over, and the modularity is about this.
    Swept(usize, f64),
    /// The labels are final.
    Final,
    /// It is worth a line of its own.
    Milestone(String),
}

/// One worker's side of one stage.
pub struct Step<'a, 'b> {
    pub crew: &'a mut Crew<'b>,
    pub state: &'a mut State,
    pub memory: &'a mut Memory,
    /// Counts the stages.
    pub number: u64,
    /// Whether an earlier generation may have begun this stage.
    pub is_resumed: bool,
    pub method: Method,
    pub seed: u64,
    pub is_repeatable: bool,
    pub tell: &'a mut dyn FnMut(&mut Crew, &State, News) -> Result<()>,
}

impl Step<'_, '_> {
    pub fn take(mut self) -> Result<Stage> {
        match self.state.stage {
            Stage::Begin { is_top } => self.begin(is_top),
            Stage::Settle { is_inherited } => self.settle(is_inherited),
            Stage::Contract { gain } => self.contract(gain),
            Stage::Inherit { above } => {
                if self.method == Method::Leiden {
                    // The stage before may have begun the level above from these labels.
                    self.crew.barrier()?;
                }
                let above = Level::open(self.crew, Role::Communities, self.depth() + 1, above)?;
                self.level()?.inherit(self.crew, self.memory.ladder.top(), &above)?;
                self.crew.barrier()?;
                Ok(Stage::Settle { is_inherited: true })
            }
            Stage::Connect => self.connect(),
            Stage::Input | Stage::Output | Stage::Done(_) => unreachable!("it is no stage of the algorithm"),
        }
    }

    fn depth(&self) -> usize {
        self.state.levels.len() - 1
    }

    fn shape(&self) -> Shape {
        self.state.levels[self.depth()].shape
    }

    fn level(&mut self) -> Result<Level> {
        Level::open(self.crew, Role::Communities, self.depth(), self.shape())
    }

    fn pace(&self) -> Pace {
        let seed = fastrand::Rng::with_seed(self.seed ^ self.number << 32).u64(..);
        Pace {
            seed,
            caution: self.state.caution,
            is_repeatable: self.is_repeatable,
            graph_edges: self.state.graph.edges,
        }
    }

    fn say(&mut self, text: String) -> Result<()> {
        (self.tell)(self.crew, self.state, News::Milestone(text))
    }

    fn begin(&mut self, is_top: bool) -> Result<Stage> {
        let (depth, share) = (self.depth(), self.memory.ladder.top());
        let level = Level::create(self.crew, Role::Communities, depth, self.shape())?;
        if depth > 0 && self.method == Method::Leiden {
            let labels = self.communities_below()?;
            level.relabel(self.crew, self.memory.ladder.top(), &labels)?;
        } else {
            level.separate(self.crew, share)?;
        }
        if depth == 0 {
            self.state.levels[0].modularity = self.crew.sum(self.memory.ladder.top().modularity_alone())?;
        } else {
            self.crew.barrier()?;
        }
        let Outline { shape, edges, modularity, .. } = self.state.levels[depth];
        self.state.summary.modularity = modularity;
        self.say(format!("level {depth}: {} vertices and {edges} edges, dealt out", shape.vertices))?;
        Ok(if is_top { self.turn_back() } else { Stage::Settle { is_inherited: false } })
    }

    /// For each of this worker's vertices, which were cells on the level below, the lowest cell of the same community.
    fn communities_below(&mut self) -> Result<Vec<u32>> {
        let (below, share) = (self.depth() - 1, self.memory.ladder.top());
        let (crew, shape) = (&mut *self.crew, self.state.levels[below].shape);
        let owners = Owners::new(shape, &crew.holders, crew.rank);
        let entries =
            Level::open(crew, Role::Communities, below, shape)?.read(crew, Fetch::ALL, owners.vertices())?;
        let mut cells = Vec::from_iter(entries.into_iter().map(|entry| ([entry.label, 0], entry.coarse)));
        cells.sort_unstable_by_key(|&(_, cell)| cell);
        cells.dedup();
        let lowest = owners.least(crew, &cells)?;
        let told = share.owners.tell(crew, cells.iter().map(|&(_, cell)| cell).zip(lowest))?;
        let mut labels = vec![0; share.row_count()];
        told.into_iter().flatten().for_each(|(cell, label)| labels[share.row(cell)] = label);
        Ok(labels)
    }

    fn settle(&mut self, is_inherited: bool) -> Result<Stage> {
        let (level, pace, depth) = (self.level()?, self.pace(), self.depth());
        let start = match (is_inherited, depth) {
            (true, _) => Start::Inherited,
            (false, 0) if pace.is_large_graph() => Start::LargeGraph,
            (false, _) => Start::Alone,
        };
        let Memory { ladder, mover: kept } = &mut *self.memory;
        let share = ladder.top();
        kept.take_if(|(number, _)| *number != self.number);
        let (_, mover) = kept.get_or_insert_with(|| (self.number, Mover::new(share, pace, start)));
        if self.is_resumed {
            mover.rejoin(self.crew)?;
        }
        // What is left of a sweep that was cut short says little of what the next would gain.
        let mut is_whole = !self.is_resumed;
        loop {
            let has_settled = mover.sweep(self.crew, &level, share, pace)?;
            let modularity = self.state.summary.modularity + mover.all.gain;
            (self.tell)(self.crew, self.state, News::Swept(mover.all.count, modularity))?;
            if std::mem::replace(&mut is_whole, true) && has_settled {
                break;
            }
        }
        let (all, summary) = (mover.all, &mut self.state.summary);
        summary.visits += all.visits;
        summary.moves += all.moves;
        summary.modularity += all.gain;
        let again = if is_inherited { " again" } else { "" };
        let text = format!("level {depth}{again}: {} sweeps, {} moves", all.count, all.moves);
        (self.tell)(self.crew, self.state, News::Milestone(text))?;
        if !is_inherited {
            // What lost workers had gained is not known.
            return Ok(Stage::Contract { gain: all.gain + if self.is_resumed { GAIN_MIN } else { 0.0 } });
        }
        level.check_totals(self.crew, share)?;
        Ok(self.descend())
    }

    fn contract(&mut self, gain: f64) -> Result<Stage> {
        self.memory.mover = None;
        let (level, pace, outline) = (self.level()?, self.pace(), self.state.levels[self.depth()]);
        // Workers that move at once each reckon on the others standing still. Two vertices may only swap labels, and
        // many may join a community that had room for one.
        let may_have_collided = gain > 0.0 && pace.may_collide(self.memory.ladder.top());
        let is_worthwhile = gain >= GAIN_MIN;
        let cost = outline.edges as f64 / self.state.graph.edges as f64;
        let due = if self.depth() == 0 || !pace.is_large_graph() {
            0.0
        } else {
            LEVEL_YIELD_MIN * cost * self.state.summary.modularity
        };
        if self.method == Method::Louvain && gain < due.max(GAIN_MIN) {
            let (_, modularity) = self.measure(&level)?;
            if may_have_collided && modularity < outline.modularity - ROUNDING {
                return Ok(self.undo(is_worthwhile));
            }
            self.state.summary.modularity = modularity;
            // Lost workers may have gained more.
            if modularity - outline.modularity < due.max(GAIN_MIN) {
                return Ok(self.turn_back());
            }
        }
        let audited = level.audit(self.crew, self.memory.ladder.top())?;
        if audited.communities == outline.shape.vertices {
            return Ok(if may_have_collided && is_worthwhile { self.undo(true) } else { self.turn_back() });
        }

        let cells = self.refine(&audited)?;
        let (share, Audited { mut entries, penalty, communities, numbers }) =
            (self.memory.ladder.top(), audited);
        let has_cells = cells.is_some();
        let (vertices, numbers) = cells.map_or((communities, numbers), |it| (it.communities, it.numbers));
        entries.iter_mut().zip(numbers).for_each(|(entry, number)| entry.coarse = number);
        level.write(self.crew, share, Fetch::COARSE, &entries)?;
        self.crew.barrier()?;
        let contracted = contracting::contract(self.crew, &level, share, &entries, has_cells, None)?;
        drop(entries);
        let own = [contracted.inside, contracted.edges.count()];
        let [inside, edges] = self.crew.reduce(own, |one, other| [one[0] + other[0], one[1] + other[1]])?;
        let modularity = share.scale.reward(inside as f64) - penalty;
        // Leiden's levels begin nearly settled, and to take turns on each that loses a trifle would be slow.
        let slack = if is_worthwhile { ROUNDING } else { GAIN_MIN };
        if may_have_collided && modularity < outline.modularity - slack {
            return Ok(self.undo(true));
        }
        self.state.summary.modularity = modularity;
        let shape = Shape::new(vertices, edges, self.crew.size, self.crew.holders.len());
        let above = Outline { shape, edges, origin: (self.crew.view.generation, self.number), modularity };
        self.memory.ladder.extend(self.crew, above, contracted.edges)?;
        self.state.levels.push(above);
        self.state.caution = 0;
        Ok(Stage::Begin { is_top: false })
    }

    /// Checks the totals in a table of the present level, and returns the number of its communities and their modularity.
    fn measure(&mut self, level: &Level) -> Result<(u32, f64)> {
        let share = self.memory.ladder.top();
        let (communities, penalty) = level.check_totals(self.crew, share)?;
        let own = (communities, contracting::weigh_inside(self.crew, level, share)?, penalty);
        let all = self.crew.reduce(own, |one, other| (one.0 + other.0, one.1 + other.1, one.2 + other.2))?;
        Ok((all.0, share.scale.reward(all.1 as f64) - all.2))
    }

    /// The cells of the communities, if those are to be the next level's vertices.
    fn refine(&mut self, audited: &Audited) -> Result<Option<Audited>> {
        if self.method == Method::Louvain {
            return Ok(None);
        }
        let (share, shape, pace) = (self.memory.ladder.top(), self.shape(), self.pace());
        let table = Level::create(self.crew, Role::Pieces, self.depth(), shape)?;
        refining::refine(self.crew, &table, share, &audited.entries, pace)?;
        let cells = table.audit(self.crew, share)?;
        let moves = shape.vertices - cells.communities;
        self.state.summary.visits += u64::from(shape.vertices);
        self.state.summary.moves += u64::from(moves);
        Ok((moves > (shape.vertices - audited.communities) / REFINEMENT_MIN_ONE_IN).then_some(cells))
    }

    /// Takes back the level's moves, and perhaps has it settle again with fewer of them at once.
    fn undo(&mut self, tries_again: bool) -> Stage {
        self.state.caution += 1;
        Stage::Begin { is_top: !tries_again }
    }

    /// The present level is the top one.
    fn turn_back(&mut self) -> Stage {
        self.state.hierarchy = self.state.levels.iter().map(|outline| outline.shape).collect();
        self.state.summary.levels = self.state.levels.len();
        self.descend()
    }

    fn descend(&mut self) -> Stage {
        self.state.caution = 0;
        if self.depth() > 0 {
            let above = self.shape();
            self.state.levels.pop();
            return Stage::Inherit { above };
        }
        self.state.passes += 1;
        let modularity = self.state.summary.modularity;
        let gain = modularity - std::mem::replace(&mut self.state.last_pass_modularity, modularity);
        match self.method == Method::Leiden
            && self.state.passes < PASSES_MAX
            && gain > PASS_GAIN_MIN * modularity
        {
            true => Stage::Contract { gain: 0.0 },
            false => Stage::Connect,
        }
    }

    fn connect(&mut self) -> Result<Stage> {
        self.memory.mover = None;
        let (level, seed) = (self.level()?, self.pace().seed);
        let result = Level::create(self.crew, Role::Pieces, 0, self.shape())?;
        let loners = splitting::split(self.crew, &level, self.memory.ladder.top(), &result)?;
        self.finish(&result, loners, seed)?;
        // Moves on the way down can collide too, and nothing else checks those.
        if self.state.summary.modularity < self.state.levels[0].modularity - ROUNDING {
            result.separate(self.crew, self.memory.ladder.top())?;
            self.crew.barrier()?;
            self.finish(&result, self.memory.ladder.top().owners.vertices().collect(), seed)?;
        }
        self.state.levels.clear();
        Ok(Stage::Output)
    }

    /// Settles the vertices that are alone among connected communities, and reads the modularity back.
    fn finish(&mut self, result: &Level, loners: Vec<u32>, seed: u64) -> Result<()> {
        let share = self.memory.ladder.top();
        let moves = connecting::settle_loners(self.crew, result, share, loners, seed)?;
        (self.tell)(self.crew, self.state, News::Final)?;
        let reads = self.crew.reads;
        let (communities, modularity) = self.measure(result)?;
        self.crew.reads = reads;
        let summary = &mut self.state.summary;
        summary.modularity = modularity;
        summary.communities = communities.into();
        summary.moves += moves;
        self.say(format!("connecting: {communities} communities, {moves} moves"))
    }
}
