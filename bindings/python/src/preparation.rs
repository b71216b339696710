//! Watches for stops while a call converts its arguments, which takes seconds for a large load.
//!
//! The calling thread cannot tell a stop from that work, or from a wait for the GIL. One that does nothing else can.

use farline::{Queueing, StopWatcher};
use parking_lot::Mutex;
use pyo3::prelude::*;

/// Lasts from when it is made until it is ended.
#[pyclass(module = "farline._native", frozen)]
pub struct Preparation(Mutex<Option<StopWatcher>>);

impl Preparation {
    /// How the call has fared since it began, its wait for the client included.
    pub fn so_far(&self) -> Queueing {
        self.0.lock().as_ref().map(StopWatcher::so_far).unwrap_or_default()
    }
}

#[pymethods]
impl Preparation {
    #[new]
    fn new() -> PyResult<Preparation> {
        Ok(Preparation(Mutex::new(Some(StopWatcher::begin()?))))
    }

    fn close(&self) {
        drop(self.0.lock().take());
    }
}
