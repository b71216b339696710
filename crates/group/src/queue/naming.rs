//! Which use a queue's name means. A `forget` drops the use, so that the next `claim` makes a fresh one.
//!
//! But a stage that does its tasks, forgets them and commits must not do them twice. So its first use of a name is only
//! hidden, until the commit or until the name is used or forgotten again. A later try that begins with `claim` finds it,
//! just as if the change had come before the `forget`.

use farline::{Client, Result, Update};

use super::Queue;
use super::resuming::Lateness;
use super::stored::{BLANK, Drained, FORGOTTEN, Finding, OPEN, REOPENED, SPANNING, change_state};
use crate::forgetting::Usage;
use crate::ledger::Ledger;
use crate::meeting::Session;
use crate::tables::Tables;

impl Session {
    /// Finds the use that has this name at this point of the stage, or else makes it.
    pub fn open_queue(
        &mut self,
        client: &mut Client,
        tables: &Tables,
        name: &str,
        count: u64,
    ) -> Result<Queue> {
        let (commits, Usage { turn, has_forgotten, .. }) = (self.commits, *self.forgetting.usage(name));
        loop {
            let uses = self.uses(client, tables, Some(name))?.into_iter().filter(|it| it.lasts(commits));
            let (hidden, open): (Vec<_>, Vec<_>) = uses.partition(|it| it.state == FORGOTTEN);
            if let Some(found) = open.into_iter().next() {
                self.forgetting.usage(name).has_reopened |= found.is_reopened(commits);
                return Ok(Queue::new(found, self.rank, self.generation.size()));
            }
            // Fewer tasks than before are other tasks, such as the work that is left.
            let former =
                hidden.iter().max_by_key(|it| it.count()).filter(|it| !has_forgotten && it.count() <= count);
            match former {
                Some(former) if former.count() == count || !former.is_finished => {
                    change_state(client, &former.ledger, FORGOTTEN, REOPENED)?;
                    continue;
                }
                Some(_) => {}
                None => hidden.iter().try_for_each(|it| it.discard(client))?,
            }
            let purpose = format!("queue/{name}/{commits}.{turn}.{}", self.generation.layout.generation);
            let table = tables.provide(client, &purpose, &Ledger::schema(), count.saturating_add(1))?;
            match former {
                Some(former) => former.pass_on(client, &Ledger::new(table)?)?,
                None => change_state(client, &Ledger::new(table)?, BLANK, OPEN)?,
            }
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

    /// `is_used` says whether any member has claimed from it since the last `forget`, and `is_amid_stage` whether from any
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
        let (commits, Usage { turn, has_forgotten, .. }) = (self.commits, *self.forgetting.usage(name));
        let mut lateness = Lateness::Harmless;
        if self.rank > 0 {
            return Ok(lateness);
        }
        for found in self.uses(client, tables, Some(name))? {
            // A try whose `commit_with_next_call` never happened has made it for the next stage.
            if found.version.0 > commits {
                continue;
            }
            let (lasts, is_older) = (found.lasts(commits), found.version.0 < commits);
            if lasts && is_older && !is_amid_stage {
                lateness = self.judge_late(client, tables, &found)?;
            }
            // An earlier stage's use may be what every call of the work begins with.
            let is_first = match is_used {
                true => turn == 0 && found.state != FORGOTTEN && (is_older || found.version.1 == 0),
                false => is_older && is_amid_stage && !has_forgotten,
            };
            if lasts && is_first {
                found.set_state(client, FORGOTTEN, commits)?;
                self.forgetting.hide(found.ledger.table, Update::new());
            } else {
                self.forgetting.unhide(&found.ledger.table);
                found.discard(client)?;
            }
        }
        Ok(lateness)
    }
}
