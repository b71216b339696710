//! Whole slots, copied out for a rebuilding replica and installed on one.

use super::{Applier, Store, find_store};
use crate::ids::{ShardId, TableId};
use crate::slot::{self, LOCK_WORD, Lock};
use farline_fabric::LINE_WORDS;

/// A record that a cut changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Changed {
    pub table: TableId,
    pub shard: ShardId,
    pub offset: u64,
}

impl Applier {
    fn store(&self, table: TableId) -> Option<&Store> {
        find_store(&self.stores, table).map(|index| &self.stores[index])
    }

    /// The records that the last cut changed here, and those of earlier epochs' last cuts if nobody
    /// can have been told of them yet.
    pub fn changed(&self) -> impl Iterator<Item = Changed> {
        self.lanes.iter().flat_map(|lane| lane.plan.changed()).chain(self.unconfirmed.iter().copied())
    }

    /// Counts a record among those, though it came as an image.
    pub fn add_unconfirmed(&mut self, record: Changed) {
        self.unconfirmed.insert(record);
    }

    /// Whether this names a place in a table.
    pub fn has(&self, record: Changed) -> bool {
        self.store(record.table).is_some_and(|store| store.shape.contains(record.shard, record.offset))
    }

    pub fn append_image(&self, record: Changed, words: &mut Vec<u64>) {
        let Some(Store { shape, region, .. }) = self.store(record.table) else { return };
        let slot_words = shape.slot_bytes() / 8;
        words.extend([
            u64::from(record.table.0) << 32 | u64::from(record.shard.0),
            record.offset,
            slot_words,
        ]);
        let start = words.len();
        words.resize(start + slot_words as usize, 0);
        region.read(record.offset, &mut words[start..]);
    }

    /// Installs consecutive slots, each unless it is torn, older than what is here, or stamped above the
    /// last cut that this node has applied. Returns the offset of the first that was torn or too new.
    pub fn install(&self, table: TableId, offset: u64, slots: &[u64]) -> Option<u64> {
        let Store { shape, region, .. } = self.store(table)?;
        let (slot_bytes, mut passed_over) = (shape.slot_bytes(), None);
        let offsets = (offset..=region.bytes() - slot_bytes).step_by(slot_bytes as usize);
        for (slot, offset) in slots.chunks_exact(slot_bytes as usize / 8).zip(offsets) {
            let Some(stamp) = slot::stamp(slot).filter(|&stamp| stamp <= self.ledger.cut.0) else {
                passed_over.get_or_insert(offset);
                continue;
            };
            if stamp > 0 && stamp > region.load(offset) {
                let (&first, rest) = slot.split_first_chunk::<LINE_WORDS>().expect("a slot has a line");
                region.change_line(offset, |line| {
                    *line = first;
                    line[LOCK_WORD] = Lock::FREE.0;
                });
                region.write(offset + 8 * LINE_WORDS as u64, rest);
            }
        }
        passed_over
    }
}
