//! A call that must first ask about a table has one timeout for that and for its work.

use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, Options, Result, Schema, Table, Type, Updates};
use farline_transport::Disorder;
use rustix::process::Signal;

use crate::common::{cluster, connect, signal, stop};

const TIMEOUT: Duration = Duration::from_secs(8);
const ANSWER_LATE_BY: Duration = Duration::from_secs(5);

/// The nodes answer the question late, and stand still again from the first step of a commit on.
fn assert_ends_at_its_deadline(call: impl FnOnce(&mut Client, &Table) -> Result<()>) {
    let cluster = cluster(Disorder::Mild);
    let (pids, to_stop) = (cluster.pids(), cluster.pids());
    let on_commit_step = Some(Box::new(move |_| to_stop.iter().copied().for_each(stop)) as _);
    let mut client =
        Client::connect_with(cluster.name(), Options { on_commit_step, ..Options::default() }).unwrap();
    client.set_timeout(TIMEOUT);
    let table = connect(&cluster).create_table("news", &Schema::new().plain("n", Type::U64), 1).unwrap();
    let resume = || pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    pids.iter().copied().for_each(stop);
    let started = Instant::now();
    let (result, took) = thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(ANSWER_LATE_BY);
            resume();
        });
        (call(&mut client, &table), started.elapsed())
    });
    resume();
    assert!(result.is_err());
    assert!((TIMEOUT..TIMEOUT + ANSWER_LATE_BY).contains(&took), "it took {took:?}: {result:?}");
}

#[test]
fn a_load_shares_its_timeout_with_its_question() {
    assert_ends_at_its_deadline(|client, table| client.load(table, 0, &[1; 8]));
}

#[test]
fn so_does_an_array_of_updates() {
    assert_ends_at_its_deadline(|client, table| {
        let mut updates = Updates::new();
        updates.set(&[0u64][..], table.field::<u64>("n")?, &[1u64][..]);
        client.update_each(&updates)?.remove(0).map(drop)
    });
}
