//! Visits in blocks: read the labels around some vertices, read the totals that their choices turn
//! on, decide, and commit the moves. No label or total that a block has read outlives it.

use std::iter::Peekable;
use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use anyhow::Result;
use farline::{Client, Completion, Error, Records, Snapshot};

use super::atlas::Atlas;
use super::choosing::{self, Choice};
use super::level::{BLANK, Fetch, Level, Marks, Moves};
use super::numbering::Numbering;
use super::share::{Scale, Share};
use crate::crew::Crew;

/// The most visits that one read may serve.
const VISITS_MAX: usize = 4096;
/// The most is what an ordinary read takes. Only a single vertex may have more links.
const BLOCK_LINKS: RangeInclusive<usize> = 16_384..=60_000;
/// A hub's row takes several reads of this length. In one, its state might be gone before it had ended.
const READ_RECORDS_MAX: usize = 1 << 17;
/// So many blocks may be reading at once.
const LANES: RangeInclusive<usize> = 3..=6;
const LANE_VISITS_MIN: usize = 1024;
const LANE_LINKS_MIN: usize = 12_000;
/// The most vertices that are visited [in turn](AtOnce::InTurn) by one read.
pub const IN_TURN_MAX: usize = 2 * LANE_VISITS_MIN - 1;
const VERTICES_IN_FLIGHT: RangeInclusive<usize> = 16_384..=49_152;

/// In the place of a total that has not come. No true one is negative.
const UNASKED: i64 = i64::MIN;
const ASKED: i64 = i64::MIN + 1;

/// The most vertices between their read and their move.
#[derive(Clone, Copy)]
pub enum AtOnce {
    /// They are in one block, so each visit sees all the moves that its worker has made.
    InTurn(usize),
    Overlapping(usize),
}

impl AtOnce {
    pub const ANY: Self = Self::Overlapping(usize::MAX);
}

/// Some vertices, and what the store says of their neighbourhoods.
#[derive(Default)]
pub struct Block {
    /// For its first read, which has the labels. While most vertices are alone, the totals that matter are in the neighbours' own records.
    fetch: Fetch,
    /// Those that are not over.
    visits: Vec<Visit>,
    /// For each vertex in turn, its own place and then its neighbours'.
    rows: Vec<u32>,
    /// A vertex has one place, and is fetched once.
    places: Numbering,
    marks: Vec<Marks>,
    /// Whether those of all the places have come.
    has_marks: bool,
    /// Those of the labels, and by place the number of its label among them. Only a block that needs totals has them.
    communities: Numbering,
    memberships: Vec<u32>,
    totals: Totals,
    /// By community, the weight of one visit's links. They are zero between visits.
    sums: Vec<u64>,
    tally: Vec<(u32, u64)>,
    /// That of the marks, unless totals are read from the latest state.
    state: Option<Snapshot>,
    moves: Moves,
}

/// Those of a block's communities, by their numbers there.
#[derive(Default)]
struct Totals {
    values: Vec<i64>,
    /// Those that have been asked for, and how many of them have come.
    asked: Vec<u32>,
    answered: usize,
}

impl Totals {
    /// If it has not been read, the next read will fetch it.
    #[inline]
    fn get(&mut self, community: u32) -> Option<i64> {
        let value = &mut self.values[community as usize];
        if *value == UNASKED {
            *value = ASKED;
            self.asked.push(community);
        }
        (*value != ASKED).then_some(*value)
    }
}

/// One vertex of a block.
pub struct Visit {
    pub vertex: u32,
    /// Those of the share's links that the visit follows.
    pub links: Range<usize>,
    pub degree: u64,
    row_start: usize,
}

/// How a choice differs from the plain one.
#[derive(Clone, Copy)]
pub struct Bias {
    /// See [`choosing::choose`].
    pub near_tie: f64,
    /// What the vertex's own total lacks of its degree.
    pub unentered: u64,
    /// The share of its links that the visit follows. Chance alone would put as few in each community.
    pub followed: f64,
}

impl Bias {
    pub const NONE: Self = Self { near_tie: 0.0, unentered: 0, followed: 1.0 };
}

/// How a visitor leaves a visit.
#[derive(PartialEq)]
pub enum VisitState {
    Over,
    /// It is to be called again, when the totals that it asked for have come.
    Waiting,
}

impl Block {
    pub fn marks(&self, visit: &Visit) -> Marks {
        self.marks[self.rows[visit.row_start] as usize]
    }

    /// Those at the far end of each of the visit's links.
    pub fn marks_around(&self, visit: &Visit) -> impl Iterator<Item = Marks> {
        let places = &self.rows[visit.row_start + 1..][..visit.links.len()];
        places.iter().map(|&place| self.marks[place as usize])
    }

    pub fn label(&self, visit: &Visit) -> u32 {
        self.marks(visit).label
    }

    pub fn labels_around(&self, visit: &Visit) -> impl Iterator<Item = u32> {
        self.marks_around(visit).map(|marks| marks.label)
    }

    /// The weight of the visit's links into its own community, and of all.
    pub fn weigh(&self, visit: &Visit, share: &Share) -> (u64, u64) {
        let (own, links) = (self.label(visit), self.labels_around(visit).zip(visit.links.clone()));
        links.fold((0, 0), |(inside, all), (label, link)| {
            (inside + u64::from(label == own) * share.weight(link), all + share.weight(link))
        })
    }

    /// Those of the visit's links that have some weight and stay in its community, with their far ends.
    pub fn inner_links(&self, visit: &Visit, share: &Share) -> impl Iterator<Item = (usize, u32)> {
        let (own, ends) = (self.label(visit), share.neighbours(visit.links.clone()).iter().copied());
        let links = self.labels_around(visit).zip(visit.links.clone().zip(ends));
        links.filter(move |&(label, (link, _))| label == own && share.weight(link) > 0).map(|(_, link)| link)
    }

    /// The total of the visit's community. If it has not been read, the next read will fetch it.
    #[inline]
    pub fn own_total(&mut self, visit: &Visit) -> Option<i64> {
        self.number_communities();
        self.totals.get(self.memberships[self.rows[visit.row_start] as usize])
    }

    /// That of a community which a choice has named.
    pub fn total(&mut self, community: u32) -> i64 {
        self.totals.values[self.communities.number(community)]
    }

    /// The community that suits the vertex best, by the links whose far ends `counts` admits. If that turns on totals that
    /// have not been read, the next read will fetch them.
    pub fn choose(
        &mut self,
        visit: &Visit,
        share: &Share,
        Bias { near_tie, unentered, followed }: Bias,
        counts: impl Fn(u32, Marks) -> bool,
    ) -> Option<Choice> {
        self.number_communities();
        let Self { rows, marks, memberships, totals, sums, tally, .. } = self;
        let own = memberships[rows[visit.row_start] as usize];
        tally.resize(tally.len().max(2 + visit.links.len()), (0, 0));
        // Each sum starts from one, since a link may weigh nothing.
        (tally[0].0, sums[own as usize]) = (own, 1);
        let (mut count, links) = (1, visit.links.clone().zip(share.neighbours(visit.links.clone())));
        for (&place, (link, &end)) in rows[visit.row_start + 1..].iter().zip(links) {
            if counts(end, marks[place as usize]) {
                // Whether a community is new cannot be predicted, so nothing here branches on it.
                let community = memberships[place as usize];
                let sum = &mut sums[community as usize];
                tally[count].0 = community;
                count += usize::from(*sum == 0);
                *sum = (*sum).max(1) + share.weight(link);
            }
        }
        tally[..count].iter_mut().for_each(|it| it.1 = std::mem::take(&mut sums[it.0 as usize]) - 1);
        let total_of = |it| Some(totals.get(it)? + if it == own { unentered as i64 } else { 0 });
        let scale = Scale { resolution: share.scale.resolution * followed, ..share.scale };
        let choice = choosing::choose(scale, visit.degree, &tally[..count], near_tie, total_of)?;
        Some(Choice { community: self.communities.keys()[choice.community as usize], ..choice })
    }

    /// A vertex that fits nowhere had better leave for the community of its own number, if that is empty. No other vertex
    /// chooses that one. If its total has not been read, the next read will fetch it.
    pub fn or_alone(&mut self, visit: &Visit, share: &Share, choice: Choice) -> Option<Choice> {
        if choice.score >= 0.0 {
            return Some(choice);
        }
        let own = self.communities.number(visit.vertex);
        self.totals.values.resize(self.communities.keys().len(), UNASKED);
        self.sums.resize(self.sums.len().max(self.communities.keys().len()), 0);
        let gain = choice.gain - share.scale.reward(choice.score);
        let alone = Choice { community: visit.vertex, weight: 0, gain, lead: 0.0, score: 0.0 };
        Some(if self.totals.get(own as u32)? == 0 { alone } else { choice })
    }

    /// Moves a vertex between communities whose totals have been read. Later visits see it.
    pub fn commit_move(&mut self, visit: &Visit, degree: u64, to: u32) {
        self.totals.values[self.memberships[self.rows[visit.row_start] as usize] as usize] -= degree as i64;
        self.moves.push(visit.vertex, degree, self.label(visit), to);
        self.join(visit, degree, to);
    }

    /// The same for a vertex that has no label yet.
    pub fn commit_entry(&mut self, visit: &Visit, degree: u64, to: u32) {
        self.moves.push_entry(visit.vertex, degree, to);
        self.join(visit, degree, to);
    }

    fn join(&mut self, visit: &Visit, degree: u64, to: u32) {
        let (place, community) = (self.rows[visit.row_start] as usize, self.communities.number(to));
        (self.marks[place].label, self.memberships[place]) = (to, community as u32);
        self.totals.values[community] += degree as i64;
    }

    #[inline]
    fn number_communities(&mut self) {
        if self.memberships.is_empty() {
            self.number_all_communities();
        }
    }

    fn number_all_communities(&mut self) {
        let Self { places, communities, marks, memberships, visits, .. } = self;
        if self.fetch.total {
            // The totals so far are those of the places, and a vertex that is alone has its own as its label.
            std::mem::swap(places, communities);
            memberships.extend(marks.iter().enumerate().map(|(place, marks)| {
                let is_own = communities.keys()[place] == marks.label;
                (if is_own { place } else { communities.number(marks.label) }) as u32
            }));
        } else {
            // A visit may name one more, to go alone.
            communities.reset(marks.len() + visits.len());
            memberships.extend(marks.iter().map(|marks| communities.number(marks.label) as u32));
        }
        self.totals.values.resize(communities.keys().len(), UNASKED);
        self.sums.resize(self.sums.len().max(communities.keys().len()), 0);
    }

    /// Takes vertices until it has `most_visits`, or the next would take it to `most_links`.
    fn fill(
        &mut self,
        waiting: &mut Peekable<impl Iterator<Item = (u32, Range<usize>)>>,
        most_visits: usize,
        most_links: usize,
    ) {
        let mut row_words = 0;
        while self.visits.len() < most_visits
            && let Some((vertex, links)) =
                waiting.next_if(|(_, links)| row_words == 0 || row_words + links.len() < most_links)
        {
            row_words += 1 + links.len();
            self.visits.push(Visit { vertex, links, degree: 0, row_start: 0 });
        }
    }

    /// Forgets all that was read, and lists the vertices around the visits.
    fn list_rows(&mut self, share: &Share) {
        self.rows.clear();
        self.marks.clear();
        self.memberships.clear();
        self.totals.values.clear();
        self.totals.asked.clear();
        (self.has_marks, self.totals.answered, self.state) = (false, 0, None);
        // Nearly every row misses the cache. In a loop that does little else, many miss at once.
        for visit in &mut self.visits {
            (visit.row_start, visit.degree) = (self.rows.len(), share.degree(visit.vertex));
            self.rows.push(visit.vertex);
            self.rows.extend_from_slice(share.neighbours(visit.links.clone()));
        }
    }

    fn begin(&mut self, share: &Share) {
        self.list_rows(share);
        // If the places become the communities, each may name one more, as its label.
        self.places.reset(self.rows.len() * if self.fetch.total { 2 } else { 1 });
        self.rows.iter_mut().for_each(|id| *id = self.places.number(*id) as u32);
    }

    fn absorb(&mut self, level: &Level, records: &Records) {
        if self.has_marks {
            let Totals { values, asked, answered } = &mut self.totals;
            for (&community, total) in asked[*answered..].iter().zip(level.totals_in(records)) {
                values[community as usize] = total;
            }
            *answered += records.len();
            return;
        }
        let labels = level.labels_in(records);
        match level.shifts_in(records, self.fetch) {
            None if level.has_blanks => {
                let ids = &self.places.keys()[self.marks.len()..];
                let labels = labels.zip(ids).map(|(label, &id)| if label == BLANK { id } else { label });
                self.marks.extend(labels.map(|label| Marks { label, group: label }));
            }
            None => self.marks.extend(labels.map(|label| Marks { label, group: label })),
            Some(shifts) => self.marks.extend(
                labels.zip(shifts).map(|(label, shift)| Marks { label, group: label.wrapping_add(shift) }),
            ),
        }
        if self.fetch.total {
            self.totals.values.extend(level.totals_in(records));
        }
        self.has_marks = self.marks.len() == self.places.keys().len();
    }

    fn is_whole(&self) -> bool {
        self.has_marks && self.totals.answered == self.totals.asked.len()
    }

    /// Asks for the records that the block still lacks, unless all its visits are over.
    fn request(&self, client: &mut Client, level: &Level, tag: u64) -> Result<()> {
        if self.visits.is_empty() {
            return Ok(());
        }
        if self.has_marks {
            let asked = self.totals.asked[self.totals.answered..].iter().take(READ_RECORDS_MAX);
            let ids = asked.map(|&community| self.communities.keys()[community as usize].into());
            return Ok(client.submit_read_fields(tag, &level.fields(Fetch::TOTALS)?, self.state, ids)?);
        }
        let ids = self.places.keys()[self.marks.len()..].iter().take(READ_RECORDS_MAX).map(|&id| id.into());
        Ok(client.submit_read_fields(tag, &level.fields(self.fetch)?, self.state, ids)?)
    }

    fn visit_all(&mut self, mut visitor: impl FnMut(&mut Block, &Visit) -> VisitState) {
        let mut visits = std::mem::take(&mut self.visits);
        visits.retain(|visit| visitor(self, visit) == VisitState::Waiting);
        self.visits = visits;
    }
}

/// Follows some links of each vertex while nothing moves. A hub's take several visits. The marks are from the `atlas`, if there is one.
pub fn survey(
    crew: &mut Crew,
    level: &Level,
    atlas: Option<&Atlas>,
    share: &Share,
    vertices: impl Iterator<Item = (u32, Range<usize>)>,
    fetch: Fetch,
    mut visitor: impl FnMut(&Block, &Visit),
) -> Result<()> {
    let most = *BLOCK_LINKS.start();
    let pieces = vertices.flat_map(|(vertex, Range { start, end })| {
        (start..end.max(start + 1)).step_by(most).map(move |start| (vertex, start..end.min(start + most)))
    });
    if let Some(atlas) = atlas {
        let (mut block, mut waiting) = (Block::default(), pieces.peekable());
        while waiting.peek().is_some() {
            crew.group.check()?;
            block.fill(&mut waiting, VISITS_MAX, most);
            block.list_rows(share);
            atlas.look_up(&block.rows, &mut block.marks);
            block.rows.iter_mut().zip(0..).for_each(|(id, place)| *id = place);
            block.visits.iter().for_each(|visit| visitor(&block, visit));
            block.visits.clear();
        }
        return Ok(());
    }
    visit(crew, level, share, pieces, AtOnce::ANY, fetch, |block, visit| {
        visitor(block, visit);
        VisitState::Over
    })
}

/// Visits each vertex once, along the links that come with it, and returns when every move has been acknowledged.
pub fn visit(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    vertices: impl Iterator<Item = (u32, Range<usize>)>,
    at_once: AtOnce,
    fetch: Fetch,
    mut visitor: impl FnMut(&mut Block, &Visit) -> VisitState,
) -> Result<()> {
    // Visits in one block see each other's moves and visits in two do not, so a second lane opens
    // only when blocks are large enough to be worth overlapping.
    let (at_once, lane_count) = match at_once {
        AtOnce::Overlapping(most) if !crew.is_in_order => {
            let most = most.clamp(1, crew.scaled(VERTICES_IN_FLIGHT));
            // On a higher level a few vertices have that many links.
            let full = (most / LANE_VISITS_MIN).max(most * share.mean_links() / LANE_LINKS_MIN);
            (most, full.clamp(1, crew.scaled(LANES)).min(most))
        }
        AtOnce::Overlapping(most) | AtOnce::InTurn(most) => (most.clamp(1, IN_TURN_MAX), 1),
    };
    let block_visits = (at_once / lane_count).min(VISITS_MAX);
    // Large blocks read less, but on a small level their moves collide for many sweeps.
    let most_links =
        (share.owners.shape.vertices as usize).clamp(crew.scaled(BLOCK_LINKS), *BLOCK_LINKS.end());
    let mut lanes: Vec<Block> = (0..lane_count).map(|_| Block { fetch, ..Block::default() }).collect();
    let mut waiting = vertices.peekable();
    let mut moves_in_flight = 0;
    let mut asked_at = vec![Instant::now(); lane_count];
    loop {
        crew.group.check()?;
        let mut in_flight = moves_in_flight + lanes.iter().map(|block| block.visits.len()).sum::<usize>();
        for (block, tag) in lanes.iter_mut().zip(0..).filter(|(block, _)| block.visits.is_empty()) {
            if in_flight + block_visits > at_once || waiting.peek().is_none() {
                break;
            }
            block.fill(&mut waiting, block_visits, most_links);
            in_flight += block.visits.len();
            block.begin(share);
            asked_at[tag as usize] = Instant::now();
            block.request(crew.client, level, tag)?;
            // The nodes can start on this block while the next is made.
            crew.client.poll(Duration::ZERO);
        }
        if in_flight == 0 {
            return Ok(());
        }
        crew.poll();
        while let Some(completion) = crew.client.next_completion() {
            match completion {
                Completion::Read { tag, result: Err(Error::SnapshotTooOld) }
                    if lanes[tag as usize].state.is_some() =>
                {
                    lanes[tag as usize].state = None;
                    lanes[tag as usize].request(crew.client, level, tag)?;
                }
                Completion::Read { tag, result } => {
                    let block = &mut lanes[tag as usize];
                    let records = result?;
                    crew.count_read(
                        records.len(),
                        std::mem::replace(&mut asked_at[tag as usize], Instant::now()),
                    );
                    block.absorb(level, &records);
                    block.state = (block.has_marks && level.has_heavy_vertices).then(|| records.snapshot());
                    if block.is_whole() {
                        block.visit_all(&mut visitor);
                    }
                    block.request(crew.client, level, tag)?;
                    moves_in_flight += level.submit(crew.client, &mut block.moves)?;
                }
                Completion::Update { result, .. } => {
                    let _unconditional = result?;
                    moves_in_flight -= 1;
                }
            }
        }
    }
}
