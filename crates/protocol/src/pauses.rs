//! How the 2 s are spent within which a paused writer's update appears, or else never does.
//!
//! Two checks share the work. The writer looks at its clock before it sends anything, and gives up the updates
//! that it has left alone for longer than [`PAUSE_MAX`]. But a pause can begin just after that look. What the writer
//! then sends on waking bears the key of a seat that it had before the pause, and the sequencer takes that seat away
//! after [`PATIENCE`]. To get another, the writer must read an answer, and it looks at its clock again after that.
//!
//! So the slowest update that still happens is carried on after the longest pause, then waits for one eviction,
//! such as that of a lock's holder, and then commits.

use std::time::Duration;

const PROMISED: Duration = Duration::from_secs(2);

/// A writer that is silent for so long, or keeps the combiner waiting for so long, is evicted. That is
/// always safe. The limit leaves a pause of 300 ms alone.
pub const PATIENCE: Duration = Duration::from_millis(800);

/// For joining again and committing. In a healthy cluster each takes a few milliseconds.
const COMMIT_ALLOWANCE: Duration = Duration::from_millis(100);

/// The longest pause after which a writer carries on with its updates: 1.1 s. Each pause counts by itself.
pub const PAUSE_MAX: Duration = PROMISED.saturating_sub(PATIENCE).saturating_sub(COMMIT_ALLOWANCE);
