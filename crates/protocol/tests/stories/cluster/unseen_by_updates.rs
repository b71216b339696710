//! R13 for updates: one that begins 2 s after a writer's death never comes before that writer's update.

use super::unseen_updates::{replace_the_client, stores_an_update};
use super::writers::verbs;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};
use farline_protocol::model::ids::Incarnation;
use farline_protocol::model::slot::{LOCK_OFFSET, Lock};
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Outcome, Span, Step};
use farline_protocol::wire::layout::{self, INBOXES};
use farline_verbs::outbox;

const TOKEN: Token = Token { serial: 0, tag: 0 };
const PROMISED_MS: u64 = 2000;
const REFUSED: Outcome = Outcome::Refused { condition: 0 };

/// The words of the one record: a counter, and a plain field.
const TOTAL: usize = 0;
const DONE: usize = 1;

/// A word, what is done to it, and the operand.
type Deed = (usize, Action, u64);
const JOB: &[Deed] =
    &[(DONE, Action::Plain(Change::Set), 1), (TOTAL, Action::Counter(Change::AddInteger), 5)];
const REQUIRE_DONE: &[Deed] = &[(DONE, Action::Test(Comparison::Equal, Collation::Unsigned), 1)];

/// Two clients with a session each, of which the rig drives one. No map can change.
struct Story {
    rig: Rig,
    table: Shape,
    asker: Option<ClientEngine>,
}

impl Story {
    fn new() -> Story {
        let mut rig = Rig::new(3);
        let table = rig.create(1);
        let mut story = Story { rig, table, asker: None };
        story.join();
        // So it has compared its clock with the sequencer's.
        story.read(DONE);
        story.asker = Some(std::mem::replace(&mut story.rig.client, ClientEngine::new(2)));
        replace_the_client(&mut story.rig);
        story.join();
        story.rig.cut_off_from_store = vec![1, 2, 3];
        story
    }

    /// A refusal is reported before its batch's cut has closed, and the stories must not meet that cut.
    fn join(&mut self) {
        self.begin(REQUIRE_DONE);
        assert_eq!(self.outcome(), REFUSED);
        self.rig.run_until(100, |rig| rig.client.idle_until().is_some());
    }

    fn begin(&mut self, deeds: &[Deed]) {
        let place = self.table.place(0);
        let step =
            |&(word, action, operand): &Deed| Step { place, operand, span: Span::new(8 * word, 8), action };
        self.rig.client.update(TOKEN, self.rig.now()..Time::MAX, &Vec::from_iter(deeds.iter().map(step)));
    }

    fn next_done(&mut self) -> Done {
        self.rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        self.rig.client.next_done().expect("it is done")
    }

    fn outcome(&mut self) -> Outcome {
        let Done::Update(_, Ok(outcome)) = self.next_done() else { panic!("the update has failed") };
        outcome
    }

    fn read(&mut self, word: usize) -> u64 {
        self.rig.client.read(TOKEN, Time::MAX, &[self.table.place(0)], None);
        let Done::Read(_, Ok(read)) = self.next_done() else { panic!("the read has failed") };
        read.words(0)[word]
    }

    fn set_lock(&mut self, lock: Lock) {
        let registry = self.rig.hosts[&1].memory.registry();
        registry.region(layout::table_region(self.table.table)).expect("it leads").store(LOCK_OFFSET, lock.0);
    }

    /// The writer finds that the combiner has the lock, which is free again by the time that the combiner asks.
    fn forward_the_job(&mut self) {
        self.set_lock(Lock::combiner(Incarnation::combiner(self.rig.map().epoch)));
        self.begin(JOB);
        self.rig.run_until(100, |rig| rig.client.counters().forwarded == 1);
        self.set_lock(Lock::FREE);
    }

    /// Ends the writer as soon as it has caused such a message. The asker takes its place after `later_ms`.
    fn writer_dies_at(&mut self, is_it: fn(&Message) -> bool, later_ms: u64) {
        self.rig.run_until(100, |rig| rig.wire.iter().any(is_it));
        self.rig.client = ClientEngine::new(3);
        self.rig.run(later_ms);
        self.rig.wire.retain(|message| message.to != rig::CLIENT);
        self.rig.client = self.asker.take().expect("there is one writer");
    }
}

/// With the shortest wait, the asker's own batch closes as fast as any.
#[test]
fn a_condition_is_not_refused_for_want_of_an_update_whose_cut_is_held_up() {
    for wait_ms in [3, 50, 1000] {
        let mut story = Story::new();
        story.rig.hold(stores_an_update);
        story.begin(JOB);
        story.writer_dies_at(stores_an_update, PROMISED_MS);
        story.begin(REQUIRE_DONE);
        story.rig.run(wait_ms);
        story.rig.release();
        assert_eq!((story.outcome(), story.read(DONE)), (Outcome::Committed, 1), "after {wait_ms} ms");
    }
}

#[test]
fn a_condition_is_still_refused_without_the_lock_while_no_update_is_overdue() {
    let mut story = Story::new();
    story.read(DONE);
    story.set_lock(Lock::combiner(Incarnation::combiner(story.rig.map().epoch)));
    // Longer than one assurance lasts, so its heartbeats have to bring new ones.
    let end_ms = story.rig.now_ms + 1000;
    while story.rig.now_ms < end_ms {
        story.begin(REQUIRE_DONE);
        assert_eq!(story.outcome(), REFUSED);
    }
    assert_eq!(story.rig.client.counters().lock_conflicts, 0);
}

pub fn is_the_combiners_cas(message: &Message) -> bool {
    message.from == 1
        && verbs(message).any(|verb| matches!(verb.action, outbox::Action::CompareAndSwap { .. }))
}

/// The asker wins the lock and gives it back, and the combiner has it before any cut could drop the dead writer's update.
#[test]
fn the_combiner_does_not_decide_an_update_that_a_condition_may_have_found_missing() {
    let mut story = Story::new();
    story.rig.hold(|message| stores_an_update(message) || is_the_combiners_cas(message));
    story.forward_the_job();
    story.writer_dies_at(is_the_combiners_cas, PROMISED_MS);
    story.begin(REQUIRE_DONE);
    story.rig.run(50);
    story.rig.hold(stores_an_update);
    story.rig.run(50);
    story.rig.release();
    assert_eq!((story.outcome(), story.read(DONE)), (REFUSED, 0));
}

fn is_the_combiners_post(message: &Message) -> bool {
    message.from == 1 && verbs(message).any(|verb| verb.region == INBOXES)
}

#[test]
fn a_dead_writers_addition_does_not_land_on_a_counter_that_was_reset_2_s_later() {
    let mut story = Story::new();
    story.rig.hold(is_the_combiners_post);
    story.forward_the_job();
    story.writer_dies_at(is_the_combiners_post, PROMISED_MS);
    story.begin(&[(TOTAL, Action::Counter(Change::Set), 100)]);
    story.rig.run(500);
    story.rig.release();
    assert_eq!((story.outcome(), story.read(DONE), story.read(TOTAL)), (Outcome::Committed, 1, 100));
}

#[test]
fn nor_does_it_if_the_sequencers_thread_has_stood_still_between_its_clock_and_the_ready_lines() {
    let mut story = Story::new();
    let began_ms = story.rig.now_ms;
    (1..=3).for_each(|node| story.rig.host(node).is_stuck = true);
    story.begin(&[(TOTAL, Action::Counter(Change::AddInteger), 5)]);
    story.writer_dies_at(super::writers::is_ready_line, PROMISED_MS);
    story.begin(&[(TOTAL, Action::Counter(Change::Set), 100)]);
    story.rig.run(20);

    // It goes on with the turn that it had begun.
    let rig = &mut story.rig;
    let woke_ms = std::mem::replace(&mut rig.now_ms, began_ms);
    rig.client_turn_ms = u64::MAX;
    rig.host(1).node.set_live_clock(move || Time::from_millis(woke_ms));
    (1..=3).for_each(|node| rig.host(node).is_stuck = false);
    rig.run(1);
    (rig.now_ms, rig.client_turn_ms) = (woke_ms, 1);
    assert_eq!((story.outcome(), story.read(TOTAL)), (Outcome::Committed, 100));
}
