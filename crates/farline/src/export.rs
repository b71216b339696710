//! Exporting a table, or a part of it, from one committed state.

use crate::process::Process;
use crate::rpc::Rpc;
use crate::{Client, Error, Fields, Result, Snapshot, Table};
use farline_protocol::wire::message::ClientMetadata;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::Duration;

const EXPORTS_IN_FLIGHT: usize = 4;
/// About how much an export hands to its sink at a time.
const EXPORT_STEP_BYTES: usize = 1 << 20;

/// An export whose state is fixed, so that its size is known. Get it from [`Client::begin_export`].
#[derive(Debug)]
pub struct Export<'a> {
    client: &'a mut Client,
    fields: &'a Fields,
    snapshot: Snapshot,
    ids: Range<u64>,
    /// It says which records are left out as lost, if any are to be.
    description: Option<ClientMetadata>,
}

impl Export<'_> {
    /// Leaves out the records that a salvage has given up.
    #[must_use]
    pub fn surviving(self) -> Self {
        Export { description: Some(self.client.description().clone()), ..self }
    }

    /// How many rows it will hand over.
    pub fn row_count(&self) -> u64 {
        if self.description.is_some() {
            self.kept_ids().count() as u64
        } else {
            self.ids.end - self.ids.start
        }
    }

    fn kept_ids(&self) -> impl Iterator<Item = u64> + use<> {
        let (description, table) = (self.description.clone(), self.fields.table().clone());
        self.ids
            .clone()
            .filter(move |&id| !description.iter().any(|it| it.losses().is_lost(table.record(id).0)))
    }

    /// Hands `sink` the ids of each piece and their rows, in order. It fails as [`Client::export`] does.
    pub fn run(self, sink: impl FnMut(&[u64], &[u8]) -> io::Result<()>) -> Result<()> {
        self.client.check_not_lost(self.fields.table(), self.kept_ids())?;
        self.client.export_ids(self.fields, self.snapshot, self.kept_ids(), sink)
    }
}

impl Client {
    /// Hands `sink` the whole table from one committed state, in order and in pieces: the first id of
    /// each, and its records. Updates go on meanwhile.
    ///
    /// It fails with [`Error::SnapshotTooOld`] if, before it is done, the records that change on one
    /// node outgrow that node's room for pinned versions, and with [`Error::Lost`] if any record is.
    pub fn export(
        &mut self,
        table: &Table,
        mut sink: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> Result<()> {
        self.begin_export(&table.all_fields(), None)?.run(|ids, rows| sink(ids[0], rows))
    }

    /// As [`export`](Self::export), for a range of `ids`. `sink` is handed rows of these `fields`.
    pub fn export_fields(
        &mut self,
        fields: &Fields,
        ids: Range<u64>,
        mut sink: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> Result<()> {
        self.begin_export(fields, Some(ids))?.run(|ids, rows| sink(ids[0], rows))
    }

    /// As [`export`](Self::export), but it leaves out the records that a salvage has given
    /// up. So `sink` is handed the ids of each piece, and their records.
    pub fn export_surviving(
        &mut self,
        table: &Table,
        sink: impl FnMut(&[u64], &[u8]) -> io::Result<()>,
    ) -> Result<()> {
        self.begin_export(&table.all_fields(), None)?.surviving().run(sink)
    }

    /// Fixes the state for an export of some `fields`, and of a range of `ids` or else of all that the table has by then.
    pub fn begin_export<'a>(&'a mut self, fields: &'a Fields, ids: Option<Range<u64>>) -> Result<Export<'a>> {
        let mut client = self.in_one_call();
        let table = fields.table();
        ids.iter().try_for_each(|ids| client.check_range(table, ids))?;
        let snapshot = client.pin(Some(table))?;
        // In this order, no record of that state is left out.
        let ids = match ids {
            Some(ids) => ids,
            None => 0..client.reopen_table(table)?.record_count(),
        };
        drop(client);
        Ok(Export { client: self, fields, snapshot, ids, description: None })
    }

    fn export_ids(
        &mut self,
        fields: &Fields,
        snapshot: Snapshot,
        ids: impl Iterator<Item = u64>,
        mut sink: impl FnMut(&[u64], &[u8]) -> io::Result<()>,
    ) -> Result<()> {
        let (mut ids, step_records) = (ids.peekable(), EXPORT_STEP_BYTES / fields.row_bytes().max(64));
        let (mut in_flight, mut piece, mut result) = (VecDeque::new(), Vec::new(), Ok(()));
        let process = Process::this();
        loop {
            while result.is_ok() && in_flight.len() < EXPORTS_IN_FLIGHT && ids.peek().is_some() {
                let (token, step) = (self.awaited_token(), Vec::from_iter(ids.by_ref().take(step_records)));
                result = self.start_read_of_fields(token, fields, Some(snapshot), step.iter().copied());
                in_flight.extend(result.is_ok().then_some((token, step)));
            }
            let Some((token, step)) = in_flight.pop_front() else { return result };
            let (deadline, mut records) = (self.call_deadline(), self.await_read(token));
            // A read gives up after a while, and that while may have passed in the sink.
            let has_given_up = matches!(records, Err(Error::SnapshotTooOld | Error::TimedOut(_)));
            if has_given_up && result.is_ok() && self.connection.time_until(deadline) > self.timeout() / 2 {
                records = self.in_time_left(deadline, Duration::ZERO, |client| {
                    let token = client.awaited_token();
                    client.start_read_of_fields(token, fields, Some(snapshot), step.iter().copied())?;
                    client.await_read(token)
                });
            }
            result = result.and(records).and_then(|records| {
                piece.clear();
                fields.append_rows(&records, 0..records.len(), &mut piece)?;
                Ok(sink(&step, &piece)?)
            });
            if let Err(forked) = process.refuse_child() {
                return result.and(Err(forked));
            }
        }
    }
}
