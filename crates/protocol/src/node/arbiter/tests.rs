//! Petitions as writers draw them up, and damaged ones.

use super::*;
use crate::model::forms::Forms;
use crate::model::metadata::Event;
use crate::model::schema::{Schema, Type};
use crate::model::table::{Shape, TableEntry, TableSpec};
use crate::model::update::{Action, Change, Collation, Comparison};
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

fn petition<const STEPS: usize>(updates: impl IntoIterator<Item = [(u64, Action, u64); STEPS]>) -> Petition {
    let (mut forms, mut run) = (Forms::default(), None);
    for update in updates {
        let steps = update.map(|(id, action, operand)| Step {
            place: shape().place(id),
            operand,
            span: Span::new(0, 8),
            action,
        });
        forms.with(&steps, |update| run.get_or_insert_with(|| Run::like(update)).push(update));
    }
    Petition { runs: run.into_iter().collect(), ..Petition::default() }
}

fn moves(random: &mut fastrand::Rng, count: usize) -> Petition {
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
    let bytes = 8 * moves(&mut fastrand::Rng::with_seed(1), 100).to_words().len();
    assert!(bytes < 1300, "{bytes}");
}

#[test]
fn a_load_waits_for_no_value_but_a_test_after_it_waits_until_it_has_settled() {
    let (mut arbiter, metadata) = (Arbiter::new(100), metadata());
    let load = |value| petition((0..1000).map(|id| [(id, Action::Bounded(Change::Set), value)]));
    let test = petition([[(7, BELOW, 5)]]);
    arbiter.hear(&metadata, &load(5), CutNumber(3)).unwrap();
    assert_eq!(arbiter.hear(&metadata, &test, CutNumber(4)).unwrap_err(), Obstacle::Waits);
    assert_eq!(Vec::from_iter(arbiter.lookups.held.iter().map(|it| it.0)), [CutNumber(3)]);
    assert_eq!(arbiter.hear(&metadata, &load(4), CutNumber(4)).unwrap_err(), Obstacle::Waits);
    answer_lookups(&mut arbiter, 5);
    assert_eq!(arbiter.hear(&metadata, &test, CutNumber(5)).unwrap().refused, 1);
    arbiter.hear(&metadata, &load(4), CutNumber(5)).unwrap();
    assert_eq!(arbiter.hear(&metadata, &test, CutNumber(5)).unwrap().refused, 0);
}

#[test]
fn a_damaged_petition_ends_no_node_and_has_nothing_read_outside_its_table() {
    let (mut random, metadata, mut heard) = (fastrand::Rng::with_seed(2), metadata(), 0);
    for _ in 0..20_000 {
        let (mut arbiter, mut whole) = (Arbiter::new(6), moves(&mut random, 3));
        whole.asked.push(Counter::at(shape().place(1), Span::new(0, 8)));
        let mut words = whole.to_words();
        for _ in 0..random.usize(1..4) {
            *random.choice(words.as_mut_bytes()).unwrap() = random.u8(..) >> random.u8(..8);
        }
        let Some(petition) = Petition::from_words(&words) else { continue };
        _ = arbiter.prepare(&metadata, &petition);
        assert!(arbiter.lookups.held.iter().all(|(_, it)| shape().has(it.place) && it.span.word() < 12));
        answer_lookups(&mut arbiter, 1);
        heard += usize::from(arbiter.hear(&metadata, &petition, CutNumber(1)).is_ok());
    }
    assert!(heard > 500, "{heard}");
}
