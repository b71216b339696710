//! The guard: a record that every update of a client depends on, so that dropping its table fences the client (R14).

use crate::{Client, Field, Update};
use farline_protocol::Time;
use farline_protocol::model::table::Place;
use farline_protocol::model::update::{STEPS_MAX, Step};
use std::borrow::Cow;
use std::time::Duration;

/// To sign every update seemed to cost Louvain a few percent (journal/groups-of-workers.md).
const SIGNING_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(crate) struct Guard {
    /// Adds one to the guard's counter.
    step: Option<Step>,
    next_signing: Time,
}

impl Guard {
    #[inline]
    pub fn place(&self) -> Option<Place> {
        self.step.map(|step| step.place)
    }

    /// Whether the next update should be signed.
    #[inline]
    pub fn is_due(&self, now: Time) -> bool {
        self.step.is_some() && now >= self.next_signing
    }

    /// Now and then an update adds to the counter, which shows others that this client is at work.
    #[inline]
    pub fn sign<'a>(&mut self, steps: &'a [Step], now: Time) -> Cow<'a, [Step]> {
        let Some(step) = self.step.filter(|_| self.is_due(now) && steps.len() < STEPS_MAX) else {
            return steps.into();
        };
        self.next_signing = now + SIGNING_INTERVAL;
        [steps, &[step]].concat().into()
    }
}

impl Client {
    /// Has every update, load and transaction that is handed over from now on depend on the table of `counter`. Nothing
    /// is sent for that. As a sign of life, up to 20 of them a second also add one to `counter` of record `id`.
    ///
    /// Once anybody has dropped that table, none of them happens any more, however long it has been under way. They end with
    /// [`Error::GroupChanged`](crate::Error::GroupChanged). A group of workers (the crate `farline-group`) sets the guard by itself.
    pub fn set_guard(&mut self, counter: Field<u64>, id: u64) -> crate::Result<()> {
        self.connection.driver().results.guard_tables.insert(counter.shape.table);
        self.check_place(counter.shape.place(id))?;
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
