//! The *form* of an update: all of it but its records' places and its operands.
//!
//! A program makes millions of updates of a few forms. So whatever follows from the form is worked out once, here.

use crate::index::Index;
use crate::model::bounded::Receipt;
use crate::model::ids::TableId;
use crate::model::lines::Lines;
use crate::model::slot;
use crate::model::table::Place;
use crate::model::update::{Action, Change, Span, Step, bounds, is_a_race, load_bytes};
use std::ops::Range;
use std::sync::Arc;

/// Stands for every word of a slot, however long that is.
pub const ALL_WORDS: u64 = u64::MAX;

/// A step, less its place and its operand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FormStep {
    /// Its record. They are numbered from 0, in the order in which the steps first name them.
    pub record: u32,
    /// The bytes of the record.
    pub span: Span,
    /// What to do with them.
    pub action: Action,
}

/// A record that has a plain field tested or changed, and so needs its lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Locked {
    /// Its number in the form.
    pub record: u32,
    /// The lines that those fields are in.
    pub lines: Lines,
    /// Whether some step needs what they hold, and does not only overwrite it.
    pub is_read: bool,
    /// Which words of the slot those steps need, a bit for each. If any lies beyond those, it is [`ALL_WORDS`].
    pub read_words: u64,
}

/// A step that changes its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FormEdit {
    /// The number of the step, and so of its operand.
    pub step: u32,
    /// The bytes of the record.
    pub span: Span,
    /// How they change.
    pub change: Change,
    /// Whether they are of a plain field, and not of a counter.
    pub is_plain: bool,
}

/// The part of a form that concerns bounded counters.
#[derive(Debug, Default)]
pub struct BoundedPart {
    /// Each of them once: its record, and its bytes.
    pub counters: Vec<(u32, Span)>,
    /// The numbers of the steps on them, in order, each with its counter's.
    pub steps: Vec<(u32, u32)>,
    /// For each of those steps that is a condition, its number among all the conditions.
    pub bounds: Vec<usize>,
    /// How many of them fetch.
    pub fetches: usize,
}

#[derive(Clone, Debug)]
struct FormRecord {
    table: TableId,
    /// Where its edits are in `Form::edits`.
    edits: Range<u32>,
}

/// What all the updates of one kind have in common.
#[derive(Debug, Default)]
pub struct Form {
    steps: Vec<FormStep>,
    records: Vec<FormRecord>,
    locked: Vec<Locked>,
    /// For each record, its place among those.
    lock_numbers: Vec<u32>,
    tests: Vec<u32>,
    plain_edits: Vec<u32>,
    edits: Vec<FormEdit>,
    bounded: BoundedPart,
    load_bytes: usize,
    is_a_race: bool,
}

impl Form {
    /// The form of `steps`. It leaves the places of their records in `places`.
    pub fn of(steps: &[Step], places: &mut Vec<Place>) -> Form {
        let mut index = Index::default();
        index.reset(steps.chunk_by(|one, next| one.place == next.place).count());
        places.clear();
        let mut numbered = Vec::with_capacity(steps.len());
        for run in steps.chunk_by(|one, next| one.place == next.place) {
            let record = index.find_or_note(places, |&place| place, run[0].place).unwrap_or_else(|| {
                places.push(run[0].place);
                places.len() as u32 - 1
            });
            numbered.extend(run.iter().map(|step| FormStep { record, span: step.span, action: step.action }));
        }
        let mut form = Form {
            steps: numbered,
            records: places.iter().map(|place| FormRecord { table: place.table, edits: 0..0 }).collect(),
            tests: (0..).zip(steps).filter(|(_, step)| step.change().is_none()).map(|it| it.0).collect(),
            plain_edits: (0..)
                .zip(steps)
                .filter(|it| matches!(it.1.action, Action::Plain(_)))
                .map(|it| it.0)
                .collect(),
            load_bytes: load_bytes(steps.len(), places),
            is_a_race: is_a_race(steps),
            ..Form::default()
        };
        form.find_locked(steps);
        form.group_edits(steps);
        form.find_bounded(steps);
        form
    }

    fn find_bounded(&mut self, steps: &[Step]) {
        let (part, mut index) = (&mut self.bounded, Index::default());
        for (number, step) in (0..).zip(&self.steps).filter(|(_, step)| step.action.is_bounded()) {
            let named = (step.record, step.span);
            let key = |&(record, span): &(u32, Span)| (record, span);
            let counter = index.find_or_note(&part.counters, key, named).unwrap_or_else(|| {
                part.counters.push(named);
                part.counters.len() as u32 - 1
            });
            part.steps.push((number, counter));
            part.fetches += usize::from(matches!(step.action, Action::Fetch(_)));
        }
        part.bounds.extend(bounds(steps));
    }

    fn find_locked(&mut self, steps: &[Step]) {
        let mut positions = vec![u32::MAX; self.records.len()];
        for (&FormStep { record, .. }, step) in self.steps.iter().zip(steps).filter(|it| it.1.needs_lock()) {
            let position = &mut positions[record as usize];
            if *position == u32::MAX {
                *position = self.locked.len() as u32;
                self.locked.push(Locked { record, lines: Lines::default(), is_read: false, read_words: 0 });
            }
            let locked = &mut self.locked[*position as usize];
            locked.lines.add(step.span);
            if step.action != Action::Plain(Change::Set) {
                locked.is_read = true;
                locked.read_words |=
                    1_u64.checked_shl(slot::position(step.span.word()) as u32).unwrap_or(ALL_WORDS);
            }
        }
        self.lock_numbers = positions;
    }

    fn group_edits(&mut self, steps: &[Step]) {
        self.edits.reserve_exact(steps.len() - self.tests.len());
        self.edits.extend((0..).zip(steps).filter_map(|(number, step)| {
            Some(FormEdit {
                step: number,
                span: step.span,
                change: step.change()?,
                is_plain: step.needs_lock(),
            })
        }));
        let record_of = |edit: &FormEdit| self.steps[edit.step as usize].record;
        self.edits.sort_by_key(record_of);
        let mut start = 0;
        for edits in self.edits.chunk_by(|one, next| record_of(one) == record_of(next)) {
            let end = start + edits.len() as u32;
            self.records[record_of(&edits[0]) as usize].edits = start..end;
            start = end;
        }
    }

    /// Its steps, in order.
    #[inline]
    pub fn steps(&self) -> &[FormStep] {
        &self.steps
    }

    /// How many records it has.
    #[inline]
    pub fn records(&self) -> usize {
        self.records.len()
    }

    /// The table that a record is in.
    #[inline]
    pub fn table(&self, record: usize) -> TableId {
        self.records[record].table
    }

    /// The records that need their locks, in the order in which the steps first need them.
    #[inline]
    pub fn locked(&self) -> &[Locked] {
        &self.locked
    }

    /// Which of those a record is, if any.
    #[inline]
    pub fn lock_number(&self, record: usize) -> Option<u32> {
        Some(self.lock_numbers[record]).filter(|&number| number != u32::MAX)
    }

    /// Which of those has the record of a step on a plain field.
    #[inline]
    pub fn lock_of(&self, step: u32) -> usize {
        self.lock_numbers[self.steps[step as usize].record as usize] as usize
    }

    /// The numbers of the steps that change plain fields, in order.
    #[inline]
    pub fn plain_edits(&self) -> &[u32] {
        &self.plain_edits
    }

    /// The numbers of the steps that are conditions or parts of them, in order.
    #[inline]
    pub fn tests(&self) -> &[u32] {
        &self.tests
    }

    /// The edits of one record, in order. They may overlap, and a record that is only tested has none.
    #[inline]
    pub fn edits(&self, record: usize) -> &[FormEdit] {
        let Range { start, end } = self.records[record].edits;
        &self.edits[start as usize..end as usize]
    }

    /// What it does to bounded counters.
    #[inline]
    pub fn bounded(&self) -> &BoundedPart {
        &self.bounded
    }

    /// See [`load_bytes`].
    #[inline]
    pub fn load_bytes(&self) -> usize {
        self.load_bytes
    }

    /// See [`is_a_race`].
    #[inline]
    pub fn is_a_race(&self) -> bool {
        self.is_a_race
    }
}

/// One update: a form, filled in.
#[derive(Clone, Copy, Debug)]
pub struct Filled<'a> {
    /// Its form.
    pub form: &'a Arc<Form>,
    /// One for each of the form's records, in that record's table. Two of them may be the same place.
    pub places: &'a [Place],
    /// One for each of the form's steps.
    pub operands: &'a [u64],
    /// One for each of those that fetches.
    pub receipts: &'a [Receipt],
}

/// Any number of updates of one form. Each array has what [`Filled`] has, for each row in turn.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Rows<'a> {
    pub form: &'a Arc<Form>,
    pub count: usize,
    pub places: &'a [Place],
    pub operands: &'a [u64],
    pub receipts: &'a [Receipt],
}

impl<'a> Rows<'a> {
    /// Some of them.
    #[inline]
    #[must_use]
    pub fn slice(self, rows: Range<usize>) -> Rows<'a> {
        let items = |width: usize| rows.start * width..rows.end * width;
        let receipts = if self.receipts.is_empty() { 0 } else { self.receipts.len() / self.count };
        Rows {
            form: self.form,
            count: rows.len(),
            places: &self.places[items(self.form.records.len())],
            operands: &self.operands[items(self.form.steps.len())],
            receipts: &self.receipts[items(receipts)],
        }
    }

    /// One of them.
    #[inline]
    pub fn row(self, row: usize) -> Filled<'a> {
        let Rows { form, places, operands, receipts, .. } = self.slice(row..row + 1);
        Filled { form, places, operands, receipts }
    }
}

impl<'a> Filled<'a> {
    /// The same, as one row.
    #[inline]
    pub fn as_rows(self) -> Rows<'a> {
        let Filled { form, places, operands, receipts } = self;
        Rows { form, count: 1, places, operands, receipts }
    }

    /// The records whose locks it needs.
    #[inline]
    pub fn locked(self) -> impl Iterator<Item = Place> {
        self.form.locked.iter().map(move |locked| self.places[locked.record as usize])
    }

    /// The step with this number.
    #[inline]
    pub fn step(self, number: usize) -> Step {
        let FormStep { record, span, action } = self.form.steps[number];
        Step { place: self.places[record as usize], operand: self.operands[number], span, action }
    }

    /// All its steps, in order.
    #[inline]
    pub fn steps(self) -> impl ExactSizeIterator<Item = Step> {
        (0..self.operands.len()).map(move |number| self.step(number))
    }
}
