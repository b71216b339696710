//! A machine whose etcd cannot serve with the others' says so when it starts.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::Machines;
use crate::common::{fail, fail_midway, succeed};

/// The start of a machine whose `etcd` runs these lines of a shell, and then the real one.
fn start_with(machines: &Machines, machine: usize, lines: &str) -> Command {
    let (folder, path) = (machines.sandbox.path("stand-in"), std::env::var("PATH").unwrap());
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join("etcd"), format!("#!/bin/sh\n{lines}\nPATH='{path}' exec etcd \"$@\"\n")).unwrap();
    fs::set_permissions(folder.join("etcd"), Permissions::from_mode(0o755)).unwrap();
    let mut start = machines.start(machine);
    start.env("PATH", format!("{}:{path}", folder.display()));
    start
}

#[test]
fn one_that_is_older_than_the_clusters_is_refused_before_it_has_a_node() {
    let machines = Machines::new(2);
    machines.start_together(0..1);
    let older = r#"[ "$1" != --version ] || exec echo "etcd Version: 3.3.25""#;
    fail(
        &mut start_with(&machines, 1, older),
        "is of version 3.3, and the cluster's etcd takes no member below 3.",
    );
    assert!(machines.processes_on(1).is_empty());
    machines.start_together(1..2);
}

#[test]
fn one_that_dies_of_its_data_does_not_pass_for_a_wait_for_other_machines() {
    let machines = Machines::new(3);
    (0..3).for_each(|machine| machines.start_together(machine..machine + 1));
    succeed(&mut machines.farline(1, "stop"));
    machines.await_ending();
    let dying = r#"case "$*" in *--data-dir*) echo "invalid downgrade" >&2; exit 1; esac"#;
    fail_midway(
        &mut start_with(&machines, 0, dying),
        "etcd has ended with exit status: 1: invalid downgrade",
    );
}
