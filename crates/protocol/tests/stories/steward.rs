//! Whom a member drops or takes, and when. The test answers its probes and plays the register.

mod overwork;

use crate::{map, member, well};
use farline_fabric::verbs::Header;
use farline_fabric::{Memory, Outbox, Peer, Tag};
use farline_protocol::Time;
use farline_protocol::ids::{Epoch, NodeId};
use farline_protocol::map::{Map, Registered};
use farline_protocol::message::{self, Answer, Applicant, Condition, Effort, Question, Standing};
use farline_protocol::node::{CallId, Effect, Node, Settings};
use std::ops::Range;

const ME: u16 = 9;
const EPOCH: Epoch = Epoch(1);
const END_MS: u64 = 6000;

/// A member's answer to a probe.
struct Reply {
    after_ms: u64,
    condition: Condition,
}

#[derive(Debug)]
struct Claim {
    at_ms: u64,
    /// Those that it asks first to seal: the newcomers, or else the members that it keeps.
    asked: Vec<u16>,
}

/// What goes on besides the members' answers.
#[derive(Default)]
struct Scene<'a> {
    /// A member whose claim the register shows from the start.
    rival: Option<u16>,
    /// The milliseconds at which other members claim later, and who does.
    later_claims: &'a [(u64, u16)],
    /// How many members, at the end of the list, have no whole replica yet.
    rebuilding: u8,
    applicants: &'a [Applicant],
    applying_ms: Range<u64>,
    /// When this node gets no core.
    away_ms: Range<u64>,
    /// The members of later maps, which open at these milliseconds.
    openings: &'a [(u64, &'a [u16])],
}

fn ids(numbers: &[u16]) -> Vec<NodeId> {
    numbers.iter().map(|&number| member(number).id).collect()
}

fn large_cluster() -> Vec<u16> {
    [ME].into_iter().chain(20..43).collect()
}

/// Every member is well and prompt, unless `story` changes its reply to a probe sent at that millisecond.
fn first_claim(
    members: &[u16],
    applicants: &[Applicant],
    story: impl Fn(u16, u64, &mut Reply),
) -> Option<Claim> {
    claims(members, Scene { applicants, applying_ms: 0..END_MS, ..Scene::default() }, story).next()
}

/// As [`first_claim`], and those that follow it. Nobody answers a seal.
fn claims(
    members: &[u16],
    scene: Scene,
    story: impl Fn(u16, u64, &mut Reply),
) -> impl Iterator<Item = Claim> {
    let Scene { rival, later_claims, rebuilding, applicants, applying_ms, away_ms, openings } = scene;
    let mut registered = Registered { claimed: EPOCH, ..Registered::default() };
    if let Some(rival) = rival {
        (registered.claimed, registered.claimant) = (EPOCH.next(), member(rival).id);
    }
    registered.opened = Some(Map::clone(&map(EPOCH.0, members, members.len() as u8 - rebuilding)));
    let (mut node, mut outbox) =
        (Node::new(member(ME), Settings::default(), Memory::default()), Outbox::default());
    let mut replies = Vec::new();
    (0..END_MS).filter(move |now_ms| !away_ms.contains(now_ms)).filter_map(move |now_ms| {
        for applicant in applicants.iter().filter(|_| applying_ms.contains(&now_ms)).cloned().map(Some) {
            node.call(CallId(0), &message::encode(&Question::Probe { applicant }));
        }
        for &(_, claimant) in later_claims.iter().filter(|(at_ms, _)| *at_ms == now_ms) {
            (registered.claimed, registered.claimant) = (registered.claimed.next(), member(claimant).id);
        }
        for (_, members) in openings.iter().filter(|(at_ms, _)| *at_ms == now_ms) {
            registered.claimed = registered.claimed.next();
            let opened = map(registered.claimed.0, members, members.len() as u8);
            registered.opened = Some(Map::clone(&opened));
            node.call(CallId(0), &message::encode(&Question::Open(opened)));
        }
        node.drive(Time::from_millis(now_ms), &mut outbox).expect("the node goes on");
        let mut asked = Vec::new();
        for (header, body) in outbox.frames().filter(|(header, _)| header.kind == Header::CALL) {
            let number = outbox.address(Peer(header.peer)).port();
            if let Ok(Question::Seal { .. }) = message::decode(body) {
                asked.push(number);
                continue;
            }
            let mut reply = Reply { after_ms: 0, condition: well(number, EPOCH) };
            story(number, now_ms, &mut reply);
            replies.push((now_ms + reply.after_ms, Tag(header.tag), Answer::Alive(reply.condition)));
        }
        outbox.clear();
        for (_, tag, answer) in replies.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
            node.answer(tag, Ok(&message::encode(&answer)));
        }
        while let Some(effect) = node.next_effect() {
            match effect {
                Effect::SwapRegister(swapped) => registered = *swapped,
                Effect::ReadRegister => {}
                _ => continue,
            }
            node.register_holds(Some(registered.clone()));
        }
        (!asked.is_empty()).then_some(Claim { at_ms: now_ms, asked })
    })
}

#[test]
fn if_the_sequencer_does_not_take_the_newcomer_that_updates_wait_for_another_member_does() {
    let newcomer = [Applicant { member: member(4), standing: Standing::ReachesAll, epoch: EPOCH }];
    let claim = first_claim(&[1, ME], &newcomer, |_, _, _| {}).expect("it claims");
    assert!(claim.asked == [4] && (250..1000).contains(&claim.at_ms), "{claim:?}");
    assert!(first_claim(&[1, 2, ME], &newcomer, |_, _, _| {}).is_none());
}

#[test]
fn a_node_that_has_joined_and_left_is_taken_back_only_if_it_has_applied_since() {
    let is_taken_back = |applying_ms| {
        let applicants = &[Applicant { member: member(4), standing: Standing::ReachesAll, epoch: EPOCH }];
        let openings = &[(100, &[1, 2, ME, 4][..]), (200, &[ME, 1, 2])];
        let scene = Scene { applicants, applying_ms, openings, ..Scene::default() };
        claims(&[1, 2, ME], scene, |_, _, _| {}).any(|claim| claim.asked == [4])
    };
    assert!(!is_taken_back(0..100) && is_taken_back(0..250));
}

#[test]
fn if_one_of_two_machines_crawls_reads_get_a_turn_before_a_third_joins() {
    let newcomer = [Applicant { member: member(4), standing: Standing::ReachesAll, epoch: EPOCH }];
    let joined_at_ms = |after_ms| {
        let scene = Scene { applicants: &newcomer, applying_ms: 1200..END_MS, ..Scene::default() };
        let slow = |number, _, reply: &mut Reply| reply.after_ms = if number == 1 { after_ms } else { 0 };
        claims(&[ME, 1], scene, slow).next().expect("it claims").at_ms
    };
    assert!(joined_at_ms(280) < 1300 && (1500..1600).contains(&joined_at_ms(600)));
}

#[test]
fn one_of_two_machines_is_not_given_up_for_applicants_that_miss_the_members_of_an_old_map() {
    let regroups = |epoch| {
        let applicants =
            [4, 5].map(|number| Applicant { member: member(number), standing: Standing::ReachesSome, epoch });
        first_claim(&[ME, 1], &applicants, |_, _, _| {}).is_some()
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

fn applies_to_busy_members_at_ms(
    effort: Effort,
    members: &[u16],
    standing: Standing,
    from_ms: u64,
    change_ms: u64,
    delay_ms: impl Fn(u16, u64) -> u64,
) -> Option<u64> {
    let (mut node, mut outbox) =
        (Node::new(member(ME), Settings::default(), Memory::default()), Outbox::default());
    let mut replies = Vec::new();
    (0..END_MS).find(|&now_ms| {
        let epoch = if now_ms < change_ms { EPOCH } else { EPOCH.next() };
        let opened = Some(Map::clone(&map(epoch.0, members, members.len() as u8)));
        let registered = Registered { claimed: epoch, opened, ..Registered::default() };
        node.drive(Time::from_millis(now_ms), &mut outbox).expect("the node goes on");
        let mut applies = false;
        for (header, body) in outbox.frames() {
            let number = outbox.address(Peer(header.peer)).port();
            let Ok(Question::Probe { applicant }) = message::decode(body) else { continue };
            applies |= number == 1 && applicant.is_some_and(|applicant| applicant.standing == standing);
            replies.push((
                now_ms + delay_ms(number, now_ms),
                Tag(header.tag),
                Condition { effort, ..well(number, epoch) },
            ));
        }
        outbox.clear();
        for (_, tag, condition) in replies.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
            node.answer(tag, Ok(&message::encode(&Answer::Alive(condition))));
        }
        while let Some(effect) = node.next_effect() {
            if let Effect::ReadRegister = effect {
                node.register_holds(Some(registered.clone()));
            }
        }
        applies && now_ms >= from_ms
    })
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
    let registered = Registered { claimed: EPOCH, opened, ..Registered::default() };
    let (mut node, mut outbox) =
        (Node::new(member(ME), Settings::default(), Memory::default()), Outbox::default());
    (0..60_000).find(|now_ms| {
        node.drive(Time::from_millis(*now_ms), &mut outbox).expect("the node goes on");
        let mut is_ready = false;
        for (header, body) in outbox.frames() {
            let Ok(Question::Probe { applicant }) = message::decode(body) else { continue };
            is_ready |= applicant.is_some_and(|applicant| applicant.standing == Standing::ReachesAll);
            let condition = well(outbox.address(Peer(header.peer)).port(), EPOCH);
            node.answer(Tag(header.tag), Ok(&message::encode(&Answer::Alive(condition))));
        }
        outbox.clear();
        while let Some(effect) = node.next_effect() {
            if let Effect::ReadRegister = effect {
                node.register_holds((!fails(*now_ms)).then(|| registered.clone()));
            }
        }
        is_ready
    })
}

#[test]
fn a_node_that_has_missed_the_register_lets_it_settle_before_it_joins_unless_updates_wait() {
    let ready_at_ms = |members: &[u16], outage_ms: Range<u64>| {
        ready_at_ms(members, |now_ms| outage_ms.contains(&now_ms)).expect("it applies")
    };
    // It looks at the register every 200 ms, and probes every 100.
    assert!((5000..5350).contains(&ready_at_ms(&[1, 2, 3], 0..1000)));
    assert!(ready_at_ms(&[1, 2], 0..1000) < 1350 && ready_at_ms(&[1, 2, 3], 0..0) < 500);
}

#[test]
fn a_node_that_keeps_missing_the_register_joins_in_the_end() {
    let out_of_reach = ready_at_ms(&[1, 2, 3], |now_ms| now_ms >= 100);
    let now_and_then = ready_at_ms(&[1, 2, 3], |now_ms| now_ms % 3000 / 200 == 1);
    let are_in_time =
        [out_of_reach, now_and_then].iter().flatten().filter(|at_ms| **at_ms < 10_500).count() == 2;
    assert!(are_in_time, "{out_of_reach:?} {now_and_then:?}");
}

#[test]
fn a_node_that_finds_two_others_slow_stays_and_one_that_cannot_reach_them_goes() {
    for (laggards, kept) in [(&[2, 3][..], &[ME, 1, 4][..]), (&[], &[ME, 2, 3, 4])] {
        let claim = first_claim(&[ME, 1, 2, 3, 4], &[], |number, _, reply| {
            if number == 1 {
                (reply.condition.suspects, reply.condition.laggards) = (ids(&[2, 3]), ids(laggards));
            }
        });
        assert_eq!(claim.expect("it claims").asked, kept);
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
        first_claim(members, &[], slow).is_some()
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
        first_claim(&[ME, 1, 2, 3], applicants, slow).map(|claim| (claim.asked, claim.at_ms <= 2321))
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
        let claim = first_claim(&members, &[], |number, _, reply| {
            if slow.contains(&number) {
                (reply.after_ms, reply.condition.is_slow) = (280, true);
            }
        });
        claim.map(|claim| claim.asked)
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
    let claim = first_claim(&members, &[], |number, _, reply| {
        if ![ME, 1000, 1100].contains(&number) {
            (reply.after_ms, reply.condition.is_slow) = (280, true);
        }
    });
    assert!(claim.is_none(), "{claim:?}");
}

#[test]
fn a_member_that_has_just_become_slow_goes_with_one_that_is_too_slow_only_if_it_admits_it() {
    for (admits, kept) in [(true, &[ME, 1, 4][..]), (false, &[ME, 1, 3, 4])] {
        let claim = first_claim(&[ME, 1, 2, 3, 4], &[], |number, now_ms, reply| {
            if number == 2 || (number == 3 && now_ms >= 800) {
                (reply.after_ms, reply.condition.is_slow) = (280, admits);
            }
        });
        assert_eq!(claim.expect("it claims").asked, kept);
    }
}

#[test]
fn a_member_that_is_only_a_little_slow_goes_along_too_unless_many_are() {
    for (a_little_slow, kept_count) in [(&[3][..], 7), (&[3, 4, 5], 8)] {
        let claim = first_claim(&[ME, 1, 2, 3, 4, 5, 6, 7, 8], &[], |number, now_ms, reply| {
            if number == 2 {
                (reply.after_ms, reply.condition.is_slow) = (280, true);
            } else if a_little_slow.contains(&number) && now_ms >= 1300 {
                (reply.after_ms, reply.condition.is_slow) = (126, true);
            }
        });
        assert_eq!(claim.expect("it claims").asked.len(), kept_count);
    }
}

#[test]
fn a_member_does_not_go_along_if_it_is_needed_for_three_machines() {
    for is_late in [1600..1850, 1800..6000, 1600..6000] {
        let claim = first_claim(&[ME, 1, 2, 3], &[], |number, now_ms, reply| {
            reply.condition.is_slow = [2, 3].contains(&number);
            match number {
                2 => reply.after_ms = 280,
                3 if is_late.contains(&now_ms) => reply.after_ms = 126,
                _ => {}
            }
        });
        assert_eq!(claim.expect("it claims").asked, [ME, 1, 3], "{is_late:?}");
    }
}

#[test]
fn two_nodes_that_find_different_members_slow_do_not_leave_two_machines_between_them() {
    let claim = first_claim(&[ME, 1, 2, 3, 4], &[], |number, now_ms, reply| match number {
        1 if now_ms >= 1900 => {
            (reply.condition.suspects, reply.condition.laggards) = (ids(&[2, 4]), ids(&[2, 4]))
        }
        2 => (reply.after_ms, reply.condition.is_slow) = (280, true),
        3 if now_ms >= 800 => (reply.after_ms, reply.condition.is_slow) = (280, true),
        _ => {}
    });
    assert_eq!(claim.expect("it claims").asked, [ME, 1, 4]);
}

#[test]
fn a_member_that_only_another_finds_slow_is_kept_for_three_machines_unless_it_admits_it() {
    for (admits, kept) in [(true, &[ME, 1][..]), (false, &[ME, 1, 3])] {
        let claim = first_claim(&[ME, 1, 2, 3], &[], |number, _, reply| match number {
            1 => (reply.condition.suspects, reply.condition.laggards) = (ids(&[2, 3]), ids(&[2, 3])),
            3 => reply.condition.is_slow = admits,
            _ => {}
        });
        assert_eq!(claim.expect("it claims").asked, kept);
    }
}

#[test]
fn a_member_that_has_recovered_soon_counts_against_one_that_is_still_slow() {
    let claim = first_claim(&[ME, 1, 2, 3], &[], |number, now_ms, reply| {
        if number == 2 || (number == 3 && now_ms < 2500) {
            (reply.after_ms, reply.condition.is_slow) = (280, true);
        }
    });
    // Its last late probe is answered by 2,780 ms. Then come 1,000 on time, 120 for gathering, and two ticks.
    let claim = claim.expect("it claims");
    assert!(claim.asked == [ME, 1, 3] && (3500..=3950).contains(&claim.at_ms), "{claim:?}");
}

#[test]
fn of_two_members_that_were_slow_together_neither_is_then_dropped_for_one_pause() {
    for members in [&[ME, 1, 2][..], &[ME, 1, 2, 3]] {
        let claim = first_claim(members, &[], |number, now_ms, reply| match number {
            1 | 2 if now_ms < 2300 => reply.after_ms = 280,
            2 if (3500..4400).contains(&now_ms) => reply.after_ms = 4400 - now_ms,
            _ => {}
        });
        assert!(claim.is_none(), "{claim:?}");
    }
}

#[test]
fn two_machines_do_not_wait_for_a_third_just_because_it_has_two_nodes() {
    let claimed_at_ms = |silent: [u16; 2]| {
        let fall_silent =
            |number, _, reply: &mut Reply| reply.after_ms = if silent.contains(&number) { 9000 } else { 0 };
        first_claim(&[ME, 1, silent[0], silent[1]], &[], fall_silent).expect("it claims").at_ms
    };
    // Silence takes 1,500 ms, and a side that may be the lesser waits as long again.
    assert!(claimed_at_ms([900, 901]) < 2000 && claimed_at_ms([2, 3]) > 3000);
}

#[test]
fn of_two_sides_with_two_machines_each_the_one_with_fewer_nodes_waits() {
    let claimed_at_ms = |silent: &[u16]| {
        let fall_silent =
            |number, _, reply: &mut Reply| reply.after_ms = if silent.contains(&number) { 9000 } else { 0 };
        first_claim(&[ME, 1, 2, 900, 901], &[], fall_silent).expect("it claims").at_ms
    };
    assert!(claimed_at_ms(&[1, 2]) < 2000 && claimed_at_ms(&[2, 900, 901]) > 3000);
}

#[test]
fn a_claimant_that_is_late_and_admits_it_is_overtaken_sooner() {
    let overtaken_at_ms = |admits| {
        let mut claims =
            claims(&[ME, 1, 2], Scene { rival: Some(1), ..Scene::default() }, |number, _, reply| {
                reply.condition.sealed = EPOCH.next();
                if number == 1 {
                    (reply.after_ms, reply.condition.is_slow) = (280, admits);
                }
            });
        claims.next().expect("it claims").at_ms
    };
    // The second late probe comes within 500 ms, and a claim that is heard is otherwise left alone for 1,200.
    assert!(overtaken_at_ms(true) < 600 && overtaken_at_ms(false) >= 1200);
}

#[test]
fn a_slow_claimant_is_not_overtaken_sooner_while_updates_wait_for_a_newcomer() {
    let mut claims = claims(&[ME, 1], Scene { rival: Some(1), ..Scene::default() }, |number, _, reply| {
        reply.condition.sealed = EPOCH.next();
        if number == 1 {
            (reply.after_ms, reply.condition.is_slow) = (280, true);
        }
    });
    let claim = claims.next().expect("it claims");
    assert!(claim.at_ms >= 1200, "{claim:?}");
}

#[test]
fn a_node_that_has_just_had_a_gap_lets_the_others_overtake_a_claim_first() {
    let overtaken_at_ms = |away_ms| {
        let scene = Scene { rival: Some(1), away_ms, ..Scene::default() };
        let mut claims = claims(&[ME, 1, 2], scene, |_, _, reply| reply.condition.sealed = EPOCH.next());
        claims.next().expect("it claims").at_ms
    };
    // A claim that is heard is left alone for 1,200 ms, and after a gap of over 250 ms for two turns more.
    let (steady, limping) = (overtaken_at_ms(500..700), overtaken_at_ms(500..800));
    assert!((1200..1300).contains(&steady) && (1700..1800).contains(&limping), "{steady}, {limping}");
}

#[test]
fn a_node_that_wakes_with_the_last_copy_drops_its_accuser_only_if_that_goes_on_accusing_it() {
    let claim = |accusing_ms: Range<u64>| {
        let scene = Scene { rebuilding: 2, away_ms: 100..2000, ..Scene::default() };
        let accuse = |number, now_ms, reply: &mut Reply| {
            reply.condition.rebuilt = number == ME;
            if number == 1 && accusing_ms.contains(&now_ms) {
                reply.condition.suspects = ids(&[ME]);
            }
        };
        claims(&[ME, 1, 2], scene, accuse).next()
    };
    // The trouble began before the pause, so every other wait has run out when it wakes.
    let (withdrawn, upheld) = (claim(0..2050), claim(0..END_MS).expect("it claims"));
    assert!(withdrawn.is_none(), "{withdrawn:?}");
    assert!(upheld.asked == [ME, 2] && (2250..2350).contains(&upheld.at_ms), "{upheld:?}");
}

#[test]
fn a_silent_claimant_that_has_overtaken_a_claim_is_left_alone_if_another_member_hears_it() {
    let left_alone_ms = |later_claims: &[(u64, u16)], suspects: &[u16]| {
        let scene = Scene { later_claims, ..Scene::default() };
        let mut claims = claims(&[ME, 1, 2], scene, |number, now_ms, reply| match number {
            1 => reply.after_ms = 10_000,
            2 if now_ms >= 1400 => {
                reply.condition.sealed = Epoch(EPOCH.0 + later_claims.len() as u32);
                reply.condition.suspects = ids(suspects);
            }
            _ => {}
        });
        claims.next().expect("it claims").at_ms - 1400
    };
    let (first, second) = ([(1400, 1)], [(1300, 2), (1400, 1)]);
    // It sees the claim within 200 ms, and leaves it alone for 1,200 if it is heard, and otherwise for 400.
    let duel_ms = left_alone_ms(&second, &[]);
    assert!((1200..1400).contains(&duel_ms), "{duel_ms}");
    for (later_claims, suspects) in [(&first[..], &[][..]), (&second, &[1])] {
        let waited_ms = left_alone_ms(later_claims, suspects);
        assert!((400..600).contains(&waited_ms), "{later_claims:?}, {suspects:?}: {waited_ms}");
    }
}

#[test]
fn a_member_that_is_still_on_an_older_map_does_not_vouch_for_a_silent_claimant() {
    let scene = Scene { later_claims: &[(1300, 2), (1400, 1)], ..Scene::default() };
    let mut claims = claims(&[ME, 1, 2, 3], scene, |number, now_ms, reply| match number {
        1 => reply.after_ms = 10_000,
        2 if now_ms >= 1400 => (reply.condition.sealed, reply.condition.suspects) = (Epoch(3), ids(&[1])),
        3 => reply.condition.sealed = Epoch(0),
        _ => {}
    });
    let waited_ms = claims.next().expect("it claims").at_ms - 1400;
    assert!((400..600).contains(&waited_ms), "{waited_ms}");
}

#[test]
fn in_a_long_duel_a_claim_is_left_alone_for_as_long_as_its_steps_may_take() {
    let later_claims = &[(1100, 1), (1200, 2), (1300, 2), (1400, 1)];
    let mut claims = claims(
        &[ME, 1, 2],
        Scene { later_claims, ..Scene::default() },
        |number, now_ms, reply| match number {
            1 => reply.after_ms = 10_000,
            2 if now_ms >= 1400 => reply.condition.sealed = Epoch(EPOCH.0 + 4),
            _ => {}
        },
    );
    let waited_ms = claims.next().expect("it claims").at_ms - 1400;
    assert!((3200..3400).contains(&waited_ms), "{waited_ms}");
}

#[test]
fn a_member_that_a_better_side_leaves_out_waits_a_turn_for_each_of_that_side_but_four_at_most() {
    for (members, turns) in [(&[ME, 1, 2][..], 2), (&[ME, 1, 2, 3], 3), (&[ME, 1, 2, 3, 4, 5], 4)] {
        // The others never claim, as when they cannot reach the register.
        let claim = first_claim(members, &[], |number, _, reply| {
            if number == 1 {
                reply.condition.suspects = ids(&[ME]);
            }
        });
        let (claim, due_ms) = (claim.expect("it claims"), 120 + turns * 250);
        assert!(!claim.asked.contains(&1) && (due_ms..due_ms + 100).contains(&claim.at_ms), "{claim:?}");
    }
}

#[test]
fn the_laggards_for_which_a_claim_was_given_up_are_left_out_of_the_next() {
    // They are too slow only while the reserve is known, and it is forgotten with the claim.
    let reserve = [Applicant { member: member(7), standing: Standing::Reserve, epoch: EPOCH }];
    let scene = Scene { applicants: &reserve, applying_ms: 3000..3001, ..Scene::default() };
    let claims = claims(&[ME, 1, 2, 3], scene, |number, now_ms, reply| match number {
        1 if now_ms >= 2200 => reply.condition.sealed = EPOCH.next(),
        2 | 3 => (reply.after_ms, reply.condition.is_slow) = (280, true),
        _ => {}
    });
    assert_eq!(claims.take(2).map(|claim| claim.asked).collect::<Vec<_>>(), [&[ME, 1, 2, 3][..], &[ME, 1]]);
}

#[test]
fn a_member_that_has_paused_once_does_not_go_with_one_that_is_too_slow() {
    let claim = first_claim(&[ME, 1, 2, 3, 4], &[], |number, now_ms, reply| {
        reply.condition.is_slow = number == 2 || (number == 3 && now_ms >= 700);
        match number {
            2 => reply.after_ms = 280,
            3 if (700..1500).contains(&now_ms) => reply.after_ms = 1500 - now_ms,
            _ => {}
        }
    });
    assert_eq!(claim.expect("it claims").asked, [ME, 1, 3, 4]);
}

#[test]
fn in_a_cluster_of_64_the_later_members_claim_one_by_one_and_the_last_still_in_time() {
    // Nobody before it claims, as when they cannot reach the register.
    let claims_at_ms = |rank| {
        let mut members: Vec<_> = (20..83).collect();
        members.insert(rank, ME);
        let claim = first_claim(&members, &[], |number, _, reply| match number {
            82 => reply.after_ms = 10_000,
            _ => reply.condition.suspects = ids(&[82]),
        });
        claim.expect("it claims").at_ms
    };
    let [first, fifth, ninth, last] = [0, 4, 8, 62].map(claims_at_ms);
    assert!(
        fifth >= first + 900 && ninth >= fifth + 50 && last >= ninth + 900,
        "{first}, {fifth}, {ninth}, {last}"
    );
    // The others took 1.5 s to suspect the member, and updates need time to start again.
    assert!(last < 2500, "{last}");
}

#[test]
fn the_last_of_64_members_keeps_looking_at_the_register_while_no_map_can_follow() {
    let members: Vec<_> = (20..83).chain([ME]).collect();
    let opened = Some(Map::clone(&map(EPOCH.0, &members, 3)));
    let registered = Registered { claimed: EPOCH, opened, ..Registered::default() };
    let (mut node, mut outbox) =
        (Node::new(member(ME), Settings::default(), Memory::default()), Outbox::default());
    let mut last_look_ms = 0;
    // No probe is answered. Only the register can say that it has been dropped, or that a restore has begun.
    for now_ms in (0..20_000).step_by(5) {
        node.drive(Time::from_millis(now_ms), &mut outbox).expect("the node goes on");
        outbox.clear();
        while let Some(effect) = node.next_effect() {
            if let Effect::ReadRegister = effect {
                last_look_ms = now_ms;
                node.register_holds(Some(registered.clone()));
            }
        }
        assert!(now_ms < last_look_ms + 3500, "it has not looked since {last_look_ms} ms");
    }
}

#[test]
fn a_link_that_recovers_just_in_time_gets_nobody_dropped() {
    let claim = first_claim(&large_cluster(), &[], |number, now_ms, reply| {
        if number == 20 && now_ms < 100 {
            reply.after_ms = 3200;
        }
    });
    assert!(claim.is_none(), "{claim:?}");
}

#[test]
fn a_node_that_reaches_nobody_is_not_waited_for_like_a_bad_link() {
    let claim = first_claim(&large_cluster(), &[], |number, _, reply| {
        if number == 20 {
            reply.condition.suspects = ids(&large_cluster()[2..]);
        }
    });
    let claim = claim.expect("it claims");
    assert!(claim.at_ms < 300 && claim.asked.len() == 23 && !claim.asked.contains(&20), "{claim:?}");
}

#[test]
fn two_dead_machines_are_dropped_as_soon_as_they_are_suspected_even_if_a_link_is_being_waited_for() {
    const SILENCE_MS: u64 = 1500;
    // The link is the sequencer's, which is this node, and it stalls up to 1.5 s before the two die.
    for link_stalls_at_ms in [None, Some(0), Some(1000), Some(1500)] {
        let claim = first_claim(&large_cluster(), &[], |number, now_ms, reply| {
            let is_stalled = number == 20 && link_stalls_at_ms.is_some_and(|moment| now_ms >= moment);
            if is_stalled || ([21, 22].contains(&number) && now_ms >= 1500) {
                reply.after_ms = 10_000;
            } else if now_ms >= 1500 + SILENCE_MS {
                reply.condition.suspects = ids(&[21, 22]);
            }
        });
        let claim = claim.expect("it claims");
        let more_ms = if link_stalls_at_ms.is_some() { 500 } else { 250 };
        assert!(claim.at_ms < 1500 + SILENCE_MS + more_ms, "{link_stalls_at_ms:?}: {claim:?}");
        assert!(!claim.asked.contains(&21) && !claim.asked.contains(&22));
    }
}
