//! The promises, checked from outside: through the public client and the `farline` command alone, by a
//! workload and a checker that were written from the documents and share no code with the store.
//!
//! Clients write down what they send and get back while nodes and writers fail under load. `history` says
//! what is written down, `check` and `order` judge it, and `planted` shows that they catch faults.
//! `run` sets up the `cluster` and the `workers`, each of which is a `recorder`.
//!
//! `FARLINE_SEED` repeats a run's choices, though not its timing.

mod ballast;
mod check;
mod cluster;
mod history;
mod order;
mod planted;
mod proxy;
mod recorder;
mod run;
mod stops;
mod workers;

use check::{FAILOVER_US, STOPPED_WRITER_US, count};
use cluster::{Links, NODES};
use history::{Answer, History, now_us};
use run::{PROBER, Run};
use rustix::process::Signal;

/// The test that a worker process is started as.
const HOST_OF_WORKERS: &str = "writers_stop_holding_locks";

#[test]
fn writers_stop_holding_locks() {
    workers::play_role_if_given();
    let mut run = Run::start("harsh", Links::Direct);
    run.sleep_ms(300..600);
    // These two stop wherever they happen to be, on the hot records.
    run.kill_worker(3);
    run.without_worker(0, stops::stop_writers);
    run.finish(STOPPED_WRITER_US, planted::require_all_caught);
}

#[test]
fn any_two_nodes_crash() {
    let mut run = Run::start("mild", Links::Direct);
    for (first, second) in (0..NODES).flat_map(|first| (first + 1..NODES).map(move |second| (first, second)))
    {
        let members = run.recover();
        let pair = [members[first], members[second]];
        pair.iter().for_each(|&node| run.cluster.nodes[node].signal(Signal::KILL));
        if (first, second) == (0, 2) {
            run.kill_worker(1);
        }
        run.outlast(&pair);
        pair.iter().for_each(|&node| run.cluster.restart(node));
    }
    run.finish(FAILOVER_US, require_every_answer);
}

#[test]
fn nodes_fail_during_recovery() {
    let mut run = Run::start("harsh", Links::Direct);
    // The sequencer, then its heir: about when that claims the map, or once it has and is rebuilding.
    for claimed in [false, true, false] {
        let members = run.recover();
        run.cluster.nodes[members[0]].signal(Signal::KILL);
        let heir = if claimed {
            run.cluster.wait_until_set_aside(&members[..1])[0]
        } else {
            run.sleep_ms(240..360);
            members[1]
        };
        run.cluster.nodes[heir].signal(Signal::KILL);
        run.outlast(&[members[0], heir]);
        [members[0], heir].iter().for_each(|&node| run.cluster.restart(node));
    }

    // Two come back at their addresses, empty, before anyone has missed them.
    let members = run.recover();
    [members[0], members[run.random.usize(1..NODES)]].iter().for_each(|&node| run.cluster.restart(node));

    // The sequencer pauses too briefly to be replaced.
    let members = run.recover();
    run.cluster.nodes[members[0]].signal(Signal::STOP);
    run.sleep_ms(300..1000);
    run.cluster.nodes[members[0]].signal(Signal::CONT);

    // The sequencer and a worker sleep through a failover, in which another node dies, and wake together.
    let members = run.recover();
    let other = members[run.random.usize(1..NODES)];
    run.without_worker(0, |run| {
        run.cluster.nodes[members[0]].signal(Signal::STOP);
        run.sleep_ms(0..1800);
        run.cluster.nodes[other].signal(Signal::KILL);
        run.outlast(&[members[0], other]);
        run.cluster.nodes[members[0]].signal(Signal::CONT);
    });
    run.cluster.restart(other);
    run.finish(FAILOVER_US, require_every_answer);
}

#[test]
fn nodes_are_cut_off_with_clients() {
    let mut run = Run::start("harsh", Links::Proxied);
    let other = run.random.usize(1..NODES);
    for (ranks, worker) in [(vec![0], 2), (vec![0, other], 2), (vec![other], 3)] {
        let members = run.recover();
        let nodes: Vec<_> = ranks.iter().map(|&rank| members[rank]).collect();
        let parted = nodes
            .iter()
            .map(|&node| &run.cluster.nodes[node])
            .chain([worker, PROBER].map(|number| run.worker(number)));
        let start_us = now_us();
        run.cluster.proxies.cut(nodes.clone(), parted.map(|process| process.0.id()).collect());
        run.outlast(&nodes);
        // Time for the clients that are cut off to be given a stale answer.
        run.sleep_ms(500..1000);
        run.cluster.proxies.heal();
        run.history.absences.extend([worker, PROBER].map(|number| (number, start_us..now_us())));
    }
    run.finish(FAILOVER_US, require_every_answer);
}

#[test]
fn the_network_flips_bits() {
    let mut run = Run::start("mild", Links::Proxied);
    for _ in 0..200 {
        run.cluster.proxies.flip_a_bit();
        run.sleep_ms(10..30);
    }
    let log = |node| std::fs::read_to_string(run.directory.join(format!("node-{node}.log"))).unwrap();
    let logs = String::from_iter((0..NODES).map(log));
    run.finish(FAILOVER_US, |_| {
        assert!(logs.contains("arrived damaged") && logs.contains("reached the other side damaged"));
    });
}

/// A run in which one of these never came up has not checked what it means.
fn require_every_answer(history: &History) {
    assert!(count(history, |operation| matches!(operation.answer, Answer::Committed)) > 0);
    assert!(count(history, |operation| matches!(operation.answer, Answer::Refused(_))) > 0);
    assert!(count(history, |operation| matches!(operation.answer, Answer::Failed)) > 0);
    assert!(count(history, |operation| operation.doubted) > 0);
}
