//! A look at the host's clock in the middle of a turn.
//!
//! A turn goes by the time at its start. But the agent serves on while the node's thread stands still, so what the node
//! finds in its memory may have been written long after that time.

use crate::Time;

/// The clock by which the node is driven.
pub struct LiveClock(pub Box<dyn Fn() -> Time + Send>);

impl std::fmt::Debug for LiveClock {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("LiveClock")
    }
}

impl LiveClock {
    /// The time now, in a turn that `began` then.
    pub fn read(clock: Option<&LiveClock>, began: Time) -> Time {
        clock.map_or(began, |clock| clock.0())
    }
}
