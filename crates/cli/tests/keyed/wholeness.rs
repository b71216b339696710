//! Every command and call takes a keyed table as a whole, or refuses it and changes nothing.

use std::fs;

use farline::{Client, Error, Schema, Table, Type};
use farline_admin::Admin;
use farline_admin::local::Plan;
use farline_keyed::KeyedTable;
use farline_transport::Disorder;
use rustix::process::Signal;

use super::calls::assert_invalid;
use super::common::{self, Sandbox, fail, succeed};
use super::{bytes, commands, contents, listing, numbers, part};

/// The head, the records, the keys and the index of the keyed table `name`.
pub fn four(client: &mut Client, name: &str) -> [Table; 4] {
    let (head, tables) = (client.open_table(name).unwrap(), client.tables().unwrap());
    let seed = head.schema().fields().next().unwrap().0.name.rsplit(' ').next().unwrap().to_owned();
    let [records, keys, index] = ["records", "keys", "index"].map(|word| {
        tables.iter().find(|table| table.name().ends_with(&format!("/{word}@{seed}"))).unwrap().clone()
    });
    [head, records, keys, index]
}

/// Takes all that would change only one of its four tables to the keyed table `name`. `checkpoint` has that too.
pub fn assert_indivisible(
    client: &mut Client,
    farline: &dyn Fn(&str) -> std::process::Command,
    name: &str,
    checkpoint: &str,
) {
    let ([head, records, keys, index], before) = (four(client, name), listing(client));
    let owner = format!("keyed table {name:?}");
    for part in [&records, &keys, &index].map(Table::name) {
        for command in [
            format!("table drop {part}"),
            format!("table rename {part} other"),
            format!("table grow {part} --records 9999"),
            format!("table create {part} --records 9999 value:u64 --or-open"),
            format!("load {part} absent.csv"),
            format!("update {part} 0.value=1"),
        ] {
            fail(&mut farline(&command), &owner);
        }
        let list = succeed(&mut farline("table list"));
        assert!(list.lines().any(|line| line.starts_with(part) && line.ends_with(&owner)), "{list}");
    }
    for table in [name, records.name(), keys.name(), index.name()] {
        let restore = format!("restore --force --checkpoint {checkpoint} --table {table}");
        fail(&mut farline(&restore), "only with a whole checkpoint");
        fail(&mut farline(&format!("{restore} --as other")), "only with a whole checkpoint");
    }
    fail(&mut farline(&format!("table grow {name} --records 9999")), "grows by itself");
    fail(&mut farline(&format!("update {name} 0.count+=1")), "is a keyed table");
    assert_invalid(client.grow_table(&head, 9999), "grows by itself");
    for part in [&keys, &index] {
        assert_invalid(client.drop_table(part), &owner);
        assert_invalid(client.rename_table(part, "other"), &owner);
        assert_invalid(client.grow_table(part, 9999), &owner);
        assert_invalid(client.open_or_create(part.name(), part.schema(), 9999), &owner);
        assert_invalid(KeyedTable::open(client, part.name()), "is not a keyed table");
    }
    assert_eq!(listing(client), before);
}

#[test]
fn every_command_and_call_takes_the_whole_table_or_refuses() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let (farline, client) = (commands(&sandbox, &cluster), &mut common::connect(&cluster));
    let table = numbers(client, "fresh");
    table.insert(client, &[7], Some(&bytes(&[8]))).unwrap();
    let first = client.checkpoint(|_| ()).unwrap().name;
    assert_indivisible(client, &farline, "fresh", &first);

    // C knows a keyed table by its records.
    client.rename_table(table.records(), "middle").unwrap();
    client.grow_table(table.records(), 5000).unwrap();
    assert_eq!(four(client, "middle").map(|it| it.record_count()), [1, 5000, 5000, 256]);
    succeed(&mut farline("table rename middle accounts"));
    assert!(listing(client).iter().all(|(name, _)| name.starts_with("accounts")));
    fail(&mut farline("table rename accounts damaged-in-salvage-accounts"), "would pass for");
    let second = client.checkpoint(|_| ()).unwrap().name;
    assert_indivisible(client, &farline, "accounts", &second);

    // These handles are then from before the restore, and reach nothing.
    let earlier = four(client, "accounts");
    succeed(&mut farline(&format!("restore --force --checkpoint {second}")));
    for table in &earlier {
        client.drop_table(table).unwrap();
        assert!(client.rename_table(table, "other").is_err() && client.grow_table(table, 9999).is_err());
    }
    assert_indivisible(client, &farline, "accounts", &second);
    let restored = KeyedTable::open(client, "accounts").unwrap();
    assert_eq!(contents(client, &restored), [(7, 0, 8)]);
    client.drop_table(restored.records()).unwrap();
    assert_eq!(listing(client), []);
}

#[test]
fn a_handle_from_before_a_power_cut_is_refused() {
    let sandbox = Sandbox::new();
    let run = |command: &str| succeed(&mut sandbox.farline(&format!("{command} --cluster lab")));
    let connect = || Client::connect(sandbox.path("lab").to_str().unwrap()).unwrap();
    run("up --nodes 3");
    let (table, earlier) = (numbers(&mut connect(), "table"), four(&mut connect(), "table"));
    run("sync");
    let nodes = sandbox.processes();
    for signal in [Signal::STOP, Signal::KILL] {
        nodes.iter().for_each(|&pid| common::signal(pid, signal));
    }
    sandbox.await_end_of(&nodes);
    run("up --nodes 3");
    let client = &mut connect();
    for table in earlier {
        assert_invalid(farline_keyed::drop_table(client, &table), "started anew");
        assert_invalid(client.rename_table(&table, "other"), "started anew");
        assert_invalid(client.grow_table(&table, 9999), "started anew");
    }
    assert_invalid(table.insert(client, &[1], None), "started anew");
    assert_invalid(table.begin_export(client), "started anew");
    assert_eq!(listing(client).len(), 4);
    run("down --discard-checkpoints");
}

#[test]
fn a_users_table_is_no_part_whatever_its_name() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let (farline, client) = (commands(&sandbox, &cluster), &mut common::connect(&cluster));
    let own = "events/index@1799593509428871";
    client.create_table(own, &Schema::new().plain("value", Type::U64), 5).unwrap();
    numbers(client, "events");
    for table in four(client, "events") {
        client.create_table(&format!("copy-{}", table.name()), table.schema(), 5).unwrap();
    }
    let copy = part(client, "copy-events/records");
    client.drop_table(&copy).unwrap();
    succeed(&mut farline("table drop copy-events"));
    assert_eq!(listing(client).len(), 7);
    succeed(&mut farline("table drop events"));
    let left = listing(client);
    assert!(left.len() == 3 && left[0].0 == own && left[1].0.starts_with("copy-"), "{left:?}");

    let checkpoint = client.checkpoint(|_| ()).unwrap().name;
    succeed(&mut farline(&format!("restore --force --checkpoint {checkpoint} --table {own}")));
    fs::write(sandbox.path("rows.csv"), "value\n1\n2\n3\n4\n5\n").unwrap();
    succeed(&mut farline(&format!("load {own} rows.csv")));
}

/// So no worker has anything to clear up, whenever it wakes, and no error comes after a change.
#[test]
fn nobody_ever_sees_some_of_the_four_tables() {
    let cluster = common::cluster_with(Plan { nodes: 3, memory_bytes: Some(32 << 20), ..Plan::default() });
    let [client, watcher] = &mut [(); 2].map(|()| common::connect(&cluster));
    client.create_table("filler", &Schema::new().plain("value", Type::U64), (30 << 20) / 64).unwrap();
    let wide = Schema::new().plain("profile", Type::Bytes(4000));
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| {
            for _ in 0..100 {
                let refusal = KeyedTable::create(client, "table", Type::U64, &wide).unwrap_err();
                assert!(matches!(refusal, Error::TooLarge(_)), "{refusal}");
                let table = numbers(client, "table").rename(client, "other").unwrap();
                farline_keyed::drop_table(client, table.records()).unwrap();
            }
        });
        while !worker.is_finished() {
            let seen = listing(watcher).split_off(1);
            assert!(seen.is_empty() || seen.len() == 4, "{seen:?}");
            assert!(seen.iter().all(|(name, _)| name.starts_with(&seen[0].0)), "{seen:?}");
        }
    });
}

#[test]
fn an_insertion_that_is_refused_for_room_keeps_no_memory() {
    let cluster = common::cluster_with(Plan { nodes: 3, memory_bytes: Some(64 << 20), ..Plan::default() });
    let client = &mut common::connect(&cluster);
    let table = numbers(client, "table");
    let assert_refused = |client: &mut Client, count: u64| {
        let before = listing(client);
        let refusal = table.insert(client, &Vec::from_iter(0..count), None).unwrap_err();
        assert!(matches!(refusal, Error::TooLarge(_)), "{refusal}");
        assert_eq!(listing(client), before, "after {count} keys");
    };
    // The keys fit, but not the records. Then both fit, but not the index.
    assert_refused(client, 650_000);
    assert_refused(client, 450_000);
    let free = (64 << 20)
        - client.tables().unwrap().iter().map(|it| it.record_count() * it.slot_bytes()).sum::<u64>();
    let filler = client.create_table("filler", table.records().schema(), free / 64 - 2 * 15_500).unwrap();
    assert_refused(client, 16_000);
    client.drop_table(&filler).unwrap();
    table.insert(client, &Vec::from_iter(0..100_000), None).unwrap();
}

#[test]
fn an_export_and_other_tables_use_up_no_room_of_each_other() {
    const RECORDS: u64 = 20_000;
    let cluster = common::cluster_with(Plan { nodes: 3, history_bytes: Some(8 << 20), ..Plan::default() });
    let [client, exporter] = &mut [(); 2].map(|()| common::connect(&cluster));
    let (table, schema) = (numbers(client, "table"), Schema::new().plain("value", Type::U64));
    let [small, large] = [("small", RECORDS), ("large", 50 * RECORDS)]
        .map(|(name, count)| client.create_table(name, &schema, count).unwrap());
    let snapshot = client.snapshot_of(&small).unwrap();
    for round in 1..=30 {
        contents(client, &table);
        client.load(&small, 0, &bytes(&[round; RECORDS as usize])).unwrap();
    }
    let old = client.read_at(snapshot, (0..RECORDS).map(|id| small.record(id))).unwrap();
    assert!((0..old.len()).all(|index| old.words(index) == [0]));

    table.insert(client, &[1], Some(&bytes(&[2]))).unwrap();
    let (export, mut rows) = (table.begin_export(exporter).unwrap(), Vec::new());
    client.load(table.records(), 0, &bytes(&[3])).unwrap();
    table.delete(client, &[1]).unwrap();
    client.load(&large, 0, &bytes(&vec![1; 50 * RECORDS as usize])).unwrap();
    let sink = |_: &[u64], _: &[u8], piece: &[u8]| std::io::Write::write_all(&mut rows, piece);
    export.run(exporter, &table.records().all_fields(), sink).unwrap();
    assert_eq!(rows, bytes(&[2]));
}
