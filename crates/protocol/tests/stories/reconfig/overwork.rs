//! Members that are late because they have much to do, and those that only seem so.

use super::{END_MS, ME, Reply, applies_to_busy_members_at_ms, first_proposal, large_cluster};
use farline_protocol::wire::message::{Effort, Standing};

fn effort(running_permille: u16, waiting_permille: u16, cores_busy_permille: u16) -> Effort {
    Effort { running_permille, waiting_permille, cores_busy_permille }
}

/// Whether member 1 is dropped, if it takes so long and says this of itself, while the others say `usual`.
fn drops_busy_member(after_ms: u64, own: Effort, has_gaps: bool, usual: Effort) -> bool {
    let busy = |number, _, reply: &mut Reply| {
        reply.condition.effort = if number == 1 { own } else { usual };
        if number == 1 {
            (reply.after_ms, reply.condition.has_gaps, reply.condition.is_slow) = (after_ms, has_gaps, true);
        }
    };
    first_proposal(&[1, ME, 2, 3], &[], busy).is_some()
}

#[test]
fn a_sequencer_that_works_flat_out_is_kept_unless_its_machine_is_much_more_crowded_than_most() {
    let (starved, at_ease) = (effort(50, 900, 1000), effort(50, 10, 200));
    assert!(!drops_busy_member(350, effort(600, 300, 500), true, at_ease));
    assert!(!drops_busy_member(350, starved, true, effort(20, 200, 1000)));
    assert!(drops_busy_member(350, starved, true, at_ease));
}

#[test]
fn a_member_on_saturated_cores_is_kept_only_while_nothing_points_to_a_fault() {
    let (saturated, loaded) = (effort(80, 120, 950), effort(60, 60, 700));
    assert!(!drops_busy_member(350, saturated, false, loaded));
    assert!(drops_busy_member(450, saturated, false, loaded), "it takes too long");
    assert!(drops_busy_member(350, saturated, true, loaded), "it is being stopped");
    assert!(drops_busy_member(350, effort(30, 120, 950), false, loaded), "it has little to do");
    assert!(drops_busy_member(350, effort(80, 120, 700), false, loaded), "its cores have room");
    assert!(drops_busy_member(350, saturated, false, effort(60, 10, 250)), "the others' cores have room");
}

#[test]
fn the_probes_of_a_large_cluster_do_not_count_as_work() {
    let is_dropped = |members: &[u16]| {
        let probing = |number, _, reply: &mut Reply| {
            (reply.after_ms, reply.condition.effort) =
                (if number == 20 { 280 } else { 0 }, effort(50, 50, 1000));
        };
        first_proposal(members, &[], probing).is_some()
    };
    assert!(is_dropped(&large_cluster()) && !is_dropped(&large_cluster()[..5]));
}

#[test]
fn a_late_member_keeps_an_applicant_out_unless_it_is_overworked() {
    let delay_ms = |number, _| if number == 2 { 300 } else { 0 };
    let applies =
        |effort| applies_to_busy_members_at_ms(effort, &[1, 2, 3], Standing::ReachesAll, 0, END_MS, delay_ms);
    assert!(applies(effort(600, 300, 1000)).is_some() && applies(Effort::default()).is_none());
}

#[test]
fn an_overworked_node_blames_no_other_for_the_time_that_probes_spend_in_its_own_queues() {
    let drops = |own, has_gaps| {
        let proposal = first_proposal(&[ME, 1, 2, 3], &[], |number, _, reply| {
            reply.condition.effort = if number == ME { own } else { effort(60, 60, 700) };
            if number == 1 {
                (reply.after_ms, reply.condition.has_gaps) = (170, has_gaps);
            }
        });
        proposal.is_some()
    };
    assert!(!drops(effort(80, 120, 950), false));
    assert!(drops(effort(80, 120, 950), true) && drops(effort(60, 60, 700), false));
}

/// Member 1 is too slow. Member 2 pauses once, for 450 ms, and must not go along.
#[test]
fn one_pause_counts_once_even_if_the_excuse_comes_midway() {
    let kept = |busy_ms: std::ops::Range<u64>| {
        let has_paused = std::cell::Cell::new(false);
        let proposal = first_proposal(&[ME, 1, 2, 3, 4, 5], &[], |number, now_ms, reply| {
            let is_busy = number == ME && busy_ms.contains(&now_ms);
            reply.condition.effort = if is_busy { effort(80, 120, 950) } else { effort(60, 60, 700) };
            if number == 1 {
                (reply.after_ms, reply.condition.has_gaps, reply.condition.is_slow) = (200, true, true);
            }
            if number == 2 {
                reply.condition.is_slow = now_ms >= 800;
                if now_ms >= 800 && !has_paused.replace(true) {
                    reply.after_ms = 450;
                }
            }
        });
        proposal.expect("it drops the slow one").asked
    };
    let never = kept(0..0);
    assert!(never.contains(&2) && kept(0..END_MS) == never && kept(1000..END_MS) == never);
}
