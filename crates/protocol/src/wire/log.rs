//! A shard's log, as its holders keep it and send it to followers.
//!
//! ```text
//! entry   line of the slot (42 bits), bytes of edits (38), age of the pin (24), age of the lasting pin (24),
//!         table (32), then a run for each batch that changed the record (see `edits`)
//! ```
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
use crate::model::table::Shape;
use farline_verbs::LINE_BYTES;
use serde::{Deserialize, Serialize};
use std::ops::Range;

const HEADING_BYTES: usize = 20;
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

/// Adds the entry of one record, whose edits come in several runs.
#[inline]
pub(crate) fn push_entry(
    bytes: &mut Vec<u8>,
    cut: CutNumber,
    (table, offset): (TableId, u64),
    pins: LastPins,
    push_runs: impl FnOnce(&mut Vec<u8>),
) {
    // A pin that is too old to name passes for a later one, which saves more versions and never fewer.
    let age = |pin: Option<CutNumber>| {
        u128::from(pin.map_or(0, |pin| cut.0.saturating_sub(pin.0).clamp(1, AGE_MAX)))
    };
    bytes.extend([0; 16]);
    bytes.extend(table.0.to_le_bytes());
    let start = bytes.len();
    push_runs(bytes);
    let length = (bytes.len() - start) as u128;
    let heading =
        u128::from(offset / LINE_BYTES) | length << 42 | age(pins.pinned) << 80 | age(pins.lasting) << 104;
    bytes[start - HEADING_BYTES..][..16].copy_from_slice(&heading.to_le_bytes());
}

impl Chunk {
    /// Its entries, up to the first that is malformed.
    #[inline]
    pub(crate) fn entries(&self) -> impl Iterator<Item = Entry> {
        let mut start = 0;
        std::iter::from_fn(move || {
            let (heading, rest) = self.bytes.get(start..)?.split_first_chunk()?;
            let (heading, table) = (u128::from_le_bytes(*heading), u32::from_le_bytes(*rest.first_chunk()?));
            let field = |lowest: u32, bits: u32| (heading >> lowest) as u64 & ((1 << bits) - 1);
            let edits = start + HEADING_BYTES..start + HEADING_BYTES + field(42, 38) as usize;
            start = edits.end;
            let pin = |age: u64| (age > 0).then(|| CutNumber(self.cut.0.saturating_sub(age)));
            let pinned = LastPins { pinned: pin(field(80, 24)), lasting: pin(field(104, 24)) };
            let (table, offset) = (TableId(table), field(0, 42) * LINE_BYTES);
            (edits.end <= self.bytes.len()).then_some(Entry { table, offset, pinned, edits })
        })
    }
}
