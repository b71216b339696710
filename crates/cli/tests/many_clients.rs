//! Very many light clients share four cores with the nodes, and their waiting does not keep a failover from ending.

mod common;

use std::io::{BufRead, BufReader, Write, stdin};
use std::process::{Child, ChildStdout, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};
use std::{env, thread};

use common::{calm_map, cluster_with, connect, run_again, signal, this_test, wait_until};
use farline::{Client, Error, Options, Schema, Type, Update};
use farline_admin::local::{Plan, Site};
use farline_config::host_name;
use farline_protocol::map::Map;
use farline_protocol::timing::PROMISED_FAILOVER;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};

const PROCESSES: u64 = 40;
const CLIENTS_EACH: u64 = 50;
/// After each update.
const REST: Duration = Duration::from_millis(700);
/// Longer than the promise, and long enough for the map that ends the rebuild.
const WATCHED: Duration = Duration::from_secs(7);
/// For a process of clients: its number and the cluster.
const ORDERS_VARIABLE: &str = "MANY_CLIENTS";

#[test]
fn the_sequencer_crashes() {
    survive(None, Duration::ZERO, |map| signal(sequencer(map), Signal::KILL));
}

#[test]
fn the_sequencer_freezes_and_another_node_crashes() {
    survive(None, Duration::ZERO, |map| {
        signal(sequencer(map), Signal::STOP);
        signal(map.members.iter().map(|it| it.pid).find(|&pid| pid != sequencer(map)).unwrap(), Signal::KILL);
    });
}

#[test]
fn a_node_crashes_while_they_share_a_relay() {
    survive(Some(host_name()), Duration::ZERO, |map| {
        signal(map.members.iter().find(|it| it.machine != host_name()).unwrap().pid, Signal::KILL);
    });
}

#[test]
fn the_node_of_their_relay_crashes() {
    survive(Some(host_name()), Duration::ZERO, |map| {
        signal(map.members.iter().find(|it| it.machine == host_name()).unwrap().pid, Signal::KILL);
    });
}

/// By then every client waits, and has begun to look for other paths.
#[test]
fn the_sequencer_crashes_while_all_nodes_stand_still() {
    let standstill = Duration::from_secs(2);
    survive(None, standstill, |map| {
        map.members.iter().for_each(|it| signal(it.pid, Signal::STOP));
        signal(sequencer(map), Signal::KILL);
        thread::sleep(standstill);
        let survivors = map.members.iter().filter(|it| it.pid != sequencer(map));
        survivors.for_each(|it| signal(it.pid, Signal::CONT));
    });
}

fn sequencer(map: &Map) -> u32 {
    map.members[map.sequencer().index()].pid
}

/// The fifth node is on `machine`. No update may wait for longer than is promised, beside the `excused` time in which no
/// node runs, and each must happen once.
fn survive(machine: Option<String>, excused: Duration, fault: impl FnOnce(&Map)) {
    if let Ok(orders) = env::var(ORDERS_VARIABLE) {
        let (process, cluster) = orders.split_once(' ').unwrap();
        return run_clients(process.parse().unwrap(), cluster);
    }
    let mut cluster = cluster_with(Plan { nodes: 4, ..Plan::default() });
    cluster.add_node_at(Site { machine, ..Site::default() }).unwrap();
    wait_until("the fifth has joined", || calm_map(cluster.name()).members.len() == 5);
    let (mut client, ids) = (connect(&cluster), Vec::from_iter(0..PROCESSES * CLIENTS_EACH));
    let table = client.create_table("t", &Schema::new().plain("n", Type::U64), ids.len() as u64).unwrap();
    let field = table.field::<u64>("n").unwrap();
    let mut counts = || {
        let records = client.read(&table, &ids).unwrap();
        Vec::from_iter((0..ids.len()).map(|index| records.get(index, field)))
    };
    let mut processes = Vec::from_iter((0..PROCESSES).map(|number| Process::start(number, cluster.name())));
    wait_until("every client is at work", || {
        thread::sleep(REST);
        counts().iter().all(|&count| count >= 2)
    });

    let map = calm_map(cluster.name());
    processes.iter_mut().for_each(Process::tell);
    fault(&map);
    thread::sleep(WATCHED);
    processes.iter_mut().for_each(Process::tell);
    let (waits, updates): (Vec<_>, Vec<_>) = processes.iter_mut().map(Process::result).unzip();
    let longest = waits.into_iter().max().unwrap();
    println!("the longest wait was {longest:?}");
    assert!(longest <= excused + PROMISED_FAILOVER, "an update waited for {longest:?}");
    assert_eq!(counts().iter().sum::<u64>(), updates.iter().sum::<u64>());
}

struct Process {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Process {
    fn start(number: u64, cluster: &str) -> Process {
        let mut command = run_again(&this_test());
        command.env(ORDERS_VARIABLE, format!("{number} {cluster}"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Process { output: BufReader::new(child.stdout.take().unwrap()), child }
    }

    /// The first line begins the measuring, and the second ends the work.
    fn tell(&mut self) {
        writeln!(self.child.stdin.as_ref().unwrap()).unwrap();
    }

    /// The longest wait of its clients, and how many updates they have made.
    fn result(&mut self) -> (Duration, u64) {
        let mut lines = (&mut self.output).lines().map(Result::unwrap);
        let result = lines.find_map(|line| Some(line.split_once("result ")?.1.to_owned()));
        serde_json::from_str(&result.expect("a client has failed")).unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn run_clients(process: u64, cluster: &str) {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let (longest_ms, updates, is_over) = (AtomicU64::new(0), AtomicU64::new(0), AtomicBool::new(false));
    let run_client = |index: u64| {
        let id = process * CLIENTS_EACH + index;
        thread::sleep(Duration::from_millis(2 * (index * PROCESSES + process)));
        // A program that catches signals, as any in Python does, has its clients wake more often.
        let options = Options { is_interrupted: Some(Box::new(|| false)), ..Options::default() };
        let (mut client, mut update) = (Client::connect_with(cluster, options).unwrap(), Update::new());
        update.add(id, client.open_table("t").unwrap().field::<u64>("n").unwrap(), 1);
        while !is_over.load(SeqCst) {
            let started = Instant::now();
            // On cores so crowded, a client may really stand still. Its wait goes on.
            while let Err(error) = client.update(update.clone()) {
                assert!(matches!(error, Error::Paused), "{error}");
            }
            longest_ms.fetch_max(started.elapsed().as_millis() as u64, SeqCst);
            updates.fetch_add(1, SeqCst);
            thread::sleep(REST);
        }
    };
    thread::scope(|scope| {
        (0..CLIENTS_EACH).for_each(|index| _ = scope.spawn(move || run_client(index)));
        let mut lines = stdin().lines();
        lines.next();
        longest_ms.store(0, SeqCst);
        lines.next();
        is_over.store(true, SeqCst);
    });
    let result = (Duration::from_millis(longest_ms.into_inner()), updates.into_inner());
    println!("result {}", serde_json::to_string(&result).unwrap());
}
