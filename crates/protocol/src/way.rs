//! The ways of handling hot conditions that were raced, chosen by `FARLINE_HOT` in every process.

use std::sync::LazyLock;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// Losers go to the combiner, which keeps hot locks.
    Combiner,
    /// The same, but it frees each lock as soon as no update waits for it.
    NoLinger,
    /// A loser tries again after a random pause, which doubles up to `longest`.
    BackOff { longest: Duration },
    /// Writers take turns, first come first served, and each runs all its hot updates in its turn.
    Turns,
}

pub static WAY: LazyLock<Way> = LazyLock::new(|| match std::env::var("FARLINE_HOT").as_deref() {
    Ok("combiner") | Err(_) => Way::Combiner,
    Ok("no-linger") => Way::NoLinger,
    Ok("turns") => Way::Turns,
    Ok(other) => {
        let milliseconds = other.strip_prefix("back-off-").and_then(|number| number.parse().ok());
        Way::BackOff { longest: Duration::from_millis(milliseconds.expect("FARLINE_HOT names no way")) }
    }
});

impl Way {
    /// Otherwise the combiner only takes over the locks of writers that have stopped.
    pub fn combines(self) -> bool {
        matches!(self, Way::Combiner | Way::NoLinger)
    }
}
