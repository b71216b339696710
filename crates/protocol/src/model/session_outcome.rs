//! What has become of a writer's updates.

use crate::model::ids::{BatchNumber, RequestId};
use crate::model::update::Outcome;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// How the combiner decided one update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestOutcome {
    /// The writer's number for the update.
    pub request_id: RequestId,
    /// How it ended.
    pub outcome: Outcome,
}

/// What has become of one incarnation's updates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionOutcome {
    /// Its last batch that is in a cut.
    pub last_batch: BatchNumber,
    /// How many outcomes it is known to have fetched.
    pub outcomes_taken: u64,
    /// The outcomes after those.
    pub outcomes: VecDeque<RequestOutcome>,
}
