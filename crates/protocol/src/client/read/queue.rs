//! Columns of reads that wait for the same thing, in order.

use super::column::{Column, Terms};
use crate::client::operation::Token;
use crate::model::table::Place;
use std::collections::VecDeque;

/// It keeps no empty column.
#[derive(Debug, Default)]
pub struct Queue {
    columns: VecDeque<Column>,
    reads: usize,
}

impl Queue {
    /// How many reads its columns have.
    pub fn reads(&self) -> usize {
        self.reads
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty()
    }

    pub fn columns(&self) -> impl Iterator<Item = &Column> {
        self.columns.iter()
    }

    pub fn terms(&self) -> impl Iterator<Item = &Terms> {
        self.columns.iter().map(|column| &column.terms)
    }

    pub fn terms_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut Terms> {
        self.columns.iter_mut().map(|column| &mut column.terms)
    }

    pub fn places(&self) -> impl Iterator<Item = &Place> {
        self.columns.iter().flat_map(|column| &column.places)
    }

    /// The terms of the first column, which must be there.
    pub fn head(&self) -> &Terms {
        &self.columns[0].terms
    }

    pub fn push_back(&mut self, column: Column) {
        self.reads += column.rows.len();
        if !column.rows.is_empty() {
            self.columns.push_back(column);
        }
    }

    /// Puts these ahead of all others, in their own order.
    pub fn prepend(&mut self, columns: impl IntoIterator<Item = Column, IntoIter: DoubleEndedIterator>) {
        for column in columns.into_iter().rev().filter(|column| !column.rows.is_empty()) {
            self.reads += column.rows.len();
            self.columns.push_front(column);
        }
    }

    pub fn pop_front_if(&mut self, is_wanted: impl FnOnce(&Column) -> bool) -> Option<Column> {
        self.columns.pop_front_if(|it| is_wanted(it)).inspect(|column| self.reads -= column.rows.len())
    }

    /// Lets `add` give the last column more reads, if that has these `terms`. Returns how many it has given.
    #[inline]
    pub fn add_to_last(&mut self, terms: &Terms, add: impl FnOnce(&mut Column) -> usize) -> usize {
        let added = self.columns.back_mut().filter(|column| column.terms == *terms).map_or(0, add);
        self.reads += added;
        added
    }

    pub fn drain(&mut self) -> impl DoubleEndedIterator<Item = Column> {
        self.reads = 0;
        self.columns.drain(..)
    }

    /// Takes the `chosen` columns out.
    pub fn take(&mut self, mut chosen: impl FnMut(&mut Terms) -> bool) -> Queue {
        let mut taken = Queue::default();
        for mut column in std::mem::take(self) {
            if chosen(&mut column.terms) { &mut taken } else { &mut *self }.push_back(column);
        }
        taken
    }

    /// Drops each read that it is not to `keep`.
    pub fn retain(&mut self, keep: &mut impl FnMut(&Terms, Token, &[Place]) -> bool) {
        for mut column in std::mem::take(self) {
            let terms = column.terms.clone();
            column.take(|row, places| !keep(&terms, row.token, places));
            self.push_back(column);
        }
    }

    /// Moves the columns that may share a round with the first up behind it, from among those with the first so many `reads`.
    pub fn bring_forward(&mut self, reads: usize) {
        let (head, mut passed) = (self.head().clone(), 0);
        let is_near = |column: &&Column| {
            passed += column.rows.len();
            passed - column.rows.len() < reads
        };
        let near = self.columns.iter().take_while(is_near).count();
        let is_other = |column: &Column| column.terms.kind() != head.kind();
        if self.columns.range(..near).any(is_other) {
            self.columns.make_contiguous()[..near].sort_by_key(is_other);
        }
    }
}

impl Extend<Column> for Queue {
    fn extend<I: IntoIterator<Item = Column>>(&mut self, columns: I) {
        columns.into_iter().for_each(|column| self.push_back(column));
    }
}

impl From<Column> for Queue {
    fn from(column: Column) -> Queue {
        let mut queue = Queue::default();
        queue.push_back(column);
        queue
    }
}

impl IntoIterator for Queue {
    type Item = Column;
    type IntoIter = std::collections::vec_deque::IntoIter<Column>;

    fn into_iter(self) -> Self::IntoIter {
        self.columns.into_iter()
    }
}
