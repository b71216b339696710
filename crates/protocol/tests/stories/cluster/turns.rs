//! A writer's turn at some records keeps others from changing them, and never for long.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Outcome, Span, Step};
use farline_protocol::wire::forwarding::Errand;
use farline_protocol::wire::message::Command;

pub const ADD: Action = Action::Plain(Change::AddInteger);
pub const COUNT: Action = Action::Bounded(Change::AddInteger);
const IS_ZERO: Action = Action::Test(Comparison::Equal, Collation::Unsigned);
pub const COUNTS_ZERO: Action = Action::Bound(Comparison::Equal, Collation::Unsigned);
/// How a plain field is tested and changed, and how a bounded counter is.
const KINDS: [[Action; 2]; 2] = [[IS_ZERO, ADD], [COUNTS_ZERO, COUNT]];

/// A cluster in which a lock is one word, and one in which it is two.
const CLUSTERS: [fn() -> Rig; 2] = [|| Rig::new(3), || Rig::going_round(12, Settings::default())];

/// Both clients know of the table.
pub fn start(record_count: u64) -> (Rig, Shape) {
    start_in(Rig::new(3), record_count)
}

fn start_in(mut rig: Rig, record_count: u64) -> (Rig, Shape) {
    let schema = Schema::new().plain("plain", Type::U64).bounded("bounded", Type::U64);
    rig.command(Command::Create(TableSpec { name: "records".into(), schema, record_count, nonce: 0 }));
    let table = rig.describe().tables[0].shape;
    rig.neighbour();
    (rig, table)
}

pub fn steps(table: Shape, ids: impl IntoIterator<Item = u64>, actions: &[Action]) -> Vec<Step> {
    let step = |id, action: Action| {
        let span = Span::new(if action.is_bounded() { 8 } else { 0 }, 8);
        Step {
            place: table.place(id),
            operand: u64::from(![IS_ZERO, COUNTS_ZERO].contains(&action)),
            span,
            action,
        }
    };
    ids.into_iter().flat_map(|id| actions.iter().map(move |&action| step(id, action))).collect()
}

pub type Who = fn(&mut Rig) -> &mut ClientEngine;
pub const ONE: Who = |rig| &mut rig.client;
pub const OTHER: Who = Rig::neighbour;

pub fn send(rig: &mut Rig, who: Who, errand: Errand, steps: &[Step]) {
    let now = rig.now();
    who(rig).run_errand(errand, Token { serial: 0, tag: 0 }, now..Time::MAX, steps, None, &[]);
}

#[track_caller]
pub fn outcome_within(rig: &mut Rig, who: Who, limit_ms: u64) -> Outcome {
    rig.run_until(limit_ms, |rig| who(rig).has_done());
    match who(rig).next_done() {
        Some(Done::Update(_, Ok(outcome))) => outcome,
        other => panic!("it ended as {other:?}"),
    }
}

#[track_caller]
fn take_turn(rig: &mut Rig, who: Who, steps: &[Step]) {
    send(rig, who, Errand::AwaitTurn, steps);
    _ = outcome_within(rig, who, 100);
}

/// The rig's client has its turn at record 0, and the neighbour's change of that has been waiting for 300 ms.
fn in_a_turn(rig: Rig, [test, change]: [Action; 2]) -> (Rig, Shape) {
    let (mut rig, table) = start_in(rig, 2);
    take_turn(&mut rig, ONE, &steps(table, [0], &[test]));
    send(&mut rig, OTHER, Errand::Update, &steps(table, [1], &[change]));
    assert_eq!(outcome_within(&mut rig, OTHER, 50), Outcome::Committed);
    send(&mut rig, OTHER, Errand::Update, &steps(table, [0], &[change]));
    rig.run(300);
    assert!(!rig.neighbour().has_done());
    (rig, table)
}

/// The same for each kind of field, in each kind of cluster.
fn in_every_turn() -> impl Iterator<Item = ([Action; 2], (Rig, Shape))> {
    CLUSTERS.into_iter().flat_map(|cluster| KINDS.map(|kind| (kind, in_a_turn(cluster(), kind))))
}

#[test]
fn the_holder_commits_first_and_the_one_that_waited_follows_at_once() {
    for (kind, (mut rig, table)) in in_every_turn() {
        send(&mut rig, ONE, Errand::UpdateInTurn, &steps(table, [0], &kind));
        assert_eq!([ONE, OTHER].map(|who| outcome_within(&mut rig, who, 100)), [Outcome::Committed; 2]);
    }
}

#[test]
fn a_turn_that_is_given_back_holds_nobody_up() {
    for (_, (mut rig, _)) in in_every_turn() {
        send(&mut rig, ONE, Errand::LeaveTurn, &[]);
        assert_eq!(outcome_within(&mut rig, OTHER, 100), Outcome::Committed);
    }
}

#[test]
fn a_holder_that_falls_silent_loses_its_turn_within_a_second_and_its_late_commit_is_refused() {
    for (kind, (mut rig, table)) in in_every_turn() {
        rig.hold(|message| message.from == rig::CLIENT);
        send(&mut rig, ONE, Errand::UpdateInTurn, &steps(table, [0], &kind));
        assert_eq!(outcome_within(&mut rig, OTHER, 700), Outcome::Committed);
        rig.release();
        assert_eq!(outcome_within(&mut rig, ONE, 1000), Outcome::Refused { condition: 0 });
    }
}

#[test]
fn so_does_one_that_stays_busy_with_other_records() {
    let (mut rig, table) = in_a_turn(Rig::new(3), KINDS[0]);
    let began_ms = rig.now_ms;
    while !rig.neighbour().has_done() {
        assert!(rig.now_ms < began_ms + 700);
        send(&mut rig, ONE, Errand::Update, &steps(table, [1], &[ADD]));
        assert_eq!(outcome_within(&mut rig, ONE, 50), Outcome::Committed);
    }
}

#[test]
fn two_holders_that_change_each_others_records_do_not_wait_for_each_other() {
    let (mut rig, table) = start(2);
    for (who, id) in [(ONE, 0), (OTHER, 1)] {
        take_turn(&mut rig, who, &steps(table, [id], &[IS_ZERO]));
    }
    for who in [ONE, OTHER] {
        send(&mut rig, who, Errand::UpdateInTurn, &steps(table, [0, 1], &[ADD]));
    }
    assert_eq!([ONE, OTHER].map(|who| outcome_within(&mut rig, who, 100)), [Outcome::Committed; 2]);
}

#[test]
fn a_writer_that_has_left_the_queue_gets_no_turn() {
    let (mut rig, table) = start(1);
    let record = steps(table, [0], &[IS_ZERO]);
    take_turn(&mut rig, ONE, &record);
    for (who, errand) in [(OTHER, Errand::AwaitTurn), (OTHER, Errand::LeaveTurn), (ONE, Errand::LeaveTurn)] {
        send(&mut rig, who, errand, &record);
        rig.run(50);
    }
    _ = outcome_within(&mut rig, ONE, 1);
    take_turn(&mut rig, ONE, &record);
}

#[test]
fn the_locks_are_free_as_soon_as_the_last_turn_is_over() {
    let (mut rig, table) = start(2);
    let additions = steps(table, [0, 1], &[ADD]);
    take_turn(&mut rig, ONE, &additions);
    for errand in [Errand::UpdateInTurn, Errand::Update] {
        send(&mut rig, ONE, errand, &additions);
        assert_eq!(outcome_within(&mut rig, ONE, 100), Outcome::Committed);
    }
    assert_eq!(rig.client.counters().lock_conflicts, 0);
}

#[test]
fn a_commit_in_a_turn_takes_one_cut() {
    let (mut rig, table) = start(1);
    take_turn(&mut rig, ONE, &steps(table, [0], &[IS_ZERO]));
    rig.run(10);
    let cut = |rig: &Rig| rig.hosts[&1].node.metadata().expect("it is a member").cut.0;
    let before = cut(&rig);
    send(&mut rig, ONE, Errand::UpdateInTurn, &steps(table, [0], &[IS_ZERO, ADD]));
    assert_eq!(outcome_within(&mut rig, ONE, 100), Outcome::Committed);
    assert_eq!(cut(&rig), before + 1);
}

#[test]
fn a_turn_that_tests_no_bounded_counter_keeps_none() {
    let (mut rig, table) = start(2);
    take_turn(&mut rig, ONE, &steps(table, [0], &[IS_ZERO]));
    // An update in a turn goes straight to the combiner.
    send(&mut rig, OTHER, Errand::UpdateInTurn, &steps(table, [0, 1], &[COUNT]));
    assert_eq!(outcome_within(&mut rig, OTHER, 100), Outcome::Committed);
}

#[test]
fn an_update_of_two_records_bounded_counters_goes_before_the_next_turn_at_either() {
    let (mut rig, table) = start(2);
    let [first, second] = [0, 1].map(|id| steps(table, [id], &[COUNTS_ZERO]));
    take_turn(&mut rig, ONE, &first);
    send(&mut rig, OTHER, Errand::UpdateInTurn, &steps(table, [0, 1], &[COUNT]));
    rig.run(50);
    send(&mut rig, OTHER, Errand::AwaitTurn, &second);
    rig.run(100);
    assert!(!rig.neighbour().has_done(), "the later turn has begun");
    send(&mut rig, ONE, Errand::LeaveTurn, &[]);
    (0..2).for_each(|_| _ = outcome_within(&mut rig, OTHER, 100));
}

/// Returns how much memory the tables take until it has happened.
fn begin_dropping_another_table(rig: &mut Rig) -> u64 {
    let scratch = rig.create(1);
    let table_bytes = rig.activity(1).table_bytes;
    rig.send_stray(1, Request::Command(Command::Drop(scratch.table)));
    table_bytes
}

/// The first drop of an epoch waits for nobody.
fn after_a_drop() -> (Rig, Shape) {
    let (mut rig, table) = start(2);
    begin_dropping_another_table(&mut rig);
    rig.run(100);
    (rig, table)
}

#[test]
fn a_drop_waits_for_an_earlier_turn_and_an_earlier_update() {
    let (mut rig, table) = after_a_drop();
    take_turn(&mut rig, ONE, &steps(table, [0], &[IS_ZERO]));
    send(&mut rig, OTHER, Errand::Update, &steps(table, [0], &[ADD]));
    rig.run(50);
    let table_bytes = begin_dropping_another_table(&mut rig);
    rig.run(300);
    send(&mut rig, ONE, Errand::UpdateInTurn, &steps(table, [0], &KINDS[0]));
    assert_eq!([ONE, OTHER].map(|who| outcome_within(&mut rig, who, 100)), [Outcome::Committed; 2]);
    rig.run_until(20, |rig| rig.activity(1).table_bytes < table_bytes);
}

#[test]
fn a_drop_waits_for_no_later_turn() {
    let (mut rig, table) = after_a_drop();
    let record = steps(table, [0], &[IS_ZERO]);
    take_turn(&mut rig, ONE, &record);
    let table_bytes = begin_dropping_another_table(&mut rig);
    rig.run(50);
    send(&mut rig, OTHER, Errand::AwaitTurn, &record);
    rig.run(50);
    assert_eq!(rig.activity(1).table_bytes, table_bytes);
    send(&mut rig, ONE, Errand::LeaveTurn, &[]);
    rig.run_until(30, |rig| rig.activity(1).table_bytes < table_bytes);
}

#[test]
#[ignore = "a known issue: a writer's later batches wait behind a petition that a turn keeps"]
fn a_turn_at_a_bounded_counter_holds_up_no_update_of_other_records() {
    let (mut rig, table) = in_a_turn(Rig::new(3), KINDS[1]);
    send(&mut rig, OTHER, Errand::Update, &steps(table, [1], &[ADD]));
    assert_eq!(outcome_within(&mut rig, OTHER, 100), Outcome::Committed);
}
