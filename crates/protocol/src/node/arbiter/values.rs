//! The values of the bounded counters that have lately been used, as they are after every decision so far.
//!
//! Each value has a *cell*, which stays where it is. So a petition can have its cells found long before it is heard, and to hear it
//! takes no search. Cells are given out in order of first use, which keeps most of the busy ones together in the cache.
//!
//! A hash table finds the cells. A search of it changes nothing, so several threads can make theirs at once. Its segments grow, split
//! and forget one at a time, since to rebuild 20 million entries at once would hold a cut up for a second. A full one has one huge page.

use crate::model::ids::CutNumber;
use farline_verbs::rules::Rule;
use farline_verbs::{HUGE_PAGE_BYTES, Scattered, prefetch_all};
use foldhash::quality::FixedState;
use smallvec::SmallVec;
use std::hash::BuildHasher;
use std::ops::Range;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// A key has so many bits, and is not zero.
pub const KEY_BITS: u32 = 62;
const IS_KNOWN: u64 = 1 << KEY_BITS;
/// Since its segment was last swept.
const IS_USED: u64 = 2 << KEY_BITS;
/// The places in a huge page, and how many entries they take. Those are rebuilt in a millisecond or two.
const SEGMENT_PLACES: usize = HUGE_PAGE_BYTES.div_ceil(size_of::<Entry>());
const SEGMENT_ENTRIES: usize = SEGMENT_PLACES / 3 * 2 - 1;
/// Entries are prefetched in bursts of this many, since only misses that are close together overlap.
const PREFETCH_BURST: usize = 128;
/// The cells grow by so many times, so that they are never copied once they are many. Only those in use take memory.
const CELLS_GROWTH: usize = 1 << 9;

/// For so many cuts a cell may be used once it has been found. A table of only a few values must forget sooner.
const CELL_LIFETIME_CUTS: u64 = 32;

/// Where one value is. What is put in the default one is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
pub struct Cell(u32);

impl Cell {
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed(4))]
struct Entry {
    /// With the flags above it.
    flagged_key: u64,
    /// While the value is awaited, this holds its ticket.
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
    entries: Scattered<Entry>,
    /// Its part of the directory.
    range: Range<usize>,
    /// How many more it takes before it is rebuilt.
    room: usize,
    /// The clock's `now` at its last sweep.
    swept: CutNumber,
}

#[inline]
fn home(entries: &[Entry], hash: u64) -> usize {
    ((u64::from(hash as u32) * entries.len() as u64) >> 32) as usize
}

/// Where the key is, or else the vacant entry that it would take.
#[inline]
fn search_from(entries: &[Entry], mut position: usize, key: u64) -> usize {
    while ![0, key].contains(&entries[position].key()) {
        position = if position + 1 == entries.len() { 0 } else { position + 1 };
    }
    position
}

impl Segment {
    #[inline]
    fn entry(&mut self, hash: u64, key: u64) -> &mut Entry {
        let entries = &mut *self.entries;
        &mut entries[search_from(entries, home(entries, hash), key)]
    }

    fn insert(&mut self, entry: Entry) {
        *self.entry(hash(entry.key()), entry.key()) = entry;
        self.room -= 1;
    }

    /// Has it hold just these, with room to grow towards the `most`.
    fn refill(&mut self, kept: &[Entry], most: usize) {
        self.room = (4 * kept.len().max(8)).min(most).max(kept.len() + kept.len() / 8 + 1);
        let least = self.room + self.room / 2 + 1;
        let places = if 2 * least > SEGMENT_PLACES { least.max(SEGMENT_PLACES) } else { least };
        if places == self.entries.len() {
            self.entries.fill(Entry::default());
        } else {
            self.entries = Scattered::zeroed(places);
        }
        kept.iter().for_each(|&entry| self.insert(entry));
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

/// Tells one wait for a value from a later one, after that value has come, changed and been forgotten.
pub type Ticket = u32;

/// What is known of one counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    Cell(Cell),
    Awaited,
    Nothing,
}

#[derive(Debug)]
pub struct Values {
    /// By the high bits of a hash, its segment. There are as many of those in the end.
    directory: Vec<u32>,
    segments: Vec<Segment>,
    most: usize,
    /// By cell. So many of them have been given out.
    pub numbers: Scattered<u64>,
    pub cell_count: usize,
    vacant: Vec<Cell>,
    last_ticket: Ticket,
    /// Until then it has forgotten nothing.
    pub has_been_full: bool,
    pub clock: Clock,
}

impl Values {
    /// A table that begins to forget when it has about `most` values.
    pub fn new(most: usize) -> Values {
        let count = most.div_ceil(SEGMENT_ENTRIES).max(1);
        let first = Segment { entries: Scattered::zeroed(1), range: 0..count, room: 0, swept: CutNumber(0) };
        Values {
            directory: vec![0; count],
            segments: vec![first],
            most,
            numbers: Scattered::zeroed(1),
            cell_count: 1,
            vacant: Vec::new(),
            last_ticket: 0,
            has_been_full: false,
            clock: Clock { cell_lifetime: CELL_LIFETIME_CUTS.min(most as u64 / 4), ..Clock::default() },
        }
    }

    #[inline]
    fn place_in_directory(&self, hash: u64) -> usize {
        (((hash >> 32) * self.directory.len() as u64) >> 32) as usize
    }

    #[inline]
    fn segment_of(&self, hash: u64) -> usize {
        self.directory[self.place_in_directory(hash)] as usize
    }

    /// Returns where the search for the key begins.
    #[inline]
    fn prefetch(&self, key: u64) -> (&[Entry], usize) {
        let hash = hash(key);
        let entries = &*self.segments[self.segment_of(hash)].entries;
        let home = home(entries, hash);
        prefetch_all(&entries[home..][..1]);
        (entries, home)
    }

    /// To be called before each key of a list, with its `index` and the keys from there on.
    #[inline]
    pub fn prefetch_if_due(&self, index: usize, keys: impl Iterator<Item = u64>) {
        let count = if index.is_multiple_of(PREFETCH_BURST) { PREFETCH_BURST } else { 0 };
        keys.take(count).for_each(|key| _ = self.prefetch(key));
    }

    /// Adds a cell for each of these keys. Where that takes a [`find`](Self::find), it adds the default one, and lists its position and key
    /// as `lacking`. For one who `is_blind`, a counter that has no entry is not lacking.
    #[inline]
    pub fn search(
        &self,
        mut keys: impl Iterator<Item = u64>,
        is_blind: bool,
        cells: &mut Vec<Cell>,
        lacking: &mut Vec<(u32, u64)>,
    ) {
        let mut burst = SmallVec::<[_; PREFETCH_BURST]>::new();
        loop {
            burst.clear();
            burst.extend(keys.by_ref().take(PREFETCH_BURST).map(|key| (key, self.prefetch(key))));
            if burst.is_empty() {
                return;
            }
            let first = cells.len() as u32;
            cells.extend(burst.iter().enumerate().map(|(index, &(key, (entries, home)))| {
                let Entry { flagged_key, cell } = entries[search_from(entries, home, key)];
                if flagged_key == key | IS_KNOWN | IS_USED {
                    return cell;
                }
                lacking.extend((flagged_key != 0 || !is_blind).then_some((first + index as u32, key)));
                Cell::default()
            }));
        }
    }

    #[inline]
    fn entry(&mut self, key: u64) -> &mut Entry {
        let hash = hash(key);
        let index = self.segment_of(hash);
        self.segments[index].entry(hash, key)
    }

    /// What it finds counts as used.
    #[inline]
    pub fn find(&mut self, key: u64) -> Found {
        let entry = self.entry(key);
        if entry.flagged_key == 0 {
            return Found::Nothing;
        }
        entry.flagged_key |= IS_USED;
        if entry.flagged_key & IS_KNOWN == 0 { Found::Awaited } else { Found::Cell(entry.cell) }
    }

    /// Notes that the value is being read, of a counter of which nothing was found.
    pub fn await_value(&mut self, key: u64) -> Ticket {
        self.last_ticket = self.last_ticket.wrapping_add(1);
        let entry = Entry { flagged_key: key, cell: Cell(self.last_ticket) };
        self.segment_with_room(key).insert(entry);
        self.last_ticket
    }

    /// Takes a value that was right when the counter was not known, unless it is known or may have been since.
    pub fn offer(&mut self, key: u64, value: u64) {
        let Entry { flagged_key, cell } = *self.entry(key);
        if self.has_been_full || flagged_key & IS_KNOWN != 0 {
            return;
        }
        // A sweep that this causes cannot concern its own counter.
        let ticket = if flagged_key == 0 { self.await_value(key) } else { cell.0 };
        self.learn(key, ticket, value);
    }

    #[inline]
    pub fn is_awaited(&mut self, key: u64, ticket: Ticket) -> bool {
        let Entry { flagged_key, cell } = *self.entry(key);
        flagged_key & !IS_USED == key && cell == Cell(ticket)
    }

    #[inline]
    fn segment_with_room(&mut self, key: u64) -> &mut Segment {
        if self.segments[self.segment_of(hash(key))].room == 0 {
            self.rebuild(self.segment_of(hash(key)));
        }
        let index = self.segment_of(hash(key));
        &mut self.segments[index]
    }

    /// With how many entries a segment splits, or if it cannot, begins to forget. They differ, so that not all do so in the same cut.
    fn most_in(&self, range: &Range<usize>) -> usize {
        let count = self.directory.len();
        let (most, spread) = if range.len() > 1 { (SEGMENT_ENTRIES, 3) } else { (self.most / count, 8) };
        most - most / spread * range.start / count
    }

    /// Makes room in a segment. A full one splits, or else is *swept* of the entries that have not been used since its last sweep.
    #[cold]
    fn rebuild(&mut self, index: usize) {
        let Segment { ref entries, ref range, swept, .. } = self.segments[index];
        let (mut range, clock) = (range.clone(), self.clock);
        let mut kept = Vec::from_iter(entries.iter().copied().filter(|entry| entry.key() != 0));
        let is_full = kept.len() >= self.most_in(&range);
        self.has_been_full |= is_full && range.len() == 1 && Rule::B4.holds();
        if is_full && range.len() > 1 {
            let upper = range.start.midpoint(range.end)..range.end;
            range.end = upper.start;
            let is_upper = |entry: &mut Entry| self.place_in_directory(hash(entry.key())) >= upper.start;
            let moved = Vec::from_iter(kept.extract_if(.., is_upper));
            let mut new = Segment { entries: Scattered::zeroed(0), range: upper.clone(), room: 0, swept };
            new.refill(&moved, self.most_in(&upper));
            self.directory[upper].fill(self.segments.len() as u32);
            self.segments.push(new);
        } else if is_full && (swept.0 + clock.cell_lifetime < clock.settled.0 || !Rule::B4.holds()) {
            // B4: a value that is not here is read from a replica, which must have its last change by then.
            let unused = kept.extract_if(.., |entry| entry.flagged_key & (IS_KNOWN | IS_USED) == IS_KNOWN);
            self.vacant.extend(unused.map(|entry| entry.cell));
            kept.iter_mut().for_each(|entry| entry.flagged_key &= !IS_USED);
            self.segments[index].swept = clock.now;
        }
        let most = self.most_in(&range);
        self.segments[index].range = range;
        self.segments[index].refill(&kept, most);
    }

    fn new_cell(&mut self) -> Cell {
        let count = self.cell_count;
        if count == self.numbers.len() {
            let mut numbers =
                Scattered::zeroed((CELLS_GROWTH * count).min((self.most / 2 * 3).max(2 * count)));
            numbers[..count].copy_from_slice(&self.numbers);
            self.numbers = numbers;
        }
        self.cell_count += 1;
        Cell(u32::try_from(count).expect("it forgets long before its cells run out"))
    }

    /// Takes a value, if it is still awaited under this ticket. Nothing changes it meanwhile, so any answer will do.
    pub fn learn(&mut self, key: u64, ticket: Ticket, value: u64) {
        if self.is_awaited(key, ticket) {
            let cell = self.vacant.pop().unwrap_or_else(|| self.new_cell());
            self.numbers[cell.index()] = value;
            *self.entry(key) = Entry { flagged_key: key | IS_KNOWN | IS_USED, cell };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_every_value_after_the_segments_have_split_and_the_cells_have_grown() {
        let (mut values, keys) = (Values::new(5 * SEGMENT_ENTRIES), 1..=4 * SEGMENT_ENTRIES as u64);
        for key in keys.clone() {
            let ticket = values.await_value(key);
            values.learn(key, ticket, !key);
        }
        assert_eq!(values.segments.len(), 5);
        let (mut cells, mut lacking) = (Vec::new(), Vec::new());
        values.search(keys.clone().chain([1 << 40]), false, &mut cells, &mut lacking);
        assert!(keys.clone().zip(cells).all(|(key, cell)| values.numbers[cell.index()] == !key));
        assert_eq!(lacking, [(*keys.end() as u32, 1 << 40)]);
    }

    #[test]
    fn a_stream_of_new_counters_keeps_the_table_near_its_size_and_spares_the_unsettled_and_the_busy() {
        const MOST: usize = 2 * SEGMENT_ENTRIES;
        const PER_CUT: u64 = 1000;
        let mut values = Values::new(MOST);
        for cut in 4..1000 {
            values.clock.advance(CutNumber(cut), CutNumber(cut - 4));
            for key in (1..=PER_CUT).map(|it| (cut - 4) * PER_CUT + it) {
                assert!(matches!(values.find(key), Found::Nothing));
                let ticket = values.await_value(key);
                values.learn(key, ticket, !key);
            }
            for key in [1, cut.saturating_sub(7 + CELL_LIFETIME_CUTS) * PER_CUT + 1] {
                assert!(
                    matches!(values.find(key), Found::Cell(cell) if values.numbers[cell.index()] == !key)
                );
            }
            assert!(values.segments.iter().map(|it| it.entries.len()).sum::<usize>() < 2 * MOST + MOST / 4);
            assert!(values.cell_count < MOST + MOST / 2);
        }
    }
}
