//! `farline load` puts each row into the record that the input means, or refuses the input and changes nothing.

use std::fs;
use std::process::Command;

use crate::common::{fail, succeed};
use crate::lab::Lab;

/// Written by pandas, Arrow and NumPy. Each has the labels 10 to 13 for the records 0 to 3, in another order.
const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/samples/indexed");
const CREATE: &str = "table create t --records 4 label:i64";

impl Lab {
    /// Makes the folder `in` afresh.
    fn folder(&self, parts: &[(&str, &str)]) {
        _ = fs::remove_dir_all(self.sandbox.path("in"));
        for (name, text) in parts {
            let path = self.sandbox.path("in").join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
    }

    #[track_caller]
    fn loads(&self, arguments: &str) {
        self.run(CREATE);
        self.run(&format!("load t {arguments}"));
        assert_eq!(self.run("export t -"), "label\n10\n11\n12\n13\n", "{arguments}");
        self.run("table drop t");
    }

    #[track_caller]
    fn refuses(&self, arguments: &str, reason: &str) {
        self.run(CREATE);
        fail(&mut self.command(&format!("load t {arguments}")), reason);
        assert_eq!(self.run("export t -"), "label\n0\n0\n0\n0\n", "{arguments}");
        self.run("table drop t");
    }
}

#[test]
fn exported_ids_are_found_whichever_fields_are_chosen_and_whatever_they_are_called() {
    let lab = Lab::new();
    for own in ["id", "ID", "_id"] {
        let create = |name| lab.run(&format!("table create {name} --records 2 {own}:u64 label:i64"));
        create("source");
        lab.run(&format!("update source 0.{own}=1 0.label=10 1.label=11"));
        for format in ["csv", "npy", "parquet"] {
            for (exported, loaded) in
                [("", " --fields label"), (" --fields label", " --fields label"), ("", "")]
            {
                create("t");
                lab.run(&format!("export source t.{format} --surviving{exported}"));
                lab.run(&format!("load t t.{format} --by-id{loaded}"));
                assert_eq!(lab.run("export t - --fields label"), "label\n10\n11\n", "{own} in {format}");
                lab.run("table drop t");
            }
        }
        lab.run("export source plain.csv");
        fail(&mut lab.command("load source plain.csv --by-id --fields label"), "the table's own field");
        lab.run("table drop source");
    }
}

#[test]
fn a_field_that_is_left_out_never_stands_in_for_one_that_differs_in_case() {
    let lab = Lab::new();
    lab.run("table create t --records 1 w:u8 W:u8");
    lab.folder(&[("upper.csv", "W\n7\n"), ("both.csv", "W,w\n7,8\n")]);
    fail(&mut lab.command("load t in/upper.csv --fields w"), "no column \"w\"");
    lab.run("load t in/both.csv --fields w");
    assert_eq!(lab.run("get t 0"), "0: w=8 W=0\n");
}

#[test]
fn parts_are_loaded_only_in_an_order_that_their_names_or_their_index_prove() {
    let lab = Lab::new();
    lab.folder(&[("00000009.csv", "label\n10\n11\n"), ("0000000a.csv", "label\n12\n13\n")]);
    lab.loads("in");
    lab.folder(&[("jan.csv", "label\n10\n11\n"), ("feb.csv", "label\n12\n13\n")]);
    lab.refuses("in", "do not count them");
    lab.folder(&[("early.csv", ",label\n0,10\n1,11\n"), ("late.csv", ",label\n2,12\n3,13\n")]);
    lab.loads("in");
    lab.folder(&[("early.csv", ",label\n0,10\n1,11\n"), ("late.csv", ",label\n0,12\n1,13\n")]);
    lab.refuses("in", "do not count them");
    lab.folder(&[("old.csv", "id,label\n0,1\n"), ("new.csv", "id,label\n0,10\n")]);
    lab.refuses("in --by-id", "which is the later");
}

#[test]
fn an_index_is_followed_from_part_to_part_and_from_header_to_header() {
    let lab = Lab::new();
    let (early, late) = (",label\n0,10\n1,11\n", ",label\n2,12\n3,13\n");
    for parts in [&[("0.csv", late), ("1.csv", early)][..], &[("0.csv", &format!("{late}{early}"))]] {
        lab.folder(parts);
        lab.refuses("in", "the index goes from 3 to 0");
        lab.loads("in --id-column=");
    }
    lab.folder(&[("0.csv", ",label\n0,10\n"), ("1.csv", late)]);
    lab.refuses("in --first-id 0", "1.csv, line 2: the index goes from 0 to 2");
    lab.folder(&[("0.csv", early), ("1.csv", ",label\n0,12\n1,13\n")]);
    lab.loads("in");
    lab.refuses("in --id-column=", "each part afresh");
    lab.folder(&[("0.csv", "id,label\n0,10\n1,11\n"), ("1.csv", "id,label\n0,12\n1,13\n")]);
    lab.refuses("in --fields label", "goes from 1 to 0");
}

#[test]
fn all_parts_are_held_to_one_description() {
    let lab = Lab::new();
    lab.folder(&[("0.csv", ",label\n2,12\n3,13\n"), ("1.csv", "label\n10\n11\n")]);
    lab.refuses("in", "these lack it");
    lab.folder(&[("0.csv", ",label\n0,10\n1,11\n"), ("1.csv", ";label\n2;12\n3;13\n")]);
    lab.refuses("in", "1.csv, line 1: it has semicolons");
    lab.folder(&[("0.csv", "label\n0\t10\n1\t11\n"), ("1.csv", ""), ("2.csv", "label\n2\t12\n3\t13\n")]);
    lab.loads("in");
    lab.run("table create w --records 2 label:i64 weight:f64");
    lab.folder(&[("0.csv", "label\tweight\n1\t0,5\n"), ("1.csv", "label\tweight\n2\t1.250\n")]);
    fail(&mut lab.command("load w in"), "between thousands");
    for later in ["0,5", "900"] {
        lab.folder(&[
            ("0.csv", "label\tweight\n1\t1.250\n"),
            ("1.csv", &format!("label\tweight\n2\t{later}\n")),
        ]);
        fail(&mut lab.command("load w in"), "0.csv, line 2: \"1.250\" may have");
    }
    lab.folder(&[("0.csv", "label\tweight\n1\t0,5\n"), ("1.csv", "label\tweight\n2\t1,250\n")]);
    lab.run("load w in");
    assert_eq!(lab.run("get w 1"), "1: label=2 weight=1.25\n");
}

#[test]
fn a_folder_with_a_log_of_its_parts_is_refused() {
    let lab = Lab::new();
    lab.folder(&[("0.csv", "id,label\n0,10\n"), ("1.csv", "id,label\n1,1\n"), ("_delta_log/0.json", "{}")]);
    lab.refuses("in --by-id", "_delta_log");
    lab.folder(&[("day=1/0.csv", "id,label\n0,10\n"), ("_delta_log/0.json", "{}")]);
    lab.refuses("in/day=1 --by-id", "_delta_log");
    lab.folder(&[("data/0.csv", "id,label\n0,10\n"), ("metadata/v1.metadata.json", "{}")]);
    lab.refuses("in/data --by-id", "may be a log");
}

#[test]
fn a_folder_that_shows_a_loss_is_refused_unless_every_record_has_its_row() {
    let lab = Lab::new();
    lab.folder(&[("0.csv", "label\n10\n"), ("2.csv", "label\n12\n")]);
    lab.refuses("in --first-id 0", "between 0.csv and 2.csv");
    lab.folder(&[("0.csv", "id,label\n0,10\n"), ("2.csv", "id,label\n2,12\n")]);
    lab.refuses("in --by-id", "between 0.csv and 2.csv");
    lab.folder(&[("1.csv", ",label\n2,12\n"), ("2.csv", ",label\n3,13\n")]);
    lab.refuses("in --first-id 0", "the index begins with 2");
    lab.folder(&[("0-of-2.csv", "id,label\n0,10\n")]);
    lab.refuses("in --by-id", "has 1 of 2");
    lab.folder(&[("0.csv", "label\n10\n11\n"), ("2.csv", "label\n12\n13\n")]);
    lab.loads("in");
    lab.folder(&[("0-c000.csv", "id,label\n0,10\n3,13\n"), ("2-c000.csv", "id,label\n2,12\n1,11\n")]);
    lab.loads("in --by-id");
}

#[test]
fn an_index_is_obeyed_or_refused_however_it_is_stored() {
    let lab = Lab::new();
    std::os::unix::fs::symlink(SAMPLES, lab.sandbox.path("samples")).unwrap();
    for (title, samples) in [
        ("", "reversed.parquet untitled.parquet floats.parquet"),
        ("account", "named.parquet"),
        ("id", "reversed-id.parquet text.parquet decimal.parquet floats.npy big-endian.npy text.npy"),
    ] {
        for sample in samples.split(' ') {
            lab.refuses(&format!("samples/{sample} --fields label"), &format!("--id-column '{title}'"));
            lab.loads(&format!("samples/{sample} --fields label --id-column={title}"));
        }
    }
    lab.run("table create own --records 4 label:i64 account:u64");
    fail(&mut lab.command("load own samples/named.parquet"), "--id-column 'account'");
    lab.run("load own samples/named.parquet --id-column account");
    assert_eq!(lab.run("get own 1"), "1: label=11 account=1\n");
    lab.refuses("samples/sliced.parquet", "for other rows than it has");
    lab.refuses("samples/sliced.parquet --id-column=", "for other rows than it has");
}

#[test]
fn and_however_it_is_spelled() {
    let lab = Lab::new();
    for (header, title, ids) in [
        ("id\tlabel", "id", "2.0 0.0 3.0 1.0"),
        ("_ID\tlabel", "_id", "2,0 0,0 3,0 1,0"),
        ("# id\tlabel", "id", "2.000000e+00 0.000000e+00 3.000000e+00 1.000000e+00"),
        ("\tlabel", "", "2.000 0.000 3.000 1.000"),
        ("label", "", "\"2\" \"0\" \"3\" \"1\""),
        ("account\tlabel", "account", "2 0 3 1"),
    ] {
        let rows = ids.split(' ').zip([12, 10, 13, 11]).map(|(id, label)| format!("{id}\t{label}\n"));
        lab.folder(&[("t.csv", &format!("{header}\n{}", String::from_iter(rows)))]);
        lab.refuses("in --fields label", &format!("--id-column '{title}'"));
        lab.loads(&format!("in --fields label --id-column={title}"));
    }
    lab.folder(&[("t.csv", "id,label\nv2,12\nv0,10\nv3,13\nv1,11\n")]);
    lab.refuses("in --fields label", "\"v0\" is not a number");
    lab.folder(&[("t.csv", ",label\n3.0,13\n,11\n0.0,10\n,12\n")]);
    lab.refuses("in", "goes from 3 to 0");
    for text in [
        ",label\nb,10\n7,11\na,12\n3,13\n",
        "_id,label\n65f3a,10\n1c9e2,11\nann,12\nbob,13\n",
        "degree,label\n3,10\n0,11\n3,12\n0,13\n",
    ] {
        lab.folder(&[("t.csv", text)]);
        lab.loads("in --fields label");
    }
}

#[test]
fn a_number_that_may_be_another_is_refused() {
    let lab = Lab::new();
    lab.run("table create t --records 2 label:i64 weight:f64");
    for (text, reason) in [
        ("label,weight\n1,1\n1.23457e+06,1\n", "rounded"),
        ("label,weight\n1,1\n1.234567890123456256e+18,1\n", "rounded"),
        ("label;weight\n1;900\n2;1.234\n", "between thousands"),
        ("label\tweight\n1\t900\n2\t1.200\n", "between thousands"),
        (" label weight\n0 5 \n1 6 \n", "an empty field"),
    ] {
        lab.folder(&[("t.csv", text)]);
        fail(&mut lab.command("load t in"), reason);
    }
    lab.folder(&[("t.csv", "weight\n900\n1.125\n")]);
    lab.run("load t in --fields weight");
    assert_eq!(lab.run("export t -"), "label,weight\n0,900.0\n0,1.125\n");
}

#[test]
fn texts_of_two_lines_hide_neither_row_names_nor_the_decimal_mark() {
    let lab = Lab::new();
    lab.run("table create t --records 2 weight:f64");
    lab.folder(&[("t.csv", "\"weight\";\"note\"\n\"1\";0,5;\"a\nb\"\n\"2\";1,125;\"c\nd\"\n")]);
    lab.run("load t in --fields weight");
    assert_eq!(lab.run("export t -"), "weight\n0.5\n1.125\n");
}

#[test]
fn too_many_rows_are_refused_before_the_rest_is_read() {
    let lab = Lab::new();
    // That is more than one piece, and the last line would be refused for another reason.
    lab.folder(&[("t.csv", &format!("label\n{}oops\n", "1\n".repeat(1_100_000)))]);
    lab.refuses("in", "rows or more");
    lab.refuses("in --first-id 1", "do not fit");
}

#[test]
fn a_deeply_nested_header_is_refused_without_being_parsed() {
    let lab = Lab::new();
    let nested = format!("{}'<i8'{}", "[('a', ".repeat(10), ")]".repeat(10));
    let text = format!("{{'descr': {nested}, 'fortran_order': False, 'shape': (0,), }}\n");
    let file = [&b"\x93NUMPY\x01\0"[..], &[text.len() as u8, 0], text.as_bytes()].concat();
    fs::write(lab.sandbox.path("t.npy"), file).unwrap();
    lab.refuses("t.npy", "nested");
}

#[test]
fn gzip_may_end_in_zeros_and_an_archive_in_it_is_named() {
    let lab = Lab::new();
    lab.folder(&[("t.csv", "label\n10\n11\n12\n13\n")]);
    let script = "tar czf tar.csv.gz t.csv && gzip t.csv && head -c 9000 /dev/zero >> t.csv.gz \
                  && cat t.csv.gz t.csv.gz > twice.csv.gz";
    succeed(Command::new("sh").args(["-c", script]).current_dir(lab.sandbox.path("in")));
    lab.loads("in/t.csv.gz");
    lab.refuses("in/twice.csv.gz", "damaged");
    lab.refuses("in/tar.csv.gz", "tar archive");
}

#[test]
fn an_index_that_begins_again_gives_no_ids_whatever_its_title() {
    let lab = Lab::new();
    lab.folder(&[("0.csv", "Unnamed: 0,label\n0,10\n1,11\n"), ("1.csv", "Unnamed: 0,label\n0,12\n1,13\n")]);
    lab.refuses("in --id-column=", "each part afresh");
}

#[test]
fn an_index_of_hashes_says_nothing_though_some_have_only_digits() {
    let lab = Lab::new();
    lab.run("table create t --records 5 label:i64");
    lab.folder(&[("t.csv", ",label\n3fa9,1\nb207,2\nc0de,3\n4711,4\n1815,5\n")]);
    lab.run("load t in");
    assert_eq!(lab.run("export t -"), "label\n1\n2\n3\n4\n5\n");
}

#[test]
fn the_records_ids_in_another_order_are_noticed_in_any_spelling() {
    let lab = Lab::new();
    for (title, spelling) in [("", "vN"), ("node", "vN"), ("node", "N.000"), ("node", "N,000")] {
        let write = |ids: [u32; 4]| {
            let rows = ids.map(|id| format!("{};{}\n", spelling.replace('N', &id.to_string()), id + 9));
            lab.folder(&[("t.csv", &format!("{title};label\n{}", rows.concat()))]);
        };
        write([3, 1, 4, 2]);
        lab.refuses("in --fields label", "in another order");
        write([1, 2, 3, 4]);
        lab.loads("in --fields label");
    }
}

#[test]
fn an_index_gives_no_ids_beside_another_that_differs_or_if_it_begins_again_within_a_file() {
    let lab = Lab::new();
    lab.folder(&[("t.csv", ",Unnamed: 0,label\n0,2,12\n1,0,10\n2,3,13\n3,1,11\n")]);
    lab.refuses("in --id-column=", "two indexes that differ");
    lab.folder(&[("t.csv", ",Unnamed: 0,label\n2,2,12\n0,0,10\n3,3,13\n1,1,11\n")]);
    lab.loads("in --id-column=");
    lab.folder(&[("t.csv", ",label\n0,10\n1,11\n0,12\n1,13\n")]);
    lab.refuses("in --id-column=", "afresh");
}

#[test]
fn parts_may_be_counted_twice_over_but_not_by_months_that_span_a_new_year() {
    let lab = Lab::new();
    let parts = ["label\n10\n", "label\n11\n", "label\n12\n13\n"];
    lab.folder(&Vec::from_iter(["1-1.csv", "1-2.csv", "2-1.csv"].into_iter().zip(parts)));
    lab.loads("in");
    lab.folder(&Vec::from_iter(["11.csv", "12.csv", "01.csv"].into_iter().zip(parts)));
    lab.refuses("in", "do not count them");
}
