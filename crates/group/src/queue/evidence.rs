//! Whether a stage that was done again may count. An update of `finish` is left out as a repeat, but it may have been new
//! work, if the loop has gone on from where it was. So the stage counts only if the members have seen that it has not.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

type TableSet = BTreeSet<u32>;

/// What the tasks of one turn have given to `finish`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Given {
    pub digest: u64,
    /// Whether any of it would have changed a record.
    pub has_changes: bool,
}

/// What has been seen of the loop over one name, by one member or by all.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    /// Every turn in which a task was asked for.
    pub turns: BTreeMap<u32, Given>,
    pub has_left_out_changes: bool,
    /// Whether an update that was left out was the same as the one that had happened, and whether one was not.
    pub has_matched: bool,
    pub has_differed: bool,
    pub has_other_count: bool,
    pub has_moved_bookmark: bool,
    /// Whether its commit names a later stage than the next, as that of a loop does which has gone on by itself.
    pub skips_stages: bool,
    /// The tables that it has read at all, before its first turn, and then otherwise than before its second.
    pub read: TableSet,
    pub read_first: TableSet,
    pub read_only_first: TableSet,
    /// Those that it has changed in `finish`, in other ways, and in other ways within its first turn.
    pub finished: TableSet,
    pub changed: TableSet,
    pub changed_first: TableSet,
}

/// How far the earlier tries had come with a name.
#[derive(Clone, Copy, Debug)]
pub enum Former {
    /// They had finished the first turn's tasks and not forgotten them, so those are not handed out again.
    Drained,
    /// They had begun this turn, and all the tasks are handed out again.
    Turn(u32),
}

fn meet(one: &TableSet, other: &TableSet) -> bool {
    !one.is_disjoint(other)
}

impl Evidence {
    pub fn merge(mut self, other: Evidence) -> Evidence {
        for (turn, given) in other.turns {
            let own = self.turns.entry(turn).or_default();
            own.digest = own.digest.wrapping_add(given.digest);
            own.has_changes |= given.has_changes;
        }
        self.has_left_out_changes |= other.has_left_out_changes;
        self.has_matched |= other.has_matched;
        self.has_differed |= other.has_differed;
        self.has_other_count |= other.has_other_count;
        self.has_moved_bookmark |= other.has_moved_bookmark;
        self.read.extend(other.read);
        self.read_first.extend(other.read_first);
        self.read_only_first.extend(other.read_only_first);
        self.finished.extend(other.finished);
        self.changed.extend(other.changed);
        self.changed_first.extend(other.changed_first);
        self
    }

    /// Whether each turn has meant the same work as in the `former` tries.
    pub fn is_convincing(&self, former: Former) -> bool {
        let (Some((&first, _)), Some((&last, end))) =
            (self.turns.first_key_value(), self.turns.last_key_value())
        else {
            return true;
        };
        // Tasks that read their own results come to other updates the second time.
        let reads_results = meet(&self.read, &self.finished);
        let has_differed = self.has_differed || self.has_other_count;
        let is_explained = !has_differed || reads_results;
        if first > 0 {
            return is_explained && (first == last || self.has_moved_bookmark);
        }
        // Whatever such a loop has left out, it has found again in the records.
        let has_converged = reads_results && !end.has_changes;
        let may_count_results = meet(&self.read_only_first, &self.finished);
        match former {
            Former::Drained if last == 0 => !(self.skips_stages && meet(&self.read_first, &self.changed)),
            Former::Drained => has_converged || !(may_count_results || meet(&self.read, &self.changed_first)),
            Former::Turn(_) if !self.has_left_out_changes => true,
            Former::Turn(reached) if last < reached => false,
            Former::Turn(_) if last == 0 => {
                let may_have_gone_on = self.has_other_count || meet(&self.read_first, &self.changed);
                !(self.has_differed && may_have_gone_on
                    || self.skips_stages && (may_have_gone_on || may_count_results || !is_explained))
            }
            Former::Turn(_) if has_converged => true,
            // It may know its place, so only its updates can show that it has begun afresh.
            Former::Turn(_) if may_count_results || meet(&self.read, &self.changed) => {
                self.has_matched && !has_differed && self.kinds_of_turn(last + 1) == self.turns.len()
            }
            // A loop that looks up its place for each turn stands still while its updates are left out.
            Former::Turn(reached) if has_differed && meet(&self.read_first, &self.finished) => {
                self.kinds_of_turn(reached) <= 1
            }
            Former::Turn(_) => is_explained,
        }
    }

    /// How many different ones there were before `end`.
    fn kinds_of_turn(&self, end: u32) -> usize {
        BTreeSet::from_iter(self.turns.range(..end).map(|it| it.1.digest)).len()
    }
}
