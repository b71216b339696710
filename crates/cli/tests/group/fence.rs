//! The fence holds for all the work of a generation, whichever thread does it, and whatever else its client is used for.

use std::sync::{Mutex, mpsc};
use std::thread;

use farline::{Client, Error, Field, Table, Update};
use farline_group::{Applied, Group, Plan, View};
use farline_transport::Disorder;
use rustix::process::Signal;

use super::{
    CLUSTER, JoinBound, addition, common, counters, counts, drop_guard, join, join_alone, plan, start_member,
};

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
    let mut closed = Group::new(client, "closed", "", &plan(1, 1)).unwrap();
    closed.run(client, |_, _, _| Ok(())).unwrap();
    let mut group = join_alone(client);

    let mut inner = Group::new(client, "inner", "", &plan(1, 1)).unwrap();
    let refusal = inner.run(client, |_, _, _| Ok(())).unwrap_err();
    assert!(refusal.to_string().contains("works for group \"group\""), "{refusal}");
    assert_eq!(closed.join(client).unwrap(), None);
    closed.leave(client);
    Group::open(client, "group", "", None).unwrap().leave(client);
    drop_guard(client);
    assert_every_change_is_fenced(client, &table, count);

    group.leave(client);
    client.call_as(None);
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
    group.join_bound(client).unwrap();
    let new = client.hand_over();
    assert!(is_fenced(client.load_part(old, &table, 0, &[1; 8])));
    client.load_part(new, &table, 0, &7_u64.to_le_bytes()).unwrap();
    group.leave(client);
    client.call_as(None);
    assert!([old, new].iter().all(|&work| is_fenced(client.submit_part(work, 0, addition(0, count)))));
    assert_eq!(counts(client, &table), [7]);
}

/// The only member of a new group, with its client unbound.
fn begin(client: &mut Client) -> (Group, View) {
    let mut group =
        Group::new(client, "group", "", &Plan { silence: common::PATIENCE, ..plan(1, 1) }).unwrap();
    let view = group.join(client).unwrap().unwrap();
    (group, view)
}

fn in_other_thread<T: Send>(call: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(call).join().unwrap())
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: farline::Result<T>, reason: &str) {
    assert!(matches!(&result, Err(Error::Invalid(said)) if said.contains(reason)), "{result:?}");
}

#[test]
fn an_earlier_view_is_fenced_in_every_thread_after_a_join_a_close_or_a_leave() {
    let cluster = common::cluster(Disorder::Mild);
    let (table, count) = counters(&mut common::connect(&cluster), "counts", 2);
    let endings: [fn(&mut Group, &mut Client) -> Option<View>; 3] = [
        |group, client| group.join(client).unwrap(),
        |group, client| {
            group
                .join(client)
                .unwrap()
                .and_then(|it| group.close(&mut it.enter(client)).map(|()| None).unwrap())
        },
        |group, client| (group.leave(client), None).1,
    ];
    for end in endings {
        let client = &mut common::connect(&cluster);
        let (mut group, old) = begin(client);
        let new = end(&mut group, client);
        let mut late_job = || {
            let client = &mut *old.enter(client);
            assert_every_change_is_fenced(client, &table, count);
            assert!(is_fenced(client.transact(|transaction| transaction.get_unchecked(0, count))));
            assert!(is_fenced(group.apply(client, "key", &addition(0, count))));
            assert!(is_fenced(group.claim(client, "tasks", "", 1)));
            assert!(is_fenced(group.commit(client, 9, &[])));
            assert!(is_fenced(group.commit_with_next_call(client, 9, &[])));
        };
        late_job();
        in_other_thread(late_job);
        // The late jobs have neither used up the key nor ended the new generation.
        match new {
            Some(new) => in_other_thread(|| {
                let client = &mut *new.enter(client);
                assert_eq!(group.apply(client, "key", &addition(1, count)).unwrap(), Applied::Now);
                group.barrier(client).unwrap();
            }),
            None => assert!(client.update(addition(1, count)).is_ok()),
        }
        assert_eq!(group.committed(client).unwrap().0, 0);
        Group::remove(client, "group").unwrap();
    }
    assert_eq!(counts(&mut common::connect(&cluster), &table), [0, 3]);
}

#[test]
fn a_members_plain_client_changes_nothing_and_a_swallowed_refusal_fails_the_next_collective_call() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let (table, count) = counters(client, "counts", 1);
    let (mut group, view) = begin(client);
    in_other_thread(|| assert_refused(client.update(addition(0, count)), "through the view"));
    assert_refused(group.commit(&mut view.enter(client), 1, &[]), "an earlier call was refused");

    let view = group.join(client).unwrap().unwrap();
    assert_refused(group.join(&mut view.enter(client)), "not a view's");
    group.barrier(&mut view.enter(client)).unwrap();
    assert_refused(client.update(addition(0, count)), "through the view");
    assert_refused(client.load(&table, 0, &[1; 8]), "through the view");
    assert_refused(client.transact(|transaction| transaction.get_unchecked(0, count)), "through the view");
    assert_refused(group.apply(client, "key", &addition(0, count)), "through the view");
    assert_refused(group.barrier(client), "through the view");
    assert_refused(view.enter(&mut common::connect(&cluster)).update(addition(0, count)), "has joined");
    assert_eq!((view.stage, counts(client, &table)), (0, vec![0]));
}

#[test]
fn after_a_leave_the_plain_client_works_only_in_the_threads_that_have_left() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let (table, count) = counters(client, "counts", 1);
    let (mut group, _) = begin(client);
    group.leave(client);
    in_other_thread(|| {
        assert_refused(client.update(addition(0, count)), "another thread has left");
        group.leave(client);
        assert!(client.update(addition(0, count)).is_ok());
    });
    assert!(client.update(addition(0, count)).is_ok());
    assert_eq!(counts(client, &table), [2]);
}

#[test]
fn a_pool_that_serves_every_generation_does_the_new_jobs_and_no_old_one() {
    let cluster = common::cluster(Disorder::Mild);
    let mut client = common::connect(&cluster);
    let (table, count) = counters(&mut client, "counts", 1);
    let ((mut group, mut old), client) = (begin(&mut client), &Mutex::new(client));
    thread::scope(|scope| {
        let ((order, orders), (report, reports)) = (mpsc::channel(), mpsc::channel());
        let serve =
            move |(view, update): (View, Update)| view.enter(&mut client.lock().unwrap()).update(update);
        scope.spawn(move || orders.into_iter().for_each(|job| report.send(serve(job)).unwrap()));
        let job = |view: &View| {
            order.send((view.clone(), addition(0, count))).map(|()| reports.recv().unwrap()).unwrap()
        };
        for stage in 1..=5 {
            let new = group.join(&mut client.lock().unwrap()).unwrap().unwrap();
            assert_eq!([&old, &new, &old].map(|it| is_fenced(job(it))), [true, false, true]);
            group.commit(&mut new.enter(&mut client.lock().unwrap()), stage, &[]).unwrap();
            old = new;
        }
    });
    assert_eq!(counts(&mut common::connect(&cluster), &table), [5]);
}

/// Member 1. It stands still until the group has been closed without it.
#[test]
#[ignore = "another test starts it"]
fn sleeper() {
    let Ok(cluster) = std::env::var(CLUSTER) else { return };
    let mut client = Client::connect(&cluster).unwrap();
    let mut group = Group::open(&mut client, "group", "", Some(1)).unwrap();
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
    Group::create(client, "group", "", &plan(2, 2)).unwrap();
    let mut sleeper = start_member("fence::sleeper", cluster.name());
    let (mut group, _) = join(client, 0);
    assert!(is_fenced(group.barrier(client)));
    client.call_as(None);
    assert_eq!(group.run(client, |_, _, view| Ok(view.partitions.clone())).unwrap(), Some(vec![0, 1]));
    counters(client, "finished", 1);
    common::signal(sleeper.id(), Signal::CONT);
    assert!(sleeper.wait().unwrap().success());
}
