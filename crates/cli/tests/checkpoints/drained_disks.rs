//! A node that is draining is about to take its disk away.

use farline_admin::Admin;

use crate::common::{calm_map, json, wait_until};
use crate::lab::Lab;
use crate::restoring::restart;
use crate::trailing::member;

#[test]
fn a_checkpoint_does_not_count_on_a_node_that_is_draining() {
    let lab = Lab::new(3);
    let full = lab.full_checkpoint();
    // It has room for no shard, so the drain does not end.
    let mut newcomer = restart(&lab, 3, "--memory 64KiB");
    wait_until("it has joined", || calm_map(&lab.name()).members.len() == 4);
    lab.client().drain(member(&lab, 0).address).unwrap();

    let report = json(&mut lab.farline("checkpoint"));
    assert!(report["copies"].as_u64() < Some(3) && report["short_shards"] == 64, "{report}");
    assert!((0..3).all(|node| lab.folders(node).contains(&full)));
    lab.cut_power();
    newcomer.wait().unwrap();
}

#[test]
fn a_stop_ends_no_node_while_a_shard_is_only_on_machines_that_leave() {
    let lab = Lab::new(3);
    let newcomers = Vec::from_iter((3..6).map(|node| restart(&lab, node, "--memory 64KiB")));
    wait_until("they have joined", || calm_map(&lab.name()).members.len() == 6);
    (0..3).for_each(|node| lab.client().drain(member(&lab, node).address).unwrap());
    crate::common::fail_midway(&mut lab.farline("stop"), "only on nodes that are draining");
    assert_eq!(lab.sandbox.processes().len(), 6);
    crate::giving_up::end(&lab, newcomers);
}
