//! A worker process. On the way up each level settles and its communities become the next level's
//! vertices; on the way down each level takes the labels from above and settles again.

use std::mem::ManuallyDrop;
use std::time::Instant;

use anyhow::{Result, bail};
use farline_group::Group;
use farline_workers::Parent;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::Summary;
use crate::block::{self, Block, Visit, VisitState};
use crate::connecting;
use crate::crew::Crew;
use crate::level::{Audited, Level};
use crate::moving::{self, Start};
use crate::numbering::Tally;
use crate::planted::Planted;
use crate::share::{Edge, Share};

/// While coarsening, sums are set aside at this many, so that their table stays in the cache.
const OPEN_SUMS_MAX: usize = 14_000;

/// Two sums for one modularity differ by less than this.
const ROUNDING: f64 = 1e-10;

/// A worker's only order.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub cluster: String,
    /// The start of every table's name.
    pub prefix: String,
    pub rank: usize,
    pub vertices: u32,
    pub edges: Edges,
}

/// Any edges of the graph, each given to one worker, in one direction.
#[derive(Serialize, Deserialize)]
pub enum Edges {
    Listed(Vec<Edge>),
    Planted(Planted),
}

#[derive(Serialize, Deserialize)]
pub enum Report {
    /// Every worker has its edges, and the clock has started.
    Started,
    /// What the run is doing now.
    Progress(String),
    /// A step that is worth a line of its own.
    Milestone(String),
    Done(Summary),
    Failed(String),
}

/// The name of the group of all the workers of a run.
pub fn group_name(prefix: &str) -> String {
    format!("{prefix}workers")
}

/// Runs this process as a worker of the [`run`](super::run) that started it.
pub fn run_worker() -> Result<()> {
    let mut parent = Parent::<Order, Report>::attach()?;
    let order = parent.receive()?;
    let report = match detect(order, &mut parent) {
        Ok(summary) => Report::Done(summary),
        Err(error) => Report::Failed(format!("{error:#}")),
    };
    parent.send(&report)
}

fn detect(order: Order, parent: &mut Parent<Order, Report>) -> Result<Summary> {
    let mut client = farline_workers::connect(&order.cluster)?;
    let group = Group::open(&mut client, &group_name(&order.prefix), Some(order.rank.try_into()?))?;
    // A worker never leaves, which would fail the others before its own report is heard. Its parent ends them if need be.
    let group = &mut *ManuallyDrop::new(Crew::new(client, group, order.rank));
    group.join()?;
    let edges = match order.edges {
        Edges::Listed(edges) => edges,
        Edges::Planted(planted) => planted.edges(group.rank, group.size)?.collect(),
    };
    let vertices = order.vertices;
    let edge_count = group.sum(edges.len() as u64)?;
    parent.send(&Report::Started)?;
    let summary = Summary { vertices: vertices.into(), edges: edge_count, ..Summary::default() };
    let mut worker =
        Worker { in_turn: false, group, parent, prefix: order.prefix, started: Instant::now(), summary };

    let workers = worker.group.size;
    let share = Share::deal(worker.group, vertices, edges, workers)?;
    if share.graph_degree == 0 {
        bail!("the graph has no edge of any weight");
    }
    let (mut level, audited) = worker.solve(&share, 0)?;
    let found = audited.communities;
    connecting::split(worker.group, &mut level, &share, &audited)?;
    drop(audited);
    worker.finish(&mut level, &share, found)?;
    // Moves on the way down can collide too, and nothing else checks those.
    if worker.summary.modularity < share.modularity_alone(worker.group)? - ROUNDING {
        level.separate(worker.group, &share)?;
        worker.finish(&mut level, &share, vertices)?;
    }
    let Worker { group, summary, .. } = worker;
    Ok(Summary { reads: group.sum(summary.reads)?, ..summary })
}

struct Worker<'a> {
    group: &'a mut Crew,
    parent: &'a mut Parent<Order, Report>,
    prefix: String,
    started: Instant,
    /// Its `reads` are this worker's alone, on the levels that it has left.
    summary: Summary,
    /// Whether the blocks of a level's only owner have collided, so that such levels now take theirs in turn.
    in_turn: bool,
}

impl Worker<'_> {
    /// Finds the communities of a level, with the help of all the levels above it.
    fn solve(&mut self, share: &Share, depth: usize) -> Result<(Level, Audited)> {
        self.summary.levels += 1;
        let mut level = Level::create(self.group, &self.prefix, depth, share)?;
        let (audited, gain) = self.settle(&mut level, share, Start::Alone, &format!("level {depth}"))?;
        let is_top = gain < moving::GAIN_MIN;
        let has_merged = audited.communities < share.owners.vertices;
        let has_lanes = !self.in_turn && share.owners.vertices as usize > block::IN_TURN_MAX;
        let may_have_collided = (share.owners.count > 1 || has_lanes) && gain > 0.0;
        if !may_have_collided && (is_top || !has_merged) {
            return Ok((level, audited));
        }
        let workers = self.group.size;
        let mut coarse = coarsen(self.group, &mut level, share, &audited, workers)?;
        // Workers that move at once each reckon on the others standing still. Two vertices may only swap labels, and
        // many may join a community that had room for one. The next level shows what was really gained.
        if may_have_collided
            && (!has_merged || coarse.modularity_alone(self.group)? < share.modularity_alone(self.group)?)
        {
            level.separate(self.group, share)?;
            let audited = level.audit(self.group, share)?;
            if is_top {
                return Ok((level, audited));
            }
            // The next level is this one again, with fewer owners, or else with one block at a time.
            self.in_turn |= share.owners.count == 1;
            coarse = coarsen(self.group, &mut level, share, &audited, (share.owners.count / 2).max(1))?;
        } else if is_top {
            return Ok((level, audited));
        }
        drop(audited);
        let (mut above, audited) = self.solve(&coarse, depth + 1)?;
        drop((coarse, audited));

        level.inherit(self.group, share, &mut above)?;
        self.summary.reads += above.reads;
        let (audited, _) =
            self.settle(&mut level, share, Start::Inherited, &format!("level {depth} again"))?;
        Ok((level, audited))
    }

    /// Settles the vertices that are alone among connected communities, and sums up the result. There were `found`
    /// communities before they were made connected.
    fn finish(&mut self, level: &mut Level, share: &Share, found: u32) -> Result<()> {
        let moves = connecting::settle_loners(self.group, level, share)?;
        let audited = level.audit(self.group, share)?;
        let seconds = self.started.elapsed().as_secs_f64();
        self.parent.send(&Report::Milestone(format!(
            "       to {seconds:6.2} s  connecting: {found} communities became {}, {moves} moves",
            audited.communities
        )))?;
        self.summary.moves += moves;
        self.summary.reads += std::mem::take(&mut level.reads);
        let modularity = modularity_share(self.group, level, share, &audited)?;
        level.reads = 0;
        let shares = self.group.gather((modularity, seconds))?;
        self.summary.modularity = shares.iter().map(|share| share.0).sum();
        self.summary.seconds = shares.iter().map(|share| share.1).fold(0.0, f64::max);
        self.summary.communities = audited.communities.into();
        Ok(())
    }

    /// Sweeps a level and checks its totals. Also returns what that added to the modularity.
    fn settle(
        &mut self,
        level: &mut Level,
        share: &Share,
        start: Start,
        stage: &str,
    ) -> Result<(Audited, f64)> {
        let began_seconds = self.started.elapsed().as_secs_f64();
        let (mut sweeps, mut moves, mut gain) = (0, 0, 0.0);
        moving::settle(self.group, level, share, start, self.in_turn, |sweep| {
            sweeps += 1;
            moves += sweep.moves;
            gain += sweep.gain;
            self.summary.visits += sweep.visits;
            let text = format!("{stage}, sweep {sweeps}: {} visits, {} moves", sweep.visits, sweep.moves);
            self.parent.send(&Report::Progress(text))
        })?;
        self.summary.moves += moves;
        let audited = level.audit(self.group, share)?;
        self.parent.send(&Report::Milestone(format!(
            "{began_seconds:6.2} to {:6.2} s  {stage}: {} vertices in {} communities, {sweeps} sweeps, {moves} moves",
            self.started.elapsed().as_secs_f64(),
            share.owners.vertices,
            audited.communities,
        )))?;
        Ok((audited, gain))
    }
}

/// Visits every edge once, community by community.
fn visit_edges(
    group: &mut Crew,
    level: &mut Level,
    share: &Share,
    audited: &Audited,
    mut visitor: impl FnMut(&Block, &Visit),
) -> Result<()> {
    let mut vertices: Vec<u32> = share.vertices.clone().collect();
    vertices.sort_by_cached_key(|&vertex| audited.entries[share.row(vertex)].label);
    let vertices = vertices.into_iter().map(|vertex| (vertex, share.leading_links(vertex)));
    block::visit(&mut group.client, level, share, vertices, usize::MAX, |_, block, visit| {
        visitor(block, visit);
        VisitState::Over
    })
}

/// Louvain's second phase: builds the graph whose vertices are this level's communities.
fn coarsen(
    group: &mut Crew,
    level: &mut Level,
    share: &Share,
    audited: &Audited,
    owners_max: usize,
) -> Result<Share> {
    level.publish(group, share, audited)?;
    let (mut sums, mut edges) = (HashMap::<(u32, u32), u64>::default(), Vec::new());
    let edge = |((from, to), weight)| Edge { from, to, weight };
    visit_edges(group, level, share, audited, |block, visit| {
        let (own, mut inside) = (block.label(visit), share.loop_weight(visit.vertex));
        for (label, link) in block.labels_around(visit).zip(visit.links.clone()) {
            *if label == own { &mut inside } else { sums.entry((own, label)).or_default() } +=
                share.weight(link);
        }
        *sums.entry((own, own)).or_default() += inside;
        if sums.len() > OPEN_SUMS_MAX {
            edges.extend(sums.drain().map(edge));
        }
    })?;
    edges.extend(sums.into_iter().map(edge));

    let mut numbers: HashMap<u32, u32> = HashMap::default();
    edges.iter().flat_map(|edge| [edge.from, edge.to]).for_each(|label| _ = numbers.insert(label, 0));
    let entries = level.read(&mut group.client, numbers.keys().copied())?;
    numbers.values_mut().zip(entries).for_each(|(number, entry)| *number = entry.coarse);
    edges.iter_mut().for_each(|edge| (edge.from, edge.to) = (numbers[&edge.from], numbers[&edge.to]));
    Share::deal(group, audited.communities, edges, owners_max)
}

/// What this worker's vertices and communities add to the modularity.
fn modularity_share(group: &mut Crew, level: &mut Level, share: &Share, audited: &Audited) -> Result<f64> {
    let (mut inside, mut tally) = (0, Tally::default());
    visit_edges(group, level, share, audited, |block, visit| {
        block.count(visit, share, &mut tally);
        let own_weight = tally.sums().next().map_or(0, |(_, weight)| weight);
        inside += 2 * (own_weight + share.loop_weight(visit.vertex));
    })?;
    let whole = share.graph_degree as f64;
    let by_chance: f64 = audited.entries.iter().map(|entry| (entry.total as f64 / whole).powi(2)).sum();
    Ok(inside as f64 / whole - by_chance)
}
