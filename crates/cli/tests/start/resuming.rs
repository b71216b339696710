//! The records of a stop come back though the first machine to try cannot bring them.

use std::fs;
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal};

use crate::common::{succeed, wait_until};
use crate::{Machines, WHOLE};

/// The first three of so many machines serve a record.
fn serving(count: usize) -> Machines {
    let machines = Machines::new(count);
    (0..3).for_each(|machine| machines.start_together(machine..machine + 1));
    machines.await_output("status", WHOLE);
    for arguments in ["table create graph --records 9 label:u64", "update graph 7.label=42"] {
        succeed(&mut machines.farline(1, arguments));
    }
    machines
}

fn stopped(count: usize) -> Machines {
    let machines = serving(count);
    succeed(&mut machines.farline(1, "stop --checkpoint"));
    machines.await_ending();
    machines
}

/// A node with the machine's disk, and no supervisor.
fn bare_node(machines: &Machines, machine: usize) -> Child {
    let place = format!("--machine m{machine} --listen {}:7400", machines.hosts[machine]);
    let mut command = machines.farline(0, &format!("node --nodes 3 --agent-threads 1 {place} --data"));
    command
        .arg(machines.folder(&machine.to_string()).parent().unwrap())
        .stderr(Stdio::null())
        .spawn()
        .unwrap()
}

#[test]
fn another_machine_restores_if_the_highest_address_has_no_supervisor() {
    let machines = stopped(3);
    let mut node = bare_node(&machines, 2);
    machines.start_together(0..2);
    machines.await_output("get graph 7", "7: label=42");
    node.kill().and_then(|()| node.wait()).unwrap();
}

/// Leaves one copy of the checkpoint, on the disk of a fourth machine.
fn take_checkpoint_away(machines: &Machines) {
    let data = |machine: &str| machines.folder(machine).parent().unwrap().to_owned();
    fs::create_dir_all(data("3")).unwrap();
    for machine in ["0", "1", "2"] {
        let mut entries = fs::read_dir(data(machine)).unwrap().map(Result::unwrap);
        let Some(saved) = entries.find(|it| it.file_name().to_str().unwrap().starts_with("checkpoint-"))
        else {
            continue;
        };
        let moved = fs::rename(saved.path(), data("3").join(saved.file_name()));
        moved.or_else(|_| fs::remove_dir_all(saved.path())).unwrap();
    }
}

#[test]
fn readers_wait_until_a_further_machine_brings_the_checkpoint() {
    let machines = stopped(4);
    take_checkpoint_away(&machines);
    let starts = [0, 1, 2].map(|it| machines.start(it).stdout(Stdio::null()).spawn().unwrap());
    machines.await_output("status", "tries again: no node has checkpoint");
    assert!(starts.map(|mut it| it.wait().unwrap().success()).contains(&false));
    let reader = machines.farline(1, "get graph 7").stdout(Stdio::piped()).spawn().unwrap();
    // It has no supervisor, so one of those that have failed must try again.
    let mut node = bare_node(&machines, 3);
    assert_eq!(String::from_utf8_lossy(&reader.wait_with_output().unwrap().stdout), "7: label=42\n");
    node.kill().and_then(|()| node.wait()).unwrap();
}

#[test]
fn the_others_finish_the_restore_of_a_machine_that_is_lost_while_it_loads() {
    const RECORDS: usize = 500_000;
    let machines = Machines::new(4);
    (0..4).for_each(|machine| machines.start_together(machine..machine + 1));
    machines.await_output("status", "4 nodes, every shard has three complete replicas");
    fs::write(machines.sandbox.path("labels.csv"), "label\n".to_owned() + &"42\n".repeat(RECORDS)).unwrap();
    for arguments in [
        &format!("table create graph --records {RECORDS} label:u64"),
        "load graph labels.csv",
        "stop --checkpoint",
    ] {
        succeed(&mut machines.farline(1, arguments));
    }
    machines.await_ending();
    let starts = [0, 1, 2, 3].map(|it| machines.start(it).stdout(Stdio::null()).spawn().unwrap());
    let have_logged = |text: &str| {
        let log =
            |machine: usize| fs::read_to_string(machines.folder(&machine.to_string()).join("start.log"));
        Vec::from_iter((0..4).filter(|&machine| log(machine).is_ok_and(|it| it.contains(text))))
    };
    wait_until("one is loading", || !have_logged("restoring: loading").is_empty());
    let lost = have_logged("restoring: loading")[0];
    machines.power_off(lost);
    let mut get = machines.farline((lost + 1) % 4, &format!("get graph {}", RECORDS - 1));
    get.env("FARLINE_CLUSTER", machines.name_of(0..4));
    wait_until("the records are back", || {
        let output = get.output().unwrap();
        assert!(!String::from_utf8_lossy(&output.stderr).contains("there is no table"), "{output:?}");
        output.stdout.ends_with(b"label=42\n")
    });
    starts.into_iter().for_each(|mut start| _ = start.wait());
}

#[test]
fn the_supervisor_of_a_node_that_crashes_during_a_stop_ends_too() {
    let machines = serving(4);
    machines.start_together(3..4);
    machines.await_output("status", "4 nodes, every shard has three complete replicas");
    let data = machines.folder("2").parent().unwrap().to_owned();
    let mut stop = machines.farline(1, "stop --checkpoint").spawn().unwrap();
    wait_until("all is saved", || {
        fs::read_dir(&data).unwrap().any(|it| it.unwrap().path().join("confirmed").exists())
    });
    wait_until("the stop is over", || {
        let nodes = machines.processes_with(&format!("\0--listen\0{}:7400\0", machines.hosts[2]));
        let pids = nodes.into_iter().filter_map(|pid| Pid::from_raw(pid as i32));
        pids.for_each(|pid| _ = rustix::process::kill_process(pid, Signal::KILL));
        stop.try_wait().unwrap().is_some()
    });
    assert!(stop.wait().unwrap().success());
    machines.await_ending();
}
