//! Which use a queue's name means: the one at the same *turn* of the same stage, where each `forget` of a use ends a turn.
//!
//! So a stage that is done again comes to the same uses in the same order. A program takes a forgotten name for a fresh
//! queue, and may compute from all its tasks, so those are handed out again. The update of each still happens once.

use farline::{Client, Result, Update};

use super::Queue;
use super::resuming::Lateness;
use super::stored::{
    BLANK, Drained, FORGOTTEN, Finding, OPEN, PASSED, REPEATED, SPANNING, STAND_IN, Use, change_state,
};
use crate::forgetting::Usage;
use crate::ledger::Ledger;
use crate::meeting::Session;
use crate::tables::Tables;

impl Use {
    /// In the stage that follows so many `commits`. One that is left from an earlier stage comes first.
    pub fn turn(&self, commits: u64) -> Option<u32> {
        let (made, turn) = self.version;
        (self.lasts(commits) && made <= commits).then_some(if made == commits { turn } else { 0 })
    }
}

impl Session {
    /// Finds the use that has this name at this point of the stage, or else makes it.
    pub fn open_queue(
        &mut self,
        client: &mut Client,
        tables: &Tables,
        name: &str,
        count: u64,
    ) -> Result<Queue> {
        let (commits, Usage { turn, has_passed, .. }) = (self.commits, *self.forgetting.usage(name));
        loop {
            let mut uses = self.uses(client, tables, Some(name))?;
            uses.retain(|it| !has_passed || it.version.0 >= commits);
            // The count may come from records that the finished tasks have changed.
            let fits = |it: &Use| it.count() == count || !(it.is_finished && it.state == FORGOTTEN);
            let Some(found) = uses.iter().find(|it| it.turn(commits) == Some(turn) && fits(it)) else {
                let other =
                    uses.iter().filter(|it| it.turn(commits) == Some(turn)).max_by_key(|it| it.count());
                // Only a stage's first turn takes on more tasks. The count of a later one has come from the turns before it.
                let is_spent =
                    other.is_some() && turn > 0 || uses.iter().any(|it| it.turn(commits) > Some(turn));
                let ending = if is_spent { STAND_IN } else { "" };
                let purpose =
                    format!("queue/{name}/{commits}.{turn}.{}{ending}", self.generation.layout.generation);
                let table = tables.provide(client, &purpose, &Ledger::schema(), count.saturating_add(1))?;
                match other.filter(|_| !is_spent) {
                    Some(other) => other.pass_on(client, &Ledger::new(table)?)?,
                    None => change_state(client, &Ledger::new(table)?, BLANK, OPEN)?,
                }
                continue;
            };
            match found.state {
                FORGOTTEN => change_state(client, &found.ledger, FORGOTTEN, REPEATED)?,
                // The program lists the work that is left, so the old numbers of its tasks mean nothing.
                PASSED if count < found.count() => {
                    found.discard(client)?;
                    continue;
                }
                PASSED => change_state(client, &found.ledger, PASSED, OPEN)?,
                _ => {}
            }
            self.following.begin_turn(name, turn);
            let own = uses.iter().filter(|it| it.turn(commits) == Some(turn) && it.count() != count);
            if let Some(least) = own.map(Use::count).min() {
                self.following.note_other_count(name, least < count && !found.is_stand_in);
            }
            let is_repeated = found.version.0 == commits
                && (found.has_been_forgotten() || turn == 0 && has_passed && self.following.is_retry(name));
            return Ok(Queue::new(found.clone(), is_repeated, self.rank, self.generation.size()));
        }
    }

    /// For when `claim` has found all the tasks finished.
    pub fn note_drained(&mut self, client: &mut Client, name: &str) -> Result<()> {
        let (commits, generation) = (self.commits, self.generation.layout.generation);
        let stored = &self.queues[name].stored;
        let before = stored.drained;
        let finding = match before.finding {
            Finding::Never if stored.version.0 == commits => Finding::First,
            Finding::Never | Finding::Kept => Finding::Kept,
            same if before.commits >= commits => same,
            _ if before.generation == generation => Finding::Kept,
            // It was adopted, so it may just as well be this stage's own.
            _ if before.generation == 0 => Finding::Stale,
            // A call that comes behind a commit is no part of what every call of the work begins with.
            _ if self.forgetting.has_committed => Finding::Doubtful,
            Finding::First | Finding::Doubtful if before.commits + 1 == commits => Finding::Doubtful,
            _ => Finding::Stale,
        };
        self.forgetting.usage(name).is_doubtful |= finding == Finding::Doubtful;
        self.following.note_drained(name);
        let drained = Drained { finding, commits, generation };
        if drained == before { Ok(()) } else { stored.set_drained(client, drained) }
    }

    /// For a commit: has the next arrival mark the uses which this member has not seen to their end.
    pub fn mark_spanning(&mut self) {
        for Queue { stored, .. } in
            self.queues.values_mut().filter(|it| !it.is_drained && it.stored.lateness < SPANNING)
        {
            stored.lateness = SPANNING;
            self.pending.max(stored.count(), stored.ledger.pieces, SPANNING);
        }
    }

    /// `is_used` says whether any member has claimed from it in this turn, and `is_amid_stage` whether from any
    /// queue in this stage. Only the first member learns the result.
    pub fn forget_queue(
        &mut self,
        client: &mut Client,
        tables: &Tables,
        name: &str,
        is_used: bool,
        is_amid_stage: bool,
    ) -> Result<Lateness> {
        self.queues.remove(name);
        let usage = self.forgetting.usage(name);
        self.following.note_forget(name, usage.turn, is_used);
        usage.has_passed |= !is_used && usage.turn == 0;
        usage.turn += u32::from(is_used);
        let (commits, next, mut lateness) = (self.commits, usage.turn, Lateness::Harmless);
        if self.rank > 0 {
            return Ok(lateness);
        }
        for found in self.uses(client, tables, Some(name))? {
            // A finished use needs no table once another has followed it.
            let is_spent = |turn| found.version.0 == commits && found.is_finished && turn + 1 < next;
            match found.turn(commits) {
                None if found.lasts(commits) => {}
                Some(_) if next == 0 && found.version.0 < commits => {
                    lateness = self.judge_late(client, tables, &found)?;
                    // A later try at the stage may begin with it.
                    if is_amid_stage { self.hide_use(client, found)? } else { found.discard(client)? }
                }
                // It comes from an earlier try at this stage.
                Some(0) if next == 0 && found.state == OPEN => found.set_state(client, PASSED, commits)?,
                Some(turn) if turn >= next => {}
                Some(turn) if !found.is_stand_in && !is_spent(turn) => self.hide_use(client, found)?,
                _ => {
                    self.forgetting.unhide(&found.ledger.table);
                    found.discard(client)?;
                }
            }
        }
        Ok(lateness)
    }

    fn hide_use(&mut self, client: &mut Client, found: Use) -> Result<()> {
        if !self.forgetting.is_hidden(&found.ledger.table) {
            found.set_state(client, FORGOTTEN, self.commits)?;
            self.forgetting.hide(found.ledger.table, Update::new());
        }
        Ok(())
    }
}
