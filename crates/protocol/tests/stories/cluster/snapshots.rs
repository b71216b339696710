//! A pinned snapshot outlasts any number of members that trail and come back, and is never read from a replica
//! that lacks its versions (C7).

use super::scans::{SCAN, visits};
use super::*;
use farline_protocol::map::Floors;
use farline_protocol::wire::message::{Command, Probe};

/// Freezes a node until it trails and `work` is done, and waits until it is back.
fn while_trailing<T>(rig: &mut Rig, node: u16, work: impl FnOnce(&mut Rig) -> T) -> T {
    rig.freeze(node);
    rig.run_until(2000, |rig| !rig.is_active(node));
    let result = work(rig);
    rig.thaw(node);
    rig.run_until_calm();
    result
}

#[test]
fn a_pinned_snapshot_and_a_scan_outlast_every_member_trailing_in_turn() {
    in_each_ring(|pin| {
        let mut rig = Rig::with_many_shards(4);
        let table = rig.create(256);
        rig.add(table);
        let snapshot = Some(rig.pin(pin));
        rig.command(SCAN);
        for node in 1..=4 {
            // Each turn is the first to change a quarter of the records, so one of their replicas has that from the log.
            let changed = 0..64 * u64::from(node);
            while_trailing(&mut rig, node, |rig| {
                for _ in 0..2 {
                    rig.begin_adding(table, changed.clone());
                    rig.await_commit();
                }
                assert_eq!(rig.read_at(table, 0..256, snapshot), Ok(vec![1; 256]), "while {node} trails");
            });
            assert_eq!(rig.read_at(table, 0..256, snapshot), Ok(vec![1; 256]), "when {node} is back");
        }
        let mut visited: Vec<_> = (1..=4).flat_map(|node| visits(&mut rig, node)).collect();
        visited.sort_unstable();
        assert_eq!(visited, Vec::from_iter((0..256).flat_map(|id| [(0, id, 1); 3])));
    });
}

#[test]
fn a_member_serves_the_snapshots_that_were_pinned_while_it_trailed() {
    in_each_ring(|pin| {
        let mut rig = Rig::with_many_shards(4);
        let table = rig.create(256);
        let snapshots = while_trailing(&mut rig, 3, |rig| {
            [2, 4, 6].map(|count| {
                (0..2).for_each(|_| rig.add(table));
                (count, Some(rig.pin(pin)))
            })
        });
        rig.add(table);

        // Now it has the only replica of some shards.
        rig.crash(1);
        rig.crash(2);
        for (count, snapshot) in snapshots {
            assert_eq!(rig.read_at(table, 0..256, snapshot), Ok(vec![count; 256]));
        }
    });
}

#[test]
fn a_pinned_snapshot_is_not_read_from_a_replica_that_was_copied_since() {
    in_each_ring(|pin| {
        let mut rig = Rig::with_many_shards(4);
        let table = rig.create(256);
        rig.add(table);
        let snapshot = while_trailing(&mut rig, 3, |rig| {
            rig.add(table);
            let snapshot = Some(rig.pin(pin));
            rig.add(table);

            // The log that node 3 needs is thrown away, so it copies its shards again. No map says so.
            let closed = rig.host(1).node.latest_cut().expect("it is a member");
            let floors = Some(Floors { closed, shards: Vec::new(), condensable: Vec::new() });
            let map = (rig.map().cluster, rig.map().epoch);
            let probe = Request::Probe(Probe {
                map,
                is_witness: true,
                rank: None,
                has_just_woken: false,
                needs_other_judges: false,
                spread_us: 0,
                floors,
                tidings: None,
                obstacle: None,
                stall: None,
                store_trouble: None,
                asks_to_vouch: false,
            });
            [1, 2, 4].into_iter().for_each(|node| _ = rig.ask(Some(node), &probe));
            snapshot
        });
        assert!(rig.activity(3).totals.bytes_copied > 0);

        // Trailing once more does not give it what it never had.
        while_trailing(&mut rig, 3, |rig| rig.add(table));
        let map = rig.map();
        assert!(map.shard_ids().any(|shard| map.members[map.primary(shard).index()] == member(3)));
        assert_eq!(rig.read_at(table, 0..256, snapshot), Ok(vec![2; 256]));

        // Now it has the only replica of some shards.
        rig.crash(1);
        rig.crash(2);
        rig.assert_reads(table, 4);
        assert_eq!(rig.read_at(table, 0..256, snapshot), Err(Failure::SnapshotTooOld));
    });
}

#[test]
fn a_snapshot_from_before_a_table_was_created_or_restored_is_too_old_for_it() {
    in_each_ring(|pin| {
        let mut rig = Rig::new(3);
        let old = rig.create(1);
        let before = Some(rig.pin(pin));
        let new = rig.create(1);
        let half_restored = Some(rig.pin(pin));
        rig.add(new);
        assert_eq!(rig.read_at(old, [0], before), Ok(vec![0]));
        assert_eq!(rig.read_at(new, [0], before), Err(Failure::SnapshotTooOld));
        assert_eq!(rig.read_at(new, [0], half_restored), Ok(vec![0]));

        let state = "1-0000000000000007-1-1".parse().expect("it names a state");
        rig.command(Command::Restored(state, vec![(new.table, "restored".into())]));
        assert_eq!(rig.read_at(new, [0], half_restored), Err(Failure::SnapshotTooOld));
        let after = Some(rig.pin(pin));
        assert_eq!(rig.read_at(new, [0], after), Ok(vec![1]));
    });
}

#[test]
fn a_read_of_a_pinned_table_does_not_fail_with_a_read_of_another_at_the_same_snapshot() {
    use farline_protocol::client::{Done, Token};
    let mut rig = Rig::new(3);
    let [pinned, other] = [1, 1].map(|records| rig.create(records));
    let pin = farline_protocol::model::metadata::Pin::Table(pinned.table);
    let Response::Pinned(snapshot) = rig.command(Command::Pin(pin)) else { panic!("it pins") };
    [pinned, other].into_iter().for_each(|table| rig.add(table));
    // The next primary has only the versions that are pinned.
    rig.crash(1);
    rig.assert_reads(other, 1);
    for (tag, table) in [(0, pinned), (1, other)] {
        rig.client.read(
            Token { serial: 0, tag },
            farline_protocol::Time::MAX,
            &[table.place(0)],
            Some(snapshot),
        );
    }
    rig.run(100);
    let ends = std::iter::from_fn(|| rig.client.next_done()).map(|done| match done {
        Done::Read(token, result) => (token.tag, result.map(|read| read.words(0)[0])),
        other => panic!("{other:?} has ended"),
    });
    let ends = std::collections::BTreeMap::from_iter(ends);
    assert_eq!(ends, [(0, Ok(0)), (1, Err(Failure::SnapshotTooOld))].into());
}

/// The table has 5 MB, and the history holds 32 MB.
#[test]
fn a_pinned_snapshot_outlasts_the_long_reads_of_others() {
    in_each_ring(|pin| {
        let mut rig = Rig::new(3);
        let table = rig.create(40_000);
        let snapshot = Some(rig.pin(pin));
        for _ in 0..10 {
            rig.add(table);
            assert!(rig.read_at(table, 0..40_000, None).is_ok());
        }
        assert_eq!(rig.read_at(table, [0], snapshot), Ok(vec![0]));
    });
}

/// Each turn saves a sixth of what a ring holds.
#[test]
fn a_snapshot_outlasts_the_pins_of_exports_and_an_export_outlasts_snapshots() {
    use farline_protocol::model::metadata::Pin;
    for (first, later) in [(Pin::ALL.lasting(), Pin::ALL), (Pin::ALL, Pin::ALL.lasting())] {
        let mut rig = Rig::new(3);
        let table = rig.create(40_000);
        let pin = |rig: &mut Rig, pin| match rig.command(Command::Pin(pin)) {
            Response::Pinned(snapshot) => Some(snapshot),
            other => panic!("the response is {other:?}"),
        };
        let mut snapshots = Vec::new();
        for turn in 0..12 {
            snapshots.push(pin(&mut rig, if turn < 2 { first } else { later }));
            rig.add(table);
        }
        for turn in [0, 1, 10, 11] {
            assert_eq!(rig.read_at(table, 0..40_000, snapshots[turn]), Ok(vec![turn as u64; 40_000]));
        }
        assert_eq!(rig.read_at(table, [0], snapshots[2]), Err(Failure::SnapshotTooOld));
    }
}

#[test]
fn a_pinned_snapshot_is_not_too_old_because_a_fault_or_a_long_way_back_has_kept_a_read_waiting() {
    in_each_ring(|pin| {
        let mut rig = Rig::new(3);
        let table = rig.create(1);
        let snapshot = Some(rig.pin(pin));
        for _ in 0..300 {
            rig.add(table);
            rig.pin(pin);
        }
        let token = farline_protocol::client::Token { serial: 0, tag: 0 };
        rig.client.read(token, farline_protocol::Time::MAX, &[table.place(0)], snapshot);
        rig.hold(|message| message.from == rig::CLIENT);
        rig.run(4500);
        rig.release();
        rig.run_until(500, |rig| rig.client.has_done());
        let done = rig.client.next_done();
        assert!(
            matches!(&done, Some(farline_protocol::client::Done::Read(_, Ok(read))) if read.words(0)[0] == 0),
            "{done:?}"
        );
        rig.client_lag_ms = 200;
        assert_eq!(rig.read_at(table, [0], snapshot), Ok(vec![0]));
    });
}
