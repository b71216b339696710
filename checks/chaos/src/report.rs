//! What a run did and found, as text and as JSON.

use crate::worker::{Answer, Ending};
use crate::{Settings, Timeline};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

/// The figures of a run.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// How many operations ended, in any way.
    pub operations: u64,
    /// How many faults were injected, counting restarts, additions and drains.
    pub faults: u64,
    /// The longest wait of any operation whose own worker was not stopped or cut off meanwhile.
    pub longest_stall_ms: f64,
    /// How many promises were found broken. The run ends at the first.
    pub violations: u64,
    /// What that was.
    pub first_violation: Option<String>,
    /// The source of the faults and of the operations.
    pub seed: u64,
    /// How many operations were given a place in a serial order, or found to have had no effect.
    pub operations_checked: u64,
    /// How the operations ended.
    pub operations_by_ending: BTreeMap<&'static str, u64>,
    /// What the faults were.
    pub faults_by_kind: BTreeMap<&'static str, u64>,
    /// How often a member trailed, for each cause.
    pub trailing_by_cause: BTreeMap<&'static str, u64>,
    /// How often one that trailed became active again.
    pub returns: u64,
    /// Throughput and faults over time.
    #[serde(skip)]
    pub timeline: Timeline,
}

impl Report {
    pub(crate) fn new(settings: &Settings) -> Report {
        Report { seed: settings.seed, timeline: Timeline::new(settings.duration), ..Report::default() }
    }

    pub(crate) fn count(&mut self, ending: &Ending) {
        let how = match (&ending.answer, ending.was_unknown) {
            (Answer::Saw(_), _) => "read",
            (Answer::Committed, false) => "committed",
            (Answer::Refused(_), false) => "refused",
            (Answer::Nothing, false) => "timed out",
            (Answer::Committed, true) => "unknown, then committed",
            (Answer::Refused(_), true) => "unknown, then refused",
            (Answer::Nothing, true) => "unknown, then void",
            (Answer::Failed(_), _) => "failed",
        };
        self.operations += 1;
        *self.operations_by_ending.entry(how).or_default() += 1;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.timeline)?;
        let lists = [
            ("operations", self.operations, &self.operations_by_ending),
            ("faults", self.faults, &self.faults_by_kind),
            ("times a member trailed", self.trailing_by_cause.values().sum(), &self.trailing_by_cause),
        ];
        for (name, total, counts) in lists {
            writeln!(formatter, "{total} {name}")?;
            counts.iter().try_for_each(|(kind, count)| writeln!(formatter, "{count:>12} {kind}"))?;
        }
        writeln!(formatter, "{} times a member came back", self.returns)?;
        writeln!(formatter, "longest stall {:.0} ms", self.longest_stall_ms)?;
        match &self.first_violation {
            None => write!(formatter, "no promise was broken (seed {})", self.seed),
            Some(why) => write!(formatter, "A PROMISE WAS BROKEN (seed {}): {why}", self.seed),
        }
    }
}
