//! Among over 32 members, what would be harmless if a few did it must not be done by all at once.

use super::*;
use farline_protocol::model::ids::NodeId;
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

#[test]
fn a_crowd_that_goes_round_takes_a_member_back_soon_even_after_a_relapse() {
    let mut rig = Rig::going_round(34, Settings::default());
    let member = (1..).find(|it| !rig.witnesses().contains(it)).unwrap();
    for _ in 0..2 {
        rig.freeze(member);
        rig.run_until(1500, |rig| !rig.is_active(member));
        rig.thaw(member);
        rig.run_until(5000, |rig| rig.is_active(member));
        rig.run(200);
    }
}

#[test]
fn a_crowd_keeps_a_member_whose_every_trip_is_slow_for_under_two_seconds() {
    let mut rig = Rig::going_round(34, Settings::default());
    let member = (1..).find(|it| !rig.witnesses().contains(it)).unwrap();
    rig.run(500);
    rig.host(member).lag_ms = 400;
    rig.run(1700);
    assert!(rig.ever_trailed().is_empty());
    rig.run_until(3000, |rig| !rig.is_active(member));
}
