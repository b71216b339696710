//! A member is lost, and no other has room for its replica.

use super::whole_records::{add_to, assert_only_these_are_left, crash_and_salvage};
use super::*;
use farline_protocol::wire::message::{Command, Rejection};

const LOG_BYTES: u64 = 40_000;

/// Node 3 has crashed. Node 4 is the spare, with room for the first of the two tables and not for both.
fn short_of_room() -> (Rig, [Shape; 2]) {
    let mut rig = Rig::with_settings(3, Settings { log_bytes: LOG_BYTES, ..Settings::default() });
    let tables = [4, 1 << 10].map(|records| rig.create(records));
    tables.into_iter().for_each(|table| rig.add(table));
    rig.start_as(4, |member| member.memory_bytes = tables[1].shard_bytes());
    rig.run_until(2000, |rig| rig.is_active(4));
    rig.crash(3);
    rig.run_until(2000, |rig| rig.cause(3) == Some(Cause::Lost));
    assert!(!rig.map().has_placed_every_replica());
    (rig, tables)
}

#[test]
fn updates_go_on_and_survive_the_crash_of_both_replicas() {
    let (mut rig, [_, large]) = short_of_room();
    (0..2).for_each(|_| add_to(&mut rig, large, [3, 40]));
    crash_and_salvage(&mut rig, &[1, 2], 4);
    assert_only_these_are_left(&mut rig, large, &[3, 40], 3);
    assert_eq!(rig.host(4).prefaulted_bytes, 0, "the stand-in has no room for the lost records");
}

/// As above, but node 4 has no room even for the two pages of the records that it has images of.
#[test]
fn a_salvage_waits_for_a_new_node_if_no_member_has_room_for_the_rescued_records() {
    let mut rig = Rig::new(3);
    let table = rig.create(1 << 10);
    rig.add(table);
    rig.start_as(4, |member| member.memory_bytes = 4096);
    rig.run_until(2000, |rig| rig.is_active(4));
    rig.crash(3);
    rig.run_until(2000, |rig| rig.cause(3) == Some(Cause::Lost));
    (0..2).for_each(|_| add_to(&mut rig, table, [3, 900]));
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    rig.run(3000);

    let (node, epoch) = (rig.host(4).id, rig.map().epoch);
    let given_up = Some(rig.map().members.iter().map(|it| it.id).filter(|&id| id != node).collect());
    let order = Request::Salvage { node, epoch, given_up, spared: Vec::new() };
    rig.ask(Some(4), &order);
    rig.run(1000);
    assert_eq!(rig.map().epoch, epoch, "node 4 has taken more than its memory");
    assert!(matches!(rig.ask(Some(4), &order), Response::Rejected(Rejection::TooLarge(_))));

    rig.start(5);
    crash_and_salvage(&mut rig, &[], 4);
    assert_eq!(rig.serving(), [5]);
    assert_only_these_are_left(&mut rig, table, &[3, 900], 3);
    [6, 7].into_iter().for_each(|node| rig.start(node));
    rig.run_until(FAILOVER_MS, |rig| rig.map().short_shards() == 0);
    add_to(&mut rig, table, [3, 900]);
    rig.crash(5);
    assert_only_these_are_left(&mut rig, table, &[3, 900], 4);
}

#[test]
fn updates_wait_when_the_spare_is_full_and_go_on_when_there_is_room() {
    for adds_a_node in [false, true] {
        let (mut rig, [small, large]) = short_of_room();
        let mut ids = 0..large.record_count;
        while rig.activity(4).log_bytes < LOG_BYTES {
            add_to(&mut rig, large, ids.next());
            rig.run(100);
        }
        rig.begin_adding(small, 0..4);
        rig.run(2000);
        assert!(!rig.client.has_done());
        if adds_a_node {
            rig.start(5);
        } else {
            rig.command(Command::Drop(large.table));
        }
        rig.await_commit();
        rig.run_until(FAILOVER_MS, |rig| rig.map().short_shards() == 0 && rig.activity(4).log_bytes == 0);
        rig.assert_reads(small, 2);
    }
}
