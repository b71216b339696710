//! A cluster on one machine, from `up` to `down`; and that nothing is left behind, however it ends.

mod common;

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;

use common::{FARLINE, Sandbox, assert_serves, fail, json, signal, stop, succeed, wait_until};
use farline_admin::local::{ClusterDirectory, LocalCluster, Plan};
use rustix::process::{Pid, Signal, getpid, kill_process, kill_process_group};
use signal_hook::consts::SIGINT;

fn count_files(folder: &Path) -> usize {
    fs::read_dir(folder).map_or(0, Iterator::count)
}

fn exists(pid: u32) -> bool {
    Path::new(&format!("/proc/{pid}")).exists()
}

#[test]
fn up_serves_status_describes_and_down_removes() {
    let sandbox = Sandbox::new();
    // This reads the output to its end, so it also shows that the nodes have let go of it.
    succeed(&mut sandbox.farline("up --cluster lab"));
    assert_serves(sandbox.path("lab").to_str().unwrap());

    let status = json(sandbox.farline("status").env("FARLINE_CLUSTER", "lab"));
    assert!(status["epoch"].is_u64());
    assert_eq!(status["short_shards"], 0);
    let nodes = status["nodes"].as_array().unwrap();
    let pids: BTreeSet<u32> = nodes.iter().map(|node| node["pid"].as_u64().unwrap() as u32).collect();
    assert_eq!(pids.len(), 5);
    assert_eq!(pids, sandbox.processes().into_iter().collect());
    let table = succeed(&mut sandbox.farline("status --cluster lab"));
    for address in nodes.iter().map(|node| node["address"].as_str().unwrap()) {
        assert!(address.starts_with("127.0.0.1:") && table.contains(address), "{address}\n{table}");
    }

    succeed(&mut sandbox.farline("down --cluster lab"));
    sandbox.assert_empty();
    fail(&mut sandbox.farline("status --cluster lab"), "there is no cluster at");
    succeed(&mut sandbox.farline("down --cluster lab"));
}

#[test]
fn up_refuses_a_directory_in_use_but_not_one_whose_nodes_are_dead() {
    let sandbox = Sandbox::new();
    let up = || sandbox.farline("up --cluster lab --nodes 3 --disorder harsh");
    succeed(&mut up());
    fail(&mut up(), "in use");
    assert_serves(sandbox.path("lab").to_str().unwrap());

    sandbox.processes().into_iter().for_each(|pid| signal(pid, Signal::KILL));
    wait_until("the directory is taken over", || up().output().unwrap().status.success());
    assert_serves(sandbox.path("lab").to_str().unwrap());
    succeed(&mut sandbox.farline("down --cluster lab"));
    sandbox.assert_empty();
}

#[test]
fn other_peoples_files_are_left_alone() {
    let sandbox = Sandbox::new();
    let (folder, theirs) = (sandbox.path("lab"), sandbox.path("lab/secret"));
    fs::create_dir(&folder).unwrap();
    fs::write(&theirs, "mine").unwrap();
    fail(&mut sandbox.farline("up --cluster lab"), "\"secret\", which is not farline's");
    succeed(&mut sandbox.farline("down --cluster lab"));
    assert_eq!((fs::read_to_string(&theirs).unwrap().as_str(), count_files(&folder)), ("mine", 1));

    fs::remove_file(&theirs).unwrap();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    succeed(&mut sandbox.farline("down --cluster lab"));
    assert!(folder.exists() && count_files(&folder) == 0, "a directory that was there is emptied and kept");

    fs::remove_dir(&folder).unwrap();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    fs::write(sandbox.path("lab/notes"), "mine").unwrap();
    succeed(&mut sandbox.farline("down --cluster lab"));
    assert!(sandbox.path("lab/notes").exists() && count_files(&folder) == 1);
}

#[test]
fn files_that_others_have_put_among_the_clusters_are_left_alone() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    let theirs = ["data/result.csv", "data/node-0/notes", "logs/job.log", "processes/list", "secret.backup"];
    let theirs = theirs.map(|name| sandbox.path("lab").join(name));
    theirs.iter().for_each(|path| fs::write(path, "mine").unwrap());
    succeed(&mut sandbox.farline("down --cluster lab --discard-checkpoints"));
    theirs.iter().for_each(|path| assert!(path.exists(), "{path:?} is gone"));
    let left = ["lab", "lab/data", "lab/logs", "lab/processes"].map(|name| count_files(&sandbox.path(name)));
    assert!(sandbox.path("lab/farline-cluster").exists(), "the mark stays with the folders");
    assert_eq!(left, [5, 2, 1, 1]);
}

#[test]
fn a_file_that_down_has_left_among_the_logs_does_not_keep_the_next_cluster_out() {
    let sandbox = Sandbox::new();
    let theirs = sandbox.path("lab/logs/job.log");
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    fs::write(&theirs, "mine").unwrap();
    succeed(&mut sandbox.farline("down --cluster lab"));
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    fs::remove_file(&theirs).unwrap();
    succeed(&mut sandbox.farline("down --cluster lab"));
    assert!(!sandbox.path("lab").exists());
}

#[test]
fn nor_does_a_file_beside_the_logs() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    ["lab/logs/job.log", "lab/notes"].iter().for_each(|name| fs::write(sandbox.path(name), "mine").unwrap());
    succeed(&mut sandbox.farline("down --cluster lab"));
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    succeed(&mut sandbox.farline("down --cluster lab"));
    assert_eq!(fs::read_to_string(sandbox.path("lab/notes")).unwrap(), "mine");
}

#[test]
fn a_checkpoint_comes_back_as_down_says_though_a_file_has_been_put_beside_it() {
    let sandbox = Sandbox::new();
    let run = |words: &str| drop(succeed(&mut sandbox.farline(&format!("{words} --cluster lab"))));
    ["up --nodes 3", "table create kept --records 1 value:u64", "checkpoint"].into_iter().for_each(run);
    fs::write(sandbox.path("lab/notes"), "mine").unwrap();
    ["down", "up --nodes 3", "restore --checkpoint LAST", "get kept 0", "down --discard-checkpoints"]
        .into_iter()
        .for_each(run);
    assert_eq!(count_files(&sandbox.path("lab")), 1);
    assert_eq!(fs::read_to_string(sandbox.path("lab/notes")).unwrap(), "mine");
}

/// As from another container, each entry is given the name of a process that is not running here.
#[test]
fn up_and_down_leave_a_cluster_whose_processes_they_cannot_see() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    // A node would end on missing its entry.
    sandbox.processes().into_iter().for_each(stop);
    let list = sandbox.path("lab/processes");
    for entry in Vec::from_iter(fs::read_dir(&list).unwrap().flatten()) {
        let name = entry.file_name().into_string().unwrap().replacen('.', ".1", 1);
        fs::rename(entry.path(), list.join(name)).unwrap();
    }
    for command in ["up --cluster lab --nodes 3", "down --cluster lab"] {
        fail(&mut sandbox.farline(command), "cannot be seen from here");
    }

    // The locks of another machine may not show.
    sandbox.processes().into_iter().for_each(|pid| signal(pid, Signal::KILL));
    fs::write(list.join("77.1.another-boot"), "another-host\n").unwrap();
    wait_until("only that machine stands in the way", || {
        let output = sandbox.farline("up --cluster lab --nodes 3").output().unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("nodes on another-host")
    });
}

/// Its entries are empty, its nodes do not lock them, and it records no place.
#[test]
fn up_and_down_leave_a_cluster_that_an_older_build_started() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    for entry in Vec::from_iter(fs::read_dir(sandbox.path("lab/processes")).unwrap().flatten()) {
        fs::write(sandbox.path("empty"), "").unwrap();
        fs::rename(sandbox.path("empty"), entry.path()).unwrap();
    }
    fs::remove_file(sandbox.path("lab").join(farline_config::PLACE_FILE)).unwrap();
    fail(&mut sandbox.farline("up --cluster lab --nodes 3"), "an older build");
    fail(&mut sandbox.farline("down --cluster lab"), "an older build");
    assert_serves(sandbox.path("lab").to_str().unwrap());
}

#[test]
fn a_copy_of_a_directory_is_not_the_running_cluster() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    wait_until("it is copied between two changes of map", || {
        let mut copy = Command::new("cp");
        copy.arg("-aT").args(["lab", "copy"].map(|name| sandbox.path(name))).status().unwrap().success()
    });
    fail(&mut sandbox.farline("table list --cluster copy"), "there is no cluster at");
    assert!(succeed(&mut sandbox.farline("down --cluster copy")).contains("stopped 0 nodes"));
    assert_serves(sandbox.path("lab").to_str().unwrap());
}

#[test]
fn down_on_a_copy_that_is_where_the_original_was_stops_none_of_its_nodes() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    fs::rename(sandbox.path("lab"), sandbox.path("moved")).unwrap();
    wait_until("it is copied between two changes of map", || {
        let mut copy = Command::new("cp");
        copy.arg("-aT").args(["moved", "lab"].map(|name| sandbox.path(name))).status().unwrap().success()
    });
    fail(&mut sandbox.farline("table list --cluster lab"), "there is no cluster at");
    assert!(succeed(&mut sandbox.farline("down --cluster lab")).contains("stopped 0 nodes"));
    assert_serves(sandbox.path("moved").to_str().unwrap());
    assert!(succeed(&mut sandbox.farline("down --cluster moved")).contains("stopped 3 nodes"));
}

#[test]
fn down_stops_the_nodes_of_the_original_alone_however_it_was_copied() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    let copy = |options: &str, name: &str| {
        wait_until("it is copied between two changes of map", || {
            let _ = fs::remove_dir_all(sandbox.path(name));
            let paths = ["lab", name].map(|name| sandbox.path(name));
            Command::new("cp").arg(options).args(paths).status().unwrap().success()
        });
    };
    copy("-a", "snapshot");
    // On another file system it may have the inode that it records.
    farline_config::record_place(&sandbox.path("snapshot")).unwrap();
    assert!(succeed(&mut sandbox.farline("down --cluster snapshot")).contains("stopped 0 nodes"));
    copy("-as", "symbolic");
    assert!(succeed(&mut sandbox.farline("down --cluster symbolic")).contains("stopped 0 nodes"));
    copy("-al", "hard");
    fail(&mut sandbox.farline("down --cluster hard"), "it is in use");
    assert_serves(sandbox.path("lab").to_str().unwrap());
    assert!(succeed(&mut sandbox.farline("down --cluster lab")).contains("stopped 3 nodes"));
}

/// As `mkdir copy; ln -s lab/* copy` makes it.
#[test]
fn a_directory_of_links_to_a_clusters_folders_is_neither_taken_down_nor_started() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    fs::create_dir(sandbox.path("copy")).unwrap();
    for entry in fs::read_dir(sandbox.path("lab")).unwrap().map(Result::unwrap) {
        std::os::unix::fs::symlink(entry.path(), sandbox.path("copy").join(entry.file_name())).unwrap();
    }
    fail(&mut sandbox.farline("down --cluster copy"), "is a link");
    fail(&mut sandbox.farline("up --cluster copy --nodes 3"), "is a link");
    assert_serves(sandbox.path("lab").to_str().unwrap());
    assert!(succeed(&mut sandbox.farline("down --cluster lab")).contains("stopped 3 nodes"));
}

#[test]
fn down_removes_no_checkpoint_of_another_clusters_node() {
    let sandbox = Sandbox::new();
    for command in ["up --nodes 3", "table create kept --records 10 label:u64", "checkpoint"] {
        succeed(&mut sandbox.farline(&format!("{command} --cluster lab")));
    }
    // As a copy of a cluster whose `data` is a link has it.
    fs::create_dir(sandbox.path("copy")).unwrap();
    fs::copy(sandbox.path("lab/farline-cluster"), sandbox.path("copy/farline-cluster")).unwrap();
    std::os::unix::fs::symlink(sandbox.path("lab/data"), sandbox.path("copy/data")).unwrap();
    fail(&mut sandbox.farline("down --discard-checkpoints --cluster copy"), "a node is using");
    succeed(&mut sandbox.farline("restore --checkpoint LAST --force --cluster lab"));
}

#[test]
fn a_directory_into_which_a_running_cluster_has_been_moved_is_no_copy() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    fs::create_dir(sandbox.path("new")).unwrap();
    for entry in Vec::from_iter(fs::read_dir(sandbox.path("lab")).unwrap().flatten()) {
        fs::rename(entry.path(), sandbox.path("new").join(entry.file_name())).unwrap();
    }
    fail(&mut sandbox.farline("up --cluster new --nodes 3"), "in use by 3 nodes");
    assert!(succeed(&mut sandbox.farline("down --cluster new")).contains("stopped 3 nodes"));
}

#[test]
fn the_owner_of_a_cluster_that_is_gone_leaves_its_successor_alone() {
    let sandbox = Sandbox::new();
    let plan = Plan { nodes: 3, ..Plan::default() };
    let mut first = LocalCluster::start(Path::new(FARLINE), &sandbox.path("lab"), plan).unwrap();
    succeed(&mut sandbox.farline("down --cluster lab"));
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    assert!(first.add_node().is_err());
    drop(first);
    assert_serves(sandbox.path("lab").to_str().unwrap());
}

#[test]
fn down_ends_stopped_nodes_but_not_a_stranger_with_a_reused_id() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    sandbox.processes().into_iter().for_each(stop);

    // The entry that a dead node would have left, had its id since gone to the stranger.
    let mut stranger = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let list = sandbox.path("lab/processes");
    let entry = fs::read_dir(&list).unwrap().next().unwrap().unwrap().file_name().into_string().unwrap();
    let boot = entry.rsplit_once('.').unwrap().1;
    fs::write(list.join(format!("{}.1.{boot}", stranger.id())), "").unwrap();

    assert!(succeed(&mut sandbox.farline("down --cluster lab")).contains("stopped 3 nodes"));
    sandbox.assert_empty();
    assert!(stranger.wait().unwrap().success(), "the stranger was killed");
}

#[test]
fn down_ends_stopped_nodes_that_others_started_and_that_are_not_members() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("secret --cluster lab"));
    let mut by_hand = sandbox.farline("node --cluster lab").stderr(Stdio::null()).spawn().unwrap();
    let mut guest = LocalCluster::attach(Path::new(FARLINE), &sandbox.path("lab"), Plan::default()).unwrap();
    let added = guest.add_node().unwrap();
    let has_enrolled = |pid: u32| guest.directory().has_node(Pid::from_raw(pid as i32).unwrap());
    wait_until("both have enrolled", || has_enrolled(by_hand.id()) && has_enrolled(added));
    [by_hand.id(), added].into_iter().for_each(stop);

    assert!(succeed(&mut sandbox.farline("down --cluster lab")).contains("stopped 2 nodes"));
    sandbox.assert_empty();
    assert!(!by_hand.wait().unwrap().success());
    assert!(guest.add_node().is_err());
    drop(guest);
    assert!(!exists(added));
}

#[test]
fn nodes_started_by_hand_found_a_cluster_and_end_when_its_directory_is_deleted() {
    let sandbox = Sandbox::new();
    fail(&mut sandbox.farline("node --cluster lab"), "there is no cluster at");
    succeed(&mut sandbox.farline("secret --cluster lab"));
    let nodes = ["a", "b", "c"].map(|machine| {
        let mut node = sandbox.farline(&format!("node --cluster lab --nodes 3 --machine {machine}"));
        node.stderr(Stdio::null()).spawn().unwrap()
    });
    assert_serves(sandbox.path("lab").to_str().unwrap());
    fs::remove_dir_all(sandbox.path("lab")).unwrap();
    for mut node in nodes {
        wait_until("the node has ended", || node.try_wait().unwrap().is_some());
    }
    sandbox.assert_empty();
}

/// An `up` that cannot finish, because its last message goes to a socket that is full.
fn start_stuck_up(sandbox: &Sandbox) -> (Child, UnixStream) {
    // A script's background jobs ignore Ctrl-C, and so would `up`, which is to run as in a terminal. Once this
    // process has a handler, its children start with the default.
    signal_hook::flag::register_conditional_default(SIGINT, Arc::new(true.into())).unwrap();
    let (mut output, unread) = UnixStream::pair().unwrap();
    output.set_nonblocking(true).unwrap();
    while output.write(&[0]).is_ok() {}
    output.set_nonblocking(false).unwrap();
    let mut up = sandbox.farline("up --cluster lab --nodes 3");
    (up.stdout(OwnedFd::from(output)).process_group(0).spawn().unwrap(), unread)
}

type Interruption = fn(Pid) -> rustix::io::Result<()>;

/// Ctrl-C, which a terminal sends to the whole process group, and SIGKILL for the group and for its leader.
const INTERRUPTIONS: [Interruption; 3] = [
    |pid| kill_process_group(pid, Signal::INT),
    |pid| kill_process_group(pid, Signal::KILL),
    |pid| kill_process(pid, Signal::KILL),
];

fn interrupt_and_expect_nothing_left(sandbox: &Sandbox, mut owner: Child, interrupt: Interruption) {
    interrupt(Pid::from_child(&owner)).unwrap();
    assert!(!owner.wait().unwrap().success());
    wait_until("every process has ended", || sandbox.processes().is_empty());
    sandbox.assert_empty();
}

#[test]
fn an_interrupted_up_leaves_nothing() {
    for interrupt in INTERRUPTIONS {
        for awaited in ["lab", "lab/logs/node-0.log", "lab/register"] {
            let sandbox = Sandbox::new();
            let (up, _unread) = start_stuck_up(&sandbox);
            wait_until("it has come that far", || sandbox.path(awaited).exists());
            interrupt_and_expect_nothing_left(&sandbox, up, interrupt);
        }
    }
}

/// Whoever removes a cluster reads its list at some moment, and stops only the nodes whose entries are whole.
#[test]
fn a_nodes_entry_is_whole_from_the_moment_that_it_can_be_seen() {
    let sandbox = Sandbox::new();
    let directory = ClusterDirectory::new(&sandbox.path("lab"));
    directory.create().unwrap();
    directory.enrol(getpid()).unwrap();
    let entry = fs::read_dir(sandbox.path("lab/processes")).unwrap().next().unwrap().unwrap().path();
    let whole = fs::read_to_string(&entry).unwrap();
    for _ in 0..500 {
        fs::remove_file(&entry).unwrap();
        let first_seen = thread::scope(|scope| {
            scope.spawn(|| directory.enrol(getpid()).unwrap());
            std::iter::repeat_with(|| fs::read_to_string(&entry)).find_map(Result::ok)
        });
        assert_eq!(first_seen.as_ref(), Some(&whole));
    }
}

#[test]
fn down_removes_the_draft_of_an_entry_whose_writer_was_killed() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("secret --cluster lab"));
    fs::write(sandbox.path(&format!("lab/processes/{}abc", farline_config::DRAFT_PREFIX)), "").unwrap();
    succeed(&mut sandbox.farline("down --cluster lab"));
    sandbox.assert_empty();
}

#[test]
fn an_interrupted_benchmark_leaves_nothing_of_its_temporary_cluster() {
    for interrupt in INTERRUPTIONS {
        let sandbox = Sandbox::new();
        let mut bench = sandbox.farline("bench moves --records 10000 --workers 2 --seconds 600");
        let mut bench = bench.stderr(Stdio::piped()).process_group(0).spawn().unwrap();
        let mut messages = BufReader::new(bench.stderr.take().unwrap()).lines();
        assert!(messages.any(|line| line.unwrap().contains("measuring")));
        assert!(sandbox.processes().len() > 5 + 2 && !sandbox.files().is_empty());
        interrupt_and_expect_nothing_left(&sandbox, bench, interrupt);
    }
}

#[test]
fn a_failed_start_quotes_the_log_and_leaves_nothing() {
    let sandbox = Sandbox::new();
    fail(&mut sandbox.farline("up --cluster lab --nodes 2"), "needs 3 nodes");
    fail(&mut sandbox.farline("up --cluster etcd://localhost:1/lab"), "is not a directory");
    fail(&mut sandbox.farline("up"), "--cluster or FARLINE_CLUSTER");
    sandbox.assert_empty();

    // A program whose second node fails. It is written by another process, so that no test that is
    // starting a child just now holds it open for writing, which would stop it from being run.
    let program = sandbox.path("program");
    let script = format!(
        "#!/bin/sh\ncase \"$*\" in *local-1*) echo no room; exit 1;; esac\nTMPDIR='{}' exec '{FARLINE}' \"$@\"",
        program.parent().unwrap().display()
    );
    succeed(
        Command::new("sh").args(["-c", "printf %s \"$0\" >\"$1\"; chmod +x \"$1\"", &script]).arg(&program),
    );
    let error = LocalCluster::start(&program, &sandbox.path("lab"), Plan::default()).unwrap_err();
    assert!(error.to_string().contains("node 1 did not start; its log ends:\nno room"), "{error:#}");
    fs::remove_file(program).unwrap();
    sandbox.assert_empty();
}

#[test]
fn a_dropped_cluster_is_gone_at_once() {
    let cluster = common::cluster_with(Plan { nodes: 3, ..Plan::default() });
    let (directory, pids) = (Path::new(cluster.name()).to_owned(), cluster.pids());
    assert!(directory.exists() && pids.iter().copied().all(exists));
    drop(cluster);
    assert!(!directory.exists() && !pids.into_iter().any(exists));
}

#[test]
fn the_secret_is_private_and_a_wrong_one_is_turned_away() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3"));
    let path = sandbox.path("lab/secret");
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    let (secret, pids) = (fs::read(&path).unwrap(), sandbox.processes());

    fs::write(&path, "ab".repeat(32)).unwrap();
    fail(&mut sandbox.farline("status --cluster lab"), "secret");
    fs::write(&path, secret).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
    fail(&mut sandbox.farline("status --cluster lab"), "chmod 600");
    fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();

    assert_serves(sandbox.path("lab").to_str().unwrap());
    assert_eq!(sandbox.processes(), pids);
}
