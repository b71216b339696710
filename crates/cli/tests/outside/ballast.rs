//! The bulk of the load: transfers in a large table, which also gives rebuilding something to copy.
//! They are not written down one by one. At the end every record must be exactly what they add up to.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use farline::{Client, Completion, Outcome, Schema, Table, Type, Update};
use fastrand::Rng;

const RECORDS: u64 = 100_000;
const WINDOW: usize = 256;
const WORDS: usize = 12;

/// Records of 96 bytes: a plain balance, and in the other cache line a count of transfers.
pub fn create_table(client: &mut Client) -> Table {
    let schema = (1..WORDS - 1).fold(Schema::new().plain("balance", Type::I64), |schema, word| {
        schema.plain(format!("unused{word}"), Type::I64)
    });
    client.create_table("ballast", &schema.counter("count", Type::I64), RECORDS).unwrap()
}

/// Returns how many transfers were acknowledged.
pub fn run(mut client: Client, table: &Table, mut random: Rng, over: &AtomicBool) -> u64 {
    let (balance, count) = (table.field::<i64>("balance").unwrap(), table.field::<i64>("count").unwrap());
    let mut expected = vec![[0i64; WORDS]; RECORDS as usize];
    let mut pending = HashMap::new();
    let mut sent = 0;
    while !(over.load(Ordering::Relaxed) && pending.is_empty()) {
        while pending.len() < WINDOW && !over.load(Ordering::Relaxed) {
            let amount = random.i64(1..1000);
            let legs = [(random.u64(..RECORDS), -amount), (random.u64(..RECORDS), amount)];
            let mut update = Update::new();
            for (record, change) in legs {
                update.add(record, balance, change).add(record, count, 1);
            }
            sent += 1;
            client.submit_update(sent, update).unwrap();
            pending.insert(sent, legs);
        }
        client.poll(Duration::from_millis(5));
        while let Some(Completion::Update { tag, result }) = client.next_completion() {
            assert_eq!(result.unwrap(), Outcome::Committed);
            for (record, change) in pending.remove(&tag).unwrap() {
                expected[record as usize][0] += change;
                expected[record as usize][WORDS - 1] += 1;
            }
        }
        thread::sleep(Duration::from_millis(1));
    }
    let found = client.read(table, &Vec::from_iter(0..RECORDS)).unwrap();
    for (record, words) in expected.iter().enumerate() {
        assert_eq!(found.words(record), words.map(|word| word as u64), "ballast record {record}");
    }
    sent
}
