//! The guard: a counter that every update of a client adds to, so that dropping its table fences the client (R14).

use crate::{Client, Field, Update};
use farline_protocol::model::update::Step;

#[derive(Debug, Default)]
pub(crate) struct Guard {
    step: Option<Step>,
    /// Kept from one update to the next, so that none allocates.
    guarded: Vec<Step>,
}

impl Guard {
    /// How many steps it takes of each update.
    #[inline]
    pub fn step_count(&self) -> usize {
        self.step.iter().len()
    }

    #[inline]
    pub fn attach<'a>(&'a mut self, steps: &'a [Step]) -> &'a [Step] {
        let Some(step) = self.step else { return steps };
        self.guarded.clear();
        self.guarded.extend_from_slice(steps);
        self.guarded.push(step);
        &self.guarded
    }
}

impl Client {
    /// Has every update, load and transaction that is handed over from now on also add one to `counter` of record `id`.
    ///
    /// Once anybody has dropped that table, none of them happens any more, however long it has been under way. They end with
    /// [`Error::GroupChanged`](crate::Error::GroupChanged). A group of workers (the crate `farline-group`) sets the guard by itself.
    pub fn set_guard(&mut self, counter: Field<u64>, id: u64) -> crate::Result<()> {
        self.connection.driver().results.guard_tables.insert(counter.shape.table);
        let table = self.live_table(counter.shape.table)?;
        if id >= table.record_count() {
            return Err(table.out_of_range(id));
        }
        self.guard.step = Some(Update::new().add(id, counter, 1).steps[0]);
        self.connection.driver().results.guard_table = Some(counter.shape.table);
        Ok(())
    }

    /// Leaves the updates that are handed over from now on unguarded.
    pub fn clear_guard(&mut self) {
        self.guard.step = None;
        self.connection.driver().results.guard_table = None;
    }

    /// The cluster's name, with which another client can connect to it.
    pub fn cluster(&self) -> String {
        self.connection.name.to_string()
    }
}
