//! E8 and E9: a cluster that goes round its slow members has five witnesses, and needs the sequencer and any two others.

use super::closing_early::{PROMPT_MS, Story};
use super::unseen_restores::stay_with;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Token};
use farline_protocol::map::{Map, Member};
use farline_protocol::model::ids::Epoch;
use rig::CLIENT;

stories! {
    E8: nobody_applies_a_cut_that_only_two_witnesses_have,
    E9: reads_stop_without_the_lease_of_a_witness_that_they_do_not_ask,
    C12: three_that_were_given_up_serve_no_read_once_the_others_have_gone_on,
}

const TOKEN: Token = Token { serial: 0, tag: 0 };

#[test]
fn updates_and_reads_go_round_any_two_but_the_sequencer() {
    let mut story = Story::new();
    let witnesses = story.rig.witnesses();
    let pairs = (1..5).flat_map(|one| (one + 1..5).map(move |other| (one, other)));
    for ((one, other), added) in pairs.zip(2..) {
        story.let_lag(&[witnesses[one], witnesses[other]]);
        story.add_promptly();
        let began_ms = story.rig.now_ms;
        story.rig.assert_reads(story.table, added);
        assert!(story.rig.now_ms < began_ms + PROMPT_MS);
        story.let_lag(&[]);
        story.rig.run(PROMPT_MS);
    }
}

fn nobody_applies_a_cut_that_only_two_witnesses_have() {
    let mut story = Story::under_one_map();
    let witnesses = story.rig.witnesses();
    let before = story.applied(witnesses[0]);
    story.let_lag(&witnesses[2..]);
    story.rig.begin_adding(story.table, [0]);
    story.rig.run(40);
    assert!(story.rig.hosts.keys().all(|&node| story.applied(node) == before));
    story.let_lag(&witnesses[3..]);
    story.rig.await_commit();
}

/// An operator could have that one give up the sequencer and two others, and go on.
fn reads_stop_without_the_lease_of_a_witness_that_they_do_not_ask() {
    let mut story = Story::under_one_map();
    let witness = story.rig.witnesses()[4];
    story.rig.freeze(witness);
    story.rig.run(FAILOVER_MS + 100);
    story.rig.client.read(TOKEN, Time::MAX, &[story.table.place(0)], None);
    assert!(!story.is_done_within(300));
    story.rig.thaw(witness);
    assert!(story.is_done_within(300));
}

fn three_that_were_given_up_serve_no_read_once_the_others_have_gone_on() {
    let Story { mut rig, table, .. } = Story::new();
    let (witnesses, shard) = (rig.witnesses(), rig.map().witness_shard);
    let (given_up, coordinator) = (&witnesses[..3], witnesses[3]);
    let others = Vec::from_iter(rig.hosts.keys().copied().filter(|node| !given_up.contains(node)));
    let place = (0..table.record_count).map(|id| table.place(id)).find(|it| it.shard() == shard).unwrap();
    rig.cut_off_from_store = given_up.to_vec();
    rig.assert_reads(table, 1);

    let reader = std::mem::replace(&mut rig.client, ClientEngine::new(0));
    stay_with(&mut rig, &others);
    rig.run(2500);
    rig.run_until(2 * FAILOVER_MS, |rig| {
        rig.give_up_the_missing(coordinator);
        rig.map().members.len() == others.len()
    });

    stay_with(&mut rig, given_up);
    rig.client = reader;
    // A client that asked for the map would hear that the cluster waits.
    let side = [given_up, &[CLIENT]].concat();
    rig.hold(move |it| {
        side.contains(&it.from) != side.contains(&it.to) || (it.from == CLIENT && it.request().is_some())
    });
    rig.client.read(TOKEN, Time::MAX, &[place], None);
    rig.run(FAILOVER_MS);
    assert!(!rig.client.has_done(), "a read has ended");
}

#[test]
fn they_are_three_below_eight_machines_and_five_again_from_eight_on_whichever_two_crash() {
    for crashing in [[0, 1], [0, 4], [3, 4]] {
        let mut rig = Rig::going_round(8, Settings::default());
        let table = rig.create(64);
        rig.add(table);
        let gone = crashing.map(|rank| rig.witnesses()[rank]);
        gone.into_iter().for_each(|node| rig.crash(node));
        let crashed_ms = rig.now_ms;
        // Unless the sequencer is one of them, this goes round both, and needs no new map.
        rig.add(table);
        rig.run_until(FAILOVER_MS, |rig| rig.maps.len() > 1);
        rig.add(table);
        assert!(rig.now_ms <= crashed_ms + FAILOVER_MS);
        assert_eq!((rig.witnesses().len(), rig.map().lagging_max()), (3, 0));
        gone.into_iter().for_each(|node| rig.start(node));
        rig.run_until(FAILOVER_MS, |rig| rig.map().active().count() == 8);
        rig.run_until_calm();
        rig.add(table);
        assert_eq!((rig.witnesses().len(), rig.map().lagging_max()), (5, 2));
        rig.assert_reads(table, 4);
    }
}

#[test]
fn one_founder_that_asks_for_it_makes_the_cluster_wait_for_all_for_good() {
    let members = (1..=9).map(|number| Member { waits_for_all: number == 9, ..member(number) });
    let first = Map::first(crate::CLUSTER, Epoch(1), members.collect());
    let mut rig = Rig::begin(first, Settings::default());
    let table = rig.create(64);
    rig.crash(9);
    rig.add(table);
    assert_eq!((rig.map().active().count(), rig.witnesses().len(), rig.map().lagging_max()), (8, 3, 0));
}
