//! What a writer does to one lock word, with the test in the place of the record's primary.

use crate::engine::{Client, FIRST_OF_EPOCH, TOKEN, WRITER_ID};
use crate::{SHAPE, map};
use farline_protocol::Time;
use farline_protocol::client::Done;
use farline_protocol::model::ids::{Epoch, Incarnation, WaveNumber};
use farline_protocol::model::slot::Lock;
use farline_protocol::model::update::{self, Collation, Comparison, Outcome, Span, Step};
use farline_protocol::wire::layout::control;
use farline_verbs::outbox::Action;

const REFUSED: Option<Outcome> = Some(Outcome::Refused { condition: 0 });

/// The record holds zeros. No applier runs, so only the writer changes the lock word.
struct Story {
    client: Client,
    word: Lock,
    /// The last batch that the writer has declared ready. Its cut closes at once.
    ready: u64,
}

impl Story {
    /// Submits an update on condition that the record holds `required`, and runs until its first CAS has landed.
    fn begin(word: Lock, required: u64) -> Story {
        let mut story = Story { client: Client::connect(map(1, &[1, 2, 3], 3)), word, ready: 0 };
        let action = update::Action::Test(Comparison::Equal, Collation::Unsigned);
        let step = Step { place: SHAPE.place(0), operand: required, span: Span::new(0, 8), action };
        story.client.engine.update(TOKEN, story.client.now..Time::MAX, &[step]);
        story.run(2);
        assert_ne!(story.word, Lock::FREE);
        story
    }

    fn run(&mut self, milliseconds: u32) {
        self.client.run_with(milliseconds, |verb| match verb.action {
            Action::CompareAndSwap { expected, new, .. } => {
                let found = self.word.0;
                self.word = Lock(if found == expected { new } else { found });
                vec![found]
            }
            Action::Read { offsets, .. } if offsets == [control::acknowledgement(WRITER_ID)] => {
                vec![self.ready, 0, 0, self.ready]
            }
            Action::Write { items: &[offset, _, batch, ..], .. } if offset == control::ready(WRITER_ID) => {
                self.ready = batch;
                Vec::new()
            }
            action => vec![0; action.response_words()],
        });
    }

    /// `None` if the update is with the combiner, which never answers.
    fn finish(&mut self) -> Option<Outcome> {
        self.run(50);
        let counters = self.client.engine.counters();
        assert_eq!(counters.evictions, 0);
        let outcome = self.client.engine.next_done().map(|done| match done {
            Done::Update(_, Ok(outcome)) => outcome,
            other => panic!("it ended as {other:?}"),
        });
        assert_eq!(counters.forwarded, u64::from(outcome.is_none()));
        outcome
    }
}

/// A lock from before this epoch.
fn void() -> Lock {
    Lock::held_by(Incarnation(FIRST_OF_EPOCH.0 - 1), WaveNumber(9))
}

#[test]
fn a_writer_frees_a_lock_of_an_earlier_epoch_and_takes_it_without_the_combiner() {
    let mut story = Story::begin(void(), 0);
    assert_eq!(story.finish(), Some(Outcome::Committed));
    assert!(story.word.holder() > FIRST_OF_EPOCH, "{:?}", story.word);
}

#[test]
fn a_writer_leaves_a_lock_of_its_own_epoch_alone() {
    let standing = Lock::held_by(FIRST_OF_EPOCH, WaveNumber(9));
    let mut story = Story::begin(standing, 0);
    assert_eq!((story.finish(), story.word), (None, standing));
}

#[test]
fn a_void_lock_that_another_has_taken_over_meanwhile_is_not_freed() {
    let mut story = Story::begin(void(), 0);
    let standing = Lock::held_by(FIRST_OF_EPOCH, WaveNumber(1));
    story.word = standing;
    assert_eq!((story.finish(), story.word), (None, standing));
}

#[test]
fn a_lock_that_no_update_needs_is_freed_at_once_even_if_the_link_breaks() {
    for breaks in [false, true] {
        let mut story = Story::begin(Lock::FREE, 1);
        if breaks {
            story.client.lose_links_after(Time::ZERO);
        }
        assert_eq!((story.finish(), story.word), (REFUSED, Lock::FREE), "the link breaks: {breaks}");
    }
}

#[test]
fn a_lock_that_no_update_needs_goes_to_the_combiner_if_that_wants_it() {
    let mut story = Story::begin(Lock::FREE, 1);
    story.word = story.word.wanted();
    assert_eq!((story.finish(), story.word), (REFUSED, Lock::combiner(Incarnation::combiner(Epoch(1)))));
}

#[test]
fn giving_a_lock_back_again_does_not_take_it_from_its_next_holder() {
    let next = Lock::held_by(FIRST_OF_EPOCH, WaveNumber(1));
    for word in [next, next.wanted()] {
        let mut story = Story::begin(Lock::FREE, 1);
        // The request landed, and only its response was lost.
        story.client.lose_links_after(Time::ZERO);
        story.word = word;
        assert_eq!((story.finish(), story.word), (REFUSED, word));
    }
}

#[test]
fn a_lock_that_a_committing_update_only_tests_is_left_for_the_applier() {
    let mut story = Story::begin(Lock::FREE, 0);
    let held = story.word;
    assert_eq!((story.finish(), story.word), (Some(Outcome::Committed), held));
}
