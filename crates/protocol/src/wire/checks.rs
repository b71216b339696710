//! What a map, a table, a description, a metadata and a cut must satisfy before anything acts on them.
//!
//! They come from sockets and from the configuration store, and the code that uses them indexes and counts freely.
//! All but a cut and the endings are checked as they are decoded, so that a malformed one never exists.

use crate::map::{COPIES, Configuration, Map, Opened, Placement};
use crate::model::ids::MemberIndex;
use crate::model::ids::{CutNumber, Epoch, Incarnation, TableId, WriterId};
use crate::model::limits::{BATCHES_IN_FLIGHT, COMBINER_ID, FIRST_TABLE, MEMBERS_MAX, WRITERS_MAX};
use crate::model::metadata::{Cut, Event, Metadata};
use crate::model::schema::RECORD_BYTES_MAX;
use crate::model::table::{Shape, TABLE_BYTES_MAX, TableEntry};
use crate::wire::log::LogResponse;
use crate::wire::message::ClientMetadata;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A parcel has twelve bits for a shard.
const SHARD_BITS_MAX: u8 = 12;
/// No count gets this far by itself, and one that has not can go on without overflowing.
const COUNT_MAX: u64 = 1 << 62;
/// The same for epochs, of which one a second would take 68 years to get there.
pub const EPOCH_MAX: Epoch = Epoch(1 << 31);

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

checked_when_decoded!(Configuration, Map, TableEntry, ClientMetadata, Metadata);

impl Configuration {
    fn is_sound(&self) -> bool {
        self.proposed <= EPOCH_MAX && self.map().is_none_or(|map| map.epoch <= self.proposed)
    }
}

impl Opened {
    /// Whether every epoch before its map ended before that began.
    pub(crate) fn is_sound(&self) -> bool {
        self.endings.iter().flat_map(|ending| &ending.last).all(|cut| cut.number <= self.map.began)
            && self.endings.iter().all(|ending| ending.unchanged.end <= self.map.began)
    }
}

impl Map {
    fn is_sound(&self) -> bool {
        let is_member = |member: MemberIndex| member.index() < self.members.len();
        let is_sound_placement =
            |placement @ Placement { holders, since, leaving, keepers, .. }: &Placement| {
                let are_distinct = |members: &[MemberIndex]| {
                    (0..members.len()).all(|at| !members[..at].contains(&members[at]))
                };
                (1..=holders.len()).contains(&since.len())
                    && holders.len() <= COPIES
                    && holders.iter().all(|&member| is_member(member) && self.is_active(member))
                    && placement.replicas().chain(keepers.iter().flatten().copied()).all(is_member)
                    && are_distinct(holders)
                    && are_distinct(&placement.replicas().collect::<Vec<_>>())
                    && leaving.is_none_or(|member| placement.serving().contains(&member))
            };
        self.epoch <= EPOCH_MAX
            && self.began < CutNumber(COUNT_MAX)
            && self.members.len() <= MEMBERS_MAX
            && self.standings.len() == self.members.len()
            && self.members.iter().map(|member| member.id).collect::<BTreeSet<_>>().len()
                == self.members.len()
            && self.shards.len().is_power_of_two()
            && self.shard_bits() <= SHARD_BITS_MAX
            && self.shards.iter().all(is_sound_placement)
            && self.witness_shard.index() < self.shards.len()
            && usize::from(self.sequencer_rank) < self.placement(self.witness_shard).holders.len()
            && self.five_witnesses.is_none_or(|five| {
                five[..COPIES] == self.placement(self.witness_shard).holders[..]
                    && five.iter().all(|&member| is_member(member) && self.is_active(member))
                    && self.machines_of(five) == five.len()
                    && self.unsealed.is_empty()
            })
            && self.unsealed.iter().flatten().all(|&node| self.index_of(node).is_some())
            && self.losses.is_sorted()
            && self.losses.iter().all(|loss| loss.from.shard.index() < self.shards.len())
    }
}

impl Shape {
    fn is_sound(self) -> bool {
        (FIRST_TABLE..TableId(u32::MAX)).contains(&self.table)
            && (1..=RECORD_BYTES_MAX).contains(&usize::from(self.record_bytes))
            && self.shard_bits <= SHARD_BITS_MAX
            && self.added_count <= self.record_count
            && self.reserved_bytes() <= TABLE_BYTES_MAX
    }
}

/// Whether this can be the response to a request for the log of `shards`.
pub fn is_sound_log(
    LogResponse { tables, metadata, pieces }: &LogResponse,
    map: &Map,
    cursors: usize,
) -> bool {
    let mut shapes = tables.iter().flat_map(|(_, shapes)| shapes);
    pieces.len() == cursors
        && metadata.iter().all(|it| it.cut == map.began && it.suits(map))
        && pieces.iter().flatten().all(|piece| piece.end.after < CutNumber(COUNT_MAX))
        && shapes.all(|shape| shape.is_sound() && shape.shard_bits == map.shard_bits())
}

impl TableEntry {
    fn is_sound(&self) -> bool {
        let Shape { record_bytes, record_count, .. } = self.shape;
        self.shape.is_sound()
            && (usize::from(record_bytes), record_count)
                == (self.spec.schema.record_bytes(), self.spec.record_count)
    }
}

impl ClientMetadata {
    fn is_sound(&self) -> bool {
        self.tables.iter().all(|entry| entry.shape.shard_bits == self.map.shard_bits())
    }
}

impl Metadata {
    fn is_sound(&self) -> bool {
        let is_issued = |writer: Incarnation| writer < self.next_incarnation || writer.is_combiner();
        let session_outcomes = self.sessions.values().map(|(_, session_outcome)| session_outcome);
        let mut counts = session_outcomes
            .flat_map(|session_outcome| [session_outcome.last_batch.0, session_outcome.outcomes_taken]);
        self.cut < CutNumber(COUNT_MAX)
            && self.table_changes < COUNT_MAX
            && counts.all(|count| count < COUNT_MAX)
            && !self.next_incarnation.is_combiner()
            && self.tables.iter().all(|(&table, entry)| table == entry.shape.table && table < self.next_table)
            && self
                .sessions
                .iter()
                .all(|(writer_id, (writer, _))| writer_id.index() < WRITERS_MAX && is_issued(*writer))
    }

    /// Whether its tables are cut into the shards of `map`.
    pub(crate) fn suits(&self, map: &Map) -> bool {
        self.tables.values().all(|entry| entry.shape.shard_bits == map.shard_bits())
    }

    /// Whether a sequencer with this metadata could have made `cut` next.
    pub(crate) fn can_take(&self, cut: &Cut, map: &Map) -> bool {
        // What the events before have changed.
        let (mut holder, mut exists) = (BTreeMap::<WriterId, bool>::new(), BTreeMap::<TableId, bool>::new());
        let (mut next_incarnation, mut next_table) = (self.next_incarnation, self.next_table);
        let advances_are_sound = cut.advances.iter().all(|advance| {
            let last = self.sessions.get(&advance.writer_id).map(|(_, outcome)| outcome.last_batch.0);
            last.is_some_and(|last| (last..=last + BATCHES_IN_FLIGHT as u64).contains(&advance.batch.0))
        });
        let mut reassign = |writer_id: WriterId, is_taken: bool| {
            let was_taken =
                holder.insert(writer_id, is_taken).unwrap_or_else(|| self.sessions.contains_key(&writer_id));
            was_taken != is_taken && writer_id != COMBINER_ID && writer_id.index() < WRITERS_MAX
        };
        let can_happen = |event: &Event| match *event {
            Event::Join(writer_id, writer) => {
                let expected = next_incarnation;
                next_incarnation = expected.next();
                reassign(writer_id, true) && writer == expected
            }
            Event::Evict(writer_id) => reassign(writer_id, false),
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
            // No client knows of a table before the cut that creates it.
            Event::Grow(table, record_count) => {
                let fits = |entry: &Arc<TableEntry>| entry.shape.grown_to(record_count).is_sound();
                !exists.contains_key(&table) && self.tables.get(&table).is_some_and(fits)
            }
            Event::Rename(table, _) | Event::Installed(table, ..) => {
                !exists.contains_key(&table) && self.tables.contains_key(&table)
            }
            Event::Leap(era, writer) => {
                let is_first = std::mem::replace(&mut next_incarnation, writer) == self.next_incarnation;
                is_first && self.leap_to(era).as_ref() == Some(event)
            }
            Event::UnchangedSince(cut) => cut <= self.cut,
            Event::Receipt(ref issue) => issue.can_follow(self.receipt.as_deref(), self.cut),
            Event::Restoring(..)
            | Event::Decided(..)
            | Event::Forget(_)
            | Event::RulingsTaken(..)
            | Event::Pin(_)
            | Event::PinSlots(_)
            | Event::Scan(_)
            | Event::Stop(_)
            | Event::Mended
            | Event::Ordered(_) => true,
        };
        cut.number == self.cut.next() && advances_are_sound && cut.events.iter().all(can_happen)
    }
}
