//! Two triangles and a bridge, as pandas, R, NetworkX, igraph, NumPy, SciPy, Arrow and Polars wrote them.

use std::fs;
use std::path::Path;

use serde_json::Value;

use super::{BOWTIE, Scene, assert_modularity, fail, succeed};

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/louvain/samples");

/// Each triangle is a community. With weights, theirs are 3.5 and 8, and the bridge's is 1.
fn assert_bowtie(scene: &Scene, sample: &Path, options: &str) {
    let [one, other]: [f64; 2] = match sample.file_name().unwrap().to_str().unwrap().starts_with("weighted") {
        true => [3.5, 8.0],
        false => [3.0, 3.0],
    };
    let whole = one + other + 1.0;
    let expected =
        [one, other].map(|inside| inside / whole - ((inside + 0.5) / whole).powi(2)).iter().sum::<f64>();
    fs::copy(sample, scene.sandbox.path("graph")).unwrap();
    let printed = succeed(scene.start(format!("louvain graph --workers 1 --json {options}").trim()));
    let summary: Value = serde_json::from_str(&printed).unwrap();
    assert_eq!([&summary["vertices"], &summary["edges"]], [6, 7], "{sample:?}");
    assert!((summary["modularity"].as_f64().unwrap() - expected).abs() < 1e-9, "{sample:?}: {summary}");
}

#[test]
fn every_program_gives_the_same_graph() {
    let scene = Scene::new();
    let samples =
        fs::read_dir(SAMPLES).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
    assert_eq!(samples.inspect(|sample| assert_bowtie(&scene, sample, "")).count(), 28);
}

#[test]
fn a_doubtful_file_is_refused_and_the_advice_reads_it_rightly() {
    let scene = Scene::new();
    let doubtful = Path::new(SAMPLES).join("doubtful");
    for (name, advice) in [
        ("plain-pandas-nohead.csv", &["--columns 2,3", "--no-header"][..]),
        ("plain-pandas-unnamed-noindex.csv", &["--header"]),
    ] {
        fs::copy(doubtful.join(name), scene.sandbox.path("graph")).unwrap();
        for given in 0..advice.len() {
            fail(scene.start(format!("louvain graph {}", advice[..given].join(" ")).trim()), advice[given]);
        }
        assert_bowtie(&scene, &doubtful.join(name), &advice.join(" "));
    }
    fs::copy(doubtful.join("weighted-igraph.lgl"), scene.sandbox.path("graph")).unwrap();
    fail(scene.start("louvain graph"), "LGL");
}

#[test]
fn a_folder_of_parts_is_one_graph() {
    let scene = Scene::new();
    let (head, tail) = BOWTIE.split_at(12);
    fs::create_dir(scene.sandbox.path("graph")).unwrap();
    for header in ["", "src dst\n"] {
        for (name, rows) in
            [("part-0.csv", ""), ("part-1.csv", head), ("part-2.csv", tail), ("_SUCCESS", "x")]
        {
            scene.write(&format!("graph/{name}"), &format!("{header}{rows}").replace(' ', ","));
        }
        let (modularity, output) = scene.run_parts(&["graph --workers 1"]);
        assert_eq!(output.lines().count(), 6, "{output}");
        assert_modularity(BOWTIE, &output, modularity);
    }
}
