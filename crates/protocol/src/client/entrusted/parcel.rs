//! A column of updates, which a worker keeps until its steward has answered them all.

use crate::Time;
use crate::client::operation::Token;
use crate::model::form::{Form, Rows};
use crate::model::ids::{Incarnation, RequestId};
use crate::model::table::Place;
use crate::model::update::Step;
use crate::wire::forwarding::{self, Errand};
use crate::wire::steward::{Mail, Way};
use std::ops::Range;
use std::sync::Arc;

/// Updates of one form, which were handed over together.
#[derive(Debug)]
pub struct Parcel {
    pub form: Arc<Form>,
    pub guard: Option<Place>,
    /// From their handover to their deadline.
    pub time: Range<Time>,
    pub tokens: Vec<Token>,
    /// Those of each row in turn.
    pub places: Vec<Place>,
    pub operands: Vec<u64>,
}

impl Parcel {
    pub fn new(form: &Arc<Form>, guard: Option<Place>, time: Range<Time>) -> Parcel {
        let (tokens, places, operands) = Default::default();
        Parcel { form: Arc::clone(form), guard, time, tokens, places, operands }
    }

    #[inline]
    pub fn has_terms(&self, form: &Arc<Form>, guard: Option<Place>, time: &Range<Time>) -> bool {
        Arc::ptr_eq(&self.form, form) && self.guard == guard && self.time == *time
    }

    #[inline]
    pub fn push(&mut self, tokens: &[Token], rows: Rows) {
        self.tokens.extend_from_slice(tokens);
        self.places.extend_from_slice(rows.places);
        self.operands.extend_from_slice(rows.operands);
    }

    #[inline]
    pub fn rows(&self) -> Rows<'_> {
        let Parcel { form, tokens, places, operands, .. } = self;
        Rows { form, count: tokens.len(), places, operands, receipts: &[] }
    }

    /// Adds a copy of one row to the last of some `parcels`, or else to a new one.
    pub fn copy_row(&self, index: usize, parcels: &mut Vec<Parcel>) {
        if !parcels.last().is_some_and(|last| last.has_terms(&self.form, self.guard, &self.time)) {
            parcels.push(Parcel::new(&self.form, self.guard, self.time.clone()));
        }
        parcels
            .last_mut()
            .expect("there is one now")
            .push(&[self.tokens[index]], self.rows().slice(index..index + 1));
    }

    /// Writes the tail of its message. In the form each record has a place of its own, which a row need not give it.
    pub fn write(&self, mail: &mut Mail) {
        let (first, mut form) = (self.rows().row(0), Vec::new());
        let steps = self.form.steps().iter().zip(first.steps()).map(|(of_form, step)| {
            let offset = u64::from(of_form.record) * farline_verbs::LINE_BYTES;
            Step { place: Place { offset, shard: Default::default(), ..step.place }, ..step }
        });
        forwarding::push(&mut form, RequestId(0), Errand::Update, steps);
        mail.append(&form).append_places(&self.places).append(&self.operands);
    }
}

/// How one row of a parcel stands that the steward has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// S2: until it has one, it cannot happen.
    pub way: Option<Way>,
    /// The caller has been told that the outcome is unknown, so it must never be tried again.
    pub is_overdue: bool,
    pub is_over: bool,
}

#[derive(Debug)]
pub struct Sent {
    pub parcel: Parcel,
    pub session: Incarnation,
    pub rows: Vec<Standing>,
    /// How many are not over.
    pub left: usize,
    /// By the steward's clock, when the worker may have first stopped since their handover, if it has.
    pub first_stop: Option<Time>,
}
