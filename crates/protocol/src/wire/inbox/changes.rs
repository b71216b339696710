//! Gathers the changes of one batch, record by record.

use crate::index::Index;
use crate::model::table::Place;
use crate::model::update::{Action, Change, Span, Step};

pub(super) const NO_EDIT: u32 = u32::MAX;
/// An edit is summed with an earlier one only if that is among the record's last so many. That only saves room, and
/// with no limit one update could take time in the square of its steps.
const EDITS_SEARCHED_MAX: usize = 32;

#[derive(Debug)]
pub(super) struct Edit {
    pub operand: u64,
    pub span: Span,
    pub change: Change,
    /// Its neighbours among the edits of the record.
    previous: u32,
    pub next: u32,
}

#[derive(Debug)]
pub(super) struct Touched {
    pub place: Place,
    pub first_edit: u32,
    last_edit: u32,
    /// No edit so far reaches this word or a later one.
    untouched_from: u16,
    pub free_lock: bool,
}

/// The changes of one batch, summed for each record where that is exact.
#[derive(Debug, Default)]
pub struct Changes {
    index: Index,
    pub(super) records: Vec<Touched>,
    pub(super) edits: Vec<Edit>,
}

impl Changes {
    pub fn clear(&mut self) {
        self.index.reset(self.records.len());
        self.records.clear();
        self.edits.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// The number by which this batch knows a record. They are given out from 0 up.
    #[inline]
    pub fn record(&mut self, place: Place) -> u32 {
        self.index.find_or_note(&self.records, |touched| touched.place, place).unwrap_or_else(|| {
            self.records.push(Touched {
                place,
                first_edit: NO_EDIT,
                last_edit: NO_EDIT,
                untouched_from: 0,
                free_lock: false,
            });
            self.records.len() as u32 - 1
        })
    }

    /// Has the applier free the record's lock, once its changes are in.
    #[inline]
    pub fn free_lock(&mut self, record: u32) {
        self.records[record as usize].free_lock = true;
    }

    /// Takes a step of an update that commits. `slot` is the lock holder's copy of the record, and is
    /// used only for a plain field.
    #[inline]
    pub fn take(&mut self, record: u32, step: &Step, slot: &mut [u64]) {
        match step.action {
            Action::Counter(change) => self.edit(record, step.span, change, step.operand),
            Action::Plain(change) => {
                change.apply(step.span, step.operand, slot);
                self.edit(record, step.span, Change::Set, step.span.get(slot));
            }
            Action::Test(..) | Action::TestPrefix => {}
        }
    }

    #[inline]
    fn edit(&mut self, record: u32, span: Span, change: Change, operand: u64) {
        let touched = &mut self.records[record as usize];
        if span.word() < touched.untouched_from.into() {
            let previous =
                |&index: &u32| Some(self.edits[index as usize].previous).filter(|&it| it != NO_EDIT);
            let mut latest =
                std::iter::successors(Some(touched.last_edit), previous).take(EDITS_SEARCHED_MAX);
            let overlapping = latest.find(|&index| self.edits[index as usize].span.overlaps(span));
            // Floats round at each addition, so a sum of two operands would leave what no order of them does.
            let is_exact = |edit: &Edit| (edit.change, change) != (Change::AddFloat, Change::AddFloat);
            if let Some(edit) = overlapping.map(|index| &mut self.edits[index as usize])
                && edit.span == span
                && is_exact(edit)
            {
                edit.operand = change.result(span, edit.operand, operand);
                edit.change = if change == Change::Set { change } else { edit.change };
                return;
            }
        }
        let new = self.edits.len() as u32;
        match self.edits.get_mut(touched.last_edit as usize) {
            Some(last) => last.next = new,
            None => touched.first_edit = new,
        }
        let previous = std::mem::replace(&mut touched.last_edit, new);
        touched.untouched_from = touched.untouched_from.max(span.word() as u16 + 1);
        self.edits.push(Edit { operand, span, change, previous, next: NO_EDIT });
    }
}
