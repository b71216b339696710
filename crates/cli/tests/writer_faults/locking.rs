//! A writer is stopped at each step of a commit, with locks on three records of three nodes.
//!
//! It sends two updates of those records together. The *guarded* one requires that no rival has been there.
//! The *unguarded* one has no condition. Both add 1, so a repeat would show.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, CommitStep, Comparison, Completion, Outcome, Schema, Table, Type, Update};
use farline_admin::local::LocalCluster;
use farline_protocol::map::Map;
use farline_protocol::model::ids::TableId;
use farline_protocol::model::slot::{LOCK_OFFSET, Lock};
use farline_protocol::model::table::Shape;
use farline_protocol::wire::layout::table_region;
use farline_transport::Disorder;
use farline_verbs::Fault;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::common::wire::Wire;
use crate::common::{
    PATIENCE, cluster, connect, has_stepped_aside_since, map, signal, this_test, wait_until,
    wait_until_stopped,
};
use crate::writer::{self, Moment, Trap, Writer, unless_paused};
use crate::{Fate, LONG_PAUSE, SETTLING_LIMIT, SHORT_PAUSE};

const RECORD_COUNT: u64 = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Orders {
    cluster: String,
    table: String,
    ids: [u64; 3],
    /// An index into [`CommitStep::ALL`].
    step: usize,
    moment: Moment,
    resends: bool,
}

/// What the writer knows in the end.
#[derive(Debug, Serialize, Deserialize)]
struct Report {
    /// Each is `None` if it ended with `Error::Paused`.
    guarded: Option<Outcome>,
    unguarded: Option<Outcome>,
    late_writes_rejected: u64,
}

/// Adds 1 to `field` in each of the records.
fn raise(table: &Table, field: &str, ids: &[u64]) -> Update {
    let mut update = Update::new();
    for &id in ids {
        update.add(id, table.field::<u64>(field).unwrap(), 1);
    }
    update
}

/// What the writer's process does.
fn serve(orders: &Orders) -> Report {
    let (trap, chosen) = (Arc::new(Trap::default()), CommitStep::ALL[orders.step]);
    let mut client = trap.connect(&orders.cluster, Some((orders.step, orders.moment)), orders.resends);
    let table = client.open_table(&orders.table).unwrap();

    let mut guarded = raise(&table, "guarded", &orders.ids);
    guarded.require(orders.ids[0], table.field::<u64>("rival").unwrap(), Comparison::Equal, 0);
    client.submit_update(0, guarded).unwrap();
    client.submit_update(1, raise(&table, "unguarded", &orders.ids)).unwrap();
    let (mut outcomes, deadline) = ([None; 2], Instant::now() + PATIENCE);
    // A commit may have steps left when it is acknowledged.
    while outcomes.contains(&None) || !trap.has_sprung() {
        assert!(Instant::now() < deadline, "the commit never ended, or never came to {chosen:?}");
        client.poll(Duration::ZERO);
        trap.spring_if_due();
        while let Some(Completion::Update { tag, result }) = client.next_completion() {
            assert_eq!(outcomes[tag as usize].replace(unless_paused(result)), None, "it was answered twice");
        }
        thread::sleep(Duration::from_micros(200));
    }

    assert_eq!(client.update(raise(&table, "afterwards", &orders.ids)).unwrap(), Outcome::Committed);
    let [guarded, unguarded] = outcomes.map(Option::unwrap);
    Report { guarded, unguarded, late_writes_rejected: client.counters().late_writes_rejected }
}

/// The fields of a record, which all three must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct State {
    guarded: u64,
    unguarded: u64,
    rival: u64,
    afterwards: u64,
}

/// What one case came to, so that a test can tell that its cases were the hard ones.
struct Seen {
    were_locks_seen: bool,
    rival_met_a_lock: bool,
    guarded_happened: bool,
}

/// Its fields are spread over three lines.
fn create_table(client: &mut Client, name: &str) -> Table {
    let schema = Schema::new()
        .plain("guarded", Type::U64)
        .plain("first_gap", Type::Bytes(48))
        .plain("rival", Type::U64)
        .plain("second_gap", Type::Bytes(48))
        .plain("unguarded", Type::U64)
        .plain("afterwards", Type::U64);
    client.create_table(name, &schema, RECORD_COUNT).unwrap()
}

fn ids_on_three_primaries(map: &Map) -> [u64; 3] {
    // A record's shard depends on nothing but its id and the number of shards.
    let shape = Shape::new(TableId(0), 8, map.shard_bits(), RECORD_COUNT);
    let by_primary: BTreeMap<_, _> =
        (0..RECORD_COUNT).map(|id| (map.primary(shape.place(id).shard()), id)).collect();
    *by_primary.into_values().collect::<Vec<_>>().first_chunk().unwrap()
}

/// How many of its three locks the stopped writer must hold, unless that is up to a race: its CASes may
/// be on their way, and once the sequencer has been told, a cut frees them.
fn locks_due(step: CommitStep, moment: Moment) -> Option<usize> {
    match (step, moment) {
        (CommitStep::Lock, Moment::BeforeSending) => Some(0),
        (CommitStep::Post, _) | (CommitStep::Ready, Moment::BeforeSending) => Some(3),
        _ => None,
    }
}

/// Reads the lock words themselves. It gives `None` if the map has been sealed, which frees every lock.
fn locks_held(wire: &mut Wire, map: &Map, shape: Shape, ids: &[u64]) -> Option<usize> {
    let is_held = |&id: &u64| {
        let place = shape.place(id);
        let primary = map.members[map.primary(place.shard()).index()].address;
        let word = wire.try_request(primary, map.reader_key(), |request| {
            request.read(table_region(shape.table), 1, [place.offset() + LOCK_OFFSET]);
        });
        match word {
            Err(Fault::KeyRejected) => None,
            word => Some(usize::from(word.unwrap() != [Lock::FREE.0])),
        }
    };
    ids.iter().map(is_held).sum()
}

fn whole_state(client: &mut Client, table: &Table, ids: &[u64]) -> State {
    let records = client.read(table, ids).unwrap();
    let state = |index| {
        let [guarded, unguarded, rival, afterwards] = ["guarded", "unguarded", "rival", "afterwards"]
            .map(|name| records.get(index, table.field::<u64>(name).unwrap()));
        State { guarded, unguarded, rival, afterwards }
    };
    let states: Vec<_> = (0..ids.len()).map(state).collect();
    assert!(states.iter().all(|state| *state == states[0]), "half an update is visible: {states:?}");
    states[0]
}

fn run_case(test: &str, cluster: &LocalCluster, fate: Fate, step: usize, moment: Moment) -> Seen {
    let (mut rival, mut reader) = (connect(cluster), connect(cluster));
    let table = create_table(&mut rival, &format!("{:?}-{moment:?}", CommitStep::ALL[step]));
    let (map, mut wire) = (map(cluster.name()), Wire::to(&cluster.name().parse().unwrap()));
    let ids = ids_on_three_primaries(&map);
    let shape = wire.shape(map.members[map.sequencer().index()].address, table.name());
    // This also opens the links, before the clock runs.
    let mut were_locks_seen = true;
    let mut expect_locks = |due: usize| match locks_held(&mut wire, &map, shape, &ids) {
        Some(held) => assert_eq!(held, due, "the records have other locks"),
        None => were_locks_seen = false,
    };
    expect_locks(0);
    let resends = fate == Fate::WakesLateAndResends;
    let wakes_late = resends || fate == Fate::WakesLate;
    let orders =
        Orders { cluster: cluster.name().into(), table: table.name().into(), ids, step, moment, resends };
    let readers_table = reader.open_table(table.name()).unwrap();

    let writer = Writer::start(test, &orders);
    let (stopped, pid) = (Instant::now(), writer.pid());
    wait_until_stopped(pid);
    if let Some(due) = locks_due(CommitStep::ALL[step], moment) {
        expect_locks(due);
    }
    let sleep_until = |pause: Duration| thread::sleep(pause.saturating_sub(stopped.elapsed()));
    let settled = thread::scope(|scope| {
        scope.spawn(|| match fate {
            Fate::WakesSoon => {
                sleep_until(SHORT_PAUSE);
                signal(pid, Signal::CONT);
            }
            Fate::Killed => signal(pid, Signal::KILL),
            Fate::WakesLate | Fate::WakesLateAndResends | Fate::NeverWakes => {}
        });
        // It reads all the time that the writer's fate is being settled.
        scope.spawn(|| {
            while whole_state(&mut reader, &readers_table, &ids).rival == 0 {
                assert!(stopped.elapsed() < SETTLING_LIMIT, "the rival's update is not visible in time");
                thread::sleep(Duration::from_millis(1));
            }
        });
        assert_eq!(rival.update(raise(&table, "rival", &ids)).unwrap(), Outcome::Committed);
        whole_state(&mut rival, &table, &ids)
    });
    assert!(stopped.elapsed() < SETTLING_LIMIT, "others waited for {:?}", stopped.elapsed());
    assert!(settled.rival == 1 && settled.guarded <= 1 && settled.unguarded <= 1, "{settled:?}");
    let seen = Seen {
        were_locks_seen,
        rival_met_a_lock: rival.counters().lock_conflicts > 0,
        guarded_happened: settled.guarded == 1,
    };

    if fate != Fate::WakesSoon {
        sleep_until(LONG_PAUSE);
        assert_eq!(whole_state(&mut rival, &table, &ids), settled, "it changed after it was settled");
    }
    if wakes_late {
        signal(pid, Signal::CONT);
    }
    if wakes_late || fate == Fate::WakesSoon {
        let report: Report = writer.report();
        let carries_on = fate != Fate::WakesLate;
        let unguarded = if carries_on { 1 } else { settled.unguarded };
        // A late write of the whole record would have wiped out the rival's change.
        assert_eq!(whole_state(&mut rival, &table, &ids), State { unguarded, afterwards: 1, ..settled });
        let refusal = carries_on.then_some(Outcome::Refused { condition: 0 });
        let truth = if seen.guarded_happened { Some(Outcome::Committed) } else { refusal };
        assert_eq!(
            (report.guarded, report.unguarded),
            (truth, (unguarded == 1).then_some(Outcome::Committed))
        );
        let had_writes_to_send = moment == Moment::BeforeSending && step + 1 < CommitStep::ALL.len();
        if wakes_late && had_writes_to_send {
            assert!(report.late_writes_rejected > 0, "no late write was rejected");
        }
    }
    seen
}

/// A change of map frees the locks, and so makes the cases easier. Such a run must pass too, but does not suffice.
fn run_every_step(fate: Fate) {
    writer::serve_if_ordered(serve);
    wait_until("the writers have been stopped with their locks", || run_cases(fate));
}

/// Runs all cases side by side, each on a thread that bears its name. Returns whether they were the hard ones.
fn run_cases(fate: Fate) -> bool {
    let (test, cluster) = (&this_test(), &cluster(Disorder::Harsh));
    let before = map(cluster.name());
    let seen: Vec<Seen> = thread::scope(|scope| {
        let mut cases = Vec::new();
        for (index, step) in CommitStep::ALL.iter().enumerate() {
            for moment in [Moment::BeforeSending, Moment::AfterSending] {
                let thread = thread::Builder::new().name(format!("{fate:?}, {step:?}, {moment:?}"));
                cases.push(thread.spawn_scoped(scope, move || run_case(test, cluster, fate, index, moment)));
            }
        }
        cases.into_iter().map(|case| case.unwrap().join().unwrap()).collect()
    });
    if !seen.iter().all(|seen| seen.were_locks_seen) || !seen.iter().any(|seen| seen.rival_met_a_lock) {
        assert!(has_stepped_aside_since(cluster.name(), &before), "no writer was stopped with its locks");
        return false;
    }
    assert!(seen.iter().any(|seen| seen.guarded_happened), "no writer was stopped late enough to commit");
    if fate != Fate::WakesSoon {
        assert!(seen.iter().any(|seen| !seen.guarded_happened), "no writer was stopped early enough to fail");
    }
    true
}

#[test]
fn a_writer_paused_for_300_ms_finishes_exactly_once() {
    run_every_step(Fate::WakesSoon);
}

#[test]
fn a_writer_paused_for_3_s_is_fenced_off_and_told_what_did_not_happen() {
    run_every_step(Fate::WakesLate);
}

#[test]
fn a_writer_paused_for_3_s_is_fenced_off_and_carries_on_if_asked_to() {
    run_every_step(Fate::WakesLateAndResends);
}

#[test]
fn a_writer_paused_for_good_is_settled_within_2_s() {
    run_every_step(Fate::NeverWakes);
}

#[test]
fn a_killed_writer_is_settled_within_2_s() {
    run_every_step(Fate::Killed);
}

#[test]
fn every_node_serves_while_every_worker_is_stopped() {
    writer::serve_if_ordered(serve);
    let cluster = cluster(Disorder::Harsh);
    let mut client = connect(&cluster);
    let table = create_table(&mut client, "shared");
    let node_count = cluster.pids().len() as u64;
    let start = |number: u64| {
        let orders = Orders {
            cluster: cluster.name().into(),
            table: table.name().into(),
            ids: [0, 1, 2].map(|index| 3 * number + index),
            step: 1,
            moment: Moment::BeforeSending,
            resends: false,
        };
        let worker = Writer::start(&this_test(), &orders);
        wait_until_stopped(worker.pid());
        worker
    };
    let _workers: Vec<Writer> = (0..node_count).map(start).collect();

    // These cover every shard, and so every node.
    let ids: Vec<u64> = (3 * node_count..RECORD_COUNT).collect();
    for round in 1..=20 {
        assert_eq!(client.update(raise(&table, "rival", &ids)).unwrap(), Outcome::Committed);
        assert_eq!(whole_state(&mut client, &table, &ids).rival, round);
    }
}
