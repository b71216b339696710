//! The checkpoints that restores are reading, which are not removed meanwhile.

use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::{RESERVATION_LEASE, StateId};
use std::collections::BTreeMap;
use std::time::Instant;

#[derive(Default)]
pub struct Reservations {
    /// Each with when it was last renewed. A command that was killed never gives its own back.
    held: BTreeMap<JobId, (StateId, Instant)>,
    removing: Option<StateId>,
}

impl Reservations {
    /// Returns whether it comes too late, since the checkpoint is being removed.
    pub fn reserve(&mut self, restore: JobId, state: Option<StateId>, now: Instant) -> bool {
        self.held.remove(&restore);
        self.held.extend(state.map(|state| (restore, (state, now))));
        state.is_some() && self.removing == state
    }

    /// Returns whether the checkpoint may go.
    pub fn begin_removal(&mut self, state: StateId, now: Instant) -> bool {
        self.held.retain(|_, &mut (_, renewed)| now - renewed < RESERVATION_LEASE);
        self.removing = self.held.values().all(|&(held, _)| held != state).then_some(state);
        self.removing.is_some()
    }

    pub fn end_removal(&mut self) {
        self.removing = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reservation_lapses_and_one_that_comes_during_a_removal_is_told_so() {
        let (mut reservations, now) = (Reservations::default(), Instant::now());
        let state: StateId = "9000-000000000000000a-1-70".parse().unwrap();
        assert!(!reservations.reserve(JobId(1), Some(state), now));
        assert!(!reservations.begin_removal(state, now + RESERVATION_LEASE / 2));
        assert!(reservations.begin_removal(state, now + RESERVATION_LEASE));
        assert!(reservations.reserve(JobId(2), Some(state), now));
        reservations.end_removal();
        assert!(!reservations.reserve(JobId(2), Some(state), now));
    }
}
