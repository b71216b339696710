//! The stages between the input and the output. Each returns the next, and each is safe to do again from any point.
//!
//! Each ends in a meeting, and is still safe to do again until the first meeting of the next, with which it may be committed.

use anyhow::Result;
use foldhash::HashMap;

use super::atlas::Atlas;
use super::dealing::Packing;
use super::ladder::Ladder;
use super::level::{Audited, Fetch, Level, Role};
use super::moving::{Mover, Pace, Start};
use super::owners::{Owners, Shape};
use super::share::Scale;
use super::splitting::Split;
use super::state::{Outline, Stage, State};
use super::{connecting, contracting, grouping, pieces, refining, splitting};
use crate::balancing::Loans;
use crate::crew::Crew;
use crate::earlier::{Earlier, Toll};
use crate::{Method, earlier};

/// Two sums for one modularity differ by less than this.
const ROUNDING: f64 = 1e-10;
/// Edges between unrelated communities stay on every level, and each level costs by its edges. So in a large graph, one that
/// has gained less than this share of the modularity, times its share of the graph's edges, is Louvain's last,
/// unless it leaves a small component in pieces.
/// In a smaller graph, the last is one on which nothing has merged.
const LEVEL_YIELD_MIN: f64 = 0.05;
/// The move of a lighter vertex changes another's score by less than this share of its degree.
const HEAVY_PULL_MIN: f64 = 1e-4;
/// Leiden goes up and down until that gains less than this share of the modularity, but not more often than so.
const PASS_GAIN_MIN: f64 = 2e-3;
const PASSES_MAX: u32 = 8;
/// Cells that go less than one in this many of the way from the vertices to the communities are not worth a level.
const REFINEMENT_MIN_ONE_IN: u32 = 20;

/// What a worker keeps through a change of the group. Losing it costs only time.
#[derive(Default)]
pub struct Memory {
    pub ladder: Ladder,
    pub loans: Loans,
    /// By depth, the highest degree, if all workers of this generation know it.
    highest: HashMap<usize, u64>,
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
    pub scale: Scale,
    pub seed: u64,
    pub is_repeatable: bool,
    pub tell: &'a mut dyn FnMut(&mut Crew, &State, News) -> Result<()>,
}

impl Step<'_, '_> {
    pub fn take(mut self) -> Result<Stage> {
        if self.is_resumed {
            self.memory.highest.clear();
        }
        // The table is made while the other workers fetch their rows.
        let (depth, shape, mut lack) = (self.depth(), self.shape(), None);
        if let Stage::Begin { .. } = self.state.stage {
            lack = Level::found(self.crew, Role::Communities, depth, shape)?;
        }
        self.take_shares()?;
        match self.state.stage {
            Stage::Begin { is_top } => self.begin(is_top, lack),
            Stage::Settle { is_inherited } => self.settle(is_inherited),
            Stage::Contract { gain } => self.contract(gain),
            Stage::Inherit { above } => {
                let (table, level) =
                    (Level::open(self.crew, Role::Communities, self.depth() + 1, above)?, self.level()?);
                grouping::inherit(self.crew, &level, self.memory.ladder.top(), &table, above)?;
                self.crew.lap("handing the labels down");
                Ok(Stage::Settle { is_inherited: true })
            }
            Stage::Review => self.review(),
            Stage::Connect => self.finish(),
            Stage::Input | Stage::Output | Stage::Done(_) => unreachable!("it is no stage of the algorithm"),
        }
    }

    /// Relieves the parts that have been slow, and leaves this worker with the rows of its partitions.
    fn take_shares(&mut self) -> Result<()> {
        if let Some(text) = self.memory.loans.review(self.crew, self.state.graph.edges) {
            self.say(text)?;
        }
        self.memory.ladder.mend(self.crew, self.state, self.scale)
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

    /// Whether the present level's first labels are those of an earlier result.
    fn is_earlier_level(&self) -> bool {
        self.depth() == 0 && self.state.earlier.is_some()
    }

    /// The earlier result, while a move out of its communities costs a toll.
    fn protected(&self) -> Option<Earlier> {
        self.state.earlier.filter(|_| !self.state.is_toll_lifted)
    }

    fn pace(&self) -> Pace {
        let seed = fastrand::Rng::with_seed(self.seed ^ self.number << 32).u64(..);
        Pace {
            seed,
            caution: self.state.caution,
            is_repeatable: self.is_repeatable,
            graph_edges: self.state.graph.edges,
            toll: self.protected().map_or(Toll::default(), |it| Toll::of(it, self.state.graph, self.depth())),
            divides: self.method == Method::Leiden,
            level_edges: self.state.levels[self.depth()].edges,
        }
    }

    fn say(&mut self, text: String) -> Result<()> {
        (self.tell)(self.crew, self.state, News::Milestone(text))
    }

    fn begin(&mut self, is_top: bool, lack: Option<String>) -> Result<Stage> {
        let (depth, share) = (self.depth(), self.memory.ladder.top());
        // To measure an earlier result takes a pass over the edges, and only a small graph's moves are apt to spoil it.
        let measures = self.is_earlier_level() && !self.pace().is_large_graph();
        let alone = if depth == 0 && !measures { share.modularity_alone() } else { 0.0 };
        let all = self.crew.gather_unless(lack, (alone, share.highest_degree()))?;
        self.memory.highest.insert(depth, all.iter().map(|it| it.1).max().unwrap_or(0));
        // A level whose moves have been undone has no blanks left.
        let enters =
            depth == 0 && self.state.caution == 0 && !self.is_earlier_level() && self.pace().is_large_graph();
        // That sweep is the longest, and to fetch and build the rows has shown who is slow.
        if enters {
            self.take_shares()?;
            self.memory.loans.doubt();
        }
        let share = self.memory.ladder.top();
        let level = Level::open(self.crew, Role::Communities, depth, self.shape())?;
        self.crew.lap("opening the table");
        if depth > 0 && self.method == Method::Leiden {
            let labels = self.communities_below()?;
            level.relabel(self.crew, self.memory.ladder.top(), &labels)?;
        } else if self.is_earlier_level() {
            let labels = earlier::first_labels(self.crew, &share.owners)?;
            level.relabel(self.crew, share, &labels)?;
        } else if !enters {
            level.separate(self.crew, share)?;
        }
        if !enters {
            self.crew.barrier()?;
        }
        if measures {
            self.state.levels[0].modularity = self.measure(&level)?;
        } else if depth == 0 {
            self.state.levels[0].modularity = all.iter().map(|it| it.0).sum();
        }
        let Outline { shape, edges, modularity, .. } = self.state.levels[depth];
        self.state.summary.modularity = modularity;
        self.say(format!("level {depth}: {} vertices and {edges} edges, dealt out", shape.vertices))?;
        self.crew.lap("first labels");
        if enters {
            self.enter(level)?;
        }
        Ok(if is_top { self.turn_back() } else { Stage::Settle { is_inherited: false } })
    }

    /// Makes the first sweep, and leaves the mover for the next stage.
    fn enter(&mut self, mut level: Level) -> Result<()> {
        // No vertex leaves a community in it.
        (level.has_blanks, level.has_heavy_vertices) = (true, false);
        let (pace, Memory { ladder, mover, .. }) = (self.pace(), &mut *self.memory);
        mover.take_if(|(number, _)| *number != self.number + 1);
        let new = || (self.number + 1, Mover::new(ladder.top(), pace, Start::LargeGraph));
        mover.get_or_insert_with(new).1.enter(self.crew, &level, ladder.top(), self.is_resumed)
    }

    /// For each of this worker's vertices, which were cells on the level below, the lowest cell of the same community.
    fn communities_below(&mut self) -> Result<Vec<u32>> {
        let (below, share) = (self.depth() - 1, self.memory.ladder.top());
        let (crew, shape) = (&mut *self.crew, self.state.levels[below].shape);
        let owners = Owners::new(shape, &crew.holders, crew.rank);
        let level = Level::open(crew, Role::Communities, below, shape)?;
        let entries = level.read(crew, Fetch::MARKS, owners.vertices())?;
        let coarse =
            grouping::coarse_vertices(crew, &level, entries.iter().map(|entry| entry.group).collect())?;
        let mut cells = Vec::from_iter(entries.into_iter().map(|entry| [entry.label, 0]).zip(coarse));
        cells.sort_unstable_by_key(|&(_, cell)| cell);
        cells.dedup();
        let lowest = owners.least(crew, &cells)?;
        let told = share.owners.tell(crew, cells.iter().map(|&(_, cell)| cell).zip(lowest))?;
        let mut labels = vec![0; share.row_count()];
        told.into_iter().flatten().for_each(|(cell, label)| labels[share.row(cell)] = label);
        Ok(labels)
    }

    fn settle(&mut self, is_inherited: bool) -> Result<Stage> {
        let (mut level, pace, depth) = (self.level()?, self.pace(), self.depth());
        level.keeps_groups = is_inherited;
        let start = match (is_inherited, depth) {
            (true, _) => Start::Inherited,
            (false, _) if self.is_earlier_level() => Start::Earlier,
            (false, 0) if pace.is_large_graph() => Start::LargeGraph,
            (false, _) => Start::Alone,
        };
        if pace.is_large_graph() {
            let highest = match self.memory.highest.get(&depth) {
                Some(&highest) if start != Start::LargeGraph => highest,
                // Once a vertex may take the blank label, entering cannot be done again. This meeting commits its end.
                _ => self.crew.reduce(self.memory.ladder.top().highest_degree(), u64::max)?,
            };
            level.has_heavy_vertices = self.scale.pull(highest) > HEAVY_PULL_MIN;
        }
        let Memory { ladder, mover: kept, .. } = &mut *self.memory;
        kept.take_if(|(number, _)| *number != self.number);
        let (_, mover) = kept.get_or_insert_with(|| (self.number, Mover::new(ladder.top(), pace, start)));
        if self.is_resumed {
            mover.rejoin(self.crew)?;
        }
        // What is left of a sweep that was cut short says little of what the next would gain.
        let mut is_whole = !self.is_resumed;
        let all = loop {
            let (_, mover) = self.memory.mover.as_mut().expect("it has been made");
            let (has_settled, all) = (mover.sweep(self.crew, &level, self.memory.ladder.top())?, mover.all);
            (self.tell)(
                self.crew,
                self.state,
                News::Swept(all.count, self.state.summary.modularity + all.gain),
            )?;
            if std::mem::replace(&mut is_whole, true) && has_settled {
                break all;
            }
            // Later most vertices are asleep, and those of a partition that changes hands would all wake.
            if all.count == 1 {
                self.take_shares()?;
            }
        };
        let summary = &mut self.state.summary;
        summary.visits += all.visits;
        summary.moves += all.moves;
        summary.modularity += all.gain;
        let again = if is_inherited { " again" } else { "" };
        let text = format!("level {depth}{again}: {} sweeps, {} moves", all.count, all.moves);
        (self.tell)(self.crew, self.state, News::Milestone(text))?;
        if !is_inherited {
            // What lost workers had gained is not known.
            return Ok(Stage::Contract {
                gain: all.gain + if self.is_resumed { pace.trifle() } else { 0.0 },
            });
        }
        // On level 0 the next stage does that.
        if depth > 0 {
            level.audit(self.crew, self.memory.ladder.top(), Fetch::LABELS_AND_TOTALS)?;
        }
        Ok(self.descend())
    }

    fn contract(&mut self, gain: f64) -> Result<Stage> {
        self.memory.mover = None;
        let (level, pace, outline) = (self.level()?, self.pace(), self.state.levels[self.depth()]);
        // Workers that move at once each reckon on the others standing still. Two vertices may only swap labels, and
        // many may join a community that had room for one.
        let may_have_collided = gain > 0.0 && pace.may_collide(self.memory.ladder.top());
        let is_worthwhile = gain >= pace.trifle();
        let due = if self.depth() == 0 || !pace.is_large_graph() {
            0.0
        } else {
            LEVEL_YIELD_MIN * pace.level_cost() * self.state.summary.modularity
        };
        if self.method == Method::Louvain && gain < due {
            let modularity = self.measure(&level)?;
            if may_have_collided && modularity < outline.modularity - ROUNDING {
                return Ok(self.undo(is_worthwhile));
            }
            self.state.summary.modularity = modularity;
            // Lost workers may have gained more.
            if modularity - outline.modularity < due
                && !pieces::are_left(self.crew, &level, self.memory.ladder.top(), self.state.graph)?
            {
                return Ok(self.turn_back());
            }
        }
        let mut audited = level.audit(self.crew, self.memory.ladder.top(), Fetch::ALL)?;
        let communities = Census::take(self.crew, &audited)?;
        if communities.count == outline.shape.vertices {
            // Such a level has nothing to hand down to the one below, which has just settled.
            if gain == 0.0 && self.method == Method::Louvain && self.depth() > 1 {
                self.state.levels.pop();
            }
            return Ok(if may_have_collided && is_worthwhile { self.undo(true) } else { self.turn_back() });
        }

        let (cells, share) = (self.refine(&audited, communities.count)?, self.memory.ladder.top());
        let (groups, census) =
            cells.as_ref().map_or((&audited, communities), |(cells, census)| (cells, *census));
        let (occupied, vertices) = (groups.occupied.clone(), census.count);
        let groups = Vec::from_iter(groups.entries.iter().map(|entry| entry.label));
        grouping::form(self.crew, &level, share, &mut audited.entries, &groups, (&occupied, census.before))?;
        self.crew.lap("forming the groups");
        let atlas = Atlas::gather(self.crew, &share.owners, outline.edges, &audited.entries)?;
        drop((audited, cells));
        let contracted = contracting::contract(self.crew, &level, atlas.as_ref(), share, &groups)?;
        drop(atlas);
        let own = [contracted.inside, contracted.edges.count()];
        let [inside, edges] = self.crew.reduce(own, |one, other| [one[0] + other[0], one[1] + other[1]])?;
        let modularity = share.scale.reward(inside as f64) - communities.penalty;
        // Leiden's levels begin nearly settled, and to take turns on each that loses a trifle would be slow.
        let slack = if is_worthwhile { ROUNDING } else { pace.trifle() };
        if may_have_collided && modularity < outline.modularity - slack {
            return Ok(self.undo(true));
        }
        self.state.summary.modularity = modularity;
        let shape = Shape::new(vertices, edges, self.crew.size, self.crew.holders.len());
        let below = Vec::from_iter(self.state.levels.iter().map(|outline| outline.depot));
        let depot = Packing::new(shape, true).deal(self.crew, contracted.edges, &below)?;
        self.state.levels.push(Outline { shape, edges, depot, modularity });
        self.state.caution = 0;
        Ok(Stage::Begin { is_top: false })
    }

    /// Checks the totals of the present level, and returns its modularity.
    fn measure(&mut self, level: &Level) -> Result<f64> {
        let share = self.memory.ladder.top();
        let Audited { entries, penalty, .. } = level.audit(self.crew, share, Fetch::LABELS_AND_TOTALS)?;
        let atlas = Atlas::gather(self.crew, &share.owners, self.state.levels[self.depth()].edges, &entries)?;
        drop(entries);
        let inside = contracting::weigh_inside(self.crew, level, atlas.as_ref(), share, |_, _| {})?;
        let all = self.crew.reduce((inside, penalty), |one, other| (one.0 + other.0, one.1 + other.1))?;
        Ok(share.scale.reward(all.0 as f64) - all.1)
    }

    /// The cells of so many communities, if those are to be the next level's vertices.
    fn refine(&mut self, audited: &Audited, communities: u32) -> Result<Option<(Audited, Census)>> {
        if self.method == Method::Louvain {
            return Ok(None);
        }
        let (share, shape, pace) = (self.memory.ladder.top(), self.shape(), self.pace());
        let lack = Level::found(self.crew, Role::Cells, self.depth(), shape)?;
        self.crew.gather_unless(lack, ())?;
        let table = Level::open(self.crew, Role::Cells, self.depth(), shape)?;
        refining::refine(self.crew, &table, share, &audited.entries, pace)?;
        self.crew.lap("refining");
        let cells = table.audit(self.crew, share, Fetch::LABELS_AND_TOTALS)?;
        let census = Census::take(self.crew, &cells)?;
        let moves = shape.vertices - census.count;
        self.state.summary.visits += u64::from(shape.vertices);
        self.state.summary.moves += u64::from(moves);
        Ok((moves > (shape.vertices - communities) / REFINEMENT_MIN_ONE_IN).then_some((cells, census)))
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
            false if self.method == Method::Leiden && self.protected().is_some() => Stage::Review,
            false => Stage::Connect,
        }
    }

    fn review(&mut self) -> Result<Stage> {
        let earlier = self.protected().expect("only such a run is reviewed");
        let (level, owners) = (self.level()?, &self.memory.ladder.top().owners);
        let entries = level.read(self.crew, Fetch::LABELS, owners.vertices())?;
        let labels = Vec::from_iter(entries.into_iter().map(|entry| entry.label));
        if Toll::is_worthwhile(earlier, earlier::count_moved(self.crew, owners, earlier, &labels)?) {
            return Ok(Stage::Connect);
        }
        (self.state.is_toll_lifted, self.state.passes) = (true, 0);
        Ok(Stage::Contract { gain: 0.0 })
    }

    fn finish(&mut self) -> Result<Stage> {
        self.memory.mover = None;
        self.connect()?;
        // Moves on the way down can collide too, and nothing else checks those.
        let alone = match self.state.earlier {
            Some(_) => self.crew.sum(self.memory.ladder.top().modularity_alone())?,
            None => self.state.levels[0].modularity,
        };
        if self.state.summary.modularity < alone - ROUNDING {
            let (level, share) = (self.level()?, self.memory.ladder.top());
            let entries = level.read(self.crew, Fetch::LABELS, share.owners.vertices())?;
            let away = share.owners.vertices().zip(entries).filter(|(vertex, it)| it.label != *vertex);
            level.commit(
                self.crew,
                away.map(|(vertex, it)| (vertex, share.degree(vertex), it.label, vertex)),
            )?;
            self.crew.barrier()?;
            self.connect()?;
        }
        self.state.levels.clear();
        Ok(Stage::Output)
    }

    /// Splits the communities into their pieces, settles the vertices that are then alone, and measures the result.
    fn connect(&mut self) -> Result<()> {
        let (level, seed, share) = (self.level()?, self.pace().seed, self.memory.ladder.top());
        let Split { inside, communities, loners } =
            splitting::split(self.crew, &level, share, self.state.graph.edges)?;
        let (moves, joined) = connecting::settle_loners(self.crew, &level, share, loners, seed)?;
        self.crew.lap("settling the loners");
        (self.tell)(self.crew, self.state, News::Final)?;
        let totals = level.read(self.crew, Fetch::TOTALS, communities.iter().copied())?;
        let penalty: f64 = totals.iter().map(|it| share.scale.penalty(it.total as u64)).sum();
        let own = (communities.len() as u64, inside + joined, penalty);
        let (count, inside, penalty) =
            self.crew.reduce(own, |one, other| (one.0 + other.0, one.1 + other.1, one.2 + other.2))?;
        // Each of those moves has emptied one.
        let communities = count - moves;
        self.state.summary.modularity = share.scale.reward(inside as f64) - penalty;
        self.state.summary.communities = communities;
        self.state.summary.moves += moves;
        self.say(format!("connecting: {communities} communities, {moves} moves"))
    }
}

/// What all workers have found of the communities in a table.
#[derive(Clone, Copy)]
struct Census {
    /// Those with members, and how many of them are with workers before this one.
    count: u32,
    before: u32,
    /// What their totals take from the modularity.
    penalty: f64,
}

impl Census {
    fn take(crew: &mut Crew, audited: &Audited) -> Result<Self> {
        let all = crew.gather((audited.occupied.len() as u32, audited.penalty))?;
        let count = |all: &[(u32, f64)]| all.iter().map(|it| it.0).sum();
        Ok(Self {
            count: count(&all),
            before: count(&all[..crew.rank]),
            penalty: all.iter().map(|it| it.1).sum(),
        })
    }
}
