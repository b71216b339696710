//! A restore with no name brings back what a stop has saved, or else refuses, and names the choice.

use std::fs;
use std::os::unix::fs::{PermissionsExt, chown};
use std::process::{Command, Stdio};

use farline_admin::{Restore, RestoreTable};

use crate::common::{Sandbox, fail, json, succeed, wait_until};
use crate::keeping::take;
use crate::lab::{Lab, interrupt};

pub const UNNAMED: &str = "say which checkpoint to restore";

fn move_folders(from: &Lab, checkpoint: &str, to: impl Fn(usize) -> std::path::PathBuf) {
    (0..3).for_each(|node| fs::create_dir_all(to(node)).unwrap());
    for node in (0..3).filter(|&node| from.file(node, checkpoint, "").exists()) {
        fs::rename(from.file(node, checkpoint, ""), to(node).join(format!("checkpoint-{checkpoint}")))
            .unwrap();
    }
}

#[test]
fn an_older_one_is_not_taken_while_the_last_is_away() {
    let lab = Lab::new(3);
    take(&lab, "");
    lab.change_tables();
    let contents = lab.contents();
    let last = json(&mut lab.farline("stop"))["checkpoint"]["name"].as_str().unwrap().to_owned();
    lab.cut_power();
    move_folders(&lab, &last, |node| lab.sandbox.path(&format!("away/{node}")));
    lab.up(3);
    for command in ["restore", "restore --table wide"] {
        fail(&mut lab.farline(command), &format!("no node has checkpoint {last}"));
    }
    fail(&mut lab.farline("restore --from away"), "holds no checkpoint");
    succeed(&mut lab.farline("restore --from away/0 away/1 away/2"));
    assert!(lab.contents() == contents);
}

/// The store is new, and every disk in reach was away when the last checkpoint was taken. So nothing tells of that.
#[test]
fn nor_is_one_that_only_seems_to_be_the_last() {
    let lab = Lab::unlogged(3);
    let older = take(&lab, "");
    succeed(Command::new("cp").arg("-a").args(["lab/data", "away"].map(|it| lab.sandbox.path(it))));
    lab.change_tables();
    take(&lab, "");
    succeed(&mut lab.farline("down"));
    fs::remove_dir_all(lab.sandbox.path("lab/data")).unwrap();
    fs::rename(lab.sandbox.path("away"), lab.sandbox.path("lab/data")).unwrap();
    lab.up(3);
    for command in ["restore", "restore --table wide"] {
        fail(&mut lab.farline(command), UNNAMED);
    }
    assert_eq!(json(&mut lab.farline("restore --checkpoint LAST"))["checkpoint"], older);
}

#[test]
fn a_stop_proves_its_checkpoint_only_until_a_cluster_has_gone_on_from_it() {
    let lab = Lab::new(3);
    let contents = lab.contents();
    for command in ["stop", "up --nodes 3", "restore"] {
        succeed(&mut lab.farline(command));
    }
    assert!(lab.contents() == contents);
    fail(&mut lab.farline("restore --force"), UNNAMED);
    lab.cut_power();
    lab.up(3);
    fail(&mut lab.farline("restore"), UNNAMED);
}

#[test]
fn a_stops_checkpoint_stands_in_for_a_damaged_one_that_was_taken_during_the_stop() {
    let lab = Lab::new(3);
    let (contents, mut during) = (lab.contents(), None);
    let take_another = |progress: farline_admin::Progress| {
        if progress.stage == "ending" {
            during = Some(take(&lab, ""));
        }
    };
    let stopped = farline_admin::stop(&lab.name(), farline_admin::KEEP, take_another).unwrap();
    lab.cut_power();
    let during = during.unwrap();
    (0..3).for_each(|node| fs::write(lab.file(node, &during, "records"), "").unwrap());
    lab.up(3);
    fail(&mut lab.farline(&format!("restore --checkpoint {during}")), "has no good copy");
    assert_eq!(json(&mut lab.farline("restore"))["checkpoint"], stopped.checkpoint.unwrap().name);
    assert!(lab.contents() == contents);
}

#[test]
fn tables_that_were_dropped_before_a_stop_come_back_only_if_they_are_asked_for() {
    let lab = Lab::new(3);
    let (old, contents) = (take(&lab, ""), lab.contents());
    for command in ["table drop wide", "table drop narrow", "stop"] {
        succeed(&mut lab.farline(command));
    }
    lab.up(3);
    fail(&mut lab.farline("restore"), UNNAMED);
    succeed(&mut lab.farline(&format!("restore --checkpoint {old}")));
    assert!(lab.contents() == contents);
}

#[test]
fn nor_do_they_if_the_nodes_have_ended_without_the_command() {
    let lab = Lab::new(3);
    for command in ["checkpoint", "table drop wide", "table drop narrow"] {
        succeed(&mut lab.farline(command));
    }
    interrupt("leaving", |observe| farline_admin::stop(&lab.name(), farline_admin::KEEP, observe));
    lab.cut_power();
    lab.up(3);
    fail(&mut lab.farline("restore"), UNNAMED);
}

#[test]
fn a_stop_before_the_restore_drops_nothing() {
    let lab = Lab::new(3);
    let contents = lab.contents();
    for _ in 0..2 {
        succeed(&mut lab.farline("stop"));
        lab.up(3);
    }
    succeed(&mut lab.farline("restore"));
    assert!(lab.contents() == contents);
}

#[test]
fn nor_does_that_of_a_cluster_which_had_only_tables_of_its_own() {
    let lab = Lab::new(3);
    let contents = lab.contents();
    for command in ["stop", "up --nodes 3", "table create t --records 1 a:u8", "table drop t", "stop"] {
        succeed(&mut lab.farline(command));
    }
    lab.up(3);
    succeed(&mut lab.farline("restore --checkpoint LAST"));
    assert!(lab.contents() == contents);
}

#[test]
fn nor_if_the_store_is_new() {
    let lab = Lab::new(3);
    for command in ["checkpoint", "table drop wide", "table drop narrow", "stop", "down", "up --nodes 3"] {
        succeed(&mut lab.farline(command));
    }
    fail(&mut lab.farline("restore"), UNNAMED);
    succeed(&mut lab.farline("restore --checkpoint LAST --table wide"));
}

#[test]
fn the_checkpoint_that_a_restore_has_chosen_is_not_removed_under_it() {
    let lab = Lab::new(3);
    let contents = lab.contents();
    for is_one_table in [false, true] {
        let chosen = lab.full_checkpoint();
        let checkpoint = Some(chosen.clone());
        let overtake = |progress: farline_admin::Progress| {
            if progress.stage == "creating" {
                lab.full_checkpoint();
            }
        };
        if is_one_table {
            let wanted = RestoreTable { table: "wide".into(), checkpoint, force: true, ..Default::default() };
            farline_admin::restore_table(&lab.name(), &wanted, overtake).unwrap();
            lab.full_checkpoint();
            assert!(!lab.folders(0).contains(&chosen), "it stays reserved");
        } else {
            let wanted = Restore { checkpoint, force: true, ..Default::default() };
            farline_admin::restore(&lab.name(), &wanted, overtake).unwrap();
        }
        assert!(lab.contents() == contents);
    }
}

#[test]
fn a_path_that_is_a_level_off_is_named() {
    let (lab, other) = (Lab::new(3), Lab::new(3));
    let (_, later) = (take(&lab, ""), take(&other, ""));
    move_folders(&other, &later, |node| lab.sandbox.path(&format!("copies/{node}")));
    let folder = (0..3).map(|node| format!("copies/{node}/checkpoint-{later}"));
    for path in folder.filter(|it| lab.sandbox.path(it).exists()).take(1).chain(["copies".into()]) {
        fail(
            &mut lab.farline(&format!("restore --checkpoint LAST --force --from {path}")),
            "holds no checkpoint",
        );
    }
}

#[test]
fn the_status_gives_the_clusters_own_checkpoint_as_the_last() {
    let (lab, other) = (Lab::new(3), Lab::new(3));
    let (own, _) = (take(&lab, ""), other.full_checkpoint());
    other.cut_power();
    let mut node = lab.farline("node --agent-threads 1 --machine reused");
    let node = node.arg("--data").arg(other.disk(0)).stderr(Stdio::null()).spawn().unwrap();
    wait_until("it has joined", || lab.map().members.len() == 4);
    assert_eq!(json(&mut lab.farline("status"))["checkpoint"]["last"], own);
    crate::giving_up::end(&lab, vec![node]);
}

/// Only root can act for another user. For others, this shows that their own folders count in such a directory.
#[test]
fn a_folder_that_another_user_has_put_in_a_sticky_directory_is_no_checkpoint() {
    let sandbox = Sandbox::without_log();
    let folder = sandbox.path("data/checkpoint-9000-000000000000000a-1-70");
    fs::create_dir_all(&folder).and_then(|()| fs::write(folder.join("confirmed"), "")).unwrap();
    let found = |mode| {
        fs::set_permissions(sandbox.path("data"), fs::Permissions::from_mode(mode)).unwrap();
        farline_node::confirmed_checkpoints(&sandbox.path("data")).unwrap().count()
    };
    assert_eq!(found(0o1777), 1);
    if chown(&folder, Some(54321), None).is_ok() {
        assert_eq!([0o1777, 0o755].map(found), [0, 1]);
    }
}
