//! Finds the combiner's holdings by their records.
//!
//! A large update adds and removes over 100,000 of them. A general hash map keeps the keys, so it misses the cache at every step, and
//! holds the node up when it grows. This keeps half of each hash beside the index, which is all that growing and removing need.

use super::pursuit::HoldingIndex;
use crate::model::table::Place;
use farline_verbs::prefetch_all;
use foldhash::quality::FixedState;
use std::hash::BuildHasher;

#[derive(Clone, Copy, Debug)]
struct Cell {
    hash: u32,
    index: HoldingIndex,
}

const EMPTY: Cell = Cell { hash: 0, index: HoldingIndex(u32::MAX) };

#[derive(Debug)]
pub struct Directory {
    /// Their number is a power of two, and at least half are empty.
    cells: Vec<Cell>,
    count: usize,
}

impl Default for Directory {
    fn default() -> Directory {
        Directory { cells: vec![EMPTY; 16], count: 0 }
    }
}

#[inline]
fn hash(place: Place) -> u32 {
    FixedState::default().hash_one((place.table, place.offset)) as u32
}

impl Directory {
    #[inline]
    fn wrap(&self, position: usize) -> usize {
        position & (self.cells.len() - 1)
    }

    /// The first position on the way of this hash that is empty, or whose cell is `chosen`.
    #[inline]
    fn search(&self, hash: u32, is_chosen: impl Fn(Cell) -> bool) -> usize {
        let mut position = self.wrap(hash as usize);
        while self.cells[position].index != EMPTY.index && !is_chosen(self.cells[position]) {
            position = self.wrap(position + 1);
        }
        position
    }

    #[inline]
    pub fn prefetch(&self, place: Place) {
        prefetch_all(&self.cells[self.wrap(hash(place) as usize)..][..1]);
    }

    #[inline]
    pub fn find(&self, place: Place, place_of: impl Fn(HoldingIndex) -> Place) -> Option<HoldingIndex> {
        let hash = hash(place);
        let position = self.search(hash, |cell| cell.hash == hash && place_of(cell.index) == place);
        Some(self.cells[position].index).filter(|&index| index != EMPTY.index)
    }

    /// For a record that has no holding yet.
    #[inline]
    pub fn add(&mut self, place: Place, index: HoldingIndex) {
        self.count += 1;
        if 2 * self.count > self.cells.len() {
            let larger = vec![EMPTY; 2 * self.cells.len()];
            let old = std::mem::replace(&mut self.cells, larger);
            old.into_iter().filter(|cell| cell.index != EMPTY.index).for_each(|cell| self.put(cell));
        }
        self.put(Cell { hash: hash(place), index });
    }

    #[inline]
    fn put(&mut self, cell: Cell) {
        let position = self.search(cell.hash, |_| false);
        self.cells[position] = cell;
    }

    #[inline]
    pub fn remove(&mut self, place: Place, index: HoldingIndex) {
        let mut gap = self.search(hash(place), |cell| cell.index == index);
        assert_eq!(self.cells[gap].index, index, "a holding is vacated only once");
        let mut next = self.wrap(gap + 1);
        // A later cell moves into the gap if its search would otherwise end there.
        while self.cells[next].index != EMPTY.index {
            let distance_from = |start: usize| self.wrap(next.wrapping_sub(start));
            if distance_from(self.cells[next].hash as usize) >= distance_from(gap) {
                (self.cells[gap], gap) = (self.cells[next], next);
            }
            next = self.wrap(next + 1);
        }
        (self.cells[gap], self.count) = (EMPTY, self.count - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::ids::TableId;
    use crate::model::table::Shape;

    #[test]
    fn it_finds_just_what_has_been_added_and_not_removed() {
        let (shape, mut random) = (Shape::new(TableId(16), 8, 2, 1000), fastrand::Rng::with_seed(1));
        let (mut directory, mut is_there) = (Directory::default(), [false; 1000]);
        let place_of = |index: HoldingIndex| shape.place(index.0.into());
        for turn in 0..100_000 {
            let index = HoldingIndex(random.u32(..(turn / 50 + 1).min(1000)));
            let was_there = std::mem::replace(&mut is_there[index.0 as usize], random.bool());
            assert_eq!(directory.find(place_of(index), place_of), was_there.then_some(index));
            match (was_there, is_there[index.0 as usize]) {
                (false, true) => directory.add(place_of(index), index),
                (true, false) => directory.remove(place_of(index), index),
                _ => {}
            }
        }
    }
}
