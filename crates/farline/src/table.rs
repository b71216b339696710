//! Handles on tables and records.

use crate::{Error, Field, FieldType, Result, Schema};
use farline_protocol::model::history::History;
use farline_protocol::model::table::{Place, Shape, TableEntry};
use std::marker::PhantomData;
use std::sync::Arc;

/// A table of fixed-size records with dense ids. Any client of the same cluster may use the handle, which can be
/// serialized for another process of the same build. It ends when the cluster is repaired.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Table(pub(crate) Arc<TableEntry>, pub(crate) History);

/// One record of one table. Get it from [`Table::record`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecordId(pub(crate) Place, pub(crate) History);

impl Table {
    /// Its name when this handle was made.
    pub fn name(&self) -> &str {
        &self.0.spec.name
    }

    /// The fields of its records.
    pub fn schema(&self) -> &Schema {
        &self.0.spec.schema
    }

    /// Ids run from 0 to one below this, unless the table has [grown](crate::Client::grow_table) since this handle was made.
    pub fn record_count(&self) -> u64 {
        self.shape().record_count
    }

    /// The size of a record.
    pub fn record_bytes(&self) -> usize {
        self.shape().record_bytes.into()
    }

    /// The memory that one copy of a record takes on a node.
    pub fn slot_bytes(&self) -> u64 {
        self.shape().slot_bytes()
    }

    /// Names record `id`. An id that is out of range is an error when it is used.
    #[inline]
    pub fn record(&self, id: u64) -> RecordId {
        RecordId(self.shape().fully_grown().place(id), self.1)
    }

    /// Names a record for each of `ids`.
    #[inline]
    pub(crate) fn each_record(&self, ids: impl Iterator<Item = u64>) -> impl Iterator<Item = RecordId> {
        // With its own copy of the shape, the loop works out only once what is the same for all.
        let (shape, history) = (self.shape().fully_grown(), self.1);
        ids.map(move |id| RecordId(shape.place(id), history))
    }

    /// The field called `name`, which must have type `T`. Any field is [`Untyped`](crate::Untyped).
    pub fn field<T: FieldType>(&self, name: &str) -> Result<Field<T>> {
        let table = self.name();
        let Some((spec, offset)) = self.schema().fields().find(|(spec, _)| spec.name == name) else {
            let names: Vec<_> = self.schema().fields().map(|(spec, _)| spec.name.as_str()).collect();
            return Err(Error::Invalid(format!(
                "table {table:?} has no field {name:?}, only {}",
                names.join(", ")
            )));
        };
        if !T::fits(spec.kind) {
            let asked = std::any::type_name::<T>().rsplit("::").next().unwrap_or_default().to_lowercase();
            return Err(Error::Invalid(format!(
                "field {name:?} of table {table:?} is {}, not {asked}",
                spec.kind
            )));
        }
        let (offset, bytes) = (offset as u16, spec.kind.bytes() as u16);
        Ok(Field {
            shape: self.shape().fully_grown(),
            history: self.1,
            offset,
            bytes,
            counter: spec.counter,
            is_bounded: self.schema().is_bounded(name),
            kind: spec.kind,
            seen_as: PhantomData,
        })
    }

    #[inline]
    #[doc(hidden)]
    pub fn shape(&self) -> Shape {
        self.0.shape
    }

    /// Where each bounded counter lies in the bytes of a record.
    pub(crate) fn bounded_ranges(&self) -> impl Iterator<Item = std::ops::Range<usize>> {
        self.schema().bounded_fields().map(|(spec, offset)| offset..offset + spec.kind.bytes())
    }

    pub(crate) fn out_of_range(&self, id: u64) -> Error {
        let (name, count) = (self.name(), self.record_count());
        Error::Invalid(format!("id {id} is out of range: table {name:?} has {count} records"))
    }

    /// How an error names the field at `offset`.
    pub(crate) fn describe_field(&self, offset: u16) -> String {
        let field = self.schema().fields().find(|&(_, start)| start == usize::from(offset));
        format!("field {:?} of table {:?}", field.map_or("", |(spec, _)| &spec.name), self.name())
    }
}
