//! Among over 32 members, what would be harmless if a few did it must not be done by all at once.

use super::*;
use farline_protocol::model::ids::{MemberIndex, NodeId};
use farline_protocol::wire::message::Probe;
use std::collections::BTreeSet;

const MEMBERS: u16 = 48;

fn crowd() -> Rig {
    let mut rig = Rig::new(MEMBERS);
    let table = rig.create(4);
    rig.add(table);
    rig
}

fn set_aside(rig: &Rig) -> Vec<u16> {
    Vec::from_iter(rig.hosts.keys().copied().filter(|&number| !rig.is_active(number)))
}

/// Who probes in the next so many milliseconds.
fn probers(rig: &mut Rig, milliseconds: u64) -> Vec<u16> {
    rig.delivered.clear();
    rig.run(milliseconds);
    let probes = rig.delivered.iter().filter(|(_, it)| matches!(it, Request::Probe(_)));
    Vec::from_iter(BTreeSet::from_iter(probes.map(|&(from, _)| from)))
}

#[test]
fn one_member_watches_for_silent_witnesses_and_the_next_if_that_fails() {
    let mut rig = crowd();
    (1..=3).for_each(|witness| rig.freeze(witness));
    assert_eq!(probers(&mut rig, 8000), [4]);
    assert!(rig.activity(MEMBERS).obstacle.is_some());
    rig.crash(4);
    assert_eq!(probers(&mut rig, 8000), [5]);
    (1..=3).for_each(|witness| rig.thaw(witness));
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(4));
}

#[test]
fn a_deputy_can_be_told_to_give_the_witnesses_up() {
    let mut rig = crowd();
    (1..=5).for_each(|number| rig.crash(number));
    rig.run(6000);
    rig.give_up_the_missing(6);
    rig.run_until_calm();
    assert_eq!(rig.map().members.len(), usize::from(MEMBERS - 5));
}

#[test]
fn members_that_take_no_new_links_are_set_aside_only_if_they_are_few() {
    for (shut, set_aside) in [(11..13, vec![11, 12]), (11..31, vec![])] {
        let mut rig = crowd();
        // Each is blamed by two others.
        for finder in 11..32 {
            let blamed = [finder - 1, finder].into_iter().filter(|it| shut.contains(it));
            let blamed = Vec::from_iter(blamed.map(|it| member(it).address));
            rig.host(finder + 10).node.set_unanswering(blamed.clone(), blamed);
        }
        rig.run(2000);
        assert_eq!(rig.ever_trailed(), set_aside);
    }
}

#[test]
fn the_ends_of_broken_links_are_set_aside_only_if_they_are_few() {
    for (is_one, set_aside) in [(true, vec![40]), (false, vec![])] {
        let mut rig = crowd();
        for _ in 0..10 {
            for from in 11..26 {
                let missed: NodeId = rig.host(if is_one { 40 } else { from + 15 }).id;
                rig.send_stray(from, Request::Unreachable(vec![missed]));
            }
            rig.run(200);
        }
        assert_eq!(rig.ever_trailed(), set_aside);
    }
}

#[test]
fn one_machine_that_takes_no_new_links_is_set_aside_however_many_nodes_it_has() {
    let (mut rig, shut) = (Rig::on_machines(7, 5), Vec::from_iter(1500..1505));
    rig.create(4);
    let blamed = Vec::from_iter(shut.iter().map(|&it| member(it).address));
    for finder in [1201, 1301] {
        rig.host(finder).node.set_unanswering(blamed.clone(), blamed.clone());
    }
    rig.run(2000);
    assert_eq!(set_aside(&rig), shut);
}

#[test]
fn one_machine_whose_links_are_down_is_set_aside_however_many_nodes_it_has() {
    let (mut rig, cut_off) = (Rig::on_machines(7, 5), Vec::from_iter(1500..1505));
    rig.create(4);
    let missed = Vec::from_iter((1200..1205).chain(1300..1305).map(|it| rig.host(it).id));
    for _ in 0..10 {
        cut_off.iter().for_each(|&from| rig.send_stray(from, Request::Unreachable(missed.clone())));
        rig.run(200);
    }
    assert_eq!(set_aside(&rig), cut_off);
}

#[test]
fn a_machine_that_trails_takes_over_in_time_however_many_nodes_the_crashed_ones_had() {
    let mut rig = Rig::on_machines(3, 11);
    rig.create(4);
    (1100..1111).for_each(|number| rig.freeze(number));
    rig.run_until(FAILOVER_MS, |rig| (1100..1111).all(|number| !rig.is_active(number)));
    rig.run(500);
    (900..911).chain(1000..1011).for_each(|number| rig.crash(number));
    (1100..1111).for_each(|number| rig.thaw(number));
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(1100));
}

#[test]
fn a_witness_that_hears_everybody_late_is_slow_to_report_them_gone() {
    let mut rig = crowd();
    rig.cut_off_from_store = (1..=MEMBERS).collect();
    rig.hold(|it| it.to == 3 && it.from > 3);
    let missed_after = |rig: &mut Rig, milliseconds| {
        rig.run(milliseconds);
        let Response::Status(status) = rig.ask(Some(3), &Request::Probe(Probe::default())) else { panic!() };
        status.missed.len()
    };
    assert_eq!(missed_after(&mut rig, 2000), 0);
    assert_eq!(missed_after(&mut rig, 1300), usize::from(MEMBERS - 3));
}

#[test]
fn members_come_back_together_check_few_links_at_a_time_and_stay_out_for_long_after_a_relapse() {
    let mut rig = crowd();
    let stumble = |rig: &mut Rig, number| {
        rig.freeze(number);
        rig.run_until(FAILOVER_MS, |rig| !rig.is_active(number));
        rig.thaw(number);
    };
    (10..16).for_each(|number| stumble(&mut rig, number));
    rig.run_until_calm();
    let active = Vec::from_iter(rig.maps.iter().map(|(_, map)| BTreeSet::from_iter(map.active())));
    assert!(active.windows(2).filter(|pair| !pair[1].is_subset(&pair[0])).count() <= 2);

    stumble(&mut rig, 15);
    let took_ms = rig.run_until(35_000, |rig| {
        let is_probe = |it: &&Message| it.from == 15 && matches!(it.request(), Some(Request::Probe(_)));
        assert!(rig.wire.iter().filter(is_probe).count() <= 16);
        rig.is_active(15)
    });
    assert!(took_ms >= 30_000);
}

#[test]
fn members_that_fall_silent_soon_after_each_other_are_lost_in_one_map_and_none_waits_long_for_that() {
    for (gap_ms, are_together) in [(500, true), (2500, true), (3500, false)] {
        let mut rig = crowd();
        rig.freeze(2);
        rig.run(gap_ms);
        rig.freeze(3);
        rig.run_until(8300 - gap_ms, |rig| rig.cause(2) == Some(Cause::Lost));
        assert_eq!(rig.cause(3) == Some(Cause::Lost), are_together, "{gap_ms} ms apart");
    }
}

#[test]
fn two_silent_machines_of_three_are_not_taken_for_a_flood_however_many_nodes_they_have() {
    let mut rig = Rig::on_machines(3, 11);
    rig.create(4);
    (900..911).chain(1000..1011).for_each(|number| rig.freeze(number));
    rig.run_until(3000, |rig| rig.map().active().count() == 11);
}

#[test]
fn a_silent_member_is_set_aside_promptly_after_anothers_crash() {
    let mut rig = crowd();
    rig.crash(11);
    rig.run_until(30_000, |rig| rig.map().members.len() == usize::from(MEMBERS - 1));
    rig.freeze(12);
    rig.run_until(1000, |rig| !rig.is_active(12));
}

#[test]
fn a_node_that_was_replaced_for_being_too_slow_does_not_join_again_as_soon_as_it_is_idle() {
    let mut rig = Rig::going_round(34, Settings::default());
    let (table, slow) = (rig.create(4), 20);
    rig.host(slow).lag_ms = 400;
    while rig.map().members.len() == 34 {
        rig.add(table);
        assert!(rig.now_ms < 12_000, "it has not been replaced");
    }
    rig.host(slow).lag_ms = 0;
    rig.run(5000);
    assert_eq!(rig.map().members.len(), 33);
}

/// Stops some members for so long, and returns whether they are all still active then.
fn stays_through_a_stop(rig: &mut Rig, members: &[u16], milliseconds: u64) -> bool {
    members.iter().for_each(|&member| rig.freeze(member));
    rig.run(milliseconds);
    members.iter().for_each(|&member| rig.thaw(member));
    members.iter().all(|&member| rig.is_active(member))
}

fn without_a_role(rig: &Rig) -> Vec<u16> {
    Vec::from_iter(rig.hosts.keys().copied().filter(|it| !rig.witnesses().contains(it)))
}

#[test]
fn a_crowd_that_goes_round_waits_longer_for_a_member_that_has_lately_woken_and_keeps_it_out_after_a_relapse()
{
    let mut rig = Rig::going_round(34, Settings::default());
    let member = without_a_role(&rig)[0];
    assert!(!stays_through_a_stop(&mut rig, &[member], 1500));
    rig.run_until(5000, |rig| rig.is_active(member));
    rig.run(1000);
    assert!(stays_through_a_stop(&mut rig, &[member], 1500));
    rig.run(1000);
    assert!(!stays_through_a_stop(&mut rig, &[member], 2400));
    assert!(rig.run_until(11_000, |rig| rig.is_active(member)) > 6000);
    rig.run(65_000);
    assert!(!stays_through_a_stop(&mut rig, &[member], 1500));
}

#[test]
fn a_crowd_that_goes_round_bears_several_members_that_stand_still_briefly_but_no_steady_one_for_a_second() {
    let mut rig = Rig::going_round(34, Settings::default());
    let members = without_a_role(&rig);
    rig.run(500);
    assert!(stays_through_a_stop(&mut rig, &members[..4], 650));
    rig.run(1000);
    assert_eq!(rig.maps.len(), 1);
    assert!(!stays_through_a_stop(&mut rig, &members[4..5], 850));
}

#[test]
fn updates_wait_for_none_of_the_less_steady_members_while_one_trails_or_is_rebuilt() {
    let mut rig = Rig::going_round(34, Settings::default());
    let (table, members) = (rig.create(4096), without_a_role(&rig));
    let (gone, unsteady) = (members[0], Vec::from_iter(members[1..].iter().copied().step_by(4)));
    unsteady.iter().for_each(|&member| rig.host(member).lag_ms = 2);
    rig.run(3000);
    rig.hold(|message| message.copied_offset().is_some());
    rig.freeze(gone);
    for cause in [Cause::Late, Cause::Lost] {
        rig.run_until(8000, |rig| rig.cause(gone) == Some(cause));
        let map = rig.map();
        let is_unsteady = |it: &MemberIndex| unsteady.contains(&map.members[it.index()].address.port());
        for placement in map.shards.iter().filter(|it| it.serving().len() < 3) {
            assert!(!placement.spares().iter().any(is_unsteady), "{cause:?}");
            let sources =
                map.shards.iter().filter(|it| it.spares() == placement.spares()).flat_map(|it| it.serving());
            assert!(BTreeSet::from_iter(sources).len() <= 4 || cause == Cause::Lost);
            assert!(!is_unsteady(&placement.holders[0]) || placement.serving().iter().all(is_unsteady));
        }
    }
    rig.release();
    rig.add(table);
}

#[test]
fn a_rebuild_reads_from_the_sequencer_only_if_another_source_cannot_be_reached() {
    let mut rig = Rig::going_round(34, Settings::default());
    let table = rig.create(4096);
    let [sequencer, other, gone, ..] = rig.witnesses()[..] else { panic!("there are five witnesses") };
    rig.hold(move |it| it.to == other && it.copied_offset().is_some());
    rig.crash(gone);
    let reads_the_sequencer =
        |rig: &mut Rig| rig.wire.iter().any(|it| it.to == sequencer && it.copied_offset().is_some());
    let began_ms = rig.now_ms;
    rig.run_until(1000, |rig| reads_the_sequencer(rig) || rig.now_ms >= began_ms + 900);
    assert!(rig.map().is_rebuilding() && !reads_the_sequencer(&mut rig));
    rig.reset(|it| it.to == other && it.copied_offset().is_some());
    rig.run_until(100, reads_the_sequencer);
    rig.release();
    rig.run_until(FAILOVER_MS, |rig| rig.map().short_shards() == 0);
    rig.add(table);
}

#[test]
fn a_sequencer_that_turns_unsteady_during_a_rebuild_does_not_keep_its_role_until_the_end() {
    let mut rig = Rig::going_round(34, Settings::default());
    let (table, gone) = (rig.create(4096), without_a_role(&rig)[0]);
    rig.hold(|message| message.copied_offset().is_some());
    rig.run(3000);
    rig.crash(gone);
    rig.run(1000);
    let sequencer = rig.witnesses()[0];
    // Its own work may make it as late as two others are.
    let spares = Vec::from_iter(rig.map().shards.iter().flat_map(|it| it.spares()).copied());
    let is_idle = |&it: &u16| it != gone && !spares.contains(&MemberIndex(it - 1));
    let others = Vec::from_iter(without_a_role(&rig).into_iter().filter(is_idle));
    [sequencer, others[0], others[1]].into_iter().for_each(|it| rig.host(it).lag_ms = 12);
    rig.run_until(20_000, |rig| rig.witnesses()[0] != sequencer);
    assert!(rig.is_active(sequencer) && rig.map().is_rebuilding());
    rig.release();
    rig.add(table);
}

#[test]
fn a_crowd_changes_no_map_merely_to_drop_a_lost_member_while_it_evens_out() {
    let mut rig = Rig::going_round(34, Settings::default());
    let (table, gone) = (rig.create(4096), without_a_role(&rig)[0]);
    rig.run(3000);
    rig.add(table);
    rig.hold(|message| message.copied_offset().is_some());
    rig.crash(gone);
    rig.run(2000);
    // The next map comes before the log's floor has passed the lost member.
    rig.release();
    rig.run_until(FAILOVER_MS, |rig| rig.map().short_shards() == 0);
    rig.hold(|message| message.copied_offset().is_some());
    let maps = rig.maps.len();
    rig.run(3000);
    assert_eq!((rig.maps.len(), rig.map().members.len()), (maps, 34));
    rig.release();
    rig.run_until(FAILOVER_MS, |rig| rig.map().members.len() == 33);
}

#[test]
fn a_crowd_keeps_a_member_whose_every_trip_is_slow_for_under_five_seconds() {
    let mut rig = Rig::going_round(34, Settings::default());
    let member = (1..).find(|it| !rig.witnesses().contains(it)).unwrap();
    rig.run(500);
    rig.host(member).lag_ms = 400;
    rig.run(4700);
    assert!(rig.ever_trailed().is_empty());
    rig.run_until(1500, |rig| !rig.is_active(member));
}

#[test]
fn a_crowds_failover_is_in_time_whenever_another_member_has_turned_slow() {
    let slownesses = [400, 900].into_iter().flat_map(|lag| [0, 1000, 3000].map(|since| (lag, since)));
    for ((lag_ms, since_ms), is_sequencer) in slownesses.flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = Rig::going_round(34, Settings::default());
        let (table, members) = (rig.create(4), without_a_role(&rig));
        rig.add(table);
        rig.run(500);
        rig.host(members[0]).lag_ms = lag_ms;
        rig.run(since_ms);
        rig.freeze(if is_sequencer { rig.witnesses()[0] } else { members[1] });
        let epoch = rig.map().epoch;
        let took_ms = rig.run_until(FAILOVER_MS, |rig| rig.map().epoch > epoch);
        rig.begin_adding(table, 0..4);
        rig.run_until(FAILOVER_MS - took_ms, |rig| rig.client.has_done());
        rig.await_commit();
    }
}

/// The first cut waits for every member, and so does the one in which the writers join.
#[test]
fn a_slow_member_has_one_limit_for_all_the_steps_that_follow_a_change_of_map() {
    let mut rig = Rig::going_round(34, Settings::default());
    let table = rig.create(4);
    rig.add(table);
    let [gone, slow, ..] = without_a_role(&rig)[10..] else { panic!() };
    rig.freeze(gone);
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(gone));
    rig.run(2);
    let began_ms = rig.now_ms;
    rig.begin_adding(table, 0..4);
    rig.run_until(FAILOVER_MS, |rig| {
        let is_held = !(rig.now_ms - began_ms + 1).is_multiple_of(1800);
        rig.hold(move |it| is_held && it.to == slow && !matches!(it.request(), Some(Request::Probe(_))));
        rig.client.has_done()
    });
    assert!(rig.now_ms < began_ms + 2800, "it took {} ms", rig.now_ms - began_ms);
}

#[test]
fn a_member_that_answers_gets_as_long_to_catch_up_as_a_silent_one_gets_to_return() {
    for (slow_ms, cause) in [(4500, None), (8000, Some(Cause::Behind))] {
        let mut rig = Rig::going_round(34, Settings::default());
        let (table, slow) = (rig.create(4), without_a_role(&rig)[10]);
        rig.freeze(slow);
        rig.run_until(FAILOVER_MS, |rig| !rig.is_active(slow));
        rig.add(table);
        rig.hold(move |it| it.from == slow && matches!(it.request(), Some(Request::Log(_))));
        rig.thaw(slow);
        rig.run(slow_ms);
        rig.release();
        rig.run(1000);
        let mut causes = rig.maps.iter().flat_map(|(_, map)| map.indexes().filter_map(|it| map.cause(it)));
        assert_eq!(causes.find(|&it| it != Cause::Late), cause, "after {slow_ms} ms");
    }
}
