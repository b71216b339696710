//! No node has room for a lost member's shards, a spare's log is full of their images, and the operator drops a table.

use super::whole_records::add_to;
use super::*;
use farline_protocol::model::ids::ShardId;
use farline_protocol::wire::message::Command;
use std::sync::Arc;

const LOG_BYTES: u64 = 40_000;
const NODES: u16 = 5;
const KEPT_RECORDS: u64 = 1 << 15;
const SLOT_BYTES: u64 = 128;

/// Every node has just the memory for its 77 of the 128 shards of two tables, and one has crashed.
fn without_room(scratch_records: u64) -> (Rig, Shape, Shape) {
    let settings = Settings { log_bytes: LOG_BYTES, ..Settings::default() };
    let shard_bytes = (KEPT_RECORDS + scratch_records) * SLOT_BYTES / 128;
    let mut rig = Rig::with_many_shards_in(NODES, settings, 77 * shard_bytes);
    let (kept, scratch) = (rig.create(KEPT_RECORDS), rig.create(scratch_records));
    assert_eq!(kept.shard_bytes() + scratch.shard_bytes(), shard_bytes);
    rig.crash(NODES);
    rig.run_until(2000, |rig| rig.cause(NODES) == Some(Cause::Lost));
    rig.run(3000);
    assert!(!rig.map().is_rebuilding());
    (rig, kept, scratch)
}

/// The records of the shards that pass a test.
fn records(table: Shape, test: impl Fn(ShardId) -> bool) -> impl Iterator<Item = u64> {
    (0..table.record_count).filter(move |&id| test(table.place(id).shard()))
}

/// Changes records of the shards that have one spare until those are closed, and returns which records.
fn fill_a_log(rig: &mut Rig, table: Shape) -> Vec<u64> {
    let map = Arc::clone(rig.map());
    let mut open = map.shard_ids().filter(|&shard| !map.is_closed(shard));
    let spare = open.find_map(|shard| map.placement(shard).spares().first()).unwrap();
    let mut ids = records(table, |shard| map.placement(shard).spares().contains(spare));
    let mut changed = Vec::new();
    while !rig.map().standings[spare.index()].is_full {
        changed.push(ids.next().unwrap());
        add_to(rig, table, changed.last().copied());
        rig.run(100);
    }
    changed
}

#[track_caller]
fn assert_counts(rig: &mut Rig, table: Shape, added: &[u64]) {
    let mut counts = vec![0; table.record_count as usize];
    added.iter().for_each(|&id| counts[id as usize] += 1);
    assert_eq!(rig.read_at(table, 0..table.record_count, None), Ok(counts));
}

#[test]
fn its_images_go_though_their_shards_still_have_no_room_and_those_of_another_table_stay() {
    let (mut rig, kept, scratch) = without_room(1 << 11);
    let map = Arc::clone(rig.map());
    let short = Vec::from_iter(map.shard_ids().filter(|&shard| !map.placement(shard).spares().is_empty()));
    let ids = Vec::from_iter(short.iter().map(|&shard| records(kept, |it| it == shard).next().unwrap()));
    add_to(&mut rig, kept, ids.iter().copied());
    fill_a_log(&mut rig, scratch);

    rig.command(Command::Drop(scratch.table));
    rig.run(3000);
    let map = Arc::clone(rig.map());
    assert!(map.short_shards() > 40 && !map.is_rebuilding());
    assert!(!map.has_closed_shards());
    for place in ids.iter().map(|&id| kept.place(id)) {
        for spare in map.placement(place.shard()).spares() {
            let node = &rig.host(map.members[spare.index()].address.port()).node;
            assert!(node.image(place).is_some());
        }
    }
    add_to(&mut rig, kept, ids.iter().copied());
    assert_counts(&mut rig, kept, &ids.repeat(2));
}

#[test]
fn updates_go_on_while_the_shards_that_now_have_room_wait_to_be_copied() {
    let (mut rig, kept, scratch) = without_room(1 << 14);
    let mut added = fill_a_log(&mut rig, kept);
    rig.hold(|message| message.copied_offset().is_some());
    rig.command(Command::Drop(scratch.table));
    rig.run_until(3000, |rig| rig.map().is_rebuilding() && !rig.map().has_closed_shards());
    rig.run(1000);

    // Some of these have an image from before, and the images of the others would fill each log several times.
    for first in (0..4000).step_by(50) {
        add_to(&mut rig, kept, first..first + 50);
        added.extend(first..first + 50);
        rig.run(60);
    }
    assert!((1..NODES).all(|node| rig.activity(node).log_bytes < LOG_BYTES + LOG_BYTES / 4));
    assert_counts(&mut rig, kept, &added);

    rig.release();
    rig.run_until_calm();
    rig.run_until(1000, |rig| rig.map().standings.iter().all(|it| !it.is_full));
    assert_eq!(rig.map().short_shards(), 0);
    // That leaves many shards with only their new replica.
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    assert_counts(&mut rig, kept, &added);
}

#[test]
fn so_they_do_if_a_node_is_added_instead_and_the_full_spare_is_still_needed_for_a_late_member() {
    let (mut rig, kept, _) = without_room(1 << 14);
    // A member that is not full would be preferred as the spare.
    let mut added = Vec::from_iter((1..NODES).flat_map(|_| fill_a_log(&mut rig, kept)));
    let late = 1;
    rig.hold(|message| message.copied_offset().is_some());
    rig.freeze(late);
    rig.run_until(1000, |rig| rig.cause(late) == Some(Cause::Late));
    rig.start(NODES + 1);
    rig.run_until(1000, |rig| rig.is_active(NODES + 1));
    rig.run(300);

    let map = Arc::clone(rig.map());
    let id = records(kept, |shard| map.placement(shard).spares().is_empty()).next().unwrap();
    add_to(&mut rig, kept, [id]);
    assert_eq!(rig.cause(late), Some(Cause::Late), "the old images have been counted again");
    added.push(id);
    rig.thaw(late);
    rig.release();
    rig.run_until_calm();
    assert_counts(&mut rig, kept, &added);
}

#[test]
fn no_table_changes_the_map_for_a_lost_member_that_has_been_replaced_while_another_trails() {
    let mut rig = Rig::with_many_shards(6);
    let table = rig.create(256);
    rig.add(table);
    let shut = vec![member(5).address];
    [1, 2].into_iter().for_each(|finder| rig.host(finder).node.set_unanswering(shut.clone(), shut.clone()));
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(5));
    rig.crash(6);
    rig.run(5000);
    assert_eq!((rig.cause(5), rig.cause(6)), (Some(Cause::Late), Some(Cause::Lost)));
    assert!(rig.map().short_shards() == 0 && !rig.map().is_rebuilding());
    let maps = rig.maps.len();
    rig.command(Command::Drop(table.table));
    rig.run(5000);
    assert_eq!(rig.maps.len(), maps);
}

#[test]
fn nor_does_any_change_to_the_tables_that_makes_no_room() {
    let mut rig = Rig::with_many_shards_in(NODES, Settings::default(), 78 * (1 << 20) - 1);
    let large = rig.create(1 << 20);
    let mut small = rig.create(4);
    rig.crash(NODES);
    rig.run_until(2000, |rig| rig.cause(NODES) == Some(Cause::Lost));
    rig.run_until(10_000, |rig| !rig.map().is_rebuilding());
    rig.run(3000);
    assert!(large.shard_bytes() == 1 << 20 && rig.map().short_shards() > 0);
    let maps = rig.maps.len();
    for count in 5..10 {
        small = growth::grow(&mut rig, small, count);
        rig.run(1000);
        let brief = rig.create(4);
        rig.run(1000);
        rig.command(Command::Drop(brief.table));
        rig.run(1000);
        rig.add(small);
    }
    assert_eq!(rig.maps.len(), maps);
    rig.command(Command::Drop(large.table));
    rig.run_until(FAILOVER_MS, |rig| rig.map().short_shards() == 0);
}
