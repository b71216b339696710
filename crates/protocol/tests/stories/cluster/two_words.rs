//! Among nine machines a writer has a record's lock when it has any two of its three words.

use super::closing_early::{PROMPT_MS, Story};
use super::holds::{ADD, EQUALS};
use super::lagging::holders;
use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};
use farline_protocol::model::slot::{LOCK_OFFSET, Lock};
use farline_protocol::model::table::Place;
use farline_protocol::model::update::{Action, Outcome, Span, Step};
use farline_protocol::wire::layout;

stories! {
    E10: two_writers_that_have_a_word_each_do_not_both_commit,
    E11: an_update_is_decided_on_the_newer_of_its_two_copies,
    E12: a_laggard_that_applies_an_old_batch_frees_no_word_of_a_later_hold,
}

const TOKEN: Token = Token { serial: 0, tag: 0 };

/// A record of which the sequencer has no replica.
pub struct Record {
    pub story: Story,
    pub place: Place,
    pub replicas: Vec<u16>,
}

fn first(rig: &mut Rig) -> &mut ClientEngine {
    &mut rig.client
}

impl Record {
    /// No map can change, and both clients have joined.
    pub fn new() -> Record {
        let story = Story::under_one_map();
        let sequencer = story.rig.witnesses()[0];
        let replicas = |id| holders(&story.rig, story.table, id);
        let id = (0..).find(|&id| !replicas(id).contains(&sequencer)).unwrap();
        let mut record = Record { place: story.table.place(id), replicas: replicas(id), story };
        for client in [first, Rig::neighbour] {
            record.submit(client, ADD, 0);
            assert_eq!(record.outcome_within(client, FAILOVER_MS), Some(Outcome::Committed));
            record.story.rig.run(PROMPT_MS);
        }
        record
    }

    pub fn submit(&mut self, client: fn(&mut Rig) -> &mut ClientEngine, action: Action, operand: u64) {
        let (now, step) =
            (self.story.rig.now(), Step { place: self.place, operand, span: Span::new(8, 8), action });
        client(&mut self.story.rig).update(TOKEN, now..Time::MAX, &[step]);
    }

    pub fn outcome_within(
        &mut self,
        client: fn(&mut Rig) -> &mut ClientEngine,
        limit_ms: u64,
    ) -> Option<Outcome> {
        (0..limit_ms).find_map(|_| {
            self.story.rig.run(1);
            match client(&mut self.story.rig).next_done()? {
                Done::Update(_, Ok(outcome)) => Some(outcome),
                other => panic!("it ended as {other:?}"),
            }
        })
    }

    #[track_caller]
    pub fn promptly(&mut self, action: Action, operand: u64) {
        self.submit(first, action, operand);
        assert_eq!(self.outcome_within(first, 2 * PROMPT_MS), Some(Outcome::Committed));
    }

    pub fn words(&self) -> Vec<Lock> {
        let word = |node| {
            let registry = self.story.rig.hosts[node].memory.registry();
            let table = registry.region(layout::table_region(self.place.table())).expect("it has the table");
            Lock(table.load(self.place.offset() + LOCK_OFFSET))
        };
        self.replicas.iter().map(word).collect()
    }
}

#[test]
fn no_update_waits_for_any_one_replica_that_has_stopped() {
    for position in 0..3 {
        let mut record = Record::new();
        record.story.rig.freeze(record.replicas[position]);
        (0..20).for_each(|_| record.promptly(ADD, 1));
        record.promptly(EQUALS, 20);
        let counters = record.story.rig.client.counters();
        assert_eq!((counters.forwarded, counters.evictions), (0, 0));
        let is_asked = |it: &&Message| it.to == record.replicas[position] && it.is_swap();
        assert!(record.story.rig.wire.iter().filter(is_asked).count() <= 1, "it is asked again and again");
    }
}

/// Otherwise rivals would ask for different words, and each would keep one from the other.
#[test]
fn a_replica_that_was_late_is_asked_first_again_as_soon_as_it_has_answered() {
    let mut record = Record::new();
    let [one, _, last] = record.replicas[..] else { panic!("it has three replicas") };
    record.story.rig.hold(move |it| it.is_swap() && it.to == one);
    record.promptly(ADD, 1);
    record.story.rig.release();
    record.story.rig.run(PROMPT_MS);
    record.story.rig.hold(move |it| it.is_swap() && it.to == last);
    record.promptly(ADD, 1);
    assert!(!record.story.rig.is_holding());
}

#[test]
fn a_replica_that_has_crashed_does_not_end_the_session() {
    let mut record = Record::new();
    record.story.rig.crash(record.replicas[0]);
    (0..20).for_each(|_| record.promptly(ADD, 1));
    assert_eq!(record.story.rig.client.counters().evictions, 0);
}

/// The first word is the neighbour's, the second is free, and the third cannot be had.
#[test]
fn a_hold_that_has_met_a_rival_does_not_keep_its_word_while_it_waits_for_a_late_one() {
    let mut record = Record::new();
    let [one, _, last] = record.replicas[..] else { panic!("it has three replicas") };
    record
        .story
        .rig
        .hold(move |it| it.is_swap() && (it.to == last || (it.from == rig::NEIGHBOUR && it.to != one)));
    record.submit(Rig::neighbour, ADD, 1);
    record.story.rig.run(PROMPT_MS);
    record.submit(first, ADD, 1);
    record.story.rig.run(PROMPT_MS);
    assert!(record.story.rig.client.counters().lock_conflicts > 0);
    record.story.rig.release();
    for client in [first, Rig::neighbour] {
        assert_eq!(record.outcome_within(client, 500), Some(Outcome::Committed));
    }
    record.story.rig.run(200);
    assert_eq!(record.words(), [Lock::FREE; 3]);
    record.promptly(EQUALS, 2);
}

/// The first word is the neighbour's. The other updates make the wave large enough to show which cut has closed (D4),
/// and the read compares the clocks (R13).
#[test]
fn a_stale_update_that_meets_a_rival_is_refused_without_its_third_word() {
    let mut record = Record::new();
    let [one, _, last] = record.replicas[..] else { panic!("it has three replicas") };
    record.story.rig.hold(move |it| it.is_swap() && it.from == rig::NEIGHBOUR && it.to != one);
    record.submit(Rig::neighbour, ADD, 1);
    record.story.rig.run(PROMPT_MS);
    let Story { rig, table, .. } = &mut record.story;
    rig.assert_reads(*table, 1);
    let avoids_last = |&id: &u64| !holders(rig, *table, id)[..2].contains(&last);
    let others = (0..64).filter(avoids_last).map(|id| table.place(id)).filter(|&it| it != record.place);
    let steps =
        Vec::from_iter(others.map(|place| Step { place, operand: 1, span: Span::new(8, 8), action: ADD }));
    rig.hold(move |it| it.is_swap() && (it.to == last || (it.from == rig::NEIGHBOUR && it.to != one)));
    let now = rig.now();
    rig.client.update(Token { serial: 1, tag: 1 }, now..Time::MAX, &steps);
    record.submit(first, EQUALS, 7);
    let outcomes = [(); 2].map(|()| record.outcome_within(first, PROMPT_MS));
    assert!(outcomes.contains(&Some(Outcome::Refused { condition: 0 })), "{outcomes:?}");
    assert!(!record.story.rig.wire.iter().any(|it| it.from == rig::CLIENT && it.is_swap()), "it asked");
    assert_eq!(record.words()[1], Lock::FREE);
}

/// Has the first client meet the neighbour at the record, and both commit.
fn meet_a_rival(record: &mut Record) {
    let sequencer = record.story.rig.witnesses()[0];
    record.story.rig.hold(move |it| (it.from, it.to) == (rig::NEIGHBOUR, sequencer));
    record.submit(Rig::neighbour, ADD, 1);
    record.story.rig.run(PROMPT_MS);
    record.submit(first, ADD, 1);
    record.story.rig.run_until(PROMPT_MS, |rig| rig.client.counters().lock_conflicts > 0);
    record.story.rig.release();
    for client in [first, Rig::neighbour] {
        assert_eq!(record.outcome_within(client, 500), Some(Outcome::Committed));
    }
    record.story.rig.run(200);
}

/// The replicas that the first client asks for an update's words before any has answered.
fn asked_at_once(record: &mut Record) -> Vec<u16> {
    record.story.rig.hold(|it| it.is_swap());
    record.submit(first, ADD, 1);
    record.story.rig.run(2);
    let asked = record.story.rig.wire.iter().filter(|it| it.is_swap()).map(|it| it.to).collect();
    record.story.rig.release();
    assert_eq!(record.outcome_within(first, 2 * PROMPT_MS), Some(Outcome::Committed));
    asked
}

#[test]
fn a_writer_that_has_met_a_rival_asks_for_one_word_at_a_time_for_some_seconds() {
    let mut record = Record::new();
    meet_a_rival(&mut record);
    assert_eq!(asked_at_once(&mut record), record.replicas[..1]);
    record.story.rig.run(4000);
    assert_eq!(asked_at_once(&mut record).len(), 2);
}

/// With the second word it would keep the record from the neighbour, until the third replica had answered.
#[test]
fn a_writer_that_finds_the_first_word_taken_leaves_the_second_to_its_rival() {
    let mut record = Record::new();
    meet_a_rival(&mut record);
    let [one, _, last] = record.replicas[..] else { panic!("it has three replicas") };
    let is_slow = move |it: &Message| it.to == last || (it.from == rig::NEIGHBOUR && it.to != one);
    record.story.rig.hold(move |it| it.is_swap() && is_slow(it));
    record.submit(Rig::neighbour, ADD, 1);
    record.story.rig.run(3);
    let conflicts = record.story.rig.client.counters().lock_conflicts;
    record.submit(first, ADD, 1);
    while record.story.rig.client.counters().lock_conflicts == conflicts {
        record.story.rig.run(1);
        assert_eq!(record.words()[1], Lock::FREE);
    }
    record.story.rig.release();
    for client in [first, Rig::neighbour] {
        assert_eq!(record.outcome_within(client, 500), Some(Outcome::Committed));
    }
}

#[test]
fn a_writer_that_takes_turns_goes_round_a_first_replica_that_has_stopped_or_lags() {
    let faults: [fn(&mut Story, u16); 2] = [|it, node| it.rig.freeze(node), |it, node| it.let_lag(&[node])];
    for fault in faults {
        let mut record = Record::new();
        meet_a_rival(&mut record);
        let forwarded = record.story.rig.client.counters().forwarded;
        fault(&mut record.story, record.replicas[0]);
        (0..10).for_each(|_| record.promptly(ADD, 1));
        assert_eq!(record.story.rig.client.counters().forwarded, forwarded);
    }
}

fn two_writers_that_have_a_word_each_do_not_both_commit() {
    let mut record = Record::new();
    let own = [(rig::CLIENT, record.replicas[0]), (rig::NEIGHBOUR, record.replicas[1])];
    record.story.rig.hold(move |it| it.is_swap() && !own.contains(&(it.from, it.to)));
    [first, Rig::neighbour].into_iter().for_each(|client| record.submit(client, ADD, 1));
    record.story.rig.run(PROMPT_MS);
    record.story.rig.release();
    for client in [first, Rig::neighbour] {
        assert_eq!(record.outcome_within(client, 500), Some(Outcome::Committed));
    }
    record.submit(first, EQUALS, 2);
    assert_eq!(record.outcome_within(first, 500), Some(Outcome::Committed));
}

/// The replica that lags has a free word, and a copy from before the first addition.
fn an_update_is_decided_on_the_newer_of_its_two_copies() {
    for position in 0..2 {
        let mut record = Record::new();
        let laggard = record.replicas[position];
        record.story.let_lag(&[laggard]);
        record.story.rig.hold(move |it| it.to == laggard && it.is_swap());
        record.promptly(ADD, 1);
        record.story.rig.release();
        record.story.rig.run(PROMPT_MS);
        record.submit(Rig::neighbour, ADD, 1);
        assert_eq!(record.outcome_within(Rig::neighbour, PROMPT_MS), Some(Outcome::Committed));
        assert_ne!(record.words()[position], Lock::FREE, "the laggard's word has not counted");
        record.promptly(EQUALS, 2);
    }
}

#[test]
fn a_word_that_is_won_too_late_is_given_back() {
    let mut record = Record::new();
    record.story.rig.freeze(record.replicas[0]);
    record.promptly(ADD, 1);
    record.story.rig.thaw(record.replicas[0]);
    record.story.rig.run(PROMPT_MS);
    assert_eq!(record.words(), [Lock::FREE; 3]);
}

fn a_laggard_that_applies_an_old_batch_frees_no_word_of_a_later_hold() {
    let mut record = Record::new();
    let (laggard, sequencer) = (record.replicas[0], record.story.rig.witnesses()[0]);
    record.story.let_lag(&[laggard]);
    record.story.rig.hold(move |it| it.to == laggard && it.is_swap());
    record.promptly(ADD, 1);
    record.story.rig.release();
    // By then the writer asks that replica first again.
    record.story.rig.run(500);
    record.story.rig.hold(move |it| (it.from, it.to) == (rig::CLIENT, sequencer));
    record.submit(first, ADD, 1);
    record.story.rig.run(PROMPT_MS);
    assert_ne!(record.words()[0], Lock::FREE);
    record.story.let_lag(&[]);
    record.story.rig.run(PROMPT_MS);
    record.submit(Rig::neighbour, ADD, 1);
    record.story.rig.run(PROMPT_MS);
    record.story.rig.release();
    for client in [first, Rig::neighbour] {
        assert_eq!(record.outcome_within(client, 500), Some(Outcome::Committed));
    }
    record.submit(first, EQUALS, 3);
    assert_eq!(record.outcome_within(first, 500), Some(Outcome::Committed));
}
