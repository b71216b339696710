//! C11: the configuration store goes back to the very map of members that were left behind.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Token};
use farline_protocol::map::Configuration;
use farline_protocol::model::metadata::Pin;
use farline_protocol::wire::message::Command;
use rig::CLIENT;

stories! {
    C11: one_of_three_that_was_left_behind_waits_for_the_others,
    C11: so_do_two_of_three,
    C11: so_do_two_of_four,
    C11: so_does_either_side_of_five_if_both_have_every_shard,
    C11: a_map_that_was_forgotten_before_the_others_looked_is_not_read_once_they_take_updates,
}

/// A cluster with one update, and a backup of its store.
fn backed_up(mut rig: Rig) -> (Rig, Shape, Configuration) {
    let table = rig.create(4);
    rig.add(table);
    rig.run(1000);
    let backup = rig.configuration.clone();
    (rig, table, backup)
}

/// Parts the nodes on this `side` from all others, and gives it a new client.
fn stay_with(rig: &mut Rig, side: &[u16]) {
    rig.wire.retain(|message| ![message.from, message.to].contains(&CLIENT));
    rig.client = ClientEngine::new(rig.now_ms);
    rig.client.introduce(side.iter().map(|&node| member(node).address).collect());
    let side = [side, &[CLIENT]].concat();
    rig.hold(move |message| side.contains(&message.from) != side.contains(&message.to));
}

fn give_the_store_to(rig: &mut Rig, side: &[u16]) {
    rig.cut_off_from_store = (1..10).filter(|node| !side.contains(node)).collect();
}

fn start_the_new(rig: &mut Rig, side: &[u16]) {
    for &node in side {
        if !rig.hosts.contains_key(&node) {
            rig.start(node);
        }
    }
}

#[track_caller]
fn assert_no_read_ends(rig: &mut Rig, table: Shape) {
    rig.begin_asking(None, &Request::Command(Command::Describe));
    rig.run(500);
    rig.client.next_done();
    rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &[table.place(0)], None);
    rig.run(FAILOVER_MS);
    assert!(!rig.client.has_done(), "a read has ended");
    rig.begin_asking(None, &Request::Command(Command::Pin(Pin::ALL)));
    rig.run(1000);
    assert!(!rig.client.has_done(), "a snapshot has been taken");
}

/// The side `ahead` takes an update. The store then goes back at once, and only the side `behind` reaches it.
fn leave_behind(rig: Rig, behind: &[u16], ahead: &[u16], is_stopped: bool) {
    let (mut rig, table, backup) = backed_up(rig);
    let stopped =
        Vec::from_iter(behind.iter().copied().filter(|it| is_stopped && rig.hosts.contains_key(it)));
    stopped.iter().for_each(|&node| rig.freeze(node));
    stay_with(&mut rig, ahead);
    give_the_store_to(&mut rig, ahead);
    start_the_new(&mut rig, ahead);
    rig.run_until(NOTICE_MS + FAILOVER_MS, |rig| rig.map().makes_cuts() && !rig.is_active(behind[0]));
    rig.describe();
    rig.add(table);

    give_the_store_to(&mut rig, &[]);
    rig.run(2000);
    let maps = rig.maps.len();
    rig.configuration = backup;
    stay_with(&mut rig, behind);
    give_the_store_to(&mut rig, behind);
    stopped.iter().for_each(|&node| rig.thaw(node));
    start_the_new(&mut rig, behind);
    rig.run(NOTICE_MS);
    assert_no_read_ends(&mut rig, table);
    assert_eq!(rig.maps.len(), maps, "they have gone on from their old map");

    stay_with(&mut rig, &[behind, ahead].concat());
    rig.cut_off_from_store.clear();
    rig.run_until(3 * FAILOVER_MS, |rig| rig.maps.len() > maps && rig.is_active(behind[0]));
    rig.describe();
    rig.assert_reads(table, 2);
}

fn one_of_three_that_was_left_behind_waits_for_the_others() {
    for (left, is_stopped) in [(1, true), (2, true), (1, false), (2, false)] {
        leave_behind(Rig::with_many_shards(3), &[left], &[3 - left, 3, 4], is_stopped);
    }
}

fn so_do_two_of_three() {
    for is_stopped in [true, false] {
        leave_behind(Rig::with_many_shards(3), &[1, 2, 6], &[3, 4, 5], is_stopped);
    }
}

fn so_do_two_of_four() {
    for is_stopped in [true, false] {
        leave_behind(Rig::with_many_shards(4), &[1, 2, 5], &[3, 4, 6], is_stopped);
    }
}

fn so_does_either_side_of_five_if_both_have_every_shard() {
    for is_stopped in [true, false] {
        leave_behind(Rig::new(5), &[1, 4], &[2, 3, 5], is_stopped);
        leave_behind(Rig::new(5), &[1, 4, 5], &[2, 3, 6], is_stopped);
    }
}

fn a_map_that_was_forgotten_before_the_others_looked_is_not_read_once_they_take_updates() {
    let (mut rig, table, backup) = backed_up(Rig::with_many_shards(4));
    stay_with(&mut rig, &[3, 4]);
    give_the_store_to(&mut rig, &[3, 4]);
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(1) && !rig.is_active(2));
    rig.describe();
    rig.assert_reads(table, 1);
    give_the_store_to(&mut rig, &[]);
    rig.run(2000);
    let forgotten = std::mem::replace(&mut rig.configuration, backup).proposed;

    stay_with(&mut rig, &[1, 2, 5]);
    give_the_store_to(&mut rig, &[1, 2, 5]);
    rig.start(5);
    rig.run_until(NOTICE_MS + FAILOVER_MS, |rig| rig.is_active(5));
    rig.describe();
    rig.add(table);
    stay_with(&mut rig, &[3, 4]);
    assert_no_read_ends(&mut rig, table);
    assert_eq!(rig.maps.iter().filter(|(_, map)| map.epoch == forgotten).count(), 1);
}

/// These nodes crash, and the store is out of reach for so long.
fn crash_with_the_store(nodes: u16, crashed: &[u16], outage_ms: u64) -> (Rig, Shape) {
    let (mut rig, table, _) = backed_up(Rig::with_many_shards(nodes));
    rig.run(NOTICE_MS);
    give_the_store_to(&mut rig, &[]);
    crashed.iter().for_each(|&node| rig.crash(node));
    rig.run(outage_ms);
    rig.cut_off_from_store.clear();
    (rig, table)
}

fn pairs(nodes: u16) -> impl Iterator<Item = [u16; 2]> {
    (1..=nodes).flat_map(|second| (1..second).map(move |first| [first, second]))
}

#[test]
fn five_machines_survive_any_two_crashes_however_long_the_store_is_away() {
    for crashed in pairs(5) {
        let (mut rig, table) = crash_with_the_store(5, &crashed, 2 * NOTICE_MS);
        rig.add(table);
        rig.assert_reads(table, 2);
    }
}

#[test]
fn fewer_serve_reads_after_any_two_crashes_and_an_election() {
    for (nodes, crashed) in [3, 4].into_iter().flat_map(|nodes| pairs(nodes).map(move |it| (nodes, it))) {
        let (mut rig, table) = crash_with_the_store(nodes, &crashed, 4000);
        rig.assert_reads(table, 1);
    }
}

#[test]
fn a_member_that_was_paused_briefly_takes_over_from_two_that_crashed_while_giving_notice() {
    let (mut rig, table, _) = backed_up(Rig::with_many_shards(3));
    rig.freeze(3);
    rig.start(4);
    rig.run(4000);
    assert!(rig.configuration.proposed > rig.map().epoch);
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    rig.thaw(3);
    rig.assert_reads(table, 1);
}

#[test]
fn after_a_long_outage_they_say_that_they_wait_for_a_restart_or_an_operator() {
    for is_restarted in [true, false] {
        let (mut rig, table) = crash_with_the_store(3, &[3], NOTICE_MS);
        rig.run(FAILOVER_MS);
        assert!(rig.is_active(3));
        assert!(rig.activity(1).obstacle.is_some_and(|it| it.contains("may have gone on")));
        if is_restarted {
            rig.start(3);
        } else {
            rig.give_up_the_missing(1);
            rig.start(4);
        }
        rig.assert_reads(table, 1);
        rig.add(table);
    }
}

#[test]
fn two_machines_that_have_given_notice_serve_reads_without_the_store_for_good() {
    let (mut rig, table) = crash_with_the_store(3, &[3], 0);
    rig.run(2 * NOTICE_MS);
    give_the_store_to(&mut rig, &[]);
    rig.run(3 * NOTICE_MS);
    rig.assert_reads(table, 1);

    // Node 3 may have taken over meanwhile, so only an operator lets a new node in.
    rig.cut_off_from_store.clear();
    rig.start(4);
    rig.run(2 * NOTICE_MS);
    assert!(!rig.is_active(4) && rig.activity(1).stall.is_some_and(|it| it.contains("farline salvage")));
    stay_with(&mut rig, &[1, 2, 3, 4]);
    rig.describe();
    rig.assert_reads(table, 1);
    rig.run_until(FAILOVER_MS, |rig| {
        rig.give_up_the_missing(1);
        rig.is_active(4)
    });
    rig.add(table);
}
