//! Keeps a client or a cluster safe from what Python programs do: threads, forks, signals and callbacks.

use crate::callback::{attach, call_back};
use crate::error::{ForkedError, InvalidError};
use crate::signals;
use farline::{Handover, InHand};
use parking_lot::{Mutex, ReentrantMutex};
use pyo3::prelude::*;
use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

/// How often a thread that waits for its turn looks for Ctrl-C.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);

/// A value that one thread of one process uses at a time, until it is closed.
pub struct Guarded<T> {
    /// What errors call it.
    noun: &'static str,
    pid: u32,
    value: ReentrantMutex<RefCell<Option<T>>>,
}

impl<T: Send> Guarded<T> {
    pub fn new(noun: &'static str, value: T) -> Self {
        Guarded { noun, pid: std::process::id(), value: ReentrantMutex::new(RefCell::new(Some(value))) }
    }

    /// Runs `work` without the GIL.
    pub fn with<R: Send>(
        &self,
        python: Python<'_>,
        work: impl FnOnce(&mut T) -> PyResult<R> + Send,
    ) -> PyResult<R> {
        let done = self.with_unless(python, || false, |value, _| work(value))?;
        Ok(done.expect("nothing made it needless"))
    }

    /// The same, and `work` learns when it began to wait for its turn, if it had to. It is left undone if it
    /// `is_needless` at some time in that wait.
    pub fn with_unless<R: Send>(
        &self,
        python: Python<'_>,
        is_needless: impl Fn() -> bool + Send,
        work: impl FnOnce(&mut T, Option<Handover>) -> PyResult<R> + Send,
    ) -> PyResult<Option<R>> {
        let closed = || InvalidError::new_err(format!("the {} is closed", self.noun));
        self.take_turn(python, is_needless, |value, waited| work(value.as_mut().ok_or_else(closed)?, waited))
    }

    /// In a forked child this does nothing, so that leaving a `with` block there harms nobody.
    pub fn close(&self, python: Python<'_>, wind_up: impl FnOnce(T) + Send) -> PyResult<()> {
        if self.is_inherited() {
            return Ok(());
        }
        let close = |value: &mut Option<T>, _| {
            if let Some(value) = value.take() {
                wind_up(value);
            }
            Ok(())
        };
        self.take_turn(python, || false, close).map(drop)
    }

    fn take_turn<R: Send>(
        &self,
        python: Python<'_>,
        is_needless: impl Fn() -> bool + Send,
        work: impl FnOnce(&mut Option<T>, Option<Handover>) -> PyResult<R> + Send,
    ) -> PyResult<Option<R>> {
        let Guarded { noun, pid, value } = self;
        if self.is_inherited() {
            return Err(ForkedError::new_err(format!(
                "this {noun} belongs to process {pid}; a forked process must make a Client of its own"
            )));
        }
        let nested = |_| InvalidError::new_err(format!("the {noun} cannot be used inside its own call"));
        python.detach(move || {
            if let Some(turn) = value.try_lock() {
                return work(&mut *turn.try_borrow_mut().map_err(nested)?, None).map(Some);
            }
            let wait = InHand::begin();
            while !is_needless() {
                let turn = value.try_lock_for(SIGNAL_INTERVAL);
                wait.note();
                match turn {
                    Some(turn) => {
                        return work(&mut *turn.try_borrow_mut().map_err(nested)?, Some(wait.handover()))
                            .map(Some);
                    }
                    None if signals::may_have_come() => call_back(|python| python.check_signals())?,
                    None => {}
                }
            }
            Ok(None)
        })
    }
}

impl<T> Guarded<T> {
    pub fn is_inherited(&self) -> bool {
        self.pid != std::process::id()
    }
}

impl<T> Drop for Guarded<T> {
    fn drop(&mut self) {
        if self.is_inherited() {
            // Its sockets and processes are still the parent's.
            std::mem::forget(self.value.get_mut().get_mut().take());
        }
    }
}

/// What a signal handler or an observer has raised during the current call, which must therefore end.
#[derive(Clone, Default)]
pub struct Interruption(Arc<Mutex<Option<PyErr>>>);

impl Interruption {
    /// Runs Python's signal handlers, unless one has already raised something.
    pub fn has_come(&self) -> bool {
        if signals::may_have_come() {
            self.attempt(|python| python.check_signals());
        }
        self.0.lock().is_some()
    }

    pub fn attempt(&self, callback: impl FnOnce(Python<'_>) -> PyResult<()>) {
        if self.0.lock().is_none()
            && let Err(raised) = call_back(callback)
        {
            *self.0.lock() = Some(raised);
        }
    }

    pub fn take(&self) -> Option<PyErr> {
        self.0.lock().take()
    }

    /// Ends a call. If it was interrupted, its own error becomes the cause, and says what happened.
    pub fn end<R>(&self, result: PyResult<R>) -> PyResult<R> {
        let Some(raised) = self.take() else { return result };
        attach(|python| raised.set_cause(python, result.err()));
        Err(raised)
    }
}
