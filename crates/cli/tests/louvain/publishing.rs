//! The parts of a run replace their older output all together, or not at all.

use std::fs;
use std::io::Write;
use std::process::{Child, Command, Stdio};

use farline_workers::output::Destination;
use rustix::process::Signal;

use super::{Sandbox, Scene, common, fail};

fn arguments(part: usize) -> String {
    format!("--run test --parts 3 --part {part} --out out{part}")
}

/// Starts three parts that have older files. `shim` is C that takes the place of calls in part 1.
fn start_with_fault(scene: &Scene, shim: &str) -> [Child; 3] {
    scene.write("shim.c", shim);
    let compile = ["-shared", "-fPIC", "-o", "shim.so", "shim.c"];
    common::succeed(Command::new("cc").args(compile).current_dir(scene.sandbox.path("")));
    [0, 1, 2].map(|part| {
        scene.write(&format!("out{part}"), "old");
        let mut command = scene.sandbox.farline(&format!("louvain --workers 1 {}", arguments(part)));
        command.envs((part == 1).then(|| ("LD_PRELOAD", scene.sandbox.path("shim.so"))));
        command.stdout(Stdio::null());
        command.env("FARLINE_CLUSTER", scene.cluster.name()).stderr(Stdio::piped()).spawn().unwrap()
    })
}

#[test]
fn a_part_that_is_killed_as_it_publishes_leaves_no_communities_beside_the_older_ones() {
    let scene = Scene::new();
    let [first, mut killed, last] = start_with_fault(&scene, include_str!("killed_after_rename.c"));
    assert_eq!(killed.wait().unwrap().code(), None);
    [first, last].into_iter().for_each(|part| fail(part, ""));
    assert_eq!([scene.read("out0"), scene.read("out2")], ["old"; 2]);
    let notice = scene.read("out1");
    assert!(notice.starts_with("This file was being replaced"), "{} lines", notice.lines().count());
    let older = notice.split(' ').find(|word| word.contains(".farline-older-")).unwrap();
    assert_eq!(fs::read_to_string(older.trim_end_matches('.')).unwrap(), "old");
}

#[test]
fn a_part_that_cannot_follow_the_verdict_says_where_its_communities_are() {
    let scene = Scene::new();
    let [first, stuck, last] = start_with_fault(&scene, include_str!("second_rename_fails.c"));
    let stuck = stuck.wait_with_output().unwrap();
    let said = String::from_utf8(stuck.stderr).unwrap();
    assert_eq!(stuck.status.code(), Some(4), "{said}");
    assert!(said.contains("the other parts replace") && said.contains(scene.read("out1").trim()), "{said}");
    [first, last].into_iter().for_each(|part| assert!(part.wait_with_output().unwrap().status.success()));
    let newer = said.split(' ').find(|word| word.contains(".farline-draft-")).unwrap();
    let all =
        scene.read("out0") + &fs::read_to_string(newer.trim_end_matches('.')).unwrap() + &scene.read("out2");
    assert_eq!(all.lines().count(), 50_000);
}

#[test]
fn a_part_whose_disk_is_full_leaves_every_older_file() {
    let scene = Scene::new();
    let parts = start_with_fault(&scene, include_str!("full_disk.c"));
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
fn a_part_that_stalled_puts_no_file_over_that_of_a_later_run() {
    let sandbox = Sandbox::new();
    let path = sandbox.path("out");
    fs::write(&path, "oldest").unwrap();
    let draft = || Destination::check(&path).unwrap().draft().unwrap();
    for is_replaced in [false, true] {
        let stalled = draft().await_decision().unwrap();
        let later = draft();
        later.file().write_all(b"later").unwrap();
        later.publish().unwrap();
        assert_eq!(stalled.decide(is_replaced).is_err(), is_replaced);
        assert_eq!((fs::read_to_string(&path).unwrap(), sandbox.files().len()), ("later".into(), 1));
    }
}
