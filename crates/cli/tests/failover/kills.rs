//! Nodes are killed under load, and nothing that was acknowledged is lost.

use std::collections::BTreeSet;
use std::path::Path;

use farline_admin::local::{LocalCluster, Plan, Site};
use farline_protocol::map::Cause;
use farline_transport::Disorder;

use crate::common::{FARLINE, cluster, connect, map, wait_until};
use crate::rig::{Numbers, cause, farline, finish_load, kill, pids, start_load, wait_until_whole};

#[test]
fn the_sequencer_and_another_node_are_killed_together() {
    let cluster = cluster(Disorder::Harsh);
    let load = start_load(farline(&cluster), 3);
    kill(&pids(&map(cluster.name()))[..2]);
    finish_load(load);
    wait_until_whole(cluster.name(), 3);
}

#[test]
fn two_nodes_other_than_the_sequencer_are_killed_together() {
    let cluster = cluster(Disorder::Harsh);
    let load = start_load(farline(&cluster), 3);
    kill(&pids(&map(cluster.name()))[3..]);
    finish_load(load);
    wait_until_whole(cluster.name(), 3);
}

#[test]
fn the_sequencer_is_killed_and_then_its_successor_as_the_rebuild_begins() {
    let cluster = cluster(Disorder::Harsh);
    let load = start_load(farline(&cluster), 5);
    for _ in 0..2 {
        let sequencer = pids(&map(cluster.name()))[0];
        kill(&[sequencer]);
        // A member that is only late has nothing copied.
        wait_until("the rebuild has begun", || {
            let map = map(cluster.name());
            cause(&map, sequencer) == Some(Cause::Lost) || !pids(&map).contains(&sequencer)
        });
    }
    finish_load(load);
    wait_until_whole(cluster.name(), 3);
}

#[test]
fn nodes_that_share_a_machine_hold_different_shards_and_may_fail_together() {
    let mut cluster =
        LocalCluster::without_nodes(Path::new(FARLINE), Plan { nodes: 7, ..Plan::default() }).unwrap();
    let mut add =
        |machine: &str| cluster.add_node_at(Site { machine: Some(machine.into()), ..Site::default() });
    let pids = ["a", "a", "a", "b", "c", "c", "d"].map(|machine| add(machine).unwrap());
    let mut client = connect(&cluster);
    let numbers = Numbers::create(&mut client);
    let assert_spread = || {
        let map = map(cluster.name());
        for shard in map.shard_ids() {
            let machines = map.complete_replicas(shard).map(|member| &map.members[member.index()].machine);
            assert_eq!(machines.collect::<BTreeSet<_>>().len(), 3, "shard {shard} of {map:?}");
        }
    };
    assert_spread();

    kill(&pids[..3]);
    numbers.add_one(&mut client).unwrap();
    wait_until_whole(cluster.name(), 4);
    assert_spread();

    // Three nodes are left, but on two machines.
    kill(&pids[6..]);
    wait_until("the map has changed", || cause(&map(cluster.name()), pids[6]) == Some(Cause::Lost));
    assert!(!map(cluster.name()).takes_updates());
    assert_eq!(numbers.read(&mut client).unwrap(), 2);
}
