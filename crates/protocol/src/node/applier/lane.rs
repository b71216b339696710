//! One share of the applier's work. Each record belongs to one lane, so lanes can run side by side.

use super::history::History;
use super::plan::{Plan, Planned};
use super::{Store, find_store};
use crate::model::ids::{CutNumber, Incarnation};
use crate::model::slot::{self, LOCK_WORD, Lock, STAMP_WORD};
use crate::node::context::Role;
use crate::node::scan::Handover;
use crate::wire::inbox::{self, Posted};
use farline_verbs::{LINE_BYTES, Region};

/// Slots are prefetched in bursts of this many. A miss in the TLB holds a prefetch up, above all in a
/// virtual machine, and only misses that are close together in the code overlap.
const PREFETCH_BURST: usize = 32;

/// What all lanes need to know of the cut that is being applied.
pub struct CutWork<'a> {
    pub role: &'a Role,
    pub cut: CutNumber,
    /// The batches that concern this node, in order.
    pub batches: &'a [(Incarnation, Posted)],
    pub inboxes: &'a Region,
    pub stores: &'a [Store],
    pub handover: Option<&'a Handover>,
    pub step_records: usize,
}

/// A word of a slot, as it was before the cut.
#[derive(Debug)]
struct Replaced {
    /// The record's index in the plan.
    record: u32,
    /// Where in the slot it is. The first line's stamp stands for them all.
    position: u32,
    value: u64,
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
    /// R14: in the order in which they were replaced.
    replaced: Vec<Replaced>,
}

impl Lane {
    pub fn new(plan: Plan, history: History) -> Lane {
        Lane { plan, history, done: None, slot: Vec::new(), replaced: Vec::new() }
    }

    pub fn is_finished(&self) -> bool {
        self.done == Some(self.plan.records().len())
    }

    /// Applies some more of this lane's part of the cut.
    pub fn step(&mut self, work: &CutWork) {
        let done = self.done.unwrap_or_else(|| {
            self.plan.make(work);
            self.replaced.clear();
            0
        });
        let end = self.plan.records().len().min(done + work.step_records);
        for first in (done..end).step_by(PREFETCH_BURST) {
            let burst = first..end.min(first + PREFETCH_BURST);
            self.plan.records()[burst.clone()].iter().for_each(|record| prefetch(work, record));
            burst.for_each(|index| self.apply(work, index));
        }
        self.done = Some(end);
    }

    #[inline]
    fn apply(&mut self, work: &CutWork, index: usize) {
        let (record, map) = (&self.plan.records()[index], &work.role.map);
        if work.role.is_being_sent(record.shard) {
            // R13: it may lack the version that the edits are meant for. They stay in the plan.
            return;
        }
        let Store { shape, region, pinned } = &work.stores[usize::from(record.store)];
        let is_primary = map.primary(record.shard) == work.role.me;
        let next_lock = |word: u64| match Lock(word) {
            lock if !is_primary || record.lock_holder != Some(lock.holder()) => lock.0,
            lock if lock.is_wanted() => Lock::combiner(Incarnation::combiner(map.epoch)).0,
            _ => Lock::FREE.0,
        };
        if !record.has_edits() {
            return region.change_line(record.offset, |line| line[LOCK_WORD] = next_lock(line[LOCK_WORD]));
        }
        let record_words = shape.record_words();
        self.slot.resize(slot::words(record_words), 0);
        let slot = &mut self.slot[..];
        region.read_settled(record.offset, slot);
        let _held_until_written =
            work.handover.and_then(|handover| handover.offer(shape.table, record.offset, slot));
        // Only the primary is read, so only it keeps older versions.
        if is_primary {
            let is_pinned = pinned.is_some_and(|pinned| slot[STAMP_WORD] <= pinned.0);
            self.history.save(slot, is_pinned, work.cut);
        }
        let mut replacing = |position: usize, value| {
            self.replaced.push(Replaced { record: index as u32, position: position as u32, value })
        };
        replacing(STAMP_WORD, slot[STAMP_WORD]);
        for edits in self.plan.edits(record) {
            inbox::apply_edits(self.plan.bytes(), edits, record_words, slot, &mut replacing);
        }
        slot::set_stamp(slot, work.cut.0);
        // The line with the lock word goes last, so that the next holder finds the whole record.
        region.write_around(record.offset, slot.as_chunks().0, LOCK_WORD, next_lock);
    }

    /// Puts back all that it replaced in the last cut, and forgets that cut. Nobody may be reading.
    pub fn undo(&mut self, stores: &[Store]) {
        for Replaced { record, position, value } in self.replaced.drain(..).rev() {
            let record = &self.plan.records()[record as usize];
            let store =
                find_store(stores, self.plan.table(record)).expect("a dropped table outlasts its cut");
            let Store { shape, region, .. } = &stores[store];
            if position as usize == STAMP_WORD {
                let lines = (0..shape.slot_bytes()).step_by(LINE_BYTES as usize);
                lines.for_each(|line| region.store(record.offset + line, value));
            } else {
                region.store(record.offset + 8 * u64::from(position), value);
            }
        }
        self.forget_cut();
    }

    pub fn forget_cut(&mut self) {
        self.plan.clear();
        self.replaced.clear();
    }
}

#[inline]
fn prefetch(work: &CutWork, record: &Planned) {
    let Store { shape, region, .. } = &work.stores[usize::from(record.store)];
    region.prefetch_to_change(record.offset);
    if shape.slot_bytes() > LINE_BYTES {
        region.prefetch_to_change(record.offset + LINE_BYTES);
    }
}
