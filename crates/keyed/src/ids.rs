//! Setting ids aside for insertions, and growing the tables for them.
//!
//! An update cannot use what it fetches, so ids are fetched beforehand. But they are not owned: the update that uses one
//! requires that nobody has. So a handle may be copied by a fork, and anybody may take the ids that a dead worker left.

use crate::layout::{FIRST_DEPTH, ID_BITS, Parts};
use crate::rounds::SHARING_MAX;
use crate::{BATCH_KEYS, KeyedTable};
use farline::Comparison::LessOrEqual;
use farline::{Client, Error, Outcome, Result, Table, Update};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};

/// What a handle remembers in order to save round trips. No answer depends on its being up to date.
#[derive(Debug)]
pub(crate) struct Hints {
    /// That of most buckets.
    pub depth: AtomicU32,
    /// How many buckets share an update.
    pub sharing: AtomicUsize,
    /// The tables have at least so many.
    buckets: AtomicU64,
    ids: AtomicU64,
    /// Ids that were set aside, and are probably unused. Nobody waits for the lock, which a fork may have left taken.
    spare: Mutex<Vec<u64>>,
}

impl Hints {
    pub fn of(parts: &Parts) -> Hints {
        let buckets = parts.index.record_count();
        Hints {
            // The index has room for its deepest bucket, which is about one level below the rest.
            depth: FIRST_DEPTH.max(buckets.ilog2().saturating_sub(1)).into(),
            sharing: SHARING_MAX.into(),
            buckets: buckets.into(),
            ids: parts.records.record_count().min(parts.keys.record_count()).into(),
            spare: Mutex::default(),
        }
    }
}

impl KeyedTable {
    /// So many ids that are probably unused, in rising order, and room for buckets of this `depth`.
    pub(crate) fn take_ids(&self, client: &mut Client, count: usize, depth: u32) -> Result<Vec<u64>> {
        let spare = self.hints.spare.try_lock().map(|mut spare| {
            let kept = spare.len().saturating_sub(count);
            spare.split_off(kept)
        });
        let mut ids = self.unused_among(client, spare.unwrap_or_default())?;
        ids.sort_unstable();
        ids.dedup();
        let lacking = (count - ids.len()) as u64;
        let fetched = self.fetch_ids(client, lacking, depth).inspect_err(|_| self.put_back(ids.drain(..)))?;
        ids.extend(fetched.clone());
        ids.extend(self.unused_among(client, due_for_a_look(fetched).collect())?);
        ids.sort_unstable();
        ids.dedup();
        self.put_back(ids.drain(count..));
        Ok(ids)
    }

    pub(crate) fn put_back(&self, ids: impl Iterator<Item = u64>) {
        if let Ok(mut spare) = self.hints.spare.try_lock() {
            let room = BATCH_KEYS - spare.len();
            spare.extend(ids.take(room));
        }
    }

    fn unused_among(&self, client: &mut Client, ids: Vec<u64>) -> Result<Vec<u64>> {
        if ids.is_empty() {
            return Ok(ids);
        }
        let records = client.read(&self.parts.keys, &ids)?;
        Ok((0..ids.len())
            .filter(|&index| records.get(index, self.parts.used) == 0)
            .map(|index| ids[index])
            .collect())
    }

    /// So many new ids. The tables grow first, so a refusal to grow uses up none.
    fn fetch_ids(&self, client: &mut Client, count: u64, depth: u32) -> Result<Range<u64>> {
        if count == 0 {
            return self.make_room(client, 0, depth).map(|()| 0..0);
        }
        loop {
            if self.has_room(count, depth) {
                let mut update = Update::new();
                update.require(0, self.parts.next_id, LessOrEqual, self.hints.ids.load(Relaxed) - count);
                let first = update.fetch_add(0, self.parts.next_id, count);
                // Ids that are set aside are no change that a caller can see.
                if client.update(update).map_err(Error::harmless)? == Outcome::Committed {
                    let first: u64 = first.get().expect("the update has committed");
                    return Ok(first..first + count);
                }
            }
            let next = client.read(&self.parts.head, &[0])?.get(0, self.parts.next_id);
            self.make_room(client, next + count, depth)?;
        }
    }

    pub(crate) fn has_room(&self, ids: u64, depth: u32) -> bool {
        ids <= self.hints.ids.load(Relaxed) && 1 << depth <= self.hints.buckets.load(Relaxed)
    }

    /// Grows the three parts in one step, so that a refusal takes no memory. If ids are lacking, they get a half more than
    /// is needed, or as much of that as fits.
    pub(crate) fn make_room(&self, client: &mut Client, ids: u64, depth: u32) -> Result<()> {
        if ids >= 1 << ID_BITS {
            return Err(Error::TooLarge(format!("keyed table {:?} has used up its ids", self.name())));
        }
        let (Parts { records, keys, index, .. }, mut slack) = (&self.parts, ids / 2);
        // Another worker may have made the room, so it looks before it asks for more.
        let mut is_up_to_date = false;
        while !self.has_room(ids, depth) {
            let count = if self.has_room(ids, 0) { 0 } else { ids + slack };
            let tables = match is_up_to_date {
                false => client.tables(),
                true => client.grow_together(&[(keys, count), (records, count), (index, 1 << depth)]),
            };
            match tables {
                Err(Error::TooLarge(_)) if count > ids => slack /= 16,
                tables => self.note_sizes(&tables.map_err(|error| self.failure_to_grow(error))?)?,
            }
            is_up_to_date = true;
        }
        Ok(())
    }

    fn note_sizes(&self, tables: &[Table]) -> Result<()> {
        let size = |part: &Table| {
            let now = tables.iter().find(|table| table.record(0) == part.record(0));
            now.map(Table::record_count).ok_or_else(|| Error::NoSuchTable(self.name().into()))
        };
        let ids = size(&self.parts.records)?.min(size(&self.parts.keys)?);
        self.hints.ids.fetch_max(ids.min((1 << ID_BITS) - 1), Relaxed);
        self.hints.buckets.fetch_max(size(&self.parts.index)?, Relaxed);
        Ok(())
    }

    fn failure_to_grow(&self, error: Error) -> Error {
        match error {
            Error::TooLarge(reason) => {
                Error::TooLarge(format!("keyed table {:?} has no room to grow: {reason}", self.name()))
            }
            other => other.harmless(),
        }
    }
}

/// The older ids that are looked at when the `fetched` ones are set aside. So each has a look whenever the number of ids
/// has doubled, however often its finder dies too, and all that costs one read for each new id.
fn due_for_a_look(fetched: Range<u64>) -> impl Iterator<Item = u64> {
    let settled = |id: u64| id.saturating_sub(BATCH_KEYS as u64);
    (1..ID_BITS)
        .flat_map(move |halvings| settled(fetched.start) >> halvings..settled(fetched.end) >> halvings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_has_a_look_at_each_doubling_and_never_in_the_call_that_fetches_it() {
        let mut looks = vec![0; 1 << 20];
        for first in (0..1 << 20).step_by(BATCH_KEYS - 1) {
            for id in due_for_a_look(first..first + BATCH_KEYS as u64 - 1) {
                assert!(id < first);
                looks[id as usize] += 1;
            }
        }
        assert_eq!([60_000, 120_000, 240_000, 480_000].map(|id| looks[id]), [4, 3, 2, 1]);
    }
}
