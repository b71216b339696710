//! How far the bases of one run have come.

use crate::Time;
use crate::model::ids::{ShardId, TableId};

/// The base that is being written.
#[derive(Clone, Copy, Debug)]
pub struct Scan {
    pub shard: ShardId,
    /// The next slot to copy.
    pub table: TableId,
    pub row: u64,
    /// How much log there had been when it began.
    pub began_at_bytes: u64,
}

#[derive(Debug, Default)]
pub struct Progress {
    pub scan: Option<Scan>,
    /// How much log there had been when the present row of bases fell due, and how much they have copied.
    pub due_at_bytes: u64,
    pub copied_bytes: u64,
    /// How much log there had been at their last turn.
    pub turn_at_bytes: u64,
    /// Whether the disk has been seen to have more room than its reserve, since the run became whole.
    pub has_had_room: bool,
    pub next_turn: Time,
    /// What the pieces take that are in no parcel yet.
    pub unsent_bytes: usize,
    /// Once the writer has finished so many parcels, every shard has had a whole base in this run.
    pub whole_after: Option<u64>,
    pub piece: Vec<u8>,
}

impl Progress {
    pub fn abandon(&mut self, shard: ShardId) {
        self.scan.take_if(|scan| scan.shard == shard);
    }
}
