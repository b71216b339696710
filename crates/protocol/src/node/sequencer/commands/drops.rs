//! Dropping tables. That evicts every writer, so drops and writers take turns: otherwise a client that keeps dropping
//! tables would keep any update from happening that takes longer than the gap between two drops. A writer whose turn was too
//! short gives its next session a scope, and is then spared.

use super::queue::Queue;
use crate::Time;
use crate::model::activity::Eviction;
use crate::model::ids::{Incarnation, TableId};
use crate::model::metadata::Event;
use crate::node::context::Shared;
use crate::node::sequencer::draft::Draft;
use crate::node::sequencer::sessions::Sessions;
use crate::timing::DROP_DELAY_MAX;
use crate::wire::message::Command;
use farline_verbs::rules::Rule;

fn drops(command: &Command) -> bool {
    matches!(command, Command::Drop(_) | Command::Restore(_) | Command::Install { replaces: Some(_), .. })
}

/// How far the waiting drops have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Dropping {
    #[default]
    Nothing,
    /// The writers that had joined again `before` this one may each have an update decided first, `until` then.
    Yielding { before: Incarnation, until: Time },
    /// They have, and so have got their oldest updates to the combiner. Whatever came there before this `arrival` goes first too.
    Queued { arrival: u64, until: Time },
    /// The writers are evicted, and the combiner's last decisions are on their way to a cut. Nobody may join.
    Clearing,
}

#[derive(Debug, Default)]
pub struct Drops {
    dropping: Dropping,
    has_dropped: bool,
}

impl Drops {
    /// Whether nobody may join.
    pub fn is_clearing(&self) -> bool {
        self.dropping == Dropping::Clearing
    }

    /// Drops all of `tables`, or else none yet, and returns which.
    pub fn drop_tables(
        &mut self,
        shared: &mut Shared,
        draft: &mut Draft,
        sessions: &mut Sessions,
        waiting: &mut Queue,
        tables: Vec<TableId>,
    ) -> bool {
        // An epoch's first drop does not yield, or it would begin to wait anew for as long as maps kept coming.
        if self.dropping == Dropping::Nothing && self.has_dropped {
            let (before, until) = (draft.metadata.next_incarnation, shared.now + DROP_DELAY_MAX);
            self.dropping = Dropping::Yielding { before, until };
        }
        let concerned = sessions.concerned_by_drop(draft, &tables);
        if let Dropping::Yielding { before, until } = self.dropping {
            if concerned.iter().any(|&writer_id| sessions.waits_for_its_turn(writer_id, before))
                && !shared.is_due(until)
            {
                return false;
            }
            self.dropping = Dropping::Queued { arrival: draft.combiner.next_arrival(), until };
        }
        if let Dropping::Queued { arrival, until } = self.dropping
            && draft.combiner.has_work_before(arrival)
            && !shared.is_due(until)
        {
            return false;
        }
        // An update that only adds to counters would never notice that its table is gone.
        for writer_id in concerned.into_iter().filter(|_| Rule::R14.holds()) {
            sessions.evict(shared, draft, writer_id, Eviction::TableDropped);
        }
        if draft.combiner.owes(|_| true) {
            self.dropping = Dropping::Clearing;
            return false;
        }
        for table in tables {
            draft.combiner.forget_table(table);
            draft.arbiter.forget_table(table, draft.cut.number);
            draft.record(Event::Drop(table));
        }
        // The other drops share this eviction.
        waiting.make_contiguous().sort_by_key(|(_, command, _)| !drops(command));
        (self.dropping, self.has_dropped) = (Dropping::Nothing, true);
        true
    }

    /// A drop may also leave the queue because its caller has gone.
    pub fn forget_abandoned(&mut self, waiting: &Queue) {
        if self.dropping != Dropping::Nothing && !waiting.iter().any(|(_, command, _)| drops(command)) {
            self.dropping = Dropping::Nothing;
        }
    }
}
