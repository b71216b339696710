//! Keeping the queues right across a change, and refusing to go on where a name may have meant the wrong one.
//!
//! Members that resume from a stage never come to a `forget` that stood behind its commit. So a join makes up for those
//! that it knows of. If one shows only later, a stage may have found its queue finished, and the group must not succeed.

use std::collections::VecDeque;

use farline::{Client, Error, Result, Update};

use super::stored::{ALWAYS_LATE, Drained, FORGOTTEN, Finding, OVERDUE, Use};
use crate::meeting::{Session, call};
use crate::pages;
use crate::stages::Committed;
use crate::tables::{Tables, insist, unless_dropped};

/// The table that says why the group cannot go on.
const REFUSAL: &str = "queue-refusal";
/// A program may take a new name for every stage.
const NAMES_MAX: usize = 256;

/// What a `forget` has shown, of a use that an earlier stage has left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lateness {
    Harmless,
    /// It came right behind the commit of the stage that had made and drained the use.
    Habitual,
    /// If the name is used again, an earlier `claim` may have been meant for that new use.
    Suspect,
}

/// What a member remembers from one generation to the next.
#[derive(Default)]
pub struct LateForgets {
    /// The latest names that were [`Lateness::Habitual`].
    names: VecDeque<String>,
    /// One that has failed, behind so many commits.
    pub failed: Option<(String, u64)>,
    /// The last name from which it has tried to claim right behind a commit, so that no `forget` stood between.
    pub claimed: Option<(String, u64)>,
    /// The last name that it has tried to use a second time in one stage.
    pub reused: Option<(String, u64)>,
}

impl LateForgets {
    pub fn has(&self, name: &str) -> bool {
        self.names.iter().any(|known| known == name)
    }

    pub fn add(&mut self, name: &str) {
        self.names.retain(|known| known != name);
        self.names.truncate(NAMES_MAX - 1);
        self.names.push_front(name.into());
    }
}

pub fn skipped_forget(name: &str) -> String {
    format!(
        "a change of the group may have come between a commit and the `forget` of queue {name:?}, so that a later stage \
         found its tasks finished and skipped them; call `forget` before the commit, or give each stage's queue its own name"
    )
}

pub fn skipped_round(name: &str) -> String {
    format!(
        "a stage that was done again has found the queue {name:?} that it had forgotten, and has then used that name again, so \
         it may have skipped a round; commit after each `forget`, or give each round's queue its own name"
    )
}

impl Use {
    /// Whether the stage before the one that follows so many `commits` has drained it, with this finding.
    fn was_just(&self, finding: Finding, commits: u64) -> bool {
        self.drained.finding == finding && self.drained.commits + 1 == commits
    }
}

impl Session {
    /// Before the members first meet, it tells the others what this one remembers. The first member says whether there
    /// is any need to [`resume_queues`](Self::resume_queues).
    pub fn recall_queues(&self, client: &mut Client, tables: &Tables, late: &LateForgets) -> Result<bool> {
        let calls = [&late.failed, &late.claimed, &late.reused];
        if calls.iter().any(|it| it.is_some()) || !late.names.is_empty() {
            let commits = Committed::read(client, &tables.board)?.commits;
            let [failed, claimed, reused] =
                calls.map(|call| call.as_ref().filter(|it| it.1 == commits).map(|it| &it.0));
            for found in self.uses(client, tables, None)?.iter().filter(|it| it.lasts(commits)) {
                let Drained { finding, commits: then, .. } = found.drained;
                if reused == Some(&found.name) && found.state == FORGOTTEN {
                    found.discard(client)?;
                } else if failed == Some(&found.name) && finding != Finding::Never && then < commits {
                    unless_dropped(found.raise_lateness(client, OVERDUE))?;
                } else if claimed == Some(&found.name) && finding == Finding::First && then < commits {
                    unless_dropped(
                        found.set_drained(client, Drained { finding: Finding::Kept, ..found.drained }),
                    )?;
                } else if late.has(&found.name) {
                    unless_dropped(found.raise_lateness(client, ALWAYS_LATE))?;
                }
            }
        }
        if self.rank > 0 {
            return Ok(false);
        }
        let all = tables.list(client, &self.generation.guard, "queue")?;
        for (_, unnumbered) in all.iter().filter(|it| it.0.rfind('/') == Some(0)) {
            let commits = Committed::read(client, &tables.board)?.commits;
            self.adopt(client, unnumbered.clone(), commits)?;
        }
        Ok(!all.is_empty())
    }

    /// All members call it, as the last step of a join.
    pub fn resume_queues(
        &mut self,
        client: &mut Client,
        tables: &Tables,
        late: &mut LateForgets,
    ) -> Result<()> {
        if let Some((_, table)) = tables.list(client, &self.generation.guard, REFUSAL)?.first()
            && let Some(refusal) = pages::read_value(client, table, 0)?
        {
            return Err(Error::Invalid(refusal));
        }
        let (commits, mut uses) = (self.commits, self.uses(client, tables, None)?);
        uses.retain(|it| it.lasts(commits));
        self.forgetting
            .unreached
            .extend(uses.iter().filter(|it| it.version.0 == commits).map(|it| it.name.clone()));
        self.barrier(client, call("resume", ()))?;
        for found in uses {
            let is_habitual =
                matches!(found.lateness, ALWAYS_LATE | OVERDUE) && found.was_just(Finding::First, commits);
            if is_habitual || found.lateness == ALWAYS_LATE {
                late.add(&found.name);
            }
            if self.rank > 0 {
                continue;
            }
            if is_habitual || found.lateness == OVERDUE {
                self.judge_late(client, tables, &found).and_then(|_| found.discard(client))?;
            } else if found.is_reopened(commits) {
                found.set_state(client, FORGOTTEN, commits)?;
            }
        }
        self.barrier(client, call("resumed", ()))
    }

    /// For the `forget` of a use that an earlier stage has left, and that this one has not claimed from.
    pub fn judge_late(&self, client: &mut Client, tables: &Tables, found: &Use) -> Result<Lateness> {
        if found.was_just(Finding::Doubtful, self.commits) {
            return refuse(client, tables, &skipped_forget(&found.name));
        }
        Ok(match found.drained.finding {
            Finding::Doubtful | Finding::Stale => Lateness::Suspect,
            _ if found.was_just(Finding::First, self.commits) => Lateness::Habitual,
            _ => Lateness::Harmless,
        })
    }
}

/// Fails, and has every later join fail too, so that no member goes on as if the stage were whole.
pub fn refuse<T>(client: &mut Client, tables: &Tables, reason: &str) -> Result<T> {
    let refusal = format!(
        "group {:?} cannot go on: {reason}; then remove the group, and begin its work afresh",
        tables.name
    );
    let (table, mut update) = (tables.provide(client, REFUSAL, &pages::schema(), 2)?, Update::new());
    pages::set_value(&mut update, &table, 0, &refusal)?;
    let _unconditional = insist(client, &update)?;
    Err(Error::Invalid(refusal))
}
