//! Runs that an earlier release has begun are resumed by this one. `format-2/make` says how their checkpoint was made.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use serde_json::Value;

use super::stepping::{MOVING, send};
use super::{Scene, assert_modularity, common, fail, succeed};

fn restoring(kept: &Path) -> String {
    format!("restore --checkpoint {} --from", common::last_checkpoint(kept))
}

#[test]
fn the_unfinished_runs_in_a_checkpoint_of_an_earlier_release_are_resumed() {
    let (scene, kept) = (Scene::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/louvain/format-2"));
    let disks = (0..3).map(|node| kept.join(format!("data/node-{node}")));
    common::succeed(scene.command(&restoring(&kept.join("data"))).args(disks));
    std::os::unix::fs::symlink(kept.join("graph"), scene.sandbox.path("graph")).unwrap();

    let half =
        |file, part| format!("louvain graph/{file}.txt --run halves --parts 2 --part {part} --out out{part}");
    let commands = ["leiden graph --no-header".into(), half(2, 0), half(10, 1)];
    let found = commands.map(|command| scene.start(&format!("{command} --workers 1 --json"))).map(|part| {
        let end = part.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&end.stderr);
        assert!(
            end.status.success() && said.contains("going on with") && !said.contains(": read "),
            "{said}"
        );
        serde_json::from_slice::<Value>(&end.stdout).unwrap()["modularity"].as_f64().unwrap()
    });
    let graph = [2, 10].map(|file| fs::read_to_string(kept.join(format!("graph/{file}.txt"))).unwrap());
    assert_modularity(&graph.concat(), &scene.read_by_manifest("out0"), found[1]);
    assert!(found.iter().all(|&modularity| modularity > 0.5), "{found:?}");
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn a_run_whose_files_an_earlier_release_has_misread_is_not_resumed() {
    let (scene, kept) =
        (Scene::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/louvain/format-2/misread"));
    common::succeed(scene.command(&restoring(Path::new(kept))).arg(Path::new(kept).join("disk")));
    std::os::unix::fs::symlink(kept, scene.sandbox.path("misread")).unwrap();
    let resume = |graph| scene.start(&format!("louvain misread/{graph} --run {graph} --workers 2"));
    for (graph, reason) in
        [("vertices", "as another graph"), ("weights", "as another graph"), ("gaps", "this one refuses")]
    {
        fail(resume(graph), reason);
        succeed(scene.start(&format!("discard {graph}")));
    }
    let end = resume("right").wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&end.stderr);
    assert!(end.status.success() && said.contains("going on with"), "{said}");
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn a_run_whose_literal_names_were_merged_under_earlier_rules_is_not_resumed() {
    let (scene, kept) =
        (Scene::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/louvain/format-2/literal"));
    common::succeed(scene.command(&restoring(Path::new(kept))).arg(Path::new(kept).join("disk")));
    std::os::unix::fs::symlink(kept, scene.sandbox.path("literal")).unwrap();
    fail(scene.start("louvain literal/graph --run literal --workers 1 --literal-names"), "as another graph");
}

#[test]
fn a_run_whose_names_an_earlier_release_has_respelt_loads_no_keys() {
    let (scene, kept) =
        (Scene::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/louvain/format-2/respelt"));
    common::succeed(scene.command(&restoring(Path::new(kept))).arg(Path::new(kept).join("disk")));
    std::os::unix::fs::symlink(kept, scene.sandbox.path("respelt")).unwrap();
    succeed(scene.start("table create accounts --key bytes8 label:i64"));
    let keys = || succeed(scene.start("export accounts -")).lines().count() - 1;
    let resume = |graph| {
        scene.start(&format!(
            "louvain respelt/{graph} --run {graph} --workers 1 --out out --into accounts.label"
        ))
    };
    fail(resume("decimal"), "vertices such as 2.0");
    assert_eq!(keys(), 0);
    let end = resume("plain").wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&end.stderr);
    assert!(end.status.success() && said.contains("going on with"), "{said}");
    assert_eq!(keys(), scene.read("out").lines().count());
}

#[test]
fn a_run_that_took_its_names_literally_is_resumed_only_so() {
    let scene = Scene::new();
    scene.write("graph", &format!("{}ann nan\n", super::NAMED));
    let mut run = scene.start_stepped("louvain graph --workers 1 --literal-names");
    let held = run.lead_to(MOVING);
    let part = run.set_free();
    send(part.id(), Signal::TERM);
    fail(part, "is kept");
    drop(held);
    fail(scene.start("louvain graph --workers 1"), "was begun with --literal-names");
    assert!(succeed(scene.start("louvain graph --workers 1 --literal-names")).contains("8 edges"));
}

#[test]
fn a_run_that_took_its_names_for_numbers_is_resumed_only_so() {
    let scene = Scene::new();
    scene.write("graph", &format!("{}6.0 1.0\n", super::BOWTIE));
    let mut run = scene.start_stepped("louvain graph --workers 1");
    let held = run.lead_to(MOVING);
    let part = run.set_free();
    send(part.id(), Signal::TERM);
    fail(part, "is kept");
    drop(held);
    fail(scene.start("louvain graph --workers 1 --literal-names"), "was begun without --literal-names");
    assert!(succeed(scene.start("louvain graph --workers 1")).contains("6 vertices"));
}

/// A release refuses any format that it does not know. The charter's text begins with a byte for `Some`, and then has that.
#[test]
fn a_run_of_an_earlier_format_gets_this_one_as_it_is_resumed() {
    let (scene, kept) =
        (Scene::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/louvain/format-2/misread"));
    common::succeed(scene.command(&restoring(Path::new(kept))).arg(Path::new(kept).join("disk")));
    std::os::unix::fs::symlink(kept, scene.sandbox.path("misread")).unwrap();
    let client = &mut common::connect(&scene.cluster);
    let table = client.open_table("job-right/run").unwrap();
    let mut format = || client.read(&table, &[0]).unwrap().bytes(0)[size_of::<u64>() + 1];
    assert_eq!(format(), 2);
    let mut run = scene.start_stepped("louvain misread/right --run right --workers 2");
    let held = run.next_report();
    assert_eq!(format(), 3);
    drop(held);
    succeed(run.set_free());
}
