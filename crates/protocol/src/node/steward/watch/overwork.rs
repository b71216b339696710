//! Tells a member that is late because it has much to do from one that is at fault.
//!
//! Dropping the first would cost a copy and gain nothing: its work would go to a machine that is no quicker,
//! with a rebuild on top. That is above all the sequencer's lot, and would then be its successor's.

use super::Watch;
use crate::message::{Condition, Effort};

/// A thread that wants a core for so much of each second works flat out. One that keeps being stopped cannot.
const FLAT_OUT_MICROSECONDS: u64 = 500_000;
/// On cores that are so busy, messages also queue before any of the node's threads hears of them.
const SATURATED_MICROSECONDS: u32 = 850_000;
/// A machine on which work takes so many times as long as on most is worth replacing.
const SLOWDOWN_RATIO_MAX: f64 = 4.0;

/// How many times as long its work takes as it would on a core of its own.
fn slowdown(effort: Effort) -> f64 {
    effort.wanted_microseconds().max(1) as f64 / f64::from(effort.running_microseconds.max(1))
}

fn is_overworked(Condition { effort, has_gaps, .. }: &Condition, usual_slowdown: f64) -> bool {
    if effort.wanted_microseconds() >= FLAT_OUT_MICROSECONDS {
        slowdown(*effort) <= SLOWDOWN_RATIO_MAX * usual_slowdown
    } else {
        effort.cores_busy_microseconds >= SATURATED_MICROSECONDS && !has_gaps
    }
}

impl Watch {
    /// Goes by what each member last said of itself.
    pub(super) fn note_overwork(&mut self) {
        let conditions = self.members.iter().filter_map(|watched| watched.condition.as_ref());
        let mut slowdowns: Vec<_> = conditions.map(|condition| slowdown(condition.effort)).collect();
        slowdowns.sort_by(f64::total_cmp);
        let Some(&usual) = slowdowns.get(slowdowns.len().saturating_sub(1) / 2) else { return };
        for watched in &mut self.members {
            watched.is_overworked =
                watched.condition.as_ref().is_some_and(|condition| is_overworked(condition, usual));
        }
    }
}
