//! Which slow members are dropped, and which are kept.

use super::*;

#[test]
fn a_node_that_finds_two_others_slow_stays_and_one_that_cannot_reach_them_goes() {
    for (laggards, kept) in [(&[2, 3][..], &[ME, 1, 4][..]), (&[], &[ME, 2, 3, 4])] {
        let proposal = first_proposal(&[ME, 1, 2, 3, 4], &[], |number, _, reply| {
            if number == 1 {
                (reply.condition.suspects, reply.condition.laggards) = (ids(&[2, 3]), ids(laggards));
            }
        });
        assert_eq!(proposal.expect("it proposes").asked, kept);
    }
}

#[test]
fn a_member_that_takes_120_ms_is_dropped_unless_it_is_needed_or_being_sent_shards() {
    let is_dropped = |members: &[u16], rebuilt| {
        let slow = |number, _, reply: &mut Reply| {
            if number == 1 {
                (reply.after_ms, reply.condition.rebuilt) = (126, rebuilt);
            }
        };
        first_proposal(members, &[], slow).is_some()
    };
    assert!(is_dropped(&[ME, 1, 2, 3], true));
    assert!(!is_dropped(&[ME, 1, 2, 3], false) && !is_dropped(&[ME, 1, 2], true));
}

#[test]
fn a_slow_half_is_dropped_if_it_admits_it_and_the_rest_can_make_three_machines() {
    // The lag takes 1,926 ms to add up. Then come 120 for gathering, one turn of 250, and at most one tick.
    let reserve = [Applicant { member: member(7), standing: Standing::Reserve, epoch: EPOCH }];
    let kept = |applicants: &[Applicant], admits| {
        let slow = |number, _, reply: &mut Reply| {
            if [2, 3].contains(&number) {
                (reply.after_ms, reply.condition.is_slow) = (280, admits);
            }
        };
        first_proposal(&[ME, 1, 2, 3], applicants, slow)
            .map(|proposal| (proposal.asked, proposal.at_ms <= 2321))
    };
    assert_eq!(kept(&reserve, true), Some((vec![ME, 1], true)));
    // Two racks with a busy link between them would each say this of the other.
    assert_eq!(kept(&reserve, false), None);
    assert_eq!(kept(&[], true), None);
}

#[test]
fn slow_members_that_share_a_machine_count_as_one_against_the_prompt_ones() {
    let kept = |slow: &[u16]| {
        let members = [&[ME, 1, 2], slow].concat();
        let proposal = first_proposal(&members, &[], |number, _, reply| {
            if slow.contains(&number) {
                (reply.after_ms, reply.condition.is_slow) = (280, true);
            }
        });
        proposal.map(|proposal| proposal.asked)
    };
    assert_eq!(kept(&[3, 4, 900, 901]), Some(vec![ME, 1, 2]));
    assert_eq!(kept(&[3, 900, 901, 902, 903]), Some(vec![ME, 1, 2]));
    // Most machines are slow, or three with most of the nodes, as in a cluster that is busy.
    assert_eq!(kept(&[3, 4, 5, 6]), None);
    assert_eq!(kept(&[3, 4, 900, 901, 902]), None);
}

#[test]
fn two_machines_that_still_have_a_prompt_node_each_have_not_failed() {
    let members: Vec<_> = [ME].into_iter().chain(1000..1004).chain(1100..1104).collect();
    let proposal = first_proposal(&members, &[], |number, _, reply| {
        if ![ME, 1000, 1100].contains(&number) {
            (reply.after_ms, reply.condition.is_slow) = (280, true);
        }
    });
    assert!(proposal.is_none(), "{proposal:?}");
}

#[test]
fn a_member_that_has_just_become_slow_goes_with_one_that_is_too_slow_only_if_it_admits_it() {
    for (admits, kept) in [(true, &[ME, 1, 4][..]), (false, &[ME, 1, 3, 4])] {
        let proposal = first_proposal(&[ME, 1, 2, 3, 4], &[], |number, now_ms, reply| {
            if number == 2 || (number == 3 && now_ms >= 800) {
                (reply.after_ms, reply.condition.is_slow) = (280, admits);
            }
        });
        assert_eq!(proposal.expect("it proposes").asked, kept);
    }
}

#[test]
fn a_member_that_is_only_a_little_slow_goes_along_too_unless_many_are() {
    for (a_little_slow, kept_count) in [(&[3][..], 7), (&[3, 4, 5], 8)] {
        let proposal = first_proposal(&[ME, 1, 2, 3, 4, 5, 6, 7, 8], &[], |number, now_ms, reply| {
            if number == 2 {
                (reply.after_ms, reply.condition.is_slow) = (280, true);
            } else if a_little_slow.contains(&number) && now_ms >= 1300 {
                (reply.after_ms, reply.condition.is_slow) = (126, true);
            }
        });
        assert_eq!(proposal.expect("it proposes").asked.len(), kept_count);
    }
}

#[test]
fn a_member_does_not_go_along_if_it_is_needed_for_three_machines() {
    for is_late in [1600..1850, 1800..6000, 1600..6000] {
        let proposal = first_proposal(&[ME, 1, 2, 3], &[], |number, now_ms, reply| {
            reply.condition.is_slow = [2, 3].contains(&number);
            match number {
                2 => reply.after_ms = 280,
                3 if is_late.contains(&now_ms) => reply.after_ms = 126,
                _ => {}
            }
        });
        assert_eq!(proposal.expect("it proposes").asked, [ME, 1, 3], "{is_late:?}");
    }
}

#[test]
fn two_nodes_that_find_different_members_slow_do_not_leave_two_machines_between_them() {
    let proposal = first_proposal(&[ME, 1, 2, 3, 4], &[], |number, now_ms, reply| match number {
        1 if now_ms >= 1900 => {
            (reply.condition.suspects, reply.condition.laggards) = (ids(&[2, 4]), ids(&[2, 4]))
        }
        2 => (reply.after_ms, reply.condition.is_slow) = (280, true),
        3 if now_ms >= 800 => (reply.after_ms, reply.condition.is_slow) = (280, true),
        _ => {}
    });
    assert_eq!(proposal.expect("it proposes").asked, [ME, 1, 4]);
}

#[test]
fn a_member_that_only_another_finds_slow_is_kept_for_three_machines_unless_it_admits_it() {
    for (admits, kept) in [(true, &[ME, 1][..]), (false, &[ME, 1, 3])] {
        let proposal = first_proposal(&[ME, 1, 2, 3], &[], |number, _, reply| match number {
            1 => (reply.condition.suspects, reply.condition.laggards) = (ids(&[2, 3]), ids(&[2, 3])),
            3 => reply.condition.is_slow = admits,
            _ => {}
        });
        assert_eq!(proposal.expect("it proposes").asked, kept);
    }
}

#[test]
fn a_member_that_has_recovered_soon_counts_against_one_that_is_still_slow() {
    let proposal = first_proposal(&[ME, 1, 2, 3], &[], |number, now_ms, reply| {
        if number == 2 || (number == 3 && now_ms < 2500) {
            (reply.after_ms, reply.condition.is_slow) = (280, true);
        }
    });
    // Its last late probe is answered by 2,780 ms. Then come 1,000 on time, 120 for gathering, and two ticks.
    let proposal = proposal.expect("it proposes");
    assert!(proposal.asked == [ME, 1, 3] && (3500..=3950).contains(&proposal.at_ms), "{proposal:?}");
}

#[test]
fn of_two_members_that_were_slow_together_neither_is_then_dropped_for_one_pause() {
    for members in [&[ME, 1, 2][..], &[ME, 1, 2, 3]] {
        let proposal = first_proposal(members, &[], |number, now_ms, reply| match number {
            1 | 2 if now_ms < 2300 => reply.after_ms = 280,
            2 if (3500..4400).contains(&now_ms) => reply.after_ms = 4400 - now_ms,
            _ => {}
        });
        assert!(proposal.is_none(), "{proposal:?}");
    }
}

#[test]
fn the_laggards_for_which_a_proposal_was_given_up_are_left_out_of_the_next() {
    // They are too slow only while the reserve is known, and it is forgotten with the proposal.
    let reserve = [Applicant { member: member(7), standing: Standing::Reserve, epoch: EPOCH }];
    let scene = Scene { applicants: &reserve, applying_ms: 3000..3001, ..Scene::default() };
    let proposals = proposals(&[ME, 1, 2, 3], scene, |number, now_ms, reply| match number {
        1 if now_ms >= 2200 => reply.condition.sealed = EPOCH.next(),
        2 | 3 => (reply.after_ms, reply.condition.is_slow) = (280, true),
        _ => {}
    });
    assert_eq!(
        proposals.take(2).map(|proposal| proposal.asked).collect::<Vec<_>>(),
        [&[ME, 1, 2, 3][..], &[ME, 1]]
    );
}

#[test]
fn a_member_that_has_paused_once_does_not_go_with_one_that_is_too_slow() {
    let proposal = first_proposal(&[ME, 1, 2, 3, 4], &[], |number, now_ms, reply| {
        reply.condition.is_slow = number == 2 || (number == 3 && now_ms >= 700);
        match number {
            2 => reply.after_ms = 280,
            3 if (700..1500).contains(&now_ms) => reply.after_ms = 1500 - now_ms,
            _ => {}
        }
    });
    assert_eq!(proposal.expect("it proposes").asked, [ME, 1, 3, 4]);
}
