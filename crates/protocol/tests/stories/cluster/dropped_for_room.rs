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
    let spare = map.shard_ids().find_map(|shard| map.placement(shard).spares().first()).unwrap();
    let mut ids = records(table, |shard| map.placement(shard).spares().contains(spare));
    let mut changed = Vec::new();
    while !rig.map().has_closed_shards() {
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
