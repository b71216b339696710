//! Finds a record in a list that lives for one batch or one cut.
//!
//! A general hash map keeps its keys, and the size of the largest list that it has seen, so nearly every
//! look into it misses the cache. This keeps four bytes a cell, in as few cells as the last list needed.

use foldhash::quality::FixedState;
use std::hash::{BuildHasher, Hash};

pub trait Key: Copy + Eq + Hash {}
impl<K: Copy + Eq + Hash> Key for K {}

const CELLS_MIN: usize = 16;
/// So many cells for each item keep collisions, and the branches that they mispredict, rare.
const CELLS_PER_ITEM: usize = 4;
const EMPTY: u32 = u32::MAX;

#[derive(Debug)]
pub struct Index {
    /// Positions in the caller's list. Their number is a power of two.
    cells: Vec<u32>,
}

impl Default for Index {
    fn default() -> Index {
        Index { cells: vec![EMPTY; CELLS_MIN] }
    }
}

impl Index {
    /// Forgets everything, and makes room for about `items`.
    pub fn reset(&mut self, items: usize) {
        self.cells.clear();
        self.cells.resize((CELLS_PER_ITEM * items).next_power_of_two().max(CELLS_MIN), EMPTY);
    }

    /// Where the first item with `key` is in `list`. If there is none, the caller must append it.
    #[inline]
    pub fn find_or_note<T, K: Key>(&mut self, list: &[T], key_of: impl Fn(&T) -> K, key: K) -> Option<u32> {
        if 2 * list.len() >= self.cells.len() {
            self.grow(list, &key_of);
        }
        self.find(list, key_of, key).inspect_err(|&cell| self.cells[cell] = list.len() as u32).ok()
    }

    /// The same, but if there is none it only names the cell that would note it.
    #[inline]
    pub fn find<T, K: Key>(&self, list: &[T], key_of: impl Fn(&T) -> K, key: K) -> Result<u32, usize> {
        let mut cell = self.home(key);
        while let Some(item) = list.get(self.cells[cell] as usize) {
            if key_of(item) == key {
                return Ok(self.cells[cell]);
            }
            cell = (cell + 1) & (self.cells.len() - 1);
        }
        Err(cell)
    }

    #[inline]
    fn home(&self, key: impl Key) -> usize {
        FixedState::default().hash_one(key) as usize & (self.cells.len() - 1)
    }

    #[cold]
    fn grow<T, K: Key>(&mut self, list: &[T], key_of: &impl Fn(&T) -> K) {
        self.reset(2 * list.len());
        for (position, item) in (0..).zip(list) {
            let mut cell = self.home(key_of(item));
            while list.get(self.cells[cell] as usize).is_some_and(|other| key_of(other) != key_of(item)) {
                cell = (cell + 1) & (self.cells.len() - 1);
            }
            self.cells[cell] = self.cells[cell].min(position);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_is_found_where_it_was_first_put_however_the_list_grows() {
        let (mut index, mut random) = (Index::default(), fastrand::Rng::with_seed(1));
        for keys in [3, 2000, 1, 100] {
            let mut list = Vec::new();
            for key in (0..3 * keys).map(|_| 128 * random.u64(..keys)) {
                let expected = list.iter().position(|&known| known == key).map(|position| position as u32);
                assert_eq!(index.find_or_note(&list, |&known| known, key), expected);
                list.extend(expected.is_none().then_some(key));
            }
            index.reset(list.len());
        }
    }
}
