//! Members fall behind under load. They trail, keep what they have, and come back.

use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, Schema, Type};
use farline_admin::Admin;
use farline_admin::local::{LocalCluster, Plan};
use farline_protocol::map::Cause;
use farline_protocol::model::activity::Totals;
use farline_protocol::model::ids::ShardId;
use farline_transport::Disorder;
use rustix::process::Signal;

use crate::common::bench::number;
use crate::common::{cluster, connect, map, signal, stop, wait_until};
use crate::rig::{
    Numbers, active_pids, assert_replicas_agree, cause, farline, finish_load, kill, pids, serving_pids,
    start_load, wait_until_trails, wait_until_whole,
};
use crate::tally::{Tally, patient_client};
use crate::throttle::{Throttle, cluster_behind};

const FREEZE: Duration = Duration::from_secs(3);
const RETURN_MAX: Duration = Duration::from_secs(5);
/// Enough to make a member trail, and far from silence.
const LATENCY_MS: u64 = 100;

fn totals(client: &mut Client, pid: u32) -> Totals {
    let node = client.status().unwrap().nodes.into_iter().find(|node| node.pid == pid).unwrap();
    assert!(node.answering);
    node.activity.totals
}

/// `rank` is 0 for the sequencer.
fn freeze_for_three_seconds(rank: usize) {
    let cluster = cluster(Disorder::Harsh);
    let mut client = connect(&cluster);
    let numbers = Numbers::create(&mut client);
    let load = start_load(farline(&cluster), 10);
    let sleeper = pids(&wait_until_whole(cluster.name(), 5))[rank];

    let frozen = Instant::now();
    stop(sleeper);
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(FREEZE.saturating_sub(frozen.elapsed()));
            let cause = cause(&map(cluster.name()), sleeper);
            signal(sleeper, Signal::CONT);
            assert_eq!(cause, Some(Cause::Late));
        });
        numbers.add_one(&mut client).unwrap();
    });
    let woken = Instant::now();
    wait_until("it is active again", || active_pids(&map(cluster.name())).contains(&sleeper));
    println!("it was active again after {:?}", woken.elapsed());
    assert!(woken.elapsed() <= RETURN_MAX);
    assert_eq!(numbers.read(&mut client).unwrap(), 2);

    finish_load(load);
    wait_until_whole(cluster.name(), 5);
    assert!(totals(&mut client, sleeper).bytes_replayed > 0);
    cluster.pids().into_iter().for_each(|pid| assert_eq!(totals(&mut client, pid).bytes_copied, 0));
    assert_replicas_agree(&mut client);
}

#[test]
fn a_member_that_is_frozen_for_three_seconds_comes_back_without_a_copy() {
    freeze_for_three_seconds(4);
}

#[test]
fn a_sequencer_that_is_frozen_for_three_seconds_comes_back_without_a_copy() {
    freeze_for_three_seconds(0);
}

#[test]
fn a_node_that_stays_frozen_is_replaced_and_joins_again_when_it_wakes() {
    let cluster = cluster(Disorder::Harsh);
    let (mut client, mut idler) = (connect(&cluster), connect(&cluster));
    let numbers = Numbers::create(&mut client);
    assert_eq!(numbers.read(&mut idler).unwrap(), 1);
    let load = start_load(farline(&cluster), 12);
    let sleeper = pids(&map(cluster.name()))[0];

    stop(sleeper);
    wait_until("it has left the map", || {
        let map = map(cluster.name());
        let has_left = !pids(&map).contains(&sleeper);
        assert!(!has_left || map.short_shards() == 0, "it left before its shards were copied");
        has_left
    });
    numbers.add_one(&mut client).unwrap();
    signal(sleeper, Signal::CONT);
    // Both this client and the node still have the old map.
    assert_eq!(numbers.read(&mut idler).unwrap(), 2);

    wait_until_whole(cluster.name(), 5);
    finish_load(load);
    assert!(totals(&mut client, sleeper).bytes_copied > 0);
    assert_replicas_agree(&mut client);
}

/// Five nodes, and for each its process and the network in front of it.
fn cluster_with_throttles() -> (LocalCluster, Vec<(u32, Throttle)>) {
    let throttles: Vec<_> = (0..5).map(|_| Throttle::default()).collect();
    let cluster = cluster_behind(&throttles, Plan { disorder: Disorder::Harsh, ..Plan::default() });
    let nodes = cluster.pids().into_iter().zip(throttles).collect();
    (cluster, nodes)
}

fn set_latency_ms(nodes: &[(u32, Throttle)], pid: u32, latency_ms: u64) {
    nodes.iter().find(|node| node.0 == pid).unwrap().1.set_latency_ms(latency_ms);
}

/// What was acknowledged meanwhile is then only in the log of a spare, and in what the one that trails has replayed.
fn kill_the_other_two_replicas_while_one_trails(shard: ShardId) {
    let (cluster, nodes) = cluster_with_throttles();
    let mut client = connect(&cluster);
    let numbers = Numbers::create(&mut client);
    let load = start_load(farline(&cluster), 8);
    let replicas = serving_pids(&wait_until_whole(cluster.name(), 5), shard);

    set_latency_ms(&nodes, replicas[0], LATENCY_MS);
    wait_until_trails(cluster.name(), replicas[0]);
    (0..10).for_each(|_| numbers.add_one(&mut client).unwrap());
    kill(&replicas[1..]);
    assert_eq!(numbers.read(&mut client).unwrap(), 11);
    set_latency_ms(&nodes, replicas[0], 0);

    finish_load(load);
    wait_until_whole(cluster.name(), 3);
    assert_replicas_agree(&mut client);
}

#[test]
fn two_witnesses_are_killed_while_the_third_trails() {
    kill_the_other_two_replicas_while_one_trails(ShardId(0));
}

#[test]
fn two_replicas_are_killed_while_the_third_trails() {
    kill_the_other_two_replicas_while_one_trails(ShardId(1));
}

#[test]
fn three_late_nodes_of_five_never_take_the_cluster_below_three_machines() {
    let (cluster, nodes) = cluster_with_throttles();
    let load = start_load(farline(&cluster), 18);
    let (members, mut fewest) = (pids(&map(cluster.name())), 5);
    // One after the other, so that the first two stand out, and trail by the time that the third is late.
    for (&late, seconds) in members[..3].iter().zip([2, 2, 10]) {
        set_latency_ms(&nodes, late, 600);
        let end = Instant::now() + Duration::from_secs(seconds);
        wait_until("its time is up", || {
            let map = map(cluster.name());
            assert!(map.members.len() == 5 && map.takes_updates(), "{:?}", map.standings);
            fewest = fewest.min(map.machines_of(map.active()));
            Instant::now() >= end
        });
    }
    assert_eq!(fewest, 3);
    members.iter().for_each(|&pid| set_latency_ms(&nodes, pid, 0));
    assert!(number(&load.finish_clean(), "moves_per_s") > 0.0);
    wait_until_whole(cluster.name(), 5);
    assert_replicas_agree(&mut connect(&cluster));
}

/// `hinder` makes a node trail, or lets it come back.
fn change_tables_while_one_trails(cluster: &LocalCluster, hinder: impl Fn(u32, bool)) {
    let mut client = patient_client(cluster);
    let old = Tally::create(&mut client, 3000);
    let load = start_load(farline(cluster), 8);
    let replicas = serving_pids(&wait_until_whole(cluster.name(), 5), ShardId(1));

    hinder(replicas[0], true);
    wait_until_trails(cluster.name(), replicas[0]);
    // One table gives way to another of its name, and one comes and goes unseen.
    client.drop_table(&old.table).unwrap();
    let mut tally = Tally::create(&mut client, 10_000);
    let fleeting = Numbers::create(&mut client);
    client.drop_table(&fleeting.table).unwrap();
    let untouched = client.create_table("untouched", &Schema::new().plain("zero", Type::U64), 1000).unwrap();
    let failures = tally.under_load(&mut client, || {
        assert!(cause(&map(cluster.name()), replicas[0]).is_some());
        hinder(replicas[0], false);
        wait_until_whole(cluster.name(), 5);
    });
    assert_eq!(failures, 0);
    assert_replicas_agree(&mut client);

    // Now it has the only copy of some shards.
    kill(&replicas[1..]);
    assert!(tally.check(&mut client).is_empty());
    assert!(crate::common::export(&mut client, &untouched).iter().all(|&byte| byte == 0));
    assert!(client.open_table("numbers").is_err());
    finish_load(load);
    wait_until_whole(cluster.name(), 3);
}

#[test]
fn tables_are_created_and_dropped_while_a_member_is_frozen() {
    let cluster = cluster(Disorder::Harsh);
    change_tables_while_one_trails(
        &cluster,
        |pid, is_on| {
            if is_on { stop(pid) } else { signal(pid, Signal::CONT) }
        },
    );
}

#[test]
fn tables_are_created_and_dropped_while_a_late_member_follows_the_log() {
    let (cluster, nodes) = cluster_with_throttles();
    change_tables_while_one_trails(&cluster, |pid, is_on| {
        set_latency_ms(&nodes, pid, if is_on { LATENCY_MS } else { 0 })
    });
}
