//! The values of the bounded counters that have lately been used, as they are after every decision so far.
//!
//! Each value has a *cell*, which stays where it is. So a petition can have its cells found long before it is heard, and to hear it
//! takes no search. Cells are given out in order of first use, which keeps most of the busy ones together in the cache.
//!
//! A hash table finds the cells, and its lookups can be prefetched. Its segments grow and forget one at a time, since to rebuild
//! 20 million entries at once would hold a cut up for a second.

use crate::model::ids::CutNumber;
use farline_verbs::prefetch_all;
use farline_verbs::rules::Rule;
use foldhash::quality::FixedState;
use std::hash::BuildHasher;

/// A key has so many bits, and is not zero.
pub const KEY_BITS: u32 = 62;
const IS_KNOWN: u64 = 1 << KEY_BITS;
/// Since its segment was last swept.
const IS_USED: u64 = 2 << KEY_BITS;
/// About the most entries of one segment, which take a millisecond or two to rebuild.
const SEGMENT_ENTRIES: usize = 1 << 16;
/// Entries are prefetched in bursts of this many, since only misses in the TLB that are close together overlap.
const PREFETCH_BURST: usize = 32;

/// For so many cuts a cell may be used once it has been found. A table of only a few values must forget sooner.
const CELL_LIFETIME_CUTS: u64 = 32;

/// Where one value is. What is put in the default one is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cell(u32);

impl Cell {
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed(4))]
struct Entry {
    /// With the flags above it.
    flagged_key: u64,
    cell: Cell,
}

impl Entry {
    #[inline]
    fn key(self) -> u64 {
        self.flagged_key % (1 << KEY_BITS)
    }
}

#[derive(Debug)]
struct Segment {
    entries: Vec<Entry>,
    /// How many more it takes before it is rebuilt.
    room: usize,
    /// The clock's `now` at its last sweep.
    swept: CutNumber,
}

impl Segment {
    fn with_room(room: usize, swept: CutNumber) -> Segment {
        Segment { entries: vec![Entry::default(); room + room / 2 + 1], room, swept }
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        ((u64::from(hash as u32) * self.entries.len() as u64) >> 32) as usize
    }

    /// Where the key is, or else the vacant entry that it would take.
    #[inline]
    fn search(&self, hash: u64, key: u64) -> usize {
        let mut position = self.home(hash);
        while ![0, key].contains(&self.entries[position].key()) {
            position = if position + 1 == self.entries.len() { 0 } else { position + 1 };
        }
        position
    }

    fn insert(&mut self, entry: Entry) {
        let position = self.search(hash(entry.key()), entry.key());
        self.entries[position] = entry;
        self.room -= 1;
    }

    /// Makes room. From about `most` entries on, that *sweeps* out those which have not been used since the last sweep.
    #[cold]
    fn rebuild(&mut self, most: usize, clock: Clock, vacant: &mut Vec<Cell>) {
        let mut kept = std::mem::take(&mut self.entries);
        kept.retain(|entry| entry.key() != 0);
        // B4: a value that is not here is read from a replica, which must have its last change by then.
        if kept.len() >= most && (self.swept.0 + clock.cell_lifetime < clock.settled.0 || !Rule::B4.holds()) {
            let unused = kept.extract_if(.., |entry| entry.flagged_key & (IS_KNOWN | IS_USED) == IS_KNOWN);
            vacant.extend(unused.map(|entry| entry.cell));
            kept.iter_mut().for_each(|entry| entry.flagged_key &= !IS_USED);
            self.swept = clock.now;
        }
        let room = (2 * kept.len()).min(most).max(kept.len() + kept.len() / 8 + 1);
        *self = Segment::with_room(room, self.swept);
        kept.into_iter().for_each(|entry| self.insert(entry));
    }
}

#[inline]
fn hash(key: u64) -> u64 {
    FixedState::default().hash_one(key)
}

/// Tells when a change has settled. Whatever is decided while it shows one cut is in the next that it shows, or an earlier one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    pub now: CutNumber,
    /// A cut that it has shown and that has settled, and the next that is to take its place.
    settled: CutNumber,
    settling: CutNumber,
    cell_lifetime: u64,
}

impl Clock {
    /// B4: whether a cell may still be used that was found when it showed this `cut`. No sweep forgets the cell before the last such
    /// use has settled.
    pub fn spares_cells_found_at(&self, cut: CutNumber) -> bool {
        self.now.0 <= cut.0 + self.cell_lifetime
    }

    /// Every decision so far is in the cut that is `drafted`, or in an earlier one.
    pub fn advance(&mut self, drafted: CutNumber, settled: CutNumber) {
        if self.settling <= settled {
            (self.settled, self.settling) = (self.settling, drafted);
        }
        self.now = drafted;
    }
}

/// What is known of one counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    Cell(Cell),
    Awaited,
    Nothing,
}

#[derive(Debug)]
pub struct Values {
    segments: Vec<Segment>,
    most_in_a_segment: usize,
    /// By cell.
    pub numbers: Vec<u64>,
    vacant: Vec<Cell>,
    pub clock: Clock,
}

impl Values {
    /// A table that begins to forget when it has about `most` values.
    pub fn new(most: usize) -> Values {
        let count = most / SEGMENT_ENTRIES + 1;
        // They begin with different sizes, so that they do not all grow in the same cut.
        let segment = |index: usize| Segment::with_room((32 + 32 * index / count).min(most), CutNumber(0));
        Values {
            segments: (0..count).map(segment).collect(),
            most_in_a_segment: most / count,
            numbers: vec![0],
            vacant: Vec::new(),
            clock: Clock { cell_lifetime: CELL_LIFETIME_CUTS.min(most as u64 / 4), ..Clock::default() },
        }
    }

    #[inline]
    fn segment_of(&self, hash: u64) -> usize {
        (((hash >> 32) * self.segments.len() as u64) >> 32) as usize
    }

    /// To be called before each key of a list, with its `index` and the keys from there on.
    #[inline]
    pub fn prefetch_if_due(&self, index: usize, keys: impl Iterator<Item = u64>) {
        let count = if index.is_multiple_of(PREFETCH_BURST) { PREFETCH_BURST } else { 0 };
        for hash in keys.take(count).map(hash) {
            let segment = &self.segments[self.segment_of(hash)];
            prefetch_all(&segment.entries[segment.home(hash)..][..1]);
        }
    }

    #[inline]
    pub fn find(&mut self, key: u64) -> Found {
        let hash = hash(key);
        let index = self.segment_of(hash);
        let position = self.segments[index].search(hash, key);
        let entry = &mut self.segments[index].entries[position];
        if entry.flagged_key == 0 {
            return Found::Nothing;
        }
        entry.flagged_key |= IS_USED;
        if entry.flagged_key & IS_KNOWN == 0 { Found::Awaited } else { Found::Cell(entry.cell) }
    }

    /// Notes that the value is being read, of a counter of which nothing was found.
    pub fn await_value(&mut self, key: u64) {
        let index = self.segment_of(hash(key));
        // Nor do they all begin to forget in the same cut.
        let most = self.most_in_a_segment - self.most_in_a_segment / 8 * index / self.segments.len();
        let segment = &mut self.segments[index];
        if segment.room == 0 {
            segment.rebuild(most, self.clock, &mut self.vacant);
        }
        segment.insert(Entry { flagged_key: key, cell: Cell::default() });
    }

    /// Takes a value that is awaited.
    pub fn learn(&mut self, key: u64, value: u64) {
        let index = self.segment_of(hash(key));
        let position = self.segments[index].search(hash(key), key);
        let entry = &mut self.segments[index].entries[position];
        assert_eq!(entry.flagged_key & !IS_USED, key, "a value is read only while it is awaited");
        let cell = self.vacant.pop().unwrap_or_else(|| {
            self.numbers.push(0);
            Cell(u32::try_from(self.numbers.len() - 1).expect("it forgets long before its cells run out"))
        });
        self.numbers[cell.index()] = value;
        *entry = Entry { flagged_key: key | IS_KNOWN | IS_USED, cell };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_of_new_counters_keeps_the_table_near_its_size_and_spares_the_unsettled_and_the_busy() {
        const MOST: usize = 2 * SEGMENT_ENTRIES;
        const PER_CUT: u64 = 1000;
        let mut values = Values::new(MOST);
        for cut in 4..500 {
            values.clock.advance(CutNumber(cut), CutNumber(cut - 4));
            for key in (1..=PER_CUT).map(|it| (cut - 4) * PER_CUT + it) {
                assert!(matches!(values.find(key), Found::Nothing));
                values.await_value(key);
                values.learn(key, !key);
            }
            for key in [1, cut.saturating_sub(7 + CELL_LIFETIME_CUTS) * PER_CUT + 1] {
                assert!(
                    matches!(values.find(key), Found::Cell(cell) if values.numbers[cell.index()] == !key)
                );
            }
            assert!(values.segments.iter().map(|it| it.entries.len()).sum::<usize>() < 2 * MOST + MOST / 4);
            assert!(values.numbers.len() < MOST + MOST / 2);
        }
    }
}
