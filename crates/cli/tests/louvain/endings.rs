//! What ends a run and what does not, and what it leaves in the cluster.

use std::fs::File;
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::common::{self, FARLINE, PATIENCE};
use super::stepping::{CONTRACTING, READING};
use super::{Scene, fail, succeed};

#[test]
fn a_signal_ends_a_run_whose_cluster_does_not_answer_and_the_tables_are_named() {
    let scene = Scene::new();
    let mut run = scene.start_stepped("louvain --workers 2 --run test");
    let _held = run.lead_to(READING);
    assert!(!scene.tables().is_empty());
    scene.cluster.pids().into_iter().for_each(common::stop);
    let signalled = Instant::now();
    common::signal(run.part.id(), Signal::TERM);
    fail(run.part, "farline discard test");
    assert!(signalled.elapsed() < PATIENCE / 2);
    scene.cluster.pids().into_iter().for_each(|pid| common::signal(pid, Signal::CONT));
}

#[test]
fn discard_drops_the_damaged_copies_of_its_run_and_no_other_table() {
    let scene = Scene::new();
    let client = &mut common::connect(&scene.cluster);
    // A renamed table loses its mark, as a copy does. The second copy of a name is numbered.
    for (name, number) in [("test", ""), ("test", "2-"), ("test2", ""), ("test", "live")] {
        let mut run =
            scene.start_stepped(&format!("louvain --vertices 999 --edges 9999 --workers 1 --run {name}"));
        let _held = run.lead_to(CONTRACTING);
        common::signal(run.part.id(), Signal::TERM);
        fail(run.part, "is kept");
        let tables = client.tables().unwrap();
        for table in tables.iter().filter(|it| it.name().starts_with("job-") && number != "live") {
            client.rename_table(table, &format!("damaged-in-salvage-{number}{}", table.name())).unwrap();
        }
    }
    let users = ["damaged-in-salvage-3-job-test/run", "damaged-in-salvage-job-test-0123456789abcdef/board"];
    for name in users {
        succeed(scene.start(&format!("table create {name} --records 1 a:u8")));
    }
    let mut others = scene.tables();
    others.retain(|it| it.contains("job-test2") || users.contains(&it.as_str()));
    succeed(scene.start("discard test"));
    assert_eq!(scene.tables(), others);
    fail(scene.start("discard test"), "there is no run test");
    succeed(scene.start("discard test2"));
    assert_eq!(scene.tables(), users);
}

#[test]
fn a_signal_ends_a_run_whose_graph_does_not_come() {
    let scene = Scene::new();
    let mut command = scene.sandbox.farline("louvain /dev/stdin --workers 1");
    command.env("FARLINE_CLUSTER", scene.cluster.name()).stdin(Stdio::piped());
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // The pipe holds less than this, so the run is reading when it has been written.
    let mut graph = child.stdin.take().unwrap();
    graph.write_all("1 2\n".repeat(100_000).as_bytes()).unwrap();
    common::wait_until("it has read all", || rustix::io::ioctl_fionread(&graph) == Ok(0));
    std::thread::sleep(PATIENCE / 100);
    common::signal(child.id(), Signal::TERM);
    common::wait_until("it has ended", || child.try_wait().unwrap().is_some());
    fail(child, "interrupted");
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn a_later_signal_ends_a_run_that_is_stuck_in_its_output() {
    let scene = Scene::new();
    let mut command = scene.sandbox.farline("louvain --vertices 30000 --workers 1 --out /dev/stdout");
    command.env("FARLINE_CLUSTER", scene.cluster.name()).stdout(Stdio::piped());
    let mut child = command.stderr(Stdio::null()).spawn().unwrap();
    let output = child.stdout.take().unwrap();
    common::wait_until("it has begun to write", || rustix::io::ioctl_fionread(&output).unwrap() > 0);
    std::thread::sleep(PATIENCE / 100);
    common::wait_until("it has ended", || {
        common::signal(child.id(), Signal::TERM);
        child.try_wait().unwrap().is_some()
    });
}

#[test]
fn a_run_does_not_need_its_standard_error() {
    let scene = Scene::new();
    let mut command = scene.sandbox.farline("louvain --vertices 3000 --workers 1");
    command.stderr(File::options().write(true).open("/dev/full").unwrap());
    common::succeed(command.env("FARLINE_CLUSTER", scene.cluster.name()));
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn a_limit_on_the_size_of_files_fails_a_run_and_no_file_is_left() {
    let scene = Scene::new();
    for output in ["--out", "--write-graph"] {
        let mut command = Command::new("bash");
        command.args(["-c", "ulimit -f 4; exec \"$@\"", "bash", FARLINE, "louvain", "--vertices=3000"]);
        command.arg(output).arg(scene.sandbox.path("out")).env("FARLINE_CLUSTER", scene.cluster.name());
        common::fail(&mut command, "File too large");
        assert!(scene.sandbox.files().is_empty());
    }
}

#[test]
fn a_run_under_nohup_outlives_a_hangup() {
    let scene = Scene::new();
    let mut command = Command::new("nohup");
    command.args([FARLINE, "louvain", "--workers", "2", "--cluster", scene.cluster.name()]);
    let mut run = scene.step(command.stdout(Stdio::piped()).stderr(Stdio::piped()));
    let held = run.lead_to(READING);
    common::signal(run.part.id(), Signal::HUP);
    drop(held);
    succeed(run.set_free());
}

/// As by Ctrl-Z, or a batch system. It lasts longer than a call's timeout, and than a part may stay silent.
/// One run is in its first sweep. Of another, one part has started its workers, and the other has yet to reach the cluster.
#[test]
fn a_run_that_is_suspended_goes_on() {
    let scene = Scene::new();
    let first = scene.start("louvain --workers 2 --run test --parts 2 --part 0");
    let mut second = scene.start_stepped("louvain --workers 2 --run test --parts 2 --part 1");
    let held = second.hold_among(4);
    let mut early = scene.start_stepped("louvain --vertices 3000 --workers 2 --run new --parts 2 --part 0");
    common::wait_until("the workers have started", || common::children(&early.part).len() == 2);
    // So every process has a call under way.
    scene.cluster.pids().into_iter().for_each(common::stop);
    drop(held);
    let late = scene.start("louvain --vertices 3000 --workers 2 --run new --parts 2 --part 1");
    let parts = [&first, &second.part, &early.part, &late].into_iter();
    let run = Vec::from_iter(parts.flat_map(|part| [part.id()].into_iter().chain(common::children(part))));
    std::thread::sleep(Duration::from_millis(600));
    run.iter().copied().for_each(common::stop);
    scene.cluster.pids().into_iter().for_each(|pid| common::signal(pid, Signal::CONT));
    std::thread::sleep(Duration::from_secs(32));
    run.into_iter().for_each(|pid| common::signal(pid, Signal::CONT));
    let second = second.set_free();
    let held = early.lead_to(READING);
    [first, second, early.set_free_among(held, 4), late].into_iter().for_each(|part| drop(succeed(part)));
}

#[test]
fn a_stray_part_that_is_refused_does_no_harm() {
    let scene = Scene::new();
    let first = scene.start("louvain --workers 2 --run test --parts 2 --part 0");
    let mut second = scene.start_stepped("louvain --workers 2 --run test --parts 2 --part 1");
    let held = second.lead_to(READING);
    second.await_workers(&held, 4);
    fail(scene.start("louvain --run test --parts 3 --part 2"), "--parts 2`, and this is");
    drop(held);
    [first, second.set_free()].into_iter().for_each(|part| drop(succeed(part)));
}
