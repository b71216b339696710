//! Gathers one lane's part of a cut from the inboxes, record by record.

use crate::index::Index;
use crate::model::ids::{CutNumber, Incarnation, ShardId, TableId};
use crate::node::busiest;
use crate::node::context::Role;
use crate::node::scan::Handover;
use crate::node::store::{Store, find_store};
use crate::wire::inbox::{self, Entry, Posted};
use farline_verbs::Region;
use std::ops::Range;
use zerocopy::IntoBytes;

const END: u32 = u32::MAX;
/// A plan with room for more entries than this gives it back, once cuts have become much smaller.
const KEPT_WORDS: usize = 1 << 20;

/// Which of so many lanes a slot belongs to.
#[inline]
pub fn lane_of(offset: u64, lanes: u64) -> u64 {
    ((offset.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) * lanes) >> 32
}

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

/// A record that the cut changes or unlocks.
#[derive(Debug)]
pub struct Planned {
    pub offset: u64,
    /// The writer whose lock is to be freed.
    pub lock_holder: Option<Incarnation>,
    /// Its table's index among the applier's stores.
    pub store: u16,
    pub shard: ShardId,
    first_run: u32,
    last_run: u32,
}

impl Planned {
    pub fn has_edits(&self) -> bool {
        self.first_run != END
    }
}

/// One batch's edits of one record.
#[derive(Debug)]
struct Run {
    start: usize,
    bytes: u32,
    next: u32,
}

#[derive(Debug, Default)]
pub struct Plan {
    /// Which lane it is for, and of how many.
    lane: (u64, u64),
    /// A copy of the entries.
    words: Vec<u64>,
    /// Those of one batch that belong to this lane. Empty, and kept for its capacity.
    mine: Vec<Entry>,
    index: Index,
    records: Vec<Planned>,
    runs: Vec<Run>,
    /// The table of each store, as they were before the cut's events.
    tables: Vec<TableId>,
    /// The records of a sample of the runs, and the runs of earlier cuts.
    sampled: Vec<u32>,
    earlier_runs: u32,
    /// A writer that has posted changes to a place that does not exist.
    stray_writer: Option<Incarnation>,
}

impl Plan {
    pub fn new(lane: usize, lanes: usize) -> Plan {
        Plan {
            lane: (lane as u64, lanes as u64),
            earlier_runs: crate::wire::tags::JUST_BEFORE_WRAP,
            ..Plan::default()
        }
    }

    pub fn records(&self) -> &[Planned] {
        &self.records
    }

    pub fn table(&self, record: &Planned) -> TableId {
        self.tables[usize::from(record.store)]
    }

    /// A sample of the changes to the records that this node leads.
    pub fn sample(&self, role: &Role) -> impl Iterator<Item = (TableId, u64)> {
        let records = self.sampled.iter().map(|&index| &self.records[index as usize]);
        let led = records.filter(|record| role.map.primary(record.shard) == role.me);
        led.map(|record| (self.table(record), record.offset))
    }

    pub fn bytes(&self) -> &[u8] {
        self.words.as_bytes()
    }

    /// Where the record's edits are in [`bytes`](Self::bytes), in order.
    #[inline]
    pub fn edits(&self, record: &Planned) -> impl Iterator<Item = Range<usize>> {
        let runs = std::iter::successors(self.runs.get(record.first_run as usize), |run| {
            self.runs.get(run.next as usize)
        });
        runs.map(|run| run.start..run.start + run.bytes as usize)
    }

    pub fn clear(&mut self) {
        self.index.reset(self.records.len());
        self.records.clear();
        self.earlier_runs = self.earlier_runs.wrapping_add(self.runs.len() as u32);
        self.sampled.clear();
        self.runs.clear();
        self.tables.clear();
    }

    pub fn make(&mut self, work: &CutWork) {
        self.clear();
        if self.words.capacity() > KEPT_WORDS.max(8 * self.words.len()) {
            *self = Plan { lane: self.lane, earlier_runs: self.earlier_runs, ..Plan::default() };
        }
        self.tables.extend(work.stores.iter().map(|store| store.shape.table));
        let (mut words, mut mine) = (std::mem::take(&mut self.words), std::mem::take(&mut self.mine));
        words.clear();
        let (lane, lanes) = self.lane;
        let is_mine = |entry: &Entry| lane_of(entry.offset, lanes) == lane;
        for &(writer, posted) in work.batches {
            let range = posted.copy_entries(work.inboxes, &mut words);
            for entry in inbox::entries(words.as_bytes(), range) {
                // Taking it back needs no branch, and one here would go wrong every other time.
                let pinned = mine.len() + usize::from(is_mine(&entry));
                mine.push(entry);
                mine.truncate(pinned);
            }
            mine.drain(..).for_each(|entry| self.add(entry, writer, work.stores));
        }
        (self.words, self.mine) = (words, mine);
        // Only a broken client does this, and it must not bring a node down. Nor can the batch be left out, since
        // the nodes that have its other parts know nothing of this one.
        if let Some(writer) = self.stray_writer.take() {
            tracing::error!(%writer, cut = %work.cut, "passing over changes to records that do not exist");
        }
    }

    #[inline]
    fn add(&mut self, entry: Entry, writer: Incarnation, stores: &[Store]) {
        let Some(store) = find_store(stores, entry.table)
            .filter(|&store| stores[store].shape.contains(entry.shard, entry.offset))
        else {
            // The combiner may still be freeing the locks of a table that has been dropped.
            self.stray_writer = self.stray_writer.or((!entry.edits.is_empty()).then_some(writer));
            return;
        };
        let (offset, store, shard) = (entry.offset, store as u16, entry.shard);
        let key = |offset: u64, store: u16| offset | u64::from(store) << 48;
        let known = self.index.find_or_note(
            &self.records,
            |record| key(record.offset, record.store),
            key(offset, store),
        );
        let index = known.unwrap_or_else(|| {
            self.records.push(Planned {
                offset,
                lock_holder: None,
                store,
                shard,
                first_run: END,
                last_run: END,
            });
            self.records.len() as u32 - 1
        });
        let record = &mut self.records[index as usize];
        if entry.free_lock {
            record.lock_holder = Some(writer);
        }
        if !entry.edits.is_empty() {
            let run = self.runs.len() as u32;
            match self.runs.get_mut(record.last_run as usize) {
                Some(last) => last.next = run,
                None => record.first_run = run,
            }
            record.last_run = run;
            if busiest::is_sampled(self.earlier_runs.wrapping_add(run)) {
                self.sampled.push(index);
            }
            self.runs.push(Run { start: entry.edits.start, bytes: entry.edits.len() as u32, next: END });
        }
    }
}
