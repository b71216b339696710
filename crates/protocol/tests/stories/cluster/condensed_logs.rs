//! The log that is kept only for a lost member does not fill, and that member is still a copy (C5).

use super::whole_records::{add_to, assert_only_these_are_left, crash_and_salvage};
use super::*;

const LOG_BYTES: u64 = 8_000;
const RECORDS: u64 = 64;
const CHANGED: [u64; 4] = [3, 40, 41, 63];
/// Their edits would take several times the room that the log has.
const UPDATES: u64 = 100;

fn settings() -> Settings {
    Settings { log_bytes: LOG_BYTES, ..small_steps() }
}

/// Node 3 is silent, and has been taken for lost. The others from 4 on have no room, so no copy begins.
fn lost_for_long(nodes: u16) -> (Rig, Shape) {
    let mut rig = Rig::with_settings(3, settings());
    let table = rig.create(RECORDS);
    rig.add(table);
    (4..=nodes).for_each(|node| rig.start_as(node, |member| member.memory_bytes = 0));
    rig.run_until(2000, |rig| (4..=nodes).all(|node| rig.is_active(node)));
    rig.freeze(3);
    rig.run_until(6000, |rig| rig.cause(3) == Some(Cause::Lost));
    (rig, table)
}

fn update_often(rig: &mut Rig, table: Shape, ids: &[u64]) {
    for _ in 0..UPDATES {
        add_to(rig, table, ids.iter().copied());
        rig.run(10);
    }
}

#[track_caller]
fn assert_counts(rig: &mut Rig, table: Shape, count_of: impl Fn(u64) -> u64) {
    assert_eq!(rig.read_at(table, 0..RECORDS, None), Ok((0..RECORDS).map(count_of).collect()));
}

#[test]
fn updates_go_on_while_their_shards_wait_for_their_turn_to_be_copied() {
    let mut rig = Rig::with_many_shards_and(4, Settings { log_bytes: 200_000, ..small_steps() });
    let table = rig.create(256);
    rig.hold(|message| message.copied_offset().is_some());
    rig.crash(4);
    (0..UPDATES).for_each(|_| rig.add(table));
    assert!(rig.map().short_shards() > 40);
    rig.release();
    rig.run_until_calm();
    rig.crash(1);
    rig.crash(2);
    rig.assert_reads(table, UPDATES);
}

#[test]
fn so_they_do_while_a_member_that_is_being_drained_gets_no_log_and_it_is_still_a_copy() {
    let mut rig = Rig::with_many_shards_and(4, Settings { log_bytes: 200_000, ..small_steps() });
    let table = rig.create(256);
    rig.hold(|message| {
        let is_replay = message.from == 4 && matches!(message.request(), Some(Request::Log(_)));
        is_replay || message.copied_offset().is_some()
    });
    rig.host(4).lag_ms = 150;
    rig.run_until(FAILOVER_MS, |rig| rig.cause(4) == Some(Cause::Late));
    rig.ask(Some(4), &Request::Drain);
    rig.run_until(FAILOVER_MS, |rig| rig.cause(4) == Some(Cause::Draining));
    (0..UPDATES).for_each(|_| rig.add(table));
    assert_eq!(rig.cause(4), Some(Cause::Draining));
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    rig.host(4).lag_ms = 0;
    rig.release();
    rig.assert_reads(table, UPDATES);
}

#[test]
fn a_lost_member_takes_over_from_the_images_of_every_spare_and_vouches_for_no_snapshot() {
    in_each_ring(|pin| {
        let (mut rig, table) = lost_for_long(6);
        update_often(&mut rig, table, &[3, 40]);
        let (former, snapshot) = (rig.witnesses()[2], Some(rig.pin(pin)));
        rig.freeze(former);
        update_often(&mut rig, table, &[40, 41]);
        assert!(rig.activity(1).log_bytes < LOG_BYTES);
        [1, 2].into_iter().for_each(|node| rig.crash(node));
        [3, former].into_iter().for_each(|node| rig.thaw(node));
        assert_counts(&mut rig, table, |id| {
            1 + UPDATES * [3, 40, 40, 41].iter().filter(|&&it| it == id).count() as u64
        });
        assert_eq!(rig.serving(), [3]);
        assert_eq!(rig.read_at(table, [40], snapshot), Err(Failure::SnapshotTooOld));
    });
}

#[test]
fn a_member_that_comes_back_copies_again_and_is_a_copy_all_the_while() {
    for crashes in [false, true] {
        let (mut rig, table) = lost_for_long(5);
        update_often(&mut rig, table, &CHANGED);
        hold_copies_from(&mut rig, table, 48);
        rig.thaw(3);
        rig.run_until(FAILOVER_MS, |rig| rig.is_holding());
        add_to(&mut rig, table, CHANGED);
        if crashes {
            [1, 2].into_iter().for_each(|node| rig.crash(node));
        }
        rig.release();
        rig.run_until(FAILOVER_MS, |rig| rig.serving().contains(&3));
        assert_counts(&mut rig, table, |id| if CHANGED.contains(&id) { UPDATES + 2 } else { 1 });
        assert!(rig.map().losses.is_empty());
    }
}

#[test]
fn a_salvage_keeps_the_newest_image_across_stretches_that_have_been_condensed() {
    let (mut rig, table) = lost_for_long(6);
    update_often(&mut rig, table, &CHANGED);
    let former = rig.witnesses()[2];
    rig.freeze(former);
    update_often(&mut rig, table, &[40]);
    update_often(&mut rig, table, &[3, 41, 63]);
    let spare = rig.witnesses()[2];
    rig.thaw(former);
    [1, 2, 3].into_iter().for_each(|node| rig.crash(node));
    // No member has room to stand in.
    rig.start(7);
    crash_and_salvage(&mut rig, &[], spare);
    assert_only_these_are_left(&mut rig, table, &CHANGED, 2 * UPDATES + 1);
}

#[test]
fn more_images_than_fit_in_a_response_come_in_several() {
    let mut rig = Rig::with_settings(3, Settings { log_bytes: 8 << 20, ..Settings::default() });
    let table = rig.create(20_000);
    rig.start_as(4, |member| member.memory_bytes = 0);
    rig.run_until(2000, |rig| rig.is_active(4));
    rig.freeze(3);
    for _ in 0..20 {
        rig.add(table);
        rig.run(100);
    }
    [1, 2].into_iter().for_each(|node| rig.crash(node));
    rig.thaw(3);
    rig.assert_reads(table, 20);
}

#[test]
fn a_member_that_has_begun_to_take_images_vouches_for_no_earlier_snapshot_though_it_then_replays_the_edits() {
    const MANY: u64 = 20_000;
    in_each_ring(|pin| {
        // The spare's images take over half of this, and the others' edits do not.
        let mut rig = Rig::with_settings(3, Settings { log_bytes: 8 << 20, ..Settings::default() });
        let table = rig.create(MANY);
        rig.start_as(4, |member| member.memory_bytes = 0);
        rig.run_until(2000, |rig| rig.is_active(4));
        rig.freeze(3);
        rig.run_until(6000, |rig| rig.cause(3) == Some(Cause::Lost));
        rig.add(table);
        let snapshot = Some(rig.pin(pin));
        rig.add(table);
        rig.run(1000);

        // It gets only the first of the images before the others are back.
        [1, 2].into_iter().for_each(|node| rig.freeze(node));
        rig.thaw(3);
        rig.run_until(FAILOVER_MS, |rig| rig.activity(3).totals.bytes_replayed > 0);
        rig.hold(|message| {
            message.from == 3 && message.to == 4 && matches!(message.request(), Some(Request::Log(_)))
        });
        [1, 2].into_iter().for_each(|node| rig.thaw(node));
        rig.run(15_000);
        rig.release();
        rig.run_until(15_000, |rig| rig.serving().len() == 3);

        [1, 2].into_iter().for_each(|node| rig.crash(node));
        let read = rig.read_at(table, 0..MANY, snapshot);
        assert!(
            read == Ok(vec![1; MANY as usize]) || read == Err(Failure::SnapshotTooOld),
            "{:?}",
            read.map(|it| it[0])
        );
    });
}
