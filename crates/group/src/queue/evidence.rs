//! Whether a stage that was done again may count. An update of `finish` is left out as a repeat, but it may have been new
//! work, if the loop has gone on from where it was. So the stage is refused if the members have seen that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::bookmarks::Counting;

type TableSet = BTreeSet<u32>;

/// What has been seen of the loop over one name, by one member or by all.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// Every turn in which a task was asked for, and whether any of its updates would have changed a record.
    pub turns: BTreeMap<u32, bool>,
    pub has_left_out_changes: bool,
    /// Whether an update that was left out was another than the one that had happened.
    pub has_differed: bool,
    pub has_more_tasks: bool,
    pub counting: Option<Counting>,
    /// The tables that it has read at all, has read before its first turn, and has changed in `finish`.
    pub read: TableSet,
    pub read_first: TableSet,
    pub finished: TableSet,
}

impl Evidence {
    pub fn merge(mut self, other: Evidence) -> Evidence {
        for (turn, has_changes) in other.turns {
            *self.turns.entry(turn).or_default() |= has_changes;
        }
        self.has_left_out_changes |= other.has_left_out_changes;
        self.has_differed |= other.has_differed;
        self.has_more_tasks |= other.has_more_tasks;
        self.counting = self.counting.max(other.counting);
        self.read.extend(other.read);
        self.read_first.extend(other.read_first);
        self.finished.extend(other.finished);
        self
    }

    /// Whether the turns have meant other work than in the earlier tries, which had begun the turn `reached`.
    pub fn shows_other_work(&self, reached: u32) -> bool {
        let Some((&last, &has_changes)) = self.turns.last_key_value() else { return false };
        // Whatever such a loop has left out, it has found again in the records.
        let has_converged = !self.read.is_disjoint(&self.finished) && !has_changes;
        let has_gone_on =
            self.counting == Some(Counting::Rounds) || self.counting.is_some() && self.has_differed;
        let counts_results = last == 0 && self.has_more_tasks && !self.read_first.is_disjoint(&self.finished);
        self.has_left_out_changes && (last < reached || counts_results || has_gone_on && !has_converged)
    }
}
