//! Whichever part fails as the output is published, the manifest names files that hold each vertex once.

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;

use farline_graph::Report;
use farline_workers::output::{self, Destination};
use rustix::process::Signal;

use super::given_input::part_of;
use super::{Sandbox, Scene, common, fail, succeed};

/// Runs three parts that have older files. `shim` is C that takes the place of calls in part 1, whose end is returned.
fn run_with_fault(scene: &Scene, shim: &str, meanwhile: impl FnOnce()) -> (Option<i32>, String) {
    scene.make_shim(shim);
    let [first, faulty, last] = [0, 1, 2].map(|part| {
        scene.write(&format!("out{part}"), "old");
        fs::set_permissions(scene.sandbox.path(&format!("out{part}")), fs::Permissions::from_mode(0o640))
            .unwrap();
        let arguments =
            format!("louvain --vertices 9000 --workers 1 --run test --parts 3 --part {part} --out out{part}");
        if part == 1 { scene.start_with_shim(&arguments) } else { scene.start(&arguments) }
    });
    meanwhile();
    let faulty = faulty.wait_with_output().unwrap();
    [first, last].into_iter().for_each(|part| drop(succeed(part)));
    let joined = scene.read("out0") + &scene.read("out2");
    assert!(
        joined.lines().count() == 9000
            && ["out0", "out2"].iter().all(|it| scene.read_by_manifest(it) == joined)
    );
    assert_eq!(scene.sandbox.path(".out0.manifest").metadata().unwrap().permissions().mode() & 0o777, 0o640);
    assert!(!scene.sandbox.path(".out1.manifest").exists());
    assert_eq!(scene.tables(), [""; 0]);
    (faulty.status.code(), String::from_utf8(faulty.stderr).unwrap())
}

#[test]
fn a_part_that_is_killed_after_its_rename_is_left_out_of_the_manifest() {
    let scene = Scene::new();
    assert_eq!(run_with_fault(&scene, include_str!("killed_after_rename.c"), || ()).0, None);
    assert_ne!(scene.read("out1"), "old");
}

#[test]
fn a_part_whose_disk_is_full_keeps_its_older_file_and_leaves_no_draft() {
    let scene = Scene::new();
    let (status, said) = run_with_fault(&scene, include_str!("full_disk.c"), || ());
    assert!(status == Some(1) && said.contains("No space left"), "{said}");
    assert_eq!((scene.read("out1"), scene.sandbox.files().len()), ("old".into(), 7));
}

#[test]
fn no_file_is_replaced_before_all_drafts_are_synced_and_the_others_write_for_a_part_that_cannot_rename() {
    let scene = Scene::new();
    let path = |name| scene.sandbox.path(name);
    let (status, said) = run_with_fault(&scene, include_str!("waits_at_a_gate.c"), || {
        common::wait_until("it syncs its draft", || path("gate").exists());
        assert_eq!([scene.read("out0"), scene.read("out2")], ["old"; 2]);
        fs::remove_file(path("out1")).and_then(|()| fs::rename(path("gate"), path("out1"))).unwrap();
    });
    assert!(status == Some(1) && said.contains("cannot write the communities"), "{said}");
    assert_eq!(scene.sandbox.files().len(), 7);
}

#[test]
fn a_run_whose_disk_was_full_is_written_by_the_same_command_without_being_done_again() {
    const COMMAND: &str = "louvain --vertices 3000 --workers 2 --out out";
    let scene = Scene::new();
    scene.make_shim(include_str!("full_disk.c"));
    scene.write("out", "old");
    fail(scene.start_with_shim(COMMAND), "the same command resumes it");
    assert_eq!(scene.read("out"), "old");
    let said = String::from_utf8(scene.start(COMMAND).wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("workers: writing") && !said.contains("sweeps"), "{said}");
    assert_eq!((scene.read("out").lines().count(), scene.tables()), (3000, vec![]));
}

#[test]
fn a_run_that_is_resumed_at_its_output_waits_for_the_workers_of_a_part_that_has_come() {
    let scene = Scene::new();
    let command =
        |part| format!("louvain graph{part} --workers 1 --run test --parts 2 --part {part} --out out{part}");
    scene.write("graph0", "0 1\n1 2\n2 0\n");
    scene.write("graph1", "3 4\n4 5\n5 3\n");
    scene.make_shim(include_str!("full_disk.c"));
    [0, 1]
        .map(|part| scene.start_with_shim(&command(part)))
        .into_iter()
        .for_each(|it| fail(it, "No space left"));
    scene.make_shim(include_str!("late_worker.c"));
    let (prompt, late) = (scene.start(&command(0)), scene.start_with_shim(&command(1)));
    [prompt, late].into_iter().for_each(|part| drop(succeed(part)));
    assert!(scene.sandbox.path("late").exists());
    assert_eq!(scene.read_by_manifest("out0"), scene.read("out0") + &scene.read("out1"));
}

#[test]
fn a_worker_that_stalled_puts_no_file_over_that_of_a_later_generation() {
    let sandbox = Sandbox::new();
    let path = sandbox.path("out");
    let [stalled, later] =
        [9, 10].map(|it| Destination::check(&path).unwrap().shared_draft("run", it).unwrap());
    [9, 10].into_iter().for_each(|generation| output::remove_shared_drafts(&path, "run", generation));
    later.file().write_all(b"later").unwrap();
    later.publish().unwrap();
    assert!(stalled.publish().is_err());
    assert_eq!((fs::read_to_string(&path).unwrap(), sandbox.files().len()), ("later".into(), 1));
}

#[test]
fn a_part_that_is_started_again_leaves_the_files_of_a_committed_manifest_as_they_are() {
    let scene = Scene::new();
    let arguments = |part| part_of(&format!("--vertices 3000 --out out{part}"), part, 2);
    let (mut killed, mut slow) = (scene.start(&arguments(1)), scene.start_stepped(&arguments(0)));
    let held = slow.hold_among(2);
    // The workers finish, and neither parent hears of that.
    [killed.id(), slow.part.id()].into_iter().for_each(common::stop);
    drop(held);
    while !matches!(slow.next_report().unwrap().report, Report::Done(..)) {}
    killed.kill().and_then(|()| killed.wait()).unwrap();
    let slow = slow.set_free();
    super::fail(scene.start(&format!("{} --levels", arguments(1))), "part 0 may yet publish a manifest");
    succeed(scene.start(&arguments(1)));
    common::signal(slow.id(), Signal::CONT);
    succeed(slow);
    assert_eq!(scene.read_by_manifest("out0"), scene.read_by_manifest("out1"));
}

#[test]
fn a_run_is_kept_until_every_pipe_has_its_lines() {
    let scene = Scene::new();
    let run = "louvain --vertices 60000 --edges 200000 --run r --parts 2 --workers 1 --out /dev/stdout";
    let start = || [0, 1].map(|part| scene.start(&format!("{run} --part {part}")));
    let vertices =
        |text: &str| text.lines().filter(|line| line.split(' ').all(|it| it.parse::<u32>().is_ok())).count();
    // Nobody reads the second, whose lines are more than a pipe holds.
    let [quick, mut slow] = start();
    let quick = quick.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&quick.stderr).contains("part 1 has lines left"), "{quick:?}");
    slow.kill().and_then(|()| slow.wait()).unwrap();
    common::wait_until("its worker has ended", || scene.sandbox.processes().is_empty());
    assert!(scene.tables().contains(&"job-r/run".into()));
    assert_eq!(start().map(|part| vertices(&succeed(part))).iter().sum::<usize>(), 60_000);
    assert_eq!(scene.tables(), [""; 0]);
}
