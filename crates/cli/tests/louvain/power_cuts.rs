//! A run that replaces the result that it has started from outlasts a power cut at that moment, and one just after its end.

use std::sync::OnceLock;

use farline_graph::Report;
use rustix::process::Signal;

use super::machines::Machines;
use super::stepping::send;
use super::{Sandbox, Scene, common, communities, succeed};

const DAILY: &str = "louvain graph --from out --out out --workers 1";

#[test]
fn the_daily_command_works_after_a_cut_as_it_replaces_its_file_and_as_it_ends() {
    let (cluster, mut machines) = Machines::found(true);
    let scene = Scene { sandbox: Sandbox::new(), cluster, gate_shim: OnceLock::new() };
    scene.write("graph", super::NAMED);
    scene.write("out", "ann 5\nbob 5\ncat 5\n");
    let mut run = scene.start_stepped(DAILY);
    // The run is on the disks well before its output is.
    let held = run.lead_to(super::stepping::MOVING);
    common::connect(&scene.cluster).sync().unwrap();
    drop(held);
    let held = std::iter::from_fn(|| run.next_report()).find(|it| matches!(it.report, Report::Replacing));
    machines.cut_power();
    drop(held);
    common::wait_until("the file is replaced", || scene.read("out").lines().count() == 6);
    let mut part = run.set_free();
    common::children(&part).into_iter().chain([part.id()]).for_each(|pid| send(pid, Signal::KILL));
    part.wait().unwrap();

    machines.start();
    succeed(scene.start(DAILY));
    machines.cut_power();
    assert_eq!(communities(&scene.read("out"))["ann"], "5");
    machines.start();
    assert_eq!(scene.tables(), [""; 0]);
}
