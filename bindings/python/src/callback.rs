//! Runs the caller's Python code from inside one of the client's calls.

use crate::error::ForkedError;
use crate::signals::is_main_thread;
use pyo3::prelude::*;

/// A child that `callback` forks does not get to go on with the call, which is its parent's.
pub fn call_back<R>(callback: impl FnOnce(Python<'_>) -> PyResult<R>) -> PyResult<R> {
    let pid = std::process::id();
    attach(callback).and_then(|value| refuse_child_of(pid).map(|()| value))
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
