//! The last snapshot of a table outlasts the replicas on which it was taken, since copies bring its versions along (C7).

use super::*;
use farline_protocol::model::limits::FIRST_TABLE;
use farline_protocol::model::metadata::Pin;
use farline_protocol::wire::layout::CONTROL;
use farline_protocol::wire::message::Command;
use farline_protocol::wire::snapshot::Snapshot;
use farline_verbs::outbox;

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

/// A table of 64 records, which were all 1 at the snapshot that is returned, and are now 2.
fn changed_since_a_pin(rig: &mut Rig, pin: Pin) -> (Shape, Option<Snapshot>) {
    let table = rig.create(64);
    rig.add(table);
    let snapshot = Some(rig.pin(pin));
    rig.add(table);
    (table, snapshot)
}

/// Whether a copy asks for the links of some slots with it. The horizons come last.
fn asks_for_links(message: &Message) -> bool {
    let Body::Verbs(_, words) = &message.body else { return false };
    let regions = Vec::from_iter(outbox::parse(words).flatten().map(|verb| verb.region));
    message.from != rig::CLIENT
        && regions.ends_with(&[CONTROL])
        && regions.iter().any(|it| it.0 >= FIRST_TABLE.0)
}

/// A client that slept through the replacement of all nodes would know none.
fn keep_in_touch(rig: &mut Rig) {
    rig.describe();
}

/// Lengthens the chain of one record in the pinned ring, as the reads of a distant client do.
fn pin_a_slot(rig: &mut Rig, shape: Shape, times: usize) {
    for _ in 0..times {
        rig.command(Command::PinSlots(vec![(shape.table, shape.place(5).offset())]));
    }
}

#[test]
fn the_last_export_moves_with_its_records_however_many_pins_of_their_slots_have_come_since() {
    let mut rig = Rig::with_settings(3, small_steps());
    let (table, export) = changed_since_a_pin(&mut rig, Pin::ALL);
    pin_a_slot(&mut rig, table, 100);
    (1..=3).for_each(|node| replace(&mut rig, node, keep_in_touch));
    assert_eq!(rig.read_at(table, 0..64, export), Ok(vec![1; 64]));
}

/// The way back takes about eight seconds. If the log were kept for so long, it could fill, and updates would wait.
#[test]
fn a_long_way_back_keeps_no_more_log_than_any_copy_and_outlasts_a_new_map() {
    let [short, long] = [300, 4000].map(|pins| {
        let mut rig = Rig::new(3);
        let (table, export) = changed_since_a_pin(&mut rig, Pin::ALL);
        pin_a_slot(&mut rig, table, pins);
        let (began_ms, mut most_bytes) = (rig.now_ms, 0);
        for node in 1..=3 {
            replace(&mut rig, node, |rig| {
                rig.add(table);
                most_bytes = most_bytes.max(rig.activity(3).log_bytes);
                if rig.now_ms > began_ms + 1000 && !rig.hosts.contains_key(&9) {
                    rig.start(9);
                }
            });
        }
        assert_eq!(rig.read_at(table, 0..64, export), Ok(vec![1; 64]));
        most_bytes
    });
    assert!(long < 2 * short, "the log has grown to {long} bytes, against {short}");
}

#[test]
fn the_last_snapshot_moves_with_its_records_though_another_table_is_dropped_meanwhile() {
    in_each_ring(|pin| {
        let mut rig = Rig::new(3);
        let others = [(); 3].map(|()| rig.create(8));
        let (table, snapshot) = changed_since_a_pin(&mut rig, pin);
        others.into_iter().for_each(|other| rig.add(other));
        for (node, other) in (1..=3).zip(others) {
            // The slots have come, and the versions have not.
            rig.hold(asks_for_links);
            let mut other = Some(other);
            replace(&mut rig, node, |rig| {
                if let Some(other) = other.take_if(|_| rig.is_holding()) {
                    rig.command(Command::Drop(other.table));
                    rig.run(50);
                    rig.release();
                }
            });
            assert!(other.is_none(), "no version was carried");
        }
        assert_eq!(rig.read_at(table, 0..64, snapshot), Ok(vec![1; 64]));
    });
}

#[test]
fn the_last_snapshot_moves_with_its_records_though_links_are_reset_for_a_while() {
    in_each_ring(|pin| {
        let mut rig = Rig::new(3);
        let (table, snapshot) = changed_since_a_pin(&mut rig, pin);
        for node in 1..=3 {
            let mut resets = 0;
            rig.hold(asks_for_links);
            replace(&mut rig, node, |rig| {
                resets += u32::from(rig.is_holding());
                if resets < 20 {
                    rig.reset(asks_for_links)
                } else {
                    rig.release()
                }
                keep_in_touch(rig);
            });
        }
        assert_eq!(rig.read_at(table, 0..64, snapshot), Ok(vec![1; 64]));
    });
}

/// A rebuild has no time for older versions. So reads, and later copies, must look past the newest replica.
#[test]
fn a_snapshot_that_has_moved_outlasts_a_rebuild_and_further_moves() {
    in_each_ring(|pin| {
        let mut rig = Rig::with_settings(3, small_steps());
        let (table, snapshot) = changed_since_a_pin(&mut rig, pin);
        (1..=3).for_each(|node| replace(&mut rig, node, keep_in_touch));
        rig.crash(4);
        rig.start(7);
        rig.run_until(20_000, |rig| rig.serving().contains(&7));
        // This one's chain on the rebuilt replica ends only after some steps.
        pin_a_slot(&mut rig, table, 3);
        assert_eq!(rig.read_at(table, 0..64, snapshot), Ok(vec![1; 64]));
        (5..=7).for_each(|node| replace(&mut rig, node, keep_in_touch));
        assert_eq!(rig.read_at(table, 0..64, snapshot), Ok(vec![1; 64]));
    });
}
