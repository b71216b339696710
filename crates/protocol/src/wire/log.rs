//! A shard's log, as its holders keep it and send it to followers. The redo log has the same chunks, so their layout is
//! a part of its format.
//!
//! ```text
//! entry   line of the slot × 4 + which table, perhaps a table, bytes of edits,
//!         then a run for each batch that changed the record (see `edits`)
//! table   its id (32 bits), age of the pin, age of the lasting pin
//! ```
//!
//! The other numbers take seven bits to a byte. An entry names one of the three tables that its chunk remembers, or says
//! with a 3 that a table follows. That takes the next of those three places, in turn.
//!
//! A record has one entry for each cut that changed it. So replay can tell by a slot's stamp alone whether
//! it has had an entry, and the entries of one cut may be replayed in any order, or twice.
//!
//! An age is how many cuts earlier the table was last pinned, or zero if it never was. A follower has no other way
//! of knowing that, since it does not see the cuts' events.

use crate::map::Position;
use crate::model::ids::{CutNumber, Epoch, ShardId, TableId};
use crate::model::metadata::LastPins;
use crate::model::metadata::Metadata;
use crate::model::rescued::Edition;
use crate::model::rescued::SlotId;
use crate::model::table::{Shape, TABLE_BYTES_MAX};
use farline_verbs::LINE_BYTES;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How many tables a chunk remembers. An entry that names this place brings its table with it.
const PLACES: usize = 3;
const AGE_MAX: u64 = (1 << 24) - 1;

/// Some entries of one cut of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The cut.
    pub cut: CutNumber,
    /// The entries.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// Where in a shard's log a follower is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The shard.
    pub shard: ShardId,
    /// The last cut that it has all of.
    pub after: CutNumber,
    /// How many chunks of the next cut it has had from the same member. One cut may not fit in a message.
    pub chunks: u32,
    /// How much of the chunk after those. One record's entry may not fit in a message either.
    pub bytes: u64,
    /// If a spare's images will do for a stretch that has been condensed: the first that it has yet to get from that member.
    pub next_image: Option<SlotId>,
}

/// What a follower asks of one member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRequest {
    /// The cluster.
    pub cluster: u64,
    /// The follower's map. Only a member with the same one answers.
    pub epoch: Epoch,
    /// The last cut that it wants.
    pub until: CutNumber,
    /// If it trails, how many changes of tables it knows of. Active members learn of them from the cuts.
    pub table_changes: Option<u64>,
    /// If it lacks the metadata under a map that makes no cuts, the names of rescued records that it has.
    pub wants_metadata: Option<Edition>,
    /// What it wants.
    pub cursors: Vec<Cursor>,
    /// For these it wants no chunks, but only to know whether the member has them.
    pub inquiries: Vec<Cursor>,
}

/// The part of a shard's log that follows a cursor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// In the order of their cuts. The first goes on where the cursor is, and the last stops where `end` is.
    pub chunks: Vec<Chunk>,
    /// What stands for the chunks of a stretch that has been condensed. It leads nowhere until the last has come.
    pub images: Vec<Image>,
    /// Where it leads.
    pub end: Cursor,
    /// Whether this is all that there is so far, as only a present holder can say.
    pub is_all: bool,
}

/// The answer to a [`LogRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogResponse {
    /// The count of changes and the tables, if the follower asked and is out of date.
    pub tables: Option<(u64, Vec<Shape>)>,
    /// If the follower wants it, and has the names that go with it.
    pub metadata: Option<Box<Metadata>>,
    /// One for each cursor and then for each inquiry, unless the member lacks the cut that follows it.
    pub pieces: Vec<Option<Piece>>,
}

/// One record, whole, as a spare has it (C8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    /// Which record.
    pub at: Position,
    /// It is the record as it was after this cut.
    pub as_of: CutNumber,
    /// Its slot.
    pub slot: Vec<u64>,
}

impl Image {
    /// Whether one that came from the wire can be a slot of this table.
    pub(crate) fn fits(&self, shape: Shape) -> bool {
        shape.contains(self.at.shard, self.at.offset)
            && self.at.offset.is_multiple_of(shape.slot_bytes())
            && 8 * self.slot.len() as u64 == shape.slot_bytes()
    }
}

/// One record's changes in one cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub table: TableId,
    pub offset: u64,
    /// The table's latest pinned snapshots before that cut.
    pub pinned: LastPins,
    /// Where its edits are in the chunk.
    pub edits: Range<usize>,
}

/// Appends a number, seven bits to a byte and the lowest first.
#[inline(always)]
pub(crate) fn push_number(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// Takes such a number from the front of `bytes`.
#[inline(always)]
pub(crate) fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let number;
    (number, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(number)
}

/// The chunk that is being made of one shard. It keeps its room from one cut to the next.
#[derive(Debug, Default)]
pub(crate) struct ChunkMaker {
    bytes: Vec<u8>,
    tables: [Option<TableId>; PLACES],
    next_place: usize,
}

impl ChunkMaker {
    /// Adds the entry of one record, whose edits come in several runs. A table's pins are the same throughout a cut.
    #[inline(always)]
    pub fn push(
        &mut self,
        cut: CutNumber,
        (table, offset): SlotId,
        pins: &LastPins,
        push_runs: impl FnOnce(&mut Vec<u8>),
    ) {
        let place = self.tables.iter().position(|&known| known == Some(table));
        push_number(&mut self.bytes, offset / LINE_BYTES * 4 + place.unwrap_or(PLACES) as u64);
        if place.is_none() {
            self.push_table(cut, table, pins);
        }
        self.bytes.push(0);
        let start = self.bytes.len();
        push_runs(&mut self.bytes);
        match self.bytes.len() - start {
            length @ ..0x80 => self.bytes[start - 1] = length as u8,
            length => self.put_long_length(start - 1, length),
        }
    }

    fn push_table(&mut self, cut: CutNumber, table: TableId, pins: &LastPins) {
        self.tables[self.next_place] = Some(table);
        self.next_place = (self.next_place + 1) % PLACES;
        self.bytes.extend(table.0.to_le_bytes());
        for pin in [pins.pinned, pins.lasting] {
            // A pin that is too old to name passes for a later one, which saves more versions and never fewer.
            push_number(&mut self.bytes, pin.map_or(0, |pin| cut.0.saturating_sub(pin.0).clamp(1, AGE_MAX)));
        }
    }

    #[cold]
    fn put_long_length(&mut self, at: usize, length: usize) {
        let end = self.bytes.len();
        push_number(&mut self.bytes, length as u64);
        let added = self.bytes.len() - end;
        self.bytes[at..].rotate_right(added);
        self.bytes.remove(at + added);
    }

    /// The entries so far.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Begins another chunk.
    pub fn clear(&mut self) {
        self.bytes.clear();
        (self.tables, self.next_place) = ([None; PLACES], 0);
    }
}

impl Chunk {
    /// Its entries, up to the first that is malformed.
    #[inline]
    pub(crate) fn entries(&self) -> impl Iterator<Item = Entry> {
        entries(self.cut, &self.bytes)
    }
}

/// The same for a chunk that lies among other bytes.
#[inline]
pub(crate) fn entries(cut: CutNumber, bytes: &[u8]) -> impl Iterator<Item = Entry> {
    let (mut rest, mut tables, mut next_place) = (bytes, [None; PLACES], 0);
    let entries = std::iter::from_fn(move || {
        let heading = take_number(&mut rest)?;
        let mut place = heading as usize % 4;
        if place == PLACES {
            (place, next_place) = (next_place, (next_place + 1) % PLACES);
            let table = TableId(u32::from_le_bytes(*rest.split_off(..4)?.first_chunk()?));
            let mut pin =
                || take_number(&mut rest).map(|age| (age > 0).then(|| CutNumber(cut.0.saturating_sub(age))));
            tables[place] = Some((table, LastPins { pinned: pin()?, lasting: pin()? }));
        }
        let (table, pinned) = tables[place]?;
        let length = usize::try_from(take_number(&mut rest)?).ok()?;
        let start = bytes.len() - rest.len();
        rest.split_off(..length)?;
        let offset = Some(heading / 4).filter(|&line| line < TABLE_BYTES_MAX / LINE_BYTES)? * LINE_BYTES;
        Some(Entry { table, offset, pinned, edits: start..start + length })
    });
    entries.fuse()
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const CUT: CutNumber = CutNumber(1 << 50);

    fn pins_of(table: u32) -> LastPins {
        let pin = |age: u32| (age > 0).then(|| CutNumber(CUT.0 - u64::from(age)));
        LastPins { pinned: pin(table % 3), lasting: pin(table * 100_000) }
    }

    proptest! {
        #[test]
        fn entries_come_back_as_they_were_made_and_a_chunk_that_is_cut_short_gives_only_whole_ones(
            made in prop::collection::vec((0..6_u32, 0..40_u32, prop_oneof![4..300_usize, 16_380..16_390_usize]), 1..20),
            kept: prop::sample::Index,
        ) {
            let (mut maker, mut expected) = (ChunkMaker::default(), Vec::new());
            maker.push(CUT, (TableId(3), 0), &LastPins::default(), |_| {});
            maker.clear();
            for (table, bit, length) in made {
                let (id, runs) = ((TableId(table), LINE_BYTES << bit), Vec::from_iter((0..length).map(|it| it as u8)));
                maker.push(CUT, id, &pins_of(table), |bytes| bytes.extend(&runs));
                expected.push((id, pins_of(table), runs));
            }
            let read = |bytes: &[u8]| {
                Vec::from_iter(entries(CUT, bytes).map(|it| ((it.table, it.offset), it.pinned, bytes[it.edits].to_vec())))
            };
            prop_assert_eq!(&read(maker.bytes()), &expected);
            let some = read(&maker.bytes()[..kept.index(maker.bytes().len())]);
            prop_assert!(some.len() < expected.len() && expected.starts_with(&some));
        }
    }

    #[test]
    fn a_heading_takes_five_bytes_in_a_table_of_gigabytes_and_the_first_leaves_room_to_fetch_an_operand() {
        let mut maker = ChunkMaker::default();
        maker.push(CUT, (TableId(0), 0), &LastPins::default(), |_| {});
        assert_eq!(maker.bytes().len(), 8);
        maker.push(CUT, (TableId(0), 3 << 30), &LastPins::default(), |_| {});
        assert_eq!(maker.bytes().len(), 8 + 5);
    }
}
