//! What a member still has of a shard that is about to be given up, though nobody can vouch that it is the latest.

use crate::map::Position;
use crate::model::ids::{BatchNumber, CutNumber, ShardId, WriterId};
use crate::model::update::{Change, Span};
use serde::{Deserialize, Serialize};

/// A record as it once was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remnant {
    /// Where its slot is.
    pub at: Position,
    /// Its id.
    pub id: u64,
    /// The cut that last changed it, by which the latest of several is told.
    pub stamp: u64,
    /// Its bytes.
    pub record: Vec<u8>,
}

/// Some of a member's remnants of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remnants {
    /// All that lie before `next`, and perhaps more. They are in no order, and a record may be there twice.
    pub found: Vec<Remnant>,
    /// Where to go on, unless that was all.
    pub next: Option<Position>,
}

/// A batch's place in the order in which batches are applied.
pub type BatchName = (CutNumber, WriterId, BatchNumber);

/// One change to one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldChange {
    /// Where the record's slot is.
    pub at: Position,
    /// Its id.
    pub id: u64,
    /// Which of its bytes are changed.
    pub span: Span,
    /// How.
    pub change: Change,
    /// By what. Only as many of its low bytes count as the span has.
    pub operand: u64,
}

/// All that one batch does to one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchChanges {
    /// The batch.
    pub batch: BatchName,
    /// The shard.
    pub shard: ShardId,
    /// Those to one record are in order.
    pub changes: Vec<FieldChange>,
}

/// Some of the changes that a member has of cuts which have yet to settle, and that none of its records shows (E14).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// In order.
    pub found: Vec<BatchChanges>,
    /// After which batch to go on, unless that was all.
    pub next: Option<BatchName>,
}
