//! C9: a map with no cuts loses all its witnesses, or seems to.

use super::scans::SCAN;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};
use farline_protocol::map::Member;
use std::time::Duration;

/// Nodes 1 and 2 go on alone, with one update made, while all the others are paused.
fn down_to_two(nodes: u16) -> (Rig, Shape) {
    let mut rig = Rig::new(nodes);
    let table = rig.create(4);
    rig.add(table);
    rig.run(2000);
    (3..=nodes).for_each(|node| rig.freeze(node));
    rig.run_until(FAILOVER_MS, |rig| !rig.map().makes_cuts());
    rig.assert_reads(table, 1);
    (rig, table)
}

/// The others wake, but reach only each other and the configuration store. The client stays with nodes 1 and 2.
fn wake_apart(rig: &mut Rig) {
    rig.hold(|message| (message.from <= 2) != (message.to <= 2));
    Vec::from_iter(rig.hosts.keys().copied()).into_iter().for_each(|node| rig.thaw(node));
}

#[test]
fn the_last_of_three_serves_reads_and_scans_when_a_map_of_two_loses_both() {
    let (mut rig, table) = down_to_two(3);
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    rig.thaw(3);
    rig.assert_reads(table, 1);
    rig.command(SCAN);
    assert_eq!(rig.host(3).scans.len(), 1);
}

#[test]
fn three_of_five_take_updates_when_a_map_of_two_loses_both() {
    let (mut rig, table) = down_to_two(5);
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    (3..=5).for_each(|node| rig.thaw(node));
    rig.add(table);
    rig.assert_reads(table, 2);
}

#[test]
fn two_machines_of_three_or_four_serve_reads_and_scans_without_the_store() {
    for nodes in [3, 4] {
        let (mut rig, table) = down_to_two(nodes);
        rig.cut_off_from_store = vec![1, 2];
        rig.run(3000);
        rig.assert_reads(table, 1);
        rig.command(SCAN);
    }
}

#[test]
fn two_machines_of_five_that_are_cut_off_serve_nothing_once_the_others_may_take_updates() {
    let (mut rig, table) = down_to_two(5);
    rig.cut_off_from_store = vec![1, 2];
    wake_apart(&mut rig);
    rig.run_until(FAILOVER_MS, |rig| rig.map().takes_updates());
    rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &[table.place(0)], None);
    rig.run(2000);
    rig.cut_off_from_store.clear();
    rig.run(2000);
    assert!(!rig.client.has_done());
    rig.release();
    rig.run_until(FAILOVER_MS, |rig| matches!(rig.client.next_done(), Some(Done::Read(_, Ok(_)))));
}

#[test]
fn nothing_changes_until_the_witnesses_that_were_passed_over_are_known_to_have_stopped() {
    let ways: [fn(&mut Rig); 3] = [
        |rig| {
            rig.crash(1);
            rig.release();
        },
        |rig| {
            [1, 2].into_iter().for_each(|node| rig.crash(node));
            rig.release();
            rig.run(3000);
            assert!(!rig.map().makes_cuts());
            rig.start(1);
        },
        |rig| {
            [1, 2].into_iter().for_each(|node| rig.crash(node));
            rig.release();
            rig.give_up_the_missing(3);
        },
    ];
    for stop_them in ways {
        let (mut rig, table) = down_to_two(3);
        rig.cut_off_from_store = vec![1, 2];
        [4, 5].into_iter().for_each(|node| rig.start(node));
        wake_apart(&mut rig);
        rig.run(12_000);
        assert!((3..=5).all(|node| rig.is_active(node)) && !rig.map().makes_cuts());
        assert!(rig.activity(3).stall.is_some_and(|reason| reason.contains("farline salvage")));
        rig.assert_reads(table, 1);
        stop_them(&mut rig);
        rig.add(table);
        rig.assert_reads(table, 2);
    }
}

#[test]
fn a_member_that_is_only_cut_off_does_not_take_over() {
    for lag_ms in [0, 100, 400] {
        let (mut rig, table) = down_to_two(3);
        rig.store_lag_ms = lag_ms;
        wake_apart(&mut rig);
        rig.run(30_000);
        rig.assert_reads(table, 1);
        assert_eq!(rig.ever_trailed(), [3]);
        // It has not given up.
        rig.store_lag_ms = 0;
        [1, 2].into_iter().for_each(|node| rig.crash(node));
        rig.release();
        rig.assert_reads(table, 1);
    }
}

#[test]
fn reads_that_keep_asking_a_slow_store_leave_room_for_a_change_of_map() {
    let (mut rig, table) = down_to_two(5);
    rig.store_lag_ms = 100;
    rig.thaw(3);
    for _ in 0..200 {
        rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &[table.place(0)], None);
        rig.run(20);
    }
    assert!(rig.map().makes_cuts());
}

#[test]
fn two_machines_take_over_again_from_one_that_has_passed_them_over() {
    let (mut rig, table) = down_to_two(3);
    rig.cut_off_from_store = vec![1, 2];
    wake_apart(&mut rig);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(3));
    rig.cut_off_from_store.clear();
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(1) && rig.is_active(2));
    rig.run(10_000);
    rig.assert_reads(table, 1);
}

#[test]
fn the_last_two_do_not_object_to_three_that_are_slow_to_take_over() {
    let (mut rig, _) = down_to_two(5);
    rig.host(5).lag_ms = 250;
    wake_apart(&mut rig);
    rig.run_until(FAILOVER_MS, |rig| rig.map().takes_updates());
}

/// A read needs both of the last two, so the other can serve none, even if it is only cut off.
#[test]
fn updates_go_on_once_either_of_the_last_two_has_been_restarted() {
    for restarted in [1, 2] {
        let (mut rig, table) = down_to_two(4);
        rig.freeze(3 - restarted);
        rig.crash(restarted);
        rig.start(restarted);
        [3, 4].into_iter().for_each(|node| rig.thaw(node));
        rig.add(table);
        rig.assert_reads(table, 2);
    }
}

#[test]
fn a_takeover_does_not_wait_longer_for_witnesses_that_were_slow_before_they_stopped() {
    let (mut rig, table) = down_to_two(3);
    [1, 2].into_iter().for_each(|node| rig.host(node).lag_ms = 900);
    rig.cut_off_from_store = vec![1, 2, 3];
    rig.thaw(3);
    rig.run(4000);
    [1, 2].into_iter().for_each(|node| rig.freeze(node));
    rig.hold(|message| (1..=2).contains(&message.from));
    rig.cut_off_from_store.clear();
    rig.run_until(2500, |rig| rig.is_active(3));
    rig.assert_reads(table, 1);
}

/// Puts the client aside with the view that it has, and goes on with one that has just read the configuration store.
fn change_client(rig: &mut Rig) -> ClientEngine {
    rig.wire.retain(|message| ![message.from, message.to].contains(&rig::CLIENT));
    let former = std::mem::replace(&mut rig.client, ClientEngine::new(1));
    rig.client.introduce(rig.configuration.addresses());
    former
}

fn return_to_client(rig: &mut Rig, client: ClientEngine) {
    change_client(rig);
    rig.client = client;
}

#[test]
fn the_other_of_the_last_two_serves_no_old_state_to_a_client_beside_it_once_one_has_been_restarted() {
    for (restarted, other) in [(1, 2), (2, 1)] {
        let (mut rig, table) = down_to_two(4);
        rig.cut_off_from_store = vec![other];
        rig.hold(move |message| (message.from == other) != (message.to == other));
        rig.crash(restarted);
        rig.start(restarted);
        [3, 4].into_iter().for_each(|node| rig.thaw(node));
        let beside = change_client(&mut rig);
        rig.describe();
        rig.add(table);

        return_to_client(&mut rig, beside);
        let is_cut_off = move |node| node == other || node == rig::CLIENT;
        rig.hold(move |message| is_cut_off(message.from) != is_cut_off(message.to));
        rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &[table.place(0)], None);
        rig.run(FAILOVER_MS);
        assert!(!rig.client.has_done());
        rig.client.interrupt();
        rig.client.next_done();
        rig.release();
        rig.assert_reads(table, 2);
    }
}

/// The last two are only cut off, with a client, and other machines are given the addresses of one or both.
#[test]
fn a_node_elsewhere_that_takes_the_address_of_one_of_the_last_two_does_not_show_that_it_has_ended() {
    for displaced in [&[1][..], &[2], &[1, 2]] {
        let (mut rig, table) = down_to_two(3);
        let beside = change_client(&mut rig);
        let cut_off = [1, 2].map(|node| {
            rig.break_links(node);
            (node, rig.hosts.remove(&node).expect("it is running"))
        });
        displaced.iter().for_each(|&node| rig.start_as(node, |it| it.network = 2));
        [4, 5].into_iter().for_each(|node| rig.start(node));
        rig.thaw(3);
        rig.describe();
        rig.begin_adding(table, 0..4);
        rig.run(12_000);
        let is_acknowledged = rig.client.has_done();

        return_to_client(&mut rig, beside);
        displaced.iter().for_each(|&node| rig.crash(node));
        rig.hosts.extend(cut_off);
        rig.cut_off_from_store = vec![1, 2];
        rig.wire.retain(|message| message.to > 2);
        wake_apart(&mut rig);
        rig.assert_reads(table, 1);
        assert!(!is_acknowledged, "that read has missed an update");
    }
}

/// A machine that has been rebooted looks just like another that was given its name and address.
#[test]
fn after_both_of_the_last_two_have_been_rebooted_an_operator_is_told_to_give_them_up_and_loses_nothing() {
    let (mut rig, table) = down_to_two(3);
    for node in [1, 2] {
        rig.crash(node);
        rig.start_as(node, |it| it.network = 2);
    }
    rig.thaw(3);
    rig.assert_reads(table, 1);
    rig.run(12_000);
    assert!(rig.activity(3).stall.is_some_and(|reason| reason.contains("farline salvage")));
    rig.give_up_the_missing(3);
    rig.add(table);
    rig.assert_reads(table, 2);
}

#[test]
fn one_of_the_last_two_is_replaced_from_elsewhere_with_no_operator_if_the_other_can_be_sealed() {
    for replaced in [1, 2] {
        let (mut rig, table) = down_to_two(3);
        rig.crash(replaced);
        rig.start_as(replaced, |it| it.network = 2);
        rig.thaw(3);
        rig.add(table);
        rig.assert_reads(table, 2);
    }
}

#[test]
fn only_a_process_in_the_same_boot_of_the_same_machine_succeeds_a_member() {
    let former = Member { address: ([10, 0, 0, 1], 1).into(), ..member(1) };
    assert!(Member { pid: 2, ..former.clone() }.succeeds(&former));
    assert!(!Member { network: 2, ..former.clone() }.succeeds(&former));
    assert!(!Member { machine: "clone".into(), ..former.clone() }.succeeds(&former));
    let unknown = Member { network: 0, ..former };
    assert!(!unknown.succeeds(&unknown));
}

/// While the client is idle the cluster moves to new nodes, but for one that is cut off and never hears of that.
#[test]
fn a_client_asks_the_store_though_a_node_that_was_left_behind_tells_it_that_nothing_has_changed() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    rig.add(table);
    let idle = change_client(&mut rig);
    rig.cut_off_from_store = vec![3];
    let parts = |message: &Message| (message.from == 3) != (message.to == 3);
    rig.hold(move |message| parts(message) && ![message.from, message.to].contains(&rig::CLIENT));
    (4..=6).for_each(|node| rig.start(node));
    for gone in [1, 2] {
        rig.run(15_000);
        rig.crash(gone);
    }
    rig.run(15_000);
    assert!(rig.map().takes_updates());

    return_to_client(&mut rig, idle);
    rig.begin_adding(table, 0..4);
    rig.run_until(FAILOVER_MS - 1000, |rig| rig.client.needs_introduction());
    rig.client.introduce(rig.configuration.addresses());
    rig.await_commit();
    rig.assert_reads(table, 2);
}

#[test]
fn updates_go_on_with_no_operator_after_the_last_active_members_were_shut_down_in_good_order() {
    for (nodes, last) in [(3, 1), (3, 2), (4, 2)] {
        let (mut rig, table) = down_to_two(nodes);
        rig.freeze(last + 1);
        rig.run_until(FAILOVER_MS, |rig| rig.map().active().count() == usize::from(last));
        for node in 1..=last {
            rig.terminate(node);
            rig.start_as(node, |it| it.network = 2);
        }
        (last + 1..=nodes).for_each(|node| rig.thaw(node));
        rig.add(table);
        rig.assert_reads(table, 2);
    }
}

/// Its successor cannot show that the only witness has ended, so three well nodes wait for an operator.
#[test]
#[ignore = "bug 107 is open, so checks/known runs this and expects it to fail"]
fn updates_go_on_with_no_operator_after_the_last_active_member_has_been_rebooted() {
    let (mut rig, table) = down_to_two(3);
    rig.freeze(2);
    rig.run_until(FAILOVER_MS, |rig| rig.map().active().count() == 1);
    rig.crash(1);
    rig.start_as(1, |it| it.network = 2);
    [2, 3].into_iter().for_each(|node| rig.thaw(node));
    rig.assert_reads(table, 1);
    rig.add(table);
}

/// All but one of the nodes that the client knows are cut off from the rest at once, and tell it that there is no news.
/// Only three have room for records, so the one that is left has them all.
fn leave_most_nodes_behind(others: u16) -> (Rig, Shape) {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    let mut behind = Vec::from_iter(900..900 + others);
    behind.iter().for_each(|&node| rig.start_as(node, |it| it.memory_bytes = 0));
    rig.run(15_000);
    rig.add(table);
    assert_eq!(rig.client.description().unwrap().map.members.len(), behind.len() + 3);
    let idle = change_client(&mut rig);
    behind.extend([1, 2]);
    rig.cut_off_from_store = behind.clone();
    rig.hold(move |message| {
        let ends = [message.from, message.to];
        behind.contains(&ends[0]) != behind.contains(&ends[1]) && !ends.contains(&rig::CLIENT)
    });
    (4..=6).for_each(|node| rig.start(node));
    rig.run(15_000);
    rig.crash(3);
    rig.run(15_000);
    assert!(rig.map().takes_updates());

    return_to_client(&mut rig, idle);
    (rig, table)
}

#[test]
fn a_client_asks_the_store_in_time_though_most_nodes_that_it_knows_were_left_behind() {
    for others in [2, 12] {
        let (mut rig, table) = leave_most_nodes_behind(others);
        rig.begin_adding(table, 0..4);
        rig.run_until(FAILOVER_MS - 1000, |rig| rig.client.needs_introduction());
        rig.client.introduce(rig.configuration.addresses());
        rig.await_commit();
        rig.assert_reads(table, 2);
    }
}

#[test]
fn so_does_one_that_gives_up_after_a_second_and_rests_before_it_tries_again() {
    let (mut rig, table) = leave_most_nodes_behind(12);
    for _ in 0..2 {
        rig.begin_adding_until(table, 0..4, rig.client_now() + Duration::from_secs(1));
        rig.run_until(1100, |rig| rig.client.has_done());
        rig.client.next_done();
        let resting = change_client(&mut rig);
        rig.run(400);
        return_to_client(&mut rig, resting);
    }
    rig.begin_adding(table, 0..4);
    rig.run_until(1000, |rig| rig.client.needs_introduction());
}
