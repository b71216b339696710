//! A transaction that keeps losing gets its turn. Here it loses every run in which a rival can change what it read.

use crate::common::{cluster, connect};
use farline::{Client, Error, Field, Outcome, Result, Schema, Table, Transaction, Type, Update};
use farline_admin::local::LocalCluster;
use farline_protocol::timing::PROMISED_FAILOVER;
use farline_transport::Disorder;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

const RECORDS: u64 = 10_000;

fn create(cluster: &LocalCluster) -> (Table, [Field<u64>; 3]) {
    let schema =
        Schema::new().plain("plain", Type::U64).bounded("bounded", Type::U64).plain("copy", Type::U64);
    let table = connect(cluster).create_table("records", &schema, RECORDS).unwrap();
    let fields = ["plain", "bounded", "copy"].map(|name| table.field(name).unwrap());
    (table, fields)
}

/// Runs `work` beside a rival that keeps adding to `field` of record 0. It is given a way to wait until the rival has
/// surely done that once more, or has been held up for some time.
fn beside_a_rival<T>(
    cluster: &LocalCluster,
    field: Field<u64>,
    work: impl FnOnce(&dyn Fn(Duration)) -> T,
) -> T {
    let (additions, is_over, mut rival) = (AtomicU64::new(0), AtomicBool::new(false), connect(cluster));
    let let_rival_in = |patience| {
        let (before, began) = (additions.load(SeqCst), Instant::now());
        while additions.load(SeqCst) < before + 2 && began.elapsed() < patience {
            thread::sleep(Duration::from_millis(1));
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                let mut update = Update::new();
                update.add(0, field, 1);
                assert_eq!(rival.update(update).unwrap(), Outcome::Committed);
                additions.fetch_add(1, SeqCst);
            }
        });
        let_rival_in(Duration::from_secs(30));
        let result = work(&let_rival_in);
        is_over.store(true, SeqCst);
        result
    })
}

/// It reads the plain field or the bounded counter of so many records.
fn a_slow_transaction_commits(is_bounded: bool, records: u64) {
    let cluster = cluster(Disorder::Harsh);
    let (table, [plain, bounded, copy]) = create(&cluster);
    let (field, mut client) = (if is_bounded { bounded } else { plain }, connect(&cluster));
    let copied = beside_a_rival(&cluster, field, |let_rival_in| {
        client.transact(|transaction| {
            transaction.fetch((0..records).map(|id| table.record(id)))?;
            let sum = (0..records).map(|id| transaction.get(id, field)).sum::<Result<u64>>()?;
            let_rival_in(Duration::from_millis(200));
            transaction.set(0, copy, sum);
            Ok(sum)
        })
    });
    assert_eq!(copied.unwrap(), client.read(&table, &[0]).unwrap().get(0, copy));
}

#[test]
fn a_slow_transaction_commits_beside_a_busy_writer() {
    a_slow_transaction_commits(false, 1);
}

#[test]
fn so_does_one_that_reads_a_bounded_counter() {
    a_slow_transaction_commits(true, 1);
}

#[test]
fn so_does_one_that_reads_ten_thousand_records() {
    a_slow_transaction_commits(false, RECORDS);
}

#[test]
fn one_that_always_outlasts_its_turn_lets_the_others_go_on_and_is_told_why_it_failed() {
    let cluster = cluster(Disorder::Harsh);
    let ((_, [plain, _, copy]), mut client) = (create(&cluster), connect(&cluster));
    client.set_timeout(Duration::from_secs(3));
    let result = beside_a_rival(&cluster, plain, |let_rival_in| {
        client.transact(|transaction| {
            let value = transaction.get(0, plain)?;
            let_rival_in(Duration::from_secs(20));
            transaction.set(0, copy, value);
            Ok(())
        })
    });
    assert!(matches!(&result, Err(Error::TimedOut(why)) if why.contains("kept changing")), "{result:?}");
}

/// A turn ends by itself, so whatever delays the transaction beyond that, such as a failover, has held nobody else up.
#[test]
fn one_that_is_held_up_in_its_turn_soon_gets_another() {
    let cluster = cluster(Disorder::Harsh);
    let ((_, [plain, _, copy]), mut client) = (create(&cluster), connect(&cluster));
    let (mut runs, mut went_on) = (0, None);
    let result = beside_a_rival(&cluster, plain, |let_rival_in| {
        client.transact(|transaction| {
            let value = transaction.get(0, plain)?;
            runs += 1;
            // It loses the first two runs, so the third has a turn.
            let_rival_in(if runs <= 3 { Duration::from_secs(20) } else { Duration::from_millis(200) });
            if runs == 3 {
                thread::sleep(Duration::from_secs(2));
                went_on = Some(Instant::now());
            }
            transaction.set(0, copy, value);
            Ok(())
        })
    });
    result.unwrap();
    let waited = went_on.unwrap().elapsed();
    assert!(waited < PROMISED_FAILOVER, "it needed {waited:?} more, and {runs} runs in all");
}

/// Half of them read the two records in one order, and half in the other.
#[test]
fn a_crowd_on_two_records_loses_nothing_and_needs_few_runs() {
    const CLIENTS: u64 = 32;
    const EACH: u64 = 10;
    let cluster = cluster(Disorder::Harsh);
    let ((table, [plain, ..]), runs) = (create(&cluster), AtomicU64::new(0));
    let add = |transaction: &mut Transaction, ids: [u64; 2]| {
        runs.fetch_add(1, SeqCst);
        ids.into_iter()
            .try_for_each(|id| transaction.get(id, plain).map(|old| transaction.set(id, plain, old + 1)))
    };
    let clients: Vec<Client> = (0..CLIENTS).map(|_| connect(&cluster)).collect();
    thread::scope(|scope| {
        for (number, mut client) in (0..).zip(clients) {
            let ids = [number % 2, 1 - number % 2];
            scope.spawn(move || (0..EACH).for_each(|_| client.transact(|it| add(it, ids)).unwrap()));
        }
    });
    let records = connect(&cluster).read(&table, &[0, 1]).unwrap();
    assert_eq!([0, 1].map(|index| records.get(index, plain)), [CLIENTS * EACH; 2]);
    assert!(runs.load(SeqCst) <= 4 * CLIENTS * EACH, "{runs:?} runs");
}
