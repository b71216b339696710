//! Loading and exporting whole tables.

use crate::overwriting::Overwriting;
use crate::process::Process;
use crate::rpc::Rpc;
use crate::{Client, Error, Fields, Handover, Result, Snapshot, Table};
use farline_protocol::client::Token;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

/// About how much one update of a load carries.
const LOAD_STEP_BYTES: usize = 128 << 10;
const LOADS_IN_FLIGHT: usize = 4;
const EXPORTS_IN_FLIGHT: usize = 4;
/// About how much an export hands to its sink at a time.
const EXPORT_STEP_BYTES: usize = 1 << 20;

impl Client {
    /// Overwrites consecutive records from `first_id` on with `bytes`, which holds them whole.
    ///
    /// Each record changes as one step, but the load as a whole does not. If it stops after a part of
    /// it may have happened, the error is [`Error::Partial`], and loading again does no harm. A long pause
    /// stops it, as it does one update: see [`Error::Paused`].
    pub fn load(&mut self, table: &Table, first_id: u64, bytes: &[u8]) -> Result<()> {
        let work = self.take_on();
        self.load_part(work.handover(), table, first_id, bytes)
    }

    /// As [`load`](Self::load), for a part of a longer load. A long pause at any time since `handover` stops it.
    pub fn load_part(
        &mut self,
        handover: Handover,
        table: &Table,
        first_id: u64,
        bytes: &[u8],
    ) -> Result<()> {
        let (name, record_bytes) = (table.name(), table.record_bytes());
        let count = (bytes.len() / record_bytes) as u64;
        if !bytes.len().is_multiple_of(record_bytes) {
            let length = bytes.len();
            return Err(Error::Invalid(format!(
                "{length} bytes are not whole records of table {name:?}, which take {record_bytes} each"
            )));
        }
        if first_id.checked_add(count).is_none_or(|end| end > table.record_count()) {
            let limit = table.record_count();
            return Err(Error::Invalid(format!(
                "{count} records from id {first_id} are out of range: table {name:?} has {limit}"
            )));
        }
        self.load_checked(handover, table, (first_id..table.record_count()).zip(bytes.chunks(record_bytes)))
    }

    /// As [`load`](Self::load), for records with any ids. It goes through them twice, first to check them.
    /// Of several records with one id, the last is kept.
    pub fn load_scattered<'a>(
        &mut self,
        table: &Table,
        records: impl IntoIterator<Item = (u64, &'a [u8]), IntoIter: Clone>,
    ) -> Result<()> {
        let work = self.take_on();
        let (records, record_bytes) = (records.into_iter(), table.record_bytes());
        for (id, record) in records.clone() {
            if id >= table.record_count() {
                return Err(table.out_of_range(id));
            }
            if record.len() != record_bytes {
                let (name, length) = (table.name(), record.len());
                return Err(Error::Invalid(format!(
                    "record {id} has {length} bytes, and those of table {name:?} take {record_bytes}"
                )));
            }
        }
        self.load_checked(work.handover(), table, records)
    }

    fn load_checked<'a>(
        &mut self,
        handover: Handover,
        table: &Table,
        records: impl Iterator<Item = (u64, &'a [u8])> + Clone,
    ) -> Result<()> {
        self.check_not_lost(table, records.clone().map(|(id, _)| id))?;
        let step_records =
            LOAD_STEP_BYTES / (table.record_bytes() + 8 * table.bounded_ranges().count()).max(64);
        let may_repeat = !records.clone().is_sorted_by(|one, next| one.0 < next.0);
        let (mut is_in_doubt, mut step) = (false, Overwriting::default());
        let mut records = records.peekable();
        let (mut in_flight, mut loaded, mut failure) = (VecDeque::<(Token, Vec<u64>)>::new(), false, None);
        loop {
            while failure.is_none() && in_flight.len() < LOADS_IN_FLIGHT && records.peek().is_some() {
                // Updates in flight together take effect in any order, so none may have an id of another.
                let mut ids = Vec::new();
                if may_repeat {
                    ids.extend(records.clone().take(step_records).map(|(id, _)| id));
                    ids.sort_unstable();
                }
                if in_flight.iter().any(|(_, earlier)| ids.iter().any(|id| earlier.binary_search(id).is_ok()))
                {
                    break;
                }
                let (token, update) =
                    (self.awaited_token(), step.fill(table, records.by_ref().take(step_records)));
                match self.start_filled(token, handover, update) {
                    Ok(()) => in_flight.push_back((token, ids)),
                    Err(error) => failure = Some(error),
                }
            }
            let Some((token, _)) = in_flight.pop_front() else { break };
            let result = self.await_update(token);
            is_in_doubt |= matches!(result, Err(Error::Unknown { .. }));
            loaded |= result.as_ref().err().is_none_or(Error::may_have_happened);
            failure = failure.or(result.err());
        }
        if is_in_doubt {
            // The caller has no way to ask about a step, so none may land over what comes next.
            self.connection.settle_unknown_updates();
        }
        failure.map_or(Ok(()), |error| Err(if loaded { error.into_partial() } else { error }))
    }

    /// Hands `sink` the whole table from one committed state, in order and in pieces: the first id of
    /// each, and its records. Updates go on meanwhile.
    ///
    /// It fails with [`Error::SnapshotTooOld`] if, before it is done, the records that change on one
    /// node outgrow that node's room for pinned versions, and with [`Error::Lost`] if any record is.
    pub fn export(&mut self, table: &Table, sink: impl FnMut(u64, &[u8]) -> io::Result<()>) -> Result<()> {
        self.export_fields(&table.all_fields(), 0..table.record_count(), sink)
    }

    /// As [`export`](Self::export), for a range of `ids`. `sink` is handed rows of these `fields`.
    pub fn export_fields(
        &mut self,
        fields: &Fields,
        ids: Range<u64>,
        mut sink: impl FnMut(u64, &[u8]) -> io::Result<()>,
    ) -> Result<()> {
        fields.table().check_range(&ids)?;
        let snapshot = self.pin(Some(fields.table()))?;
        self.check_not_lost(fields.table(), ids.clone())?;
        self.export_ids(fields, snapshot, ids, |ids, rows| sink(ids[0], rows))
    }

    /// As [`export`](Self::export), but it leaves out the records that a salvage has given
    /// up. So `sink` is handed the ids of each piece, and their records.
    pub fn export_surviving(
        &mut self,
        table: &Table,
        sink: impl FnMut(&[u64], &[u8]) -> io::Result<()>,
    ) -> Result<()> {
        self.export_surviving_fields(&table.all_fields(), 0..table.record_count(), sink)
    }

    /// The same, for some `fields` and a range of `ids`.
    pub fn export_surviving_fields(
        &mut self,
        fields: &Fields,
        ids: Range<u64>,
        sink: impl FnMut(&[u64], &[u8]) -> io::Result<()>,
    ) -> Result<()> {
        let table = fields.table();
        table.check_range(&ids)?;
        let snapshot = self.pin(Some(table))?;
        let (description, shape) = (self.description().clone(), table.shape());
        let ids = ids.filter(|&id| !description.losses().is_lost(shape.place(id)));
        self.export_ids(fields, snapshot, ids, sink)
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
            let (awaited_since, mut records) = (Instant::now(), self.await_read(token));
            // A read gives up after a while, and that while may have passed in the sink.
            let has_given_up = matches!(records, Err(Error::SnapshotTooOld | Error::TimedOut(_)));
            if has_given_up && result.is_ok() && awaited_since.elapsed() < self.connection.options.timeout / 2
            {
                records = self.in_time_left(awaited_since, Duration::ZERO, |client| {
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
