//! Visits in blocks: read the labels around some vertices, read the totals that their choices turn
//! on, decide, and commit the moves. No label or total that a block has read outlives it.

use std::iter::Peekable;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use anyhow::Result;
use farline::{Client, Completion, Error, Records, Snapshot};

use super::level::{Fetch, Level, Moves};
use super::numbering::{Numbering, Tally};
use super::share::Share;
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
/// With no more vertices in flight than this, each visit sees all the moves that its worker has made.
pub const IN_TURN_MAX: usize = 2 * LANE_VISITS_MIN - 1;
const VERTICES_IN_FLIGHT: RangeInclusive<usize> = 16_384..=49_152;

/// What a record says of its vertex.
#[derive(Clone, Copy)]
pub struct Marks {
    pub label: u32,
    pub group: u32,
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
    /// Those whose totals have been asked for, and the totals as far as they have come.
    communities: Numbering,
    totals: Vec<i64>,
    /// That of the marks, unless totals are read from the latest state.
    state: Option<Snapshot>,
    moves: Moves,
}

/// One vertex of a block.
pub struct Visit {
    pub vertex: u32,
    /// Those of the share's links that the visit follows.
    pub links: Range<usize>,
    row_start: usize,
}

/// How a visitor leaves a visit.
#[derive(PartialEq)]
pub enum VisitState {
    Over,
    /// It is to be called again, when the totals that it [asked for](Block::total) have come.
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

    /// Sums the visit's links by community. The vertex's own comes first.
    pub fn count(&self, visit: &Visit, share: &Share, tally: &mut Tally) {
        tally.reset(1 + visit.links.len());
        tally.add(self.label(visit), 0);
        for (label, link) in self.labels_around(visit).zip(visit.links.clone()) {
            tally.add(label, share.weight(link));
        }
    }

    /// The total of a community that is some vertex's label here. If it has not been read, the next
    /// read will fetch it.
    #[inline]
    pub fn total(&mut self, community: u32) -> Option<i64> {
        self.totals.get(self.communities.number(community)).copied()
    }

    /// Moves a vertex between communities whose totals have been read. Later visits see it.
    pub fn commit_move(&mut self, visit: &Visit, degree: u64, to: u32) {
        let from = std::mem::replace(&mut self.marks[self.rows[visit.row_start] as usize].label, to);
        self.totals[self.communities.number(from)] -= degree as i64;
        self.totals[self.communities.number(to)] += degree as i64;
        self.moves.push(visit.vertex, degree, from, to);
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
            self.visits.push(Visit { vertex, links, row_start: 0 });
        }
    }

    /// Forgets all that was read, and lists the records around the visits that are not over.
    fn begin(&mut self, share: &Share) {
        self.rows.clear();
        self.marks.clear();
        self.totals.clear();
        (self.has_marks, self.state) = (false, None);
        // Nearly every row misses the cache. In a loop that does little else, many miss at once.
        for visit in &mut self.visits {
            visit.row_start = self.rows.len();
            self.rows.push(visit.vertex);
            self.rows.extend_from_slice(share.neighbours(visit.links.clone()));
        }
        // If the places become the communities, each may name one more, as its label.
        self.places.reset(self.rows.len() * if self.fetch.total { 2 } else { 1 });
        self.rows.iter_mut().for_each(|id| *id = self.places.number(*id) as u32);
    }

    fn absorb(&mut self, level: &Level, records: &Records) {
        if self.has_marks {
            return self.totals.extend(level.totals_in(records));
        }
        let labels = level.labels_in(records);
        match level.shifts_in(records, self.fetch) {
            None => self.marks.extend(labels.map(|label| Marks { label, group: label })),
            Some(shifts) => self.marks.extend(
                labels.zip(shifts).map(|(label, shift)| Marks { label, group: label.wrapping_add(shift) }),
            ),
        }
        if self.fetch.total {
            self.totals.extend(level.totals_in(records));
        }
        self.has_marks = self.marks.len() == self.places.keys().len();
        match self.fetch.total {
            _ if !self.has_marks => {}
            true => std::mem::swap(&mut self.places, &mut self.communities),
            false => self.communities.reset(self.marks.len()),
        }
    }

    fn lacking(&self) -> (Fetch, &[u32]) {
        match self.has_marks {
            false => (self.fetch, &self.places.keys()[self.marks.len()..]),
            true => (Fetch::TOTALS, &self.communities.keys()[self.totals.len()..]),
        }
    }

    /// Asks for the records that the block still lacks, unless all its visits are over.
    fn request(&self, client: &mut Client, level: &Level, tag: u64) -> Result<()> {
        if self.visits.is_empty() {
            return Ok(());
        }
        let (fetch, ids) = self.lacking();
        let ids = ids.iter().take(READ_RECORDS_MAX).map(|&id| id.into());
        Ok(client.submit_read_fields(tag, &level.fields(fetch)?, self.state, ids)?)
    }

    fn visit_all(&mut self, mut visitor: impl FnMut(&mut Block, &Visit) -> VisitState) {
        let mut visits = std::mem::take(&mut self.visits);
        visits.retain(|visit| visitor(self, visit) == VisitState::Waiting);
        self.visits = visits;
    }
}

/// Follows some links of each vertex while nothing moves. A hub's take several visits.
pub fn survey(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    vertices: impl Iterator<Item = (u32, Range<usize>)>,
    fetch: Fetch,
    mut visitor: impl FnMut(&Block, &Visit),
) -> Result<()> {
    let most = *BLOCK_LINKS.start();
    let pieces = vertices.flat_map(|(vertex, Range { start, end })| {
        (start..end.max(start + 1)).step_by(most).map(move |start| (vertex, start..end.min(start + most)))
    });
    visit(crew, level, share, pieces, usize::MAX, fetch, |block, visit| {
        visitor(block, visit);
        VisitState::Over
    })
}

/// Visits each vertex once, along the links that come with it, with at most `at_once` vertices
/// between their read and their move. Returns when every move has been acknowledged.
pub fn visit(
    crew: &mut Crew,
    level: &Level,
    share: &Share,
    vertices: impl Iterator<Item = (u32, Range<usize>)>,
    at_once: usize,
    fetch: Fetch,
    mut visitor: impl FnMut(&mut Block, &Visit) -> VisitState,
) -> Result<()> {
    // Visits in one block see each other's moves and visits in two do not, so a second lane opens
    // only when blocks are large enough to be worth overlapping.
    let at_once =
        at_once.clamp(1, if crew.is_in_order { IN_TURN_MAX } else { crew.scaled(VERTICES_IN_FLIGHT) });
    let lane_count = (at_once / LANE_VISITS_MIN).clamp(1, crew.scaled(LANES));
    let block_visits = (at_once / lane_count).min(VISITS_MAX);
    // Large blocks read less, but on a small level their moves collide for many sweeps.
    let most_links =
        (share.owners.shape.vertices as usize).clamp(crew.scaled(BLOCK_LINKS), *BLOCK_LINKS.end());
    let mut lanes: Vec<Block> = (0..lane_count).map(|_| Block { fetch, ..Block::default() }).collect();
    let mut waiting = vertices.peekable();
    let mut moves_in_flight = 0;
    let client = &mut *crew.client;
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
            block.request(client, level, tag)?;
            // The nodes can start on this block while the next is made.
            client.poll(Duration::ZERO);
        }
        if in_flight == 0 {
            return Ok(());
        }
        client.poll(Duration::from_millis(100));
        while let Some(completion) = client.next_completion() {
            match completion {
                Completion::Read { tag, result: Err(Error::SnapshotTooOld) }
                    if lanes[tag as usize].state.is_some() =>
                {
                    lanes[tag as usize].state = None;
                    lanes[tag as usize].request(client, level, tag)?;
                }
                Completion::Read { tag, result } => {
                    let block = &mut lanes[tag as usize];
                    let records = result?;
                    crew.reads += records.len() as u64;
                    block.absorb(level, &records);
                    block.state = (block.has_marks && level.has_heavy_vertices).then(|| records.snapshot());
                    if block.lacking().1.is_empty() {
                        block.visit_all(&mut visitor);
                    }
                    block.request(client, level, tag)?;
                    moves_in_flight += level.submit(client, &mut block.moves)?;
                }
                Completion::Update { result, .. } => {
                    let _unconditional = result?;
                    moves_in_flight -= 1;
                }
            }
        }
    }
}
