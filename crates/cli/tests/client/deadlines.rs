//! A call has one deadline for its questions, its reads and its updates.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, Options, Result, Schema, Table, Type, Update, Updates};
use farline_group::{Group, Plan};
use farline_transport::Disorder;
use rustix::process::Signal;

use crate::common::{cluster, connect, signal, stop};
use crate::own_process::{has_run_alone, stop_for};

const TIMEOUT: Duration = Duration::from_secs(8);
const ANSWER_LATE_BY: Duration = Duration::from_secs(5);

/// The nodes answer the question late, and stand still again from the first step of a commit on.
fn assert_ends_at_its_deadline<T>(
    prepare: impl FnOnce(&mut Client) -> T,
    call: impl FnOnce(&mut Client, &Table, &mut T) -> Result<()>,
) {
    let (cluster, armed) = (cluster(Disorder::Mild), Arc::new(Mutex::new(Vec::new())));
    let (pids, to_stop) = (cluster.pids(), Arc::clone(&armed));
    let on_commit_step = Some(Box::new(move |_| to_stop.lock().unwrap().iter().copied().for_each(stop)) as _);
    let mut client =
        Client::connect_with(cluster.name(), Options { on_commit_step, ..Options::default() }).unwrap();
    let mut prepared = prepare(&mut client);
    armed.lock().unwrap().extend(&pids);
    client.set_timeout(TIMEOUT);
    let table = connect(&cluster).create_table("news", &Schema::new().plain("n", Type::U64), 1).unwrap();
    let resume = || pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    pids.iter().copied().for_each(stop);
    let started = Instant::now();
    let (result, took) = thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(ANSWER_LATE_BY);
            // The answer may come before the last node has been woken, which must not undo the next stop.
            let _no_stop = armed.lock().unwrap();
            resume();
        });
        (call(&mut client, &table, &mut prepared), started.elapsed())
    });
    armed.lock().unwrap().clear();
    resume();
    assert!(result.is_err());
    assert!((TIMEOUT..TIMEOUT + ANSWER_LATE_BY).contains(&took), "it took {took:?}: {result:?}");
}

#[test]
fn a_load_shares_its_timeout_with_its_question() {
    assert_ends_at_its_deadline(|_| (), |client, table, ()| client.load(table, 0, &[1; 8]));
}

#[test]
fn so_does_an_array_of_updates() {
    assert_ends_at_its_deadline(
        |_| (),
        |client, table, ()| {
            let mut updates = Updates::new();
            updates.set(&[0u64][..], table.field::<u64>("n")?, &[1u64][..]);
            client.update_each(&updates)?.remove(0).map(drop)
        },
    );
}

#[test]
fn an_update_with_a_key_shares_its_timeout_with_the_search_for_that_key() {
    let join = |client: &mut Client| {
        let mut group = Group::new(client, "group", "", &Plan::new(1)).unwrap();
        let view = group.join(client).unwrap().unwrap();
        client.call_as(Some(view.caller));
        group.apply(client, "first", &Update::new()).unwrap();
        group
    };
    assert_ends_at_its_deadline(join, |client, table, group| {
        group.apply(client, "second", Update::new().set(0, table.field::<u64>("n")?, 1)).map(drop)
    });
}

#[test]
fn a_transaction_s_timeout_skips_a_stop_if_the_client_s_do() {
    if has_run_alone() {
        return;
    }
    let cluster = cluster(Disorder::Mild);
    let options = Options { timeout_skips_stops: true, resend_after_pause: true, ..Options::default() };
    let mut client = Client::connect_with(cluster.name(), options).unwrap();
    let table = client.create_table("t", &Schema::new().plain("n", Type::U64), 1).unwrap();
    let n = table.field::<u64>("n").unwrap();
    client.set_timeout(TIMEOUT);
    let ending = client.transact(|transaction| {
        let old = transaction.get(0, n)?;
        stop_for(TIMEOUT);
        transaction.set(0, n, old + 1);
        Ok(())
    });
    ending.unwrap();
    assert_eq!(client.read(&table, &[0]).unwrap().get(0, n), 1);
}
