//! Who proposes the next epoch, and how long the others wait.

use super::*;

#[test]
fn two_machines_do_not_wait_for_a_third_just_because_it_has_two_nodes() {
    let proposed_at_ms = |silent: [u16; 2]| {
        let fall_silent =
            |number, _, reply: &mut Reply| reply.after_ms = if silent.contains(&number) { 9000 } else { 0 };
        first_proposal(&[ME, 1, silent[0], silent[1]], &[], fall_silent).expect("it proposes").at_ms
    };
    // Silence takes 1,500 ms, and a side that may be the lesser waits as long again.
    assert!(proposed_at_ms([900, 901]) < 2000 && proposed_at_ms([2, 3]) > 3000);
}

#[test]
fn of_two_sides_with_two_machines_each_the_one_with_fewer_nodes_waits() {
    let proposed_at_ms = |silent: &[u16]| {
        let fall_silent =
            |number, _, reply: &mut Reply| reply.after_ms = if silent.contains(&number) { 9000 } else { 0 };
        first_proposal(&[ME, 1, 2, 900, 901], &[], fall_silent).expect("it proposes").at_ms
    };
    assert!(proposed_at_ms(&[1, 2]) < 2000 && proposed_at_ms(&[2, 900, 901]) > 3000);
}

#[test]
fn a_coordinator_that_is_late_and_admits_it_is_overtaken_sooner() {
    let overtaken_at_ms = |admits| {
        let mut proposals =
            proposals(&[ME, 1, 2], Scene { rival: Some(1), ..Scene::default() }, |number, _, reply| {
                reply.condition.sealed = EPOCH.next();
                if number == 1 {
                    (reply.after_ms, reply.condition.is_slow) = (280, admits);
                }
            });
        proposals.next().expect("it proposes").at_ms
    };
    // The second late probe comes within 500 ms, and a proposal that is heard is otherwise left alone for 1,200.
    assert!(overtaken_at_ms(true) < 600 && overtaken_at_ms(false) >= 1200);
}

#[test]
fn a_slow_coordinator_is_not_overtaken_sooner_while_updates_wait_for_a_newcomer() {
    let mut proposals =
        proposals(&[ME, 1], Scene { rival: Some(1), ..Scene::default() }, |number, _, reply| {
            reply.condition.sealed = EPOCH.next();
            if number == 1 {
                (reply.after_ms, reply.condition.is_slow) = (280, true);
            }
        });
    let proposal = proposals.next().expect("it proposes");
    assert!(proposal.at_ms >= 1200, "{proposal:?}");
}

#[test]
fn a_node_that_has_just_had_a_gap_lets_the_others_overtake_a_proposal_first() {
    let overtaken_at_ms = |away_ms| {
        let scene = Scene { rival: Some(1), away_ms, ..Scene::default() };
        let mut proposals =
            proposals(&[ME, 1, 2], scene, |_, _, reply| reply.condition.sealed = EPOCH.next());
        proposals.next().expect("it proposes").at_ms
    };
    // A proposal that is heard is left alone for 1,200 ms, and after a gap of over 250 ms for two turns more.
    let (steady, limping) = (overtaken_at_ms(500..700), overtaken_at_ms(500..800));
    assert!((1200..1300).contains(&steady) && (1700..1800).contains(&limping), "{steady}, {limping}");
}

#[test]
fn a_node_that_wakes_with_the_last_copy_drops_its_accuser_only_if_that_goes_on_accusing_it() {
    let proposal = |accusing_ms: Range<u64>| {
        let scene = Scene { rebuilding: 2, away_ms: 100..2000, ..Scene::default() };
        let accuse = |number, now_ms, reply: &mut Reply| {
            reply.condition.rebuilt = number == ME;
            if number == 1 && accusing_ms.contains(&now_ms) {
                reply.condition.suspects = ids(&[ME]);
            }
        };
        proposals(&[ME, 1, 2], scene, accuse).next()
    };
    // The trouble began before the pause, so every other wait has run out when it wakes.
    let (withdrawn, upheld) = (proposal(0..2050), proposal(0..END_MS).expect("it proposes"));
    assert!(withdrawn.is_none(), "{withdrawn:?}");
    assert!(upheld.asked == [ME, 2] && (2250..2350).contains(&upheld.at_ms), "{upheld:?}");
}

#[test]
fn a_silent_coordinator_that_has_overtaken_a_proposal_is_left_alone_if_another_member_hears_it() {
    let left_alone_ms = |later_proposals: &[(u64, u16)], suspects: &[u16]| {
        let scene = Scene { later_proposals, ..Scene::default() };
        let mut proposals = proposals(&[ME, 1, 2], scene, |number, now_ms, reply| match number {
            1 => reply.after_ms = 10_000,
            2 if now_ms >= 1400 => {
                reply.condition.sealed = Epoch(EPOCH.0 + later_proposals.len() as u32);
                reply.condition.suspects = ids(suspects);
            }
            _ => {}
        });
        proposals.next().expect("it proposes").at_ms - 1400
    };
    let (first, second) = ([(1400, 1)], [(1300, 2), (1400, 1)]);
    // It sees the proposal within 200 ms, and leaves it alone for 1,200 if it is heard, and otherwise for 400.
    let duel_ms = left_alone_ms(&second, &[]);
    assert!((1200..1400).contains(&duel_ms), "{duel_ms}");
    for (later_proposals, suspects) in [(&first[..], &[][..]), (&second, &[1])] {
        let waited_ms = left_alone_ms(later_proposals, suspects);
        assert!((400..600).contains(&waited_ms), "{later_proposals:?}, {suspects:?}: {waited_ms}");
    }
}

#[test]
fn a_member_that_is_still_on_an_older_map_does_not_vouch_for_a_silent_coordinator() {
    let scene = Scene { later_proposals: &[(1300, 2), (1400, 1)], ..Scene::default() };
    let mut proposals = proposals(&[ME, 1, 2, 3], scene, |number, now_ms, reply| match number {
        1 => reply.after_ms = 10_000,
        2 if now_ms >= 1400 => (reply.condition.sealed, reply.condition.suspects) = (Epoch(3), ids(&[1])),
        3 => reply.condition.sealed = Epoch(0),
        _ => {}
    });
    let waited_ms = proposals.next().expect("it proposes").at_ms - 1400;
    assert!((400..600).contains(&waited_ms), "{waited_ms}");
}

#[test]
fn in_a_long_duel_a_proposal_is_left_alone_for_as_long_as_its_steps_may_take() {
    let later_proposals = &[(1100, 1), (1200, 2), (1300, 2), (1400, 1)];
    let mut proposals =
        proposals(&[ME, 1, 2], Scene { later_proposals, ..Scene::default() }, |number, now_ms, reply| {
            match number {
                1 => reply.after_ms = 10_000,
                2 if now_ms >= 1400 => reply.condition.sealed = Epoch(EPOCH.0 + 4),
                _ => {}
            }
        });
    let waited_ms = proposals.next().expect("it proposes").at_ms - 1400;
    assert!((3200..3400).contains(&waited_ms), "{waited_ms}");
}

#[test]
fn a_member_that_a_better_side_leaves_out_waits_a_turn_for_each_of_that_side_but_four_at_most() {
    for (members, turns) in [(&[ME, 1, 2][..], 2), (&[ME, 1, 2, 3], 3), (&[ME, 1, 2, 3, 4, 5], 4)] {
        // The others never propose, as when they cannot reach the configuration store.
        let proposal = first_proposal(members, &[], |number, _, reply| {
            if number == 1 {
                reply.condition.suspects = ids(&[ME]);
            }
        });
        let (proposal, due_ms) = (proposal.expect("it proposes"), 120 + turns * 250);
        assert!(
            !proposal.asked.contains(&1) && (due_ms..due_ms + 100).contains(&proposal.at_ms),
            "{proposal:?}"
        );
    }
}

#[test]
fn in_a_cluster_of_64_the_later_members_propose_one_by_one_and_the_last_still_in_time() {
    // Nobody before it proposes, as when they cannot reach the configuration store.
    let proposals_at_ms = |rank| {
        let mut members: Vec<_> = (20..83).collect();
        members.insert(rank, ME);
        let proposal = first_proposal(&members, &[], |number, _, reply| match number {
            82 => reply.after_ms = 10_000,
            _ => reply.condition.suspects = ids(&[82]),
        });
        proposal.expect("it proposes").at_ms
    };
    let [first, fifth, ninth, last] = [0, 4, 8, 62].map(proposals_at_ms);
    assert!(
        fifth >= first + 900 && ninth >= fifth + 50 && last >= ninth + 900,
        "{first}, {fifth}, {ninth}, {last}"
    );
    // The others took 1.5 s to suspect the member, and updates need time to start again.
    assert!(last < 2500, "{last}");
}

#[test]
fn the_last_of_64_members_keeps_polling_the_configuration_store_while_no_map_can_follow() {
    let members: Vec<_> = (20..83).chain([ME]).collect();
    let opened = Some(Map::clone(&map(EPOCH.0, &members, 3)));
    let configuration = Configuration { proposed: EPOCH, opened, ..Configuration::default() };
    let (mut node, mut outbox) =
        (Node::new(member(ME), Settings::default(), Memory::default()), Outbox::default());
    let mut last_poll_ms = 0;
    // No probe is answered. Only the configuration store can say that it has been dropped, or that a restore has begun.
    for now_ms in (0..20_000).step_by(5) {
        node.drive(Time::from_millis(now_ms), &mut outbox).expect("the node goes on");
        outbox.clear();
        while let Some(effect) = node.next_effect() {
            if let Effect::ReadConfiguration = effect {
                last_poll_ms = now_ms;
                node.config_store_holds(Some(configuration.clone()));
            }
        }
        assert!(now_ms < last_poll_ms + 3500, "it has not polled since {last_poll_ms} ms");
    }
}

#[test]
fn a_link_that_recovers_just_in_time_gets_nobody_dropped() {
    let proposal = first_proposal(&large_cluster(), &[], |number, now_ms, reply| {
        if number == 20 && now_ms < 100 {
            reply.after_ms = 3200;
        }
    });
    assert!(proposal.is_none(), "{proposal:?}");
}

#[test]
fn a_node_that_reaches_nobody_is_not_waited_for_like_a_bad_link() {
    let proposal = first_proposal(&large_cluster(), &[], |number, _, reply| {
        if number == 20 {
            reply.condition.suspects = ids(&large_cluster()[2..]);
        }
    });
    let proposal = proposal.expect("it proposes");
    assert!(
        proposal.at_ms < 300 && proposal.asked.len() == 23 && !proposal.asked.contains(&20),
        "{proposal:?}"
    );
}

#[test]
fn two_dead_machines_are_dropped_as_soon_as_they_are_suspected_even_if_a_link_is_being_waited_for() {
    const SILENCE_MS: u64 = 1500;
    // The link is the sequencer's, which is this node, and it stalls up to 1.5 s before the two die.
    for link_stalls_at_ms in [None, Some(0), Some(1000), Some(1500)] {
        let proposal = first_proposal(&large_cluster(), &[], |number, now_ms, reply| {
            let is_stalled = number == 20 && link_stalls_at_ms.is_some_and(|moment| now_ms >= moment);
            if is_stalled || ([21, 22].contains(&number) && now_ms >= 1500) {
                reply.after_ms = 10_000;
            } else if now_ms >= 1500 + SILENCE_MS {
                reply.condition.suspects = ids(&[21, 22]);
            }
        });
        let proposal = proposal.expect("it proposes");
        let more_ms = if link_stalls_at_ms.is_some() { 500 } else { 250 };
        assert!(proposal.at_ms < 1500 + SILENCE_MS + more_ms, "{link_stalls_at_ms:?}: {proposal:?}");
        assert!(!proposal.asked.contains(&21) && !proposal.asked.contains(&22));
    }
}
