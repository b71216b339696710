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

#[test]
fn a_client_that_misses_two_members_has_none_set_aside() {
    for missed in [&[2, 3], &[1, 4], &[3, 5], &[4, 3]] {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        cut_client_from(&mut rig, missed);
        begin_reading(&mut rig, table);
        rig.run(3000);
        assert!(!has_complained(&rig));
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
