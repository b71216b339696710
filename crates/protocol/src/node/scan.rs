//! A scan visits every record of one committed state exactly once, while the applier goes on.
//!
//! The host drives it on another thread. It scans the slots in order, and takes those that are stamped
//! at or below the state. Before the applier overwrites such a slot ahead of the scan, it hands the old
//! version over. The applier never waits for the scan's consumer: if too much piles up, the scan fails.

use crate::map::Losses;
use crate::model::ids::{CutNumber, Epoch, ShardId, TableId};
use crate::model::job::{Digest, OVERTAKEN_BY_UPDATES, StateId};
use crate::model::rescued::Rescued;
use crate::model::slot::{self, STAMP_WORD};
use crate::model::table::{Shape, TableEntry};
use crate::redo::Replayed;
use farline_verbs::Region;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The most old versions that wait for the scan. It holds as much again while it works through them.
pub(super) const HANDED_BYTES_MAX: usize = 96 << 20;
/// How much is scanned between two looks at what has been handed over.
const STEP_BYTES: u64 = 256 << 10;

/// What the applier and the scan share.
#[derive(Debug)]
pub struct Handover {
    pub cut: CutNumber,
    /// The tables of the state, which may have been dropped since.
    pub shapes: Vec<Shape>,
    /// The shards that are scanned, in rising order.
    shards: Vec<ShardId>,
    words_max: usize,
    pile: Mutex<Pile>,
    has_seen_changes: AtomicBool,
}

#[derive(Debug)]
pub struct Pile {
    /// The scan has read everything before this table, shard and offset.
    scanned: (TableId, ShardId, u64),
    /// For each old version: its table, its offset, and its slot.
    words: Vec<u64>,
    /// Why nothing more is handed over.
    ended: Option<&'static str>,
}

impl Pile {
    /// The scan may be waiting for a disk that hangs while others begin, so the memory cannot be left to it.
    fn end(&mut self, reason: &'static str) {
        self.ended.get_or_insert(reason);
        self.words = Vec::new();
    }
}

impl Handover {
    fn pile(&self) -> MutexGuard<'_, Pile> {
        self.pile.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes a slot that is about to be overwritten, if the scan still needs it. The result must be held
    /// until the slot has been written, or the scan could take this version and then scan it as well.
    pub fn offer(&self, table: TableId, offset: u64, slot: &[u64]) -> Option<MutexGuard<'_, Pile>> {
        if !self.has_seen_changes.load(Relaxed) {
            self.has_seen_changes.store(true, Relaxed);
        }
        if slot[STAMP_WORD] > self.cut.0 {
            return None;
        }
        let shape = self.shapes[self.shapes.binary_search_by_key(&table, |shape| shape.table).ok()?];
        // The table may have grown since.
        let shard = shape.shard_of(offset).filter(|shard| self.shards.binary_search(shard).is_ok())?;
        let mut pile = self.pile();
        if pile.ended.is_some() || (table, shard, offset) < pile.scanned {
            return None;
        }
        if pile.words.len() + 2 + slot.len() > self.words_max {
            pile.end(OVERTAKEN_BY_UPDATES);
            return None;
        }
        pile.words.extend([table.0.into(), offset]);
        pile.words.extend_from_slice(slot);
        Some(pile)
    }

    pub fn end(&self, reason: &'static str) {
        self.pile().end(reason);
    }

    pub fn has_ended(&self) -> bool {
        self.pile().ended.is_some()
    }
}

/// One record of the state.
#[derive(Clone, Copy, Debug)]
pub struct Visited<'a> {
    /// Its table's index in [`Scan::tables`].
    pub table: usize,
    /// Its shard's index in [`Scan::shards`].
    pub shard: usize,
    /// Its id.
    pub id: u64,
    /// Its fields.
    pub record: &'a [u64],
}

/// One node's part of one committed state. No other scan starts on the node until this is dropped or has been ended.
#[derive(Debug)]
pub struct Scan {
    /// The state.
    pub state: StateId,
    /// The checkpoint that the cluster was last restored from.
    pub restored_from: Option<StateId>,
    /// Its tables, by rising id.
    pub tables: Vec<Arc<TableEntry>>,
    /// Those that have lost records, each with how many. Those records are not visited.
    pub damaged: Vec<(Arc<TableEntry>, u64)>,
    /// The shards of which this node is a complete replica, in rising order.
    pub shards: Vec<ShardId>,
    /// One for each table and shard, in the order of the scan.
    pub digests: Vec<Digest>,
    regions: Vec<Arc<Region>>,
    /// For each table, where the lost records of a shard begin. Replicas need not agree on those slots.
    pub(super) lost: Vec<BTreeMap<ShardId, u64>>,
    /// Those among them that are not lost after all, and the others that are.
    pub(super) rescued: Rescued,
    pub(super) handover: Arc<Handover>,
    /// Which of the digests the scan is at, and at which row of that shard.
    position: (usize, u64),
    scanned_bytes: u64,
    scanned: Vec<u64>,
    handed: Vec<u64>,
    /// The id, the stamp and the words of the record that is being visited.
    entry: Vec<u64>,
}

impl Scan {
    pub(super) fn new(
        state: StateId,
        tables: Vec<(Arc<TableEntry>, Arc<Region>)>,
        shards: Vec<ShardId>,
        words_max: usize,
    ) -> Scan {
        let (tables, regions): (Vec<_>, _) = tables.into_iter().unzip();
        let shapes: Vec<_> = tables.iter().map(|entry| entry.shape).collect();
        let digests = shapes
            .iter()
            .flat_map(|shape| shards.iter().map(|&shard| Digest { table: shape.table, shard, sum: 0 }))
            .collect();
        // Only address space until it is used, and the applier never has to move it.
        let pile =
            Pile { scanned: (TableId(0), ShardId(0), 0), words: Vec::with_capacity(words_max), ended: None };
        Scan {
            handover: Arc::new(Handover {
                cut: state.cut,
                shapes,
                shards: shards.clone(),
                words_max,
                pile: Mutex::new(pile),
                has_seen_changes: AtomicBool::new(false),
            }),
            state,
            restored_from: None,
            damaged: Vec::new(),
            lost: vec![BTreeMap::new(); tables.len()],
            rescued: Rescued::default(),
            tables,
            shards,
            digests,
            regions,
            position: (0, 0),
            scanned_bytes: 0,
            scanned: Vec::new(),
            handed: Vec::with_capacity(words_max),
            entry: Vec::new(),
        }
    }

    /// One of what a redo log has brought back. Of its state, it knows only the cut.
    pub fn of_replayed(Replayed { cut, catalog, shards, regions }: &Replayed) -> Scan {
        let state = StateId { unix_milliseconds: 0, history: 0, epoch: Epoch(0), cut: *cut };
        let tables = catalog.tables.values().cloned().zip(regions.values().cloned()).collect();
        let mut scan = Scan::new(state, tables, shards.clone(), 0);
        let losses = Losses::new(&catalog.facts.losses, &catalog.rescued);
        scan.lost = scan.tables.iter().map(|entry| losses.lost_tails(entry.shape)).collect();
        scan.rescued = catalog.rescued.clone();
        scan
    }

    /// How much has been scanned, and how much there is.
    pub fn progress_bytes(&self) -> (u64, u64) {
        let shard_bytes: u64 = self.tables.iter().map(|entry| entry.shape.shard_bytes()).sum();
        (self.scanned_bytes, shard_bytes * self.shards.len() as u64)
    }

    /// Whether the applier has changed any record since the last call.
    pub fn has_seen_changes(&self) -> bool {
        self.handover.has_seen_changes.swap(false, Relaxed)
    }

    /// How many of the digests are final. No more records come for their tables and shards.
    pub fn finished(&self) -> usize {
        self.position.0
    }

    /// Visits some more records, in no set order. Returns `false` once all have been, or why it failed.
    pub fn step(&mut self, mut visit: impl FnMut(Visited<'_>)) -> Result<bool, &'static str> {
        let (index, row) = self.position;
        let Some(&Digest { shard, .. }) = self.digests.get(index) else { return Ok(false) };
        let table = index / self.shards.len();
        let shape = self.tables[table].shape;
        let (slot_bytes, run) = (shape.slot_bytes(), shape.runs(shard, row).next().expect("the row exists"));
        let range = run.start..run.end.min(run.start + STEP_BYTES / slot_bytes * slot_bytes);
        let (mut scanned, mut handed) = (std::mem::take(&mut self.scanned), std::mem::take(&mut self.handed));
        scanned.resize((range.end - range.start) as usize / 8, 0);
        self.regions[table].read(range.start, &mut scanned);
        handed.clear();
        {
            let mut pile = self.handover.pile();
            pile.ended.map_or(Ok(()), Err)?;
            pile.scanned = (shape.table, shard, range.end);
            std::mem::swap(&mut pile.words, &mut handed);
        }
        let mut rest = &handed[..];
        while let [id, offset, ref words @ ..] = *rest {
            let its_table = self.tables.partition_point(|entry| u64::from(entry.shape.table.0) < id);
            let slot;
            (slot, rest) = words.split_at(self.tables[its_table].shape.slot_bytes() as usize / 8);
            if its_table == table && range.contains(&offset) {
                // The scan may have seen it before, during or after the change.
                scanned[(offset - range.start) as usize / 8..][..slot.len()].copy_from_slice(slot);
            } else {
                self.take(its_table, offset, slot, &mut visit);
            }
        }
        let offsets = range.clone().step_by(slot_bytes as usize);
        for (slot, offset) in scanned.chunks_exact(slot_bytes as usize / 8).zip(offsets) {
            self.take(table, offset, slot, &mut visit);
        }
        let row = row + (range.end - range.start) / slot_bytes;
        self.position = if row == shape.rows() { (index + 1, 0) } else { (index, row) };
        self.scanned_bytes += range.end - range.start;
        (self.scanned, self.handed) = (scanned, handed);
        Ok(true)
    }

    /// A slot that is newer than the state has been handed over, or else it is corrupt, and then the
    /// digest lacks it.
    fn take(&mut self, table: usize, offset: u64, slot: &[u64], visit: &mut impl FnMut(Visited<'_>)) {
        let shape = self.tables[table].shape;
        let Some(stamp) = slot::stamp(slot).filter(|&stamp| stamp <= self.state.cut.0) else { return };
        let (shard, id) = shape.occupant(offset);
        let is_in_a_tail = self.lost[table].get(&shard).is_some_and(|&first| offset >= first);
        if is_in_a_tail && !self.rescued.contains((shape.table, offset)) {
            return;
        }
        let Some(shard) = self.shards.binary_search(&shard).ok().filter(|_| id < shape.record_count) else {
            return;
        };
        self.entry.resize(2 + shape.record_words(), 0);
        self.entry[..2].copy_from_slice(&[id, stamp]);
        slot::unpack(slot, &mut self.entry[2..]);
        // A sum, since replicas meet the records in different orders. Locks and links are left out,
        // since only the primary has them.
        let digest = &mut self.digests[table * self.shards.len() + shard];
        digest.sum = digest.sum.wrapping_add(Digest::term(&self.entry));
        visit(Visited { table, shard, id, record: &self.entry[2..] });
    }
}

impl Drop for Scan {
    fn drop(&mut self) {
        let mut pile = self.handover.pile();
        pile.ended = Some("it is over");
        let words = std::mem::take(&mut pile.words);
        // Giving the memory back takes time, which the applier should not spend waiting.
        drop(pile);
        drop(words);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::schema::{Schema, Type};
    use crate::model::table::TableSpec;

    const SHAPE: Shape = Shape { added_count: 40_000, ..Shape::new(TableId(20), 96, 2, 50_001) };
    const STATE: StateId = StateId { unix_milliseconds: 0, history: 0, epoch: Epoch(1), cut: CutNumber(5) };

    fn overwrite(region: &Region, handover: Option<&Handover>, id: u64, stamp: u64, value: u64) {
        let (offset, mut slot) = (SHAPE.fully_grown().place(id).offset, [0; 16]);
        region.read(offset, &mut slot);
        let _held = handover.and_then(|handover| handover.offer(SHAPE.table, offset, &slot));
        slot.fill(value);
        slot::set_stamp(&mut slot, stamp);
        region.write(offset, &slot);
    }

    /// Each record holds its id.
    fn scan(words_max: usize) -> Scan {
        let region = Arc::new(Region::new(SHAPE.reserved_bytes()).unwrap());
        (0..SHAPE.record_count).for_each(|id| overwrite(&region, None, id, id % 6, id));
        let schema = Schema::new().plain("all", Type::Bytes(96));
        let spec = TableSpec { name: "t".into(), schema, record_count: SHAPE.record_count, nonce: 0 };
        let tables = vec![(Arc::new(TableEntry { spec, shape: SHAPE, since: Default::default() }), region)];
        Scan::new(STATE, tables, (0..4).map(ShardId).collect(), words_max)
    }

    #[test]
    fn every_record_of_the_state_is_visited_once_while_another_thread_overwrites_them() {
        let mut quiet = scan(1 << 20);
        while quiet.step(|_| {}).unwrap() {}
        for seed in 0..20 {
            let (mut scan, mut visits) = (scan(1 << 20), vec![0; SHAPE.record_count as usize]);
            let (region, handover) = (Arc::clone(&scan.regions[0]), Arc::clone(&scan.handover));
            let (mut random, mut stamp) = (fastrand::Rng::with_seed(seed), STATE.cut.0);
            let grown = SHAPE.grown_to(SHAPE.record_count * (1 + seed % 2));
            region.extend(grown.reserved_bytes()).unwrap();
            let mut change = move || {
                stamp += 1;
                overwrite(&region, Some(&handover), random.u64(..grown.record_count), stamp, u64::MAX);
            };
            (0..1000).for_each(|_| change());
            let handover = Arc::clone(&scan.handover);
            let applier = std::thread::spawn(move || {
                while !handover.has_ended() {
                    change();
                }
            });
            let mut visit = |visited: Visited<'_>| {
                assert_eq!(visited.record, [visited.id; 12]);
                visits[visited.id as usize] += 1;
            };
            while scan.step(&mut visit).unwrap() {}
            assert!(visits.iter().all(|&count| count == 1));
            assert_eq!(scan.digests, quiet.digests);
            drop(scan);
            applier.join().unwrap();
        }
    }

    #[test]
    fn a_scan_that_falls_behind_fails_and_the_applier_goes_on() {
        let mut scan = scan(1000);
        (0..100).for_each(|id| overwrite(&scan.regions[0], Some(&scan.handover), id, 6, 0));
        assert!(scan.handover.pile().words.len() <= 1000);
        assert!(scan.step(|_| {}).unwrap_err().contains("faster"));
    }

    #[test]
    fn a_scan_that_has_been_ended_keeps_no_old_versions_while_it_waits_for_its_disk() {
        for changes in [10, 100] {
            let scan = scan(1000);
            (0..changes).for_each(|id| overwrite(&scan.regions[0], Some(&scan.handover), id, 6, 0));
            if !scan.handover.has_ended() {
                scan.handover.end("its state has been discarded");
            }
            assert_eq!(scan.handover.pile().words.capacity(), 0);
        }
    }
}
