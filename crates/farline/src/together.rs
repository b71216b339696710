//! For keyed tables: changes to several tables, which happen in one step or not at all.

use crate::rpc::Rpc;
use crate::{Client, Result, Table};
use farline_protocol::model::table::TableSpec;
use farline_protocol::wire::message::Command;

impl AsRef<TableSpec> for Table {
    fn as_ref(&self) -> &TableSpec {
        &self.0.spec
    }
}

impl Client {
    /// As [`create_table`](Self::create_table). It returns all the tables that there are afterwards.
    #[doc(hidden)]
    pub fn create_together(&mut self, specs: Vec<TableSpec>) -> Result<Vec<Table>> {
        self.take_memory(Command::CreateAll(specs))
    }

    /// As [`grow_table`](Self::grow_table). It returns all the tables that there are afterwards.
    #[doc(hidden)]
    pub fn grow_together(&mut self, sizes: &[(&Table, u64)]) -> Result<Vec<Table>> {
        let sizes = sizes.iter().map(|&(table, count)| Ok((self.id_of(table)?, count)));
        self.take_memory(Command::GrowAll(sizes.collect::<Result<_>>()?))
    }

    fn take_memory(&mut self, command: Command) -> Result<Vec<Table>> {
        let mut client = self.begin_call();
        let tables = client.command(command)?;
        client.await_touched_memory();
        Ok(tables)
    }
}
