//! A member is lost, and no other has room for its replica.

use super::whole_records::{add_to, assert_only_these_are_left, crash_and_salvage};
use super::*;
use farline_protocol::wire::message::Command;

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
