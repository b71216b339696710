//! The records that an operator has given up.
//!
//! A shard is copied in the order of table and offset. So what a partial replica lacks of a shard is a
//! tail, which the map records in a few bytes, beside the
//! records in it that were rescued. The slots of lost records hold anything, and nothing may
//! look at them.

use crate::model::ids::{ShardId, TableId};
use crate::model::table::Shape;
use serde::{Deserialize, Serialize};

/// A slot's place in the order in which shards are copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// Its shard.
    pub shard: ShardId,
    /// Its table.
    pub table: TableId,
    /// Its offset in that table's region.
    pub offset: u64,
}

impl Position {
    /// Before every slot of `shard`.
    pub const fn start_of(shard: ShardId) -> Position {
        Position { shard, table: TableId(0), offset: 0 }
    }
}

/// The lost records of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    /// The first of them. All after it in that shard are lost too, up to the table `until`.
    pub from: Position,
    /// The first table that was created too late to lose anything.
    pub until: TableId,
}

impl Loss {
    /// That of every record which a shard has in the tables before `until`.
    pub(super) fn of_all(shard: ShardId, until: TableId) -> Loss {
        Loss { from: Position::start_of(shard), until }
    }

    #[inline]
    pub(crate) fn covers(&self, slot: Position) -> bool {
        slot.shard == self.from.shard && slot >= self.from && slot.table < self.until
    }

    /// The offset of the first record that it costs this table.
    pub(super) fn first_in(&self, shape: Shape) -> Option<u64> {
        let Position { shard, table, offset } = self.from;
        let offset = shape.runs_from(shard, if shape.table == table { offset } else { 0 }).next()?.start;
        // The last slot of a shard may have no record.
        let is_record = shape.occupant(offset).1 < shape.record_count;
        (is_record && self.covers(Position { shard, table: shape.table, offset })).then_some(offset)
    }
}
