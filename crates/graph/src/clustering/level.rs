//! One level's table, and the steps between sweeps that rewrite it while nothing moves.
//!
//! Record *n* is both vertex *n* (its label, and the *coarse* number of the vertex that it belongs to on the next level)
//! and community *n* (its total). Weights are integers, so a total is exactly its members' sum in any order.
//!
//! Only a vertex's owner sets its label, so every field is a counter, and no move or load has a trip for locks. A label that
//! was not as its owner had read it would show in the totals.
//!
//! No step changes what it has read, so any of them can be done again after a loss.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use farline::{Client, Field, Fields, Records, Schema, Table, Type, Updates};

use super::numbering::Numbering;
use super::owners::Shape;
use super::share::Share;
use crate::crew::Crew;

/// Records in one read of those steps.
const CHUNK_RECORDS: RangeInclusive<usize> = 32_768..=131_072;

/// What a record holds. A field that was not fetched is zero.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub label: u32,
    pub coarse: u32,
    pub total: i64,
}

/// Which fields a read fetches, or a load sets.
#[derive(Clone, Copy, Default)]
pub struct Fetch {
    pub label: bool,
    pub coarse: bool,
    pub total: bool,
}

impl Fetch {
    pub const LABELS: Self = Self { label: true, coarse: false, total: false };
    pub const COARSE: Self = Self { label: false, coarse: true, total: false };
    pub const TOTALS: Self = Self { label: false, coarse: false, total: true };
    pub const LABELS_AND_TOTALS: Self = Self { total: true, ..Self::LABELS };
    pub const ALL: Self = Self { coarse: true, ..Self::LABELS_AND_TOTALS };
}

/// Moves that have yet to be submitted, as columns.
#[derive(Default)]
pub struct Moves {
    vertices: Vec<u64>,
    /// The community that each leaves and the one that it joins, and what their totals gain.
    labels: [Vec<u32>; 2],
    amounts: [Vec<i64>; 2],
}

impl Moves {
    pub fn push(&mut self, vertex: u32, degree: u64, from: u32, to: u32) {
        self.vertices.push(vertex.into());
        for (side, (label, amount)) in [(from, -(degree as i64)), (to, degree as i64)].into_iter().enumerate()
        {
            self.labels[side].push(label);
            self.amounts[side].push(amount);
        }
    }
}

/// Which of a level's two tables.
#[derive(Clone, Copy)]
pub enum Role {
    Communities,
    /// The connected parts of those: Leiden's cells, and on level 0 at last the run's result.
    Pieces,
}

/// A handle on a level's table.
#[derive(Clone)]
pub struct Level {
    table: Table,
    label: Field<u32>,
    coarse: Field<u32>,
    total: Field<i64>,
}

impl Level {
    /// Finds a table that has been created.
    pub fn open(crew: &mut Crew, role: Role, depth: usize, shape: Shape) -> Result<Self> {
        let name = table_name(role, depth, shape);
        Self::new(crew.group.table(crew.client, &name, &schema(), shape.vertices.into())?)
    }

    /// All workers call this together. The table may be left from an earlier try, with any contents.
    pub fn create(crew: &mut Crew, role: Role, depth: usize, shape: Shape) -> Result<Self> {
        Self::new(crew.create_table(&table_name(role, depth, shape), &schema(), shape.vertices.into())?)
    }

    fn new(table: Table) -> Result<Self> {
        Ok(Self {
            label: table.field("label")?,
            coarse: table.field("coarse")?,
            total: table.field("total")?,
            table,
        })
    }

    /// Puts each of this worker's vertices in a community of its own.
    pub fn separate(&self, crew: &mut Crew, share: &Share) -> Result<()> {
        let alone = |vertex| Entry { label: vertex, coarse: 0, total: share.degree(vertex) as i64 };
        self.write(crew, share, Fetch::LABELS_AND_TOTALS, &Vec::from_iter(share.owners.vertices().map(alone)))
    }

    /// Gives this worker's vertices these labels, and every community the total that follows from them. Returns its records.
    pub fn relabel(&self, crew: &mut Crew, share: &Share, labels: &[u32]) -> Result<Vec<Entry>> {
        let mut entries = Vec::from_iter(labels.iter().map(|&label| Entry { label, coarse: 0, total: 0 }));
        let (sums, _) = sum_degrees(share, &entries);
        for (community, sum) in share.owners.tell(crew, sums)?.into_iter().flatten() {
            entries[share.row(community)].total += sum as i64;
        }
        self.write(crew, share, Fetch::LABELS_AND_TOTALS, &entries).map(|()| entries)
    }

    pub fn fields(&self, Fetch { label, coarse, total }: Fetch) -> Result<Fields> {
        let names = [label.then_some("label"), total.then_some("total"), coarse.then_some("coarse")];
        Ok(self.table.select(names.into_iter().flatten())?)
    }

    pub fn entries_in(&self, records: &Records, fetch: Fetch) -> impl Iterator<Item = Entry> {
        (0..records.len()).map(move |at| Entry {
            label: if fetch.label { records.get(at, self.label) } else { 0 },
            coarse: if fetch.coarse { records.get(at, self.coarse) } else { 0 },
            total: if fetch.total { records.get(at, self.total) } else { 0 },
        })
    }

    /// Empties `moves`, and returns their number. Each is one update, which takes a vertex and its degree from one community to another.
    pub fn submit(&self, client: &mut Client, moves: &mut Moves) -> Result<usize> {
        let Moves { vertices, labels: [from, to], amounts: [lost, gained] } = std::mem::take(moves);
        if !vertices.is_empty() {
            let [left, joined] =
                [&from, &to].map(|labels| Vec::from_iter(labels.iter().map(|&it| u64::from(it))));
            let mut updates = Updates::new();
            updates.set(&vertices, self.label, &to);
            updates.add(&left, self.total, &lost).add(&joined, self.total, &gained);
            client.submit_update_each(std::iter::repeat(0), &updates)?;
        }
        Ok(vertices.len())
    }

    /// Reads any number of records. It takes several reads, so nothing may be moving.
    pub fn read(&self, crew: &mut Crew, fetch: Fetch, ids: impl Iterator<Item = u32>) -> Result<Vec<Entry>> {
        let (mut ids, mut entries) = (ids.peekable(), Vec::new());
        while ids.peek().is_some() {
            crew.group.check()?;
            let chunk = ids.by_ref().take(crew.scaled(CHUNK_RECORDS));
            let records = crew.client.read_fields(&self.fields(fetch)?, None, chunk.map(u64::from))?;
            entries.extend(self.entries_in(&records, fetch));
        }
        crew.reads += entries.len() as u64;
        Ok(entries)
    }

    /// Overwrites some fields of this worker's records. It does not wait for the others.
    pub fn write(&self, crew: &mut Crew, share: &Share, which: Fetch, mut entries: &[Entry]) -> Result<()> {
        let (fields, mut rows) = (self.fields(which)?, Vec::new());
        for range in share.owners.ranges() {
            rows.clear();
            for &Entry { label, coarse, total } in entries.split_off(..range.len()).expect("each row has one")
            {
                let end = rows.len() + fields.row_bytes();
                let words =
                    [(which.label, label.into()), (which.total, total as u64), (which.coarse, coarse.into())];
                words.iter().filter(|it| it.0).for_each(|(_, word)| rows.extend(word.to_le_bytes()));
                rows.truncate(end);
            }
            let (work, rows) = (crew.client.take_on(), rows.chunks(fields.row_bytes()));
            crew.client.load_fields(work.handover(), &fields, range.map(u64::from).zip(rows))?;
        }
        Ok(())
    }

    /// Checks that every total is the sum of its members' degrees. Returns how many of this worker's communities have
    /// members, and what they take from the modularity.
    pub fn check_totals(&self, crew: &mut Crew, share: &Share) -> Result<(u32, f64)> {
        let entries = self.read(crew, Fetch::LABELS_AND_TOTALS, share.owners.vertices())?;
        let sums = share.owners.tell(crew, sum_degrees(share, &entries).0)?;
        count_occupied(share, &entries, &sums).map(|(rows, penalty)| (rows.len() as u32, penalty))
    }

    /// Checks the totals too, and numbers the communities that have members.
    pub fn audit(&self, crew: &mut Crew, share: &Share) -> Result<Audited> {
        let entries = self.read(crew, Fetch::LABELS_AND_TOTALS, share.owners.vertices())?;
        let (sums, places) = sum_degrees(share, &entries);
        let (mut communities, mut penalty) = (0, 0.0);
        let numbers = share.owners.ask(crew, sums.into_iter(), |crew, sums| {
            let (occupied, own) = count_occupied(share, &entries, sums)?;
            let all = crew.gather((occupied.len() as u32, own))?;
            (communities, penalty) = (all.iter().map(|it| it.0).sum(), all.iter().map(|it| it.1).sum());
            let (first, mut numbers) = (all[..crew.rank].iter().map(|it| it.0).sum(), vec![0; entries.len()]);
            occupied.into_iter().zip(first..).for_each(|(row, number)| numbers[row] = number);
            Ok(move |&(community, _): &(u32, u64)| numbers[share.row(community)])
        })?;
        let numbers = places.into_iter().map(|place| numbers[place as usize]).collect();
        Ok(Audited { communities, penalty, entries, numbers })
    }

    /// Gives each vertex the community that its coarse vertex ended in on the level above, with its total. The labels
    /// there are all low, and are spread out, or a few workers would own every community.
    pub fn inherit(&self, crew: &mut Crew, share: &Share, above: &Level) -> Result<()> {
        let [count, above_count] = [self, above].map(|level| level.table.record_count());
        let spread = |label: u64| (label * count / above_count) as u32;
        let mut entries = self.read(crew, Fetch::COARSE, share.owners.vertices())?;
        let mut coarse = Numbering::default();
        coarse.reset(entries.len().min(above_count as usize));
        entries.iter_mut().for_each(|entry| entry.label = coarse.number(entry.coarse) as u32);
        let labels = above.read(crew, Fetch::LABELS, coarse.keys().iter().copied())?;
        for entry in &mut entries {
            (entry.label, entry.total) = (spread(labels[entry.label as usize].label.into()), 0);
        }
        let first_from = |id: u32| (u64::from(id) * above_count).div_ceil(count);
        let own = share.owners.ranges().flat_map(|range| first_from(range.start)..first_from(range.end));
        for (label, community) in
            own.clone().zip(above.read(crew, Fetch::TOTALS, own.map(|label| label as u32))?)
        {
            entries[share.row(spread(label))].total = community.total;
        }
        self.write(crew, share, Fetch::LABELS_AND_TOTALS, &entries)
    }
}

/// A level whose totals were found right.
pub struct Audited {
    /// Those with members, in the whole level, and what their totals take from the modularity.
    pub communities: u32,
    pub penalty: f64,
    /// This worker's records.
    pub entries: Vec<Entry>,
    /// For each of its vertices, the place of its community among those with members.
    pub numbers: Vec<u32>,
}

/// What this worker's vertices add to each community that they are in, and the place of each vertex's among those.
fn sum_degrees(share: &Share, entries: &[Entry]) -> (Vec<(u32, u64)>, Vec<u32>) {
    let (mut labels, mut sums) = (Numbering::default(), Vec::new());
    labels.reset(entries.len());
    let places = Vec::from_iter(entries.iter().map(|entry| labels.number(entry.label) as u32));
    sums.extend(labels.keys().iter().map(|&label| (label, 0)));
    share
        .owners
        .vertices()
        .zip(&places)
        .for_each(|(vertex, &at)| sums[at as usize].1 += share.degree(vertex));
    (sums, places)
}

/// The rows of this worker's communities that have members, and their penalty. `sums` are from every worker.
fn count_occupied(share: &Share, entries: &[Entry], sums: &[Vec<(u32, u64)>]) -> Result<(Vec<usize>, f64)> {
    let sums = sums.iter().flatten().map(|&(community, sum)| (share.row(community), sum));
    let rows = occupied_rows(share.owners.vertices(), entries, sums)?;
    let penalty = rows.iter().map(|&row| share.scale.penalty(entries[row].total as u64)).sum();
    Ok((rows, penalty))
}

/// Each field has a word of its own, since a read fetches whole words.
fn schema() -> Schema {
    Schema::new().counter("label", Type::U32).counter("total", Type::I64).counter("coarse", Type::U32)
}

/// Leiden comes to a depth more than once, each time with other vertices.
fn table_name(role: Role, depth: usize, shape: Shape) -> String {
    let role = match role {
        Role::Communities => "level",
        Role::Pieces => "pieces",
    };
    format!("{role}-{depth}-{}", shape.vertices)
}

/// The places in `entries` of the communities that have members, if every total is right.
fn occupied_rows(
    ids: impl Iterator<Item = u32>,
    entries: &[Entry],
    sums: impl Iterator<Item = (usize, u64)>,
) -> Result<Vec<usize>> {
    let mut expected = vec![None; entries.len()];
    for (row, sum) in sums {
        *expected[row].get_or_insert(0) += sum as i64;
    }
    for ((community, entry), sum) in ids.zip(entries).zip(&expected) {
        let (total, sum) = (entry.total, sum.unwrap_or(0));
        ensure!(
            total == sum,
            "violation: community {community} has total {total}, but its members sum to {sum}"
        );
    }
    Ok((0..expected.len()).filter(|&row| expected[row].is_some()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_total_is_caught() {
        let check = |totals: [i64; 3]| {
            let entries = totals.map(|total| Entry { label: 0, coarse: 0, total });
            occupied_rows(10..13, &entries, [(0, 3), (2, 0), (0, 4)].into_iter())
        };
        assert_eq!(check([7, 0, 0]).unwrap(), [0, 2]);
        assert!(check([4, 0, 0]).unwrap_err().to_string().contains("community 10 has total 4"));
        assert!(check([7, -3, 0]).unwrap_err().to_string().contains("community 11 has total -3"));
    }
}
