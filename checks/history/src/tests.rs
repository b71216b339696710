//! Short histories, each with a planted fault, beside the nearest history that is right.

use super::Reply::{Committed, Nothing, Refused, Saw};
use super::*;

const X: Cell = Cell(0);
const Y: Cell = Cell(1);

/// Everything happens a millisecond after the thing before it.
#[derive(Default)]
struct Story {
    history: History,
    now: Time,
}

impl Story {
    fn begin(&mut self, request: Request) -> OperationId {
        self.now += Duration::from_millis(1);
        self.history.begin(0, self.now, request)
    }

    fn send(&mut self, conditions: &[Condition], additions: &[(Cell, u64)]) -> OperationId {
        self.begin(Request::Update { conditions: conditions.into(), additions: additions.into() })
    }

    fn end(&mut self, id: OperationId, reply: Reply) {
        self.now += Duration::from_millis(1);
        self.history.end(id, self.now, reply);
    }

    fn update(&mut self, conditions: &[Condition], additions: &[(Cell, u64)], reply: Reply) {
        let id = self.send(conditions, additions);
        self.end(id, reply);
    }

    fn read(&mut self, seen: &[(Cell, u64)]) -> OperationId {
        let id = self.begin(Request::Read);
        self.end(id, Saw(seen.into()));
        id
    }
}

/// The story is told twice: truthfully, and with a fault that the checker must name.
fn catches(complaint: &str, tell: impl Fn(&mut Story, bool)) {
    let verdict = |faulty| {
        let mut story = Story::default();
        tell(&mut story, faulty);
        story.history.check()
    };
    assert_eq!(verdict(false), Ok(()));
    let error = verdict(true).expect_err("the fault was missed");
    assert!(error.contains(complaint), "{error}");
}

#[test]
fn half_of_an_update() {
    catches("is missing from 0x0 in cell 1", |story, faulty| {
        story.send(&[], &[(X, 1), (Y, 1)]);
        story.read(&[(X, 1), (Y, u64::from(!faulty))]);
    });
}

#[test]
fn a_read_that_misses_an_acknowledged_update() {
    catches("began after", |story, faulty| {
        let update = story.send(&[], &[(X, 1)]);
        let early = story.begin(Request::Read);
        story.end(update, Committed);
        story.end(early, Saw(vec![(X, 0)]));
        story.read(&[(X, u64::from(!faulty))]);
    });
}

#[test]
fn a_read_that_goes_back_on_an_earlier_read() {
    catches("began after", |story, faulty| {
        story.send(&[], &[(X, 1)]);
        story.read(&[(X, 1)]);
        story.read(&[(X, u64::from(!faulty))]);
    });
}

#[test]
fn a_fetch_of_an_update_that_was_refused_and_not_just_unanswered() {
    catches("ended as Refused", |story, faulty| {
        let first = story.send(&[Condition::Equal(Y, 1); 1][..usize::from(faulty)], &[(X, 1)]);
        let second = story.send(&[], &[(X, 2)]);
        story.history.fetched(second, X, 1);
        story.end(second, Committed);
        if faulty {
            story.end(first, Refused(0));
        }
    });
}

#[test]
fn a_read_of_an_update_that_has_not_been_sent() {
    catches("began after", |story, faulty| {
        story.read(&[(X, u64::from(faulty))]);
        story.update(&[], &[(X, 1)], Committed);
    });
}

#[test]
fn two_readers_that_disagree_on_the_order() {
    catches("no serial order", |story, faulty| {
        story.send(&[], &[(X, 1)]);
        story.send(&[], &[(Y, 1)]);
        let slow = story.begin(Request::Read);
        story.read(&[(X, 1), (Y, 0)]);
        story.end(slow, Saw(vec![(X, 0), (Y, u64::from(faulty))]));
    });
}

#[test]
fn two_winners_of_one_condition() {
    catches("no serial order", |story, faulty| {
        let rival = story.send(&[Condition::Equal(X, 0)], &[(X, 1)]);
        story.update(&[Condition::Equal(X, 0)], &[(X, 2)], if faulty { Committed } else { Refused(0) });
        story.end(rival, Committed);
    });
}

#[test]
fn write_skew() {
    catches("no serial order", |story, faulty| {
        let rival = story.send(&[Condition::Equal(X, 0)], &[(Y, 1)]);
        story.update(&[Condition::Equal(Y, 0)], &[(X, 1)], if faulty { Committed } else { Refused(0) });
        story.end(rival, Committed);
    });
}

#[test]
fn a_refusal_for_a_condition_that_held() {
    catches("found Equal(Cell(1), 0) false", |story, faulty| {
        story.update(&[], &[(X, 1)], Committed);
        story.update(&[Condition::Equal(X, 0), Condition::Equal(Y, 0)], &[], Refused(faulty.into()));
    });
}

#[test]
fn a_refusal_because_of_an_update_that_never_happened() {
    catches("found Equal(Cell(0), 0) false", |story, faulty| {
        story.send(&[], &[(X, 1)]);
        story.update(&[Condition::Equal(X, 0)], &[], Refused(0));
        if faulty {
            story.read(&[(X, 0)]);
        }
    });
}

#[test]
fn an_update_that_happened_after_it_timed_out() {
    catches("ended as Nothing", |story, faulty| {
        story.update(&[], &[(X, 1)], Nothing);
        story.read(&[(X, 0)]);
        story.read(&[(X, u64::from(faulty))]);
    });
}

#[test]
fn an_addition_that_happened_twice() {
    catches("which nobody added", |story, faulty| {
        story.update(&[], &[(X, 1)], Committed);
        story.read(&[(X, 1 + u64::from(faulty))]);
    });
}

#[test]
fn a_snapshot_that_moves() {
    catches("no serial order", |story, faulty| {
        let snapshot = story.read(&[(X, 0)]);
        story.update(&[], &[(Y, 1)], Committed);
        let again = story.begin(Request::ReadAt(snapshot));
        story.end(again, Saw(vec![(Y, u64::from(faulty))]));
    });
}

#[test]
fn a_paused_writers_update_that_appears_when_it_wakes() {
    catches("began after", |story, faulty| {
        story.send(&[], &[(X, 1)]);
        let wakes = story.now + 2 * SETTLED_WITHIN;
        story.history.stop(0, story.now..wakes);
        story.now = wakes;
        story.read(&[(X, 0)]);
        story.read(&[(X, u64::from(faulty))]);
    });
}

#[test]
fn a_stopped_writers_update_that_appears_late() {
    catches("began after", |story, faulty| {
        story.send(&[], &[(X, 1)]);
        let wakes = if faulty { Time::MAX } else { SETTLED_WITHIN };
        story.history.stop(0, story.now..wakes);
        story.now += SETTLED_WITHIN;
        story.read(&[(X, 0)]);
        story.read(&[(X, 1)]);
    });
}

#[test]
fn a_refusal_for_want_of_a_stopped_writers_update_that_then_appears() {
    catches("began after", |story, faulty| {
        story.send(&[], &[(X, 1)]);
        story.history.stop(0, story.now..Time::MAX);
        story.now += SETTLED_WITHIN;
        let request = Request::Update { conditions: vec![Condition::Unequal(X, 0)], additions: Vec::new() };
        let question = story.history.begin(1, story.now + Duration::from_millis(1), request);
        story.end(question, if faulty { Refused(0) } else { Committed });
        story.read(&[(X, 1)]);
    });
}
