//! The parts of a run replace their older output all together, or not at all.

use std::fs;
use std::io::Write;
use std::process::{Command, Stdio};

use farline_workers::output::Destination;
use rustix::process::Signal;

use super::{Sandbox, Scene, common, fail};

fn arguments(part: usize) -> String {
    format!("--run test --parts 3 --part {part} --out out{part}")
}

#[test]
fn a_part_whose_disk_is_full_leaves_every_older_file() {
    let scene = Scene::new();
    scene.write("shim.c", include_str!("full_disk.c"));
    let compile = ["-shared", "-fPIC", "-o", "shim.so", "shim.c"];
    common::succeed(Command::new("cc").args(compile).current_dir(scene.sandbox.path("")));
    let parts = [0, 1, 2].map(|part| {
        scene.write(&format!("out{part}"), "old");
        let mut command = scene.sandbox.farline(&format!("louvain --workers 1 {}", arguments(part)));
        command.envs((part == 1).then(|| ("LD_PRELOAD", scene.sandbox.path("shim.so"))));
        command.env("FARLINE_CLUSTER", scene.cluster.name()).stderr(Stdio::piped()).spawn().unwrap()
    });
    parts.into_iter().zip(["", "No space left", ""]).for_each(|(part, reason)| fail(part, reason));
    assert_eq!([0, 1, 2].map(|part| scene.read(&format!("out{part}"))), ["old"; 3]);
    assert_eq!((scene.sandbox.files().len(), scene.tables().len()), (5, 0));
}

#[test]
fn a_part_that_cannot_rename_its_file_has_the_others_put_theirs_back() {
    let scene = Scene::new();
    // Part 2 has no older file, and must leave none.
    scene.write("out0", "old");
    let others = [0, 2].map(|part| scene.start(&format!("louvain --workers 2 {}", arguments(part))));
    let (blocked, worker) = scene.start_stuck(&arguments(1));
    fs::create_dir(scene.sandbox.path("out1")).unwrap();
    common::signal(worker, Signal::CONT);
    fail(blocked, "cannot write the communities");
    others.into_iter().for_each(|part| fail(part, "another part has failed"));
    assert_eq!((scene.read("out0"), scene.sandbox.files().len()), ("old".into(), 2));
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn an_older_file_is_not_put_back_over_that_of_a_later_run() {
    let sandbox = Sandbox::new();
    let path = sandbox.path("out");
    fs::write(&path, "oldest").unwrap();
    let draft = || Destination::check(&path).unwrap().draft().unwrap();
    let failed = draft().publish_on_trial().unwrap();
    let later = draft();
    later.file().write_all(b"later").unwrap();
    later.publish().unwrap();
    failed.undo().unwrap();
    assert_eq!((fs::read_to_string(&path).unwrap(), sandbox.files().len()), ("later".into(), 1));
}
