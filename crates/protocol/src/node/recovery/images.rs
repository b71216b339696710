//! A spare's images: the whole slots of the records that it has logged changes to.
//!
//! C8: the log has only edits, which are of no use without a replica. So a spare has an image of each record before a
//! cut that changes it can be stored, and applies the cut to that. Images outlast the node's time as a spare, as its
//! log does, and go when three complete replicas have their cuts. They are read when no serving replica is left: for a member
//! whose log has been condensed, or else by a salvage.

use crate::map::{Floors, Position};
use crate::model::ids::{CutNumber, ShardId};
use crate::model::rescued::SlotId;
use crate::model::slot;
use crate::model::table::Place;
use crate::node::context::Shared;
use crate::node::store::Tables;
use crate::wire::inbox;
use crate::wire::log::{Chunk, Entry, Image};
use std::collections::{BTreeMap, VecDeque};

/// What an image costs besides its slot.
const OVERHEAD_BYTES: u64 = 96;
/// So many are dropped at a time. All at once would hold the cuts up.
const DROP_STEP: usize = 4096;
/// About the most that one response has.
const RESPONSE_BYTES: u64 = 1 << 20;

#[derive(Debug)]
struct Held {
    /// The slot is the record as it was after this cut.
    as_of: CutNumber,
    /// The last cut that has changed it, or was about to.
    needed_for: CutNumber,
    slot: Box<[u64]>,
}

impl Held {
    fn cost_bytes(&self) -> u64 {
        8 * self.slot.len() as u64 + OVERHEAD_BYTES
    }
}

#[derive(Debug, Default)]
struct OfShard {
    held: BTreeMap<SlotId, Held>,
    /// Each of them once, with a cut before which it cannot go. Those rise, or nearly.
    queue: VecDeque<(CutNumber, SlotId)>,
    floor: CutNumber,
}

#[derive(Debug, Default)]
pub struct Images {
    shards: BTreeMap<ShardId, OfShard>,
    pub bytes: u64,
}

impl Images {
    /// Keeps a record's image for the next `cut`, and returns whether there is one that is up to date. That is so if it
    /// is no older than the epoch, which `began` after some cut, since this node has logged every change from then on.
    pub fn keep_for(&mut self, cut: CutNumber, began: CutNumber, at: Position) -> bool {
        let held = self.shards.get_mut(&at.shard).and_then(|it| it.held.get_mut(&(at.table, at.offset)));
        let Some(held) = held.filter(|held| held.as_of >= began) else { return false };
        (held.as_of, held.needed_for) = (CutNumber(cut.0 - 1), cut);
        true
    }

    /// Takes a record's slot as it is just before `cut`.
    pub fn insert(&mut self, cut: CutNumber, at: Position, slot: &[u64]) {
        let (shard, id) = (self.shards.entry(at.shard).or_default(), (at.table, at.offset));
        let held = Held { as_of: CutNumber(cut.0 - 1), needed_for: cut, slot: slot.into() };
        let cost_bytes = held.cost_bytes();
        if shard.held.insert(id, held).is_none() {
            self.bytes += cost_bytes;
            shard.queue.push_back((cut, id));
        }
    }

    /// Applies a part of the cut that has just been logged.
    pub fn apply(&mut self, tables: &Tables, shard: ShardId, chunk: &Chunk) {
        let Some(OfShard { held, .. }) = self.shards.get_mut(&shard) else { return };
        for Entry { table, offset, edits, .. } in chunk.entries() {
            let held = held.get_mut(&(table, offset)).filter(|held| held.as_of.next() == chunk.cut);
            // The cut may also have dropped the table.
            if let Some((held, store)) = held.zip(tables.get(table)) {
                inbox::apply_edits(&chunk.bytes, edits, store.shape.record_words(), &mut held.slot);
                slot::set_stamp(&mut held.slot, chunk.cut.0);
                held.as_of = chunk.cut;
            }
        }
    }

    /// Marks those that nobody needs for [`drop_some`](Self::drop_some).
    pub fn trim(&mut self, floors: &Floors) {
        self.shards.iter_mut().for_each(|(&shard, it)| it.floor = floors.of(shard).max(it.floor));
    }

    pub fn drop_some(&mut self, shared: &mut Shared) {
        let mut steps = 0;
        self.shards.retain(|_, OfShard { held, queue, floor }| {
            while let Some((_, id)) = queue.pop_front_if(|(cut, _)| cut <= floor && steps < DROP_STEP) {
                steps += 1;
                match held[&id].needed_for {
                    cut if cut > *floor => queue.push_back((cut, id)),
                    _ => self.bytes -= held.remove(&id).map_or(0, |held| held.cost_bytes()),
                }
            }
            !held.is_empty()
        });
        if steps == DROP_STEP {
            shared.wake = shared.now;
        }
    }

    pub fn get(&self, place: Place) -> Option<&[u64]> {
        Some(&self.shards.get(&place.shard)?.held.get(&(place.table, place.offset))?.slot)
    }

    /// The first of a shard's images from a position on, leaving out those that are older than the cut `since`.
    pub fn list(&self, from: Position, since: CutNumber) -> Vec<Image> {
        let Position { shard, table, offset } = from;
        let later = self.shards.get(&shard).into_iter().flat_map(|it| it.held.range((table, offset)..));
        let mut bytes = 0;
        let listed = later.filter(|(_, held)| held.as_of >= since).map_while(|(&(table, offset), held)| {
            bytes += held.cost_bytes();
            let at = Position { shard, table, offset };
            (bytes <= RESPONSE_BYTES).then(|| Image { at, as_of: held.as_of, slot: held.slot.to_vec() })
        });
        listed.collect()
    }
}
