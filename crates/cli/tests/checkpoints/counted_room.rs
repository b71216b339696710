//! A checkpoint goes for room only when the bytes have been counted, and only from the disks that are short.

use std::fs::File;
use std::io::{self, Read};

use farline::{Schema, Type};
use farline_admin::Admin;
use serde_json::json;

use crate::common::{fail, json, succeed};
use crate::keeping::{take, with_room_for};
use crate::lab::Lab;

fn holders(lab: &Lab, checkpoint: &String) -> Vec<usize> {
    (0..3).filter(|&node| lab.folders(node).contains(checkpoint)).collect()
}

/// Somebody else writes so much to a node's disk, or until that is full. The `newest` folder is sure to stay.
fn crowd(lab: &Lab, node: usize, newest: &str, mib: u64) {
    let mut file = File::create(lab.file(node, newest, "other")).unwrap();
    let _ = io::copy(&mut io::repeat(1).take(mib << 20), &mut file);
}

fn add_table(lab: &Lab, mib: usize) {
    let (mut client, schema) = (lab.client(), Schema::new().plain("filling", Type::Bytes(1024)));
    let table = client.create_table("more", &schema, (mib as u64) << 10).unwrap();
    client.load(&table, 0, &vec![1; mib << 20]).unwrap();
}

#[test]
fn a_disk_that_has_room_keeps_its_copy() {
    with_room_for(3.5, false, |lab| {
        let (older, newer) = (lab.full_checkpoint(), take(lab, ""));
        crowd(lab, 1, &newer, 15);
        let checkpoint = lab.client().checkpoint_keeping(3.try_into().unwrap(), |_| {}).unwrap();
        assert_eq!(checkpoint.removed_for_room, [older.as_str()]);
        assert_eq!([&older, &newer].map(|it| holders(lab, it)), [vec![0, 2], vec![0, 1, 2]]);
    });
}

#[test]
fn none_goes_if_one_as_large_as_the_last_would_fit_but_this_one_cannot() {
    with_room_for(2.5, false, |lab| {
        let kept = [lab.full_checkpoint(), take(lab, "")];
        add_table(lab, 12);
        fail(&mut lab.farline("checkpoint"), "its disk has no room");
        assert_eq!(kept.map(|it| holders(lab, &it)), [[0, 1, 2]; 2]);
        assert!((0..3).all(|node| lab.folders(node).len() == 2));
    });
}

#[test]
fn none_goes_for_one_that_is_smaller_than_the_last() {
    with_room_for(2.5, false, |lab| {
        let (older, _) = (lab.full_checkpoint(), take(lab, ""));
        succeed(&mut lab.farline("table drop wide"));
        assert_eq!(json(&mut lab.farline("checkpoint --keep 3"))["removed_for_room"], json!([]));
        assert_eq!(holders(lab, &older), [0, 1, 2]);
    });
}

#[test]
fn none_goes_from_one_disk_while_another_cannot_be_given_room() {
    with_room_for(2.5, false, |lab| {
        let (older, newer) = (lab.full_checkpoint(), take(lab, ""));
        // That takes the reserve too, so the room of one checkpoint is no longer enough there.
        crowd(lab, 2, &newer, 100);
        fail(&mut lab.farline("checkpoint"), "no older checkpoint can be spared");
        assert_eq!(holders(lab, &older), [0, 1, 2]);
        crowd(lab, 2, &newer, 0);
        assert_eq!(json(&mut lab.farline("checkpoint"))["removed_for_room"], json!([older]));
    });
}

#[test]
fn a_small_one_stays_if_a_large_one_must_go_in_any_case() {
    with_room_for(3.5, false, |lab| {
        let small = lab.full_checkpoint();
        add_table(lab, 4);
        let large = take(lab, " --keep 9");
        succeed(&mut lab.farline("table drop more"));
        take(lab, " --keep 9");
        add_table(lab, 4);
        assert_eq!(json(&mut lab.farline("checkpoint --keep 9"))["removed_for_room"], json!([large]));
        assert_eq!(holders(lab, &small), [0, 1, 2]);
    });
}

#[test]
fn none_goes_from_a_shared_disk_whose_reserve_others_have_used() {
    with_room_for(2.5, true, |lab| {
        let (older, newer) = (lab.full_checkpoint(), take(lab, ""));
        crowd(lab, 0, &newer, 25);
        fail(&mut lab.farline("checkpoint"), "no older checkpoint can be spared");
        assert_eq!(holders(lab, &older), [0, 1, 2]);
    });
}
