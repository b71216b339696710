//! Forgetting a queue and kept parcels, so that a stage which does that is still safe to do again.
//!
//! What the stage may need again is only hidden at first. The commit that ends the stage makes it forgotten, in the same
//! update, and it is dropped after that. If the group changes before, the stage finds it again.

use std::collections::{HashMap, HashSet};

use farline::{Client, Result, Table, Update};

use crate::Group;
use crate::meeting::{Session, call};
use crate::queue::resuming::Lateness;
use crate::tables::{Tables, check_name, is_same};

/// What a member has done with a name since it has joined, or since the last commit.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// Whether it has claimed a task since it last forgot the name.
    pub has_claimed: bool,
    /// Whether the parcels come from this stage, which would bring them again.
    pub has_kept: bool,
    pub are_parcels_hidden: bool,
    /// Whether they were, when the stage kept others under their name.
    pub has_replaced_hidden: bool,
    /// How many queues of this name it has used and forgotten.
    pub turn: u32,
    pub has_forgotten: bool,
    /// Whether it has found the queue that an earlier try had forgotten.
    pub has_reopened: bool,
    /// Whether it has found a queue finished whose `forget` a change may have skipped.
    pub is_doubtful: bool,
}

#[derive(Default)]
pub struct Forgetting {
    usages: HashMap<String, Usage>,
    /// The names that are [`Lateness::Suspect`].
    pub suspects: HashSet<String>,
    /// Whether this generation has ended a stage, and whether it has claimed a task or forgotten anything.
    pub has_committed: bool,
    pub has_advanced: bool,
    /// The queues that earlier tries at the stage have used, until this one has forgotten any of them.
    pub unreached: HashSet<String>,
    /// In the first member: the hidden tables, each with the update that marks it.
    hidden: Vec<(Table, Update)>,
    /// In the first member: for parcels that replace hidden ones, the update that says that they are whole.
    pub replacements: HashMap<String, Update>,
    /// Those of them whose stage is being committed.
    due_replacements: Update,
    /// The hidden tables whose stage is being committed.
    due: Vec<(Table, Update)>,
}

impl Forgetting {
    pub fn usage(&mut self, name: &str) -> &mut Usage {
        self.usages.entry(name.into()).or_default()
    }

    pub fn hide(&mut self, table: Table, mark: Update) {
        self.hidden.push((table, mark));
    }

    pub fn unhide(&mut self, table: &Table) {
        self.hidden.retain(|(hidden, _)| !is_same(hidden, table));
    }

    /// Whether the stage has used any name so far.
    pub fn has_begun(&self) -> bool {
        !self.usages.is_empty()
    }

    /// Whether the stage has used any queue. A `forget` then belongs to it, and not behind the last commit.
    fn has_used_queue(&self) -> bool {
        self.usages.values().any(|it| it.has_claimed || it.turn > 0)
    }

    /// Whether it has come as far as the queues of the earlier tries, so that a commit cannot be the one at the stage's top.
    pub fn has_caught_up(&self) -> bool {
        let is_reached = |name| self.usages.get(name).is_some_and(|it: &Usage| it.has_claimed);
        self.unreached.is_empty() || self.unreached.iter().any(is_reached)
    }

    /// Whether the stage has forgotten a queue of this name that was this try's own.
    pub fn has_forgotten_own(&self, name: &str) -> bool {
        self.usages.get(name).is_some_and(|it| it.turn > 0 && !it.has_reopened)
    }

    fn is_behind_commit(&self, name: &str) -> bool {
        self.has_committed && self.usages.get(name).is_none_or(|it| !it.has_claimed && it.turn == 0)
    }

    pub fn is_hidden(&self, table: &Table) -> bool {
        self.hidden.iter().any(|(hidden, _)| is_same(hidden, table))
    }

    pub fn end_stage(&mut self) {
        self.has_committed = true;
        self.usages.clear();
        self.due.append(&mut self.hidden);
        self.replacements.drain().for_each(|(_, whole)| _ = self.due_replacements.append(&whole));
    }

    /// Adds the marks to the update that commits.
    pub fn mark_due(&self, update: &mut Update) {
        update.append(&self.due_replacements);
        self.due.iter().for_each(|(_, mark)| _ = update.append(mark));
    }

    /// For when that update has happened.
    pub fn drop_due(&mut self, client: &mut Client) -> Result<()> {
        self.due_replacements = Update::new();
        self.due.drain(..).try_for_each(|(table, _)| client.drop_table(&table))
    }
}

impl Group {
    /// Waits for every member, and drops the kept parcels and the queue of this name. The stage's first queue of that name,
    /// and parcels from earlier stages, are only hidden until the commit, for the case that the stage is done again.
    pub fn forget(&mut self, client: &mut Client, name: &str) -> Result<()> {
        let tables = self.tables.clone();
        let has_worked = self.session.iter().any(|it| it.forgetting.has_used_queue());
        let behind = self.commits_right_before(name).filter(|_| !has_worked);
        match self.together(client, |session, client| session.forget(client, &tables, name)) {
            Ok(true) if !has_worked => self.late_forgets.add(name),
            Ok(_) => {}
            Err(error) => {
                // The work of an earlier generation leaves the session as it is.
                if let Some(commits) = behind.filter(|_| self.session.is_none()) {
                    self.late_forgets.failed = Some((name.into(), commits));
                }
                return Err(error);
            }
        }
        Ok(())
    }

    /// How many commits there have been, if this member has not used the queue since it made the last.
    pub(crate) fn commits_right_before(&self, name: &str) -> Option<u64> {
        self.session.as_ref().filter(|it| it.forgetting.is_behind_commit(name)).map(|it| it.commits)
    }
}

impl Session {
    /// It says whether the call was [`Lateness::Habitual`].
    fn forget(&mut self, client: &mut Client, tables: &Tables, name: &str) -> Result<bool> {
        check_name("kept parcels or a queue", name)?;
        let usage = *self.forgetting.usage(name);
        let own = [self.forgetting.has_used_queue(), usage.has_claimed, usage.has_reopened];
        let [is_amid_stage, is_used, has_reopened] = self.vote(client, call("forget", name), own)?;
        if self.forgetting.unreached.contains(name) {
            self.forgetting.unreached.clear();
        }
        self.forgetting.drop_due(client)?;
        self.forgetting.has_advanced = true;
        let own = self.forget_queue(client, tables, name, is_used, is_amid_stage)?;
        let own =
            [own == Lateness::Habitual, own == Lateness::Suspect, self.forget_parcels(client, tables, name)?];
        let [is_habitual, is_suspect, has_hidden] = self.vote(client, call("forgotten", ()), own)?;
        let usage = self.forgetting.usage(name);
        (usage.has_claimed, usage.has_forgotten, usage.has_reopened) = (false, true, has_reopened);
        usage.turn += u32::from(is_used);
        usage.are_parcels_hidden |= has_hidden || usage.has_replaced_hidden;
        if is_suspect {
            self.forgetting.suspects.insert(name.into());
        }
        Ok(is_habitual)
    }
}
