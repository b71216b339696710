//! Real writer processes are stopped or killed at each step of a commit.
//!
//! `writer` is such a process. In `locking` it takes its own locks, and in `forwarding` it goes through the combiner.
//! `waking` is about what it may still do after a long pause. In `entrusted` it leaves its updates to a steward.

#[path = "../common/mod.rs"]
mod common;
mod crowd;
mod entrusted;
mod forwarding;
mod locking;
#[path = "../client/own_process.rs"]
mod own_process;
mod waking;
mod writer;

use std::time::Duration;

/// The promise: by then the update is all there or not at all, and others have its records.
const SETTLING_LIMIT: Duration = Duration::from_secs(2);
const SHORT_PAUSE: Duration = Duration::from_millis(300);
const LONG_PAUSE: Duration = Duration::from_secs(3);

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
