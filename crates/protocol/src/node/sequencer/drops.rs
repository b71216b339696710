//! Dropping tables. That evicts every writer, so drops and writers take turns: otherwise a client that keeps dropping
//! tables would keep any update from happening that takes longer than the gap between two drops.

use super::{Dropping, Sequencer, Watched};
use crate::model::activity::Eviction;
use crate::model::ids::TableId;
use crate::model::metadata::{Cut, Event};
use crate::node::context::Shared;
use crate::timing::DROP_DELAY_MAX;
use crate::wire::message::Command;

fn drops(command: &Command) -> bool {
    matches!(command, Command::Drop(_) | Command::Restore(_))
}

impl Watched {
    fn waits_for_its_turn(&self) -> bool {
        self.has_rejoined && self.statistics.committed + self.statistics.refused + self.outcomes_issued == 0
    }
}

impl Sequencer {
    /// Drops all of `tables`, or else none yet, and returns which.
    pub(super) fn drop_tables(&mut self, shared: &mut Shared, cut: &mut Cut, tables: Vec<TableId>) -> bool {
        // An epoch's first drop does not yield, or it would begin to wait anew for as long as maps kept coming.
        if self.dropping == Dropping::Nothing && self.has_dropped {
            let (before, until) = (self.metadata.next_incarnation, shared.now + DROP_DELAY_MAX);
            self.dropping = Dropping::Yielding { before, until };
        }
        if let Dropping::Yielding { before, until } = self.dropping
            && self.writers.values().any(|it| it.incarnation < before && it.waits_for_its_turn())
            && !shared.is_due(until)
        {
            return false;
        }
        // An update that only adds to counters would never notice that its table is gone.
        while let Some((&writer_id, _)) = self.writers.first_key_value() {
            self.evict(shared, cut, writer_id, Eviction::TableDropped);
        }
        if self.combiner.owes(|_| true) {
            self.dropping = Dropping::Clearing;
            return false;
        }
        for table in tables {
            self.combiner.forget_table(table);
            self.record(cut, Event::Drop(table));
        }
        // The other drops share this eviction.
        self.commands.make_contiguous().sort_by_key(|(_, command, _)| !drops(command));
        (self.dropping, self.has_dropped) = (Dropping::Nothing, true);
        true
    }

    /// A drop may also leave the queue because its caller has gone.
    pub(super) fn forget_abandoned_drops(&mut self) {
        if self.dropping != Dropping::Nothing && !self.commands.iter().any(|(_, command, _)| drops(command)) {
            self.dropping = Dropping::Nothing;
        }
    }
}
