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

/// The nodes have drawn a first map, under which none has heard from another.
fn founded_behind_a_firewall() -> Rig {
    let mut rig = Rig::with_only(5, &[]);
    (rig.configuration.opened, rig.configuration.may_found) = (None, true);
    rig.hold(|_| true);
    (1..=5).for_each(|node| rig.start(node));
    rig.run_until(FAILOVER_MS, |rig| rig.configuration.map().is_some());
    rig
}

fn restart_all(rig: &mut Rig) {
    (1..=5).for_each(|node| rig.crash(node));
    rig.release();
    (1..=5).for_each(|node| rig.start(node));
}

#[test]
fn the_nodes_begin_again_if_no_founder_is_left_of_a_cluster_that_never_served() {
    let mut rig = founded_behind_a_firewall();
    rig.run(FAILOVER_MS);
    let first = rig.map().cluster;
    restart_all(&mut rig);
    rig.run_until(FAILOVER_MS, |rig| rig.configuration.map().is_some_and(|map| map.cluster != first));
    rig.run_until(FAILOVER_MS, |rig| !rig.configuration.is_unused);
}

#[test]
fn the_nodes_begin_again_if_the_founders_of_a_cluster_that_never_served_are_out_of_reach() {
    let mut rig = founded_behind_a_firewall();
    let first = rig.map().cluster;
    (1..=5).for_each(|node| rig.freeze(node));
    rig.release();
    (6..=10).for_each(|node| rig.start(node));
    rig.run_until(4 * FAILOVER_MS, |rig| !rig.configuration.is_unused);
    assert_ne!(rig.map().cluster, first);
}

#[test]
fn a_cluster_serves_only_once_the_store_says_so_and_then_never_begins_again() {
    let mut rig = founded_behind_a_firewall();
    rig.cut_off_from_store = (1..=5).collect();
    rig.release();
    rig.run(1000);
    rig.client.introduce(rig.configuration.addresses());
    rig.begin_creating(4);
    rig.run(1000);
    assert!(!rig.client.has_done());
    rig.cut_off_from_store.clear();
    assert!(matches!(rig.await_response(), Response::Described(it) if it.tables.len() == 1));
    let first = rig.map().cluster;
    restart_all(&mut rig);
    rig.run(2 * FAILOVER_MS);
    assert_eq!(rig.map().cluster, first);
}

#[test]
fn a_cluster_that_is_refused_a_salvage_before_it_has_served_is_in_use_once_its_members_are_back() {
    let mut rig = founded_behind_a_firewall();
    let first = rig.witnesses();
    let trailing = Vec::from_iter((1..=5).filter(|node| !first.contains(node)));
    // Its sequencer never gets to say that it is in use.
    rig.cut_off_from_store = vec![first[0]];
    trailing.iter().for_each(|&node| rig.freeze(node));
    rig.release();
    rig.run_until(FAILOVER_MS, |rig| trailing.iter().all(|&node| !rig.is_active(node)));
    rig.cut_off_from_store = first.clone();
    rig.run(500);
    assert!(rig.configuration.is_unused);
    first.iter().for_each(|&node| rig.freeze(node));
    trailing.iter().for_each(|&node| rig.thaw(node));
    rig.run(FAILOVER_MS);
    super::trailing_takes_over::assert_no_salvage(&mut rig, trailing[0]);
    rig.cut_off_from_store.clear();
    first.iter().for_each(|&node| rig.thaw(node));
    rig.run_until(FAILOVER_MS, |rig| !rig.configuration.is_unused);
}

#[test]
fn the_witnesses_learn_that_another_founder_has_cleared_their_map() {
    let mut rig = Rig::new(5);
    rig.run(1000);
    // Only node 5 has cause to read the store, since nobody probes it for a while.
    rig.configuration = rig.configuration.cleared();
    rig.cut_off_from_store = vec![1, 2, 3, 4];
    rig.hold(|message| message.from == 5 || message.to == 5);
    rig.run_until(FAILOVER_MS, |rig| !rig.configuration.founders.is_empty());
    rig.release();
    rig.run(1000);
    rig.cut_off_from_store.clear();
    rig.run_until(2 * FAILOVER_MS, |rig| rig.configuration.map().is_some());
}
