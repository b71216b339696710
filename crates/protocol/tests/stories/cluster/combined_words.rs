//! Among nine machines the combiner pursues each of a record's three lock words by itself.

use super::closing_early::PROMPT_MS;
use super::holds::{ADD, EQUALS};
use super::turns::{ONE, OTHER, Who, send};
use super::two_words::Record;
use super::*;
use farline_protocol::model::slot::Lock;
use farline_protocol::model::update::{Outcome, Span, Step};
use farline_protocol::wire::forwarding::Errand;
use farline_protocol::wire::layout::{CONTROL, control};
use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

stories! {
    E11: the_combiner_decides_on_the_newer_of_its_two_copies,
    E13: its_own_old_words_at_replicas_that_lag_make_no_lock,
    E13: no_writer_is_evicted_for_the_words_that_laggards_have_yet_to_free,
}

/// Longer than the combiner keeps a lock that nobody needs.
const LINGER_MS: u64 = 100;

/// An addition that goes straight to the combiner.
fn forward(record: &mut Record, who: Who) {
    let step = Step { place: record.place, operand: 1, span: Span::new(8, 8), action: ADD };
    send(&mut record.story.rig, who, Errand::UpdateInTurn, &[step]);
}

#[track_caller]
fn combine_promptly(record: &mut Record) {
    forward(record, ONE);
    assert_eq!(record.outcome_within(ONE, 2 * PROMPT_MS), Some(Outcome::Committed));
}

/// Once all is calm, the record has had so many additions, and its words are free.
#[track_caller]
fn assert_ends_with(record: &mut Record, additions: u64) {
    record.story.rig.run(2 * LINGER_MS);
    assert_eq!(record.words(), [Lock::FREE; 3]);
    record.promptly(EQUALS, additions);
}

#[test]
fn it_waits_for_no_replica_that_has_stopped_and_frees_the_word_that_it_wins_there_afterwards() {
    for position in 0..3 {
        let mut record = Record::new();
        let stopped = record.replicas[position];
        record.story.rig.freeze(stopped);
        for rest_ms in [0, 0, 0, LINGER_MS, PROMPT_MS, 0] {
            combine_promptly(&mut record);
            record.story.rig.run(rest_ms);
        }
        record.story.rig.run(LINGER_MS);
        assert_eq!(record.story.rig.wire.iter().filter(|it| it.to == stopped && it.is_swap()).count(), 1);
        record.story.rig.thaw(stopped);
        assert_ends_with(&mut record, 6);
    }
}

/// That copy has a later stamp than the two that made the lock, and lacks the combiner's last change.
#[test]
fn the_copy_behind_a_third_word_is_ignored() {
    let mut record = Record::new();
    let last = record.replicas[2];
    record.story.rig.hold(move |it| it.to == last && it.is_swap());
    let wanted = Step { place: record.place, operand: 0, span: Span::new(8, 8), action: EQUALS };
    // A turn keeps the lock with the combiner until the additions have made it linger.
    send(&mut record.story.rig, ONE, Errand::AwaitTurn, &[wanted]);
    assert!(record.outcome_within(ONE, PROMPT_MS).is_some());
    (0..4).for_each(|_| forward(&mut record, ONE));
    (0..4).for_each(|_| assert!(record.outcome_within(ONE, PROMPT_MS).is_some()));
    record.story.rig.run(5);
    record.story.let_lag(&[last]);
    combine_promptly(&mut record);
    record.story.rig.release();
    record.story.rig.run(5);
    assert!(record.words().iter().all(|word| word.holder().is_combiner()));
    combine_promptly(&mut record);
    record.story.let_lag(&[]);
    assert_ends_with(&mut record, 6);
}

/// The replica that lags has a free word and an old copy, and answers first.
fn the_combiner_decides_on_the_newer_of_its_two_copies() {
    let mut record = Record::new();
    let laggard = record.replicas[2];
    record.story.let_lag(&[laggard]);
    record.promptly(ADD, 1);
    record.story.rig.run(PROMPT_MS);
    record.story.rig.hold(move |it| it.to != laggard && it.is_swap());
    forward(&mut record, ONE);
    record.story.rig.run(PROMPT_MS);
    assert!(record.words()[2].holder().is_combiner());
    record.story.rig.release();
    assert_eq!(record.outcome_within(ONE, PROMPT_MS), Some(Outcome::Committed));
    record.story.let_lag(&[]);
    assert_ends_with(&mut record, 2);
}

fn its_own_old_words_at_replicas_that_lag_make_no_lock() {
    let mut record = Record::new();
    let (laggards, prompt) = (record.replicas[..2].to_vec(), record.replicas[2]);
    record.story.let_lag(&laggards);
    combine_promptly(&mut record);
    record.story.rig.run(LINGER_MS);
    record.story.rig.hold(move |it| it.to == prompt && it.is_swap());
    forward(&mut record, ONE);
    record.story.rig.run(LINGER_MS);
    record.story.let_lag(&[]);
    record.story.rig.release();
    assert_eq!(record.outcome_within(ONE, 500), Some(Outcome::Committed));
    assert_ends_with(&mut record, 2);
}

/// Two replicas apply every cut 1.3 s late, so cuts keep settling and the writers' time runs on.
fn no_writer_is_evicted_for_the_words_that_laggards_have_yet_to_free() {
    const LAG_MS: usize = 1300;
    let mut record = Record::new();
    let (laggards, sequencer) = (record.replicas[..2].to_vec(), record.story.rig.witnesses()[0]);
    let (last_let_through, mut closed) = (Rc::new(Cell::new(0)), VecDeque::new());
    let last = Rc::clone(&last_let_through);
    record.story.rig.hold(move |it| {
        laggards.contains(&it.to)
            && matches!(it.request(), Some(Request::Apply(it)) if it.cut.number.0 > last.get())
    });
    let mut run = |record: &mut Record, milliseconds| {
        for _ in 0..milliseconds {
            let registry = record.story.rig.hosts[&sequencer].memory.registry();
            closed.push_back(registry.region(CONTROL).expect("it is a member").load(control::CLOSED));
            drop(registry);
            last_let_through.set(closed[closed.len().saturating_sub(LAG_MS)]);
            record.story.rig.run(1);
        }
    };
    run(&mut record, 2 * LAG_MS);
    record.submit(ONE, ADD, 1);
    run(&mut record, PROMPT_MS as usize);
    assert_eq!(record.outcome_within(ONE, 1), Some(Outcome::Committed));
    forward(&mut record, OTHER);
    run(&mut record, LAG_MS - LINGER_MS as usize);
    assert!(record.words()[..2].iter().all(|word| word.is_wanted()));
    run(&mut record, 2 * LINGER_MS as usize);
    assert_eq!(record.outcome_within(OTHER, 1), Some(Outcome::Committed));
    record.story.rig.release();
    assert_ends_with(&mut record, 2);
    assert_eq!(record.story.rig.activity(sequencer).totals.evictions.iter().sum::<u64>(), 0);
}
