//! Petitions as writers draw them up, and damaged ones.

use super::*;
use crate::model::bounded::Guard;
use crate::model::forms::Forms;
use crate::model::metadata::Event;
use crate::model::schema::{Schema, Type};
use crate::model::table::{Shape, TableEntry, TableSpec};
use crate::model::update::{Action, Change, Collation, Comparison};
use crate::wire::petition::{OpenRuns, Petition};
use std::sync::Arc;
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
    arbiter.lookups.held.drain(..).for_each(|(_, lookup)| arbiter.values.learn(lookup.key, value));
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
    arbiter.await_some();
    assert_eq!(Vec::from_iter(arbiter.lookups.held.iter().map(|it| it.0)), [CutNumber(3)]);
    assert_eq!(arbiter.hear(&metadata, &mut load(4), CutNumber(4)).unwrap_err(), Obstacle::Waits);
    answer_lookups(&mut arbiter, 5);
    assert_eq!(arbiter.hear(&metadata, &mut test, CutNumber(5)).unwrap().refused, 1);
    arbiter.hear(&metadata, &mut load(4), CutNumber(5)).unwrap();
    assert_eq!(arbiter.hear(&metadata, &mut test, CutNumber(5)).unwrap().refused, 0);
}

#[test]
fn many_new_counters_are_asked_for_in_steps_and_each_only_once() {
    let (mut arbiter, metadata, count) = (Arbiter::new(100), metadata(), 3 * ENTRIES_PER_STEP);
    let mut tests = petition((0..2 * count).map(|id| [((id % count) as u64, BELOW, 5)]));
    assert_eq!(arbiter.prepare(&metadata, &mut tests), Err(Obstacle::Waits));
    let steps = [(); 6].map(|()| {
        arbiter.await_some();
        (arbiter.lookups.held.len() / ENTRIES_PER_STEP, arbiter.is_behind())
    });
    assert_eq!(steps, [(1, true), (2, true), (3, true), (3, true), (3, true), (3, false)]);
    answer_lookups(&mut arbiter, 5);
    assert_eq!(arbiter.hear(&metadata, &mut tests, CutNumber(1)).unwrap().refused, 2 * count as u64);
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
        arbiter.await_some();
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
    arbiter.await_some();
    assert!(arbiter.still_lacks(&mut case));
    answer_lookups(&mut arbiter, 0);
    assert!(!arbiter.still_lacks(&mut case));
    let refusals = arbiter.hear(&metadata, &mut case, CutNumber(1)).unwrap().ruling.refusals;
    assert_eq!([1, 2, 3].map(|guard| refusals.false_bound(Guard(guard), 1)), [Some(0), None, Some(0)]);
}

#[test]
#[ignore = "TEMP"]
fn speed() {
    for communities in [1_280_000u64, 20_000_000] {
        let (mut random, metadata, mut arbiter) =
            (fastrand::Rng::with_seed(2), metadata(), Arbiter::new(24 << 20));
        let mut draw = || {
            ((random.f64().powf(1.0 / 0.26) * communities as f64) as u64).wrapping_mul(0x9E3779B1) % RECORDS
        };
        let t = std::time::Instant::now();
        for c in 0..communities / 1000 {
            let mut case = petition((0..1000).map(|i| {
                [((c * 1000 + i).wrapping_mul(7919) % communities * 0x9E3779B1 % RECORDS, BELOW, 5)]
            }));
            _ = arbiter.prepare(&metadata, &mut case);
            arbiter.await_some();
            answer_lookups(&mut arbiter, 900);
        }
        println!("learn {:?}", t.elapsed() / communities as u32);
        for _ in 0..3 {
            let words = Vec::from_iter((0..3000).map(|_| {
                petition((0..150).map(|_| {
                    let (to, from) = (draw(), draw());
                    [(to, BELOW, 900 + to % 16), (from, ADD, u64::MAX), (to, ADD, 1)]
                }))
                .petition
                .to_words()
            }));
            let t0 = std::time::Instant::now();
            let mut cases = Vec::from_iter(words.iter().map(|w| Case::new(Petition::from_words(w).unwrap())));
            let t1 = std::time::Instant::now();
            cases.iter_mut().for_each(|c| arbiter.prepare(&metadata, c).unwrap());
            let t2 = std::time::Instant::now();
            let refused: u64 = cases
                .into_iter()
                .map(|mut c| arbiter.hear(&metadata, &mut c, CutNumber(1)).unwrap().refused)
                .sum();
            let t3 = std::time::Instant::now();
            let ns = |d: std::time::Duration| d.as_nanos() as f64 / 450_000.0;
            println!(
                "{communities}: parse {:.1} prepare {:.1} hear {:.1} refused {refused}",
                ns(t1 - t0),
                ns(t2 - t1),
                ns(t3 - t2)
            );
        }
    }
}
