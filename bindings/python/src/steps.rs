//! The conditions and changes of `farline.Update`, each with an array of ids and one of values.

use crate::error::InvalidError;
use crate::table::Field;
use farline::{Comparison, Untyped, Update};
use numpy::PyReadonlyArray1;
use pyo3::prelude::*;

/// An action, a field, the ids, and the values' bytes.
pub type Given<'py> = (String, Bound<'py, Field>, PyReadonlyArray1<'py, u64>, PyReadonlyArray1<'py, u8>);

#[derive(Clone, Copy)]
enum Action {
    Require(Comparison),
    Set,
    Add,
}

/// One condition or change. An array of one item stands for as many of them as are needed.
pub struct ArrayStep<'a> {
    action: Action,
    field: farline::Field<Untyped>,
    ids: &'a [u64],
    values: &'a [u8],
}

impl<'a> ArrayStep<'a> {
    pub fn new((action, field, ids, values): &'a Given<'_>) -> PyResult<ArrayStep<'a>> {
        let action = match action.as_str() {
            "set" => Action::Set,
            "add" => Action::Add,
            "require ==" => Action::Require(Comparison::Equal),
            "require !=" => Action::Require(Comparison::Unequal),
            "require <" => Action::Require(Comparison::Less),
            "require <=" => Action::Require(Comparison::LessOrEqual),
            "require >" => Action::Require(Comparison::Greater),
            "require >=" => Action::Require(Comparison::GreaterOrEqual),
            other => {
                return Err(InvalidError::new_err(format!(
                    "cannot {other}: the comparisons are ==, !=, <, <=, > and >="
                )));
            }
        };
        Ok(ArrayStep { action, field: field.get().0, ids: ids.as_slice()?, values: values.as_slice()? })
    }

    #[inline]
    fn row(&self, row: usize) -> (u64, &[u8]) {
        let bytes = self.field.range().len();
        let start = if self.values.len() == bytes { 0 } else { row * bytes };
        (self.ids[if self.ids.len() == 1 { 0 } else { row }], &self.values[start..start + bytes])
    }

    /// About how many words of a record each row tests or changes.
    pub fn words(&self) -> usize {
        self.field.range().len().div_ceil(8)
    }

    fn rows(&self) -> usize {
        if self.ids.len() == 1 { self.values.len() / self.field.range().len() } else { self.ids.len() }
    }

    #[inline]
    pub fn add_row_to(&self, update: &mut Update, row: usize) {
        let (id, value) = self.row(row);
        match self.action {
            Action::Require(comparison) => update.require(id, self.field, comparison, value),
            Action::Set => update.set(id, self.field, value),
            Action::Add => update.add_untyped(id, self.field, value),
        };
    }

    pub fn add_all_to(&self, update: &mut Update) {
        (0..self.rows()).for_each(|row| self.add_row_to(update, row));
    }

    /// A transaction has no conditions but what it has read.
    pub fn change(&self, transaction: &mut farline::Transaction<'_>) {
        for (id, value) in (0..self.rows()).map(|row| self.row(row)) {
            match self.action {
                Action::Set => transaction.set(id, self.field, value),
                Action::Add => transaction.add_untyped(id, self.field, value),
                Action::Require(_) => unreachable!("farline.Transaction has no require"),
            }
        }
    }
}
