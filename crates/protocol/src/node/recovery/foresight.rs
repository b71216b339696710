//! While its sources are slow, a spare fetches a record as soon as a batch that changes it lies in its inbox.
//!
//! The cut that takes the batch then waits for one trip less. What is fetched stays true until that cut, since no cut of
//! this epoch changes a record before the spare has been told of it (C8), and that takes the record from here.
//! A batch may be half written, or never be in a cut. That only makes it fetch too much or too little.

use super::images::Images;
use crate::Time;
use crate::map::Position;
use crate::model::ids::{BatchNumber, Incarnation, MemberIndex, TableId};
use crate::model::limits::BATCHES_IN_FLIGHT;
use crate::model::slot;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::node::store::Tables;
use crate::timing::{RETRY_INTERVAL, SLOW_CUT};
use crate::wire::inbox::{Posted, Session};
use crate::wire::layout;
use crate::wire::tags::{self, Label};
use farline_verbs::{Outbox, Tag};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The most that it keeps, or has asked for. Under a heavier load it is work that makes the cuts slow, and not distance.
const KEPT_BYTES_MAX: u64 = 512 << 10;
/// For so long it keeps a record that no cut has taken, and looks ahead after a fetch was slow.
const MEMORY: Duration = Duration::from_secs(4);

#[derive(Debug)]
struct Foreseen {
    /// The request that fetches it. An earlier one may have read it before its last change.
    serial: u32,
    asked_at: Time,
    bytes: u64,
    slot: Option<Box<[u64]>>,
}

#[derive(Debug, Default)]
pub struct Foresight {
    /// It looks at the inboxes until then.
    until: Time,
    next_look: Time,
    /// The batches that it has looked at, and that were in no cut then.
    seen: BTreeSet<(Incarnation, BatchNumber)>,
    records: BTreeMap<Position, Foreseen>,
    /// The records that each request under way reads, and the words of their slots.
    requests: BTreeMap<u32, Vec<(Position, usize)>>,
}

impl Foresight {
    pub fn note_slow_fetch(&mut self, now: Time) {
        self.until = now + MEMORY;
    }

    /// Must be called for every record that a cut changes. Returns its slot as it is before that cut, if that has come.
    pub fn take(&mut self, at: Position) -> Option<Box<[u64]>> {
        self.records.remove(&at)?.slot
    }

    pub fn on_response(&mut self, label: Label, words: Option<&[u64]>) {
        let mut words = words.unwrap_or_default();
        for (at, slot_words) in self.requests.remove(&label.serial).into_iter().flatten() {
            let slot = words.split_off(..slot_words).filter(|slot| slot::stamp(slot).is_some());
            if let Some(record) = self.records.get_mut(&at).filter(|it| it.serial == label.serial) {
                record.slot = slot.map(Box::from);
            }
        }
    }

    /// `missing` are the records that the next cut changes, and of which there is no image yet.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        applier: &Applier,
        (images, missing): (&Images, &BTreeSet<Position>),
        outbox: &mut Outbox,
    ) {
        if shared.now >= self.until {
            return self.records.clear();
        }
        if !shared.is_due(self.next_look) {
            return;
        }
        self.next_look = shared.now + RETRY_INTERVAL;
        shared.is_due(self.next_look);
        if self.records.values().any(|it| it.slot.is_none() && shared.now >= it.asked_at + SLOW_CUT) {
            self.note_slow_fetch(shared.now);
        }
        self.records.retain(|_, record| shared.now < record.asked_at + MEMORY);
        let mut room_bytes = KEPT_BYTES_MAX.saturating_sub(self.records.values().map(|it| it.bytes).sum());
        let mut wanted = BTreeMap::<MemberIndex, BTreeSet<Position>>::new();
        for posted in self.new_batches(applier) {
            if room_bytes == 0 || posted.entry_bytes as u64 > KEPT_BYTES_MAX {
                continue;
            }
            posted.for_each_change(&applier.inboxes, |_, group, entry| {
                let Some(at) = imaged(role, &applier.tables, group.table, entry.offset) else { return };
                // One that an open cut changes has an image, or is missing. So this one stands still.
                let is_known = images.is_current(role.map.began, at) || missing.contains(&at);
                if room_bytes > 0
                    && !is_known
                    && !self.records.contains_key(&at)
                    && wanted.entry(role.map.primary(at.shard)).or_default().insert(at)
                {
                    room_bytes = room_bytes.saturating_sub(slot_bytes(&applier.tables, at));
                }
            });
        }
        for (member, slots) in wanted {
            let (serial, slots) = (shared.serials.take(purpose::FORESIGHT), Vec::from_iter(slots));
            read_slots(
                outbox,
                role,
                (member, tags::tag(purpose::FORESIGHT, serial, 0)),
                &applier.tables,
                &slots,
            );
            for at in slots {
                let bytes = slot_bytes(&applier.tables, at);
                self.records.insert(at, Foreseen { serial, asked_at: shared.now, bytes, slot: None });
                self.requests.entry(serial).or_default().push((at, bytes as usize / 8));
            }
        }
    }

    fn new_batches(&mut self, applier: &Applier) -> Vec<Posted> {
        let (before, mut new) = (std::mem::take(&mut self.seen), Vec::new());
        for (&writer_id, &(incarnation, ref session_outcome)) in &applier.metadata.sessions {
            let last = session_outcome.last_batch.0;
            for batch in (last + 1..=last + BATCHES_IN_FLIGHT as u64).map(BatchNumber) {
                if let Some(posted) =
                    Posted::find(&applier.inboxes, Session { writer_id, incarnation }, batch)
                {
                    self.seen.insert((incarnation, batch));
                    new.extend((!before.contains(&(incarnation, batch))).then_some(posted));
                }
            }
        }
        new
    }
}

/// The record that an entry changes, if this node must have an image of it.
pub fn imaged(role: &Role, tables: &Tables, table: TableId, offset: u64) -> Option<Position> {
    let shard = tables.get(table)?.bounds.shard_of(offset)?;
    role.duty(shard).is_spare().then_some(Position { shard, table, offset })
}

/// Asks a member for these slots, of tables that exist.
pub fn read_slots(
    outbox: &mut Outbox,
    role: &Role,
    (member, tag): (MemberIndex, Tag),
    tables: &Tables,
    slots: &[Position],
) {
    let mut request = outbox.request(role.peer(member), role.map.member_key(), tag);
    for of_table in slots.chunk_by(|one, other| one.table == other.table) {
        let table = of_table[0].table;
        let store = tables.get(table).expect("the tables exist");
        let words = store.shape.slot_bytes() as usize / 8;
        request.read(layout::table_region(table), words, of_table.iter().map(|at| at.offset));
    }
}

fn slot_bytes(tables: &Tables, at: Position) -> u64 {
    tables.get(at.table).map_or(0, |store| store.shape.slot_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::ids::ShardId;

    /// A cut took the record while the first request was under way, so what that brings may be from before the cut.
    #[test]
    fn a_slot_is_taken_only_from_the_last_request_for_it() {
        let (at, slot) = (Position::start_of(ShardId(0)), [0; 8]);
        for answered in [1, 2] {
            let mut foresight = Foresight::default();
            foresight.requests.extend([1, 2].map(|serial| (serial, vec![(at, slot.len())])));
            foresight.records.insert(at, Foreseen { serial: 2, asked_at: Time::ZERO, bytes: 64, slot: None });
            foresight.on_response(tags::label(tags::tag(purpose::FORESIGHT, answered, 0)), Some(&slot));
            assert_eq!(foresight.take(at).is_some(), answered == 2);
        }
    }
}
