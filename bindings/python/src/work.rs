//! Which work a call belongs to, so that a group's fence holds for it. `_work.py` follows the work between threads.

use farline::{Handover, InHand, Origin};
use pyo3::prelude::*;
use pyo3::types::PyDict;
use std::cmp::Ordering;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

fn next_number() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    NEXT.fetch_add(1, Relaxed)
}

/// When some work began. The later is the greater.
#[pyclass(frozen, eq, ord, module = "farline._native")]
pub struct Beginning {
    number: u64,
    handover: Handover,
}

impl PartialEq for Beginning {
    fn eq(&self, other: &Beginning) -> bool {
        self.number == other.number
    }
}

impl PartialOrd for Beginning {
    fn partial_cmp(&self, other: &Beginning) -> Option<Ordering> {
        self.number.partial_cmp(&other.number)
    }
}

/// Once a client has joined a group: its number, and the context variable that has a beginning for each such number.
#[derive(Default)]
pub struct Works(OnceLock<(u64, Py<PyAny>)>);

impl Works {
    pub fn begin(&self, variable: Py<PyAny>) -> (u64, Beginning) {
        let beginning = Beginning { number: next_number(), handover: InHand::begin().handover() };
        (self.0.get_or_init(|| (next_number(), variable)).0, beginning)
    }

    /// That of the caller, if it is known.
    pub fn origin(&self, python: Python<'_>) -> PyResult<Option<Origin>> {
        let Some((number, variable)) = self.0.get() else { return Ok(None) };
        let all: Option<Bound<'_, PyDict>> = variable.bind(python).call_method0("get")?.extract()?;
        let Some(own) = all.map(|all| all.get_item(number)).transpose()?.flatten() else { return Ok(None) };
        Ok(Some(Origin::Began(own.cast::<Beginning>()?.get().handover)))
    }
}
