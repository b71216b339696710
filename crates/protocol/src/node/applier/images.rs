//! Whole slots, copied out for a rebuilding replica and installed on one.
//!
//! ```text
//! image   table (32) | shard (32),  offset,  words of slot,  slot
//! ```

use super::{Applier, Store, find_store};
use crate::model::ids::{CutNumber, ShardId, TableId};
use crate::model::slot::{self, LOCK_WORD, Lock, STAMP_WORD};
use crate::node::context::Role;
use crate::wire::excerpt::Passage;
use farline_verbs::{LINE_WORDS, Region};

/// A record that a cut changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Changed {
    pub table: TableId,
    pub shard: ShardId,
    pub offset: u64,
}

impl Changed {
    pub fn image_heading(self, slot_words: u64) -> [u64; 3] {
        [u64::from(self.table.0) << 32 | u64::from(self.shard.0), self.offset, slot_words]
    }
}

/// Versions that lost to one of the last cut, in case that is undone (R14).
#[derive(Debug, Default)]
pub struct Superseded {
    places: Vec<(TableId, u64)>,
    slots: Vec<u64>,
}

impl Superseded {
    pub fn clear(&mut self) {
        self.places.clear();
        self.slots.clear();
    }
}

pub(super) fn write_unlocked(region: &Region, offset: u64, slot: &[u64]) {
    let (&first, rest) = slot.split_first_chunk::<LINE_WORDS>().expect("a slot has a line");
    region.change_line(offset, |line| {
        *line = first;
        line[LOCK_WORD] = Lock::FREE.0;
    });
    region.write(offset + 8 * LINE_WORDS as u64, rest);
}

impl Applier {
    fn store(&self, table: TableId) -> Option<&Store> {
        find_store(&self.stores, table).map(|index| &self.stores[index])
    }

    /// Whether this names a place in a table.
    pub(super) fn has(&self, record: Changed) -> bool {
        self.store(record.table).is_some_and(|store| store.shape.contains(record.shard, record.offset))
    }

    pub fn append_image(&self, record: Changed, words: &mut Vec<u64>) {
        let Some(Store { shape, region, .. }) = self.store(record.table) else { return };
        let slot_words = shape.slot_bytes() / 8;
        words.extend(record.image_heading(slot_words));
        let start = words.len();
        words.resize(start + slot_words as usize, 0);
        region.read(record.offset, &mut words[start..]);
    }

    /// Installs those of the images that belong to shards which this node is rebuilding.
    pub fn install_images(&mut self, role: &Role, mut images: &[u64]) {
        while let [place, offset, words, after @ ..] = images
            && let Some((slot, after)) = after.split_at_checked(*words as usize)
        {
            let record = Changed {
                table: TableId((place >> 32) as u32),
                shard: ShardId(*place as u16),
                offset: *offset,
            };
            if self.has(record) && role.is_being_sent(record.shard) {
                self.install(record.table, record.offset, slot);
                // Then its writer has yet to be told, and by that time this node may lead the shard.
                if !role.takes_updates {
                    self.add_unconfirmed(record);
                }
            }
            images = after;
        }
    }

    /// Installs consecutive slots, each unless it is torn, older than what is here, or stamped above the
    /// last cut that this node has applied. Returns the offset of the first that was torn or too new.
    pub fn install(&mut self, table: TableId, offset: u64, slots: &[u64]) -> Option<u64> {
        let Store { shape, region, .. } = &self.stores[find_store(&self.stores, table)?];
        let (slot_bytes, last, mut passed_over) = (shape.slot_bytes(), self.metadata.cut.0, None);
        let offsets = (offset..=region.bytes() - slot_bytes).step_by(slot_bytes as usize);
        for (slot, offset) in slots.chunks_exact(slot_bytes as usize / 8).zip(offsets) {
            let Some(stamp) = slot::stamp(slot).filter(|&stamp| stamp <= last) else {
                passed_over.get_or_insert(offset);
                continue;
            };
            if stamp == 0 {
                continue;
            }
            let held = region.load(offset);
            if (stamp == last) != (held == last) {
                self.undoing.superseded.places.push((table, offset));
                if held == last {
                    self.undoing.superseded.slots.extend(slot);
                } else {
                    self.undoing.superseded.slots.extend(region.settled(offset, slot.len()));
                }
            }
            if stamp > held {
                write_unlocked(region, offset, slot);
            }
        }
        passed_over
    }

    /// Each version that lost to an image of the last cut, with its table and offset.
    fn superseded(&self) -> impl Iterator<Item = (&Store, u64, &[u64])> {
        let Superseded { places, slots } = &self.undoing.superseded;
        let mut slots = &slots[..];
        places.iter().map(move |&(table, offset)| {
            let store = self.store(table).expect("no cut has been applied since");
            let slot =
                slots.split_off(..store.shape.slot_bytes() as usize / 8).expect("each place has a slot");
            (store, offset, slot)
        })
    }

    /// Replaces every image that is stamped above `last` by the newest that it superseded.
    pub(super) fn undo_images(&self, last: CutNumber) {
        for (Store { region, .. }, offset, slot) in self.superseded() {
            if !(slot[STAMP_WORD]..=last.0).contains(&region.load(offset)) {
                write_unlocked(region, offset, slot);
            }
        }
    }

    /// The same in a copy of some slots, for the last cut of this epoch. Another heir may not have that cut yet.
    pub(super) fn hide_open_images(&self, passage: Passage, words: &mut [u64]) {
        let is_open = self.metadata.cut > self.epoch_began;
        for (store, offset, slot) in self.superseded().filter(|_| is_open) {
            let start = offset.checked_sub(passage.offset).filter(|_| store.shape == passage.shape);
            let copy = start.and_then(|start| words.get_mut(start as usize / 8..)?.get_mut(..slot.len()));
            if let Some(copy) =
                copy.filter(|copy| !(slot[STAMP_WORD]..self.metadata.cut.0).contains(&copy[STAMP_WORD]))
            {
                copy.copy_from_slice(slot);
            }
        }
    }
}
