//! When a node applies to be a member, and when it is taken.

use super::*;

#[test]
fn if_the_sequencer_does_not_take_the_newcomer_that_updates_wait_for_another_member_does() {
    let newcomer = [Applicant { member: member(4), standing: Standing::ReachesAll, epoch: EPOCH }];
    let proposal = first_proposal(&[1, ME], &newcomer, |_, _, _| {}).expect("it proposes");
    assert!(proposal.asked == [4] && (250..1000).contains(&proposal.at_ms), "{proposal:?}");
    assert!(first_proposal(&[1, 2, ME], &newcomer, |_, _, _| {}).is_none());
}

#[test]
fn a_node_that_has_joined_and_left_is_taken_back_only_if_it_has_applied_since() {
    let is_taken_back = |applying_ms| {
        let applicants = &[Applicant { member: member(4), standing: Standing::ReachesAll, epoch: EPOCH }];
        let openings = &[(100, &[1, 2, ME, 4][..]), (200, &[ME, 1, 2])];
        let scene = Scene { applicants, applying_ms, openings, ..Scene::default() };
        proposals(&[1, 2, ME], scene, |_, _, _| {}).any(|proposal| proposal.asked == [4])
    };
    assert!(!is_taken_back(0..100) && is_taken_back(0..250));
}

#[test]
fn if_one_of_two_machines_crawls_reads_get_a_turn_before_a_third_joins() {
    let newcomer = [Applicant { member: member(4), standing: Standing::ReachesAll, epoch: EPOCH }];
    let joined_at_ms = |after_ms| {
        let scene = Scene { applicants: &newcomer, applying_ms: 1200..END_MS, ..Scene::default() };
        let slow = |number, _, reply: &mut Reply| reply.after_ms = if number == 1 { after_ms } else { 0 };
        proposals(&[ME, 1], scene, slow).next().expect("it proposes").at_ms
    };
    assert!(joined_at_ms(280) < 1300 && (1500..1600).contains(&joined_at_ms(600)));
}

#[test]
fn one_of_two_machines_is_not_given_up_for_applicants_that_miss_the_members_of_an_old_map() {
    let regroups = |epoch| {
        let applicants =
            [4, 5].map(|number| Applicant { member: member(number), standing: Standing::ReachesSome, epoch });
        first_proposal(&[ME, 1], &applicants, |_, _, _| {}).is_some()
    };
    assert!(regroups(EPOCH) && !regroups(Epoch(0)));
}

/// When a node outside the map first tells member 1 of this standing, at `from_ms` or later, if the map changes
/// at `change_ms`. `delay_ms` is how long a member takes over a probe sent at that millisecond.
fn applies_at_ms(
    members: &[u16],
    standing: Standing,
    from_ms: u64,
    change_ms: u64,
    delay_ms: impl Fn(u16, u64) -> u64,
) -> Option<u64> {
    applies_to_busy_members_at_ms(Effort::default(), members, standing, from_ms, change_ms, delay_ms)
}

#[test]
fn a_new_map_does_not_make_an_applicant_wait_all_over_for_a_member_that_it_cannot_reach() {
    let at_ms = applies_at_ms(
        &[1, 2],
        Standing::ReachesSome,
        0,
        1400,
        |number, _| if number == 2 { END_MS } else { 0 },
    );
    // It sees the map by 1,600 ms. Of the 1,500 of silence, 1,000 carry over, and it probes every 100.
    assert!(at_ms.is_some_and(|at_ms| (1900..=2250).contains(&at_ms)), "{at_ms:?}");
}

#[test]
fn a_new_map_does_not_make_an_applicant_accuse_a_member_that_answers_every_probe() {
    let delay_ms = |number, _| if number == 2 { 900 } else { 0 };
    assert_eq!(applies_at_ms(&[1, 2], Standing::ReachesSome, 0, 3400, delay_ms), None);
}

#[test]
fn an_applicant_whose_own_link_was_slow_offers_itself_at_once_under_a_new_map() {
    let delay_ms = |number, now_ms| if now_ms < 3000 || number > 2 { 280 } else { 0 };
    let at_ms = applies_at_ms(&[1, 2, 3, 4], Standing::Reserve, 3000, 3000, delay_ms);
    assert!(at_ms.is_some_and(|at_ms| at_ms < 3500), "{at_ms:?}");
}

/// When a node that is none of the `members` first says that it has passed its probation.
fn ready_at_ms(members: &[u16], fails: impl Fn(u64) -> bool) -> Option<u64> {
    let opened = Some(Map::clone(&map(EPOCH.0, members, members.len() as u8)));
    let configuration = Configuration { proposed: EPOCH, opened, ..Configuration::default() };
    let (mut node, mut outbox) =
        (Node::new(member(ME), Settings::default(), Memory::default()), Outbox::default());
    (0..60_000).find(|now_ms| {
        node.drive(Time::from_millis(*now_ms), &mut outbox).expect("the node goes on");
        let mut is_ready = false;
        for (header, body) in outbox.frames() {
            let Ok(Request::Probe { applicant }) = message::decode(body) else { continue };
            is_ready |= applicant.is_some_and(|applicant| applicant.standing == Standing::ReachesAll);
            let condition = well(outbox.address(Peer(header.peer)).port(), EPOCH);
            node.on_response(Tag(header.tag), Ok(&message::encode(&Response::Alive(condition))));
        }
        outbox.clear();
        while let Some(effect) = node.next_effect() {
            if let Effect::ReadConfiguration = effect {
                node.config_store_holds((!fails(*now_ms)).then(|| configuration.clone()));
            }
        }
        is_ready
    })
}

#[test]
fn a_node_that_has_missed_the_configuration_store_lets_it_settle_before_it_joins_unless_updates_wait() {
    let ready_at_ms = |members: &[u16], outage_ms: Range<u64>| {
        ready_at_ms(members, |now_ms| outage_ms.contains(&now_ms)).expect("it applies")
    };
    // It looks at the configuration store every 200 ms, and probes every 100.
    assert!((5000..5350).contains(&ready_at_ms(&[1, 2, 3], 0..1000)));
    assert!(ready_at_ms(&[1, 2], 0..1000) < 1350 && ready_at_ms(&[1, 2, 3], 0..0) < 500);
}

#[test]
fn a_node_that_keeps_missing_the_configuration_store_joins_in_the_end() {
    let out_of_reach = ready_at_ms(&[1, 2, 3], |now_ms| now_ms >= 100);
    let now_and_then = ready_at_ms(&[1, 2, 3], |now_ms| now_ms % 3000 / 200 == 1);
    let are_in_time =
        [out_of_reach, now_and_then].iter().flatten().filter(|at_ms| **at_ms < 10_500).count() == 2;
    assert!(are_in_time, "{out_of_reach:?} {now_and_then:?}");
}

/// When a node that has been dropped five times is next ready to join, if others join every `change_ms`.
fn ready_after_five_drops_at_ms(change_ms: u64) -> Option<u64> {
    let (mut node, mut outbox) =
        (Node::new(member(ME), Settings::default(), Memory::default()), Outbox::default());
    (0..20_000).find(|&now_ms| {
        let epoch = if now_ms < 10 { 1 + now_ms } else { 10 + now_ms / change_ms } as u32;
        let members: &[u16] = if epoch < 10 && epoch % 2 == 1 { &[1, 2, 3, ME] } else { &[1, 2, 3] };
        node.rpc(RpcId(0), &message::encode(&Request::Open(map(epoch, members, 3))));
        node.drive(Time::from_millis(now_ms), &mut outbox).expect("the node goes on");
        let mut is_ready = false;
        for (header, body) in outbox.frames() {
            let Ok(Request::Probe { applicant }) = message::decode(body) else { continue };
            is_ready |= applicant.is_some_and(|applicant| applicant.standing == Standing::ReachesAll);
            let condition = well(outbox.address(Peer(header.peer)).port(), Epoch(epoch));
            node.on_response(Tag(header.tag), Ok(&message::encode(&Response::Alive(condition))));
        }
        outbox.clear();
        is_ready
    })
}

#[test]
fn a_long_probation_does_not_start_again_whenever_another_node_joins() {
    for change_ms in [u64::MAX, 1000] {
        let ready_at_ms = ready_after_five_drops_at_ms(change_ms);
        assert!(ready_at_ms.is_some_and(|at_ms| (4800..5600).contains(&at_ms)), "{ready_at_ms:?}");
    }
}
