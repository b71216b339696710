//! How many checkpoints stay, and that none goes where the disks are too small for the next.

use std::process::Command;
use std::{env, fs};

use farline_admin::Admin;
use serde_json::json;

use crate::common::{Sandbox, fail, json, run_again, succeed, this_test};
use crate::lab::{Lab, create_tables, interrupt};

/// What one node of three saves, to within a few percent.
const CHECKPOINT_KIB: f64 = 20_400.0;
const IS_INSIDE: &str = "FARLINE_TEST_MAY_MOUNT";

#[track_caller]
fn assert_disks_have(lab: &Lab, names: &[&String]) {
    for node in 0..3 {
        let mut folders = lab.folders(node);
        folders.sort();
        assert_eq!(Vec::from_iter(&folders), names, "node {node}");
    }
}

pub fn take(lab: &Lab, options: &str) -> String {
    json(&mut lab.farline(&format!("checkpoint{options}")))["name"].as_str().unwrap().to_owned()
}

fn damage(lab: &Lab, node: usize, checkpoint: &str) {
    let records = lab.file(node, checkpoint, "records");
    let mut bytes = fs::read(&records).unwrap();
    bytes[0] ^= 1;
    fs::write(&records, bytes).unwrap();
}

/// Runs `test` where it can mount disks, with three nodes that have room for so many checkpoints each. If the disk
/// `is_shared`, each node finds that it has room, and only the writing shows otherwise.
pub fn with_room_for(checkpoints: f64, is_shared: bool, test: impl FnOnce(&Lab)) {
    if env::var_os(IS_INSIDE).is_none() {
        let again = run_again(&this_test());
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount"]).arg(again.get_program()).args(again.get_args());
        assert!(succeed(command.env(IS_INSIDE, "1")).contains("1 passed"));
        return;
    }
    let lab = Lab { sandbox: Sandbox::without_log() };
    let disks =
        if is_shared { vec![lab.sandbox.path("lab/data")] } else { (0..3).map(|it| lab.disk(it)).collect() };
    lab.up(3);
    lab.cut_power();
    for disk in &disks {
        let size = format!("size={:.0}k", 3.0 * checkpoints * CHECKPOINT_KIB / disks.len() as f64);
        succeed(Command::new("mount").args(["-t", "tmpfs", "-o", &size, "none"]).arg(disk));
    }
    lab.up(3);
    create_tables(&mut lab.client());
    test(&lab);
    disks.iter().for_each(|disk| _ = succeed(Command::new("umount").arg("--lazy").arg(disk)));
}

#[test]
fn a_table_that_was_dropped_by_mistake_is_still_in_the_checkpoint_before() {
    let lab = Lab::new(3);
    take(&lab, "");
    lab.change_tables();
    let (good, before, mut client) = (take(&lab, ""), lab.contents(), lab.client());
    let wide = client.open_table("wide").unwrap();
    client.drop_table(&wide).unwrap();
    let bad = client.checkpoint(|_| {}).unwrap().name;
    assert_disks_have(&lab, &[&good, &bad]);

    let listed = json(&mut lab.farline("checkpoint list"));
    let listed = listed["checkpoints"].as_array().unwrap().iter();
    let listed = Vec::from_iter(listed.map(|it| json!([it["name"], it["tables"], it["copies"]])));
    assert_eq!(listed, [json!([bad, ["narrow"], 3]), json!([good, ["narrow", "wide"], 3])]);
    assert!(succeed(&mut lab.farline("checkpoint list")).ends_with("3 copies: narrow, wide\n"));
    succeed(&mut lab.farline(&format!("restore --force --checkpoint {good}")));
    assert!(lab.contents() == before);
}

#[test]
fn as_many_are_kept_as_were_asked_for_also_across_a_restore() {
    let lab = Lab::new(3);
    fail(&mut lab.farline("checkpoint --keep 0"), "--keep");
    let [_, second, third] = [(); 3].map(|()| take(&lab, " --keep 3"));
    lab.cut_power();
    lab.up(3);
    succeed(&mut lab.farline("restore --checkpoint LAST"));
    let fourth = take(&lab, " --keep 3");
    assert_disks_have(&lab, &[&second, &third, &fourth]);
    assert_disks_have(&lab, &[&take(&lab, " --keep 1")]);
}

#[test]
fn one_that_is_confirmed_while_the_next_sets_out_is_kept_too() {
    let lab = Lab::new(3);
    // Its leftovers give the next command something to do between its look at the disks and its save.
    interrupt("confirming", |observe| lab.client().checkpoint(observe));
    let mut between = None;
    let last = lab.client().checkpoint(|progress| {
        if progress.stage == "making room" {
            between.get_or_insert_with(|| take(&lab, ""));
        }
    });
    assert_disks_have(&lab, &[&between.unwrap(), &last.unwrap().name]);
}

#[test]
fn one_that_has_lost_a_shard_does_not_count_among_those_that_are_kept() {
    let lab = Lab::new(3);
    let (good, gutted) = (take(&lab, ""), take(&lab, ""));
    (0..3).for_each(|node| fs::write(lab.file(node, &gutted, "manifest"), "").unwrap());
    let third = take(&lab, "");
    assert_disks_have(&lab, &[&good, &gutted, &third]);
    assert_disks_have(&lab, &[&third, &take(&lab, "")]);
}

#[test]
fn one_with_more_copies_stays_if_room_only_seems_short() {
    with_room_for(2.5, false, |lab| {
        let (full, newer) = (lab.full_checkpoint(), take(lab, ""));
        damage(lab, 0, &newer);
        let mut client = lab.client();
        client.open_table("wide").and_then(|wide| client.drop_table(&wide)).unwrap();
        take(lab, " --keep 3");
        assert!((0..3).all(|node| lab.folders(node).contains(&full)));
    });
}

#[test]
fn a_stop_that_has_no_room_is_refused_until_a_checkpoint_has_been_removed() {
    with_room_for(2.5, false, |lab| {
        let (older, newer) = (take(lab, ""), take(lab, ""));
        fail(&mut lab.farline("stop"), "its disk has no room");
        assert_disks_have(lab, &[&older, &newer]);
        lab.change_tables();
        (0..3).for_each(|node| fs::remove_dir_all(lab.file(node, &older, "")).unwrap());
        assert_eq!(json(&mut lab.farline("stop"))["checkpoint"]["copies"], 3);
    });
}

#[test]
fn the_newest_never_goes_to_make_room() {
    with_room_for(1.5, false, |lab| {
        let (only, before) = (take(lab, ""), lab.contents());
        lab.change_tables();
        fail(&mut lab.farline("checkpoint"), "No space left on device");
        assert_disks_have(lab, &[&only]);
        succeed(&mut lab.farline("restore --checkpoint LAST --force"));
        assert!(lab.contents() == before);
    });
}

#[test]
fn nor_does_one_whose_successor_is_damaged() {
    with_room_for(2.5, false, |lab| {
        let (good, damaged) = (take(lab, ""), take(lab, ""));
        (0..3).for_each(|node| damage(lab, node, &damaged));
        fail(&mut lab.farline("checkpoint"), "its disk has no room");
        assert_disks_have(lab, &[&good, &damaged]);
    });
}

#[test]
fn nor_does_the_one_that_the_cluster_went_back_to() {
    with_room_for(2.5, false, |lab| {
        let good = take(lab, "");
        lab.change_tables();
        let given_up = take(lab, "");
        succeed(&mut lab.farline(&format!("restore --force --checkpoint {good}")));
        fail(&mut lab.farline("checkpoint"), "its disk has no room");
        assert_disks_have(lab, &[&good, &given_up]);
    });
}

fn none_goes_in_vain(lab: &Lab) {
    let (older, newer, mut client) = (take(lab, ""), take(lab, ""), lab.client());
    let schema = farline::Schema::new().plain("filling", farline::Type::Bytes(1024));
    let table = client.create_table("more", &schema, 40_000).unwrap();
    client.load(&table, 0, &vec![1; 40_000 << 10]).unwrap();
    fail(&mut lab.farline("checkpoint"), "its disk has no room");
    assert_disks_have(lab, &[&older, &newer]);
}

#[test]
fn none_goes_if_the_tables_have_outgrown_the_disks() {
    with_room_for(3.5, false, none_goes_in_vain);
}

#[test]
fn none_goes_if_they_have_outgrown_one_that_the_nodes_share() {
    with_room_for(2.5, true, none_goes_in_vain);
}
