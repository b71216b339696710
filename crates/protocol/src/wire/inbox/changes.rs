//! Gathers the changes of one batch, record by record. Most of a writer's go straight in columns instead (`commuting`).

use super::commuting::Commuting;
use crate::index::Index;
use crate::model::bounded::Guard;
use crate::model::slot::Words;
use crate::model::table::Place;
use crate::model::update::{Action, Change, Span, Step};

/// An edit is summed with an earlier one only if that is among the record's last so many. That only saves room, and
/// with no limit one update could take time in the square of its steps.
const EDITS_SEARCHED_MAX: usize = 32;
/// A record's edits lie together. It gets room for so many, and then twice as much each time.
const FIRST_ROOM: usize = 4;
const ROOM: Edit = Edit { operand: 0, span: Span(0), change: Change::Set };
const END: u32 = u32::MAX;

#[derive(Clone, Copy, Debug)]
pub(super) struct Edit {
    pub operand: u64,
    pub span: Span,
    pub change: Change,
}

#[derive(Debug)]
pub(super) struct Touched {
    pub place: Place,
    first_edit: u32,
    edit_count: u32,
    /// No edit so far reaches this word or a later one.
    untouched_from: u16,
    /// The lock words that the batch frees.
    pub freed: Words,
    /// The edits of a guarded update stay apart, so a record may come several times.
    pub guard: Guard,
    /// Where it came before, if it did.
    pub earlier: u32,
    /// Where it comes last. That is kept only where it comes first.
    latest: u32,
}

/// The changes of one batch, summed for each record where that is exact.
#[derive(Debug, Default)]
pub struct Changes {
    index: Index,
    pub(super) records: Vec<Touched>,
    edits: Vec<Edit>,
    /// These go out first.
    pub(super) commuting: Commuting,
    pub(super) has_unguarded_edits: bool,
}

impl Changes {
    pub fn clear(&mut self) {
        self.index.reset(self.records.len());
        self.records.clear();
        self.edits.clear();
        self.commuting.clear();
        self.has_unguarded_edits = false;
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.commuting.columns.filled().next().is_none()
    }

    /// Whether any record changes whatever the arbiter rules. To free its lock is no change.
    pub fn has_unguarded_edits(&self) -> bool {
        self.has_unguarded_edits
    }

    /// The number by which this batch knows a record. They are given out from 0 up.
    #[inline]
    pub fn record(&mut self, place: Place) -> u32 {
        self.guarded_record(place, Guard::NONE)
    }

    /// The same for an update with this guard. Guards must come in rising order.
    #[inline]
    pub fn guarded_record(&mut self, place: Place, guard: Guard) -> u32 {
        let (new, mut earlier) = (self.records.len() as u32, END);
        if let Some(first) = self.index.find_or_note(&self.records, |touched| touched.place, place) {
            earlier = self.records[first as usize].latest;
            if self.records[earlier as usize].guard == guard {
                return earlier;
            }
            self.records[first as usize].latest = new;
        }
        self.records.push(Touched {
            place,
            first_edit: 0,
            edit_count: 0,
            untouched_from: 0,
            freed: Words::NONE,
            guard,
            earlier,
            latest: new,
        });
        new
    }

    /// E12: names the `words` of the record's lock that the batch frees. Each replica frees its own once the changes are in.
    #[inline]
    pub fn free_lock(&mut self, record: u32, words: Words) {
        self.records[record as usize].freed |= words;
    }

    /// Takes a step of an update that commits. `slot` is the lock holder's copy of the record, and is
    /// used only for a plain field.
    #[inline]
    pub fn take(&mut self, record: u32, step: &Step, slot: &mut [u64]) {
        let (change, operand) = match step.action {
            Action::Counter(it) | Action::Bounded(it) | Action::Fetch(it) => (it, step.operand),
            Action::Plain(change) => {
                change.apply(step.span, step.operand, slot);
                (Change::Set, step.span.get(slot))
            }
            Action::Test(..) | Action::TestPrefix | Action::Bound(..) => return,
        };
        self.edit(record, step.span, change, operand);
    }

    /// Takes a change of a counter, or the setting of a plain field to its result.
    #[inline(always)]
    pub fn edit(&mut self, record: u32, span: Span, change: Change, operand: u64) {
        self.commuting.is_over = true;
        self.add_edit(record, span, change, operand);
    }

    #[inline(always)]
    pub(super) fn add_edit(&mut self, record: u32, span: Span, change: Change, operand: u64) {
        let touched = &mut self.records[record as usize];
        self.has_unguarded_edits |= touched.guard == Guard::NONE;
        let (first, count) = (touched.first_edit as usize, touched.edit_count as usize);
        if span.word() < touched.untouched_from.into() {
            let mut latest = self.edits[first..][..count].iter_mut().rev().take(EDITS_SEARCHED_MAX);
            // Floats round at each addition, so a sum of two operands would leave what no order of them does.
            if let Some(edit) = latest.find(|edit| edit.span == span || edit.span.overlaps(span))
                && edit.span == span
                && (edit.change == Change::Set
                    || change == Change::Set
                    || (edit.change, change) == (Change::AddInteger, Change::AddInteger))
            {
                edit.operand = change.result(span, edit.operand, operand);
                edit.change = if change == Change::Set { change } else { edit.change };
                return;
            }
        }
        if count == 0 {
            touched.first_edit = self.edits.len() as u32;
            self.edits.extend([ROOM; FIRST_ROOM]);
        } else if count >= FIRST_ROOM && count.is_power_of_two() {
            touched.first_edit = double_room(&mut self.edits, first, count);
        }
        // It is made only here. A copy of one that had just been made would wait for the stores of its fields.
        self.edits[touched.first_edit as usize + count] = Edit { operand, span, change };
        touched.edit_count += 1;
        touched.untouched_from = touched.untouched_from.max(span.word() as u16 + 1);
    }

    #[inline]
    pub(super) fn edits_of(&self, touched: &Touched) -> &[Edit] {
        &self.edits[touched.first_edit as usize..][..touched.edit_count as usize]
    }
}

/// Doubles the room that a record's edits have filled, and returns where they begin now.
fn double_room(edits: &mut Vec<Edit>, first: usize, count: usize) -> u32 {
    if first + count < edits.len() {
        edits.extend_from_within(first..first + count);
    }
    edits.resize(edits.len() + count, ROOM);
    (edits.len() - 2 * count) as u32
}
