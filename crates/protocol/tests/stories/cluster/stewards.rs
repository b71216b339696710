//! The rig's client entrusts its updates to a steward, whose engine is the rig's neighbour.

use super::rig::NEIGHBOUR;
use super::*;
use farline_protocol::client::steward::{Steward, WorkerId};
use farline_protocol::client::{Done, Leave, Token};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Outcome, Span, Step};
use farline_protocol::wire::forwarding::Errand;
use farline_protocol::wire::message::Command;
use farline_protocol::wire::steward::{Duty, Mail, message_words};
use std::time::Duration;

stories! {
    S1: a_steward_that_wakes_does_not_carry_out_what_has_been_recalled,
    S2: a_batch_whose_notice_is_stuck_in_the_steward_does_not_commit,
    S4: a_worker_learns_of_a_commit_that_its_steward_has_not_lived_to_report,
    S2: no_ruling_is_forgotten_while_its_outcomes_are_stuck_in_the_steward,
    B6: a_worker_finds_in_the_ruling_what_its_steward_has_not_lived_to_report,
    S3: the_update_of_a_worker_that_stops_does_not_appear_late,
    S3: nor_does_it_if_the_workers_clock_hides_the_stop,
}

fn messages(mail: &mut Mail) -> Vec<Vec<u64>> {
    let (mut words, mut all) = (Vec::new(), Vec::new());
    mail.move_to(&mut words);
    while let Some(&first) = words.first() {
        all.push(words.drain(..message_words(first)).collect());
    }
    all
}

struct Machine {
    rig: Rig,
    table: Shape,
    duty: Duty,
    steward: Steward,
    worker: WorkerId,
    to_worker: Vec<Vec<u64>>,
    /// While this is set, the steward takes and writes no message.
    is_away: bool,
    /// While this is set, what it writes gets no further than its own memory.
    is_pipe_full: bool,
    /// All that the worker has sent.
    sent: Vec<Vec<u64>>,
}

impl Machine {
    /// No map can change. The worker has added one to each record, and has had the time to be offered a session.
    fn new(duty: Duty) -> Machine {
        let mut rig = Rig::new(5);
        let (table, mut steward) = (rig.create(4), Steward::new(duty));
        rig.cut_off_from_store = (1..=5).collect();
        rig.neighbour();
        rig.client.pipe(duty).leave = Leave::All;
        rig.client.on_pipe_opened(duty);
        rig.begin_adding(table, 0..4);
        let (worker, to_worker, sent) = (steward.admit(), Vec::new(), Vec::new());
        let mut machine = Machine {
            rig,
            table,
            duty,
            steward,
            worker,
            to_worker,
            is_away: false,
            is_pipe_full: false,
            sent,
        };
        machine.run(100);
        machine.rig.await_commit();
        machine
    }

    fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            if !self.is_away {
                self.give_the_steward_a_turn();
            }
            let Machine { rig, to_worker, .. } = self;
            if rig.client_turn_ms == 1 {
                to_worker.drain(..).for_each(|message| rig.client.on_steward_message(&message));
            }
            rig.run(1);
        }
    }

    fn give_the_steward_a_turn(&mut self) {
        let Machine { rig, duty, steward, worker, to_worker, is_pipe_full, sent, .. } = self;
        let now = rig.now();
        for message in messages(&mut rig.client.pipe(*duty).mail) {
            steward.take(rig.neighbour(), now, *worker, &message).unwrap();
            sent.push(message);
        }
        steward.turn(rig.neighbour(), now, |id, mail| {
            to_worker.extend(messages(mail).into_iter().filter(|_| id == *worker && !*is_pipe_full));
            usize::from(*is_pipe_full)
        });
    }

    /// The worker must be told that its second update has committed, and that must have happened once.
    fn assert_happens_once(&mut self) {
        let end = self.end_the_fault();
        assert!(matches!(end, (Some(2), Some(Done::Update(_, Ok(Outcome::Committed))))), "{end:?}");
    }

    /// The steward's post to one replica does not arrive, though its heartbeats are answered.
    fn entrust_and_hold_up(&mut self) {
        self.rig.hold(|it| it.from == NEIGHBOUR && it.to == 2 && matches!(it.body, Body::Verbs(..)));
        self.rig.begin_adding(self.table, 0..4);
        self.run(20);
        assert!(self.rig.is_holding(), "the steward has not posted");
    }

    fn stop_the_worker(&mut self, milliseconds: u64, is_hidden: bool) {
        self.rig.client_turn_ms = u64::MAX;
        self.run(milliseconds);
        self.rig.client_behind_ms += if is_hidden { milliseconds } else { 0 };
        self.rig.client_turn_ms = 1;
    }

    fn end_the_fault(&mut self) -> (Option<u64>, Option<Done>) {
        self.rig.release();
        self.run(1000);
        (self.rig.count_on(1, self.table), self.rig.client.next_done())
    }
}

#[test]
fn a_worker_that_has_rested_for_long_still_entrusts_its_updates() {
    let mut machine = Machine::new(Duty::Updates);
    machine.rig.client.postpone_deadlines(Duration::from_secs(1));
    machine.is_away = true;
    machine.rig.begin_adding_until(machine.table, 0..4, machine.rig.now() + Duration::from_secs(3));
    machine.run(20);
    assert_eq!(machine.rig.count_on(1, machine.table), Some(1), "the worker has made it itself");
    machine.is_away = false;
    machine.assert_happens_once();
}

/// The pipe closes at the worker's end alone, so that it recalls the session at once.
fn a_steward_that_wakes_does_not_carry_out_what_has_been_recalled() {
    let mut machine = Machine::new(Duty::Updates);
    machine.entrust_and_hold_up();
    machine.rig.client.on_pipe_closed(Duty::Updates);
    machine.run(50);
    assert_eq!(machine.rig.count_on(1, machine.table), Some(2));
    machine.rig.client_turn_ms = u64::MAX;
    machine.assert_happens_once();
}

fn a_batch_whose_notice_is_stuck_in_the_steward_does_not_commit() {
    let mut machine = Machine::new(Duty::Updates);
    machine.is_pipe_full = true;
    machine.rig.begin_adding(machine.table, 0..4);
    machine.run(50);
    machine.is_away = true;
    machine.rig.client.on_pipe_closed(Duty::Updates);
    machine.assert_happens_once();
}

fn a_worker_learns_of_a_commit_that_its_steward_has_not_lived_to_report() {
    let mut machine = Machine::new(Duty::Updates);
    machine.entrust_and_hold_up();
    machine.is_away = true;
    machine.rig.release();
    machine.run(50);
    assert_eq!(machine.rig.count_on(1, machine.table), Some(2));
    machine.rig.client.on_pipe_closed(Duty::Updates);
    machine.assert_happens_once();
}

/// So many updates each add one to a bounded counter if that is below 3, which is the last of their four bounds. Their outcomes do not
/// leave the steward, after this `fault`.
fn assert_rulings_are_found(updates: u64, fault: impl FnOnce(&mut Machine)) {
    let mut machine = Machine::new(Duty::Updates);
    machine.rig.hold(|it| it.from == NEIGHBOUR && matches!(it.body, Body::Verbs(..)));
    let (span, now) = (Span::new(16, 8), machine.rig.client_now());
    let action = Action::Bound(Comparison::Less, Collation::Unsigned);
    let add = |id| Step {
        place: machine.table.place(id),
        operand: 1,
        span,
        action: Action::Bounded(Change::AddInteger),
    };
    let bounds = [9, 9, 9, 3].map(|operand| Step { operand, action, ..add(0) });
    let steps = Vec::from_iter(bounds.into_iter().chain([add(0)]));
    for serial in 0..updates {
        machine.rig.client.update(Token { serial, tag: 0 }, now..farline_protocol::Time::MAX, &steps);
    }
    machine.run(30);
    assert!(machine.rig.is_holding(), "the steward has not posted");
    fault(&mut machine);
    machine.rig.release();
    machine.run(250);
    machine.is_away = true;
    machine.rig.client.on_pipe_closed(Duty::Updates);
    machine.run(1000);
    let mut ends = [0; 2];
    while let Some(done) = machine.rig.client.next_done() {
        match done {
            Done::Update(_, Ok(Outcome::Committed)) => ends[0] += 1,
            Done::Update(_, Ok(Outcome::Refused { condition: 3 })) => ends[1] += 1,
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(ends, [3, updates - 3]);
    assert_eq!(machine.rig.client.counters().evictions, 1, "nothing was recalled");
}

fn a_worker_finds_in_the_ruling_what_its_steward_has_not_lived_to_report() {
    assert_rulings_are_found(5, |machine| machine.is_away = true);
}

/// They are so many that the sequencer lets their rulings go as soon as it may.
fn no_ruling_is_forgotten_while_its_outcomes_are_stuck_in_the_steward() {
    assert_rulings_are_found(8000, |machine| machine.is_pipe_full = true);
}

#[test]
fn the_update_of_a_worker_that_runs_may_take_over_2_s() {
    let mut machine = Machine::new(Duty::Updates);
    machine.entrust_and_hold_up();
    machine.run(2500);
    machine.assert_happens_once();
    assert_eq!(machine.rig.client.counters().evictions, 0);
}

/// The first drop evicts the steward, which joins again for an update that the worker then makes itself.
#[test]
fn a_drop_does_not_wait_for_a_steward_that_has_no_updates() {
    let mut machine = Machine::new(Duty::Updates);
    for name in ["first", "second"] {
        let (table, began) = (machine.rig.create(1).table, machine.rig.now());
        machine.rig.command(Command::Drop(table));
        assert!((machine.rig.now() - began).as_millis() < 200, "{name}");
        machine.run(900);
        machine.rig.begin_adding(machine.table, 0..4);
        machine.run(100);
        machine.rig.await_commit();
    }
}

fn assert_never_appears(stop_ms: u64, is_hidden: bool) {
    let mut machine = Machine::new(Duty::Updates);
    machine.entrust_and_hold_up();
    machine.stop_the_worker(stop_ms, is_hidden);
    machine.run(2100 - stop_ms);
    let end = machine.end_the_fault();
    assert!(matches!(end, (Some(1), Some(Done::Update(_, Err(Failure::Paused))))), "{end:?}");
}

fn the_update_of_a_worker_that_stops_does_not_appear_late() {
    [2100, 200].into_iter().for_each(|stop_ms| assert_never_appears(stop_ms, false));
}

fn nor_does_it_if_the_workers_clock_hides_the_stop() {
    assert_never_appears(1000, true);
}

/// Other workers send what this one has sent, with some bits changed.
#[test]
fn a_broken_worker_does_the_others_no_harm() {
    for duty in Duty::ALL {
        let (mut machine, mut random) = (Machine::new(duty), fastrand::Rng::with_seed(1));
        let place = machine.table.place(0);
        machine.rig.client.read(records::TOKEN, farline_protocol::Time::MAX, &[place, place], None);
        machine.rig.client.reserve(place, farline_protocol::model::lines::Lines::all(place));
        machine.rig.begin_adding(machine.table, 0..3);
        machine.run(100);
        std::iter::from_fn(|| machine.rig.client.next_done()).for_each(drop);
        let samples = std::mem::take(&mut machine.sent);
        for _ in 0..3000 {
            let (broken, now) = (machine.steward.admit(), machine.rig.now());
            let mut message = samples[random.usize(..samples.len())].clone();
            for _ in 0..random.usize(1..4) {
                let index = random.usize(..message.len());
                message[index] ^= if random.u8(..8) == 0 { random.u64(..) } else { 1 << random.u32(..64) };
            }
            message.truncate(if random.u8(..8) == 0 { random.usize(..message.len()) } else { usize::MAX });
            let _ = machine.steward.take(machine.rig.neighbour(), now, broken, &message);
            machine.run(1);
            machine.steward.dismiss(broken);
        }
        machine.sent.clear();
        machine.rig.client.read(records::TOKEN, farline_protocol::Time::MAX, &[place], None);
        machine.rig.begin_adding(machine.table, 0..4);
        machine.run(100);
        let ends = Vec::from_iter(std::iter::from_fn(|| machine.rig.client.next_done()));
        assert!(
            matches!(ends[..], [Done::Read(_, Ok(_)), Done::Update(_, Ok(Outcome::Committed))]),
            "{ends:?}"
        );
        assert!(!machine.sent.is_empty(), "{duty:?}");
        assert_eq!(machine.rig.neighbour().counters().evictions, 0);
    }
}

#[test]
fn a_turn_that_keeps_one_of_a_stewards_updates_holds_up_no_other() {
    let mut machine = Machine::new(Duty::Updates);
    let schema = Schema::new().plain("plain", Type::U64).bounded("bounded", Type::U64);
    let spec = TableSpec { name: "records".into(), schema, record_count: 1, nonce: 0 };
    machine.rig.command(Command::Create(spec));
    let table = machine.rig.describe().tables.iter().find(|it| it.spec.name == "records").unwrap().shape;
    let [test, change] = [turns::COUNTS_ZERO, turns::COUNT].map(|action| turns::steps(table, [0], &[action]));
    // The steward learns of the table meanwhile. The turn is the worker's own, and so another writer's to the steward.
    for (errand, steps) in [(Errand::Update, &change), (Errand::Update, &change), (Errand::AwaitTurn, &test)]
    {
        turns::send(&mut machine.rig, turns::ONE, errand, steps);
        machine.run(100);
        _ = turns::outcome_within(&mut machine.rig, turns::ONE, 1);
    }
    turns::send(&mut machine.rig, turns::ONE, Errand::Update, &change);
    machine.run(10);
    machine.rig.begin_adding(machine.table, 0..4);
    machine.run(40);
    assert_eq!(machine.rig.count_on(1, machine.table), Some(1), "the steward has not been held up");
    machine.run(250);
    assert_eq!(machine.rig.count_on(1, machine.table), Some(2));
}
