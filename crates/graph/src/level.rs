//! One level's table, and the steps between sweeps that rewrite it while nothing moves.
//!
//! Record *n* is both vertex *n* (its label) and community *n* (its total, and its vertex number
//! on the next level). Weights are integers, so a total is exactly its members' sum in any order.

use std::ops::Range;

use anyhow::{Result, ensure};
use farline::{Client, Comparison, Field, RecordId, Records, Schema, Table, Type, Update};
use foldhash::HashMap;

use crate::crew::Crew;
use crate::share::Share;

/// Records in one read or load of those steps.
const CHUNK_RECORDS: usize = 32_768;
const NUMBERS_PER_UPDATE: usize = 2048;

/// What a record holds.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub label: u32,
    pub coarse: u32,
    pub total: i64,
}

impl Entry {
    /// The fields lie in the order of the schema, with no gaps.
    fn encode(self) -> [u64; 2] {
        [u64::from(self.label) | u64::from(self.coarse) << 32, self.total as u64]
    }

    #[inline]
    fn decode(words: &[u64]) -> Self {
        Self { label: words[0] as u32, coarse: (words[0] >> 32) as u32, total: words[1] as i64 }
    }
}

/// A handle on a level's table.
pub struct Level {
    table: Table,
    label: Field<u32>,
    coarse: Field<u32>,
    total: Field<i64>,
    /// Records that this process has read from it.
    pub reads: u64,
}

impl Level {
    pub fn open(client: &mut Client, prefix: &str, depth: usize) -> Result<Self> {
        let table = client.open_table(&table_name(prefix, depth))?;
        let (label, coarse, total) = (table.field("label")?, table.field("coarse")?, table.field("total")?);
        Ok(Self { table, label, coarse, total, reads: 0 })
    }

    /// Creates the table, with each vertex in a community of its own.
    pub fn create(group: &mut Crew, prefix: &str, depth: usize, share: &Share) -> Result<Self> {
        if group.rank == 0 {
            let schema = Schema::new()
                .plain("label", Type::U32)
                .plain("coarse", Type::U32)
                .counter("total", Type::I64);
            group.client.create_table(&table_name(prefix, depth), &schema, share.owners.vertices.into())?;
        }
        group.barrier()?;
        let level = Self::open(&mut group.client, prefix, depth)?;
        level.separate(group, share).map(|()| level)
    }

    /// Puts each vertex in a community of its own.
    pub fn separate(&self, group: &mut Crew, share: &Share) -> Result<()> {
        let alone = |vertex| Entry { label: vertex, coarse: 0, total: share.degree(vertex) as i64 };
        self.write(group, share, &share.vertices.clone().map(alone).collect::<Vec<_>>())
    }

    /// Gives this worker's vertices these labels, and every community the total that follows from them.
    pub fn relabel(&self, group: &mut Crew, share: &Share, labels: &[u32]) -> Result<()> {
        let mut entries = Vec::from_iter(labels.iter().map(|&label| Entry { label, coarse: 0, total: 0 }));
        for (community, sum) in sum_degrees(group, share, labels.iter().copied())? {
            entries[share.row(community)].total += sum as i64;
        }
        self.write(group, share, &entries)
    }

    pub fn record(&self, id: u32) -> RecordId {
        self.table.record(id.into())
    }

    /// Decodes, and counts as read, everything in `records`.
    pub fn entries(&mut self, records: &Records) -> impl Iterator<Item = Entry> {
        self.reads += records.len() as u64;
        (0..records.len()).map(|index| Entry::decode(records.words(index)))
    }

    /// The update that moves a vertex and its degree from one community to another.
    pub fn movement(&self, vertex: u32, degree: u64, from: u32, to: u32) -> Update {
        let mut update = Update::new();
        update
            .require(vertex.into(), self.label, Comparison::Equal, from)
            .set(vertex.into(), self.label, to)
            .add(from.into(), self.total, -(degree as i64))
            .add(to.into(), self.total, degree as i64);
        update
    }

    /// Reads any number of records. It takes several reads, so nothing may be moving.
    pub fn read(&mut self, client: &mut Client, ids: impl Iterator<Item = u32>) -> Result<Vec<Entry>> {
        let (mut ids, mut entries) = (ids.peekable(), Vec::new());
        while ids.peek().is_some() {
            let records = client.read_set(ids.by_ref().take(CHUNK_RECORDS).map(|id| self.record(id)))?;
            entries.extend(self.entries(&records));
        }
        Ok(entries)
    }

    /// Overwrites this worker's records, and waits for the others to do so.
    fn write(&self, group: &mut Crew, share: &Share, entries: &[Entry]) -> Result<()> {
        for (chunk, first) in entries.chunks(CHUNK_RECORDS).zip(share.vertices.clone().step_by(CHUNK_RECORDS))
        {
            let words = chunk.iter().map(|entry| entry.encode().map(u64::to_le_bytes)).collect::<Vec<_>>();
            group.client.load(&self.table, first.into(), words.as_flattened().as_flattened())?;
        }
        group.barrier()
    }

    /// Checks that every total is the sum of its members' degrees, and numbers the communities
    /// that have members.
    pub fn audit(&mut self, group: &mut Crew, share: &Share) -> Result<Audited> {
        let entries = self.read(&mut group.client, share.vertices.clone())?;
        let sums = sum_degrees(group, share, entries.iter().map(|entry| entry.label))?;
        let occupied = occupied_rows(share.vertices.clone(), &entries, sums)?;

        let counts = group.gather(occupied.len() as u64)?;
        Ok(Audited {
            communities: counts.iter().sum::<u64>() as u32,
            entries,
            occupied,
            first_coarse: counts[..group.rank].iter().sum::<u64>() as u32,
        })
    }

    /// Records each community's number on the next level.
    pub fn publish(&self, group: &mut Crew, share: &Share, audited: &Audited) -> Result<()> {
        let mut numbers = audited.first_coarse..;
        for rows in audited.occupied.chunks(NUMBERS_PER_UPDATE) {
            let mut update = Update::new();
            for (&row, number) in rows.iter().zip(&mut numbers) {
                update.set(u64::from(share.vertices.start) + row as u64, self.coarse, number);
            }
            let _unconditional = group.client.update(update)?;
        }
        group.barrier()
    }

    /// Gives each vertex the label that its community ended with on the level above. That level
    /// is no larger, so its labels serve here as they are, with their totals.
    pub fn inherit(&mut self, group: &mut Crew, share: &Share, above: &mut Level) -> Result<()> {
        let client = &mut group.client;
        let own = self.read(client, share.vertices.clone())?;
        let communities = self.read(client, own.iter().map(|entry| entry.label))?;
        let mut entries = above.read(client, communities.iter().map(|entry| entry.coarse))?;
        let above_count = above.table.record_count() as u32;
        let totals = above.read(client, share.vertices.start..share.vertices.end.min(above_count))?;
        for (row, entry) in entries.iter_mut().enumerate() {
            entry.total = totals.get(row).map_or(0, |community| community.total);
        }
        group.barrier()?;
        self.write(group, share, &entries)
    }
}

/// A level whose totals were found right.
pub struct Audited {
    /// Those with members, in the whole level.
    pub communities: u32,
    /// This worker's records.
    pub entries: Vec<Entry>,
    /// The rows of those that have members, and the first one's number on the next level.
    occupied: Vec<usize>,
    first_coarse: u32,
}

/// From the labels of this worker's vertices, what each worker's vertices add to the totals that this one owns.
fn sum_degrees<Labels: Iterator<Item = u32>>(
    group: &mut Crew,
    share: &Share,
    labels: Labels,
) -> Result<impl Iterator<Item = (u32, u64)> + use<Labels>> {
    let mut sums = vec![HashMap::<u32, u64>::default(); group.size];
    for (vertex, label) in share.vertices.clone().zip(labels) {
        *sums[share.owners.owner(label)].entry(label).or_default() += share.degree(vertex);
    }
    Ok(group.exchange(sums)?.into_iter().flatten())
}

fn table_name(prefix: &str, depth: usize) -> String {
    format!("{prefix}level-{depth}")
}

/// The places in `entries` of the communities that have members, if every total is right.
fn occupied_rows(
    ids: Range<u32>,
    entries: &[Entry],
    sums: impl Iterator<Item = (u32, u64)>,
) -> Result<Vec<usize>> {
    let mut expected = vec![None; ids.len()];
    for (community, sum) in sums {
        *expected[(community - ids.start) as usize].get_or_insert(0) += sum as i64;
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
            occupied_rows(10..13, &entries, [(10, 3), (12, 0), (10, 4)].into_iter())
        };
        assert_eq!(check([7, 0, 0]).unwrap(), [0, 2]);
        assert!(check([4, 0, 0]).unwrap_err().to_string().contains("community 10 has total 4"));
        assert!(check([7, -3, 0]).unwrap_err().to_string().contains("community 11 has total -3"));
    }
}
