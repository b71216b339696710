//! Every community must be connected. The check is a search of the graph's file, which shares no code with the job.

use std::collections::{HashMap, HashSet};
use std::fmt::Write as _;

use super::{Scene, assert_modularity, communities};

/// Edges of no weight connect nothing. A vertex with edges and no loop always gains by joining some neighbour.
pub fn assert_connected(graph: &str, output: &str) {
    let labels = communities(output);
    let mut inner = HashMap::<&str, Vec<&str>>::new();
    let mut linked = HashSet::new();
    for line in graph.lines().filter(|line| line.split(' ').nth(2) != Some("0")) {
        let words: Vec<&str> = line.split(' ').collect();
        linked.extend([words[0], words[1]]);
        if labels[words[0]] == labels[words[1]] {
            inner.entry(words[0]).or_default().push(words[1]);
            inner.entry(words[1]).or_default().push(words[0]);
        }
    }
    let (mut seen, mut pieces) = (HashSet::new(), 0);
    for &start in labels.keys() {
        let mut open = Vec::from_iter(seen.insert(start).then_some(start));
        pieces += open.len();
        while let Some(vertex) = open.pop() {
            open.extend(inner.get(vertex).into_iter().flatten().filter(|&&next| seen.insert(next)));
        }
    }
    assert_eq!(pieces, HashSet::<&&str>::from_iter(labels.values()).len(), "pieces and communities");
    let stranded = linked.iter().filter(|&vertex| !inner.contains_key(vertex)).count();
    assert_eq!(stranded, 0, "vertices with no neighbour in their community");
}

/// Each vertex takes one to three neighbours, mostly of high degree. A hub that moves leaves its leaves behind.
pub fn hubs_and_leaves(weight: impl Fn(usize) -> &'static str) -> String {
    let mut random = fastrand::Rng::with_seed(1);
    let (mut ends, mut graph) = (vec![0], String::new());
    for vertex in 1..20_000 {
        for _ in 0..[1, 1, 2, 3][random.usize(..4)] {
            let other = ends[random.usize(..ends.len())];
            if other != vertex {
                writeln!(graph, "{vertex} {other}{}", weight(ends.len() / 2)).unwrap();
                ends.extend([vertex, other]);
            }
        }
    }
    graph
}

/// Returns the size of the largest community that every run has.
fn check(graph: &str, resolution: f64) -> usize {
    let scene = Scene::new();
    let lines: Vec<&str> = graph.split_inclusive('\n').collect();
    scene.write("graph", graph);
    scene.write("head", &lines[..1000].concat());
    scene.write("tail", &lines[1000..].concat());
    let run = |parts: &[&str]| {
        let parts = Vec::from_iter(parts.iter().map(|part| format!("{part} --resolution {resolution}")));
        let (modularity, output) = scene.run_parts(&Vec::from_iter(parts.iter().map(String::as_str)));
        if resolution == 1.0 {
            assert_modularity(graph, &output, modularity);
        }
        assert_connected(graph, &output);
        let mut sizes = HashMap::<&str, usize>::new();
        communities(&output).into_values().for_each(|label| *sizes.entry(label).or_default() += 1);
        sizes.into_values().max().unwrap()
    };
    let runs =
        [&["graph --workers 1"][..], &["graph --workers 3"], &["head --workers 2", "tail --workers 2"]];
    runs.into_iter().map(run).min().unwrap()
}

#[test]
fn communities_of_hubs_and_leaves_are_connected() {
    check(&hubs_and_leaves(|_| ""), 1.0);
}

/// Each of the two has more links than one read takes.
#[test]
fn a_great_hub_ends_with_its_leaves() {
    let graph = String::from_iter((2..280_000).map(|leaf| format!("{} {leaf}\n", leaf % 2))) + "0 1\n";
    let scene = Scene::new();
    scene.write("graph", &graph);
    let (modularity, output) = scene.run_parts(&["graph --workers 2"]);
    assert_modularity(&graph, &output, modularity);
    assert!(modularity > 0.4999, "{modularity}");
}

#[test]
fn an_edge_of_no_weight_holds_no_community_together() {
    check(&hubs_and_leaves(|edge| [" 0", " 1", " 2.5", " 1"][edge % 4]), 1.0);
}

#[test]
fn communities_that_are_too_large_for_one_worker_are_connected() {
    assert!(check(&hubs_and_leaves(|_| ""), 0.2) > 10_000);
}

#[test]
fn the_long_thin_communities_of_a_ring_are_connected() {
    check(&String::from_iter((0..30_000).map(|vertex| format!("{vertex} {}\n", (vertex + 1) % 30_000))), 1.0);
}
