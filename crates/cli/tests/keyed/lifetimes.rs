//! Creating and dropping, also when that is cut short, and the stored format.

use std::thread;

use farline::{Client, Error, Schema, Table, Type, Update};
use farline_admin::Admin;
use farline_keyed::{KeyedTable, drop_table};
use farline_transport::Disorder;

use super::calls::assert_invalid;
use super::common::{self, Sandbox};
use super::{bytes, contents, numbers, part};

/// The tables of format 1, in the order of their creation. This is spelt out, so that no change to the code can move it.
fn format_1() -> [(&'static str, Schema, u64); 4] {
    let head = Schema::new().plain("keyed table of format 1 with seed 0123456789abcdef", Type::U8);
    let head = head.plain("ready", Type::U8).bounded("next_id", Type::U64).counter("count", Type::U64);
    let keys = Schema::new().plain("key", Type::U64).plain("used", Type::U8).plain("present", Type::U8);
    let heading = Schema::new().plain("heading", Type::U64);
    let index = (0..29).fold(heading, |schema, place| schema.plain(format!("entry{place}"), Type::U64));
    [
        ("old", head, 1),
        ("old/records@0123456789abcdef", Schema::new().plain("value", Type::U64), 1024),
        ("old/keys@0123456789abcdef", keys, 1024),
        ("old/index@0123456789abcdef", index, 512),
    ]
}

fn create(client: &mut Client, tables: &[(&str, Schema, u64)]) -> Vec<Table> {
    tables.iter().map(|(name, schema, count)| client.create_table(name, schema, *count).unwrap()).collect()
}

#[test]
fn a_table_of_format_1_opens_whole() {
    // XXH3 of each key with that seed, as the reference library in C gives it.
    const HASHES: [(u64, u64); 2] = [(1, 0x62da9b4ecf9e94bc), (2, 0x4ca789b40718853b)];
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let [head, records, keys, index] = create(client, &format_1()).try_into().unwrap();
    let mut update = Update::new();
    update.set_record(&head, 0, &bytes(&[1 << 8, 2, 2]));
    for (id, (key, hash)) in (0..).zip(HASHES) {
        update.set_record(&records, id, &bytes(&[key + 10])).set_record(&keys, id, &bytes(&[key, 0x101]));
        // The first key's bucket is as it was at the start, and the second key is in the new half of one that has split.
        let bucket = hash % [256, 512][id as usize];
        update.set(bucket, index.field::<u64>("entry28").unwrap(), hash >> 40 << 40 | (id + 1));
    }
    for bucket in [HASHES[1].1 % 256, HASHES[1].1 % 256 + 256] {
        update.set(bucket, index.field::<u64>("heading").unwrap(), 1 << 8 | 9);
    }
    assert_eq!(client.update(update).unwrap(), farline::Outcome::Committed);

    let (table, [first, second]) = (KeyedTable::open(client, "old").unwrap(), HASHES.map(|(key, _)| key));
    assert_eq!(table.insert(client, &[second, 99, first], None).unwrap().ids, [1, 2, 0]);
    assert_eq!(contents(client, &table), [(first, 0, first + 10), (second, 1, second + 10), (99, 2, 0)]);

    client.create_table("newer", &Schema::new().plain("keyed table of format 2", Type::U8), 1).unwrap();
    assert_invalid(KeyedTable::open(client, "newer"), "is of format 2, and this release reads 1");
}

/// To acc21263, a head that is not ready is no table.
#[test]
fn a_head_is_ready_before_anybody_can_insert_a_key() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    numbers(client, "table");
    let head = client.open_table("table").unwrap();
    let ready = head.field::<u8>("ready").unwrap();
    assert_eq!(client.read(&head, &[0]).unwrap().get(0, ready), 1);
    // So a creator leaves it that has died after its first step.
    assert_eq!(client.update(Update::new().set(0, ready, 0).clone()).unwrap(), farline::Outcome::Committed);
    KeyedTable::open(client, "table").unwrap();
    assert_eq!(client.read(&head, &[0]).unwrap().get(0, ready), 1);
}

#[test]
fn a_creation_or_a_drop_that_was_cut_short_leaves_nothing_in_the_way() {
    let cluster = common::cluster(Disorder::Mild);
    let (client, tables) = (&mut common::connect(&cluster), format_1());
    let cut_short = (1..=4).map(|made| &tables[..made]).chain((1..4).map(|dropped| &tables[dropped..]));
    for left in cut_short {
        let made = create(client, left);
        assert!(matches!(KeyedTable::open(client, "old"), Err(Error::NoSuchTable(_))));
        let table = KeyedTable::create(client, "old", Type::U64, &tables[1].1).unwrap();
        assert_eq!(table.insert(client, &[5], None).unwrap().ids, [0]);
        // Without a head, nothing shows that a table is not a user's.
        let headless = if left[0].0 == "old" { &[][..] } else { &made };
        assert_eq!(client.tables().unwrap().len(), 4 + headless.len());
        drop_table(client, table.records()).unwrap();
        headless.iter().for_each(|table| client.drop_table(table).unwrap());
        assert!(client.tables().unwrap().is_empty());
    }
}

#[test]
fn of_many_that_create_a_table_at_once_one_succeeds_and_all_can_open_it() {
    let cluster = common::cluster(Disorder::Mild);
    let work = |key: u64| {
        let client = &mut common::connect(&cluster);
        let created = KeyedTable::create(client, "table", Type::U64, &format_1()[1].1);
        assert!(matches!(created, Ok(_) | Err(Error::TableExists(_))), "{created:?}");
        KeyedTable::open(client, "table").unwrap().insert(client, &[key, 100], None).unwrap();
        usize::from(created.is_ok())
    };
    let created: usize = thread::scope(|scope| {
        let workers = Vec::from_iter((0..8).map(|key| scope.spawn(move || work(key))));
        workers.into_iter().map(|worker| worker.join().unwrap()).sum()
    });
    let client = &mut common::connect(&cluster);
    let table = numbers(client, "table");
    assert_eq!((created, contents(client, &table).len(), client.tables().unwrap().len()), (1, 9, 4));
}

#[test]
fn a_handle_follows_a_renamed_table_and_never_reaches_a_successor() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let first = numbers(client, "table");
    first.rename(client, "renamed").unwrap();
    let second = numbers(client, "table");
    first.insert(client, &[1], None).unwrap();
    assert_eq!(numbers(client, "renamed").find(client, &[1]).unwrap(), [Some(0)]);
    drop_table(client, first.records()).unwrap();
    assert!(matches!(first.insert(client, &[2], None), Err(Error::NoSuchTable(_))));
    assert_eq!((contents(client, &second), client.tables().unwrap().len()), (vec![], 4));

    let index = part(client, "table/index");
    assert_invalid(KeyedTable::open(client, index.name()), "is not a keyed table");
    assert_invalid(client.drop_table(&index), "is a part of keyed table");
}

/// An earlier release let a part be dropped alone, and a restore bring a head back as zeros.
#[test]
fn a_table_of_format_1_that_lacks_something_is_neither_opened_nor_replaced() {
    let cluster = common::cluster(Disorder::Mild);
    let (client, tables) = (&mut common::connect(&cluster), format_1());
    for (count, ready, reason) in [(3, 1, "has lost its part \"old/index@"), (4, 0, "export --surviving")] {
        let (made, mut update) = (create(client, &tables[..count]), Update::new());
        update.set_record(&made[0], 0, &bytes(&[ready << 8, 0, 0])).set_record(
            &made[2],
            5,
            &bytes(&[9, 0x101]),
        );
        assert_eq!(client.update(update).unwrap(), farline::Outcome::Committed);
        assert_invalid(KeyedTable::open(client, "old"), reason);
        assert_invalid(KeyedTable::open_or_create(client, "old", Type::U64, &tables[1].1), reason);
        assert_eq!(client.tables().unwrap().len(), count);
        client.drop_table(&made[0]).unwrap();
        assert!(client.tables().unwrap().is_empty());
    }
}

#[test]
fn a_checkpoint_that_is_taken_during_insertions_comes_back_whole() {
    let sandbox = Sandbox::new();
    let cluster = common::cluster(Disorder::Mild);
    let [client, writer] = &mut [(); 2].map(|()| common::connect(&cluster));
    let (old, keys) = (numbers(client, "table"), Vec::from_iter(0..60_000_u64));
    let mut insert = |keys: &[u64]| drop(old.insert(writer, keys, Some(&bytes(keys))).unwrap());
    insert(&keys[..10_000]);
    let checkpoint = thread::scope(|scope| {
        scope.spawn(|| keys[10_000..].chunks(500).for_each(insert));
        client.checkpoint(|_| ()).unwrap()
    });
    let restore = format!("restore --force --cluster {} --checkpoint {}", cluster.name(), checkpoint.name);
    for alone in ["table", "table --as copy", old.records().name()] {
        common::fail(
            &mut sandbox.farline(&format!("{restore} --table {alone}")),
            "only with a whole checkpoint",
        );
    }
    common::succeed(&mut sandbox.farline(&restore));

    let client = &mut common::connect(&cluster);
    assert!(matches!(old.find(client, &[1]), Err(Error::NoSuchTable(_))));
    drop_table(client, old.records()).unwrap();
    let table = KeyedTable::open(client, "table").unwrap();
    let restored = contents(client, &table);
    let inserted = table.insert(client, &keys, Some(&bytes(&keys))).unwrap();
    assert!(restored.len() >= 10_000);
    assert!(restored.iter().all(|&(key, id, value)| key == value && inserted.ids[key as usize] == id));
    assert_eq!(inserted.is_new.iter().filter(|&&is_new| is_new).count(), keys.len() - restored.len());
}
