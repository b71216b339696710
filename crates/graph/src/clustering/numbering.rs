//! Numbers distinct keys as they first appear. A run does this several times for every link, in sets
//! of 2 to 100,000 keys, and a general map would cost as much to empty as its largest set.

/// An open-addressed table that is sized anew for each set.
#[derive(Default)]
pub struct Numbering {
    /// One more than a number, or zero. Never more than half are in use.
    cells: Vec<u32>,
    shift: u32,
    /// By cell value: first the key that is being looked for, and then `count` keys.
    keys: Vec<u32>,
    count: u32,
}

impl Numbering {
    /// Forgets all keys. At most `most_keys` may follow.
    pub fn reset(&mut self, most_keys: usize) {
        let cell_count = (2 * most_keys).next_power_of_two().max(64);
        self.cells.clear();
        self.cells.resize(cell_count, 0);
        self.shift = u64::BITS - cell_count.ilog2();
        self.keys.resize(self.keys.len().max(most_keys + 2), 0);
        self.count = 0;
    }

    /// The key's cell, or the empty one that it would get.
    #[inline(always)]
    fn cell(&mut self, key: u32) -> usize {
        let mixed = u64::from(key).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        // One multiplication alone would heap up ids that come in regular strides.
        let mut cell = ((mixed ^ mixed >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> self.shift) as usize;
        // So an empty cell ends the search just as the right one does.
        self.keys[0] = key;
        while self.keys[self.cells[cell] as usize] != key {
            cell = (cell + 1) & (self.cells.len() - 1);
        }
        cell
    }

    #[inline]
    pub fn find(&mut self, key: u32) -> Option<usize> {
        let cell = self.cell(key);
        (self.cells[cell] as usize).checked_sub(1)
    }

    /// Whether a key is new cannot be predicted, so nothing here branches on it.
    #[inline(always)]
    pub fn number(&mut self, key: u32) -> usize {
        let cell = self.cell(key);
        let found = self.cells[cell];
        self.keys[self.count as usize + 1] = key;
        self.count += u32::from(found == 0);
        let value = std::hint::select_unpredictable(found == 0, self.count, found);
        self.cells[cell] = value;
        value as usize - 1
    }

    /// By number.
    pub fn keys(&self) -> &[u32] {
        &self.keys[1..][..self.count as usize]
    }
}

/// Sums weights by key.
#[derive(Default)]
pub struct Tally {
    keys: Numbering,
    sums: Vec<u64>,
}

impl Tally {
    /// Forgets all sums. At most `most_keys` keys may follow.
    pub fn reset(&mut self, most_keys: usize) {
        // More room costs little here, and saves most collisions.
        self.keys.reset(4 * most_keys);
        self.sums.clear();
        self.sums.resize(most_keys, 0);
    }

    #[inline]
    pub fn add(&mut self, key: u32, weight: u64) {
        self.sums[self.keys.number(key)] += weight;
    }

    /// In the order in which the keys first came.
    pub fn sums(&self) -> impl Iterator<Item = (u32, u64)> + Clone {
        self.keys.keys().iter().copied().zip(self.sums.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tally_sums_by_key_and_forgets() {
        let mut tally = Tally::default();
        for count in [5000, 3, 700] {
            let keys = (0..count).map(|index| u32::MAX - index * 4096);
            tally.reset(count as usize);
            keys.clone().chain(keys.clone()).for_each(|key| tally.add(key, key.into()));
            assert!(tally.sums().eq(keys.map(|key| (key, 2 * u64::from(key)))));
        }
    }
}
