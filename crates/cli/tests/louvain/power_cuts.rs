//! A run that replaces the result that it has started from outlasts a power cut at that moment, and one just after its end.

use std::os::unix::fs::MetadataExt;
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

/// With an empty folder `out`.
fn without_logs() -> (Scene, Machines) {
    let (cluster, machines) = Machines::found(false);
    let scene = Scene { sandbox: Sandbox::new(), cluster, gate_shim: OnceLock::new() };
    std::fs::create_dir(scene.sandbox.path("out")).unwrap();
    (scene, machines)
}

fn triangles(count: usize) -> String {
    (0..3 * count).map(|it| format!("v{it} v{}\n", it / 3 * 3 + (it + 1) % 3)).collect()
}

fn commands<const PARTS: usize>(from: &str) -> [String; PARTS] {
    let command = format!(
        "louvain graph --from {from} --out out/PART --workers 1 --run daily --parts {PARTS} --part PART"
    );
    std::array::from_fn(|part| command.replace("PART", &part.to_string()))
}

#[track_caller]
fn assert_starts_from(scene: &Scene, commands: &[String], known: usize) {
    for part in Vec::from_iter(commands.iter().map(|it| scene.start(it))) {
        let output = part.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        let is_whole = said.lines().any(|it| it.starts_with(&format!("{known} vertices start in their")));
        assert!(output.status.success() && is_whole, "{commands:?} should know {known}: {said}");
    }
}

/// Starts parts that replace their `--from`, and cuts the power once these of them have done so.
fn cut_after<const PARTS: usize>(
    scene: &mut Scene,
    machines: &mut Machines,
    commands: &[String; PARTS],
    replaced: &[usize],
) {
    let lead = |command| {
        let mut run = scene.start_stepped(command);
        let held = std::iter::from_fn(|| run.next_report()).find(|it| matches!(it.report, Report::Replacing));
        (run, held)
    };
    let mut parts = std::thread::scope(|scope| {
        commands.each_ref().map(|it| scope.spawn(move || lead(it))).map(|it| it.join().unwrap())
    });
    for &part in replaced {
        let file = || scene.sandbox.path(&format!("out/{part}")).metadata().unwrap().ino();
        let before = file();
        drop(parts[part].1.take().unwrap());
        common::wait_until("the file is replaced", || file() != before);
    }
    machines.cut_power();
    for (run, _held) in parts {
        let mut part = run.set_free();
        common::children(&part).into_iter().chain([part.id()]).for_each(|pid| send(pid, Signal::KILL));
        part.wait().unwrap();
    }
    // Without logs, the next cluster knows nothing of the run.
    (scene.cluster, *machines) = Machines::found(false);
}

#[test]
fn without_a_log_a_cut_between_two_parts_leaves_one_whole_result_to_start_from() {
    let (mut scene, mut machines) = without_logs();
    // Each cut is on a day with 2,000 more triangles, which is enough for both parts to have some.
    // A part is given its own file, or the folder with both. With `out/`, part 1 is new, and has no file yet.
    let stories: [(&[&[usize]], _, _); 6] = [
        (&[&[0]], "out/PART", 6000),
        (&[&[1]], "out", 6000),
        (&[&[0]], "out/", 6000),
        (&[&[]], "out/PART", 2),
        (&[&[0], &[]], "out/PART", 6000),
        (&[&[0], &[1]], "out/PART", 12_000),
    ];
    for (cuts, from, known) in stories {
        let commands = commands::<2>(from);
        scene.write("out/0", "v0 5\n");
        scene.write("out/1", "v29 6\n");
        if from == "out/" {
            scene.write("out/0", "v0 5\nv29 6\n");
            std::fs::remove_file(scene.sandbox.path("out/1")).unwrap();
        }
        for (day, replaced) in cuts.iter().enumerate() {
            scene.write("graph", &triangles(2000 * (day + 1)));
            cut_after(&mut scene, &mut machines, &commands, replaced);
        }
        assert_starts_from(&scene, &commands, known);
        let files = ["out/0", "out/1"].map(|it| scene.read(it));
        assert!(files.iter().all(|it| !it.is_empty()));
        let lines = files.concat();
        let found = communities(&lines);
        assert_eq!((found.len(), found["v0"], found["v29"]), (6000 * cuts.len(), "5", "6"));
        assert!(["out/.0.new-0", "out/.1.new-0"].iter().all(|it| !scene.sandbox.path(it).exists()));
    }
}

#[test]
fn parts_that_had_the_same_file_each_read_all_of_their_own_copy() {
    let (mut scene, mut machines) = without_logs();
    (0..3).for_each(|part| scene.write(&format!("out/{part}"), "v0 5\nv29 6\n"));
    scene.write("graph", &triangles(3000));
    let commands = commands::<3>("out/PART");
    cut_after(&mut scene, &mut machines, &commands, &[0]);
    assert_starts_from(&scene, &commands, 9000);
}

#[test]
fn an_old_file_is_passed_over_on_every_machine_that_has_it() {
    let (mut scene, mut machines) = without_logs();
    // Each machine has a folder with the whole result. The graph puts its two vertices in one community.
    for machine in ["m0", "m1"] {
        std::fs::create_dir(scene.sandbox.path(machine)).unwrap();
    }
    for part in 0..2 {
        scene.write(&format!("m{part}/0"), "v0 5\n");
        scene.write(&format!("m{part}/1"), "v1 6\n");
        std::os::unix::fs::symlink(format!("../m{part}/{part}"), scene.sandbox.path(&format!("out/{part}")))
            .unwrap();
    }
    scene.write("graph", &triangles(2000));
    let commands = commands::<2>("mPART");
    cut_after(&mut scene, &mut machines, &commands, &[0]);
    assert_starts_from(&scene, &commands, 6000);
}

#[test]
fn only_a_parts_own_file_shows_that_the_replacing_has_begun() {
    let (mut scene, mut machines) = without_logs();
    // The graph is so small that part 0 writes all of it, and the others' new files are empty.
    scene.write("graph", &triangles(10));
    scene.write("empty", "");
    for (last_from, last_file, replaced, known) in [("out/2", "", &[1][..], 30), ("empty", "v7 7\n", &[], 2)]
    {
        [(0, "v0 5\n"), (1, "v29 6\n"), (2, last_file)]
            .iter()
            .for_each(|it| scene.write(&format!("out/{}", it.0), it.1));
        let mut commands = commands::<3>("out/PART");
        commands[2] = commands[2].replace("--from out/2", &format!("--from {last_from}"));
        cut_after(&mut scene, &mut machines, &commands, replaced);
        assert_starts_from(&scene, &commands, known);
    }
}

#[test]
fn a_copy_still_counts_after_a_second_cut_that_has_changed_no_file() {
    let (mut scene, mut machines) = without_logs();
    scene.write("out/0", "v0 5\n");
    scene.write("out/1", "");
    let commands = commands::<2>("out/PART");
    // Of the small graph, part 1 writes an empty file again.
    for (count, replaced) in [(2000, 0), (10, 1)] {
        scene.write("graph", &triangles(count));
        cut_after(&mut scene, &mut machines, &commands, &[replaced]);
    }
    scene.write("graph", &triangles(2000));
    assert_starts_from(&scene, &commands, 6000);
}
