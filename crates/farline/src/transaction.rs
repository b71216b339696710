//! A closure that reads, decides, and is run again until what it read still holds.

use crate::{
    Client, Comparison, Error, Field, FieldType, Number, Outcome, RecordId, Records, Result, Update,
};
use std::time::{Duration, Instant};

/// What the closure of [`Client::transact`] works with.
///
/// Reads show one committed state, without the transaction's own changes.
#[derive(Debug)]
pub struct Transaction<'a> {
    client: &'a mut Client,
    ids: Vec<RecordId>,
    records: Option<Records>,
    update: Update,
    changes: bool,
    overtaken: bool,
}

impl Client {
    /// Runs `body`, and commits its changes on condition that every field it read is still the same.
    /// Otherwise it runs `body` again, until the deadline. An error from `body` changes nothing.
    pub fn transact<T>(&mut self, mut body: impl FnMut(&mut Transaction) -> Result<T>) -> Result<T> {
        let started = Instant::now();
        for losses in 0.. {
            let mut transaction = Transaction {
                client: self,
                ids: Vec::new(),
                records: None,
                update: Update::new(),
                changes: false,
                overtaken: false,
            };
            let result = body(&mut transaction);
            let Transaction { update, changes, overtaken, .. } = transaction;
            if !overtaken && (result.is_err() || !changes || self.update(update)? == Outcome::Committed) {
                return result;
            }
            if started.elapsed() >= self.connection.options.timeout {
                break;
            }
            std::thread::sleep(Duration::from_micros(fastrand::u64(0..50 << losses.min(8))));
        }
        Err(Error::TimedOut("other updates kept changing what the transaction read".into()))
    }
}

impl Transaction<'_> {
    /// Reads `field` of record `id`. The transaction commits only if it still has this value.
    pub fn get<T: FieldType>(&mut self, id: u64, field: Field<T>) -> Result<T::Value<'_>> {
        let index = self.fetch(RecordId(field.shape.place(id)))?;
        let records = self.records.as_ref().expect("a record has just been fetched");
        // Compared as bytes, so that a float that is not a number equals itself.
        let plain = Field { counter: false, ..field.raw() };
        self.update.require(id, plain, Comparison::Equal, records.get(index, plain));
        Ok(records.get(index, field))
    }

    /// Overwrites `field` of record `id` when the transaction commits.
    pub fn set<T: FieldType>(&mut self, id: u64, field: Field<T>, value: T::Value<'_>) {
        self.update.set(id, field, value);
        self.changes = true;
    }

    /// Adds to `field` of record `id` when the transaction commits.
    pub fn add<T: Number>(&mut self, id: u64, field: Field<T>, amount: T) {
        self.update.add(id, field, amount);
        self.changes = true;
    }

    /// Reads the new record together with all the earlier ones, so that the closure never sees a mix.
    fn fetch(&mut self, record: RecordId) -> Result<usize> {
        if let Some(index) = self.ids.iter().position(|&id| id == record) {
            return Ok(index);
        }
        let records = self.client.read_set(self.ids.iter().copied().chain([record]))?;
        if self
            .records
            .as_ref()
            .is_some_and(|old| (0..old.len()).any(|index| old.bytes(index) != records.bytes(index)))
        {
            self.overtaken = true;
            return Err(Error::TimedOut("the transaction was overtaken".into()));
        }
        self.ids.push(record);
        self.records = Some(records);
        Ok(self.ids.len() - 1)
    }
}
