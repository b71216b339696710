//! A checkpoint that the first release wrote opens whole in this one. `format-1/make` says how it was made.

use std::fs;
use std::path::Path;

use farline::{Schema, Type};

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
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/checkpoints/format-1");
    let disks = Vec::from_iter((0..5).map(|node| kept.join(format!("data/node-{node}"))));
    let folder = fs::read_dir(&disks[0]).unwrap().next().unwrap().unwrap().file_name();
    let lab = Lab { sandbox: Sandbox::new() };
    lab.up(3);
    let restored = json(lab.farline("restore").arg("--from").args(disks));
    assert_eq!(format!("checkpoint-{}", restored["checkpoint"].as_str().unwrap()), folder.to_str().unwrap());
    assert_eq!(restored["damage"].as_array().unwrap().len(), 0);

    let mut client = lab.client();
    assert_eq!(client.tables().unwrap().len(), tables().len());
    for (name, record_count, schema) in tables() {
        let table = client.open_table(name).unwrap();
        assert_eq!((table.record_count(), table.schema()), (record_count, &schema));
        assert!(export(&mut client, &table) == npy_data(&kept.join(format!("{name}.npy"))), "{name} differs");
    }
    succeed(&mut lab.farline("verify"));
}
