//! Finds all that a member has of a shard: in a replica that trails or is partial, in what is left of a former one, and in images.

mod changes;

use super::{Membership, Replica};
use crate::map::{Base, Loss, Position};
use crate::model::ids::CutNumber;
use crate::model::slot;
use crate::model::table::Shape;
use crate::wire::message::Response;
use crate::wire::remnants::{Remnant, Remnants};
use zerocopy::IntoBytes;

/// How much of the tables one request goes over.
const STEP_BYTES: u64 = 1 << 20;

/// A slot that has been partly given back is torn, and the last of a shard may have no record.
fn remnant(shape: Shape, at: Position, slot: &[u64]) -> Option<Remnant> {
    let (stamp, (_, id)) = (slot::stamp(slot)?, shape.occupant(at.offset));
    let mut words = vec![0; shape.record_words()];
    slot::unpack(slot, &mut words);
    let record = words.as_bytes()[..shape.record_bytes.into()].to_vec();
    (id < shape.record_count).then_some(Remnant { at, id, stamp, record })
}

impl Replica {
    pub fn list_tables(&self) -> Response {
        let tables = self.metadata().into_iter().flat_map(|metadata| metadata.tables.values().cloned());
        Response::Tables(self.metadata().map_or(CutNumber(0), |metadata| metadata.cut), tables.collect())
    }

    pub fn remnants(&self, from: Position) -> Remnants {
        let exists = |it: &&Membership| from.shard.index() < it.role.map.shards.len();
        let Some(membership) = self.membership.as_ref().filter(exists) else { return Remnants::default() };
        let Remnants { mut found, next } = self.remnants_in_tables(membership, from);
        let tables = &membership.applier.tables;
        let images = membership.images.list(tables, from, CutNumber(0));
        let after_images =
            images.last().map(|it| Position { offset: it.at.offset + 8 * it.slot.len() as u64, ..it.at });
        found.extend(images.iter().filter_map(|it| remnant(tables.get(it.at.table)?.shape, it.at, &it.slot)));
        Remnants { found, next: next.into_iter().chain(after_images).min() }
    }

    /// A slot with a stamp is a version of its record, however it came here. One without is a record that was never
    /// changed, if a replica has come that far.
    fn remnants_in_tables(&self, Membership { role, applier, .. }: &Membership, from: Position) -> Remnants {
        let (shard, tables, mut found) = (from.shard, &applier.tables, Vec::new());
        let copy = self.inventory().copies.into_iter().find(|copy| copy.shard == shard);
        if copy.is_none() && !role.duty(shard).serves && !tables.has_yet_to_discard(shard) {
            return Remnants::default();
        }
        let has_reached = |at: Position| match copy.as_ref().map(|copy| (copy.base, copy.old_base)) {
            Some((Base::Partial { reached, new_tables }, None)) => {
                !Loss { from: reached, until: new_tables }.covers(at)
            }
            Some(_) => true,
            None => role.duty(shard).serves,
        };
        let (losses, mut left_bytes) = (role.map.losses_but(&applier.metadata.rescued), STEP_BYTES);
        for store in tables.stores.iter().filter(|store| store.shape.table >= from.table) {
            let shape = store.shape;
            let runs = shape.runs_from(shard, if shape.table == from.table { from.offset } else { 0 });
            for offset in runs.flat_map(|run| run.step_by(shape.slot_bytes() as usize)) {
                let at = Position { shard, table: shape.table, offset };
                if left_bytes == 0 {
                    return Remnants { found, next: Some(at) };
                }
                left_bytes = left_bytes.saturating_sub(shape.slot_bytes());
                let slot = Vec::from_iter(store.region.settled(offset, shape.slot_bytes() as usize / 8));
                let is_real =
                    |it: &Remnant| it.stamp > 0 || (has_reached(at) && !losses.is_lost(shape.place(it.id)));
                found.extend(remnant(shape, at, &slot).filter(is_real));
            }
        }
        Remnants { found, next: None }
    }
}
