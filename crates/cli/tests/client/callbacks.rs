//! Loads, exports and transactions, when what the caller gives them is awkward.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, Completion, Options, Outcome, Schema, Type, Update};
use farline_transport::Disorder;

use crate::common::{PATIENCE, cluster, complete, connect, pausing_with_locks};
use crate::own_process::{has_run_alone, stop_for};

#[test]
fn the_last_of_a_repeated_id_wins_though_an_earlier_one_waits_for_a_lock() {
    // As many as one update of a load carries.
    const STEP: u64 = 2048;
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("t", &Schema::new().plain("x", Type::U64), 4 * STEP).unwrap();
    let x = table.field::<u64>("x").unwrap();
    let (options, has_locked, wake) = pausing_with_locks();
    let mut holder = Client::connect_with(cluster.name(), options).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut update = Update::new();
            update.set(1, x, 9);
            holder.update(update).unwrap()
        });
        has_locked.recv().unwrap();
        let (earlier, later) = (1u64.to_le_bytes(), 2u64.to_le_bytes());
        let records = (0..3 * STEP).map(|id| (id, &earlier[..])).chain([(0, &later[..])]);
        let loaded = client.load_scattered(&table, records);
        drop(wake);
        loaded.unwrap();
    });
    assert_eq!(client.read(&table, &[0]).unwrap().get(0, x), 2);
}

#[test]
fn a_sink_that_panics_leaves_no_completion_behind() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("t", &Schema::new().plain("x", Type::Bytes(4096)), 2048).unwrap();
    // By the second piece, a read has been started that nothing has waited for.
    let sink = |first_id, _: &[u8]| if first_id == 0 { Ok(()) } else { panic!("on purpose") };
    assert!(catch_unwind(AssertUnwindSafe(|| client.export(&table, sink))).is_err());
    client.submit_read(7, [table.record(0)]).unwrap();
    assert!(matches!(complete(&mut client, 1)[..], [Completion::Read { tag: 7, .. }]));
    assert_eq!(client.in_flight(), 0);
}

#[test]
fn a_transaction_reads_in_time_that_grows_only_with_what_it_reads() {
    const RECORDS: u64 = 500_000;
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("t", &Schema::new().plain("x", Type::U64), RECORDS).unwrap();
    let x = table.field::<u64>("x").unwrap();
    let ended = client.transact(|transaction| {
        transaction.fetch((0..RECORDS).map(|id| table.record(id)))?;
        let started = Instant::now();
        for id in 1..RECORDS {
            transaction.add(0, x, 1);
            assert_eq!((transaction.get(id, x)?, transaction.get(0, x)?), (0, id));
            assert!(started.elapsed() < Duration::from_secs(30), "only {id} records have been read");
        }
        Err::<(), _>(farline::Error::Failed("that is enough".into()))
    });
    assert!(matches!(ended, Err(farline::Error::Failed(_))), "{ended:?}");
}

#[test]
fn a_load_that_has_given_up_overwrites_no_later_update() {
    // The load ends at its deadline, or is interrupted in a client that is never polled again.
    [false, true].into_iter().for_each(update_after_a_load_has_given_up);
}

fn update_after_a_load_has_given_up(is_interrupted: bool) {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("t", &Schema::new().plain("x", Type::U64), 1000).unwrap();
    let x = table.field::<u64>("x").unwrap();
    let set = |id, value| Update::new().set(id, x, value).clone();
    let (options, has_locked, wake) = pausing_with_locks();
    let mut holder = Client::connect_with(cluster.name(), options).unwrap();
    assert_eq!(client.update(set(500, 0)).unwrap(), Outcome::Committed);
    thread::scope(|scope| {
        scope.spawn(|| holder.update(set(0, 9)).unwrap());
        has_locked.recv().unwrap();
        let end = Arc::new(OnceLock::new());
        let seen = Arc::clone(&end);
        let is_late = move || seen.get().is_some_and(|&end| Instant::now() > end);
        let options = Options { is_interrupted: Some(Box::new(is_late)), ..Options::default() };
        let mut other = is_interrupted.then(|| Client::connect_with(cluster.name(), options).unwrap());
        end.set(Instant::now() + Duration::from_millis(200)).unwrap();
        client.set_timeout(Duration::from_millis(200));
        let loader = other.as_mut().unwrap_or(&mut client);
        let _perhaps_partial = loader.load(&table, 0, &1u64.to_le_bytes().repeat(1000));
        client.set_timeout(PATIENCE);
        assert_eq!(client.update(set(500, 99)).unwrap(), Outcome::Committed);
        drop(wake);
    });
    // This waits for the lock behind whatever is left of the load.
    assert_eq!(client.update(set(0, 0)).unwrap(), Outcome::Committed);
    assert_eq!(client.read(&table, &[500]).unwrap().get(0, x), 99);
}

#[test]
fn a_stop_while_a_load_checks_its_records_ends_it() {
    if has_run_alone() {
        return;
    }
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("t", &Schema::new().plain("x", Type::U64), 10).unwrap();
    // They are gone through to check their sizes, and then for their order.
    for stopping_pass in [1, 2] {
        let passes = Cell::new(0);
        let stop = |&id: &u64| {
            passes.update(|passes| passes + u32::from(id == 0));
            if id == 0 && passes.get() == stopping_pass {
                stop_for(Duration::from_millis(2500));
            }
        };
        let loaded = client.load_scattered(&table, (0..10).inspect(stop).map(|id| (id, &[1; 8][..])));
        assert!(matches!(loaded, Err(farline::Error::Paused)), "{loaded:?} in pass {stopping_pass}");
        assert_eq!(client.read(&table, &[0]).unwrap().bytes(0), [0; 8]);
    }
}
