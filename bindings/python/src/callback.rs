//! Runs the caller's Python code from inside one of the client's calls.

use crate::error::ForkedError;
use crate::signals::is_main_thread;
use pyo3::ffi::{PyObject, PyObject_CallObject};
use pyo3::prelude::*;
use pyo3::types::PyTuple;

/// A child that `callback` forks does not get to go on with the call, which is its parent's.
pub fn call_back<R>(callback: impl FnOnce(Python<'_>) -> PyResult<R>) -> PyResult<R> {
    let pid = std::process::id();
    attach(callback).and_then(|value| refuse_child_of(pid).map(|()| value))
}

/// Calls a function that may run for long, and so be unwound when the interpreter ends.
///
/// PyO3 declares that no call into Python unwinds. An optimised build then has no way to [`WaitForExit`], and aborts.
#[allow(unsafe_code)]
pub fn call(function: &Py<PyAny>, arguments: &Bound<'_, PyTuple>) -> PyResult<Py<PyAny>> {
    type Declared = unsafe extern "C" fn(*mut PyObject, *mut PyObject) -> *mut PyObject;
    type Unwinding = unsafe extern "C-unwind" fn(*mut PyObject, *mut PyObject) -> *mut PyObject;
    // SAFETY: the two conventions differ only in whether the callee may unwind. The optimiser must not see which it is.
    let call_object =
        unsafe { std::mem::transmute::<Declared, Unwinding>(std::hint::black_box(PyObject_CallObject)) };
    let guard = WaitForExit;
    // SAFETY: `arguments` shows that this thread is attached, and both objects outlive the call.
    let result = unsafe { call_object(function.as_ptr(), arguments.as_ptr()) };
    std::mem::forget(guard);
    // SAFETY: the result is a new reference, or null with an exception set.
    unsafe { Bound::from_owned_ptr_or_err(arguments.py(), result) }.map(Bound::unbind)
}

/// As [`Python::attach`], but a daemon thread may be here when the interpreter ends.
pub fn attach<R>(work: impl FnOnce(Python<'_>) -> R) -> R {
    let guarded = |python: Python<'_>| {
        let guard = WaitForExit;
        let result = work(python);
        std::mem::forget(guard);
        result
    };
    // The main thread is the one that ends the interpreter, and runs destructors meanwhile.
    if is_main_thread() {
        Python::attach(guarded)
    } else {
        Python::try_attach(guarded).unwrap_or_else(|| wait_for_exit())
    }
}

pub fn refuse_child_of(pid: u32) -> PyResult<()> {
    if std::process::id() == pid {
        return Ok(());
    }
    Err(ForkedError::new_err(format!(
        "this call belongs to process {pid}, which has forked in the middle of it"
    )))
}

/// When the interpreter ends, it unwinds each daemon thread that asks for the GIL. The frames below this guard would
/// then give up a GIL that they do not hold, so the thread stops here instead, as later versions of Python have it do.
struct WaitForExit;

impl Drop for WaitForExit {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            wait_for_exit()
        }
    }
}

fn wait_for_exit() -> ! {
    loop {
        std::thread::park();
    }
}
