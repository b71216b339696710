//! One share of the applier's work. Each record belongs to one lane, so lanes can run side by side.

use super::Store;
use super::history::History;
use super::plan::{Plan, Planned};
use super::walk::Handover;
use crate::ids::{CutNumber, Incarnation};
use crate::inbox::{self, Posted};
use crate::node::Role;
use crate::slot::{self, LOCK_WORD, Lock, STAMP_WORD};
use farline_fabric::{LINE_BYTES, Region};

/// Slots are prefetched in bursts of this many. A miss in the TLB holds a prefetch up, above all in a
/// virtual machine, and only misses that are close together in the code overlap.
const PREFETCH_BURST: usize = 32;

/// What all lanes need to know of the cut that is being applied.
pub struct Job<'a> {
    pub role: &'a Role,
    pub cut: CutNumber,
    /// The batches that concern this node, in order.
    pub batches: &'a [(Incarnation, Posted)],
    pub inboxes: &'a Region,
    pub stores: &'a [Store],
    pub handover: Option<&'a Handover>,
    pub step_records: usize,
}

/// Aligned so that two lanes never share a cache line.
#[derive(Debug)]
#[repr(align(128))]
pub struct Lane {
    pub plan: Plan,
    pub history: History,
    /// How many of the plan's records are done, or `None` if the cut has not been planned yet.
    pub done: Option<usize>,
    slot: Vec<u64>,
}

impl Lane {
    pub fn new(plan: Plan, history: History) -> Lane {
        Lane { plan, history, done: None, slot: Vec::new() }
    }

    pub fn is_finished(&self) -> bool {
        self.done == Some(self.plan.records().len())
    }

    /// Applies some more of this lane's part of the cut.
    pub fn step(&mut self, job: &Job) {
        let done = self.done.unwrap_or_else(|| {
            self.plan.make(job);
            0
        });
        let end = self.plan.records().len().min(done + job.step_records);
        for first in (done..end).step_by(PREFETCH_BURST) {
            let burst = first..end.min(first + PREFETCH_BURST);
            self.plan.records()[burst.clone()].iter().for_each(|record| prefetch(job, record));
            burst.for_each(|index| self.apply(job, index));
        }
        self.done = Some(end);
    }

    #[inline]
    fn apply(&mut self, job: &Job, index: usize) {
        let (record, map) = (&self.plan.records()[index], &job.role.map);
        let Store { shape, region, kept } = &job.stores[usize::from(record.store)];
        let is_primary = map.primary(record.shard) == job.role.me;
        let next_lock = |word: u64| match Lock(word) {
            lock if !is_primary || record.lock_holder != Some(lock.holder()) => lock.0,
            lock if lock.is_wanted() => Lock::combiner(Incarnation::combiner(map.epoch)).0,
            _ => Lock::FREE.0,
        };
        if !record.has_edits() {
            return region.change_line(record.offset, |line| line[LOCK_WORD] = next_lock(line[LOCK_WORD]));
        }
        let record_words = usize::from(shape.record_bytes).div_ceil(8);
        self.slot.resize(slot::words(record_words), 0);
        let slot = &mut self.slot[..];
        region.read_settled(record.offset, slot);
        let _held_until_written =
            job.handover.and_then(|handover| handover.offer(shape.table, record.offset, slot));
        // Only the primary is read, so only it keeps older versions.
        if is_primary {
            let is_kept = kept.is_some_and(|kept| slot[STAMP_WORD] <= kept.0);
            self.history.save(slot, is_kept, job.cut);
        }
        self.plan
            .edits(record)
            .for_each(|edits| inbox::apply_edits(self.plan.bytes(), edits, record_words, slot));
        slot::set_stamp(slot, job.cut.0);
        // The line with the lock word goes last, so that the next holder finds the whole record.
        region.write_around(record.offset, slot.as_chunks().0, LOCK_WORD, next_lock);
    }
}

#[inline]
fn prefetch(job: &Job, record: &Planned) {
    let Store { shape, region, .. } = &job.stores[usize::from(record.store)];
    region.prefetch_to_change(record.offset);
    if shape.slot_bytes() > LINE_BYTES {
        region.prefetch_to_change(record.offset + LINE_BYTES);
    }
}
