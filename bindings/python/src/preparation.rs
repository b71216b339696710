//! Has a large load count as handed over while it still converts its arguments, which takes seconds.

use farline::{Handover, InHand};
use parking_lot::Mutex;
use pyo3::prelude::*;

/// Lasts from when it is made until it is closed.
#[pyclass(module = "farline._native", frozen)]
pub struct Preparation(Mutex<Option<InHand>>);

impl Preparation {
    pub fn handover(&self) -> Option<Handover> {
        self.0.lock().as_ref().map(InHand::handover)
    }
}

#[pymethods]
impl Preparation {
    #[new]
    fn new() -> Preparation {
        Preparation(Mutex::new(Some(InHand::begin())))
    }

    fn close(&self) {
        drop(self.0.lock().take());
    }
}
