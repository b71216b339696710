//! What a read returns.

use crate::{Field, FieldType, Snapshot};
use farline_protocol::client::Fetched;

/// Records from one committed state, in the order they were asked for.
///
/// The methods panic if `index` is not below [`len`](Self::len).
#[derive(Clone, Debug)]
pub struct Records(pub(crate) Fetched);

impl Records {
    /// How many there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The state that they are from, for further reads that depend on these.
    ///
    /// It costs nothing, and under full load lasts a few tenths of a second. For longer work, use
    /// [`Client::snapshot`](crate::Client::snapshot).
    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.0.snapshot())
    }

    /// Whether the record at `index` is in the table of `field`, and was read with that field.
    #[inline]
    pub fn has_field<T>(&self, index: usize, field: Field<T>) -> bool {
        self.is_in_table_of(index, field) && self.0.field(index, field.range()).is_some()
    }

    /// One field of the record at `index`. It panics if the field belongs to another table, or was not read.
    #[inline]
    pub fn get<T: FieldType>(&self, index: usize, field: Field<T>) -> T::Value<'_> {
        assert!(self.is_in_table_of(index, field), "record {index} is not in the table of this field");
        T::decode(self.0.field(index, field.range()).expect("this field is not among those that were read"))
    }

    /// Whether all of the record at `index` was read, and not only [some fields](crate::Fields).
    pub fn is_whole(&self, index: usize) -> bool {
        self.0.is_whole(index)
    }

    /// The whole record at `index`. It panics if only some fields were read.
    #[inline]
    pub fn bytes(&self, index: usize) -> &[u8] {
        self.0.bytes(index)
    }

    /// The same, padded with zeros to a multiple of 8 bytes.
    #[inline]
    pub fn words(&self, index: usize) -> &[u64] {
        self.0.words(index)
    }

    #[inline]
    fn is_in_table_of<T>(&self, index: usize, field: Field<T>) -> bool {
        self.0.table(index) == field.shape.table && self.0.snapshot().history == field.history
    }
}
