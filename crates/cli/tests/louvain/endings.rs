//! What ends a run and what does not, and what it leaves in the cluster.

use std::fs::File;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use super::common::{self, FARLINE};
use super::{Scene, succeed};

#[test]
fn a_run_does_not_need_its_standard_error() {
    let scene = Scene::new();
    let mut command = scene.sandbox.farline("louvain --vertices 3000 --workers 1");
    command.stderr(File::options().write(true).open("/dev/full").unwrap());
    common::succeed(command.env("FARLINE_CLUSTER", scene.cluster.name()));
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn a_run_under_nohup_outlives_a_hangup() {
    let scene = Scene::new();
    let mut command = Command::new("nohup");
    command.args([FARLINE, "louvain", "--workers", "2", "--cluster", scene.cluster.name()]);
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    common::wait_until("the workers have started", || common::children(&child).len() == 2);
    common::signal(child.id(), Signal::HUP);
    succeed(child);
}
