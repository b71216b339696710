//! Petitions as writers draw them up, and damaged ones.

use super::*;
use crate::model::bounded::Guard;
use crate::model::forms::Forms;
use crate::model::ids::ShardId;
use crate::model::metadata::Event;
use crate::model::schema::{Schema, Type};
use crate::model::table::{Shape, TableEntry, TableSpec};
use crate::model::update::{Action, Change, Collation, Comparison};
use crate::wire::petition::{OpenRuns, Petition};
use crate::wire::stocktaking::StockList;
use std::ops::Range;
use std::sync::Arc;
use stocktaking::Errand;
use zerocopy::IntoBytes;

const RECORDS: u64 = 2_000_000_000;
const BELOW: Action = Action::Bound(Comparison::Less, Collation::Unsigned);
const ADD: Action = Action::Bounded(Change::AddInteger);

fn shape() -> Shape {
    Shape::new(TableId(16), 96, 10, RECORDS)
}

fn metadata() -> Metadata {
    let schema = Schema::new().bounded("size", Type::U64).plain("rest", Type::Bytes(88));
    let (spec, mut metadata) =
        (TableSpec { name: "graph".into(), schema, record_count: RECORDS, nonce: 0 }, Metadata::new(0));
    metadata.record(&Event::Create(Arc::new(TableEntry { spec, shape: shape(), since: CutNumber(0) })));
    metadata
}

fn petition<const STEPS: usize>(updates: impl IntoIterator<Item = [(u64, Action, u64); STEPS]>) -> Case {
    let (mut forms, mut open_runs, mut petition) =
        (Forms::default(), OpenRuns::default(), Petition::default());
    for update in updates {
        let steps = update.map(|(id, action, operand)| Step {
            place: shape().place(id),
            operand,
            span: Span::new(0, 8),
            action,
        });
        forms.with(&steps, |update| open_runs.add(&mut petition.runs, update));
    }
    Case::new(petition)
}

fn moves(random: &mut fastrand::Rng, count: usize) -> Case {
    petition((0..count).map(|_| {
        let [from, to] = [(); 2].map(|()| random.u64(..RECORDS));
        [(to, BELOW, random.u64(..5000)), (from, ADD, u64::MAX), (to, ADD, 1)]
    }))
}

fn answer_lookups(arbiter: &mut Arbiter, value: u64) {
    arbiter
        .lookups
        .held
        .drain(..)
        .for_each(|(_, lookup)| arbiter.values.learn(lookup.key, lookup.ticket, value));
}

#[test]
fn a_move_among_two_billion_records_sends_the_sequencer_under_thirteen_bytes() {
    let bytes = 8 * moves(&mut fastrand::Rng::with_seed(1), 100).petition.to_words().len();
    assert!(bytes < 1300, "{bytes}");
}

#[test]
fn a_load_waits_for_no_value_but_a_test_after_it_waits_until_it_has_settled() {
    let (mut arbiter, metadata) = (Arbiter::new(100), metadata());
    let load = |value| petition((0..1000).map(|id| [(id, Action::Bounded(Change::Set), value)]));
    let mut test = petition([[(7, BELOW, 5)]]);
    arbiter.hear(&metadata, &mut load(5), CutNumber(3)).unwrap();
    assert_eq!(arbiter.hear(&metadata, &mut test, CutNumber(4)).unwrap_err(), Obstacle::Waits);
    arbiter.await_some(&metadata);
    assert_eq!(Vec::from_iter(arbiter.lookups.held.iter().map(|it| it.0)), [CutNumber(3)]);
    assert_eq!(arbiter.hear(&metadata, &mut load(4), CutNumber(4)).unwrap_err(), Obstacle::Waits);
    answer_lookups(&mut arbiter, 5);
    assert_eq!(arbiter.hear(&metadata, &mut test, CutNumber(5)).unwrap().refused, 1);
    arbiter.hear(&metadata, &mut load(4), CutNumber(5)).unwrap();
    assert_eq!(arbiter.hear(&metadata, &mut test, CutNumber(5)).unwrap().refused, 0);
}

#[test]
fn a_value_that_a_drop_has_made_it_forget_is_not_read_until_the_drop_has_settled() {
    let (mut arbiter, metadata) = (Arbiter::new(100), metadata());
    let raise = || petition([[(7, BELOW, 5), (7, ADD, 1)]]);
    assert_eq!(arbiter.prepare(&metadata, &mut raise()), Err(Obstacle::Waits));
    arbiter.await_some(&metadata);
    answer_lookups(&mut arbiter, 4);
    assert_eq!(arbiter.hear(&metadata, &mut raise(), CutNumber(3)).unwrap().refused, 0);
    arbiter.name_field(TableId(17), Span::new(0, 8));
    arbiter.forget_table(TableId(17), CutNumber(4));
    assert_eq!(arbiter.prepare(&metadata, &mut raise()), Err(Obstacle::Waits));
    arbiter.await_some(&metadata);
    assert_eq!(Vec::from_iter(arbiter.lookups.held.iter().map(|it| it.0)), [CutNumber(4)]);
}

#[test]
fn many_new_counters_are_asked_for_in_steps_and_each_only_once() {
    let (mut arbiter, metadata, count) = (Arbiter::new(100), metadata(), 3 * ENTRIES_PER_STEP);
    // One ruling has no room for them all.
    let test = |first: usize| petition((first..first + 4096).map(|id| [((id % count) as u64, BELOW, 5)]));
    let mut tests = Vec::from_iter((0..2 * count).step_by(4096).map(test));
    assert!(tests.iter_mut().all(|it| arbiter.prepare(&metadata, it) == Err(Obstacle::Waits)));
    let steps = [(); 6].map(|()| {
        arbiter.await_some(&metadata);
        (arbiter.lookups.held.len() / ENTRIES_PER_STEP, arbiter.is_behind())
    });
    assert_eq!(steps, [(1, true), (2, true), (3, true), (3, true), (3, true), (3, false)]);
    answer_lookups(&mut arbiter, 5);
    let refused = tests.iter_mut().map(|it| arbiter.hear(&metadata, it, CutNumber(1)).unwrap().refused);
    assert_eq!(refused.sum::<u64>(), 2 * count as u64);
}

#[test]
fn a_damaged_petition_ends_no_node_and_has_nothing_read_outside_its_table() {
    let (mut random, metadata, mut heard) = (fastrand::Rng::with_seed(2), metadata(), 0);
    for _ in 0..20_000 {
        let (mut arbiter, mut whole) = (Arbiter::new(6), moves(&mut random, 3).petition);
        whole.asked.push(Counter::at(shape().place(1), Span::new(0, 8)));
        let mut words = whole.to_words();
        for _ in 0..random.usize(1..4) {
            *random.choice(words.as_mut_bytes()).unwrap() = random.u8(..) >> random.u8(..8);
        }
        let Some(mut petition) = Petition::from_words(&words).map(Case::new) else { continue };
        _ = arbiter.prepare(&metadata, &mut petition);
        arbiter.await_some(&metadata);
        assert!(arbiter.lookups.held.iter().all(|(_, it)| shape().has(it.place) && it.span.word() < 12));
        answer_lookups(&mut arbiter, 1);
        heard += usize::from(arbiter.hear(&metadata, &mut petition, CutNumber(1)).is_ok());
    }
    assert!(heard > 500, "{heard}");
}

#[test]
fn a_load_of_small_values_sends_the_sequencer_about_five_bytes_a_counter() {
    let step = |first: u64| -> [_; 500] {
        std::array::from_fn(|it| (first + it as u64, Action::Bounded(Change::Set), it as u64 % 40))
    };
    let load = petition([RECORDS - 1000, RECORDS - 500].map(step)).petition;
    let bytes = 8 * load.to_words().len();
    assert!(load.runs.len() == 1 && bytes < 6100, "{bytes}");
}

#[test]
fn changes_with_no_bound_keep_their_order_and_their_side_of_each_bound() {
    const SET: Action = Action::Bounded(Change::Set);
    let (mut arbiter, metadata) = (Arbiter::new(100), metadata());
    let mut case = petition([
        [(7, ADD, 50), (8, ADD, 1)],
        [(7, SET, 3), (8, SET, 1)],
        [(7, ADD, 1), (8, ADD, 1)],
        [(7, BELOW, 4), (8, ADD, 1)],
        [(7, BELOW, 5), (8, ADD, 1)],
        [(7, ADD, 1), (8, ADD, 1)],
        [(7, BELOW, 5), (8, ADD, 1)],
    ]);
    _ = arbiter.prepare(&metadata, &mut case);
    arbiter.await_some(&metadata);
    assert!(arbiter.still_lacks(&mut case));
    answer_lookups(&mut arbiter, 0);
    assert!(!arbiter.still_lacks(&mut case));
    let refusals = arbiter.hear(&metadata, &mut case, CutNumber(1)).unwrap().ruling.refusals;
    assert_eq!([1, 2, 3].map(|guard| refusals.false_bound(Guard(guard), 1)), [Some(0), None, Some(0)]);
}

#[test]
fn a_petition_that_was_prepared_long_ago_finds_its_cells_again() {
    let (mut arbiter, metadata) = (Arbiter::new(8), metadata());
    let learn = |arbiter: &mut Arbiter, case: &mut Case, value| {
        assert_eq!(arbiter.prepare(&metadata, case), Err(Obstacle::Waits));
        arbiter.await_some(&metadata);
        answer_lookups(arbiter, value);
        assert_eq!(arbiter.prepare(&metadata, case), Ok(()));
    };
    let mut early = petition([[(0, BELOW, 5)]]);
    learn(&mut arbiter, &mut early, 4);
    // Its cell goes to another counter.
    for cut in 1..100 {
        arbiter.note_progress(CutNumber(cut), CutNumber(cut - 1));
        learn(&mut arbiter, &mut petition([[(cut, BELOW, 5)]]), 9);
    }
    assert!(arbiter.values.cell_count < 30 && !arbiter.values.numbers.contains(&4));
    learn(&mut arbiter, &mut early, 4);
    assert_eq!(arbiter.hear(&metadata, &mut early, CutNumber(100)).unwrap().refused, 0);
}

/// A sweep leaves every entry unused, and a search cannot change that.
#[test]
fn a_counter_that_is_only_ever_found_ahead_is_not_forgotten() {
    let (mut arbiter, metadata) = (Arbiter::new(8), metadata());
    _ = arbiter.prepare(&metadata, &mut petition([[(0, BELOW, 5)]]));
    arbiter.await_some(&metadata);
    answer_lookups(&mut arbiter, 4);
    for cut in 1..100 {
        arbiter.note_progress(CutNumber(cut), CutNumber(cut - 1));
        let mut case = petition([[(0, BELOW, 5), (cut, ADD, 1)]]);
        arbiter.search_ahead(&mut case);
        arbiter.ask_ahead(&metadata, &mut case);
        arbiter.await_some(&metadata);
        assert_eq!(arbiter.lookups.held.len(), 1);
        answer_lookups(&mut arbiter, 4);
        assert_eq!(arbiter.hear(&metadata, &mut case, CutNumber(cut)).unwrap().refused, 0);
    }
}

#[test]
fn a_blind_change_that_was_prepared_reaches_a_value_that_has_come_since() {
    let (mut arbiter, metadata) = (Arbiter::new(100), metadata());
    let (mut blind, mut test) = (petition([[(7, ADD, 1)]]), petition([[(7, BELOW, 5)]]));
    assert_eq!(arbiter.prepare(&metadata, &mut blind), Ok(()));
    _ = arbiter.prepare(&metadata, &mut test);
    arbiter.await_some(&metadata);
    answer_lookups(&mut arbiter, 4);
    arbiter.hear(&metadata, &mut blind, CutNumber(1)).unwrap();
    assert_eq!(arbiter.hear(&metadata, &mut test, CutNumber(1)).unwrap().refused, 1);
}

/// The id of the record in this row of the first shard.
fn in_row(row: u64) -> u64 {
    shape().occupant(shape().offset_of(ShardId(0), row)).1
}

/// Has it look up the counters of these rows.
fn look_up(arbiter: &mut Arbiter, rows: Range<u64>) {
    _ = arbiter.prepare(&metadata(), &mut petition(rows.map(|row| [(in_row(row), BELOW, 5)])));
    arbiter.await_some(&metadata());
    answer_lookups(arbiter, 0);
}

/// One whose lookups have just paid for a question, with that.
fn with_a_question(values_max: usize) -> (Arbiter, Errand) {
    let mut arbiter = Arbiter::new(values_max);
    look_up(&mut arbiter, 0..255);
    assert!(arbiter.stocktaking.due.is_empty());
    look_up(&mut arbiter, 255..256);
    let errand = arbiter.stocktaking.due.pop_front().unwrap();
    (arbiter, errand)
}

/// What the counter of a row holds, unless that takes a lookup.
fn known_value(arbiter: &mut Arbiter, row: u64) -> Option<u64> {
    let mut case = petition([[(in_row(row), BELOW, 5)]]);
    _ = arbiter.prepare(&metadata(), &mut case);
    arbiter.await_some(&metadata());
    arbiter.prepare(&metadata(), &mut case).ok().map(|()| arbiter.values.numbers[case.cells[0].index()])
}

#[test]
fn a_stock_spares_the_lookups_of_its_rows_and_changes_no_value_that_is_here() {
    let (mut arbiter, errand) = with_a_question(10_000);
    arbiter.hear(&metadata(), &mut petition([[(in_row(3), ADD, 1)]]), CutNumber(1)).unwrap();
    let stock = StockList { rows: 1000, values: vec![(3, 7), (500, 8), (1000, 9)] };
    arbiter.stocktaking.take(&mut arbiter.values, errand, stock);
    let values = [3, 500, 999, 1000].map(|row| known_value(&mut arbiter, row));
    assert_eq!(values, [Some(1), Some(8), Some(0), None]);
}

#[test]
fn a_blind_change_of_a_counter_that_has_no_entry_voids_the_stock() {
    let (mut arbiter, errand) = with_a_question(10_000);
    arbiter.stocktaking.take(&mut arbiter.values, errand, StockList { rows: 1000, values: Vec::new() });
    arbiter.hear(&metadata(), &mut petition([[(in_row(500), ADD, 1)]]), CutNumber(1)).unwrap();
    assert_eq!(known_value(&mut arbiter, 500), None);
}

#[test]
fn no_stock_counts_once_a_value_may_have_been_forgotten() {
    let (mut arbiter, errand) = with_a_question(300);
    for cut in 1..200 {
        arbiter.note_progress(CutNumber(cut), CutNumber(cut - 1));
        look_up(&mut arbiter, 1000 * cut..1000 * cut + 20);
    }
    arbiter.stocktaking.take(&mut arbiter.values, errand, StockList { rows: 1000, values: vec![(3, 7)] });
    assert_eq!([3, 4].map(|row| known_value(&mut arbiter, row)), [None, None]);
}

#[test]
fn a_late_answer_counts_only_in_the_wait_for_which_it_was_asked() {
    let mut values = Values::new(100);
    let (earlier, ticket) = (values.await_value(1), values.await_value(2));
    values.learn(2, earlier, 7);
    assert_eq!(values.find(2), Found::Awaited);
    [8, 9].into_iter().for_each(|value| values.learn(2, ticket, value));
    assert!(matches!(values.find(2), Found::Cell(cell) if values.numbers[cell.index()] == 8));
}

#[test]
fn a_stock_answers_a_lookup_whose_own_answer_then_counts_no_more() {
    let (mut arbiter, errand) = with_a_question(10_000);
    assert_eq!(known_value(&mut arbiter, 500), None);
    arbiter.stocktaking.take(&mut arbiter.values, errand, StockList { rows: 1000, values: vec![(500, 2)] });
    arbiter.hear(&metadata(), &mut petition([[(in_row(500), ADD, 1)]]), CutNumber(1)).unwrap();
    answer_lookups(&mut arbiter, 2);
    assert_eq!(known_value(&mut arbiter, 500), Some(3));
}
