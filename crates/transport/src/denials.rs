//! Logs why links are denied. Whoever is denied tries again many times a second, so each line is logged once.

use farline_verbs::Fault;
use foldhash::HashSet;
use std::fmt::Display;
use std::time::{Duration, Instant};

/// Unauthenticated connections choose what is in a line, and must fill neither the memory nor the log.
const LINES_MAX: usize = 256;
/// Nor may they keep real denials out of it for ever.
const FORGET_AFTER: Duration = Duration::from_secs(3600);

/// The denials that have been logged.
#[derive(Debug, Default)]
pub struct Denials {
    lines: HashSet<String>,
    full_since: Option<Instant>,
}

impl Denials {
    /// Logs `fault` if it is a denial or a lack of room, and news. `link` says which link it befell.
    pub fn log(&mut self, link: impl Display, fault: &Fault) {
        let (Fault::Denied(why) | Fault::Busy(why)) = fault else { return };
        if self.full_since.take_if(|since| since.elapsed() > FORGET_AFTER).is_some() {
            self.lines.clear();
        }
        if self.full_since.is_none() && self.lines.insert(format!("{link}: {why}")) {
            tracing::warn!("{link} is denied: {why}");
            self.full_since = (self.lines.len() == LINES_MAX).then(Instant::now);
        }
    }
}
