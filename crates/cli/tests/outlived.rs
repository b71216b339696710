//! What belongs to a cluster's earlier history ends with a clear error, and does not wait.

mod common;
#[path = "common/machines.rs"]
mod machines;

use std::process::Command;
use std::time::Duration;

use common::bench::Run;
use common::{PATIENCE, signal, wait_until};
use farline::{Error, Outcome, Schema, Type, Update};
use machines::Machines;
use rustix::process::Signal;

#[test]
fn a_new_client_refuses_the_id_of_an_update_that_it_never_had() {
    let (cluster, mut machines) = Machines::found(true);
    let mut old = common::connect(&cluster);
    let table = old.create_table("t", &Schema::new().counter("a", Type::U64), 1).unwrap();
    let update = Update::new().add(0, table.field::<u64>("a").unwrap(), 1).clone();
    old.sync().unwrap();
    let mut in_flight = None;
    wait_until("an update ends as unknown", || {
        old.set_timeout(PATIENCE);
        assert_eq!(old.update(update.clone()).unwrap(), Outcome::Committed);
        let pids = machines.pids();
        pids.iter().for_each(|&pid| common::stop(pid));
        old.set_timeout(Duration::from_millis(100));
        match old.update(update.clone()) {
            Err(Error::Unknown { update, .. }) => in_flight = update,
            _ => pids.iter().for_each(|&pid| signal(pid, Signal::CONT)),
        }
        in_flight.is_some()
    });
    machines.cut_power();
    machines.start();
    let mut new = common::connect(&cluster);
    new.set_timeout(Duration::from_secs(1));
    for id in [in_flight.unwrap(), 0.into()] {
        let answer = new.outcome(id);
        assert!(matches!(answer, Err(Error::Invalid(_))), "{answer:?}");
    }
}

#[test]
fn a_benchmark_ends_once_its_cluster_has_gone_back() {
    for load in ["--window 16", "--call 64"] {
        let (cluster, mut machines) = Machines::found(true);
        let mut command = Command::new(common::FARLINE);
        command.env("FARLINE_CLUSTER", cluster.name());
        let arguments = format!("moves --records 20000 --workers 2 --warm-up 0.2 --seconds 60 {load}");
        let mut run = Run::start(command, &arguments);
        run.await_measuring();
        common::connect(&cluster).sync().unwrap();
        machines.cut_power();
        machines.start();
        let (has_succeeded, _, errors) = run.finish();
        assert!(!has_succeeded && errors.contains("failed: exit status"), "{errors}");
    }
}
