//! Where members may lag, the next cut does not wait for the last to close. The writers are told by the members at which they listen.

use super::closing_early::{PROMPT_MS, Story};
use super::unseen_updates::{assert_waits_for_the_update, replace_the_client};
use super::*;
use farline_protocol::client::ClientEngine;

stories! {
    R5: later_cuts_are_made_and_applied_but_none_is_acknowledged_before_the_first_closes,
    D1: no_cut_is_made_while_one_that_changes_a_table_is_open,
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

/// How many cuts the sequencer applies while the client sends it one update after another, and none closes.
fn cuts_made(rig: &mut Rig, table: Shape) -> u64 {
    let applied = |rig: &Rig| rig.hosts[&rig.witnesses()[0]].node.metadata().expect("it is a member").cut.0;
    let before = applied(rig);
    for _ in 0..3 {
        rig.begin_adding(table, 0..4);
        rig.run(PROMPT_MS);
    }
    applied(rig) - before
}

fn no_cut_is_made_while_one_that_changes_a_table_is_open() {
    let mut story = held_up();
    story.let_lag(&[]);
    let late = story.others.clone();
    story.rig.hold(move |it| late.contains(&it.to) && matches!(it.request(), Some(Request::Apply(_))));
    story.rig.begin_creating(1);
    story.rig.run(PROMPT_MS);
    assert_eq!(cuts_made(&mut story.rig, story.table), 0);
}

#[test]
fn no_cut_is_made_while_the_first_of_an_epoch_is_open() {
    let Story { mut rig, others, .. } = Story::new();
    let (epoch, gone, late) = (rig.map().epoch, others[0], others[1]);
    rig.hold(move |it| it.to == late && matches!(it.request(), Some(Request::Apply(it)) if it.epoch > epoch));
    rig.freeze(gone);
    rig.run_until(FAILOVER_MS, |rig| rig.is_holding());
    rig.run(2 * PROMPT_MS);
    let applied = rig.hosts[&rig.witnesses()[0]].node.metadata().expect("it is a member").cut;
    assert!(rig.map().lagging_max() > 0);
    assert_eq!(applied, rig.map().began.next());
}

/// The configuration store may have to keep the open cut, and has room for one.
#[test]
fn cuts_do_not_overlap_where_no_member_may_lag() {
    let mut rig = Rig::new(5);
    let table = rig.create(4);
    rig.add(table);
    rig.run(10);
    let late = (1..=5).find(|node| !rig.witnesses().contains(node)).expect("there are only three");
    rig.hold(move |it| it.to == late && matches!(it.request(), Some(Request::Apply(_))));
    assert_eq!(cuts_made(&mut rig, table), 1);
}

/// The writer's own node holds the cut and has applied it, but nobody has said that it has closed.
#[test]
fn a_member_tells_no_listener_of_a_cut_that_is_open() {
    let (mut rig, table, local) = beside_a_member();
    let late =
        Vec::from_iter((1..=18).filter(|node| *node != local && !rig.witnesses().contains(node)).take(7));
    rig.hold(move |it| late.contains(&it.to) && matches!(it.request(), Some(Request::Apply(_))));
    assert_eq!(cuts_made(&mut rig, table), 3);
    assert!(!rig.client.has_done());
    rig.release();
    (0..3).for_each(|_| rig.await_commit());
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

#[test]
fn a_ready_line_brings_back_the_news_of_the_earlier_batches() {
    let (mut rig, table, local) = beside_a_member();
    rig.host(local).is_stuck = true;
    for is_second in [false, true] {
        rig.begin_adding(table, 0..4);
        rig.run(PROMPT_MS / 4);
        assert_eq!(rig.client.has_done(), is_second);
    }
}
