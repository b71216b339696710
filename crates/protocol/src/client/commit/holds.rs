//! A writer's *holds*: the locks that it has asked for, each with the copy of its record that came behind the CAS.
//!
//! Only records whose plain fields are tested or changed are locked. The updates that need one lock at the same time share
//! its hold, which ends when the last of them has been decided. `waves` sends the requests.

use crate::HashMap;
use crate::model::ids::{BatchNumber, CutNumber, WaveNumber};
use crate::model::lines::Lines;
use crate::model::slot::{Lock, STAMP_WORD};
use crate::model::table::Place;
use farline_verbs::LINE_WORDS;
use farline_verbs::rules::Rule;
use smallvec::SmallVec;
use std::collections::hash_map::Entry;
use std::ops::{Index, IndexMut};

/// A vacant hold keeps the memory for a copy of up to this size.
const KEPT_WORDS_MAX: usize = 4 * LINE_WORDS;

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
    /// Whether some step needs what the lines hold, and does not only overwrite it.
    pub is_read: bool,
    /// For one that was lost, R13: whether it was known, as its wave left, that no update which holds a lock is overdue.
    pub is_assured: bool,
    /// And if the copy is of one version, the last cut that its primary had applied before that.
    pub applied: Option<CutNumber>,
    /// Whether it waits for an update that has yet to be handed over.
    is_reserved: bool,
    pub lines: Lines,
    /// Those lines, side by side.
    pub copy: SmallVec<[u64; LINE_WORDS]>,
}

impl Hold {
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

    /// The last cut that shows in the copy as it was fetched.
    pub fn stamp(&self) -> CutNumber {
        CutNumber(self.copy.chunks_exact(LINE_WORDS).map(|line| line[STAMP_WORD]).max().unwrap_or(0))
    }

    /// Whether one more update, which needs these lines, can share it.
    #[inline]
    fn serves(&self, lines: Lines, is_read: bool) -> bool {
        match self.state {
            State::Unsent => true,
            State::Asked | State::Won => {
                !self.is_spent() && self.lines.has_all(lines) && (self.is_read || !is_read)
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
    /// The latest hold of each record. An earlier one lives on for its own users.
    latest: HashMap<Place, HoldIndex>,
    all: Vec<Hold>,
    vacant: Vec<HoldIndex>,
    pub unsent: Vec<HoldIndex>,
    pub endings: Vec<(Place, Ending)>,
}

impl Holds {
    pub fn count(&self) -> usize {
        self.all.len() - self.vacant.len()
    }

    /// Adds a user to the hold of a record, or to a new one if that does not serve.
    #[inline]
    pub fn join(&mut self, place: Place, lines: Lines, is_read: bool) -> HoldIndex {
        let index = self.find_or_make(place, lines, is_read);
        let hold = &mut self[index];
        (hold.users, hold.is_reserved) = (hold.users + 1, false);
        index
    }

    /// Makes a hold for an update that is yet to come, unless there is one that would serve it.
    #[inline]
    pub fn reserve(&mut self, place: Place, lines: Lines) -> Option<HoldIndex> {
        let index = self.find_or_make(place, lines, true);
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
    fn find_or_make(&mut self, place: Place, lines: Lines, is_read: bool) -> HoldIndex {
        let new = self.vacant.last().copied().unwrap_or(HoldIndex(self.all.len() as u32));
        let earlier = match self.latest.entry(place) {
            Entry::Occupied(known) if self.all[known.get().0 as usize].serves(lines, is_read) => {
                let hold = &mut self.all[known.get().0 as usize];
                hold.lines.add_all(lines);
                hold.is_read |= is_read;
                return *known.get();
            }
            Entry::Occupied(mut known) => Some(known.insert(new)),
            Entry::Vacant(unknown) => {
                unknown.insert(new);
                None
            }
        };
        if self.vacant.pop().is_none() {
            self.all.push(Hold::default());
        }
        let hold = &mut self[new];
        assert_eq!(hold.state, State::Vacant, "two records would share one hold");
        (hold.place, hold.state, hold.lines, hold.is_read) = (place, State::Unsent, lines, is_read);
        (hold.wave, hold.spent_by, hold.applied) = (WaveNumber(0), BatchNumber(0), None);
        self.unsent.push(new);
        if let Some(earlier) = earlier {
            self.end_reservation(earlier, self[earlier].wave);
        }
        new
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
        if let Entry::Occupied(latest) = self.latest.entry(hold.place)
            && *latest.get() == index
        {
            latest.remove();
        }
        (hold.state, hold.is_reserved) = (State::Vacant, false);
        if hold.copy.capacity() > KEPT_WORDS_MAX {
            hold.copy = SmallVec::new();
        }
        self.vacant.push(index);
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
