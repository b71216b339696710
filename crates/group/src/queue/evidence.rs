//! Whether a stage that was done again may count. `finish` has left out updates as repeats. But they were new work if the
//! loop has gone on from where it was, and they were needed again if it has wiped their results. So the stage is refused
//! unless the members have seen that they were repeats, or that the loop has made up for them.

use farline::Touched;
use serde::{Deserialize, Serialize};

/// What the updates of `finish` change, and what plain and keyed updates do.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    pub results: Touched,
    pub others: Touched,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Turn {
    pub number: u32,
    /// Whether any of its updates would have changed a record, and whether such a one was left out.
    pub has_changes: bool,
    pub has_left_out: bool,
    pub read_behind: Touched,
}

/// What has been seen of the loop over one name in this try, by one member or by all.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Evidence {
    pub last: Option<Turn>,
    /// Whether it has forgotten a turn, or no earlier try had.
    pub has_forgotten: bool,
    /// Whether an update was left out that would have changed a record.
    pub has_left_out: bool,
    /// Whether a turn had another count of tasks than before, or a task another update.
    pub has_differed: bool,
    /// Whether the first turn had more tasks than before, so that the further ones have happened.
    pub has_grown: bool,
    /// What it has read at all, before its first turn, and between that and the second.
    pub read: Touched,
    pub read_first: Touched,
    pub read_second: Touched,
    /// From its first turn until its last has begun, and in the results of that.
    pub changed: Changes,
    /// By plain and keyed updates, from then on.
    pub changed_last: Touched,
    /// What the left-out updates change, and what plain updates have changed before the last of them.
    pub left_out: Touched,
    pub overwritten: Touched,
}

impl Changes {
    pub fn merge(&mut self, other: &Changes) {
        self.results.merge(&other.results);
        self.others.merge(&other.others);
    }
}

impl Evidence {
    pub fn merge(mut self, other: Evidence) -> Evidence {
        self.last = self.last.into_iter().chain(other.last).reduce(|mut own, other| {
            if own.number == other.number {
                own.has_changes |= other.has_changes;
                own.has_left_out |= other.has_left_out;
                own.read_behind.merge(&other.read_behind);
            }
            if own.number < other.number { other } else { own }
        });
        self.has_forgotten |= other.has_forgotten;
        self.has_left_out |= other.has_left_out;
        self.has_differed |= other.has_differed;
        self.has_grown |= other.has_grown;
        self.read.merge(&other.read);
        self.read_first.merge(&other.read_first);
        self.read_second.merge(&other.read_second);
        self.changed.merge(&other.changed);
        self.changed_last.merge(&other.changed_last);
        self.left_out.merge(&other.left_out);
        self.overwritten.merge(&other.overwritten);
        self
    }

    /// Whether it had read nothing before its first turn that the loop changes.
    pub fn began_blind(&self) -> bool {
        !self.read_first.meets(&self.changed.results) && !self.read_first.meets(&self.changed.others)
    }

    /// The earlier tries had begun the turn `reached`.
    pub fn may_count(&self, reached: u32) -> bool {
        if !self.has_left_out {
            return true;
        }
        let Some(last) = self.last.as_ref().filter(|it| it.number >= reached && self.has_forgotten) else {
            return false;
        };
        let Changes { results, others } = &self.changed;
        let began_blind = self.began_blind();
        let is_wiped = self.overwritten.meets(&self.left_out);
        if self.has_grown && !began_blind || self.read.meets(&others.few()) {
            return false;
        }
        let has_moved_on =
            self.has_differed && !self.read.meets(results) && self.read_first.meets(&self.changed_last.few());
        let is_repeat = if last.number == 0 { !has_moved_on } else { began_blind && !self.has_differed };
        let has_converged = !last.has_changes && self.read.meets(results);
        let ends_on_results = self.read_second.meets(results) && last.read_behind.meets(results);
        is_repeat && !is_wiped || has_converged || ends_on_results && !(is_wiped && last.has_left_out)
    }
}
