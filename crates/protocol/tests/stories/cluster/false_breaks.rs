//! C11: what only looks like a break of the configuration store must not hold the cluster up.

use super::*;
use farline_protocol::node::StoreCheck;

/// Each running node finds this at its next check.
fn report(rig: &mut Rig, found: StoreCheck) {
    (rig.store_restarts, rig.store_break) = (rig.store_restarts + 1, found);
    rig.hosts.values_mut().for_each(|host| host.node.check_config_store());
}

/// Node 2 reboots with its part of the store while node 1 is paused with its own, so that node 3 finds a break.
fn reboot_beside_a_silent_machine() -> (Rig, Shape) {
    let mut rig = Rig::with_many_shards(3);
    let table = rig.create(4);
    rig.add(table);
    rig.run(1000);
    rig.freeze(1);
    rig.cut_off_from_store = vec![1, 2, 3];
    rig.crash(2);
    rig.run(2000);
    report(&mut rig, StoreCheck::Broken);
    rig.cut_off_from_store = vec![1];
    rig.start_as(2, |it| it.network = 2);
    rig.run_until(FAILOVER_MS, |rig| rig.configuration.is_in_doubt);
    rig.run(FAILOVER_MS);
    (rig, table)
}

/// Node 1 has seen no break, and what node 3 finds next is given.
fn wake_the_silent(rig: &mut Rig, found: StoreCheck) {
    report(rig, found);
    [1, 2].into_iter().for_each(|node| rig.host(node).checked_restarts = Some(rig.store_restarts));
    rig.cut_off_from_store.clear();
    rig.thaw(1);
}

#[test]
fn a_doubt_ends_when_its_break_is_withdrawn_and_not_otherwise() {
    let (mut rig, table) = reboot_beside_a_silent_machine();
    wake_the_silent(&mut rig, StoreCheck::Withdrawn);
    rig.run_until(FAILOVER_MS, |rig| !rig.configuration.is_in_doubt);
    rig.add(table);
    rig.assert_reads(table, 2);

    let (mut rig, _) = reboot_beside_a_silent_machine();
    wake_the_silent(&mut rig, StoreCheck::Unbroken);
    rig.run(2 * FAILOVER_MS);
    assert!(rig.configuration.is_in_doubt);
}

#[test]
#[ignore = "a known issue: the appeal is in the memory of that node"]
fn a_false_doubt_ends_though_the_node_that_raised_it_has_ended() {
    let (mut rig, _) = reboot_beside_a_silent_machine();
    rig.crash(3);
    rig.start_as(3, |it| it.network = 3);
    rig.run(FAILOVER_MS);
    wake_the_silent(&mut rig, StoreCheck::Withdrawn);
    rig.run(2 * FAILOVER_MS);
    assert!(!rig.configuration.is_in_doubt);
}

#[test]
fn to_withdraw_a_later_break_does_not_end_the_doubt_of_an_earlier() {
    let (mut rig, _) = reboot_beside_a_silent_machine();
    report(&mut rig, StoreCheck::Broken);
    rig.run(FAILOVER_MS);
    wake_the_silent(&mut rig, StoreCheck::Withdrawn);
    rig.run(2 * FAILOVER_MS);
    assert!(rig.configuration.is_in_doubt);
}

/// The plain members of a crowd never check the store, so any of them makes its first check as a new witness.
#[test]
fn a_crowd_opens_the_next_map_without_the_store_though_its_witnesses_make_their_first_checks() {
    let mut rig = Rig::new(48);
    let table = rig.create(4);
    rig.add(table);
    let (witnesses, epoch) = (rig.witnesses(), rig.map().epoch);
    rig.cut_off_from_store = Vec::from_iter((1..=48).filter(|it| !witnesses.contains(it)));
    witnesses.iter().for_each(|&witness| rig.host(witness).checked_restarts = None);
    // The members stay sealed for a few rounds of probes.
    rig.store_lag_ms = 300;
    rig.crash(48);
    rig.run_until(FAILOVER_MS, |rig| rig.map().epoch > epoch);
    rig.run(100);
    let key = rig.map().reader_key();
    let unopened = Vec::from_iter((1..48).filter(|it| !rig.hosts[it].memory.registry().admits(key)));
    assert_eq!(unopened, [0; 0]);
    rig.add(table);
}

/// Node 3 has a replica of the only shard. So it could have gone on alone, and the store have forgotten that.
#[test]
fn a_large_cluster_still_takes_the_time_before_a_first_check_for_a_break_when_that_matters() {
    for is_first in [false, true] {
        let mut rig = Rig::new(18);
        let table = rig.create(4);
        rig.add(table);
        rig.freeze(3);
        rig.hosts.values_mut().filter(|_| is_first).for_each(|host| host.checked_restarts = None);
        rig.run(2 * FAILOVER_MS);
        assert_eq!([rig.is_active(3), rig.configuration.is_in_doubt], [is_first; 2]);
    }
}
