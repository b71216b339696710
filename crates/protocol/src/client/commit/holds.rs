//! A writer's *holds*: the locks that it has asked for, each with the copy of its record that came behind the CAS.
//!
//! Only records whose plain fields are tested or changed are locked. The updates that need one lock at the same time share
//! its hold, which ends when the last of them has been decided. `waves` sends the requests.

use crate::client::operation::PREFETCH_AHEAD;
use crate::model::form::ALL_WORDS;
use crate::model::ids::{BatchNumber, CutNumber, TableId, WaveNumber};
use crate::model::lines::Lines;
use crate::model::slot::{Lock, STAMP_WORD};
use crate::model::table::Place;
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_WORDS, prefetch_all};
use foldhash::quality::FixedState;
use smallvec::SmallVec;
use std::hash::BuildHasher;
use std::ops::{Index, IndexMut};

/// A vacant hold keeps the memory for a copy of up to this size.
const KEPT_WORDS_MAX: usize = 4 * LINE_WORDS;
/// So many buckets for each hold keep it rare that a search meets another, which would miss the cache.
const BUCKETS_PER_HOLD: usize = 4;
/// Those of four cache lines, which come in order in about the time of one that is missed.
const BUCKETS_PER_SEARCH_MAX: usize = 64;
const TABLES_KNOWN_MAX: usize = 8;
const END: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldIndex(pub u32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum State {
    /// This place in the list is free.
    #[default]
    Vacant,
    /// It is for the wave that is about to leave.
    Unsent,
    Asked,
    Won,
    /// The CAS found this.
    Lost(Lock),
}

#[derive(Debug, Default)]
pub struct Hold {
    pub place: Place,
    pub state: State,
    /// The wave that has asked for it. Before that it is zero.
    pub wave: WaveNumber,
    /// The batch that has committed under it, and so frees it. Before that it is zero.
    pub spent_by: BatchNumber,
    /// The undecided updates that need it.
    pub users: u32,
    /// The words that some step needs, and does not only overwrite, as in a form. The copy may lack all others.
    pub read_words: u64,
    /// For one that was lost, R13: whether it was known, as its wave left, that no update which holds a lock is overdue.
    pub is_assured: bool,
    /// And if the copy is of one version, the last cut that its primary had applied before that.
    pub applied: Option<CutNumber>,
    /// Whether it waits for an update that has yet to be handed over.
    is_reserved: bool,
    /// The next in its bucket.
    next: u32,
    pub lines: Lines,
    /// Those lines, side by side.
    pub copy: SmallVec<[u64; 2 * LINE_WORDS]>,
}

impl Hold {
    #[inline]
    pub fn is_read(&self) -> bool {
        self.read_words != 0
    }

    #[inline]
    pub fn is_answered(&self) -> bool {
        matches!(self.state, State::Won | State::Lost(_))
    }

    /// L1 and L3: whether an update of this batch may commit on the copy.
    #[inline]
    pub fn is_held_for(&self, batch: BatchNumber) -> bool {
        (self.state == State::Won || !Rule::L1.holds()) && (!self.is_spent() || self.spent_by == batch)
    }

    #[inline]
    fn is_spent(&self) -> bool {
        self.spent_by != BatchNumber(0) && Rule::L3.holds()
    }

    /// B3: a guarded update has changed the copy, and may yet be refused. So no other is decided on it, in any batch.
    #[inline]
    pub fn cast_in_doubt(&mut self) {
        if Rule::B3.holds() {
            self.spent_by = BatchNumber(u64::MAX);
        }
    }

    /// The last cut that shows in the copy as it was fetched.
    pub fn stamp(&self) -> CutNumber {
        CutNumber(self.copy.chunks_exact(LINE_WORDS).map(|line| line[STAMP_WORD]).max().unwrap_or(0))
    }

    /// Whether one more update, which needs these lines and words, can share it.
    #[inline]
    fn serves(&self, lines: Lines, read_words: u64) -> bool {
        match self.state {
            State::Unsent => true,
            State::Asked | State::Won => {
                !self.is_spent() && self.lines.has_all(lines) && read_words & !self.read_words == 0
            }
            State::Lost(_) | State::Vacant => false,
        }
    }
}

/// What is left to do for a hold that has ended.
#[derive(Clone, Copy, Debug)]
pub enum Ending {
    /// This wave won it, and no update that commits depends on it.
    Needless(WaveNumber),
    Lost(Lock),
}

#[derive(Debug, Default)]
pub struct Holds {
    /// By the hashes of their records, the first of each chain of holds. Their number is a power of two. A general hash
    /// map would keep the keys again, and cost as much as all the rest here.
    buckets: Vec<u32>,
    all: Vec<Hold>,
    vacant: Vec<HoldIndex>,
    /// The words that updates have needed of each table. A reservation fetches those, and an update that needs more asks again.
    read_lately: Vec<(TableId, u64)>,
    pub unsent: Vec<HoldIndex>,
    pub endings: Vec<(Place, Ending)>,
}

impl Holds {
    pub fn count(&self) -> usize {
        self.all.len() - self.vacant.len()
    }

    /// The records whose locks it may have won, each with the wave that asked.
    pub fn maybe_won(&self) -> impl Iterator<Item = (Place, WaveNumber)> {
        self.all
            .iter()
            .filter(|it| matches!(it.state, State::Asked | State::Won))
            .map(|it| (it.place, it.wave))
    }

    /// Adds a user to the hold of a record, or to a new one if that does not serve.
    #[inline]
    pub fn join(&mut self, place: Place, lines: Lines, read_words: u64) -> HoldIndex {
        match self.read_lately.iter().position(|it| it.0 == place.table) {
            Some(position) => self.read_lately[position].1 |= read_words,
            None if self.read_lately.len() < TABLES_KNOWN_MAX => {
                self.read_lately.push((place.table, read_words))
            }
            None => {}
        }
        let index = self.find_or_make(place, lines, read_words);
        let hold = &mut self[index];
        (hold.users, hold.is_reserved) = (hold.users + 1, false);
        index
    }

    /// Makes a hold for an update that is yet to come, unless there is one that would serve it.
    #[inline]
    pub fn reserve(&mut self, place: Place, lines: Lines) -> Option<HoldIndex> {
        let read_words = self.read_lately.iter().find(|it| it.0 == place.table).map_or(ALL_WORDS, |it| it.1);
        let index = self.find_or_make(place, lines, read_words);
        let hold = &mut self[index];
        (hold.state == State::Unsent && hold.users == 0).then(|| {
            hold.is_reserved = true;
            index
        })
    }

    /// Stops waiting for an update to use what `wave` has asked for, and returns whether it still was.
    #[inline]
    pub fn end_reservation(&mut self, index: HoldIndex, wave: WaveNumber) -> bool {
        let was_reserved = self[index].wave == wave && std::mem::take(&mut self[index].is_reserved);
        if was_reserved {
            self.end_if_unused(index);
        }
        was_reserved
    }

    #[inline]
    fn find_or_make(&mut self, place: Place, lines: Lines, read_words: u64) -> HoldIndex {
        if BUCKETS_PER_HOLD * self.count() >= self.buckets.len() {
            self.grow();
        }
        let bucket = self.bucket_of(place);
        let mut next = self.buckets[bucket];
        while let Some(hold) = self.all.get_mut(next as usize) {
            let index = HoldIndex(std::mem::replace(&mut next, hold.next));
            if hold.place == place && hold.serves(lines, read_words) {
                hold.lines.add_all(lines);
                hold.read_words |= read_words;
                return index;
            } else if hold.place == place {
                // It lives on for its own users, and would only be in the way for any to come.
                let wave = hold.wave;
                self.end_reservation(index, wave);
            }
        }
        self.prefetch(self.vacant.iter().nth_back(PREFETCH_AHEAD).copied());
        let new = self.vacant.pop().unwrap_or_else(|| {
            self.all.push(Hold::default());
            HoldIndex(self.all.len() as u32 - 1)
        });
        let hold = &mut self.all[new.0 as usize];
        assert_eq!(hold.state, State::Vacant, "two records would share one hold");
        (hold.place, hold.state, hold.lines, hold.read_words) = (place, State::Unsent, lines, read_words);
        (hold.wave, hold.spent_by, hold.applied) = (WaveNumber(0), BatchNumber(0), None);
        hold.next = std::mem::replace(&mut self.buckets[bucket], new.0);
        self.unsent.push(new);
        new
    }

    #[inline]
    fn bucket_of(&self, place: Place) -> usize {
        FixedState::default().hash_one(place) as usize & self.buckets.len().wrapping_sub(1)
    }

    #[cold]
    fn grow(&mut self) {
        self.buckets = vec![END; (2 * self.buckets.len()).max(16)];
        for index in 0..self.all.len() {
            let bucket = self.bucket_of(self.all[index].place);
            if self.all[index].state != State::Vacant {
                self.all[index].next = std::mem::replace(&mut self.buckets[bucket], index as u32);
            }
        }
    }

    /// Asks for the memory of a hold whose turn is coming.
    #[inline]
    pub fn prefetch(&self, index: Option<HoldIndex>) {
        if let Some(hold) = index.and_then(|index| self.all.get(index.0 as usize)) {
            prefetch_all(std::slice::from_ref(hold));
        }
    }

    /// The same for all the buckets, if so many `searches` would touch most of them.
    pub fn prepare_for(&self, searches: usize) {
        if searches * BUCKETS_PER_SEARCH_MAX >= self.buckets.len() {
            prefetch_all(&self.buckets);
        }
    }

    /// And for one record's bucket.
    #[inline]
    pub fn prefetch_bucket(&self, place: Option<Place>) {
        if let Some(bucket) = place.and_then(|place| self.buckets.get(self.bucket_of(place))) {
            prefetch_all(std::slice::from_ref(bucket));
        }
    }

    /// And for the hold that a record may have.
    #[inline]
    pub fn prefetch_for(&self, place: Option<Place>) {
        self.prefetch(
            place.and_then(|place| self.buckets.get(self.bucket_of(place))).copied().map(HoldIndex),
        );
    }

    /// Takes a user away from each.
    #[inline]
    pub fn leave_all(&mut self, indexes: &[HoldIndex]) {
        for (at, &index) in indexes.iter().enumerate() {
            self.prefetch(indexes.get(at + 2 * PREFETCH_AHEAD).copied());
            self.prefetch_bucket(indexes.get(at + PREFETCH_AHEAD).map(|&later| self[later].place));
            self.leave(index);
        }
    }

    /// Takes a user away.
    #[inline]
    pub fn leave(&mut self, index: HoldIndex) {
        let users = &mut self[index].users;
        *users = users.checked_sub(1).expect("only an update that uses a hold leaves it");
        self.end_if_unused(index);
    }

    /// L3: a hold that nobody needs ends, but not before its CAS has been answered, since that may have won.
    #[inline]
    pub fn end_if_unused(&mut self, index: HoldIndex) {
        let hold = &mut self.all[index.0 as usize];
        let ending = match hold.state {
            _ if hold.users > 0 => return,
            State::Lost(found) => Some(Ending::Lost(found)),
            State::Won if !hold.is_reserved => {
                (hold.spent_by == BatchNumber(0)).then_some(Ending::Needless(hold.wave))
            }
            _ => return,
        };
        self.endings.extend(ending.map(|ending| (hold.place, ending)));
        if hold.state == State::Won && !Rule::L3.holds() {
            return;
        }
        (hold.state, hold.is_reserved) = (State::Vacant, false);
        if hold.copy.capacity() > KEPT_WORDS_MAX {
            hold.copy = SmallVec::new();
        }
        self.vacant.push(index);
        let (bucket, next) = (self.bucket_of(self[index].place), self[index].next);
        let mut link = &mut self.buckets[bucket];
        while *link != index.0 {
            let earlier = *link as usize;
            link = &mut self.all[earlier].next;
        }
        *link = next;
    }
}

impl Index<HoldIndex> for Holds {
    type Output = Hold;

    #[inline]
    fn index(&self, index: HoldIndex) -> &Hold {
        &self.all[index.0 as usize]
    }
}

impl IndexMut<HoldIndex> for Holds {
    #[inline]
    fn index_mut(&mut self, index: HoldIndex) -> &mut Hold {
        &mut self.all[index.0 as usize]
    }
}
