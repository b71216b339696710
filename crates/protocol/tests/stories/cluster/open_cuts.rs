//! Where members may lag, the next cut does not wait for the last to close. The writers are told by the members at which they listen.

use super::closing_early::{PROMPT_MS, Story};
use super::unseen_updates::{assert_waits_for_the_update, replace_the_client};
use super::*;
use farline_protocol::client::ClientEngine;

stories! {
    R5: later_cuts_are_made_and_applied_but_none_is_acknowledged_before_the_first_closes,
    R13: a_read_waits_for_a_dead_writers_update_in_an_open_cut_that_later_drafts_have_passed,
}

/// Four of nine members stand still, so no cut closes. With one shard, all the replicas are witnesses and go on.
fn held_up() -> Story {
    let mut story = Story::under_one_map();
    let mut map = farline_protocol::map::Map::clone(story.rig.map());
    map.shards.truncate(1);
    story.rig = Rig::begin(map, Settings::default());
    story.rig.cut_off_from_store = (1..=9).collect();
    story.table = story.rig.create(4);
    story.rig.add(story.table);
    story.rig.run(10);
    story.let_lag(&story.others.clone());
    story
}

fn later_cuts_are_made_and_applied_but_none_is_acknowledged_before_the_first_closes() {
    let mut story = held_up();
    let sequencer = story.rig.witnesses()[0];
    let before = story.applied(sequencer);
    for made in 1..=15 {
        story.rig.begin_adding(story.table, 0..4);
        assert!(!story.is_done_within(PROMPT_MS));
        assert_eq!(story.applied(sequencer) - before, made.min(12));
    }
    story.let_lag(&[]);
    (0..15).for_each(|_| story.rig.await_commit());
    story.rig.assert_reads(story.table, 16);
}

fn a_read_waits_for_a_dead_writers_update_in_an_open_cut_that_later_drafts_have_passed() {
    let mut story = held_up();
    story.rig.begin_adding(story.table, 0..4);
    story.rig.run(PROMPT_MS);
    replace_the_client(&mut story.rig);
    story.rig.run(2000);
    assert_waits_for_the_update(&mut story.rig, story.table, |rig| {
        rig.hosts.values_mut().for_each(|host| host.is_stuck = false)
    });
}

/// A cluster that is large, and a writer beside a member that is no witness.
fn beside_a_member() -> (Rig, Shape, u16) {
    let mut rig = Rig::going_round(18, Settings::default());
    let local = (1..=18).find(|node| !rig.witnesses().contains(node)).expect("there are only five");
    rig.cut_off_from_store = (1..=18).collect();
    let table = rig.create(4);
    rig.client = ClientEngine::new(1).on_machine(member(local).machine);
    rig.wire.retain(|message| message.to != rig::CLIENT);
    rig.client.introduce(vec![member(local).address]);
    rig.ask(Some(local), &Request::Describe(None));
    rig.add(table);
    (rig, table, local)
}

#[test]
fn the_last_cut_before_a_lull_reaches_a_writer_by_its_own_node_alone() {
    let (mut rig, table, local) = beside_a_member();
    let (began_ms, delivered) = (rig.now_ms, rig.delivered.len());
    (0..5).for_each(|_| rig.add(table));
    assert!(rig.now_ms < began_ms + 5 * PROMPT_MS, "{} ms", rig.now_ms - began_ms);
    let told = rig.delivered[delivered..].iter().filter(|it| matches!(it.1, Request::Closed(..)));
    assert_eq!(told.count(), 5);
    rig.hold(move |message| message.to != local && matches!(message.request(), Some(Request::Listen(_))));
    rig.add(table);
    assert!(!rig.is_holding());
}

#[test]
fn a_writer_whose_own_node_stands_still_polls_the_sequencer() {
    let (mut rig, table, local) = beside_a_member();
    rig.host(local).is_stuck = true;
    let began_ms = rig.now_ms;
    rig.add(table);
    assert!(rig.now_ms < began_ms + 100, "{} ms", rig.now_ms - began_ms);
}
