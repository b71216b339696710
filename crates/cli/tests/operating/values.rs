//! A value passes through the command exactly, or is refused.

use std::fs;

use parquet::file::reader::{FileReader, SerializedFileReader};

use crate::common::fail;
use crate::lab::Lab;

#[test]
fn json_has_every_digit_of_a_float() {
    let lab = Lab::new();
    lab.run("table create t --records 1000 x:f64");
    let mut random = fastrand::Rng::with_seed(1);
    let values = Vec::from_iter((0..1000).map(|_| random.f64()));
    let lines: String = values.iter().map(|value| format!("{value}\n")).collect();
    fs::write(lab.sandbox.path("t.csv"), format!("x\n{lines}")).unwrap();
    lab.run("load t t.csv");
    // Not by the JSON library, whose parser is what is being tested.
    let printed = lab.run("get t 0..1000 --json");
    let number = |text: &str| text[..text.find('}').unwrap()].parse::<f64>().unwrap();
    assert!(printed.split("\"x\":").skip(1).map(number).eq(values));
}

#[test]
fn a_number_that_a_float_cannot_hold_is_refused() {
    let lab = Lab::new();
    lab.run("table create t --records 2 x:f32 y:f64");
    for row in
        ["1e39,0", "-1e39,0", "1e-46,0", "16777217,0", "16777217.0,0", "0,1e309", "0,-9007199254740993"]
    {
        fs::write(lab.sandbox.path("t.csv"), format!("x,y\n1,1\n{row}\n")).unwrap();
        let column = if row.starts_with("0,") { "y" } else { "x" };
        fail(&mut lab.command("load t t.csv"), &format!("line 3: column \"{column}\""));
    }
    fail(&mut lab.command("update t 0.x=1e39"), "would become inf");
    fail(&mut lab.command("update t --if 0.x<16777217 0.x=1"), "would become 16777216");
    assert_eq!(lab.run("get t 0"), "0: x=0.0 y=0.0\n");
    // `export` and pandas write 123456792 as 123456790.0, which is the shortest that is read back as that.
    for text in ["inf", "-Infinity", "NaN", "-0", "0.0e-99", "0.1", "1e-45", "+0123456792", "123456790.0"] {
        lab.run(&format!("update t 0.x={text}"));
    }
}

#[test]
fn an_integer_is_refused_even_if_it_has_the_digits_with_which_a_float_is_printed() {
    let lab = Lab::new();
    lab.run("table create t --records 1 x:f32 y:f64");
    for (row, nearest) in [("123456790,0", "123456792"), ("0,-9223372036854776000", "-9223372036854775808")] {
        fs::write(lab.sandbox.path("t.csv"), format!("x,y\n{row}\n")).unwrap();
        fail(&mut lab.command("load t t.csv"), &format!("would become {nearest}"));
    }
    lab.run("update t 0.x=123456792 0.y=-9223372036854775808");
    lab.run("export t t.csv");
    lab.run("update t 0.x=0 0.y=0");
    lab.run("load t t.csv");
    lab.run("update t --if 0.x==123456792 --if 0.y==-9223372036854775808 0.x=0");
}

#[test]
fn an_empty_line_moves_no_row() {
    let lab = Lab::new();
    lab.run("table create t --records 3 x:u8");
    for ending in ["\n", "\r\n"] {
        fs::write(lab.sandbox.path("t.csv"), "x\n10\n\n12\n".replace('\n', ending)).unwrap();
        fail(&mut lab.command("load t t.csv --first-id 0"), "line 3 is empty");
    }
    assert_eq!(lab.run("get t 0"), "0: x=0\n");
    fs::write(lab.sandbox.path("t.csv"), "\nx\n10\n11\n12\n\n").unwrap();
    lab.run("load t t.csv");
}

#[test]
fn a_field_whose_quotes_are_amiss_is_refused() {
    let lab = Lab::new();
    lab.run("table create t --records 2 x:u8 y:u8");
    for (last, reason) in [
        ("3,\"1\"2", "line 3: it has text after"),
        ("\"\"3,4", "line 3: it has text after"),
        ("3,\"4", "never closed"),
    ] {
        fs::write(lab.sandbox.path("t.csv"), format!("x,y\n1,2\n{last}\n")).unwrap();
        fail(&mut lab.command("load t t.csv"), reason);
    }
    assert_eq!(lab.run("get t 0"), "0: x=0 y=0\n");
    fs::write(lab.sandbox.path("t.csv"), "\u{feff}\"x\",\"y\"\r\n1,2\r\n\"3\" ,\"4\"\r\n").unwrap();
    lab.run("load t t.csv");
    assert_eq!(lab.run("get t 1"), "1: x=3 y=4\n");
}

/// The sample, which pyarrow wrote, must load. With the second byte of `word` changed, it must not.
fn assert_damage_is_refused(sample: &[u8], field: &str, word: &[u8], reason: &str) {
    let lab = Lab::new();
    lab.run(&format!("table create t --records 3 {field}"));
    let mut bytes = sample.to_vec();
    fs::write(lab.sandbox.path("t.parquet"), &bytes).unwrap();
    lab.run("load t t.parquet");
    let before = lab.run("get t 0..3");
    bytes[sample.windows(word.len()).position(|found| found == word).unwrap() + 1] ^= 1;
    fs::write(lab.sandbox.path("t.parquet"), &bytes).unwrap();
    fail(&mut lab.command("load t t.parquet"), reason);
    assert_eq!(lab.run("get t 0..3"), before);
}

#[test]
fn a_parquet_page_that_fails_its_checksum_is_refused() {
    assert_damage_is_refused(include_bytes!("samples/checksummed.parquet"), "x:i64", &[0x22; 5], "checksum");
}

#[test]
fn a_parquet_integer_that_is_wider_than_its_column_is_refused() {
    assert_damage_is_refused(include_bytes!("samples/small.parquet"), "x:u8", &[0x5a, 0, 0, 0], "row 1");
}

#[test]
fn thousands_of_fields_and_odd_names_fit_in_an_npy_header() {
    let lab = Lab::new();
    let many: String = (0..4096).map(|number| format!(" feature_{number}:u8")).collect();
    for (fields, last) in [(many.as_str(), "feature_4095"), (" größe':u8", "größe'")] {
        lab.run(&format!("table create t --records 1{fields}"));
        lab.run(&format!("update t 0.{last}=7"));
        lab.run("export t t.npy");
        lab.run(&format!("update t 0.{last}=0"));
        lab.run("load t t.npy");
        assert!(lab.run("get t 0").ends_with("=7\n"));
        lab.run("table drop t");
    }
}

#[test]
fn the_statistics_of_a_parquet_column_of_bytes_are_whole_values() {
    let lab = Lab::new();
    lab.run("table create t --records 2 key:bytes65");
    lab.run("export t t.parquet");
    let reader = SerializedFileReader::new(fs::File::open(lab.sandbox.path("t.parquet")).unwrap()).unwrap();
    let statistics = reader.metadata().row_group(0).column(0).statistics().unwrap();
    assert_eq!([statistics.min_bytes_opt(), statistics.max_bytes_opt()], [Some(&[0; 65][..]); 2]);
}
