//! A log keeps to its stated room under load, beside a bad disk and on a member that trails (P3 and P8).

use super::*;

/// Three nodes with many shards, a table that fills those, and the room that is stated for it.
fn filled(piece_bytes: u64) -> (Story, Shape, usize) {
    let sizes =
        Sizes { piece_bytes, frame_bytes: 2000, file_bytes: 8000, renewal_bytes_min: 0, ..Sizes::default() };
    let mut story =
        Story::on(Rig::with_many_shards_and(3, Settings { redo: Some(sizes), ..Settings::default() }));
    let table = story.rig.create(128 * story.rig.map().shards.len() as u64);
    let cut = story.add(table, 0..table.record_count);
    story.await_that(30_000, |story| story.durable() >= cut);
    let room_bytes = sizes.disk_bytes_for(story.rig.activity(1).table_bytes) as usize;
    (story, table, room_bytes)
}

/// That logs about a tenth of the tables.
fn change_all(story: &mut Story, table: Shape) -> CutNumber {
    let cut = story.add(table, 0..table.record_count);
    story.run(400);
    cut
}

/// The cut of node 1's receipt.
fn named_cut(story: &mut Story) -> CutNumber {
    redo::Label::read(story.disk(1)).unwrap().receipt.and_then(|it| it.claim.cut).expect("it has one")
}

/// A piece in each turn would copy less than the log takes.
#[test]
fn bases_keep_up_with_a_log_that_outpaces_their_pieces() {
    let sizes = Sizes {
        piece_bytes: 128,
        frame_bytes: 2000,
        file_bytes: 8000,
        renewal_bytes_min: 0,
        ..Sizes::default()
    };
    let mut story =
        Story::on(Rig::with_many_shards_and(3, Settings { redo: Some(sizes), ..Settings::default() }));
    let table = story.rig.create(40_000);
    for round in 0..70 {
        change_all(&mut story, table);
        let room_bytes = sizes.disk_bytes_for(story.rig.activity(1).table_bytes) as usize;
        assert!(story.disk(1).log_bytes() <= room_bytes, "in round {round}");
    }
    story.assert_true(1);
}

#[test]
fn a_disk_that_was_full_fills_no_other_and_durable_rises_again_while_the_load_goes_on() {
    // The chains that get stuck are of different ages.
    for rounds_before in [5, 12, 21] {
        let (mut story, table, room_bytes) = filled(2048);
        (1..=3).for_each(|node| story.disk(node).room_bytes = Some(room_bytes));
        (0..rounds_before).for_each(|_| _ = change_all(&mut story, table));
        story.disk(3).is_full = true;
        change_all(&mut story, table);
        story.run(1000);
        let (stuck, named) = (story.durable(), named_cut(&mut story));
        for round in 0..40 {
            change_all(&mut story, table);
            assert_eq!(story.trouble(1), None, "in round {round} after {rounds_before}");
        }
        assert_eq!((story.durable(), named_cut(&mut story)), (stuck, named));
        let shards = Vec::from_iter(story.rig.map().shard_ids().chain([CATALOG]));
        assert!(shards.into_iter().all(|shard| story.reaches(1, shard).iter().any(|it| it.has(named))));
        story.assert_true(1);
        story.disk(3).is_full = false;
        let cuts = Vec::from_iter((0..12).map(|_| change_all(&mut story, table)));
        assert!(story.durable() >= cuts[9]);
        (1..=3).for_each(|node| story.assert_true(node));
    }
}

/// Node 3 runs only half of the time.
fn stutter(story: &mut Story) -> CutNumber {
    story.rig.freeze(3);
    story.run(200);
    let cut = story.update(20);
    story.rig.thaw(3);
    story.run(200);
    cut
}

#[test]
fn a_member_that_trails_begins_and_renews_its_chains() {
    let mut story = Story::new(4, Sizes { renewal_bytes_min: 0, ..sizes() });
    story.rig.freeze(3);
    story.rig.run_until(1000, |rig| !rig.is_active(3));
    stutter(&mut story);
    story.disk(3).fails_a_sync = true;
    let (mut cuts, mut firsts) = (Vec::new(), Vec::new());
    for round in 0..40 {
        cuts.push(stutter(&mut story));
        assert!(!story.rig.is_active(3), "it must trail in round {round}");
        let reaches = story.reaches(3, SHARD);
        // A request that a pause has held up is followed by a rest, so it may replay nothing in one round.
        assert!(
            round < 8 || reaches.iter().any(|it| it.last >= cuts[round - 1]),
            "{reaches:?} in round {round}"
        );
        firsts.extend(reaches.last().map(|it| it.first));
    }
    assert!(firsts.last() > firsts.get(8), "{firsts:?}");
    story.assert_true(3);
}

#[test]
fn a_member_that_has_replayed_half_a_cut_puts_none_of_that_in_a_base() {
    let sizes = Sizes { piece_bytes: 64 << 10, ..Sizes::default() };
    let mut story = Story::on(Rig::with_settings(4, Settings { redo: Some(sizes), ..Settings::default() }));
    story.disk(3).fails_a_sync = true;
    let table = story.rig.create(60_000);
    story.run(200);
    story.rig.freeze(3);
    story.rig.run_until(1000, |rig| !rig.is_active(3));
    let cut = (0..2).map(|_| story.add(table, 0..60_000)).last().unwrap();
    story.run(1000);
    story.rig.hold(|message| {
        matches!(message.request(), Some(Request::Log(log)) if log.cursors.iter().any(|it| it.chunks > 0))
    });
    story.rig.thaw(3);
    story.run(150);
    assert!(story.rig.is_holding() && !story.rig.is_active(3));
    story.rig.release();
    story.rig.run_until_calm();
    story.run(500);
    assert!(story.reaches(3, SHARD).iter().any(|it| it.last >= cut));
    story.assert_true(3);
}

#[test]
fn a_disk_that_is_writing_the_base_of_a_new_replica_is_not_called_troubled() {
    let mut story = Story::new(4, Sizes { piece_bytes: 128, queue_bytes: 1 << 20, ..sizes() });
    story.rig.create(20_000);
    story.rig.crash(3);
    story.await_that(10_000, |story| story.rig.serving().contains(&4));
    story.update(1);
    story.run(6000);
    assert!(story.standing().holdup.is_some());
    assert!(story.troubles().iter().all(|&(node, _)| node == 3), "{:?}", story.troubles());
}
