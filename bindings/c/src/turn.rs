//! Whose turn it is with a client or a group. A program must keep its own calls apart, but it cannot keep them from those
//! that farline_group_run makes. So a call waits for those, and they wait for it.

use std::sync::{Mutex, MutexGuard, PoisonError, TryLockError, TryLockResult};
use std::thread::{self, ThreadId};

pub(crate) struct Turn<T> {
    value: Mutex<T>,
    /// The thread in which farline_group_run has the value, or waits for it.
    runner: Mutex<Option<ThreadId>>,
}

impl<T> Turn<T> {
    pub fn new(value: T) -> Self {
        Turn { value: Mutex::new(value), runner: Mutex::new(None) }
    }

    /// For a call of the program.
    pub fn try_lock(&self) -> TryLockResult<MutexGuard<'_, T>> {
        self.value.try_lock().or_else(|_| {
            let runner = self.runner();
            if runner.is_none_or(|it| it == thread::current().id()) {
                return self.value.try_lock();
            }
            drop(runner);
            self.value.lock().map_err(TryLockError::Poisoned)
        })
    }

    /// For farline_group_run. The result is `None` if the value has met a bug.
    pub fn wait_for<R>(&self, call: impl FnOnce(&mut T) -> R) -> Option<R> {
        *self.runner() = Some(thread::current().id());
        let result = self.value.lock().ok().map(|mut value| call(&mut value));
        *self.runner() = None;
        result
    }

    fn runner(&self) -> MutexGuard<'_, Option<ThreadId>> {
        self.runner.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
