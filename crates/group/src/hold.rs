//! A member's hold on the client that it fences. A client has one guard, which only the group that has set it may lift.

use std::sync::{Arc, Weak};

use farline::{Caller, Client, Error, Result, Table};

use crate::generation::Generation;
use crate::tables::{Tables, is_same};

#[derive(Default)]
pub struct Hold {
    /// The group's roster. While this lives, no other group takes the client.
    firm: Option<Arc<Table>>,
    last: Option<Weak<Table>>,
}

impl Hold {
    /// Sets the guard of `generation`, and returns the handle for its work.
    pub fn take(
        &mut self,
        client: &mut Client,
        tables: &Tables,
        generation: &Generation,
        rank: usize,
    ) -> Result<Caller> {
        let roster = Arc::new(tables.roster.table.clone());
        let caller = client.begin_term(&roster, generation.count, Generation::id_of(rank))?;
        self.last = Some(Arc::downgrade(self.firm.insert(roster)));
        Ok(caller)
    }

    /// Whether this member has set the client's last guard.
    pub fn is_on(&self, client: &Client) -> bool {
        self.last.as_ref().is_some_and(|last| last.ptr_eq(client.guard_holder()))
    }

    /// Fails if another member holds the client, and its group is still there.
    pub fn refuse_anothers(&self, client: &mut Client, tables: &Tables) -> Result<()> {
        match client.guard_holder().upgrade().filter(|_| !self.is_on(client)) {
            Some(roster) if client.tables()?.iter().any(|table| is_same(table, &roster)) => {
                Err(Error::Invalid(format!(
                    "this client works for group {:?}; leave that first, or give group {:?} a client of its own",
                    roster.name().split('/').next().unwrap_or_default(),
                    tables.name
                )))
            }
            _ => Ok(()),
        }
    }

    /// Lets another group take the client, which stays fenced until then.
    pub fn loosen(&mut self) {
        self.firm = None;
    }

    pub fn release(&mut self, client: &mut Client) {
        if self.is_on(client) {
            client.clear_guard();
        }
        self.loosen();
    }
}
