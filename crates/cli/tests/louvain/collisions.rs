//! Small graphs with so many repeated edges that each worker owns a vertex, and all move at the same moment.

use super::{Scene, assert_modularity};

/// Whether moves collide is a matter of timing, so it takes the worst of a few runs.
fn worst_modularity(graph: &str, workers: usize) -> f64 {
    let scene = Scene::new();
    scene.write("graph", graph);
    let run = |_| {
        let (modularity, output) = scene.run_parts(&[&format!("graph --workers {workers}")]);
        assert_modularity(graph, &output, modularity);
        modularity
    };
    (0..4).map(run).fold(1.0, f64::min)
}

#[test]
fn two_vertices_that_swap_labels_still_end_in_one_community() {
    assert_eq!(worst_modularity(&"a b\n".repeat(70_000), 2), 0.0);
}

#[test]
fn leaves_that_all_join_their_hub_at_once_do_not_end_worse_than_alone() {
    // Each leaf gains by joining the hub, but only if it is the first or so. All together have modularity 0.
    let lines = "hub a\nhub b\nhub c\na a\nb b\nc c\n";
    let alone = 3.0 * (2.0 / 12.0) - 4.0 * (3.0f64 / 12.0).powi(2);
    let found = worst_modularity(&lines.repeat(25_000), 4);
    assert!(found > alone, "it began with {alone}, and ended with {found}");
}

#[test]
fn two_vertices_in_different_blocks_of_one_worker_still_end_in_one_community() {
    let scene = Scene::new();
    scene.write("graph", "%%MatrixMarket matrix coordinate pattern symmetric\n4000 4000 1\n2 1\n");
    // They are in different blocks in about every other run.
    (0..12).for_each(|_| assert_eq!(scene.run_parts(&["graph --workers 1"]).0, 0.0));
}
