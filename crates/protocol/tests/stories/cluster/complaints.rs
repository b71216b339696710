//! A client cannot reach some of the members. It is believed only beside an active one. The rig has no bridges.

use super::rig::CLIENT;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Token};

fn cut_client_from(rig: &mut Rig, nodes: &'static [u16]) {
    rig.hold(move |message| message.from == CLIENT && nodes.contains(&message.to));
}

fn put_client_beside(rig: &mut Rig, node: u16) {
    rig.client = ClientEngine::new(1).on_machine(member(node).machine);
    rig.client.introduce(rig.configuration.addresses());
}

fn has_complained(rig: &Rig) -> bool {
    rig.delivered.iter().any(|(_, request)| matches!(request, Request::Unreachable(_)))
}

fn begin_reading(rig: &mut Rig, table: Shape) {
    rig.client.read(Token { serial: 1, tag: 1 }, Time::MAX, &[table.place(0)], None);
}

#[test]
fn a_client_complains_of_the_member_that_it_misses_though_the_tables_keep_changing() {
    let mut rig = Rig::new(5);
    put_client_beside(&mut rig, 5);
    let table = rig.create(4);
    cut_client_from(&mut rig, &[3]);
    rig.begin_adding(table, 0..4);
    let began_ms = rig.now_ms;
    while rig.is_active(3) {
        assert!(rig.now_ms < began_ms + FAILOVER_MS / 2, "it has not complained");
        rig.begin_creating(4);
        rig.run(300);
    }
}

#[test]
fn a_client_that_is_polled_seldom_complains_too() {
    let mut rig = Rig::new(5);
    put_client_beside(&mut rig, 5);
    let table = rig.create(4);
    cut_client_from(&mut rig, &[3]);
    begin_reading(&mut rig, table);
    rig.client_turn_ms = 300;
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(3));
}

#[test]
fn a_client_whose_machine_once_had_a_member_has_none_set_aside() {
    let mut rig = Rig::new(6);
    put_client_beside(&mut rig, 6);
    let table = rig.create(4);
    rig.ask(Some(6), &Request::Drain);
    rig.run_until(FAILOVER_MS, |rig| rig.host(6).has_exited);
    rig.crash(6);
    rig.add(table);
    cut_client_from(&mut rig, &[3]);
    begin_reading(&mut rig, table);
    rig.run(2 * FAILOVER_MS);
    assert!(!has_complained(&rig));
}

#[test]
fn a_client_with_no_member_beside_it_has_none_set_aside_however_long_it_misses_one() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    cut_client_from(&mut rig, &[3]);
    begin_reading(&mut rig, table);
    rig.run(2 * FAILOVER_MS);
    rig.release();
    rig.run(1000);
    assert!(rig.ever_trailed().is_empty());
}

/// If it is beside a member and names both, the fault is more likely with that machine, whose node alone steps aside.
#[test]
fn a_client_that_misses_two_members_has_neither_set_aside() {
    for (missed, beside) in [(&[2, 3], 5), (&[1, 4], 5), (&[3, 5], 4), (&[4, 3], 2)] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        cut_client_from(&mut rig, missed);
        begin_reading(&mut rig, table);
        rig.run(3000);
        assert!(!has_complained(&rig));

        let accused = missed.map(|node| rig.host(node).id).to_vec();
        rig.send_stray(beside, Request::Unreachable(accused));
        rig.run(3000);
        assert_eq!(rig.ever_trailed(), [beside]);
    }
}

#[test]
fn a_client_whose_links_are_all_slow_has_no_member_set_aside() {
    let mut rig = Rig::new(5);
    put_client_beside(&mut rig, 5);
    let table = rig.create(4);
    rig.client_lag_ms = 1500;
    for _ in 0..4 {
        begin_reading(&mut rig, table);
        rig.run(5000);
    }
    assert!(!has_complained(&rig));
}

fn find_shut(rig: &mut Rig, finders: &[u16], shut: &[u16]) {
    for &finder in finders {
        let shut = Vec::from_iter(shut.iter().map(|&node| member(node).address));
        rig.host(finder).node.set_unanswering(shut.clone(), shut);
    }
}

#[test]
fn a_member_that_takes_no_new_links_from_two_others_trails_for_as_long_as_that_lasts() {
    for shut in [1, 5] {
        let mut rig = Rig::new(5);
        rig.create(4);
        find_shut(&mut rig, &[4], &[shut]);
        rig.run(FAILOVER_MS);
        assert!(rig.ever_trailed().is_empty(), "the fault may be with the one that says so");

        find_shut(&mut rig, &[2], &[shut]);
        rig.run_until(1000, |rig| !rig.is_active(shut));
        let epoch = rig.map().epoch;
        rig.run(2 * FAILOVER_MS);
        assert_eq!((rig.map().epoch, rig.ever_trailed()), (epoch, vec![shut]));

        find_shut(&mut rig, &[2, 4], &[]);
        rig.run_until(FAILOVER_MS, |rig| rig.is_active(shut));
    }
}

#[test]
fn a_member_that_is_back_is_not_set_aside_for_the_knocks_that_failed_in_its_absence() {
    let mut rig = Rig::new(5);
    rig.create(4);
    rig.cut_off_from_store = (1..=5).collect();
    rig.freeze(5);
    find_shut(&mut rig, &[2, 4], &[5]);
    rig.run(1500);
    rig.thaw(5);
    rig.run(700);
    rig.cut_off_from_store.clear();
    rig.run(700);
    assert!(rig.ever_trailed().is_empty());
    // These are new.
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(5));
}

#[test]
fn a_member_that_takes_no_new_links_stays_if_updates_need_it_and_knows_whom_to_call_back() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    find_shut(&mut rig, &[1, 2], &[3]);
    rig.run(FAILOVER_MS);
    rig.add(table);
    assert!(rig.ever_trailed().is_empty());
    assert_eq!(rig.host(3).node.shut_to(), [1, 2].map(|node| member(node).address));
}

#[test]
fn two_machines_that_can_open_no_link_have_nobody_set_aside_and_are_called_back() {
    let mut rig = Rig::new(5);
    rig.create(4);
    for finder in [4, 5] {
        rig.host(finder).node.set_unanswering([1, 2].map(|node| member(node).address).into(), Vec::new());
    }
    rig.run(FAILOVER_MS);
    assert!(rig.ever_trailed().is_empty());
    assert_eq!(rig.host(1).node.shut_to(), [4, 5].map(|node| member(node).address));
}

/// It asks the members in turn, so it misses one before the other.
#[test]
fn a_client_beside_a_member_names_both_of_the_two_that_it_misses_at_once() {
    for (missed, beside) in [(&[2, 3], 5), (&[1, 4], 5), (&[3, 5], 4), (&[4, 3], 2), (&[2, 5], 1)] {
        for turn_ms in [1, 100, 300] {
            let mut rig = Rig::new(5);
            put_client_beside(&mut rig, beside);
            let table = rig.create(4);
            cut_client_from(&mut rig, missed);
            rig.client_turn_ms = turn_ms;
            rig.begin_adding(table, 0..4);
            begin_reading(&mut rig, table);
            rig.run(2 * FAILOVER_MS);
            assert_eq!(rig.ever_trailed(), [beside], "with {missed:?} and turns of {turn_ms} ms");
        }
    }
}

/// The client reaches the others by links that it had before, so the member that it misses is not to blame.
#[test]
fn a_machine_that_can_open_no_link_steps_aside_itself_though_its_client_misses_only_one_member() {
    for (opens_links, set_aside) in [(false, 5), (true, 3)] {
        let mut rig = Rig::new(5);
        put_client_beside(&mut rig, 5);
        let table = rig.create(4);
        rig.host(5).node.set_opens_links(None);
        assert_eq!(rig.host(5).node.controls(), []);
        cut_client_from(&mut rig, &[3]);
        rig.begin_adding(table, 0..4);
        begin_reading(&mut rig, table);
        rig.run_until(FAILOVER_MS, |rig| has_complained(rig));
        rig.run(1000);
        assert_eq!(rig.host(5).node.controls(), [1, 2, 4].map(|node| member(node).address));
        assert!(rig.ever_trailed().is_empty(), "the controls have yet to show whose fault it is");

        rig.host(5).node.set_opens_links(Some(opens_links));
        rig.run(2 * FAILOVER_MS);
        assert_eq!(rig.ever_trailed(), [set_aside]);
    }
}
