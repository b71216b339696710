//! Bad input gets an error that says what and where. Nothing is changed, and no node falls over.

use std::io::{Read, Write};
use std::net::TcpStream;

use farline::{Bytes, Client, Comparison, Field, Schema, Table, Type, Update};
use farline_admin::Admin;
use farline_admin::local::{LocalCluster, Plan};
use farline_transport::Disorder;

use crate::common::{PATIENCE, assert_serves, cluster_with, connect, export};

const RECORDS: u64 = 100;
const RECORD_BYTES: usize = 24;
const FILL: u8 = 7;

/// A cluster with one table, which bad input must leave as it is.
struct Scene {
    client: Client,
    table: Table,
    label: Field<u64>,
    epoch: u64,
    cluster: LocalCluster,
}

impl Scene {
    fn new() -> Self {
        let cluster = cluster_with(Plan {
            nodes: 3,
            disorder: Disorder::Mild,
            memory_bytes: Some(64 << 20),
            ..Plan::default()
        });
        let mut client = connect(&cluster);
        let schema = Schema::new().plain("label", Type::U64).counter("total", Type::I64);
        let table = client.create_table("vertices", &schema.plain("name", Type::Bytes(8)), RECORDS).unwrap();
        client.load(&table, 0, &[FILL; RECORDS as usize * RECORD_BYTES]).unwrap();
        let (label, epoch) = (table.field("label").unwrap(), client.status().unwrap().epoch);
        Self { client, table, label, epoch, cluster }
    }

    /// An update with a good change, which must not happen if anything bad is added.
    fn update(&self) -> Update {
        let mut update = Update::new();
        update.set(0, self.label, 1);
        update
    }

    fn assert_unharmed(mut self) {
        assert!(export(&mut self.client, &self.table) == [FILL; RECORDS as usize * RECORD_BYTES]);
        assert_eq!(self.client.tables().unwrap().len(), 1);
        let status = self.client.status().unwrap();
        assert_eq!((status.epoch, status.nodes.len(), status.short_shards), (self.epoch, 3, 0));
        assert_serves(self.cluster.name());
    }
}

#[track_caller]
fn assert_rejected<T>(result: farline::Result<T>, words: &[&str]) {
    let Err(error) = result else { panic!("it was accepted") };
    let message = error.to_string();
    assert!(words.iter().all(|word| message.contains(word)), "{message:?} should mention {words:?}");
    assert!(!error.may_have_happened());
}

#[test]
fn an_id_out_of_range() {
    let mut scene = Scene::new();
    let (table, label) = (scene.table.clone(), scene.label);
    for id in [RECORDS, 1 << 32, 1 << 48, u64::MAX] {
        let words = ["vertices", &id.to_string()];
        assert_rejected(scene.client.read(&table, &[0, id]), &words);
        assert_rejected(scene.client.load(&table, id, &[0; RECORD_BYTES]), &words);
        assert_rejected(scene.client.transact(|transaction| transaction.get(id, label)), &words);
        let (mut changing, mut requiring) = (scene.update(), scene.update());
        changing.add(id, label, 1);
        requiring.require(id, label, Comparison::Equal, 0);
        assert_rejected(scene.client.update(changing), &words);
        assert_rejected(scene.client.update(requiring), &words);
    }
    assert_rejected(scene.client.load(&table, RECORDS - 1, &[0; 2 * RECORD_BYTES]), &["vertices", "100"]);
    scene.assert_unharmed();
}

#[test]
fn a_bad_record_at_the_end_of_a_long_load() {
    let mut scene = Scene::new();
    let table = scene.table.clone();
    let ending_with = |last| (0..50_000).map(|index| (index % RECORDS, &[0; RECORD_BYTES][..])).chain([last]);
    let (out_of_range, too_short) = ((RECORDS, &[0; RECORD_BYTES][..]), (42, &[0; RECORD_BYTES - 1][..]));
    assert_rejected(scene.client.load_scattered(&table, ending_with(out_of_range)), &["vertices", "id 100"]);
    assert_rejected(scene.client.load_scattered(&table, ending_with(too_short)), &["vertices", "42", "23"]);
    scene.assert_unharmed();
}

#[test]
fn a_wrong_field_or_type() {
    let mut scene = Scene::new();
    let (table, id) = (scene.table.clone(), 1);
    assert_rejected(table.field::<u64>("colour"), &["vertices", "colour"]);
    assert_rejected(table.field::<i64>("label"), &["vertices", "label"]);
    assert_rejected(table.field::<u32>("label"), &["vertices", "label"]);
    assert_rejected(table.field::<Bytes>("label"), &["vertices", "label"]);
    assert_rejected(table.field::<u64>("name"), &["vertices", "name"]);
    assert_rejected(scene.client.load(&table, 0, &[0; RECORD_BYTES + 1]), &["vertices", "25"]);

    let mut on_a_counter = scene.update();
    on_a_counter.require(id, table.field::<i64>("total").unwrap(), Comparison::Unequal, 0);
    assert_rejected(scene.client.update(on_a_counter), &["total", "counter"]);
    let mut too_long = scene.update();
    too_long.set(id, table.field::<Bytes>("name").unwrap(), &[0; 9]);
    assert_rejected(scene.client.update(too_long), &["name", "9"]);

    let mut too_short = scene.update();
    too_short.set_record(&table, id, &[0; RECORD_BYTES - 1]);
    assert_rejected(scene.client.submit_update(0, too_short), &["vertices", "23"]);
    scene.assert_unharmed();
}

#[test]
fn a_bad_table() {
    let mut scene = Scene::new();
    let client = &mut scene.client;
    let word = Schema::new().plain("value", Type::U64);
    assert_rejected(client.open_table("edges"), &["edges"]);
    assert_rejected(client.create_table("vertices", &word, 1), &["vertices"]);
    assert_rejected(client.create_table("", &word, 1), &["name"]);
    assert_rejected(client.create_table("bare", &Schema::new(), 1), &["0 bytes"]);
    assert_rejected(client.create_table("twice", &word.clone().plain("value", Type::U8), 1), &["value"]);
    assert_rejected(
        client.create_table("wide", &word.clone().plain("more", Type::Bytes(4089)), 1),
        &["4096"],
    );
    scene.assert_unharmed();
}

#[test]
fn a_table_too_large_for_memory() {
    let mut scene = Scene::new();
    let word = Schema::new().plain("value", Type::U64);
    for record_count in [10_000_000, 1 << 40, u64::MAX] {
        assert_rejected(scene.client.create_table("huge", &word, record_count), &["huge"]);
    }
    // Two of these fit only one after the other, so dropping a table must give its memory back.
    for _ in 0..2 {
        let table = scene.client.create_table("large", &word, 600_000).unwrap();
        assert_rejected(scene.client.create_table("second", &word, 600_000), &["second"]);
        scene.client.drop_table(&table).unwrap();
    }
    scene.assert_unharmed();
}

#[test]
fn a_table_that_another_client_has_dropped_and_made_again() {
    let mut scene = Scene::new();
    let (mut other, word) = (connect(&scene.cluster), Schema::new().plain("value", Type::U64));
    let old = scene.client.create_table("passing", &word, 10).unwrap();
    scene.client.read(&old, &[1]).unwrap();
    let same = other.open_table("passing").unwrap();
    other.drop_table(&same).unwrap();
    let new = other.create_table("passing", &word, 10).unwrap();

    let mut update = scene.update();
    update.set(1, old.field::<u64>("value").unwrap(), 1);
    assert_rejected(scene.client.update(update), &["no table", "passing"]);
    assert_rejected(scene.client.read(&old, &[1]), &["no table", "passing"]);
    assert_rejected(scene.client.load(&old, 0, &[1; 8]), &["no table", "passing"]);
    scene.client.drop_table(&old).unwrap();
    assert_eq!(export(&mut other, &new), [0; 80]);
    other.drop_table(&new).unwrap();
    scene.assert_unharmed();
}

#[test]
fn a_wrong_cluster_name() {
    assert_rejected(Client::connect("etcd://no-port/lab"), &["no-port", "host:port"]);
    assert_rejected(Client::connect("/no/such/cluster"), &["/no/such/cluster"]);
}

#[test]
fn garbage_sent_to_the_nodes() {
    let mut scene = Scene::new();
    let noise: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..)).take(4096).collect();
    for node in scene.client.status().unwrap().nodes {
        for garbage in [&noise[..], &[0xff; 4096], &[0; 4096], &b"GET / HTTP/1.1\r\n\r\n".repeat(100)] {
            let mut stream = TcpStream::connect(node.address).unwrap();
            stream.set_read_timeout(Some(PATIENCE)).unwrap();
            let ended = stream.write_all(garbage).and_then(|()| stream.read_to_end(&mut Vec::new()));
            let hung = ended.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock);
            assert!(!hung, "the node did not hang up");
        }
    }
    scene.assert_unharmed();
}
