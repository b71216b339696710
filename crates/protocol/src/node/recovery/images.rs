//! A spare's images: the whole slots of the records that it has logged changes to.
//!
//! C8: the log has only edits, which are of no use without a replica. So a spare has an image of each record before a
//! cut that changes it can be made, and applies the cut to that. Images outlast the node's time as a spare, as its
//! log does, and go when three complete replicas have their cuts, or with their table. They are read when no serving
//! replica is left: for a member whose log has been condensed, or else by a salvage.
//!
//! Each begins on the heap, and counts against the log. Where the spare is also the shard's new replica, it moves
//! to its own slot once room runs short (`in_place`).

use super::in_place::InPlace;
use crate::HashMap;
use crate::map::{Floors, Position};
use crate::model::ids::{CutNumber, ShardId};
use crate::model::rescued::SlotId;
use crate::model::slot;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared};
use crate::node::store::{Store, Tables};
use crate::wire::edits::apply_runs;
use crate::wire::log::{Chunk, Entry, Image};
use farline_verbs::prefetch_all;
use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};

/// What an image on the heap costs besides its slot: 48 bytes in a hash table that may be only half full, 24 in a queue that
/// grows by doubling, and the allocator's 16.
const OVERHEAD_BYTES: u64 = 144;
/// So many are dropped or moved at a time. All at once would hold the cuts up.
const STEP: usize = 4096;
/// Each look for an image misses the cache. In a loop that does nothing else, so many of those misses overlap.
const LOOKED_UP_TOGETHER: usize = 64;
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

/// What an image of a slot of so many words costs on the heap.
pub fn cost_bytes(slot_words: usize) -> u64 {
    8 * slot_words as u64 + OVERHEAD_BYTES
}

#[derive(Debug, Default)]
struct OfShard {
    held: HashMap<SlotId, Held>,
    /// Their ids in order, from when they are first listed until one comes or goes.
    sorted: OnceCell<Vec<SlotId>>,
    /// Each of them once, with a cut before which it cannot go. Those rise, or nearly.
    queue: VecDeque<(CutNumber, SlotId)>,
    floor: CutNumber,
    bytes: u64,
    /// How many changes of tables the queue has followed.
    table_changes: u64,
    /// How many of its bytes were at rest when the last epoch ended.
    rested_bytes: u64,
}

impl OfShard {
    fn resting_bytes(&self, rests: bool) -> u64 {
        if rests { self.bytes } else { self.bytes.min(self.rested_bytes) }
    }

    /// The ids from this one on.
    fn ids_from(&self, first: SlotId) -> &[SlotId] {
        let sorted = self.sorted.get_or_init(|| {
            let mut ids = Vec::from_iter(self.held.keys().copied());
            ids.sort_unstable();
            ids
        });
        &sorted[sorted.partition_point(|&id| id < first)..]
    }

    fn remove(&mut self, id: SlotId) {
        self.bytes -= self.held.remove(&id).map_or(0, |held| cost_bytes(held.slot.len()));
        self.sorted.take();
        if self.held.capacity() > 8 * self.held.len().max(STEP) {
            self.held.shrink_to_fit();
        }
    }

    /// Puts those of dropped tables first in the queue, with no cut to wait for.
    fn follow(&mut self, tables: &Tables) {
        let mut dropped = Vec::new();
        self.queue.retain(|&(_, id @ (table, _))| {
            let exists = tables.get(table).is_some();
            dropped.extend((!exists).then_some(id));
            exists
        });
        dropped.into_iter().for_each(|id| self.queue.push_front((CutNumber(0), id)));
        self.table_changes = tables.changes;
    }
}

#[derive(Debug, Default)]
pub struct Images {
    shards: BTreeMap<ShardId, OfShard>,
    pub in_place: InPlace,
    /// How often each record is named by the batches of this epoch that it has seen and has yet to apply.
    reserved: HashMap<Position, u32>,
    /// By how many bytes bursts have taken the log past its limit, before that could hold updates back.
    pub overshoot: u64,
}

impl Images {
    /// What they take of the log's budget.
    pub fn bytes(&self) -> u64 {
        self.shards.values().map(|it| it.bytes).sum::<u64>() + self.in_place.bytes()
    }

    /// What those on the heap take of each shard that `rests`, and what the others took when they last did. Those may be
    /// out of date, so they cannot move into a table, and they stay until their shard has been copied.
    pub fn resting_bytes(&self, rests: impl Fn(ShardId) -> bool) -> u64 {
        self.shards.iter().map(|(&shard, it)| it.resting_bytes(rests(shard))).sum()
    }

    /// Notes, as an epoch ends, what has been at rest in it.
    pub fn note_resting(&mut self, rests: impl Fn(ShardId) -> bool) {
        self.shards.iter_mut().for_each(|(&shard, it)| it.rested_bytes = it.resting_bytes(rests(shard)));
    }

    /// Has the records' images kept until they are released. Returns those that have to be fetched, and did not before.
    pub fn reserve(&mut self, began: CutNumber, records: &[Position]) -> Vec<Position> {
        let is_first = |at: &Position| *self.reserved.entry(*at).and_modify(|it| *it += 1).or_insert(1) == 1;
        let mut lacking = Vec::from_iter(records.iter().copied().filter(is_first));
        lacking.retain(|&at| !self.is_current(began, at));
        lacking
    }

    /// Returns whether that was the last reservation of it.
    pub fn release(&mut self, at: Position) -> bool {
        let count = self.reserved.get_mut(&at).expect("only a reserved image is released");
        *count -= 1;
        *count == 0 && self.reserved.remove(&at).is_some()
    }

    /// Notes at a seal that the reserved images are as of the last cut that has been `applied`. The epoch's tail may change
    /// them, and a salvage needs the log from that date on.
    pub fn date_reserved(&mut self, began: CutNumber, applied: CutNumber) {
        for at in self.reserved.keys() {
            let held = self.shards.get_mut(&at.shard).and_then(|it| it.held.get_mut(&(at.table, at.offset)));
            held.filter(|held| held.as_of >= began).into_iter().for_each(|held| held.as_of = applied);
        }
    }

    /// The batches that an epoch has left over will never be applied.
    pub fn release_all(&mut self) {
        self.reserved = HashMap::default();
    }

    /// Whether a record has an image that is up to date. That is so if it is no older than the epoch, which `began` after
    /// some cut, since this node has logged every change from then on.
    fn is_current(&self, began: CutNumber, at: Position) -> bool {
        let held = self.shards.get(&at.shard).and_then(|it| it.held.get(&(at.table, at.offset)));
        held.is_some_and(|held| held.as_of >= began)
            || self.in_place.present(at.shard).is_some_and(|term| term.has((at.table, at.offset)))
    }

    /// Takes a record's slot as it is after the last cut that this node has `applied`.
    pub fn insert(&mut self, applied: CutNumber, at: Position, slot: &[u64]) {
        let (id, needed_for) = ((at.table, at.offset), applied.next());
        // An image from an earlier epoch may have moved to the table while this was being fetched. It is as good, and a
        // second one on the heap would miss the later cuts.
        if self.in_place.present(at.shard).is_some_and(|term| term.has(id)) {
            return;
        }
        let shard = self.shards.entry(at.shard).or_default();
        if shard.held.insert(id, Held { as_of: applied, needed_for, slot: slot.into() }).is_none() {
            shard.bytes += cost_bytes(slot.len());
            shard.queue.push_back((needed_for, id));
            shard.sorted.take();
        }
    }

    /// Applies a part of the cut that has just been logged.
    pub fn apply(&mut self, role: &Role, applier: &mut Applier, shard: ShardId, chunk: &Chunk) {
        if !role.duty(shard).is_spare() {
            return;
        }
        if let Some(term) = self.in_place.present_mut(shard).filter(|term| !term.is_empty()) {
            term.keep_for(chunk.cut);
            term.apply(applier, chunk);
        }
        let Some(OfShard { held, .. }) = self.shards.get_mut(&shard) else { return };
        for entries in Vec::from_iter(chunk.entries()).chunks(LOOKED_UP_TOGETHER) {
            entries
                .iter()
                .filter_map(|it| held.get(&(it.table, it.offset)))
                .for_each(|it| prefetch_all(&it.slot));
            for Entry { table, offset, edits, .. } in entries {
                let held = held
                    .get_mut(&(*table, *offset))
                    .filter(|held| (role.map.began..chunk.cut).contains(&held.as_of));
                // The cut may also have dropped the table.
                if let Some((held, store)) = held.zip(applier.tables.get(*table)) {
                    apply_runs(&chunk.bytes, edits.clone(), store.shape.record_words(), &mut held.slot);
                    slot::set_stamp(&mut held.slot, chunk.cut.0);
                    (held.as_of, held.needed_for) = (chunk.cut, chunk.cut);
                }
            }
        }
    }

    /// Marks those that nobody needs for [`drop_some`](Self::drop_some).
    pub fn trim(&mut self, floors: &Floors) {
        self.shards.iter_mut().for_each(|(&shard, it)| it.floor = floors.of(shard).max(it.floor));
        for at in self.reserved.keys() {
            self.in_place
                .present_mut(at.shard)
                .into_iter()
                .for_each(|term| term.keep_for(floors.of(at.shard).next()));
        }
        self.in_place.trim(floors);
    }

    /// Drops some that the floor has passed, or whose table is gone. A shard without room has a floor that stands still.
    pub fn drop_some(&mut self, shared: &mut Shared, tables: &Tables) {
        let mut steps = 0;
        self.shards.retain(|&shard_id, shard| {
            if shard.table_changes != tables.changes && steps < STEP {
                steps += shard.queue.len();
                shard.follow(tables);
            }
            let floor = shard.floor;
            while let Some((_, id @ (table, offset))) =
                shard.queue.pop_front_if(|(cut, _)| *cut <= floor && steps < STEP)
            {
                steps += 1;
                let is_reserved = self.reserved.contains_key(&Position { shard: shard_id, table, offset });
                match shard.held[&id].needed_for.max(if is_reserved { floor.next() } else { floor }) {
                    cut if cut > floor && tables.get(table).is_some() => shard.queue.push_back((cut, id)),
                    _ => shard.remove(id),
                }
            }
            !shard.held.is_empty()
        });
        if steps >= STEP {
            shared.wake = shared.now;
        }
    }

    /// Moves some of the latest into their tables. That waits until their memory has been touched, or the cuts would.
    pub fn move_some(&mut self, shared: &mut Shared, tables: &Tables, is_room_short: bool) {
        let mut steps = 0;
        for (&shard, of_shard) in self.shards.iter_mut().filter(|_| !shared.prefaulting) {
            let Some(term) = self.in_place.present_mut(shard).filter(|it| is_room_short || !it.is_empty())
            else {
                continue;
            };
            // One that is no older than the term is up to date, since it would have been fetched again had it changed.
            while steps < STEP
                && let Some(&(_, id @ (table, offset))) = of_shard.queue.back()
                && let Some(image) = of_shard.held.get_mut(&id).filter(|image| image.as_of >= term.after)
                && (term.insert(tables, Position { shard, table, offset }, &mut image.slot)
                    || tables.get(table).is_none())
            {
                steps += 1;
                term.keep_for(image.needed_for);
                of_shard.remove(id);
                of_shard.queue.pop_back();
            }
        }
        if steps == STEP {
            shared.wake = shared.now;
        }
    }

    /// The latest image of a record.
    pub fn get(&self, tables: &Tables, at: Position) -> Option<Image> {
        let held = self.shards.get(&at.shard).and_then(|it| it.held.get(&(at.table, at.offset)));
        match self.in_place.as_of(at).filter(|&as_of| held.is_none_or(|held| held.as_of <= as_of)) {
            Some(as_of) => {
                let Store { shape, region, .. } = tables.get(at.table)?;
                let slot = region.settled(at.offset, shape.slot_bytes() as usize / 8).collect();
                Some(Image { at, as_of, slot })
            }
            None => held.map(|held| Image { at, as_of: held.as_of, slot: held.slot.to_vec() }),
        }
    }

    /// The first of a shard's images from a position on, leaving out those that are older than the cut `since`.
    pub fn list(&self, tables: &Tables, from: Position, since: CutNumber) -> Vec<Image> {
        let Position { shard, table, offset } = from;
        let on_heap = self.shards.get(&shard).into_iter().flat_map(|it| {
            it.ids_from((table, offset)).iter().copied().filter(move |id| it.held[id].as_of >= since)
        });
        let mut sources = vec![(Box::new(on_heap) as Box<dyn Iterator<Item = SlotId>>).peekable()];
        for term in self.in_place.terms(shard).iter().filter(|term| term.through >= since) {
            sources.push((Box::new(term.from((table, offset))) as Box<dyn Iterator<Item = _>>).peekable());
        }
        let (mut listed, mut bytes) = (Vec::new(), 0);
        while bytes < RESPONSE_BYTES
            && let Some(id @ (table, offset)) = sources.iter_mut().filter_map(|it| it.peek().copied()).min()
        {
            sources.iter_mut().for_each(|source| _ = source.next_if_eq(&id));
            let image = self.get(tables, Position { shard, table, offset });
            bytes += image.as_ref().map_or(0, |image| cost_bytes(image.slot.len()));
            listed.extend(image);
        }
        listed
    }
}
