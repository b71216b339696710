//! Many read sets of one table that are in flight, each from one committed state.

use crate::error::exception_like;
use farline::{Error, Records, Result};
use numpy::PyArray1;
use parking_lot::Mutex;
use pyo3::prelude::*;
use std::sync::Arc;

#[pyclass(frozen, module = "farline._native")]
#[derive(Clone)]
pub struct ReadArray(pub Arc<Mutex<Sets>>);

pub struct Sets {
    first_tag: u64,
    /// The records of all the sets, and where each set begins in that, and the last ends.
    bytes: Vec<u8>,
    bounds: Vec<usize>,
    pub in_flight: usize,
    /// The rows that have been read since the last `take`.
    fresh: Vec<usize>,
    /// The first, after which no more are submitted.
    pub failure: Option<Error>,
}

impl ReadArray {
    pub fn new(first_tag: u64, bounds: Vec<usize>) -> ReadArray {
        let bytes = vec![0; bounds.last().copied().unwrap_or_default()];
        ReadArray(Arc::new(Mutex::new(Sets {
            first_tag,
            bytes,
            bounds,
            in_flight: 0,
            fresh: Vec::new(),
            failure: None,
        })))
    }

    pub fn end_read(&self, tag: u64, result: Result<Records>) {
        let sets = &mut *self.0.lock();
        let row = (tag - sets.first_tag) as usize;
        sets.in_flight -= 1;
        match result {
            Ok(records) => {
                let mut room = &mut sets.bytes[sets.bounds[row]..sets.bounds[row + 1]];
                for record in (0..records.len()).map(|index| records.bytes(index)) {
                    room.split_off_mut(..record.len())
                        .expect("the room was measured")
                        .copy_from_slice(record);
                }
                sets.fresh.push(row);
            }
            Err(error) => _ = sets.failure.get_or_insert(error),
        }
    }
}

#[pymethods]
impl ReadArray {
    pub fn is_over(&self) -> bool {
        self.0.lock().in_flight == 0
    }

    fn bytes<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyArray1<u8>>> {
        let sets = self.0.lock();
        let bytes =
            sets.failure.as_ref().map_or_else(|| Ok(sets.bytes.clone()), |it| Err(exception_like(it)));
        drop(sets);
        Ok(PyArray1::from_vec(python, bytes?))
    }

    fn take<'py>(&self, python: Python<'py>) -> (Bound<'py, PyArray1<isize>>, Bound<'py, PyArray1<u8>>) {
        let mut sets = self.0.lock();
        let (rows, mut bytes) = (std::mem::take(&mut sets.fresh), Vec::new());
        rows.iter()
            .for_each(|&row| bytes.extend_from_slice(&sets.bytes[sets.bounds[row]..sets.bounds[row + 1]]));
        drop(sets);
        (indexes(python, rows), PyArray1::from_vec(python, bytes))
    }
}

pub fn indexes(python: Python<'_>, rows: Vec<usize>) -> Bound<'_, PyArray1<isize>> {
    PyArray1::from_iter(python, rows.into_iter().map(usize::cast_signed))
}
