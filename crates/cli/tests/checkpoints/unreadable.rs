//! What cannot be looked at may hold the newest checkpoint, and so does not pass for empty.
//!
//! Permissions would not stop root, but links that lead nowhere do.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Stdio;

use farline_admin::Restore;

use crate::common::{calm_map, fail, succeed, wait_until};
use crate::giving_up::{end, lose_a_shard};
use crate::lab::Lab;

#[test]
fn an_older_checkpoint_is_not_restored_unasked_while_the_disk_with_the_newest_is_away() {
    let lab = Lab::new(3);
    let (older, before) = (lab.full_checkpoint(), lab.contents());
    let kept = lab.sandbox.path("kept");
    fs::rename(lab.disk(0), &kept).unwrap();
    fs::create_dir(lab.disk(0)).unwrap();
    lab.change_tables();
    let (newer, after) = (lab.full_checkpoint(), lab.contents());
    lab.cut_power();
    let (mounted, away) = (lab.sandbox.path("mounted"), lab.sandbox.path("away"));
    fs::rename(lab.disk(0), &away).unwrap();
    (1..3).for_each(|node| fs::remove_dir_all(lab.disk(node)).unwrap());
    fs::rename(kept, lab.disk(0)).unwrap();
    lab.up(3);

    symlink(&mounted, lab.disk(7)).unwrap();
    fail(&mut lab.farline("restore --checkpoint newest"), "cannot look at");
    succeed(&mut lab.farline(&format!("restore --checkpoint {older}")));
    assert!(lab.contents() == before);
    fs::rename(away, mounted).unwrap();
    assert!(succeed(&mut lab.farline("restore --checkpoint newest --force")).contains(&newer));
    assert!(lab.contents() == after);
}

/// The nodes have different working directories, which stand for their machines.
#[test]
fn a_path_that_one_machine_cannot_look_at_is_not_made_up_for_by_another_that_can() {
    let lab = Lab::new(3);
    lab.full_checkpoint();
    let machine = lab.sandbox.path("machine");
    fs::create_dir(&machine).unwrap();
    fs::create_dir(lab.sandbox.path("copy")).unwrap();
    symlink("unmounted", machine.join("copy")).unwrap();
    let mut node = lab.sandbox.farline("node --machine added --data data --memory 64MiB --cluster ../lab");
    let node = node.current_dir(machine).stderr(Stdio::null()).spawn().unwrap();
    wait_until("it has joined", || calm_map(&lab.name()).members.len() == 4);
    fail(
        &mut lab.farline("restore --checkpoint newest --force --from /proc/self/cwd/copy"),
        "cannot look at",
    );
    end(&lab, vec![node]);
}

/// The command would have every node of a local cluster look on every disk, and fail. Here only one does.
#[test]
fn a_forced_restore_keeps_the_survivors_if_just_one_node_cannot_list_its_disk() {
    let lab = Lab::new(5);
    lab.full_checkpoint();
    let (nodes, map) = (lose_a_shard(&lab, "--nodes 5"), lab.map());
    let disk = (0..5).map(|node| lab.disk(node)).find(|disk| disk.is_dir()).unwrap();
    symlink("unmounted", disk.join("checkpoint-9999999999999-0000000000000001-1-1")).unwrap();
    let forced = Restore { checkpoint: Some("newest".into()), force: true, ..Restore::default() };
    let refusal = farline_admin::restore(&lab.name(), &forced, |_| {}).unwrap_err().to_string();
    assert!(refusal.contains("has not said which checkpoints it has"), "{refusal}");
    assert_eq!(lab.map().cluster, map.cluster);
    end(&lab, nodes);
}

#[test]
fn down_removes_no_folder_while_the_disk_that_may_have_its_mark_is_away() {
    let lab = Lab::new(3);
    let checkpoint = lab.full_checkpoint();
    lab.cut_power();
    (1..3).for_each(|node| fs::remove_file(lab.file(node, &checkpoint, "confirmed")).unwrap());
    fs::rename(lab.disk(0), lab.sandbox.path("away")).unwrap();
    symlink("unmounted", lab.disk(0)).unwrap();
    fail(&mut lab.farline("down"), "cannot look at");
    assert_eq!(lab.folders(1), [checkpoint]);
    fs::remove_file(lab.disk(0)).unwrap();
}
