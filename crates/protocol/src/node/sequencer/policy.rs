//! How often cuts are made, and how often spares are asked. No promise depends on any of these values.
//!
//! A cut reads the line of every writer and costs messages to every member, however little is in it. Cuts that follow each
//! other at once therefore take all the time that the nodes can get, and starve the light clients that share their cores.
//! journal/shared-back-off.md has the figures.

use farline_verbs::sizes::{GRID_MIN, TREE_MIN};
use std::time::Duration;

/// With up to so many writers, a cut begins as soon as the last has closed.
const UNPACED_WRITERS_MAX: usize = 512;
const INTERVAL_PER_FURTHER_WRITER: Duration = Duration::from_micros(40);
/// So that joining again and committing still take well under 100 ms.
const INTERVAL_MAX: Duration = Duration::from_millis(20);
/// In a grid the sequencer's machine is short of packets, and every writer counts.
const INTERVAL_PER_WRITER: Duration = Duration::from_micros(100);

/// A draft that changes no record waits for the combiner's next batch for at most so long, and only if it names so few writers.
pub const ASIDE_MAX: Duration = Duration::from_millis(3);
pub const ASIDE_WRITERS_MAX: usize = 64;

/// From the beginning of one cut to that of the next.
pub fn least_cut_interval(writers: usize, members: usize) -> Duration {
    let interval = match members {
        GRID_MIN.. => INTERVAL_PER_WRITER * writers as u32,
        _ => INTERVAL_PER_FURTHER_WRITER * writers.saturating_sub(UNPACED_WRITERS_MAX) as u32,
    };
    interval.min(INTERVAL_MAX)
}

/// So many cuts may be open. A read goes back through as many versions of a hot record, and one request takes it through 16.
pub const OPEN_CUTS_MAX: usize = 12;
/// The sequencer's machine spends about a quarter of the messages that it can send on cuts that overlap.
const INTERVAL_PER_REQUEST: Duration = Duration::from_micros(200);

/// From the beginning of one cut to that of the next, while the first is open (journal/overlapping-cuts.md).
pub fn overlap_interval(active: usize) -> Duration {
    // Branches save the sequencer's messages, but not those of their heads.
    INTERVAL_PER_REQUEST * active.min(TREE_MIN) as u32
}

/// From one question to each of so many spares to the next. They then cost the sequencer no more messages than the cuts do.
pub fn least_question_interval(spares: usize) -> Duration {
    Duration::from_micros(250) * spares as u32
}
