//! Leiden beside Louvain, and the resolution, the seed and the levels of both.

use std::collections::{HashMap, HashSet};

use serde_json::Value;

use super::connectedness::{assert_connected, hubs_and_leaves};
use super::{Scene, assert_modularity, communities, fail, succeed};

const METHODS: [&str; 2] = ["louvain", "leiden"];

fn run(scene: &Scene, arguments: &str) -> (Value, String) {
    let printed = succeed(scene.start(&format!("{arguments} --json --out out")));
    (serde_json::from_str(&printed).unwrap(), scene.read("out"))
}

#[test]
fn one_worker_and_one_seed_give_one_result_and_leidens_is_the_better() {
    let (scene, graph) = (Scene::new(), hubs_and_leaves(|_| ""));
    scene.write("graph", &graph);
    let [louvain, leiden] = METHODS.map(|method| {
        let [first, again, other] =
            [7, 7, 8].map(|seed| run(&scene, &format!("{method} graph --workers 1 --seed {seed}")));
        assert!(first.1 == again.1 && first.1 != other.1);
        first.0["modularity"].as_f64().unwrap()
    });
    assert!(leiden > louvain, "{leiden} against {louvain}");
}

#[test]
fn each_level_lies_within_the_next_and_the_last_is_the_connected_communities() {
    let (scene, graph) = (Scene::new(), hubs_and_leaves(|edge| [" 0", " 1", " 2.5"][edge % 3]));
    scene.write("graph", &graph);
    for method in METHODS {
        let (summary, output) = run(&scene, &format!("{method} graph --workers 3 --levels"));
        let rows = Vec::from_iter(output.lines().map(|line| Vec::from_iter(line.split(' '))));
        let levels = summary["levels"].as_u64().unwrap() as usize;
        assert!(levels > 2 && rows.iter().all(|row| row.len() == 1 + levels));
        let count = |column: usize| HashSet::<&str>::from_iter(rows.iter().map(|row| row[column])).len();
        assert!(count(0) > count(1) && count(1) > count(2));
        for column in 1..levels {
            let above =
                HashMap::<&str, &str>::from_iter(rows.iter().map(|row| (row[column], row[column + 1])));
            assert!(rows.iter().all(|row| above[row[column]] == row[column + 1]));
        }
        let plain = String::from_iter(rows.iter().map(|row| format!("{} {}\n", row[0], row[levels])));
        assert_modularity(&graph, &plain, summary["modularity"].as_f64().unwrap());
        assert_connected(&graph, &plain);
    }
}

#[test]
fn the_resolution_sets_the_size_of_the_communities() {
    // A ring of 30 triangles, which the usual modularity joins in twos or more.
    let triangle =
        |at: u32| [(0, 1), (1, 2), (2, 0), (2, 3)].map(|it| format!("{} {}\n", at + it.0, (at + it.1) % 90));
    let scene = Scene::new();
    scene.write("graph", &String::from_iter((0..90).step_by(3).flat_map(triangle)));
    for method in METHODS {
        let [none, usual, high] = [0, 1, 5]
            .map(|it| run(&scene, &format!("{method} graph --workers 1 --seed 1 --resolution {it}")));
        let counts = [&none, &usual, &high]
            .map(|it| HashSet::<&str>::from_iter(communities(&it.1).into_values()).len());
        assert!(counts[0] == 1 && (5..20).contains(&counts[1]) && counts[2] == 30, "{counts:?}");
        assert!((high.0["modularity"].as_f64().unwrap() - (0.75 - 5.0 / 30.0)).abs() < 1e-9);
    }
    fail(scene.start("leiden graph --resolution=-1"), "zero or more");
}
