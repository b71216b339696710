//! Tells a member that is late because it has much to do from one that is at fault.
//!
//! Dropping the first would cost a copy and gain nothing: its work would go to a machine that is no quicker,
//! with a rebuild on top. That is above all the sequencer's lot, and would then be its successor's.

use super::FailureDetector;
use crate::model::ids::NodeId;
use crate::wire::message::{Condition, Effort};

/// A thread that wants a core for so much of the time works flat out. Its gaps are then its own long turns, or
/// at worst leave it half of the time to answer in.
const FLAT_OUT_PERMILLE: u32 = 500;
/// A machine on which work takes so many times as long as on most is worth replacing.
const SLOWDOWN_RATIO_MAX: f64 = 4.0;
/// On cores that are so busy, messages also queue before any of the node's threads hears of them.
const SATURATED_PERMILLE: u16 = 850;
/// If most members' cores are less busy than this, one of them could do better.
const LOADED_PERMILLE: f64 = 500.0;
/// Such a queue keeps the node at work. Behind a slow network it has little to do, since all commits wait for it.
const AT_WORK_PERMILLE: usize = 35;
/// That is beside its probes, which take about half of this for each member.
const PROBING_PERMILLE: usize = 1;

fn wanted_permille(effort: Effort) -> u32 {
    u32::from(effort.running_permille) + u32::from(effort.waiting_permille)
}

/// How many times as long its work takes as it would on a core of its own.
fn slowdown(effort: Effort) -> f64 {
    f64::from(wanted_permille(effort).max(1)) / f64::from(effort.running_permille.max(1))
}

/// What the median member says.
#[derive(Clone, Copy, Debug)]
struct Usual {
    slowdown: f64,
    cores_busy_permille: f64,
}

fn median(efforts: &[Effort], figure: impl Fn(Effort) -> f64) -> Option<f64> {
    let mut figures: Vec<_> = efforts.iter().copied().map(figure).collect();
    figures.sort_by(f64::total_cmp);
    figures.get(figures.len().checked_sub(1)? / 2).copied()
}

fn is_overworked(&Condition { effort, has_gaps, .. }: &Condition, usual: Usual, members: usize) -> bool {
    if wanted_permille(effort) >= FLAT_OUT_PERMILLE {
        slowdown(effort) <= SLOWDOWN_RATIO_MAX * usual.slowdown
    } else {
        effort.cores_busy_permille >= SATURATED_PERMILLE
            && usual.cores_busy_permille >= LOADED_PERMILLE
            && usize::from(effort.running_permille) >= AT_WORK_PERMILLE + members * PROBING_PERMILLE
            && !has_gaps
    }
}

impl FailureDetector {
    fn usual(&self) -> Option<Usual> {
        let heard = self.members.iter().filter(|watched| !watched.is_gone());
        let efforts: Vec<_> = heard.filter_map(|watched| Some(watched.condition.as_ref()?.effort)).collect();
        Some(Usual {
            slowdown: median(&efforts, slowdown)?,
            cores_busy_permille: median(&efforts, |effort| effort.cores_busy_permille.into())?,
        })
    }

    /// Goes by what each member last said of itself. While this node is overworked, its probes of all the others
    /// wait in its own queues. It then leaves it to them to find the slow ones, but for those that have gaps.
    pub(super) fn note_overwork(&mut self, me: NodeId) {
        let (Some(usual), members) = (self.usual(), self.members.len()) else { return };
        let overworked = |condition: &Condition| is_overworked(condition, usual, members);
        let own = self.map.index_of(me).and_then(|me| self.members[me.index()].condition.as_ref());
        let am_overworked = own.is_some_and(overworked);
        for watched in &mut self.members {
            watched.is_excused = watched
                .condition
                .as_ref()
                .is_some_and(|condition| overworked(condition) || (am_overworked && !condition.has_gaps));
        }
    }
}
