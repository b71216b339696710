//! For a program that starts and watches its own workers, and whose tables are to go with the group.

use std::time::Duration;

use farline::{Client, Result, Schema, Table};

use crate::Group;
use crate::roster::{Cause, Phase};
use crate::tables::check_name;

impl Group {
    /// Lets the group begin with fewer than its `min_members`, once none has come for `lull`. Call it before joining.
    pub fn begin_after(&mut self, lull: Duration) {
        self.lull = lull;
    }

    /// Says that the members with these numbers have ended, so that the others need not wait out their silence. It is
    /// for a process that is no member. One that lives after all joins again.
    pub fn evict(&self, client: &mut Client, numbers: std::ops::Range<u32>) -> Result<()> {
        let roster = &self.tables.roster;
        loop {
            let (head, seats) = roster.read(client, numbers.clone())?;
            if seats.is_empty()
                || head.phase == Phase::Closed
                || roster.vacate(client, head.generation, &seats, Some(Cause::Left))?
            {
                return Ok(());
            }
        }
    }

    /// As [`check`](Self::check), but it asks the store. So if it succeeds, all that this member has read so far is from
    /// its own generation.
    pub fn confirm(&mut self, client: &mut Client) -> Result<()> {
        let session = self.session(client)?;
        client.read_set([session.generation.record_of(session.rank)]).map(drop)
    }

    /// Opens or creates the table `GROUP/own/NAME`, which is dropped when the group is closed or removed.
    /// One that is there must have this `schema`, and is grown if it has fewer records.
    pub fn table(
        &self,
        client: &mut Client,
        name: &str,
        schema: &Schema,
        record_count: u64,
    ) -> Result<Table> {
        check_name("a group's table", name)?;
        let table = self.tables.provide(client, &format!("own/{name}"), schema, record_count)?;
        client.conform(table, schema, record_count)
    }
}
