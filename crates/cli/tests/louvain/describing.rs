//! An input has one description, whether it is cut into the files of a folder or into the shares of a run.

use std::fs;

use serde_json::Value;

use super::{BOWTIE, NAMED, Scene, WEIGHTED, assert_modularity, communities, fail, succeed};

/// The graph's rows in this shape, in two pieces. `I` is a row's number, `A` and `B` are its ends, and `W` is its weight.
fn halves(graph: &str, shape: &str) -> [String; 2] {
    let rows = Vec::from_iter(graph.lines().enumerate().map(|(at, line)| {
        let row = shape.replace('I', &at.to_string());
        "ABW".chars().zip(line.split(' ')).fold(row, |row, (letter, word)| row.replace(letter, word)) + "\n"
    }));
    [rows[..4].concat(), rows[4..].concat()]
}

fn under(headers: [&str; 2], [head, tail]: [String; 2]) -> [String; 2] {
    [headers[0].to_owned() + &head, headers[1].to_owned() + &tail]
}

/// Returns the arguments of a part for each piece.
fn write(scene: &Scene, pieces: &[String; 2], options: &str) -> [String; 2] {
    fs::create_dir_all(scene.sandbox.path("graph")).unwrap();
    [0, 1].map(|at| {
        scene.write(&format!("graph/{at}"), &pieces[at]);
        format!("graph/{at}{options}")
    })
}

#[test]
fn a_header_in_one_piece_holds_for_all() {
    let scene = Scene::new();
    let reordered = [halves(WEIGHTED, "A,B,W")[0].clone(), halves(WEIGHTED, "W,B,A")[1].clone()];
    for (graph, options, pieces) in [
        (BOWTIE, "", under([",source,target\n", ""], halves(BOWTIE, "I,A,B"))),
        (BOWTIE, "", under(["", ",source,target\n"], halves(BOWTIE, "I,A,B"))),
        (BOWTIE, "", [",source,target\n".into(), halves(BOWTIE, "I,A,B").concat()]),
        (BOWTIE, "", under(["\"from\" \"to\"\n", ""], halves(BOWTIE, "\"I\" A B"))),
        (BOWTIE, "", halves(BOWTIE, "\"I\" A B")),
        (WEIGHTED, "", under(["weight;from;to\n", ""], halves(WEIGHTED, "W;A;B"))),
        (WEIGHTED, "", under(["# weight source target\n", ""], halves(WEIGHTED, "W A B"))),
        (WEIGHTED, "", under(["source,target,weight\n", "Weight,dst,src\n"], reordered)),
        (NAMED, " --header", under(["user,friend\n", ""], halves(NAMED, "A,B"))),
        (NAMED, " --header", under(["user,friend\n"; 2], halves(NAMED, "A,B"))),
        (BOWTIE, " --header", under(["0,1\n", ""], halves(BOWTIE, "A,B"))),
        (BOWTIE, " --header", under(["4 4\n", "3 3\n"], halves(BOWTIE, "A B"))),
        (NAMED, "", [NAMED.replace("cat dan\n", ""), "cat dan\n".into()]),
    ] {
        let parts = write(&scene, &pieces, options).map(|own| own + " --workers 1");
        let whole = |workers| {
            let command = format!("louvain graph{options} --workers {workers} --json --out out");
            let summary: Value = serde_json::from_str(&succeed(scene.start(&command))).unwrap();
            assert_eq!(summary["edges"], graph.lines().count(), "{pieces:?}");
            (summary["modularity"].as_f64().unwrap(), scene.read("out"))
        };
        for (modularity, output) in [whole(2), whole(3), scene.run_parts(&[&parts[0], &parts[1]])] {
            assert_eq!(communities(&output).len(), 6, "{pieces:?}");
            assert_modularity(graph, &output, modularity);
        }
    }
}

#[test]
fn a_piece_that_does_not_fit_is_refused_with_its_file_and_line() {
    let scene = Scene::new();
    let mixed = |one, other| [halves(WEIGHTED, one)[0].clone(), halves(WEIGHTED, other)[1].clone()];
    for (options, pieces, reason) in [
        ("", under(["source,target\n", ""], mixed("A,B", "I,A,B")), "graph/1, line 1: "),
        ("", under(["source,target\n", ""], mixed("A,B", "A,B,W")), "graph/1, line 1: this row has more"),
        ("", under([",source,target\n", ""], mixed("I,A,B", "A,B")), "graph/1, line 1: this row has 2"),
        ("", mixed("A B", "A B W"), "graph/1, line 1: it has vertices"),
        ("", under(["from,to\n", "from,to,weight\n"], mixed("A,B", "A,B,W")), "graph/1, line 1: it has"),
        ("", under(["from to\n", ""], mixed("A B", "A,B")), "graph/1, line 1: its fields are separated"),
        (
            " --columns 1,2",
            under(["a,b,year\n", "year,a,b\n"], mixed("A,B,9", "9,A,B")),
            "graph/1, line 1: it has",
        ),
        (
            " --header",
            under(["user,friend\n", "one,other\n"], halves(NAMED, "A,B")),
            "graph/1, line 1: this line may",
        ),
        (" --header", under(["", "user,friend\n"], halves(NAMED, "A,B")), "graph/1, line 1: this line may"),
        (" --header", under(["6 7\n", ""], halves(BOWTIE, "A B")), "graph/1, line 1: this line may"),
    ] {
        let parts = write(&scene, &pieces, options);
        fail(scene.start(&format!("louvain graph{options} --workers 2")), reason);
        scene.refuse_parts(&[&parts[0], &parts[1]], reason);
    }
    write(&scene, &halves(BOWTIE, "I,A,B"), "");
    scene.refuse_parts(&["graph/0 --columns 2,3", "graph/1"], "graph/1: all the parts need the same");
}

#[test]
fn a_row_may_take_several_lines() {
    let scene = Scene::new();
    for note in ["\"one\ntwo\"", "\"one, two\n\n# three\""] {
        let rows = halves(BOWTIE, &format!("A,B,{note}")).concat();
        for (title, options) in [("note", ""), ("note", "--separator comma"), ("\"a\nnote\"", "")] {
            let file = format!("source,target,{title}\n{}", rows.repeat(100));
            super::assert_read_as(&scene, options, &file, &BOWTIE.repeat(100), 0, "commas");
        }
    }
}
