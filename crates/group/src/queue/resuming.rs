//! Keeping the turns of the queues right across a change, and refusing to go on where a program has left them.
//!
//! Members that resume from a stage never come to a `forget` that stood behind its commit. So a join makes up for those
//! that it knows of. If one shows only later, a stage may have found its queue finished, and the group must not succeed.

use std::collections::{BTreeMap, VecDeque};

use farline::{Client, Error, Result, Update};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::stored::{ALWAYS_LATE, Drained, FORGOTTEN, Finding, OVERDUE, REPEATED, Use};
use crate::meeting::{Session, call};
use crate::pages;
use crate::stages::Committed;
use crate::tables::{Tables, insist};

/// The table that says why the group cannot go on.
const REFUSAL: &str = "queue-refusal";
/// The table that says after how many commits `finish` has last left out a change.
const LEFT_OUT: &str = "queue-left-out";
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

pub fn other_turns(name: &str) -> String {
    format!(
        "a stage that was done again has had updates of queue {name:?} left out, which may have been new work or needed \
         again; give each round's queue its own name, or commit after each `forget` and go on from the view's stage, and \
         put the generation in the name if the stage clears its tasks' results"
    )
}

/// It must come before the first such task is finished, so that it counts even if this try is never judged.
pub fn note_left_out(client: &mut Client, tables: &Tables, commits: u64) -> Result<()> {
    write_note(client, tables, LEFT_OUT, &commits)
}

fn write_note(client: &mut Client, tables: &Tables, purpose: &str, note: &impl Serialize) -> Result<()> {
    let (table, mut update) = (tables.provide(client, purpose, &pages::schema(), 2)?, Update::new());
    pages::set_value(&mut update, &table, 0, note)?;
    insist(client, &update).map(|_unconditional| ())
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
        if late.failed.is_some() || late.claimed.is_some() || !late.names.is_empty() {
            let commits = Committed::read(client, &tables.board)?.commits;
            let [failed, claimed] = [&late.failed, &late.claimed]
                .map(|call| call.as_ref().filter(|it| it.1 == commits).map(|it| &it.0));
            for found in self.uses(client, tables, None)?.iter().filter(|it| it.lasts(commits)) {
                let Drained { finding, commits: then, .. } = found.drained;
                if failed == Some(&found.name) && finding != Finding::Never && then < commits {
                    found.raise_lateness(client, OVERDUE)?;
                } else if claimed == Some(&found.name) && finding == Finding::First && then < commits {
                    found.set_drained(client, Drained { finding: Finding::Kept, ..found.drained })?;
                } else if late.has(&found.name) {
                    found.raise_lateness(client, ALWAYS_LATE)?;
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
        if let Some(refusal) = self.read_note(client, tables, REFUSAL)? {
            return Err(Error::Invalid(refusal));
        }
        let (commits, uses) = (self.commits, self.uses(client, tables, None)?);
        self.following.has_noted_left_out = self.read_note(client, tables, LEFT_OUT)? == Some(commits);
        self.find_retries(&uses);
        self.barrier(client, call("resume", ()))?;
        for found in uses {
            let Some(turn) = found.turn(commits) else { continue };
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
            } else if found.is_stand_in && found.version.0 == commits {
                found.discard(client)?;
            } else if found.version.0 == commits && (turn > 0 || found.state == REPEATED) {
                found.set_state(client, FORGOTTEN, commits)?;
            }
        }
        self.barrier(client, call("resumed", ()))
    }

    fn read_note<T: DeserializeOwned>(
        &self,
        client: &mut Client,
        tables: &Tables,
        purpose: &str,
    ) -> Result<Option<T>> {
        let found = tables.list(client, &self.generation.guard, purpose)?;
        found.first().map_or(Ok(None), |(_, table)| pages::read_value(client, table, 0))
    }

    /// Learns how far the earlier tries at this stage have come with each name.
    fn find_retries(&mut self, uses: &[Use]) {
        let commits = self.commits;
        let own = uses.iter().filter(|it| it.version.0 == commits && it.lasts(commits) && !it.is_stand_in);
        for (name, last) in BTreeMap::from_iter(own.map(|it| (&it.name, it))) {
            self.following.unreached.insert(name.clone());
            self.following.add_retry(last);
        }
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
    write_note(client, tables, REFUSAL, &refusal)?;
    Err(Error::Invalid(refusal))
}
