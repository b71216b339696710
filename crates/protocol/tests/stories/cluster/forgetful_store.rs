//! C10: the configuration store goes back to an earlier value, or is emptied.

use super::*;
use farline_protocol::map::{Configuration, Map, Opened};
use std::sync::Arc;

/// Runs with the witnesses' lookouts, which belong to their hosts.
pub fn watch(rig: &mut Rig, seconds: u64) {
    for _ in 0..seconds {
        for host in rig.hosts.values_mut().filter(|host| !host.is_frozen) {
            if host.node.watched().is_some_and(|own| rig.configuration.calls_for(own)) {
                host.node.read_config_store();
            }
        }
        rig.run(1000);
    }
}

/// A cluster with one update, and the store's values from before its last two maps: an empty one, and a backup.
fn after_two_changes(mut rig: Rig) -> (Rig, Shape, [Configuration; 2]) {
    let table = rig.create(4);
    let (backup, last) = (rig.configuration.clone(), rig.hosts.len() as u16);
    rig.freeze(last);
    rig.run_until(FAILOVER_MS, |rig| !rig.is_active(last));
    rig.thaw(last);
    rig.run_until_calm();
    rig.add(table);
    (rig, table, [Configuration::default(), backup])
}

fn troubled(rig: &mut Rig) -> Vec<u16> {
    let mut nodes = Vec::from_iter(rig.hosts.keys().copied());
    nodes.retain(|&node| rig.activity(node).store_trouble.is_some());
    nodes
}

pub fn assert_no_epoch_has_two_maps(rig: &Rig) {
    for (_, map) in &rig.maps {
        assert!(rig.maps.iter().all(|(_, other)| other.epoch != map.epoch || other == map));
    }
}

#[test]
fn the_members_put_their_map_back_and_then_survive_two_crashes() {
    for value in 0..2 {
        let (mut rig, table, values) = after_two_changes(Rig::with_many_shards(5));
        let proposed = rig.configuration.proposed;
        rig.configuration = values[value].clone();
        watch(&mut rig, 1);
        assert!(rig.map().epoch > proposed && troubled(&mut rig).is_empty());
        [1, 2].into_iter().for_each(|node| rig.crash(node));
        rig.add(table);
        rig.assert_reads(table, 2);
        assert_no_epoch_has_two_maps(&rig);
    }
}

#[test]
fn they_do_so_too_if_two_have_crashed_or_restarted_meanwhile() {
    for (value, restart) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut rig, table, values) = after_two_changes(Rig::with_many_shards(5));
        rig.configuration = values[value].clone();
        for node in [1, 2] {
            rig.crash(node);
            restart.then(|| rig.start(node));
        }
        watch(&mut rig, 4);
        rig.add(table);
        rig.assert_reads(table, 2);
        assert_no_epoch_has_two_maps(&rig);
    }
}

#[test]
fn an_epoch_whose_proposal_was_forgotten_is_not_proposed_again() {
    let (mut rig, table, _) = after_two_changes(Rig::with_many_shards(5));
    let backup = rig.configuration.clone();
    rig.crash(5);
    rig.run_until(FAILOVER_MS, |rig| rig.configuration.proposed > backup.proposed);
    let forgotten = std::mem::replace(&mut rig.configuration, backup).proposed;
    watch(&mut rig, 4);
    rig.add(table);
    assert!(rig.maps.iter().all(|(_, map)| map.epoch != forgotten));
}

/// Node 1 has all the records, and is cut off with its own view of the store, which has gone back meanwhile.
#[test]
fn a_member_that_was_cut_off_does_not_go_on_from_its_old_map() {
    for is_emptied in [false, true] {
        let (mut rig, table, _) = after_two_changes(Rig::new(5));
        let (backup, left) = (rig.configuration.clone(), rig.witnesses()[1]);
        let others = Vec::from_iter((1..=5).filter(|&node| node != left));
        rig.hold(move |message| (message.from == left) != (message.to == left));
        rig.cut_off_from_store = vec![left];
        rig.add(table);
        rig.run(4000);
        let (last, maps) = (Arc::clone(rig.map()), rig.maps.len());
        // Its request has failed. Only an empty store shows it that something is wrong, so the others then have for ever.
        rig.host(left).fail_store_request();
        rig.configuration = if is_emptied { Configuration::default() } else { backup.clone() };
        rig.cut_off_from_store = others;
        rig.run(if is_emptied { 20_000 } else { 1200 });
        assert!(rig.maps[maps..].iter().all(|(_, map)| Some(map) == backup.map()), "it has gone on alone");
        rig.cut_off_from_store.clear();
        watch(&mut rig, 4);
        assert!(rig.map().epoch > last.epoch && !rig.is_active(left));
        rig.release();
        rig.add(table);
        rig.assert_reads(table, 3);
        assert_no_epoch_has_two_maps(&rig);
    }
}

#[test]
fn where_the_missing_member_could_have_gone_on_alone_every_node_says_so_until_it_is_known_to_have_ended() {
    for is_restarted in [false, true] {
        let (mut rig, table, [_, backup]) = after_two_changes(Rig::with_many_shards(3));
        rig.crash(3);
        rig.configuration = backup;
        watch(&mut rig, 10);
        assert!(rig.configuration.is_in_doubt && troubled(&mut rig) == [1, 2]);
        if is_restarted {
            rig.start(3);
        } else {
            rig.configuration = rig.configuration.confirmed(0);
        }
        watch(&mut rig, 2);
        rig.assert_reads(table, 1);
        assert!(troubled(&mut rig).is_empty());
    }
}

#[test]
fn new_nodes_found_no_second_cluster_in_a_store_that_was_emptied() {
    let settings = Settings { founders: 3, may_have_forerunner: true, ..Settings::default() };
    let (mut rig, table, _) = after_two_changes(Rig::with_settings(5, settings));
    let cluster = rig.map().cluster;
    rig.configuration = Configuration::default();
    (6..=8).for_each(|node| rig.start(node));
    rig.run(1000);
    watch(&mut rig, 5);
    assert!(rig.maps.iter().all(|(_, map)| map.cluster == cluster) && rig.is_active(8));
    rig.assert_reads(table, 1);
}

/// The backup is from the time between a stop and its restore.
#[test]
fn nor_in_one_that_has_gone_back_to_when_it_was_cleared() {
    let settings = Settings { founders: 3, may_have_forerunner: true, ..Settings::default() };
    let mut rig = Rig::with_settings(5, settings);
    let backup = rig.configuration.cleared();
    rig.configuration = backup.clone();
    watch(&mut rig, 5);
    rig.client = farline_protocol::client::ClientEngine::new(1);
    rig.client.introduce(rig.configuration.addresses());
    let (table, cluster) = (rig.create(4), rig.map().cluster);
    rig.add(table);
    rig.configuration = backup;
    (6..=8).for_each(|node| rig.start(node));
    rig.run(1000);
    watch(&mut rig, 5);
    assert!(rig.map().cluster == cluster && rig.is_active(8) && troubled(&mut rig).is_empty());
    rig.assert_reads(table, 1);
}

#[test]
fn a_second_cluster_takes_nobodys_records() {
    let (mut rig, table, _) =
        after_two_changes(Rig::with_settings(5, Settings { founders: 3, ..Settings::default() }));
    let first = Arc::clone(rig.map());
    // The store has gone back to before the first was founded. The second's epochs are the higher.
    rig.configuration = Configuration { proposed: first.epoch, ..Configuration::for_founding() };
    (6..=8).for_each(|node| rig.start(node));
    rig.run_until(FAILOVER_MS, |rig| rig.configuration.map().is_some() && !rig.configuration.is_unused);
    watch(&mut rig, 3);
    assert_eq!(troubled(&mut rig), Vec::from_iter(1..=8));
    rig.add(table);

    let displaced = rig.configuration.displaced.first().cloned().expect("the first has left its map");
    (6..=8).for_each(|node| rig.crash(node));
    rig.configuration = rig.configuration.keeping(&displaced, 7);
    watch(&mut rig, 2);
    assert!(troubled(&mut rig).is_empty());
    rig.crash(1);
    rig.assert_reads(table, 2);
}

/// Nothing takes the losers of a dispute out of the store, and a backup brings them back in any case.
#[test]
fn the_store_names_each_set_of_nodes_that_it_has_displaced() {
    let (mut rig, _, [_, backup]) =
        after_two_changes(Rig::with_settings(5, Settings { founders: 3, ..Settings::default() }));
    let first = rig.map().cluster;
    let losers = Map { cluster: !first, ..Map::clone(backup.map().expect("it had been founded")) };
    rig.configuration = Configuration {
        displaced: vec![Arc::new(Opened::first(Arc::new(losers)))],
        ..Configuration::for_founding()
    };
    (6..=8).for_each(|node| rig.start(node));
    rig.run_until(FAILOVER_MS, |rig| rig.configuration.map().is_some() && !rig.configuration.is_unused);
    watch(&mut rig, 3);
    assert_eq!(Vec::from_iter(rig.configuration.displaced.iter().map(|it| it.map.cluster)), [!first, first]);
}

#[test]
fn a_cluster_that_was_given_up_on_purpose_stays_so_when_its_map_comes_back() {
    let (mut rig, _, _) =
        after_two_changes(Rig::with_settings(5, Settings { founders: 5, ..Settings::default() }));
    let backup = rig.configuration.clone();
    rig.configuration = backup.cleared();
    watch(&mut rig, 3);
    let second = Arc::clone(rig.map());
    assert_ne!(second.cluster, backup.map().unwrap().cluster);
    rig.configuration = backup;
    watch(&mut rig, 2);
    assert!(rig.map().cluster == second.cluster && rig.map().epoch > second.epoch);
    assert!(troubled(&mut rig).is_empty());
}

/// The backup is from the moment of founding. What is left after three crashes is for a salvage.
#[test]
fn a_newcomer_that_takes_the_cluster_for_unused_costs_the_survivors_nothing() {
    let mut rig = Rig::with_many_shards(5);
    let backup = Configuration { is_unused: true, ..rig.configuration.clone() };
    rig.create(4);
    let map = Arc::clone(rig.map());
    let sequencer = rig.witnesses()[0];
    let shard = map.shards.iter().find(|it| !it.holders.contains(&map.sequencer())).unwrap();
    shard.holders.iter().for_each(|it| rig.crash(map.members[it.index()].address.port()));
    (rig.configuration, rig.cut_off_from_store) = (backup.clone(), rig.hosts.keys().copied().collect());
    rig.hold(|message| matches!(message.request(), Some(Request::Enlist(_))));
    rig.start(6);
    rig.run_until(FAILOVER_MS, |rig| rig.configuration.map().is_none());
    rig.release();
    rig.cut_off_from_store.clear();
    watch(&mut rig, 2);
    assert!(rig.configuration.map() == backup.map() && rig.activity(sequencer).table_bytes > 0);
}

#[test]
fn a_map_from_before_a_salvage_does_not_bring_back_those_that_were_given_up() {
    let (mut rig, _, _) = after_two_changes(Rig::with_many_shards(5));
    let (backup, sequencer) = (rig.configuration.clone(), rig.witnesses()[0]);
    let gone = Vec::from_iter((1..=5).filter(|&node| node != sequencer).take(3));
    gone.iter().for_each(|&node| rig.freeze(node));
    rig.run(4000);
    rig.run_until(FAILOVER_MS, |rig| {
        rig.give_up_the_missing(sequencer);
        rig.map().members.len() == 2
    });
    let salvaged = rig.map().epoch;
    rig.run(1000);
    let maps = rig.maps.len();
    rig.configuration = backup;
    gone.iter().for_each(|&node| rig.thaw(node));
    watch(&mut rig, 6);
    assert!(rig.maps[maps..].iter().all(|(_, map)| map.epoch >= salvaged));
    assert!(rig.maps[maps].1.members.len() == 2 && troubled(&mut rig).is_empty());
    assert!(gone.iter().all(|&node| rig.is_active(node)), "they have joined anew");
    assert_no_epoch_has_two_maps(&rig);
}
