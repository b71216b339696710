//! Updates that take long get through all the same: from far away, and while other tables keep being dropped.

use super::writers::verbs;
use super::*;
use farline_protocol::client::Done;
use farline_protocol::wire::layout::INBOXES;
use farline_protocol::wire::message::Command;

#[test]
fn a_writer_commits_from_as_far_away_as_a_ready_line_stays_good() {
    for trip_ms in [750, 1000, 1300] {
        let mut rig = Rig::new(3);
        let table = rig.create(1);
        rig.client_lag_ms = trip_ms;
        rig.begin_adding(table, [0]);
        rig.run_until(10 * trip_ms, |rig| rig.client.has_done());
        rig.await_commit();
    }
}

/// An update of `table` whose posts are held up, beside a client that drops a table whenever its last drop has happened.
struct Story {
    rig: Rig,
    table: Shape,
    scratch: Vec<Shape>,
}

impl Story {
    /// The update has had its turn, in vain.
    fn new() -> Story {
        Story::beside(0)
    }

    /// The writer also has updates of so many other tables in hand.
    fn beside(others: usize) -> Story {
        let mut rig = Rig::new(3);
        let table = rig.create(1);
        let mut scratch = Vec::from_iter((0..100).map(|_| rig.create(1)));
        rig.hold(|message| verbs(message).any(|verb| verb.region == INBOXES));
        rig.begin_adding(table, [0]);
        scratch.drain(..others).for_each(|other| rig.begin_adding(other, [0]));
        let mut story = Story { rig, table, scratch };
        (0..2).for_each(|_| _ = story.drop_one());
        story
    }

    /// Returns how long it took.
    fn drop_one(&mut self) -> u64 {
        self.rig.run(150);
        let (before, dropped) =
            (self.rig.activity(1).table_bytes, self.scratch.pop().expect("some are left"));
        self.rig.send_stray(1, Request::Command(Command::Drop(dropped.table)));
        self.rig.run_until(2000, |rig| rig.activity(1).table_bytes < before)
    }

    fn await_failure(&mut self) -> Failure {
        self.rig.run_until(500, |rig| rig.client.has_done());
        match self.rig.client.next_done() {
            Some(Done::Update(_, Err(failure))) => failure,
            other => panic!("it ended as {other:?}"),
        }
    }
}

#[test]
fn an_update_that_outlasts_its_turn_is_spared_by_drops_of_other_tables_and_holds_none_up() {
    let mut story = Story::new();
    story.drop_one();
    let evictions = story.rig.activity(1).totals.evictions;
    assert!((0..30).all(|_| story.drop_one() < 20));
    assert_eq!(story.rig.activity(1).totals.evictions, evictions);
    story.rig.release();
    story.rig.await_commit();
    story.rig.assert_reads(story.table, 1);
}

#[test]
fn it_is_not_spared_by_the_drop_of_its_own_table() {
    let mut story = Story::new();
    story.drop_one();
    story.scratch.push(story.table);
    story.drop_one();
    story.rig.release();
    assert_eq!(story.await_failure(), Failure::NoSuchTable(story.table.table));
}

#[test]
fn a_spared_writers_update_of_a_dropped_table_fails_and_one_of_a_third_table_commits() {
    let mut story = Story::new();
    story.drop_one();
    let (third, dropped) = (story.scratch[0], *story.scratch.last().expect("some are left"));
    story.rig.begin_adding(dropped, [0]);
    story.rig.begin_adding(third, [0]);
    story.drop_one();
    story.rig.release();
    story.rig.await_commit();
    assert_eq!(story.await_failure(), Failure::NoSuchTable(dropped.table));
    story.rig.await_commit();
    story.rig.assert_reads(third, 1);
}

/// Its posts are held up while 30 tables are dropped. Returns how often it is evicted meanwhile.
fn evictions_of_a_writer_of(tables: usize) -> u64 {
    let mut story = Story::beside(tables - 1);
    story.drop_one();
    let evictions = |story: &mut Story| story.rig.activity(1).totals.evictions.iter().sum::<u64>();
    let before = evictions(&mut story);
    (0..30).for_each(|_| _ = story.drop_one());
    evictions(&mut story) - before
}

#[test]
fn a_writer_with_updates_of_14_tables_in_hand_is_spared() {
    assert_eq!(evictions_of_a_writer_of(14), 0);
}

#[test]
#[ignore = "a known issue: a session's scope has room for 14 tables"]
fn so_is_a_writer_with_updates_of_15_tables_in_hand() {
    assert_eq!(evictions_of_a_writer_of(15), 0);
}

/// How long its first update takes, in milliseconds.
fn first_wait_of_a_writer_at(trip_ms: u64) -> u64 {
    let mut rig = Rig::new(3);
    let table = rig.create(1);
    rig.client_lag_ms = trip_ms;
    rig.begin_adding(table, [0]);
    let wait_ms = rig.run_until(60_000, |rig| rig.client.has_done());
    rig.await_commit();
    wait_ms
}

#[test]
#[ignore = "a known issue: its first session is spent in vain"]
fn the_first_update_of_a_writer_one_second_away_takes_under_5_s() {
    let wait_ms = first_wait_of_a_writer_at(1000);
    assert!(wait_ms <= 5000, "it took {wait_ms} ms");
}

#[test]
#[ignore = "a known issue: each of its ready lines is too old to be taken"]
fn a_writer_commits_from_one_and_a_half_seconds_away() {
    first_wait_of_a_writer_at(1500);
}
