//! Reading only some fields of a table's records, and ranges of ids.

use crate::intake::check_read_words;
use crate::{Client, Error, Field, RecordId, Records, Result, Schema, Snapshot, Table, Untyped};
use farline_protocol::client::{Selection, Token};
use std::ops::Range;

/// Some fields of one table, for reads that fetch no others. Get it from [`Table::select`] or [`Table::all_fields`], and keep it.
///
/// Their values for one record make a *row*, which is laid out as a record with just these fields would be.
#[derive(Clone, Debug)]
pub struct Fields {
    table: Table,
    schema: Schema,
    row_bytes: usize,
    /// Each with its offset in a row. There are none if a row is the whole record.
    pub(crate) parts: Vec<(Field<Untyped>, usize)>,
    selection: Option<Selection>,
}

impl Table {
    /// The fields with these names, in this order.
    pub fn select(&self, names: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Fields> {
        let (mut schema, mut fields) = (Schema::new(), Vec::<Field<Untyped>>::new());
        for name in names {
            let (name, field) = (name.as_ref(), self.field::<Untyped>(name.as_ref())?);
            if fields.iter().any(|earlier| earlier.offset == field.offset) {
                return Err(Error::Invalid(format!(
                    "{} is selected twice",
                    self.describe_field(field.offset)
                )));
            }
            schema = schema.with_any(
                crate::FieldSpec { name: name.into(), kind: field.kind, counter: field.counter },
                field.is_bounded,
            );
            fields.push(field);
        }
        if schema == *self.schema() {
            return Ok(self.all_fields());
        }
        let selection = Selection::of(self.shape(), fields.iter().map(|field| field.range()))
            .ok_or_else(|| Error::Invalid(format!("no field of table {:?} is selected", self.name())))?;
        let parts = fields.into_iter().zip(schema.fields().map(|(_, offset)| offset)).collect();
        Ok(Fields {
            table: self.clone(),
            row_bytes: schema.record_bytes(),
            schema,
            parts,
            selection: Some(selection),
        })
    }

    /// All its fields, so that a row is the whole record.
    pub fn all_fields(&self) -> Fields {
        let (schema, row_bytes) = (self.schema().clone(), self.record_bytes());
        Fields { table: self.clone(), schema, row_bytes, parts: Vec::new(), selection: None }
    }

    /// A range that is too long for one read is refused before its ids are listed.
    fn records(&self, ids: impl Iterator<Item = u64>) -> Result<impl Iterator<Item = RecordId>> {
        check_read_words(ids.size_hint().0.saturating_mul(self.record_bytes().div_ceil(8)))?;
        Ok(self.each_record(ids))
    }
}

impl Fields {
    /// The table that they are of.
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// The layout of a row.
    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// The size of a row, padding included.
    pub fn row_bytes(&self) -> usize {
        self.row_bytes
    }

    /// Appends to `rows` those of the `records` at `indexes`. It fails if one is of another table, or was read without these fields.
    pub fn append_rows(&self, records: &Records, indexes: Range<usize>, rows: &mut Vec<u8>) -> Result<()> {
        rows.reserve(indexes.len() * self.row_bytes);
        let mut index = indexes.start;
        for run in records.0.runs(indexes) {
            let lacking = || Error::Invalid(format!("record {index} was not read with these fields"));
            if run.table() != self.table.shape().table || records.0.snapshot().history != self.table.1 {
                return Err(lacking());
            }
            let whole = self.parts.is_empty().then_some((0..self.row_bytes, 0));
            let parts = self.parts.iter().map(|(field, offset)| (field.range(), *offset)).chain(whole);
            let parts = parts.map(|(bytes, offset)| Some((run.find(bytes)?, offset)));
            let parts = parts.collect::<Option<Vec<_>>>().ok_or_else(lacking)?;
            let (start, count) = (rows.len(), run.bytes.len() / run.stride());
            if parts == [(0..run.stride(), 0)] && self.row_bytes == run.stride() {
                rows.extend_from_slice(run.bytes);
            } else {
                rows.resize(start + count * self.row_bytes, 0);
                for (record, row) in
                    run.bytes.chunks(run.stride()).zip(rows[start..].chunks_mut(self.row_bytes))
                {
                    for (bytes, offset) in &parts {
                        row[*offset..][..bytes.len()].copy_from_slice(&record[bytes.clone()]);
                    }
                }
            }
            index += count;
        }
        Ok(())
    }
}

impl Client {
    /// Reads consecutive records of one table from one committed state.
    pub fn read_range(&mut self, table: &Table, ids: Range<u64>) -> Result<Records> {
        self.check_range(table, &ids)?;
        self.read_set(table.records(ids)?)
    }

    /// Reads some `fields` of records, from the state of a snapshot or else from the latest. `ids` may be a range.
    pub fn read_fields(
        &mut self,
        fields: &Fields,
        at: Option<Snapshot>,
        ids: impl IntoIterator<Item = u64>,
    ) -> Result<Records> {
        let token = self.awaited_token();
        self.start_read_of_fields(token, fields, at, ids)?;
        self.await_read(token)
    }

    /// Queues such a read. Unless this fails, one [`Completion`](crate::Completion) with `tag` will follow.
    pub fn submit_read_fields(
        &mut self,
        tag: u64,
        fields: &Fields,
        at: Option<Snapshot>,
        ids: impl IntoIterator<Item = u64>,
    ) -> Result<()> {
        let token = self.token(tag)?;
        self.start_read_of_fields(token, fields, at, ids).map(|()| self.untaken += 1)
    }

    pub(crate) fn start_read_of_fields(
        &mut self,
        token: Token,
        fields: &Fields,
        at: Option<Snapshot>,
        ids: impl IntoIterator<Item = u64>,
    ) -> Result<()> {
        self.start_read_of(token, at, fields.selection.as_ref(), fields.table.records(ids.into_iter())?)
    }
}
