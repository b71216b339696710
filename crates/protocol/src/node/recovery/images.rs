//! A spare's images: the whole slots of the records that it has logged changes to.
//!
//! C8: the log has only edits, which are of no use without a replica. So a spare has an image of each record before a
//! cut that changes it can be stored, and applies the cut to that. Images outlast the node's time as a spare, as its
//! log does, and go when three complete replicas have their cuts, or with their table. They are read when no serving
//! replica is left: for a member whose log has been condensed, or else by a salvage.
//!
//! Each begins on the heap, and counts against the log. Where the spare is also the shard's new replica, it moves
//! to its own slot once room runs short (`in_place`).

use super::in_place::InPlace;
use crate::map::{Floors, Position};
use crate::model::ids::{CutNumber, ShardId};
use crate::model::rescued::SlotId;
use crate::model::slot;
use crate::node::context::Shared;
use crate::node::store::{Store, Tables};
use crate::wire::edits::apply_runs;
use crate::wire::log::{Chunk, Entry, Image};
use std::collections::{BTreeMap, VecDeque};

/// What an image on the heap costs besides its slot: 48 bytes in a tree that may be only half full, 24 in a queue that
/// grows by doubling, and the allocator's 16.
const OVERHEAD_BYTES: u64 = 144;
/// So many are dropped or moved at a time. All at once would hold the cuts up.
const STEP: usize = 4096;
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

    /// Keeps a record's image for the next `cut`, and returns whether there is one that is up to date. That is so if it
    /// is no older than the epoch, which `began` after some cut, since this node has logged every change from then on.
    pub fn keep_for(&mut self, cut: CutNumber, began: CutNumber, at: Position) -> bool {
        if self.keep_in_place_for(cut, at) {
            return true;
        }
        let held = self.shards.get_mut(&at.shard).and_then(|it| it.held.get_mut(&(at.table, at.offset)));
        let Some(held) = held.filter(|held| held.as_of >= began) else { return false };
        (held.as_of, held.needed_for) = (CutNumber(cut.0 - 1), cut);
        true
    }

    /// Whether [`keep_for`](Self::keep_for) would find an image.
    pub fn is_current(&self, began: CutNumber, at: Position) -> bool {
        let held = self.shards.get(&at.shard).and_then(|it| it.held.get(&(at.table, at.offset)));
        held.is_some_and(|held| held.as_of >= began)
            || self.in_place.present(at.shard).is_some_and(|term| term.has((at.table, at.offset)))
    }

    fn keep_in_place_for(&mut self, cut: CutNumber, at: Position) -> bool {
        let term = self.in_place.present_mut(at.shard).filter(|it| it.has((at.table, at.offset)));
        term.map(|term| term.keep_for(cut)).is_some()
    }

    /// Takes a record's slot as it is just before `cut`.
    pub fn insert(&mut self, cut: CutNumber, at: Position, slot: &[u64]) {
        // An image from an earlier epoch may have moved to the table while this was being fetched. It is as good, and a
        // second one on the heap would miss the later cuts.
        if self.keep_in_place_for(cut, at) {
            return;
        }
        let (shard, id) = (self.shards.entry(at.shard).or_default(), (at.table, at.offset));
        let held = Held { as_of: CutNumber(cut.0 - 1), needed_for: cut, slot: slot.into() };
        let cost_bytes = held.cost_bytes();
        if shard.held.insert(id, held).is_none() {
            shard.bytes += cost_bytes;
            shard.queue.push_back((cut, id));
        }
    }

    /// Applies a part of the cut that has just been logged.
    pub fn apply(&mut self, tables: &Tables, shard: ShardId, chunk: &Chunk) {
        self.in_place.present(shard).inspect(|term| term.apply(tables, chunk));
        let Some(OfShard { held, .. }) = self.shards.get_mut(&shard) else { return };
        for Entry { table, offset, edits, .. } in chunk.entries() {
            let held = held.get_mut(&(table, offset)).filter(|held| held.as_of.next() == chunk.cut);
            // The cut may also have dropped the table.
            if let Some((held, store)) = held.zip(tables.get(table)) {
                apply_runs(&chunk.bytes, edits, store.shape.record_words(), &mut held.slot);
                slot::set_stamp(&mut held.slot, chunk.cut.0);
                held.as_of = chunk.cut;
            }
        }
    }

    /// Marks those that nobody needs for [`drop_some`](Self::drop_some).
    pub fn trim(&mut self, floors: &Floors) {
        self.shards.iter_mut().for_each(|(&shard, it)| it.floor = floors.of(shard).max(it.floor));
        self.in_place.trim(floors);
    }

    /// Drops some that the floor has passed, or whose table is gone. A shard without room has a floor that stands still.
    pub fn drop_some(&mut self, shared: &mut Shared, tables: &Tables) {
        let mut steps = 0;
        self.shards.retain(|_, shard| {
            if shard.table_changes != tables.changes && steps < STEP {
                steps += shard.queue.len();
                shard.follow(tables);
            }
            let OfShard { held, queue, floor, bytes, .. } = shard;
            while let Some((_, id @ (table, _))) = queue.pop_front_if(|(cut, _)| cut <= floor && steps < STEP)
            {
                steps += 1;
                match held[&id].needed_for {
                    cut if cut > *floor && tables.get(table).is_some() => queue.push_back((cut, id)),
                    _ => *bytes -= held.remove(&id).map_or(0, |held| held.cost_bytes()),
                }
            }
            !held.is_empty()
        });
        if steps >= STEP {
            shared.wake = shared.now;
        }
    }

    /// Moves some of the latest into their tables. That waits until their memory has been touched, or the cuts would.
    pub fn move_some(&mut self, shared: &mut Shared, tables: &Tables, is_room_short: bool) {
        let mut steps = 0;
        for (&shard, OfShard { held, queue, bytes, .. }) in
            self.shards.iter_mut().filter(|_| !shared.prefaulting)
        {
            let Some(term) = self.in_place.present_mut(shard).filter(|it| is_room_short || !it.is_empty())
            else {
                continue;
            };
            // One that is no older than the term is up to date, since it would have been fetched again had it changed.
            while steps < STEP
                && let Some(&(_, id @ (table, offset))) = queue.back()
                && let Some(image) = held.get_mut(&id).filter(|image| image.as_of >= term.after)
                && (term.insert(tables, Position { shard, table, offset }, &mut image.slot)
                    || tables.get(table).is_none())
            {
                steps += 1;
                term.keep_for(image.needed_for);
                *bytes -= image.cost_bytes();
                held.remove(&id);
                queue.pop_back();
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
        let held = self.shards.get(&shard).into_iter().flat_map(|it| it.held.range((table, offset)..));
        let on_heap = held.filter(|(_, held)| held.as_of >= since).map(|(&id, _)| id);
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
            bytes += image.as_ref().map_or(0, |image| 8 * image.slot.len() as u64 + OVERHEAD_BYTES);
            listed.extend(image);
        }
        listed
    }
}
