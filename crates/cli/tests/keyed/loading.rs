//! `farline load` reads for a keyed table what it reads for another, and is held to the same rule for pauses.

use std::fmt::Write;
use std::fs;
use std::process::Stdio;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use farline::{Schema, Type};
use farline_keyed::KeyedTable;
use farline_transport::Disorder;
use parquet::data_type::{ByteArrayType, Int64Type};
use parquet::file::writer::SerializedFileWriter;
use rustix::process::Signal;

use super::common::{self, Sandbox, fail, succeed};
use super::{commands, contents, numbers};

#[test]
fn a_load_that_was_stopped_changes_nothing_late() {
    const ROWS: u64 = 300_000;
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let (farline, client) = (commands(&sandbox, &cluster), &mut common::connect(&cluster));
    let mut text = "key,value\n".to_owned();
    (0..ROWS).for_each(|key| writeln!(text, "{key},1").unwrap());
    fs::write(sandbox.path("rows.csv"), text).unwrap();
    // The first load has only keys to overwrite, and the second only keys to insert.
    for (name, present) in [("old", ROWS), ("new", 0)] {
        let table = numbers(client, name);
        table.insert(client, &Vec::from_iter(0..present), None).unwrap();
        let before = contents(client, &table);
        // It cannot come far until it has been stopped.
        cluster.pids().into_iter().for_each(common::stop);
        let load = farline(&format!("load {name} rows.csv")).stderr(Stdio::piped()).spawn().unwrap();
        common::wait_until("it is connecting", || {
            let files = fs::read_dir(format!("/proc/{}/fd", load.id())).unwrap().flatten();
            files
                .flat_map(|file| fs::read_link(file.path()))
                .any(|it| it.to_string_lossy().contains("socket"))
        });
        common::stop(load.id());
        cluster.pids().into_iter().for_each(|pid| common::signal(pid, Signal::CONT));
        thread::sleep(Duration::from_secs(3));
        common::signal(load.id(), Signal::CONT);
        let ended = load.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&ended.stderr);
        assert!(ended.status.code() == Some(1) && said.contains("paused"), "{}: {said}", ended.status);
        assert!(contents(client, &table) == before);
    }
}

#[test]
fn a_missing_value_is_no_name() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let (farline, client) = (commands(&sandbox, &cluster), &mut common::connect(&cluster));
    let schema = Schema::new().plain("value", Type::I64);
    let [table, copy] =
        ["table", "copy"].map(|name| KeyedTable::create(client, name, Type::Bytes(6), &schema).unwrap());
    let words = ["\\N", "NULL", "null", "nan", "NaN", "None", "<NA>", "#N/A", "N/A", "b'ann'"];
    for word in words {
        fs::write(sandbox.path("rows.csv"), format!("key,value\nbob,1\n{word},2\n")).unwrap();
        fail(&mut farline("load table rows.csv"), "put it in quotes");
    }

    let message = "message rows { required binary key (STRING); required int64 value; }";
    let message = Arc::new(parquet::schema::parser::parse_message_type(message).unwrap());
    let file = fs::File::create(sandbox.path("rows.parquet")).unwrap();
    let mut writer = SerializedFileWriter::new(file, message, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<ByteArrayType>().write_batch(&["bob".into(), "nan".into()], None, None).unwrap();
    column.close().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<Int64Type>().write_batch(&[1, 2], None, None).unwrap();
    column.close().and_then(|()| group.close()).and_then(|_| writer.close()).unwrap();
    fail(&mut farline("load table rows.parquet"), "seems to stand for a missing key");
    assert_eq!(table.count(client).unwrap(), 0);

    // As names, they come back from every export.
    table.insert(client, &words, None).unwrap();
    for format in ["csv", "npy", "parquet"] {
        succeed(&mut farline(&format!("export table all.{format}")));
        succeed(&mut farline(&format!("load copy all.{format}")));
        assert_eq!(copy.find(client, &words).unwrap(), Vec::from_iter((0..words.len() as u64).map(Some)));
        assert_eq!(copy.count(client).unwrap(), words.len() as u64);
    }
}

#[test]
fn only_the_keys_place_the_rows_and_every_option_that_is_advised_works() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let farline = commands(&sandbox, &cluster);
    let write = |name: &str, text: &str| fs::write(sandbox.path(name), text).unwrap();
    let assert_loads = |arguments: &str, key_column: Option<&str>| {
        succeed(&mut farline("table create table --key u64 value:u64"));
        let option = key_column.into_iter().flat_map(|title| ["--key-column", title]);
        succeed(farline(&format!("load table {}", arguments.trim_end())).args(option));
        assert_eq!(succeed(&mut farline("export table -")), "key,value\n40,1\n20,2\n", "{arguments}");
        succeed(&mut farline("table drop table"));
    };
    for (text, options, key_column) in [
        (",key,value\n9,40,1\n4,20,2\n", "", None),
        ("id,key,value\n1,40,1\n0,20,2\n", "--fields value", None),
        (",value\n40,1\n20,2\n", "", Some("")),
        ("\"value\"\n\"40\" 1\n\"20\" 2\n", "", Some("")),
        ("_key,key,value\n40,7,1\n20,8,2\n", "--fields value", Some("_key")),
        ("_key,key,value\n7,40,1\n8,20,2\n", "--fields value", Some("key")),
    ] {
        write("rows.csv", text);
        assert_loads(&format!("rows.csv {options}"), key_column);
    }
    fs::create_dir(sandbox.path("months")).unwrap();
    write("months/feb.csv", ",key,value\n0,40,1\n");
    write("months/jan.csv", "key,value\n20,2\n");
    assert_loads("months", None);

    succeed(&mut farline("table create table --key u64 value:u64"));
    fail(&mut farline("load table rows.csv --fields value"), "--key-column '_key' or --key-column 'key'");
    write("rows.csv", "key,value,other\n1,2,3\n");
    fail(&mut farline("load table rows.csv"), "see --fields and --key-column");
    succeed(&mut farline("load table rows.csv --fields value --key-column value"));
    assert_eq!(succeed(&mut farline("export table -")), "key,value\n2,2\n");
}

#[test]
fn a_backslash_before_a_quote_is_an_escape_only_if_that_makes_a_row() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let (farline, client) = (commands(&sandbox, &cluster), &mut common::connect(&cluster));
    let schema = Schema::new().plain("value", Type::U64);
    let [table, copy] =
        ["table", "copy"].map(|name| KeyedTable::create(client, name, Type::Bytes(16), &schema).unwrap());
    let names = ["a\\\"\nb", "\\\"\n\\\"\n", "c\\\",\nd", "5\""];
    table.insert(client, &names[..3], None).unwrap();
    // The last row is as R writes it.
    fs::write(sandbox.path("all.csv"), succeed(&mut farline("export table -")) + "\"5\\\"\",1\n").unwrap();
    succeed(&mut farline("load copy all.csv"));
    assert_eq!(
        (copy.find(client, &names).unwrap(), copy.count(client).unwrap()),
        ((0..4).map(Some).collect(), 4)
    );
}

#[test]
fn the_widest_table_loads_its_own_export() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let (farline, client) = (commands(&sandbox, &cluster), &mut common::connect(&cluster));
    let schema = Schema::new().plain("value", Type::U64).plain("rest", Type::Bytes(4088));
    let table = KeyedTable::create(client, "table", Type::Bytes(1024), &schema).unwrap();
    table.insert(client, &["ann", "bob"], Some(&Vec::from_iter((0..8192).map(|at| (at / 7) as u8)))).unwrap();
    for format in ["csv", "npy", "parquet"] {
        KeyedTable::create(client, format, Type::Bytes(1024), &schema).unwrap();
        succeed(&mut farline(&format!("export table all.{format}")));
        succeed(&mut farline(&format!("load {format} all.{format}")));
        assert_eq!(
            succeed(&mut farline(&format!("export {format} -"))),
            succeed(&mut farline("export table -"))
        );
    }
}
