//! The operations that are over, until the caller takes them. Reads that end together stay a column until then.

use super::fetched::{Buffer, Fetched};
use super::operation::{Done, Token};
use std::collections::VecDeque;
use std::sync::Arc;

/// One read of a column.
#[derive(Clone, Copy, Debug)]
pub(super) struct Row {
    pub token: Token,
    /// How many records it has.
    pub records: u32,
    /// The index of the first of them in its round's buffer, once it has a round.
    pub first: u32,
}

impl Row {
    #[inline]
    pub fn indexes(&self) -> std::ops::Range<usize> {
        self.first as usize..self.first as usize + self.records as usize
    }
}

#[derive(Debug)]
struct Column {
    /// Those that have not been taken. There is at least one.
    rows: std::vec::IntoIter<Row>,
    buffer: Arc<Buffer>,
    /// How many single operations have ended before it, in all.
    turn: u64,
}

/// A queue of operations that are over.
#[derive(Debug, Default)]
pub struct DoneQueue {
    singles: VecDeque<Done>,
    singles_taken: u64,
    columns: VecDeque<Column>,
    rows: usize,
}

impl DoneQueue {
    /// How many operations it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.singles.len() + self.rows
    }

    /// Whether it has none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Adds one.
    #[inline]
    pub fn push_back(&mut self, done: Done) {
        self.singles.push_back(done);
    }

    pub(super) fn extend(&mut self, all: impl IntoIterator<Item = Done>) {
        self.singles.extend(all);
    }

    /// Adds reads whose records are in `buffer`.
    pub(super) fn push_reads(&mut self, rows: Vec<Row>, buffer: &Arc<Buffer>) {
        if !rows.is_empty() {
            self.rows += rows.len();
            let turn = self.singles_taken + self.singles.len() as u64;
            self.columns.push_back(Column { rows: rows.into_iter(), buffer: Arc::clone(buffer), turn });
        }
    }

    /// Takes the one that ended first.
    #[inline]
    pub fn pop_front(&mut self) -> Option<Done> {
        let Some(column) = self.columns.front_mut().filter(|column| column.turn == self.singles_taken) else {
            return self.singles.pop_front().inspect(|_| self.singles_taken += 1);
        };
        let row = column.rows.next().expect("a column goes with its last row");
        let buffer = match column.rows.len() {
            0 => self.columns.pop_front()?.buffer,
            _ => Arc::clone(&column.buffer),
        };
        self.rows -= 1;
        Some(Done::Read(row.token, Ok(Fetched::new(buffer, row.first, row.records))))
    }
}
