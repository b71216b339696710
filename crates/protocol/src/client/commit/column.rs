//! A column of updates: any number of one form on the same terms, from their hand-over to their report.
//!
//! Each update is a row. It is parted from the others only if it meets something that they do not. The column stays in one box,
//! which the queues pass on.

use super::holds::HoldIndex;
use crate::Time;
use crate::client::context::Shared;
use crate::client::operation::{Done, Failure, Token};
use crate::model::bounded::{Guard, Receipt};
use crate::model::form::{Filled, Form, Rows};
use crate::model::ids::{CutNumber, WaveNumber};
use crate::model::table::Place;
use crate::model::update::Outcome;
use crate::wire::forwarding::Errand;
use farline_verbs::prefetch_all;
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::Arc;

/// A column takes no further row once it has so many steps, counting one more for each row. It then stays in the cache
/// while it is worked on, and costs little to divide.
const STEPS_MAX: usize = 1 << 13;
const PREFETCHED_ITEMS: usize = 16;

pub type Boxed = Box<Column>;

/// What the updates of a column have in common, besides their form.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    pub errand: Errand,
    pub handed_over: Time,
    pub deadline: Time,
    /// A record that they depend on without touching it. They are never sent once that table has been dropped (R14).
    pub guard: Option<Place>,
    /// When they last began to take their locks.
    pub tried: Time,
    /// The wave of their first try. This and all later ones have left after their hand-over.
    pub wave: WaveNumber,
    /// How often each has found a lock taken, and when they first did.
    pub losses: u8,
    pub first_missed: Time,
    /// They may have kept locks from the combiner for so long that their writer was evicted, and would do so again.
    pub are_too_slow_for_locks: bool,
    /// The caller has been told that the outcomes are unknown, so they must never be tried again.
    pub overdue: bool,
    /// Their writer was paused for too long. What has happened stands, but they must never be tried again.
    pub lapsed: bool,
}

impl Terms {
    /// For updates that are new. `time` runs from the hand-over to the deadline.
    #[inline]
    pub fn new(errand: Errand, time: Range<Time>, guard: Option<Place>) -> Terms {
        Terms {
            errand,
            handed_over: time.start,
            deadline: time.end,
            guard,
            tried: Time::ZERO,
            wave: WaveNumber(0),
            losses: 0,
            first_missed: Time::ZERO,
            are_too_slow_for_locks: false,
            overdue: false,
            lapsed: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Open,
    /// Unless a condition on a bounded counter turns out to be false.
    Commits {
        /// The wave that has won its first lock, and nearly always the others.
        won_in: WaveNumber,
        guard: Guard,
    },
    Refused {
        condition: u32,
        /// L5: the last cut that this rests on. It is [`CutNumber::END`] if it may rest on its batch's own changes.
        ground: CutNumber,
    },
    /// It has left a gap. Only a column in a batch keeps those.
    Gone,
}

#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub token: Token,
    pub fate: Fate,
}

/// Its arrays have the items of each row in turn. Those of one short update fit in the box.
#[derive(Debug)]
pub struct Column {
    pub terms: Terms,
    pub form: Arc<Form>,
    /// How many of its rows are not gone.
    updates: usize,
    pub rows: SmallVec<[Row; 1]>,
    pub places: SmallVec<[Place; 4]>,
    pub operands: SmallVec<[u64; 12]>,
    pub receipts: Vec<Receipt>,
    /// While they take their locks: a hold for each that the form names.
    pub holds: SmallVec<[HoldIndex; 4]>,
}

/// The items of these `rows` in an array of so many.
#[inline]
fn of_rows<T>(items: &[T], count: usize, rows: Range<usize>) -> &[T] {
    let width = if items.is_empty() { 0 } else { items.len() / count };
    &items[rows.start * width..rows.end * width]
}

impl Column {
    pub fn empty(terms: Terms, form: &Arc<Form>) -> Boxed {
        Box::new(Column {
            terms,
            form: Arc::clone(form),
            updates: 0,
            rows: SmallVec::new(),
            places: SmallVec::new(),
            operands: SmallVec::new(),
            receipts: Vec::new(),
            holds: SmallVec::new(),
        })
    }

    #[inline]
    pub fn updates(&self) -> usize {
        self.updates
    }

    /// Its rows, with any gaps.
    #[inline]
    pub fn all(&self) -> Rows<'_> {
        let Column { form, places, operands, receipts, .. } = self;
        Rows { form, count: self.rows.len(), places, operands, receipts }
    }

    #[inline]
    pub fn filled(&self, row: usize) -> Filled<'_> {
        self.all().row(row)
    }

    /// Asks for the memory of its first few records, which a longer update has outside the box.
    #[inline]
    pub fn prefetch_first_row(&self) {
        prefetch_all(&self.places[..self.places.len().min(PREFETCHED_ITEMS)]);
        prefetch_all(&self.operands[..self.operands.len().min(PREFETCHED_ITEMS)]);
    }

    /// Those of one row.
    #[inline]
    pub fn holds_of(&self, row: usize) -> &[HoldIndex] {
        let width = self.form.locked().len();
        &self.holds[row * width..][..width]
    }

    /// The rows that are not gone, with their numbers.
    #[inline]
    pub fn present(&self) -> impl Iterator<Item = (usize, Row)> {
        self.rows.iter().copied().enumerate().filter(|(_, row)| row.fate != Fate::Gone)
    }

    /// The number of the first of them. For a column that has been [divided](super::dividing), it stands for all.
    #[inline]
    pub fn first(&self) -> usize {
        self.present().next().expect("a column goes with its last update").0
    }

    /// How many more rows it takes.
    #[inline]
    pub fn room(&self) -> usize {
        let taken = self.rows.len() + self.operands.len();
        STEPS_MAX.saturating_sub(taken).div_ceil(1 + self.form.steps().len())
    }

    /// Whether new updates on these `terms` may go with its own.
    #[inline]
    pub fn is_like(&self, terms: &Terms, rows: Rows) -> bool {
        Arc::ptr_eq(&self.form, rows.form)
            && self.terms == *terms
            && self.receipts.len() * rows.count == rows.receipts.len() * self.rows.len()
    }

    /// Adds new updates.
    #[inline]
    pub fn extend(&mut self, tokens: &[Token], rows: Rows) {
        self.updates += tokens.len();
        self.rows.extend(tokens.iter().map(|&token| Row { token, fate: Fate::Open }));
        self.places.extend_from_slice(rows.places);
        self.operands.extend_from_slice(rows.operands);
        for receipt in rows.receipts {
            receipt.set(None);
            self.receipts.push(receipt.clone());
        }
    }

    /// Takes some `rows` over, and leaves a gap in the `other`.
    #[inline]
    pub fn take_from(&mut self, other: &mut Column, rows: Range<usize>) {
        let (count, moved) = (other.rows.len(), other.all().slice(rows.clone()));
        self.rows.extend_from_slice(&other.rows[rows.clone()]);
        self.places.extend_from_slice(moved.places);
        self.operands.extend_from_slice(moved.operands);
        self.receipts.extend_from_slice(moved.receipts);
        self.holds.extend_from_slice(of_rows(&other.holds, count, rows.clone()));
        self.updates += rows.len();
        rows.for_each(|row| other.drop_row(row));
    }

    #[inline]
    pub fn drop_row(&mut self, row: usize) {
        let fate = std::mem::replace(&mut self.rows[row].fate, Fate::Gone);
        assert_ne!(fate, Fate::Gone, "an update would end twice");
        self.updates -= 1;
    }

    /// Drops all its rows.
    #[inline]
    pub fn clear(&mut self) {
        self.updates = 0;
        self.rows.clear();
        self.places.clear();
        self.operands.clear();
        self.receipts.clear();
        self.holds.clear();
    }

    /// Ends one row, which is left in its place.
    #[inline]
    pub fn report(&self, shared: &mut Shared, token: Token, outcome: Outcome) {
        if !self.terms.overdue {
            shared.done.push_back(Done::Update(token, Ok(outcome)))
        } else if self.terms.errand.is_update() {
            shared.done.push_back(Done::Late(token, Some(outcome)))
        }
    }

    /// For updates that are overdue, and turn out not to have happened.
    pub fn report_undone(&self, shared: &mut Shared) {
        let rows = self.present().filter(|_| self.terms.errand.is_update());
        shared.done.extend(rows.map(|(_, row)| Done::Late(row.token, None)));
    }

    pub fn fail(&self, shared: &mut Shared, failure: impl FnOnce(String) -> Failure) {
        let failure = failure(shared.trouble.clone());
        shared.done.extend(self.present().map(|(_, row)| Done::Update(row.token, Err(failure.clone()))));
    }

    /// Marks them if they were handed over before `moment`, and returns whether they have lapsed.
    pub fn lapse_if_before(&mut self, moment: Time) -> bool {
        self.terms.lapsed |= self.terms.handed_over < moment;
        self.terms.lapsed
    }

    /// For updates that others may already be carrying out.
    pub fn give_up(&mut self, shared: &mut Shared) {
        if !std::mem::replace(&mut self.terms.overdue, true) {
            self.fail(
                shared,
                if self.terms.errand.is_update() { Failure::Unknown } else { Failure::TimedOut },
            );
        }
    }
}

/// Asks for the memory of a column whose turn is coming. That is all of it if it has one short update.
#[inline]
pub fn prefetch(later: Option<&Boxed>) {
    if let Some(later) = later {
        prefetch_all(std::slice::from_ref::<Column>(later));
    }
}
