//! A member has relapsed and is being replaced, but the others have no room for all its shards, and those have closed.

use super::whole_records::add_to;
use super::*;
use std::sync::Arc;

const LOG_BYTES: u64 = 40_000;
const NODES: u16 = 5;
const SHARD_BYTES: u64 = 32 << 10;

/// Each node has 76 or 77 shards, and the memory for `room`. No copy gets on. The last node is frozen for the second
/// time, and every record is at 1. Returns one whose shard is closed.
fn closed_after_a_relapse(room: u64) -> (Rig, Shape, u64) {
    let settings = Settings { log_bytes: LOG_BYTES, ..Settings::default() };
    let mut rig = Rig::with_many_shards_in(NODES, settings, room * SHARD_BYTES);
    let table = rig.create(1 << 15);
    assert_eq!(table.shard_bytes(), SHARD_BYTES);
    rig.hold(|message| message.copied_offset().is_some());
    for _ in 0..2 {
        rig.thaw(NODES);
        rig.run_until_calm();
        rig.freeze(NODES);
        rig.run_until(500, |rig| !rig.is_active(NODES));
    }
    rig.add(table);
    rig.run_until(1000, |rig| rig.map().has_closed_shards());
    assert_eq!(rig.cause(NODES), Some(Cause::Behind));
    rig.run(200);
    let map = Arc::clone(rig.map());
    let closed = (0..table.record_count).find(|&id| map.is_closed(table.place(id).shard())).unwrap();
    (rig, table, closed)
}

#[track_caller]
fn assert_opens_once_it_wakes(mut rig: Rig, table: Shape, closed: u64) {
    rig.thaw(NODES);
    add_to(&mut rig, table, [closed]);

    rig.release();
    rig.run_until_calm();
    // That leaves some shards with no replica but its own.
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    let counts = Vec::from_iter((0..table.record_count).map(|id| 1 + u64::from(id == closed)));
    assert_eq!(rig.read_at(table, 0..table.record_count, None), Ok(counts));
}

#[test]
fn closed_shards_do_not_wait_for_the_probation_of_the_member_that_has_room_for_them() {
    let (rig, table, closed) = closed_after_a_relapse(77);
    assert_opens_once_it_wakes(rig, table, closed);
}

#[test]
fn nor_for_the_copies_of_its_other_shards() {
    let (rig, table, closed) = closed_after_a_relapse(85);
    assert!(rig.map().is_rebuilding());
    assert_opens_once_it_wakes(rig, table, closed);
}

#[test]
fn but_it_stays_out_for_as_long_as_it_keeps_pausing() {
    let (mut rig, ..) = closed_after_a_relapse(77);
    for _ in 0..10 {
        rig.thaw(NODES);
        rig.run(300);
        assert!(!rig.is_active(NODES));
        rig.freeze(NODES);
        rig.run(300);
    }
}

#[test]
fn a_member_that_is_only_a_little_slow_stays_active_if_shards_would_close_without_it() {
    for (room, log_bytes, stays) in [(77, LOG_BYTES, true), (96, LOG_BYTES, false), (77, 1 << 30, false)] {
        let settings = Settings { log_bytes, ..Settings::default() };
        let mut rig = Rig::with_many_shards_in(NODES, settings, room * SHARD_BYTES);
        let table = rig.create(1 << 15);
        rig.host(NODES).lag_ms = 60;
        rig.run(2000);
        assert_eq!(rig.is_active(NODES), stays);
        (0..3).for_each(|_| rig.add(table));
        rig.freeze(NODES);
        rig.run_until(500, |rig| !rig.is_active(NODES));
    }
}
