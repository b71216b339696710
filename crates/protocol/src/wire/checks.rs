//! What a map, a table, a description, a ledger and a cut must satisfy before anything acts on them.
//!
//! They come from sockets and from the register, and the code that uses them indexes and counts freely.
//! All but a cut are checked as they are decoded, so that a malformed one never exists.

use crate::map::{Holder, Map, Registered, Replicas};
use crate::model::ids::{CutNumber, Epoch, Incarnation, Seat, TableId};
use crate::model::ledger::{Cut, Event, Ledger};
use crate::model::limits::{BATCHES_IN_FLIGHT, COMBINER_SEAT, FIRST_TABLE, MEMBERS_MAX, SEATS};
use crate::model::table::{Shape, TableEntry};
use crate::wire::message::Description;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::{BTreeMap, BTreeSet};

/// A parcel has twelve bits for a shard.
const SHARD_BITS_MAX: u8 = 12;
/// An inbox entry has forty bits for a line.
const TABLE_BYTES_MAX: u64 = 1 << 46;
/// No count gets this far by itself, and one that has not can go on without overflowing.
const COUNT_MAX: u64 = 1 << 62;
/// The same for epochs, of which one a second would take 68 years to get there.
const EPOCH_MAX: Epoch = Epoch(1 << 31);

#[cfg(test)]
thread_local! {
    pub static ARE_SKIPPED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Each type derives its encoding under `#[serde(remote = "Self")]`, which this wraps.
macro_rules! checked_when_decoded {
    ($($kind:ident),*) => {$(
        impl Serialize for $kind {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $kind::serialize(self, serializer)
            }
        }

        impl<'de> Deserialize<'de> for $kind {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<$kind, D::Error> {
                #[cfg(test)]
                if ARE_SKIPPED.get() {
                    return $kind::deserialize(deserializer);
                }
                let malformed = || de::Error::custom(concat!("the ", stringify!($kind), " contradicts itself"));
                Some($kind::deserialize(deserializer)?).filter($kind::is_sound).ok_or_else(malformed)
            }
        }
    )*};
}

checked_when_decoded!(Registered, Map, TableEntry, Description, Ledger);

impl Registered {
    fn is_sound(&self) -> bool {
        self.claimed <= EPOCH_MAX && self.opened.as_ref().is_none_or(|map| map.epoch <= self.claimed)
    }
}

impl Map {
    fn is_sound(&self) -> bool {
        let has_sound_members = |Replicas { members, whole, leaving }: &Replicas| {
            let is_new = |(rank, member)| !members[..rank].contains(member);
            (1..=members.len()).contains(&usize::from(*whole))
                && members.iter().all(|member| member.index() < self.members.len())
                && members.iter().enumerate().all(is_new)
                && leaving.is_none_or(|member| members.contains(&member))
        };
        let is_sound_holder = |Holder { shards, .. }: &Holder| {
            shards.is_sorted() && shards.last().is_none_or(|(shard, _)| shard.index() < self.shards.len())
        };
        self.epoch <= EPOCH_MAX
            && self.members.len() <= MEMBERS_MAX
            && self.members.iter().map(|member| member.id).collect::<BTreeSet<_>>().len()
                == self.members.len()
            && self.shards.len().is_power_of_two()
            && self.shard_bits() <= SHARD_BITS_MAX
            && self.shards.iter().all(has_sound_members)
            && self.losses.is_sorted()
            && self.losses.iter().all(|loss| loss.from.shard.index() < self.shards.len())
            && self
                .lineage
                .heirs
                .iter()
                .chain(self.lineage.relics().map(|(_, holder)| holder))
                .all(is_sound_holder)
    }
}

impl TableEntry {
    fn is_sound(&self) -> bool {
        let Shape { table, record_bytes, shard_bits, record_count } = self.shape;
        (FIRST_TABLE..TableId(u32::MAX)).contains(&table)
            && record_bytes > 0
            && (usize::from(record_bytes), record_count)
                == (self.spec.schema.record_bytes(), self.spec.record_count)
            && shard_bits <= SHARD_BITS_MAX
            && self.shape.region_bytes() <= TABLE_BYTES_MAX
    }
}

impl Description {
    fn is_sound(&self) -> bool {
        self.tables.iter().all(|entry| entry.shape.shard_bits == self.map.shard_bits())
    }
}

impl Ledger {
    fn is_sound(&self) -> bool {
        let is_issued = |writer: Incarnation| writer < self.next_incarnation || writer.is_combiner();
        let accounts = self.seats.values().map(|(_, account)| account);
        let mut counts = accounts.flat_map(|account| [account.last_batch.0, account.verdicts_taken]);
        self.cut < CutNumber(COUNT_MAX)
            && self.table_changes < COUNT_MAX
            && counts.all(|count| count < COUNT_MAX)
            && !self.next_incarnation.is_combiner()
            && self.tables.iter().all(|(&table, entry)| table == entry.shape.table && table < self.next_table)
            && self.seats.iter().all(|(seat, (writer, _))| seat.index() < SEATS && is_issued(*writer))
    }

    /// Whether its tables are cut into the shards of `map`.
    pub(crate) fn suits(&self, map: &Map) -> bool {
        self.tables.values().all(|entry| entry.shape.shard_bits == map.shard_bits())
    }

    /// Whether a sequencer with this ledger could have made `cut` next.
    pub(crate) fn can_take(&self, cut: &Cut, map: &Map) -> bool {
        let advances_are_sound = cut.advances.iter().all(|advance| {
            let last = self.seats.get(&advance.seat).map(|(_, account)| account.last_batch.0);
            last.is_some_and(|last| (last..=last + BATCHES_IN_FLIGHT as u64).contains(&advance.batch.0))
        });
        // What the cut's earlier events have changed.
        let (mut seated, mut exists) = (BTreeMap::<Seat, bool>::new(), BTreeMap::<TableId, bool>::new());
        let (mut next_incarnation, mut next_table) = (self.next_incarnation, self.next_table);
        let mut reseat = |seat: Seat, is_seated: bool| {
            let was_seated = seated.insert(seat, is_seated).unwrap_or_else(|| self.seats.contains_key(&seat));
            was_seated != is_seated && seat != COMBINER_SEAT && seat.index() < SEATS
        };
        let can_happen = |event: &Event| match *event {
            Event::Join(seat, writer) => {
                let expected = next_incarnation;
                next_incarnation = expected.next();
                reseat(seat, true) && writer == expected
            }
            Event::Evict(seat) => reseat(seat, false),
            Event::Create(ref entry) => {
                exists.insert(entry.shape.table, true);
                let expected = std::mem::replace(&mut next_table, entry.shape.table.next());
                entry.shape.table == expected && entry.shape.shard_bits == map.shard_bits()
            }
            Event::Drop(table) => {
                exists.insert(table, false);
                true
            }
            Event::Restored(_, ref names) => names.iter().all(|(table, _)| {
                exists.get(table).copied().unwrap_or_else(|| self.tables.contains_key(table))
            }),
            Event::Decided(..) | Event::Forget(_) | Event::Keep(_) | Event::Walk(_) => true,
        };
        cut.number == self.cut.next() && advances_are_sound && cut.events.iter().all(can_happen)
    }
}
