//! However a command ends, its exit status says whether its change happened.

use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Stdio};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;

use crate::common::{connect, signal, stop, wait_until};
use crate::lab::Lab;

fn full_disk() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

#[test]
fn output_that_cannot_be_written_fails_only_a_command_that_changes_nothing() {
    let lab = Lab::new();
    fs::write(lab.sandbox.path("t.csv"), "x\n7\n").unwrap();
    for (arguments, status) in [
        ("table create t --records 1 x:i64", 0),
        ("table create u --records 1 x:i64 --json", 0),
        ("load t t.csv", 0),
        ("update t 0.x+=5", 0),
        ("update t --if 0.x==0 0.x=1", 3),
        ("update t 1.x=1", 1),
        ("export t copy.csv", 0),
        ("checkpoint", 0),
        ("checkpoint --json", 0),
        ("table drop u", 0),
        ("table list", 1),
        ("get t 0", 1),
        ("status", 1),
        ("verify --json", 1),
    ] {
        let ended = lab.command(arguments).stdout(full_disk()).stderr(full_disk()).status().unwrap();
        assert_eq!(ended.code(), Some(status), "{arguments}");
    }
    assert_eq!(fs::read_to_string(lab.sandbox.path("copy.csv")).unwrap(), "x\n12\n");
    let said = lab.command("update t 0.x+=1").stdout(full_disk()).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("No space left"));
}

fn catches(command: &Child, signal: Signal) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", command.id())).unwrap();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
    u64::from_str_radix(mask.trim(), 16).unwrap() >> (signal.as_raw() - 1) & 1 == 1
}

/// Returns its exit status and what it said.
fn interrupt(mut command: Child) -> (Option<i32>, String) {
    // One signal could be lost, if it came just as its handler was being set up.
    wait_until("it has ended", || {
        signal(command.id(), Signal::TERM);
        command.try_wait().unwrap().is_some()
    });
    let ended = command.wait_with_output().unwrap();
    (ended.status.code(), String::from_utf8(ended.stderr).unwrap())
}

#[test]
fn a_change_that_a_signal_cuts_short_says_whether_it_may_have_happened() {
    let lab = Lab::new();
    lab.run("table create t --records 1 x:i64");
    lab.cluster.pids().into_iter().for_each(stop);
    for arguments in ["update t 0.x+=1", "table create u --records 1 x:i64", "table drop t"] {
        let command = lab.command(arguments).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        wait_until("it has begun", || catches(&command, Signal::TERM));
        let (status, said) = interrupt(command);
        assert!(status == Some(1) && said.contains("interrupted"), "{arguments}: {status:?}, {said}");
    }
    lab.cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
}

#[test]
fn a_load_that_a_signal_cuts_short_says_so() {
    // So long a load cannot end before its first record has been seen.
    const RECORDS: usize = 3_000_000;
    let lab = Lab::new();
    lab.run(&format!("table create t --records {RECORDS} a:u8"));
    fs::write(lab.sandbox.path("t.csv"), format!("a\n{}", "1\n".repeat(RECORDS))).unwrap();
    let mut client = connect(&lab.cluster);
    let table = client.open_table("t").unwrap();
    let load = lab.command("load t t.csv").stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the load has begun", || client.read(&table, &[0]).unwrap().bytes(0) == [1]);
    let (status, said) = interrupt(load);
    assert!(status == Some(4) && said.contains("stopped part of the way"), "{status:?}, {said}");
}

#[test]
fn a_load_that_is_paused_while_it_reads_its_file_stops_there() {
    // As many as are read at a time.
    const PIECE: u64 = 8192;
    let lab = Lab::new();
    lab.run(&format!("table create t --records {} a:bytes1024", 4 * PIECE));
    let line = format!("{}\n", "01".repeat(1024));
    fs::write(lab.sandbox.path("t.csv"), format!("a\n{}", line.repeat(4 * PIECE as usize))).unwrap();
    let mut client = connect(&lab.cluster);
    let table = client.open_table("t").unwrap();
    let mut is_loaded = |id| client.read(&table, &[id]).unwrap().bytes(0)[0] == 1;
    let mut load = lab.command("load t t.csv").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("a piece is loaded", || is_loaded(PIECE - 1));
    thread::sleep(Duration::from_millis(10));
    signal(load.id(), Signal::STOP);
    thread::sleep(Duration::from_millis(2500));
    let was_over = is_loaded(4 * PIECE - 1);
    signal(load.id(), Signal::CONT);
    let status = load.wait().unwrap().code();
    assert!(was_over || (status == Some(4) && !is_loaded(4 * PIECE - 1)), "{status:?}");
}

#[test]
fn a_load_that_is_paused_while_it_checks_its_file_goes_no_further() {
    const RECORDS: u64 = 32_768;
    let lab = Lab::new();
    lab.run(&format!("table create t --records {RECORDS} a:bytes1024"));
    let line = format!("{}\n", "01".repeat(1024));
    fs::write(lab.sandbox.path("t.csv"), format!("a\n{}", line.repeat(RECORDS as usize))).unwrap();
    let mut client = connect(&lab.cluster);
    let table = client.open_table("t").unwrap();
    let mut is_over = || client.read(&table, &[RECORDS - 1]).unwrap().bytes(0)[0] == 1;
    let mut load = lab.command("load t t.csv").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let descriptors = format!("/proc/{}/fd", load.id());
    wait_until("it has opened its file", || {
        let mut open = fs::read_dir(&descriptors).unwrap().flatten();
        open.any(|it| fs::read_link(it.path()).is_ok_and(|path| path.ends_with("t.csv"))) || is_over()
    });
    signal(load.id(), Signal::STOP);
    thread::sleep(Duration::from_millis(2500));
    let was_over = is_over();
    signal(load.id(), Signal::CONT);
    let status = load.wait().unwrap();
    assert!(was_over || !(status.success() || is_over()), "{status}");
}

#[test]
fn an_update_or_a_load_that_is_paused_while_it_connects_changes_nothing() {
    let lab = Lab::new();
    lab.run("table create late --records 1 a:u64");
    fs::write(lab.sandbox.path("late.csv"), "a\n1\n").unwrap();
    lab.cluster.pids().into_iter().for_each(stop);
    let commands = ["update late 0.a=1", "load late late.csv"]
        .map(|line| lab.command(line).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    for command in &commands {
        wait_until("it has begun", || catches(command, Signal::TERM));
        stop(command.id());
    }
    lab.cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
    thread::sleep(Duration::from_millis(2500));
    for command in commands {
        signal(command.id(), Signal::CONT);
        let ended = command.wait_with_output().unwrap();
        assert!(String::from_utf8_lossy(&ended.stderr).contains("paused"), "{ended:?}");
    }
    let mut client = connect(&lab.cluster);
    let table = client.open_table("late").unwrap();
    assert_eq!(client.read(&table, &[0]).unwrap().bytes(0)[0], 0);
}

#[test]
fn ctrl_c_in_an_update_says_how_that_went_and_still_stops_a_script() {
    let lab = Lab::new();
    lab.cluster.pids().into_iter().for_each(stop);
    let update = lab.command("update t 0.x+=1").stderr(Stdio::piped()).spawn().unwrap();
    // That handler is set up after the one for Ctrl-C.
    wait_until("it has begun", || catches(&update, Signal::TERM));
    signal(update.id(), Signal::INT);
    let ended = update.wait_with_output().unwrap();
    lab.cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
    // A shell stops its script only if the command died of the signal.
    assert_eq!(ended.status.signal(), Some(Signal::INT.as_raw()));
    assert!(String::from_utf8_lossy(&ended.stderr).contains("interrupted"));
}

#[test]
fn an_operators_command_that_a_signal_cuts_short_says_what_may_have_happened() {
    let lab = Lab::new();
    lab.cluster.pids().into_iter().for_each(stop);
    for arguments in ["checkpoint", "restore --force", "salvage --give-up 127.0.0.1:1", "drain 127.0.0.1:1"] {
        let command = lab.command(arguments).stderr(Stdio::piped()).spawn().unwrap();
        wait_until("it has begun", || catches(&command, Signal::TERM));
        let (status, said) = interrupt(command);
        assert!(status == Some(4) && said.contains("interrupted"), "{arguments}: {status:?}, {said}");
    }
    lab.cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
}

#[test]
fn an_operators_command_in_the_background_of_a_script_leaves_ctrl_c_ignored() {
    let lab = Lab::new();
    lab.cluster.pids().into_iter().for_each(stop);
    let mut shell = std::process::Command::new("sh");
    shell.args([
        "-c",
        "trap '' INT; exec \"$0\" checkpoint --cluster \"$1\"",
        crate::common::FARLINE,
        lab.cluster.name(),
    ]);
    let command = shell.stderr(Stdio::piped()).spawn().unwrap();
    wait_until("it has begun", || catches(&command, Signal::TERM));
    assert!(!catches(&command, Signal::INT));
    interrupt(command);
    lab.cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
}
