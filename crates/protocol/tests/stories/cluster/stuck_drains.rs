//! A drain that the other members have no room for.

use super::*;
use farline_protocol::wire::message::Command;

/// Node 3 is being drained. Node 4 has room for the small table, and not for the large one too, which this returns.
fn stuck() -> (Rig, Shape) {
    let mut rig = Rig::new(3);
    let [_, large] = [4, 1 << 14].map(|records| rig.create(records));
    rig.start_as(4, |member| member.memory_bytes = large.shard_bytes());
    rig.run_until(2000, |rig| rig.is_active(4));
    rig.ask(Some(3), &Request::Drain);
    rig.run(2000);
    assert!(rig.serving().contains(&3) && !rig.map().is_rebuilding());
    (rig, large)
}

#[test]
fn a_member_whose_shards_have_nowhere_to_go_is_not_called_drained_and_comes_back() {
    let (mut rig, table) = stuck();
    rig.freeze(3);
    rig.add(table);
    assert!(rig.cause(3).is_some_and(|cause| cause != Cause::Drained));
    rig.thaw(3);
    rig.run_until(FAILOVER_MS, |rig| rig.serving().contains(&3));
    let maps = rig.maps.len();
    rig.run(3000);
    assert_eq!(rig.maps.len(), maps);
}

#[test]
fn a_drain_goes_on_when_a_table_is_dropped() {
    let (mut rig, table) = stuck();
    rig.command(Command::Drop(table.table));
    rig.run_until(FAILOVER_MS, |rig| rig.host(3).has_exited);
}

#[test]
fn of_drains_that_begin_together_only_so_many_go_ahead_that_three_machines_stay() {
    for asked in [&[1, 2, 3][..], &[3, 4, 5], &[1, 2, 3, 4, 5]] {
        let mut rig = Rig::with_many_shards(5);
        let table = rig.create(256);
        rig.add(table);
        asked.iter().for_each(|&node| rig.send_stray(node, Request::Drain));
        rig.run(10_000);
        let left = Vec::from_iter(asked.iter().copied().filter(|&node| !rig.host(node).has_exited));
        assert_eq!((left.len(), rig.map().members.len()), (asked.len() - 2, 3), "{asked:?}");
        assert!(matches!(rig.ask(Some(left[0]), &Request::Drain), Response::Rejected(_)));
        // Those that were refused do not take it up again.
        rig.start(6);
        rig.run(5000);
        assert!(rig.map().members.len() == 4 && rig.map().members.iter().all(|member| !member.draining));
        rig.assert_reads(table, 1);
    }
}
