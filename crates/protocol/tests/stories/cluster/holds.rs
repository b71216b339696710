//! Locks that are taken apart from batches. An update waits only for its own, and no answer may show that.

use super::lagging::{Story, holders, one_lags, story_of};
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};
use farline_protocol::model::lines::Lines;
use farline_protocol::model::slot::{LOCK_OFFSET, Lock};
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Outcome, Span, Step};
use farline_protocol::wire::layout;

const TOKEN: Token = Token { serial: 0, tag: 0 };
pub const RECORDS: u64 = 256;
pub const ADD: Action = Action::Plain(Change::AddInteger);
pub const SET: Action = Action::Plain(Change::Set);
pub const EQUALS: Action = Action::Test(Comparison::Equal, Collation::Unsigned);
const REFUSED: Outcome = Outcome::Refused { condition: 0 };

impl Story {
    /// Submits an update of a plain word of some records.
    pub fn submit(&mut self, steps: &[(u64, Action, u64)]) {
        let step = |&(id, action, operand)| Step {
            place: self.table.place(id),
            operand,
            span: Span::new(8, 8),
            action,
        };
        self.rig.client.update(
            TOKEN,
            self.rig.client_now()..Time::MAX,
            &Vec::from_iter(steps.iter().map(step)),
        );
    }

    pub fn outcome_within(&mut self, milliseconds: u64) -> Option<Outcome> {
        (0..milliseconds).find_map(|_| {
            self.rig.run(1);
            match self.rig.client.next_done()? {
                Done::Update(_, Ok(outcome)) => Some(outcome),
                other => panic!("it ended as {other:?}"),
            }
        })
    }

    pub fn lock_word(&self, id: u64) -> Lock {
        let registry = self.rig.hosts[&holders(&self.rig, self.table, id)[0]].memory.registry();
        let region = registry.region(layout::table_region(self.table.table)).expect("it has the table");
        Lock(region.load(self.table.place(id).offset() + LOCK_OFFSET))
    }

    /// A record that the member which is to lag does not hold.
    fn elsewhere(&self) -> u64 {
        let is_elsewhere = |&id: &u64| !holders(&self.rig, self.table, id).contains(&self.others[0]);
        (0..RECORDS).find(is_elsewhere).expect("it lacks some shard")
    }

    /// The client's requests do not reach the record's primary, while cuts do.
    fn hold_the_lock_up(&mut self) {
        let primary = self.others[0];
        self.rig.hold(move |it| (it.from, it.to) == (rig::CLIENT, primary));
    }

    /// Another client adds one to the record, while the first stands still with nothing on its way.
    fn a_rival_adds_one(&mut self) {
        self.rig.run_until(50, |rig| rig.wire.iter().all(|it| ![it.from, it.to].contains(&rig::CLIENT)));
        let first = std::mem::replace(&mut self.rig.client, ClientEngine::new(1));
        self.rig.client.introduce(self.rig.configuration.addresses());
        self.rig.describe();
        self.begin(ADD, 1);
        self.rig.await_commit();
        self.rig.run(10);
        self.rig.client = first;
    }
}

#[test]
fn an_update_does_not_wait_for_the_lock_of_another() {
    for gap_ms in [0, 1, 20] {
        let mut story = story_of(5, RECORDS);
        story.hold_the_lock_up();
        story.begin(ADD, 1);
        story.rig.run(gap_ms);
        story.submit(&[(story.elsewhere(), ADD, 1)]);
        assert_eq!(story.outcome_within(40), Some(Outcome::Committed), "{gap_ms} ms later");
        assert_eq!(story.outcome_within(40), None);
        story.rig.release();
        story.rig.await_commit();
    }
}

#[test]
fn an_update_whose_lock_has_gone_with_anothers_batch_takes_it_again() {
    let mut story = story_of(5, RECORDS);
    let shared = story.elsewhere();
    story.hold_the_lock_up();
    story.submit(&[(story.id, ADD, 1), (shared, ADD, 1)]);
    story.submit(&[(shared, ADD, 1)]);
    story.rig.await_commit();
    story.id = shared;
    story.begin(ADD, 1);
    story.rig.await_commit();
    story.rig.release();
    story.rig.await_commit();
    assert_eq!(story.plain_word(), 3);
}

#[test]
fn a_refusal_waits_for_no_post_and_no_cut() {
    let mut story = story_of(5, RECORDS);
    story.rig.freeze(story.others[0]);
    story.rig.begin_adding(story.table, 0..RECORDS);
    story.submit(&[(story.elsewhere(), EQUALS, 7)]);
    assert_eq!(story.outcome_within(20), Some(REFUSED));
}

#[test]
fn the_loser_of_a_race_ends_soon_after_the_winner_and_without_the_combiner() {
    let mut story = story_of(5, RECORDS);
    let witness = story.rig.witnesses()[1];
    let race = [(story.id, EQUALS, 0), (story.id, SET, 1)];
    let hold_cuts = |story: &mut Story| story.rig.hold(move |it| it.to == witness && it.from != rig::CLIENT);
    for _ in 0..20 {
        hold_cuts(&mut story);
        story.rig.begin_adding(story.table, [0]);
        story.rig.run(80);
        story.rig.release();
        story.rig.await_commit();
    }
    hold_cuts(&mut story);
    story.submit(&race);
    story.rig.run(10);
    story.submit(&race);
    story.rig.run(70);
    story.rig.release();
    let outcomes = [story.outcome_within(20), story.outcome_within(25)];
    assert!(
        outcomes.contains(&Some(Outcome::Committed)) && outcomes.contains(&Some(REFUSED)),
        "{outcomes:?}"
    );
    assert_eq!(story.rig.client.counters().forwarded, 0);
}

#[test]
fn a_late_backlog_goes_straight_to_the_combiner_though_slow_cuts_have_shrunk_the_shares() {
    const BACKLOG: u64 = 3000;
    let mut story = story_of(5, RECORDS);
    let witness = story.rig.witnesses()[1];
    let hold_cuts = |story: &mut Story| {
        story.rig.hold(move |it| it.to == witness && matches!(it.request(), Some(Request::Store(_))))
    };
    for _ in 0..6 {
        hold_cuts(&mut story);
        story.rig.begin_adding(story.table, [0]);
        story.rig.run(300);
        story.rig.release();
        story.rig.await_commit();
    }
    hold_cuts(&mut story);
    // These take all the places for batches, so that the backlog has to wait.
    for _ in 0..20 {
        (0..20).for_each(|_| story.rig.begin_adding(story.table, [0]));
        story.rig.run(60);
    }
    (0..BACKLOG).for_each(|_| story.submit(&[(story.id, ADD, 1)]));
    story.rig.run(1100);
    story.rig.release();
    story.rig.run(500);
    while story.rig.client.next_done().is_some() {}
    assert_eq!((story.plain_word(), story.rig.client.counters().forwarded), (BACKLOG, BACKLOG));
}

impl Story {
    /// Reads the record, and reserves its lock.
    fn read_to_update(&mut self) -> u64 {
        self.rig.client.reserve(self.table.place(self.id), Lines::all(self.table.place(self.id)));
        self.plain_word()
    }

    fn time_an_addition(&mut self) -> u64 {
        let began_ms = self.rig.now_ms;
        self.begin(ADD, 1);
        self.rig.await_commit();
        self.rig.now_ms - began_ms
    }
}

#[test]
fn an_update_whose_lock_was_reserved_saves_a_trip() {
    let [reserved_ms, plain_ms] = [true, false].map(|reserves| {
        let mut story = story_of(5, RECORDS);
        story.rig.client_lag_ms = 10;
        assert_eq!(if reserves { story.read_to_update() } else { story.plain_word() }, 0);
        story.time_an_addition()
    });
    assert!(reserved_ms + 10 < plain_ms, "{reserved_ms} ms against {plain_ms}");
}

#[test]
fn a_reserved_lock_that_no_update_uses_is_given_back() {
    let mut story = story_of(5, RECORDS);
    story.read_to_update();
    assert_ne!(story.lock_word(story.id), Lock::FREE);
    assert_eq!(story.rig.client.idle_until(), None, "its host must go on driving it");
    story.rig.run_until(50, |rig| rig.client.idle_until().is_some());
    assert_eq!(story.lock_word(story.id), Lock::FREE);
}

#[test]
fn a_client_that_is_about_to_end_gives_its_reserved_lock_back_at_once() {
    let mut story = story_of(5, RECORDS);
    story.read_to_update();
    assert_ne!(story.lock_word(story.id), Lock::FREE);
    story.rig.run_until(5, |rig| !rig.client.give_back_locks());
    assert_eq!(story.lock_word(story.id), Lock::FREE);
}

/// The reservation fetches only the word that updates have needed so far.
#[test]
fn an_update_that_needs_more_words_than_were_reserved_finds_them_all() {
    for offset in [16, 64] {
        let mut story = story_of(5, RECORDS);
        let step =
            Step { place: story.table.place(story.id), operand: 9, span: Span::new(offset, 8), action: SET };
        story.rig.client.update(TOKEN, story.rig.client_now()..Time::MAX, &[step]);
        story.rig.await_commit();
        story.time_an_addition();
        story.read_to_update();
        story.rig.client.update(TOKEN, story.rig.client_now()..Time::MAX, &[Step { action: EQUALS, ..step }]);
        story.rig.await_commit();
        assert_eq!(story.rig.client.counters().lock_conflicts, 0);
    }
}

#[test]
fn a_client_that_leaves_its_reservations_unused_seldom_holds_the_lock() {
    let mut story = story_of(5, RECORDS);
    let is_locked_after_a_read = |_: &u32| {
        story.read_to_update();
        story.lock_word(story.id) != Lock::FREE
    };
    let times = (0..1000).filter(is_locked_after_a_read).count();
    assert!((1..250).contains(&times), "{times}");
}

#[test]
fn one_round_of_reservations_that_go_unused_does_not_stop_them() {
    let mut story = story_of(5, RECORDS);
    for _ in 0..30 {
        story.read_to_update();
        story.time_an_addition();
    }
    for place in (0..20).map(|id| story.table.place(id)) {
        story.rig.client.reserve(place, Lines::all(place));
    }
    story.plain_word();
    story.rig.run(50);
    story.read_to_update();
    assert_ne!(story.lock_word(story.id), Lock::FREE);
}

/// It is evicted while it stands still, and has no way to know.
#[test]
fn a_reserved_lock_that_has_been_taken_over_decides_nothing() {
    for (action, sum) in [(ADD, 2), (EQUALS, 1)] {
        let mut story = story_of(5, RECORDS);
        story.rig.client =
            std::mem::replace(&mut story.rig.client, ClientEngine::new(0)).resending_after_pause(true);
        assert_eq!(story.read_to_update(), 0);
        story.rig.run(3);
        let stopped_ms = story.rig.now_ms;
        story.a_rival_adds_one();
        story.rig.client_behind_ms = story.rig.now_ms - stopped_ms - 3;
        story.begin(action, 1);
        story.rig.await_commit();
        assert_eq!((story.plain_word(), story.rig.client.counters().evictions), (sum, 1));
    }
}

/// The second update finds the first one's lock, and the value from before it.
fn two_additions_at_a_primary_that_lags_both_count() {
    let mut story = one_lags();
    story.begin(ADD, 1);
    story.rig.run(20);
    story.begin(ADD, 1);
    story.rig.run(40);
    story.wake();
    story.rig.await_commit();
    story.rig.await_commit();
    assert_eq!(story.plain_word(), 2);
}

fn nothing_commits_on_the_copy_behind_a_cas_that_lost() {
    two_additions_at_a_primary_that_lags_both_count();
}

fn a_cas_does_not_take_an_earlier_hold_for_its_own() {
    two_additions_at_a_primary_that_lags_both_count();
}

fn a_lock_that_has_been_let_go_is_not_used_again() {
    for (first, sum) in [(EQUALS, 2), (ADD, 3)] {
        let mut story = story_of(5, RECORDS);
        story.begin(first, 1);
        assert!(story.outcome_within(50).is_some());
        story.a_rival_adds_one();
        story.begin(ADD, 1);
        story.rig.await_commit();
        assert_eq!(story.plain_word(), sum);
    }
}

fn an_update_that_has_missed_one_lock_keeps_no_other() {
    let mut story = one_lags();
    let other = story.elsewhere();
    story.begin(ADD, 1);
    story.rig.run(20);
    story.submit(&[(story.id, ADD, 1), (other, ADD, 1)]);
    story.rig.run(100);
    assert_eq!((story.lock_word(other), story.rig.client.counters().forwarded), (Lock::FREE, 1));
    story.wake();
    assert_eq!([story.outcome_within(100), story.outcome_within(100)], [Some(Outcome::Committed); 2]);
}

/// The primary has applied a cut that a read would not show yet.
fn no_refusal_tells_of_a_cut_that_has_yet_to_close() {
    let mut story = story_of(4, RECORDS);
    let witness = story.rig.witnesses()[1];
    story.rig.hold(move |it| it.to == witness && matches!(it.request(), Some(Request::Apply(_))));
    story.begin(SET, 7);
    story.rig.run(20);
    assert_eq!(story.lock_word(story.id), Lock::FREE);
    story.begin(EQUALS, 0);
    if story.outcome_within(30).is_some() {
        assert_eq!(story.plain_word(), 7);
    }
    story.rig.release();
    assert_eq!(
        [story.outcome_within(30), story.outcome_within(30)],
        [Some(Outcome::Committed), Some(REFUSED)]
    );
}

stories! {
    L1: nothing_commits_on_the_copy_behind_a_cas_that_lost,
    L2: a_cas_does_not_take_an_earlier_hold_for_its_own,
    L3: a_lock_that_has_been_let_go_is_not_used_again,
    L4: an_update_that_has_missed_one_lock_keeps_no_other,
    L5: no_refusal_tells_of_a_cut_that_has_yet_to_close,
    C12: no_refusal_comes_from_witnesses_whose_lease_has_run_out,
}

/// The member that they miss may have gone on by a salvage.
fn no_refusal_comes_from_witnesses_whose_lease_has_run_out() {
    let mut story = story_of(5, RECORDS);
    story.rig.cut_off_from_store = (1..=5).collect();
    story.rig.freeze(story.others[0]);
    story.rig.run(FAILOVER_MS);
    story.submit(&[(story.elsewhere(), EQUALS, 7)]);
    assert_eq!(story.outcome_within(1000), None);
}
