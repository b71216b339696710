//! What is written (P2), and how bases begin and renew the chains (P3).

use super::*;
use crate::cluster::whole_records::crash_and_salvage;
use farline_protocol::model::metadata::Pin;
use farline_protocol::wire::message::Command;
use std::cell::Cell;

#[test]
fn an_update_is_on_the_disks_of_its_three_replicas_a_tenth_of_a_second_later_and_on_no_other() {
    let mut story = Story::new(4, sizes());
    for _ in 0..5 {
        let cut = story.update(3);
        (1..=4).for_each(|node| story.assert_true(node));
        story.run(110);
        assert_eq!([1, 2, 3, 4].map(|node| story.has(node, cut)), [true, true, true, false]);
        assert!((1..=4).all(|node| story.reaches(node, CATALOG).iter().any(|reach| reach.has(cut))));
    }
}

#[test]
fn a_shard_that_an_update_leaves_alone_reaches_its_cut_too_and_an_idle_cluster_writes_nothing() {
    let mut story =
        Story::on(Rig::with_many_shards_and(5, Settings { redo: Some(sizes()), ..small_steps() }));
    let cut = story.add(story.table, 0..1);
    story.run(1000);
    let map = story.rig.map().clone();
    for shard in map.shard_ids() {
        let copies = (1..=5).filter(|&node| story.reaches(node, shard).iter().any(|it| it.has(cut))).count();
        assert_eq!(copies, 3, "shard {shard}");
    }
    let before = story.disk(1).log_bytes();
    for _ in 0..10 {
        story.rig.command(Command::Pin(Pin::ALL));
        story.run(200);
    }
    assert!(story.rig.host(1).node.latest_cut() >= Some(CutNumber(cut.0 + 10)));
    assert_eq!(story.disk(1).log_bytes(), before);
}

#[test]
fn a_member_that_trails_writes_what_it_replays_and_its_chain_stays_whole() {
    let mut story = Story::new(4, sizes());
    let before = story.reaches(3, SHARD)[0];
    story.rig.freeze(3);
    story.rig.run_until(1000, |rig| !rig.is_active(3));
    story.update(20);
    story.rig.thaw(3);
    story.rig.run_until_calm();
    let last = story.update(3);
    story.run(200);
    assert!(matches!(story.reaches(3, SHARD)[..], [reach] if reach.first == before.first && reach.has(last)));
    story.assert_true(3);
    assert_eq!(story.reaches(4, SHARD), [], "a spare has no records to begin a chain with");
}

#[test]
fn a_chunk_that_a_follower_is_sent_twice_counts_once() {
    let mut story =
        Story::on(Rig::with_settings(4, Settings { redo: Some(Sizes::default()), ..Settings::default() }));
    let table = story.rig.create(60_000);
    story.rig.freeze(3);
    story.rig.run_until(1000, |rig| !rig.is_active(3));
    let cut = (0..2).map(|_| story.add(table, 0..60_000)).last().unwrap();
    // A member that trails is given only the cuts that are known to have settled, and it takes both to fill a response.
    story.run(100);
    // The first member that is asked to go on within a cut never does.
    let first = Cell::new(None);
    story.rig.hold(move |message| {
        let goes_on = matches!(message.request(), Some(Request::Log(log)) if log.cursors.iter().any(|it| it.chunks > 0));
        first.update(|first| first.or(goes_on.then_some(message.to)));
        goes_on && first.get() == Some(message.to)
    });
    story.rig.thaw(3);
    story.rig.run_until_calm();
    story.run(200);
    assert!(story.rig.is_holding() && story.has(3, cut) && story.reaches(3, SHARD).len() == 1);
    story.assert_true(3);
}

#[test]
fn a_new_replica_writes_its_base_amid_updates_and_reaches_only_the_cuts_from_its_end_on() {
    // The base must outlast the update that waits for the new map.
    let mut story = Story::new(4, Sizes { piece_bytes: 128, ..sizes() });
    story.rig.crash(3);
    while !story.rig.serving().contains(&4) {
        assert_eq!(story.reaches(4, SHARD), []);
        story.update(1);
    }
    let began = story.update(1);
    let last = story.update(30);
    story.run(200);
    let [reach] = story.reaches(4, SHARD)[..] else { panic!("it has no one chain") };
    assert!(began < reach.first && reach.first < last && reach.has(last), "{began} {reach:?} {last}");
    story.assert_true(4);
}

#[test]
fn the_tables_come_back_as_they_were_after_each_cut_also_where_they_change_during_a_base() {
    let mut story = Story::new(3, Sizes { piece_bytes: 128, ..sizes() });
    let (first, mut states) = (story.table, Vec::new());
    let (dropped, grown) = (story.rig.create(400), story.rig.create(10));
    [dropped, grown].into_iter().for_each(|table| _ = story.add(table, 0..10));
    story.disk(3).fails_a_sync = true;
    story.run(500);
    let files = story.disk(3).log_files();
    while story.disk(3).log_files().last() <= files.last() {
        story.run(1);
    }
    let commands = [
        Command::Grow(grown.table, 500),
        Command::Drop(dropped.table),
        Command::Rename(first.table, "new".into()),
    ];
    for command in commands {
        story.rig.command(command);
        let cut = story.add(grown.grown_to(500), (0..500).step_by(3));
        states.push((cut, story.rig.describe().tables));
    }
    story.run(1000);
    let last = story.update(1);
    story.run(200);
    for (cut, tables) in states {
        assert_eq!(Vec::from_iter(story.catalog(cut).unwrap().tables.into_values()), tables);
        assert_eq!([1, 3].map(|node| story.has(node, cut)), [true, false], "node 3 is still at its base");
    }
    assert!(story.has(3, last));
    [1, 3].into_iter().for_each(|node| story.assert_true(node));
}

#[test]
fn a_salvage_begins_new_chains_which_have_its_losses_and_the_records_that_it_has_rescued() {
    let mut story = Story::new(6, Sizes { file_bytes: u64::MAX, ..sizes() });
    story.rig.hold(|message| message.copied_offset().is_some());
    story.rig.crash(3);
    story.rig.run_until(2000, |rig| !rig.is_active(3));
    story.add(story.table, [3, 40].into_iter());
    story.run(200);
    let spare = story.rig.witnesses()[2];
    crash_and_salvage(&mut story.rig, &[1, 2], spare);
    story.run(3000);
    let cut = story.add(story.table, [40].into_iter());
    story.run(200);
    let catalog = story.catalog(cut).unwrap();
    assert_eq!(catalog.facts.losses, story.rig.map().losses);
    assert_eq!(
        Vec::from_iter(catalog.rescued.all()),
        [3, 40].map(|id| (story.table.table, story.table.place(id).offset()))
    );
    assert!(story.has(spare, cut));
    assert!(
        (4..=6).all(|node| story.disk(node).log_files().last().unwrap() == "0000000002.redo"),
        "each begins a new run"
    );
    story.assert_true(spare);
}

#[test]
fn a_base_is_renewed_when_the_log_is_twice_the_tables_so_that_the_files_stay_small() {
    let mut story = Story::new(3, Sizes { renewal_bytes_min: 0, ..sizes() });
    let (table_bytes, start) = (story.table.shard_bytes() as usize, story.reaches(1, SHARD)[0].first);
    let (mut most, mut first_deletion) = (0, None);
    for _ in 0..200 {
        story.update(5);
        story.run(150);
        most = most.max(story.disk(1).log_bytes());
        if story.reaches(1, SHARD)[0].first > start {
            first_deletion.get_or_insert(most);
        }
    }
    assert!(first_deletion > Some(2 * table_bytes), "{first_deletion:?}");
    assert!(most < 5 * table_bytes, "{most} bytes for tables of {table_bytes}");
    assert_eq!(story.reaches(1, SHARD).len(), 1);
    story.assert_true(1);
}

#[test]
fn a_renewal_rests_with_the_updates_but_keeps_no_new_replica_from_its_base() {
    let sizes = Sizes { piece_bytes: 2048, renewal_bytes_min: 0, ..Sizes::default() };
    let mut story =
        Story::on(Rig::with_many_shards_and(4, Settings { redo: Some(sizes), ..Settings::default() }));
    let table = story.rig.create(128 * story.rig.map().shards.len() as u64);
    // That is just over twice the tables.
    let cut = (0..22).map(|_| story.add(table, 0..table.record_count)).last().unwrap();
    story.run(1000);
    let bytes = story.disk(1).log_bytes();
    story.run(1000);
    let table_bytes = story.rig.activity(1).table_bytes as usize;
    assert_eq!(story.disk(1).log_bytes(), bytes);
    assert!((2 * table_bytes..5 * table_bytes / 2).contains(&bytes), "{bytes} of {table_bytes}");
    story.rig.crash(4);
    story.run(2 * FAILOVER_MS);
    let has_all = |story: &mut Story, shard| story.reaches(1, shard).iter().any(|reach| reach.last >= cut);
    assert!(story.rig.map().clone().shard_ids().all(|shard| has_all(&mut story, shard)));
}

#[test]
fn a_later_process_reports_the_chains_that_it_finds_and_writes_beside_them() {
    let mut story = Story::new(3, sizes());
    let cut = story.update(10);
    story.run(200);
    let (before, files) = (story.reaches(3, SHARD), story.disk(3).files.clone());
    story.rig.crash(3);
    story.writers.remove(&3);
    // So no later cut becomes durable.
    story.hung = vec![1, 2];
    story.rig.start(3);
    story.run(FAILOVER_MS);
    let last = story.update(3);
    story.run(200);
    assert!(story.has(3, cut) && story.has(3, last) && story.reaches(3, SHARD)[0].first == before[0].first);
    assert!(files.iter().all(|(name, bytes)| !disk::is_log(name) || story.disks[&3].files[name] == *bytes));
    story.assert_true(3);
}
