//! An update from its hand-over to its report. It stays in one box, which the queues pass on.

use super::holds::HoldIndex;
use crate::Time;
use crate::client::context::Shared;
use crate::client::operation::{Done, Failure, PREFETCH_AHEAD, Token};
use crate::model::bounded::Receipt;
use crate::model::form::{Filled, Form};
use crate::model::ids::WaveNumber;
use crate::model::table::Place;
use crate::model::update::Outcome;
use crate::wire::forwarding::Errand;
use farline_verbs::prefetch_all;
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::Arc;

const SPARE_BOXES_MAX: usize = 1 << 14;
/// A longer update is rare enough for its box to be given back.
const SPARE_STEPS_MAX: usize = 32;

/// An update, in the box that it keeps.
pub type Boxed = Box<Pending>;

/// An update that is not over.
#[derive(Debug)]
pub struct Pending {
    pub errand: Errand,
    pub token: Token,
    pub handed_over: Time,
    pub deadline: Time,
    pub form: Arc<Form>,
    pub places: SmallVec<[Place; 4]>,
    pub operands: SmallVec<[u64; 12]>,
    pub receipts: Vec<Receipt>,
    /// A record that it depends on without touching it. It is never sent once that table has been dropped (R14).
    pub guard: Option<Place>,
    /// While it takes its locks: a hold for each that its form names.
    pub holds: SmallVec<[HoldIndex; 4]>,
    /// When it last began to do that.
    pub tried: Time,
    /// The wave of its first try. This and all later ones have left after its hand-over.
    pub wave: WaveNumber,
    /// Once it is in a batch: the wave that won its first lock, and nearly always the others.
    pub won_in: WaveNumber,
    /// How often it has found a lock taken, and when it first did.
    pub losses: u8,
    pub first_missed: Time,
    /// It may have kept a lock from the combiner for so long that its writer was evicted, and would do so again.
    pub is_too_slow_for_locks: bool,
    /// The caller has been told that the outcome is unknown, so it must never be tried again.
    pub overdue: bool,
    /// Its writer was paused for too long. What has happened stands, but it must never be tried again.
    pub lapsed: bool,
}

impl Pending {
    fn blank(token: Token, form: &Arc<Form>) -> Boxed {
        Box::new(Pending {
            errand: Errand::Update,
            token,
            handed_over: Time::ZERO,
            deadline: Time::ZERO,
            form: Arc::clone(form),
            places: SmallVec::new(),
            operands: SmallVec::new(),
            receipts: Vec::new(),
            guard: None,
            holds: SmallVec::new(),
            tried: Time::ZERO,
            wave: WaveNumber(0),
            won_in: WaveNumber(0),
            losses: 0,
            first_missed: Time::ZERO,
            is_too_slow_for_locks: false,
            overdue: false,
            lapsed: false,
        })
    }

    #[inline]
    pub fn filled(&self) -> Filled<'_> {
        Filled { form: &self.form, places: &self.places, operands: &self.operands, receipts: &self.receipts }
    }

    /// The records whose locks it needs.
    #[inline]
    pub fn locked(&self) -> impl Iterator<Item = Place> {
        self.form.locked().iter().map(|locked| self.places[locked.record as usize])
    }

    #[inline]
    pub fn report(&self, shared: &mut Shared, outcome: Outcome) {
        if self.overdue {
            self.report_late(shared, Some(outcome))
        } else {
            shared.done.push_back(Done::Update(self.token, Ok(outcome)))
        }
    }

    /// For one that is overdue.
    pub fn report_late(&self, shared: &mut Shared, outcome: Option<Outcome>) {
        shared.done.extend(self.errand.is_update().then_some(Done::Late(self.token, outcome)));
    }

    pub fn fail(&self, shared: &mut Shared, failure: fn(String) -> Failure) {
        shared.done.push_back(Done::Update(self.token, Err(failure(shared.trouble.clone()))));
    }

    /// Marks it if it was handed over before `moment`, and returns whether it has lapsed.
    pub fn lapse_if_before(&mut self, moment: Time) -> bool {
        self.lapsed |= self.handed_over < moment;
        self.lapsed
    }

    /// For an update that others may already be carrying out.
    pub fn give_up(&mut self, shared: &mut Shared) {
        if !std::mem::replace(&mut self.overdue, true) {
            self.fail(shared, if self.errand.is_update() { Failure::Unknown } else { Failure::TimedOut });
        }
    }
}

/// Asks for the memory of an update whose turn is coming.
#[inline]
pub fn prefetch(later: Option<&Boxed>) {
    if let Some(later) = later {
        prefetch_all(std::slice::from_ref::<Pending>(later));
    }
}

/// The boxes of finished updates, kept for those to come. Updates end by the thousand and then start by the thousand,
/// which is the allocator's worst case.
#[derive(Debug, Default)]
pub struct SpareBoxes(Vec<Boxed>);

impl SpareBoxes {
    #[inline]
    pub fn keep(&mut self, mut pending: Boxed) {
        pending.receipts.clear();
        if self.0.len() < SPARE_BOXES_MAX && pending.operands.capacity() <= SPARE_STEPS_MAX {
            self.0.push(pending);
        }
    }

    /// `time` runs from the hand-over to the deadline.
    #[inline]
    pub fn fill(
        &mut self,
        errand: Errand,
        token: Token,
        time: Range<Time>,
        update: Filled,
        guard: Option<Place>,
    ) -> Boxed {
        prefetch(self.0.iter().nth_back(PREFETCH_AHEAD));
        let mut pending = self.0.pop().unwrap_or_else(|| Pending::blank(token, update.form));
        if !Arc::ptr_eq(&pending.form, update.form) {
            pending.form = Arc::clone(update.form);
        }
        pending.places.clear();
        pending.places.extend_from_slice(update.places);
        pending.operands.clear();
        pending.operands.extend_from_slice(update.operands);
        for receipt in update.receipts {
            receipt.set(None);
            pending.receipts.push(receipt.clone());
        }
        (pending.errand, pending.token, pending.guard) = (errand, token, guard);
        (pending.handed_over, pending.deadline) = (time.start, time.end);
        (pending.losses, pending.overdue, pending.lapsed) = (0, false, false);
        pending.is_too_slow_for_locks = false;
        pending
    }
}
