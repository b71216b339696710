//! The keyed tables that an earlier release wrote open whole in this one. `format-1/make.py` says how they were made.

use std::path::Path;

use farline::{Client, Type};
use farline_keyed::{KeyedTable, Keys, Packed};
use farline_transport::Disorder;

use super::common::{self, Sandbox, succeed};

/// The key that was given this number, as it is stored.
fn key(kind: Type, number: u64) -> Vec<u8> {
    match kind {
        Type::I16 => (number as i16 - 1_000).to_le_bytes().into(),
        Type::U64 => (!number).to_le_bytes().into(),
        _ => [format!("größe {number}")].packed(kind).unwrap().into(),
    }
}

fn assert_whole(client: &mut Client, name: &str, kind: Type, count: u64) {
    let table = KeyedTable::open(client, name).unwrap();
    let keys = |end: u64| Vec::from_iter((0..end).flat_map(|number| key(kind, number)));
    // Every third key was deleted, and then the first was inserted again.
    let id_of =
        |number: u64| if number == 0 { Some(count) } else { (!number.is_multiple_of(3)).then_some(number) };
    let ids = Vec::from_iter((0..count).map(id_of));
    assert_eq!((table.key_type(), table.count(client).unwrap()), (kind, count / 3 * 2 + 1));
    assert_eq!(table.find(client, &Packed(&keys(count))).unwrap(), ids, "{name}");

    let used = Vec::from_iter(0..=count);
    let of_ids = table.keys(client, &used).unwrap();
    assert_eq!(of_ids.keys, [keys(count), keys(1)].concat());
    assert_eq!(of_ids.is_present, Vec::from_iter(used.iter().map(|&id| ids.contains(&Some(id)))));
    let (records, number) = (client.read(table.records(), &used).unwrap(), table.records().field("number"));
    let number = number.unwrap();
    assert!(used.iter().all(|&id| records.get::<u16>(id as usize, number) == id as u16));

    // It goes on growing, and gives out no id that it gave before.
    let inserted = table.insert(client, &Packed(&keys(3 * count)), None).unwrap();
    for (number, (&id, &is_new)) in inserted.ids.iter().zip(&inserted.is_new).enumerate() {
        let old = ids.get(number).copied().flatten();
        assert!(is_new == old.is_none() && old.map_or(id > count, |old| id == old), "{name}: key {number}");
    }
    let found = table.find(client, &Packed(&keys(3 * count))).unwrap();
    assert_eq!(found, Vec::from_iter(inserted.ids.into_iter().map(Some)));
}

#[test]
fn a_checkpoint_with_tables_of_format_1_comes_back_with_every_key() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/keyed/format-1/data");
    let name = "1799583536098-ce682de7ff9c328d-1-116";
    let restore = format!("restore --cluster {} --checkpoint {name} --from", cluster.name());
    succeed(sandbox.farline(&restore).arg(kept));
    let client = &mut common::connect(&cluster);
    assert_whole(client, "i2", Type::I16, 5_400);
    assert_whole(client, "u8", Type::U64, 30);
    for (bytes, count) in [(12, 30), (32, 30), (200, 9), (300, 9)] {
        assert_whole(client, &format!("S{bytes}"), Type::Bytes(bytes), count);
    }
}
