//! One share of the applier's work. Each record belongs to one lane, so lanes can run side by side.

use super::history::History;
use super::plan::{CutWork, Plan, Planned};
use crate::model::ids::{Incarnation, ShardId};
use crate::model::slot::{self, LOCK_WORD, Lock};
use crate::node::store::Store;
use crate::wire::log::ChunkMaker;
use farline_verbs::{BURST, Intent, prefetch_all, prefetch_burst};
use std::ops::Range;

/// A shard's part of a large cut is logged in chunks of about this size.
const CHUNK_BYTES: usize = 256 << 10;

/// A step ends early when its slots have come to this much for each record that it may take.
const STEP_BYTES_PER_RECORD: usize = 256;

/// Aligned so that two lanes never share a cache line.
#[derive(Debug)]
#[repr(align(128))]
pub struct Lane {
    pub plan: Plan,
    pub history: History,
    /// How many of the plan's records are done, or `None` if the cut has not been planned yet.
    pub done: Option<usize>,
    slot: Vec<u64>,
    /// Whether the node keeps a redo log, which takes the chunks of every serving replica.
    has_redo_log: bool,
    /// By shard: the entries that it has logged of this cut, but for those in `full`.
    logged: Vec<ChunkMaker>,
    full: Vec<(ShardId, Vec<u8>)>,
}

impl Lane {
    pub fn new(plan: Plan, history: History, has_redo_log: bool) -> Lane {
        Lane {
            plan,
            history,
            done: None,
            slot: Vec::new(),
            has_redo_log,
            logged: Vec::new(),
            full: Vec::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.done == Some(self.plan.records().len())
    }

    /// Applies some more of this lane's part of the cut.
    pub fn step(&mut self, work: &CutWork) {
        let done = self.done.unwrap_or_else(|| {
            self.plan.make(work);
            0
        });
        let end = self.plan.records().len().min(done + work.step_records);
        let Lane { plan, history, slot, .. } = self;
        let (mut first, mut bytes) = (done, 0);
        while first < end && bytes / STEP_BYTES_PER_RECORD < work.step_records {
            let burst = &plan.records()[first..end.min(first + BURST)];
            first += burst.len();
            let served = || burst.iter().filter(|record| work.role.duty(record.shard).serves);
            let lines = |record: &Planned| {
                let operands = record.first_operands();
                prefetch_all(work.gathered.bytes().get(operands..=operands).unwrap_or_default());
                work.stores[usize::from(record.store)].first_lines(record.offset)
            };
            prefetch_burst(Intent::Change, served().map(lines));
            for record in served() {
                let words = work.stores[usize::from(record.store)].bounds.slot_words;
                bytes += 8 * words;
                // The same code, for the two usual lengths in a form that the compiler can unroll.
                match words {
                    8 => apply(work, plan, record, history, &mut [0; 8]),
                    16 => apply(work, plan, record, history, &mut [0; 16]),
                    _ => {
                        slot.resize(words, 0);
                        apply(work, plan, record, history, slot);
                    }
                }
            }
        }
        if self.has_redo_log || !work.role.logged.is_empty() {
            self.log(work, done..first);
        }
        self.done = Some(first);
    }

    /// Sets aside the changes to those of these records whose shards this node logs, in memory or on disk.
    #[inline(never)]
    fn log(&mut self, work: &CutWork, records: Range<usize>) {
        self.logged.resize_with(work.role.map.shards.len(), ChunkMaker::default);
        // In a smaller step, most chunks get nothing.
        if records.len() >= work.role.served.len() {
            work.role.served.iter().for_each(|shard| self.logged[shard.index()].prefetch());
        }
        for record in &self.plan.records()[records] {
            let duty = work.role.duty(record.shard);
            if (duty.logs || duty.serves && self.has_redo_log) && record.has_edits() {
                let (Store { shape, pinned, .. }, chunk) =
                    (&work.stores[usize::from(record.store)], &mut self.logged[record.shard.index()]);
                let put_runs = |chunk: &mut _| self.plan.put_runs(work.gathered.bytes(), record, chunk);
                chunk.push(work.cut, (shape.table, record.offset), pinned, put_runs);
                if chunk.bytes().len() >= CHUNK_BYTES {
                    self.full.push((record.shard, chunk.bytes().to_vec()));
                    chunk.clear();
                }
            }
        }
    }

    /// Hands over what it has logged of the cut. Its own buffers keep their size.
    pub fn drain_chunks(&mut self, mut take: impl FnMut(ShardId, &[u8])) {
        self.full.drain(..).for_each(|(shard, bytes)| take(shard, &bytes));
        for (chunk, shard) in self.logged.iter_mut().zip(0..).filter(|(chunk, _)| !chunk.bytes().is_empty()) {
            take(ShardId(shard), chunk.bytes());
            chunk.clear();
        }
    }
}

/// Writes one record of a serving replica. `slot` is room for a copy of it.
#[inline(always)]
fn apply(work: &CutWork, plan: &Plan, record: &Planned, history: &mut History, slot: &mut [u64]) {
    let (store @ Store { shape, region, pinned, .. }, duty) =
        (&work.stores[usize::from(record.store)], work.role.duty(record.shard));
    let freer = work.gathered.batches.get(record.freeing_batch as usize);
    let next_lock = |word: u64| match Lock(word) {
        lock if freer.is_none_or(|batch| batch.writer != lock.holder()) => lock.0,
        lock if lock.is_wanted() => Lock::combiner(Incarnation::combiner(work.role.map.epoch)).0,
        _ => Lock::FREE.0,
    };
    if !record.has_edits() {
        return region.change_line(record.offset, |line| line[LOCK_WORD] = next_lock(line[LOCK_WORD]));
    }
    region.read_settled(record.offset, slot);
    let _held_until_written =
        work.handover.and_then(|handover| handover.offer(shape.table, record.offset, slot));
    history.save((store, record.offset), slot, duty.is_read, *pinned, work.cut);
    plan.edit(work.gathered.bytes(), record, slot);
    slot::set_stamp(slot, work.cut.0);
    // The line with the lock word goes last, so that the next holder finds the whole record.
    region.write_around(record.offset, slot.as_chunks().0, LOCK_WORD, next_lock);
}
