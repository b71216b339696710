//! A shard's log, as its holders keep it and send it to followers.
//!
//! ```text
//! entry   offset of the slot (48 bits), table (32), bytes of edits (48), age of the pin (32),
//!         then the edits as in an inbox
//! ```
//!
//! A record has one entry for each cut that changed it. So replay can tell by a slot's stamp alone whether
//! it has had an entry, and the entries of one cut may be replayed in any order, or twice.
//!
//! The age is how many cuts earlier the table was last pinned, or zero if it never was. A follower has no other way
//! of knowing that, since it does not see the cuts' events.

use crate::map::Position;
use crate::model::ids::{CutNumber, Epoch, ShardId, TableId};
use crate::model::rescued::SlotId;
use crate::model::table::Shape;
use serde::{Deserialize, Serialize};
use std::ops::Range;

const HEADING_BYTES: usize = 20;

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
    /// The table's latest pinned snapshot before that cut.
    pub pinned: Option<CutNumber>,
    /// Where its edits are in the chunk.
    pub edits: Range<usize>,
}

/// Adds the entry of one record, whose edits come in several runs.
#[inline]
pub(crate) fn push_entry<'a>(
    bytes: &mut Vec<u8>,
    cut: CutNumber,
    (table, offset): (TableId, u64),
    pinned: Option<CutNumber>,
    runs: impl Iterator<Item = &'a [u8]>,
) {
    // A pin that is too old to name passes for a later one, which saves more versions and never fewer.
    let age = pinned.map_or(0, |pinned| cut.0.saturating_sub(pinned.0).clamp(1, u32::MAX.into()) as u32);
    bytes.extend((u128::from(offset) | u128::from(table.0) << 48).to_le_bytes());
    bytes.extend(age.to_le_bytes());
    let start = bytes.len();
    runs.for_each(|run| bytes.extend_from_slice(run));
    let length = (bytes.len() - start) as u64;
    bytes[start - 10..start - 4].copy_from_slice(&length.to_le_bytes()[..6]);
}

impl Chunk {
    /// Its entries, up to the first that is malformed.
    #[inline]
    pub(crate) fn entries(&self) -> impl Iterator<Item = Entry> {
        let mut start = 0;
        std::iter::from_fn(move || {
            let (heading, rest) = self.bytes.get(start..)?.split_first_chunk()?;
            let (heading, age) = (u128::from_le_bytes(*heading), u32::from_le_bytes(*rest.first_chunk()?));
            let edits = start + HEADING_BYTES..start + HEADING_BYTES + (heading >> 80) as usize;
            start = edits.end;
            let pinned = (age > 0).then(|| CutNumber(self.cut.0.saturating_sub(age.into())));
            let (table, offset) = (TableId((heading >> 48) as u32), heading as u64 & ((1 << 48) - 1));
            (edits.end <= self.bytes.len()).then_some(Entry { table, offset, pinned, edits })
        })
    }
}
