//! Takes whole updates of one form into a batch's changes: in columns while they are `commuting`, and otherwise record by record.

use super::changes::Changes;
use crate::model::bounded::Guard;
use crate::model::form::Form;
use crate::model::slot::Words;
use crate::model::table::Place;
use std::sync::Arc;

/// Takes a run of updates that commit, in the order in which they have been decided.
#[derive(Debug)]
pub struct Updates<'a> {
    changes: &'a mut Changes,
    form: &'a Form,
    has_edits: bool,
}

impl Changes {
    /// Begins a run of updates of one form.
    pub fn column<'a>(&'a mut self, form: &'a Arc<Form>) -> Updates<'a> {
        self.commuting.aim(form);
        Updates { changes: self, form, has_edits: form.tests().len() < form.steps().len() }
    }
}

impl Updates<'_> {
    /// Takes one. It has a place for each of the form's records, and an operand for each step, which for a plain field is the
    /// result. For each locked record it has the `words` that the batch is to free, and none if it has named them before.
    #[inline]
    pub fn push(&mut self, places: &[Place], operands: &[u64], words: &[Words], guard: Guard) {
        let Updates { changes, form, has_edits } = self;
        changes.has_unguarded_edits |= *has_edits && guard == Guard::NONE;
        if changes.commuting.is_over || words.contains(&Words::NONE) {
            changes.gather(form, places, operands, words, guard);
        } else {
            changes.commuting.push(form, places, operands, words, guard);
        }
    }
}

impl Changes {
    #[inline(never)]
    fn gather(&mut self, form: &Form, places: &[Place], operands: &[u64], words: &[Words], guard: Guard) {
        // Two of its records may be one, so the steps keep their order.
        let mut last = None;
        for (step, &operand) in form.steps().iter().zip(operands) {
            let Some(change) = step.action.posted_change() else { continue };
            let place = places[step.record as usize];
            let record = match last {
                Some((known, record)) if known == step.record => record,
                _ => self.guarded_record(place, guard),
            };
            last = Some((step.record, record));
            self.add_edit(record, step.span, change, operand);
        }
        for (locked, &words) in form.locked().iter().zip(words).filter(|it| *it.1 != Words::NONE) {
            let record = self.guarded_record(places[locked.record as usize], guard);
            self.free_lock(record, words);
        }
    }
}
