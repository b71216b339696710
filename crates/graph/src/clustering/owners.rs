//! How a level's vertices are cut into partitions, and which worker has each of those just now.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::crew::Crew;
use crate::edges::Graph;

/// A level with less than this for each worker goes to fewer: workers that decide at the same
/// time miss each other's moves, which matters more the fewer vertices there are.
const VERTICES_PER_OWNER: u64 = 2048;
const LINKS_PER_OWNER: u64 = 65_536;

/// A level's cut, which never changes. Vertices are numbered at random, so equal ranges are about equal work.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub vertices: u32,
    pub range_length: u32,
}

impl Shape {
    /// A small level fills only the first few partitions, which different workers have.
    pub fn new(vertices: u32, edges: u64, workers: usize, partitions: usize) -> Self {
        let wanted = (u64::from(vertices) / VERTICES_PER_OWNER).max(2 * edges / LINKS_PER_OWNER).max(1);
        let filled = if wanted < workers as u64 { wanted as u32 } else { partitions as u32 };
        Self { vertices, range_length: vertices.div_ceil(filled) }
    }

    /// That of level 0.
    pub fn of(graph: Graph, crew: &Crew) -> Self {
        Self::new(graph.vertices, graph.edges, crew.size, crew.holders.len())
    }

    /// A vertex's partition, and its place there.
    #[inline]
    pub fn locate(self, vertex: u32) -> (usize, usize) {
        ((vertex / self.range_length) as usize, (vertex % self.range_length) as usize)
    }

    /// The partitions that have any vertices.
    pub fn partitions(self) -> usize {
        self.vertices.div_ceil(self.range_length) as usize
    }

    pub fn range(self, partition: usize) -> Range<u32> {
        let start = |at| (at as u64 * u64::from(self.range_length)).min(self.vertices.into()) as u32;
        start(partition)..start(partition + 1)
    }
}

/// Who has a level's vertices, for the length of a generation.
#[derive(Clone, Debug)]
pub struct Owners {
    pub shape: Shape,
    /// By partition.
    pub holders: Arc<[u32]>,
    /// This worker's partitions that have vertices, in rising order.
    pub own: Vec<usize>,
    /// How many workers have any, and how many of those come before this one.
    pub count: usize,
    pub place: usize,
}

impl Owners {
    pub fn new(shape: Shape, holders: &Arc<[u32]>, rank: usize) -> Self {
        let own = (0..shape.partitions()).filter(|&partition| holders[partition] as usize == rank).collect();
        let ranks = std::collections::BTreeSet::from_iter(holders[..shape.partitions()].iter().copied());
        let (count, place) = (ranks.len(), ranks.range(..rank as u32).count());
        Self { shape, holders: Arc::clone(holders), own, count, place }
    }

    #[inline]
    pub fn owner(&self, vertex: u32) -> usize {
        self.holders[self.shape.locate(vertex).0] as usize
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> + Clone {
        self.own.iter().map(|&partition| self.shape.range(partition))
    }

    /// This worker's, in the order of their rows.
    pub fn vertices(&self) -> impl Iterator<Item = u32> + Clone {
        self.ranges().flatten()
    }

    /// A value for each vertex of the level, from each worker's for its own.
    pub fn join<'a>(&self, by_rank: impl Iterator<Item = &'a [u32]>) -> Vec<u32> {
        let (mut rests, mut all) =
            (Vec::from_iter(by_rank), Vec::with_capacity(self.shape.vertices as usize));
        for (partition, &rank) in self.holders[..self.shape.partitions()].iter().enumerate() {
            let values = rests[rank as usize].split_off(..self.shape.range(partition).len());
            all.extend_from_slice(values.expect("each of its vertices has one"));
        }
        all
    }

    /// Sends each key, with a note, to the key's owner. Returns what this worker got from each.
    pub fn tell<Note: Clone + Serialize + DeserializeOwned>(
        &self,
        crew: &mut Crew,
        notes: impl IntoIterator<Item = (u32, Note)>,
    ) -> Result<Vec<Vec<(u32, Note)>>> {
        let (mut messages, mut last) = (vec![Vec::new(); crew.size], vec![0u32; crew.size]);
        for (key, note) in notes {
            let owner = self.owner(key);
            messages[owner].push((step_to(&mut last[owner], key), note));
        }
        let with_keys = |notes: Vec<(i32, Note)>| {
            let mut last = 0;
            notes.into_iter().map(|(step, note)| (step_on(&mut last, step), note)).collect()
        };
        Ok(crew.exchange(messages)?.into_iter().map(with_keys).collect())
    }

    /// As [`tell`](Self::tell), but it returns an answer to each note. An owner sees all of its notes before it answers.
    pub fn ask<
        Note: Clone + Serialize + DeserializeOwned,
        Reply: Serialize + DeserializeOwned,
        Answer: FnMut(&(u32, Note)) -> Reply,
    >(
        &self,
        crew: &mut Crew,
        notes: impl Iterator<Item = (u32, Note)>,
        consider: impl FnOnce(&mut Crew, &[Vec<(u32, Note)>]) -> Result<Answer>,
    ) -> Result<Vec<Reply>> {
        let mut asked = Vec::new();
        let received = self.tell(crew, notes.inspect(|&(key, _)| asked.push(self.owner(key) as u32)))?;
        let mut answer = consider(crew, &received)?;
        let answers =
            received.into_iter().map(|notes| Vec::from_iter(notes.iter().map(&mut answer))).collect();
        let mut answers = Vec::from_iter(crew.exchange(answers)?.into_iter().map(Vec::into_iter));
        Ok(asked.into_iter().filter_map(|owner| answers[owner as usize].next()).collect())
    }

    /// Of each offer of a number for a pair of keys, the least that any worker has offered for that pair.
    pub fn least(&self, crew: &mut Crew, offers: &[([u32; 2], u32)]) -> Result<Vec<u32>> {
        fn least(offers: impl Iterator<Item = ([u32; 2], u32)>) -> foldhash::HashMap<[u32; 2], u32> {
            let mut least = foldhash::HashMap::default();
            for (keys, number) in offers {
                least.entry(keys).and_modify(|it: &mut u32| *it = number.min(*it)).or_insert(number);
            }
            least
        }
        let mut own = least(offers.iter().copied());
        let notes = own.iter().map(|(&[key, second], &number)| (key, (second, number)));
        let answers = self.ask(crew, notes, |_, notes| {
            let all = least(notes.iter().flatten().map(|&(key, (second, number))| ([key, second], number)));
            Ok(move |&(key, (second, _)): &(u32, (u32, u32))| all[&[key, second]])
        })?;
        own.values_mut().zip(answers).for_each(|(number, answer)| *number = answer);
        Ok(offers.iter().map(|(keys, _)| own[keys]).collect())
    }
}

/// A number travels as its distance from the `last`, which is short if they come nearly in order.
pub fn step_to(last: &mut u32, number: u32) -> i32 {
    number.wrapping_sub(std::mem::replace(last, number)).cast_signed()
}

/// Undoes [`step_to`].
pub fn step_on(last: &mut u32, step: i32) -> u32 {
    *last = last.wrapping_add_signed(step);
    *last
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_vertex_has_one_owner() {
        for (vertices, edges, workers) in [(1, 1, 4), (5, 1 << 30, 4), (10_001, 0, 3), (u32::MAX, 0, 64)] {
            let holders = Arc::from_iter((0..8 * workers as u32).map(|partition| partition % workers as u32));
            let shape = Shape::new(vertices, edges, workers, holders.len());
            let all = Vec::from_iter((0..workers).map(|rank| Owners::new(shape, &holders, rank)));
            assert_eq!(
                all.iter().flat_map(Owners::ranges).map(|it| it.len()).sum::<usize>(),
                vertices as usize
            );
            assert_eq!(all.iter().filter(|owners| !owners.own.is_empty()).count(), all[0].count);
            for (rank, owners) in all.iter().enumerate() {
                assert!(
                    owners.ranges().all(|it| [owners.owner(it.start), owners.owner(it.end - 1)] == [rank; 2])
                );
            }
        }
    }
}
