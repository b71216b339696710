//! A spare that is also the shard's new replica keeps its images in its tables, where they cost the log nothing (C8).

use super::whole_records::{add_to, assert_only_these_are_left, crash_and_salvage};
use super::*;
use std::ops::Range;

const LOG_BYTES: u64 = 100_000;
/// Their images would take over ten times the room that the log has.
const RECORDS: u64 = 5000;
const LAST: Range<u64> = 4900..RECORDS;

fn is_copying(message: &Message) -> bool {
    message.copied_offset().is_some()
}

/// Every record is at 1. Node 3 is silent and taken for lost, and the new replica, which is returned, gets nothing.
/// Only the `LAST` are at 2, and their images have made room run short.
fn waiting_for_the_copy(nodes: u16) -> (Rig, Shape, u16) {
    let mut rig = Rig::with_settings(nodes, Settings { log_bytes: LOG_BYTES, ..Settings::default() });
    let table = rig.create(RECORDS);
    rig.add(table);
    rig.hold(is_copying);
    rig.freeze(3);
    rig.run_until(6000, |rig| rig.cause(3) == Some(Cause::Lost));
    rig.run(100);
    let spare = rig.witnesses()[2];
    assert_eq!(rig.activity(spare).rebuild_left_bytes, table.shard_bytes());
    add_to(&mut rig, table, LAST);
    assert_eq!(rig.activity(spare).log_bytes, rig.activity(1).log_bytes);
    (rig, table, spare)
}

fn add_bit_by_bit(rig: &mut Rig, table: Shape, ids: Range<u64>) {
    for first in ids.clone().step_by(100) {
        add_to(rig, table, first..ids.end.min(first + 100));
        rig.run(60);
    }
}

/// The log of a copy that has begun cannot be condensed. With many shards, that is a small part of it.
fn many_shards_waiting() -> (Rig, Shape) {
    let mut rig = Rig::with_many_shards_and(4, Settings { log_bytes: LOG_BYTES, ..Settings::default() });
    let table = rig.create(RECORDS);
    rig.hold(is_copying);
    rig.crash(4);
    (rig, table)
}

#[test]
fn updates_go_on_though_every_record_changes_before_its_shard_is_copied() {
    let (mut rig, table) = many_shards_waiting();
    (0..2).for_each(|_| add_bit_by_bit(&mut rig, table, 0..RECORDS));
    assert!(rig.map().short_shards() > 40);
    rig.release();
    rig.run_until_calm();
    assert!((1..=3).all(|node| rig.count_on(node, table) == Some(2)));
    rig.run_until(1000, |rig| (1..=3).all(|node| rig.activity(node).log_bytes == 0));
}

#[test]
fn a_salvage_keeps_all_of_them() {
    let (mut rig, table, spare) = waiting_for_the_copy(6);
    add_bit_by_bit(&mut rig, table, 1..1000);
    crash_and_salvage(&mut rig, &[1, 2, 3], spare);
    assert_only_these_are_left(&mut rig, table, &Vec::from_iter((1..1000).chain(LAST)), 2);
}

#[test]
fn they_bring_the_lost_member_up_to_date() {
    let (mut rig, table, _) = waiting_for_the_copy(6);
    add_bit_by_bit(&mut rig, table, 0..1000);
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    rig.thaw(3);
    let counts = (0..RECORDS).map(|id| 1 + u64::from(id < 1000 || LAST.contains(&id)));
    assert_eq!(rig.read_at(table, 0..RECORDS, None), Ok(counts.collect()));
}

#[test]
fn a_slot_that_was_copied_before_its_record_changed_does_not_replace_the_image() {
    let (mut rig, table, spare) = waiting_for_the_copy(6);
    let has_slots =
        |message: &Message| matches!(&message.body, Body::Response(Ok(words)) if words.len() > 1000);
    rig.hold(has_slots);
    rig.run(10);
    assert!(rig.is_holding());
    add_to(&mut rig, table, [3]);
    rig.hold(is_copying);
    rig.run(10);
    assert!((1..table.shard_bytes()).contains(&rig.activity(spare).rebuild_left_bytes));
    add_to(&mut rig, table, [3]);
    crash_and_salvage(&mut rig, &[1, 2, 3], spare);
    assert_eq!(rig.read_at(table, [2, 3], None), Ok(vec![1, 3]));
}

#[test]
fn those_of_an_earlier_time_as_the_spare_are_not_taken_to_be_up_to_date() {
    let (mut rig, table, former) = waiting_for_the_copy(5);
    add_to(&mut rig, table, [3, 40, 50]);
    rig.freeze(former);
    rig.run_until(1000, |rig| !rig.is_active(former));
    add_to(&mut rig, table, [40, 41, 50]);
    let other = rig.witnesses()[2];
    rig.thaw(former);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(former));
    rig.freeze(other);
    rig.run_until(1000, |rig| rig.witnesses()[2] == former);
    add_to(&mut rig, table, [40]);
    add_to(&mut rig, table, LAST);
    rig.thaw(other);
    crash_and_salvage(&mut rig, &[1, 2, 3], former);
    assert_eq!(rig.read_at(table, [3, 40, 41, 50], None), Ok(vec![2, 4, 2, 3]));
}

#[test]
fn they_wait_on_the_heap_while_the_memory_of_the_table_is_being_touched() {
    let (mut rig, table, spare) = waiting_for_the_copy(6);
    rig.host(spare).node.set_prefaulting(true);
    add_to(&mut rig, table, 0..100);
    let images_bytes = |rig: &mut Rig| rig.activity(spare).log_bytes - rig.activity(1).log_bytes;
    assert!(images_bytes(&mut rig) > 100 * table.slot_bytes());
    rig.host(spare).node.set_prefaulting(false);
    rig.run(1);
    assert_eq!(images_bytes(&mut rig), 0);
    add_to(&mut rig, table, (0..100).chain(LAST));
    crash_and_salvage(&mut rig, &[1, 2, 3], spare);
    assert_only_these_are_left(&mut rig, table, &Vec::from_iter((0..100).chain(LAST)), 3);
}

/// It would take the later image to be in its table, and then write the earlier one over that.
#[test]
fn none_moves_while_a_stand_in_is_being_handed_them() {
    let (mut rig, table, former) = waiting_for_the_copy(4);
    rig.host(former).node.set_prefaulting(true);
    rig.start_as(5, |member| member.memory_bytes = 0);
    rig.run_until(2000, |rig| rig.is_active(5));
    rig.freeze(former);
    rig.run_until(1000, |rig| !rig.is_active(former));
    add_to(&mut rig, table, [40]);
    let other = rig.witnesses()[2];
    rig.thaw(former);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(former));
    rig.freeze(other);
    rig.run_until(1000, |rig| rig.witnesses()[2] == former);
    // So many that the edits are condensed.
    add_to(&mut rig, table, 0..200);
    rig.run(500);
    rig.thaw(other);
    [1, 2, 3].into_iter().for_each(|node| rig.crash(node));
    rig.run(3000);

    rig.hold(move |message| {
        message.to == former && matches!(message.request(), Some(Request::ListImages { .. }))
    });
    rig.give_up_the_missing(former);
    rig.run_until(1000, |rig| rig.is_holding());
    assert!(rig.delivered.iter().any(|(_, request)| matches!(request, Request::TakeImages { .. })));
    rig.host(former).node.set_prefaulting(false);
    rig.run(1);
    rig.release();
    assert_eq!(rig.read_at(table, [39, 40], None), Ok(vec![2, 3]));
}

#[test]
fn one_that_moves_while_it_is_being_fetched_again_is_not_kept_twice() {
    let (mut rig, table, spare) = waiting_for_the_copy(4);
    rig.host(spare).node.set_prefaulting(true);
    add_to(&mut rig, table, [40]);
    add_to(&mut rig, table, [41]);
    rig.start_as(5, |member| member.memory_bytes = 0);
    rig.run_until(2000, |rig| rig.is_active(5));
    rig.hold(|message| is_copying(message) || message.is_fetch());
    rig.begin_adding(table, [40]);
    rig.run_until(1000, |rig| rig.wire.iter().any(|it| it.from == spare && it.is_fetch()));
    rig.host(spare).node.set_prefaulting(false);
    rig.run(1);
    rig.host(spare).node.set_prefaulting(true);
    rig.hold(is_copying);
    rig.await_commit();
    add_to(&mut rig, table, [41]);
    add_to(&mut rig, table, [40]);
    rig.host(spare).node.set_prefaulting(false);
    rig.run(1);
    add_to(&mut rig, table, [40]);
    crash_and_salvage(&mut rig, &[1, 2, 3], spare);
    assert_eq!(rig.read_at(table, [40], None), Ok(vec![5]));
}
