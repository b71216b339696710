//! A node that ends unasked in a test leaves its exit status or signal in that test's output.
//! Moving a local cluster's directory is no cause to end.

mod common;

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Stdio;
use std::{env, fs};

use common::{Sandbox, cluster_with, run_again, signal, succeed, this_test, wait_until};
use farline_admin::local::Plan;
use rustix::process::Signal;

const IN_CHILD: &str = "FARLINE_TEST_ENDS_NODES";

fn end(pid: u32, how: Signal) {
    signal(pid, how);
    wait_until("it has ended", || {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        status.contains("Z (zombie)") && status.contains("Threads:\t1\n")
    });
}

#[test]
fn an_ending_is_reported_for_a_node_however_it_was_started() {
    if env::var_os(IN_CHILD).is_some() {
        let (cluster, sandbox) = (cluster_with(Plan { nodes: 3, ..Plan::default() }), Sandbox::new());
        end(cluster.pids()[1], Signal::TERM);
        drop(cluster);
        succeed(&mut sandbox.farline("secret --cluster lab"));
        end(sandbox.farline("node --cluster lab").spawn().unwrap().id(), Signal::KILL);
        succeed(&mut sandbox.farline("up --nodes 3 --cluster detached"));
        end(common::map(sandbox.path("detached").to_str().unwrap()).members[0].pid, Signal::USR2);
        panic!("the test fails");
    }
    let output = run_again(&this_test()).env(IN_CHILD, "").output().unwrap();
    let printed = String::from_utf8_lossy(&output.stderr);
    for words in [
        "had ended with signal: 15 (SIGTERM); its log ends:",
        "had ended with signal: 9 (SIGKILL)",
        "had ended with signal: 12 (SIGUSR2)",
    ] {
        assert!(printed.contains(words), "no {words:?} in {printed}");
    }
}

#[test]
fn moving_a_local_clusters_directory_ends_no_node() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --nodes 3 --cluster lab"));
    fs::rename(sandbox.path("lab"), sandbox.path("moved")).unwrap();
    // Each node looks for its directory twice a second.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    fs::rename(sandbox.path("moved"), sandbox.path("lab")).unwrap();
    assert!(sandbox.processes().len() >= 3, "nodes have ended");
    common::assert_serves(sandbox.path("lab").to_str().unwrap());
}

#[test]
fn a_cluster_that_is_moved_keeps_its_own_map_and_checkpoints_though_another_takes_its_place() {
    let sandbox = Sandbox::new();
    let moved = |arguments: &str| succeed(&mut sandbox.farline(&format!("{arguments} --cluster moved")));
    succeed(&mut sandbox.farline("up --nodes 4 --cluster lab"));
    fs::rename(sandbox.path("lab"), sandbox.path("moved")).unwrap();
    succeed(&mut sandbox.farline("up --nodes 4 --cluster lab"));
    moved("table create kept --records 10 label:u64");
    moved("update kept 7.label=42");
    moved("checkpoint");
    let disks = fs::read_dir(sandbox.path("lab/data")).unwrap();
    let files = disks.flat_map(|disk| fs::read_dir(disk.unwrap().path()).unwrap());
    let strays = files.filter(|it| it.as_ref().unwrap().file_name() != "redo");
    assert_eq!(strays.count(), 0, "it has written in the other cluster's directory");
    moved("sync");
    moved("verify --disks moved/data/node-0/redo");

    let name = sandbox.path("moved").to_str().unwrap().to_owned();
    signal(common::map(&name).members[0].pid, Signal::KILL);
    wait_until("its own store has the next map", || common::map(&name).members.len() == 3);
    moved("restore --checkpoint LAST --force");
    assert!(moved("get kept 7").contains("label=42"));
}

#[test]
fn a_data_directory_that_is_put_aside_keeps_its_checkpoint_and_gets_no_other() {
    let sandbox = Sandbox::new();
    let farline = |arguments: &str| succeed(&mut sandbox.farline(&format!("{arguments} --cluster lab")));
    let names = |folder: &str| {
        Vec::from_iter(fs::read_dir(sandbox.path(folder)).unwrap().map(|entry| entry.unwrap().file_name()))
    };
    farline("secret");
    let start = |machine| {
        let options = format!("node --cluster lab --nodes 3 --machine {machine} --data data-{machine}");
        sandbox.farline(&options).stderr(Stdio::null()).spawn().unwrap()
    };
    let nodes = ["a", "b", "c"].map(start);
    farline("table create kept --records 10 label:u64");
    farline("checkpoint");
    fs::rename(sandbox.path("data-a"), sandbox.path("aside")).unwrap();
    fs::create_dir(sandbox.path("data-a")).unwrap();
    let before = names("aside");
    farline("checkpoint");
    assert_eq!((names("aside"), names("data-a").len()), (before, 1));
    nodes.into_iter().for_each(|mut node| _ = node.kill().and_then(|()| node.wait()));
}

#[test]
fn a_data_directory_whose_path_is_not_utf_8_fails_a_checkpoint_and_ends_no_node() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --nodes 3 --cluster lab"));
    succeed(&mut sandbox.farline("table create kept --records 10 label:u64 --cluster lab"));
    succeed(&mut sandbox.farline("checkpoint --cluster lab"));
    let latin = sandbox.path("").join(OsStr::from_bytes(b"caf\xe9"));
    fs::rename(sandbox.path("lab"), &latin).unwrap();
    std::os::unix::fs::symlink(&latin, sandbox.path("lab")).unwrap();
    common::fail(&mut sandbox.farline("checkpoint --cluster lab"), "is not UTF-8");
    succeed(&mut sandbox.farline("get kept 7 --cluster lab"));
}

#[test]
fn a_cluster_whose_data_is_behind_a_link_keeps_its_checkpoints_when_it_is_moved() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("secret --cluster lab"));
    fs::create_dir(sandbox.path("disk")).unwrap();
    std::os::unix::fs::symlink(sandbox.path("disk"), sandbox.path("lab/data")).unwrap();
    let start = |machine| {
        let options = format!("node --cluster lab --nodes 3 --machine {machine} --data lab/data/{machine}");
        sandbox.farline(&options).stderr(Stdio::null()).spawn().unwrap()
    };
    let nodes = ["a", "b", "c"].map(start);
    succeed(&mut sandbox.farline("table create kept --records 10 label:u64 --cluster lab"));
    fs::rename(sandbox.path("lab"), sandbox.path("moved")).unwrap();
    succeed(&mut sandbox.farline("checkpoint --cluster moved"));
    nodes.into_iter().for_each(|mut node| _ = node.kill().and_then(|()| node.wait()));
}
