//! More is lost than the promises cover. The cluster says so, and still tells no lie.

use std::time::Duration;

use farline::{Client, Completion, Error, Schema, Table, Type};
use farline_admin::local::Plan;
use farline_admin::{Admin, shortfall};
use farline_protocol::map::{Cause, Map};
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::listing::listed;

use crate::common::{PATIENCE, cluster_with, complete, connect, fail, map, wait_until};
use crate::rig::{
    Numbers, RECORDS, cause, farline, kill, pids, restart, stop_every_replica, wait_until_whole,
};

#[test]
fn on_two_machines_reads_go_on_and_updates_wait_for_a_third() {
    let mut cluster = cluster_with(Plan { nodes: 3, ..Plan::default() });
    let mut client = connect(&cluster);
    let numbers = Numbers::create(&mut client);
    kill(&pids(&map(cluster.name()))[..1]);
    assert_eq!(numbers.read(&mut client).unwrap(), 1);

    client.set_timeout(Duration::from_secs(2));
    let error = numbers.add_one(&mut client).unwrap_err();
    assert!(matches!(&error, Error::TimedOut(reason) if reason.contains("three machines")), "{error:?}");
    client.set_timeout(PATIENCE);
    assert_eq!(numbers.read(&mut client).unwrap(), 1);
    assert!(client.status().unwrap().short_shards > 0);

    cluster.add_node().unwrap();
    numbers.add_one(&mut client).unwrap();
    wait_until_whole(cluster.name(), 3);
    assert_eq!(numbers.read(&mut client).unwrap(), 2);
}

#[test]
fn when_memory_is_short_of_three_copies_updates_go_on_and_dropping_a_table_restores_them() {
    let plan = Plan { nodes: 4, memory_bytes: Some(16 << 20), ..Plan::default() };
    let cluster = cluster_with(plan);
    let mut client = connect(&cluster);
    // Its 18 MiB fit while a node has three shards in four, and not once it needs them all.
    let (numbers, ballast) = (Numbers::create(&mut client), create_ballast(&mut client, 300_000));
    let short = lose_a_node(cluster.name());
    assert!(short.active().count() == 3 && !short.has_placed_every_replica(), "{short:?}");
    numbers.add_one(&mut client).unwrap();
    assert_eq!(numbers.read(&mut client).unwrap(), 2);
    assert!(client.status().unwrap().short_shards > 0);

    client.drop_table(&ballast).unwrap();
    numbers.add_one(&mut client).unwrap();
    wait_until_whole(cluster.name(), 3);
    assert_eq!(numbers.read(&mut client).unwrap(), 3);
}

#[test]
fn when_only_machines_are_short_dropping_a_table_waits_and_does_not_change_the_map() {
    let cluster = cluster_with(Plan { nodes: 3, ..Plan::default() });
    let mut client = connect(&cluster);
    let (numbers, ballast) = (Numbers::create(&mut client), create_ballast(&mut client, 1));
    let short = lose_a_node(cluster.name());
    assert_updates_wait(&mut client, &numbers);
    client.set_timeout(Duration::from_secs(2));
    let error = client.drop_table(&ballast).unwrap_err();
    assert!(error.to_string().contains("three machines"), "{error}");
    assert_eq!(client.read(&ballast, &[0]).unwrap().len(), 1);
    assert_eq!(map(cluster.name()).epoch, short.epoch);
}

fn create_ballast(client: &mut Client, records: u64) -> Table {
    client.create_table("ballast", &Schema::new().plain("weight", Type::U64), records).unwrap()
}

/// Returns the last map that the loss brings about, so that any later one has another reason.
fn lose_a_node(cluster: &str) -> Map {
    let victim = pids(&map(cluster))[0];
    kill(&[victim]);
    wait_until("the others have copied what they can", || {
        let after = map(cluster);
        cause(&after, victim) == Some(Cause::Lost) && !after.is_rebuilding()
    });
    map(cluster)
}

#[track_caller]
fn assert_updates_wait(client: &mut Client, numbers: &Numbers) {
    // A read first, so that the client has the map before its time is cut short.
    assert_eq!(numbers.read(client).unwrap(), 1);
    client.set_timeout(Duration::from_secs(2));
    let error = numbers.add_one(client).unwrap_err();
    assert!(matches!(&error, Error::TimedOut(reason) if reason.contains("with room")), "{error:?}");
    client.set_timeout(PATIENCE);
}

#[test]
fn when_a_shard_has_no_complete_replica_the_cluster_names_it_and_serves_no_zeros() {
    let mut cluster = cluster_with(Plan::default());
    let mut client = connect(&cluster);
    let numbers = Numbers::create(&mut client);
    let before = stop_every_replica(cluster.name(), 5, ShardId(1));
    let victims = before.placement(ShardId(1)).serving();
    let stranded: Vec<_> = before
        .shard_ids()
        .filter(|&shard| before.complete_replicas(shard).all(|member| victims.contains(&member)))
        .map(|shard| shard.0)
        .collect();
    let (victims, lost) = (
        victims.iter().map(|member| &before.members[member.index()]),
        format!("shards {}", listed(&stranded)),
    );

    kill(&victims.clone().map(|member| member.pid).collect::<Vec<_>>());
    // Empty nodes at the same addresses must not be taken for the old ones.
    victims.for_each(|victim| _ = restart(&mut cluster, victim));
    fail(farline(&cluster).arg("status"), &lost);

    client.set_timeout(Duration::from_secs(3));
    for error in [numbers.read(&mut client).unwrap_err(), numbers.add_one(&mut client).unwrap_err()] {
        assert!(error.to_string().contains(&lost), "{error}");
    }
    client.set_timeout(Duration::from_secs(1));
    (0..RECORDS).for_each(|id| client.submit_read(id, [numbers.table.record(id)]).unwrap());
    for completion in complete(&mut client, RECORDS as usize) {
        if let Completion::Read { result: Ok(records), .. } = completion {
            assert_eq!(records.get(0, numbers.field), 1);
        }
    }
    // A message names only the first of many.
    let named = shortfall(cluster.name()).unwrap().shards;
    assert_eq!(Vec::from_iter(named.iter().map(|it| it.shard)), stranded);
    assert_eq!(map(cluster.name()), before);
}
