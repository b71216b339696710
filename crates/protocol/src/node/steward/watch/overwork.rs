//! Tells a member that is late because it has much to do from one whose machine is slow.
//!
//! Dropping the first would cost a copy and gain nothing: its work would go to a machine that is no quicker,
//! with a rebuild on top. That is above all the sequencer's lot, and would then be its successor's.

use super::{Watch, Watched};
use crate::message::Effort;

/// A thread that wants a core for less of each second has other reasons for being late. It may be stopped, or its
/// network slow.
const FLAT_OUT_MICROSECONDS: u64 = 500_000;
/// A machine on which work takes so many times as long as on most is worth replacing.
const SLOWDOWN_RATIO_MAX: f64 = 4.0;

impl Effort {
    fn is_flat_out(self) -> bool {
        self.wanted_microseconds() >= FLAT_OUT_MICROSECONDS
    }

    /// How many times as long its work takes as it would on a core of its own.
    fn slowdown(self) -> f64 {
        self.wanted_microseconds().max(1) as f64 / f64::from(self.running_microseconds.max(1))
    }
}

impl Watched {
    fn effort(&self) -> Option<Effort> {
        Some(self.condition.as_ref()?.effort)
    }
}

impl Watch {
    /// Marks the members that work flat out, on machines that are not much more crowded than most.
    pub(super) fn note_overwork(&mut self) {
        let mut slowdowns: Vec<_> =
            self.members.iter().filter_map(Watched::effort).map(Effort::slowdown).collect();
        slowdowns.sort_by(f64::total_cmp);
        let Some(usual) = slowdowns.get(slowdowns.len().saturating_sub(1) / 2) else { return };
        let is_overworked =
            |effort: Effort| effort.is_flat_out() && effort.slowdown() <= SLOWDOWN_RATIO_MAX * usual;
        self.members
            .iter_mut()
            .for_each(|watched| watched.is_overworked = watched.effort().is_some_and(is_overworked));
    }
}
