//! Exporting the keys that are present, and their records, from one committed state.

use crate::{BATCH_KEYS, KeyedTable};
use farline::rpc::Rpc;
use farline::{Client, Error, Fields, Result, Snapshot, Table};
use std::io;

/// An export whose state is fixed, so that its size is known. Get it from [`KeyedTable::begin_export`].
#[derive(Debug)]
pub struct Export<'a> {
    table: &'a KeyedTable,
    snapshot: Snapshot,
    count: u64,
    next_id: u64,
    /// Whether it leaves out the [lost ids](KeyedTable::lost_ids).
    is_of_survivors: bool,
}

impl KeyedTable {
    /// Fixes the state for an export. Updates go on meanwhile.
    pub fn begin_export(&self, client: &mut Client) -> Result<Export<'_>> {
        let snapshot = self.pin(client)?;
        let head = client.read_at(snapshot, [self.parts.head.record(0)])?;
        let (count, next_id) = (head.get(0, self.parts.count), head.get(0, self.parts.next_id));
        Ok(Export { table: self, snapshot, count, next_id, is_of_survivors: false })
    }

    /// The same for the keys that a salvage has left with their records. It needs neither the head nor the index.
    #[doc(hidden)]
    pub fn begin_export_of_survivors(&self, client: &mut Client) -> Result<Export<'_>> {
        let snapshot = self.pin(client)?;
        let next_id = client.reopen_table(&self.parts.keys)?.record_count();
        let mut export = Export { table: self, snapshot, count: 0, next_id, is_of_survivors: true };
        for first in (0..next_id).step_by(BATCH_KEYS) {
            export.count += export.present_from(client, first)?.0.len() as u64;
        }
        Ok(export)
    }

    /// The ids whose keys or records a salvage has given up, in rising order.
    #[doc(hidden)]
    pub fn lost_ids(&self, client: &mut Client) -> Result<impl Iterator<Item = u64> + use<>> {
        let [records, keys] = [&self.parts.records, &self.parts.keys].map(|part| client.lost_ids(part));
        let (mut records, mut keys) = (records?.peekable(), keys?.peekable());
        Ok(std::iter::from_fn(move || {
            let least = *records.peek().into_iter().chain(keys.peek()).min()?;
            records.next_if_eq(&least).or(keys.next_if_eq(&least))
        }))
    }

    fn pin(&self, client: &mut Client) -> Result<Snapshot> {
        client.pin_together([&self.parts.head, &self.parts.records, &self.parts.keys])
    }
}

impl Export<'_> {
    /// How many keys it will hand over.
    pub fn key_count(&self) -> u64 {
        self.count
    }

    /// Hands `sink` pieces in the order of their ids: those ids, their [`Packed`](crate::Packed) keys, and rows of these
    /// `fields` of their [records](KeyedTable::records).
    pub fn run(
        self,
        client: &mut Client,
        fields: &Fields,
        mut sink: impl FnMut(&[u64], &[u8], &[u8]) -> io::Result<()>,
    ) -> Result<()> {
        let (parts, at, mut count) = (&self.table.parts, Some(self.snapshot), 0);
        if fields.table().record(0) != parts.records.record(0) {
            return Err(Error::Invalid(format!(
                "these fields are not of keyed table {:?}",
                self.table.name()
            )));
        }
        for first in (0..self.next_id).step_by(BATCH_KEYS) {
            let ((ids, keys), mut rows) = (self.present_from(client, first)?, Vec::new());
            count += ids.len() as u64;
            if !ids.is_empty() && count <= self.count {
                let records = client.read_fields(fields, at, ids.iter().copied())?;
                fields.append_rows(&records, 0..ids.len(), &mut rows)?;
                sink(&ids, &keys, &rows)?;
            }
        }
        if count != self.count {
            let (name, counted) = (self.table.name(), self.count);
            return Err(Error::Invalid(format!(
                "the parts of keyed table {name:?} do not agree: it counts {counted} keys, but has {count}"
            )));
        }
        Ok(())
    }

    /// The ids and the keys that are present in the batch of ids that begins with `first`.
    fn present_from(&self, client: &mut Client, first: u64) -> Result<(Vec<u64>, Vec<u8>)> {
        let (parts, mut span) = (&self.table.parts, Vec::from_iter((first..self.next_id).take(BATCH_KEYS)));
        if self.is_of_survivors {
            let losses = client.description().losses();
            let is_lost = |part: &Table, id| losses.is_lost(part.shape().fully_grown().place(id));
            span.retain(|&id| !is_lost(&parts.keys, id) && !is_lost(&parts.records, id));
        }
        let (mut ids, mut keys) = (Vec::new(), Vec::new());
        if !span.is_empty() {
            let stored =
                client.read_fields(&parts.keys.all_fields(), Some(self.snapshot), span.iter().copied())?;
            for (index, &id) in
                span.iter().enumerate().filter(|&(index, _)| stored.get(index, parts.present) == 1)
            {
                ids.push(id);
                keys.extend_from_slice(stored.get(index, parts.key));
            }
        }
        Ok((ids, keys))
    }
}
