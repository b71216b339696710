//! A run that replaces the result that it has started from outlasts a power cut at that moment, and one just after its end.

use std::path::Path;
use std::sync::OnceLock;

use farline_admin::local::{LocalCluster, Plan, Site};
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

#[test]
fn the_daily_command_does_not_wait_for_a_node_that_keeps_no_log() {
    let plan = Plan { nodes: 5, ..Plan::default() };
    let mut cluster = LocalCluster::without_nodes(Path::new(common::FARLINE), plan).unwrap();
    for redo in ["on", "on", "on", "on", "off"] {
        cluster.add_node_at(Site { redo: Some(redo.into()), ..Site::default() }).unwrap();
    }
    cluster.wait_until_serving().unwrap();
    let scene = Scene { sandbox: Sandbox::new(), cluster, gate_shim: OnceLock::new() };
    scene.write("graph", super::NAMED);
    scene.write("out", "ann 5\nbob 5\ncat 5\n");
    succeed(scene.start(DAILY));
    assert_eq!(scene.read("out").lines().count(), 6);
}

#[test]
#[ignore = "a known issue: the parts replace their files one by one"]
fn without_a_log_a_cut_between_two_parts_leaves_the_files_of_one_day() {
    let (cluster, machines) = Machines::found(false);
    let scene = Scene { sandbox: Sandbox::new(), cluster, gate_shim: OnceLock::new() };
    let earlier = ["ann 5\n", "fay 6\n"];
    let runs = [0, 1].map(|part| {
        scene.write(&format!("graph{part}"), super::NAMED);
        scene.write(&format!("out{part}"), earlier[part]);
        scene.start_stepped(&format!(
            "louvain graph{part} --from out{part} --out out{part} --workers 1 --run daily --parts 2 --part {part}"
        ))
    });
    let [(first, held), (second, still_held)] = std::thread::scope(|scope| {
        let lead = |mut run: super::stepping::Stepped| {
            scope.spawn(move || {
                let held = std::iter::from_fn(|| run.next_report())
                    .find(|it| matches!(it.report, Report::Replacing));
                (run, held.unwrap())
            })
        };
        runs.map(lead).map(|it| it.join().unwrap())
    });
    drop(held);
    common::wait_until("the first file is replaced", || scene.read("out0") != earlier[0]);
    machines.cut_power();
    for mut part in [first.set_free(), second.set_free()] {
        common::children(&part).into_iter().chain([part.id()]).for_each(|pid| send(pid, Signal::KILL));
        part.wait().unwrap();
    }
    drop(still_held);
    assert_ne!(scene.read("out1"), earlier[1], "there is one file of each day");
}
