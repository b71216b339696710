//! Marks the package's own work on long arrays, so that its time is not taken for a pause.

use pyo3::prelude::*;

/// Lasts from when it is made until it is ended.
#[pyclass(module = "farline._native")]
pub struct OwnWork(Option<farline::OwnWork>);

#[pymethods]
impl OwnWork {
    #[new]
    fn new(records: usize) -> OwnWork {
        OwnWork(farline::OwnWork::on(records))
    }

    fn end(&mut self) {
        drop(self.0.take());
    }
}
