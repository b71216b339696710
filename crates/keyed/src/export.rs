//! Exporting the keys that are present, and their records, from one committed state.

use crate::{BATCH_KEYS, KeyedTable};
use farline::{Client, Error, Fields, Result, Snapshot};
use std::io;

/// An export whose state is fixed, so that its size is known. Get it from [`KeyedTable::begin_export`].
#[derive(Debug)]
pub struct Export<'a> {
    table: &'a KeyedTable,
    snapshot: Snapshot,
    count: u64,
    next_id: u64,
}

impl KeyedTable {
    /// Fixes the state for an export. It takes a [snapshot](Client::snapshot), and updates go on meanwhile.
    pub fn begin_export(&self, client: &mut Client) -> Result<Export<'_>> {
        let snapshot = client.snapshot()?;
        let head = client.read_at(snapshot, [self.parts.head.record(0)])?;
        Ok(Export {
            table: self,
            snapshot,
            count: head.get(0, self.parts.count),
            next_id: head.get(0, self.parts.next_id),
        })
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
            let span = first..self.next_id.min(first + BATCH_KEYS as u64);
            let stored = client.read_fields(&parts.keys.all_fields(), at, span.clone())?;
            let (mut ids, mut keys, mut rows) = (Vec::new(), Vec::new(), Vec::new());
            for (index, id) in span.enumerate().filter(|&(index, _)| stored.get(index, parts.present) == 1) {
                ids.push(id);
                keys.extend_from_slice(stored.get(index, parts.key));
            }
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
}
