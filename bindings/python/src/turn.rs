//! Which of a thread's greenlets is in a callback, for `_greenlets.py`.
//!
//! It is kept here because gevent makes Python's own thread-local values local to each greenlet.

use pyo3::prelude::*;
use std::cell::Cell;

thread_local! {
    static HOLDER: Cell<Option<usize>> = const { Cell::new(None) };
}

#[pyfunction]
pub fn turn_holder() -> Option<usize> {
    HOLDER.get()
}

#[pyfunction]
pub fn set_turn_holder(greenlet: Option<usize>) {
    HOLDER.set(greenlet);
}
