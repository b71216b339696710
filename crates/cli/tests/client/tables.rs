//! Creating, opening, listing, dropping, loading and exporting tables.

use std::cell::RefCell;
use std::thread;

use farline::{Client, Error, Outcome, Schema, Table, Type, Update};
use farline_transport::Disorder;

use crate::common::{cluster, connect, export};

fn names(client: &mut Client) -> Vec<String> {
    let mut names: Vec<_> = client.tables().unwrap().iter().map(|table| table.name().to_owned()).collect();
    names.sort();
    names
}

fn random_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::fill(&mut bytes);
    bytes
}

#[test]
fn tables_are_created_opened_listed_and_dropped_for_every_client() {
    let cluster = cluster(Disorder::Mild);
    let (mut maker, mut other) = (connect(&cluster), connect(&cluster));
    assert!(names(&mut other).is_empty());
    let schema = Schema::new().plain("label", Type::U32).counter("total", Type::I64);
    maker.create_table("vertices", &schema, 1000).unwrap();
    maker.create_table("communities", &schema, 1).unwrap();
    assert_eq!(names(&mut other), ["communities", "vertices"]);

    let vertices = other.open_table("vertices").unwrap();
    assert_eq!((vertices.record_count(), vertices.record_bytes()), (1000, 16));
    let mut update = Update::new();
    update.set(999, vertices.field::<u32>("label").unwrap(), 7);
    assert_eq!(other.update(update).unwrap(), Outcome::Committed);

    other.drop_table(&vertices).unwrap();
    assert_eq!(names(&mut maker), ["communities"]);
    let again = maker.create_table("vertices", &schema, 1000).unwrap();
    assert!(export(&mut maker, &again) == [0; 16_000], "a new table starts as zeros");
}

#[test]
fn of_clients_that_race_to_create_a_table_one_wins() {
    let cluster = cluster(Disorder::Mild);
    let create = |record_count: u64| {
        connect(&cluster).create_table("raced", &Schema::new().plain("value", Type::U64), record_count).ok()
    };
    let made: Vec<Table> = thread::scope(|scope| {
        let racers = [1, 2, 3, 4].map(|record_count| scope.spawn(move || create(record_count)));
        racers.into_iter().filter_map(|racer| racer.join().unwrap()).collect()
    });
    assert_eq!(made.len(), 1);
    assert_eq!(connect(&cluster).open_table("raced").unwrap().record_count(), made[0].record_count());
}

#[test]
fn what_is_loaded_is_read_and_exported_at_every_record_size() {
    let cluster = cluster(Disorder::Harsh);
    let mut client = connect(&cluster);
    for size in [8, 40, 48, 56, 96, 104, 152, 1000, 4096] {
        let table =
            client.create_table("blobs", &Schema::new().plain("all", Type::Bytes(size)), 301).unwrap();
        let size = size as usize;
        let bytes = random_bytes(301 * size);
        client.load(&table, 0, &bytes).unwrap();
        assert!(export(&mut client, &table) == bytes, "{size} bytes");

        let ids = [300, 0, 17, 300];
        let records = client.read(&table, &ids).unwrap();
        assert_eq!(records.len(), ids.len());
        for (index, id) in ids.into_iter().enumerate() {
            assert_eq!(records.bytes(index), &bytes[id as usize * size..][..size]);
        }
        client.drop_table(&table).unwrap();
    }
}

#[test]
fn several_clients_load_disjoint_ranges_at_once() {
    const PART_RECORDS: usize = 25_001;
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let schema = Schema::new().plain("all", Type::Bytes(96));
    let table = client.create_table("parts", &schema, 4 * PART_RECORDS as u64).unwrap();
    let bytes = random_bytes(4 * PART_RECORDS * 96);
    thread::scope(|scope| {
        for (part, bytes) in bytes.chunks(PART_RECORDS * 96).enumerate() {
            let mut loader = connect(&cluster);
            scope.spawn(move || {
                let table = loader.open_table("parts").unwrap();
                loader.load(&table, (part * PART_RECORDS) as u64, bytes).unwrap();
            });
        }
    });
    assert!(export(&mut client, &table) == bytes);
}

#[test]
fn a_load_whose_table_is_dropped_midway_says_that_a_part_happened() {
    let cluster = cluster(Disorder::Mild);
    let (mut client, watcher) = (connect(&cluster), RefCell::new(connect(&cluster)));
    let table = client.create_table("values", &Schema::new().plain("value", Type::U64), 100_000).unwrap();
    let drop_if_begun = |&id: &u64| {
        let mut watcher = watcher.borrow_mut();
        if id == 50_000 && watcher.read(&table, &[0]).unwrap().bytes(0) == [1; 8] {
            watcher.drop_table(&table).unwrap();
        }
    };
    let records = (0..100_000).inspect(drop_if_begun).map(|id| (id, &[1; 8][..]));
    let error = client.load_scattered(&table, records).unwrap_err();
    assert!(matches!(&error, Error::Partial(reason) if reason.contains("no table")), "{error:?}");
    assert!(error.may_have_happened());
}

#[test]
fn an_export_stops_at_its_sinks_error() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("values", &Schema::new().plain("value", Type::U64), 10).unwrap();
    let error = client.export(&table, |_, _| Err(std::io::Error::other("the disk is full"))).unwrap_err();
    assert!(error.to_string().contains("the disk is full"), "{error}");
    assert_eq!(export(&mut client, &table), [0; 80]);
}

/// The second table is news to the client, which learns only with it that the first has gone.
#[test]
fn an_update_or_a_read_that_names_a_dropped_table_and_then_a_new_one_fails_as_a_whole() {
    let cluster = cluster(Disorder::Mild);
    let (mut maker, schema) = (connect(&cluster), Schema::new().counter("total", Type::U64));
    let [side, old] = ["side", "old"].map(|name| maker.create_table(name, &schema, 1).unwrap());
    let (mut writer, mut reader) = (connect(&cluster), connect(&cluster));
    maker.drop_table(&old).unwrap();
    let new = maker.create_table("new", &schema, 1).unwrap();
    let add_to = |tables: &[&Table]| {
        let mut update = Update::new();
        tables.iter().for_each(|table| _ = update.add(0, table.field::<u64>("total").unwrap(), 1));
        update
    };
    // This has it join while it looks for the new table.
    writer.submit_update(0, add_to(&[&side])).unwrap();
    let result = writer.update(add_to(&[&old, &new]));
    assert!(matches!(result, Err(Error::NoSuchTable(_))), "{result:?}");
    assert_eq!(export(&mut maker, &new), [0; 8]);
    let result = reader.read_set([old.record(0), new.record(0)]);
    assert!(matches!(result, Err(Error::NoSuchTable(_))), "{result:?}");
}
