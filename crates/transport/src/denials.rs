//! Logs why links are denied. Whoever is denied tries again many times a second, so each line is logged once.

use farline_verbs::Fault;
use foldhash::HashSet;
use std::fmt::Display;

/// Unauthenticated connections choose what is in a line, and must fill neither the memory nor the log.
const LINES_MAX: usize = 4096;

/// The denials that have been logged.
#[derive(Debug, Default)]
pub struct Denials(HashSet<String>);

impl Denials {
    /// Logs `fault` if it is a denial, and news. `link` says which link it befell.
    pub fn log(&mut self, link: impl Display, fault: &Fault) {
        if let Fault::Denied(why) = fault
            && self.0.len() < LINES_MAX
            && self.0.insert(format!("{link}: {why}"))
        {
            tracing::warn!("{link} is denied: {why}");
        }
    }
}
