//! The arbiter has its values by the time that a petition is to be heard.

use super::closing_early::{PROMPT_MS, Story};
use super::*;
use farline_protocol::Time;
use farline_protocol::client::Token;
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Span, Step};
use std::ops::Range;

/// Tests a bounded counter of each of these records.
fn begin_testing(story: &mut Story, ids: Range<u64>) {
    let action = Action::Bound(Comparison::Equal, Collation::Unsigned);
    let bound = |id| Step { place: story.table.place(id), operand: 0, span: Span::new(16, 8), action };
    let (steps, now) = (Vec::from_iter(ids.map(bound)), story.rig.now());
    story.rig.client.update(Token { serial: 0, tag: 0 }, now..Time::MAX, &steps);
}

/// Only the sequencer gets its post, so the batch cannot become ready.
#[test]
fn values_are_read_while_a_batch_is_still_being_posted() {
    let mut story = Story::under_one_map();
    let sequencer = story.rig.witnesses()[0];
    begin_testing(&mut story, 0..1);
    story.rig.await_commit();
    story.rig.hold(move |it| (it.from == rig::CLIENT && it.to != sequencer) || it.is_fetch());
    let steps = Vec::from_iter((1..256).map(|id| Step {
        place: story.table.place(id),
        operand: 1,
        span: Span::new(16, 8),
        action: Action::Bounded(Change::AddInteger),
    }));
    let bound = Step { action: Action::Bound(Comparison::Less, Collation::Unsigned), ..steps[0] };
    let now = story.rig.now();
    story.rig.client.update(Token { serial: 0, tag: 0 }, now..Time::MAX, &[&[bound], &steps[..]].concat());
    story.rig.run_until(300, |rig| rig.wire.iter().any(|it| it.from == sequencer && it.is_fetch()));
    story.rig.release();
    story.rig.await_commit();
}

#[test]
fn a_sequencer_that_keeps_its_role_reads_no_value_again() {
    let mut story = Story::new();
    let (sequencer, late) = (story.rig.witnesses()[0], story.others[0]);
    begin_testing(&mut story, 0..256);
    story.rig.await_commit();
    story.rig.freeze(late);
    story.rig.run_until(FAILOVER_MS, |rig| !rig.is_active(late));
    story.rig.add(story.table);
    assert_eq!(story.rig.witnesses()[0], sequencer);
    story.rig.hold(move |it| it.from == sequencer && it.is_fetch());
    begin_testing(&mut story, 0..256);
    assert!(story.is_done_within(2 * PROMPT_MS));
    story.rig.await_commit();
}

/// Sets, or else tests, that each of these records' counters is its id's remainder by 3.
fn begin_with_remainders(story: &mut Story, action: Action, ids: Range<u64>) {
    let step = |id| Step { place: story.table.place(id), operand: id % 3, span: Span::new(16, 8), action };
    let (steps, now) = (Vec::from_iter(ids.map(step)), story.rig.now());
    story.rig.client.update(Token { serial: 0, tag: 0 }, now..Time::MAX, &steps);
}

const SET: Action = Action::Bounded(Change::Set);
const EQUAL: Action = Action::Bound(Comparison::Equal, Collation::Unsigned);

#[test]
fn after_some_lookups_in_each_shard_the_other_values_need_none() {
    let mut story = Story::under_one_map();
    let (sequencer, shards) = (story.rig.witnesses()[0], 1 << story.table.shard_bits);
    story.table = story.rig.create(4 * shards);
    begin_with_remainders(&mut story, SET, 0..4 * shards);
    story.rig.await_commit();
    begin_with_remainders(&mut story, EQUAL, 0..shards);
    story.rig.await_commit();
    story.rig.run(200);
    story.rig.hold(move |it| it.from == sequencer && it.is_fetch());
    begin_with_remainders(&mut story, EQUAL, 0..4 * shards);
    assert!(story.is_done_within(PROMPT_MS));
    story.rig.await_commit();
}

#[test]
fn no_stock_is_taken_until_a_blind_change_has_settled() {
    let mut story = Story::under_one_map();
    let has_asked = |rig: &mut Rig| rig.delivered.iter().any(|(_, it)| matches!(it, Request::Stock(_)));
    story.let_lag(&[story.others[0]]);
    begin_with_remainders(&mut story, SET, 0..256);
    story.rig.await_commit();
    begin_with_remainders(&mut story, EQUAL, 0..1);
    story.rig.run(100);
    assert!(!has_asked(&mut story.rig));
    story.let_lag(&[]);
    story.rig.await_commit();
    story.rig.run_until(100, has_asked);
}

#[test]
fn a_lookup_that_has_been_repeated_still_counts() {
    let mut story = Story::under_one_map();
    let sequencer = story.rig.witnesses()[0];
    let asked = move |rig: &Rig| {
        Vec::from_iter(rig.wire.iter().filter(|it| it.from == sequencer && it.is_fetch()).map(|it| it.to))
    };
    story.rig.hold(move |it| it.from == sequencer && it.is_fetch());
    begin_testing(&mut story, 0..1);
    // The first replica has been asked twice by then, and its next turn is far off.
    story.rig.run_until(2000, |rig| asked(rig).len() == 5);
    let first = asked(&story.rig)[0];
    story.rig.hold(move |it| it.from == sequencer && it.is_fetch() && it.to != first);
    assert!(story.is_done_within(PROMPT_MS));
    story.rig.await_commit();
}
