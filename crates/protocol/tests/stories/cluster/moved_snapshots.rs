//! The last snapshot of a table outlasts the replicas on which it was taken, since copies bring its versions along (C7).

use super::*;

/// Replaces a node, while `work` goes on.
fn replace(rig: &mut Rig, node: u16, mut work: impl FnMut(&mut Rig)) {
    rig.start(node + 3);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(node + 3));
    rig.ask(Some(node), &Request::Drain);
    rig.run_until(20_000, |rig| {
        work(rig);
        !rig.is_active(node)
    });
}

#[test]
fn the_last_snapshot_outlasts_two_generations_of_nodes_and_an_earlier_one_is_right_or_too_old() {
    in_each_ring(|pin| {
        let mut rig = Rig::with_settings(3, small_steps());
        let table = rig.create(512);
        let earlier = Some(rig.pin(pin));
        rig.begin_adding(table, 0..8);
        rig.await_commit();
        let (last, mut next) = (Some(rig.pin(pin)), 0);
        let expected = Vec::from_iter((0..512).map(|id| u64::from(id < 8)));
        for node in 1..=6 {
            replace(&mut rig, node, |rig| {
                next += 1;
                rig.begin_adding(table, [0, 1 + next * 37 % 511]);
                rig.await_commit();
            });
            assert_eq!(rig.read_at(table, 0..512, last), Ok(expected.clone()), "without node {node}");
        }
        assert_eq!(rig.read_at(table, 8..512, earlier), Ok(vec![0; 504]));
        assert_eq!(rig.read_at(table, [0], earlier), Err(Failure::SnapshotTooOld));
    });
}

/// Two holders are paused and the third stutters. That one then crashes, so that only the relief serves.
#[test]
fn a_replica_that_relieves_late_members_has_the_last_snapshot_though_it_was_a_spare() {
    in_each_ring(|pin| {
        let mut rig = Rig::with_settings(7, small_steps());
        let table = rig.create(512);
        rig.add(table);
        let (snapshot, mut next) = (Some(rig.pin(pin)), 0);
        rig.begin_adding(table, (0..512).step_by(2));
        rig.await_commit();
        [2, 3].into_iter().for_each(|node| rig.freeze(node));
        rig.run_until(2000, |rig| rig.serving() == [1]);
        rig.run_until(4000, |rig| {
            rig.host(1).is_frozen = rig.map().shards[0].followers.len() < 3 && rig.now_ms % 120 < 100;
            if rig.now_ms.is_multiple_of(4) {
                next += 1;
                rig.begin_adding(table, [next * 37 % 512]);
            }
            rig.serving() != [1]
        });
        rig.thaw(1);
        (0..next).for_each(|_| rig.await_commit());
        rig.crash(1);
        assert_eq!(rig.read_at(table, 0..512, snapshot), Ok(vec![1; 512]));
    });
}
