//! Carrying out an update of any size exactly once. An *entry* in a ledger says how far it has got, and changes with it.
//!
//! An update that fits goes whole, on condition that the entry is blank. A larger one is cut into pieces, each on condition
//! that the entry counts those before it. Whoever does the work again gets the same pieces, and goes on with the next.

use farline::Comparison::Equal;
use farline::{Bytes, Client, Error, Field, Outcome, Pieces, Records, Result, Schema, Table, Type, Update};

use crate::tables::insist;

/// An entry's count of pieces once all have happened.
const DONE: u32 = u32::MAX;
/// The conditions on the entry, which come before the caller's.
const OWN_CONDITIONS: usize = 2;
/// With room for those, and for the entry's changes.
const WHOLE_MAX: usize = Update::LENGTH_MAX - 16;

pub type Key = [u8; 16];

/// How an update that is to happen once has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Applied {
    /// This call has carried it out, or what was left of it.
    Now,
    /// It had happened already, and nothing was changed.
    Before,
    /// None of it happened, and it can be tried again.
    Refused {
        /// A condition that did not hold, counting from 0 in the order they were given.
        condition: usize,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub id: u64,
    /// Zeros in a free entry, and in a queue.
    pub key: Key,
    /// The generation in which a task was last claimed.
    pub claimed: u32,
    pieces: u32,
    fingerprint: u64,
}

impl Entry {
    pub fn is_done(&self) -> bool {
        self.pieces == DONE
    }
}

#[derive(Clone, Debug)]
pub struct Ledger {
    pub table: Table,
    key: Field<Bytes>,
    fingerprint: Field<u64>,
    pieces: Field<u32>,
    pub claimed: Field<u32>,
    /// In the last record of a queue, how many tasks are done.
    pub finished: Field<u64>,
}

impl Ledger {
    pub fn schema() -> Schema {
        let schema =
            Schema::new().plain("key", Type::Bytes(size_of::<Key>() as _)).plain("fingerprint", Type::U64);
        schema.plain("pieces", Type::U32).plain("claimed", Type::U32).counter("finished", Type::U64)
    }

    pub fn new(table: Table) -> Result<Ledger> {
        let (key, fingerprint, pieces) =
            (table.field("key")?, table.field("fingerprint")?, table.field("pieces")?);
        Ok(Ledger {
            key,
            fingerprint,
            pieces,
            claimed: table.field("claimed")?,
            finished: table.field("finished")?,
            table,
        })
    }

    /// Entry `id`, which is at `index` of `records`.
    pub fn entry(&self, records: &Records, index: usize, id: u64) -> Entry {
        Entry {
            id,
            key: records.get(index, self.key).try_into().expect("the field holds a key"),
            claimed: records.get(index, self.claimed),
            pieces: records.get(index, self.pieces),
            fingerprint: records.get(index, self.fingerprint),
        }
    }

    /// Gives `entry` this key, and carries out what is left of `update`, with `finally` in its last piece.
    /// It returns `None` if the entry has changed since it was read.
    pub fn carry_out(
        &self,
        client: &mut Client,
        entry: Entry,
        key: Key,
        update: &Update,
        finally: &Update,
    ) -> Result<Option<Applied>> {
        if entry.is_done() {
            return Ok(Some(Applied::Before));
        }
        let Pieces { updates, fingerprint } = match entry.pieces {
            0 if update.len() <= WHOLE_MAX => Pieces { updates: vec![update.clone()], fingerprint: 0 },
            _ => client.split(update)?,
        };
        if entry.pieces > 0 && fingerprint != entry.fingerprint {
            return Err(Error::Invalid(format!(
                "an update too large for one step was left half done, and differs from this one, so it cannot be completed; \
                 work that is done again must come to the same changes (entry {} of {})",
                entry.id,
                self.table.name()
            )));
        }
        let (id, mut held_key) = (entry.id, entry.key);
        for (number, piece) in (0..).zip(&updates).skip(entry.pieces as usize) {
            let is_last = number as usize + 1 == updates.len();
            let mut step = Update::new();
            step.require(id, self.key, Equal, &held_key).require(id, self.pieces, Equal, number);
            step.set(id, self.key, &key).set(id, self.fingerprint, fingerprint).append(piece);
            step.set(id, self.pieces, if is_last { DONE } else { number + 1 });
            if is_last {
                step.append(finally);
            }
            match insist(client, &step)
                .map_err(|error| if number > entry.pieces { error.into_partial() } else { error })?
            {
                Outcome::Committed => held_key = key,
                Outcome::Refused { condition } => {
                    return Ok(condition
                        .checked_sub(OWN_CONDITIONS)
                        .map(|condition| Applied::Refused { condition }));
                }
            }
        }
        Ok(Some(Applied::Now))
    }
}
