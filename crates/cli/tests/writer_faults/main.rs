//! Real writer processes are stopped or killed at each step of a commit.
//!
//! `writer` is such a process. In `locking` it takes its own locks, and in `forwarding` it goes through the combiner.
//! `waking` is about what it may still do after a long pause.

#[path = "../common/mod.rs"]
mod common;
mod crowd;
mod forwarding;
mod locking;
#[path = "../client/own_process.rs"]
mod own_process;
mod waking;
mod writer;

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// The promise: by then the update is all there or not at all, and others have its records.
const SETTLING_LIMIT: Duration = Duration::from_secs(2);
const SHORT_PAUSE: Duration = Duration::from_millis(300);
const LONG_PAUSE: Duration = Duration::from_secs(3);

/// Each test holds this, since each has tens of threads of its own. They all share the lock on this process's memory. If
/// several tests queue for that on a busy host, a thread that is to wake a writer or time a rival is seconds late.
fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// What becomes of a writer once it has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    WakesSoon,
    WakesLate,
    /// The same, with `Options::resend_after_pause`.
    WakesLateAndResends,
    NeverWakes,
    Killed,
}
