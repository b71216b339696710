//! Loads that take a column of ids, only some fields, gzip and other integers, and exports to standard output.

use std::fs;
use std::process::{Command, Stdio};

use crate::common::{fail, succeed};
use crate::lab::Lab;

#[test]
fn some_fields_go_to_the_records_that_a_column_names_from_every_format_gzipped() {
    let lab = Lab::new();
    lab.run("table create source --records 3 note:f64 total:i8 vertex:i32 label:i64");
    lab.run("update source 0.vertex=4 0.label=1 1.vertex=2 1.label=255 1.total=-3 2.vertex=4 2.label=7");
    for format in ["npy", "csv", "parquet"] {
        let exported = lab.command(&format!("export source - --format {format}")).output().unwrap();
        fs::write(lab.sandbox.path(&format!("rows.{format}")), exported.stdout).unwrap();
        succeed(Command::new("gzip").arg(lab.sandbox.path(&format!("rows.{format}"))));
        let load = |arguments: &str| lab.command(&format!("load t rows.{format}.gz {arguments}"));
        lab.run("table create t --records 5 label:u8 kept:u8 total:i64:counter note:u64");
        lab.run("update t 2.kept=9 3.label=3");
        fail(&mut load("--fields label --id-column total"), "-3");
        fail(&mut load("--fields total --id-column label"), "a row for id 255");
        fail(&mut load("--fields label"), "it has 3 rows");
        fail(&mut load("--id-column vertex"), "no column \"kept\"");
        succeed(&mut load("--fields total,label --id-column vertex"));
        let expected = "1: label=0 kept=0 total=0\n2: label=255 kept=9 total=-3\n\
                        3: label=3 kept=0 total=0\n4: label=7 kept=0 total=0\n";
        assert_eq!(lab.run("get t 1..5 --fields label,kept,total"), expected, "{format}");
        lab.run("table drop t");
    }
}

#[test]
fn rows_in_another_order_are_loaded_only_by_their_ids() {
    let lab = Lab::new();
    lab.run("table create t --records 2 label:u8");
    fs::write(lab.sandbox.path("sorted.csv"), "id, label, name\n1, 5, Ann Lee\n0, 6,\n").unwrap();
    fail(&mut lab.command("load t sorted.csv --fields label"), "--id-column");
    lab.run("load t sorted.csv --fields label --by-id");
    assert_eq!(lab.run("export t -"), "label\n6\n5\n");
    fs::write(lab.sandbox.path("indexed.csv"), ",label\n1,0\n0,1\n").unwrap();
    lab.run("load t indexed.csv --id-column=");
    assert_eq!(lab.run("export t -"), "label\n1\n0\n");
    lab.run("load t indexed.csv --id-column label");
    assert_eq!(lab.run("export t -"), "label\n0\n1\n");
}

#[test]
fn an_export_whose_reader_has_gone_fails_in_silence() {
    let lab = Lab::new();
    // It is more than a pipe holds.
    lab.run("table create t --records 1000000 label:u8");
    let mut export = lab.command("export t -").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    drop(export.stdout.take());
    let ended = export.wait_with_output().unwrap();
    assert_eq!((ended.status.code(), &ended.stderr[..]), (Some(1), &[][..]));
}
