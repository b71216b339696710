//! Which monitor proposes a change. Rival proposals are safe, but undo each other's work, so monitors take turns.

use super::selection::View;
use super::stall::Stall;
use crate::Time;
use crate::map::{COPIES, Map};
use crate::model::ids::{MemberIndex, NodeId};
use crate::node::context::Shared;
use crate::node::detector::{FailureDetector, Observed};
use crate::node::replica::Replica;
use crate::timing::{MINORITY_DELAY, TURN};
use std::time::Duration;

/// A coordinator hands out the metadata, so it must have that up to the last cut but one.
pub(super) fn can_coordinate(map: &Map, me: NodeId, replica: &Replica) -> bool {
    let is_active = map.index_of(me).is_some_and(|me| map.is_active(me));
    replica.has_metadata() && (is_active || !map.makes_cuts())
}

/// What this node tells the other monitors, since a witness may be unable to see that it is late. One that does not
/// respond at all is left out, since this node's own calls may be what fails.
pub(super) fn late_witnesses(now: Time, detector: &FailureDetector) -> impl Iterator<Item = NodeId> {
    witnesses(detector)
        .filter(move |it| it.has_lately_been_late(now) && !it.is_missing())
        .map(|it| it.member.id)
}

fn witnesses(detector: &FailureDetector) -> impl Iterator<Item = &Observed> {
    detector.map.witnesses().iter().map(|witness| &detector.nodes[witness.index()])
}

/// Whether another witness finds `me` late, and not the other way round. One slow link would look alike from both ends.
/// So this monitor is slow to everybody: its news is old, and it would keep the members sealed for long.
fn is_found_late(view: &View, me: NodeId) -> bool {
    witnesses(view.detector).any(|it| {
        !it.has_lately_been_late(view.now)
            && it.status.as_ref().is_some_and(|status| status.late_witnesses.contains(&me))
    })
}

/// How long this monitor leaves a change to the others, or `None` if it is not for it to make.
pub(super) fn turn(
    view: &View,
    chosen: &[bool],
    shared: &Shared,
    replica: &Replica,
    stall: &Stall,
) -> Option<Duration> {
    let me = shared.me.id;
    let (map, me) =
        (view.map(), view.map().index_of(me).filter(|_| can_coordinate(view.map(), me, replica))?);
    // What only another witness has seen may be the fault of that witness, or of one link.
    let sequencer = map.sequencer().index();
    let ends_a_shortage = !map.makes_cuts() && view.machines(chosen) >= COPIES;
    // A starved coordinator would take one step in each of its turns. A remote one cannot tell who else is.
    let is_unfit = |member: MemberIndex| view.is_starved(member) || view.detector.is_remote(member);
    let is_sequencer_unfit =
        !chosen[sequencer] || is_unfit(map.sequencer()) || view.can_spare_take_the_cuts();
    let is_urgent = is_sequencer_unfit || view.is_half_changed() || ends_a_shortage;
    if me.index() != sequencer && !is_urgent && !view.statuses[sequencer]?.wants_change {
        return None;
    }
    let others = map.witnesses().iter().copied().filter(|witness| witness.index() != sequencer);
    let before_me = [map.sequencer()].into_iter().chain(others).take_while(|&witness| witness != me);
    let is_passed_over = |witness: MemberIndex| {
        is_unfit(witness)
            || (view.can_spare_take_the_cuts()
                && map.placement(map.witness_shard).serving().contains(&witness))
    };
    // A node that keeps standing still would hold the members sealed for long. So it goes last, unless somebody has to go.
    let has_just_woken = shared.clock.woke_at.is_some_and(|woke_at| shared.clock.now < woke_at + TURN);
    let goes_last = has_just_woken && !is_urgent && map.active().all(|member| chosen[member.index()]);
    let turns = before_me.filter(|&witness| chosen[witness.index()] && !is_passed_over(witness)).count()
        + usize::from(!map.witnesses().contains(&me))
        + if goes_last { COPIES } else { 0 };
    // The members that it cannot hear may be hearing each other, and could go on with more machines.
    let is_left_out = |member: &MemberIndex| !chosen[member.index()];
    let (ours, theirs) = (view.machines(chosen), map.machines_of(map.active().filter(is_left_out)));
    let is_minority =
        (theirs > ours || (theirs == ours && ours < COPIES)) && !view.must_await_objection(chosen);
    // A sequencer that still calls this node, and is content, may be silent only to its calls. That is not worth the updates.
    let stops_cuts = map.makes_cuts() && ours < COPIES;
    if stops_cuts && view.alone_misses_the_sequencer(me, chosen) && stall.is_sequencer_content(view.now) {
        return None;
    }
    let lets_others_try = is_minority || is_unfit(me) || is_found_late(view, shared.me.id);
    Some(TURN * turns as u32 + if lets_others_try { MINORITY_DELAY } else { Duration::ZERO })
}
