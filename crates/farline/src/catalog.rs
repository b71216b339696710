//! Creating, opening, listing, growing, renaming and dropping tables.

use crate::rpc::Rpc;
use crate::{Client, Error, Result, Schema, Table, random};
use farline_protocol::client::{Done, Token};
use farline_protocol::model::ids::TableId;
use farline_protocol::model::job::{RECORDS_ARE_DUE, RestoreCommand};
use farline_protocol::model::schema::check_name;
use farline_protocol::model::table::{Place, TableSpec};
use farline_protocol::wire::message::{Command, Request, Response};
use std::ops::Range;
use std::time::Duration;

const RESTORE_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Creates a table of `record_count` records, all zeros.
    ///
    /// It returns when the nodes have touched the table's memory, which takes them a second or two
    /// for each GiB, or else at the deadline. Either way the table is there.
    pub fn create_table(&mut self, name: &str, schema: &Schema, record_count: u64) -> Result<Table> {
        self.create_with_nonce(random::draw(), name, schema, record_count)
    }

    pub(crate) fn create_with_nonce(
        &mut self,
        nonce: u64,
        name: &str,
        schema: &Schema,
        record_count: u64,
    ) -> Result<Table> {
        let mut client = self.begin_call();
        check_name("table", name).map_err(Error::Invalid)?;
        let spec = TableSpec { name: name.into(), schema: schema.clone(), record_count, nonce };
        // If the first answer was lost, another client may have dropped the table and taken its name since.
        let tables = client.command(Command::Create(spec))?;
        let dropped = || Error::Partial(format!("table {name:?} was created, and has been dropped since"));
        let table = tables.into_iter().rfind(|table| table.0.spec.nonce == nonce).ok_or_else(dropped)?;
        client.await_touched_memory();
        Ok(table)
    }

    /// Opens the table called `name`. While the cluster's tables are due back from a checkpoint, it waits for them.
    pub fn open_table(&mut self, name: &str) -> Result<Table> {
        let mut client = self.in_one_call();
        let tables = client.tables()?;
        let is_there = tables.iter().any(|table| table.name() == name);
        find(if is_there { tables } else { client.once_whole(tables)? }, name)
    }

    /// As [`tables`](Self::tables), once none is due back from a checkpoint. Only this shows that a table does not exist.
    #[doc(hidden)]
    pub fn whole_tables(&mut self) -> Result<Vec<Table>> {
        let mut client = self.in_one_call();
        let tables = client.tables()?;
        client.once_whole(tables)
    }

    /// Only the sequencer can tell an empty cluster from one that awaits a restore.
    fn once_whole(&mut self, tables: Vec<Table>) -> Result<Vec<Table>> {
        if tables.iter().any(|table| RestoreCommand::attempt_of(table.name()).is_none()) {
            return Ok(tables);
        }
        let (mut client, mut is_due) = (self.in_one_call(), false);
        loop {
            match client.command(Command::DescribeWhole).map_err(Error::harmless) {
                Err(Error::Invalid(reason)) if reason == RECORDS_ARE_DUE => is_due = true,
                Err(Error::TimedOut(_)) if is_due => break,
                other => return other,
            }
            if client.connection.time_left() <= RESTORE_POLL_INTERVAL || client.is_interrupted() {
                break;
            }
            client.poll(Duration::ZERO);
            std::thread::sleep(RESTORE_POLL_INTERVAL);
        }
        Err(Error::TimedOut(RECORDS_ARE_DUE.into()))
    }

    /// Opens the table called `name`, which must have this `schema`, or else creates it. Many clients may do so at once.
    /// A table with fewer than `record_count` records is [grown](Self::grow_table).
    pub fn open_or_create(&mut self, name: &str, schema: &Schema, record_count: u64) -> Result<Table> {
        let mut client = self.in_one_call();
        let table = loop {
            match client.open_table(name) {
                Err(Error::NoSuchTable(_)) => {}
                opened => break opened?,
            }
            match client.create_table(name, schema, record_count) {
                Err(Error::TableExists(_)) => {}
                created => return created,
            }
        };
        client.conform(table, schema, record_count)
    }

    /// For a `table` that was to be created, and was there already.
    #[doc(hidden)]
    pub fn conform(&mut self, table: Table, schema: &Schema, record_count: u64) -> Result<Table> {
        if table.schema() != schema {
            let name = table.name();
            let is_other_counter = |name: &str| table.schema().is_bounded(name) != schema.is_bounded(name);
            let mut pairs = table.schema().fields().zip(schema.fields());
            let difference = match pairs.find(|(has, asked)| has != asked || is_other_counter(&has.0.name)) {
                Some(((has, _), _)) => format!("the first that differs is {:?}", has.name),
                None => format!("it has {}", table.schema().fields().count()),
            };
            return Err(Error::Invalid(format!("table {name:?} exists with other fields: {difference}")));
        }
        if table.record_count() < record_count { self.grow_table(&table, record_count) } else { Ok(table) }
    }

    /// Gives a table `record_count` records in all, unless it has as many, and returns it as it is then. It waits as
    /// [`create_table`](Self::create_table) does.
    ///
    /// Reads and updates go on meanwhile. The new records are zeros, at earlier snapshots too. Every handle on the table
    /// or its fields reaches them, whenever and by whichever client it was opened.
    pub fn grow_table(&mut self, table: &Table, record_count: u64) -> Result<Table> {
        let mut client = self.begin_call();
        let grown = client.table_after(table, Command::Grow(table.shape().table, record_count))?;
        client.await_touched_memory();
        Ok(grown)
    }

    /// Gives a table a `name` that no other has, and returns it as it is then. Every handle on it keeps working.
    pub fn rename_table(&mut self, table: &Table, name: &str) -> Result<Table> {
        check_name("table", name).map_err(Error::Invalid)?;
        self.table_after(table, Command::Rename(table.shape().table, name.into()))
    }

    /// A handle with the name and the count of records that a table has now.
    pub fn reopen_table(&mut self, table: &Table) -> Result<Table> {
        self.table_after(table, Command::Describe).map_err(Error::harmless)
    }

    fn table_after(&mut self, table: &Table, command: Command) -> Result<Table> {
        let id = self.id_of(table)?;
        let found = self.command(command)?.into_iter().find(|table| table.shape().table == id);
        self.check_histories(found.iter().map(|table| table.1))?;
        found.ok_or_else(|| self.connection.driver().no_such_table(id))
    }

    /// Fails unless a record exists. Its table, or the growth that made it, may be news to this client.
    #[cold]
    pub(crate) fn check_place(&mut self, place: Place) -> Result<()> {
        if !self.description().table(place.table()).is_some_and(|entry| entry.shape.has_record_at(place)) {
            self.refresh_description()?;
        }
        let table = self.described_table(place.table())?;
        let shape = table.shape();
        if shape.has_record_at(place) { Ok(()) } else { Err(table.out_of_range(shape.id_of(place))) }
    }

    /// Fails unless `ids` runs forwards, and the table has them all.
    pub fn check_range(&mut self, table: &Table, ids: &Range<u64>) -> Result<()> {
        self.id_of(table)?;
        if ids.start > ids.end {
            return Err(Error::Invalid(format!("the range {ids:?} ends before it starts")));
        }
        if ids.end > table.record_count() { self.check_place(table.record(ids.end - 1).0) } else { Ok(()) }
    }

    /// All the tables, oldest first.
    pub fn tables(&mut self) -> Result<Vec<Table>> {
        self.command(Command::Describe).map_err(Error::harmless)
    }

    /// Drops a table and frees its memory. A table that is gone already is no error.
    pub fn drop_table(&mut self, table: &Table) -> Result<()> {
        self.command(Command::Drop(self.id_of(table)?)).map(drop)
    }

    /// Whether any node has yet to back all of a new table with real memory.
    pub(crate) fn is_touching_memory(&mut self, wait: Duration) -> bool {
        let map = self.description().map.clone();
        self.ask_each_within(
            wait,
            map.active().map(|member| (map.members[member.index()].address, Request::Report)),
        )
        .iter()
        .any(|response| matches!(response, Ok(Response::Reported(report)) if report.untouched_bytes > 0))
    }

    pub(crate) fn await_response(&mut self, token: Token) -> Result<Response> {
        let Done::Asked(_, result) = self.await_done(token) else { unreachable!("the token is an RPC's") };
        self.explain(result, None).map(|response| *response)
    }

    #[inline]
    pub(crate) fn is_live(&self, table: TableId) -> bool {
        self.description().table(table).is_some()
    }

    /// A `table` as this client knows it now.
    pub(crate) fn known_table(&mut self, table: &Table) -> Result<Table> {
        self.live_table(self.id_of(table)?)
    }

    /// The table with this id. One that another client opened may be news to this one.
    #[cold]
    pub(crate) fn live_table(&mut self, table: TableId) -> Result<Table> {
        if !self.is_live(table) {
            self.refresh_description()?;
        }
        self.described_table(table)
    }

    fn described_table(&self, table: TableId) -> Result<Table> {
        self.description()
            .table(table)
            .cloned()
            .map(|entry| Table(entry, self.history()))
            .ok_or_else(|| self.connection.driver().no_such_table(table))
    }
}

fn find(tables: Vec<Table>, name: &str) -> Result<Table> {
    tables.into_iter().find(|table| table.name() == name).ok_or_else(|| Error::NoSuchTable(name.into()))
}
