//! The parts in which a node that was left out hands over what it held.

use crate::model::ids::{CutNumber, ShardId};
use crate::model::table::Shape;
use serde::{Deserialize, Serialize};

/// Consecutive slots of one shard of one table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Passage {
    /// The table. Its id alone may have been given to another, by a cut that was undone.
    pub shape: Shape,
    /// The shard.
    pub shard: ShardId,
    /// Where the first is in the table's region.
    pub offset: u64,
    /// How many there are.
    pub slots: u32,
}

impl Passage {
    /// The most that is asked for at a time.
    pub const BYTES_MAX: u64 = 256 << 10;

    /// The longest that begins at `offset`, which is that of a slot of `shard`.
    pub fn at(shape: Shape, shard: ShardId, offset: u64) -> Passage {
        let slots = (shape.shard_range(shard).end - offset).min(Passage::BYTES_MAX) / shape.slot_bytes();
        Passage { shape, shard, offset, slots: slots as u32 }
    }

    /// All of one shard of one table.
    pub fn all(shape: Shape, shard: ShardId) -> impl Iterator<Item = Passage> {
        let step_bytes = Passage::BYTES_MAX / shape.slot_bytes() * shape.slot_bytes();
        shape
            .shard_range(shard)
            .step_by(step_bytes as usize)
            .map(move |offset| Passage::at(shape, shard, offset))
    }

    /// The size of its slots.
    pub fn bytes(self) -> u64 {
        u64::from(self.slots) * self.shape.slot_bytes()
    }
}

/// What a relic has of a [`Passage`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Excerpt {
    /// The slots, or none if the table was created later.
    pub slots: Vec<u64>,
    /// The offsets of those that the last cut changed, each with the edits that it may yet lack.
    pub unconfirmed: Vec<(u64, Deferred)>,
}

/// One cut's edits of a record, which a replica could not apply since it may have lacked the version before.
/// There are none if it could.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deferred {
    pub(crate) cut: CutNumber,
    /// As in an inbox, behind a word of padding.
    pub(crate) edits: Vec<u8>,
}
