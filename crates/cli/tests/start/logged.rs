//! Stops of a cluster that keeps a redo log (P16).

use std::fs;
use std::process::Command;
use std::thread;

use rustix::process::Signal;

use crate::common::{fail, json, signal, succeed, wait_until};
use crate::{Machines, WHOLE};

/// Starts the three machines with `--redo`, and returns what they say.
fn start_with(machines: &Machines, redo: &str) -> Vec<String> {
    thread::scope(|scope| {
        let start = |machine| scope.spawn(move || succeed(machines.start(machine).args(["--redo", redo])));
        Vec::from_iter((0..3).map(start)).into_iter().map(|it| it.join().unwrap()).collect()
    })
}

fn serving() -> Machines {
    let machines = Machines::new(3);
    machines.start_together(0..1);
    machines.start_together(1..3);
    machines.await_output("status", WHOLE);
    for arguments in ["table create graph --records 9 label:u64", "update graph 7.label=42"] {
        succeed(&mut machines.farline(1, arguments));
    }
    machines
}

/// Its node may add a file meanwhile.
fn remove_log(machines: &Machines, machine: &str) {
    wait_until("the log has gone", || {
        fs::remove_dir_all(machines.folder(machine).with_file_name("redo")).is_ok()
    });
}

/// Returns whether the stop has needed a checkpoint.
fn stop(machines: &Machines, arguments: &str) -> bool {
    let stopped = json(&mut machines.farline(1, arguments));
    machines.await_ending();
    assert_ne!(stopped["is_in_log"] == true, stopped["checkpoint"].is_object(), "{stopped}");
    stopped["checkpoint"].is_object()
}

#[test]
fn a_stop_leaves_the_records_in_the_logs_and_nodes_without_those_found_no_empty_cluster() {
    let machines = serving();
    assert!(!stop(&machines, "stop"));
    let said = start_with(&machines, "off");
    assert!(said.iter().all(|it| it.contains("in the redo logs")), "{said:?}");
    for restore in ["restore --checkpoint LAST --nodes 3", "restore --empty --nodes 3"] {
        fail(&mut machines.farline(1, restore), "redo logs may have later updates");
    }
    (0..3).for_each(|machine| machines.power_off(machine));
    start_with(&machines, "on");
    machines.await_output("get graph 7", "7: label=42");

    // That is the way to turn the log off.
    assert!(stop(&machines, "stop --checkpoint"));
    start_with(&machines, "off");
    machines.await_output("get graph 7", "7: label=42");
    assert!(json(&mut machines.farline(1, "status"))["durability"].is_null());
}

#[test]
fn after_a_stop_one_command_goes_on_without_a_disk() {
    let machines = serving();
    assert!(!stop(&machines, "stop"));
    remove_log(&machines, "2");
    let said = start_with(&machines, "on");
    assert!(said[..2].iter().all(|it| it.contains("farline recover")), "{said:?}");
    succeed(&mut machines.farline(0, &format!("recover --without {}:7400", machines.hosts[2])));
    machines.await_output("get graph 7", "7: label=42");
}

#[test]
fn a_stop_takes_a_checkpoint_if_a_log_is_stuck_and_the_next_start_does_not_go_back_to_the_logs() {
    let machines = serving();
    succeed(&mut machines.farline(1, "sync"));
    remove_log(&machines, "2");
    succeed(&mut machines.farline(1, "update graph 7.label=43"));
    assert!(stop(&machines, "stop"));
    machines.start_together(0..3);
    machines.await_output("get graph 7", "7: label=43");

    succeed(&mut machines.farline(1, "update graph 7.label=44"));
    succeed(&mut machines.farline(1, "sync"));
    (0..3).for_each(|machine| machines.power_off(machine));
    machines.start_together(0..3);
    machines.await_output("get graph 7", "7: label=44");
}

#[test]
fn after_a_power_cut_only_a_forced_restore_gives_the_logs_up() {
    let machines = serving();
    for arguments in ["checkpoint", "update graph 7.label=43", "sync"] {
        succeed(&mut machines.farline(1, arguments));
    }
    machines.processes_with("\0node\0").into_iter().for_each(crate::common::stop);
    (0..3).for_each(|machine| machines.power_off(machine));
    ["1", "2"].into_iter().for_each(|machine| remove_log(&machines, machine));
    machines.start_together(0..3);
    let restore = "restore --checkpoint LAST --confirm-ended";
    fail(&mut machines.farline(1, restore), "redo logs may have later updates");
    succeed(&mut machines.farline(1, &format!("{restore} --force")));
    machines.await_output("get graph 7", "7: label=42");
}

#[test]
fn after_a_power_cut_without_logs_nodes_that_keep_one_are_restored_as_any_others() {
    let machines = serving();
    assert!(stop(&machines, "stop --checkpoint"));
    start_with(&machines, "off");
    machines.await_output("get graph 7", "7: label=42");
    for arguments in ["update graph 7.label=43", "checkpoint"] {
        succeed(&mut machines.farline(1, arguments));
    }
    machines.processes_with("\0node\0").into_iter().for_each(crate::common::stop);
    (0..3).for_each(|machine| machines.power_off(machine));
    start_with(&machines, "on");
    machines.await_output("status", "farline restore");
    succeed(&mut machines.farline(1, "restore --checkpoint LAST --confirm-ended"));
    machines.await_output("get graph 7", "7: label=43");
}

#[test]
fn nor_does_a_restore_give_up_logs_that_the_nodes_were_started_without_after_a_power_cut() {
    let machines = serving();
    for arguments in ["checkpoint", "update graph 7.label=43", "sync"] {
        succeed(&mut machines.farline(1, arguments));
    }
    machines.processes_with("\0node\0").into_iter().for_each(crate::common::stop);
    (0..3).for_each(|machine| machines.power_off(machine));
    start_with(&machines, "off");
    machines.await_output("status", "started without the redo logs");
    fail(
        &mut machines.farline(1, "restore --checkpoint LAST --confirm-ended"),
        "redo logs may have later updates",
    );
    (0..3).for_each(|machine| machines.power_off(machine));
    start_with(&machines, "on");
    machines.await_output("get graph 7", "7: label=43");
}

/// Ends the last machine and stops the others, so that the checkpoint has two copies.
fn stop_short(machines: &Machines) {
    machines.power_off(2);
    machines.await_output("status", "trails");
    assert_eq!(json(&mut machines.farline(1, "stop"))["keeps_logs_too"], true);
    machines.await_ending();
}

#[test]
fn a_stop_whose_checkpoint_is_short_keeps_the_logs_so_that_two_disks_may_still_be_lost() {
    let machines = serving();
    succeed(&mut machines.farline(1, "sync"));
    stop_short(&machines);
    for machine in ["0", "1"] {
        let data =
            fs::read_dir(machines.folder(machine).parent().unwrap()).unwrap().map(|it| it.unwrap().path());
        data.filter(|it| it.is_dir() && !it.ends_with("start"))
            .for_each(|it| fs::remove_dir_all(it).unwrap());
    }
    machines.start_together(0..3);
    let recover = format!("recover --force --without {}:7400,{}:7400", machines.hosts[0], machines.hosts[1]);
    assert!(succeed(&mut machines.farline(1, &recover)).contains("has saved"));
    machines.await_output("get graph 7", "7: label=42");
}

#[test]
fn and_if_none_is_lost_the_next_start_restores_that_checkpoint_in_place_of_older_logs() {
    let machines = serving();
    let copy = |from: &str, to: &str| {
        for machine in ["0", "1", "2"] {
            let [from, to] = [from, to].map(|name| machines.folder(machine).with_file_name(name));
            let _there_may_be_none = fs::remove_dir_all(&to);
            succeed(Command::new("cp").arg("-a").args([from, to]));
        }
    };
    succeed(&mut machines.farline(1, "sync"));
    let nodes = machines.processes_with("\0node\0");
    nodes.iter().copied().for_each(crate::common::stop);
    copy("redo", "as-if-stuck");
    nodes.iter().for_each(|&pid| signal(pid, Signal::CONT));
    succeed(&mut machines.farline(1, "update graph 7.label=43"));
    stop_short(&machines);
    copy("as-if-stuck", "redo");
    machines.start_together(0..3);
    machines.await_output("get graph 7", "7: label=43");
}

#[test]
fn once_that_checkpoint_has_been_restored_and_replaced_it_no_longer_counts_as_the_later() {
    let machines = serving();
    succeed(&mut machines.farline(1, "sync"));
    stop_short(&machines);
    ["0", "1", "2"].into_iter().for_each(|machine| remove_log(&machines, machine));
    machines.start_together(0..3);
    // The supervisors may get there first.
    machines.farline(1, "restore --force --nodes 3 --checkpoint LAST").output().unwrap();
    machines.await_output("get graph 7", "7: label=42");
    for arguments in ["checkpoint --keep 1", "update graph 7.label=43", "sync"] {
        succeed(&mut machines.farline(1, arguments));
    }
    machines.processes_with("\0node\0").into_iter().for_each(crate::common::stop);
    (0..3).for_each(|machine| machines.power_off(machine));
    machines.start_together(0..3);
    machines.await_output("get graph 7", "7: label=43");
}
