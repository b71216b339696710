//! `farline load` of one small table, as pandas, R, NumPy, Arrow, spreadsheets and `cat` write it.

use std::fs;

use crate::common::{fail, succeed};
use crate::lab::Lab;

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/samples");
const CREATE: &str = "table create t --records 4 label:i64 weight:f64";
const RECORDS: &str =
    "0: label=5 weight=0.5\n1: label=6 weight=1.25\n2: label=100000 weight=-2.0\n3: label=8 weight=1200.0\n";
const CLEAN: &str = "label,weight\n5,0.5\n6,1.25\n100000,-2\n8,1200\n";

fn assert_loads(lab: &Lab, file: &str) {
    lab.run(CREATE);
    succeed(lab.command("load t").arg(file));
    assert_eq!(lab.run("get t 0..4"), RECORDS, "{file}");
    lab.run("table drop t");
}

#[test]
fn every_program_gives_the_same_records() {
    let lab = Lab::new();
    let samples = fs::read_dir(format!("{SAMPLES}/writers")).unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(samples.inspect(|sample| assert_loads(&lab, sample.to_str().unwrap())).count(), 19);
}

#[test]
fn so_does_every_spreadsheet() {
    let lab = Lab::new();
    for text in [
        CLEAN.trim_end().to_owned(),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace('\n', "\r\r\n"),
        CLEAN.replace('\n', ",\n") + ",,\n",
        CLEAN.replace("label", " Label "),
        format!("sep=;\n{}", CLEAN.replace(',', ";").replace('.', ",")),
        format!("Labels of May,\n,\n{CLEAN}"),
    ] {
        fs::write(lab.sandbox.path("t.csv"), text).unwrap();
        assert_loads(&lab, "t.csv");
    }
}

#[test]
fn a_real_doubt_is_named_and_nothing_is_loaded() {
    let lab = Lab::new();
    lab.run(CREATE);
    for format in ["csv", "parquet"] {
        fail(lab.command("load t").arg(format!("{SAMPLES}/shuffled.{format}")), "the index goes from 3 to 0");
    }
    for (text, reason) in [
        ("label,weight\n5,0.5\n6,1.2", "line 3 has no ending"),
        ("label,weight\n5,0.5\n,\n6,1.2\n", "line 3 is empty"),
        ("label,weight\n5,\n", "the value is missing"),
        ("label;weight\n5;1,200\n", "between thousands"),
        ("label;weight\n1.000;2\n", "not a number of type i64"),
        ("label,weight\n1.23457E+15,2\n", "not a number of type i64"),
        ("label,weight\n5,0,5\n", "the row has 3 fields"),
        ("label,weight\n1,0,5\n2,1,25\n", "may be row names"),
        ("4,2\nlabel,weight\n5,1\n", "a row comes before the header"),
        ("5,0.5\n6,1.25\n", "expected a header"),
    ] {
        fs::write(lab.sandbox.path("t.csv"), text).unwrap();
        fail(&mut lab.command("load t t.csv --first-id 0"), reason);
    }
    assert_eq!(lab.run("get t 0"), "0: label=0 weight=0.0\n");
}
