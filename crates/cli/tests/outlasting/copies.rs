//! Redo logs are given up only for a checkpoint that outlasts as many disks as they do.

use std::fs;

use rustix::process::Signal;

use crate::common::{self, fail, json, signal, wait_until};
use crate::room::{Room, said};

/// Its logs have the value 1, and then take nothing more. It has the value 2, and the first shard's first holder is paused.
fn stuck() -> (Room, Vec<usize>) {
    let room = Room::serving(5);
    let holders = room.holders();
    (0..5).for_each(|node| room.spoil(node, "full"));
    room.load(2);
    common::stop(room.nodes[&holders[0]].id());
    (room, holders)
}

/// Returns the name of the checkpoint, once the nodes have been started again.
fn stop_short_of_a_copy(room: &mut Room) -> String {
    let stopped = json(&mut room.farline("stop --checkpoint"));
    assert!(
        stopped["checkpoint"]["copies"].as_u64() < Some(3) && stopped["keeps_logs_too"] == true,
        "{stopped}"
    );
    room.cut_power();
    room.start(0..5);
    wait_until("it asks for an operator", || room.status().contains("has later updates than the redo logs"));
    stopped["checkpoint"]["name"].as_str().unwrap().to_owned()
}

/// The power fails before the logs have the restored table, and both disks that had saved the first shard are lost.
fn assert_outlasts_two_disks(mut room: Room, holders: &[usize], checkpoint: &str) {
    room.assert_has(2);
    room.cut_power();
    (0..5).for_each(|node| room.mend(node, "full"));
    holders[1..].iter().for_each(|&node| fs::remove_dir_all(room.disk(node)).unwrap());
    room.start(0..5);
    room.run(&format!("restore --force --confirm-ended --checkpoint {checkpoint}"));
    room.assert_has(2);
}

#[test]
fn a_start_that_prefers_a_stops_checkpoint_to_the_logs_gives_it_a_third_copy_first() {
    let (mut room, holders) = stuck();
    let checkpoint = stop_short_of_a_copy(&mut room);
    room.run("restore");
    assert_outlasts_two_disks(room, &holders, &checkpoint);
}

#[test]
fn so_does_a_forced_restore_of_a_cluster_that_serves() {
    let (room, holders) = stuck();
    let taken = json(&mut room.farline("checkpoint"));
    assert!(taken["copies"].as_u64() < Some(3), "{taken}");
    signal(room.nodes[&holders[0]].id(), Signal::CONT);
    wait_until("it is back", || common::calm_map(&room.name()).members.len() == 5);
    let checkpoint = taken["name"].as_str().unwrap();
    room.run(&format!("restore --force --checkpoint {checkpoint}"));
    assert_outlasts_two_disks(room, &holders, checkpoint);
}

#[test]
fn a_damaged_copy_does_not_count() {
    let room = Room::serving(5);
    room.confirm(2);
    let holders = room.holders();
    let checkpoint = json(&mut room.farline("checkpoint"))["name"].as_str().unwrap().to_owned();
    fs::write(room.disk(holders[0]).join(format!("checkpoint-{checkpoint}/records")), "").unwrap();
    (0..5).for_each(|node| room.spoil(node, "full"));
    room.run(&format!("restore --force --checkpoint {checkpoint}"));
    assert_outlasts_two_disks(room, &holders, &checkpoint);
}

#[test]
fn the_logs_are_kept_while_no_disk_takes_that_copy() {
    let (mut room, holders) = stuck();
    let checkpoint = stop_short_of_a_copy(&mut room);
    let drafts = Vec::from_iter(
        (0..5).map(|it| room.disk(it).join(format!("checkpoint-{checkpoint}/manifest-draft"))),
    );
    drafts.iter().for_each(|draft| fs::create_dir_all(draft.join("obstacle")).unwrap());
    // A folder with no manifest would be cleared away.
    fs::write(drafts[holders[0]].with_file_name("manifest"), "").unwrap();
    eprintln!("{}", said(&mut room.farline("restore")));
    fail(&mut room.farline(&format!("restore --force --checkpoint {checkpoint}")), "the redo logs are kept");
    assert!(!room.serves());

    (0..5).for_each(|node| room.mend(node, "full"));
    room.run("recover --force");
    room.assert_has(1);

    let forced = format!("restore --force --checkpoint {checkpoint}");
    fail(&mut room.farline(&forced), "first drop the tables");
    room.run("table drop t");
    room.run(&forced);
    room.assert_has(2);
}
