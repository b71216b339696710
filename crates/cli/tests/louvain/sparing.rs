//! No output replaces a file of the graph, or becomes one, and no run takes a user's table.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;
use std::process::Stdio;

use super::{BOWTIE, Scene, fail, succeed};

const REFUSAL: &str = "would change the graph";
const FILES: [&str; 4] = ["graph", "parts/0", "linked", ".hidden.manifest"];

fn prepare() -> Scene {
    let scene = Scene::new();
    fs::create_dir(scene.sandbox.path("parts")).unwrap();
    FILES.into_iter().for_each(|name| scene.write(name, BOWTIE));
    for (target, link) in
        [("graph", "link"), ("parts", "alias"), ("../linked", "parts/1"), ("parts/2", "dangling")]
    {
        symlink(target, scene.sandbox.path(link)).unwrap();
    }
    fs::hard_link(scene.sandbox.path("graph"), scene.sandbox.path("twin")).unwrap();
    scene
}

fn assert_untouched(scene: &Scene) {
    assert_eq!(FILES.map(|name| scene.read(name)), [BOWTIE; 4]);
    assert_eq!(fs::read_dir(scene.sandbox.path("parts")).unwrap().count(), 2);
}

#[test]
fn an_output_that_is_in_the_graph_is_refused_by_whatever_path() {
    let scene = prepare();
    for (graph, outs) in [
        ("graph", &["graph", "parts/../graph", "link", "twin"][..]),
        ("link", &["graph", "link"]),
        ("parts", &["parts/0", "parts/1", "parts/new", "alias/new", "linked", "dangling"]),
        ("alias", &["parts/new"]),
        (".hidden.manifest", &["hidden"]),
    ] {
        for out in outs {
            fail(scene.start(&format!("louvain {graph} --workers 1 --out {out}")), REFUSAL);
            assert_untouched(&scene);
        }
    }
    for out in ["parts/_result", "parts/.result", "parts/_result"] {
        assert!(succeed(scene.start(&format!("louvain parts --workers 1 --out {out}"))).contains("14 edges"));
    }
}

#[test]
fn streams_lead_no_output_into_the_graph() {
    let scene = prepare();
    let graph = || File::options().read(true).append(true).open(scene.sandbox.path("graph")).unwrap();
    fail(scene.command("louvain /dev/stdin --out graph").stdin(graph()).spawn().unwrap(), REFUSAL);
    fail(scene.command("louvain graph --out /dev/fd/0").stdin(graph()).spawn().unwrap(), REFUSAL);
    for command in ["louvain graph", "louvain graph --out /dev/stdout"] {
        fail(scene.command(command).stdout(graph()).spawn().unwrap(), "which is read as the graph");
    }
    let mut piped = scene.command("louvain /dev/stdin --out graph").stdin(Stdio::piped()).spawn().unwrap();
    piped.stdin.take().unwrap().write_all(BOWTIE.as_bytes()).unwrap();
    fail(piped, REFUSAL);
    assert_untouched(&scene);
}

#[test]
fn a_graph_from_a_pipe_replaces_no_file_that_may_have_been_filtered_into_it() {
    let scene = prepare();
    let pipe = |out: &str| {
        let mut piped = scene
            .command(&format!("louvain /dev/stdin --workers 1 --out {out}"))
            .stdin(Stdio::piped())
            .spawn()
            .unwrap();
        piped.stdin.take().unwrap().write_all(&BOWTIE.as_bytes()[4..]).unwrap();
        piped
    };
    for source in [BOWTIE, &BOWTIE[12..], super::WEIGHTED, "from,to\n1,2\n", "\x1f\x08\0\0"] {
        scene.write("source", source);
        fail(pipe("source"), REFUSAL);
        assert_eq!(scene.read("source"), source);
    }
    for out in ["out --levels", "out", "out"] {
        assert!(succeed(pipe(out)).contains("6 edges"));
    }
}

#[test]
fn no_part_writes_into_the_share_of_another() {
    let scene = prepare();
    for out in ["parts/0", "alias/new", "linked"] {
        scene.refuse_parts(&[&format!("graph --out {out}"), "parts --out out"], REFUSAL);
        assert_untouched(&scene);
    }
}

#[test]
fn no_part_writes_into_the_share_of_one_that_is_lost() {
    let scene = prepare();
    scene.interrupt_parts(["graph", "parts"]);
    fail(scene.start_part("graph --out alias/0", 0, 2), REFUSAL);
    assert_untouched(&scene);
}

#[test]
fn a_users_table_is_not_taken_for_that_of_a_run() {
    let scene = prepare();
    succeed(scene.start("table create job-mine/run --records 3 token:u64 text:bytes500"));
    for command in ["louvain graph --run mine", "discard mine"] {
        fail(scene.start(command), "belongs to no run");
    }
    assert_eq!(scene.tables(), ["job-mine/run"]);
    scene.interrupt_parts(["graph", "parts"]);
    assert!(super::common::connect(&scene.cluster).open_table("job-test/run").unwrap().owner().is_some());
}
