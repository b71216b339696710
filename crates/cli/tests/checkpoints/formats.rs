//! What earlier releases wrote opens whole in this one. `format-1/make` and `format-2/make` say how it was made.

use std::fs;
use std::path::Path;

use farline::{Schema, Type};
use farline_protocol::map::Configuration;
use farline_protocol::model::stop::Bequest;

use crate::common::{Sandbox, export, json, succeed};
use crate::lab::Lab;

fn tables() -> [(&'static str, u64, Schema); 4] {
    let one = Schema::new().plain("a", Type::U8).plain("b", Type::U16).counter("c", Type::U32);
    let one =
        one.plain("d", Type::I8).plain("e", Type::I16).plain("f", Type::F32).plain("größe", Type::Bytes(3));
    let two = Schema::new().plain("a", Type::U64).plain("b", Type::I32).counter("c", Type::I64);
    let two = two.counter("d", Type::F64).plain("e", Type::Bytes(60)).plain("f", Type::U8);
    let many = Schema::new().counter("a", Type::I16).plain("b", Type::Bytes(1000)).plain("c", Type::F64);
    let zeros = Schema::new().plain("a", Type::U8);
    [("one-line", 70, one), ("two-lines", 67, two), ("many-lines", 3, many), ("zeros", 200, zeros)]
}

/// What follows the line that ends a .npy file's header.
fn npy_data(path: &Path) -> Vec<u8> {
    let mut bytes = fs::read(path).unwrap();
    bytes.split_off(12 + bytes[12..].iter().position(|&byte| byte == b'\n').unwrap() + 1)
}

#[test]
fn a_checkpoint_of_the_first_release_restores_byte_for_byte() {
    assert_restores("format-1", tables().into());
}

#[test]
fn so_does_one_of_the_second() {
    let bounded = Schema::new().bounded("a", Type::I64).plain("b", Type::U8);
    assert_restores("format-2", tables().into_iter().chain([("bounded", 40, bounded)]).collect());
}

#[test]
fn what_a_stop_of_the_second_release_has_left_in_the_store_names_its_checkpoint() {
    let stored = Configuration::from_stored(include_bytes!("format-2/stopped.json")).unwrap();
    let name = "1799485738931-c672150b0370a469-1-625";
    assert_eq!(
        stored.stopped,
        Some(Bequest {
            checkpoint: Some(name.into()),
            nodes: 5,
            shards: None,
            is_in_log: false,
            cluster: None
        })
    );
    assert!(stored.is_for_restore);
}

#[test]
fn so_it_does_once_a_node_of_that_release_has_started_and_founded_nothing() {
    let mut stored: serde_json::Value =
        serde_json::from_slice(include_bytes!("format-2/stopped.json")).unwrap();
    let read = |stored: &serde_json::Value| Configuration::from_stored(stored.to_string().as_bytes()).ok();
    let vacant = read(&stored);
    stored.as_object_mut().unwrap().remove("vacancy").unwrap();
    assert!(vacant.is_some() && read(&stored) == vacant);
    stored["configuration"]["opened"] = serde_json::json!({});
    assert_eq!(read(&stored), None);
}

fn assert_restores(sample: &str, tables: Vec<(&str, u64, Schema)>) {
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/checkpoints").join(sample);
    let disks = Vec::from_iter((0..5).map(|node| kept.join(format!("data/node-{node}"))));
    let folder = fs::read_dir(&disks[0]).unwrap().map(|entry| entry.unwrap().file_name()).max().unwrap();
    let lab = Lab { sandbox: Sandbox::new() };
    lab.up(3);
    let restore = format!("restore --checkpoint {}", crate::common::last_checkpoint(&kept));
    let restored = json(lab.farline(&restore).arg("--from").args(disks));
    assert_eq!(format!("checkpoint-{}", restored["checkpoint"].as_str().unwrap()), folder.to_str().unwrap());
    assert_eq!(restored["damage"].as_array().unwrap().len(), 0);

    let mut client = lab.client();
    assert_eq!(client.tables().unwrap().len(), tables.len());
    for (name, record_count, schema) in tables {
        let table = client.open_table(name).unwrap();
        assert_eq!((table.record_count(), table.schema()), (record_count, &schema));
        assert!(export(&mut client, &table) == npy_data(&kept.join(format!("{name}.npy"))), "{name} differs");
    }
    succeed(&mut lab.farline("verify"));
}
