//! How often cuts are made for a crowd of writers. No promise depends on any of these values.
//!
//! A cut reads the line of every writer and costs messages to every member, however little is in it. Cuts that follow each
//! other at once therefore take all the time that the nodes can get, and starve the light clients that share their cores.
//! journal/shared-back-off.md has the figures.

use std::time::Duration;

/// With up to so many writers, a cut begins as soon as the last has closed.
const UNPACED_WRITERS_MAX: usize = 512;
const INTERVAL_PER_FURTHER_WRITER: Duration = Duration::from_micros(40);
/// So that joining again and committing still take well under 100 ms.
const INTERVAL_MAX: Duration = Duration::from_millis(20);

/// From the beginning of one cut to that of the next.
pub fn least_cut_interval(writers: usize) -> Duration {
    (INTERVAL_PER_FURTHER_WRITER * writers.saturating_sub(UNPACED_WRITERS_MAX) as u32)
        .min(INTERVAL_MAX)
        .max(Duration::from_millis(std::env::var("XCUT").map_or(0, |it| it.parse().unwrap())))
}
