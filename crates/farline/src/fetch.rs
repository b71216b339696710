//! Fetch-and-add, and the receipts on which it leaves the values before.

use crate::{Client, Field, Number, Result, Untyped, Update};
use farline_protocol::model::bounded;
use std::marker::PhantomData;
use std::sync::{Arc, Mutex, PoisonError};

/// Where [`Update::fetch_add`] leaves what the counter held just before its addition.
///
/// It is blank until the update is reported as committed. Clones of an update share its receipts, which are blank again
/// whenever one of them is submitted.
#[derive(Clone, Debug)]
#[must_use = "to add without fetching costs less"]
pub struct Receipt<T> {
    pub(crate) inner: bounded::Receipt,
    bytes: usize,
    seen_as: PhantomData<T>,
}

impl<T> Receipt<T> {
    pub(crate) fn blank(field: Field<T>) -> Receipt<T> {
        Receipt { inner: bounded::Receipt::first_of(1), bytes: field.bytes.into(), seen_as: PhantomData }
    }
}

impl<T: Number> Receipt<T> {
    /// The value, if the update has committed.
    #[inline]
    pub fn get(&self) -> Option<T> {
        self.inner.get().map(|word| T::decode(&word.to_le_bytes()[..self.bytes]))
    }
}

impl Receipt<Untyped> {
    /// For the bindings: one of the same size that stays blank.
    #[doc(hidden)]
    pub fn blank_twin(&self) -> Self {
        Receipt { inner: bounded::Receipt::first_of(1), ..*self }
    }

    /// The size of the value.
    pub fn value_bytes(&self) -> usize {
        self.bytes
    }

    /// The value as it lay in the record, if the update has committed.
    pub fn bytes(&self) -> Option<impl Iterator<Item = u8> + use<>> {
        self.inner.get().map(|word| word.to_le_bytes().into_iter().take(self.bytes))
    }
}

/// The receipts of [`Updates::fetch_add`](crate::Updates::fetch_add): one for each row, or with lengths for each item.
///
/// They are those of the last time that the updates were submitted.
#[derive(Clone, Debug)]
#[must_use = "to add without fetching costs less"]
pub struct Receipts<T> {
    pub(crate) latest: Latest,
    pub(crate) bytes: usize,
    pub(crate) seen_as: PhantomData<T>,
}

/// The first receipt of a column.
#[derive(Clone, Debug, Default)]
pub(crate) struct Latest(Arc<Mutex<Option<bounded::Receipt>>>);

impl Latest {
    /// Puts so many blank ones in place of the earlier ones, and returns the first.
    pub fn renew(&self, count: usize) -> bounded::Receipt {
        self.0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .insert(bounded::Receipt::first_of(count))
            .clone()
    }
}

impl<T> Receipts<T> {
    /// That of one item, if so many have been submitted.
    #[inline]
    pub fn of(&self, item: usize) -> Option<Receipt<T>> {
        let inner = self.latest.0.lock().unwrap_or_else(PoisonError::into_inner).as_ref()?.sibling(item)?;
        Some(Receipt { inner, bytes: self.bytes, seen_as: PhantomData })
    }
}

impl<T: Number> Receipts<T> {
    /// The value of one item, if its update has committed.
    #[inline]
    pub fn get(&self, item: usize) -> Option<T> {
        self.of(item)?.get()
    }
}

impl Update {
    /// For a call that may end before the engine has the update. Its receipts must not speak of an earlier call.
    #[doc(hidden)]
    #[cold]
    pub fn blank_receipts(&self) {
        self.receipts.iter().for_each(|receipt| receipt.set(None));
    }
}

impl Client {
    /// Adds to a bounded counter of record `id`, and returns what it held just before.
    ///
    /// To learn that even after [`Error::Unknown`](crate::Error::Unknown), use [`Update::fetch_add`].
    pub fn fetch_add<T: Number>(&mut self, id: u64, field: Field<T>, amount: T) -> Result<T> {
        let mut update = Update::new();
        let receipt = update.fetch_add(id, field, amount);
        self.update(update).map(|_| receipt.get().expect("an update with no condition is not refused"))
    }
}
