//! One level's table, and the steps between sweeps that rewrite it while nothing moves.
//!
//! Record *n* is vertex *n* (its label and its group), community *n* (its total), and group *n* (see `grouping`).
//! Weights are integers, so a total is exactly its members' sum in any order.
//!
//! Only a vertex's owner sets its label, so every field is a counter, and no move or load has a trip for locks. A label that
//! was not as its owner had read it would show in the totals.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use farline::{Client, Completion, Field, Fields, Records, Schema, Table, Type, Updates};

use super::owners::Shape;
use super::share::Share;
use crate::crew::Crew;

/// Records in one read of those steps.
const CHUNK_RECORDS: RangeInclusive<usize> = 32_768..=131_072;
/// And in one load.
const LOAD_RECORDS: usize = 1 << 20;
const READS_IN_FLIGHT_MAX: usize = 3;
const MOVES_IN_FLIGHT_MAX: usize = 16_384;

/// The label of a vertex that has not entered a community, and is in no total. Only a level that [has blanks](Level::has_blanks) knows any.
pub const BLANK: u32 = 0;

/// What a record holds. A field that was not fetched counts as zero.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Entry {
    pub total: i64,
    pub label: u32,
    /// It is stored as its distance from the label, the *shift*.
    pub group: u32,
    /// One more than the number of the next level's vertex that this group is, or zero if it has no members.
    pub coarse: u32,
    /// The bits in which the label that this group inherits differs from its own number.
    pub heir: u32,
}

impl Entry {
    /// That of a vertex in a community of its own.
    pub fn alone(share: &Share, vertex: u32) -> Self {
        Self { label: vertex, total: share.degree(vertex) as i64, ..Self::default() }
    }
}

/// What a record says of its vertex.
#[derive(Clone, Copy)]
pub struct Marks {
    pub label: u32,
    pub group: u32,
}

/// Which fields a read fetches, or a load sets.
#[derive(Clone, Copy, Default)]
pub struct Fetch {
    pub total: bool,
    label: bool,
    group: bool,
    /// And the heir.
    coarse: bool,
}

impl Fetch {
    const NONE: Self = Self { total: false, label: false, group: false, coarse: false };
    pub const TOTALS: Self = Self { total: true, ..Self::NONE };
    pub const LABELS: Self = Self { label: true, ..Self::NONE };
    pub const COARSE: Self = Self { coarse: true, ..Self::NONE };
    pub const LABELS_AND_TOTALS: Self = Self { total: true, ..Self::LABELS };
    pub const COARSE_AND_TOTALS: Self = Self { total: true, ..Self::COARSE };
    pub const MARKS: Self = Self { group: true, ..Self::LABELS };
    pub const MARKS_AND_TOTALS: Self = Self { total: true, ..Self::MARKS };
    pub const ALL: Self = Self { coarse: true, ..Self::MARKS_AND_TOTALS };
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
    /// For a vertex whose label is blank. Entries and other moves do not mix.
    pub fn push_entry(&mut self, vertex: u32, degree: u64, to: u32) {
        self.vertices.push(vertex.into());
        self.labels[1].push(to);
        self.amounts[1].push(degree as i64);
    }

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
    /// Leiden's connected parts of those.
    Cells,
}

/// A handle on a level's table.
#[derive(Clone)]
pub struct Level {
    table: Table,
    total: Field<i64>,
    label: Field<u32>,
    shift: Field<u32>,
    coarse: Field<u32>,
    heir: Field<u32>,
    /// Whether a vertex that moves stays in its group. On the way up it has none yet.
    pub keeps_groups: bool,
    /// Then a visit reads totals from the state of its labels. Otherwise, if such a vertex left its community between the two
    /// reads, all its neighbours would rush into the void. An older state costs more trips, and may be gone.
    pub has_heavy_vertices: bool,
    /// Then a vertex whose label is [`BLANK`] counts as alone, and its first move takes nothing from any total.
    pub has_blanks: bool,
}

impl Level {
    /// Finds a table that has been created.
    pub fn open(crew: &mut Crew, role: Role, depth: usize, shape: Shape) -> Result<Self> {
        let name = table_name(role, depth, shape);
        Self::new(crew.table(&name, &schema(), shape.vertices.into())?)
    }

    /// Has the first worker create the table, and tells it why if there is no room. The table may be left from an earlier
    /// try, with any contents. The others can open it after the next meeting.
    pub fn found(crew: &mut Crew, role: Role, depth: usize, shape: Shape) -> Result<Option<String>> {
        crew.found_table(&table_name(role, depth, shape), &schema(), shape.vertices.into())
    }

    /// Why the cluster cannot hold a level of so many vertices, if it cannot. One worker asks for all.
    pub fn lacks_room(crew: &mut Crew, vertices: u32) -> Result<Option<String>> {
        match crew.group.table(crew.client, "room", &schema(), vertices.max(1).into()) {
            Err(farline::Error::TooLarge(reason)) => Ok(Some(reason)),
            table => Ok(crew.client.drop_table(&table?).map(|()| None)?),
        }
    }

    fn new(table: Table) -> Result<Self> {
        Ok(Self {
            label: table.field("label")?,
            shift: table.field("shift")?,
            coarse: table.field("coarse")?,
            heir: table.field("heir")?,
            keeps_groups: true,
            has_heavy_vertices: true,
            has_blanks: false,
            total: table.field("total")?,
            table,
        })
    }

    /// Puts each of this worker's vertices in a community of its own.
    pub fn separate(&self, crew: &mut Crew, share: &Share) -> Result<()> {
        let alone = |vertex| (vertex, Entry::alone(share, vertex));
        self.write(crew, Fetch::LABELS_AND_TOTALS, share.owners.vertices().map(alone))
    }

    /// Gives this worker's vertices these labels, and every community the total that follows from them.
    pub fn relabel(&self, crew: &mut Crew, share: &Share, labels: &[u32]) -> Result<()> {
        let mut entries = Vec::from_iter(labels.iter().map(|&label| Entry { label, ..Entry::default() }));
        for (community, sum) in share.owners.tell(crew, sum_degrees(share, &entries))?.into_iter().flatten() {
            entries[share.row(community)].total += sum as i64;
        }
        self.write(crew, Fetch::LABELS_AND_TOTALS, share.owners.vertices().zip(entries))
    }

    pub fn fields(&self, Fetch { total, label, group, coarse }: Fetch) -> Result<Fields> {
        let names =
            [(total, "total"), (label, "label"), (group, "shift"), (coarse, "coarse"), (coarse, "heir")];
        Ok(self.table.select(names.into_iter().filter(|it| it.0).map(|it| it.1))?)
    }

    pub fn labels_in(&self, records: &Records) -> impl Iterator<Item = u32> {
        records.values(self.label)
    }

    /// The distance of each one's group from its label, if that was fetched.
    pub fn shifts_in(&self, records: &Records, fetch: Fetch) -> Option<impl Iterator<Item = u32>> {
        fetch.group.then(|| records.values(self.shift))
    }

    pub fn totals_in(&self, records: &Records) -> impl Iterator<Item = i64> {
        records.values(self.total)
    }

    /// Gives the first of the `entries`, which are all zeros, what was fetched of the `records`.
    fn fill(&self, entries: &mut [Entry], records: &Records, fetch: Fetch) {
        let mut set = |is_fetched: bool, field: Field<u32>, set: fn(&mut Entry, u32)| {
            if is_fetched {
                entries.iter_mut().zip(records.values(field)).for_each(|(entry, value)| set(entry, value));
            }
        };
        set(fetch.label, self.label, |entry, label| (entry.label, entry.group) = (label, label));
        set(fetch.group, self.shift, |entry, shift| entry.group = entry.label.wrapping_add(shift));
        set(fetch.coarse, self.coarse, |entry, coarse| entry.coarse = coarse);
        set(fetch.coarse, self.heir, |entry, heir| entry.heir = heir);
        if fetch.total {
            entries.iter_mut().zip(self.totals_in(records)).for_each(|(entry, total)| entry.total = total);
        }
    }

    /// Empties `moves`, and returns their number. Each is one update, which takes a vertex and its degree from one community to another.
    pub fn submit(&self, client: &mut Client, moves: &mut Moves) -> Result<usize> {
        let Moves { vertices, labels: [from, to], amounts: [lost, gained] } = std::mem::take(moves);
        if !vertices.is_empty() {
            let [left, joined] =
                [&from, &to].map(|labels| Vec::from_iter(labels.iter().map(|&it| u64::from(it))));
            let (shifts, mut updates);
            updates = Updates::new();
            updates.set(&vertices, self.label, &to);
            if self.keeps_groups && !self.has_blanks {
                shifts = Vec::from_iter(from.iter().zip(&to).map(|(from, &to)| from.wrapping_sub(to)));
                updates.add(&vertices, self.shift, &shifts);
            }
            if !self.has_blanks {
                updates.add(&left, self.total, &lost);
            }
            updates.add(&joined, self.total, &gained);
            client.submit_update_each(std::iter::repeat(0), &updates)?;
        }
        Ok(vertices.len())
    }

    /// Makes any number of moves, each a vertex with its degree, its label and its new one, and waits for them.
    pub fn commit(&self, crew: &mut Crew, all: impl IntoIterator<Item = (u32, u64, u32, u32)>) -> Result<()> {
        let (mut all, mut moves) = (all.into_iter().peekable(), Moves::default());
        while all.peek().is_some() {
            crew.group.check()?;
            for (vertex, degree, from, to) in all.by_ref().take(MOVES_IN_FLIGHT_MAX) {
                moves.push(vertex, degree, from, to);
            }
            let mut open = self.submit(crew.client, &mut moves)?;
            while open > 0 {
                crew.poll();
                while let Some(Completion::Update { result, .. }) = crew.client.next_completion() {
                    let _unconditional = result?;
                    open -= 1;
                }
            }
        }
        Ok(())
    }

    /// Reads any number of records. It takes several reads, so nothing may be moving.
    pub fn read(&self, crew: &mut Crew, fetch: Fetch, ids: impl Iterator<Item = u32>) -> Result<Vec<Entry>> {
        let (fields, mut ids, mut entries, mut open) = (self.fields(fetch)?, ids.peekable(), Vec::new(), 0);
        while open > 0 || ids.peek().is_some() {
            crew.group.check()?;
            while open < READS_IN_FLIGHT_MAX && ids.peek().is_some() {
                let chunk = Vec::from_iter(ids.by_ref().take(crew.scaled(CHUNK_RECORDS)).map(u64::from));
                let first = entries.len();
                entries.resize(first + chunk.len(), Entry::default());
                crew.client.submit_read_fields(first as u64, &fields, None, chunk)?;
                open += 1;
            }
            crew.poll();
            while let Some(Completion::Read { tag: first, result }) = crew.client.next_completion() {
                self.fill(&mut entries[first as usize..], &result?, fetch);
                open -= 1;
            }
        }
        crew.reads += entries.len() as u64;
        Ok(entries)
    }

    /// Overwrites some fields of some records. It does not wait for the other workers.
    pub fn write(
        &self,
        crew: &mut Crew,
        which: Fetch,
        records: impl Iterator<Item = (u32, Entry)>,
    ) -> Result<()> {
        let (fields, mut records) = (self.fields(which)?, records.peekable());
        while records.peek().is_some() {
            let (mut ids, mut rows) = (Vec::new(), Vec::new());
            for (id, Entry { total, label, group, coarse, heir }) in records.by_ref().take(LOAD_RECORDS) {
                ids.push(u64::from(id));
                if which.total {
                    rows.extend(total.to_le_bytes());
                }
                let shift = group.wrapping_sub(label);
                let values = [
                    (which.label, label),
                    (which.group, shift),
                    (which.coarse, coarse),
                    (which.coarse, heir),
                ];
                values.iter().filter(|it| it.0).for_each(|(_, value)| rows.extend(value.to_le_bytes()));
                rows.resize(ids.len() * fields.row_bytes(), 0);
            }
            let (work, rows) = (crew.client.take_on(), rows.chunks(fields.row_bytes()));
            crew.client.load_fields(work.handover(), &fields, ids.iter().copied().zip(rows))?;
        }
        Ok(())
    }

    /// Has `change` alter the fields `which` of each of this worker's `entries`, by row, and writes only those that it has altered.
    pub fn amend(
        &self,
        crew: &mut Crew,
        share: &Share,
        which: Fetch,
        entries: &mut [Entry],
        mut change: impl FnMut(usize, &mut Entry),
    ) -> Result<()> {
        let altered = share.owners.vertices().zip(entries).enumerate().filter_map(|(row, (id, entry))| {
            let before = *entry;
            change(row, entry);
            (*entry != before).then_some((id, *entry))
        });
        self.write(crew, which, altered)
    }

    /// Checks that every total is the sum of its members' degrees. `fetch` must have both.
    pub fn audit(&self, crew: &mut Crew, share: &Share, fetch: Fetch) -> Result<Audited> {
        let entries = self.read(crew, fetch, share.owners.vertices())?;
        let sums = share.owners.tell(crew, sum_degrees(share, &entries))?;
        let sums = sums.iter().flatten().map(|&(community, sum)| (share.row(community), sum));
        let occupied = occupied_rows(share.owners.vertices(), &entries, sums)?;
        let penalty = occupied.iter().map(|&row| share.scale.penalty(entries[row].total as u64)).sum();
        crew.lap("checking the totals");
        Ok(Audited { entries, occupied, penalty })
    }
}

/// One worker's records of a level whose totals were found right.
pub struct Audited {
    pub entries: Vec<Entry>,
    /// The rows of the communities that have members, in rising order, and what their totals take from the modularity.
    pub occupied: Vec<usize>,
    pub penalty: f64,
}

/// What this worker's vertices add to each community that they are in. In order, these take the fewest bytes.
fn sum_degrees(share: &Share, entries: &[Entry]) -> Vec<(u32, u64)> {
    let members = entries.iter().zip(share.owners.vertices());
    let mut sums = Vec::from_iter(members.map(|(entry, vertex)| (entry.label, share.degree(vertex))));
    sums.sort_unstable_by_key(|&(label, _)| label);
    sums.dedup_by(|next, kept| (next.0 == kept.0).then(|| kept.1 += next.1).is_some());
    sums
}

/// A read fetches whole words, so the fields that share one are those that are wanted together.
fn schema() -> Schema {
    let schema = Schema::new().counter("total", Type::I64);
    ["label", "shift", "coarse", "heir"]
        .into_iter()
        .fold(schema, |schema, name| schema.counter(name, Type::U32))
}

/// Leiden comes to a depth more than once, each time with other vertices.
fn table_name(role: Role, depth: usize, shape: Shape) -> String {
    let role = match role {
        Role::Communities => "level",
        Role::Cells => "cells",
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
            let entries = totals.map(|total| Entry { total, ..Entry::default() });
            occupied_rows(10..13, &entries, [(0, 3), (2, 0), (0, 4)].into_iter())
        };
        assert_eq!(check([7, 0, 0]).unwrap(), [0, 2]);
        assert!(check([4, 0, 0]).unwrap_err().to_string().contains("community 10 has total 4"));
        assert!(check([7, -3, 0]).unwrap_err().to_string().contains("community 11 has total -3"));
    }
}
