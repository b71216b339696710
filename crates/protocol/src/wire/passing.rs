//! The calls that a client of a large cluster has its own node pass on (`node/bundles.rs`).

use crate::model::history::History;
use crate::model::ids::{Epoch, Incarnation, NodeId};
use serde::{Deserialize, Serialize};

/// The most that travel together.
pub const CALLS_PER_BUNDLE: usize = 64;

/// Each stands for the request or the command of the same name. Any may be lost, or made twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Call {
    Join {
        held: (u64, ((History, Epoch), u64)),
        previous: Option<Incarnation>,
        forget: Option<Incarnation>,
        wants_turn: bool,
    },
    Describe {
        held: (u64, ((History, Epoch), u64)),
    },
    Clock(u64, Epoch),
    ClockOf(NodeId),
}

impl Call {
    pub(crate) fn waits_for_cut(self) -> bool {
        matches!(self, Call::Join { .. } | Call::Describe { .. })
    }
}
