//! Files that are small enough to be written here. Those of real programs are in the tests of the command.

use std::io::Write;

use flate2::GzBuilder;
use flate2::write::GzEncoder;

use super::*;

const TEXT: &[u8] = b"# heading\n% too\n\n18446744073709551615 ann\r\n ann\tbob 2.5 # why\nbob bob\n";

/// Each edge as `from-to:weight`, in order.
type EdgeList = Vec<String>;

/// Does what two workers do, with no store between them.
fn read(bytes: &[u8], name: &str, layout: Layout, is_share: bool) -> Result<(EdgeList, Vec<String>)> {
    let sample = sample_text(bytes, Path::new(name), layout)?.best(layout);
    let description = sample.map(|sample| Description::of(&sample, layout)).transpose()?;
    let read = |place| {
        let mut rows = Rows { turns: Turns { place, readers: 2 }, ..Rows::default() };
        list::read(&mut Lines::new(bytes, Path::new(name))?, description.as_ref(), layout, &mut rows)
            .and_then(|()| rows.finish())
    };
    let readers = [read(0)?, read(1)?];
    let doubts = readers[0].doubts.clone().merge(readers[1].doubts.clone());
    let [one, other] = readers.each_ref().map(|rows| survey::Survey::of(&rows.list.batches, &doubts));
    let (mut survey, mut names, mut edges) = (one.merge(other), names::Names::default(), Vec::new());
    for (index, found) in [&mut survey.rest, &mut survey.first_rows].into_iter().enumerate() {
        let before = names.count();
        for batch in readers.iter().map(|rows| &rows.list.batches[index]) {
            names.number_all(batch.names.clone())?;
            let name = |place| String::from_utf8_lossy(batch.names.get(place));
            edges.extend(
                batch
                    .edges()
                    .map(|it| format!("{}-{}:{}", name(it.from), name(it.to), edge_list::weight(it))),
            );
        }
        found.name_count = (names.count() - before) as u64;
    }
    let mut notes = doubts.clone().settle(
        &survey,
        Path::new(name),
        layout,
        is_share.then(survey::NameSet::new).as_ref(),
    )?;
    counts::refuse_shortfall(&doubts.files.promises, edges.len() as u64)?;
    if !numerals::Numerals::of(names.iter().map(|(name, _)| name), layout.has_literal_names).are_whole() {
        notes.extend(oddities::OddNames::of(&names).warnings());
    }
    edges.sort();
    Ok((edges, notes))
}

fn parse(bytes: &[u8]) -> Result<(EdgeList, Vec<String>)> {
    read(bytes, "graph.txt", Layout::default(), false)
}

#[test]
fn plain_and_gzipped_lists_are_read_alike() {
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(TEXT).unwrap();
    let zipped = encoder.finish().unwrap();
    for bytes in [TEXT, &zipped] {
        assert_eq!(parse(bytes).unwrap().0, ["18446744073709551615-ann:1", "ann-bob:2.5", "bob-bob:1"]);
    }
    for length in 2..zipped.len() {
        assert!(parse(&zipped[..length]).is_err(), "a file cut to {length} bytes was accepted");
    }
}

fn member(builder: GzBuilder, text: &[u8]) -> Vec<u8> {
    let mut encoder = builder.write(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

fn parse_share(bytes: &[u8], name: &str) -> Result<(EdgeList, Vec<String>)> {
    read(bytes, name, Layout::default(), true)
}

#[test]
fn an_empty_file_is_refused_if_its_name_says_gzip_and_is_noted_otherwise() {
    for name in ["1.gz", "1.txt.GZ", "1.bgz"] {
        assert!(format!("{:#}", parse_share(b"", name).unwrap_err()).contains("cut short"));
    }
    for (bytes, name) in [(Vec::new(), "1.txt"), (member(GzBuilder::new(), b""), "1.gz")] {
        assert!(parse_share(&bytes, name).unwrap().1.concat().contains("warning: it has no edges"));
    }
}

#[test]
fn of_several_gzip_members_only_a_cut_between_two_that_are_not_of_bgzip_passes() {
    let texts = [&b"1 2\n2 3\n"[..], b"3 4\n", b""];
    let joined = texts.map(|text| member(GzBuilder::new(), text));
    let blocks = texts.map(|text| member(GzBuilder::new().extra(*b"BC\x02\0\0\0"), text));
    let ends = |members: &[Vec<u8>]| Vec::from_iter((1..=3).map(|count| members[..count].concat().len()));
    for (members, whole) in [(&joined, &ends(&joined)[..]), (&blocks, &ends(&blocks)[2..])] {
        let bytes = members.concat();
        let passes = |&length: &usize| parse_share(&bytes[..length], "1.gz").is_ok();
        assert_eq!(Vec::from_iter((0..=bytes.len()).filter(passes)), whole);
        assert_eq!(parse_share(&bytes, "1.gz").unwrap().0.len(), 3);
    }
}

#[test]
fn two_quotes_in_a_quoted_name_are_one() {
    let (list, _) = parse(b"x,\"a\"\"b\"\na\"b,a\"\"b\n\"\"\"\"\"\",\"a\"\"b\"\n").unwrap();
    assert_eq!(list, [r#"""-a"b:1"#, r#"a"b-a""b:1"#, r#"x-a"b:1"#]);
}

#[test]
fn a_malformed_line_is_named() {
    let too_long = format!("a {}", "b".repeat(farline_files::LINE_BYTES_MAX));
    for line in ["a", "a b c", "a b -1", "a b nan", "a b inf", "a b 1 2", "a \"b", "\"a\"b c", &too_long] {
        let error = parse(format!("# fine\nx y\n{line}\n").as_bytes()).unwrap_err();
        assert_eq!(error.to_string(), "graph.txt, line 3");
    }
}

#[test]
fn what_is_assumed_is_noted() {
    for (text, note) in [
        ("1 2 5\n2 3\n3 4 5\n", "no weight, as at graph.txt, line 2"),
        ("1.5 2\n2.0 3\n", "\"2.0\" and \"2\" are taken for different vertices"),
        ("ann bob\nAnn bob\n", "\"Ann\" and \"ann\" are taken for different vertices"),
        ("Zo\u{e9} bob\nZoe\u{301} bob\n", "are taken for different vertices"),
        ("1 2\n2 x\n", "\"x\" is not"),
    ] {
        let (_, notes) = parse(text.as_bytes()).unwrap();
        assert!(notes.concat().contains(note), "{notes:?}");
    }
}

#[test]
fn other_formats_are_named() {
    for (bytes, name) in [(&b"PAR1\x15\x04"[..], "Parquet"), (b"\xfd7zXZ\0", "xz")] {
        assert!(format!("{:#}", parse(bytes).unwrap_err()).contains(name));
    }
}

/// The edges of `text`, each as `from-to:weight`, in order of those words; or else the whole message.
fn edges(text: &str, options: &str) -> Result<String, String> {
    let mut layout = Layout::default();
    for option in options.split_whitespace() {
        match option {
            "header" | "no-header" => layout.header = Some(option == "header"),
            "comments" | "no-comments" => layout.comments = Some(option == "comments"),
            "space" => layout.separator = Some(Separator::Space),
            columns => layout.columns = Some(columns.parse().unwrap()),
        }
    }
    read(text.as_bytes(), "graph", layout, false)
        .map(|it| it.0.join(" "))
        .map_err(|error| format!("{error:#}"))
}

#[test]
fn layouts_that_leave_no_doubt_are_read() {
    const PLAIN: &str = "a-b:1 b-c:1 c-a:1";
    const WEIGHTED: &str = "a-b:2 b-c:0.5 c-a:1";
    const SPACED: &str = "a x-b y:1 b y-c:1 c-a x:1";
    for (options, text, expected) in [
        ("", "a b\rb c\rc a", PLAIN),
        ("", "a\tb\nb\tc\nc a\n", PLAIN),
        ("", "a|b\nb|c\nc|a\n", PLAIN),
        ("", "a,b,\nb,c,\n,,\nc,a,\n,,\n", PLAIN),
        ("", "sep=;\nSource;Target\na;b\nb;c\nc;a\n", PLAIN),
        ("", "Friends,\n,\nfrom,to\na,b\nb,c\nc,a\n", PLAIN),
        ("", "from,to\na,b\nfrom,to\nb,c\n\u{feff}from,to\nc,a\n", PLAIN),
        ("header", "x y\na b\nx y\nb c\nc a\n", PLAIN),
        ("", "id,source,target,note\n7,a,b,\"one\ntwo\"\n8,b,c,{}\n9,c,a,\n", PLAIN),
        ("", "weight,target,source\n2,b,a\n0.5,c,b\n1,a,c\n", WEIGHTED),
        (
            "",
            "Source,Target,Type,Id,Weight\na,b,Undirected,0,2\nb,c,Undirected,1,0.5\nc,a,Undirected,2,1\n",
            WEIGHTED,
        ),
        ("", "a;b;2,0\nb;c;0,5\nc;a;1,000\n", WEIGHTED),
        ("", "a,b,2 # why\nb,c,0.5\nc,a,1\n", WEIGHTED),
        (
            "",
            "a b {'weight': np.int64(2)}\nb c {'x': {'weight': 3}, 'weight': '0.5'}\nc a {'x': \"'weight': 4, #\"}\n",
            WEIGHTED,
        ),
        ("1,2", "a b {'weight': 2}\nb c {}\nc a {}\n", PLAIN),
        ("1,2", "a x\tb y\tfriend\nb y\tc\tfriend\nc\ta x\tfoe\n", SPACED),
        ("", "a x,b y\nb y,c\nc,a x\n", SPACED),
        ("", "# weight,source,target\n2,a,b\n0.5,b,c\n1,c,a\n", WEIGHTED),
        ("", "# weight,source,target\n2 a b\n0.5 b c\n1 c a\n", WEIGHTED),
        ("", "## columns: weight from to\n# by hand\n\n2\ta\tb\n0.5\tb\tc\n1\tc\ta\n", WEIGHTED),
        ("", "# source to target\n# from -> to\n# sorted by source\na b 2\nb c 0.5\nc a 1\n", WEIGHTED),
        ("", "# columns: weight\tfrom\tto\n2 a b\n0.5 b c\n1 c a\n", WEIGHTED),
        ("", "# from to weight\n# sorted by: weight, from, to\na b 2\nb c 0.5\nc a 1\n", WEIGHTED),
        ("", "# Column names: weight from to\n2 a b\n0.5 b c\n1 c a\n", WEIGHTED),
        ("", "# format: from to\na b 2\nb c 0.5\nc a 1\n", WEIGHTED),
        ("", "a b {'Weight': 2}\nb c {'weight': 0.5, 'Weight': 3}\nc a {}\n", WEIGHTED),
        ("", ",user,friend\n0,7,8\n0,7,9\n1,5,6\n", "5-6:1 7-8:1 7-9:1"),
        ("", ",user,friend\n0,7,8\n1,5,6\n0,7,9\n1,3,4\n", "3-4:1 5-6:1 7-8:1 7-9:1"),
        ("", "# count of calls\na b 2\nb c 0.5\nc a 1\n", WEIGHTED),
        ("", "# weights are counts\na b 2\nb c 0.5\nc a 1\n", WEIGHTED),
        ("", ",user,friend\nmon,7,8\ntue,5,6\n", "5-6:1 7-8:1"),
        ("1,2,3", ",friend,similarity\na,b,2\nb,c,0.5\nc,a,1\n", WEIGHTED),
        ("", ",user,friend\n9,1,70\n4,1,80\n6,2,50\n", "1-70:1 1-80:1 2-50:1"),
        ("", ",userId,movieId\n9,80,1\n4,70,2\n", "70-2:1 80-1:1"),
        (
            "",
            ",user,item,weight\n50,61,2,0.5\n61,77,1,1\n90,50,2,2\n77,90,1,1\n",
            "50-2:2 61-2:0.5 77-1:1 90-1:1",
        ),
        ("", "# user item weight\n21 3 30\n30 2 24\n", "21-3:30 30-2:24"),
        ("", "# sender receiver count\n25 21 30\n28 30 24\n", "25-21:30 28-30:24"),
        ("", "# user item rating\n210 30 5\n300 24 1\n", "210-30:5 300-24:1"),
        ("", "# 2024-01-01 12:00:00 UTC\n21 3 30\n30 2 24\n", "21-3:30 30-2:24"),
        (
            "",
            "# Bitcoin Trust Network\n# FromNodeId ToNodeId Rating\n25 21 30\n28 30 24\n",
            "25-21:30 28-30:24",
        ),
        ("", "# user friend cost\n1 2 2.5\n1 3 2\n", "1-2:2.5 1-3:2"),
        ("", "1\t2 5\n2\t3 7\n", "1-2:5 2-3:7"),
        ("", "# Nodes: 2 Edges: 1\n1 2\n2 1\n", "1-2:1 2-1:1"),
    ] {
        assert_eq!(edges(text, options).as_deref(), Ok(expected), "{text:?}");
    }
}

#[test]
fn an_untitled_column_that_rises_in_runs_may_be_the_vertices_of_each_day() {
    let rows = (0..90).filter(|row| row % 7 != 3);
    let lines =
        rows.map(|row| format!("{},{},{}\n", 1000 + row % 30, 1000 + row * 11 % 29, 1 + row * 37 % 20));
    let file = format!(",friend,minutes\n{}", String::from_iter(lines));
    assert!(edges(&file, "").unwrap_err().contains("do not show which columns"));
}

#[test]
fn what_titles_and_comments_prove_draws_no_warning() {
    for (text, expected) in [
        (",child,parent\n0,1,0\n1,2,0\n2,3,1\n", "1-0:1 2-0:1 3-1:1"),
        ("\"user\" \"item\"\n\"1\" 30 2\n\"2\" 41 1\n", "30-2:1 41-1:1"),
        (",user,friend\n9,80,1\n4,70,2\n", "70-2:1 80-1:1"),
        (",source,target\n0,30,2\n1,41,1\n", "30-2:1 41-1:1"),
        (",user,item,weight\n0,30,2,1\n1,41,1,2\n", "30-2:1 41-1:2"),
        (",user,friend\n0,ann,bob\n1,bob,eve\n", "ann-bob:1 bob-eve:1"),
        ("source,target\n1,2\n# total,80\n", "1-2:1"),
        ("source,target\n1,2\n# exported January 5, 2024\n", "1-2:1"),
        ("source,target,weight\n1,2,3\n## 1,2,3\n", "1-2:3"),
        ("source,target\n1,2\n# the end\n", "1-2:1"),
        ("#Source\tTarget\tWeight\n1\t2\t5\n", "1-2:5"),
        ("# Nodes: 4 Edges: 2\n# FromNodeId\tToNodeId\n0\t1\n3\t4\n", "0-1:1 3-4:1"),
    ] {
        let (found, notes) = parse(text.as_bytes()).expect(text);
        assert_eq!(found.join(" "), expected, "{text:?}");
        assert!(!notes.iter().any(|note| note.starts_with("warning")), "{text:?}: {notes:?}");
    }
}

#[test]
fn what_only_values_could_show_is_refused_and_the_option_that_is_named_reads_it() {
    for (text, options, expected) in [
        (",nearest,calls\n50,61,70\n61,90,52\n90,50,81\n", "1,2,3", "50-61:70 61-90:52 90-50:81"),
        (",nearest,calls\n50,61,2\n61,77,1\n90,50,2\n", "1,2,3", "50-61:2 61-77:1 90-50:2"),
        (",nearest,calls\n50,61,2\n50,61,3\n90,50,2\n90,50,1\n", "1,2,3", "50-61:2 50-61:3 90-50:1 90-50:2"),
        (",nearest,calls\n0,0,1\n1,0,2\n2,1,3\n", "1,2,3", "0-0:1 1-0:2 2-1:3"),
        (",a,b\n7,400,900\n300,7,100\n", "1,2,3", "300-7:100 7-400:900"),
        (",author,paper\n0,4,9\n1,7,9\n", "2,3", "4-9:1 7-9:1"),
        ("# cost user item\n5000 100 0\n5007 101 1\n", "2,3,1", "100-0:5000 101-1:5007"),
        ("# Zachary karate club\n20 31 2\n20 33 1\n", "1,2,3", "20-31:2 20-33:1"),
        ("# Generated by NetworkX\n25 21 30\n28 30 24\n", "1,2,3", "25-21:30 28-30:24"),
        ("1 2 5\n2 3 7\n3 4 2\n4 1 3\n", "1,2,3", "1-2:5 2-3:7 3-4:2 4-1:3"),
        ("0 700 1\n1 800 1\n2 900 2\n3 700 2\n", "2,3", "700-1:1 700-2:1 800-1:1 900-2:1"),
        (
            "\"x\" \"y\"\n\"9\" \"a\" \"b\"\n\"4\" \"b\" \"c\"\n\"5\" \"c\" \"a\"\n",
            "2,3",
            "a-b:1 b-c:1 c-a:1",
        ),
        ("0,1\n0,2\n", "no-header", "0-1:1 0-2:1"),
        ("0,1\n0,2\n", "header", "0-2:1"),
        ("# my data\n0,1\n5,6\n", "header", "5-6:1"),
        ("# edge v w\n7 11 12\n9 12 13\n", "2,3", "11-12:1 12-13:1"),
        ("# source target time\n1 2 1999\n1 3 2001\n", "1,2", "1-2:1 1-3:1"),
        ("index,node,value\n0,5,6\n1,6,7\n", "2,3", "5-6:1 6-7:1"),
        ("ticket,source,target\n#101,1,2\nT7,2,3\n", "no-comments", "1-2:1 2-3:1"),
        ("weight,source,target\n1,a,b\n#N/A,b,c\n", "comments", "a-b:1"),
        ("source,target\nann,bob\n# added later, by hand\n", "comments", "ann-bob:1"),
        ("source,target\nann,bob\n# total,80\n", "comments", "ann-bob:1"),
        ("source,target\nann,1\n# tag,2\nbob,2\n", "no-comments", "# tag-2:1 ann-1:1 bob-2:1"),
        ("# tag,ann\nann,bob\nbob,cy\ncy,ann\n", "no-comments", "# tag-ann:1 ann-bob:1 bob-cy:1 cy-ann:1"),
        ("#rust ann\nann #go\n#go #rust\n", "no-comments", "#go-#rust:1 #rust-ann:1 ann-#go:1"),
        ("#Drug\tGene\na\tb\nb\tc\n", "header", "a-b:1 b-c:1"),
        ("#Drug\tGene\na\tb\nb\tc\n", "comments", "a-b:1 b-c:1"),
    ] {
        let (message, option) =
            (edges(text, "").expect_err(text), if options.contains(',') { "columns" } else { options });
        assert!(message.contains(&format!("--{option}")), "{text:?}: {message}");
        assert_eq!(edges(text, options).as_deref(), Ok(expected), "{text:?}");
    }
}

#[test]
fn a_first_column_with_no_title_holds_vertices_only_once_some_row_shows_that() {
    let rows = |source: fn(usize) -> String| {
        String::from_iter((0..9000).map(|row| format!("{},{},{}\n", source(row), 100 + row % 30, row % 7)))
    };
    let indexes: [fn(usize) -> String; 3] =
        [|row| (1000 + 3 * row).to_string(), |row| (row * 7919 % 9001).to_string(), |row| format!("e{row}")];
    for text in indexes.map(rows) {
        for text in [format!("V1,V2,V3\n{text}"), text.split_inclusive('\n').skip(9).take(4).collect(), text]
        {
            let message = edges(&text, "").unwrap_err();
            assert!(message.contains("--columns"), "{message}");
            assert!(edges(&text, "2,3").is_ok() && edges(&text, "1,2,3").is_ok());
        }
    }
    let gapped = rows(indexes[0]);
    let lines = |count, line: fn(usize) -> String| String::from_iter((0..count).map(line));
    for text in [
        lines(200, |row| format!("e{},user{},{}\n", row * 7 % 211, row % 10, 10 + row / 20)),
        lines(3000, |row| format!("{},{},{}\n", row % 1500 * 7 % 1511, row % 97, row * row % 97)),
        format!("{gapped}7,100,\n"),
        lines(90, |row| format!("{},{},{}\n", row / 3, 50 + row / 3 * 7 % 30, 50 + row * row % 31)),
    ] {
        assert!(edges(&text, "").unwrap_err().contains("--columns"), "{}", &text[..40]);
    }
    let paths: [fn(usize) -> String; 3] = [
        |row| format!("{} {} {{'weight': 2}}\n", 2 * row, 2 * row + 2),
        |row| format!("v{row}x v{}x 2\n", row + 1),
        |row| format!("{} {}\n", 2 * row, 2 * row + 2),
    ];
    paths.into_iter().for_each(|line| _ = edges(&lines(50, line), "").unwrap());
    for text in [
        format!("{gapped}1000,101,1\n"),
        format!("{gapped}7,100,0.5\n"),
        format!("source,target,weight\n{gapped}"),
    ] {
        assert!(edges(&text, "").unwrap().contains("1003-101:1"));
    }
}

#[test]
fn a_layout_is_stored_as_earlier_releases_have_it() {
    let stored =
        |header, comments| postcard::to_stdvec(&Layout { header, comments, ..Layout::default() }).unwrap();
    assert_eq!([stored(None, None), stored(Some(true), None)], [vec![0, 0, 0], vec![1, 1, 0, 0]]);
    let layout: Layout = postcard::from_bytes(&stored(Some(true), Some(false))).unwrap();
    assert_eq!((layout.header, layout.comments), (Some(true), Some(false)));
}

#[test]
fn a_real_doubt_is_named() {
    for (options, text, reason) in [
        ("", "a x,b\nb y,c\n", "either commas or spaces"),
        ("", "a b 0,5\nb c 1,5\n", "either commas or spaces"),
        ("", "a,b;c\nb,c;a\n", "either semicolons or commas"),
        ("", "a x b y {}\nb y c z {}\n", "where the first name ends"),
        ("1,2", "a x b y {}\nb y c z {}\n", "where the first name ends"),
        ("", "a b {}\nb c {'weight': 2", "cut short"),
        ("", "a;b;1,200\nb;c;2\n", "between thousands"),
        ("", "from to\n9 1 2\n4 2 3\n", "may be row names"),
        ("header", "x y\n1 11 12\n2 12 13\n", "may be row names"),
        ("1,2", "\"from\" \"to\"\n\"1\" 11 12\n\"2\" 12 13\n", "column 1 holds row names"),
        ("1,2", ",source,target\n0,11,12\n1,12,13\n", "column 1 holds row names"),
        ("", "0,1,2\n1,2,3\n2,3,1\n3,3,4\n", "may be an index"),
        ("", "\"3\" 11 12\n\"7\" 12 13\n", "may be row names"),
        ("header", "a,b\n1,2\n2,3\nuser,friend\n3,1\n", "looks like a header"),
        ("", ",friend,similarity\n0,1,0.5\n1,2,0.25\n", "do not show which columns"),
        ("", ",friend,kind,weight\na,b,old,2\nb,c,new,1\n", "do not show which columns"),
        ("", ",friend,calls\n5,6,1\n5,7,2\n9,5,1\n", "do not show which columns"),
        ("", "user,,calls\n0,0,9\n0,1,9\n1,0,4\n1,1,9\n", "do not show which columns"),
        ("", "V1,V2,V3\n0,1,2\n1,2,3\n2,3,1\n3,3,4\n", "do not show which columns"),
        (
            "",
            "0.000 1.000 2.000\n1.000 2.000 3.000\n2.000 3.000 1.000\n3.000 3.000 4.000\n",
            "may be an index",
        ),
        ("", "# weight user friend\n2 1 3\n2 3 4\n", "a comment above this row"),
        ("", "# cost source target\n2 1 3\n2 3 4\n", "a comment above this row"),
        ("", "# r,gene1,gene2\n2 1 3\n2 3 4\n", "a comment above this row"),
        ("", "# cost user friend\n2 21 30\n1 30 24\n", "a comment above this row"),
        ("", "# user cost friend\n21 0.5 30\n30 2 24\n", "a comment above this row"),
        ("", "# cost user friend\n25 21 30\n28 30 24\n", "a comment above this row"),
        ("", ",nearest,calls\n50,61,2\n61,90,1\n90,50,2\n", "may be an index, or hold vertices"),
        ("", ",managerId,levelId\nann,bob,2\nbob,eve,1\neve,ann,2\n", "may be an index, or hold vertices"),
        ("", "# edgeId user_id item_id\n7 1021 3\n900 1030 2\n", "a comment above this row"),
        ("", "# edgeId userId itemId\n7 1021 3\n900 1030 2\n", "a comment above this row"),
        ("", "# edgeID userID itemID\n7 1021 3\n900 1030 2\n", "a comment above this row"),
        ("", "# edge_id user_id item_id\n7 1021 3\n900 1030 2\n", "a comment above this row"),
        ("", "# source target id\n1 2 70\n1 3 81\n", "a comment above this row"),
        ("", "# source target edge_id\n1 2 70\n1 3 81\n", "a comment above this row"),
        ("", "# rating user item\n5 210 30\n1 300 24\n", "a comment above this row"),
        ("", ",item,calls\nann,61,2\nbob,77,1\n", "may be an index, or hold vertices"),
        ("", "1,2\n2,NA\n3,NA\n", "ids that are missing"),
        ("", "1,2\n2,1.23457E+11\n", "rounded"),
        ("", "0\t1\n5\t6\n6\t7\n", "pandas"),
        ("", "0,1\n5,6\n1,5\n6,0\n3,4\n", "pandas"),
        ("", "0,1\n5,6\n6,7\n", "pandas"),
        ("header", "id,user,friend\n7,1,2\n8,2,3\n", "do not show which columns"),
        ("", "x,y\na,b\nx,y\nb,c\n", "may be a header"),
        ("", "a,b\nb,c\nsource,target\nc,a\n", "looks like a header"),
        ("", "1 2\n2 3\n3 14 5\n5 1\n1 4\n", "joined with no line ending"),
        ("", "# Nodes: 3 Edges: 3\n1 2\n2 3\n", "line 1: 3 edges are promised, but 2 follow"),
        ("", "% sym unweighted\n% 3 3 3\n1 2\n2 3\n", "line 2: 3 edges are promised"),
        ("", "# Nodes: 3 Edges: 3\n", "3 edges are promised"),
        ("", "# Nodes: 3 Edges: 2\n1 2\n# Nodes: 3 Edges: 1\n2 3\n", "line 1: 2 edges are promised"),
        ("header", "3 3\n1 2\n2 3\n", "3 edges are promised"),
    ] {
        let message = edges(text, options).expect_err(text);
        assert!(message.contains(reason), "{text:?}: {message}");
    }
}
