//! A post that was confirmed, and is missing, torn or overwritten when its cut comes (R4).

use super::writers::verbs;
use super::*;
use farline_protocol::model::ids::{BatchNumber, WriterId};
use farline_protocol::wire::layout::{self, CONTROL, INBOXES, control};
use farline_verbs::Region;
use farline_verbs::outbox::Action;
use rig::CLIENT;
use std::sync::Arc;

/// So many that a post goes beyond its cell.
const RECORDS: u64 = 100;
const BATCH: (WriterId, BatchNumber) = (WriterId(1), BatchNumber(2));

stories! {
    R4: a_member_whose_post_is_missing_applies_nothing_and_is_rebuilt,
    R4: a_member_whose_post_is_torn_applies_nothing_and_is_rebuilt,
    R4: a_member_whose_post_is_overwritten_applies_nothing_and_is_rebuilt,
    R4: a_post_that_lands_after_its_cut_has_come_is_applied,
    R4: a_member_that_learns_of_the_cut_from_the_next_map_does_not_pass_over_its_post,
    R4: a_member_that_the_next_map_keeps_active_without_its_post_is_set_aside_after_all,
    R4: a_batch_whose_post_the_sequencer_lacks_is_made_again,
    R4: a_batch_whose_recipients_are_overwritten_waits_for_the_next_ready_line,
}

/// Every record is 1, and a batch that adds to them all has been confirmed by all its holders. Its ready line waits.
fn posted(nodes: u16) -> (Rig, Shape) {
    let mut rig = Rig::new(nodes);
    let table = rig.create(RECORDS);
    rig.add(table);
    rig.hold(|message| {
        let writes_line = |verb: farline_verbs::outbox::Verb| {
            matches!(verb.action, Action::Write { .. }) && verb.region == CONTROL
        };
        message.from == CLIENT && verbs(message).any(writes_line)
    });
    rig.begin_adding(table, 0..RECORDS);
    rig.run(20);
    assert!((1..=3).all(|node| inboxes(&rig, node).read_line(cell())[1] == BATCH.1.0));
    (rig, table)
}

fn inboxes(rig: &Rig, node: u16) -> Arc<Region> {
    Arc::clone(rig.hosts[&node].memory.registry().region(INBOXES).unwrap())
}

fn cell() -> u64 {
    layout::Row::Usual.cell_offset(BATCH.0, BATCH.1)
}

/// A line in the middle of its entries.
fn middle() -> u64 {
    layout::Row::Usual.batch_offset(BATCH.0, BATCH.1) + 128
}

fn lose(inboxes: &Region) {
    inboxes.write(cell(), &[0; 8]);
}

/// Node 3 must keep the state before the cut until it has been given the one after.
fn require_rebuilding(mut rig: Rig, table: Shape) {
    rig.run_until(20_000, |rig| {
        let is_read =
            rig.hosts[&3].memory.registry().admits(rig.map().reader_key()) && rig.serving().contains(&3);
        let is_new_epoch = rig.maps.len() > 1;
        assert!(!(is_read && is_new_epoch) || rig.count_on(3, table) == Some(2), "it serves a stale record");
        rig.ever_trailed() == [3] && rig.is_active(3)
    });
    rig.run_until_calm();
    assert!(rig.serving().into_iter().all(|node| rig.count_on(node, table) == Some(2)));
    rig.add(table);
    rig.assert_reads(table, 3);
}

fn damage_on_node_3(damage: impl Fn(&Region)) {
    for nodes in [4, 5] {
        let (mut rig, table) = posted(nodes);
        damage(&inboxes(&rig, 3));
        rig.release();
        rig.run(50);
        assert_eq!([1, 2, 3].map(|node| rig.count_on(node, table)), [Some(2), Some(2), Some(1)]);
        assert!(rig.client.next_done().is_none(), "the cut has closed");
        let began_ms = rig.now_ms;
        rig.await_commit();
        rig.assert_reads(table, 2);
        assert!(rig.now_ms < began_ms + FAILOVER_MS);
        require_rebuilding(rig, table);
    }
}

fn a_member_whose_post_is_missing_applies_nothing_and_is_rebuilt() {
    damage_on_node_3(lose);
}

fn a_member_whose_post_is_torn_applies_nothing_and_is_rebuilt() {
    damage_on_node_3(|inboxes| inboxes.write(middle(), &[0; 8]));
}

/// A later batch's entries land before its heading does.
fn a_member_whose_post_is_overwritten_applies_nothing_and_is_rebuilt() {
    damage_on_node_3(|inboxes| inboxes.write(middle(), &inboxes.read_line(middle() + 64)));
}

fn a_post_that_lands_after_its_cut_has_come_is_applied() {
    let (mut rig, table) = posted(5);
    let heading = inboxes(&rig, 3).read_line(cell());
    lose(&inboxes(&rig, 3));
    rig.release();
    rig.run(30);
    inboxes(&rig, 3).write(cell(), &heading);
    rig.await_commit();
    assert_eq!((rig.count_on(3, table), rig.maps.len()), (Some(2), 1));
}

fn a_member_that_learns_of_the_cut_from_the_next_map_does_not_pass_over_its_post() {
    let (mut rig, table) = posted(5);
    lose(&inboxes(&rig, 3));
    rig.freeze(3);
    rig.release();
    rig.run_until(FAILOVER_MS, |rig| rig.cause(3).is_some());
    rig.await_commit();
    rig.break_links(3);
    rig.thaw(3);
    require_rebuilding(rig, table);
}

/// The epoch ends for another reason, before anybody has found it late.
fn a_member_that_the_next_map_keeps_active_without_its_post_is_set_aside_after_all() {
    let (mut rig, table) = posted(5);
    lose(&inboxes(&rig, 3));
    rig.release();
    rig.send_stray(5, Request::Drain);
    rig.run_until(FAILOVER_MS, |rig| rig.maps.len() > 1);
    assert!(rig.serving().contains(&3));
    let began_ms = rig.now_ms;
    rig.await_commit();
    rig.assert_reads(table, 2);
    assert!(rig.now_ms < began_ms + FAILOVER_MS && rig.ever_trailed().contains(&3));
    rig.run_until(20_000, |rig| {
        rig.is_active(3) && rig.map().short_shards() == 0 && !rig.map().is_rebuilding()
    });
    assert!(rig.serving().into_iter().all(|node| rig.count_on(node, table) == Some(2)));
}

fn a_batch_whose_post_the_sequencer_lacks_is_made_again() {
    let (mut rig, table) = posted(5);
    lose(&inboxes(&rig, 1));
    rig.release();
    rig.await_commit();
    assert_eq!(([1, 2, 3].map(|node| rig.count_on(node, table)), rig.maps.len()), ([Some(2); 3], 1));
}

/// A ready line that has made a detour may land long after it was sent, with the recipients of its own batches.
fn a_batch_whose_recipients_are_overwritten_waits_for_the_next_ready_line() {
    let (mut rig, table) = posted(5);
    let control = Arc::clone(rig.hosts[&1].memory.registry().region(CONTROL).unwrap());
    let [earlier, own] = [1, 2].map(|batch| control::recipients(BATCH.0, BatchNumber(batch), 2));
    rig.host(1).is_stuck = true;
    rig.release();
    rig.run_until(10, |_| control.load(own) != 0);
    control.write(own, &[control.load(earlier), control.load(earlier + 8)]);
    rig.hold(|message| message.from == CLIENT);
    rig.host(1).is_stuck = false;
    rig.run(20);
    assert_eq!([1, 2, 3].map(|node| rig.count_on(node, table)), [Some(1); 3]);
    rig.release();
    rig.await_commit();
    assert_eq!(([1, 2, 3].map(|node| rig.count_on(node, table)), rig.maps.len()), ([Some(2); 3], 1));
}
