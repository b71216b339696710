//! A table doubles under load and through a failover, and nothing is lost.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;

use farline::{Client, Outcome, Schema, Table, Type, Updates};
use farline_transport::Disorder;

use crate::common::{SetOnDrop, cluster, export, map, wait_until};
use crate::rig::{kill, pids, wait_until_whole};
use crate::tally::patient_client;

const RECORDS: u64 = 100_000;

#[derive(Default)]
struct Traffic {
    added: AtomicU64,
    rounds: [AtomicU64; 2],
    is_over: AtomicBool,
}

/// Adds to both lines of random records, by a handle that knows of no growth. Returns their ids.
fn write(mut client: Client, table: &Table, traffic: &Traffic, writer: usize) -> Vec<u64> {
    let (locked, free) = (table.field::<u64>("locked").unwrap(), table.field::<u64>("free").unwrap());
    let mut changed = Vec::new();
    while !traffic.is_over.load(SeqCst) {
        let count = RECORDS + traffic.added.load(SeqCst);
        let ids = Vec::from_iter((0..500).map(|_| fastrand::u64(..count)).chain([count - 1]));
        let results = client.update_each(Updates::new().add(&ids, locked, 1).add(&ids, free, 1)).unwrap();
        results.into_iter().for_each(|result| assert_eq!(result.unwrap(), Outcome::Committed));
        let records = client.read(table, &ids).unwrap();
        assert!((0..ids.len()).all(|at| records.get(at, locked) == records.get(at, free).max(1)));
        changed.extend(ids);
        traffic.rounds[writer].fetch_add(1, SeqCst);
    }
    changed
}

#[test]
fn a_table_doubles_under_load_and_through_a_failover() {
    let cluster = cluster(Disorder::Mild);
    let (mut client, traffic) = (patient_client(&cluster), &Traffic::default());
    let schema = Schema::new().plain("locked", Type::U64).plain("rest", Type::Bytes(80));
    let table = &client.create_table("small", &schema.counter("free", Type::U64), RECORDS).unwrap();
    let changed = thread::scope(|scope| {
        let end = SetOnDrop(&traffic.is_over);
        let writers = [0, 1].map(|writer| {
            let client = patient_client(&cluster);
            scope.spawn(move || write(client, table, traffic, writer))
        });
        let grow = |client: &mut Client, added: u64| {
            assert_eq!(client.grow_table(table, RECORDS + added).unwrap().record_count(), RECORDS + added);
            traffic.added.store(added, SeqCst);
            for (rounds, writer) in traffic.rounds.iter().zip(&writers) {
                let before = rounds.load(SeqCst);
                wait_until("it has used the new records", || {
                    rounds.load(SeqCst) > before + 2 || writer.is_finished()
                });
            }
        };
        grow(&mut client, RECORDS / 4);
        kill(&pids(&map(cluster.name()))[..1]);
        grow(&mut client, RECORDS / 2);
        client.rename_table(table, "large").unwrap();
        grow(&mut client, RECORDS);
        drop(end);
        writers.map(|writer| writer.join().unwrap()).concat()
    });
    // Then it is read from the replicas that were rebuilt meanwhile, too.
    kill(&pids(&wait_until_whole(cluster.name(), 4))[..2]);
    let mut expected = vec![0u64; 2 * RECORDS as usize * 12];
    changed.iter().flat_map(|&id| [12 * id, 12 * id + 11]).for_each(|word| expected[word as usize] += 1);
    assert!(export(&mut client, table).into_iter().eq(expected.into_iter().flat_map(u64::to_le_bytes)));
    assert_eq!(client.open_table("large").unwrap().record_count(), 2 * RECORDS);
}
