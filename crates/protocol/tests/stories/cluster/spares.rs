//! A member that trails counts as a copy only while three machines have the log that it has yet to replay.

use super::*;

/// Node 3 trails, and gets none of the log, which has three updates.
fn behind(nodes: u16) -> (Rig, Shape) {
    let mut rig = Rig::new(nodes);
    let table = rig.create(4);
    rig.add(table);
    rig.hold(|message| matches!(message.request(), Some(Request::Log(_))) && message.from == 3);
    rig.freeze(3);
    (0..3).for_each(|_| rig.add(table));
    rig.thaw(3);
    (rig, table)
}

/// The first moment at which the map knows that `crashed` has gone, and has no short shard, two more crash.
fn crash_two_more_as_soon_as_none_is_short(rig: &mut Rig, crashed: u16) {
    let id = rig.host(crashed).id;
    rig.crash(crashed);
    rig.start(crashed);
    rig.run_until(FAILOVER_MS, |rig| rig.map().index_of(id).is_none() && rig.map().short_shards() == 0);
    rig.crash(1);
    rig.crash(2);
    rig.release();
}

#[test]
fn a_shard_whose_spare_has_crashed_is_short_until_two_more_crashes_lose_nothing() {
    let (mut rig, table) = behind(7);
    let spare = rig.witnesses()[2];
    crash_two_more_as_soon_as_none_is_short(&mut rig, spare);
    rig.assert_reads(table, 4);
}

#[test]
fn a_former_spare_counts_while_it_trails_and_is_missed_when_it_crashes() {
    let (mut rig, table) = behind(7);
    let spare = rig.witnesses()[2];
    rig.freeze(spare);
    rig.add(table);
    assert!(!rig.is_active(spare) && rig.maps.iter().all(|(_, map)| map.short_shards() == 0));
    crash_two_more_as_soon_as_none_is_short(&mut rig, spare);
    rig.assert_reads(table, 5);
}

#[test]
fn a_member_that_comes_back_as_the_spare_crashes_serves_only_once_it_has_the_spares_last_cuts() {
    let (mut rig, table) = behind(4);
    // It has reached the end of the log, and misses what follows.
    rig.release();
    rig.run_until(100, |rig| rig.count_on(3, table) == Some(4));
    rig.run(20);
    rig.hold(|message| matches!(message.request(), Some(Request::Log(_))) && message.from == 3);
    rig.add(table);
    rig.crash(4);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(3));
    assert_eq!((rig.count_on(3, table), rig.map().short_shards()), (Some(4), 1));
    rig.release();
    rig.run_until(1000, |rig| rig.map().short_shards() == 0);
    assert_eq!(rig.count_on(3, table), Some(5));
}
