//! Many read sets of one table that are in flight, each from one committed state.

use crate::arrays::{Array, indexes};
use crate::client::Client;
use crate::error::exception_like;
use farline::{Error, Records, Result};
use parking_lot::Mutex;
use pyo3::prelude::*;
use std::ops::Range;
use std::sync::Arc;

#[pyclass(frozen, module = "farline._native")]
#[derive(Clone)]
pub struct ReadArray(pub Arc<Mutex<Sets>>);

#[derive(Default)]
pub struct Sets {
    pub first_tag: u64,
    /// Whether more are to be submitted.
    pub is_fed: bool,
    /// By row. They are copied only when they are asked for.
    found: Vec<Option<Records>>,
    pub in_flight: usize,
    /// The rows that have been read since the last `take`.
    fresh: Vec<usize>,
    /// The first, after which no more are submitted.
    failure: Option<Error>,
}

impl Sets {
    pub fn fail(&mut self, error: Error) {
        self.failure.get_or_insert(error);
        self.is_fed = false;
    }
}

impl ReadArray {
    pub fn new(first_tag: u64, rows: usize) -> ReadArray {
        let sets = Sets { first_tag, is_fed: rows > 0, found: vec![None; rows], ..Sets::default() };
        ReadArray(Arc::new(Mutex::new(sets)))
    }

    pub fn end_read(&self, tag: u64, result: Result<Records>) {
        let sets = &mut *self.0.lock();
        let row = (tag - sets.first_tag) as usize;
        sets.in_flight -= 1;
        match result {
            Ok(records) => {
                sets.found[row] = Some(records);
                sets.fresh.push(row);
            }
            Err(error) => sets.fail(error),
        }
    }
}

#[pymethods]
impl ReadArray {
    pub fn is_over(&self) -> bool {
        let sets = self.0.lock();
        sets.in_flight == 0 && !sets.is_fed
    }

    fn wait(&self, python: Python<'_>, client: &Client) -> PyResult<()> {
        client.wait_until(python, || self.is_over())
    }

    pub fn call_off(&self) {
        self.0.lock().is_fed = false;
    }

    fn bytes(&self) -> PyResult<Array<u8>> {
        let sets = self.0.lock();
        match &sets.failure {
            Some(failure) => Err(exception_like(failure)),
            None => Ok(Array(concatenate(sets.found.iter().flatten().map(all_of)))),
        }
    }

    fn take(&self) -> (Array<isize>, Array<u8>) {
        let mut sets = self.0.lock();
        let rows = std::mem::take(&mut sets.fresh);
        (indexes(&rows), Array(concatenate(rows.iter().flat_map(|&row| &sets.found[row]).map(all_of))))
    }
}

fn all_of(records: &Records) -> (&Records, Range<usize>) {
    (records, 0..records.len())
}

/// The records in each range must be of one table.
pub fn concatenate<'a>(parts: impl Iterator<Item = (&'a Records, Range<usize>)> + Clone) -> Vec<u8> {
    let sizes =
        parts.clone().flat_map(|(records, range)| Some(range.len() * records.bytes(range.min()?).len()));
    let mut bytes = Vec::with_capacity(sizes.sum());
    parts.flat_map(|(records, range)| records.pieces(range)).for_each(|piece| bytes.extend_from_slice(piece));
    bytes
}
