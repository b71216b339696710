//! Workers with overlapping keys, which are killed and paused, as nodes are too.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::Duration;
use std::{env, thread};

use farline::{Client, CommitStep, Error, Options, Schema, Type, Updates};
use farline_keyed::KeyedTable;
use farline_transport::Disorder;
use rustix::process::Signal;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::history::{Effect, Operation, is_explained};
use super::{bytes, common, contents, numbers, part};

const WORKER_VARIABLE: &str = "FARLINE_TEST_KEYED_WORKER";
const KEYS: u64 = 40_000;
/// Every call has some of these, so that workers meet on the same key as well as in the same bucket.
const HOT_KEYS: u64 = 200;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Verb {
    Insert,
    Find,
    Delete,
}

/// A key's id, and whether the call changed that.
type Answer = (Option<u64>, bool);

/// A worker writes it down before the call, and again with the answer if it gets one.
#[derive(Serialize, Deserialize)]
struct Call {
    /// An insertion puts it in its records, which shows afterwards what one without an answer has done.
    mark: u64,
    verb: Verb,
    keys: Vec<u64>,
    start: u64,
    answer: Option<(u64, Vec<Answer>)>,
}

fn now() -> u64 {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap().as_nanos() as u64
}

fn open(client: &mut Client) -> KeyedTable {
    let schema =
        Schema::new().plain("value", Type::U64).counter("touches", Type::U64).counter("sum", Type::U64);
    loop {
        match KeyedTable::open_or_create(client, "table", Type::U64, &schema) {
            Err(Error::Paused) => {}
            opened => return opened.unwrap(),
        }
    }
}

fn work(cluster: &str, folder: &Path, number: u64) {
    let (client, mut random) = (&mut Client::connect(cluster).unwrap(), fastrand::Rng::with_seed(number));
    let (table, mut log) = (open(client), File::create(folder.join(format!("{number}.log"))).unwrap());
    let [touches, sum] = ["touches", "sum"].map(|name| table.records().field::<u64>(name).unwrap());
    let mut write =
        |call: &Call| log.write_all((serde_json::to_string(call).unwrap() + "\n").as_bytes()).unwrap();
    let mut kept = Vec::new();
    for mark in (number << 32..).take_while(|_| !folder.join("end").exists()) {
        let mut keys = Vec::from_iter((0..random.usize(..400)).map(|_| random.u64(..KEYS)));
        keys.extend((0..4).map(|_| random.u64(..HOT_KEYS)));
        keys.sort_unstable();
        keys.dedup();
        let verb = [Verb::Insert, Verb::Insert, Verb::Find, Verb::Delete][random.usize(..4)];
        let mut call = Call { mark, verb, keys, start: now(), answer: None };
        write(&call);
        let keys = &call.keys;
        let answer: Result<Vec<_>, _> = match verb {
            Verb::Insert => (table.insert(client, keys, Some(&bytes(&[mark, 0, 0]).repeat(keys.len()))))
                .map(|it| it.ids.into_iter().map(Some).zip(it.is_new).collect()),
            Verb::Find => table.find(client, keys).map(|ids| ids.into_iter().map(|id| (id, false)).collect()),
            Verb::Delete => {
                table.delete(client, keys).map(|ids| ids.into_iter().map(|id| (id, id.is_some())).collect())
            }
        };
        match answer {
            Ok(answer) => {
                kept.extend(keys.iter().zip(&answer).filter_map(|(&key, &(id, _))| Some((key, id?))));
                call.answer = Some((now(), answer));
            }
            Err(Error::Partial(_) | Error::Unknown { .. }) => {}
            // These say that nothing has happened, and the judge holds them to it.
            Err(Error::Paused | Error::TimedOut(_)) => call.keys.clear(),
            Err(other) => panic!("{other}"),
        }
        write(&call);
        // Each id that is used, however old, adds the key that it was given for.
        let (keys, ids): (Vec<u64>, Vec<u64>) = (0..8).filter_map(|_| random.choice(&kept).copied()).unzip();
        let _perhaps_paused = client.update_each(Updates::new().add(&ids, touches, 1).add(&ids, sum, &keys));
    }
}

/// It ends when the test does.
struct Worker(Child);

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn eight_workers_agree_on_overlapping_keys_while_they_and_the_nodes_fail() {
    if let Ok(orders) = env::var(WORKER_VARIABLE) {
        let (cluster, folder, number): (String, String, u64) = serde_json::from_str(&orders).unwrap();
        return work(&cluster, Path::new(&folder), number);
    }
    let seed = fastrand::u64(..);
    eprintln!("seed {seed}");
    let (mut random, folder) = (fastrand::Rng::with_seed(seed), tempfile::tempdir().unwrap());
    let cluster = common::cluster(Disorder::Mild);
    let mut started = 0;
    let mut start = || {
        started += 1;
        let orders = serde_json::to_string(&(cluster.name(), folder.path(), started)).unwrap();
        Worker(
            common::run_again(&common::this_test())
                .env(WORKER_VARIABLE, orders)
                .stdout(Stdio::null())
                .spawn()
                .unwrap(),
        )
    };
    let (mut workers, nodes) = (Vec::from_iter((0..8).map(|_| start())), cluster.pids());
    // The first kills come while the table is being created. Two workers are only ever paused, one briefly and one for long.
    for step in 0..48 {
        thread::sleep(Duration::from_millis(if step < 6 { random.u64(..30) } else { random.u64(50..200) }));
        let victim = &mut workers[random.usize(2..8)];
        assert_eq!(victim.0.try_wait().unwrap(), None, "a worker has ended by itself");
        *victim = start();
        common::signal(workers[0].0.id(), if step % 3 == 0 { Signal::STOP } else { Signal::CONT });
        match step {
            10 => common::signal(workers[1].0.id(), Signal::STOP),
            12 => common::signal(nodes[2], Signal::STOP),
            20 => common::signal(nodes[2], Signal::CONT),
            30 => common::signal(nodes[0], Signal::KILL),
            34 => common::signal(workers[1].0.id(), Signal::CONT),
            _ => {}
        }
    }
    let client = &mut common::connect(&cluster);
    let table = open(client);
    common::wait_until("buckets have split", || table.count(client).unwrap() > 10_000);
    File::create(folder.path().join("end")).unwrap();
    workers.iter_mut().for_each(|worker| assert!(worker.0.wait().unwrap().success()));
    // All that a killed worker had in flight has happened by then, or never will.
    thread::sleep(Duration::from_secs(2));
    judge(client, &table, folder.path());
}

fn judge(client: &mut Client, table: &KeyedTable, folder: &Path) {
    let mut calls = HashMap::new();
    for log in fs::read_dir(folder).unwrap() {
        for line in fs::read_to_string(log.unwrap().path()).unwrap().split_inclusive('\n') {
            calls.extend(
                line.strip_suffix('\n')
                    .map(|line| serde_json::from_str(line).unwrap())
                    .map(|it: Call| (it.mark, it)),
            );
        }
    }
    let (keys, records) =
        (common::export(client, table.key_table()), common::export(client, table.records()));
    let word = |row: &[u8], index: usize| u64::from_le_bytes(row.as_chunks().0[index]);
    let (mut made, mut late_touches) = (HashMap::new(), 0);
    for (id, (key, record)) in
        (0..).zip(keys.chunks(16).zip(records.chunks(24))).filter(|(_, (key, _))| key[8] == 1)
    {
        assert_eq!(word(record, 2), word(record, 1) * word(key, 0), "id {id} was reached for another key");
        assert_eq!(made.insert((word(record, 0), word(key, 0)), id), None, "a call has inserted a key twice");
        late_touches += word(record, 1) * u64::from(key[9] == 0);
    }

    let mut histories = vec![Vec::new(); KEYS as usize];
    for call in calls.values() {
        for (place, &key) in call.keys.iter().enumerate() {
            let made = made.remove(&(call.mark, key));
            let (end, effect) = match (&call.answer, call.verb, made) {
                (Some((end, answers)), verb, _) => {
                    let (id, is_changed) = answers[place];
                    assert_eq!(made, id.filter(|_| is_changed && verb == Verb::Insert), "key {key}");
                    let change = if verb == Verb::Insert { Effect::Inserted } else { Effect::Deleted };
                    (*end, if is_changed { change(id.unwrap()) } else { Effect::Saw(id) })
                }
                (None, _, Some(id)) => (u64::MAX, Effect::Inserted(id)),
                (None, Verb::Delete, _) => (u64::MAX, Effect::MayHaveDeleted),
                (None, ..) => continue,
            };
            histories[key as usize].push(Operation { start: call.start, end, effect });
        }
    }
    assert!(made.is_empty(), "no call owns up to {made:?}");

    let (start, found) = (now(), table.find(client, &Vec::from_iter(0..KEYS)).unwrap());
    let mut exported = Vec::from_iter(contents(client, table).into_iter().map(|(key, id, _)| (key, id)));
    exported.sort_unstable();
    assert_eq!(exported, Vec::from_iter((0..).zip(&found).filter_map(|(key, &id)| Some((key, id?)))));
    let operations: usize = histories.iter().map(Vec::len).sum();
    for (key, (mut history, id)) in histories.into_iter().zip(found).enumerate() {
        history.push(Operation { start, end: start, effect: Effect::Saw(id) });
        assert!(is_explained(history.clone()), "key {key}: {history:?}");
    }
    let unanswered = calls.values().filter(|call| call.answer.is_none()).count();
    eprintln!(
        "{operations} operations, {unanswered} calls unanswered, {late_touches} uses of ids whose keys are gone"
    );
    assert!(unanswered > 0 && late_touches > 0 && part(client, "table/index").record_count() > 256);
}

#[test]
fn the_ids_that_a_killed_worker_had_set_aside_are_found_again() {
    if let Ok(cluster) = env::var(WORKER_VARIABLE) {
        let mut watcher = Client::connect(&cluster).unwrap();
        let head = watcher.open_table("table").unwrap();
        let next_id = head.field::<u64>("next_id").unwrap();
        let die = move |step| {
            if step == CommitStep::Post && watcher.read(&head, &[0]).unwrap().get(0, next_id) > 0 {
                common::signal(std::process::id(), Signal::KILL);
            }
        };
        let options = Options { on_commit_step: Some(Box::new(die)), ..Options::default() };
        let client = &mut Client::connect_with(&cluster, options).unwrap();
        numbers(client, "table").insert(client, &Vec::from_iter(0..50_000), None).unwrap();
        return;
    }
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let table = numbers(client, "table");
    let mut doomed = common::run_again(&common::this_test());
    assert!(!doomed.env(WORKER_VARIABLE, cluster.name()).stdout(Stdio::null()).status().unwrap().success());
    assert_eq!(table.insert(client, &[0], None).unwrap().ids, [16_384], "it has leaked one batch");
    table.insert(client, &Vec::from_iter(0..100_000), None).unwrap();
    let ids = Vec::from_iter(contents(client, &table).into_iter().map(|(_, id, _)| id));
    assert_eq!(ids[..16_385], Vec::from_iter(0..16_385));
}

/// The parent and the child of a fork have the same spare ids.
#[test]
fn an_id_that_is_set_aside_twice_goes_to_one_key() {
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let (table, head) = (numbers(client, "table"), client.open_table("table").unwrap());
    table.insert(client, &[10, 11], Some(&bytes(&[10, 11]))).unwrap();
    client.fetch_add(0, head.field::<u64>("next_id").unwrap(), 2_u64.wrapping_neg()).unwrap();
    table.insert(client, &[12], Some(&bytes(&[12]))).unwrap();
    assert_eq!(contents(client, &table), [(10, 0, 10), (11, 1, 11), (12, 2, 12)]);
}
