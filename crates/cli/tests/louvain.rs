//! `farline louvain` on real clusters. Modularity is always recomputed here, from the files alone.

#[path = "louvain/collisions.rs"]
mod collisions;
mod common;
#[path = "louvain/connectedness.rs"]
mod connectedness;
#[path = "louvain/describing.rs"]
mod describing;
#[path = "louvain/earlier.rs"]
mod earlier;
#[path = "louvain/endings.rs"]
mod endings;
#[path = "louvain/given_input.rs"]
mod given_input;
#[path = "louvain/into.rs"]
mod into;
#[path = "common/machines.rs"]
mod machines;
#[path = "louvain/misreadings.rs"]
mod misreadings;
#[path = "louvain/power_cuts.rs"]
mod power_cuts;
#[path = "louvain/publishing.rs"]
mod publishing;
#[path = "louvain/released.rs"]
mod released;
#[path = "louvain/settings.rs"]
mod settings;
#[path = "louvain/sparing.rs"]
mod sparing;
#[path = "louvain/stepping.rs"]
mod stepping;
#[path = "louvain/surviving.rs"]
mod surviving;
#[path = "louvain/vertices.rs"]
mod vertices;
#[path = "louvain/writers.rs"]
mod writers;

use std::collections::{HashMap, HashSet};
use std::fmt::Write as _;
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;

use common::Sandbox;
use farline_admin::local::LocalCluster;
use farline_transport::Disorder;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

/// A cluster, and a folder in which the commands run.
struct Scene {
    sandbox: Sandbox,
    cluster: LocalCluster,
    gate_shim: OnceLock<TempDir>,
}

impl Scene {
    fn new() -> Self {
        Self { sandbox: Sandbox::new(), cluster: common::cluster(Disorder::Mild), gate_shim: OnceLock::new() }
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.sandbox.path(name), text).unwrap();
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.sandbox.path(name)).unwrap()
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = self.sandbox.farline(arguments);
        command.env("FARLINE_CLUSTER", self.cluster.name()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn start(&self, arguments: &str) -> Child {
        self.command(arguments).spawn().unwrap()
    }

    /// Compiles C that takes the place of calls in what is [started with it](Self::start_with_shim).
    fn make_shim(&self, source: &str) {
        compile_shim(&self.sandbox.path(""), source);
    }

    fn start_with_shim(&self, arguments: &str) -> Child {
        self.command(arguments).env("LD_PRELOAD", self.sandbox.path("shim.so")).spawn().unwrap()
    }

    /// The files that the manifest beside `out` names, joined, once they are found to be as it says.
    fn read_by_manifest(&self, out: &str) -> String {
        let manifest: Value = serde_json::from_str(&self.read(&format!(".{out}.manifest"))).unwrap();
        let all = String::from_iter(manifest["files"].as_array().unwrap().iter().map(|file| {
            let text = fs::read_to_string(file["path"].as_str().unwrap()).unwrap();
            assert_eq!([&file["lines"], &file["bytes"]], [text.lines().count(), text.len()]);
            assert_eq!(file["blake3"], blake3::hash(text.as_bytes()).to_string());
            text
        }));
        assert_eq!(manifest["vertices"], communities(&all).len());
        all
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
}

/// Makes `shim.so` in this folder.
fn compile_shim(folder: &Path, source: &str) {
    fs::write(folder.join("shim.c"), source).unwrap();
    let compile = ["-shared", "-fPIC", "-o", "shim.so", "shim.c"];
    common::succeed(Command::new("cc").args(compile).current_dir(folder));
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
fn without_a_cluster_it_runs_on_a_temporary_one() {
    let sandbox = Sandbox::new();
    let summary = common::json(&mut sandbox.farline("louvain --vertices 1000 --edges 4000 --workers 2"));
    assert!(summary["modularity"].as_f64().unwrap() > 0.6, "{summary}");
    sandbox.assert_empty();
}

/// Two triangles and a bridge.
const BOWTIE: &str = "1 2\n2 3\n3 1\n3 4\n4 5\n5 6\n6 4\n";
const WEIGHTED: &str = "2 1 2\n3 2 0.5\n3 1 1e1\n4 3 0\n5 4 3\n6 5 1\n6 4 4\n6 6 2\n";
const NAMED: &str = "ann bob\nbob cat\ncat ann\ncat dan\ndan eve\neve fay\nfay dan\n";

fn matrix(kind: &str, size: &str, entries: &str) -> String {
    format!("%%MatrixMarket matrix {kind}\n% a comment\n{size}\n{entries}")
}

/// Requires that `file` is read as the plain list `graph`, with `isolated` more vertices, and that `said` is said.
fn assert_read_as(scene: &Scene, options: &str, file: &str, graph: &str, isolated: usize, said: &str) {
    scene.write("graph", file);
    let run = scene.start(format!("louvain graph --workers 1 --json --out out {options}").trim());
    let run = run.wait_with_output().unwrap();
    let notes = String::from_utf8_lossy(&run.stderr);
    assert!(run.status.success(), "{file:?}: {notes}");
    let (summary, output) = (serde_json::from_slice::<Value>(&run.stdout).unwrap(), scene.read("out"));
    let vertices: HashSet<&str> = graph.lines().flat_map(|line| line.split(' ').take(2)).collect();
    assert_modularity(graph, &output, summary["modularity"].as_f64().unwrap());
    assert_eq!(output.lines().count(), vertices.len() + isolated, "vertices of {file:?}");
    assert_eq!(summary["edges"], graph.lines().count(), "edges of {file:?}");
    assert!(notes.contains(said), "{file:?}: {notes}");
}

#[test]
fn a_matrix_market_file_is_read_as_its_matrix() {
    let scene = Scene::new();
    for (file, graph, isolated) in [
        (matrix("coordinate pattern general", "6 6 7", BOWTIE), BOWTIE, 0),
        (matrix("coordinate real symmetric", "9 9 8", WEIGHTED), WEIGHTED, 3),
        (matrix("Coordinate Integer General", " 3  3  2", "01 2 5\r\n3 1 7\n"), "1 2 5\n3 1 7\n", 0),
    ] {
        assert_read_as(&scene, "", &file, graph, isolated, "Matrix Market");
    }
}

#[test]
fn separators_and_quotes_are_no_part_of_a_name() {
    let scene = Scene::new();
    for separator in [", ", ",", " ; ", "\t", "  "] {
        for graph in [BOWTIE, WEIGHTED, NAMED] {
            assert_read_as(&scene, "", &graph.replace(' ', separator), graph, 0, "separated by");
        }
    }
    let sheet = format!("\u{feff}\"{}\"", NAMED.trim().replace(' ', "\",\"").replace('\n', "\"\r\n\""));
    assert_read_as(&scene, "", &sheet, NAMED, 0, "commas");
    let numbered = "node1 node2\nnode2 node3\n";
    assert_read_as(&scene, "", numbered, numbered, 0, "the first edge");
}

#[test]
fn a_header_is_no_edge() {
    let scene = Scene::new();
    for (header, graph) in [("left right", BOWTIE), ("Source Target", NAMED), ("a b weight", WEIGHTED)] {
        assert_read_as(&scene, "", &format!("# made by hand\n{header}\n{graph}"), graph, 0, "header");
    }
}

#[test]
fn options_settle_what_a_file_leaves_open() {
    let scene = Scene::new();
    let (counted, paired) = (format!("6 7\n{BOWTIE}"), format!("gus hal\n{NAMED}"));
    assert_read_as(&scene, "--header", &counted, BOWTIE, 0, "header");
    assert_read_as(&scene, "--no-header", &counted, &counted, 0, "the first edge");
    assert_read_as(&scene, "--no-header", &paired, &paired, 0, "the first edge");
    let wide: String = WEIGHTED.lines().map(|line| format!("x {line} 2020\n").replace(' ', ",")).collect();
    assert_read_as(
        &scene,
        "--columns 2,3,4",
        &format!(",from,to,size,year\n{wide}"),
        WEIGHTED,
        0,
        "column 4",
    );
    let grid = "0,0 0,1\n0,1 1,1\n";
    assert_read_as(&scene, "--separator space", grid, grid, 0, "spaces");
}

#[test]
fn a_file_that_could_be_misread_is_refused() {
    let scene = Scene::new();
    let cases = [
        (format!("6 7\n{BOWTIE}"), "line 1", "--header"),
        (format!("6 6 7\n{BOWTIE}"), "line 1", "--header"),
        (format!("6 6 8\n{WEIGHTED}"), "line 1", "--header"),
        (format!("gene partner\n{NAMED}"), "line 1", "--no-header"),
        (format!("from to time\n{WEIGHTED}"), "line 1", "--columns"),
        (format!("{WEIGHTED}1 2"), "line 9", "cut short"),
        ("1 2 0,5\n2 3 1,5\n".into(), "line 1", "--separator"),
        ("1 2\n2, 3\n".into(), "line 2", "--separator"),
        ("1,2\n,3\n".into(), "line 2", "empty"),
        ("1 2 1 1999\n2 3 1 2000\n".into(), "line 1", "--columns"),
        ("4 4\n2 4\n1 3\n2 4\n1 3\n".into(), "line 1", "METIS"),
        ("*Vertices 3\n1 a\n2 b\n3 c\n".into(), "line 1", "Pajek"),
        ("graph [\nnode [\nid 1\n]\n]\n".into(), "line 1", "GML"),
        ("c small\np edge 2 1\ne 1 2\n".into(), "line 2", "DIMACS"),
        ("% bip unweighted\n1 1\n1 2\n".into(), "line 1", "bipartite"),
        ("% bip multiweighted\n1 1 1\n1 2 1\n".into(), "line 1", "bipartite"),
        ("1 2\n3\0\u{1} 4\n".into(), "line 2", "not text"),
        (matrix("coordinate pattern general", "6 6 8", BOWTIE), "line 3", "8 entries"),
        (matrix("coordinate pattern general", "6 6 6", BOWTIE), "line 3", "6 entries"),
        (matrix("coordinate pattern general", "6 7 7", BOWTIE), "line 3", "square"),
        (matrix("coordinate pattern general", "5 5 7", BOWTIE), "line 9", "from 1 to 5"),
        (matrix("coordinate pattern general", "2 2 1", "0 1\n"), "line 4", "from 1 to 2"),
        (matrix("coordinate pattern symmetric", "2 2 2", "2 1\n1 2\n"), "line 5", "both sides"),
        (matrix("coordinate real general", "6 6 7", BOWTIE), "line 4", "a value"),
        (matrix("coordinate real general", "2 2 1", "1 2 -1\n"), "line 4", "zero or more"),
        (matrix("coordinate real skew-symmetric", "2 2 1", "2 1 1\n"), "line 1", "skew-symmetric"),
        (matrix("coordinate complex general", "2 2 1", "1 2 1 1\n"), "line 1", "complex"),
        (matrix("array real general", "2 2", "0\n1\n1\n"), "line 3", "4 entries"),
    ];
    let judge = |(file, line, reason): &(String, &str, &str)| {
        scene.write("graph", file);
        let run = scene.start("louvain graph --workers 1").wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&run.stderr);
        let is_explained = said.contains(&format!("graph, {line}:")) && said.contains(reason);
        (run.status.code() != Some(1) || !is_explained).then(|| format!("{}: {file:?}: {said:?}", run.status))
    };
    let wrong: Vec<String> = cases.iter().filter_map(judge).collect();
    assert!(wrong.is_empty(), "{} of {} were not explained:\n{}", wrong.len(), cases.len(), wrong.join("\n"));
}

#[test]
fn a_run_that_fails_or_is_stopped_leaves_the_old_output() {
    let scene = Scene::new();
    scene.write("out", "old");
    for signal in [Signal::INT, Signal::KILL] {
        let mut run = scene.start_stepped("louvain --workers 2 --out out");
        let _held = run.lead_to(stepping::READING);
        assert!(!scene.tables().is_empty());
        common::signal(run.part.id(), signal);
        assert!(!run.part.wait().unwrap().success());
        assert_eq!((scene.read("out"), scene.sandbox.files().len()), ("old".into(), 1));
    }
    fail(scene.start("louvain --vertices 5 --write-graph out"), "too few");
    assert_eq!((scene.read("out"), scene.sandbox.files().len()), ("old".into(), 1));
}

#[test]
fn a_chaos_run_that_is_stopped_leaves_the_old_timeline() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("run.svg"), "old").unwrap();
    let mut chaos = sandbox.farline("chaos --cluster nowhere --timeline run.svg");
    let mut chaos = chaos.stderr(Stdio::piped()).spawn().unwrap();
    let first_line = BufReader::new(chaos.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
    assert!(first_line.starts_with("seed"), "{first_line}");
    chaos.kill().unwrap();
    chaos.wait().unwrap();
    assert_eq!(fs::read_to_string(sandbox.path("run.svg")).unwrap(), "old");
}

#[test]
fn output_goes_through_links_and_streams_and_a_bad_path_is_found_first() {
    let scene = Scene::new();
    scene.write("graph", "not an edge at all\n");
    fail(scene.start("louvain graph --out nowhere/out"), "nowhere/out");

    scene.write("graph", BOWTIE);
    let command = |out: &str| format!("louvain graph --workers 1 --json --out {out}");
    std::os::unix::fs::symlink("target", scene.sandbox.path("link")).unwrap();
    succeed(scene.start(&command("link")));
    fs::set_permissions(scene.sandbox.path("target"), fs::Permissions::from_mode(0o600)).unwrap();
    succeed(scene.start(&command("link")));
    assert!(scene.sandbox.path("link").is_symlink());
    assert_eq!(scene.sandbox.path("target").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(communities(&scene.read("target")).len(), 6);

    assert_eq!(succeed(scene.start(&command("/dev/stdout"))).lines().count(), 7);
    let mut redirected = scene.sandbox.farline(&command("/dev/stdout"));
    redirected.env("FARLINE_CLUSTER", scene.cluster.name());
    common::succeed(redirected.stdout(fs::File::create(scene.sandbox.path("log")).unwrap()));
    assert_eq!(scene.read("log").lines().count(), 7);
}

#[test]
fn parts_cannot_share_an_output_file() {
    let scene = Scene::new();
    let start =
        |part| scene.start(&format!("louvain --workers 1 --out out --run test --parts 2 --part {part}"));
    let ends = [0, 1].map(start).map(|part| part.wait_with_output().unwrap());
    assert_eq!(ends.each_ref().map(|end| end.status.code()), [Some(1); 2]);
    // The first to find out ends the other.
    assert!(ends.iter().any(|end| String::from_utf8_lossy(&end.stderr).contains("a file of its own")));
    assert!(scene.sandbox.files().is_empty());
}
