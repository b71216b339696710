//! Parts the rows of a column that fare differently, and keeps the boxes of finished columns for those to come.
//!
//! Updates end by the thousand and then start by the thousand, which is the allocator's worst case.

use super::column::{self, Boxed, Column, Fate, Terms};
use crate::client::operation::PREFETCH_AHEAD;
use crate::model::form::Form;
use smallvec::{SmallVec, smallvec};
use std::sync::Arc;

/// A box is small if its arrays have room for no more than so many steps and rows. One with room for more than a long column
/// needs is rare enough to be given back.
const SMALL_STEPS_MAX: usize = 64;
const LARGE_STEPS_MAX: usize = 1 << 14;
const SMALL_BOXES_MAX: usize = 1 << 14;
const LARGE_BOXES_MAX: usize = 64;

#[derive(Debug, Default)]
pub struct Boxes {
    small: Vec<Boxed>,
    large: Vec<Boxed>,
}

impl Boxes {
    #[inline]
    pub fn keep(&mut self, mut column: Boxed) {
        column.clear();
        match column.operands.capacity() + column.rows.capacity() {
            ..=SMALL_STEPS_MAX if self.small.len() < SMALL_BOXES_MAX => self.small.push(column),
            ..=SMALL_STEPS_MAX => {}
            ..=LARGE_STEPS_MAX if self.large.len() < LARGE_BOXES_MAX => self.large.push(column),
            _ => {}
        }
    }

    /// An empty column, for about so many `rows`.
    #[inline]
    pub fn take(&mut self, terms: Terms, form: &Arc<Form>, rows: usize) -> Boxed {
        let is_small = rows * (1 + form.steps().len()) <= SMALL_STEPS_MAX;
        let boxes = if is_small { &mut self.small } else { &mut self.large };
        column::prefetch(boxes.iter().nth_back(PREFETCH_AHEAD));
        let Some(mut column) = boxes.pop() else { return Column::empty(terms, form) };
        column.terms = terms;
        if !Arc::ptr_eq(&column.form, form) {
            column.form = Arc::clone(form);
        }
        column
    }

    /// Takes some `rows` out of a column, in rising order. They leave gaps, or nothing at all if they were its last.
    #[inline]
    pub fn part(&mut self, from: &mut Option<Boxed>, rows: &[usize]) -> Option<Boxed> {
        let column = from.as_mut().filter(|_| !rows.is_empty())?;
        if rows.len() == column.rows.len() {
            return from.take();
        }
        let mut parted = self.take(column.terms, &column.form, rows.len());
        for run in rows.chunk_by(|one, next| one + 1 == *next) {
            parted.take_from(column, run[0]..run[0] + run.len());
        }
        from.take_if(|column| column.updates() == 0).into_iter().for_each(|empty| self.keep(empty));
        Some(parted)
    }

    /// The same updates, with no gaps between them.
    #[inline]
    pub fn close_gaps(&mut self, column: Boxed) -> Boxed {
        if column.updates() == column.rows.len() {
            return column;
        }
        let rows = Vec::from_iter(column.present().map(|(row, _)| row));
        self.part(&mut Some(column), &rows).expect("a column goes with its last update")
    }

    /// Divides a column wherever the `key` of a row differs from that of the one before. The order stays.
    #[inline]
    pub fn divide<K: PartialEq>(
        &mut self,
        column: Boxed,
        key: impl Fn(&Column, usize) -> K,
    ) -> SmallVec<[Boxed; 1]> {
        let is_uniform = column.updates() == 1 || {
            let first = key(&column, column.first());
            column.present().all(|(row, _)| key(&column, row) == first)
        };
        if is_uniform {
            return smallvec![column];
        }
        let rows = Vec::from_iter((0..column.rows.len()).filter(|&row| column.rows[row].fate != Fate::Gone));
        let runs = Vec::from_iter(rows.chunk_by(|&one, &next| key(&column, one) == key(&column, next)));
        let mut rest = Some(column);
        runs.into_iter().filter_map(|run| self.part(&mut rest, run)).collect()
    }
}
