//! How a change ended. A signal's exception takes the place of whatever a call returns, so that is kept here instead.

use crate::error::exception_like;
use pyo3::prelude::*;
use std::sync::OnceLock;

#[pyclass(frozen, module = "farline._native")]
pub struct Receipt(pub OnceLock<farline::Result<Py<PyAny>>>);

#[pymethods]
impl Receipt {
    #[new]
    fn new() -> Receipt {
        Receipt(OnceLock::new())
    }

    /// If not, the client was never asked for the change.
    fn is_filled(&self) -> bool {
        self.0.get().is_some()
    }

    fn failure(&self) -> Option<PyErr> {
        self.0.get()?.as_ref().err().map(exception_like)
    }

    fn value(&self) -> Option<&Py<PyAny>> {
        self.0.get()?.as_ref().ok()
    }
}
