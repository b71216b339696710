//! Files that were once read as another graph, with exit status 0.

use super::{BOWTIE, NAMED, Scene, assert_modularity, assert_read_as, fail, matrix};

#[test]
fn where_names_may_hold_blanks_a_comment_cannot_be_told_from_the_rest_of_one() {
    let scene = Scene::new();
    for (name, separator) in [("comma", ","), ("tab", "\t"), ("semicolon", ";")] {
        for line in ["bob,cat # met in 2019", "bob,50 % cotton,5"] {
            scene.write("graph", &format!("ann,bob\n{line}\n").replace(',', separator));
            fail(scene.start(&format!("louvain graph --separator {name}")), "graph, line 2: the name");
        }
    }
    let file = NAMED.replace(' ', ",").replacen("cat\n", "\"cat\" # met in 2019, or so\n", 1);
    assert_read_as(&scene, "--separator comma", &file, NAMED, 0, "commas");
}

#[test]
fn a_tab_that_could_mark_an_empty_field_is_refused() {
    let scene = Scene::new();
    for (options, file) in [("", "1\t2\t0.5\n2\t\t0.25\n"), ("", "1\t2\t0.5\n\t2\t0.25\n")] {
        scene.write("graph", file);
        fail(scene.start(&format!("louvain graph --workers 1{options}")), "graph, line 2: a tab may be");
    }
    scene.write("graph", "ann\tx\tbob\t5\nbob\t \tcat\t6\t7\n");
    fail(scene.start("louvain graph --columns 1,3"), "graph, line 2: this row has 5 fields");
    assert_read_as(&scene, "--separator space", &NAMED.replace(' ', "\t\t"), NAMED, 0, "spaces or tabs");
}

#[test]
fn a_name_that_could_be_a_comment_needs_quotes() {
    let scene = Scene::new();
    for (options, line) in [("", "bob,#rust"), ("", "bob, %rust"), (" --separator comma", "bob,flat #5")] {
        scene.write("graph", &format!("ann,bob\n{line}\n#rust,ann\n"));
        fail(scene.start(&format!("louvain graph --workers 1{options}")), "graph, line 2: the name");
    }
    let (file, graph) = ("ann,c#\nc#,\"#rust\"\n\"#rust\",ann\n", "ann c#\nc# #rust\n#rust ann\n");
    assert_read_as(&scene, "", file, graph, 0, "commas");
}

#[test]
fn a_comment_that_could_be_an_edge_is_refused() {
    let scene = Scene::new();
    for (options, file, line) in [
        ("", format!("{NAMED}#rust ann\n"), 8),
        ("", format!("{NAMED}#rust #go\n"), 8),
        ("", format!("{NAMED}#rust #go #note\n"), 8),
        ("", format!("{NAMED}#rust #go 2 #seen twice\n"), 8),
        ("", format!("%_rust gus 2\n{NAMED}"), 1),
        ("", format!("{BOWTIE}#rust 3\n"), 8),
        ("", "#rust,ann\n#go,bob\n".into(), 1),
        ("", "source,target\nann,bob\n# tag,ann\nbob,eve\n".into(), 3),
        ("", "from\tto\tweight\n% of all\tann\t2\nann\tbob\t1\n".into(), 2),
        (" --columns 2,3", "a,1,2\n#b,2,3\n".into(), 2),
    ] {
        scene.write("graph", &file);
        let refusal = format!("graph, line {line}: this may be a comment or an edge");
        fail(scene.start(&format!("louvain graph --workers 1{options}")), &refusal);
    }
    for (comment, graph) in [
        ("# rust ann", NAMED),
        ("#source target", NAMED),
        ("#made by hand", NAMED),
        ("#my graph", BOWTIE),
        ("#1 5", BOWTIE),
    ] {
        assert_read_as(&scene, "", &format!("{comment}\n{graph}"), graph, 0, "the first edge");
    }
    for (comment, graph) in [("# more friends", NAMED), ("#", NAMED), ("# 1,5", BOWTIE)] {
        let file = format!("# one,two\nsource,target\n{comment}\n{}", graph.replace(' ', ","));
        assert_read_as(&scene, "", &file, graph, 0, "header");
    }
}

#[test]
fn a_share_with_only_a_header_adds_no_edge() {
    let scene = Scene::new();
    scene.write("whole", BOWTIE);
    for header in ["source,target\n", "Source Target Weight\n"] {
        scene.write("empty", header);
        let (modularity, output) = scene.run_parts(&["whole --workers 1", "empty --workers 1"]);
        assert_eq!(output.lines().count(), 6, "{output}");
        assert_modularity(BOWTIE, &output, modularity);
    }
    // Whether other words are a header depends on the other shares. In a whole graph they are its one edge.
    scene.write("empty", "left right\n");
    let [whole, empty] = [("whole", 0), ("empty", 1)].map(|(file, part)| {
        scene.start(&format!("louvain {file} --workers 1 --run test --parts 2 --part {part}"))
    });
    fail(empty, "--no-header");
    fail(whole, "");
    assert_read_as(&scene, "", "left right\n", "left right\n", 0, "the first edge");
}

#[test]
fn a_last_line_needs_no_ending_if_it_has_all_its_fields() {
    let scene = Scene::new();
    scene.write("graph", &matrix("coordinate real general", "3 3 2", "1 2 1.0e-03\n2 3"));
    fail(scene.start("louvain graph --workers 1"), "graph, line 5: the banner promises");
    for (file, reason) in
        [("1 2\n2", "line 2: expected two"), ("1 2 1\n2 3 4\n3 1 ", "line 3: the line has no ending")]
    {
        scene.write("graph", file);
        fail(scene.start("louvain graph --workers 1"), reason);
    }
    for graph in [BOWTIE, NAMED, "1 12\n2 1\n", "1 2 0.25\n2 3 1\n"] {
        assert_read_as(&scene, "", graph.trim_end(), graph, 0, "has no ending");
    }
    let file = matrix("coordinate pattern general", "6 6 7", BOWTIE.trim_end());
    assert_read_as(&scene, "", &file, BOWTIE, 0, "read 7 edges");
}

#[test]
fn a_list_with_fewer_edges_than_it_counts_is_refused_but_its_shares_are_counted_together() {
    let scene = Scene::new();
    let (head, tail) = BOWTIE.split_at(12);
    scene.write("tail", tail);
    for count in ["# Nodes: 6 Edges: 7\n", "% sym unweighted\n% 7 6 6\n"] {
        scene.write("head", &format!("{count}{head}"));
        fail(scene.start("louvain head --workers 1"), "7 edges are promised, but 3 follow");
        let (modularity, output) = scene.run_parts(&["head --workers 1", "tail --workers 1"]);
        assert_modularity(BOWTIE, &output, modularity);
    }
}

#[test]
fn a_whole_number_is_one_vertex_however_the_parts_spell_it() {
    let scene = Scene::new();
    scene.write("head", "1.0 2\n2.0 3\n3.0 1\n3.0 4\n");
    scene.write("tail", "4 5e+00\n5 6.00\n6 4\n");
    let (modularity, output) = scene.run_parts(&["head --workers 1", "tail --workers 1"]);
    assert_eq!(output.lines().count(), 6, "{output}");
    assert_modularity(BOWTIE, &output, modularity);
}
