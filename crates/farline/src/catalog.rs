//! Creating, opening, listing and dropping tables.

use crate::rpc::Rpc;
use crate::{Client, Error, Result, Schema, Table, random};
use farline_protocol::client::{Done, Token};
use farline_protocol::model::ids::TableId;
use farline_protocol::model::schema::check_name;
use farline_protocol::model::table::TableSpec;
use farline_protocol::wire::message::{Command, Request, Response};
use std::time::Instant;

impl Client {
    /// Creates a table of `record_count` records, all zeros.
    ///
    /// It returns when the nodes have touched the table's memory, which takes them a second or two
    /// for each GiB, or else at the deadline. Either way the table is there.
    pub fn create_table(&mut self, name: &str, schema: &Schema, record_count: u64) -> Result<Table> {
        let started = Instant::now();
        check_name("table", name).map_err(Error::Invalid)?;
        let nonce = random::draw();
        let spec = TableSpec { name: name.into(), schema: schema.clone(), record_count, nonce };
        // If the first answer was lost, another client may have dropped the table and taken its name since.
        let tables = self.command(Command::Create(spec))?;
        let dropped = || Error::Partial(format!("table {name:?} was created, and has been dropped since"));
        let table = tables.into_iter().find(|table| table.0.spec.nonce == nonce).ok_or_else(dropped)?;
        self.await_touched_memory(started);
        Ok(table)
    }

    /// Opens the table called `name`.
    pub fn open_table(&mut self, name: &str) -> Result<Table> {
        find(self.tables()?, name)
    }

    /// All the tables, oldest first.
    pub fn tables(&mut self) -> Result<Vec<Table>> {
        self.command(Command::Describe).map_err(Error::harmless)
    }

    /// Drops a table and frees its memory. A table that is gone already is no error.
    pub fn drop_table(&mut self, table: &Table) -> Result<()> {
        self.command(Command::Drop(table.shape().table)).map(drop)
    }

    /// Whether any node has yet to back all of a new table with real memory.
    pub(crate) fn is_touching_memory(&mut self) -> bool {
        let map = self.description().map.clone();
        self.ask_each(map.active().map(|member| (map.members[member.index()].address, Request::Report)))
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

    /// The table with this id. One that another client opened may be news to this one.
    #[cold]
    pub(crate) fn live_table(&mut self, table: TableId) -> Result<Table> {
        if !self.is_live(table) {
            self.tables()?;
        }
        self.description()
            .table(table)
            .cloned()
            .map(Table)
            .ok_or_else(|| self.connection.driver().no_such_table(table))
    }
}

fn find(tables: Vec<Table>, name: &str) -> Result<Table> {
    tables.into_iter().find(|table| table.name() == name).ok_or_else(|| Error::NoSuchTable(name.into()))
}
