//! What the sequencer is spared where there are many machines, or many writers.

use super::rig::CLIENT;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Token};
use farline_protocol::map::Placement;
use farline_protocol::model::ids::CutNumber;
use farline_protocol::wire::layout::CONTROL;
use farline_protocol::wire::message::Command;
use farline_protocol::wire::passing::Call;
use farline_verbs::outbox;
use std::collections::BTreeSet;
use std::sync::Arc;

const MACHINES: u16 = 17;

#[test]
fn the_sequencer_of_a_large_cluster_leads_one_shard_and_calls_a_member_once_for_each_cut() {
    let mut rig = Rig::with_many_shards(MACHINES);
    let table = rig.create(4);
    rig.add(table);
    let map = rig.map();
    assert_eq!(map.shard_ids().filter(|&shard| map.primary(shard) == map.sequencer()).count(), 1);
    let count = |is_it: fn(&Request) -> bool| rig.delivered.iter().filter(|(_, it)| is_it(it)).count();
    let cuts = count(|it| matches!(it, Request::Apply(_))) / usize::from(MACHINES - 1);
    assert_eq!(count(|it| matches!(it, Request::Store(_))), 2 * cuts);
}

#[test]
fn the_witnesses_of_a_large_cluster_lead_no_other_shard_and_are_asked_for_no_records() {
    let mut rig = Rig::with_many_shards(MACHINES);
    let table = rig.create(1000);
    let (map, witnesses) = (rig.map().clone(), rig.witnesses());
    let led = map.shards.iter().filter(|it| map.witnesses().contains(&it.holders[0]));
    assert!(led.clone().count() <= 2, "among so few machines, a second shard may have no other holders");
    assert!(led.flat_map(|it| &it.holders).all(|it| map.witnesses().contains(it)));
    let has_second_witness = |shard| {
        map.placement(shard).serving().iter().map(|it| map.witnesses().contains(it)).eq([false, true, false])
    };
    let places =
        Vec::from_iter((0..1000).map(|id| table.place(id)).filter(|it| has_second_witness(it.shard())));
    let late = map.members[map.primary(places[0].shard()).index()].address.port();
    let fetches_records = |it: &Message| matches!(&it.body, Body::Verbs(_, verbs) if outbox::parse(verbs).flatten().any(|it| it.region != CONTROL));
    rig.hold(move |it| fetches_records(it) && (it.to == late || witnesses.contains(&it.to)));
    rig.client.read(Token { serial: 0, tag: 0 }, Time::MAX, &places, None);
    rig.run_until(100, |rig| rig.client.has_done());
    assert_eq!(Vec::from_iter(rig.wire.iter().filter(|it| fetches_records(it)).map(|it| it.to)), [late]);
}

#[test]
fn the_witnesses_of_32_machines_lead_one_shard_between_them() {
    let rig = Rig::with_many_shards(32);
    let map = rig.map();
    assert_eq!(map.shard_ids().filter(|&shard| map.witnesses().contains(&map.primary(shard))).count(), 1);
}

/// The client has made one update, on the machine of node 9.
fn with_a_client_beside_a_node() -> (Rig, Shape) {
    let mut rig = Rig::new(MACHINES);
    rig.client = ClientEngine::new(1).on_machine(member(9).machine);
    rig.client.introduce(rig.configuration.addresses());
    let table = rig.create(4);
    rig.add(table);
    (rig, table)
}

fn begin_a_slow_change_of_map(rig: &mut Rig, store_lag_ms: u64) {
    rig.store_lag_ms = store_lag_ms;
    rig.start(MACHINES + 1);
    rig.run_until(20_000, |rig| !rig.hosts[&1].memory.registry().admits(rig.map().reader_key()));
}

fn is_join(message: &Message) -> bool {
    match message.request() {
        Some(Request::Bundle(calls)) => calls.iter().any(|call| matches!(call, Call::Join { .. })),
        request => matches!(request, Some(Request::CommandHolding(Command::Join { .. }, _))),
    }
}

fn asked_for_the_view(rig: &Rig) -> impl Iterator<Item = u16> {
    rig.wire.iter().filter(|it| matches!(it.request(), Some(Request::Describe(_)))).map(|it| it.to)
}

#[test]
fn a_writer_gets_a_new_map_from_its_own_machine_and_joins_once() {
    let (mut rig, table) = with_a_client_beside_a_node();
    // Its request to join leaves before its node is sealed, and is still on its way when it learns of the map.
    rig.hold(|it| is_join(it) || (it.to == 9 && matches!(it.request(), Some(Request::Seal { .. }))));
    begin_a_slow_change_of_map(&mut rig, 200);
    rig.begin_adding(table, 0..4);
    let mut asked = BTreeSet::new();
    for joins in [1, 2] {
        rig.run_until(FAILOVER_MS, |rig| {
            asked.extend(asked_for_the_view(rig));
            rig.wire.iter().filter(|it| is_join(it)).count() == joins
        });
        rig.hold(is_join);
    }
    assert_eq!(asked, BTreeSet::from([9]));
    rig.release();
    rig.await_commit();
    assert_eq!(rig.activity(1).writers, Some(1));
}

#[test]
fn a_writer_leaves_the_sequencer_and_the_store_alone_however_long_the_map_takes() {
    let (mut rig, table) = with_a_client_beside_a_node();
    begin_a_slow_change_of_map(&mut rig, 2800);
    rig.delivered.clear();
    rig.begin_adding(table, 0..4);
    let mut asked = BTreeSet::new();
    let waited_ms = rig.run_until(20_000, |rig| {
        asked.extend(asked_for_the_view(rig));
        assert!(!rig.client.needs_introduction() && !rig.wire.iter().any(is_join));
        rig.maps.len() == 2
    });
    assert!(waited_ms > 2500 && asked.len() <= 2, "it has asked {asked:?} in {waited_ms} ms");
    rig.hold(|message| message.to != 9 && matches!(message.request(), Some(Request::Listen(_))));
    rig.await_commit();
    assert!(!rig.is_holding(), "it listens only at its own node");
    let mut calls = rig.delivered.iter().filter(|(from, _)| *from == CLIENT);
    assert!(
        calls.all(|(_, it)| matches!(it, Request::Describe(_) | Request::PassOn { .. } | Request::Listen(_)))
    );
}

#[test]
fn a_client_that_wants_a_ferry_says_whether_the_node_on_its_machine_is_alive() {
    let (mut rig, table) = with_a_client_beside_a_node();
    rig.serving().into_iter().for_each(|holder| rig.freeze(holder));
    rig.begin_adding(table, 0..4);
    rig.run(5000);
    assert!(rig.client.nodes_that_miss_each_other().is_some() && rig.client.has_own_node());
    rig.freeze(9);
    rig.run_until(FAILOVER_MS, |rig| !rig.client.has_own_node());
}

#[test]
fn a_rack_that_comes_back_leaves_the_change_of_map_to_its_coordinator() {
    let mut rig = Rig::going_round(24, Settings::default());
    let table = rig.create(4);
    rig.add(table);
    let (map, witnesses) = (Arc::clone(rig.map()), rig.witnesses());
    let numbers =
        |it: &Placement| Vec::from_iter(it.holders.iter().map(|it| map.members[it.index()].address.port()));
    let rack = map.shards.iter().map(numbers).find(|it| it.iter().all(|it| !witnesses.contains(it))).unwrap();
    let cut = rack.clone();
    rig.hold(move |it| cut.contains(&it.from) != cut.contains(&it.to));
    rig.run(4000);
    let (proposed, last) = (rig.configuration.proposed, rack[2]);
    let coordinator = *rig.hosts.iter().find(|(_, it)| it.id == rig.configuration.coordinator).unwrap().0;
    assert!(proposed > map.epoch && rig.map().epoch == map.epoch);
    // The change takes a while, and nobody's links to the last member are back. Of its own, that to the coordinator is slowest.
    let is_slow = move |it: &Message| {
        it.request().is_some_and(|request| {
            matches!(request, Request::Seal { .. }) || (it.to == last && it.from != last)
        })
    };
    rig.hold(move |it| is_slow(it) || (it.from, it.to) == (last, coordinator));
    rig.run(700);
    rig.hold(is_slow);
    rig.run(1500);
    assert_eq!(rig.configuration.proposed, proposed);
}

#[test]
fn a_client_goes_on_in_time_whatever_befalls_its_node_as_it_joins() {
    let faults: [fn(&mut Rig); 4] = [
        |rig| rig.freeze(9),
        |rig| rig.crash(9),
        |rig| rig.hold(|it| it.from != CLIENT && it.to != CLIENT && (it.from == 9) != (it.to == 9)),
        |rig| {
            rig.cut_off_from_store.push(9);
            rig.hold(|it| it.from != CLIENT && it.to != CLIENT && (it.from == 9) != (it.to == 9));
        },
    ];
    for (fault, is_sealed) in faults.into_iter().flat_map(|fault| [(fault, false), (fault, true)]) {
        let (mut rig, table) = with_a_client_beside_a_node();
        if is_sealed {
            begin_a_slow_change_of_map(&mut rig, 100);
        }
        rig.client.settle_unknown_updates();
        rig.begin_adding(table, 0..4);
        rig.run(2);
        let struck_ms = rig.now_ms;
        fault(&mut rig);
        rig.await_commit();
        rig.assert_reads(table, 2);
        assert!(rig.now_ms < struck_ms + 2000, "it took {} ms", rig.now_ms - struck_ms);
    }
}

#[test]
fn a_client_makes_its_own_calls_if_those_of_its_node_fail() {
    let (mut rig, table) = with_a_client_beside_a_node();
    let is_bundle = |it: &Message| matches!(it.request(), Some(Request::Bundle(_)));
    rig.hold(is_bundle);
    rig.client.settle_unknown_updates();
    rig.begin_adding(table, 0..4);
    rig.run_until(100, |rig| rig.is_holding());
    rig.reset(is_bundle);
    rig.await_commit();
    rig.assert_reads(table, 2);
    assert_eq!(rig.maps.len(), 1);
}

#[test]
fn the_joins_of_one_machine_travel_together() {
    let (mut rig, _) = with_a_client_beside_a_node();
    let (map, held) = (rig.map().clone(), rig.describe().metadata_version());
    let call = Call::Join { held, previous: None, forget: None, wants_turn: false };
    rig.delivered.clear();
    (0..8).for_each(|_| {
        rig.send_stray(9, Request::PassOn { map: (map.cluster, map.epoch), to: map.sequencer(), call })
    });
    rig.run(30);
    assert_eq!(rig.activity(1).writers, Some(9));
    let bundles = |rig: &Rig| rig.delivered.iter().filter(|(_, it)| matches!(it, Request::Bundle(_))).count();
    assert_eq!(bundles(&rig), 1);

    // Those that come one by one gather too, while the sequencer is slow to answer.
    rig.hold(|it| matches!(it.request(), Some(Request::Bundle(_))));
    for _ in 0..40 {
        rig.send_stray(9, Request::PassOn { map: (map.cluster, map.epoch), to: map.sequencer(), call });
        rig.run(5);
    }
    rig.release();
    rig.run(60);
    assert_eq!((rig.activity(1).writers, bundles(&rig)), (Some(49), 4));
}

#[test]
fn only_a_newcomer_is_sent_a_whole_map_and_only_witnesses_are_asked_for_their_cuts() {
    let mut rig = Rig::with_many_shards(MACHINES + 1);
    let table = rig.create(4);
    rig.add(table);
    rig.hold(|it| it.to <= MACHINES && matches!(it.request(), Some(Request::Open(_))));
    rig.cut_off_from_store = (1..=MACHINES).filter(|number| !rig.witnesses().contains(number)).collect();
    rig.delivered.clear();
    let victim = rig.cut_off_from_store[0];
    rig.crash(victim);
    rig.add(table);
    let asks_for_cuts =
        |it: &&(u16, Request)| matches!(it.1, Request::Seal { known, .. } if known != CutNumber::END);
    assert_eq!(rig.delivered.iter().filter(asks_for_cuts).count(), 3 * (rig.maps.len() - 1));
    rig.start(MACHINES + 2);
    rig.run_until(FAILOVER_MS, |rig| rig.is_active(MACHINES + 2));
    rig.run_until_calm();
    rig.assert_reads(table, 2);
    assert_eq!(rig.ever_trailed(), [victim]);
}

#[test]
fn an_error_gives_the_number_of_many_shards_and_nodes() {
    let mut rig = Rig::with_many_shards(MACHINES);
    rig.create(4);
    let (map, survivor) = (rig.map().clone(), rig.witnesses()[0]);
    (1..=MACHINES).filter(|&number| number != survivor).for_each(|number| rig.crash(number));
    rig.run(2000);
    let stranded = map.shards.len() - map.shards_of(map.sequencer()).count();
    let error = rig.activity(survivor).obstacle.unwrap();
    assert!(error.contains(&format!("({stranded} in all)")) && error.contains("(16 in all)"), "{error}");
    assert!(error.len() < 500, "{error}");
}

#[test]
fn a_cut_that_only_the_witnesses_have_costs_a_change_of_map_no_further_trip() {
    let mut rig = Rig::new(MACHINES);
    let table = rig.create(4);
    rig.add(table);
    rig.crash(3);
    rig.add(table);
    rig.assert_reads(table, 2);
    assert!(!rig.delivered.iter().any(|(_, it)| matches!(it, Request::Settle { .. })));
}

#[test]
fn all_writers_that_wait_join_in_one_cut() {
    let mut rig = Rig::new(3);
    let table = rig.create(4);
    rig.add(table);
    let join = Command::Join { cluster: rig.map().cluster, previous: None, forget: None, wants_turn: false };
    (0..600).for_each(|_| rig.send_stray(1, Request::Command(join.clone())));
    rig.run(20);
    assert!(
        rig.delivered.iter().any(|(_, it)| matches!(it, Request::Apply(it) if it.cut.events.len() == 600))
    );
}

#[test]
fn a_member_that_trails_has_few_spares_and_no_witness_is_one() {
    let mut rig = Rig::with_many_shards(32);
    let (table, witnesses) = (rig.create(1024), rig.witnesses());
    let late = (1..).find(|node| !witnesses.contains(node)).unwrap();
    rig.freeze(late);
    rig.add(table);
    let spares = std::collections::BTreeSet::from_iter(rig.map().shards.iter().flat_map(|it| it.spares()));
    assert!((8..=10).contains(&spares.len()), "there are {} spares", spares.len());
    assert!(rig.map().witnesses().iter().all(|witness| !spares.contains(witness)));
}

#[test]
fn the_cuts_of_a_hundred_members_go_by_a_tree_and_reach_them_without_it_too() {
    let mut rig = Rig::new(100);
    let table = rig.create(4);
    let witnesses = rig.witnesses();
    let is_direct = move |it: &Message| {
        matches!(it.request(), Some(Request::Apply(_)))
            && witnesses.contains(&it.from)
            && !witnesses.contains(&it.to)
    };
    // A writer joins, and a snapshot is pinned, only when every member has applied that cut.
    rig.hold(is_direct);
    rig.add(table);
    assert!(!rig.is_holding());
    rig.hold(|it| matches!(it.request(), Some(Request::Spread(..))));
    rig.add(table);
    rig.pin(farline_protocol::model::metadata::Pin::ALL);
    assert!(rig.is_holding());
    rig.assert_reads(table, 2);
    assert!(rig.ever_trailed().is_empty());
}
