//! Gathers updates of any shapes into ragged columns, so that one call takes them all.

use farline::{Bytes, Column, Comparison, Field, Updates};

use crate::tables::Changes;

#[derive(Clone, Copy, PartialEq)]
enum Action {
    Require(Field<u64>, Comparison),
    AddCount(Field<u32>),
    AddWord(Field<u64>),
    SetBytes(Field<Bytes>),
}

struct Clause {
    action: Action,
    /// How many of the ids belong to each row, up to the last that has any.
    lengths: Vec<usize>,
    ids: Vec<u64>,
    words: Vec<u64>,
    bytes: Vec<u8>,
}

/// A row's conditions keep their order, if they all compare one field in one way.
#[derive(Default)]
pub struct Rows {
    /// The book of each row. Conditions and changes go to the last.
    pub books: Vec<u16>,
    clauses: Vec<Clause>,
}

impl Rows {
    pub fn require(&mut self, id: u64, field: Field<u64>, comparison: Comparison, bound: u64) {
        self.extend(Action::Require(field, comparison), id).words.push(bound);
    }

    pub fn updates(&self) -> Updates<'_> {
        let mut updates = Updates::new();
        for Clause { action, lengths, ids, words, bytes } in &self.clauses {
            let mut lengths = lengths.clone();
            lengths.resize(self.books.len(), 0);
            match *action {
                Action::Require(field, comparison) => updates.require(ids, field, comparison, words),
                Action::AddCount(field) => updates.add(ids, field, 1),
                Action::AddWord(field) => updates.add(ids, field, words),
                Action::SetBytes(field) => updates.set(ids, field, Column::each(bytes)),
            }
            .with_lengths(&lengths);
        }
        updates
    }

    fn extend(&mut self, action: Action, id: u64) -> &mut Clause {
        let index = self.clauses.iter().position(|clause| clause.action == action).unwrap_or_else(|| {
            self.clauses.push(Clause { action, lengths: vec![], ids: vec![], words: vec![], bytes: vec![] });
            self.clauses.len() - 1
        });
        let clause = &mut self.clauses[index];
        clause.lengths.resize(self.books.len(), 0);
        clause.lengths[self.books.len() - 1] += 1;
        clause.ids.push(id);
        clause
    }
}

impl Changes for Rows {
    fn add_count(&mut self, id: u64, field: Field<u32>) {
        self.extend(Action::AddCount(field), id);
    }

    fn add_word(&mut self, id: u64, field: Field<u64>, amount: u64) {
        self.extend(Action::AddWord(field), id).words.push(amount);
    }

    fn set_bytes(&mut self, id: u64, field: Field<Bytes>, bytes: &[u8]) {
        self.extend(Action::SetBytes(field), id).bytes.extend(bytes);
    }
}
