//! What the checker has to say: the violations, and how much evidence there was.

use std::collections::BTreeMap;

use serde::Serialize;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// The records are not what the counts in the same read imply: torn, mixed, partial or doubled.
    WrongContents,
    /// A page holds an update that another has overwritten, or that never wrote it.
    WrongAuthor,
    /// Two reads show states of which neither came first.
    Forked,
    /// An update that was acknowledged or seen is missing at the end.
    Lost,
    /// An update happened although its writer was told otherwise, or never sent it.
    Phantom,
    /// A read misses what was acknowledged or seen before it began.
    Stale,
    /// An update took effect before something that was over when it was sent.
    Early,
    /// No order of the committed updates lets all their conditions hold.
    ConditionIgnored,
    /// An update was refused by a condition that held.
    WronglyRefused,
    /// Reads at one snapshot show different states.
    SnapshotMoved,
    /// A stopped or dead writer's update appeared after more than 2 s.
    LateWrite,
    /// A stopped or dead writer held others up for more than 2 s.
    HeldUp,
    /// An operation waited for more than 5 s after the latest fault.
    Stalled,
    /// An update was acknowledged while fewer than three nodes ran.
    TooFewCopies,
    /// A record that a salvage had given up was read or changed.
    LostServed,
    /// A record was said to be lost that should not be.
    WronglyLost,
    /// An update ended as `Paused` although its client was not paused for over a second.
    WronglyPaused,
    /// An error or value that the documents do not allow.
    Unexpected,
}

const EXAMPLES_MAX: usize = 5;

#[derive(Default, Serialize)]
pub struct Finding {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Default, Serialize)]
pub struct Report {
    pub counts: BTreeMap<&'static str, u64>,
    pub faults: BTreeMap<String, u64>,
    pub longest_milliseconds: BTreeMap<String, i64>,
    pub violations: BTreeMap<Violation, Finding>,
    pub first_failing_book: Option<u16>,
}

impl Report {
    pub fn count(&mut self, what: &'static str, amount: usize) {
        *self.counts.entry(what).or_default() += amount as u64;
    }

    pub fn longest(&mut self, what: &str, milliseconds: i64) {
        let longest = self.longest_milliseconds.entry(what.into()).or_default();
        *longest = milliseconds.max(*longest);
    }

    pub fn violate(&mut self, violation: Violation, example: String) {
        let finding = self.violations.entry(violation).or_default();
        finding.count += 1;
        if finding.examples.len() < EXAMPLES_MAX {
            finding.examples.push(example);
        }
    }

    /// Adds what was found in one book.
    pub fn absorb(&mut self, book: u16, other: Report) {
        other.counts.into_iter().for_each(|(what, amount)| self.count(what, amount as usize));
        other.longest_milliseconds.into_iter().for_each(|(what, longest)| self.longest(&what, longest));
        for (violation, found) in other.violations {
            self.first_failing_book.get_or_insert(book);
            let finding = self.violations.entry(violation).or_default();
            finding.count += found.count;
            finding.examples.extend(found.examples.iter().map(|example| format!("book {book}: {example}")));
            finding.examples.truncate(EXAMPLES_MAX);
        }
    }
}
