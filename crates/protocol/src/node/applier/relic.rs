//! What a node keeps when a map leaves it out, and how an heir takes that in (R14).
//!
//! The node may be a cut short of where the others ended its epoch. It may also have applied one that they
//! never heard of, and whose number they have used again. So it first makes up the one, or undoes the other.

use super::images::Superseded;
use super::unconfirmed::Deferred;
use super::{Applier, Changed, Store};
use crate::errand::StateId;
use crate::ids::{CutNumber, Epoch, TableId};
use crate::map::Parting;
use crate::message::{Excerpt, Passage};
use crate::node::{Role, Shared};
use crate::table::TableEntry;
use farline_fabric::LINE_BYTES;
use farline_fabric::rules::Rule;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

/// A node's tables as they were after the last cut of an epoch. Only a rescue changes them, by adding older versions.
#[derive(Debug, Default)]
pub struct Relic {
    /// The epoch that left the node out.
    pub parting: Epoch,
    /// The memory that it takes.
    pub bytes: u64,
    pub(super) cut: CutNumber,
    /// By rising table id.
    pub(super) stores: Vec<Store>,
    pub(super) tables: Tables,
    pub(super) restored_from: Option<StateId>,
    pub(super) unconfirmed: BTreeMap<Changed, Deferred>,
}

/// What it takes to undo the last cut, beside the words that the lanes have replaced.
#[derive(Debug, Default)]
pub struct Undoing {
    pub superseded: Superseded,
    pub dropped: Vec<Store>,
    /// Those before it, if it changed them.
    pub tables: Option<Tables>,
}

type Tables = BTreeMap<TableId, Arc<TableEntry>>;

impl Relic {
    /// That of a founder which never heard of the first map. No cut can have closed without it.
    pub fn empty(parting: &Parting) -> Relic {
        let mut relic = Relic::default();
        (relic.parting, relic.cut) = (parting.epoch, parting.cut);
        relic
    }

    /// `None` if that is no part of a shard.
    pub fn excerpt(&self, passage: Passage) -> Option<Excerpt> {
        let Passage { shape, shard, offset, .. } = passage;
        // A table that was created later has none of its changes here.
        let Some(store) = self.stores.iter().find(|store| store.shape == shape) else {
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
        let at = |offset| Changed { table: shape.table, shard, offset };
        let unconfirmed = self.unconfirmed.range(at(offset)..at(offset + bytes));
        let unconfirmed = unconfirmed.map(|(record, deferred)| (record.offset, deferred.clone())).collect();
        Some(Excerpt { slots: words, unconfirmed })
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
        parting: &Parting,
    ) -> io::Result<Option<Relic>> {
        self.end_walk("the node has been left out");
        // With no role it never heard that its map had opened, so no cut closed and no writer joined.
        if let Some(role) = role.filter(|_| Rule::R14.holds()) {
            if self.ledger.cut > parting.cut {
                self.undo_last_cut(parting.cut);
            } else if self.ledger.cut < parting.cut && !parting.batches.is_empty() {
                self.catch_up(shared, role, Some(parting.last_cut()))?;
                if self.ledger.cut < parting.cut {
                    self.release(shared);
                    return Ok(None);
                }
            }
            self.note_unconfirmed(role);
        }
        self.stores.iter().for_each(|store| store.withdraw(&self.memory));
        self.bring_dropped_tables_back();
        let held_bytes = self.stores.iter().map(|store| store.shape.shard_bytes()).sum::<u64>()
            * role.map_or(0, |role| role.shard_count);
        Ok(Some(Relic {
            parting: parting.epoch,
            bytes: held_bytes + self.unheld.iter().map(|(.., range)| range.end - range.start).sum::<u64>(),
            cut: parting.cut,
            stores: self.stores,
            tables: self.ledger.tables,
            restored_from: self.ledger.restored_from,
            unconfirmed: self.unconfirmed,
        }))
    }

    /// Puts the tables and their records back as they were after the cut `last`.
    fn undo_last_cut(&mut self, last: CutNumber) {
        tracing::info!(cut = %self.ledger.cut, "undoing a cut that the others never had");
        self.bring_dropped_tables_back();
        if let Some(tables) = self.undoing.tables.take() {
            self.ledger.tables = tables;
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
    pub fn inherit(&mut self, passage: Passage, Excerpt { slots, unconfirmed }: Excerpt) {
        let (table, shard) = (passage.shape.table, passage.shard);
        self.install(table, passage.offset, &slots);
        for (offset, deferred) in unconfirmed {
            let record = Changed { table, shard, offset };
            if self.has(record) && offset.is_multiple_of(LINE_BYTES) && deferred.cut <= self.ledger.cut {
                deferred.apply(&self.stores, record);
                self.add_unconfirmed(record);
            }
        }
    }
}
