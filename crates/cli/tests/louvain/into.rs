//! `--into` loads its own run's result, and nothing unless all of that fits.

use std::time::Duration;

use farline_graph::Report;
use rustix::process::Signal;

use super::stepping::MOVING;
use super::{Scene, common, communities, fail, succeed};

fn label(scene: &Scene, key: &str) -> String {
    let printed = succeed(scene.start(&format!("get accounts --keys {key}")));
    printed.trim().rsplit_once('=').unwrap().1.into()
}

fn with_table(key: &str, label: &str) -> Scene {
    let scene = Scene::new();
    succeed(scene.start(&format!("table create accounts --key {key} label:{label}")));
    scene
}

pub fn triangles(names: &str) -> String {
    names.chars().flat_map(|it| (0..3).map(move |n| format!("{it}{n} {it}{}\n", (n + 1) % 3))).collect()
}

#[test]
fn another_runs_file_is_not_loaded() {
    let scene = with_table("bytes8", "i64");
    scene.write("graph", &triangles("ab"));
    let mut run = scene.start_stepped("louvain graph --workers 1 --out out --into accounts.label");
    let held = std::iter::from_fn(|| run.next_report()).find(|it| matches!(it.report, Report::Replacing));
    drop(held);
    // This report comes when its workers have replaced their file.
    let held = run.next_report();
    scene.write("out", "a0 77\nb0 77\n");
    drop(held);
    succeed(run.set_free());
    let output = scene.read("out");
    assert_ne!(label(&scene, "a0"), label(&scene, "b0"));
    assert_eq!(label(&scene, "a0"), communities(&output)["a0"]);
}

#[test]
fn what_does_not_fit_changes_neither_the_table_nor_the_file() {
    let scene = with_table("bytes8", "u8");
    for (graph, earlier, reason) in [
        ("ann a_name_that_is_too_long\n", "ann 1\n", "do not fit"),
        ("ann bob\n", "ann 300\nbob 300\n", "do not fit"),
        ("1.0 2.0\n2.0 3.0\n", "1 1\n", "--literal-names"),
    ] {
        scene.write("graph", graph);
        scene.write("out", earlier);
        fail(
            scene.start("leiden graph --no-header --workers 1 --from out --out out --into accounts.label"),
            reason,
        );
        assert_eq!(scene.read("out"), earlier);
        assert_eq!(succeed(scene.start("export accounts -")).lines().count(), 1);
    }
    succeed(scene.start("leiden graph --workers 1 --out out --into accounts.label --literal-names"));
    assert_eq!(label(&scene, "1.0"), communities(&scene.read("out"))["1.0"]);
}

#[test]
fn a_new_community_takes_no_number_that_the_table_has() {
    let scene = with_table("bytes8", "u32");
    scene.write("rows.csv", &format!("key,label\nc0,7\nunset,{}\n", u32::MAX));
    succeed(scene.start("load accounts rows.csv"));
    scene.write("graph", &triangles("ad"));
    scene.write("earlier", "a0 6\na1 6\na2 6\n");
    succeed(scene.start("leiden graph --workers 1 --from earlier --out out --into accounts.label"));
    assert_eq!(["a0", "c0", "d0"].map(|it| label(&scene, it)), ["6", "7", "8"]);
}

#[test]
fn a_command_that_was_stopped_overwrites_no_later_update() {
    let scene = with_table("bytes8", "i64");
    scene.write("graph", &triangles("a"));
    succeed(scene.start("louvain graph --workers 1 --out out --into accounts.label"));
    let tables = scene.tables().len();
    let mut run = scene.start_stepped("louvain graph --workers 1 --out out --into accounts.label");
    let held = run.lead_to(MOVING);
    common::stop(run.part.id());
    std::thread::sleep(Duration::from_secs(3));
    scene.write("rows.csv", "key,label\na0,77\n");
    succeed(scene.start("load accounts rows.csv"));
    common::signal(run.part.id(), Signal::CONT);
    drop(held);
    fail(run.set_free(), "was paused");
    assert_eq!(label(&scene, "a0"), "77");
    succeed(scene.start("louvain graph --workers 1 --out out --into accounts.label"));
    assert_eq!(
        (&*label(&scene, "a0"), scene.tables().len()),
        (communities(&scene.read("out"))["a0"], tables)
    );
}
