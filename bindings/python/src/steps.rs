//! The conditions and changes of `farline.Update`, each with an array of ids and one of values.

use crate::arrays::{Bytes, Ids};
use crate::error::InvalidError;
use crate::fetch::{Fetch, Kept};
use crate::table::Field;
use farline::{Column, Comparison, Untyped, Update, Updates};
use numpy::PyReadonlyArray1;
use pyo3::prelude::*;

/// An action, a field, the ids, the values' bytes, and how many of those each row takes if that varies.
pub type Given<'py> =
    (GivenAction<'py>, Bound<'py, Field>, Ids<'py>, Bytes<'py>, Option<PyReadonlyArray1<'py, usize>>);

/// The name of an action, or for a fetch-and-add where it is to leave its values.
#[derive(FromPyObject)]
pub enum GivenAction<'py> {
    Named(String),
    Fetch(Bound<'py, Fetch>),
}

#[derive(Clone, Copy)]
enum Action<'a> {
    Require(Comparison),
    Set,
    Add,
    Min,
    Max,
    FetchAdd(&'a Fetch),
}

/// One condition or change. An array of one item stands for as many of them as are needed.
pub struct ArrayStep<'a> {
    action: Action<'a>,
    field: farline::Field<Untyped>,
    ids: &'a [u64],
    values: &'a [u8],
    lengths: Option<&'a [usize]>,
}

impl<'a> ArrayStep<'a> {
    pub fn new((action, field, ids, values, lengths): &'a Given<'_>) -> PyResult<ArrayStep<'a>> {
        let action = match action {
            GivenAction::Fetch(fetch) => Action::FetchAdd(fetch.get()),
            GivenAction::Named(name) => match name.as_str() {
                "set" => Action::Set,
                "add" => Action::Add,
                "min" => Action::Min,
                "max" => Action::Max,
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
            },
        };
        let lengths = lengths.as_ref().map(PyReadonlyArray1::as_slice).transpose()?;
        Ok(ArrayStep {
            action,
            field: field.get().0,
            ids: ids.as_slice()?,
            values: values.as_slice()?,
            lengths,
        })
    }

    #[inline]
    fn row(&self, row: usize) -> (u64, &[u8]) {
        let bytes = self.field.range().len();
        let start = if self.values.len() == bytes { 0 } else { row * bytes };
        (self.ids[if self.ids.len() == 1 { 0 } else { row }], &self.values[start..start + bytes])
    }

    fn rows(&self) -> usize {
        if self.ids.len() == 1 { self.values.len() / self.field.range().len() } else { self.ids.len() }
    }

    pub fn add_to(&self, updates: &mut Updates<'a>) {
        let ids = if let &[id] = self.ids { Column::from(id) } else { self.ids.into() };
        let column = if self.values.len() == self.field.range().len() { Column::all } else { Column::each };
        match self.action {
            Action::Require(comparison) => updates.require(ids, self.field, comparison, column(self.values)),
            Action::Set => updates.set(ids, self.field, column(self.values)),
            Action::Add => updates.add_untyped(ids, self.field, column(self.values)),
            Action::Min => updates.min(ids, self.field, column(self.values)),
            Action::Max => updates.max(ids, self.field, column(self.values)),
            Action::FetchAdd(fetch) => {
                *fetch.0.lock() = Kept::Column(updates.fetch_add(ids, self.field, column(self.values)));
                &mut *updates
            }
        };
        if let Some(lengths) = self.lengths {
            updates.with_lengths(lengths);
        }
    }

    /// A transaction has no conditions but what it has read.
    pub fn change(&self, transaction: &mut farline::Transaction<'_>) {
        let mut receipts = Vec::new();
        for (id, value) in (0..self.rows()).map(|row| self.row(row)) {
            match self.action {
                Action::Set => transaction.set(id, self.field, value),
                Action::Add => transaction.add_untyped(id, self.field, value),
                Action::Min => transaction.min(id, self.field, value),
                Action::Max => transaction.max(id, self.field, value),
                Action::FetchAdd(_) => receipts.push(transaction.fetch_add(id, self.field, value)),
                Action::Require(_) => unreachable!("farline.Transaction has no require"),
            }
        }
        if let Action::FetchAdd(fetch) = self.action {
            *fetch.0.lock() = Kept::Each(receipts);
        }
    }
}

/// All of them as one update.
pub fn whole(steps: &[ArrayStep<'_>]) -> Update {
    let mut parts = steps.iter().map(|step| rows(std::slice::from_ref(step)).as_one());
    let mut update = parts.next().unwrap_or_default();
    parts.for_each(|part| _ = update.append(&part));
    update
}

/// An update for each row of them.
pub fn rows<'a>(steps: &[ArrayStep<'a>]) -> Updates<'a> {
    let mut updates = Updates::new();
    steps.iter().for_each(|step| step.add_to(&mut updates));
    updates
}
