//! `farline louvain` on real clusters. Modularity is always recomputed here, from the files alone.

mod common;

use std::collections::HashMap;
use std::fmt::Write as _;
use std::fs;
use std::process::{Child, Stdio};

use common::Sandbox;
use farline_fabric::Disorder;
use farline_node::local::LocalCluster;
use rustix::process::Signal;
use serde_json::Value;

/// A cluster, and a folder in which the commands run.
struct Scene {
    sandbox: Sandbox,
    cluster: LocalCluster,
}

impl Scene {
    fn new() -> Self {
        Self { sandbox: Sandbox::new(), cluster: common::cluster(Disorder::Mild) }
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.sandbox.path(name), text).unwrap();
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.sandbox.path(name)).unwrap()
    }

    fn start(&self, arguments: &str) -> Child {
        let mut command = self.sandbox.farline(arguments);
        command.env("FARLINE_CLUSTER", self.cluster.name());
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    /// Runs the parts of one run together, each with its own arguments. Returns their common
    /// modularity and their output files joined.
    fn run_parts(&self, arguments: &[&str]) -> (f64, String) {
        let parts = arguments.len();
        let start = |(part, own)| {
            self.start(&format!(
                "louvain {own} --json --out out{part} --run test --parts {parts} --part {part}"
            ))
        };
        let children: Vec<Child> = arguments.iter().enumerate().map(start).collect();
        let modularity = |child| {
            let summary: Value = serde_json::from_str(&succeed(child)).unwrap();
            assert!(["seconds", "moves", "reads"].iter().all(|key| summary[key].as_f64().unwrap() > 0.0));
            summary["modularity"].as_f64().unwrap()
        };
        let reported: Vec<f64> = children.into_iter().map(modularity).collect();
        assert!(reported.iter().all(|&other| other == reported[0]), "the parts disagree: {reported:?}");
        assert_eq!(self.tables(), [""; 0]);
        (reported[0], (0..parts).map(|part| self.read(&format!("out{part}"))).collect())
    }

    fn tables(&self) -> Vec<String> {
        let tables = common::connect(&self.cluster).tables().unwrap();
        tables.iter().map(|table| table.name().to_owned()).collect()
    }

    /// Starts a run, and stops its first worker so that it cannot end by itself.
    fn start_stuck(&self, arguments: &str) -> (Child, u32) {
        let child = self.start(&format!("louvain --workers 2 {arguments}"));
        common::wait_until("the workers have started", || common::children(&child).len() == 2);
        let worker = common::children(&child)[0];
        common::stop(worker);
        assert!(!self.tables().is_empty());
        (child, worker)
    }
}

fn succeed(child: Child) -> String {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn fail(child: Child, expected: &str) {
    let output = child.wait_with_output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{complaint}");
    assert!(complaint.contains(expected), "{complaint}");
}

fn communities(output: &str) -> HashMap<&str, &str> {
    let communities: HashMap<_, _> = output.lines().map(|line| line.split_once(' ').unwrap()).collect();
    assert_eq!(communities.len(), output.lines().count(), "a vertex is listed twice");
    communities
}

fn assert_modularity(graph: &str, output: &str, reported: f64) {
    let communities = communities(output);
    let (mut inside, mut totals) = (0.0, HashMap::<&str, f64>::new());
    for line in graph.lines() {
        let words: Vec<&str> = line.split(' ').collect();
        let weight = words.get(2).map_or(1.0, |word| word.parse().unwrap());
        let ends = [communities[words[0]], communities[words[1]]];
        ends.iter().for_each(|end| *totals.entry(end).or_default() += weight);
        inside += if ends[0] == ends[1] { 2.0 * weight } else { 0.0 };
    }
    let whole: f64 = totals.values().sum();
    let modularity = inside / whole - totals.values().map(|total| (total / whole).powi(2)).sum::<f64>();
    assert!((modularity - reported).abs() < 1e-9, "reported {reported}, but the output has {modularity}");
}

#[test]
fn planted_communities_are_found_by_one_part_or_several() {
    const GRAPH: &str = "--vertices 9000 --edges 60000 --seed 5";
    let scene = Scene::new();
    common::succeed(&mut scene.sandbox.farline(&format!("louvain {GRAPH} --write-graph graph")));
    let graph = scene.read("graph");
    let lines: Vec<&str> = graph.split_inclusive('\n').collect();
    scene.write("head", &lines[..1000].concat());
    scene.write("tail", &lines[1000..].concat());

    let generated = format!("{GRAPH} --workers 2");
    for parts in
        [&["graph --workers 1"][..], &["head --workers 2", "tail --workers 2"], &[&generated, &generated]]
    {
        let (modularity, output) = scene.run_parts(parts);
        assert_modularity(&graph, &output, modularity);
        // 70% of the edges are inside the planted communities, none of which holds much over 2%.
        assert!(modularity > 0.67, "{parts:?} reached only {modularity}");
    }
}

#[test]
fn names_weights_loops_and_repeats_all_count() {
    // By its edges alone this ring would split anywhere. The weights pair each vertex with one
    // neighbour, and only if an edge's two lines are added up.
    let name =
        |vertex: u64| if vertex.is_multiple_of(3) { format!("é{vertex}") } else { (!vertex).to_string() };
    let mut graph = String::new();
    for pair in 0..4 {
        let [one, other, next] = [0, 1, 2].map(|step| name((2 * pair + step) % 8));
        writeln!(graph, "{one} {other} 0.75\n{other} {one} 0.75\n{other} {next}\n{one} {one} 0.5").unwrap();
    }
    let scene = Scene::new();
    scene.write("graph", &graph);
    let (modularity, output) = scene.run_parts(&["graph --workers 3"]);
    assert_modularity(&graph, &output, modularity);
    let communities = communities(&output);
    for vertex in 0..8 {
        let together = communities[&*name(vertex)] == communities[&*name((vertex + 1) % 8)];
        assert_eq!(together, vertex % 2 == 0, "{output}");
    }
}

#[test]
fn a_bad_graph_is_explained_and_leaves_no_table() {
    let scene = Scene::new();
    let cases =
        [("a b\nc\n", "graph, line 2"), ("# nothing\n", "no edges"), ("a b 0\n", "no edge of any weight")];
    for (graph, expected) in cases {
        scene.write("graph", graph);
        fail(scene.start("louvain graph --workers 2"), expected);
        assert_eq!(scene.tables(), [""; 0]);
    }
}

#[test]
fn an_interrupted_run_drops_its_tables() {
    let scene = Scene::new();
    let (child, _) = scene.start_stuck("--seed 1");
    common::signal(child.id(), Signal::INT);
    fail(child, "interrupted");
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn a_dead_worker_ends_every_part() {
    let scene = Scene::new();
    let other = scene.start("louvain --workers 2 --run test --parts 2 --part 0");
    let (child, worker) = scene.start_stuck("--run test --parts 2 --part 1");
    common::signal(worker, Signal::KILL);
    fail(child, "worker 0 died");
    fail(other, "louvain-test-");
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn without_a_cluster_it_runs_on_a_temporary_one() {
    let sandbox = Sandbox::new();
    let summary = common::json(&mut sandbox.farline("louvain --vertices 1000 --edges 4000 --workers 2"));
    assert!(summary["modularity"].as_f64().unwrap() > 0.6, "{summary}");
    sandbox.assert_empty();
}
