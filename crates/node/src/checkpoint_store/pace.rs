//! Holds a save back while the node is busy with updates, which would lose the processor time that it takes.
//!
//! A lower priority would not do. The save must go on taking the old versions that the applier hands over, and it holds a
//! lock of the applier's now and then. journal/scheduled-checkpoints.md has the figures.

use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};

/// A save may take so much of the processor time that the rest of the node does.
const SHARE: f64 = 0.2;
/// But it gets so much of a core in any case. A node that itself uses less is not busy.
const CORES_MIN: f64 = 0.08;
/// How long one allowance lasts.
const WINDOW: Duration = Duration::from_millis(100);
/// Old versions pile up during a rest. If they take more than the allowance, they get it.
const REST_MAX: Duration = Duration::from_millis(10);

/// The clocks at the start of a window.
pub struct Pace {
    began: Instant,
    own_seconds: f64,
    node_seconds: f64,
    /// How much of a core the save may take in it.
    cores: f64,
}

fn seconds(clock: ClockId) -> f64 {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default().as_secs_f64()
}

impl Pace {
    pub fn new() -> Pace {
        let [own_seconds, node_seconds] = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime].map(seconds);
        Pace { began: Instant::now(), own_seconds, node_seconds, cores: 1.0 }
    }

    /// `has_seen_changes` says whether any record has changed since it was last called.
    pub fn rest(&mut self, has_seen_changes: impl FnOnce() -> bool) {
        let (used, elapsed) = (seconds(ClockId::ThreadCPUTime) - self.own_seconds, self.began.elapsed());
        let owed = Duration::from_secs_f64(used.max(0.0) / self.cores).saturating_sub(elapsed);
        std::thread::sleep(owed.min(REST_MAX));
        // A debt is let off only after a further window.
        if elapsed >= if owed > REST_MAX { 2 * WINDOW } else { WINDOW } {
            let next = Pace::new();
            let others =
                (next.node_seconds - self.node_seconds - used) / (next.began - self.began).as_secs_f64();
            let is_busy = has_seen_changes() && others > CORES_MIN;
            *self = Pace { cores: if is_busy { CORES_MIN.max(SHARE * others) } else { 1.0 }, ..next };
        }
    }
}
