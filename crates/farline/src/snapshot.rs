//! Several reads from one committed state.

use crate::rpc::Rpc;
use crate::{Client, Error, RecordId, Records, Result, Table};
use farline_protocol::model::metadata::Pin;
use farline_protocol::model::table::Place;
use farline_protocol::wire::message::{Command, Request, Response};

/// One committed state, which any client of the cluster can read for as long as the nodes keep it.
///
/// It holds nothing and blocks nobody, so it needs no closing. Once it has grown too old, or the map
/// has changed, a read gives either the right records or [`Error::SnapshotTooOld`], never a mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Snapshot(pub(crate) farline_protocol::wire::snapshot::Snapshot);

impl Client {
    /// The latest committed state, pinned. It costs about as much as one update.
    ///
    /// It lasts until the records changed since then fill a node's room for snapshots. Each counts
    /// once, and once more after each later snapshot of its table, by any client. Exports, reads and transactions do not add to that.
    /// [`Records::snapshot`] is free, and shorter-lived.
    pub fn snapshot(&mut self) -> Result<Snapshot> {
        self.keep(Pin::ALL.lasting())
    }

    /// As [`snapshot`](Self::snapshot), but only `table` is pinned, so changes to other tables
    /// do not use the room up.
    pub fn snapshot_of(&mut self, table: &Table) -> Result<Snapshot> {
        let mut client = self.in_one_call();
        client.known_table(table)?;
        client.keep(Pin::Table(table.shape().table).lasting())
    }

    /// A state of `table`, or else of all, for the length of one call. It uses up no snapshot.
    pub(crate) fn pin(&mut self, table: Option<&Table>) -> Result<Snapshot> {
        let mut client = self.in_one_call();
        let Some(table) = table else { return client.keep(Pin::ALL) };
        client.known_table(table)?;
        client.keep(Pin::Table(table.shape().table))
    }

    /// For keyed tables: the same for a few `tables` that were created together.
    #[doc(hidden)]
    pub fn pin_together(&mut self, tables: [&Table; 3]) -> Result<Snapshot> {
        let mut client = self.in_one_call();
        tables.iter().try_for_each(|table| client.known_table(table).map(drop))?;
        let [one, two, three] = tables.map(|table| table.shape().table);
        client.keep(Pin::run(one.min(two).min(three), one.max(two).max(three)))
    }

    /// Reads records of any tables from the state of `snapshot`.
    pub fn read_at(
        &mut self,
        snapshot: Snapshot,
        records: impl IntoIterator<Item = RecordId>,
    ) -> Result<Records> {
        let token = self.awaited_token();
        self.start_read(token, Some(snapshot), records)?;
        self.await_read(token)
    }

    /// Comes before a read at a snapshot, which is too old for a table whose restore has ended since.
    pub(crate) fn learn_of_restores(&mut self, places: &[Place]) -> Result<()> {
        let runs = places.chunk_by(|one, next| one.table() == next.table());
        if runs.filter_map(|run| self.description().table(run[0].table())).any(|it| it.may_be_unfinished()) {
            self.refresh_description()?;
        }
        Ok(())
    }

    fn keep(&mut self, keep: Pin) -> Result<Snapshot> {
        match self.ask(None, &Request::Command(Command::Pin(keep))).map_err(Error::harmless)? {
            Response::Pinned(snapshot) => Ok(Snapshot(snapshot)),
            other => Err(Error::unexpected(other)),
        }
    }
}
