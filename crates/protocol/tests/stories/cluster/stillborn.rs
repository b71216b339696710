//! A first map of which some founders had ended before it was drawn.

use super::*;

#[test]
fn the_nodes_begin_again_whichever_founders_are_alive() {
    let singles = (1..=7).map(|node| vec![node]);
    let witnesses = Rig::with_many_shards(7).serving();
    for alive in singles.chain([witnesses]) {
        let mut rig = Rig::with_only(7, &alive);
        rig.run_until(FAILOVER_MS, |rig| rig.configuration.map().is_none());
    }
}

#[test]
fn a_cluster_that_has_had_a_table_waits_for_its_members() {
    let mut rig = Rig::with_many_shards(7);
    rig.create(4);
    (2..=7).for_each(|node| rig.crash(node));
    rig.run(FAILOVER_MS);
    assert!(rig.configuration.map().is_some());
}
