//! Runs that an earlier release has begun are resumed by this one. `format-2/make` says how their checkpoint was made.

use std::fs;
use std::path::Path;

use serde_json::Value;

use super::{Scene, assert_modularity, common};

#[test]
fn the_unfinished_runs_in_a_checkpoint_of_an_earlier_release_are_resumed() {
    let (scene, kept) = (Scene::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/louvain/format-2"));
    let disks = (0..3).map(|node| kept.join(format!("data/node-{node}")));
    common::succeed(scene.command("restore --from").args(disks));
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
