//! Sorts one lane's part of a cut's entries by record.

use super::gathered::{Batch, Gathered, KEPT_WORDS};
use crate::index::Index;
use crate::model::ids::{CutNumber, Incarnation, ShardId, TableId};
use crate::node::busiest;
use crate::node::context::Role;
use crate::node::scan::Handover;
use crate::node::store::{Store, find_store};
use crate::wire::edits::{self, Edit, Pattern};
use crate::wire::inbox::{self, Entry, Group};
use crate::wire::log::ChunkMaker;
use farline_verbs::rules::Rule;
use std::ops::Range;

const END: u32 = u32::MAX;

/// Which of so many lanes a slot belongs to.
#[inline]
pub fn lane_of(offset: u64, lanes: u64) -> u64 {
    ((offset.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) * lanes) >> 32
}

/// What all lanes need to know of the cut that is being applied.
pub struct CutWork<'a> {
    pub role: &'a Role,
    pub cut: CutNumber,
    pub gathered: &'a Gathered,
    pub stores: &'a [Store],
    pub handover: Option<&'a Handover>,
    pub step_records: usize,
}

/// A record that the cut changes or unlocks. Most have one run, so that lies here.
#[derive(Debug)]
pub struct Planned {
    pub offset: u64,
    /// Which of the gathered batches frees its lock, if any does.
    pub freeing_batch: u32,
    /// Its table's index among the applier's stores.
    pub store: u16,
    pub shard: ShardId,
    first_run: Run,
    last_run: u32,
}

impl Planned {
    pub fn has_edits(&self) -> bool {
        self.first_run.pattern != END
    }

    /// Where its first operands are among the gathered bytes.
    pub fn first_operands(&self) -> usize {
        self.first_run.operands
    }
}

/// One batch's edits of one record.
#[derive(Clone, Copy, Debug)]
struct Run {
    /// Where its operands begin among the gathered bytes.
    operands: usize,
    pattern: u32,
    next: u32,
}

/// A pattern that has been checked against a table.
#[derive(Debug)]
struct Checked {
    store: u16,
    /// Where it first came among the gathered bytes, and where it is among the plan's edits.
    bytes: Range<usize>,
    edits: Range<usize>,
    operand_bytes: usize,
}

#[derive(Debug, Default)]
pub struct Plan {
    /// Which lane it is for, and of how many.
    lane: (u64, u64),
    /// The most bytes of entries that it has had to make room for.
    most_bytes: usize,
    /// Room for those of one group that belong to this lane.
    mine: Vec<Entry>,
    index: Index,
    records: Vec<Planned>,
    /// Those that are not their records' first.
    runs: Vec<Run>,
    pattern_index: Index,
    patterns: Vec<Checked>,
    edits: Vec<Edit>,
    /// The table of each store, as they were before the cut's events.
    tables: Vec<TableId>,
    /// The records of a sample of the runs, and how many runs there have ever been.
    sampled: Vec<u32>,
    all_runs: u32,
    /// A writer that has posted changes to a place that does not exist.
    stray_writer: Option<Incarnation>,
}

impl Plan {
    pub fn new(lane: usize, lanes: usize) -> Plan {
        Plan {
            lane: (lane as u64, lanes as u64),
            all_runs: crate::wire::tags::JUST_BEFORE_WRAP,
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

    /// For a record that has edits: the pattern of each of its runs, in order, and where its operands begin.
    #[inline]
    fn runs(&self, record: &Planned) -> impl Iterator<Item = (&Checked, usize)> {
        let runs =
            std::iter::successors(Some(record.first_run), move |it| self.runs.get(it.next as usize).copied());
        runs.map(|run| (&self.patterns[run.pattern as usize], run.operands))
    }

    /// Carries out the record's edits on a copy of its slot. `bytes` are those that were gathered.
    #[inline(always)]
    pub fn edit(&self, bytes: &[u8], record: &Planned, slot: &mut [u64]) {
        for (pattern, operands) in self.runs(record) {
            let edits = self.edits[pattern.edits.clone()].iter().copied();
            edits::apply(edits, bytes, operands, slot);
        }
    }

    /// Appends the record's edits, as the log holds them.
    #[inline(always)]
    pub fn put_runs(&self, bytes: &[u8], record: &Planned, chunk: &mut ChunkMaker) {
        for (pattern, operands) in self.runs(record) {
            chunk.put(&bytes[pattern.bytes.start..], pattern.bytes.len());
            chunk.put(&bytes[operands..], pattern.operand_bytes);
        }
    }

    pub fn clear(&mut self) {
        self.index.reset(self.records.len());
        self.records.clear();
        self.sampled.clear();
        self.runs.clear();
        self.pattern_index.reset(self.patterns.len());
        self.patterns.clear();
        self.edits.clear();
        self.tables.clear();
    }

    pub fn make(&mut self, work: &CutWork) {
        self.clear();
        let bytes = work.gathered.bytes();
        if self.most_bytes > 8 * KEPT_WORDS.max(bytes.len()) {
            *self = Plan { lane: self.lane, all_runs: self.all_runs, ..Plan::default() };
        }
        self.tables.extend(work.stores.iter().map(|store| store.shape.table));
        self.most_bytes = self.most_bytes.max(bytes.len());
        let (mut mine, (lane, lanes)) = (std::mem::take(&mut self.mine), self.lane);
        for (number, batch) in (0..).zip(&work.gathered.batches) {
            for group in inbox::groups(bytes, batch.entries.clone()) {
                let (entries, mut count) = (group.entries(bytes), 0);
                mine.resize(mine.len().max(entries.len()), Entry::default());
                for entry in entries {
                    // A branch here would go wrong every other time.
                    mine[count] = entry;
                    count += usize::from(lane_of(entry.offset, lanes) == lane);
                }
                if count > 0 {
                    self.add_group(work, &group, &mine[..count], number);
                }
            }
        }
        self.mine = mine;
        // Only a broken client does this, and it must not bring a node down. Nor can the batch be left out, since
        // the nodes that have its other parts know nothing of this one.
        if let Some(writer) = self.stray_writer.take() {
            tracing::error!(%writer, cut = %work.cut, "passing over changes to records that do not exist");
        }
    }

    fn add_group(&mut self, work: &CutWork, group: &Group, entries: &[Entry], batch: u32) {
        let (bytes, Batch { writer, refusals, .. }) =
            (work.gathered.bytes(), &work.gathered.batches[batch as usize]);
        // The combiner may still be freeing the locks of a table that has been dropped.
        let stray_writer = self.stray_writer.or(group.has_edits().then_some(*writer));
        let Some(index) = find_store(work.stores, group.table) else {
            return self.stray_writer = stray_writer;
        };
        let (Store { shape, bounds, .. }, store_index) = (&work.stores[index], index as u16);
        let pattern = group.has_edits().then(|| self.check(bytes, group, store_index, shape.record_words()));
        for &entry @ Entry { offset, operands } in entries {
            let Some(shard) = bounds.shard_of(offset) else {
                self.stray_writer = stray_writer;
                continue;
            };
            let index = self.record(store_index, shard, offset);
            let record = &mut self.records[index as usize];
            if group.frees_locks {
                record.freeing_batch = batch;
            }
            let Some(pattern) = pattern else { continue };
            // B2: a refused update only frees its locks.
            if group.is_guarded() && refusals.has(group.guard(bytes, entry)) && Rule::B2.holds() {
                continue;
            }
            let run = Run { operands, pattern, next: END };
            if record.has_edits() {
                let number = self.runs.len() as u32;
                let last = self.runs.get_mut(record.last_run as usize).unwrap_or(&mut record.first_run);
                (last.next, record.last_run) = (number, number);
                self.runs.push(run);
            } else {
                record.first_run = run;
            }
            self.all_runs = self.all_runs.wrapping_add(1);
            if busiest::is_sampled(self.all_runs) {
                self.sampled.push(index);
            }
        }
    }

    /// The number of a group's pattern, which is checked when the cut first has it.
    fn check(&mut self, bytes: &[u8], group: &Group, store: u16, record_words: usize) -> u32 {
        let (key_of, pattern) =
            (|it: &Checked| (it.store, Pattern::at(bytes, &it.bytes)), group.pattern(bytes));
        self.pattern_index.find_or_note(&self.patterns, key_of, (store, pattern)).unwrap_or_else(|| {
            let first_edit = self.edits.len();
            self.edits.extend(pattern.edits(record_words));
            self.patterns.push(Checked {
                store,
                bytes: group.pattern_range.clone(),
                edits: first_edit..self.edits.len(),
                operand_bytes: pattern.operand_bytes(),
            });
            self.patterns.len() as u32 - 1
        })
    }

    #[inline]
    fn record(&mut self, store: u16, shard: ShardId, offset: u64) -> u32 {
        let key = |offset: u64, store: u16| offset | u64::from(store) << 48;
        let known = self.index.find_or_note(&self.records, |it| key(it.offset, it.store), key(offset, store));
        known.unwrap_or_else(|| {
            self.records.push(Planned {
                offset,
                freeing_batch: END,
                store,
                shard,
                first_run: Run { operands: 0, pattern: END, next: END },
                last_run: END,
            });
            self.records.len() as u32 - 1
        })
    }
}
