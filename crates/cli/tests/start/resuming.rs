//! The records of a stop come back though the first machine to try cannot bring them.

use std::process::Stdio;

use crate::common::{succeed, wait_until};
use crate::{Machines, WHOLE};

/// The first three of so many machines have served a record, and been stopped.
fn stopped(count: usize) -> Machines {
    let machines = Machines::new(count);
    (0..3).for_each(|machine| machines.start_together(machine..machine + 1));
    machines.await_output("status", WHOLE);
    for arguments in ["table create graph --records 9 label:u64", "update graph 7.label=42", "stop"] {
        succeed(&mut machines.farline(1, arguments));
    }
    machines.await_ending();
    machines
}

#[test]
fn another_machine_restores_if_the_highest_address_has_no_supervisor() {
    let machines = stopped(3);
    let arguments =
        format!("node --nodes 3 --agent-threads 1 --machine m2 --listen {}:7400", machines.hosts[2]);
    let mut node = machines.farline(2, &arguments).stderr(Stdio::null()).spawn().unwrap();
    machines.start_together(0..2);
    machines.await_output("get graph 7", "7: label=42");
    node.kill().and_then(|()| node.wait()).unwrap();
}

#[test]
fn the_records_come_back_when_a_further_machine_brings_the_checkpoint() {
    let machines = stopped(4);
    let data = |machine: &str| machines.folder(machine).parent().unwrap().to_owned();
    std::fs::create_dir_all(data("3")).unwrap();
    for machine in ["0", "1", "2"] {
        let mut entries = std::fs::read_dir(data(machine)).unwrap().map(Result::unwrap);
        let saved = entries.find(|it| it.file_name().to_str().unwrap().starts_with("checkpoint-")).unwrap();
        match machine {
            "0" => std::fs::rename(saved.path(), data("3").join(saved.file_name())).unwrap(),
            _ => std::fs::remove_dir_all(saved.path()).unwrap(),
        }
    }
    let mut starts = [0, 1, 2].map(|machine| machines.start(machine).spawn().unwrap());
    wait_until("the first machine has failed three times", || {
        let log = std::fs::read_to_string(machines.folder("2").join("start.log")).unwrap();
        log.matches("the records have not been restored").count() >= 3
    });
    machines.start(3).output().unwrap();
    machines.await_output("get graph 7", "7: label=42");
    starts.iter_mut().for_each(|start| _ = start.wait());
}
