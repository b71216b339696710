//! Columns in their order, with a count of their updates.

use super::column::{Boxed, Column, Terms};
use super::dividing::Boxes;
use super::window::Portion;
use crate::client::operation::Token;
use crate::model::form::Rows;
use std::collections::VecDeque;

#[derive(Debug, Default)]
pub struct Queue {
    columns: VecDeque<Boxed>,
    updates: usize,
}

impl Queue {
    #[inline]
    pub fn updates(&self) -> usize {
        self.updates
    }

    #[inline]
    pub fn columns(&self) -> &VecDeque<Boxed> {
        &self.columns
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.updates == 0
    }

    #[inline]
    pub fn front(&self) -> Option<&Boxed> {
        self.columns.front()
    }

    pub fn terms_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut Terms> {
        self.columns.iter_mut().map(|column| &mut column.terms)
    }

    #[inline]
    pub fn push_back(&mut self, column: Boxed) {
        self.updates += column.updates();
        self.columns.push_back(column);
    }

    #[inline]
    pub fn push_front(&mut self, column: Boxed) {
        self.updates += column.updates();
        self.columns.push_front(column);
    }

    /// Puts it behind all that were handed over no later. The queue must be in that order.
    #[inline]
    pub fn insert_by_age(&mut self, column: Boxed) {
        let is_earlier = |other: &Boxed| other.terms.handed_over <= column.terms.handed_over;
        if self.columns.back().is_none_or(is_earlier) {
            return self.push_back(column);
        }
        self.updates += column.updates();
        self.columns.insert(self.columns.partition_point(is_earlier), column);
    }

    /// Puts all of `others` before its own.
    pub fn prepend(&mut self, others: impl DoubleEndedIterator<Item = Boxed>) {
        others.rev().for_each(|column| self.push_front(column));
    }

    #[inline]
    pub fn pop_front(&mut self) -> Option<Boxed> {
        self.columns.pop_front().inspect(|column| self.updates -= column.updates())
    }

    pub fn drain(&mut self) -> impl DoubleEndedIterator<Item = Boxed> {
        self.updates = 0;
        self.columns.drain(..)
    }

    /// Adds new updates, to the last column as far as they can go with it. So single ones gather.
    #[inline]
    pub fn add(&mut self, boxes: &mut Boxes, terms: Terms, tokens: &[Token], rows: Rows) {
        let mut added = 0;
        while added < rows.count {
            if !self.columns.back().is_some_and(|last| last.is_like(&terms, rows) && last.room() > 0) {
                self.columns.push_back(boxes.take(terms, rows.form, rows.count - added));
            }
            let last = self.columns.back_mut().expect("it has a column with room");
            let next = added..if rows.count == 1 { 1 } else { rows.count.min(added + last.room()) };
            added = next.end;
            last.extend(&tokens[next.clone()], rows.slice(next));
        }
        self.updates += rows.count;
    }

    /// Takes as many updates of the first column as the `portion` has room for.
    #[inline]
    pub fn pop_within(&mut self, boxes: &mut Boxes, portion: &mut Portion) -> Option<Boxed> {
        let first = self.columns.front()?;
        match (0..first.updates()).take_while(|_| portion.take(&first.form)).count() {
            0 => None,
            count if count == first.updates() => self.pop_front(),
            count => {
                let mut rest = self.pop_front();
                let taken = boxes.part(&mut rest, &Vec::from_iter(0..count));
                rest.into_iter().for_each(|rest| self.push_front(boxes.close_gaps(rest)));
                taken
            }
        }
    }

    /// `keep` may drop some of a column's rows, and it is not kept if none is left.
    pub fn retain(&mut self, mut keep: impl FnMut(&mut Column) -> bool) {
        self.columns.retain_mut(|column| keep(column) && column.updates() > 0);
        self.updates = self.columns.iter().map(|column| column.updates()).sum();
    }

    /// See [`Boxes::divide`].
    pub fn divide<K: PartialEq>(&mut self, boxes: &mut Boxes, key: impl Fn(&Column, usize) -> K) {
        for _ in 0..self.columns.len() {
            let column = self.columns.pop_front().expect("each has its turn");
            self.columns.extend(boxes.divide(column, &key));
        }
    }
}
