//! What the sequencer is spared where there are many machines, or many writers.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Token};
use farline_protocol::wire::layout::CONTROL;
use farline_protocol::wire::message::Command;
use farline_verbs::outbox;
use std::collections::BTreeSet;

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
fn a_writer_gets_a_new_map_from_its_own_machine_and_joins_once() {
    let mut rig = Rig::new(MACHINES);
    rig.client = ClientEngine::new(1).on_machine(member(9).machine);
    rig.client.introduce(rig.configuration.addresses());
    let table = rig.create(4);
    rig.add(table);
    rig.store_lag_ms = 200;
    rig.start(MACHINES + 1);
    rig.run_until(FAILOVER_MS, |rig| !rig.hosts[&1].memory.registry().admits(rig.map().reader_key()));
    rig.delivered.clear();
    rig.begin_adding(table, 0..4);
    // Its request to join is still on its way when it learns of the map.
    let is_join =
        |it: &Message| matches!(it.request(), Some(Request::CommandHolding(Command::Join { .. }, _)));
    rig.hold(is_join);
    let mut asked = BTreeSet::new();
    rig.run_until(FAILOVER_MS, |rig| {
        asked.extend(
            rig.wire.iter().filter(|it| matches!(it.request(), Some(Request::Describe(_)))).map(|it| it.to),
        );
        rig.wire.iter().filter(|it| is_join(it)).count() == 2
    });
    assert!(asked.contains(&9) && asked.len() <= 2, "it has asked {asked:?}");
    rig.release();
    rig.await_commit();
    assert_eq!(rig.activity(1).writers, Some(1));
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
    let join = Command::Join { cluster: rig.map().cluster, previous: None, forget: None };
    (0..600).for_each(|_| rig.send_stray(1, Request::Command(join.clone())));
    rig.run(20);
    assert!(
        rig.delivered.iter().any(|(_, it)| matches!(it, Request::Apply(it) if it.cut.events.len() == 600))
    );
}
