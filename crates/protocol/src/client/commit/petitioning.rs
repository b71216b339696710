//! A batch's part in bounded counters: it draws up the petition, fetches the ruling, and reads each update's outcome from that.

use super::request::{Kind, Sender};
use crate::index::Index;
use crate::model::bounded::{self, Counter, Guard, RULING_BYTES_MAX, Ruling, Term, guard_bits, ruling_bytes};
use crate::model::form::{Filled, Form};
use crate::model::ids::{BatchNumber, MemberIndex};
use crate::model::update::{Action, Outcome, Step};
use crate::wire::inbox::Posted;
use crate::wire::layout::Row;
use crate::wire::petition::{OpenRuns, Petition};

/// A petition is heard whole, so this bounds the time that its guarded updates add to a cut.
const GUARD_BITS_MAX: usize = 8000;

#[derive(Debug, Default)]
pub struct Petitioning {
    petition: Petition,
    open_runs: OpenRuns,
    asked_index: Index,
    /// How many bits of the ruling its guarded updates have.
    bits: usize,
    /// The local node, unless that is not to be asked for the ruling.
    pub local: Option<MemberIndex>,
    is_asking: bool,
    pub ruling: Option<Ruling>,
}

impl Petitioning {
    /// For a batch that follows so many which have yet to be reported.
    pub fn begin(&mut self, unreported: usize) {
        self.asked_index.reset(self.petition.asked.len());
        self.petition = Petition { unreported: unreported as u8, ..Petition::default() };
        self.open_runs.clear();
        (self.bits, self.is_asking, self.ruling) = (0, false, None);
    }

    /// Whether the ruling would still fit, with an update of this form.
    #[inline]
    pub fn has_room_for(&self, form: &Form) -> bool {
        let part = form.bounded();
        let (bits, values) =
            (self.bits + guard_bits(part.bounds.len()), self.petition.asked.len() + part.fetches);
        part.steps.is_empty() || (bits <= GUARD_BITS_MAX && ruling_bytes(bits, values) <= RULING_BYTES_MAX)
    }

    /// Takes an update whose conditions on plain fields hold.
    #[inline]
    pub fn add(&mut self, update: Filled) -> Guard {
        let part = update.form.bounded();
        if part.steps.is_empty() {
            return Guard::NONE;
        }
        let Petition { runs, asked, .. } = &mut self.petition;
        self.open_runs.add(runs, update);
        for step in steps_of(update).filter(|step| matches!(step.action, Action::Fetch(_))).take(part.fetches)
        {
            let counter = Counter::at(step.place, step.span);
            if self.asked_index.find_or_note(asked, |&it| it, counter).is_none() {
                asked.push(counter);
            }
        }
        let guard = if part.bounds.is_empty() { Guard::NONE } else { Guard(self.bits as u16 + 1) };
        self.bits += guard_bits(part.bounds.len());
        guard
    }

    pub fn is_empty(&self) -> bool {
        self.petition.runs.is_empty()
    }

    pub fn to_words(&self) -> Vec<u64> {
        self.petition.to_words()
    }

    /// The most that the ruling may take, or 0 if there will be none.
    pub fn ruling_bytes(&self) -> usize {
        let values = self.petition.asked.len();
        if self.bits + values == 0 { 0 } else { ruling_bytes(self.bits, values) }
    }

    /// The room for that in an inbox, with its length.
    pub fn ruling_words(&self) -> usize {
        Some(self.ruling_bytes()).filter(|&bytes| bytes > 0).map_or(0, |bytes| 1 + bytes.div_ceil(8))
    }

    pub fn lacks_ruling(&self) -> bool {
        self.ruling_bytes() > 0 && self.ruling.is_none()
    }

    /// R5: to be called only once the batch's cut has closed, since a node leaves the ruling as soon as it stores that.
    pub fn ask(&mut self, sender: &mut Sender, serial: u32, batch: (BatchNumber, Row)) {
        if self.lacks_ruling() && !std::mem::replace(&mut self.is_asking, true) {
            let (writer_id, view) = (sender.session.writer_id, sender.view);
            let peer = self.local.and(view.local_node).unwrap_or(view.sequencer());
            let request = &mut sender.request_to(peer, serial, Kind::Ruling);
            Posted::ask_for_ruling(request, writer_id, batch, self.ruling_words());
        }
    }

    /// The request's link has broken.
    pub fn ask_again(&mut self) {
        (self.is_asking, self.local) = (false, None);
    }

    /// Returns whether the session can go on. The local node may lag, but the sequencer has every ruling.
    pub fn on_response(&mut self, words: &[u64]) -> bool {
        (self.is_asking, self.ruling) = (false, Posted::ruling_in(words));
        self.ruling.is_some() || self.local.take().is_some()
    }

    /// How an update has ended that was [added](Self::add). They must come in the same order.
    #[inline]
    pub fn outcome(&mut self, update: Filled, guard: Guard) -> Outcome {
        let Some(Ruling { refusals, values, .. }) = &mut self.ruling else { return Outcome::Committed };
        let (bounds, asked) = (&update.form.bounded().bounds, &self.petition.asked);
        if let Some(bound) = refusals.false_bound(guard, bounds.len()) {
            return Outcome::Refused { condition: bounds[bound] };
        }
        if !asked.is_empty() {
            values.resize(asked.len(), 0);
            let terms = steps_of(update).filter_map(|Step { place, span, action, operand }| {
                let cell = self.asked_index.find(asked, |&it| it, Counter::at(place, span)).ok()? as usize;
                Some(Term { cell, span, action, operand })
            });
            let mut receipts = update.receipts.iter();
            bounded::carry_out(terms, values, |value| {
                receipts.next().into_iter().for_each(|it| it.set(Some(value)))
            });
        }
        Outcome::Committed
    }
}

/// Those on bounded counters.
#[inline]
fn steps_of(update: Filled) -> impl Iterator<Item = Step> {
    update.form.bounded().steps.iter().map(move |&(number, _)| update.step(number as usize))
}
