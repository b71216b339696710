//! Forgetting a queue and kept parcels, so that a stage which does that is still safe to do again.
//!
//! What the stage has used is only hidden at first. The commit that ends the stage marks it as forgotten, in the same
//! update, and it is dropped after that. If the group changes before, the stage finds it again as it was.

use std::collections::HashMap;

use farline::{Client, Result, Table, Update};

use crate::Group;
use crate::meeting::{Session, call};
use crate::tables::{Tables, check_name, is_same};

/// What a member has done with a name since it has joined, or since the last commit.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// Whether it has claimed a task, or read kept parcels, since it last forgot the name.
    pub has_claimed: bool,
    pub has_read: bool,
    /// Whether the parcels come from this stage, which would bring them again.
    pub has_kept: bool,
    pub are_parcels_hidden: bool,
    pub hidden_queues: u32,
}

#[derive(Default)]
pub struct Forgetting {
    usages: HashMap<String, Usage>,
    /// For each name whose queues may be hidden and not yet marked: the first version that is not hidden.
    pub floors: HashMap<String, (u64, u32)>,
    /// In the first member: the hidden tables, each with the update that marks it.
    hidden: Vec<(Table, Update)>,
    /// Those of them whose stage is being committed.
    due: Vec<(Table, Update)>,
}

impl Forgetting {
    pub fn usage(&mut self, name: &str) -> &mut Usage {
        self.usages.entry(name.into()).or_default()
    }

    pub fn hide(&mut self, table: Table, mark: Update) {
        self.hidden.push((table, mark));
    }

    pub fn is_hidden(&self, table: &Table) -> bool {
        self.hidden.iter().any(|(hidden, _)| is_same(hidden, table))
    }

    /// Adds the marks to the update that ends the stage.
    pub fn commit(&mut self, update: &mut Update) {
        self.usages.clear();
        self.due.append(&mut self.hidden);
        self.due.iter().for_each(|(_, mark)| _ = update.append(mark));
    }

    /// For when that update has happened.
    pub fn drop_due(&mut self, client: &mut Client) -> Result<()> {
        self.floors.retain(|name, _| self.usages.contains_key(name));
        self.due.drain(..).try_for_each(|(table, _)| client.drop_table(&table))
    }
}

impl Group {
    /// Waits for every member, and drops the kept parcels and the queue of this name. If the stage has used them, they
    /// stay in the store until it is committed, in case it must be done again.
    pub fn forget(&mut self, client: &mut Client, name: &str) -> Result<()> {
        let tables = self.tables.clone();
        self.together(client, |session, client| session.forget(client, &tables, name))
    }
}

impl Session {
    fn forget(&mut self, client: &mut Client, tables: &Tables, name: &str) -> Result<()> {
        check_name("kept parcels or a queue", name)?;
        let usage = self.forgetting.usage(name);
        let [claims, reads] =
            [&mut usage.has_claimed, &mut usage.has_read].map(std::mem::take).map(u64::from);
        let users = self.meet(client, call("forget", name), claims << 32 | reads, Update::new())?;
        self.forgetting.drop_due(client)?;
        self.forget_queue(client, tables, name, users >> 32 > 0)?;
        self.forget_parcels(client, tables, name, users as u32 > 0)?;
        self.barrier(client, call("forgotten", ()))
    }
}
