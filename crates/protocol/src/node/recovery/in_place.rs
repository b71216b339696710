//! The images that a spare keeps in its own tables, where it is also the shard's new replica.
//!
//! It has memory set aside for the whole shard then, so those images cost the log nothing, however long the shard waits
//! for its turn to be copied. To the copy they are like any slots that are newer than its beginning (C6), and a new
//! replica vouches for no earlier snapshot (C7). One bit for each slot says whether it is an image.
//!
//! Whatever else writes to such a slot leaves a later version of the record there, which is as good an image.

use super::install::install;
use crate::map::{Floors, Position};
use crate::model::ids::{CutNumber, ShardId, TableId};
use crate::model::rescued::SlotId;
use crate::model::slot::STAMP_WORD;
use crate::model::table::Shape;
use crate::node::applier::Applier;
use crate::node::store::Tables;
use crate::wire::log::Chunk;
use std::collections::BTreeMap;

/// Which slots of one shard of one table are images.
#[derive(Debug)]
struct Marks {
    shard: ShardId,
    /// As it was when the last was marked.
    shape: Shape,
    words: Vec<u64>,
}

impl Marks {
    /// Makes room for all the slots of a table, which may have grown.
    fn fit(&mut self, shape: Shape) {
        self.shape = shape;
        self.words.resize(shape.rows().div_ceil(64) as usize, 0);
    }

    /// The word and the bit of the slot at `offset`.
    fn locate(&self, offset: u64) -> Option<(usize, u64)> {
        let (shard, row) = self.shape.shard_and_row(offset);
        let is_slot = shard == u64::from(self.shard.0) && offset.is_multiple_of(self.shape.slot_bytes());
        Some(((row / 64) as usize, 1 << (row % 64))).filter(|&(word, _)| is_slot && word < self.words.len())
    }

    /// The offsets of the images, from this one on.
    fn from(&self, offset: u64) -> impl Iterator<Item = u64> {
        let first = self.shape.row_from(self.shard, offset);
        let words = (0..).zip(&self.words).skip((first / 64) as usize).filter(|&(_, &word)| word != 0);
        let rows = words.flat_map(|(index, &word)| {
            (0..64).filter(move |bit| word >> bit & 1 != 0).map(move |bit| 64 * index + bit)
        });
        rows.filter(move |&row| row >= first).map(|row: u64| self.shape.offset_of(self.shard, row))
    }
}

/// An unbroken time as a shard's spare and new replica.
#[derive(Debug)]
pub struct Term {
    /// The cut before its first.
    pub after: CutNumber,
    /// Its last cut. Each of its images is the record as it was then, or later.
    pub through: CutNumber,
    is_over: bool,
    /// The last cut that has changed one of its images, or was about to.
    needed_for: CutNumber,
    marks: BTreeMap<TableId, Marks>,
}

impl Term {
    pub fn has(&self, (table, offset): SlotId) -> bool {
        let is_set =
            |marks: &Marks| marks.locate(offset).is_some_and(|(word, bit)| marks.words[word] & bit != 0);
        self.marks.get(&table).is_some_and(is_set)
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    pub fn keep_for(&mut self, cut: CutNumber) {
        self.needed_for = self.needed_for.max(cut);
    }

    /// Takes a record's slot as it is now, and returns whether the table has a place for it.
    pub fn insert(&mut self, tables: &Tables, at: Position, slot: &mut [u64]) -> bool {
        let Some(store) = tables.get(at.table) else { return false };
        let none = Marks { shard: at.shard, shape: store.shape, words: Vec::new() };
        let marks = self.marks.entry(at.table).or_insert(none);
        marks.fit(store.shape);
        let Some((word, bit)) = marks.locate(at.offset) else { return false };
        // An image that is here already has had every cut, so nothing can be newer.
        if marks.words[word] & bit == 0 {
            marks.words[word] |= bit;
            install(tables, store, at.offset, slot[STAMP_WORD], slot);
        }
        true
    }

    /// Applies a part of the cut that has just been logged.
    pub fn apply(&self, applier: &mut Applier, chunk: &Chunk) {
        let mut slot = Vec::new();
        for entry in chunk.entries().filter(|entry| self.has((entry.table, entry.offset))) {
            applier.replay_entry(chunk, entry, &mut slot);
        }
    }

    /// Its images in order, from this one on.
    pub fn from(&self, (first_table, offset): SlotId) -> impl Iterator<Item = SlotId> {
        self.marks.range(first_table..).flat_map(move |(&table, marks)| {
            marks.from(if table == first_table { offset } else { 0 }).map(move |offset| (table, offset))
        })
    }
}

#[derive(Debug, Default)]
pub struct InPlace {
    /// In order. All but the last are over.
    shards: BTreeMap<ShardId, Vec<Term>>,
}

impl InPlace {
    /// In the epoch that `began` after this cut, the node is spare and new replica of these `shards`.
    pub fn begin(&mut self, began: CutNumber, shards: &[ShardId]) {
        for (shard, terms) in &mut self.shards {
            terms
                .iter_mut()
                .for_each(|term| term.is_over |= term.through != began || !shards.contains(shard));
        }
        for &shard in shards {
            if self.present(shard).is_none() {
                let (needed_for, marks) = (CutNumber(0), BTreeMap::new());
                let term = Term { after: began, through: began, is_over: false, needed_for, marks };
                self.shards.entry(shard).or_default().push(term);
            }
        }
        self.forget_empty_terms();
    }

    pub fn terms(&self, shard: ShardId) -> &[Term] {
        self.shards.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// The term that is not over, whose images are all up to date.
    pub fn present(&self, shard: ShardId) -> Option<&Term> {
        self.terms(shard).last().filter(|term| !term.is_over)
    }

    pub fn present_mut(&mut self, shard: ShardId) -> Option<&mut Term> {
        self.shards.get_mut(&shard)?.last_mut().filter(|term| !term.is_over)
    }

    /// The latest cut as of which the table has an image of this record.
    pub fn as_of(&self, at: Position) -> Option<CutNumber> {
        self.terms(at.shard).iter().rfind(|term| term.has((at.table, at.offset))).map(|term| term.through)
    }

    /// Notes that all of a cut has been applied.
    pub fn advance(&mut self, cut: CutNumber) {
        self.shards.values_mut().flatten().filter(|term| !term.is_over).for_each(|term| term.through = cut);
    }

    pub fn trim(&mut self, floors: &Floors) {
        for (&shard, terms) in &mut self.shards {
            let needless = terms.iter_mut().filter(|term| term.needed_for <= floors.of(shard));
            needless.for_each(|term| term.marks.clear());
        }
        self.forget_empty_terms();
    }

    fn forget_empty_terms(&mut self) {
        self.shards.retain(|_, terms| {
            terms.retain(|term| !(term.is_over && term.is_empty()));
            !terms.is_empty()
        });
    }

    /// What counts against the log. The marks of one term for each shard take no more than the shard's page tables do,
    /// and like those they come out of the machine's reserve. Only the earlier ones could pile up.
    pub fn bytes(&self) -> u64 {
        let earlier = self.shards.values().flat_map(|terms| terms.iter().rev().skip(1));
        earlier.flat_map(|term| term.marks.values()).map(|marks| 8 * marks.words.len() as u64).sum()
    }
}
