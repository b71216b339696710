//! The fence holds for all the work of a generation, whichever thread does it, and whatever else its client is used for.

use std::sync::{Barrier, Mutex, mpsc};
use std::thread;

use farline::{Client, Error, Field, Table};
use farline_group::Group;
use farline_transport::Disorder;
use rustix::process::Signal;

use super::{CLUSTER, addition, common, counters, counts, drop_guard, join, join_alone, plan, start_member};

fn is_fenced<T>(result: farline::Result<T>) -> bool {
    matches!(result, Err(Error::GroupChanged { is_partial: false }))
}

fn assert_every_change_is_fenced(client: &mut Client, table: &Table, count: Field<u64>) {
    assert!(is_fenced(client.update(addition(0, count))));
    assert!(is_fenced(client.load(table, 0, &[1; 8])));
    assert!(is_fenced(client.transact(|transaction| {
        transaction.add(0, count, 1);
        Ok(())
    })));
}

#[test]
fn another_group_neither_lifts_nor_replaces_the_fence() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let (table, count) = counters(client, "counts", 1);
    let mut closed = Group::new(client, "closed", &plan(1, 1)).unwrap();
    closed.run(client, |_, _, _| Ok(())).unwrap();
    let mut group = join_alone(client);

    let mut inner = Group::new(client, "inner", &plan(1, 1)).unwrap();
    let refusal = inner.run(client, |_, _, _| Ok(())).unwrap_err();
    assert!(refusal.to_string().contains("works for group \"group\""), "{refusal}");
    assert_eq!(closed.join(client).unwrap(), None);
    closed.leave(client);
    Group::open(client, "group", None).unwrap().leave(client);
    drop_guard(client);
    assert_every_change_is_fenced(client, &table, count);

    group.leave(client);
    assert!(inner.run(client, |_, client, _| client.update(addition(0, count))).unwrap().is_some());
    assert_eq!(counts(client, &table), [1]);
}

#[test]
fn a_group_takes_no_other_client_than_the_one_that_it_fences() {
    let cluster = common::cluster(Disorder::Mild);
    let (client, other) = (&mut common::connect(&cluster), &mut common::connect(&cluster));
    let (table, count) = counters(client, "counts", 1);
    let refusal = join_alone(client).apply(other, "key", &addition(0, count)).unwrap_err();
    assert!(refusal.to_string().contains("the client that has joined"), "{refusal}");
    assert_eq!(counts(other, &table), [0]);
}

#[test]
fn work_that_was_handed_over_in_one_generation_does_not_go_on_in_the_next() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let (table, count) = counters(client, "counts", 1);
    let mut group = join_alone(client);
    let old = client.hand_over();
    group.join(client).unwrap();
    let new = client.hand_over();
    assert!(is_fenced(client.load_part(old, &table, 0, &[1; 8])));
    client.load_part(new, &table, 0, &7_u64.to_le_bytes()).unwrap();
    group.leave(client);
    assert!([old, new].iter().all(|&work| is_fenced(client.submit_part(work, 0, addition(0, count)))));
    assert_eq!(counts(client, &table), [7]);
}

#[test]
fn a_thread_of_an_earlier_generation_is_fenced_after_a_join_a_close_or_a_leave() {
    let cluster = common::cluster(Disorder::Mild);
    let (table, count) = counters(&mut common::connect(&cluster), "counts", 2);
    let endings: [fn(&mut Group, &mut Client); 3] = [
        |group, client| drop(group.join(client).unwrap()),
        |group, client| group.join(client).and_then(|_| group.close(client)).unwrap(),
        Group::leave,
    ];
    for end in endings {
        let mut client = common::connect(&cluster);
        let (mut group, client, has_ended) = (join_alone(&mut client), Mutex::new(client), Barrier::new(2));
        let add = || assert!(client.lock().unwrap().update(addition(1, count)).is_ok());
        thread::scope(|scope| {
            scope.spawn(|| {
                has_ended.wait();
                assert_every_change_is_fenced(&mut client.lock().unwrap(), &table, count);
            });
            end(&mut group, &mut client.lock().unwrap());
            has_ended.wait();
            scope.spawn(add);
            add();
        });
        Group::remove(&mut client.lock().unwrap(), "group").unwrap();
    }
    assert_eq!(counts(&mut common::connect(&cluster), &table), [0, 6]);
}

/// It drops the work for which it is fenced, and relies on the commit to fail.
#[test]
fn a_thread_that_serves_every_generation_has_its_work_done_once() {
    let cluster = common::cluster(Disorder::Mild);
    let mut client = common::connect(&cluster);
    let (table, count) = counters(&mut client, "counts", 1);
    let (mut group, client) = (join_alone(&mut client), &Mutex::new(client));
    thread::scope(|scope| {
        let ((order, orders), (report, reports)) = (mpsc::channel(), mpsc::channel());
        let serve = move |()| report.send(client.lock().unwrap().update(addition(0, count))).unwrap();
        scope.spawn(|| orders.into_iter().for_each(serve));
        let is_done = (0..2).any(|_| {
            group.join(&mut client.lock().unwrap()).unwrap();
            order.send(()).unwrap();
            let _fenced_or_not = reports.recv().unwrap();
            group.commit(&mut client.lock().unwrap(), 1, &[]).is_ok()
        });
        assert!(is_done);
    });
    assert_eq!(counts(&mut client.lock().unwrap(), &table), [1]);
}

/// Member 1. It stands still until the group has been closed without it.
#[test]
#[ignore = "another test starts it"]
fn sleeper() {
    let Ok(cluster) = std::env::var(CLUSTER) else { return };
    let mut client = Client::connect(&cluster).unwrap();
    let mut group = Group::open(&mut client, "group", Some(1)).unwrap();
    let ended = group.run(&mut client, |_, _, view| {
        common::signal(std::process::id(), Signal::STOP);
        common::wait_until("the other has finished", || {
            Client::connect(&cluster).unwrap().open_table("finished").is_ok()
        });
        Ok(view.partitions.clone())
    });
    assert_eq!(ended.unwrap(), None);
}

#[test]
fn the_result_of_a_member_that_the_others_have_finished_without_does_not_count() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    Group::create(client, "group", &plan(2, 2)).unwrap();
    let mut sleeper = start_member("fence::sleeper", cluster.name());
    let (mut group, _) = join(client, 0);
    assert!(is_fenced(group.barrier(client)));
    assert_eq!(group.run(client, |_, _, view| Ok(view.partitions.clone())).unwrap(), Some(vec![0, 1]));
    counters(client, "finished", 1);
    common::signal(sleeper.id(), Signal::CONT);
    assert!(sleeper.wait().unwrap().success());
}
