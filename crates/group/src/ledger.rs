//! Carrying out an update of any size exactly once. An *entry* in a ledger says how far it has got, and changes with it.
//!
//! An update that fits goes whole, on condition that the entry is blank. A larger one is cut into pieces, each on condition
//! that the entry counts those before it. Whoever does the work again gets the same pieces, and goes on with the next.

use farline::Comparison::Equal;
use farline::{
    Bytes, Client, Cut, Error, Field, Handover, OtherSteps, Outcome, Pieces, RecordId, Records, Result,
    Schema, Table, Type, Update, UpdateId,
};

/// An entry's count of pieces once all have happened.
const DONE: u32 = u32::MAX;
/// The conditions on the entry, which come before the caller's.
const OWN_CONDITIONS: usize = 2;
/// Room for those, and for the entry's changes.
const OWN_STEPS_MAX: usize = 16;

pub type Key = [u8; 16];

pub fn digest(bytes: &[u8]) -> Key {
    twox_hash::XxHash3_128::oneshot(bytes).to_le_bytes()
}

/// The caller's condition that the store has named, unless it was one on the entry.
type Refusal = Option<usize>;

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
    pub pieces: u32,
    /// Of the pieces.
    pub fingerprint: u64,
}

impl Entry {
    pub fn is_done(&self) -> bool {
        self.pieces == DONE
    }
}

/// A call that is to carry out an update once.
pub struct Once<'a> {
    pub handover: Handover,
    pub guard: RecordId,
    pub key: Key,
    pub update: &'a Update,
    /// It goes with the last piece.
    pub finally: &'a Update,
}

#[derive(Clone, Debug)]
pub struct Ledger {
    pub table: Table,
    pub key: Field<Bytes>,
    pub fingerprint: Field<u64>,
    pub pieces: Field<u32>,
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

    pub fn read(&self, client: &mut Client, guard: RecordId, id: u64) -> Result<Entry> {
        Ok(self.entry(&client.read_set([guard, self.table.record(id)])?, 1, id))
    }

    /// Gives `entry` the key, and carries out what is left of the update. It returns `None` if another key has got the entry.
    pub fn carry_out(&self, client: &mut Client, entry: &mut Entry, once: &Once) -> Result<Option<Applied>> {
        while [once.key, Key::default()].contains(&entry.key) {
            if entry.is_done() {
                return Ok(Some(Applied::Before));
            }
            let Err(refusal) = self.send_rest(client, entry, once)? else { return Ok(Some(Applied::Now)) };
            // The store names any condition that is false. Whoever was quicker with this update may have made the caller's so.
            let (pieces, others) =
                (entry.pieces, OtherSteps { some_happened: entry.pieces > 0, some_did_not: true });
            *entry = self.read(client, once.guard, entry.id).map_err(|error| client.widen(error, others))?;
            if let Some(condition) = refusal.filter(|_| entry.pieces == pieces) {
                return Ok(Some(Applied::Refused { condition }));
            }
        }
        Ok(None)
    }

    /// Sends pieces until one is refused, and keeps `entry` up to date.
    fn send_rest(&self, client: &mut Client, entry: &mut Entry, once: &Once) -> Result<Result<(), Refusal>> {
        let Cut { tests, pieces: Pieces { updates, fingerprint } } = self.cut(client, entry, once.update)?;
        for (first, test) in tests.iter().filter(|_| entry.pieces == 0) {
            client.renew_time();
            if let Outcome::Refused { condition } =
                client.update_part(once.handover, test).map_err(Error::harmless)?
            {
                return Ok(Err(Some(first + condition)));
            }
        }
        let id = entry.id;
        for (number, piece) in (0..).zip(&updates).skip(entry.pieces as usize) {
            let is_last = number as usize + 1 == updates.len();
            let mut step = Update::new();
            step.require(id, self.key, Equal, &entry.key).require(id, self.pieces, Equal, number);
            step.set(id, self.key, &once.key).set(id, self.fingerprint, fingerprint).append(piece);
            step.set(id, self.pieces, if is_last { DONE } else { number + 1 });
            if is_last {
                step.append(once.finally);
            }
            if updates.len() + tests.len() > 1 {
                client.renew_time();
            }
            // Until it has begun to appear, a stop counts from the call. After that it is best completed.
            let handover = if number == 0 { once.handover.of_one_update() } else { once.handover };
            match client.update_part(handover, &step) {
                Ok(Outcome::Committed) => {
                    *entry = Entry { key: once.key, pieces: number + 1, fingerprint, ..*entry }
                }
                Ok(Outcome::Refused { condition }) => return Ok(Err(condition.checked_sub(OWN_CONDITIONS))),
                Err(error) => {
                    if let Error::Unknown { update: Some(update), .. } = error {
                        self.leave_to_outcome(client, update, id, once, updates.len() > 1);
                    }
                    return Err(
                        client.widen(error, OtherSteps { some_happened: number > 0, some_did_not: !is_last })
                    );
                }
            }
        }
        client.drop_completer(self.table.record(id));
        Ok(Ok(()))
    }

    /// A `piece` has ended as unknown. If the caller asks about it, the answer is to be all of the update or none.
    fn leave_to_outcome(&self, client: &mut Client, piece: UpdateId, id: u64, once: &Once, has_others: bool) {
        let (ledger, &Once { handover, guard, key, .. }) = (self.clone(), once);
        client.on_late_refusal(
            piece,
            Box::new(move |client, named| ledger.late_outcome(client, id, key, named)),
        );
        if !has_others {
            return;
        }
        // The work stays in hand, so that a pause before the question ends it too.
        let (ledger, work, update, finally) =
            (self.clone(), client.take_on(), once.update.clone(), once.finally.clone());
        let complete = move |client: &mut Client| {
            let (_work, mut entry) = (work, ledger.read(client, guard, id)?);
            ledger
                .carry_out(
                    client,
                    &mut entry,
                    &Once { handover, guard, key, update: &update, finally: &finally },
                )
                .map(drop)
        };
        client.on_late_part(self.table.record(id), piece, Box::new(complete));
    }

    fn cut(&self, client: &mut Client, entry: &Entry, update: &Update) -> Result<Cut> {
        let begun = (entry.pieces > 0).then_some(entry.fingerprint);
        if begun.is_none() && update.fits_with(OWN_STEPS_MAX) {
            return Ok(Cut {
                tests: Vec::new(),
                pieces: Pieces { updates: vec![update.clone()], fingerprint: 0 },
            });
        }
        let cut = client.cut(update, begun)?;
        if begun.is_some_and(|begun| begun != cut.pieces.fingerprint) {
            return Err(Error::Invalid(format!(
                "an update too large for one step was left half done, and differs from this one, so it cannot be completed; \
                 work that is done again must come to the same changes (entry {} of {})",
                entry.id,
                self.table.name()
            )));
        }
        Ok(cut)
    }

    /// What has become of the caller's update, if its first piece ended as unknown, and then a condition was `named`.
    fn late_outcome(&self, client: &mut Client, id: u64, key: Key, named: usize) -> Result<Option<Outcome>> {
        let found = match client.read(&self.table, &[id]) {
            // The group has ended, and taken its keys with it.
            Err(Error::NoSuchTable(_) | Error::GroupChanged { .. }) => return Ok(None),
            records => Some(self.entry(&records?, 0, id)).filter(|found| found.key == key),
        };
        match found.map_or(0, |found| found.pieces) {
            0 => Ok(named.checked_sub(OWN_CONDITIONS).map(|condition| Outcome::Refused { condition })),
            DONE => Ok(Some(Outcome::Committed)),
            _ => Err(Error::Partial("another call with its key has carried out a part of it".into())),
        }
    }
}
