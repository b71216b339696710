//! The operations that a worker has started since its last poll. They go to the client together, as columns.
//!
//! An update must wait here in any case, until its entry in the intent log has been saved. The client would send it by
//! itself if the worker were kept from polling.

use std::collections::VecDeque;
use std::ops::Range;

use farline::{Client, Column, Completion, Error, Receipt, Result, Updates};

use crate::record::{Change, RecordTable};
use crate::tables::Receipts;

/// What goes with a change.
pub struct HeldUpdate {
    pub tag: u64,
    /// The id of its receipt, and what it adds to that.
    pub receipt: u64,
    pub bit: u64,
    /// How often its writes are sent. That is once, unless a fault is planted.
    pub copies: usize,
}

#[derive(Default)]
pub struct Held {
    /// Each one's tag, and where it is in `ids`.
    reads: Vec<(u64, Range<usize>)>,
    ids: Vec<u64>,
    /// The records whose locks are to be taken beside those.
    pub reserved: Vec<u64>,
    changes: Vec<Change>,
    updates: Vec<HeldUpdate>,
    /// By tag: where each update that has gone to the client will leave the value that it fetches.
    fetched: Vec<Option<Receipt<u64>>>,
}

impl Held {
    #[inline]
    pub fn read(&mut self, tag: u64, ids: impl Iterator<Item = u64>) {
        let start = self.ids.len();
        self.ids.extend(ids);
        self.reads.push((tag, start..self.ids.len()));
    }

    #[inline]
    pub fn update(&mut self, change: Change, update: HeldUpdate) {
        self.changes.push(change);
        self.updates.push(update);
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty() && !self.has_updates()
    }

    pub fn has_updates(&self) -> bool {
        !self.updates.is_empty()
    }

    /// What an update that is over has fetched, if anything.
    #[inline]
    pub fn take_fetched(&mut self, tag: usize) -> Option<u64> {
        self.fetched.get_mut(tag)?.take()?.get()
    }

    /// Queues them all.
    pub fn submit(&mut self, client: &mut Client, records: &RecordTable, receipts: &Receipts) -> Result<()> {
        if !self.reads.is_empty() {
            let set = |ids: Range<usize>| self.ids[ids].iter().map(|&id| records.table.record(id));
            client.submit_read_each(self.reads.drain(..).map(|(tag, ids)| (tag, set(ids))))?;
            self.ids.clear();
            client.reserve(self.reserved.drain(..).map(|id| records.table.record(id)))?;
        }
        self.hand_over_updates(records, receipts, |held, updates| {
            client.submit_update_each(held.iter().map(|it| it.tag), updates)
        })
    }

    /// Carries them all out in blocking calls, and adds how each ended to `over`.
    pub fn call(
        &mut self,
        client: &mut Client,
        records: &RecordTable,
        receipts: &Receipts,
        over: &mut VecDeque<Completion>,
    ) -> Result<()> {
        if !self.reads.is_empty() {
            let set = |ids: &Range<usize>| self.ids[ids.clone()].iter().map(|&id| records.table.record(id));
            let found = client.read_each(self.reads.iter().map(|(_, ids)| set(ids)));
            let mut found = match found {
                Err(error @ Error::WentBack { .. }) => return Err(error),
                other => other.map(Vec::into_iter).map_err(|error| error.to_string()),
            };
            over.extend(self.reads.drain(..).map(|(tag, _)| {
                let result = match &mut found {
                    Ok(found) => Ok(found.next().expect("a call returns every set")),
                    Err(why) => Err(Error::Failed(why.clone())),
                };
                Completion::Read { tag, result }
            }));
            self.ids.clear();
        }
        self.hand_over_updates(records, receipts, |held, updates| {
            let results = client.update_each(updates)?;
            assert_eq!(results.len(), held.len(), "a call has a result for every row");
            over.extend(
                held.iter().zip(results).map(|(it, result)| Completion::Update { tag: it.tag, result }),
            );
            Ok(())
        })
    }

    /// Gives `take` each run of updates that have one form.
    fn hand_over_updates(
        &mut self,
        records: &RecordTable,
        receipts: &Receipts,
        mut take: impl FnMut(&[HeldUpdate], &Updates) -> Result<()>,
    ) -> Result<()> {
        let form = |row: usize| (self.changes[row].form(), self.updates[row].copies);
        let (mut start, count) = (0, self.changes.len());
        while start < count {
            let end = (start..count).find(|&row| form(row) != form(start)).unwrap_or(count);
            let (changes, held, mut updates) =
                (&self.changes[start..end], &self.updates[start..end], Updates::new());
            records.add_conditions(&mut updates, changes);
            let mut values = None;
            for _ in 0..held[0].copies {
                values = records.add_writes(&mut updates, changes);
                let bits = Column::from_iter(held.iter().map(|it| it.bit));
                updates.add(Column::from_iter(held.iter().map(|it| it.receipt)), receipts.bits, bits);
            }
            take(held, &updates)?;
            if let Some(values) = values {
                for (row, tag) in held.iter().map(|it| it.tag as usize).enumerate() {
                    self.fetched.resize(self.fetched.len().max(tag + 1), None);
                    self.fetched[tag] = values.of(row);
                }
            }
            start = end;
        }
        self.changes.clear();
        self.updates.clear();
        Ok(())
    }
}
