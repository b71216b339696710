//! What ends a chain (P4). None of it makes an update wait, and no disk reaches a cut that it cannot bring back.

use super::*;
use std::time::Duration;

impl Story {
    /// Node 3 reaches a new update, but not that of the cut which it has `missed`.
    #[track_caller]
    fn assert_whole_again(&mut self, missed: CutNumber) {
        self.update(3);
        self.run(1500);
        let last = self.update(3);
        self.run(200);
        assert_eq!((self.has(3, missed), self.has(3, last), self.trouble(3)), (false, true, None));
        self.assert_true(3);
    }

    /// The disk of node 3 after several syncs, and what it reaches.
    fn written() -> (Story, Disk, Vec<Reach>) {
        let mut story = Story::new(3, Sizes { file_bytes: 1000, ..sizes() });
        for _ in 0..8 {
            story.update(2);
            story.run(100);
        }
        let mut disk = story.disk(3).after_power_cut();
        let reaches = story.assert_sound(&mut disk);
        assert!(disk.log_files().len() >= 3 && reaches.len() == 2);
        (story, disk, reaches)
    }
}

#[test]
fn a_disk_that_hangs_for_a_while_is_named_after_five_seconds_and_then_catches_up() {
    let mut story = Story::new(3, sizes());
    story.hung.push(3);
    let cut = story.update(5);
    story.run(4800);
    assert_eq!((story.has(3, cut), story.trouble(3)), (false, None));
    story.run(400);
    assert_eq!(story.trouble(3).as_deref(), Some("it is 5 s behind"));
    story.hung.clear();
    story.run(10);
    assert_eq!((story.has(3, cut), story.reaches(3, SHARD).len(), story.trouble(3)), (true, 1, None));
    story.assert_true(3);
}

#[test]
fn a_full_queue_ends_the_chain_and_no_update_waits_for_it() {
    let mut story = Story::new(3, sizes());
    let (before, started_ms) = (story.disk(3).log_bytes(), story.rig.now_ms);
    story.update(50);
    let usual_ms = story.rig.now_ms - started_ms;
    story.hung.push(3);
    let (started_ms, missed) = (story.rig.now_ms, story.update(500));
    assert!(story.rig.now_ms - started_ms <= 11 * usual_ms);
    story.hung.clear();
    story.run(1);
    assert!(story.trouble(3).unwrap().contains("not kept up"));
    assert!(story.disk(3).log_bytes() < before + 50 * 150 + sizes().queue_bytes);
    story.assert_true(3);
    story.assert_whole_again(missed);
}

#[test]
fn a_full_disk_ends_the_chain_and_the_tries_that_fail_leave_no_files() {
    let mut story = Story::new(3, sizes());
    let (kept, files) = (story.reaches(3, SHARD), story.disk(3).log_files());
    story.disk(3).is_full = true;
    let missed = story.update(5);
    story.run(200);
    for _ in 0..50 {
        story.run(100);
        assert!(story.trouble(3).unwrap().contains("cannot be written: no storage space"));
        assert_eq!((story.reaches(3, SHARD), story.disk(3).log_files()), (kept.clone(), files.clone()));
    }
    story.assert_true(3);
    story.disk(3).is_full = false;
    story.assert_whole_again(missed);
}

#[test]
fn a_parcel_that_was_on_its_way_when_a_write_failed_is_not_written() {
    let mut story = Story::new(3, sizes());
    let mut parcels = Vec::new();
    for _ in 0..2 {
        story.add(story.table, 0..RECORDS);
        story.rig.run(100);
        parcels.push(Vec::from_iter(std::iter::from_fn(|| story.feed(3).next_parcel())));
    }
    let (now, files) = (story.rig.now(), story.disk(3).log_files());
    let (writer, disk) = (story.writers.get_mut(&3).unwrap(), story.disks.get_mut(&3).unwrap());
    for (parcels, is_full) in parcels.into_iter().zip([true, false]) {
        disk.is_full = is_full;
        let before = disk.log_bytes();
        parcels.into_iter().for_each(|parcel| writer.take(parcel));
        writer.step(now, disk);
        assert!(is_full || disk.log_bytes() <= before && disk.log_files() == files);
    }
}

#[test]
fn nothing_counts_behind_a_sync_that_has_failed_though_the_next_would_succeed() {
    let mut story = Story::new(3, Sizes { file_bytes: u64::MAX, ..sizes() });
    story.disk(3).fails_a_sync = true;
    let missed = story.update(5);
    while story.disk(3).fails_a_sync {
        story.run(1);
    }
    story.update(5);
    story.run(300);
    assert!(story.trouble(3).unwrap().contains("the device has failed"));
    story.assert_true(3);
    story.assert_whole_again(missed);
}

/// Node 3 has been silent for so long that the chunks of the cut which is returned have been condensed.
fn condensed() -> (Story, CutNumber) {
    let mut story =
        Story::on(Rig::with_settings(3, Settings { log_bytes: 8000, redo: Some(sizes()), ..small_steps() }));
    story.rig.start_as(4, |member| member.memory_bytes = 0);
    story.await_that(2000, |story| story.rig.is_active(4));
    story.rig.freeze(3);
    story.rig.run_until(6000, |rig| rig.cause(3) == Some(Cause::Lost));
    let mut missed = CutNumber(0);
    for round in 0..100 {
        let cut = story.add(story.table, [3, 40].into_iter());
        missed = if round == 10 { cut } else { missed };
        story.run(10);
    }
    (story, missed)
}

#[test]
fn a_replica_that_is_copied_again_ends_its_chain() {
    let (mut story, missed) = condensed();
    story.rig.thaw(3);
    story.run(FAILOVER_MS);
    assert!(story.rig.serving().contains(&3) && story.rig.activity(3).totals.bytes_copied > 0);
    story.assert_whole_again(missed);
}

#[test]
fn images_in_the_place_of_chunks_end_the_chain() {
    let (mut story, missed) = condensed();
    [1, 2].into_iter().for_each(|node| story.rig.crash(node));
    story.rig.thaw(3);
    story.run(2 * FAILOVER_MS);
    assert_eq!(story.rig.serving(), [3]);
    [5, 6].into_iter().for_each(|node| story.rig.start(node));
    story.run(FAILOVER_MS);
    story.assert_true(3);
    story.assert_whole_again(missed);
}

#[test]
fn wherever_a_byte_is_damaged_the_chains_end_before_it() {
    let (story, disk, whole) = Story::written();
    let names = disk.log_files();
    for (name, offset) in
        names.iter().flat_map(|name| (0..disk.files[name].len()).step_by(7).map(move |it| (name, it)))
    {
        let mut damaged = disk.clone();
        damaged.file(name).unwrap()[offset] ^= 1 << (offset % 8);
        assert_ne!(story.assert_sound(&mut damaged), whole, "{name} at {offset}");
        let is_named = redo::survey(&mut damaged).unwrap().damage().iter().any(|it| it.contains(name));
        assert!(is_named || Some(name) == names.last(), "{name} at {offset}");
    }
}

#[test]
fn so_they_do_wherever_a_file_is_cut_short_and_a_torn_tail_is_no_damage() {
    let (story, disk, whole) = Story::written();
    let names = disk.log_files();
    for (name, length) in names.iter().flat_map(|name| (0..disk.files[name].len()).map(move |it| (name, it)))
    {
        let mut torn = disk.clone();
        torn.file(name).unwrap().truncate(length);
        let survey = redo::survey(&mut torn).unwrap();
        assert_ne!(survey.reaches(story.origin()), whole, "{name} at {length}");
        assert!(Some(name) != names.last() || survey.damage().is_empty());
        if length % 50 == 0 {
            story.assert_sound(&mut torn);
        }
    }
}

#[test]
fn a_file_that_is_missing_or_is_another_disks_ends_them_too() {
    let (mut story, disk, whole) = Story::written();
    for name in disk.log_files() {
        for other in [None, story.disk(2).files.get(&name).cloned()] {
            let mut mixed = disk.clone();
            mixed.files.remove(&name);
            mixed.files.extend(other.map(|bytes| (name.clone(), bytes)));
            assert_ne!(story.assert_sound(&mut mixed), whole, "{name}");
        }
    }
}

#[test]
fn rereading_finds_damage_and_the_node_writes_new_bases() {
    let mut story = Story::new(3, Sizes { reread_interval: Duration::from_secs(3), ..sizes() });
    let missed = story.update(30);
    story.run(200);
    let name = story.disk(3).log_files().remove(0);
    story.disk(3).file(&name).unwrap()[200] ^= 1;
    story.run(1000);
    assert_eq!((story.has(3, missed), story.trouble(3)), (true, None));
    story.run(1500);
    assert!(story.trouble(3).unwrap().starts_with(&format!("the file {name} is damaged")));
    story.assert_true(3);
    story.run(1500);
    story.update(1);
    story.assert_whole_again(missed);
}

#[test]
fn a_file_of_a_later_format_is_named_and_left_alone() {
    let mut rig = Rig::with_settings(3, Settings { redo: Some(sizes()), ..small_steps() });
    let (table, name, bytes) = (rig.create(RECORDS), "0000000007.redo", b"farline redo 2\nmore".to_vec());
    let (disks, writers, hung, additions) = Default::default();
    let mut story = Story { rig, table, disks, writers, hung, additions, updates: 0 };
    story.disk(3).files.insert(name.into(), bytes.clone());
    let cut = story.update(3);
    story.run(2000);
    assert_eq!(
        story.trouble(3),
        Some(format!("the file {name} is in format 2, and this build reads format 1"))
    );
    assert!(story.disk(3).files[name] == bytes && story.has(3, cut));
}

#[test]
fn one_whose_format_has_only_been_damaged_does_not_pass_for_that() {
    let (_, mut disk, _) = Story::written();
    let name = disk.log_files().remove(1);
    disk.file(&name).unwrap()["farline redo ".len()] = b'3';
    let damage = redo::survey(&mut disk).unwrap().damage();
    assert_eq!(damage, [format!("the file {name} is damaged or cut short at byte 0")]);
}
