//! Every community must be connected. The check is a search of the graph's file, which shares no code with the job.

use std::collections::{HashMap, HashSet};
use std::fmt::Write as _;

use farline::{Outcome, Update};
use farline_graph::Report;
use serde_json::Value;

use super::stepping::{Held, Stepped};
use super::{Scene, assert_modularity, communities, succeed};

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

fn check(graph: &str) {
    let scene = Scene::new();
    let lines: Vec<&str> = graph.split_inclusive('\n').collect();
    scene.write("graph", graph);
    scene.write("head", &lines[..1000].concat());
    scene.write("tail", &lines[1000..].concat());
    for parts in [
        &["graph --workers 1"][..],
        &["graph --workers 3"],
        &["graph --workers 6"],
        &["head --workers 2", "tail --workers 2"],
    ] {
        let (modularity, output) = scene.run_parts(parts);
        assert_modularity(graph, &output, modularity);
        assert_connected(graph, &output);
    }
}

#[test]
fn communities_of_hubs_and_leaves_are_connected() {
    check(&hubs_and_leaves(|_| ""));
}

#[test]
fn an_edge_of_no_weight_holds_no_community_together() {
    check(&hubs_and_leaves(|edge| [" 0", " 1", " 2.5", " 1"][edge % 4]));
}

#[test]
fn the_long_thin_communities_of_a_ring_are_connected() {
    check(&String::from_iter((0..30_000).map(|vertex| format!("{vertex} {}\n", (vertex + 1) % 30_000))));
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

/// Holds each part at its first report in a stage of this name.
fn lead_all_to<const N: usize>(parts: &mut [Stepped; N], stage: &str) -> [Held; N] {
    let is_there = |held: &Held| matches!(&held.report, Report::Progress(_, it) if it.stage == stage);
    std::thread::scope(|scope| {
        let lead =
            move |part: &mut Stepped| std::iter::from_fn(|| part.next_report()).find(is_there).unwrap();
        parts.each_mut().map(|part| scope.spawn(move || lead(part))).map(|thread| thread.join().unwrap())
    })
}

#[test]
fn communities_of_any_size_that_have_fallen_into_many_pieces_are_split() {
    split_pieces::<3>();
}

#[test]
fn they_are_split_too_by_workers_that_are_too_many_to_pass_all_labels_round() {
    split_pieces::<6>();
}

/// The labels are replaced just before the last step. Two of the communities are too large for one worker.
/// Only a part's first worker can be held, so each has one.
fn split_pieces<const PARTS: usize>() {
    let (scene, graph) = (Scene::new(), hubs_and_leaves(|edge| [" 0", " 1", " 2", " 1"][edge % 4]));
    let mut parts = std::array::from_fn::<_, PARTS, _>(|part| {
        let share = String::from_iter(graph.split_inclusive('\n').skip(part).step_by(PARTS));
        scene.write(&format!("share{part}"), &share);
        scene.start_stepped(&format!(
            "louvain share{part} --no-header --columns 1,2,3 --workers 1 --json --out out{part} \
             --run test --parts {PARTS} --part {part}"
        ))
    });
    let held = lead_all_to(&mut parts, "moving");
    let client = &mut farline_workers::connect(scene.cluster.name()).unwrap();
    let table = client.open_table(&format!("{}/own/level-0-20000", parts[0].group_name())).unwrap();
    let (label, total) = (table.field::<u32>("label").unwrap(), table.field::<i64>("total").unwrap());
    // Each vertex is still alone.
    let degrees = client.read_range(&table, 0..table.record_count()).unwrap();
    drop(held);

    let held = lead_all_to(&mut parts, "connecting");
    let mut update = Update::new();
    for id in 0..table.record_count() {
        let community = if id % 3 < 2 { id % 3 } else { id % 12 };
        update.set(id, label, community as u32).set(id, total, 0);
        update.add(community, total, degrees.get(id as usize, total));
    }
    assert_eq!(client.update(update).unwrap(), Outcome::Committed);
    drop(held);

    let summaries = parts.map(Stepped::set_free).map(succeed);
    let (summary, output) =
        (serde_json::from_str::<Value>(&summaries[0]).unwrap(), scene.read_by_manifest("out0"));
    assert_modularity(&graph, &output, summary["modularity"].as_f64().unwrap());
    assert_connected(&graph, &output);
}

/// To join any two neighbouring pieces of a chain raises the modularity, if only by a trifle.
#[test]
fn small_components_beside_a_large_one_are_not_cut_up() {
    let (scene, mut random) = (Scene::new(), fastrand::Rng::with_seed(1));
    let pairs = (0..4000).flat_map(|one| (one / 200 * 200..one).map(move |other| (one, other)));
    let mut edges = Vec::from_iter(pairs.filter(|_| random.bool()));
    edges.extend((0..15_000).map(|_| (random.u32(..4000), random.u32(..4000))));
    edges.extend((4000..4080).filter(|vertex| vertex % 8 < 7).map(|vertex| (vertex, vertex + 1)));
    scene.write("graph", &String::from_iter(edges.iter().map(|(one, other)| format!("{one} {other}\n"))));
    super::succeed(scene.start("louvain graph --workers 1 --seed 1 --out out"));
    let output = scene.read("out");
    let found = super::communities(&output);
    assert_eq!(
        std::collections::HashSet::<&str>::from_iter((4000..4080).map(|it| found[&*it.to_string()])).len(),
        10
    );
}

#[test]
fn nor_are_they_beside_one_so_large_that_levels_end_by_their_cost() {
    const LARGE: u32 = 400_000;
    let scene = Scene::new();
    let writing = format!("louvain --vertices {LARGE} --edges 8500000 --seed 1 --write-graph graph");
    super::common::succeed(&mut scene.sandbox.farline(&writing));
    let chains = (LARGE..LARGE + 400).filter(|vertex| vertex % 40 < 39);
    let chains = String::from_iter(chains.map(|vertex| format!("{vertex} {}\n", vertex + 1)));
    scene.write("graph", &(scene.read("graph") + &chains));
    super::succeed(scene.start("louvain graph --workers 2 --out out"));
    let output = scene.read("out");
    let found = super::communities(&output);
    let chains =
        std::collections::HashSet::<&str>::from_iter((LARGE..LARGE + 400).map(|it| found[&*it.to_string()]));
    assert_eq!(chains.len(), 10);
}
