//! Neither `farline up` nor `farline down` loses what the redo logs have, and nor does an orderly end of the nodes.

mod common;

use std::fs;
use std::process::Command;

use common::{FARLINE, Sandbox, fail, signal, succeed, wait_until};
use farline_node::UnusedLog;
use farline_protocol::redo::{LABEL, Label};
use rustix::process::Signal;

struct Laptop(Sandbox);

impl Laptop {
    /// A cluster that has confirmed the value 5.
    fn up(options: &str) -> Laptop {
        let laptop = Laptop(Sandbox::new());
        laptop.run(&[&format!("up {options}"), "table create t --records 9 a:u64", "update t 7.a=5", "sync"]);
        laptop
    }

    fn farline(&self, words: &str) -> Command {
        let fast = self.0.path("fast");
        self.0.farline(&format!("{} --cluster c", words.replace("FAST", fast.to_str().unwrap())))
    }

    fn run(&self, steps: &[&str]) -> String {
        steps.iter().fold(String::new(), |_, it| succeed(&mut self.farline(it))).trim().to_owned()
    }

    fn signal_all(&self, signals: &[Signal]) {
        let pids = self.0.processes();
        signals.iter().for_each(|&it| pids.iter().for_each(|&pid| signal(pid, it)));
        self.0.await_end_of(&pids);
    }

    /// Returns the command that it advises.
    fn down(&self) -> String {
        let output = self.farline("down").output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() && self.0.processes().is_empty(), "{said}");
        let advice = said.split('`').nth(1).expect("it keeps the logs");
        format!("up --kept-logs{}", advice.split_once("--kept-logs").unwrap().1)
    }
}

#[test]
fn down_keeps_the_only_saved_copy_where_the_next_cluster_does_not_find_it() {
    for options in ["--nodes 3", "--nodes 3 --redo FAST"] {
        let laptop = Laptop::up(options);
        let first = laptop.down();
        laptop.run(&[&format!("up {options}"), "table create t --records 9 a:u64", "update t 7.a=6", "sync"]);
        fail(&mut laptop.farline(&first), "there is a cluster at");
        laptop.signal_all(&[Signal::STOP, Signal::KILL]);
        let second = laptop.down();
        fail(&mut laptop.farline("up --kept-logs 1"), "no logs of that name");

        assert_eq!(laptop.run(&[&first, "get t 7"]), "7: a=5");
        laptop.down();
        assert_eq!(laptop.run(&[&second, "get t 7"]), "7: a=6");
        laptop.run(&["down --discard-checkpoints"]);
        let _it_is_empty_if_it_is_there = fs::remove_dir(laptop.0.path("fast"));
        laptop.0.assert_empty();
    }
}

#[test]
fn down_keeps_no_log_whose_tables_have_been_dropped() {
    let laptop = Laptop::up("--nodes 3");
    laptop.run(&["table drop t", "down"]);
    laptop.0.assert_empty();
}

#[test]
fn down_of_a_copy_leaves_the_logs_that_the_original_has_elsewhere() {
    let laptop = Laptop::up("--nodes 3 --redo FAST");
    laptop.signal_all(&[Signal::STOP, Signal::KILL]);
    succeed(Command::new("cp").arg("-a").args(["c", "copy"].map(|it| laptop.0.path(it))));
    succeed(&mut laptop.0.farline("down --discard-checkpoints --cluster copy"));
    assert_eq!(laptop.run(&["up --redo FAST --nodes 3", "get t 7"]), "7: a=5");
}

#[test]
fn down_leaves_the_logs_of_another_cluster_that_has_used_the_same_folder_since() {
    for down in ["down", "down --discard-checkpoints"] {
        let laptop = Laptop::up("--nodes 3 --redo FAST");
        laptop.signal_all(&[Signal::STOP, Signal::KILL]);
        let other = |words: &str| succeed(&mut laptop.0.farline(&format!("{words} --cluster other")));
        let up = format!("up --nodes 3 --redo {}", laptop.0.path("fast").display());
        [&up, "update t 7.a=6", "sync"].into_iter().for_each(|it| _ = other(it));
        laptop.signal_all(&[Signal::STOP, Signal::KILL]);
        laptop.run(&[down]);
        other(&up);
        assert_eq!(other("get t 7").trim(), "7: a=6");
    }
}

#[test]
fn a_start_that_fails_does_not_forget_the_logs_on_a_disk_that_is_not_mounted() {
    let laptop = Laptop::up("--nodes 3 --redo FAST");
    laptop.signal_all(&[Signal::STOP, Signal::KILL]);
    let [fast, away] = ["fast", "away"].map(|it| laptop.0.path(it));
    fs::rename(&fast, &away).and_then(|()| fs::create_dir(&fast)).unwrap();
    let mut up = laptop.farline("up").spawn().unwrap();
    wait_until("its nodes run", || fast.join("node-2/disk").exists());
    signal(up.id(), Signal::INT);
    assert!(!up.wait().unwrap().success());
    wait_until("they have ended", || laptop.0.processes().is_empty());
    fail(&mut laptop.farline("up"), "mount their disks");
    laptop.signal_all(&[Signal::STOP, Signal::KILL]);
    fs::remove_dir_all(&fast).and_then(|()| fs::rename(&away, &fast)).unwrap();
    assert_eq!(laptop.run(&["up", "get t 7"]), "7: a=5");
}

#[test]
fn a_power_cut_before_the_first_receipt_leaves_no_logs_to_wait_for() {
    let laptop = Laptop::up("--nodes 3");
    laptop.signal_all(&[Signal::STOP, Signal::KILL]);
    for node in 0..3 {
        let folder = laptop.0.path(&format!("c/data/node-{node}/redo"));
        let label = UnusedLog::take(&folder).unwrap().unwrap().label().unwrap();
        fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
        fs::write(folder.join(LABEL), Label { receipt: None, ..label }.encode()).unwrap();
    }
    assert!(laptop.run(&["up"]).starts_with("3 nodes"));
}

#[test]
fn up_remembers_how_many_nodes_there_were_and_where_their_logs_are() {
    let laptop = Laptop::up("--nodes 6 --redo FAST");
    laptop.signal_all(&[Signal::STOP, Signal::KILL]);
    assert_eq!(laptop.run(&["up", "get t 7"]), "7: a=5");
    assert_eq!(laptop.0.processes().len(), 6);
    assert!(laptop.run(&["down --discard-checkpoints", "up"]).starts_with("5 nodes"));
}

#[test]
fn up_starts_the_nodes_whose_disks_a_cluster_waits_for() {
    let laptop = Laptop::up("--nodes 5");
    let killed = &laptop.0.processes()[..3];
    [Signal::STOP, Signal::KILL].into_iter().for_each(|it| killed.iter().for_each(|&pid| signal(pid, it)));
    let status = || String::from_utf8(laptop.farline("status").output().unwrap().stdout).unwrap();
    wait_until("status asks for them", || status().contains("with their disks"));
    // The survivors have later updates, which only an operator may give up.
    fail(&mut laptop.farline("up"), "farline recover");
    assert_eq!(laptop.0.processes().len(), 5);
    assert_eq!(laptop.run(&["recover", "get t 7"]), "7: a=5");
}

#[test]
fn nodes_that_are_told_to_end_sync_their_logs_first() {
    let laptop = Laptop::up("--nodes 3");
    for value in 6..9 {
        laptop.run(&[&format!("update t 7.a={value}")]);
        laptop.signal_all(&[Signal::TERM]);
        assert_eq!(laptop.run(&["up", "get t 7"]), format!("7: a={value}"));
        laptop.run(&["sync"]);
    }
}

#[test]
fn a_folder_in_memory_is_no_disk_unless_the_log_is_asked_for() {
    let sandbox = Sandbox::new();
    fs::create_dir(sandbox.path("memory")).unwrap();
    let script = r#"mount -t tmpfs -o mode=700 none memory && export FARLINE_CLUSTER=memory/c && exec 2>&1 &&
        "$0" up --nodes 3 && ! "$0" sync && "$0" down &&
        "$0" up --nodes 3 --redo on && "$0" sync && "$0" stop &&
        ! "$0" node --data memory/c/data/node-0 && "$0" down"#;
    let mut shell = Command::new("unshare");
    shell.args(["--map-root-user", "--mount", "sh", "-c", script, FARLINE]).current_dir(sandbox.path(""));
    let said = succeed(shell.envs(sandbox.command().get_envs().filter_map(|(name, it)| Some((name, it?)))));
    for words in ["is in memory, so no redo log", "keeps no redo log", "give `--redo on`"] {
        assert!(said.contains(words), "{said}");
    }
}
