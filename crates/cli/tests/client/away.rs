//! A program that is away from its client is not paused, and its operations go on. A stop meanwhile is still a pause.

use std::fs;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use farline::{Client, CommitStep, Completion, Error, Options, Outcome, Schema, Table, Type, Update};
use farline_transport::Disorder;

use crate::common::{cluster, complete, connect, pausing_with_locks, wait_until};
use crate::own_process::{has_run_alone, stop_for};

/// Longer than any stop that an update survives.
const LONG: Duration = Duration::from_millis(2500);
const RECORDS: u64 = 20_000;

fn create(client: &mut Client) -> Table {
    client.create_table("t", &Schema::new().plain("x", Type::U64), RECORDS).unwrap()
}

fn increment(table: &Table, id: u64) -> Update {
    Update::new().add(id, table.field::<u64>("x").unwrap(), 1).clone()
}

fn sum(client: &mut Client, table: &Table) -> u64 {
    let (records, x) =
        (client.read(table, &Vec::from_iter(0..RECORDS)).unwrap(), table.field::<u64>("x").unwrap());
    (0..records.len()).map(|index| records.get(index, x)).sum()
}

fn is_committed(completion: &Completion) -> bool {
    matches!(completion, Completion::Update { result: Ok(Outcome::Committed), .. })
}

#[test]
fn submitted_operations_complete_though_their_client_is_never_polled() {
    let cluster = cluster(Disorder::Mild);
    let (mut client, mut other) = (connect(&cluster), connect(&cluster));
    let table = create(&mut client);
    // The second time, the client's threads have gone to sleep.
    for round in 1..=2 {
        (0..RECORDS).for_each(|id| client.submit_update(id, increment(&table, id)).unwrap());
        client.submit_read(RECORDS, [table.record(0)]).unwrap();
        wait_until("all have happened", || sum(&mut other, &table) == round * RECORDS);
        sleep(LONG);
        let completions = Vec::from_iter(std::iter::from_fn(|| client.next_completion()));
        assert_eq!(completions.iter().filter(|it| is_committed(it)).count() as u64, RECORDS);
        assert!(completions.iter().any(|it| matches!(it, Completion::Read { result: Ok(_), .. })));
        assert_eq!(client.in_flight(), 0);
    }
}

#[test]
fn a_closure_and_the_work_between_parts_may_take_as_long_as_they_like() {
    let cluster = cluster(Disorder::Mild);
    let (mut client, mut other) = (connect(&cluster), connect(&cluster));
    let table = create(&mut client);
    let x = table.field::<u64>("x").unwrap();
    client.submit_update(0, increment(&table, 0)).unwrap();
    let ended = client.transact(|transaction| {
        wait_until("the earlier update has happened", || sum(&mut other, &table) == 1);
        let old = transaction.get(1, x)?;
        sleep(LONG);
        transaction.set(1, x, old + 1);
        Ok(())
    });
    ended.unwrap();
    let handover = client.hand_over();
    sleep(LONG);
    client.submit_part(handover, 2, increment(&table, 2)).unwrap();
    assert!(complete(&mut client, 2).iter().all(is_committed));
    assert_eq!(sum(&mut client, &table), 3);
}

/// The callback stands for a turn that takes seconds, since its thread hardly gets a core.
#[test]
fn a_thread_that_is_held_up_in_the_middle_of_a_turn_is_not_paused() {
    let cluster = cluster(Disorder::Mild);
    let table = create(&mut connect(&cluster));
    for slow_step in CommitStep::ALL {
        let (mut delay, caller) = (Some(LONG), thread::current().id());
        let hold_up = move |step| {
            assert_eq!(thread::current().id(), caller);
            delay.take_if(|_| step == slow_step).into_iter().for_each(sleep);
        };
        let options = Options { on_commit_step: Some(Box::new(hold_up)), ..Options::default() };
        let mut client = Client::connect_with(cluster.name(), options).unwrap();
        client.submit_update(0, increment(&table, 0)).unwrap();
        sleep(Duration::from_millis(200));
        assert!(is_committed(&complete(&mut client, 1)[0]), "at {slow_step:?}");
    }
    assert_eq!(sum(&mut connect(&cluster), &table), CommitStep::ALL.len() as u64);
}

#[test]
fn a_stop_ends_an_update_that_is_being_carried_on() {
    if has_run_alone() {
        return;
    }
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = create(&mut client);
    // The update cannot get its lock before the stop. Its holder changes nothing.
    let (options, has_locked, wake) = pausing_with_locks();
    let mut holder = Client::connect_with(cluster.name(), options).unwrap();
    let x = table.field::<u64>("x").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| holder.update(Update::new().add(0, x, 0).clone()).unwrap());
        has_locked.recv().unwrap();
        client.submit_update(0, increment(&table, 0)).unwrap();
        sleep(Duration::from_millis(150));
        cluster.pids().into_iter().for_each(crate::common::stop);
        stop_for(LONG);
        cluster.pids().into_iter().for_each(|pid| crate::common::signal(pid, rustix::process::Signal::CONT));
        sleep(LONG);
        drop(wake);
    });
    let ending = complete(&mut client, 1).remove(0);
    assert!(matches!(ending, Completion::Update { result: Err(Error::Paused), .. }), "{ending:?}");
    assert_eq!(sum(&mut client, &table), 0);
}

/// This line of the status of each of the library's threads.
fn of_each_thread(key: &str) -> Vec<String> {
    let tasks = fs::read_dir("/proc/self/task").unwrap().flatten();
    let statuses = tasks.filter_map(|task| fs::read_to_string(task.path().join("status")).ok());
    let is_ours =
        |status: &String| ["watcher", "carrier"].iter().any(|it| status.contains(&format!("farline-{it}")));
    let value =
        |status: String| status.lines().find_map(|line| line.strip_prefix(key)).unwrap().trim().to_owned();
    statuses.filter(is_ours).map(value).collect()
}

#[test]
fn idle_clients_share_two_threads_which_sleep_take_no_signals_and_end_with_the_last() {
    if has_run_alone() {
        return;
    }
    let cluster = cluster(Disorder::Mild);
    let mut clients = Vec::from_iter((0..50).map(|_| connect(&cluster)));
    let table = create(&mut clients[0]);
    (0..).zip(&mut clients).for_each(|(id, client)| client.submit_update(0, increment(&table, id)).unwrap());
    for client in &mut clients {
        wait_until("it is over", || client.next_completion().is_some_and(|it| is_committed(&it)));
    }
    sleep(Duration::from_millis(1500));

    let activity = || {
        let bytes: u64 = clients.iter().map(|client| client.counters().wire_bytes).sum();
        (of_each_thread("voluntary_ctxt_switches:"), bytes)
    };
    let before = activity();
    sleep(LONG);
    assert_eq!((activity(), before.0.len()), (before, 2));
    for mask in of_each_thread("SigBlk:").iter().map(|mask| u64::from_str_radix(mask, 16).unwrap()) {
        use signal_hook::consts::{SIGALRM, SIGCHLD, SIGINT, SIGTERM, SIGUSR1};
        assert!(
            [SIGALRM, SIGCHLD, SIGINT, SIGTERM, SIGUSR1].iter().all(|signal| mask >> (signal - 1) & 1 == 1)
        );
    }

    drop(clients);
    let dropped = Instant::now();
    wait_until("the threads have ended", || of_each_thread("Name:").is_empty());
    assert!(dropped.elapsed() < LONG);
}

/// A freezer takes a parked thread as it lies, and the kernel then counts no stop. To freeze one would take root.
#[test]
fn a_watcher_that_rests_does_not_park_as_the_carrier_does() {
    if has_run_alone() {
        return;
    }
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = create(&mut client);
    client.submit_update(0, increment(&table, 0)).unwrap();
    wait_until("it is over", || client.next_completion().is_some_and(|it| is_committed(&it)));
    sleep(Duration::from_millis(1500));
    let call = |thread: String| {
        let call = fs::read_to_string(format!("/proc/self/task/{thread}/syscall")).unwrap();
        call.split_whitespace().next().unwrap().to_owned()
    };
    let [one, other] = <[_; 2]>::try_from(of_each_thread("Pid:")).unwrap().map(call);
    assert_ne!(one, other);
}
