//! Applies fetched parts of the log to the followers' slots.
//!
//! C7: each entry names the pinned snapshots that its cut had to spare, so replay saves the same versions of
//! them as a serving replica did. Nobody reads a follower, so it saves no recent ones, and its shards need not
//! be at the same cut.

use super::history::History;
use super::plan::lane_of;
use crate::map::Base;
use crate::model::ids::ShardId;
use crate::model::slot::{self, LOCK_WORD, Lock, STAMP_WORD};
use crate::node::store::{Store, Tables};
use crate::wire::edits::apply_runs;
use crate::wire::log::{Chunk, Entry};
use farline_verbs::{BURST, Intent, prefetch_burst};

/// Applies one lane's share of `fetched`, in order.
pub fn replay(
    tables: &Tables,
    fetched: &[(ShardId, Base, Vec<Chunk>)],
    lane: u64,
    lanes: u64,
    history: &mut History,
) {
    let chunks = fetched
        .iter()
        .flat_map(|(shard, base, chunks)| chunks.iter().map(move |chunk| (*shard, *base, chunk)));
    let mut entries = chunks.flat_map(|(shard, base, chunk)| {
        chunk.entries().filter(|entry| lane_of(entry.offset, lanes) == lane).filter_map(move |entry| {
            // The table may have been dropped since.
            let store = tables.get(entry.table).filter(|store| store.shape.contains(shard, entry.offset))?;
            // C6: a slot that has yet to be copied will come with this cut in it.
            base.has(entry.table, entry.offset).then_some((store, chunk, entry))
        })
    });
    let (mut burst, mut slot) = (Vec::with_capacity(BURST), Vec::new());
    loop {
        burst.extend(entries.by_ref().take(BURST));
        if burst.is_empty() {
            return;
        }
        prefetch_burst(Intent::Change, burst.iter().map(|(store, _, entry)| store.first_lines(entry.offset)));
        burst.drain(..).for_each(|entry| replay_entry(tables, entry, history, &mut slot));
    }
}

/// Applies an entry, unless its slot has had it. `slot` is room for a copy of that.
#[inline]
pub fn replay_entry(
    tables: &Tables,
    (store, chunk, entry): (&Store, &Chunk, Entry),
    history: &mut History,
    slot: &mut Vec<u64>,
) {
    let (Store { shape, region, .. }, Entry { table, offset, pinned, edits }) = (store, entry);
    slot.resize(slot::words(shape.record_words()), 0);
    region.read_settled(offset, slot);
    if slot[STAMP_WORD] >= chunk.cut.0 {
        return;
    }
    let _held_until_written = tables.handover().and_then(|it| it.offer(table, offset, slot));
    history.save((store, offset), slot, false, pinned, chunk.cut);
    apply_runs(&chunk.bytes, edits, shape.record_words(), slot);
    slot::set_stamp(slot, chunk.cut.0);
    region.write_around(offset, slot.as_chunks().0, LOCK_WORD, |_| Lock::FREE.0);
}
