//! A run starts from an earlier result, and keeps its communities and their numbers.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use super::stepping::send;
use super::surviving::modularity;
use super::{Scene, assert_modularity, common, communities, fail, succeed};

/// Returns today's graph. Yesterday's lacked a tenth of its edges, and its result is in the file `earlier`.
fn prepare(scene: &Scene) -> String {
    common::succeed(
        &mut scene.sandbox.farline("louvain --vertices 9000 --edges 60000 --seed 5 --write-graph graph"),
    );
    let graph = scene.read("graph");
    let old = graph.split_inclusive('\n').enumerate().filter(|(number, _)| number % 10 > 0);
    scene.write("old", &String::from_iter(old.map(|it| it.1)));
    succeed(scene.start("louvain old --workers 2 --out earlier"));
    graph
}

#[track_caller]
fn assert_steady(scene: &Scene, graph: &str, found: f64, output: &str) {
    let earlier = scene.read("earlier");
    let (before, after) = (communities(&earlier), communities(output));
    let moved = before.iter().filter(|&(vertex, number)| after[vertex] != *number).count();
    assert_modularity(graph, output, found);
    assert!(found > 0.67 && 20 * moved < before.len(), "{moved} have moved, for {found}");
}

#[test]
fn few_vertices_move_with_either_method_and_any_shares() {
    let scene = Scene::new();
    let graph = prepare(&scene);
    for method in ["louvain", "leiden"] {
        let found =
            modularity(scene.start(&format!("{method} graph --from earlier --workers 2 --json --out out")));
        assert_steady(&scene, &graph, found, &scene.read("out"));
    }
    for name in ["graph", "earlier"] {
        let text = scene.read(name);
        let lines = Vec::from_iter(text.split_inclusive('\n'));
        scene.write(&format!("{name}-head"), &lines[..1000].concat());
        scene.write(&format!("{name}-tail"), &lines[1000..].concat());
    }
    for parts in [
        ["graph-head --from earlier-tail --workers 2", "graph-tail --from earlier-head --workers 2"],
        ["graph-head --from earlier --workers 1", "graph-tail --from earlier --workers 1"],
    ] {
        let (found, output) = scene.run_parts(&parts);
        assert_steady(&scene, &graph, found, &output);
    }
}

#[test]
fn so_it_is_if_a_worker_is_killed_in_every_stage() {
    let scene = Scene::new();
    let graph = prepare(&scene);
    let mut run = scene.start_stepped("louvain graph --from earlier --workers 3 --json --out out");
    let mut kills = 0;
    while let Some((held, stage)) = run.next_step() {
        let workers = common::children(&run.part);
        held.let_begin();
        if stage >= kills {
            send(workers[kills as usize % workers.len()], Signal::KILL);
            kills += 1;
        }
    }
    assert_steady(&scene, &graph, modularity(run.part), &scene.read("out"));
    assert!(kills >= 5, "there were only {kills} stages");
}

/// Three triangles. The first two were one community, one vertex has gone, and `i` is new.
const GRAPH: &str = "a b\nb c\nc a\nc c2\nd e\ne f\nf d\ng h\nh i\ni g\n";
const EARLIER: &str = "a 40\nb 40\nc 40\nc2 40\nd 40\ne 40\nf 40\ngone 90\ng 7\nh 7\n";

#[test]
fn a_community_keeps_its_number_and_one_that_has_come_apart_is_split_however_the_file_was_saved() {
    let scene = Scene::new();
    scene.write("graph", GRAPH);
    scene.write("windows", &format!("\u{feff}{}", EARLIER.trim_end().replace('\n', "\r\n")));
    scene.write("zipped", EARLIER);
    common::succeed(Command::new("gzip").arg(scene.sandbox.path("zipped")));
    fs::create_dir(scene.sandbox.path("parts")).unwrap();
    scene.write("parts/0", &EARLIER[..10]);
    scene.write("parts/1", &EARLIER[10..]);
    for from in ["out", "windows", "zipped.gz", "parts"] {
        scene.write("out", EARLIER);
        succeed(scene.start(&format!("louvain graph --workers 2 --from {from} --out out")));
        let output = scene.read("out");
        let found = ["a", "b", "c", "c2", "d", "e", "f", "g", "h", "i"].map(|it| communities(&output)[it]);
        assert_eq!(found, ["40", "40", "40", "40", "91", "91", "91", "7", "7", "7"], "{from}");
    }
}

#[test]
fn what_is_no_result_of_this_graph_is_refused() {
    let scene = Scene::new();
    scene.write("graph", GRAPH);
    for (earlier, reason) in [
        ("x 1\ny 1\n", "seems to be of another graph"),
        ("", "is empty"),
        ("vertex community\na 1\n", "with no header"),
        ("a 1\nb 1\na 2\n", "is in both"),
    ] {
        scene.write("earlier", earlier);
        fail(scene.start("louvain graph --workers 1 --from earlier --out out"), reason);
        assert!(!scene.sandbox.path("out").exists());
    }
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn a_run_is_not_resumed_from_another_result() {
    let scene = Scene::new();
    let graph = prepare(&scene);
    scene.write("other", "1 1\n2 1\n");
    let command = "louvain graph --workers 1 --run daily --json --out out";
    let mut run = scene.start_stepped(&format!("{command} --from earlier"));
    let _held = run.lead_to(super::stepping::DEALING);
    let part = run.set_free();
    send(part.id(), Signal::TERM);
    fail(part, "the run daily is kept");
    fail(scene.start(command), "another --from");
    fail(scene.start(&format!("{command} --from other")), "another --from");
    let found = modularity(scene.start(&format!("{command} --from earlier")));
    assert_steady(&scene, &graph, found, &scene.read("out"));
}

#[test]
fn a_new_community_takes_no_number_that_an_older_file_has() {
    let scene = Scene::new();
    scene.write("out", "a0 0\n");
    for (names, name, number) in [("ab", "b0", "1"), ("a", "a0", "0"), ("a", "a0", "0"), ("ac", "c0", "2")] {
        scene.write("graph", &super::into::triangles(names));
        succeed(scene.start("leiden graph --workers 2 --from out --out out"));
        assert_eq!(communities(&scene.read("out"))[name], number);
    }
    assert_eq!(scene.sandbox.files().len(), 2, "the last result has the highest number, and needs no note");
}

#[test]
fn leiden_divides_a_community_that_is_still_connected() {
    let scene = Scene::new();
    let cliques = (0..160).flat_map(|one| (one / 20 * 20..one).map(move |other| (one, other)));
    let edges = cliques.chain((0..8).map(|it| (20 * it, (20 * it + 21) % 160)));
    scene.write("graph", &String::from_iter(edges.map(|(one, other)| format!("{one} {other}\n"))));
    for size in [40, 160] {
        scene.write("out", &String::from_iter((0..160).map(|it| format!("{it} {}\n", it / size))));
        succeed(scene.start("leiden graph --workers 2 --from out --out out"));
        let output = scene.read("out");
        let found = communities(&output);
        let community = |vertex: u32| found[&*vertex.to_string()];
        assert!(
            (0..160).all(
                |it| (0..160).all(|other| (community(it) == community(other)) == (it / 20 == other / 20))
            )
        );
    }
}

#[test]
fn from_a_result_that_does_not_fit_leiden_does_as_well_as_afresh() {
    let scene = Scene::new();
    // So sparse a graph has many moves that gain little.
    let mut random = fastrand::Rng::with_seed(1);
    let edge = |_| format!("{} {}\n", random.u32(..3000), random.u32(..3000));
    scene.write("graph", &String::from_iter((0..15_000).map(edge)));
    scene.write("one", &String::from_iter((0..3000).map(|it| format!("{it} 0\n"))));
    let run = |from| modularity(scene.start(&format!("leiden graph --workers 1 --seed 1 --json{from}")));
    let (afresh, warm) = (run(""), run(" --from one"));
    assert!(warm > afresh - 0.01, "{warm} against {afresh}");
}
