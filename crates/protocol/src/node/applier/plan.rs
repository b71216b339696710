//! Sorts one lane's part of a cut's entries by record.

use super::gathered::{Batch, Gathered, KEPT_WORDS};
use crate::index::Index;
use crate::model::bounded::Refusals;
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
    runs: Vec<Run>,
    pattern_index: Index,
    patterns: Vec<Checked>,
    edits: Vec<Edit>,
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

    /// The pattern of each of the record's runs, in order, and where its operands begin.
    #[inline]
    fn runs(&self, record: &Planned) -> impl Iterator<Item = (&Checked, usize)> {
        let run = |index: u32| self.runs.get(index as usize);
        let runs = std::iter::successors(run(record.first_run), move |it| run(it.next));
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
        self.earlier_runs = self.earlier_runs.wrapping_add(self.runs.len() as u32);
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
            *self = Plan { lane: self.lane, earlier_runs: self.earlier_runs, ..Plan::default() };
        }
        self.tables.extend(work.stores.iter().map(|store| store.shape.table));
        self.most_bytes = self.most_bytes.max(bytes.len());
        let (mut mine, (lane, lanes)) = (std::mem::take(&mut self.mine), self.lane);
        for &Batch { writer, ref entries, ref refusals, .. } in &work.gathered.batches {
            for group in inbox::groups(bytes, entries.clone()) {
                let (entries, mut count) = (group.entries(bytes), 0);
                mine.resize(mine.len().max(entries.len()), Entry::default());
                for entry in entries {
                    // A branch here would go wrong every other time.
                    mine[count] = entry;
                    count += usize::from(lane_of(entry.offset, lanes) == lane);
                }
                if count > 0 {
                    self.add_group(bytes, &group, &mine[..count], (writer, refusals), work.stores);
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

    fn add_group(
        &mut self,
        bytes: &[u8],
        group: &Group,
        entries: &[Entry],
        (writer, refusals): (Incarnation, &Refusals),
        stores: &[Store],
    ) {
        // The combiner may still be freeing the locks of a table that has been dropped.
        let stray_writer = self.stray_writer.or(group.has_edits().then_some(writer));
        let Some(store) = find_store(stores, group.table) else { return self.stray_writer = stray_writer };
        let (Store { shape, bounds, .. }, store) = (&stores[store], store as u16);
        let pattern = group.has_edits().then(|| self.check(bytes, group, store, shape.record_words()));
        for &entry @ Entry { offset, operands } in entries {
            let Some(shard) = bounds.shard_of(offset) else {
                self.stray_writer = stray_writer;
                continue;
            };
            let index = self.record(store, shard, offset);
            let record = &mut self.records[index as usize];
            if group.frees_locks {
                record.lock_holder = Some(writer);
            }
            let Some(pattern) = pattern else { continue };
            // B2: a refused update only frees its locks.
            if group.is_guarded() && refusals.has(group.guard(bytes, entry)) && Rule::B2.holds() {
                continue;
            }
            let run = self.runs.len() as u32;
            match self.runs.get_mut(record.last_run as usize) {
                Some(last) => last.next = run,
                None => record.first_run = run,
            }
            record.last_run = run;
            if busiest::is_sampled(self.earlier_runs.wrapping_add(run)) {
                self.sampled.push(index);
            }
            self.runs.push(Run { operands, pattern, next: END });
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
                lock_holder: None,
                store,
                shard,
                first_run: END,
                last_run: END,
            });
            self.records.len() as u32 - 1
        })
    }
}
