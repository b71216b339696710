//! The tables' memory on one node, and the snapshot scan that may be going over it.

use crate::model::activity::TableTotals;
use crate::model::ids::{ShardId, TableId};
use crate::model::job::{
    ALREADY_SCANNING, AT_A_LIMIT, DISCARDED, NO_TABLES, Present, RESTORING, ScanCommand,
};
use crate::model::metadata::{LastPins, Metadata};
use crate::model::slot::{self, Ring, STAMP_WORD};
use crate::model::table::Shape;
use crate::node::busiest::SAMPLE_INTERVAL;
use crate::node::context::{Effect, Role, Shared};
use crate::node::scan::{HANDED_BYTES_MAX, Handover, Scan};
use crate::redo::Feed;
use crate::wire::layout;
use farline_verbs::{LINE_BYTES, LINE_WORDS, Memory, Region};
use std::io;
use std::ops::Range;
use std::sync::Arc;

const DISCARD_STEP_BYTES: u64 = 8 << 20;
/// A shorter run of a shard's slots has no room for a huge page.
const HUGE_RUN_BYTES_MIN: u64 = 2 << 20;
/// Each run with huge pages may split a region in two more mappings, of which a process has 65,530 by default.
const HUGE_RUNS_MAX: u32 = 16 << 10;

/// The sizes that a table's shape implies, worked out once.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub slot_words: usize,
    /// These two are of the first extent.
    shard_lines: u64,
    shards: u64,
    shape: Shape,
}

impl Bounds {
    fn of(shape: Shape) -> Bounds {
        let slot_words = shape.slot_bytes() as usize / 8;
        let shard_lines = shape.runs(ShardId(0), 0).next().expect("a table has a row").end / LINE_BYTES;
        Bounds { slot_words, shard_lines, shards: 1 << shape.shard_bits, shape }
    }

    /// As [`Shape::shard_of`], but quicker in the first extent.
    #[inline]
    pub fn shard_of(self, offset: u64) -> Option<ShardId> {
        let line = offset / LINE_BYTES;
        let (shard, end) =
            (line / self.shard_lines, line % self.shard_lines + (self.slot_words / LINE_WORDS) as u64);
        if shard >= self.shards {
            return self.shape.shard_of(offset);
        }
        (end <= self.shard_lines).then_some(ShardId(shard as u16))
    }
}

/// One table's memory.
#[derive(Debug)]
pub struct Store {
    pub shape: Shape,
    pub bounds: Bounds,
    pub region: Arc<Region>,
    pub pinned: LastPins,
    /// A bit for each extent that has huge pages.
    huge_extents: u64,
    sampled_changes: u64,
}

impl Store {
    /// The runs of a shard that have huge pages. One that reached beyond its run would spend memory on other nodes' shards.
    fn huge_runs(&self, shard: ShardId) -> impl Iterator<Item = Range<u64>> {
        let runs = self.shape.runs(shard, 0).enumerate();
        runs.filter(|(extent, _)| self.huge_extents >> extent & 1 != 0).map(|(_, run)| run)
    }

    /// Gives huge pages to at most so many more of its extents, the last and largest first.
    fn choose_huge_extents(&mut self, count: u32) {
        let runs = Vec::from_iter(self.shape.runs(ShardId(0), 0).enumerate());
        let had = self.huge_extents;
        let large =
            runs.iter().filter(|(it, run)| had >> it & 1 == 0 && run.end - run.start >= HUGE_RUN_BYTES_MIN);
        large.rev().take(count as usize).for_each(|(extent, _)| self.huge_extents |= 1 << extent);
    }

    /// Backs a shard with memory, from a row on.
    fn prefault(&self, shared: &mut Shared, shard: ShardId, first_row: u64) {
        self.huge_runs(shard).for_each(|run| self.region.allow_huge_pages(run));
        let runs = self.shape.runs(shard, first_row);
        shared.effects.extend(runs.map(|run| Effect::Prefault(Arc::clone(&self.region), run)));
    }

    /// What to prefetch of the slot at `offset`.
    #[inline]
    pub fn first_lines(&self, offset: u64) -> (&Region, [u64; 2]) {
        (&self.region, [offset, offset + LINE_BYTES * u64::from(self.bounds.slot_words > LINE_WORDS)])
    }

    /// The stamp of the slot at `offset`.
    pub fn stamp(&self, offset: u64) -> u64 {
        self.region.load(offset + 8 * STAMP_WORD as u64)
    }

    /// Where in the history its link into a ring points.
    pub fn link(&self, ring: Ring, offset: u64) -> u64 {
        let (word, shift) = self.shape.link(ring, offset);
        slot::link_at(self.region.load(word), shift)
    }

    /// Has that point at `saved`. Other lanes change the other links in its line.
    pub fn set_link(&self, ring: Ring, offset: u64, saved: u64) {
        let (word, shift) = self.shape.link(ring, offset);
        self.region.change_line(word, |line| {
            let both = &mut line[(word % LINE_BYTES / 8) as usize];
            *both = *both & !(0xFFFF_FFFF << shift) | (saved / LINE_BYTES) << shift;
        });
    }

    fn release(self, shared: &mut Shared, memory: &Memory) {
        memory.unregister(layout::table_region(self.shape.table));
        shared.effects.push_back(Effect::Release(self.region));
    }
}

/// The index of a table among `stores`.
#[inline]
pub fn find_store(stores: &[Store], table: TableId) -> Option<usize> {
    stores.binary_search_by_key(&table, |store| store.shape.table).ok()
}

/// All the tables.
#[derive(Debug)]
pub struct Tables {
    memory: Memory,
    /// By rising table id.
    pub stores: Vec<Store>,
    /// How many changes of tables these have followed. On a member that trails, the metadata knows of fewer.
    pub changes: u64,
    /// Memory of shards that this node no longer has, which it has yet to give back.
    unwanted: Vec<(TableId, ShardId, Range<u64>)>,
    /// Present while a scan needs the versions that are overwritten.
    handover: Option<Arc<Handover>>,
}

impl Tables {
    pub fn new(memory: Memory) -> Tables {
        Tables { memory, stores: Vec::new(), changes: 0, unwanted: Vec::new(), handover: None }
    }

    pub fn get(&self, table: TableId) -> Option<&Store> {
        find_store(&self.stores, table).map(|index| &self.stores[index])
    }

    /// Counts one of a sample of the changes.
    pub fn note_sampled(&mut self, table: TableId) {
        find_store(&self.stores, table).inspect(|&index| self.stores[index].sampled_changes += 1);
    }

    pub fn totals(&self, metadata: &Metadata) -> Vec<TableTotals> {
        let totals = |store: &Store| {
            let changes = store.sampled_changes * u64::from(SAMPLE_INTERVAL);
            let (entry, lines_read) = (metadata.tables.get(&store.shape.table)?, store.region.lines_read());
            (changes + lines_read > 0).then(|| TableTotals {
                table: entry.spec.name.clone(),
                lines_read,
                changes,
            })
        };
        self.stores.iter().filter_map(totals).collect()
    }

    pub fn shapes(&self) -> impl Iterator<Item = Shape> {
        self.stores.iter().map(|store| store.shape)
    }

    /// Creates, grows and drops tables until they are `shapes`, unless that is old news. No id is ever used twice.
    pub fn follow(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        changes: u64,
        shapes: &[Shape],
    ) -> io::Result<()> {
        if changes <= self.changes {
            return Ok(());
        }
        self.changes = changes;
        // Only a salvage that gives up every record can make a table smaller again.
        let stays = |had: Shape| shapes.iter().any(|shape| had.grown_to(shape.record_count) == *shape);
        for dropped in self.stores.extract_if(.., |store| !stays(store.shape)) {
            self.unwanted.retain(|(table, ..)| *table != dropped.shape.table);
            dropped.release(shared, &self.memory);
        }
        for &shape in shapes {
            let (index, first_new_row) =
                match self.stores.binary_search_by_key(&shape.table, |store| store.shape.table) {
                    Ok(index) if self.stores[index].shape == shape => continue,
                    Ok(index) => {
                        let store = &mut self.stores[index];
                        store.region.extend(shape.reserved_bytes())?;
                        store.bounds = Bounds::of(shape);
                        (index, std::mem::replace(&mut store.shape, shape).rows())
                    }
                    Err(index) => {
                        let region = Arc::new(Region::sparse(shape.reserved_bytes())?);
                        self.memory.register(layout::table_region(shape.table), Arc::clone(&region));
                        let (bounds, pinned) = (Bounds::of(shape), LastPins::default());
                        self.stores.insert(
                            index,
                            Store { shape, bounds, region, pinned, huge_extents: 0, sampled_changes: 0 },
                        );
                        (index, 0)
                    }
                };
            let huge_extents: u32 = self.stores.iter().map(|store| store.huge_extents.count_ones()).sum();
            let store = &mut self.stores[index];
            store.choose_huge_extents((HUGE_RUNS_MAX >> shape.shard_bits).saturating_sub(huge_extents));
            role.map.shards_of(role.me).for_each(|shard| store.prefault(shared, shard, first_new_row));
            self.make_room_beside_scan(shared, role);
        }
        Ok(())
    }

    /// Takes the tables and their pinned snapshots from `metadata`.
    pub fn follow_metadata(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        metadata: &Metadata,
    ) -> io::Result<()> {
        // A member that trails could not refuse to confirm it.
        if let Some(handover) = self.handover().filter(|handover| metadata.has_discarded(handover.cut)) {
            handover.end(DISCARDED);
        }
        let shapes: Vec<_> = metadata.tables.values().map(|entry| entry.shape).collect();
        self.follow(shared, role, metadata.table_changes, &shapes)?;
        for store in &mut self.stores {
            store.pinned = metadata.pinned.get(&store.shape.table).copied().unwrap_or_default();
        }
        Ok(())
    }

    /// Keeps a shard's memory, for a new replica. Whatever is left of an earlier one will be copied over.
    pub fn take_shard(&mut self, shard: ShardId) {
        self.unwanted.retain(|(_, unwanted, _)| *unwanted != shard);
    }

    /// Backs all of a shard with memory.
    pub fn prefault(&self, shared: &mut Shared, shard: ShardId) {
        self.stores.iter().for_each(|store| store.prefault(shared, shard, 0));
    }

    /// Marks a shard's memory for [`discard_some`](Self::discard_some).
    pub fn give_back(&mut self, shard: ShardId) {
        for store @ Store { shape, region, pinned, .. } in &self.stores {
            // A salvage may put single records there.
            store.huge_runs(shard).for_each(|run| region.forbid_huge_pages(run));
            for run in shape.runs(shard, 0) {
                let links = pinned.lasting.map(|_| shape.lasting_links(&run));
                self.unwanted.extend([run].into_iter().chain(links).map(|range| (shape.table, shard, range)));
            }
        }
    }

    /// Whether some of the memory of a shard that has moved away is still here.
    pub fn has_yet_to_discard(&self, shard: ShardId) -> bool {
        self.unwanted.iter().any(|&(_, unwanted, _)| unwanted == shard)
    }

    /// Gives back some more of the shards that have moved away. All at once would hold the cuts up.
    /// A scan may still be reading them, and a shard that `has_images` stays until those have gone.
    pub fn discard_some(&mut self, shared: &mut Shared, has_images: impl Fn(ShardId) -> bool) {
        self.handover.take_if(|handover| handover.has_ended());
        let next = self.unwanted.iter().rposition(|&(_, shard, _)| !has_images(shard));
        let Some(next) = next.filter(|_| self.handover.is_none()) else { return };
        let (table, _, range) = &mut self.unwanted[next];
        let end = range.end.min((range.start + 1).next_multiple_of(DISCARD_STEP_BYTES));
        if let Some(index) = find_store(&self.stores, *table) {
            self.stores[index].region.discard(range.start..end);
        }
        range.start = end;
        if range.is_empty() {
            self.unwanted.remove(next);
        }
        shared.wake = shared.now;
    }

    /// Gives all the memory back. A scan keeps what it needs, which no longer changes.
    pub fn release(self, shared: &mut Shared) {
        shared.feed.iter_mut().for_each(Feed::end_all);
        self.stores.into_iter().for_each(|store| store.release(shared, &self.memory));
    }

    /// Whoever overwrites a slot must first offer it to this.
    pub fn handover(&self) -> Option<&Handover> {
        self.handover.as_deref()
    }

    /// Starts a scan of the serving replicas, which are all at the last cut of `metadata`.
    pub fn start_scan(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        metadata: &Metadata,
        command: ScanCommand,
    ) {
        let losses = role.map.losses_but(&metadata.rescued);
        let lost: Vec<_> = self.stores.iter().map(|store| losses.lost_tails(store.shape)).collect();
        let scan = if self.handover().is_some_and(|handover| !handover.has_ended()) {
            Err(ALREADY_SCANNING.into())
        } else if command.save && metadata.is_restoring() {
            Err(RESTORING.into())
        } else if command.save && metadata.tables.is_empty() {
            Err(NO_TABLES.into())
        } else if !Region::would_fit(3 * HANDED_BYTES_MAX as u64) {
            // The node would wait for the scan's two piles, and serve nobody meanwhile.
            Err(AT_A_LIMIT.into())
        } else {
            let map = &role.map;
            let Present { state, restored_from } =
                metadata.present((map.cluster, map.history, map.epoch), command.unix_milliseconds);
            let shards = map.shard_ids().filter(|&shard| role.duty(shard).serves);
            let regions = self.stores.iter().map(|store| Arc::clone(&store.region));
            let tables = metadata.tables.values().cloned().zip(regions).collect();
            let mut scan = Scan::new(state, tables, shards.collect(), HANDED_BYTES_MAX / 8);
            scan.restored_from = restored_from;
            let damaged = scan.tables.iter().filter(|entry| losses.affect(entry.shape));
            scan.damaged = damaged.map(|entry| (Arc::clone(entry), losses.lost_count(entry.shape))).collect();
            (scan.lost, scan.rescued) = (lost, metadata.rescued.clone());
            self.handover = Some(Arc::clone(&scan.handover));
            Ok(Box::new(scan))
        };
        shared.effects.push_back(Effect::Scan(command, scan));
    }

    /// A scan keeps a dropped table in memory, which the sequencer counts as free.
    fn make_room_beside_scan(&self, shared: &Shared, role: &Role) {
        let Some(handover) = self.handover() else { return };
        let dropped = handover.shapes.iter().copied().filter(|shape| self.get(shape.table).is_none());
        let shard_bytes: u64 = dropped.chain(self.shapes()).map(Shape::shard_bytes).sum();
        if shard_bytes.saturating_mul(role.shard_count) > shared.me.memory_bytes {
            handover.end("new records need the memory of a table that was dropped meanwhile");
        }
    }
}
