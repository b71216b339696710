//! How to connect.

use crate::{CommitStep, Route};
use std::time::Duration;

// It is a name and no switch: it only saves naming the cluster in each command, and is unset because there is no
// cluster to assume (journal/local-clusters.md).
/// The environment variable that names a cluster.
pub const CLUSTER_VARIABLE: &str = "FARLINE_CLUSTER";

/// How to connect.
pub struct Options {
    /// How long any call may take. The default is 30 seconds. A load, an export or a long array of rows may take longer
    /// for as long as its steps succeed, since each later step has this time anew.
    pub timeout: Duration,
    // `ROUTE_VARIABLE` in route.rs says what the others gain and when to choose them (journal/fabric.md).
    /// How requests reach the nodes.
    pub route: Route,
    // It saves the caller from handling a pause. It is off because it gives up the 2 s of promise 4: with it,
    // 36 of 48 writers that had been paused for 3 or 10 s had their updates take effect on waking
    // (journal/paused-writers.md). Turn it on when nobody acts on an update's absence, as in Louvain.
    /// Whether an update is sent again after a long pause, where it would end with [`Error::Paused`]. It still
    /// happens at most once, but may do so any time before its deadline. The default is `false`.
    pub resend_after_pause: bool,
    // It lets a job that was suspended go on. It is off because a caller may rely on a deadline by the clock, after which
    // nothing is sent again. It has no gain to measure (journal/bugs/bug-new-suspended-run-fails.md).
    /// Whether a time of over 2 s for which the client does not run is left out of the timeouts of the reads and updates
    /// that are under way. The default is `false`.
    pub timeout_skips_stops: bool,
    // It lets a test stop a writer at an exact step (journal/paused-writers.md). It is unset because it runs inside
    // each commit, at a cost that was not measured. Set it only to trace or to test.
    /// For tracing and fault tests: called as each step of a commit is about to be sent. It is called on the
    /// caller's thread, so a client that has it does nothing while it runs, and moves only in calls.
    pub on_commit_step: Option<Box<dyn FnMut(CommitStep) + Send>>,
    // It lets Ctrl-C end a wait: in Python that took 23 ms in the median and 48 ms at most, with all nodes stopped
    // (journal/python.md). It is unset because a library cannot know which signals are the program's. Set it in a
    // program that catches signals.
    /// Asked about 20 times a second while the client waits, on the caller's thread. While it says yes,
    /// every operation, submitted ones included, ends at once as though its deadline had passed.
    pub is_interrupted: Option<Box<dyn FnMut() -> bool + Send>>,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            timeout: Duration::from_secs(30),
            route: Route::default(),
            resend_after_pause: false,
            timeout_skips_stops: false,
            on_commit_step: None,
            is_interrupted: None,
        }
    }
}
