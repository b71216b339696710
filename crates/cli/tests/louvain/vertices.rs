//! Nothing becomes a vertex that is a header, a weight, a bracket or a missing value, and what is refused can be settled.

use std::io::Write;
use std::process::Command;

use super::common::{self, FARLINE};
use super::{BOWTIE, NAMED, Scene, WEIGHTED, assert_read_as, fail, matrix};

fn refuse(scene: &Scene, options: &str, file: &str, reason: &str) {
    scene.write("graph", file);
    fail(scene.start(format!("louvain graph --workers 1 {options}").trim()), reason);
}

#[test]
fn an_index_of_two_levels_holds_the_ends_and_no_weight_is_taken_for_one() {
    let (scene, rows) = (Scene::new(), WEIGHTED.replace(' ', ","));
    for header in [",,count", ",,weight", ",,0", "Unnamed: 0,Unnamed: 1,count", "source,target,0"] {
        assert_read_as(&scene, "", &format!("{header}\n{rows}"), WEIGHTED, 0, "header");
    }
    for header in [",,cost", ",friend,count", ",target,cost", "v,w,cost"] {
        refuse(&scene, "", &format!("{header}\n{rows}"), "--columns");
        assert_read_as(&scene, "--columns 1,2,3", &format!("{header}\n{rows}"), WEIGHTED, 0, "header");
    }
}

#[test]
fn a_header_that_ends_in_a_number_is_no_edge() {
    let (scene, graph) = (Scene::new(), NAMED.replace('\n', " 2\n"));
    for header in ["user friend 0", "user friend 2", "user friend 2020"] {
        refuse(&scene, "", &format!("{header}\n{graph}"), "line 1: this line may be a header");
    }
    assert_read_as(&scene, "--header", &format!("user friend 0\n{graph}"), &graph, 0, "header");
    for header in ["user 0", "Table 1"] {
        refuse(&scene, "", &format!("{header}\n{BOWTIE}"), "line 1: this line may be a header");
        assert_read_as(&scene, "--header", &format!("{header}\n{BOWTIE}"), BOWTIE, 0, "header");
    }
}

#[test]
fn brackets_keys_and_arrows_are_no_parts_of_names() {
    let scene = Scene::new();
    let shaped = |shape: &str| {
        String::from_iter(BOWTIE.lines().map(|it| shape.replace('A', &it[..1]).replace('B', &it[2..]) + "\n"))
    };
    for shape in ["(A,B)", "(A, B)", "[A B]", "Row(src=A, dst=B)", "('uA', 'uB')", "<A,B>", "A: B", "s=A t=B"]
    {
        refuse(&scene, "--no-header", &shaped(shape), "--literal-names");
    }
    refuse(&scene, "--separator comma --columns 1,2", &shaped("(A,B,5)"), "in brackets");
    refuse(&scene, "", &(shaped("A,B") + "(1,2)\n"), "line 8: \"(1\"");
    refuse(&scene, "", &shaped("A -> B"), "--columns 1,3");
    assert_read_as(&scene, "--columns 1,3", &shaped("A -> B"), BOWTIE, 0, "");
    for (options, shape) in [("", "f(A) f(B)"), ("", "<A> <B>"), ("", "A) B)"), ("--literal-names", "(A B)")]
    {
        assert_read_as(&scene, &format!("--no-header {options}"), &shaped(shape), &shaped(shape), 0, "");
    }
}

#[test]
fn a_missing_or_rounded_id_is_no_vertex() {
    let scene = Scene::new();
    for name in ["NA", "nan", "\\N", "<NA>", "NULL", "None", "1.2345678901234563e+18", "1.23457e+06"] {
        let graph = format!("{NAMED}ann {name}\n");
        refuse(&scene, "", &graph, "--literal-names");
        assert_read_as(&scene, "--literal-names", &graph, &graph, 0, "");
    }
    refuse(&scene, "", "\"US\",\"DE\"\n\"DE\",\"ZA\"\n\"ZA\",NA\n", "line 3: \"NA\" seems to stand for ids");
    let countries = "US DE\nDE ZA\nZA NA\n";
    for file in [countries, "\"US\",\"DE\"\n\"DE\",\"ZA\"\n\"ZA\",\"NA\"\n"] {
        assert_read_as(&scene, "", file, countries, 0, "");
    }
}

#[test]
fn one_number_is_one_vertex_however_it_is_written_or_else_is_refused() {
    let scene = Scene::new();
    let ending = |graph: &str, end: &str| graph.replace(' ', "\t").replace('\n', &format!("{end}\n"));
    let with_zero = format!("{BOWTIE}6 0\n");
    for end in [",0", ",00e+00", ".000", ",000"] {
        assert_read_as(&scene, "", &ending(&with_zero, end), &with_zero, 0, "");
    }
    for graph in [ending(BOWTIE, ".000"), ending(BOWTIE, "") + "6\t1,005\n1005\t1\n"] {
        refuse(&scene, "", &graph, "a mark between thousands");
        assert_read_as(&scene, "--literal-names", &graph, &graph.replace('\t', " "), 0, "");
    }
    let grouped = ending(BOWTIE, "") + "6\t1,005\n1,000\t1\n";
    assert_read_as(&scene, "", &grouped, &grouped.replace('\t', " "), 0, "");
    refuse(&scene, "", "1;2\n2;1,23457E+11\n", "rounded");
}

#[test]
fn literal_names_stay_apart_though_they_are_one_number() {
    let graph = "1 2\n2 3\n3 1\n1.0 2.0\n2.0 3e+00\n3e+00 1.0\n";
    assert_read_as(&Scene::new(), "--literal-names", graph, graph, 0, "");
}

#[test]
fn a_row_that_lacks_a_field_is_no_edge() {
    let scene = Scene::new();
    refuse(&scene, "", "from\tto\nPier 1\tPier 2\nPier 7\nPier 2\tPier 3\n", "line 3: expected two vertices");
    refuse(&scene, "", &(BOWTIE.replace(' ', "\t") + "Total 7\n"), "line 8: \"Total 7\" has no tab");
    for row in ["1  5", " 1 5"] {
        refuse(&scene, "", &format!("{WEIGHTED}{row}\n"), "line 9: a space may be padding");
        let graph = format!("{WEIGHTED}1 5\n");
        assert_read_as(&scene, "--separator space", &format!("{WEIGHTED}{row}\n"), &graph, 0, "");
    }
}

#[test]
fn an_index_is_noticed_wherever_it_begins_and_however_it_is_shuffled() {
    let (scene, graph) = (Scene::new(), BOWTIE.repeat(3));
    for index in [|at| at + 500, |at| at * 8 % 21, |at| at * at] as [fn(usize) -> usize; 3] {
        let file =
            String::from_iter(graph.lines().enumerate().map(|(at, it)| format!("{} {it}\n", index(at))));
        refuse(&scene, "", &file, "--columns 2,3");
        assert_read_as(&scene, "--columns 2,3", &file, &graph, 0, "");
    }
}

#[test]
fn a_point_that_may_set_off_thousands_is_refused() {
    let scene = Scene::new();
    refuse(&scene, "", "from;to;weight\n1;2;900\n2;3;1.200\n", "line 3: \"1.200\" may have a fraction");
    refuse(&scene, "", &("1\t2\t1.200\n".repeat(2000) + "2\t3\t900\n"), "line 2001: the weight \"900\"");
    assert_read_as(&scene, "", "1;2;0.5\n2;3;1.200\n", "1 2 0.5\n2 3 1.2\n", 0, "");
}

#[test]
fn input_that_asks_for_too_much_is_refused_at_once_in_little_memory() {
    let scene = Scene::new();
    let limited = || {
        let mut command = Command::new("bash");
        command.args([
            "-c",
            "ulimit -d 400000; exec timeout 60 \"$@\"",
            "bash",
            FARLINE,
            "louvain",
            "--workers=1",
        ]);
        command.arg(scene.sandbox.path("graph")).env("FARLINE_CLUSTER", scene.cluster.name());
        command
    };
    scene.write("graph", &matrix("coordinate pattern general", "4000000000 4000000000 1", "1 2\n"));
    common::fail(&mut limited(), "graph, line 3: each of the 4000000000 rows is a vertex");
    let mut file = std::fs::File::create(scene.sandbox.path("graph")).unwrap();
    file.set_len(1 << 40).unwrap();
    common::fail(&mut limited(), "graph, line 1: the line is too long");
    file.set_len(0).and_then(|()| file.write_all(&b"\n".repeat(15_000_000))).unwrap();
    common::fail(&mut limited(), "the graph has no edges");
    assert_eq!(scene.tables(), [""; 0]);
}

#[test]
fn the_header_that_pandas_gives_to_columns_with_no_names_is_no_edge() {
    let scene = Scene::new();
    scene.write("graph", "0,1\n0,2\n1,2\n");
    super::fail(scene.start("louvain graph --workers 1"), "--header");
    assert!(super::succeed(scene.start("louvain graph --workers 1 --header")).contains("2 edges"));
}
