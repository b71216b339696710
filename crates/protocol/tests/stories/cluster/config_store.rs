//! A configuration store that answers slowly, or just as something else happens.

use super::*;

#[test]
fn a_change_of_map_ends_however_slowly_the_store_answers() {
    for (lag_ms, victim) in [250, 500, 900, 2000, 4000].into_iter().flat_map(|it| [(it, 1), (it, 5)]) {
        let mut rig = Rig::new(5);
        let table = rig.create(4);
        rig.add(table);
        rig.store_lag_ms = lag_ms;
        rig.freeze(victim);
        rig.begin_adding(table, 0..4);
        // A change takes two swaps, and each may have to wait for a read.
        rig.run_until(1000 + 4 * lag_ms, |rig| rig.client.has_done());
        rig.await_commit();
        rig.thaw(victim);
        rig.run_until(FAILOVER_MS + 8 * lag_ms, |rig| rig.is_active(victim));
        rig.assert_reads(table, 2);
    }
}

#[test]
fn a_coordinator_that_loses_the_store_after_its_proposal_is_overtaken() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    let proposed = rig.configuration.proposed;
    rig.freeze(5);
    rig.run_until(1000, |rig| rig.configuration.proposed > proposed);
    rig.cut_off_from_store.push(1);
    rig.add(table);
}

#[test]
fn a_member_that_reaches_the_store_makes_the_map_if_no_witness_does() {
    let cases: [(&[usize], &[usize]); 4] =
        [(&[0], &[1, 2]), (&[1], &[0, 2]), (&[2], &[0, 1]), (&[0, 1, 2], &[6])];
    for (cut_off, crashed) in cases {
        let mut rig = Rig::with_many_shards(7);
        let (table, witnesses) = (rig.create(4), rig.witnesses());
        let order = [witnesses.clone(), (1..=7).filter(|it| !witnesses.contains(it)).collect()].concat();
        rig.cut_off_from_store = cut_off.iter().map(|&rank| order[rank]).collect();
        crashed.iter().for_each(|&rank| rig.crash(order[rank]));
        rig.add(table);
        rig.assert_reads(table, 1);
    }
}

#[test]
fn an_order_to_salvage_gets_through_to_a_slow_store() {
    let mut rig = Rig::new(5);
    rig.create(4);
    rig.store_lag_ms = 400;
    (1..=3).for_each(|node| rig.crash(node));
    rig.run(4000);
    let epoch = rig.map().epoch;
    // The command repeats its order like this.
    for _ in 0..30 {
        rig.give_up_the_missing(4);
        rig.run(100);
    }
    assert!(rig.map().epoch > epoch);
}

/// Node 4 stalls with a read of the store under way, and an order to salvage waits for it. Meanwhile the missing
/// members come back, and the cluster goes on. Node 4 then finds the order and the store's response in one turn.
#[test]
fn a_late_order_to_salvage_leaves_a_newer_map_in_the_store() {
    let mut rig = Rig::new(7);
    let table = rig.create(4);
    rig.add(table);
    (1..=3).for_each(|node| rig.freeze(node));
    rig.run(4000);
    let (node, epoch) = (rig.host(4).id, rig.map().epoch);
    let survey = rig.ask(Some(4), &Request::Salvage { node, epoch, given_up: None, spared: Vec::new() });
    let Response::Missing { members, .. } = survey else { panic!("the response is {survey:?}") };
    rig.cut_off_from_store.push(4);
    rig.run(300);
    rig.freeze(4);
    rig.begin_asking(Some(4), &Request::Salvage { node, epoch, given_up: Some(members), spared: Vec::new() });
    rig.run(5);
    (1..=3).for_each(|node| rig.thaw(node));
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(4));
    rig.run(100);

    rig.thaw(4);
    rig.cut_off_from_store.clear();
    rig.await_response();
    rig.run(10_000);
    assert!(rig.maps.is_sorted_by_key(|(_, map)| map.epoch), "the store has gone back to an old map");
    rig.crash(7);
    rig.add(table);
    rig.assert_reads(table, 2);
}

#[test]
fn a_member_that_the_sequencer_cannot_reach_learns_that_updates_wait_for_the_store() {
    let mut rig = Rig::new(5);
    let (table, sequencer) = (rig.create(4), rig.witnesses()[0]);
    rig.cut_off_from_store = (1..=5).collect();
    rig.hold(move |message| [(sequencer, 5), (5, sequencer)].contains(&(message.from, message.to)));
    rig.begin_adding(table, 0..4);
    rig.run_until(FAILOVER_MS, |rig| (1..=5).all(|node| rig.activity(node).stall.is_some()));
    rig.release();
    rig.run_until(FAILOVER_MS, |rig| (1..=5).all(|node| rig.activity(node).stall.is_none()));
}

#[test]
fn a_member_that_trails_forgets_a_stall_of_which_the_sequencer_can_tell_it_no_more() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.freeze(5);
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(5));
    rig.add(table);
    rig.cut_off_from_store = (1..=5).collect();
    rig.thaw(5);
    rig.freeze(4);
    rig.run_until(FAILOVER_MS, |rig| rig.activity(5).stall.is_some());
    rig.run(500);
    let sequencer = rig.witnesses()[0];
    rig.hold(move |message| (message.from, message.to) == (sequencer, 5) && message.request().is_some());
    rig.thaw(4);
    rig.add(table);
    rig.run_until(FAILOVER_MS, |rig| (1..=5).all(|node| rig.activity(node).stall.is_none()));
}
