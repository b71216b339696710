//! Restarts that wait only for what `farline status` says, as the documents have an operator do.

use std::collections::BTreeSet;

use farline::Options;
use farline_admin::local::{LocalCluster, Plan};
use serde_json::Value;

use crate::common::{calm_map, cluster_with, wait_until};
use crate::rig::{assert_replicas_agree, farline, kill, pids, restart, wait_until_whole};
use crate::tally::{Tally, patient_client};

fn says_none_is_short(cluster: &LocalCluster) -> Option<Value> {
    let output = farline(cluster).args(["status", "--json"]).output().unwrap();
    let status: Value = serde_json::from_slice(&output.stdout).ok().filter(|_| output.status.success())?;
    (status["short_shards"] == 0).then_some(status)
}

/// With no member left, the map cannot change, and so says for good that every shard is whole.
#[test]
fn a_new_process_does_not_pass_for_the_member_at_its_address() {
    let mut cluster = cluster_with(Plan { nodes: 3, ..Plan::default() });
    let map = calm_map(cluster.name());
    kill(&pids(&map));
    map.members.iter().for_each(|member| _ = restart(&mut cluster, member));
    let mut status = None;
    wait_until("a new process answers", || {
        status = farline_admin::status(cluster.name(), Options::default()).ok();
        status.is_some()
    });
    let status = status.unwrap();
    assert_eq!(status.short_shards, map.shards.len());
    assert!(status.nodes.iter().all(|node| !node.answering));
}

#[test]
fn a_rolling_restart_of_two_nodes_at_a_time_under_load_loses_nothing() {
    let mut cluster = cluster_with(Plan::default());
    let mut client = patient_client(&cluster);
    let mut tally = Tally::create(&mut client, 1 << 17);
    let mut members = calm_map(cluster.name()).members;
    let failures = tally.under_load(&mut client, || {
        for turn in [[0, 1], [2, 3], [4, 0], [1, 2], [3, 4]] {
            let ended = turn.map(|node| members[node].pid);
            kill(&ended);
            turn.into_iter().for_each(|node| members[node].pid = restart(&mut cluster, &members[node]));
            wait_until("no shard is short", || {
                let Some(status) = says_none_is_short(&cluster) else { return false };
                let has_ended = |node: &Value| ended.iter().any(|&pid| node["pid"] == pid);
                let mut nodes = status["nodes"].as_array().unwrap().iter();
                assert!(!nodes.any(|node| has_ended(node) && node["answering"] == true), "{status}");
                true
            });
        }
    });
    wait_until_whole(cluster.name(), 5);
    assert_eq!((failures, tally.check(&mut client)), (0, BTreeSet::new()));
    assert_replicas_agree(&mut client);
}
