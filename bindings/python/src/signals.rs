//! Tells a waiting call that a signal has come, without the GIL. Another thread may hold that for seconds, and the
//! call would stand still for so long.
//!
//! Python runs signal handlers only on the main thread. For the length of a call there, it is asked to write each
//! signal's number to a socket of ours, as it does for an event loop.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyBytes;
use std::cell::RefCell;
use std::io::Read;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;

const NO_SOCKET: RawFd = -1;

static SET_WAKEUP: PyOnceLock<Py<PyAny>> = PyOnceLock::new();

thread_local! {
    static LISTENER: RefCell<Option<Listener>> = const { RefCell::new(None) };
}

struct Listener {
    /// A forked child needs sockets of its own, or it would take its parent's signals.
    pid: u32,
    reader: UnixStream,
    writer: UnixStream,
    is_listening: bool,
    /// The signals of this call, which the program's own event loop is still owed.
    heard: Vec<u8>,
}

impl Listener {
    fn new() -> std::io::Result<Listener> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true).and_then(|()| writer.set_nonblocking(true))?;
        Ok(Listener { pid: std::process::id(), reader, writer, is_listening: false, heard: Vec::new() })
    }

    fn hears_more(&mut self) -> bool {
        let before = self.heard.len();
        // It always ends with an error, once there is nothing more to read.
        let _ = self.reader.read_to_end(&mut self.heard);
        self.heard.len() > before
    }
}

/// Whether Python may have a handler to run on this thread.
pub fn may_have_come() -> bool {
    let hears = |listener: &mut Listener| {
        !listener.is_listening || listener.pid != std::process::id() || listener.hears_more()
    };
    is_main_thread() && LISTENER.with_borrow_mut(|listener| listener.as_mut().is_none_or(hears))
}

/// Runs `call`, during which [`may_have_come`] says yes only if one has.
pub fn listening<R>(python: Python<'_>, call: impl FnOnce() -> PyResult<R>) -> PyResult<R> {
    let Some((own, previous)) = start(python) else { return call() };
    // The socket says nothing of a signal that came before it.
    let result = python.check_signals().and_then(|()| call());
    stop(python, own, previous);
    result
}

/// Returns our socket, and the one whose place it has taken.
fn start(python: Python<'_>) -> Option<(RawFd, RawFd)> {
    if !is_main_thread() {
        return None;
    }
    let own = LISTENER.with_borrow_mut(|slot| {
        // After a fork in the middle of a call, Python may still write to the parent's.
        std::mem::forget(slot.take_if(|listener| listener.pid != std::process::id()));
        *slot = slot.take().or_else(|| Listener::new().ok());
        slot.as_ref().filter(|listener| !listener.is_listening).map(|listener| listener.writer.as_raw_fd())
    })?;
    let previous = set_wakeup(python, own).ok()?;
    LISTENER
        .with_borrow_mut(|listener| listener.iter_mut().for_each(|listener| listener.is_listening = true));
    Some((own, previous))
}

fn stop(python: Python<'_>, own: RawFd, previous: RawFd) {
    match set_wakeup(python, previous).or_else(|_| set_wakeup(python, NO_SOCKET)) {
        // A callback has chosen another meanwhile.
        Ok(found) if found != own => drop(set_wakeup(python, found)),
        _ => {}
    }
    let heard = LISTENER.with_borrow_mut(|listener| {
        let listener = listener.as_mut().filter(|listener| listener.pid == std::process::id())?;
        listener.is_listening = false;
        listener.hears_more();
        Some(std::mem::take(&mut listener.heard))
    });
    if let Some(heard) = heard.filter(|heard| previous != NO_SOCKET && !heard.is_empty()) {
        let _ = python
            .import("os")
            .and_then(|os| os.call_method1("write", (previous, PyBytes::new(python, &heard))));
    }
}

fn set_wakeup(python: Python<'_>, socket: RawFd) -> PyResult<RawFd> {
    wakeup_setter(python)?.call1((socket,))?.extract()
}

pub fn wakeup_setter(python: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    SET_WAKEUP.import(python, "signal", "set_wakeup_fd")
}

pub fn is_main_thread() -> bool {
    rustix::thread::gettid() == rustix::process::getpid()
}
