//! What a node keeps when a map leaves it out, and how an heir takes that in (R14).
//!
//! The node may be a cut short of where the others ended its epoch. It may also have applied one that they
//! never heard of, and whose number they have used again. So it first makes up the one, or undoes the other.

use super::unconfirmed::Deferred;
use super::{Applier, Changed, Store, Walk};
use crate::errand::StateId;
use crate::ids::{CutNumber, Epoch, ShardId};
use crate::map::{Holder, Parting};
use crate::message::{Excerpt, Passage};
use crate::node::{Role, Shared};
use crate::table::TableEntry;
use farline_fabric::LINE_BYTES;
use farline_fabric::rules::Rule;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

/// A node's tables as they were after the last cut of an epoch. Nothing changes them.
#[derive(Debug)]
pub struct Relic {
    /// The epoch that left the node out.
    pub parting: Epoch,
    /// The memory that it takes.
    pub bytes: u64,
    stores: Vec<Store>,
    /// As its own last cut left them.
    tables: Vec<Arc<TableEntry>>,
    /// The shards of which it was a whole replica, in rising order.
    whole: Vec<ShardId>,
    unconfirmed: BTreeMap<Changed, Deferred>,
}

impl Relic {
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

    /// A walk over its whole replicas.
    pub fn walk(&self, state: StateId) -> Walk {
        let with_region = |entry: &Arc<TableEntry>| {
            let store = self.stores.iter().find(|store| store.shape == entry.shape)?;
            Some((Arc::clone(entry), Arc::clone(&store.region)))
        };
        Walk::new(state, self.tables.iter().filter_map(with_region).collect(), self.whole.clone(), 0)
    }

    pub fn release(self, shared: &mut Shared) {
        self.stores.into_iter().for_each(|store| store.release(shared));
    }
}

impl Applier {
    /// Comes to rest at the cut with which the others ended its epoch. It must have been sealed.
    pub fn into_relic(
        mut self,
        shared: &mut Shared,
        role: Option<&Role>,
        parting: &Parting,
        holder: &Holder,
    ) -> io::Result<Relic> {
        // With no role it never heard that its map had opened, so no cut closed and no writer joined.
        if let Some(role) = role.filter(|_| Rule::R14.holds()) {
            if self.ledger.cut > parting.cut {
                self.undo_last_cut(parting.cut);
            } else if self.ledger.cut < parting.cut && !parting.batches.is_empty() {
                self.catch_up(shared, role, Some(parting.last_cut()))?;
            }
            self.note_unconfirmed(role);
        }
        // The last map may have made it whole, without its hearing of that.
        let whole: Vec<_> = holder.whole_shards().collect();
        self.apply_deferred(|shard| whole.contains(&shard));
        self.stores.iter().for_each(|store| store.withdraw(&self.memory));
        self.stores.append(&mut self.dropped);
        let shards = role.map_or(0, |role| role.shard_count);
        let bytes = self.stores.iter().map(|store| store.shape.shard_bytes() * shards).sum();
        let tables = self.ledger.tables.into_values().collect();
        Ok(Relic {
            parting: parting.epoch,
            bytes,
            stores: self.stores,
            tables,
            whole,
            unconfirmed: self.unconfirmed,
        })
    }

    /// Puts every record back as it was after the cut `last`. The ledger stays as it is.
    fn undo_last_cut(&mut self, last: CutNumber) {
        tracing::info!(cut = %self.ledger.cut, "undoing a cut that the others never had");
        self.stores.append(&mut self.dropped);
        self.stores.sort_unstable_by_key(|store| store.shape.table);
        self.lanes.iter_mut().for_each(|lane| lane.undo(&self.stores));
        self.undo_images(last);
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
