//! The status of a cluster that does not serve, which is when an operator needs it most.

use std::collections::BTreeSet;
use std::time::Duration;

use farline_admin::Admin;
use farline_admin::local::Plan;
use farline_protocol::model::ids::ShardId;
use serde_json::Value;

use crate::common::{Sandbox, cluster_with, connect, map, stop};

#[test]
fn it_names_the_silent_members_while_no_cut_can_close() {
    let cluster = cluster_with(Plan { nodes: 4, ..Plan::default() });
    let (mut client, map) = (connect(&cluster), map(cluster.name()));
    let victims: BTreeSet<_> =
        map.placement(ShardId(1)).serving().iter().map(|member| map.members[member.index()].pid).collect();
    victims.iter().copied().for_each(stop);
    client.set_timeout(Duration::from_secs(3));
    client.tables().expect_err("a cut has closed without any replica of a shard");

    let nodes = client.status().unwrap().nodes;
    assert_eq!(nodes.len(), 4);
    assert_eq!(
        BTreeSet::from_iter(nodes.iter().filter(|node| !node.answering).map(|node| node.pid)),
        victims
    );

    // The command has never heard from a node that serves.
    let sandbox = Sandbox::new();
    let output = sandbox.farline("status --json").env("FARLINE_CLUSTER", cluster.name()).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    let printed: Value = serde_json::from_slice(&output.stdout).unwrap();
    let silent = printed["nodes"].as_array().unwrap().iter().filter(|node| node["answering"] == false);
    assert_eq!(BTreeSet::from_iter(silent.map(|node| node["pid"].as_u64().unwrap() as u32)), victims);
}
