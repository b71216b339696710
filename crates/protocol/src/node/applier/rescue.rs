//! The steps of a [rescue](crate::wire::rescue), on a member's tables or on a relic.

use super::images::write_unlocked;
use super::unconfirmed::apply_deferred;
use super::{Applier, Changed, Relic, Store};
use crate::model::ids::ShardId;
use crate::model::metadata::Metadata;
use crate::model::slot;
use crate::model::table::TableEntry;
use crate::node::context::{Effect, Shared};
use crate::node::scan::{HANDED_BYTES_MAX, Scan};
use crate::wire::excerpt::{Excerpt, Passage};
use crate::wire::message::Response;
use crate::wire::rescue::{Inventory, Saving, Step};
use farline_verbs::{LINE_BYTES, LINE_WORDS, Region};
use std::sync::Arc;

const TOO_NEW: &str = "those records are newer than the node's last cut";

fn scan(saving: &Saving, stores: &[Store], inventory: &Inventory) -> Result<Box<Scan>, String> {
    let Saving { state, tables, shards, .. } = saving;
    if tables.iter().any(|entry| inventory.has_dropped(entry.shape.table)) {
        return Err("a table has been dropped meanwhile".into());
    }
    let has_shards =
        |entry: &Arc<TableEntry>| shards.iter().all(|shard| shard.index() >> entry.shape.shard_bits == 0);
    let are_in_order =
        shards.is_sorted_by(|a, b| a < b) && tables.is_sorted_by(|a, b| a.shape.table < b.shape.table);
    if !(are_in_order && tables.iter().all(has_shards)) {
        return Err("those tables and shards make no sense".into());
    }
    let with_region = |entry: &Arc<TableEntry>| {
        let region = match stores.iter().find(|store| store.shape == entry.shape) {
            Some(store) => Arc::clone(&store.region),
            None => Arc::new(Region::sparse(entry.shape.region_bytes()).map_err(|error| error.to_string())?),
        };
        Ok((Arc::clone(entry), region))
    };
    let tables = tables.iter().map(with_region).collect::<Result<_, String>>()?;
    Ok(Box::new(Scan::new(*state, tables, shards.clone(), HANDED_BYTES_MAX / 8)))
}

impl Applier {
    /// It has all of the `shards`, but for its deferred edits. Its map must take no updates.
    pub fn rescue(&mut self, shared: &mut Shared, shards: Vec<ShardId>, step: Step) -> Response {
        let Metadata { cut, ref tables, next_table, .. } = self.metadata;
        let inventory = Inventory { cut, tables: tables.values().cloned().collect(), next_table, shards };
        match step {
            Step::Survey => return Response::Inventory(inventory),
            Step::Merge(passage, excerpt) => {
                self.unheld.retain(|(_, unheld, _)| *unheld != passage.shard);
                if !self.inherit(passage, excerpt) {
                    return Response::NotNow(TOO_NEW.into());
                }
            }
            Step::Save(_) if self.is_scanning() => return Response::NotNow("a scan is under way".into()),
            Step::Save(saving) => {
                apply_deferred(&mut self.unconfirmed, &self.stores, |shard| saving.shards.contains(&shard));
                let mut scan = scan(&saving, &self.stores, &inventory);
                if let Ok(scan) = &mut scan {
                    // So that it fails if the cluster goes on after all.
                    self.handover = Some(Arc::clone(&scan.handover));
                    scan.restored_from = self.metadata.restored_from;
                }
                shared.effects.push_back(Effect::Scan(saving.command, scan));
            }
        }
        Response::Done
    }
}

impl Relic {
    pub fn rescue(&mut self, shared: &mut Shared, step: Step) -> Response {
        let (tables, shards) =
            (self.tables.values().cloned().collect(), self.shards.iter().copied().collect());
        let inventory = Inventory { cut: self.cut, tables, next_table: self.next_table, shards };
        match step {
            Step::Survey => return Response::Inventory(inventory),
            Step::Merge(passage, excerpt) => {
                if !self.merge(passage, excerpt) {
                    return Response::NotNow(TOO_NEW.into());
                }
            }
            Step::Save(saving) => {
                apply_deferred(&mut self.unconfirmed, &self.stores, |shard| saving.shards.contains(&shard));
                let mut scan = scan(&saving, &self.stores, &inventory);
                scan.iter_mut().for_each(|scan| scan.restored_from = self.restored_from);
                shared.effects.push_back(Effect::Scan(saving.command, scan));
            }
        }
        Response::Done
    }

    /// As [`Applier::inherit`], where no cut is open.
    fn merge(
        &mut self,
        Passage { shape, shard, offset, .. }: Passage,
        Excerpt { slots, unconfirmed }: Excerpt,
    ) -> bool {
        let Some(Store { region, .. }) = self.store(shape) else { return true };
        let stamps = slots.iter().copied().step_by(LINE_WORDS);
        if stamps
            .chain(unconfirmed.iter().map(|(_, deferred)| deferred.cut.0))
            .any(|stamp| stamp > self.cut.0)
        {
            return false;
        }
        let is_slot = |offset: u64| shape.contains(shard, offset) && offset.is_multiple_of(LINE_BYTES);
        let offsets = (offset..region.bytes()).step_by(shape.slot_bytes() as usize);
        for (slot, offset) in slots.chunks_exact(shape.slot_bytes() as usize / 8).zip(offsets) {
            if is_slot(offset) && slot::stamp(slot).is_some_and(|stamp| stamp > region.load(offset)) {
                write_unlocked(region, offset, slot);
            }
        }
        for (offset, deferred) in unconfirmed.into_iter().filter(|&(offset, _)| is_slot(offset)) {
            deferred.apply(&self.stores, Changed { table: shape.table, shard, offset });
        }
        true
    }
}
