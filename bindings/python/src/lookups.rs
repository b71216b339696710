//! Looks up at import what PyO3 and its NumPy crate would look up at first use.
//!
//! A thread that does so waits for the GIL while it holds the lookup's lock. A child that another thread forks
//! meanwhile inherits that lock, and its own first use waits for ever.

use crate::{error, signals};
use numpy::{PyArray1, PyArrayMethods};
use pyo3::prelude::*;

pub fn make_all(python: Python<'_>) -> PyResult<()> {
    PyArray1::from_vec(python, vec![0_u8]).try_readonly()?;
    signals::wakeup_setter(python)?;
    error::look_up_exceptions(python);
    Ok(())
}
