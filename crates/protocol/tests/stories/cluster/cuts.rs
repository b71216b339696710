//! What becomes of the cut that is open when an epoch ends (C2).

use super::*;

/// Whether it asks one of these nodes to store a cut with batches.
fn stores_batches(message: &Message, nodes: &[u16]) -> bool {
    matches!(message.request(), Some(Request::Store(store)) if !store.cut.advances.is_empty())
        && nodes.contains(&message.to)
}

#[test]
fn a_member_that_missed_its_epochs_last_cut_finds_it_in_its_inbox_two_maps_later() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.hold(|message| stores_batches(message, &[3]));
    rig.begin_adding(table, 0..4);
    rig.run_until(100, |rig| rig.is_holding());
    rig.freeze(3);
    rig.await_commit();
    assert_eq!((rig.cause(3), rig.count_on(3, table)), (Some(Cause::Late), Some(0)));

    // No log has that cut, since the shard had no follower then. And it misses the map that names the cut first.
    rig.add(table);
    rig.start(6);
    rig.run_until(2000, |rig| rig.is_active(6));
    rig.run(10);
    rig.break_links(3);
    rig.thaw(3);
    rig.run_until_calm();
    assert_eq!((rig.serving(), rig.count_on(3, table)), (vec![1, 2, 3], Some(2)));
    assert_eq!(rig.activity(3).totals.bytes_copied, 0);
}

#[test]
fn a_cut_that_was_stored_but_lost_is_never_applied() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.hold(|message| stores_batches(message, &[2, 4, 5]));
    rig.begin_adding(table, 0..4);
    rig.run_until(100, |rig| rig.is_holding());
    rig.run(20);
    let lost = rig.host(3).node.latest_cut().expect("it is a member");
    assert_eq!([1, 2, 3].map(|node| rig.count_on(node, table)), [Some(0); 3]);

    // Only the two nodes that go have it. The writer learns that its update has not happened, and sends it again.
    rig.freeze(3);
    rig.crash(1);
    rig.release();
    rig.await_commit();
    assert_eq!(rig.maps[1].1.began.next(), lost);
    rig.thaw(3);
    rig.run_until_calm();
    assert!(rig.serving().contains(&3) && rig.activity(3).totals.bytes_copied == 0);
    assert_eq!(rig.count_on(3, table), Some(1));
    rig.assert_reads(table, 1);
}

#[test]
fn a_cut_that_one_member_has_applied_outlasts_that_member_and_the_sequencer() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.hold(|message| {
        matches!(message.request(), Some(Request::Apply(apply)) if !apply.cut.advances.is_empty())
            && message.to != 2
    });
    rig.begin_adding(table, 0..4);
    rig.run_until(100, |rig| rig.count_on(2, table) == Some(1));
    let applied = rig.host(2).node.latest_cut();
    assert_eq!(rig.count_on(3, table), Some(0));
    rig.crash(1);
    rig.crash(2);
    rig.release();
    rig.await_commit();
    assert_eq!(Some(rig.maps[1].1.began), applied);
    rig.assert_reads(table, 1);
}
