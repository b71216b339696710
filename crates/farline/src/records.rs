//! What a read returns.

use crate::{Field, FieldType, Snapshot};
use farline_protocol::client::{Fetched, Run};
use std::ops::Range;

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
        let run = self.0.run(index, 1);
        self.is_in_table_of(run, field) && run.find(field.range()).is_some()
    }

    /// One field of the record at `index`. It panics if the field belongs to another table, or was not read.
    #[inline(always)]
    pub fn get<T: FieldType>(&self, index: usize, field: Field<T>) -> T::Value<'_> {
        let run = self.0.run(index, 1);
        assert!(self.is_in_table_of(run, field), "record {index} is not in the table of this field");
        T::decode(&run.bytes[run.find(field.range()).expect("this field is not among those that were read")])
    }

    /// One field of every record, in order. It panics as [`get`](Self::get) would for any of them, and costs less.
    #[inline]
    pub fn values<T: FieldType>(&self, field: Field<T>) -> impl ExactSizeIterator<Item = T::Value<'_>> {
        let mut runs = self.0.runs(0..self.len());
        let (bytes, stride, range) = runs.next().map_or((&[][..], 1, 0..0), |run| {
            let is_of_table = self.is_in_table_of(run, field) && runs.next().is_none();
            assert!(is_of_table, "some record is not in the table of this field");
            (
                run.bytes,
                run.stride(),
                run.find(field.range()).expect("this field is not among those that were read"),
            )
        });
        bytes.chunks_exact(stride).map(move |record| T::decode(&record[range.clone()]))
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

    /// For the bindings: the whole records at `indexes`, one behind the other, in as few pieces as they lie in.
    #[doc(hidden)]
    #[inline]
    pub fn pieces(&self, indexes: Range<usize>) -> impl Iterator<Item = &[u8]> {
        self.0.runs(indexes).flat_map(|run| {
            let bytes = run.whole_bytes().expect("only some fields of these records were read");
            let [step, used] =
                if bytes == run.stride() { [run.bytes.len(); 2] } else { [run.stride(), bytes] };
            run.bytes.chunks(step).map(move |piece| &piece[..used])
        })
    }

    #[inline]
    fn is_in_table_of<T>(&self, run: Run, field: Field<T>) -> bool {
        run.table() == field.shape.table && self.0.snapshot().history == field.history
    }
}
