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

/// Runs `member` beside a thread that serves every generation. Each job adds one, and may name its generation first.
/// It returns how many have happened.
fn beside_a_pool(
    member: impl FnOnce(&Mutex<(Group, Client)>, &dyn Fn(Option<u32>) -> farline::Result<()>),
) -> u64 {
    let cluster = common::cluster(Disorder::Mild);
    let mut client = common::connect(&cluster);
    let (table, count) = counters(&mut client, "counts", 1);
    let shared = &Mutex::new((join_alone(&mut client), client));
    let serve = move |generation: Option<u32>| {
        in_turn(shared, |group, client| {
            generation.map_or(Ok(()), |it| group.work_for(client, it))?;
            client.update(addition(0, count)).map(drop)
        })
    };
    thread::scope(|scope| {
        let ((order, orders), (report, reports)) = (mpsc::channel(), mpsc::channel());
        scope.spawn(move || orders.into_iter().for_each(|job| report.send(serve(job)).unwrap()));
        member(shared, &|job| order.send(job).map(|()| reports.recv().unwrap()).unwrap());
    });
    counts(&mut common::connect(&cluster), &table)[0]
}

fn in_turn<T>(shared: &Mutex<(Group, Client)>, call: impl FnOnce(&mut Group, &mut Client) -> T) -> T {
    let (group, client) = &mut *shared.lock().unwrap();
    call(group, client)
}

#[test]
fn a_pool_that_names_each_jobs_generation_does_the_new_ones_and_no_old_one() {
    let done = beside_a_pool(|shared, job| {
        for stage in 1..=5 {
            let new = in_turn(shared, Group::join).unwrap().unwrap().generation;
            assert_eq!([new - 1, new, new - 1].map(|it| is_fenced(job(Some(it)))), [true, false, true]);
            in_turn(shared, |group, client| group.commit(client, stage, &[])).unwrap();
        }
    });
    assert_eq!(done, 5);
}

/// It may drop the work for which it is fenced, and rely on the commit to fail.
#[test]
fn a_pool_that_does_not_is_never_trusted_again_and_is_told_why() {
    let done = beside_a_pool(|shared, job| {
        let refusal = loop {
            if let Err(refusal) = in_turn(shared, Group::join) {
                break refusal;
            }
            assert!(is_fenced(job(None)));
            assert!(is_fenced(in_turn(shared, |group, client| group.commit(client, 1, &[]))));
        };
        assert!(refusal.to_string().contains("`work_for` before each job"), "{refusal}");
    });
    assert_eq!(done, 0);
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
