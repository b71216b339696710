//! What has become of a writer's updates.

use crate::model::ids::{BatchNumber, Ticket};
use crate::model::update::Outcome;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// How the combiner decided one update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The writer's number for the update.
    pub ticket: Ticket,
    /// How it ended.
    pub outcome: Outcome,
}

/// What has become of one incarnation's updates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Its last batch that is in a cut.
    pub last_batch: BatchNumber,
    /// How many verdicts it is known to have fetched.
    pub verdicts_taken: u64,
    /// The verdicts after those.
    pub verdicts: VecDeque<Verdict>,
}
