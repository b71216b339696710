//! Even a brief stop starts the 2 s of the updates in hand. Work does not, and a long task outlives such a stop.

use std::thread::{self, sleep};
use std::time::Duration;

use farline::{Client, Completion, Error, Field, Options, Outcome, Schema, Table, Type, Update, Updates};
use farline_admin::local::LocalCluster;
use farline_transport::Disorder;
use rustix::process::Signal;

use crate::common::{PATIENCE, cluster, complete, connect, signal, stop};
use crate::own_process::{has_run_alone, stop_for};

const BRIEF: Duration = Duration::from_millis(110);
const RECORDS: u64 = 30_000;

fn start() -> (LocalCluster, Client, Table, Field<u64>) {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    client.set_timeout(PATIENCE);
    let table = client.create_table("t", &Schema::new().plain("x", Type::U64), RECORDS).unwrap();
    let x = table.field("x").unwrap();
    (cluster, client, table, x)
}

/// Makes a `call` while the nodes stand still. This process is stopped briefly, and they wake over 2 s after that.
fn held_up_after_a_brief_stop<T: Send>(cluster: &LocalCluster, call: impl FnOnce() -> T + Send) -> T {
    cluster.pids().into_iter().for_each(stop);
    thread::scope(|scope| {
        let caller = scope.spawn(call);
        sleep(Duration::from_secs(1));
        stop_for(BRIEF);
        sleep(Duration::from_millis(2200));
        cluster.pids().into_iter().for_each(|pid| signal(pid, Signal::CONT));
        caller.join().unwrap()
    })
}

#[test]
fn an_update_or_a_transaction_that_is_held_up_after_a_brief_stop_never_happens() {
    if has_run_alone() {
        return;
    }
    let (cluster, mut client, table, x) = start();
    let ending = held_up_after_a_brief_stop(&cluster, || client.update(Update::new().set(0, x, 1).clone()));
    assert!(matches!(ending, Err(Error::Paused)), "{ending:?}");
    let ending = held_up_after_a_brief_stop(&cluster, || {
        client.transact(|transaction| transaction.get(0, x).map(|old| transaction.set(0, x, old + 1)))
    });
    assert!(matches!(ending, Err(Error::Paused)), "{ending:?}");
    assert_eq!(client.read(&table, &[0]).unwrap().get(0, x), 0);
}

#[test]
fn nor_does_a_keyed_update_in_pieces_begin() {
    if has_run_alone() {
        return;
    }
    let (cluster, mut client, table, x) = start();
    let mut group = farline_group::Group::new(&mut client, "g", "", &farline_group::Plan::new(1)).unwrap();
    let view = group.join(&mut client).unwrap().unwrap();
    let mut large = Update::new();
    (0..140_000).for_each(|row| _ = large.set(row % RECORDS, x, 1));
    let ending =
        held_up_after_a_brief_stop(&cluster, || group.apply(&mut view.enter(&mut client), "key", &large));
    assert!(matches!(ending, Err(Error::Paused)), "{ending:?}");
    assert_eq!(connect(&cluster).read(&table, &[0]).unwrap().get(0, x), 0);
}

#[test]
fn a_load_sends_such_updates_again() {
    if has_run_alone() {
        return;
    }
    let (cluster, mut client, table, x) = start();
    // Each id comes twice, and its second row must be kept.
    let rows = Vec::from_iter((0..60_000).map(|row: u64| (row % 30_000, row.to_le_bytes())));
    // The nodes run for the read with which a load begins, so that it is its updates that are held up.
    let mut nodes = cluster.pids();
    let on_commit_step = Some(Box::new(move |_| nodes.drain(..).for_each(stop)) as _);
    let options = Options { timeout: PATIENCE, on_commit_step, ..Options::default() };
    let (mut loader, nodes) = (Client::connect_with(cluster.name(), options).unwrap(), cluster.pids());
    let load = || {
        nodes.iter().for_each(|&pid| signal(pid, Signal::CONT));
        loader.load_scattered(&table, rows.iter().map(|(id, row)| (*id, &row[..])))
    };
    held_up_after_a_brief_stop(&cluster, load).unwrap();
    let records = client.read(&table, &Vec::from_iter(0..30_000)).unwrap();
    assert!((0..records.len()).map(|index| records.get(index, x)).eq(30_000..60_000));
}

#[test]
fn a_long_transaction_outlives_brief_stops_that_are_far_apart() {
    if has_run_alone() {
        return;
    }
    let (_cluster, mut client, table, x) = start();
    let mut longest = Duration::ZERO;
    let ending = client.transact(|transaction| {
        for id in 0..6 {
            let (old, began) = (transaction.get(id, x)?, std::time::Instant::now());
            stop_for(BRIEF);
            longest = longest.max(began.elapsed());
            sleep(Duration::from_millis(1300));
            transaction.set(id, x, old + 1);
        }
        Ok(())
    });
    // A busy machine may draw a stop out until it is no longer brief.
    assert!(ending.is_ok() || longest > Duration::from_millis(220), "{ending:?}");
    assert_eq!(client.read(&table, &[5]).unwrap().get(0, x), u64::from(ending.is_ok()));
}

/// The slow tags stand for the time that a million rows take.
#[test]
fn the_time_that_an_idle_client_takes_to_submit_rows_is_no_pause() {
    if has_run_alone() {
        return;
    }
    let (_cluster, mut client, _, x) = start();
    sleep(Duration::from_millis(1500));
    let ids = [0, 1];
    let mut updates = Updates::new();
    updates.add(&ids[..], x, 1);
    client.submit_update_each((0..2).inspect(|_| sleep(Duration::from_secs(1))), &updates).unwrap();
    for ending in complete(&mut client, 2) {
        assert!(matches!(ending, Completion::Update { result: Ok(Outcome::Committed), .. }), "{ending:?}");
    }
}
