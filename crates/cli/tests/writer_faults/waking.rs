//! Writers are stopped with work that they have handed to the library, wherever that work has got to.
//!
//! What has not happened 2 s later must never happen, and the caller must be told so. Every change is an
//! overwrite with no condition, which nothing else would keep from landing late.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, CommitStep, Completion, Outcome, Schema, Type, Update};
use farline_transport::Disorder;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::common::{cluster, connect, signal, this_test, wait_until_stopped};
use crate::writer::{self, Moment, Trap, Writer};
use crate::{LONG_PAUSE, SETTLING_LIMIT};

/// More than a load has in flight at once.
const RECORD_COUNT: u64 = 20_000;
const WAIT: usize = CommitStep::ALL.len() - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Work {
    /// An update that has been submitted, and never polled.
    Queued,
    /// The client's first update, polled once, which asks for a writer id.
    Joining,
    Update,
    /// A transaction whose first commit is refused, so that it would run again.
    Transaction,
    Load,
}

#[derive(Debug, Serialize, Deserialize)]
struct Orders {
    cluster: String,
    table: String,
    work: Work,
    stop_at: Option<(usize, Moment)>,
}

/// What the writer's process does. It reports the error that it was given, if any.
fn serve(orders: &Orders) -> Option<String> {
    let trap = Arc::new(Trap::default());
    let mut client = trap.connect(&orders.cluster, orders.stop_at, false);
    let table = client.open_table(&orders.table).unwrap();
    let (value, guard) = (table.field::<u64>("value").unwrap(), table.field::<u64>("guard").unwrap());
    let overwrite = |field| {
        let mut update = Update::new();
        update.set(0, field, 1);
        update
    };
    let result = match orders.work {
        Work::Queued | Work::Joining | Work::Update => {
            client.submit_update(0, overwrite(value)).unwrap();
            if orders.work == Work::Joining {
                client.poll(Duration::ZERO);
            }
            if orders.stop_at.is_none() {
                writer::stop();
            }
            loop {
                client.poll(Duration::ZERO);
                trap.spring_if_due();
                if let Some(Completion::Update { result, .. }) = client.next_completion() {
                    break result.map(|outcome| assert_eq!(outcome, Outcome::Committed));
                }
            }
        }
        Work::Transaction => {
            let mut rival = Client::connect(&orders.cluster).unwrap();
            client.transact(|transaction| {
                transaction.get(0, guard)?;
                transaction.set(0, value, 1);
                rival.update(overwrite(guard)).map(drop)
            })
        }
        Work::Load => client.load(&table, 0, &vec![1; RECORD_COUNT as usize * table.record_bytes()]),
    };
    assert_eq!(client.update(overwrite(guard)).unwrap(), Outcome::Committed, "the client is of no more use");
    result.err().map(|error| error.to_string())
}

/// How many records a writer's work had changed 2 s into its pause and in the end, and what it was told.
#[derive(Debug)]
struct Seen {
    settled: usize,
    in_the_end: usize,
    error: Option<String>,
}

fn run_case(test: &str, orders: &Orders) -> Seen {
    let mut client = Client::connect(&orders.cluster).unwrap();
    let table = client.open_table(&orders.table).unwrap();
    let (ids, value) = (Vec::from_iter(0..RECORD_COUNT), table.field::<u64>("value").unwrap());
    let mut changed = || {
        let records = client.read(&table, &ids).unwrap();
        (0..records.len()).filter(|&index| records.get(index, value) != 0).count()
    };
    let writer = Writer::start(test, orders);
    wait_until_stopped(writer.pid());
    let stopped = Instant::now();
    thread::sleep(SETTLING_LIMIT);
    let settled = changed();
    thread::sleep(LONG_PAUSE.saturating_sub(stopped.elapsed()));
    signal(writer.pid(), Signal::CONT);
    let error = writer.report();
    Seen { settled, in_the_end: changed(), error }
}

#[test]
fn what_has_not_happened_2_s_into_a_pause_never_happens() {
    writer::serve_if_ordered(serve);
    let (test, cluster) = (&this_test(), cluster(Disorder::Harsh));
    let mut cases = vec![(Work::Queued, None), (Work::Joining, None)];
    for stop_at in (0..=WAIT).flat_map(|step| [(step, Moment::BeforeSending), (step, Moment::AfterSending)]) {
        cases.push((Work::Update, Some(stop_at)));
    }
    for step in [0, WAIT] {
        cases.extend([Work::Transaction, Work::Load].map(|work| (work, Some((step, Moment::BeforeSending)))));
    }
    let (mut client, schema) =
        (connect(&cluster), Schema::new().plain("value", Type::U64).plain("guard", Type::U64));
    let orders = cases.iter().enumerate().map(|(number, &(work, stop_at))| {
        let table = client.create_table(&format!("case-{number}"), &schema, RECORD_COUNT).unwrap();
        Orders { cluster: cluster.name().into(), table: table.name().into(), work, stop_at }
    });
    let orders = Vec::from_iter(orders);
    let seen: Vec<Seen> = thread::scope(|scope| {
        let running = Vec::from_iter(orders.iter().map(|orders| scope.spawn(|| run_case(test, orders))));
        running.into_iter().map(|case| case.join().unwrap()).collect()
    });

    let late = cases.iter().zip(&seen).filter(|(_, seen)| seen.in_the_end != seen.settled);
    let late = Vec::from_iter(late.map(|(case, _)| case));
    assert!(late.is_empty(), "{} of {} took effect on waking: {late:?}", late.len(), cases.len());
    for (case, seen) in cases.iter().zip(&seen) {
        let whole = if case.0 == Work::Load { RECORD_COUNT as usize } else { 1 };
        let is_true = match &seen.error {
            None => seen.settled == whole,
            Some(error) if error.starts_with("stopped part of the way") => (1..whole).contains(&seen.settled),
            Some(error) => error.contains("paused") && seen.settled == 0,
        };
        assert!(is_true, "{case:?}: {seen:?}");
    }
    assert!(seen.iter().any(|seen| seen.error.is_none()), "no writer was stopped late enough to commit");
}
