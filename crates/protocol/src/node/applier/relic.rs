//! What a node keeps when a map leaves it out, and how an heir takes that in (R14).
//!
//! The node may be a cut short of where the others ended its epoch. It may also have applied one that they
//! never heard of, and whose number they have used again. So it first makes up the one, or undoes the other.

use super::images::Superseded;
use super::{Applier, Changed, Store};
use crate::map::{Holder, Parting};
use crate::model::ids::{CutNumber, Epoch, ShardId, TableId};
use crate::model::job::StateId;
use crate::model::metadata::Metadata;
use crate::model::slot;
use crate::model::table::{Shape, TableEntry};
use crate::node::context::{Role, Shared};
use crate::wire::excerpt::{Deferred, Excerpt, Passage};
use farline_verbs::LINE_BYTES;
use farline_verbs::rules::Rule;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

/// A node's tables after the last cut of an epoch. Any record may since have been replaced by a later version.
#[derive(Debug, Default)]
pub struct Relic {
    /// The epoch that left the node out.
    pub parting: Epoch,
    /// Those that it still keeps.
    pub shards: BTreeSet<ShardId>,
    pub(super) cut: CutNumber,
    /// By rising table id.
    pub(super) stores: Vec<Store>,
    pub(super) tables: Tables,
    pub(super) next_table: TableId,
    pub(super) restored_from: Option<StateId>,
    pub(super) unconfirmed: BTreeMap<Changed, Deferred>,
}

/// What it takes to undo the last cut, beside the words that the lanes have replaced.
#[derive(Debug, Default)]
pub struct Undoing {
    pub superseded: Superseded,
    pub dropped: Vec<Store>,
    /// The metadata's `tables` and `next_table` before it, if it changed them.
    pub tables: Option<(Tables, TableId)>,
}

type Tables = BTreeMap<TableId, Arc<TableEntry>>;

impl Relic {
    /// One with no tables.
    pub fn new(parting: &Parting, holder: &Holder) -> Relic {
        let shards = holder.shards.iter().map(|&(shard, _)| shard).collect();
        Relic { parting: parting.epoch, shards, cut: parting.cut, ..Relic::default() }
    }

    /// The memory of a table, if it has that very one.
    pub(super) fn store(&self, shape: Shape) -> Option<&Store> {
        self.stores.iter().find(|store| store.shape == shape)
    }

    /// `None` if that is no part of a shard that it keeps. `member` has the node's present tables.
    pub fn excerpt(&self, passage: Passage, member: Option<&Applier>) -> Option<Excerpt> {
        let Passage { shape, shard, offset, .. } = passage;
        self.shards.get(&shard)?;
        // A table that was created later has none of its changes here.
        let Some(store) = self.store(shape) else {
            return Some(Excerpt::default());
        };
        let bytes = passage.bytes();
        if !shape.contains(shard, offset)
            || !offset.is_multiple_of(LINE_BYTES)
            || bytes > (shape.shard_range(shard).end - offset).min(Passage::BYTES_MAX)
        {
            return None;
        }
        let mut words = vec![0; bytes as usize / 8];
        store.region.read_settled(offset, &mut words);
        // Only memory that was being given back is torn, and what it held had not changed in this relic's stretch.
        let slots = words.chunks_exact_mut(shape.slot_bytes() as usize / 8);
        slots.filter(|slot| slot::stamp(slot).is_none()).for_each(|slot| slot.fill(0));
        member.into_iter().for_each(|member| member.hide_open_images(passage, &mut words));
        let at = |offset| Changed { table: shape.table, shard, offset };
        let unconfirmed = self.unconfirmed.range(at(offset)..at(offset + bytes));
        let unconfirmed = unconfirmed.map(|(record, deferred)| (record.offset, deferred.clone())).collect();
        Some(Excerpt { slots: words, unconfirmed })
    }

    /// Lets go of the tables that have been dropped for good.
    pub fn follow_drops(&mut self, shared: &mut Shared, member: &Applier) {
        let exists = |shape: Shape| {
            member.stores.iter().chain(&member.undoing.dropped).any(|store| store.shape == shape)
        };
        self.tables.retain(|_, entry| exists(entry.shape));
        self.stores.extract_if(.., |store| !exists(store.shape)).for_each(|store| store.release(shared));
    }

    pub fn release(self, shared: &mut Shared) {
        self.stores.into_iter().for_each(|store| store.release(shared));
    }
}

impl Applier {
    /// Comes to rest at the cut with which the others ended its epoch. It must have been sealed.
    /// If that cut does not follow from what it has applied, it keeps nothing.
    pub fn into_relic(
        mut self,
        shared: &mut Shared,
        role: Option<&Role>,
        (parting, holder): (&Parting, &Holder),
    ) -> io::Result<Option<Relic>> {
        self.end_scan("the node has been left out");
        // With no role it never heard that its map had opened, so no cut closed and no writer joined.
        if let Some(role) = role.filter(|_| Rule::R14.holds()) {
            if self.metadata.cut > parting.cut {
                tracing::info!(cut = %self.metadata.cut, "undoing a cut that the others never had");
                self.undo_last_cut(parting.cut);
            } else if self.metadata.cut < parting.cut && !parting.batches.is_empty() {
                self.catch_up(shared, role, Some(parting.last_cut()))?;
                if self.metadata.cut < parting.cut {
                    self.release(shared);
                    return Ok(None);
                }
            }
            self.note_unconfirmed(role);
        }
        self.stores.iter().for_each(|store| store.withdraw(&self.memory));
        self.bring_dropped_tables_back();
        let Applier {
            stores, unconfirmed, metadata: Metadata { tables, next_table, restored_from, .. }, ..
        } = self;
        Ok(Some(Relic {
            stores,
            tables,
            next_table,
            restored_from,
            unconfirmed,
            ..Relic::new(parting, holder)
        }))
    }

    /// For a node that is left out with nothing that heirs need. An older relic may share its memory, and pass
    /// that on to its next tables. Nobody says whether its last cut stands, and an older version does no harm.
    pub fn abandon(mut self, shared: &mut Shared) {
        if self.metadata.cut > self.epoch_began && Rule::R14.holds() {
            self.undo_last_cut(CutNumber(self.metadata.cut.0 - 1));
        }
        self.release(shared);
    }

    /// Puts the tables and their records back as they were after the cut `last`.
    fn undo_last_cut(&mut self, last: CutNumber) {
        self.bring_dropped_tables_back();
        if let Some(before) = self.undoing.tables.take() {
            (self.metadata.tables, self.metadata.next_table) = before;
        }
        self.lanes.iter_mut().for_each(|lane| lane.undo(&self.stores));
        self.undo_images(last);
    }

    fn bring_dropped_tables_back(&mut self) {
        self.stores.append(&mut self.undoing.dropped);
        self.stores.sort_unstable_by_key(|store| store.shape.table);
    }

    /// Merges a part of a relic into a shard that this node is rebuilding. It must already have all that
    /// changed before the relic's own stretch, since the relic's deferred edits build on that.
    /// Returns `false` if a slot is too new, so that it must be asked for again.
    pub fn inherit(&mut self, passage: Passage, Excerpt { slots, unconfirmed }: Excerpt) -> bool {
        let (table, shard) = (passage.shape.table, passage.shard);
        if self.install(table, passage.offset, &slots).is_some() {
            return false;
        }
        for (offset, deferred) in unconfirmed {
            let record = Changed { table, shard, offset };
            if self.has(record) && offset.is_multiple_of(LINE_BYTES) && deferred.cut <= self.metadata.cut {
                deferred.apply(&self.stores, record);
                self.add_unconfirmed(record);
            }
        }
        true
    }
}
