//! Thousands of operations in flight from one thread, and deadlines.

use std::time::{Duration, Instant};

use farline::{Client, Completion, Options, Outcome, Schema, Type, Update};
use farline_admin::Admin;
use farline_transport::Disorder;
use rustix::process::Signal;

use crate::common::{PATIENCE, cluster, complete, connect, signal, stop};

#[test]
fn thousands_of_operations_in_flight_each_complete_once() {
    const PAIRS: u64 = 500;
    const OPERATIONS: u64 = 8000;
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let schema = Schema::new().plain("plain", Type::I64).counter("counter", Type::I64);
    let table = client.create_table("pairs", &schema, 2 * PAIRS).unwrap();
    let [plain, counter] = ["plain", "counter"].map(|name| table.field::<i64>(name).unwrap());
    let pair = |number: u64| [number % PAIRS, PAIRS + number % PAIRS];

    for tag in 0..OPERATIONS {
        let [left, right] = pair(tag / 2);
        if tag % 2 == 0 {
            let mut update = Update::new();
            update.add(left, plain, 1).add(right, counter, -1);
            client.submit_update(tag, update).unwrap();
        } else {
            client.submit_read(tag, [table.record(left), table.record(right)]).unwrap();
        }
    }
    // A blocking call in between takes none of the completions.
    assert_eq!(client.read(&table, &[0]).unwrap().len(), 1);

    let check = |completion| match completion {
        Completion::Update { tag, result } => {
            assert_eq!((tag % 2, result.unwrap()), (0, Outcome::Committed));
            tag
        }
        Completion::Read { tag, result } => {
            let records = result.unwrap();
            assert_eq!((tag % 2, records.get(0, plain) + records.get(1, counter)), (1, 0));
            tag
        }
    };
    let mut tags: Vec<u64> = complete(&mut client, OPERATIONS as usize).into_iter().map(check).collect();
    tags.sort_unstable();
    assert!(tags.into_iter().eq(0..OPERATIONS));
    let records = client.read_set((0..PAIRS).map(|id| table.record(id))).unwrap();
    assert!((0..records.len()).all(|index| records.get(index, plain) == (OPERATIONS / 2 / PAIRS) as i64));
    assert!(client.next_completion().is_none());
}

#[test]
fn every_call_ends_at_its_deadline_and_says_whether_it_may_have_happened() {
    let cluster = cluster(Disorder::Mild);
    let mut patient = connect(&cluster);
    let schema = Schema::new().plain("value", Type::U64);
    let table = patient.create_table("values", &schema, 100).unwrap();
    let value = table.field::<u64>("value").unwrap();
    let increment = |first: u64| {
        let mut update = Update::new();
        update.add(first, value, 1).add(first + 1, value, 1);
        update
    };
    let timeout = Duration::from_millis(300);
    let mut client = connect(&cluster);
    assert_eq!(client.update(increment(6)).unwrap(), Outcome::Committed);
    client.set_timeout(timeout);

    cluster.pids().into_iter().for_each(stop);
    let start = Instant::now();
    assert!(!client.read(&table, &[0, 1]).unwrap_err().may_have_happened());
    assert!(start.elapsed() >= timeout, "it gave up early");
    let blocking = client.update(increment(0)).unwrap_err();
    client.submit_update(7, increment(2)).unwrap();
    let Some(Completion::Update { tag: 7, result: Err(pipelined) }) = complete(&mut client, 1).pop() else {
        panic!("the update did not fail");
    };
    assert!(client.transact(|transaction| transaction.get(0, value)).is_err());
    assert!(client.load(&table, 50, &[0; 8]).is_err());
    assert!(client.export(&table, |_, _| Ok(())).is_err());
    assert!(client.status().is_err());
    assert!(Client::connect_with(cluster.name(), Options { timeout, ..Options::default() }).is_err());
    assert!(start.elapsed() < PATIENCE);
    cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));

    // Once it is served again, whatever it had half done is over.
    client.set_timeout(PATIENCE);
    assert_eq!(client.update(increment(4)).unwrap(), Outcome::Committed);
    let records = patient.read(&table, &[0, 1, 2, 3]).unwrap();
    for (first, error) in [(0, blocking), (2, pipelined)] {
        let found = (records.get(first, value), records.get(first + 1, value));
        assert!(found == (0, 0) || (found == (1, 1) && error.may_have_happened()), "{found:?} after {error}");
    }
}
