//! Which checkpoints are of a map's own history.

use super::Map;
use crate::model::history::History;
use crate::model::ids::CutNumber;
use crate::model::job::StateId;
use crate::model::reach::Origin;

impl Map {
    /// Names the state after a `cut` under this map, as if no restore had come before.
    pub fn state_after(&self, cut: CutNumber, unix_milliseconds: u64) -> StateId {
        let history = StateId::history_of(self.cluster, self.history, 0);
        StateId { unix_milliseconds, history, epoch: self.epoch, cut }
    }

    /// Whether `state` is known to be of this cluster, with no repair since.
    pub fn is_history_of(&self, state: StateId) -> bool {
        state.is_of(Origin { cluster: self.cluster, history: self.history }, u64::MAX)
            || (self.history == History::FIRST && state.is_of_cluster(self.cluster))
    }
}
