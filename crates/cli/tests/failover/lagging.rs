//! Members keep pausing, too briefly to be set aside. Then two are killed.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use farline::Comparison::GreaterOrEqual;
use farline::{Client, Completion, Outcome, Schema, Table, Type, Update};
use farline_admin::local::Plan;
use farline_protocol::timing::PATIENCE;
use farline_transport::Disorder;
use rustix::process::Signal;

use crate::common::{SetOnDrop, cluster_with, complete, connect, map, signal};
use crate::rig::{kill, pids, wait_until_whole};

/// An update of so many records needs a large place in each inbox.
const WIDE_RECORDS: u64 = 50_000;
const HOT_RECORDS: u64 = 4;
const PAUSES_MS: Range<u64> = 10..60;

/// How many additions to one field have been sent, and how many acknowledged.
#[derive(Default)]
struct Tally {
    sent: AtomicU64,
    acknowledged: AtomicU64,
}

impl Tally {
    /// Requires that a read of that field finds one value in all these records, and one of its own time.
    fn check(&self, client: &mut Client, table: &Table, field: &str, ids: &[u64]) {
        let (field, least) = (table.field::<u64>(field).unwrap(), self.acknowledged.load(SeqCst));
        let records = client.read(table, ids).unwrap();
        let (value, most) = (records.get(0, field), self.sent.load(SeqCst));
        assert!((0..ids.len()).all(|index| records.get(index, field) == value), "two states are mixed");
        assert!((least..=most).contains(&value), "{value} is not between {least} and {most}");
    }

    fn assert_all_acknowledged(&self) {
        assert_eq!(self.acknowledged.load(SeqCst), self.sent.load(SeqCst));
    }
}

/// Adds one to every record's counter, three times at once.
fn add_widely(client: &mut Client, table: &Table, tally: &Tally) {
    let (mut update, field) = (Update::new(), table.field::<u64>("wide").unwrap());
    (0..WIDE_RECORDS).for_each(|id| _ = update.add(id, field, 1));
    tally.sent.fetch_add(3, SeqCst);
    (0..3).for_each(|tag| client.submit_update(tag, update.clone()).unwrap());
    for completion in complete(client, 3) {
        assert!(matches!(completion, Completion::Update { result: Ok(Outcome::Committed), .. }));
        tally.acknowledged.fetch_add(1, SeqCst);
    }
}

/// Adds one under the record's lock, on a condition that only a stale replica could refuse.
fn add_if_up_to_date(client: &mut Client, table: &Table, id: u64, tally: &Tally) {
    let (mut update, field) = (Update::new(), table.field::<u64>("hot").unwrap());
    update.require(id, field, GreaterOrEqual, tally.acknowledged.load(SeqCst)).add(id, field, 1);
    tally.sent.fetch_add(1, SeqCst);
    assert_eq!(client.update(update).unwrap(), Outcome::Committed);
    tally.acknowledged.fetch_add(1, SeqCst);
}

fn keep_pausing(pids: &[u32], times: usize) {
    for &pid in pids.iter().cycle().take(times) {
        signal(pid, Signal::STOP);
        thread::sleep(Duration::from_millis(fastrand::u64(PAUSES_MS)));
        signal(pid, Signal::CONT);
        thread::sleep(Duration::from_millis(fastrand::u64(PAUSES_MS)));
    }
}

#[test]
fn no_answer_shows_that_a_member_lags_and_two_crashes_lose_nothing() {
    pause_members_and_kill_two(7);
}

/// The two crashes also take it below eight machines.
#[test]
fn nor_does_any_where_cuts_close_without_that_member() {
    pause_members_and_kill_two(9);
}

/// The program is away meanwhile, so its heartbeats are the attendant's.
#[test]
fn a_writer_that_computes_between_its_calls_keeps_its_session() {
    let cluster = cluster_with(Plan { nodes: 8, ..Plan::default() });
    let mut client = connect(&cluster);
    let table = &client.create_table("idle", &Schema::new().plain("hot", Type::U64), 1).unwrap();
    let tally = Tally::default();
    add_if_up_to_date(&mut client, table, 0, &tally);
    let first = map(cluster.name());
    thread::sleep(4 * PATIENCE);
    add_if_up_to_date(&mut client, table, 0, &tally);
    // A new map, which a busy machine may cause, evicts every writer.
    assert!(client.counters().late_writes_rejected == 0 || map(cluster.name()).epoch > first.epoch);
}

fn pause_members_and_kill_two(nodes: usize) {
    let cluster = cluster_with(Plan { nodes, disorder: Disorder::Harsh, ..Plan::default() });
    let (mut client, schema) = (connect(&cluster), Schema::new().plain("hot", Type::U64));
    let table = &client.create_table("lagging", &schema.counter("wide", Type::U64), WIDE_RECORDS).unwrap();
    let (wide, hot) = (&Tally::default(), &[(); HOT_RECORDS as usize].map(|()| Tally::default()));
    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        let _end = SetOnDrop(is_over);
        let repeat = |work: Box<dyn Fn(&mut Client) + Send>| {
            let mut client = connect(&cluster);
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    work(&mut client);
                }
            });
        };
        repeat(Box::new(|client| add_widely(client, table, wide)));
        repeat(Box::new(|client| {
            wide.check(client, table, "wide", &[(); 200].map(|()| fastrand::u64(..WIDE_RECORDS)));
        }));
        for (id, tally) in (0..).zip(hot).cycle().take(2 * hot.len()) {
            repeat(Box::new(move |client| {
                add_if_up_to_date(client, table, id, tally);
                tally.check(client, table, "hot", &[id]);
            }));
        }
        let pids = pids(&map(cluster.name()));
        keep_pausing(&pids, 100);
        // The sequencer and another die while a third lags.
        signal(pids[nodes - 1], Signal::STOP);
        thread::sleep(Duration::from_millis(PAUSES_MS.end));
        kill(&[pids[0], pids[nodes - 2]]);
        signal(pids[nodes - 1], Signal::CONT);
        keep_pausing(&[&pids[1..nodes - 2], &pids[nodes - 1..]].concat(), 50);
    });

    wait_until_whole(cluster.name(), nodes - 2);
    hot.iter().chain([wide]).for_each(Tally::assert_all_acknowledged);
    wide.check(&mut client, table, "wide", &Vec::from_iter(0..WIDE_RECORDS));
    (0..).zip(hot).for_each(|(id, tally)| tally.check(&mut client, table, "hot", &[id]));
}
