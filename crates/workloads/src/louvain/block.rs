//! Visits in blocks: read the labels around some vertices, read the communities that those name,
//! decide, and commit the moves. Nothing that a block has read outlives it.

use std::time::Duration;

use anyhow::{Result, ensure};
use farline::{Client, Completion, Error, Outcome, Records, Snapshot, Update};
use foldhash::HashMap;

use super::level::{Entry, Level};
use super::share::Share;

/// The most visits that one read or snapshot may serve.
const MOST_VISITS: usize = 4096;
/// A block closes once it has this many links, so that it stays in the cache and its snapshot young.
const FULL_LINKS: usize = 65_536;
const MOST_LANES: usize = 3;

/// A record's position in a block. A record is fetched once, as a vertex and as a community alike.
pub type Place = u32;

/// Some vertices, and what one state of the store says of their neighbourhoods.
#[derive(Default)]
pub struct Block {
    vertices: Vec<u32>,
    /// For each vertex in turn, its own place and then its neighbours'.
    rows: Vec<Place>,
    places: HashMap<u32, Place>,
    /// The state that the labels were read from. The totals come from the same one.
    snapshot: Option<Snapshot>,
    /// By place: the record's id, and what it holds.
    pub ids: Vec<u32>,
    pub entries: Vec<Entry>,
    /// By place, for the vertices and their neighbours only: the place of the label.
    pub communities: Vec<Place>,
    /// Updates to commit when the visitor returns.
    pub moves: Vec<Update>,
}

/// One vertex of a block.
pub struct Visit<'a> {
    pub vertex: u32,
    pub place: Place,
    /// In the order of [`Share::neighbours`].
    pub neighbours: &'a [Place],
}

impl Block {
    fn place(&mut self, id: u32) -> Place {
        *self.places.entry(id).or_insert_with(|| {
            self.ids.push(id);
            self.ids.len() as Place - 1
        })
    }

    /// Forgets everything, and takes up to `most` vertices.
    fn fill(&mut self, share: &Share, waiting: &mut impl Iterator<Item = u32>, most: usize) {
        self.vertices.clear();
        self.rows.clear();
        self.places.clear();
        self.ids.clear();
        self.forget_reads();
        while self.vertices.len() < most && self.rows.len() < FULL_LINKS {
            let Some(vertex) = waiting.next() else { break };
            self.vertices.push(vertex);
            for &id in std::iter::once(&vertex).chain(share.neighbours(vertex)) {
                let place = self.place(id);
                self.rows.push(place);
            }
        }
    }

    fn forget_reads(&mut self) {
        self.entries.clear();
        self.communities.clear();
        self.snapshot = None;
    }

    /// Starts the block's reads again, when its snapshot has grown too old.
    fn start_again(&mut self) {
        for id in self.ids.drain(self.communities.len()..) {
            self.places.remove(&id);
        }
        self.forget_reads();
    }

    /// Takes in the answer to a read. The first holds the labels, which name what else to fetch.
    fn absorb(&mut self, level: &mut Level, records: &Records) {
        let labels_read = self.snapshot.replace(records.snapshot()).is_some();
        self.entries.extend(level.entries(records));
        if !labels_read {
            for index in 0..self.entries.len() {
                let community = self.place(self.entries[index].label);
                self.communities.push(community);
            }
        }
    }

    /// Asks for the records that the block still lacks, if any. Both reads of a visit start here.
    fn request(&self, client: &mut Client, level: &Level, tag: u64) -> Result<bool> {
        let missing = &self.ids[self.entries.len()..];
        let records = missing.iter().map(|&id| level.record(id));
        match self.snapshot {
            _ if missing.is_empty() => return Ok(false),
            Some(snapshot) => client.submit_read_at(tag, snapshot, records)?,
            None => client.submit_read(tag, records)?,
        }
        Ok(true)
    }

    fn visit_all(&mut self, share: &Share, visitor: &mut impl FnMut(&mut Block, Visit)) {
        let rows = std::mem::take(&mut self.rows);
        let mut start = 0;
        for index in 0..self.vertices.len() {
            let vertex = self.vertices[index];
            let end = start + 1 + share.neighbours(vertex).len();
            visitor(self, Visit { vertex, place: rows[start], neighbours: &rows[start + 1..end] });
            start = end;
        }
        self.rows = rows;
    }
}

/// A block, and how many of its operations are in flight.
#[derive(Default)]
struct Lane {
    block: Block,
    in_flight: usize,
}

/// Visits each of `vertices` once, with about `at_once` of them between their read and their move.
/// Returns when every move has been acknowledged.
pub fn visit(
    client: &mut Client,
    level: &mut Level,
    share: &Share,
    vertices: impl IntoIterator<Item = u32>,
    at_once: usize,
    mut visitor: impl FnMut(&Level, &mut Block, Visit),
) -> Result<()> {
    // Visits in one block see each other's moves and visits in two do not, so a second lane opens
    // only when blocks are large enough to be worth overlapping.
    let lane_count = (at_once / 1024).clamp(1, MOST_LANES);
    let block_visits = (at_once / lane_count).clamp(1, MOST_VISITS);
    let mut lanes: Vec<Lane> = (0..lane_count).map(|_| Lane::default()).collect();
    let mut waiting = vertices.into_iter();
    loop {
        for (lane, tag) in lanes.iter_mut().zip(0..).filter(|(lane, _)| lane.in_flight == 0) {
            lane.block.fill(share, &mut waiting, block_visits);
            lane.in_flight = lane.block.request(client, level, tag)?.into();
        }
        if lanes.iter().all(|lane| lane.in_flight == 0) {
            return Ok(());
        }
        client.poll(Duration::from_millis(100));
        while let Some(completion) = client.next_completion() {
            match completion {
                Completion::Read { tag, result } => {
                    let Lane { block, in_flight } = &mut lanes[tag as usize];
                    match result {
                        Err(Error::SnapshotTooOld) => block.start_again(),
                        result => block.absorb(level, &result?),
                    }
                    if !block.request(client, level, tag)? {
                        block.visit_all(share, &mut |block, visit| visitor(level, block, visit));
                        *in_flight = block.moves.len();
                        block.moves.drain(..).try_for_each(|update| client.submit_update(tag, update))?;
                    }
                }
                Completion::Update { tag, result } => {
                    // Only its owner moves a vertex, and not before its last move was acknowledged.
                    ensure!(
                        result? == Outcome::Committed,
                        "violation: a label was not as its owner had read it"
                    );
                    lanes[tag as usize].in_flight -= 1;
                }
            }
        }
    }
}

/// The weight from one vertex to each community around it.
#[derive(Default)]
pub struct Tally {
    /// By place: where the community is in `sums`. Left over from earlier vertices, so check it.
    positions: Vec<u32>,
    sums: Vec<(Place, u64)>,
}

impl Tally {
    /// The first item is the vertex's own community, and includes its loop.
    pub fn count(&mut self, block: &Block, visit: &Visit, share: &Share) -> &[(Place, u64)] {
        self.positions.resize(self.positions.len().max(block.ids.len()), 0);
        self.sums.clear();
        self.add(block.communities[visit.place as usize], 0);
        for (&neighbour, &weight) in visit.neighbours.iter().zip(share.weights(visit.vertex)) {
            self.add(block.communities[neighbour as usize], weight);
        }
        &self.sums
    }

    fn add(&mut self, community: Place, weight: u64) {
        let position = &mut self.positions[community as usize];
        match self.sums.get_mut(*position as usize) {
            Some((counted, sum)) if *counted == community => *sum += weight,
            _ => {
                *position = self.sums.len() as u32;
                self.sums.push((community, weight));
            }
        }
    }
}
