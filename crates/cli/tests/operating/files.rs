//! `farline load` and `farline export`.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use farline::{Outcome, Type, Update};

use crate::common::{FARLINE, SetOnDrop, connect, export, fail, fail_midway, succeed, wait_until};
use crate::lab::Lab;

const FORMATS: [&str; 3] = ["npy", "csv", "parquet"];
/// Written by NumPy and pyarrow, with the columns total, label and weight.
const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/samples");

#[test]
fn every_type_comes_back_from_every_format() {
    // Large enough for several pieces and row groups, and with padding between its fields.
    const TABLE: &str =
        "--records 36000 a:u8 b:u16 c:i8 d:u32 e:i16 f:u64 g:i32 h:i64 i:f32 j:f64 k:bytes999";
    let lab = Lab::new();
    let mut client = connect(&lab.cluster);
    lab.run(&format!("table create source {TABLE}"));
    let source = client.open_table("source").unwrap();
    let mut bytes = vec![0; source.record_count() as usize * source.record_bytes()];
    for record in bytes.chunks_mut(source.record_bytes()) {
        for (field, offset) in source.schema().fields() {
            let value = &mut record[offset..][..field.kind.bytes()];
            fastrand::fill(value);
            if matches!(field.kind, Type::F32 | Type::F64) {
                // CSV has only one way to write a float that is not a number.
                value[value.len() - 1] &= !1;
            }
        }
    }
    client.load(&source, 0, &bytes).unwrap();
    for format in FORMATS {
        lab.run(&format!("export source file.{format}"));
        lab.run(&format!("table create copy {TABLE}"));
        lab.run(&format!("load copy file.{format}"));
        let copy = client.open_table("copy").unwrap();
        assert!(export(&mut client, &copy) == bytes, "{format} changed the records");
        lab.run("table drop copy");
    }
}

#[test]
fn an_export_of_the_surviving_records_has_their_ids_under_a_name_that_no_field_has() {
    let lab = Lab::new();
    // With an id before it, this record needs more padding.
    lab.run("table create source --records 3 id:u16 flag:u8");
    lab.run("update source 1.id=7 2.flag=9");
    for format in FORMATS {
        lab.run(&format!("export --surviving source file.{format}"));
        lab.run("table create copy --records 3 _id:u64 id:u16 flag:u8");
        lab.run(&format!("load copy file.{format}"));
        assert_eq!(lab.run("get copy 1..3"), "1: _id=1 id=7 flag=0\n2: _id=2 id=0 flag=9\n");
        lab.run("table drop copy");
    }
}

#[test]
fn files_from_other_programs_load_by_column_name() {
    let lab = Lab::new();
    fs::write(
        lab.sandbox.path("sheet"),
        "total,\"label\", weight\r\n-1,7,.5\r\n0, 8,1.5\r\n5,\"65535\",-2\r\n",
    )
    .unwrap();
    for file in [&format!("{SAMPLES}/packed.npy"), &format!("{SAMPLES}/optional.parquet"), "sheet"] {
        lab.run("table create t --records 5 label:u16 weight:f32 total:i64:counter");
        let format = (file == "sheet").then_some("--format=csv");
        succeed(lab.command("load t --first-id 2").arg(file).args(format));
        let expected = "1: label=0 weight=0.0 total=0\n2: label=7 weight=0.5 total=-1\n\
                        3: label=8 weight=1.5 total=0\n4: label=65535 weight=-2.0 total=5\n";
        assert_eq!(lab.run("get t 1..5"), expected);
        lab.run("table drop t");
    }
    lab.run("table create t --records 3 label:u16 weight:f32 total:i64");
    fail(lab.command("load t").arg(format!("{SAMPLES}/null.parquet")), "column \"total\": it has nulls");
    assert_eq!(lab.run("get t 0"), "0: label=0 weight=0.0 total=0\n");
}

#[test]
fn names_with_blanks_around_them_come_back_from_every_format() {
    let lab = Lab::new();
    for table in ["source", "copy"] {
        succeed(lab.command(&format!("table create {table} --records 1")).args(["w:u8", " w:u8", "w :u8"]));
    }
    for (value, format) in (1..).zip(FORMATS) {
        succeed(lab.command("update source").arg(format!("0. w={value}")));
        lab.run(&format!("export source file.{format}"));
        lab.run(&format!("load copy file.{format}"));
        assert_eq!(lab.run("get copy 0"), format!("0: w=0  w={value} w =0\n"));
    }
}

#[test]
fn a_first_name_that_begins_like_a_byte_order_mark_comes_back_from_csv() {
    let lab = Lab::new();
    // The second is written in quotes.
    for (table, name) in [("plain", "\u{feff}w"), ("quoted", "\u{feff}w,")] {
        lab.run(&format!("table create {table} --records 1 {name}:u8"));
        lab.run(&format!("export {table} {table}.csv"));
        lab.run(&format!("load {table} {table}.csv"));
    }
}

#[test]
fn a_name_that_numpy_writes_in_latin_1_is_found() {
    let lab = Lab::new();
    lab.run("table create t --records 1 größe:u8");
    let text = b"{'descr': [('gr\xf6\xdfe', '|u1')], 'fortran_order': False, 'shape': (1,), }\n";
    let file = [&b"\x93NUMPY\x01\0"[..], &[text.len() as u8, 0], text, &[7]].concat();
    fs::write(lab.sandbox.path("file.npy"), file).unwrap();
    lab.run("load t file.npy");
    assert_eq!(lab.run("get t 0"), "0: größe=7\n");
}

#[test]
fn a_truncated_or_mismatched_file_changes_nothing() {
    let lab = Lab::new();
    let mut client = connect(&lab.cluster);
    // More than one piece, so that a load which did not check first would have begun.
    for (name, shape) in [
        ("source", "9000 a:u32 b:bytes1000"),
        ("same", "9000 a:u32 b:bytes1000"),
        ("longer", "9001 a:u32 b:bytes1000"),
        ("narrower", "9000 a:u8 b:bytes1000"),
        ("fewer", "9000 a:u32"),
        ("more", "9000 a:u32 b:bytes1000 c:u8"),
    ] {
        lab.run(&format!("table create {name} --records {shape}"));
    }
    lab.run("update source 0.a=1 8999.a=256");
    for format in FORMATS {
        lab.run(&format!("export source whole.{format}"));
        let load = |arguments: &str| lab.command(&format!("load {arguments} whole.{format}"));
        fail(&mut load("longer"), "it has 9000 rows");
        fail(&mut load("same --first-id 1"), "do not fit");
        fail(&mut load("fewer"), "it has a column \"b\"");
        fail(&mut load("more"), "it has no column \"c\"");
        fail(&mut load("narrower"), if format == "csv" { "line 9001: column \"a\"" } else { "256 is no u8" });
        let whole = fs::read(lab.sandbox.path(&format!("whole.{format}"))).unwrap();
        let last_line = whole[..whole.len() - 1].iter().rposition(|&byte| byte == b'\n').unwrap_or(0) + 1;
        // A last line that has lost only its ending is whole.
        let last_cut = whole.len() - if format == "csv" { 2 } else { 1 };
        for length in [0, 9, whole.len() / 2, last_line.saturating_sub(1), last_line, last_cut] {
            fs::write(lab.sandbox.path(&format!("cut.{format}")), &whole[..length]).unwrap();
            fail(&mut lab.command(&format!("load same cut.{format}")), "nothing was loaded from cut");
        }
    }
    fail(&mut lab.command("load same whole.csv --format npy"), "no whole .npy header");
    fail(&mut lab.command("load same whole.txt"), "give --format");
    for table in client.tables().unwrap().iter().filter(|table| table.name() != "source") {
        assert!(export(&mut client, table).iter().all(|&byte| byte == 0), "{} has changed", table.name());
    }
}

#[test]
fn a_load_whose_table_is_dropped_midway_says_that_a_part_happened() {
    // So long a load cannot end before its first record has been seen.
    const RECORDS: usize = 2_000_000;
    let lab = Lab::new();
    lab.run(&format!("table create t --records {RECORDS} a:u8"));
    fs::write(lab.sandbox.path("t.csv"), format!("a\n{}", "1\n".repeat(RECORDS))).unwrap();
    let mut client = connect(&lab.cluster);
    let table = client.open_table("t").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("the load has begun", || client.read(&table, &[0]).unwrap().bytes(0) == [1]);
            client.drop_table(&table).unwrap();
        });
        fail_midway(&mut lab.command("load t t.csv"), "records were loaded: stopped part of the way");
    });
}

#[test]
fn an_export_under_load_is_one_state() {
    const RECORDS: u64 = 200_000;
    let lab = Lab::new();
    lab.run(&format!("table create t --records {RECORDS} balance:i64:counter"));
    let (mut client, is_over) = (connect(&lab.cluster), AtomicBool::new(false));
    let balance = client.open_table("t").unwrap().field::<i64>("balance").unwrap();
    let mut transfer = || {
        let mut update = Update::new();
        update.add(fastrand::u64(..RECORDS / 2), balance, -1).add(
            fastrand::u64(RECORDS / 2..RECORDS),
            balance,
            1,
        );
        assert_eq!(client.update(update).unwrap(), Outcome::Committed);
    };
    transfer();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                transfer();
            }
        });
        let _end = SetOnDrop(&is_over);
        lab.run("export t t.csv");
    });
    let text = fs::read_to_string(lab.sandbox.path("t.csv")).unwrap();
    let balances: Vec<i64> = text.lines().skip(1).map(|line| line.parse().unwrap()).collect();
    assert!(balances.iter().any(|&balance| balance != 0));
    assert_eq!((balances.len() as u64, balances.iter().sum::<i64>()), (RECORDS, 0));
}

#[test]
fn an_export_that_fails_leaves_the_old_file_and_no_other() {
    let lab = Lab::new();
    lab.run("table create t --records 100000 a:u64");
    for format in FORMATS {
        let path = lab.sandbox.path(&format!("t.{format}"));
        fs::write(&path, "old").unwrap();
        let mut full_disk = Command::new("bash");
        full_disk.args(["-c", "ulimit -f 4; exec \"$@\"", "bash", FARLINE, "export", "t"]);
        fail(full_disk.arg(&path).args(["--cluster", lab.cluster.name()]), "File too large");
        assert_eq!((lab.sandbox.files(), fs::read(&path).unwrap()), (vec![path.clone()], b"old".into()));
        fs::remove_file(path).unwrap();
    }
}
