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
use farline_verbs::{LINE_BYTES, prefetch_all};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How many tables a chunk remembers. An entry that names this place brings its table with it.
const PLACES: usize = 3;
/// A pattern or its operands mostly take no more. To copy this much, and count less, spares a call and its branches.
const SHORT_BYTES: usize = 32;
const PREFETCH_BYTES_MAX: usize = 1 << 10;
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

/// Gives the bytes of a number: seven bits to each, and the lowest first.
#[inline(always)]
fn spell(mut number: u64, mut put: impl FnMut(u8)) {
    while number >= 0x80 {
        put(number as u8 | 0x80);
        number >>= 7;
    }
    put(number as u8);
}

/// Appends such a number.
#[inline(always)]
pub(crate) fn push_number(bytes: &mut Vec<u8>, number: u64) {
    spell(number, |byte| bytes.push(byte));
}

/// Takes one from the front of `bytes`.
#[inline(always)]
pub(crate) fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// The chunk that is being made of one shard. It keeps its room from one cut to the next.
#[derive(Debug, Default)]
pub(crate) struct ChunkMaker {
    /// The entries, and then anything.
    room: Vec<u8>,
    length: usize,
    /// That of the chunk before.
    last_length: usize,
    tables: [Option<TableId>; PLACES],
    next_place: usize,
}

impl ChunkMaker {
    /// Adds the entry of one record, whose runs `put_runs` is to [`put`](Self::put). A table's pins are the same
    /// throughout a cut.
    #[inline(always)]
    pub fn push(
        &mut self,
        cut: CutNumber,
        (table, offset): SlotId,
        pins: &LastPins,
        put_runs: impl FnOnce(&mut ChunkMaker),
    ) {
        let place = self.tables.iter().position(|&known| known == Some(table));
        self.put_number(offset / LINE_BYTES * 4 + place.unwrap_or(PLACES) as u64);
        if place.is_none() {
            self.put_table(cut, table, pins);
        }
        // A byte is left for their length, which is nearly always enough.
        self.put_number(0);
        let start = self.length;
        put_runs(self);
        match self.length - start {
            length @ ..0x80 => self.room[start - 1] = length as u8,
            length => self.insert_long_length(start - 1, length),
        }
    }

    /// Adds the first `length` of these bytes.
    #[inline(always)]
    pub fn put(&mut self, bytes: &[u8], length: usize) {
        match bytes.first_chunk::<SHORT_BYTES>() {
            Some(short) if length <= SHORT_BYTES => self.next(SHORT_BYTES).copy_from_slice(short),
            _ => self.copy_exactly(&bytes[..length]),
        }
        self.length += length;
    }

    /// If this were inlined, the compiler would make one call of both kinds of copy.
    #[inline(never)]
    fn copy_exactly(&mut self, bytes: &[u8]) {
        self.next(bytes.len()).copy_from_slice(bytes);
    }

    /// Asks for the room that is likely to be filled next. There are too many chunks for the processor to foresee that.
    pub fn prefetch(&self) {
        let free = &self.room[self.length..];
        prefetch_all(&free[..free.len().min(self.last_length + SHORT_BYTES).min(PREFETCH_BYTES_MAX)]);
    }

    /// The room for so many more bytes.
    #[inline(always)]
    fn next(&mut self, bytes: usize) -> &mut [u8] {
        if self.room.len() < self.length + bytes {
            self.room.resize(self.length + bytes + SHORT_BYTES, 0);
        }
        &mut self.room[self.length..][..bytes]
    }

    #[inline(always)]
    fn put_number(&mut self, number: u64) {
        let (room, mut length) = (self.next(SHORT_BYTES), 0);
        spell(number, |byte| (room[length], length) = (byte, length + 1));
        self.length += length;
    }

    fn put_table(&mut self, cut: CutNumber, table: TableId, pins: &LastPins) {
        self.tables[self.next_place] = Some(table);
        self.next_place = (self.next_place + 1) % PLACES;
        self.next(4).copy_from_slice(&table.0.to_le_bytes());
        self.length += 4;
        for pin in [pins.pinned, pins.lasting] {
            // A pin that is too old to name passes for a later one, which saves more versions and never fewer.
            self.put_number(pin.map_or(0, |pin| cut.0.saturating_sub(pin.0).clamp(1, AGE_MAX)));
        }
    }

    #[cold]
    fn insert_long_length(&mut self, at: usize, length: usize) {
        let (end, mut digits) = (self.length, 0);
        spell(length as u64, |_| digits += 1);
        self.next(digits);
        self.room.copy_within(at + 1..end, at + digits);
        self.length = end + digits - 1;
        let mut places = self.room[at..].iter_mut();
        spell(length as u64, |byte| *places.next().expect("they have been counted") = byte);
    }

    /// The entries so far.
    pub fn bytes(&self) -> &[u8] {
        &self.room[..self.length]
    }

    /// Begins another chunk.
    pub fn clear(&mut self) {
        self.last_length = std::mem::take(&mut self.length);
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
                maker.push(CUT, id, &pins_of(table), |it| it.put(&[&runs[..], &[9; 20]].concat(), length));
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
